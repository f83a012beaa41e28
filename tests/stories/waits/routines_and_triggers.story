=== a_copy_whose_trigger_updates_a_changed_row_goes_on
-- Fixed (S5): A `COPY FROM` gets 40001, "the statement must be run again", if its trigger updates a row that has changed since the snapshot, though it has read nothing.
[b] \connect
[a] CREATE TABLE orders (id int);
--> CREATE TABLE
[a] CREATE TABLE summary (id int PRIMARY KEY, ids text);
--> CREATE TABLE
[a] INSERT INTO summary VALUES (1, '');
--> INSERT 0 1
[a] CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE summary SET ids = ids || NEW.id WHERE id = 1; RETURN NULL; END';
--> CREATE FUNCTION
[a] CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
[a] BEGIN;
--> BEGIN
[a] SELECT 1;
--> ?column?:int4
--> 1
[b] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[a] INSERT INTO orders VALUES (2);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] SELECT 1;
--> ?column?:int4
--> 1
[b] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[a] COPY orders FROM STDIN;
<-- "2\n"
--> COPY 1
[a] COMMIT;
--> COMMIT

=== a_deferred_key_beside_a_deferred_trigger_needs_no_retry
-- Fixed (S5): under PostgreSQL's READ COMMITTED, COMMIT gets 40001 if a deferred trigger waits to update the parent of a deferred foreign key.
[rival] \connect
[a] CREATE TABLE orders (id int PRIMARY KEY, total int);
--> CREATE TABLE
[a] INSERT INTO orders VALUES (1, 0);
--> INSERT 0 1
[a] CREATE TABLE lines (parent int REFERENCES orders INITIALLY DEFERRED);
--> CREATE TABLE
[a] CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$
              BEGIN UPDATE orders SET total = total + 1 WHERE id = NEW.parent; RETURN NULL; END $$;
--> CREATE FUNCTION
[a] CREATE CONSTRAINT TRIGGER add_up AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_up();
--> CREATE TRIGGER
[a] BEGIN;
--> BEGIN
[a] INSERT INTO lines VALUES (1);
--> INSERT 0 1
[rival] BEGIN;
--> BEGIN
[rival] SELECT FROM orders WHERE id = 1 FOR UPDATE;
-->
-->
[rival] UPDATE orders SET total = 100 WHERE id = 1;
--> UPDATE 1
[a] COMMIT;
--> waits
[rival] COMMIT;
--> COMMIT
[a] ...
--> COMMIT
[rival] SELECT total FROM orders;
--> total:int4
--> 101

=== a_function_in_from_gets_no_mixture_of_old_and_new_rows
-- Fixed (S2): At PostgreSQL's READ COMMITTED, after a wait, a function in `FROM` or a grouping `LATERAL` subquery gets one locked table's columns as they were, and a locked view's computed columns as they are. Its result fits no moment.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE accounts (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[a] INSERT INTO accounts VALUES (1, 100);
--> INSERT 0 1
[a] CREATE TABLE savings (id int PRIMARY KEY, balance int, interest int);
--> CREATE TABLE
[a] INSERT INTO savings VALUES (1, 100, 0);
--> INSERT 0 1
[a] CREATE VIEW bare AS SELECT id, balance AS worth FROM savings;
--> CREATE VIEW
[a] CREATE VIEW computed AS SELECT id, balance + interest AS worth FROM savings;
--> CREATE VIEW
[a] CREATE FUNCTION plus(x int, y int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN x + y; END';
--> CREATE FUNCTION
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] UPDATE savings SET balance = 100, interest = 0;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance - 30;
--> UPDATE 1
[a] UPDATE savings SET balance = balance + 30;
--> UPDATE 1
[b] SELECT total FROM accounts a JOIN bare s USING (id), plus(a.balance, s.worth) total FOR UPDATE OF a, s;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> total:int4
--> 200
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] UPDATE savings SET balance = 100, interest = 0;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance - 30;
--> UPDATE 1
[a] UPDATE savings SET balance = balance + 30;
--> UPDATE 1
[b] SELECT total FROM accounts a JOIN computed s USING (id), plus(a.balance, s.worth) total FOR UPDATE OF a, s;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> total:int4
--> 200

