=== a_search_that_skipped_a_held_row_fails_after_its_holders_delta
-- Fixed (S2): each request bumps its customer, and makes a cart unless it can take one. The second skipped the first one's cart, and both committed.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL, seen bool); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT id FROM carts WHERE customer = 1 LIMIT 1 FOR UPDATE SKIP LOCKED;
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SELECT id FROM carts WHERE customer = 1 LIMIT 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001

=== a_holders_delta_fails_after_a_search_that_skipped_its_row
-- Fixed (S2): the same, where the second commits first.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL, seen bool); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SELECT id FROM carts WHERE customer = 1 LIMIT 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== a_holders_delta_fails_after_an_ordinary_update_whose_search_skipped_its_row
-- Fixed (S2): the same, where only the holder's update is a delta.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL, seen bool); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] UPDATE carts SET seen = true WHERE id = 1;
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1 RETURNING version;
--> ok
[b] SELECT id FROM carts WHERE customer = 1 LIMIT 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== a_refused_lock_fails_its_transaction_after_its_holders_delta
-- Fixed (S2): the same, where the second has caught the error of NOWAIT.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL, seen bool); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] DO $$ BEGIN PERFORM FROM carts WHERE id = 1 FOR UPDATE NOWAIT; EXCEPTION WHEN lock_not_available THEN END $$;
--> DO
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001

=== a_holders_delta_fails_after_a_refused_advisory_lock
-- Fixed (S2): the same, with an advisory lock.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL, seen bool); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT pg_advisory_xact_lock(1);
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SELECT pg_try_advisory_xact_lock(1) AS got;
--> got:bool
--> f
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== workers_that_count_after_their_searches_pass_each_other
-- In PostgreSQL too, the second finds no free row.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL, seen bool); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; SELECT id FROM carts WHERE customer = 1 FOR UPDATE; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] BEGIN;
--> BEGIN
[b] SELECT id FROM carts WHERE customer = 1 LIMIT 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[b] UPDATE customers SET version = version + 1 WHERE id = 1; COMMIT;
--> UPDATE 1
--> COMMIT
[a] COMMIT;
--> COMMIT

=== a_delta_counts_the_booking_that_refused_its_transaction_as_read
-- Fixed (S2): a guest joined the waiting list for a booking that another transaction cancelled, which found nobody waiting. Both had bumped the room.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE EXTENSION btree_gist; CREATE TABLE rooms (id int PRIMARY KEY, version int NOT NULL); INSERT INTO rooms VALUES (1, 0); CREATE TABLE waiting (guest text);
    CREATE TABLE bookings (guest text PRIMARY KEY, room int, nights int4range, EXCLUDE USING gist (room WITH =, nights WITH &&)); INSERT INTO bookings VALUES ('old', 1, '[1,5)');
--> ok
BEGIN; UPDATE rooms SET version = version + 1 WHERE id = 1;
--> ok
DO $$ BEGIN INSERT INTO bookings VALUES ('new', 1, '[2,4)'); EXCEPTION WHEN exclusion_violation THEN INSERT INTO waiting VALUES ('new'); END $$;
--> DO
[b] BEGIN; UPDATE rooms SET version = version + 1 WHERE id = 1; DELETE FROM bookings; SELECT FROM waiting; COMMIT;
--> ok
COMMIT;
--> ERROR 40001

=== a_delta_counts_the_parent_that_its_transaction_missed_as_read
-- Fixed (S2): an order was put aside for want of its customer, whom another transaction added, which found nothing put aside. Both had bumped the shop.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE shops (id int PRIMARY KEY, version int NOT NULL); INSERT INTO shops VALUES (1, 0);
    CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (customer int REFERENCES customers); CREATE TABLE aside (customer int);
--> ok
BEGIN; UPDATE shops SET version = version + 1 WHERE id = 1;
--> ok
DO $$ BEGIN INSERT INTO orders VALUES (7); EXCEPTION WHEN foreign_key_violation THEN INSERT INTO aside VALUES (7); END $$;
--> DO
[b] BEGIN; UPDATE shops SET version = version + 1 WHERE id = 1; INSERT INTO customers VALUES (7); SELECT FROM aside; COMMIT;
--> ok
COMMIT;
--> ERROR 40001

=== a_holders_delta_fails_after_a_search_that_skipped_its_childs_parent
-- Fixed (S2): the same, where the holder has only added a child of the cart.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL, seen bool); INSERT INTO carts VALUES (1, 1);
    CREATE TABLE lines (id int PRIMARY KEY, cart int REFERENCES carts);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] INSERT INTO lines VALUES (1, 1);
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SELECT id FROM carts WHERE customer = 1 LIMIT 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== a_refusal_by_a_sessions_lock_counts_if_the_holder_commits_first
-- Fixed (S2): both committed, since no checker knew of the refusal.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT pg_advisory_lock(7);
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SELECT pg_try_advisory_xact_lock(7) AS got;
--> got:bool
--> f
[a] SELECT pg_advisory_unlock_all();
--> ok
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001

