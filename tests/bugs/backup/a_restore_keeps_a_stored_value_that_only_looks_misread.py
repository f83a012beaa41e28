"""S1: `restore` still changes stored values of a generated column in a cluster that no older release has seen, if a replaced function makes them look misread.

`is_standard` is `rate IN (standard_rate(), 2.2, usual)` on a real. The function is replaced, as when a rate changes, and old rows keep their
values, as in PostgreSQL. A row whose rate is the new standard has `false` stored. 0.4.0's reading of the new expression gives `false` too, so the restore
says "an older release misread it" and stores `true`. `ledgerline upgrade` does the same to the live cluster.

Promise: D70 (a backup restores as the state at one moment); CHANGELOG, "change a stored value only if an older release's meaning explains it".
Cause (read): `mend` in extract/src/outdated/stored_values.rs infers a misreading from the rows alone. Nothing records that the catalog was never at version 8.
Fix: skip the search unless the cluster, or the one that it was restored from, was made by 0.4.1 or earlier.
CONTROL=1 leaves out the replacement. 3c6d0995 has it too.
"""
from rig import *

FEES = "SELECT id, is_standard FROM fees ORDER BY id"
RATE = "CREATE OR REPLACE FUNCTION standard_rate() RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT {}'"

with scratch() as folder:
    with Cluster(folder / "source") as source:
        one = Session(source.url)
        one.must(RATE.format("0.9"), """CREATE TABLE fees (id int PRIMARY KEY, rate real, usual real,
                       is_standard boolean GENERATED ALWAYS AS (rate IN (standard_rate(), 2.2, usual)) STORED)""",
                 "INSERT INTO fees VALUES (1, 1.1, 5), (2, 5, 5), (3, 7, 5)", *[RATE.format("1.1")] * (not os.environ.get("CONTROL")))
        backed_up = one.rows(FEES)
        assert isinstance(backed_up, list) and len(backed_up) == 3, backed_up
        source.do("backup", "--to", folder / "archive").check_returncode()
        print(source.do("upgrade").stdout)
        upgraded = one.rows(FEES)
    restore = ledgerline("restore", "--dir", folder / "restored", "--from", folder / "archive")
    print(restore.stdout, restore.stderr)
    restore.check_returncode()
    with Cluster(folder / "restored", gateways=None, journals=None, subscribers=None, checkers=None) as restored:
        assert restored.healthy()
        expect_all(("the restored fees", Session(restored.url).rows(FEES), backed_up), ("the live fees after `upgrade`", upgraded, backed_up))
