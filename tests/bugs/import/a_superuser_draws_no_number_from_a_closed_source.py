"""S5: after a cut-over, a superuser or a member of `pg_write_all_data` who says BEGIN READ WRITE can still draw numbers in the source, which the target draws too.

This describes commit f785ab8. Closing revokes the right to draw, and these need none. The source stores no row with such a number.

A fix: lower each sequence's limit to its position. That would show in the source's dumps, which the cut-over compares.
"""
from rig import *
from _import import Import

with postgres() as p, cluster(gateways=1) as c:
    Session(p.url).must("CREATE TABLE orders (id serial PRIMARY KEY)", "CREATE ROLE app LOGIN IN ROLE pg_write_all_data")
    with Import(p.url, c.url) as moving:
        assert moving.cut_over()
    late, draw = Session(p.url, options="-c default_transaction_read_only=off"), "SELECT nextval('orders_id_seq')"
    expect(late(draw) == Session(c.url)(draw), False, what="both sides draw the same number")
    late = Session(p.url, user="app", options="-c default_transaction_read_only=off")
    expect(late(draw) == Session(c.url)(draw), False, what="both sides draw the same number, for a role that may write all data")