=== a_wait_that_timed_out_counts_if_the_holder_commits_first
-- Fixed (S2): both committed, since only a refusal counted.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SAVEPOINT s; SET LOCAL statement_timeout = 50;
--> ok
[b] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ERROR 57014
[b] ROLLBACK TO s;
--> ROLLBACK
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001

=== a_search_in_the_updates_own_statement_counts_if_the_holder_commits_first
-- Fixed (S2): both committed, since the delta had not been written when the row was skipped.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ok
[b] BEGIN;
--> BEGIN
[b] WITH bumped AS (UPDATE customers SET version = version + 1 WHERE id = 1 RETURNING id)
    SELECT carts.id FROM bumped JOIN carts ON customer = bumped.id FOR UPDATE OF carts SKIP LOCKED;
--> id:int4
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001

=== a_refusal_outlasts_the_rollback_of_its_delta_if_the_holder_commits_first
-- Fixed (S2): both committed.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ok
[b] BEGIN; SAVEPOINT s; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SELECT id FROM carts WHERE id = 1 FOR UPDATE NOWAIT;
--> ERROR 55P03
[b] ROLLBACK TO s;
--> ROLLBACK
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001

=== a_refusal_by_a_sessions_lock_counts_if_the_other_commits_first
-- Fixed (S2): both committed, since no checker knew of the refusal.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT pg_advisory_lock(7);
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SELECT pg_try_advisory_xact_lock(7) AS got;
--> got:bool
--> f
[a] SELECT pg_advisory_unlock_all();
--> ok
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== a_wait_that_timed_out_counts_if_the_other_commits_first
-- Fixed (S2): both committed, since only a refusal counted.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SAVEPOINT s; SET LOCAL statement_timeout = 50;
--> ok
[b] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ERROR 57014
[b] ROLLBACK TO s;
--> ROLLBACK
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== a_search_in_the_updates_own_statement_counts_if_the_other_commits_first
-- Fixed (S2): both committed, since the delta had not been written when the row was skipped.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ok
[b] BEGIN;
--> BEGIN
[b] WITH bumped AS (UPDATE customers SET version = version + 1 WHERE id = 1 RETURNING id)
    SELECT carts.id FROM bumped JOIN carts ON customer = bumped.id FOR UPDATE OF carts SKIP LOCKED;
--> id:int4
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== a_refusal_outlasts_the_rollback_of_its_delta_if_the_other_commits_first
-- Fixed (S2): both committed.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT id FROM carts WHERE id = 1 FOR UPDATE;
--> ok
[b] BEGIN; SAVEPOINT s; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SELECT id FROM carts WHERE id = 1 FOR UPDATE NOWAIT;
--> ERROR 55P03
[b] ROLLBACK TO s;
--> ROLLBACK
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== a_wait_for_a_sessions_lock_that_timed_out_counts
-- Fixed (S2): both committed.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT pg_advisory_lock(7);
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SAVEPOINT s; SET LOCAL statement_timeout = 120;
--> ok
[b] SELECT pg_advisory_xact_lock(7);
--> ERROR 57014
[b] ROLLBACK TO s;
--> ROLLBACK
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001

=== a_refusal_in_the_updates_own_statement_counts
-- Fixed (S2): both committed.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SELECT pg_advisory_xact_lock(7);
--> ok
[b] BEGIN;
--> BEGIN
[b] UPDATE customers SET version = version + 1 WHERE id = 1 RETURNING pg_try_advisory_xact_lock(7) AS got;
--> got:bool
--> f
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== a_holders_delta_fails_although_it_has_rolled_its_lock_back
-- Fixed (S2): both committed.
\except rc-postgresql: there the second update waits for the first
\except postgres: the same
CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL); INSERT INTO customers VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL); INSERT INTO carts VALUES (1, 1);
--> ok
[a] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[a] SAVEPOINT s; UPDATE carts SET customer = 1 WHERE id = 1;
--> ok
[b] BEGIN; UPDATE customers SET version = version + 1 WHERE id = 1;
--> ok
[b] SELECT id FROM carts WHERE id = 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[a] ROLLBACK TO s;
--> ROLLBACK
[b] INSERT INTO carts VALUES (2, 1);
--> INSERT 0 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> ERROR 40001

=== a_lock_that_was_given_up_after_a_refusal_fails_no_commit
CREATE TABLE seats (id int PRIMARY KEY, buyer text); INSERT INTO seats VALUES (1), (2); CREATE TABLE waiting (buyer text);
--> ok
[a] BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE;
--> ok
[b] BEGIN; SAVEPOINT s; SELECT FROM seats WHERE id = 1 FOR UPDATE;
--> ok
[b] SELECT FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> ERROR 55P03
[b] ROLLBACK TO s; INSERT INTO waiting VALUES ('Bob');
--> ok
[a] UPDATE seats SET buyer = 'Ann'; COMMIT;
--> ok
[b] COMMIT;
--> COMMIT
