"""S5: a closed source lets the application's role draw numbers. Once that is refused, opening the source must give every right back.

This describes commit 5f342bb.
"""
from rig import *
from _import import Import

RIGHTS = """SELECT 'sequence', (aclexplode(relacl))::text FROM pg_class WHERE relkind = 'S'
            UNION SELECT 'schema', (aclexplode(nspacl))::text FROM pg_namespace WHERE nspname = 'public' ORDER BY 1, 2"""

with postgres() as p, cluster(gateways=1) as c:
    Session(p.url).must('CREATE ROLE "the app" LOGIN', """CREATE TABLE "fan's" (id serial PRIMARY KEY)""", "GRANT CREATE ON SCHEMA public TO PUBLIC",
                        'GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO "the app" WITH GRANT OPTION')
    before = Session(p.url).rows(RIGHTS)
    with Import(p.url, c.url) as moving:
        assert moving.cut_over()
        how_to_open = moving.said().split("This would open it again:\n")[1].splitlines()[0]
    app, draw = Session(p.url, user="the app", options="-c default_transaction_read_only=off"), """SELECT nextval('"fan''s_id_seq"')"""
    expect(app(draw), "42501", what="a number from the closed source")
    Session(p.url).must(how_to_open)
    expect_all(("the rights", Session(p.url).rows(RIGHTS), before), ("a number from the open source", app(draw), 1))
