=== a_commit_checks_all_constraints_although_a_trigger_defers_them
-- Fixed (S1): if a deferred constraint trigger runs SET CONSTRAINTS … DEFERRED, the commit skips the deferred checks, and stores orphans and duplicates.
CREATE TABLE events (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO events VALUES (1);
--> INSERT 0 1
CREATE TABLE tickets (event int REFERENCES events INITIALLY DEFERRED, seat int UNIQUE INITIALLY DEFERRED);
--> CREATE TABLE
CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS ALL DEFERRED; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER tidy AFTER INSERT ON tickets INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tidy();
--> CREATE TRIGGER
INSERT INTO tickets VALUES (99, 1);
--> ERROR 23503
INSERT INTO tickets VALUES (1, 7), (1, 7);
--> ERROR 23505
SELECT * FROM tickets ORDER BY 1;
--> event:int4 | seat:int4

=== a_deferrable_constraint_is_checked_at_the_end_of_its_statement
-- Fixed (S5): a DEFERRABLE constraint that is not deferred refuses a swap in the middle of its statement, if a trigger reads the table or the swap has a WITH.
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM count(*) FROM queue; RETURN new; END $$;
--> CREATE FUNCTION
DROP TABLE IF EXISTS queue;
--> DROP TABLE
CREATE TABLE queue (fan int PRIMARY KEY, place int, UNIQUE (place) DEFERRABLE);
--> CREATE TABLE
INSERT INTO queue VALUES (1, 1), (2, 2);
--> INSERT 0 2
UPDATE queue SET place = 3 - place;
--> UPDATE 2
SELECT array_agg(place ORDER BY fan) FROM queue;
--> array_agg:int4[]
--> {2,1}
DROP TABLE IF EXISTS queue;
--> DROP TABLE
CREATE TABLE queue (fan int PRIMARY KEY, place int, UNIQUE (place) DEFERRABLE);
--> CREATE TABLE
INSERT INTO queue VALUES (1, 1), (2, 2);
--> INSERT 0 2
CREATE TRIGGER look BEFORE UPDATE ON queue FOR EACH ROW EXECUTE FUNCTION look();
--> CREATE TRIGGER
UPDATE queue SET place = 3 - place;
--> UPDATE 2
SELECT array_agg(place ORDER BY fan) FROM queue;
--> array_agg:int4[]
--> {2,1}
DROP TABLE IF EXISTS queue;
--> DROP TABLE
CREATE TABLE queue (fan int PRIMARY KEY, place int, UNIQUE (place) DEFERRABLE);
--> CREATE TABLE
INSERT INTO queue VALUES (1, 1), (2, 2);
--> INSERT 0 2
WITH first AS (UPDATE queue SET place = 2 WHERE fan = 1) UPDATE queue SET place = 1 WHERE fan = 2;
--> UPDATE 1
SELECT array_agg(place ORDER BY fan) FROM queue;
--> array_agg:int4[]
--> {2,1}
DROP TABLE IF EXISTS queue;
--> DROP TABLE
CREATE TABLE queue (fan int PRIMARY KEY, place int, EXCLUDE (place WITH =) DEFERRABLE);
--> CREATE TABLE
INSERT INTO queue VALUES (1, 1), (2, 2);
--> INSERT 0 2
UPDATE queue SET place = 3 - place;
--> UPDATE 2
SELECT array_agg(place ORDER BY fan) FROM queue;
--> array_agg:int4[]
--> {2,1}
DROP TABLE IF EXISTS queue;
--> DROP TABLE
CREATE TABLE queue (fan int PRIMARY KEY, place int, EXCLUDE (place WITH =) DEFERRABLE);
--> CREATE TABLE
INSERT INTO queue VALUES (1, 1), (2, 2);
--> INSERT 0 2
CREATE TRIGGER look BEFORE UPDATE ON queue FOR EACH ROW EXECUTE FUNCTION look();
--> CREATE TRIGGER
UPDATE queue SET place = 3 - place;
--> UPDATE 2
SELECT array_agg(place ORDER BY fan) FROM queue;
--> array_agg:int4[]
--> {2,1}
DROP TABLE IF EXISTS queue;
--> DROP TABLE
CREATE TABLE queue (fan int PRIMARY KEY, place int, EXCLUDE (place WITH =) DEFERRABLE);
--> CREATE TABLE
INSERT INTO queue VALUES (1, 1), (2, 2);
--> INSERT 0 2
WITH first AS (UPDATE queue SET place = 2 WHERE fan = 1) UPDATE queue SET place = 1 WHERE fan = 2;
--> UPDATE 1
SELECT array_agg(place ORDER BY fan) FROM queue;
--> array_agg:int4[]
--> {2,1}

=== a_deferred_unique_constraint_holds_after_set_constraints
-- Fixed (S1): after any SET CONSTRAINTS, a transaction commits the duplicates and overlaps that it had made under a constraint which is still deferred.
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE INITIALLY DEFERRED);
--> CREATE TABLE
CREATE TABLE bookings (venue int, during int4range, EXCLUDE USING gist (venue WITH =, during WITH &&) DEFERRABLE INITIALLY DEFERRED);
--> CREATE TABLE
CREATE TABLE scans (ticket int CONSTRAINT scanned REFERENCES tickets DEFERRABLE);
--> CREATE TABLE
DELETE FROM tickets;
--> DELETE 0
DELETE FROM bookings;
--> DELETE 0
INSERT INTO tickets VALUES (1, 7);
--> INSERT 0 1
INSERT INTO bookings VALUES (1, '[1,5)');
--> INSERT 0 1
BEGIN;
--> BEGIN
INSERT INTO tickets VALUES (2, 7);
--> INSERT 0 1
COMMIT;
--> ERROR 23505
SELECT (SELECT count(*) FROM tickets) + (SELECT count(*) FROM bookings);
--> ?column?:int8
--> 2
DELETE FROM tickets;
--> DELETE 1
DELETE FROM bookings;
--> DELETE 1
INSERT INTO tickets VALUES (1, 7);
--> INSERT 0 1
INSERT INTO bookings VALUES (1, '[1,5)');
--> INSERT 0 1
BEGIN;
--> BEGIN
INSERT INTO tickets VALUES (2, 7);
--> INSERT 0 1
SET CONSTRAINTS ALL DEFERRED;
--> SET CONSTRAINTS
COMMIT;
--> ERROR 23505
SELECT (SELECT count(*) FROM tickets) + (SELECT count(*) FROM bookings);
--> ?column?:int8
--> 2
DELETE FROM tickets;
--> DELETE 1
DELETE FROM bookings;
--> DELETE 1
INSERT INTO tickets VALUES (1, 7);
--> INSERT 0 1
INSERT INTO bookings VALUES (1, '[1,5)');
--> INSERT 0 1
BEGIN;
--> BEGIN
INSERT INTO tickets VALUES (2, 7);
--> INSERT 0 1
SET CONSTRAINTS scanned DEFERRED;
--> SET CONSTRAINTS
COMMIT;
--> ERROR 23505
SELECT (SELECT count(*) FROM tickets) + (SELECT count(*) FROM bookings);
--> ?column?:int8
--> 2
DELETE FROM tickets;
--> DELETE 1
DELETE FROM bookings;
--> DELETE 1
INSERT INTO tickets VALUES (1, 7);
--> INSERT 0 1
INSERT INTO bookings VALUES (1, '[1,5)');
--> INSERT 0 1
BEGIN;
--> BEGIN
INSERT INTO tickets VALUES (2, 7);
--> INSERT 0 1
SET CONSTRAINTS scanned IMMEDIATE;
--> SET CONSTRAINTS
COMMIT;
--> ERROR 23505
SELECT (SELECT count(*) FROM tickets) + (SELECT count(*) FROM bookings);
--> ?column?:int8
--> 2
DELETE FROM tickets;
--> DELETE 1
DELETE FROM bookings;
--> DELETE 1
INSERT INTO tickets VALUES (1, 7);
--> INSERT 0 1
INSERT INTO bookings VALUES (1, '[1,5)');
--> INSERT 0 1
BEGIN;
--> BEGIN
INSERT INTO bookings VALUES (1, '[3,9)');
--> INSERT 0 1
SET CONSTRAINTS ALL DEFERRED;
--> SET CONSTRAINTS
COMMIT;
--> ERROR 23P01
SELECT (SELECT count(*) FROM tickets) + (SELECT count(*) FROM bookings);
--> ?column?:int8
--> 2

