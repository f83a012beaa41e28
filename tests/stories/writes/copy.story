=== a_copy_to_partitions_may_have_a_stable_default_that_calls_a_volatile_reader
-- Fixed (S5): A COPY into a partitioned table is refused with 0A000 if a default is a stable function that calls a volatile one, which reads the table.
CREATE TABLE seats (id int PRIMARY KEY, price int) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE others PARTITION OF seats DEFAULT;
--> CREATE TABLE
INSERT INTO seats VALUES (0, 50);
--> INSERT 0 1
CREATE FUNCTION first_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT price FROM seats WHERE id = 0); END';
--> CREATE FUNCTION
CREATE FUNCTION usual() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN first_price() + (SELECT count(*) FROM seats); END';
--> CREATE FUNCTION
ALTER TABLE seats ALTER price SET DEFAULT usual();
--> ALTER TABLE
COPY seats (id) FROM STDIN;
<-- "1\n2\n3\n"
--> COPY 3
SELECT count(*) FROM seats WHERE price = 51;
--> count:int8
--> 3

=== a_short_load_shows_none_of_its_rows_to_a_stable_default
-- Fixed (S2): A `COPY` whose stable default calls a volatile reader of the table now stores 0, 1, 2, where PostgreSQL and 0.4.0 store 0, 0, 0.
CREATE FUNCTION so_far() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM loaded); END';
--> CREATE FUNCTION
CREATE FUNCTION wrapped() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN so_far(); END';
--> CREATE FUNCTION
CREATE TABLE loaded (id int PRIMARY KEY, earlier int DEFAULT wrapped());
--> CREATE TABLE
COPY loaded (id) FROM STDIN;
<-- "1\n2\n3\n"
--> COPY 3
SELECT array_agg(earlier ORDER BY id) FROM loaded;
--> array_agg:int4[]
--> {0,0,0}

=== a_stable_default_may_call_a_volatile_reader_of_its_table
-- Fixed (S5): An INSERT of two rows is refused with 0A000 if a default is a stable function that calls a volatile one, which reads the table. So is a COPY under such a stable trigger.
CREATE TABLE seats (id int PRIMARY KEY, price int);
--> CREATE TABLE
INSERT INTO seats VALUES (0, 50);
--> INSERT 0 1
CREATE FUNCTION first_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT price FROM seats WHERE id = 0); END';
--> CREATE FUNCTION
CREATE FUNCTION usual() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN first_price(); END';
--> CREATE FUNCTION
CREATE FUNCTION fill() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN NEW.price = first_price(); RETURN NEW; END';
--> CREATE FUNCTION
ALTER TABLE seats ALTER price SET DEFAULT usual();
--> ALTER TABLE
INSERT INTO seats VALUES (1, usual()), (2, usual());
--> INSERT 0 2
INSERT INTO seats VALUES (3), (4);
--> INSERT 0 2
INSERT INTO seats SELECT generate_series(5, 6);
--> INSERT 0 2
ALTER TABLE seats ALTER price DROP DEFAULT;
--> ALTER TABLE
CREATE TRIGGER fill BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION fill();
--> CREATE TRIGGER
COPY seats (id) FROM STDIN;
<-- "7\n8\n"
--> COPY 2
SELECT count(*) FROM seats WHERE id > 6 AND price = 50;
--> count:int8
--> 2

=== a_volatile_function_behind_a_stable_default_sees_earlier_rows
-- Fixed (S2): A volatile function that a column's stable default calls does not see the rows that its INSERT … SELECT has written so far, so other values are stored than in PostgreSQL.
CREATE TABLE queue (id int PRIMARY KEY, place int);
--> CREATE TABLE
CREATE FUNCTION waiting() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM queue); END';
--> CREATE FUNCTION
CREATE FUNCTION next_place() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN waiting() + 1; END';
--> CREATE FUNCTION
ALTER TABLE queue ALTER place SET DEFAULT next_place();
--> ALTER TABLE
DELETE FROM queue;
--> DELETE 0
INSERT INTO queue SELECT n, next_place() FROM generate_series(1, 3) n;
--> INSERT 0 3
SELECT array_agg(place ORDER BY id) FROM queue;
--> array_agg:int4[]
--> {1,2,3}
DELETE FROM queue;
--> DELETE 3
INSERT INTO queue SELECT generate_series(1, 3);
--> INSERT 0 3
SELECT array_agg(place ORDER BY id) FROM queue;
--> array_agg:int4[]
--> {1,2,3}

