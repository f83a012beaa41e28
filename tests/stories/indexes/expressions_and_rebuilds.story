=== a_temporary_table_with_a_serial_column_can_be_indexed
-- Fixed (S5): CREATE INDEX, ADD UNIQUE and SET NOT NULL fail on a temporary table that has a serial column.
CREATE TEMP TABLE t (id serial, v int, w int);
--> CREATE TABLE
INSERT INTO t (v, w) VALUES (1, 1);
--> INSERT 0 1
CREATE INDEX ON t (v);
--> CREATE INDEX
ALTER TABLE t ADD UNIQUE (w);
--> ALTER TABLE
ALTER TABLE t ALTER v SET NOT NULL;
--> ALTER TABLE

=== reindex_of_another_database_is_refused
-- Fixed (S5): `REINDEX DATABASE` ignores the name, and works on the session's own database. PostgreSQL refuses any other name with 0A000.
CREATE DATABASE other;
--> CREATE DATABASE
REINDEX DATABASE other;
--> ERROR 0A000

=== a_delete_in_another_time_zone_removes_its_own_index_entry
-- Fixed (S1): with an index on an IMMUTABLE wrapper of `at::date`, a DELETE from a session in another time zone removes another row's entry and leaves its own.
[tokyo] \connect
[london] SET timezone = 'UTC';
--> SET
[london] CREATE TABLE closings (id int PRIMARY KEY, at timestamptz);
--> CREATE TABLE
[london] CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
--> CREATE FUNCTION
[london] CREATE UNIQUE INDEX ON closings (day_of(at));
--> CREATE INDEX
[london] INSERT INTO closings VALUES (1, '2024-01-01 20:00+00'), (2, '2024-01-02 10:00+00');
--> INSERT 0 2
[tokyo] SET timezone = 'Asia/Tokyo';
--> SET
[tokyo] DELETE FROM closings WHERE id = 1;
--> DELETE 1
[london] SELECT id FROM closings WHERE day_of(at) = '2024-01-02';
--> id:int4
--> 2
[london] SELECT count(at) FROM closings WHERE day_of(at) = '2024-01-01';
--> count:int8
--> 0
[london] INSERT INTO closings VALUES (3, '2024-01-02 11:00+00');
--> ERROR 23505

=== a_deleted_row_leaves_an_index_whose_function_names_a_changed_type
-- Fixed (S2): after a change of a type that an index's function uses, a deleted row stays in the index. Queries return it or get XX001, and its unique key stays taken.
CREATE TYPE tier AS ENUM ('bronze', 'gold');
--> CREATE TYPE
CREATE TABLE prices (id int PRIMARY KEY, tier tier, note text);
--> CREATE TABLE
CREATE FUNCTION rank_of(tier) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT array_position(enum_range(NULL::public.tier), $1)';
--> CREATE FUNCTION
CREATE UNIQUE INDEX ON prices (rank_of(tier));
--> CREATE INDEX
INSERT INTO prices VALUES (1, 'gold');
--> INSERT 0 1
ALTER TYPE tier ADD VALUE 'silver' BEFORE 'gold';
--> ALTER TYPE
DELETE FROM prices;
--> DELETE 1
SELECT id FROM prices WHERE rank_of(tier) = 2;
--> id:int4
SELECT * FROM prices WHERE rank_of(tier) = 2;
--> id:int4 | tier:enum | note:text
INSERT INTO prices VALUES (2, (enum_range(NULL::tier))[2]);
--> INSERT 0 1
CREATE TABLE shape (total numeric);
--> CREATE TABLE
CREATE TABLE orders (id int PRIMARY KEY, body jsonb);
--> CREATE TABLE
CREATE FUNCTION total_of(jsonb) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT (jsonb_populate_record(NULL::public.shape, $1)).total';
--> CREATE FUNCTION
CREATE INDEX ON orders (total_of(body));
--> CREATE INDEX
INSERT INTO orders VALUES (1, '{"total": 1.26}');
--> INSERT 0 1
ALTER TABLE shape ALTER total TYPE numeric(5, 1);
--> ALTER TABLE
DELETE FROM orders;
--> DELETE 1
SELECT * FROM orders WHERE total_of(body) = 1.26;
--> id:int4 | body:jsonb

