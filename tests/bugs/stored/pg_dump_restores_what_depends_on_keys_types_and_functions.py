"""S2: pg_dump ends with 0, and views and domains of its dump cannot be restored, so they and all that is built on them are missing.

pg_dump orders its output by pg_depend, and restores with an empty search path. `pg_depend` and `pg_depend_on_types` in
crates/sql/executor/src/system/pg_catalog.rs lack a view's need of the primary key that it groups by, and a check's need of the types that it casts to.
`respell` and `called_routine` in system/definitions.rs leave a table's row type, and a user's overload of a built-in function, without their schema.

A fix: record what the binder resolved for each stored text, and derive both pg_depend and the printed names from that.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _round_trip import case

FANS = ["CREATE TABLE fans (id int PRIMARY KEY, name text, score float8)", "INSERT INTO fans VALUES (1, 'Ann', 1.25)"]
with server() as s:
    expect_all(
        case(s, "grouped_by_key", [*FANS, "CREATE VIEW v AS SELECT id, name, count(*) FROM fans GROUP BY id"], "TABLE v"),
        case(s, "overload", [*FANS, "CREATE FUNCTION round(float8, int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT round($1::numeric, $2)'",
                             "CREATE VIEW v AS SELECT round(score, 1) FROM fans"], "TABLE v"),
        case(s, "row_type", [*FANS, """CREATE VIEW v AS SELECT (json_populate_record(NULL::fans, '{"id": 7}')).id"""], "TABLE v"),
        case(s, "cast_in_check", ["CREATE TYPE state AS ENUM ('open')", "CREATE DOMAIN label AS text CHECK (VALUE::state IS NOT NULL)",
                                  "CREATE TABLE orders (id int, how label)", "INSERT INTO orders VALUES (1, 'open')"], "TABLE orders"))
