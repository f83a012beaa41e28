"""S2: the counts that nothing keeps, such as `idx_scan`, were NULL. So a search for unused indexes found none, with no error."""
from rig import *

REFUSED = [
    "SELECT idx_scan FROM pg_stat_user_indexes",
    "SELECT indexrelname FROM pg_stat_user_indexes i WHERE i.idx_scan = 0",
    "SELECT (i).idx_scan FROM pg_stat_user_indexes i",
    "SELECT * FROM pg_stat_user_indexes ORDER BY idx_scan",
    "SELECT * FROM pg_stat_user_indexes ORDER BY 6",
    "SELECT sum(xact_commit) FROM pg_stat_database",
    "SELECT n FROM pg_stat_user_indexes i (a, b, c, d, e, n)",
    "SELECT idx_scan FROM (SELECT * FROM pg_stat_user_indexes LIMIT 5) s",
    "WITH s AS MATERIALIZED (SELECT * FROM pg_stat_user_indexes) SELECT idx_scan FROM s",
    "SELECT idx_scan FROM (SELECT * FROM pg_stat_user_indexes UNION ALL SELECT * FROM pg_stat_all_indexes) s",
    "SELECT idx_scan FROM pg_class c LEFT JOIN pg_stat_user_indexes ON relid = c.oid",
    "SELECT 1 FROM pg_stat_user_indexes JOIN pg_stat_user_tables USING (idx_scan)",
    "SELECT idx_scan FROM whole",
    "SELECT scans()",
    "CREATE VIEW named AS SELECT idx_scan FROM pg_stat_user_indexes",
    "CREATE TABLE kept AS SELECT idx_scan FROM pg_stat_user_indexes",
    "DO 'BEGIN PERFORM backend_xid FROM pg_stat_activity; END'",
]
ANSWERED = [
    "SELECT count(*) FROM (SELECT * FROM pg_stat_user_indexes) s",
    "SELECT count(*) FROM whole",
    "SELECT count(indexrelname) FROM whole",
    "SELECT count(to_json(i)) FROM pg_stat_user_indexes i",
    "SELECT count(*) FROM pg_views WHERE viewname = 'whole' AND definition LIKE '%idx_scan%'",
]

with cluster() as running:
    one = Session(running.url)
    one.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE VIEW whole AS SELECT * FROM pg_stat_user_indexes", "SET check_function_bodies = off",
             "CREATE FUNCTION scans() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT idx_scan FROM pg_stat_user_indexes'")
    expect_all(*((text, one(text), "0A000") for text in REFUSED), *((text, one(text), 1) for text in ANSWERED),
               ("the rows of the view", len(one.rows("SELECT * FROM whole")), 1))
