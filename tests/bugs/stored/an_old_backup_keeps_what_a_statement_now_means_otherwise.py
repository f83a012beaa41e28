"""S5: after a restore of an earlier release's backup, a view with `GROUPING(k)` beside the key `k::text` cannot be read, and a check that casts a computed record blocks a change of its column's type.

Seen on 2327fed1. Views and indexes must also go on calling a user's function that is named like a cast, or like `width_bucket`. PostgreSQL has no such backups, so this does not hold there.
"""
from rig import *
from _in_tokyo import restored
from _lax_views import ARCHIVE

with restored(ARCHIVE) as s:
    a = Session(s.url)
    cases = [(text, a(text), wanted) for text, wanted in [
        ("INSERT INTO seats (n) VALUES (11)", "23505"),
        ("SELECT date(at)::text FROM seats", "2020-01-02"),
        ("ALTER TABLE ranks ALTER a TYPE bigint", -1),
        ("INSERT INTO ranks VALUES (1, 1)", 1),
        ("INSERT INTO ranks VALUES (0, 1)", "23514"),
        ("ALTER TABLE ranks ADD CHECK ((coalesce(ROW(a, b), ROW(0, 0))::pair).b > 0)", "42846"),
        ("CREATE VIEW fresh AS SELECT grouping(code) FROM seats GROUP BY ROLLUP (code::text)", "42803"),
    ]]
    a.must("SELECT set_config('search_path', '', false)")
    for view, rows in [("days", [("mine",)]), ("buckets", [("mine",)]), ("totals", [("a", 0), (None, 1)])]:
        dumped = a(f"SELECT pg_get_viewdef('public.{view}')")
        cases += [(view, a.rows(f"TABLE public.{view} ORDER BY 1"), rows),
                  (dumped, a(f"CREATE VIEW public.dumped_{view} AS {dumped}"), -1),
                  (f"{view} from a dump", a.rows(f"TABLE public.dumped_{view} ORDER BY 1"), rows)]
    expect_all(*cases)
