"""S5: A column or a variable called `system_user` can be made, but reading it fails with 42883.

Promise: D50. One session, no fault. 0.4.0 fails too.
Cause: `parse_here` (crates/sql/parser/src/lib.rs) quotes later keywords only after a syntax error, and version 18 parses this word as a call.
Seen in 2 of 2 runs. Control: it holds on PostgreSQL 15.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must('CREATE TABLE accounts ("system_user" text)', "INSERT INTO accounts VALUES ('ann')")
    expect(a("SELECT system_user FROM accounts"), "ann", "0A000")
