=== exclusion_constraints
CREATE TABLE odd (venue int, EXCLUDE USING gist (venue WITH =));
--> ERROR 42704
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE odd (during int4range, EXCLUDE USING gist (during WITH @>));
--> ERROR 42809
CREATE TABLE odd (during int4range, EXCLUDE (during WITH &&));
--> ERROR 42809
CREATE TABLE bookings (id int PRIMARY KEY, venue int, during numrange, cancelled bool DEFAULT false, EXCLUDE USING gist (during WITH &&, venue WITH =) WHERE (NOT cancelled));
--> CREATE TABLE
INSERT INTO bookings VALUES (1, 1, '[10,20)'), (2, 1, '[20,30]'), (3, 2, '[10,20)'), (4, 1, 'empty'), (5, 1, 'empty'), (6, 1, NULL), (7, NULL, '(,)'), (8, NULL, '(,)');
--> INSERT 0 8
INSERT INTO bookings VALUES (9, 1, '[30,31)');
--> ERROR 23P01
INSERT INTO bookings VALUES (9, 1, '(,10]');
--> ERROR 23P01
INSERT INTO bookings VALUES (9, 1, '[12,13)');
--> ERROR 23P01
INSERT INTO bookings VALUES (9, 1, '(,)');
--> ERROR 23P01
INSERT INTO bookings VALUES (9, 3, '[1,100)'), (10, 3, '[200,300)'), (11, 3, '[50,60)');
--> ERROR 23P01
INSERT INTO bookings VALUES (9, 1, '(30,31)', false), (10, 1, '(,)', true);
--> INSERT 0 2
UPDATE bookings SET cancelled = false WHERE id = 10;
--> ERROR 23P01
UPDATE bookings SET venue = 1 WHERE id = 3;
--> ERROR 23P01
UPDATE bookings SET during = '[5,15)', id = 11 WHERE id = 1;
--> UPDATE 1
INSERT INTO bookings VALUES (12, 1, '[14,16)'), (13, 1, '[15,17)'), (14, 1, '[16,18)'), (2, 9, '[1,2)') ON CONFLICT DO NOTHING RETURNING id;
--> id:int4
--> 13
INSERT INTO bookings VALUES (13, 1, '[15,17)') ON CONFLICT ON CONSTRAINT bookings_during_venue_excl DO NOTHING;
--> INSERT 0 0
INSERT INTO bookings VALUES (15, 1, '[15,17)') ON CONFLICT (id) DO NOTHING;
--> ERROR 23P01
INSERT INTO bookings VALUES (15, 1, '[15,17)') ON CONFLICT ON CONSTRAINT bookings_during_venue_excl DO UPDATE SET venue = 2;
--> ERROR 42809
SELECT conname, contype, conkey, pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE contype = 'x';
--> conname:name | contype:char | conkey:int2[] | pg_get_constraintdef:text | pg_get_indexdef:text
--> bookings_during_venue_excl | x | {3,2} | EXCLUDE USING gist (during WITH &&, venue WITH =) WHERE ((NOT cancelled)) | CREATE INDEX bookings_during_venue_excl ON public.bookings USING gist (during, venue) WHERE (NOT cancelled)
SELECT id FROM bookings WHERE venue = 1 AND NOT cancelled ORDER BY id;
--> id:int4
--> 2
--> 4
--> 5
--> 6
--> 9
--> 11
--> 13

