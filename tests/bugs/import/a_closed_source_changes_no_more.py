"""S5: after a cut-over, a client that says BEGIN READ WRITE can still draw numbers in the source, which the target draws too, and create tables if the import's user was no superuser.

Observed at 776396c. No trigger fires for `nextval`, and only a superuser may create the event trigger that refuses changes of schema.
Keeping everybody from connecting would stop both, but libpq then does not go on to the target.

Fix: for sequences, lower each one's limit to its position and keep the old limit for `--abandon`. For tables, have a superuser close the source.
"""
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE ROLE keeper LOGIN REPLICATION IN ROLE pg_signal_backend", "CREATE DATABASE shop OWNER keeper")
    source = p.url.replace("postgres@", "keeper@").rsplit("/", 1)[0] + "/shop"
    Session(source).must("CREATE TABLE orders (id serial PRIMARY KEY)")
    with Import(source, c.url) as moving:
        assert moving.cut_over()
    late = Session(source)
    late.must("SET default_transaction_read_only = off")
    expect_all(("both sides draw the same number", late("SELECT nextval('orders_id_seq')") == Session(c.url)("SELECT nextval('orders_id_seq')"), False),
               ("a new table in the source", late("CREATE TABLE late AS SELECT 1 AS id"), "25006", "42501"))
