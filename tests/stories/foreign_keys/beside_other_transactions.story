=== a_serializable_child_outlasts_an_update_of_its_parent
-- Fixed (S5): at SERIALIZABLE, a transaction that only inserts a child fails with 40001 if a rival updates another column of its parent.
[b] \connect
[a] CREATE TABLE events (id int PRIMARY KEY, name text);
--> CREATE TABLE
[a] CREATE TABLE orders (id int PRIMARY KEY, event int REFERENCES events);
--> CREATE TABLE
[a] INSERT INTO events VALUES (1, 'tour');
--> INSERT 0 1
[a] BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
[a] INSERT INTO orders VALUES (1, 1);
--> INSERT 0 1
[b] BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
[b] UPDATE events SET name = 'show' WHERE id = 1;
--> UPDATE 1
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> COMMIT

=== a_parent_that_was_missing_stays_so_for_its_transaction
-- Fixed (S2): a transaction that has caught 23503 may move to a snapshot in which the missing parent exists.
[shop] \connect
[rival] CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE);
--> CREATE TABLE
[rival] CREATE TABLE wallets (id int PRIMARY KEY, cents int);
--> CREATE TABLE
[rival] CREATE TABLE orders (account int REFERENCES accounts, email text REFERENCES accounts (email));
--> CREATE TABLE
[rival] INSERT INTO wallets VALUES (1, 0);
--> INSERT 0 1
[rival] INSERT INTO orders DEFAULT VALUES;
--> INSERT 0 1
[rival] DELETE FROM accounts;
--> DELETE 0
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] SAVEPOINT s; INSERT INTO orders (account) VALUES (1);
--> ERROR 23503
[shop] ROLLBACK TO s;
--> ROLLBACK
[rival] INSERT INTO accounts VALUES (1, 'a'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] SAVEPOINT s; INSERT INTO orders (email) VALUES ('a');
--> ERROR 23503
[shop] ROLLBACK TO s;
--> ROLLBACK
[rival] INSERT INTO accounts VALUES (1, 'a'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] SAVEPOINT s; UPDATE orders SET account = 1;
--> ERROR 23503
[shop] ROLLBACK TO s;
--> ROLLBACK
[rival] INSERT INTO accounts VALUES (1, 'a'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] DO $$ BEGIN INSERT INTO orders (account) VALUES (1); EXCEPTION WHEN foreign_key_violation THEN END $$;
--> DO
[rival] INSERT INTO accounts VALUES (1, 'a'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] DO $$ BEGIN INSERT INTO orders (email) VALUES ('a'); EXCEPTION WHEN foreign_key_violation THEN END $$;
--> DO
[rival] INSERT INTO accounts VALUES (1, 'a'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] DO $$ BEGIN UPDATE orders SET account = 1; EXCEPTION WHEN foreign_key_violation THEN END $$;
--> DO
[rival] INSERT INTO accounts VALUES (1, 'a'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] SAVEPOINT s; INSERT INTO orders (account) VALUES (1);
--> ERROR 23503
[shop] ROLLBACK TO s;
--> ROLLBACK
[rival] INSERT INTO accounts VALUES (2, 'b'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> cents:int4
--> 100
--[postgres]> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] SAVEPOINT s; INSERT INTO orders (email) VALUES ('a');
--> ERROR 23503
[shop] ROLLBACK TO s;
--> ROLLBACK
[rival] INSERT INTO accounts VALUES (2, 'b'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> cents:int4
--> 100
--[postgres]> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] SAVEPOINT s; UPDATE orders SET account = 1;
--> ERROR 23503
[shop] ROLLBACK TO s;
--> ROLLBACK
[rival] INSERT INTO accounts VALUES (2, 'b'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> cents:int4
--> 100
--[postgres]> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] DO $$ BEGIN INSERT INTO orders (account) VALUES (1); EXCEPTION WHEN foreign_key_violation THEN END $$;
--> DO
[rival] INSERT INTO accounts VALUES (2, 'b'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> cents:int4
--> 100
--[postgres]> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] DO $$ BEGIN INSERT INTO orders (email) VALUES ('a'); EXCEPTION WHEN foreign_key_violation THEN END $$;
--> DO
[rival] INSERT INTO accounts VALUES (2, 'b'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> cents:int4
--> 100
--[postgres]> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK
[rival] DELETE FROM accounts;
--> DELETE 1
[rival] UPDATE wallets SET cents = 0;
--> UPDATE 1
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] DO $$ BEGIN UPDATE orders SET account = 1; EXCEPTION WHEN foreign_key_violation THEN END $$;
--> DO
[rival] INSERT INTO accounts VALUES (2, 'b'); UPDATE wallets SET cents = 100;
--> INSERT 0 1
--> UPDATE 1
[shop] SELECT cents FROM wallets WHERE id = 1 FOR UPDATE;
--> cents:int4
--> 100
--[postgres]> ERROR 40001
[shop] ROLLBACK;
--> ROLLBACK