=== a_partial_index_that_asks_for_the_time_has_a_new_row
-- Fixed (S2): a partial index whose function calls `now()` keeps the time at which it was made, so queries and deletes miss a new row, and a unique one admits duplicates.
CREATE FUNCTION has_begun(timestamptz) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 <= now()';
--> CREATE FUNCTION
CREATE TABLE holds (id int PRIMARY KEY, seat int, since timestamptz);
--> CREATE TABLE
CREATE TABLE plain (LIKE holds);
--> CREATE TABLE
CREATE UNIQUE INDEX ON holds (seat) WHERE has_begun(since);
--> ERROR 0A000
--[postgres]> CREATE INDEX

=== a_range_of_times_in_an_index_means_the_same_in_every_session
-- Fixed (S1): A tstzrange literal in an index, a CHECK or a default is read again in each session's time zone, so a unique index admits duplicates.
[tokyo] \connect
[utc] SET timezone = 'UTC';
--> SET
[tokyo] SET timezone = 'Asia/Tokyo';
--> SET
[tokyo] CREATE TABLE tickets (id int PRIMARY KEY, fan int, at timestamptz, valid tstzrange DEFAULT '[2028-01-01,)');
--> CREATE TABLE
[tokyo] CREATE UNIQUE INDEX ON tickets (fan) WHERE at <@ '[2028-01-01,)'::tstzrange;
--> CREATE INDEX
[tokyo] INSERT INTO tickets VALUES (1, 7, '2028-01-01 03:00+09');
--> INSERT 0 1
[utc] INSERT INTO tickets (id) VALUES (3);
--> INSERT 0 1
[utc] INSERT INTO tickets VALUES (2, 7, '2028-01-01 03:00+09');
--> ERROR 23505
[utc] SELECT lower(valid)::text FROM tickets WHERE id = 3;
--> lower:text
--> 2027-12-31 15:00:00+00

