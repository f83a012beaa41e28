"""S4: two transactions of one role that each add to the catalog wait for each other in their COMMITs, and nothing notices.

The first takes its role's turn, and then waits for a row that the second has locked. The second waits for the turn.
"""
from rig import *
from _roles import *

with cluster(gateways=1, gateway_memory=512) as c:
    Session(c.url).must("CREATE USER shop", "CREATE SCHEMA shop AUTHORIZATION shop")
    first, second = log_in(c.url, "shop"), log_in(c.url, "shop")
    first.must("CREATE TABLE tenants (id int PRIMARY KEY, count int)", "INSERT INTO tenants VALUES (1, 0)")
    for name, session in dict(a=first, b=second).items():
        session.must("BEGIN", f"CREATE TABLE {name} ()", f"COMMENT ON TABLE {name} IS '{'x' * 100_000}'")
    first.must("UPDATE tenants SET count = count + 1 WHERE id = 1")
    locked = second.waiting("SELECT count FROM tenants WHERE id = 1 FOR UPDATE", 1)
    commits = [first.waiting("COMMIT", 1), meanwhile(lambda: (locked.result(), second("COMMIT"))[1])]
    try:
        outcomes = [commit.result(30) for commit in commits]
    except TimeoutError:
        raise Bug("the two commits are still waiting after 30 s")
    expect(outcomes, [-1, -1], what="the commits")