=== a_loop_draws_numbers_for_rows_that_it_leaves_out
-- Fixed (S5): a FOR loop whose locking query calls `nextval` draws no number for a row that it waits for and then leaves out. PostgreSQL leaves a gap there.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO jobs VALUES (1), (2), (3);
--> INSERT 0 3
[a] CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
[a] CREATE TABLE log (n bigint);
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] DELETE FROM jobs WHERE id = 2;
--> DELETE 1
[b] BEGIN;
--> BEGIN
[b] DO $$ DECLARE n bigint; BEGIN
        FOR n IN SELECT nextval('numbers') FROM jobs ORDER BY id FOR UPDATE LOOP INSERT INTO log VALUES (n); END LOOP; END $$;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[b] SELECT n FROM log ORDER BY n;
--> n:int8
--> 1
--> 3

=== a_loop_locks_no_row_before_it_comes_to_it
-- Fixed (S5): a FOR loop over a query that locks, whose body has no EXIT or RETURN, takes all its locks before its first round. So NOWAIT and SKIP LOCKED miss rows that PostgreSQL has yet to lock.
[sweeper] \connect
[rival] CREATE TABLE jobs (id int PRIMARY KEY);
--> CREATE TABLE
[rival] INSERT INTO jobs SELECT generate_series(1, 100);
--> INSERT 0 100
[rival] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[sweeper] DO $$ DECLARE r record; BEGIN
        FOR r IN SELECT id FROM jobs ORDER BY id FOR UPDATE LOOP PERFORM pg_advisory_xact_lock(1); END LOOP; END $$;
--> waits
[rival] SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted;
--> count:int8
--> 1
[rival] SELECT id FROM jobs WHERE id = 100 FOR UPDATE NOWAIT;
--> id:int4
--> 100
[rival] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[sweeper] ...
--> DO

=== a_routine_at_read_committed_outlives_a_replaced_function
-- Fixed (S5): under PostgreSQL's READ COMMITTED, a transaction fails with 40001 if a function that it calls is replaced while it waits for a row.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[c] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int, fee int);
--> CREATE TABLE
[a] INSERT INTO carts VALUES (1, 1);
--> INSERT 0 1
[a] CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
--> CREATE FUNCTION
[a] CREATE OR REPLACE PROCEDURE bill() LANGUAGE plpgsql AS 'BEGIN UPDATE carts SET n = 2 * n; UPDATE carts SET fee = fee(); END';
--> CREATE PROCEDURE
[a] UPDATE carts SET n = 1, fee = 0;
--> UPDATE 1
[a] BEGIN; UPDATE carts SET n = 2 * n;
--> BEGIN
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] DO 'BEGIN UPDATE carts SET n = 2 * n; UPDATE carts SET fee = fee(); END';
--> waits
[c] CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
--> CREATE FUNCTION
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[b] COMMIT;
--> COMMIT
[c] SELECT n, fee FROM carts;
--> n:int4 | fee:int4
--> 4 | 2
[a] CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
--> CREATE FUNCTION
[a] CREATE OR REPLACE PROCEDURE bill() LANGUAGE plpgsql AS 'BEGIN UPDATE carts SET n = 2 * n; UPDATE carts SET fee = fee(); END';
--> CREATE PROCEDURE
[a] UPDATE carts SET n = 1, fee = 0;
--> UPDATE 1
[a] BEGIN; UPDATE carts SET n = 2 * n;
--> BEGIN
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] CALL bill();
--> waits
[c] CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
--> CREATE FUNCTION
[a] COMMIT;
--> COMMIT
[b] ...
--> CALL
[b] COMMIT;
--> COMMIT
[c] SELECT n, fee FROM carts;
--> n:int4 | fee:int4
--> 4 | 2
[a] CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
--> CREATE FUNCTION
[a] CREATE OR REPLACE PROCEDURE bill() LANGUAGE plpgsql AS 'BEGIN UPDATE carts SET n = 2 * n; UPDATE carts SET fee = fee(); END';
--> CREATE PROCEDURE
[a] UPDATE carts SET n = 1, fee = 0;
--> UPDATE 1
[a] BEGIN; UPDATE carts SET n = 2 * n;
--> BEGIN
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] CALL bill();
--> waits
[c] CREATE OR REPLACE PROCEDURE bill() LANGUAGE plpgsql AS 'BEGIN UPDATE carts SET n = 2 * n; UPDATE carts SET fee = fee(); END;';
--> CREATE PROCEDURE
[a] COMMIT;
--> COMMIT
[b] ...
--> CALL
[b] COMMIT;
--> COMMIT
[c] SELECT n, fee FROM carts;
--> n:int4 | fee:int4
--> 4 | 1
[a] CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
--> CREATE FUNCTION
[a] CREATE OR REPLACE PROCEDURE bill() LANGUAGE plpgsql AS 'BEGIN UPDATE carts SET n = 2 * n; UPDATE carts SET fee = fee(); END';
--> CREATE PROCEDURE
[a] UPDATE carts SET n = 1, fee = 0;
--> UPDATE 1
[a] BEGIN; UPDATE carts SET n = 2 * n;
--> BEGIN
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] UPDATE carts SET n = 2 * n, fee = fee();
--> waits
[c] CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1 + 0; END';
--> CREATE FUNCTION
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[b] COMMIT;
--> COMMIT
[c] SELECT n, fee FROM carts;
--> n:int4 | fee:int4
--> 4 | 1

