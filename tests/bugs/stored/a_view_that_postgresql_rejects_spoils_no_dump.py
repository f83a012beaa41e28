"""S5: three rare kinds of view are accepted that PostgreSQL rejects, so their dump does not restore there. Two cast a record of unknown shape to a table's row type. Once that table gets a column, reading them fails with 42846.

Seen on eaac8eb4. No value is wrong, the tables can still be read, and the dump restores here.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int, v varchar)", "INSERT INTO t VALUES (1, 'a')",
           "CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS $$SELECT 1, 'a'::varchar$$")
    cases = [(text, a(text), wanted) for text, wanted in [
        ("CREATE VIEW called AS SELECT pair()::t", "42846"),
        ("CREATE VIEW gathered AS SELECT array_agg((id, v))::t[] FROM t", "42846"),
        ("CREATE VIEW grouped AS SELECT v IS NULL FROM t GROUP BY v::text", "42803"),
    ]]
    a.must("ALTER TABLE t ADD w int", "SELECT set_config('search_path', '', false)")
    for view, dumped in a.rows("SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'"):
        restored = a(f"CREATE VIEW public.restored_{view} AS {dumped}")
        cases += [(f"{view} from a dump", restored, -1), (f"{view} can be read", a.rows(f"TABLE public.{view}") != "42846", True)]
    expect_all(*cases)
