"""S5: Under an exclusion constraint, one of two transactions that book one room a year apart fails with 40001.

docs/sql/exclusion.md admits it for rows between the same neighbours, as all bookings beyond the last are.

Promise: D170 ("it refuses nobody wrongly").
Cause: each writer's check reads the whole gap between its neighbours, and the other's row falls in it (a guess).
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    first, second = Session(s.urls[0]), Session(s.urls[1])
    first.must("CREATE TABLE bookings (days daterange, EXCLUDE USING gist (days WITH &&))")
    for session, year in (first, 2030), (second, 2031):
        session.must("BEGIN ISOLATION LEVEL REPEATABLE READ", f"INSERT INTO bookings VALUES ('[{year}-01-01,{year}-01-02)')")
    expect([first("COMMIT"), second("COMMIT")], [-1, -1], what="the commits")