=== a_routine_may_lock_a_row_and_then_catch_an_exception
-- Fixed (S2): at PostgreSQL's READ COMMITTED, a function that locks a row or deletes a parent and then catches an exception always fails with 40001.
CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
CREATE TABLE orders (wallet int REFERENCES wallets);
--> CREATE TABLE
INSERT INTO wallets VALUES (1, 0);
--> INSERT 0 1
INSERT INTO orders VALUES (1);
--> INSERT 0 1
CREATE FUNCTION pay() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT balance FROM wallets WHERE id = 1 FOR UPDATE) < 5 THEN RAISE EXCEPTION 'too poor'; END IF;
            RETURN true;
        EXCEPTION WHEN raise_exception THEN RETURN false; END $$;
--> CREATE FUNCTION
CREATE FUNCTION close() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            DELETE FROM wallets WHERE id = 1;
            RETURN true;
        EXCEPTION WHEN foreign_key_violation THEN RETURN false; END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SELECT pay();
--> pay:bool
--> f
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT close();
--> close:bool
--> f
ROLLBACK;
--> ROLLBACK

=== a_routine_that_waited_for_a_lock_raises_no_stale_error
-- Fixed (S2): at PostgreSQL's READ COMMITTED, a function that has waited for FOR UPDATE raises an error from rows that miss the last holder's commit.
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE TABLE items (cart int REFERENCES carts);
--> CREATE TABLE
[a] INSERT INTO carts VALUES (1);
--> INSERT 0 1
[a] CREATE FUNCTION check_out() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM carts WHERE id = 1 FOR UPDATE;
            IF NOT EXISTS (SELECT FROM items WHERE cart = 1) THEN RAISE EXCEPTION 'the cart is empty'; END IF;
            RETURN true;
        END $$;
--> CREATE FUNCTION
[a] BEGIN;
--> BEGIN
[a] INSERT INTO items VALUES (1);
--> INSERT 0 1
[b] SELECT check_out();
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> check_out:bool
--> t

=== a_trigger_may_lock_the_rows_that_its_statement_inserts
-- Fixed (S2): at PostgreSQL's READ COMMITTED, an INSERT of two rows always fails with 40001 if one trigger reads the table and another locks the new row.
CREATE TABLE tasks (id serial PRIMARY KEY, place bigint);
--> CREATE TABLE
CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN NEW.place := (SELECT count(*) FROM tasks); RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE FUNCTION schedule() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN PERFORM FROM tasks WHERE id = NEW.id FOR UPDATE; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER number BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION number();
--> CREATE TRIGGER
CREATE TRIGGER schedule AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION schedule();
--> CREATE TRIGGER
BEGIN;
--> BEGIN
INSERT INTO tasks (place) VALUES (0), (0);
--> INSERT 0 2
