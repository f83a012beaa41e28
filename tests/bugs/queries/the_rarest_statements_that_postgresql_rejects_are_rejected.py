"""S5: a few rare statements are run that PostgreSQL rejects, such as some that group by a cast. None returns or stores a wrong value, but the dump of a view with such a `GROUP BY` does not restore on PostgreSQL.

Seen after the fixes of `rare_records_keys_and_loops_are_judged_as_in_postgresql.py`. Each check that would catch these also fails statements that PostgreSQL runs:

- A cast that only drops a domain or a length leaves no trace in an operand, nor does the first of two casts, nor which side USING shows.
- A variable does not remember whether its record has a composite type.
- PostgreSQL's plan decides whether it compares a later key, and when a function under a join has ended.
- A trigger might mend the keys of rows that hold each other, in an order that we have not tried.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN label AS text", "CREATE TABLE t (id int, v varchar, d label)", "INSERT INTO t VALUES (1, 'a'), (2, 'b')", "CREATE TABLE wide (id bigint)",
           "CREATE FUNCTION unlike(i int) RETURNS record LANGUAGE plpgsql AS $$BEGIN IF i = 1 THEN RETURN ROW(1); END IF; RETURN ROW('a'::text); END$$",
           "CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM t, generate_series(1, 40)'",
           "CREATE TABLE fans (id int PRIMARY KEY)", "CREATE TABLE gifts (giver int REFERENCES fans ON DELETE CASCADE, taker int REFERENCES fans)",
           "INSERT INTO fans VALUES (1), (2)", "INSERT INTO gifts VALUES (1, 2), (2, 1)",
           "CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'", "CREATE TRIGGER idle AFTER DELETE ON fans FOR EACH ROW EXECUTE FUNCTION idle()")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("SELECT ARRAY[d] FROM t GROUP BY d::text", "42803"),
        ("SELECT v::text::varchar, ROW(v) FROM t GROUP BY v::text", "42803"),
        ("SELECT id || 'a' FROM t JOIN wide USING (id) GROUP BY t.id", "42803"),
        ("DO $$DECLARE r record := ROW(1::bigint); BEGIN PERFORM r::wide; END$$", "42846"),
        ("SELECT v, unlike(id) FROM t GROUP BY 1, 2", "42804"),
        ("DO $$DECLARE r record; BEGIN FOR r IN WITH w AS (SELECT ids()) SELECT * FROM w, fans LOOP TRUNCATE t; END LOOP; END$$", "55006"),
        ("DELETE FROM fans", "23503"),
    ]))
