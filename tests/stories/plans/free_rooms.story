=== a_search_for_overlaps_finds_what_a_scan_finds
-- Every range up to 13 is searched for through the constraint's index, and again without it.
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE stays (id serial PRIMARY KEY, room int, nights numrange, gone bool DEFAULT false, EXCLUDE USING gist (room WITH =, nights WITH &&) WHERE (NOT gone));
--> CREATE TABLE
INSERT INTO stays (room, nights) VALUES (1, '(,1)'), (1, '[1,1]'), (1, '(1,2.0]'), (1, '(2,3)'), (1, '[3,7)'), (1, '(7,8)'), (1, '[8,8]'), (1, '[10,)'), (1, 'empty'), (1, 'empty'), (1, NULL),
  (2, '(,)'), (3, 'empty'), (3, '[5,6]'), (NULL, '[0,12]'), (NULL, '[1,2]'), (NULL, '[3,4]');
--> INSERT 0 17
INSERT INTO stays (room, nights, gone) VALUES (1, '[0,12]', true);
--> INSERT 0 1
CREATE TABLE wishes AS SELECT DISTINCT numrange(nullif(l, -1), nullif(h, 13), b) AS wish FROM generate_series(-1, 12) l, generate_series(0, 13) h, unnest('{[],"[)","(]",()}'::text[]) b WHERE l <= h UNION SELECT NULL;
--> SELECT 380
SELECT count(*) FROM wishes, generate_series(1, 4) r WHERE ARRAY(SELECT id FROM stays WHERE room = r AND NOT gone AND nights && wish ORDER BY id)
  <> ARRAY(SELECT id FROM stays WHERE room + 0 = r AND NOT gone AND NOT isempty(nights * wish) ORDER BY id);
--> count:int8
--> 0
SELECT sum((SELECT sum(id) FROM stays WHERE room IN (1, 3) AND NOT gone AND wish && nights)), sum((SELECT sum(id) FROM stays WHERE room IS NULL AND NOT gone AND nights && wish)),
  sum((SELECT sum(id) FROM stays WHERE room = 1 AND nights && wish)), sum((SELECT sum(id) FROM stays WHERE room = 1 AND NOT gone AND nights && wish AND nights > '[3,4)')),
  sum((SELECT id FROM stays WHERE room = 1 AND NOT gone AND nights && wish ORDER BY nights DESC LIMIT 1)) FROM wishes;
--> sum:numeric | sum:numeric | sum:numeric | sum:numeric | sum:int8
--> 9281 | 11245 | 12955 | 4918 | 2392
SELECT id FROM stays WHERE room = 1 AND NOT gone AND nights && numrange(6, 8, '(]');
--> id:int4
--> 5
--> 6
--> 7
SELECT id FROM stays WHERE room = 9 AND NOT gone AND nights && '{[1,2], [5,6]}'::nummultirange;
--> id:int4

=== a_search_for_overlaps_sees_its_transactions_own_bookings
CREATE TABLE shows (id int PRIMARY KEY, days daterange, EXCLUDE USING gist (days WITH &&));
--> CREATE TABLE
INSERT INTO shows SELECT n, daterange(date '2030-01-01' + 2 * n, date '2030-01-02' + 2 * n) FROM generate_series(1, 50) n;
--> INSERT 0 50
BEGIN; DELETE FROM shows WHERE id BETWEEN 11 AND 20; INSERT INTO shows VALUES (99, '[2030-01-22,2030-02-10)');
--> BEGIN
--> DELETE 10
--> INSERT 0 1
SELECT id FROM shows WHERE days && '[2030-02-08,2030-02-14]';
--> id:int4
--> 21
--> 22
--> 99
ROLLBACK;
--> ROLLBACK
SELECT id FROM shows WHERE days && '[2030-02-08,2030-02-14]';
--> id:int4
--> 19
--> 20
--> 21
--> 22

=== a_deferred_constraint_may_have_overlaps_for_a_search_to_find
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE stays (id int PRIMARY KEY, room int, nights int4range, EXCLUDE USING gist (room WITH =, nights WITH &&) INITIALLY DEFERRED);
--> CREATE TABLE
BEGIN; INSERT INTO stays VALUES (1, 1, '[0,100)'), (2, 1, '[1,2)'), (3, 1, '[3,4)');
--> BEGIN
--> INSERT 0 3
SELECT id FROM stays WHERE room = 1 AND nights && '[50,51)';
--> id:int4
--> 1
ROLLBACK;
--> ROLLBACK

=== a_serializable_search_for_overlaps_conflicts_with_a_booking_that_it_missed
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE stays (id int PRIMARY KEY, room int, nights int4range, EXCLUDE USING gist (room WITH =, nights WITH &&));
--> CREATE TABLE
INSERT INTO stays VALUES (1, 1, '[0,5)'), (2, 2, '[0,5)');
--> INSERT 0 2
BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM stays WHERE room = 1 AND nights && '[50,51)';
--> BEGIN
--> count:int8
--> 0
[b] BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM stays WHERE room = 2 AND nights && '[50,51)';
--> BEGIN
--> count:int8
--> 0
INSERT INTO stays VALUES (3, 2, '[10,60)');
--> INSERT 0 1
[b] INSERT INTO stays VALUES (4, 1, '[10,60)');
--> INSERT 0 1
COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001
