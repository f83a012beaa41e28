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

=== free_rooms_are_found_by_each_kind_of_search
-- Past stays, open ends, empty stays and NULLs, by a join, a list and an element. The key is an expression.
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE rooms (id int PRIMARY KEY); INSERT INTO rooms SELECT generate_series(0, 7);
--> CREATE TABLE
--> INSERT 0 8
CREATE TABLE stays (id serial PRIMARY KEY, room int, first date, last date, EXCLUDE USING gist (daterange(first, last) WITH &&, room WITH =));
--> CREATE TABLE
INSERT INTO stays (room, first, last) SELECT n % 3, date '2030-01-01' + n / 3 * 2, date '2030-01-02' + n / 3 * 2 FROM generate_series(0, 179) n;
--> INSERT 0 180
INSERT INTO stays (room, first, last) VALUES (3, NULL, NULL), (4, '2001-01-01', NULL), (4, NULL, '2001-01-01'), (5, '2030-02-01', '2030-02-01'), (5, NULL, '2030-02-01'),
  (6, '2030-02-01', '2030-02-01'), (NULL, NULL, NULL), (NULL, '2030-01-01', '2030-01-02'), (7, '2029-01-01', 'infinity');
--> INSERT 0 9
SELECT id FROM rooms r WHERE NOT EXISTS (SELECT FROM stays WHERE room = r.id AND daterange(first, last) && daterange('2030-02-01', '2030-02-02'));
--> id:int4
--> 0
--> 1
--> 2
--> 5
--> 6
SELECT r.id, count(s.id), sum(s.id) FROM rooms r LEFT JOIN stays s ON room = r.id AND daterange(first, last) && daterange('2030-01-20', '2030-03-20') GROUP BY r.id;
--> id:int4 | count:int8 | sum:int8
--> 0 | 29 | 2117
--> 1 | 29 | 2146
--> 2 | 29 | 2175
--> 3 | 1 | 181
--> 4 | 1 | 182
--> 5 | 1 | 185
--> 6 | 0 | NULL
--> 7 | 1 | 189
SELECT wish, (SELECT count(*) FROM stays WHERE room IN (0, 3, 4, 5, 6, 7, NULL) AND daterange(first, last) && wish)
  FROM unnest('{empty,"(,)","(,2001-01-01)","(,2030-01-03]","[2030-04-27,)","[infinity,infinity]","[2030-01-02,2030-01-03)",NULL}'::daterange[]) wish;
--> wish:daterange | count:int8
--> (,) | 65
--> (,2001-01-01) | 3
--> (,2030-01-04) | 7
--> NULL | 0
--> [2030-01-02,2030-01-03) | 4
--> [2030-04-27,) | 5
--> [infinity,infinity] | 2
--> empty | 0
SELECT id FROM stays WHERE room IN (1, 5, 7) AND daterange(first, last) @> date '2030-01-31';
--> id:int4
--> 185
--> 189
--> 47
SELECT id FROM stays WHERE room = 1 AND date '2030-02-01' <@ daterange(first, last);
--> id:int4
SELECT id FROM stays WHERE room = 1 AND daterange(first, last) @> NULL::date;
--> id:int4
SELECT count(*) FROM stays WHERE room IN (1, 6) AND daterange(first, last) @> 'empty'::daterange;
--> count:int8
--> 61
INSERT INTO stays (id, first, last) SELECT 1000 + n, date '2030-06-01' + n, date '2030-06-02' + n FROM generate_series(1, 9) n;
--> INSERT 0 9
SELECT id FROM stays WHERE room IS NULL AND daterange(first, last) && '[2031-01-01,2031-01-02)';
--> id:int4
--> 187
SELECT id FROM stays WHERE room = 2 AND daterange(first, last) && '{[2030-01-03,2030-01-04), [2030-04-01,2030-04-04)}'::datemultirange;
--> id:int4
--> 138
--> 141
--> 6
SELECT id FROM stays WHERE room = 2 AND (daterange(first, last) && '[2030-01-03,2030-01-04)' OR daterange(first, last) && '[2030-04-01,2030-04-04)');
--> id:int4
--> 138
--> 141
--> 6
SELECT id FROM stays WHERE room = 2 AND daterange(first, last) && '[2030-02-01,)' ORDER BY daterange(first, last) LIMIT 3;
--> id:int4
--> 51
--> 54
--> 57
SELECT id FROM stays WHERE room = 2 AND daterange(first, last) && $1;
<-- $1:daterange "[2030-01-10,2030-01-14)"
--> id:int4
--> 18
--> 21
DELETE FROM stays WHERE room = 0 AND daterange(first, last) && '[2030-01-10,2030-04-20)';
--> DELETE 50
SELECT count(*) FROM stays WHERE room + 0 = 0;
--> count:int8
--> 10

