"""S5: a view of an earlier release can be neither read nor restored if it takes a join's column of USING for the left side's, and the join now shows the right side's.

Seen on c7e52ab2, with views of 782cca0b. PostgreSQL has no such views, so this does not hold there.
"""
from rig import *

JOIN = "FROM public.bids b JOIN public.asks a"
VIEWS = [(f"SELECT n {JOIN} USING (n) GROUP BY b.n", [(1,)]),
         (f"SELECT b.price + 1 {JOIN} USING (price) GROUP BY price + 1", [(3,)]),
         (f"SELECT DISTINCT price {JOIN} USING (price) ORDER BY b.price", [(2,)]),
         (f"SELECT code, count(*) {JOIN} USING (code) GROUP BY ROLLUP (b.code) ORDER BY 1", [("a", 1), (None, 1)]),
         ("WITH b AS (TABLE public.bids) SELECT n, (SELECT count(*) FROM b) FROM b JOIN (SELECT * FROM public.asks) a USING (n) GROUP BY b.n", [(1, 1)]),
         (f"SELECT n::text {JOIN} USING (n) GROUP BY a.n", [("1.0",)])]

with cluster() as s:
    a = Session(s.url)
    a.must("CREATE TABLE bids (n int, price numeric(5, 2), code varchar(3))", "INSERT INTO bids VALUES (1, 2, 'a')",
           "CREATE TABLE asks (n numeric, price numeric, code varchar)", "INSERT INTO asks VALUES (1.0, 2, 'a')")
    expect(a(f"CREATE VIEW fresh AS {VIEWS[0][0]}"), "42803", what="a new view")
    a.must("SELECT set_config('search_path', '', false)")
    expect_all(*((text, a(f"CREATE VIEW public.v{number} AS {text}"), -1) for number, (text, _) in enumerate(VIEWS)))
    a.must("RESET search_path")
    expect_all(*((text, a.rows(f"TABLE v{number}"), rows) for number, (text, rows) in enumerate(VIEWS)))
