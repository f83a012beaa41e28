"""S1: `export --missing-from` leaves out the rows of a table that a late commit created and loaded, and reports success.

The promoted standby lacks the table. The export, which is the way to save an old primary's late commits, lists it with 0 rows,
or with only those that were loaded last. The operator then empties the old primary, as "The way back" says, and the rows are gone.

Promise: D602 and D356, and docs/export.md: `SCHEMA/TABLE` has the rows "that have been inserted or updated since". A new table
with a small load is exported in full, so this is not the stated exception for changes of the schema.

Cause (read, and shown by the control): a load of over 512 KiB into a table that its own transaction has created is staged. Its
rows are committed ahead to hidden storage, and reach the backup, although the transaction's own commit does not. For a table
that the backup's catalog lacks, `write_files` in crates/operate/extract/src/export.rs passes the table's present storage as the
old one too. So `compare` in difference.rs finds the hidden rows in the backup, and takes them for rows that the standby has.

Fix: if the backup's catalog lacks the table, export all of its rows, and do not read the backup.

Showed in 3 of 3 runs. 0.4.1 has no `--missing-from`. CONTROL=1 runs the whole transaction after the backup's end.
"""
# Expected to fail until its bug is fixed.
import duckdb

from _standby import pair
from rig import *

ROWS = 50_000
LOAD = f"CREATE TABLE invoices AS SELECT n AS id, md5(n::text) AS customer FROM generate_series(1, {ROWS}) n"
is_control = os.environ.get("CONTROL")

with pair() as both:
    one = Session(both.primary.url)
    both.start("backup")
    both.start("restore")
    both.await_standby()
    if not is_control:
        one.must("BEGIN", LOAD)
    both.await_standby()
    both.kill("backup")
    if is_control:
        one.must("BEGIN", LOAD)
    one.must("COMMIT")
    assert one("SELECT count(*) FROM invoices") == ROWS

    both.primary.__exit__()
    both.promote("--primary-is-down").check_returncode()
    assert Session(both.standby.url)("SELECT count(*) FROM invoices") == "42P01"

    with both.primary as old:
        late = both.folder / "late"
        export = old.do("export", "--to", late, "--missing-from", both.archive)
        print(export.stdout, export.stderr)
        export.check_returncode()
    exported = duckdb.sql(f"SELECT count(*) FROM '{late}/public/invoices/*.parquet'").fetchall()[0][0]
    expect(exported, ROWS, what="the rows exported of a table that the new primary lacks")