=== a_search_for_overlaps_keeps_to_its_snapshot_and_its_own_writes
-- The stay that ends the search is replaced, by another session and then by the transaction itself.
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE stays (id int PRIMARY KEY, room int, nights int4range, EXCLUDE USING gist (room WITH =, nights WITH &&));
--> CREATE TABLE
INSERT INTO stays SELECT n, r, int4range(10 * (n % 100), 10 * (n % 100) + 5) FROM generate_series(1, 2) r, generate_series(100 * r, 100 * r + 19) n;
--> INSERT 0 40
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM stays WHERE room = 1 AND nights && '[186,189)';
--> BEGIN
--> id:int4
[c] BEGIN ISOLATION LEVEL READ COMMITTED; SELECT id FROM stays WHERE room = 1 AND nights && '[186,189)';
--> BEGIN
--> id:int4
[b] BEGIN; DELETE FROM stays WHERE id BETWEEN 102 AND 118; UPDATE stays SET nights = '[10,187)' WHERE id = 101;
--> BEGIN
--> DELETE 17
--> UPDATE 1
[b] SELECT id FROM stays WHERE room = 1 AND nights && '[186,189)';
--> id:int4
--> 101
[c] SELECT id FROM stays WHERE room = 1 AND nights && '[186,189)';
--> id:int4
[b] COMMIT;
--> COMMIT
SELECT id FROM stays WHERE room = 1 AND nights && '[174,189)';
--> id:int4
--> 117
--> 118
COMMIT;
--> COMMIT
[c] COMMIT; SELECT id FROM stays WHERE room = 1 AND nights && '[174,189)';
--> COMMIT
--> id:int4
--> 101
BEGIN; DECLARE early CURSOR FOR SELECT id FROM stays WHERE room = 2 AND nights && '[174,189)' ORDER BY id;
--> BEGIN
--> DECLARE CURSOR
SAVEPOINT s; DELETE FROM stays WHERE room = 2 AND nights && '[6,)'; UPDATE stays SET nights = '(,)' WHERE id = 200;
--> SAVEPOINT
--> DELETE 19
--> UPDATE 1
SELECT id FROM stays WHERE room = 2 AND nights && '[174,189)';
--> id:int4
--> 200
FETCH ALL early;
--> id:int4
--> 217
--> 218
ROLLBACK TO s; SELECT id FROM stays WHERE room = 2 AND nights && '[174,189)';
--> ROLLBACK
--> id:int4
--> 217
--> 218
COMMIT;
--> COMMIT

=== a_serializable_search_for_overlaps_conflicts_with_an_old_stay_that_grows
-- Each search stops long before the first stay of its room.
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE stays (id int PRIMARY KEY, room int, nights int4range, EXCLUDE USING gist (room WITH =, nights WITH &&));
--> CREATE TABLE
INSERT INTO stays SELECT n, r, int4range(10 * (n % 100), 10 * (n % 100) + 5) FROM generate_series(1, 2) r, generate_series(100 * r, 100 * r + 19) n;
--> INSERT 0 40
BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM stays WHERE room = 1 AND nights && '[500,501)';
--> BEGIN
--> count:int8
--> 0
[b] BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM stays WHERE room = 2 AND nights && '[500,501)';
--> BEGIN
--> count:int8
--> 0
DELETE FROM stays WHERE id BETWEEN 201 AND 219; UPDATE stays SET nights = '[0,)' WHERE id = 200;
--> DELETE 19
--> UPDATE 1
[b] DELETE FROM stays WHERE id BETWEEN 101 AND 119; UPDATE stays SET nights = '[0,)' WHERE id = 100;
--> DELETE 19
--> UPDATE 1
COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001

=== a_write_that_has_waited_finds_the_overlapping_stays
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE stays (id int PRIMARY KEY, room int, nights int4range, note text, EXCLUDE USING gist (room WITH =, nights WITH &&));
--> CREATE TABLE
INSERT INTO stays SELECT n, 1, int4range(10 * n, 10 * n + 5) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE stays SET nights = '[1000,1001)' WHERE id = 30; UPDATE stays SET nights = '[290,309)' WHERE id = 29;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
[b] UPDATE stays SET note = 'closed' WHERE room = 1 AND nights && '[104,312)';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 21
SELECT min(id), max(id), count(*) FROM stays WHERE note = 'closed';
--> min:int4 | max:int4 | count:int8
--> 10 | 31 | 21
BEGIN; DELETE FROM stays WHERE id = 12;
--> BEGIN
--> DELETE 1
[b] SELECT id FROM stays WHERE room = 1 AND nights && '[104,132)' FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 10
--> 11
--> 13

=== a_search_for_overlaps_misses_no_stay_that_a_rival_has_committed_over_its_own
-- The transaction's own stay would hide the rival's longer one from a search, if both could be seen together.
\except tiny: Its inserts would be bulk loads, which lose to any other writer.
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE stays (id int PRIMARY KEY, room int, nights int4range, EXCLUDE USING gist (room WITH =, nights WITH &&));
--> CREATE TABLE
INSERT INTO stays VALUES (1, 1, '[0,100)');
--> INSERT 0 1
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM stays;
--> BEGIN
--> count:int8
--> 1
[b] DELETE FROM stays;
--> DELETE 1
INSERT INTO stays SELECT n, 1, int4range(n, n + 1) FROM generate_series(10, 20) n;
--> ERROR 23P01
--[rc-postgresql]> ERROR 40001
--[postgres]> INSERT 0 11
SELECT id FROM stays WHERE room = 1 AND nights && '[50,51)';
--> ERROR 25P02
--[postgres]> id:int4
--[postgres]> 1
ROLLBACK;
--> ROLLBACK
BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO stays SELECT n, 1, int4range(n, n + 1) FROM generate_series(10, 20) n;
--> BEGIN
--> INSERT 0 11
[b] INSERT INTO stays VALUES (1, 1, '[0,100)');
--> INSERT 0 1
--[rc-postgresql]> waits
SELECT id FROM stays WHERE room = 1 AND nights && '[50,51)';
--> id:int4
SELECT id FROM stays WHERE room + 0 = 1 AND nights && '[50,51)';
--> id:int4
COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[b] ...
--> idle
--[rc-postgresql]> ERROR 23P01