=== a_trigger_sees_the_children_that_its_delete_waited_for
-- Fixed (S2): at PostgreSQL's READ COMMITTED, a BEFORE DELETE trigger misses a child that the DELETE waited for, and the cascade then removes it unarchived.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE TABLE archive (amount int);
--> CREATE TABLE
[a] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[a] CREATE TABLE payments (order_id int REFERENCES orders ON DELETE CASCADE, amount int);
--> CREATE TABLE
[a] CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO archive SELECT amount FROM payments WHERE order_id = OLD.id; RETURN OLD; END $$;
--> CREATE FUNCTION
[a] CREATE TRIGGER keep BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION keep();
--> CREATE TRIGGER
[a] BEGIN;
--> BEGIN
[a] INSERT INTO payments VALUES (1, 100);
--> INSERT 0 1
[b] DELETE FROM orders WHERE id = 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] SELECT amount FROM payments UNION ALL SELECT amount FROM archive;
--> amount:int4
--> 100

=== a_waiting_child_is_rejected_if_its_parent_was_inserted_again
-- Fixed (S5): under PostgreSQL's READ COMMITTED, a child that has waited for its parent is accepted if that was deleted and inserted again. PostgreSQL fails it with 23503. It is no orphan.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE halls (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE TABLE seats (hall int REFERENCES halls);
--> CREATE TABLE
[a] INSERT INTO halls VALUES (1);
--> INSERT 0 1
[a] BEGIN; DELETE FROM halls; INSERT INTO halls VALUES (1);
--> BEGIN
--> DELETE 1
--> INSERT 0 1
[b] BEGIN;
--> BEGIN
[b] INSERT INTO seats VALUES (1);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 23503

=== a_waiting_insert_holds_the_parents_of_its_earlier_rows
-- Fixed (S5): under PostgreSQL's READ COMMITTED, while an insert of several children waits for one parent, a rival can lock or delete the parents of its earlier rows. PostgreSQL's rival would wait. After such a delete the insert fails with 23503, so no orphan is left.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[child] \connect
[holder] \connect
[rival] \connect
[watcher] CREATE TABLE parents (id int PRIMARY KEY);
--> CREATE TABLE
[watcher] INSERT INTO parents VALUES (1), (2);
--> INSERT 0 2
[watcher] CREATE TABLE children (parent int REFERENCES parents);
--> CREATE TABLE
[holder] BEGIN;
--> BEGIN
[holder] SELECT FROM parents WHERE id = 2 FOR UPDATE;
-->
-->
[child] INSERT INTO children VALUES (1), (2);
--> waits 800 ms
[watcher] SELECT {holder.pid} = ANY (pg_blocking_pids({child.pid}));
--> ?column?:bool
--> t
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[child] ...
--> waits
[rival] DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT);
--> ERROR 55P03
[holder] COMMIT;
--> COMMIT
[child] ...
--> INSERT 0 2