=== a_tables_whole_row_has_its_type_in_an_index_and_beside_another_row
-- Fixed (S5): an index on `coalesce(t, t)::t` is rejected with 42P17, and `coalesce(t, ROW(…)::t)` in any of a table's expressions with 42804.
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
--> CREATE FUNCTION
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (lead int, v varchar, id int);
--> CREATE TABLE
INSERT INTO t VALUES (9, 'a', 1);
--> INSERT 0 1
CREATE UNIQUE INDEX ON t (((coalesce(t, t)::t).id));
--> CREATE INDEX
ALTER TABLE t ADD CHECK ((coalesce(t, t)::t).id <> 2);
--> ALTER TABLE
CREATE TRIGGER s BEFORE INSERT ON t FOR EACH ROW WHEN ((coalesce(NEW, ROW(0, 'z', 0)::t)).id = 3) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
ALTER TABLE t RENAME v TO w;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (4);
--> INSERT 0 1
INSERT INTO t (id) VALUES (4);
--> ERROR 23505
ALTER TABLE t ADD extra int DEFAULT 7;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (5);
--> INSERT 0 1
INSERT INTO t (id) VALUES (5);
--> ERROR 23505
ALTER TABLE t DROP lead;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (6);
--> INSERT 0 1
INSERT INTO t (id) VALUES (6);
--> ERROR 23505
REINDEX TABLE t;
--> REINDEX
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (7);
--> INSERT 0 1
INSERT INTO t (id) VALUES (7);
--> ERROR 23505
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (lead int, v varchar, id int);
--> CREATE TABLE
INSERT INTO t VALUES (9, 'a', 1);
--> INSERT 0 1
CREATE UNIQUE INDEX ON t ((((CASE WHEN id > 0 THEN t END)::t).id));
--> CREATE INDEX
ALTER TABLE t ADD CHECK (((CASE WHEN id > 0 THEN t END)::t).id <> 2);
--> ALTER TABLE
CREATE TRIGGER s BEFORE INSERT ON t FOR EACH ROW WHEN ((coalesce(NEW, ROW(0, 'z', 0)::t)).id = 3) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
ALTER TABLE t RENAME v TO w;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (4);
--> INSERT 0 1
INSERT INTO t (id) VALUES (4);
--> ERROR 23505
ALTER TABLE t ADD extra int DEFAULT 7;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (5);
--> INSERT 0 1
INSERT INTO t (id) VALUES (5);
--> ERROR 23505
ALTER TABLE t DROP lead;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (6);
--> INSERT 0 1
INSERT INTO t (id) VALUES (6);
--> ERROR 23505
REINDEX TABLE t;
--> REINDEX
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (7);
--> INSERT 0 1
INSERT INTO t (id) VALUES (7);
--> ERROR 23505
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (lead int, v varchar, id int);
--> CREATE TABLE
INSERT INTO t VALUES (9, 'a', 1);
--> INSERT 0 1
CREATE UNIQUE INDEX ON t (((nullif(t, NULL)::t).id));
--> CREATE INDEX
ALTER TABLE t ADD CHECK ((nullif(t, NULL)::t).id <> 2);
--> ALTER TABLE
CREATE TRIGGER s BEFORE INSERT ON t FOR EACH ROW WHEN ((coalesce(NEW, ROW(0, 'z', 0)::t)).id = 3) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
ALTER TABLE t RENAME v TO w;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (4);
--> INSERT 0 1
INSERT INTO t (id) VALUES (4);
--> ERROR 23505
ALTER TABLE t ADD extra int DEFAULT 7;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (5);
--> INSERT 0 1
INSERT INTO t (id) VALUES (5);
--> ERROR 23505
ALTER TABLE t DROP lead;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (6);
--> INSERT 0 1
INSERT INTO t (id) VALUES (6);
--> ERROR 23505
REINDEX TABLE t;
--> REINDEX
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (7);
--> INSERT 0 1
INSERT INTO t (id) VALUES (7);
--> ERROR 23505
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (lead int, v varchar, id int);
--> CREATE TABLE
INSERT INTO t VALUES (9, 'a', 1);
--> INSERT 0 1
CREATE UNIQUE INDEX ON t ((((ARRAY[t, t])[2]::t).id));
--> CREATE INDEX
ALTER TABLE t ADD CHECK (((ARRAY[t, t])[2]::t).id <> 2);
--> ALTER TABLE
CREATE TRIGGER s BEFORE INSERT ON t FOR EACH ROW WHEN ((coalesce(NEW, ROW(0, 'z', 0)::t)).id = 3) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
ALTER TABLE t RENAME v TO w;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (4);
--> INSERT 0 1
INSERT INTO t (id) VALUES (4);
--> ERROR 23505
ALTER TABLE t ADD extra int DEFAULT 7;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (5);
--> INSERT 0 1
INSERT INTO t (id) VALUES (5);
--> ERROR 23505
ALTER TABLE t DROP lead;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (6);
--> INSERT 0 1
INSERT INTO t (id) VALUES (6);
--> ERROR 23505
REINDEX TABLE t;
--> REINDEX
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (7);
--> INSERT 0 1
INSERT INTO t (id) VALUES (7);
--> ERROR 23505
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (lead int, v varchar, id int);
--> CREATE TABLE
INSERT INTO t VALUES (9, 'a', 1);
--> INSERT 0 1
CREATE UNIQUE INDEX ON t (((((ARRAY[t] || t)::t[])[1]).id));
--> CREATE INDEX
ALTER TABLE t ADD CHECK ((((ARRAY[t] || t)::t[])[1]).id <> 2);
--> ALTER TABLE
CREATE TRIGGER s BEFORE INSERT ON t FOR EACH ROW WHEN ((coalesce(NEW, ROW(0, 'z', 0)::t)).id = 3) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
ALTER TABLE t RENAME v TO w;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (4);
--> INSERT 0 1
INSERT INTO t (id) VALUES (4);
--> ERROR 23505
ALTER TABLE t ADD extra int DEFAULT 7;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (5);
--> INSERT 0 1
INSERT INTO t (id) VALUES (5);
--> ERROR 23505
ALTER TABLE t DROP lead;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (6);
--> INSERT 0 1
INSERT INTO t (id) VALUES (6);
--> ERROR 23505
REINDEX TABLE t;
--> REINDEX
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (7);
--> INSERT 0 1
INSERT INTO t (id) VALUES (7);
--> ERROR 23505
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (lead int, v varchar, id int);
--> CREATE TABLE
INSERT INTO t VALUES (9, 'a', 1);
--> INSERT 0 1
CREATE UNIQUE INDEX ON t (((coalesce(t, ROW(0, 'z', 0)::t)).id));
--> CREATE INDEX
ALTER TABLE t ADD CHECK ((coalesce(t, ROW(0, 'z', 0)::t)).id <> 2);
--> ALTER TABLE
CREATE TRIGGER s BEFORE INSERT ON t FOR EACH ROW WHEN ((coalesce(NEW, ROW(0, 'z', 0)::t)).id = 3) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
ALTER TABLE t RENAME v TO w;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (4);
--> INSERT 0 1
INSERT INTO t (id) VALUES (4);
--> ERROR 23505
ALTER TABLE t ADD extra int DEFAULT 7;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (5);
--> INSERT 0 1
INSERT INTO t (id) VALUES (5);
--> ERROR 23505
ALTER TABLE t DROP lead;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (6);
--> INSERT 0 1
INSERT INTO t (id) VALUES (6);
--> ERROR 23505
REINDEX TABLE t;
--> REINDEX
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (7);
--> INSERT 0 1
INSERT INTO t (id) VALUES (7);
--> ERROR 23505
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (lead int, v varchar, id int);
--> CREATE TABLE
INSERT INTO t VALUES (9, 'a', 1);
--> INSERT 0 1
CREATE UNIQUE INDEX ON t (((CASE WHEN id < 0 THEN ROW(0, 'z', 0)::t ELSE coalesce(t, t) END).id));
--> CREATE INDEX
ALTER TABLE t ADD CHECK ((CASE WHEN id < 0 THEN ROW(0, 'z', 0)::t ELSE coalesce(t, t) END).id <> 2);
--> ALTER TABLE
CREATE TRIGGER s BEFORE INSERT ON t FOR EACH ROW WHEN ((coalesce(NEW, ROW(0, 'z', 0)::t)).id = 3) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
ALTER TABLE t RENAME v TO w;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (4);
--> INSERT 0 1
INSERT INTO t (id) VALUES (4);
--> ERROR 23505
ALTER TABLE t ADD extra int DEFAULT 7;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (5);
--> INSERT 0 1
INSERT INTO t (id) VALUES (5);
--> ERROR 23505
ALTER TABLE t DROP lead;
--> ALTER TABLE
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (6);
--> INSERT 0 1
INSERT INTO t (id) VALUES (6);
--> ERROR 23505
REINDEX TABLE t;
--> REINDEX
INSERT INTO t (id) VALUES (1);
--> ERROR 23505
INSERT INTO t (id) VALUES (2);
--> ERROR 23514
INSERT INTO t (id) VALUES (3);
--> INSERT 0 0
INSERT INTO t (id) VALUES (7);
--> INSERT 0 1
INSERT INTO t (id) VALUES (7);
--> ERROR 23505
CREATE TABLE moments (at timestamp);
--> CREATE TABLE
CREATE TYPE zoned AS (at timestamptz);
--> CREATE TYPE
CREATE INDEX ON moments (((coalesce(moments, moments)::zoned).at));
--> ERROR 42P17
--[postgres]> ERROR 42846

