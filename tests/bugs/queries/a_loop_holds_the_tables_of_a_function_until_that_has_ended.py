"""S5: a loop's body may alter a table that a function in its query is still reading. It must be allowed to once PostgreSQL's function has ended."""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats AS SELECT generate_series(1, 3) AS id", "CREATE TABLE wanted AS SELECT 1 AS n",
           "CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM seats'",
           "CREATE FUNCTION stable_ids() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM seats'")

    def alter_in(query, prefix=""):
        change = "ALTER TABLE seats ALTER id SET DEFAULT 1"
        return a(f"{prefix}DO 'DECLARE r record; BEGIN FOR r IN {query} LOOP {change}; END LOOP; {change}; END'")

    expect_all(*((query, alter_in(query), wanted) for query, wanted in [
        ("SELECT ids()", "55006"),
        ("SELECT ids() FROM wanted", "55006"),
        ("SELECT * FROM stable_ids()", "55006"),
        ("SELECT * FROM ids()", -1),
        ("SELECT ids() ORDER BY 1", -1),
        ("SELECT DISTINCT ids()", -1),
        ("SELECT ARRAY(SELECT ids())", -1),
    ]), ("in a block, which fetches ten rows ahead", alter_in("SELECT ids()", "SELECT 1; "), -1))
