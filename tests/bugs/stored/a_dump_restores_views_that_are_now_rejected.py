"""S5: a dump does not restore a view that an earlier release took, if it groups by a widened column, locks the nullable side of a join or names an ambiguous field.

Seen on b3283837, with a dump of 782cca0b. PostgreSQL has no such dumps, so this does not hold there.
"""
from rig import *

VIEWS = ["SELECT n FROM public.seats GROUP BY ROLLUP (n::bigint) HAVING n > 0",
         "SELECT n * n FROM public.seats GROUP BY n::bigint",
         "SELECT a.n FROM public.seats a LEFT JOIN public.seats b ON a.n = b.n WHERE coalesce(b.n, 0) > 0 FOR UPDATE",
         "SELECT (x).n FROM (SELECT 1 AS n, 2 AS n) x"]

with cluster() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats AS SELECT 1 AS n", "SELECT set_config('search_path', '', false)")
    expect_all(*((text, a(f"CREATE VIEW public.v{number} AS {text}"), -1) for number, text in enumerate(VIEWS)))
    a.must("RESET search_path")
    expect_all(*((text, a(f"TABLE v{number}"), 1) for number, text in enumerate(VIEWS)))
