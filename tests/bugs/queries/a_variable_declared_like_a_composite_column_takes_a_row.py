"""S5: a variable that is declared like a composite column, with `%TYPE`, takes only the first column of a query's row. That fails with 22P02.

Seen on 4f9b8974. Only a variable that names its row type itself was taken for a row.
"""
from rig import *

FUNCTION = "CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE v held.seat%TYPE; h held; BEGIN {}; RETURN v; END$$; SELECT f()"

with server() as s:
    a = Session(s.url)
    a.must("CREATE TYPE seat AS (label text, id int)", "CREATE TABLE held (seat seat)", "INSERT INTO held VALUES (('a', 1))")
    expect_all(*((text, a(FUNCTION.format(text)), wanted) for text, wanted in [
        ("SELECT (seat).* INTO v FROM held", "(a,1)"),
        ("SELECT 'b' INTO v", "(b,)"),
        ("SELECT 'b', 2 INTO v WHERE false", "(,)"),
        ("FOR v IN SELECT 'c', 2.6 LOOP END LOOP", "(c,3)"),
        ("v := seat FROM held", "(a,1)"),
        ("SELECT seat INTO h.seat FROM held; v := h.seat", "(a,1)"),
    ]))
