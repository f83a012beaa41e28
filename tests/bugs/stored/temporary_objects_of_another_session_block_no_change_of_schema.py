"""S5: Another session's temporary table or view makes ALTER TABLE, TRUNCATE, CREATE INDEX and others fail, for as long as it is connected.

Any role that may read a table can so keep its owner from changing it. `settle_texts` (crates/sql/executor/src/ddl/text.rs) and
`check_stored_calls` bind the text of every affected object again, but under the editor's catalog, in which only the editor's own
temporary schema can be named (`Catalog::reachable_schema`). So a serial column or a temporary function seems to be broken. Bind an
object's text with its own schema in reach.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE seats (id int)", "CREATE DOMAIN cents AS int", "CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    b.must("CREATE FUNCTION pg_temp.one() RETURNS int LANGUAGE sql AS 'SELECT 1'", "CREATE TEMP VIEW mine AS SELECT id, pg_temp.one() FROM seats",
           "CREATE TEMP TABLE basket (id serial, price cents DEFAULT fee())")
    expect_all(*((change, a(change), -1) for change in (
        "ALTER TABLE seats ADD sold bool", "CREATE INDEX ON seats (id)", "TRUNCATE seats", "ALTER DOMAIN cents SET DEFAULT 0",
        "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'")))
