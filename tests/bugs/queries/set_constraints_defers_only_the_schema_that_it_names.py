"""S2: SET CONSTRAINTS ignores the schema and the search path, and defers the foreign keys of that name in every schema.

A statement that breaks another schema's key reports success, and it is the COMMIT that fails.
`Session::set_constraints` in crates/sql/session/src/session/utility.rs looks only at `relname`.
Fix: take the constraints of the named schema, or of the first in the path that has one of that name.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    for schema in ("north", "south"):
        sql.must(f"CREATE SCHEMA {schema}", f"CREATE TABLE {schema}.orders (id int PRIMARY KEY)",
                 f"CREATE TABLE {schema}.lines (id int CONSTRAINT of_order REFERENCES {schema}.orders DEFERRABLE)")
    sql.must("BEGIN")
    if sql("SET CONSTRAINTS north.of_order DEFERRED") != "0A000":
        expect(sql("INSERT INTO south.lines VALUES (1)"), "23503", what="a line of no order, in the other schema")