=== copy_reads_lines_that_end_in_a_carriage_return
-- Fixed (S2): COPY of a file whose lines end in a bare carriage return, as Excel's "CSV (Macintosh)" does, succeeds and stores nothing, or one garbled row.
CREATE TABLE fans (id int, email text);
--> CREATE TABLE
DELETE FROM fans;
--> DELETE 0
COPY fans FROM STDIN (FORMAT csv, HEADER);
<-- "id,email\r1,a@x\r2,b@x\r"
--> COPY 2
SELECT email FROM fans ORDER BY email;
--> email:text
--> a@x
--> b@x
DELETE FROM fans;
--> DELETE 2
COPY fans (email) FROM STDIN;
<-- "a@x\rb@x\r"
--> COPY 2
SELECT email FROM fans ORDER BY email;
--> email:text
--> a@x
--> b@x
DELETE FROM fans;
--> DELETE 2
COPY fans FROM STDIN (FORMAT csv);
<-- "1,a@x\r\r\n2,b@x\r\r\n"
--> ERROR 22P04

=== copy_rejects_an_end_marker_with_another_ending
-- Fixed (S5): COPY takes a `\.` whose line ends otherwise than the earlier ones for the end of its data. PostgreSQL rejects such a file with 22P04.
CREATE TABLE notes (note text);
--> CREATE TABLE
COPY notes FROM STDIN;
<-- "a\n\\.\r\n"
--> ERROR 22P04
COPY notes FROM STDIN;
<-- "a\r\\.\n"
--> ERROR 22P04
COPY notes FROM STDIN;
<-- "a\r\n\\.\n"
--> ERROR 22P04
COPY notes FROM STDIN;
<-- "a\n\\.\rb\n"
--> ERROR 22P04

=== copy_rejects_lines_with_mixed_endings
-- Fixed (S2): COPY takes some files with mixed line endings, which PostgreSQL rejects, and adds an empty row if only the last line has a newline after its carriage return.
CREATE TABLE notes (note text);
--> CREATE TABLE
COPY notes FROM STDIN (FORMAT csv);
<-- "a\rb\r\n"
--> ERROR 22P04
COPY notes FROM STDIN (FORMAT csv);
<-- "a\rb\n"
--> ERROR 22P04
COPY notes FROM STDIN (FORMAT csv);
<-- "a\nb\r\n"
--> ERROR 22P04
COPY notes FROM STDIN (FORMAT csv);
<-- "a\r\nb\n"
--> ERROR 22P04
COPY notes FROM STDIN (FORMAT csv);
<-- "a\nb\r"
--> ERROR 22P04

=== copy_takes_no_end_marker_for_data
-- Fixed (S5): in COPY's text format, a `\.` that does not end the data is loaded as a dot. PostgreSQL fails.
CREATE TABLE lines (line text);
--> CREATE TABLE
DELETE FROM lines;
--> DELETE 0
COPY lines FROM STDIN;
<-- "a"
<-- "\n"
<-- "\\"
<-- "."
<-- "b"
<-- "\n"
--> ERROR 22P04
DELETE FROM lines;
--> DELETE 0
COPY lines FROM STDIN;
<-- "a\n\\.b\n"
--> ERROR 22P04
DELETE FROM lines;
--> DELETE 0
COPY lines FROM STDIN;
<-- "a"
<-- "\\"
<-- "."
<-- "b"
<-- "\n"
--> ERROR 22P04
DELETE FROM lines;
--> DELETE 0
COPY lines FROM STDIN;
<-- "a\\.b\n"
--> ERROR 22P04
DELETE FROM lines;
--> DELETE 0
COPY lines FROM STDIN;
<-- "a"
<-- "\\"
<-- "."
--> ERROR 22P04
DELETE FROM lines;
--> DELETE 0
COPY lines FROM STDIN;
<-- "a\\."
--> ERROR 22P04
DELETE FROM lines;
--> DELETE 0
COPY lines FROM STDIN;
<-- "a"
<-- "\n"
<-- "\\"
<-- "."
--> ERROR 22P04
DELETE FROM lines;
--> DELETE 0
COPY lines FROM STDIN;
<-- "a\n\\."
--> ERROR 22P04
DELETE FROM lines;
--> DELETE 0
COPY lines FROM STDIN;
<-- "a"
<-- "\\"
<-- "\\"
<-- "."
<-- "b"
<-- "\n"
--> COPY 1
SELECT string_agg(line, ' ' ORDER BY line) FROM lines;
--> string_agg:text
--> a\.b
DELETE FROM lines;
--> DELETE 1
COPY lines FROM STDIN;
<-- "a\\\\.b\n"
--> COPY 1
SELECT string_agg(line, ' ' ORDER BY line) FROM lines;
--> string_agg:text
--> a\.b
DELETE FROM lines;
--> DELETE 1
COPY lines FROM STDIN;
<-- "a"
<-- "\n"
<-- "\\"
<-- "."
<-- "\n"
--> COPY 1
SELECT string_agg(line, ' ' ORDER BY line) FROM lines;
--> string_agg:text
--> a
DELETE FROM lines;
--> DELETE 1
COPY lines FROM STDIN;
<-- "a\n\\.\n"
--> COPY 1
SELECT string_agg(line, ' ' ORDER BY line) FROM lines;
--> string_agg:text
--> a
DELETE FROM lines;
--> DELETE 1
COPY lines FROM STDIN;
<-- "a"
<-- "\r"
<-- "\n"
<-- "\\"
<-- "."
<-- "\r"
<-- "\n"
--> COPY 1
SELECT string_agg(line, ' ' ORDER BY line) FROM lines;
--> string_agg:text
--> a
DELETE FROM lines;
--> DELETE 1
COPY lines FROM STDIN;
<-- "a\r\n\\.\r\n"
--> COPY 1
SELECT string_agg(line, ' ' ORDER BY line) FROM lines;
--> string_agg:text
--> a
DELETE FROM lines;
--> DELETE 1
COPY lines FROM STDIN;
<-- "a"
<-- "\r"
<-- "\\"
<-- "."
<-- "\r"
--> COPY 1
SELECT string_agg(line, ' ' ORDER BY line) FROM lines;
--> string_agg:text
--> a
DELETE FROM lines;
--> DELETE 1
COPY lines FROM STDIN;
<-- "a\r\\.\r"
--> COPY 1
SELECT string_agg(line, ' ' ORDER BY line) FROM lines;
--> string_agg:text
--> a

