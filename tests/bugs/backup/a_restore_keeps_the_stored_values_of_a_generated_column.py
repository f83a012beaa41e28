"""S1: `restore` overwrites the stored values of a generated column, so the restored rows differ from those that were backed up.

Cluster and backup are both of this release, and no older one has ever seen them. The column's expression has a case-insensitive
pattern, and calls an immutable function that was replaced once, as when a rate of tax changes. Old rows keep their values at such a
replacement, as in PostgreSQL. The restore ends with 0, and says "Computing the generated column tax ... again, since an older
release misread it". The tax of every old invoice is then that of the new rate. No flag restores the rows as they were.
`ledgerline upgrade` does the same to a live cluster, each time that it is run, and there the old values are gone for good.

Promise: D70, "a backup is the state at one moment while it ran, and restores whole". D618 and docs/upgrade.md allow a change only of
"SQL that 0.4.0 misread", and both readings give the same for all of these rows.

Cause (read, and shown by the control): `finish_restore` runs `renew_outdated` for a backup of any format. `renew` in
crates/operate/extract/src/outdated/stored_values.rs picks each generated column whose two readings differ as expressions, which is
any with `~*`, the flag 'i' or a list of reals. `mend` then rewrites the column if any row differs from what the expression gives
today. It does not ask whether the old rules explain that difference. A renamed label of an enum, or a function that depends on the time
zone, sets it off too. By the same path, a valid CHECK that casts to a domain with `~*` and a NOT VALID constraint comes back NOT VALID.

Fix: change a row only if its stored value is what the old rules give, and the new ones give another. Skip the search where
the catalog has never been at version 8.

Showed in 3 of 3 runs. The code is new in 0.5. CONTROL=1 writes `ILIKE` in place of `~*`.
"""
# Expected to fail until its bug is fixed.
from rig import *

is_book = "kind ILIKE 'book%'" if os.environ.get("CONTROL") else "kind ~* '^book'"
INVOICES = "SELECT id, tax::text FROM invoices ORDER BY id"

with scratch() as folder:
    with Cluster(folder / "source") as source:
        one = Session(source.url)
        one.must("CREATE FUNCTION tax_rate() RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT 0.19'",
                 f"""CREATE TABLE invoices (id int PRIMARY KEY, kind text, net numeric,
                       tax numeric GENERATED ALWAYS AS (CASE WHEN {is_book} THEN 0 ELSE net * tax_rate() END) STORED)""",
                 "INSERT INTO invoices VALUES (1, 'Book', 100), (2, 'ticket', 100)",
                 "CREATE OR REPLACE FUNCTION tax_rate() RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT 0.21'",
                 "INSERT INTO invoices VALUES (3, 'ticket', 100)")
        backed_up = one.rows(INVOICES)
        assert isinstance(backed_up, list) and len(backed_up) == 3, backed_up
        source.do("backup", "--to", folder / "archive").check_returncode()

    restore = ledgerline("restore", "--dir", folder / "restored", "--from", folder / "archive")
    print(restore.stdout, restore.stderr)
    restore.check_returncode()
    with Cluster(folder / "restored", gateways=None, journals=None, subscribers=None, checkers=None) as restored:
        assert restored.healthy()
        expect(Session(restored.url).rows(INVOICES), backed_up, what="the restored invoices")