=== a_waiting_write_finds_a_parent_whose_key_is_only_written_differently
-- Fixed (S1): under PostgreSQL's READ COMMITTED, a write that had waited passed over a row whose referenced key a rival had changed from 1 to 1.0.
[b] \connect
[a] CREATE TABLE sizes (id numeric PRIMARY KEY, n int); CREATE TABLE shoes (size numeric REFERENCES sizes ON UPDATE CASCADE);
--> CREATE TABLE
--> CREATE TABLE
[a] DELETE FROM sizes; INSERT INTO sizes VALUES (1, 0), (2, 0);
--> DELETE 0
--> INSERT 0 2
[a] BEGIN; UPDATE sizes SET id = 1.0 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE sizes SET n = n + 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
[a] SELECT sum(n) FROM sizes;
--> sum:int8
--> 2
[a] DELETE FROM sizes; INSERT INTO sizes VALUES (1, 0), (2, 0);
--> DELETE 2
--> INSERT 0 2
[a] BEGIN; UPDATE sizes SET id = 1.0 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE sizes SET n = n + 1 WHERE random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
[a] SELECT sum(n) FROM sizes;
--> sum:int8
--> 2
[a] DELETE FROM sizes; INSERT INTO sizes VALUES (1, 0), (2, 0);
--> DELETE 2
--> INSERT 0 2
[a] BEGIN; UPDATE sizes SET id = 1.0 WHERE id = 1; UPDATE sizes SET id = 7 WHERE id = 1;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
[b] UPDATE sizes SET n = n + 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
[a] SELECT sum(n) FROM sizes;
--> sum:int8
--> 2
[a] DELETE FROM sizes; INSERT INTO sizes VALUES (1, 0), (2, 0);
--> DELETE 2
--> INSERT 0 2
[a] BEGIN; UPDATE sizes SET id = 1.0 WHERE id = 1; UPDATE sizes SET id = 7 WHERE id = 1;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
[b] UPDATE sizes SET n = n + 1 WHERE random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
[a] SELECT sum(n) FROM sizes;
--> sum:int8
--> 2

=== lock_table_keeps_out_routines_triggers_and_cascades
-- Fixed (S1): at READ COMMITTED, a table under ACCESS EXCLUSIVE is still written by functions, DO, triggers and cascades, so "lock it, copy it, truncate it" loses acknowledged rows.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE events (id int PRIMARY KEY, n int); INSERT INTO events VALUES (1, 0), (2, 0);
--> CREATE TABLE
--> INSERT 0 2
[a] CREATE TABLE log (event int REFERENCES events ON DELETE CASCADE); INSERT INTO log VALUES (1);
--> CREATE TABLE
--> INSERT 0 1
[a] CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NULL); RETURN NULL; END';
--> CREATE FUNCTION
[a] CREATE TRIGGER note AFTER UPDATE ON events FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
[a] CREATE TABLE archive (event int);
--> CREATE TABLE
[a] BEGIN; LOCK TABLE log; INSERT INTO archive TABLE log;
--> BEGIN
--> LOCK TABLE
--> INSERT 0 1
[b] SET lock_timeout = '500ms';
--> SET
[b] INSERT INTO log VALUES (NULL);
--> ERROR 55P03
[b] DO 'BEGIN INSERT INTO log VALUES (2); END';
--> ERROR 55P03
[b] UPDATE events SET n = 1 WHERE id = 2;
--> ERROR 55P03
[b] DELETE FROM events WHERE id = 1;
--> ERROR 55P03
[a] SELECT event FROM log;
--> event:int4
--> 1

=== skip_locked_for_update_keeps_new_children_out
-- Fixed (S2): at READ COMMITTED, a row that is taken by FOR UPDATE SKIP LOCKED still gets new children, so "lock the event, count its orders, add one" oversells.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1);
--> CREATE TABLE
--> INSERT 0 1
[a] CREATE TABLE orders (event int REFERENCES events);
--> CREATE TABLE
[b] SET lock_timeout = '500ms';
--> SET
[a] BEGIN;
--> BEGIN
[a] SELECT id FROM events WHERE id = 1 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 1
[b] INSERT INTO orders VALUES (1);
--> ERROR 55P03
[a] COMMIT;
--> COMMIT
[b] BEGIN; INSERT INTO orders VALUES (1);
--> BEGIN
--> INSERT 0 1
[a] SELECT id FROM events WHERE id = 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[b] COMMIT;
--> COMMIT
[b] BEGIN; SELECT FROM events FOR NO KEY UPDATE;
--> BEGIN
-->
-->
[a] SELECT id FROM events FOR KEY SHARE SKIP LOCKED;
--> id:int4
--> 1
