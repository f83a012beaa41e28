"""S2: After an unrelated CREATE TABLE, a prepared `$1::code` stores 'GOLDFISH' as 'GOLD' again, where PostgreSQL fails with 22001.

Promise: D50. One session, no fault. A driver's prepared statement does the same. 0.4.0 cuts it short even without the CREATE TABLE.
Cause: `is_input` (crates/sql/planner/src/bind/expression.rs) asks that the parameter has no type yet. When the statement is planned again, it seems to have the one that was inferred.
Seen in 2 of 2 runs. Control: the first run is right; both are on PostgreSQL.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN code AS varchar(4)", "CREATE TABLE vouchers (name code)", "PREPARE issue AS INSERT INTO vouchers VALUES ($1::code)")
    before = a("EXECUTE issue('GOLDFISH')")
    a.must("CREATE TABLE unrelated (id int)")
    expect_all(("before", before, "22001"), ("after", a("EXECUTE issue('GOLDFISH')"), "22001"), ("the rows", a.rows("TABLE vouchers"), []))
