"""S5: an SQL function with `OUT` parameters may fail with 42804 if its query returns one column that is a row. Conversely, a few `INTO` lists and `%TYPE` declarations are accepted that PostgreSQL rejects. No value is wrong.

Seen on 4f9b8974. The first two of these are mended:

- Only a variable that names its row type itself has fields. `(v).id` reads one all the same.
- PostgreSQL pads or cuts a row that has too few or too many fields for such a variable.
- If the only column of an SQL function's query is a row, PostgreSQL returns it without comparing it with the outputs. Here that fails with 42804.
- PostgreSQL allows no row variable in a list of targets, no `%TYPE` of a row variable or its field, and no text as an element for one.
"""
# Expected to fail until its bug is fixed.
from rig import *


def sql(query):
    return f"CREATE FUNCTION f(OUT a seat, OUT b int) LANGUAGE sql AS $${query}$$; SELECT f()::text"


def plpgsql(variables, statements):
    return f"CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE {variables}; BEGIN {statements}; END$$; SELECT f()"


with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TYPE seat AS (label text, id int)", "CREATE TABLE held (seat seat)", "INSERT INTO held VALUES (('a', 1))")
    for text, wanted in [
        (plpgsql("v held.seat%TYPE", "SELECT 'a', 1 INTO v; RETURN (v).id"), "1"),
        (plpgsql("v held.seat%TYPE", "SELECT 'a', 1 INTO v; RETURN v.id"), "1"),
        (plpgsql("v held.seat%TYPE", "SELECT 'a', 1 INTO v.label, v.id; RETURN v"), "(a,1)"),
        (plpgsql("v held.seat%TYPE", "FOREACH v IN ARRAY ARRAY[('a', 1, 2)] LOOP END LOOP; RETURN v"), "(a,1)"),
        (sql("SELECT (('a', 1), 2)"), '("(a,1)",2)'),
        (sql("SELECT ('a', 1)::seat"), "(a,1)"),
        (plpgsql("v seat; n int", "SELECT seat, 2 INTO v, n FROM held; RETURN v"), "42601"),
        (plpgsql("v seat; n int", "SELECT 2, seat INTO n, v FROM held; RETURN v"), "42601"),
        (plpgsql("v seat; w v%TYPE", "RETURN w"), "42601"),
        (plpgsql("h held; w h.seat%TYPE", "RETURN w"), "42601"),
        (plpgsql("v held.seat%TYPE", "FOREACH v IN ARRAY ARRAY['(a,1)'] LOOP END LOOP; RETURN v"), "42804"),
    ]:
        a.must("BEGIN")
        cases.append((text, a(text), wanted))
        a.must("ROLLBACK")
    expect_all(*cases)