=== a_routine_that_defers_constraints_twice_leaves_no_duplicate
-- Fixed (S1): a function that begins with SET CONSTRAINTS … DEFERRED is called for two partitions in one statement, and the first call's duplicate is committed.
CREATE TABLE queue (event int, fan int, place int, CONSTRAINT one_each UNIQUE (event, place) DEFERRABLE) PARTITION BY LIST (event);
--> CREATE TABLE
CREATE TABLE queue_1 PARTITION OF queue FOR VALUES IN (1);
--> CREATE TABLE
CREATE TABLE queue_2 PARTITION OF queue FOR VALUES IN (2);
--> CREATE TABLE
INSERT INTO queue VALUES (1, 1, 1), (1, 2, 2), (2, 3, 1);
--> INSERT 0 3
CREATE FUNCTION put(who int, there int) RETURNS int LANGUAGE plpgsql AS $$
              BEGIN SET CONSTRAINTS one_each DEFERRED; UPDATE queue SET place = there WHERE fan = who; RETURN 0; END $$;
--> CREATE FUNCTION
CREATE TABLE postings (amount int);
--> CREATE TABLE
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'unbalanced'; END $$;
--> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION refuse();
--> CREATE TRIGGER
SELECT put(3, 9) + put(2, 1);
--> ERROR 23505
SELECT put(2, 1) + put(3, 9);
--> ERROR 23505
SELECT count(*) FROM queue WHERE (event, place) = (1, 1);
--> count:int8
--> 1
INSERT INTO postings VALUES (1); SET CONSTRAINTS ALL DEFERRED; DROP TABLE postings;
--> ERROR 55006

