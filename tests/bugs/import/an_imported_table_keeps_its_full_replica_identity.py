"""S5: an import silently drops `REPLICA IDENTITY FULL`, which the target supports.

Once the source's publication is made again, a filter on another column than the key makes each update of the table fail with 42P10.
Without a filter, consumers no longer get the old rows. The check says nothing of it.

Promises: D78, D374.
Cause: `translate_alteration` in crates/operate/import/src/schema.rs drops each `AtReplicaIdentity`, as changing no answer.
Seen 3 of 3. It holds with CONTROL=1, which sets the identity in the target by hand.
"""
# Expected to fail until its bug is fixed.
from rig import *

FULL, PUBLISH = "ALTER TABLE seats REPLICA IDENTITY FULL", "CREATE PUBLICATION free FOR TABLE seats WHERE (state = 'free')"

with postgres() as old, cluster() as new:
    Session(old.url).must("CREATE TABLE seats (id int PRIMARY KEY, state text)", "INSERT INTO seats VALUES (1, 'held')", FULL, PUBLISH, "UPDATE seats SET state = 'free'")
    done = ledgerline("import", "--from", old.url, "--to", new.url)
    assert done.returncode == 0, done.stdout + done.stderr
    target = Session(new.url)
    target.must(PUBLISH, *[FULL] * bool(os.environ.get("CONTROL") or "identity" in done.stdout.lower()))
    expect(target("UPDATE seats SET state = 'sold'"), 1, what="an update in the target")
