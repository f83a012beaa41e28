=== an_update_that_joins_a_new_order_after_a_counter_loses_no_commit
-- Fixed (S1): the order's id moved the snapshot while the statement held the seat, whose old price it then wrote back.
CREATE TABLE shows (id int PRIMARY KEY, checkouts int NOT NULL); INSERT INTO shows VALUES (1, 0);
    CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, price int, order_id bigint);
    CREATE INDEX ON seats (price); INSERT INTO seats VALUES (1, 50), (2, 50);
--> ok
BEGIN; UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE seats SET price = 80 WHERE id = 2;
--> UPDATE 1
[b] UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> UPDATE 1
--[rc-postgresql]> waits
WITH placed AS (INSERT INTO orders DEFAULT VALUES RETURNING id) UPDATE seats SET order_id = sign(placed.id) FROM placed WHERE seats.id = 2;
--> UPDATE 1
COMMIT;
--> COMMIT
[b] ...
--> idle
--[rc-postgresql]> UPDATE 1
SELECT * FROM seats;
--> id:int4 | price:int4 | order_id:int8
--> 1 | 50 | NULL
--> 2 | 80 | 1
SELECT id FROM seats WHERE price = 80;
--> id:int4
--> 2
SELECT id FROM seats WHERE price = 50;
--> id:int4
--> 1

=== a_delete_that_draws_after_a_counter_leaves_no_index_entry
-- Fixed (S1): it removed the entry of the old price, and left that of the new one.
CREATE TABLE shows (id int PRIMARY KEY, checkouts int NOT NULL); INSERT INTO shows VALUES (1, 0);
    CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, price int, order_id bigint);
    CREATE INDEX ON seats (price); INSERT INTO seats VALUES (1, 50), (2, 50);
--> ok
BEGIN; UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE seats SET price = 80 WHERE id = 2;
--> UPDATE 1
[b] UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> UPDATE 1
--[rc-postgresql]> waits
DELETE FROM seats WHERE id + nextval('orders_id_seq') * 0 = 2;
--> DELETE 1
COMMIT;
--> COMMIT
[b] ...
--> idle
--[rc-postgresql]> UPDATE 1
SELECT * FROM seats;
--> id:int4 | price:int4 | order_id:int8
--> 1 | 50 | NULL
SELECT id FROM seats WHERE price = 80;
--> id:int4
SELECT id FROM seats WHERE price = 50;
--> id:int4
--> 1

=== a_merge_that_draws_after_a_counter_loses_no_commit
-- Fixed (S1): it wrote the old price back.
CREATE TABLE shows (id int PRIMARY KEY, checkouts int NOT NULL); INSERT INTO shows VALUES (1, 0);
    CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, price int, order_id bigint);
    CREATE INDEX ON seats (price); INSERT INTO seats VALUES (1, 50), (2, 50);
--> ok
BEGIN; UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE seats SET price = 80 WHERE id = 2;
--> UPDATE 1
[b] UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> UPDATE 1
--[rc-postgresql]> waits
MERGE INTO seats USING (VALUES (2)) AS wanted (id) ON seats.id = wanted.id WHEN MATCHED AND nextval('orders_id_seq') > 0 THEN UPDATE SET order_id = 7;
--> MERGE 1
COMMIT;
--> COMMIT
[b] ...
--> idle
--[rc-postgresql]> UPDATE 1
SELECT * FROM seats;
--> id:int4 | price:int4 | order_id:int8
--> 1 | 50 | NULL
--> 2 | 80 | 7
SELECT id FROM seats WHERE price = 80;
--> id:int4
--> 2
SELECT id FROM seats WHERE price = 50;
--> id:int4
--> 1

=== an_update_whose_function_draws_after_a_counter_loses_no_commit
-- Fixed (S1): the first seat's order moved the snapshot, and the second seat got its old price back.
CREATE TABLE shows (id int PRIMARY KEY, checkouts int NOT NULL); INSERT INTO shows VALUES (1, 0);
    CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, price int, order_id bigint);
    CREATE INDEX ON seats (price); INSERT INTO seats VALUES (1, 50), (2, 50);
--> ok
CREATE FUNCTION place() RETURNS bigint LANGUAGE sql AS 'INSERT INTO orders DEFAULT VALUES RETURNING id';
--> CREATE FUNCTION
BEGIN; UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE seats SET price = 80;
--> UPDATE 2
[b] UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> UPDATE 1
--[rc-postgresql]> waits
UPDATE seats SET order_id = sign(place());
--> UPDATE 2
COMMIT;
--> COMMIT
[b] ...
--> idle
--[rc-postgresql]> UPDATE 1
SELECT * FROM seats;
--> id:int4 | price:int4 | order_id:int8
--> 1 | 80 | 1
--> 2 | 80 | 1
SELECT id FROM seats WHERE price = 80;
--> id:int4
--> 1
--> 2
SELECT id FROM seats WHERE price = 50;
--> id:int4

=== an_update_whose_trigger_draws_after_a_counter_loses_no_commit
-- The first seat's trigger moves the snapshot.
CREATE TABLE shows (id int PRIMARY KEY, checkouts int NOT NULL); INSERT INTO shows VALUES (1, 0);
    CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, price int, order_id bigint);
    CREATE INDEX ON seats (price); INSERT INTO seats VALUES (1, 50), (2, 50);
