"""S2: with `--skip-unsupported`, a trigger that fires only on a replica in the source fires for every write in the target.

The report says that `ENABLE REPLICA TRIGGER` is left out, which reads as if the trigger were off. Its `CREATE TRIGGER` is carried.

Promises: D78, D374 (an import goes ahead without the refused objects).
Cause: `Trial::create` in crates/operate/import/src/schema/trial.rs leaves out that statement alone, and it has no `substitute`.
Seen 3 of 3. It holds with CONTROL=1, where the trigger is disabled.
"""
# Expected to fail until its bug is fixed.
from rig import *

with postgres() as old, cluster() as new:
    Session(old.url).must("CREATE TABLE fans (id int PRIMARY KEY, mail text)",
                          "CREATE FUNCTION mask() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.mail = NULL; RETURN NEW; END'",
                          "CREATE TRIGGER mask BEFORE INSERT ON fans FOR EACH ROW EXECUTE FUNCTION mask()",
                          f"ALTER TABLE fans {'DISABLE' if os.environ.get('CONTROL') else 'ENABLE REPLICA'} TRIGGER mask")
    done = ledgerline("import", "--from", old.url, "--to", new.url, "--skip-unsupported")
    print(done.stdout)
    assert done.returncode == 0, done.stderr
    expect(*(Session(side.url)("INSERT INTO fans VALUES (1, 'ann@example.com') RETURNING mail") for side in (new, old)), what="the stored address")
