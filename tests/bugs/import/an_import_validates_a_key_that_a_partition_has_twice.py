"""S5: an import never finishes if a partition has a foreign key of its own that is like its table's.

It opens the target, and then fails at each run with 42704. The table's key stays unvalidated.

Promise: D375.
Cause: the target takes the partition's own key for the inherited one, as PostgreSQL does. `translate_alteration` in
crates/operate/import/src/schema.rs validates each partition's under the table's name for it.
Seen 3 of 3. It holds with CONTROL=1, which leaves out the partition's key.
"""
# Expected to fail until its bug is fixed.
from rig import *

with postgres() as old, cluster() as new:
    Session(old.url).must("CREATE TABLE fans (id int PRIMARY KEY)", "CREATE TABLE orders (id int PRIMARY KEY, fan int REFERENCES fans) PARTITION BY LIST (id)",
                          "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1)",
                          *["ALTER TABLE orders_1 ADD FOREIGN KEY (fan) REFERENCES fans"] * (not os.environ.get("CONTROL")))
    done = ledgerline("import", "--from", old.url, "--to", new.url)
    print(done.stderr)
    expect_all(("the importer's exit code", done.returncode, 0),
               ("whether all keys are valid", Session(new.url)("SELECT bool_and(convalidated) FROM pg_constraint WHERE contype = 'f'"), True))
