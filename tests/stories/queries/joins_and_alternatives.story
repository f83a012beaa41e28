=== a_join_shows_the_column_of_using_that_needs_no_cast
-- Fixed (S2): an inner join always shows the left side's column of USING. PostgreSQL shows the right side's if only the left side's needs a cast, which gives a number another scale.
CREATE TABLE bids (n int, price numeric(5, 2), code char(3), id int);
--> CREATE TABLE
INSERT INTO bids VALUES (1, 1, 'a', 1);
--> INSERT 0 1
CREATE TABLE asks (n numeric, price numeric, code bpchar, id bigint);
--> CREATE TABLE
INSERT INTO asks VALUES (1.0, 1.0, 'a', 1);
--> INSERT 0 1
SELECT n::text, price::text, code FROM bids NATURAL JOIN asks;
--> n:text | price:text | code:bpchar
--> 1.0 | 1.0 | a
SELECT n::text, price::text, code FROM asks NATURAL JOIN bids;
--> n:text | price:text | code:bpchar
--> 1.0 | 1.0 | a
SELECT n::text, price::text, code FROM bids NATURAL LEFT JOIN asks;
--> n:text | price:text | code:bpchar
--> 1 | 1.00 | a␣␣
SELECT id FROM bids JOIN asks USING (id) GROUP BY ROLLUP (bids.id, asks.id) ORDER BY 1;
--> id:int8
--> 1
--> NULL
--> NULL

=== a_join_with_a_partition_of_another_column_order_is_planned
-- Fixed (S4): a plain join ends its connection with XX000, if the table has a partial index and an attached partition has its columns in another order.
CREATE TABLE seats (id int PRIMARY KEY, section int, is_sold bool, price int) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE floor (id int NOT NULL, section int, price int, is_sold bool);
--> CREATE TABLE
ALTER TABLE seats ATTACH PARTITION floor FOR VALUES FROM (0) TO (4);
--> ALTER TABLE
CREATE INDEX ON seats (section) WHERE NOT is_sold;
--> CREATE INDEX
CREATE TABLE lines (seat int, cart int, PRIMARY KEY (cart, seat));
--> CREATE TABLE
INSERT INTO seats VALUES (1, 1, true, 1);
--> INSERT 0 1
INSERT INTO lines VALUES (1, 1);
--> INSERT 0 1
SELECT s.id, l.cart FROM lines l JOIN seats s ON l.seat = s.id AND s.price = 1 WHERE l.seat = 1;
--> id:int4 | cart:int4
--> 1 | 1

=== a_second_or_keeps_the_alternative_that_no_index_serves
-- Fixed (S2): after a wide OR on an index's first column, a second OR loses its alternative on another column, so rows are silently missed.
CREATE TABLE tasks (id int PRIMARY KEY, project int, due int, priority int, pinned bool, done bool);
--> CREATE TABLE
INSERT INTO tasks SELECT n, 1, nullif(n % 50, 0), n % 5, n % 4 = 0, false FROM generate_series(1, 1000) n;
--> INSERT 0 1000
CREATE TABLE plain AS SELECT * FROM tasks;
--> SELECT 1000
CREATE INDEX ON tasks (project);
--> CREATE INDEX
CREATE INDEX ON tasks (due, priority);
--> CREATE INDEX
SELECT id FROM tasks WHERE (due IS NULL OR due < 5 OR due > 40) AND (due > 45 OR pinned) ORDER BY due, priority, id LIMIT 5;
--> id:int4
--> 52
--> 152
--> 252
--> 352
--> 452
SELECT id FROM plain WHERE (due IS NULL OR due < 5 OR due > 40) AND (due > 45 OR pinned) ORDER BY due, priority, id LIMIT 5;
--> id:int4
--> 52
--> 152
--> 252
--> 352
--> 452
SELECT min(due) FROM tasks WHERE (due IS NULL OR due < 5 OR due > 40) AND (due = 45 OR pinned);
--> min:int4
--> 2
SELECT min(due) FROM plain WHERE (due IS NULL OR due < 5 OR due > 40) AND (due = 45 OR pinned);
--> min:int4
--> 2
SELECT count(*) FROM tasks WHERE project = 1 AND (due IS NULL OR due < 5 OR due > 40) AND (due = 45 OR pinned);
--> count:int8
--> 90
SELECT count(*) FROM plain WHERE project = 1 AND (due IS NULL OR due < 5 OR due > 40) AND (due = 45 OR pinned);
--> count:int8
--> 90
WITH changed AS (UPDATE tasks SET done = true WHERE project = 1 AND (due IS NULL OR due < 5 OR due > 40) AND (due IS NULL OR pinned) RETURNING 1) SELECT count(*) FROM changed;
--> count:int8
--> 80
WITH changed AS (UPDATE plain SET done = true WHERE project = 1 AND (due IS NULL OR due < 5 OR due > 40) AND (due IS NULL OR pinned) RETURNING 1) SELECT count(*) FROM changed;
--> count:int8
--> 80