=== a_whole_row_in_a_check_or_an_index_outlasts_changes_of_columns
-- Fixed (S1): A check or an index on the whole row is silently dropped, redirected or left stale when its table's columns change.
CREATE TABLE address (id int PRIMARY KEY, city text, street text DEFAULT 'High Street', CHECK (address IS NOT NULL));
--> CREATE TABLE
ALTER TABLE address RENAME street TO address;
--> ALTER TABLE
INSERT INTO address (id) VALUES (1);
--> ERROR 23514
CREATE TABLE site (id int PRIMARY KEY, city text, street text DEFAULT 'High Street', CHECK (site IS NOT NULL));
--> CREATE TABLE
ALTER TABLE site ADD site text DEFAULT 'main';
--> ALTER TABLE
INSERT INTO site (id) VALUES (1);
--> ERROR 23514
CREATE TABLE depot (id int PRIMARY KEY, city text, street text DEFAULT 'High Street', CHECK (depot IS NOT NULL));
--> CREATE TABLE
ALTER TABLE depot DROP street;
--> ALTER TABLE
INSERT INTO depot (id) VALUES (1);
--> ERROR 23514
CREATE TABLE forms (id int PRIMARY KEY, owner text);
--> CREATE TABLE
INSERT INTO forms VALUES (1, 'ann');
--> INSERT 0 1
CREATE UNIQUE INDEX ON forms (owner) WHERE forms IS NOT NULL;
--> CREATE INDEX
ALTER TABLE forms ADD signed date;
--> ALTER TABLE
DELETE FROM forms;
--> DELETE 1
INSERT INTO forms VALUES (2, 'ann', '2020-01-01');
--> INSERT 0 1

