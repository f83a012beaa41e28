=== summaries
-- Grouping sets, WITHIN GROUP and frames with EXCLUDE.
CREATE TABLE sales (id int PRIMARY KEY, stand text, kind text, price int);
--> CREATE TABLE
INSERT INTO sales VALUES (1, 'north', 'adult', 40), (2, 'north', 'child', 10), (3, 'south', 'adult', 40), (4, 'south', NULL, 25);
--> INSERT 0 4
SELECT stand, kind, grouping(stand, kind), sum(price), count(*) FILTER (WHERE price > 10) FROM sales GROUP BY ROLLUP (stand, kind);
--> stand:text | kind:text | grouping:int4 | sum:int8 | count:int8
--> NULL | NULL | 3 | 115 | 3
--> north | NULL | 1 | 50 | 1
--> north | adult | 0 | 40 | 1
--> north | child | 0 | 10 | 0
--> south | NULL | 0 | 25 | 1
--> south | NULL | 1 | 65 | 2
--> south | adult | 0 | 40 | 1
SELECT upper(stand), price / 20, count(*) FROM sales GROUP BY CUBE (upper(stand), price / 20) HAVING price / 20 IS NULL OR count(*) > 1;
--> upper:text | ?column?:int4 | count:int8
--> NORTH | NULL | 2
--> NULL | 2 | 2
--> NULL | NULL | 4
--> SOUTH | NULL | 2
SELECT stand, count(*), sum(price) FROM sales WHERE price > 99 GROUP BY GROUPING SETS (stand, (), ());
--> stand:text | count:int8 | sum:int8
--> NULL | 0 | NULL
--> NULL | 0 | NULL
SELECT stand, kind, count(*) FROM sales GROUP BY DISTINCT stand, ROLLUP (stand, (stand, kind));
--> stand:text | kind:text | count:int8
--> north | NULL | 2
--> north | adult | 1
--> north | child | 1
--> south | NULL | 1
--> south | NULL | 2
--> south | adult | 1
SELECT * FROM (SELECT stand, rank() OVER (ORDER BY sum(price)) FROM sales GROUP BY ROLLUP (1)) ranked WHERE stand IS NULL;
--> stand:text | rank:int8
--> NULL | 3
SELECT kind FROM sales GROUP BY ROLLUP (stand);
--> ERROR 42803
SELECT grouping(kind) FROM sales GROUP BY stand;
--> ERROR 42803
SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY price), percentile_disc(0.5) WITHIN GROUP (ORDER BY price DESC), mode() WITHIN GROUP (ORDER BY stand) FROM sales;
--> percentile_cont:float8 | percentile_disc:int4 | mode:text
--> 21.25 | 40 | north
SELECT stand, percentile_cont(ARRAY[0, 0.5, NULL]) WITHIN GROUP (ORDER BY price * interval '1 hour'), percentile_disc(ARRAY[1.0]) WITHIN GROUP (ORDER BY kind) FROM sales GROUP BY stand;
--> stand:text | percentile_cont:interval[] | percentile_disc:text[]
--> north | {10:00:00,25:00:00,NULL} | {child}
--> south | {25:00:00,32:30:00,NULL} | {adult}
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY price) FROM sales;
--> ERROR 22003
SELECT id, sum(price) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW), count(*) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE TIES),
  last_value(price) OVER (w GROUPS 1 PRECEDING EXCLUDE GROUP) FROM sales WINDOW w AS (ORDER BY price) ORDER BY id USING >;
--> id:int4 | sum:int8 | count:int8 | last_value:int4
--> 4 | 90 | 2 | 10
--> 3 | 75 | 3 | 25
--> 2 | 105 | 1 | NULL
--> 1 | 75 | 3 | 25
SELECT stand, sum(price) INTO takings FROM sales GROUP BY stand;
--> SELECT 2
TABLE takings;
--> stand:text | sum:int8
--> north | 50
--> south | 65
DROP MATERIALIZED VIEW IF EXISTS old_takings;
--> DROP MATERIALIZED VIEW
-- Writing through views.
CREATE VIEW north AS SELECT price AS cost, id, price * 2 AS pair FROM sales WHERE stand = 'north';
--> CREATE VIEW
CREATE VIEW dear AS SELECT id AS number, cost, pair FROM north WHERE pair > 30 ORDER BY id;
--> CREATE VIEW
INSERT INTO north VALUES (7, 5) RETURNING *;
--> cost:int4 | id:int4 | pair:int4
--> 7 | 5 | 14
UPDATE dear SET cost = cost + 1 RETURNING *;
--> number:int4 | cost:int4 | pair:int4
--> 1 | 41 | 82
UPDATE north n SET cost = s.price FROM sales s WHERE s.id = n.id + 2 AND n.pair = 20;
--> UPDATE 1
UPDATE north SET pair = 1;
--> ERROR 0A000
UPDATE north SET kind = 'x';
--> ERROR 42703
DELETE FROM dear WHERE number <> 2 RETURNING pair;
--> pair:int4
--> 82
TABLE sales;
--> id:int4 | stand:text | kind:text | price:int4
--> 2 | north | child | 25
--> 3 | south | adult | 40
--> 4 | south | NULL | 25
--> 5 | NULL | NULL | 7
CREATE VIEW kinds AS SELECT DISTINCT kind FROM sales;
--> CREATE VIEW
DELETE FROM kinds;
--> ERROR 55000
-- The order of dates, and the text of bytes.
SET datestyle = 'iso, european';
--> SET
SHOW datestyle;
--> DateStyle:text
--> ISO, DMY
CREATE TABLE fixtures (day date DEFAULT '1/2/2003');
--> CREATE TABLE
PREPARE first AS SELECT date '1/2/2003';
--> PREPARE
SELECT date '1/2/03', date '8 jan 99', date '2003-02-01', timestamp '13.2.2003 4:05';
--> date:date | date:date | date:date | timestamp:timestamp
--> 2003-02-01 | 1999-01-08 | 2003-02-01 | 2003-02-13 04:05:00
SET datestyle = ymd;
--> SET
SELECT date '1/2/03', date '8 jan 1999', date '99-jan-08';
--> date:date | date:date | date:date
--> 2001-02-03 | 1999-01-08 | 1999-01-08
RESET datestyle;
--> RESET
INSERT INTO fixtures DEFAULT VALUES RETURNING day;
--> day:date
--> 2003-02-01
EXECUTE first;
--> date:date
--> 2003-02-01
SET bytea_output = escape;
--> SET
SELECT '\x415c00ff'::bytea, '\x415c00ff'::bytea::text;
--> bytea:bytea | text:text
--> A\\\000\377 | A\\\000\377
