"""S2: a refresh whose query reads the materialized view's own last rows finds it empty, so a view that keeps a history loses all of it, with no error.

That is a way to refresh only the recent days, or to keep the days whose orders have been purged. The query reaches the old rows through a view or a function.

Promises: D50, D174.
Cause: `Editor::refresh` in crates/sql/ddl/src/materialized.rs gives the view its empty storage and publishes that before it runs the query.
Shown 3 of 3. It holds with ON_POSTGRES=1. A refusal with 0A000 that keeps the rows would do too.
"""
# Expected to fail until its bug is fixed.
from rig import *

KEPT = "CREATE OR REPLACE VIEW kept AS {}", "kept"
CALLED = "CREATE OR REPLACE FUNCTION kept() RETURNS TABLE (day int, total bigint) STABLE LANGUAGE sql AS '{}'", "kept()"
with server() as s:
    a, cases = Session(s.url), []
    for schema, (definition, source) in dict(by_a_view=KEPT, by_a_function=CALLED).items():
        a.must(f"CREATE SCHEMA {schema}", f"SET search_path = {schema}", "CREATE TABLE orders (day int, total int)", "INSERT INTO orders VALUES (1, 10)",
               definition.format("SELECT 0 AS day, 0::bigint AS total WHERE false"),
               f"""CREATE MATERIALIZED VIEW daily AS SELECT day, sum(total) AS total FROM orders GROUP BY day
                   UNION ALL SELECT * FROM {source} WHERE day NOT IN (SELECT day FROM orders)""",
               "DELETE FROM orders", "INSERT INTO orders VALUES (2, 20)")
        answer = a(definition.format("SELECT * FROM daily") + "; REFRESH MATERIALIZED VIEW daily")
        cases.append((f"the days kept {schema}", a.rows("TABLE daily ORDER BY day"), [(1, 10)] if answer == "0A000" else [(1, 10), (2, 20)]))
    expect_all(*cases)