=== reindex_rebuilds_an_index
-- Fixed (S1): REINDEX reports success and does nothing, so after a function of an index is corrected, queries miss rows and a unique index admits duplicates.
[a] CREATE FUNCTION tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT trim($1)';
--> CREATE FUNCTION
[a] CREATE TABLE fans (id int PRIMARY KEY, email text);
--> CREATE TABLE
[a] CREATE UNIQUE INDEX ON fans (tidy(email));
--> CREATE INDEX
[a] INSERT INTO fans VALUES (1, 'Ann@example.org');
--> INSERT 0 1
[a] CREATE OR REPLACE FUNCTION tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(trim($1))';
--> CREATE FUNCTION
[a2] REINDEX TABLE fans;
--> REINDEX
[a2] SELECT id FROM fans WHERE tidy(email) = 'ann@example.org';
--> id:int4
--> 1
[a2] INSERT INTO fans VALUES (2, 'Ann@example.org');
--> ERROR 23505

=== reindex_rebuilds_an_index_whose_function_was_replaced
-- Fixed (S1): REINDEX reports success and does nothing, so an index on a function that has been replaced stays wrong for good.
[a] CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT trim($1)';
--> CREATE FUNCTION
[a] CREATE TABLE fans (id int PRIMARY KEY, name text);
--> CREATE TABLE
[a] CREATE UNIQUE INDEX by_name ON fans (plain(name));
--> CREATE INDEX
[a] INSERT INTO fans VALUES (1, 'Ann'), (2, 'Bob');
--> INSERT 0 2
[other] CREATE OR REPLACE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(trim($1))';
--> CREATE FUNCTION
[other2] REINDEX INDEX by_name;
--> REINDEX
[a2] SET enable_seqscan = off;
--> SET
[a2] SELECT id FROM fans WHERE plain(name) = 'ann';
--> id:int4
--> 1
[a2] INSERT INTO fans VALUES (3, 'Ann');
--> ERROR 23505
[a2] DELETE FROM fans WHERE id = 2;
--> DELETE 1
[a2] SELECT min(name) FROM fans WHERE plain(name) > '';
--> min:text
--> Ann

