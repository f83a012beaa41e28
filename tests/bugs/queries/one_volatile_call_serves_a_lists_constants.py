"""S2: A volatile call before `IN` was made for each constant of a list that also has a column. PostgreSQL makes one for all of them.

Promise: D50. 0.4.0 has it too. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE SEQUENCE draws", "CREATE TABLE fans AS SELECT 50 AS lucky")
    expect_all(("the first draw, and then the second", session("SELECT nextval('draws') IN (7, 2, lucky) FROM fans"), False),
               ("the draws", session("SELECT currval('draws')"), 2),
               ("the third draw", session("SELECT nextval('draws') NOT IN (7, 3, lucky) FROM fans"), False))
