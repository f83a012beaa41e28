"""S5: an INSERT that fails on a constant has drawn from its sequences, which in PostgreSQL it has not.

Observed at 4ffff453, in PostgreSQL's regression scripts.
"""
from rig import *

with server() as s:
    one, cases = Session(s.url), []
    one.must("CREATE DOMAIN positive AS int CHECK (VALUE > 0)")
    for rest, code, wanted in [
        ("(small) VALUES (40000)", "22003", 1),
        ("(code) VALUES ('long')", "22001", 1),
        ("(small) VALUES (1), (2), (1 / 0)", "22012", 1),
        ("(small) VALUES (40000) ON CONFLICT DO NOTHING", "22003", 1),
        ("VALUES (DEFAULT, 1), (DEFAULT, 40000)", "22003", 1),
        ("(small) VALUES (CASE WHEN random() > 2 THEN 40000 END)", 1, 2),
        ("(amount) VALUES (0)", "23514", 2),
    ]:
        one.must("DROP TABLE IF EXISTS t", "CREATE TABLE t (id serial PRIMARY KEY, small int2, code varchar(3), amount positive)")
        cases.append((rest, (one(f"INSERT INTO t {rest}"), one("SELECT nextval('t_id_seq')")), (code, wanted)))
    expect_all(*cases)