=== a_table_can_be_changed_after_a_write_under_a_deferred_unique_constraint
-- Fixed (S5): After any new row or key under a deferred unique or exclusion constraint, the transaction's CREATE INDEX, ALTER TABLE, TRUNCATE and DROP TABLE fail with 55006, "pending trigger events". PostgreSQL runs them.
CREATE TABLE acts (id int PRIMARY KEY, place int, name text, UNIQUE (place) DEFERRABLE INITIALLY DEFERRED);
--> CREATE TABLE
INSERT INTO acts VALUES (1, 1);
--> INSERT 0 1
BEGIN;
--> BEGIN
INSERT INTO acts VALUES (2, 2);
--> INSERT 0 1
CREATE INDEX ON acts (name);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO acts VALUES (2, 2);
--> INSERT 0 1
ALTER TABLE acts ALTER place SET NOT NULL;
--> ALTER TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO acts VALUES (2, 2);
--> INSERT 0 1
TRUNCATE acts;
--> TRUNCATE TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO acts VALUES (2, 2);
--> INSERT 0 1
DROP TABLE acts;
--> DROP TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE acts SET place = 5;
--> UPDATE 1
CREATE INDEX ON acts (name);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE acts SET place = 5;
--> UPDATE 1
ALTER TABLE acts ALTER place SET NOT NULL;
--> ALTER TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE acts SET place = 5;
--> UPDATE 1
TRUNCATE acts;
--> TRUNCATE TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE acts SET place = 5;
--> UPDATE 1
DROP TABLE acts;
--> DROP TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET CONSTRAINTS ALL DEFERRED;
--> SET CONSTRAINTS
INSERT INTO acts VALUES (2, 1);
--> INSERT 0 1
TRUNCATE acts;
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
DROP TABLE acts;
--> DROP TABLE
CREATE TABLE acts (id int PRIMARY KEY, place int, name text, EXCLUDE (place WITH =) DEFERRABLE INITIALLY DEFERRED);
--> CREATE TABLE
INSERT INTO acts VALUES (1, 1);
--> INSERT 0 1
BEGIN;
--> BEGIN
INSERT INTO acts VALUES (2, 2);
--> INSERT 0 1
CREATE INDEX ON acts (name);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO acts VALUES (2, 2);
--> INSERT 0 1
ALTER TABLE acts ALTER place SET NOT NULL;
--> ALTER TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO acts VALUES (2, 2);
--> INSERT 0 1
TRUNCATE acts;
--> TRUNCATE TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO acts VALUES (2, 2);
--> INSERT 0 1
DROP TABLE acts;
--> DROP TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE acts SET place = 5;
--> UPDATE 1
CREATE INDEX ON acts (name);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE acts SET place = 5;
--> UPDATE 1
ALTER TABLE acts ALTER place SET NOT NULL;
--> ALTER TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE acts SET place = 5;
--> UPDATE 1
TRUNCATE acts;
--> TRUNCATE TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE acts SET place = 5;
--> UPDATE 1
DROP TABLE acts;
--> DROP TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET CONSTRAINTS ALL DEFERRED;
--> SET CONSTRAINTS
INSERT INTO acts VALUES (2, 1);
--> INSERT 0 1
TRUNCATE acts;
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
DROP TABLE acts;
--> DROP TABLE

