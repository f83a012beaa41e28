"""S5: a function whose only output has a row type is not treated as one that returns that type. So the definition that a dump gives for it fails with 42P13.

Seen on 4f9b8974.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TYPE seat AS (id int, label text)", "CREATE TYPE booking AS (seat seat)", "CREATE TABLE t (id int, label text)", "INSERT INTO t VALUES (1, 'a')",
           "CREATE FUNCTION dumped(OUT a t) LANGUAGE sql AS 'SELECT t FROM t'")

    def result(definition):
        return a(f"BEGIN; CREATE FUNCTION f{definition}; SELECT f()::text"), a.must("ROLLBACK")

    expect_all(("its own definition", a(a("SELECT pg_get_functiondef('dumped'::regproc)")), -1), *((text, result(text)[0], wanted) for text, wanted in [
        ("(OUT a seat) RETURNS SETOF seat LANGUAGE sql AS 'TABLE t'", "(1,a)"),
        ("(OUT a seat) LANGUAGE sql AS $$SELECT ROW(1, 'a'::text)$$", "(1,a)"),
        ("(OUT a seat) LANGUAGE sql AS 'SELECT 1'", "42P13"),
        ("(OUT a seat) RETURNS t LANGUAGE sql AS 'TABLE t'", "42P13"),
        ("(OUT a booking) LANGUAGE sql AS $$SELECT (1, 'a')::seat$$", '("(1,a)")'),
        ("() RETURNS booking LANGUAGE sql AS $$SELECT (1, 'a')::seat$$", '("(1,a)")'),
        ("(OUT a t) LANGUAGE plpgsql AS 'BEGIN a.id := 1; END'", "(1,)"),
        ("() RETURNS TABLE (a t) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE t; END'", "(1,a)"),
        ("() RETURNS TABLE (a t) LANGUAGE plpgsql AS 'BEGIN RETURN NEXT; END'", "(,)"),
    ]))
