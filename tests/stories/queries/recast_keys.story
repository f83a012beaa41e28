=== recast_keys
-- A cast to the length that a subquery has given its column is that column.
CREATE TABLE t (v varchar);
--> CREATE TABLE
INSERT INTO t VALUES ('a');
--> INSERT 0 1
SELECT GROUPING(v::varchar(9)) FROM (SELECT v::varchar(9) FROM t) t GROUP BY v;
--> grouping:int4
--> 0
WITH w AS (SELECT v::varchar(9) FROM t) SELECT v, GROUPING(v) FROM (TABLE w) t GROUP BY ROLLUP (v::varchar(9));
--> v:varchar | grouping:int4
--> NULL | 1
--> a | 0
SELECT GROUPING(v::varchar(8)) FROM (SELECT v::varchar(9) FROM t) t GROUP BY v;
--> ERROR 42803
