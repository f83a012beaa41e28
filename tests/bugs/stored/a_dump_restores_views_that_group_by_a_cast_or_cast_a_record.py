"""S5: a dump must restore a view that an earlier release took, if it shows a column beside its cast as a key, casts a row from a further subquery or locks under `IN`.

PostgreSQL has no such dumps, so this does not hold there.
"""
from rig import *

VIEWS = ["SELECT v FROM public.seats GROUP BY v::text",
         "SELECT v FROM public.seats GROUP BY ROLLUP (v::text) HAVING v IS NOT NULL",
         "SELECT n::text FROM public.seats GROUP BY v::text",
         "SELECT (q.s::public.seats).v FROM (SELECT s FROM (SELECT '1'::varchar AS a, 1 AS b) s) q",
         "SELECT v FROM (SELECT a.v, b.n FROM public.seats a LEFT JOIN public.seats b ON a.n = b.n FOR UPDATE OF b) x WHERE n IN (SELECT n FROM public.seats)"]

with cluster() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (v varchar PRIMARY KEY, n int)", "INSERT INTO seats VALUES ('1', 1)", "SELECT set_config('search_path', '', false)")
    expect_all(*((text, a(f"CREATE VIEW public.v{number} AS {text}"), -1) for number, text in enumerate(VIEWS)))
    a.must("RESET search_path", "ALTER TABLE seats RENAME v TO w")
    expect_all(*((text, a(f"TABLE v{number}"), "1") for number, text in enumerate(VIEWS)))
