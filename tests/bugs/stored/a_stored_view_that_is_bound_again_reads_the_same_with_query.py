"""S2: a view of an earlier release that is bound again for its column of USING reads a subquery's WITH in place of its own.

Seen on 9995108c, with views of 782cca0b. PostgreSQL has no such views, so this does not hold there.
"""
from rig import *

JOIN = "FROM public.bids b JOIN public.asks a USING (price)"
REJECTED = "SELECT DISTINCT price FROM c ORDER BY b.price"
VIEWS = [(f"WITH c AS (SELECT 1 x) SELECT (TABLE c) p, (WITH c AS (SELECT 5 x) {REJECTED}) q {JOIN}", [(1, 2)]),
         (f"WITH c AS (SELECT 1 x) SELECT (TABLE c) p, (WITH RECURSIVE c(x) AS (SELECT 5.0 UNION ({REJECTED})) SELECT count(*) FROM c) q {JOIN}", [(1, 2)])]

with cluster() as s:
    a = Session(s.url)
    a.must("CREATE TABLE bids (price numeric(5, 2))", "INSERT INTO bids VALUES (2)", "CREATE TABLE asks (price numeric)", "INSERT INTO asks VALUES (2)")
    a.must("SELECT set_config('search_path', '', false)")
    made = [a(f"CREATE VIEW public.v{number} AS {text}") for number, (text, _) in enumerate(VIEWS)]
    a.must("RESET search_path")
    expect_all(*((text, (made[number], a.rows(f"TABLE v{number}")), (-1, rows)) for number, (text, rows) in enumerate(VIEWS)))
