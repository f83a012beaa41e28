"""S5: a few rare statements are run that PostgreSQL rejects. None returns or stores a wrong value.

Seen on 4ba9788d. A wider check would fail statements that PostgreSQL runs:

- Whether unlike records are compared is up to PostgreSQL's plan. A check of a lone key was tried, and failed queries whose GROUP BY PostgreSQL leaves out.
- A record in a routine often has a composite type there. Here its fields are cast one by one, as those of a `ROW(…)` are. So are those of a record that is passed or assigned without a cast.
- Within a larger expression PostgreSQL often adds the very cast that is the key, so a column is rejected only where it surely adds none. The value is the group's.
- Its plan decides when a function under WITH has ended. Here all its rows have been made before the table changes.

A view with such a query restores here, but not in PostgreSQL.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int, v varchar)", "INSERT INTO t VALUES (1, 'a'), (2, 'b')",
           "CREATE FUNCTION unlike(i int) RETURNS record LANGUAGE plpgsql AS $$BEGIN IF i = 1 THEN RETURN ROW(1); END IF; RETURN ROW('a'::text); END$$",
           "CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS $$SELECT 1, 'a'::varchar$$",
           "CREATE FUNCTION id_of(t) RETURNS int LANGUAGE sql AS 'SELECT $1.id'",
           "CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM t, generate_series(1, 40)'")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("SELECT unlike(id), v FROM t GROUP BY 1, 2", "42804"),
        ("SELECT count(*) FROM (SELECT unlike(id) FROM t GROUP BY 1) x", "42804"),
        ("DO $$BEGIN PERFORM q.r::t FROM (SELECT (1, 'a'::varchar) AS r) q; END$$", "42846"),
        ("SELECT ROW(v) FROM t GROUP BY v::text", "42803"),
        ("SELECT (SELECT v) FROM t GROUP BY v::text", "42803"),
        ("SELECT id_of(pair())", "42846"),
        ("DO $$DECLARE r record; BEGIN FOR r IN WITH w AS (SELECT ids()) SELECT * FROM w LOOP TRUNCATE t; END LOOP; END$$", "55006"),
    ]))