=== constraints_stay_deferred_while_a_deferred_trigger_runs
-- Fixed (S5): inside a deferred trigger, every deferred constraint is checked after each statement, so a commit fails although it would break none.
CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE tickets (of_order int REFERENCES orders INITIALLY DEFERRED);
--> CREATE TABLE
CREATE TABLE queue (fan int PRIMARY KEY, place int UNIQUE INITIALLY DEFERRED);
--> CREATE TABLE
INSERT INTO queue VALUES (1, 1), (2, 2);
--> INSERT 0 2
CREATE TABLE postings (amount int);
--> CREATE TABLE
CREATE TABLE requests (steps text[]);
--> CREATE TABLE
CREATE FUNCTION balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT (SELECT sum(amount) FROM postings) = 0; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balance();
--> CREATE TRIGGER
CREATE FUNCTION serve() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE new.steps[1]; EXECUTE new.steps[2]; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER serve AFTER INSERT ON requests INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION serve();
--> CREATE TRIGGER
INSERT INTO requests VALUES ($1);
<-- $1 "{\"INSERT INTO tickets VALUES (1)\",\"INSERT INTO orders VALUES (1)\"}"
--> INSERT 0 1
INSERT INTO requests VALUES ($1);
<-- $1 "{\"UPDATE queue SET place = 2 WHERE fan = 1\",\"UPDATE queue SET place = 1 WHERE fan = 2\"}"
--> INSERT 0 1
INSERT INTO requests VALUES ($1);
<-- $1 "{\"INSERT INTO postings VALUES (5)\",\"INSERT INTO postings VALUES (-5)\"}"
--> INSERT 0 1

=== a_deferred_check_is_only_of_rows_that_are_still_there
-- Fixed (S2): COMMIT fails with 23503 for a row that was rolled back to a savepoint, or has been mended since, under a deferred foreign key.
CREATE TABLE seats (event int, seat int, PRIMARY KEY (event, seat));
--> CREATE TABLE
INSERT INTO seats VALUES (1, 2);
--> INSERT 0 1
CREATE TABLE tickets (event int, seat int, FOREIGN KEY (event, seat) REFERENCES seats MATCH FULL INITIALLY DEFERRED);
--> CREATE TABLE
BEGIN;
--> BEGIN
SAVEPOINT one;
--> SAVEPOINT
INSERT INTO tickets VALUES (1, NULL);
--> INSERT 0 1
ROLLBACK TO one;
--> ROLLBACK
COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
INSERT INTO tickets VALUES (1, NULL);
--> INSERT 0 1
UPDATE tickets SET seat = 2;
--> UPDATE 1
COMMIT;
--> COMMIT