=== an_or_over_two_indexes_finds_the_rows_of_every_alternative
-- Fixed (S2): an OR that is read through two indexes silently misses rows, in SELECT, UPDATE and DELETE, if two of its alternatives share an index.
CREATE TABLE seats (id int PRIMARY KEY, event int, section int, status text, holder int, price int);
--> CREATE TABLE
INSERT INTO seats SELECT n, n % 100, n % 7, (ARRAY['free', 'held', 'sold'])[n % 3 + 1], n % 1000, n FROM generate_series(1, 3000) n;
--> INSERT 0 3000
CREATE INDEX ON seats (holder);
--> CREATE INDEX
CREATE INDEX ON seats (event, section, status);
--> CREATE INDEX
BEGIN;
--> BEGIN
SELECT count(*) FROM seats WHERE (event = 1 AND status = 'free') OR event = 2 OR id = 77;
--> count:int8
--> 41
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE seats SET price = 0 WHERE (event = 1 AND status = 'free') OR event = 2 OR id = 77;
--> UPDATE 41
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DELETE FROM seats WHERE id NOT IN (SELECT id FROM seats WHERE (event = 1 AND status = 'free') OR event = 2 OR id = 77);
--> DELETE 2959
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT count(*) FROM seats WHERE (event = 1 AND status = 'free') OR (event = 2 AND status = 'held') OR holder = 77;
--> count:int8
--> 23
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE seats SET price = 0 WHERE (event = 1 AND status = 'free') OR (event = 2 AND status = 'held') OR holder = 77;
--> UPDATE 23
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DELETE FROM seats WHERE id NOT IN (SELECT id FROM seats WHERE (event = 1 AND status = 'free') OR (event = 2 AND status = 'held') OR holder = 77);
--> DELETE 2977
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT count(*) FROM seats WHERE (event, status) IN ((1, 'free'), (2, 'held')) OR holder = 77;
--> count:int8
--> 23
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE seats SET price = 0 WHERE (event, status) IN ((1, 'free'), (2, 'held')) OR holder = 77;
--> UPDATE 23
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DELETE FROM seats WHERE id NOT IN (SELECT id FROM seats WHERE (event, status) IN ((1, 'free'), (2, 'held')) OR holder = 77);
--> DELETE 2977
ROLLBACK;
--> ROLLBACK

=== an_or_over_wide_rows_gives_each_row_once
-- Fixed (S2): an OR of a list of over 256 ids, a range of ids and another index loses some rows, or gives one twice, if the rows are wide.
CREATE TABLE documents (id int PRIMARY KEY, owner int, body text);
--> CREATE TABLE
CREATE INDEX ON documents (owner);
--> CREATE INDEX
INSERT INTO documents SELECT n, n, repeat('x', 17000) FROM generate_series(1, 600) n;
--> INSERT 0 600
SELECT count(*) FROM documents WHERE owner = 500 OR id = ANY($1) OR id > 595;
<-- $1:int2[] "{1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,40,41,42,43,44,45,46,47,48,49,50,51,52,53,54,55,56,57,58,59,60,61,62,63,64,65,66,67,68,69,70,71,72,73,74,75,76,77,78,79,80,81,82,83,84,85,86,87,88,89,90,91,92,93,94,95,96,97,98,99,100,101,102,103,104,105,106,107,108,109,110,111,112,113,114,115,116,117,118,119,120,121,122,123,124,125,126,127,128,129,130,131,132,133,134,135,136,137,138,139,140,141,142,143,144,145,146,147,148,149,150,151,152,153,154,155,156,157,158,159,160,161,162,163,164,165,166,167,168,169,170,171,172,173,174,175,176,177,178,179,180,181,182,183,184,185,186,187,188,189,190,191,192,193,194,195,196,197,198,199,200,201,202,203,204,205,206,207,208,209,210,211,212,213,214,215,216,217,218,219,220,221,222,223,224,225,226,227,228,229,230,231,232,233,234,235,236,237,238,239,240,241,242,243,244,245,246,247,248,249,250,251,252,253,254,255,256,257,258,259,260,261,262,263,264,265,266,267,268,269,270,271,272,273,274,275,276,277,278,279,280,281,282,283,284,285,286,287,288,289,290,291,292,293,294,295,296,297,298,299,300}"
--> count:int8
--> 306
SELECT count(*) FROM documents WHERE id = ANY($1) OR id > 595 OR owner = 290;
<-- $1:int2[] "{1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,40,41,42,43,44,45,46,47,48,49,50,51,52,53,54,55,56,57,58,59,60,61,62,63,64,65,66,67,68,69,70,71,72,73,74,75,76,77,78,79,80,81,82,83,84,85,86,87,88,89,90,91,92,93,94,95,96,97,98,99,100,101,102,103,104,105,106,107,108,109,110,111,112,113,114,115,116,117,118,119,120,121,122,123,124,125,126,127,128,129,130,131,132,133,134,135,136,137,138,139,140,141,142,143,144,145,146,147,148,149,150,151,152,153,154,155,156,157,158,159,160,161,162,163,164,165,166,167,168,169,170,171,172,173,174,175,176,177,178,179,180,181,182,183,184,185,186,187,188,189,190,191,192,193,194,195,196,197,198,199,200,201,202,203,204,205,206,207,208,209,210,211,212,213,214,215,216,217,218,219,220,221,222,223,224,225,226,227,228,229,230,231,232,233,234,235,236,237,238,239,240,241,242,243,244,245,246,247,248,249,250,251,252,253,254,255,256,257,258,259,260,261,262,263,264,265,266,267,268,269,270,271,272,273,274,275,276,277,278,279,280,281,282,283,284,285,286,287,288,289,290,291,292,293,294,295,296,297,298,299,300}"
--> count:int8
--> 305