=== a_copy_that_fails_in_a_savepoint_undoes_no_earlier_statement
-- Fixed (S1): a COPY FROM that fails with 40001 inside a savepoint also undoes the last write before the savepoint, and COMMIT then succeeds without it.
[rival] \connect
[client] DROP TABLE IF EXISTS orders, audit, lines;
--> DROP TABLE
[client] CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
[client] CREATE TABLE audit (id int);
--> CREATE TABLE
[client] CREATE TABLE lines (id int, turn text DEFAULT pg_advisory_xact_lock(1)::text);
--> CREATE TABLE
[client] BEGIN;
--> BEGIN
[client] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[client] INSERT INTO orders VALUES (2);
--> INSERT 0 1
[client] SAVEPOINT s;
--> SAVEPOINT
[rival] BEGIN;
--> BEGIN
[rival] SELECT pg_advisory_xact_lock(1);
--> pg_advisory_xact_lock:void
-->
[rival] INSERT INTO audit VALUES (1);
--> INSERT 0 1
[rival] COMMIT;
--> COMMIT
[client] COPY lines (id) FROM STDIN;
<-- "1\n"
--> ERROR 40001
--[rc-postgresql]> COPY 1
[client] ROLLBACK TO s;
--> ROLLBACK
[client] COMMIT;
--> COMMIT
[rival] SELECT array_agg(id ORDER BY id) FROM orders;
--> array_agg:int4[]
--> {1,2}
[client] \disconnect
[rival] \disconnect
[rival2] \connect
[client2] DROP TABLE IF EXISTS orders, audit, lines;
--> DROP TABLE
[client2] CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
[client2] CREATE TABLE audit (id int);
--> CREATE TABLE
[client2] CREATE TABLE lines (id int, turn text DEFAULT pg_try_advisory_xact_lock(1)::text);
--> CREATE TABLE
[client2] BEGIN;
--> BEGIN
[client2] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[client2] INSERT INTO orders VALUES (2);
--> INSERT 0 1
[client2] SAVEPOINT s;
--> SAVEPOINT
[rival2] BEGIN;
--> BEGIN
[rival2] SELECT pg_advisory_xact_lock(1);
--> pg_advisory_xact_lock:void
-->
[rival2] INSERT INTO audit VALUES (1);
--> INSERT 0 1
[rival2] COMMIT;
--> COMMIT
[client2] COPY lines (id) FROM STDIN;
<-- "1\n"
--> ERROR 40001
--[rc-postgresql]> COPY 1
[client2] ROLLBACK TO s;
--> ROLLBACK
[client2] COMMIT;
--> COMMIT
[rival2] SELECT array_agg(id ORDER BY id) FROM orders;
--> array_agg:int4[]
--> {1,2}
