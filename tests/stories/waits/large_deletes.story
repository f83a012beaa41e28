=== a_large_purge_spares_a_hold_that_was_confirmed_meanwhile
-- Fixed (S1): a large DELETE kept NULL for the columns that it did not need, and so took a rival's NULL for no change. Only `tiny` makes it large.
CREATE TABLE holds (seat int PRIMARY KEY, cart text, expires date);
--> CREATE TABLE
INSERT INTO holds SELECT seat, repeat('x', 100), '2020-01-01' FROM generate_series(1, 30) seat;
--> INSERT 0 30
BEGIN; UPDATE holds SET expires = NULL WHERE seat % 10 = 3; UPDATE holds SET expires = NULL, cart = NULL WHERE seat % 10 = 5;
--> BEGIN
--> UPDATE 3
--> UPDATE 3
UPDATE holds SET cart = NULL WHERE seat % 10 = 7; UPDATE holds SET seat = -seat, expires = NULL WHERE seat = 28; UPDATE holds SET seat = -seat WHERE seat = 29;
--> UPDATE 3
--> UPDATE 1
--> UPDATE 1
[b] DELETE FROM holds WHERE expires < '2021-01-01';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DELETE 23
SELECT string_agg(seat::text, ' ' ORDER BY seat) FROM holds;
--> string_agg:text
--> -28 3 5 13 15 23 25

=== a_large_delete_with_a_join_tests_its_own_columns_again
-- Fixed (S1): the same, where the condition is a join's.
CREATE TABLE holds (seat int PRIMARY KEY, notes text, cart int); CREATE TABLE abandoned (cart int PRIMARY KEY); INSERT INTO abandoned VALUES (1), (2);
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
INSERT INTO holds SELECT seat, repeat('x', 100), 1 FROM generate_series(1, 30) seat;
--> INSERT 0 30
BEGIN; UPDATE holds SET cart = NULL WHERE seat % 10 = 3; UPDATE holds SET notes = 'seen' WHERE seat % 10 = 5;
--> BEGIN
--> UPDATE 3
--> UPDATE 3
[b] DELETE FROM holds USING abandoned WHERE abandoned.cart = holds.cart;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DELETE 27
SELECT string_agg(seat::text, ' ' ORDER BY seat) FROM holds;
--> string_agg:text
--> 3 13 23

=== a_large_delete_tests_only_changed_rows_again
-- Fixed (S2): after one rival's update, a large DELETE took every row that it had kept in part for changed, and computed its volatile condition again.
\except rc-snapshot: there the whole statement runs again
CREATE TABLE visits (id int PRIMARY KEY, detail text); CREATE SEQUENCE tests;
--> CREATE TABLE
--> CREATE SEQUENCE
INSERT INTO visits SELECT id, repeat('x', 100) FROM generate_series(1, 30) id;
--> INSERT 0 30
BEGIN; UPDATE visits SET detail = 'flagged' WHERE id = 20;
--> BEGIN
--> UPDATE 1
[b] DELETE FROM visits WHERE nextval('tests') + id > 0;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DELETE 30
SELECT last_value FROM tests;
--> last_value:int8
--> 31
