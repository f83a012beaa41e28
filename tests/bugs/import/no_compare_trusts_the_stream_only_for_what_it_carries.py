"""S1: with --no-compare, a cut-over went through although a generated column differed, because its function had been another for a while.

Observed at 776396c. The stream does not carry such a column, and the target computes it anew.
"""
from rig import *
from _import import Import

FEE = "CREATE OR REPLACE FUNCTION fee(cents int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT cents / {}'"

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must(FEE.format(10), "CREATE TABLE orders (cents int PRIMARY KEY, fee int GENERATED ALWAYS AS (fee(cents)) STORED)")
    with Import(p.url, c.url) as moving:
        source.must(FEE.format(20), "INSERT INTO orders VALUES (100)", FEE.format(10))
        if moving.cut_over("--no-compare"):
            expect(Session(c.url)("SELECT fee FROM orders"), 5, what="the fee in the target")
        else:
            assert "the two sides differ" in moving.answer.stderr, moving.answer.stderr
