"""S5: a sequence that is used slowly skips a number when any database's schema changes just before an INSERT.

Observed at 4ffff453, in PostgreSQL's regression scripts. A statement began at a tentative snapshot, drew its number, and was run again.
"""
from rig import *

with server() as s:
    one, other = Session(s.url), Session(s.urls[1])
    one.must("CREATE TABLE failed (id serial, name text NOT NULL)")
    for name in ["'a'", "nullif('a', 'a')"] * 3:
        one(f"INSERT INTO failed (name) VALUES ({name})")
    cases = [("beside inserts that fail", one("SELECT array_agg(id ORDER BY id) FROM failed"), [1, 3, 5]),
             ("after them", one("SELECT nextval('failed_id_seq')"), 7)]
    one.must("CREATE TABLE fans (id serial)")
    for number in range(12):
        other.must(f"CREATE TABLE unrelated{number} ()")
        one.must("INSERT INTO fans DEFAULT VALUES")
    cases.append(("beside changes of schema", one("SELECT array_agg(id ORDER BY id) FROM fans"), list(range(1, 13))))
    expect_all(*cases)
