"""A backup that commit 95cb781 made of SCHEMA. To make it again, run this file with LEDGERLINE naming that commit's binary."""
from pathlib import Path

from _in_tokyo import record

ARCHIVE = Path(__file__).with_suffix(".tar.gz")
SCHEMA = [
    "CREATE TABLE seats (code varchar, n bigint, at timestamptz)",
    "INSERT INTO seats VALUES ('a', 1, '2020-01-02')",
    "CREATE FUNCTION date(timestamptz) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$",
    "CREATE FUNCTION width_bucket(numeric, numeric, numeric, int) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$",
    "CREATE FUNCTION int4(bigint) RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT $1::int % 10$$",
    "CREATE VIEW days AS SELECT date(at) AS day FROM seats",
    "CREATE VIEW buckets AS SELECT width_bucket(1.5, 1.0, 2.0, 4) AS bucket",
    "CREATE UNIQUE INDEX ON seats (int4(n))",
    "CREATE VIEW totals AS SELECT code, grouping(code) AS is_total FROM seats GROUP BY ROLLUP (code::text)",
    "CREATE TABLE pair (a int, b int)",
    "CREATE TABLE ranks (a int, b int, CHECK ((coalesce(ROW(a, b), ROW(0, 0))::pair).a > 0))",
]

if __name__ == "__main__":
    record(SCHEMA, ARCHIVE)