-- Rows that are there already, expressions, and other operators.
CREATE TABLE shows (hall text, starts timestamp, ends timestamp, kind int);
--> CREATE TABLE
INSERT INTO shows VALUES ('a', '2030-01-01', '2030-01-03', 1), ('b', '2030-01-02', '2030-01-04', 1), ('a', '2030-01-03', '2030-01-04', 1);
--> INSERT 0 3
ALTER TABLE shows ADD EXCLUDE USING gist (tsrange(starts, ends) WITH &&);
--> ERROR 23P01
ALTER TABLE shows ADD EXCLUDE USING gist (hall WITH =, tsrange(starts, ends) WITH &&);
--> ALTER TABLE
ALTER TABLE shows ADD CONSTRAINT one_kind EXCLUDE USING gist (hall WITH =, kind WITH <>);
--> ALTER TABLE
INSERT INTO shows VALUES ('a', '2031-01-01', '2031-01-02', 2);
--> ERROR 23P01
ALTER TABLE shows ALTER hall TYPE text USING 'c';
--> ERROR 23P01
ALTER TABLE shows DROP CONSTRAINT one_kind;
--> ALTER TABLE
INSERT INTO shows VALUES ('a', '2031-01-01', '2031-01-02', 2);
--> INSERT 0 1
REINDEX TABLE shows;
--> REINDEX
CREATE TABLE copies (LIKE shows INCLUDING ALL);
--> CREATE TABLE
INSERT INTO copies SELECT * FROM shows UNION ALL SELECT * FROM shows;
--> ERROR 23P01
CREATE TABLE slots (during int4range, EXCLUDE USING gist (during WITH &&));
--> CREATE TABLE
INSERT INTO slots SELECT int4range(n * 10, n * 10 + 5) FROM generate_series(1, 300) n;
--> INSERT 0 300
INSERT INTO slots VALUES ('[1504,1506)');
--> ERROR 23P01
INSERT INTO slots VALUES ('[1505,1510)');
--> INSERT 0 1

-- Deferrable unique constraints.
CREATE TABLE tickets (fan text PRIMARY KEY, seat int UNIQUE DEFERRABLE INITIALLY DEFERRED, rank int UNIQUE DEFERRABLE);
--> CREATE TABLE
INSERT INTO tickets VALUES ('ann', 1, 1), ('bob', 2, 2), ('cat', NULL, NULL), ('dan', NULL, NULL);
--> INSERT 0 4
UPDATE tickets SET rank = rank + 1;
--> UPDATE 4
UPDATE tickets SET seat = 1;
--> ERROR 23505
BEGIN;
--> BEGIN
UPDATE tickets SET seat = 2 WHERE fan = 'ann';
--> UPDATE 1
SELECT fan FROM tickets WHERE seat = 2 ORDER BY fan;
--> fan:text
--> ann
--> bob
UPDATE tickets SET seat = 1 WHERE fan = 'bob';
--> UPDATE 1
COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
UPDATE tickets SET seat = 1 WHERE fan = 'ann';
--> UPDATE 1
UPDATE tickets SET fan = 'amy' WHERE fan = 'ann';
--> UPDATE 1
SAVEPOINT mended;
--> SAVEPOINT
DELETE FROM tickets WHERE fan = 'bob';
--> DELETE 1
SET CONSTRAINTS ALL IMMEDIATE;
--> SET CONSTRAINTS
ROLLBACK TO mended;
--> ROLLBACK
COMMIT;
--> ERROR 23505
BEGIN;
--> BEGIN
SET CONSTRAINTS tickets_rank_key DEFERRED;
--> SET CONSTRAINTS
UPDATE tickets SET rank = 1;
--> UPDATE 4
SET CONSTRAINTS tickets_rank_key IMMEDIATE;
--> ERROR 23505
ROLLBACK;
--> ROLLBACK
INSERT INTO tickets VALUES ('eve', 1) ON CONFLICT (seat) DO NOTHING;
--> ERROR 55000
CREATE TABLE odd (seat int REFERENCES tickets (seat));
--> ERROR 55000
SELECT conname, pg_get_constraintdef(c.oid), indisunique, indimmediate FROM pg_constraint c JOIN pg_index ON indexrelid = conindid WHERE conrelid = 'tickets'::regclass ORDER BY 1;
--> conname:name | pg_get_constraintdef:text | indisunique:bool | indimmediate:bool
--> tickets_pkey | PRIMARY KEY (fan) | t | t
--> tickets_rank_key | UNIQUE (rank) DEFERRABLE | t | f
--> tickets_seat_key | UNIQUE (seat) DEFERRABLE INITIALLY DEFERRED | t | f
