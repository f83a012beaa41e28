"""S5: `restore` and `upgrade` turn a valid CHECK into NOT VALID, and say that old rows break it, although every row passes it.

Cluster and backup are both of this release. The check casts to a domain that has `~*`, as the usual one for addresses does, and
compares a time with `now()`. In the same way, each run rewrites a whole table whose generated column has a case-insensitive pattern
and a text search configuration of the user's.

Promise: D70 (a backup restores whole) and D618, which allows a change only of SQL that 0.4.0 misread.

Cause (read, and shown by the control): `all_rows_fit` in crates/operate/extract/src/outdated/stored_values.rs computes the expression
with `Schema` as its environment. There `now()` is the year 2000, and what that cannot compute counts as a row that does not fit.

Fix: test the rows in a session of the owner, as `VALIDATE CONSTRAINT` does, and take no error for a misfit.

Showed in 3 of 3 runs. The code is new in 0.5. CONTROL=1 gives the domain `~` in place of `~*`.
"""
# Expected to fail until its bug is fixed.
from rig import *

operator = "~" if os.environ.get("CONTROL") else "~*"
IS_VALID = "SELECT convalidated FROM pg_constraint WHERE conname = 'plausible'"

with scratch() as folder:
    with Cluster(folder / "source") as source:
        one = Session(source.url)
        one.must(f"CREATE DOMAIN email AS text CHECK (VALUE {operator} '^[a-z0-9.]+@[a-z.]+$')",
                 """CREATE TABLE members (address text, joined timestamptz,
                                          CONSTRAINT plausible CHECK (address::email IS NOT NULL AND joined <= now()))""",
                 "INSERT INTO members VALUES ('member@example.org', now())")
        assert one(IS_VALID) is True
        source.do("backup", "--to", folder / "archive").check_returncode()
    restore = ledgerline("restore", "--dir", folder / "restored", "--from", folder / "archive")
    print(restore.stdout, restore.stderr)
    restore.check_returncode()
    with Cluster(folder / "restored", gateways=None, journals=None, subscribers=None, checkers=None) as restored:
        assert restored.healthy()
        expect(Session(restored.url)(IS_VALID), True, what="whether the restored check is valid")