=== renaming_a_label_keeps_the_meaning_of_indexes_and_defaults
-- Fixed (S1): ALTER TYPE … RENAME VALUE overlooks labels in some literals, so a unique index admits duplicates, or its table cannot be read.
CREATE TYPE state AS ENUM ('open', 'won''t fix', 'done');
--> CREATE TYPE
CREATE TABLE tickets (id int PRIMARY KEY, title text, state state);
--> CREATE TABLE
CREATE UNIQUE INDEX ON tickets (title) WHERE state = ANY ('{"won''t fix"}');
--> CREATE INDEX
INSERT INTO tickets VALUES (1, 'a', 'won''t fix');
--> INSERT 0 1
ALTER TYPE state RENAME VALUE 'won''t fix' TO 'rejected';
--> ALTER TYPE
SELECT count(*) FROM tickets;
--> count:int8
--> 1
ALTER TYPE state ADD VALUE 'won''t fix';
--> ALTER TYPE
INSERT INTO tickets VALUES (2, 'a', 'rejected');
--> ERROR 23505
CREATE TYPE unit AS ENUM ('pound', 'ounce');
--> CREATE TYPE
CREATE TYPE weight AS (amount int, unit unit);
--> CREATE TYPE
CREATE TABLE parcels (id int PRIMARY KEY, weight weight DEFAULT '(1,pound)');
--> CREATE TABLE
ALTER TYPE unit RENAME VALUE 'pound' TO 'troy pound';
--> ALTER TYPE
ALTER TYPE unit ADD VALUE 'pound';
--> ALTER TYPE
INSERT INTO parcels VALUES (1) RETURNING (weight).unit::text;
--> unit:text
--> troy pound

=== replacing_a_function_conflicts_with_a_new_index_on_it
-- Fixed (S4): CREATE OR REPLACE FUNCTION and a concurrent CREATE INDEX on that function both commit, and the table is then unreadable.
[b] \connect
[a] CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
[a] CREATE TABLE t (id int PRIMARY KEY, v int);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 1);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN LOOP RETURN $1; END LOOP; END';
--> CREATE FUNCTION
[b] CREATE INDEX ON t (f(v));
--> CREATE INDEX
[a] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[a] SELECT count(*) FROM t;
--> count:int8
--> 1

=== widening_a_column_rebuilds_its_expression_indexes
-- Fixed (S1): Widening a column (integer to bigint, real to double precision) leaves its expression indexes and CHECKs as they were.
SET enable_seqscan = off;
--> SET
CREATE TABLE prices (id int PRIMARY KEY, net real, rate real);
--> CREATE TABLE
CREATE INDEX ON prices ((net * rate));
--> CREATE INDEX
INSERT INTO prices VALUES (1, 0.1, 0.3);
--> INSERT 0 1
CREATE TABLE tokens (id int PRIMARY KEY, hash int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON tokens (to_hex(hash));
--> CREATE INDEX
INSERT INTO tokens VALUES (1, -5), (2, -6);
--> INSERT 0 2
CREATE TABLE flags (id int PRIMARY KEY, bits int CHECK (bits << 31 < 0));
--> CREATE TABLE
INSERT INTO flags VALUES (1, 1);
--> INSERT 0 1
ALTER TABLE prices ALTER net TYPE float8;
--> ALTER TABLE
ALTER TABLE tokens ALTER hash TYPE bigint;
--> ALTER TABLE
SELECT count(*) FROM prices WHERE net * rate = 0.1::real::float8 * 0.3::real;
--> count:int8
--> 1
INSERT INTO tokens VALUES (3, -5);
--> ERROR 23505
DELETE FROM tokens WHERE id = 2;
--> DELETE 1
SELECT min(hash) FROM tokens WHERE to_hex(hash) > '0';
--> min:int8
--> -5
ALTER TABLE flags ALTER bits TYPE bigint;
--> ERROR 23514
