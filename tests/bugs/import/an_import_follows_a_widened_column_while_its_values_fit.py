"""S2: after the source has widened a column or left its domain, a following import's target rounds a new value.

Promises D78, D132. These are variants of an_import_shows_no_rounded_value_of_a_widened_column.py. Values that fit must still be followed,
as must all once the target has the same change. The cut-over must bring the rest.
"""
from _import import Import
from _subscriber import eventually
from rig import *

ROWS = "SELECT id, amount::text, fee::text FROM sales ORDER BY id"
WIDEN = "ALTER TABLE sales ALTER {} TYPE numeric"


def follows(change):
    source.must(change)
    eventually(lambda: target.rows(ROWS), source.rows(ROWS), 10)
    expect(target.rows(ROWS), source.rows(ROWS), what=change)


with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE DOMAIN cents AS numeric(6,2)", "CREATE TABLE sales (id int PRIMARY KEY, amount numeric(6,2), fee cents)")
    with Import(p.url, c.url) as running:
        assert running.is_running(), running.said()
        target = Session(c.url)
        source.must(WIDEN.format("amount"), WIDEN.format("fee"))
        follows("INSERT INTO sales VALUES (1, 1.25, 0.25), (2, NULL, NULL)")
        target.must("SET default_transaction_read_only = off", WIDEN.format("amount"))
        follows("UPDATE sales SET amount = 1.255")
        before = source.rows(ROWS)
        source.must("UPDATE sales SET fee = 0.255")
        eventually(lambda: "would round" in running.said(), True, 10)
        expect(target.rows(ROWS), before, "55000", what="the target's rows")
        target.must(WIDEN.format("fee"))
        expect(running.cut_over("--accept-schema-changes", "--no-compare"), True, what="the cut-over's success")
        expect(Session(c.url).rows(ROWS), Session(p.url).rows(ROWS), what="the rows of the opened target")