=== ambiguous_queries_and_changes_beside_deferred_checks_are_rejected
-- Fixed (S5): some statements that PostgreSQL rejects are run: a recursion whose terms differ in modifier, a column that is grouped only after a cast, and a change of a table with deferred checks.
CREATE TABLE parents (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE children (id int8 REFERENCES parents INITIALLY DEFERRED);
--> CREATE TABLE
WITH RECURSIVE r (n) AS (SELECT 1::numeric(2) UNION ALL SELECT n + 1 FROM r WHERE n < 2) TABLE r;
--> ERROR 42804
SELECT p.n FROM (SELECT 1) p (n) LEFT JOIN children c (n) USING (n) GROUP BY n;
--> ERROR 42803
INSERT INTO children VALUES (1); ALTER TABLE children DROP CONSTRAINT children_id_fkey;
--> ERROR 55006

=== set_constraints_defers_only_the_schema_that_it_names
-- Fixed (S2): SET CONSTRAINTS ignores the schema and the search path, and defers the foreign keys of that name in every schema.
CREATE SCHEMA north;
--> CREATE SCHEMA
CREATE TABLE north.orders (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE north.lines (id int CONSTRAINT of_order REFERENCES north.orders DEFERRABLE);
--> CREATE TABLE
CREATE SCHEMA south;
--> CREATE SCHEMA
CREATE TABLE south.orders (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE south.lines (id int CONSTRAINT of_order REFERENCES south.orders DEFERRABLE);
--> CREATE TABLE
BEGIN;
--> BEGIN
SET CONSTRAINTS north.of_order DEFERRED;
--> SET CONSTRAINTS
INSERT INTO south.lines VALUES (1);
--> ERROR 23503

=== a_cursor_does_not_see_what_set_constraints_writes
-- Fixed (S2): an open cursor shows rows that deferred triggers write at a later SET CONSTRAINTS … IMMEDIATE, so it can show half of what one trigger did.
CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
INSERT INTO wallets VALUES (1, 100), (2, 100);
--> INSERT 0 2
CREATE TABLE transfers (id int);
--> CREATE TABLE
CREATE FUNCTION settle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE wallets SET balance = CASE id WHEN 1 THEN 70 ELSE 130 END; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER settle AFTER INSERT ON transfers INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION settle();
--> CREATE TRIGGER
CREATE FUNCTION balance_of(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT balance FROM wallets WHERE id = $1';
--> CREATE FUNCTION
BEGIN;
--> BEGIN
INSERT INTO transfers VALUES (1);
--> INSERT 0 1
DECLARE plain CURSOR FOR SELECT balance FROM wallets ORDER BY id;
--> DECLARE CURSOR
DECLARE begun CURSOR FOR SELECT balance_of(id) FROM generate_series(1, 2) id;
--> DECLARE CURSOR
FETCH begun;
--> balance_of:int4
--> 100
UPDATE wallets SET balance = CASE id WHEN 1 THEN 70 ELSE 130 END;
--> UPDATE 2
FETCH ALL plain;
--> balance:int4
--> 100
--> 100
FETCH begun;
--> balance_of:int4
--> 100
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO transfers VALUES (1);
--> INSERT 0 1
DECLARE plain CURSOR FOR SELECT balance FROM wallets ORDER BY id;
--> DECLARE CURSOR
DECLARE begun CURSOR FOR SELECT balance_of(id) FROM generate_series(1, 2) id;
--> DECLARE CURSOR
FETCH begun;
--> balance_of:int4
--> 100
SET CONSTRAINTS ALL IMMEDIATE;
--> SET CONSTRAINTS
FETCH ALL plain;
--> balance:int4
--> 100
--> 100
FETCH begun;
--> balance_of:int4
--> 100
ROLLBACK;
--> ROLLBACK
