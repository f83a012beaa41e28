"""S5: `export` writes `time '24:00'` as a Parquet TIME of a whole day, which pyarrow reads as 00:00 with no error, and calls invalid if asked.

So a closing time comes before the opening time. DuckDB reads it back as 24:00. A timestamp that Parquet cannot hold fails the export, as this might.

Promises: D77 ("with nothing rounded"), D348. It passes if the export fails and names the column, or writes another type.
Cause: `Form::Time` in crates/operate/extract/src/columns.rs has no test of its range.
Seen 3 of 3. Control: with CONTROL=1 the time is 23:59.
"""
# Expected to fail until its bug is fixed.
import duckdb
from rig import *

with cluster(gateways=1) as c, scratch() as folder:
    Session(c.url).must(f"CREATE TABLE venues AS SELECT time '{'23:59' if os.environ.get('CONTROL') else '24:00'}' AS closes")
    export = c.do("export", "--to", folder / "out")
    if "closes" not in export.stderr:
        export.check_returncode()
        stored = duckdb.sql(f"SELECT typeof(closes), closes::text FROM '{folder}/out/public/venues/*.parquet'").fetchall()[0]
        expect(stored == ("TIME", "24:00:00"), False, what="whether the file has a time of day that is a whole day")