--> ok
CREATE FUNCTION place() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO orders DEFAULT VALUES; RETURN new; END';
--> CREATE FUNCTION
CREATE TRIGGER place BEFORE UPDATE OF order_id ON seats FOR EACH ROW EXECUTE FUNCTION place();
--> CREATE TRIGGER
BEGIN; UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE seats SET price = 80;
--> UPDATE 2
[b] UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> UPDATE 1
--[rc-postgresql]> waits
UPDATE seats SET order_id = 7;
--> UPDATE 2
COMMIT;
--> COMMIT
[b] ...
--> idle
--[rc-postgresql]> UPDATE 1
SELECT * FROM seats;
--> id:int4 | price:int4 | order_id:int8
--> 1 | 80 | 7
--> 2 | 80 | 7
SELECT id FROM seats WHERE price = 80;
--> id:int4
--> 1
--> 2
SELECT id FROM seats WHERE price = 50;
--> id:int4

=== a_routines_update_that_joins_a_new_order_after_a_counter_loses_no_commit
-- Fixed (S1): a routine's statement wrote the old price back, as a client's did.
CREATE TABLE shows (id int PRIMARY KEY, checkouts int NOT NULL); INSERT INTO shows VALUES (1, 0);
    CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, price int, order_id bigint);
    CREATE INDEX ON seats (price); INSERT INTO seats VALUES (1, 50), (2, 50);
--> ok
BEGIN; UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE seats SET price = 80 WHERE id = 2;
--> UPDATE 1
[b] UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> UPDATE 1
--[rc-postgresql]> waits
DO $$ BEGIN WITH placed AS (INSERT INTO orders DEFAULT VALUES RETURNING id) UPDATE seats SET order_id = sign(placed.id) FROM placed WHERE seats.id = 2; END $$;
--> DO
COMMIT;
--> COMMIT
[b] ...
--> idle
--[rc-postgresql]> UPDATE 1
SELECT * FROM seats;
--> id:int4 | price:int4 | order_id:int8
--> 1 | 50 | NULL
--> 2 | 80 | 1
SELECT id FROM seats WHERE price = 80;
--> id:int4
--> 2
SELECT id FROM seats WHERE price = 50;
--> id:int4
--> 1

=== a_counter_that_joins_a_new_order_after_another_counter_keeps_its_bound
-- Fixed (S1): the stock was read before the order's id moved the snapshot, and its delta was dated after. So the last ticket was sold twice.
CREATE TABLE shows (id int PRIMARY KEY, checkouts int NOT NULL); INSERT INTO shows VALUES (1, 0);
    CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, price int, order_id bigint);
    CREATE INDEX ON seats (price); INSERT INTO seats VALUES (1, 50), (2, 50);
--> ok
CREATE TABLE stock (show int PRIMARY KEY, remaining int CHECK (remaining >= 0)); INSERT INTO stock VALUES (1, 1);
--> CREATE TABLE
--> INSERT 0 1
BEGIN; UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE stock SET remaining = remaining - 1 WHERE show = 1;
--> UPDATE 1
[b] UPDATE shows SET checkouts = checkouts + 1 WHERE id = 1;
--> UPDATE 1
--[rc-postgresql]> waits
WITH placed AS (INSERT INTO orders DEFAULT VALUES RETURNING id) UPDATE stock SET remaining = remaining - 1 FROM placed WHERE show = 1;
--> ERROR 23514
COMMIT;
--> ROLLBACK
[b] ...
--> idle
--[rc-postgresql]> UPDATE 1
SELECT remaining, (SELECT count(*) FROM orders) AS orders FROM stock;
--> remaining:int4 | orders:int8
--> 0 | 0

=== skip_locked_gives_no_job_twice_to_a_worker_that_counts_and_logs
-- Fixed (S2): the loop's first id moved the snapshot past another worker's job, which the loop had already read and then locked.
CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs SELECT generate_series(1, 30), 'new';
    CREATE TABLE totals (id int PRIMARY KEY, paid int NOT NULL); INSERT INTO totals VALUES (1, 0);
    CREATE TABLE payments (id bigserial PRIMARY KEY, job int);
--> ok
CREATE FUNCTION pay(job int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE totals SET paid = paid + 100 WHERE id = 1;
        INSERT INTO payments (job) VALUES (job);
        UPDATE jobs SET state = 'done' WHERE id = job;
    END $$;
--> CREATE FUNCTION
CREATE FUNCTION work(most int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE job record; done int = 0; BEGIN
        FOR job IN SELECT id FROM jobs WHERE state = 'new' ORDER BY id FOR UPDATE SKIP LOCKED LOOP
            PERFORM pay(job.id);
            done = done + 1;
            EXIT WHEN done = most;
        END LOOP;
        RETURN done;
    END $$;
--> CREATE FUNCTION
BEGIN; SELECT id, pay(id) FROM (SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED) AS next;
--> BEGIN
--> id:int4 | pay:void
--> 1 |
[b] SELECT work(30);
--> waits
SELECT id, pay(id) FROM (SELECT id FROM jobs WHERE id = 20 AND state = 'new' FOR UPDATE SKIP LOCKED) AS next;
--> id:int4 | pay:void
--> 20 |
COMMIT;
--> COMMIT
[b] ...
--> work:int4
--> 28
SELECT count(*) AS payments, count(DISTINCT job) AS jobs FROM payments;
--> payments:int8 | jobs:int8
--> 30 | 30
