=== a_merge_from_a_left_join_keeps_the_update_that_it_waited_for
-- Fixed (S1): At PostgreSQL's READ COMMITTED, a `MERGE` with no `WHEN NOT MATCHED`, whose source is a left join, overwrites the committed update that it waited for, or brings a deleted row back.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE accounts (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[a] CREATE TABLE payments (id int PRIMARY KEY, account int, amount int);
--> CREATE TABLE
[a] INSERT INTO payments VALUES (1, 1, 10);
--> INSERT 0 1
[a] CREATE TABLE fees (payment int PRIMARY KEY, fee int);
--> CREATE TABLE
[a] INSERT INTO fees VALUES (1, 1);
--> INSERT 0 1
[a] DELETE FROM accounts;
--> DELETE 0
[a] INSERT INTO accounts VALUES (1, 100);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] MERGE INTO accounts a USING payments p JOIN fees f ON f.payment = p.id ON a.id = p.account
           WHEN MATCHED THEN UPDATE SET balance = a.balance + p.amount - coalesce(f.fee, 0);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] TABLE accounts;
--> id:int4 | balance:int4
--> 1 | 1109
[a] DELETE FROM accounts;
--> DELETE 1
[a] INSERT INTO accounts VALUES (1, 100);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] DELETE FROM accounts;
--> DELETE 1
[b] MERGE INTO accounts a USING payments p JOIN fees f ON f.payment = p.id ON a.id = p.account
           WHEN MATCHED THEN UPDATE SET balance = a.balance + p.amount - coalesce(f.fee, 0);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 0
[a] TABLE accounts;
--> id:int4 | balance:int4
[a] DELETE FROM accounts;
--> DELETE 0
[a] INSERT INTO accounts VALUES (1, 100);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] MERGE INTO accounts a USING payments p LEFT JOIN fees f ON f.payment = p.id ON a.id = p.account
           WHEN MATCHED THEN UPDATE SET balance = a.balance + p.amount - coalesce(f.fee, 0);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] TABLE accounts;
--> id:int4 | balance:int4
--> 1 | 1109
[a] DELETE FROM accounts;
--> DELETE 1
[a] INSERT INTO accounts VALUES (1, 100);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] DELETE FROM accounts;
--> DELETE 1
[b] MERGE INTO accounts a USING payments p LEFT JOIN fees f ON f.payment = p.id ON a.id = p.account
           WHEN MATCHED THEN UPDATE SET balance = a.balance + p.amount - coalesce(f.fee, 0);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 0
[a] TABLE accounts;
--> id:int4 | balance:int4

=== a_merge_that_waited_inserts_only_what_postgresql_does
-- Fixed (S2): At PostgreSQL's READ COMMITTED, a `MERGE` that has waited inserts for a pair that had no action, if its rival has ended that pair.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE feed (id int PRIMARY KEY, price int);
--> CREATE TABLE
[a] INSERT INTO feed VALUES (1, 11), (2, 20), (3, 30), (4, 41), (5, 50), (6, 60), (7, 70);
--> INSERT 0 7
[a] CREATE TABLE plain (id int, price int, number serial PRIMARY KEY);
--> CREATE TABLE
[a] CREATE INDEX ON plain (id);
--> CREATE INDEX
[a] CREATE TABLE watched (id int, price int);
--> CREATE TABLE
[a] CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
--> CREATE FUNCTION
[a] CREATE TRIGGER pass BEFORE INSERT ON watched FOR EACH ROW EXECUTE FUNCTION pass();
--> CREATE TRIGGER
[a] CREATE TABLE parted (id int, price int) PARTITION BY RANGE (id);
--> CREATE TABLE
[a] CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (3);
--> CREATE TABLE
[a] CREATE TABLE high PARTITION OF parted DEFAULT;
--> CREATE TABLE
[a] CREATE INDEX ON parted (id);
--> CREATE INDEX
[a] DELETE FROM plain;
--> DELETE 0
[a] INSERT INTO plain SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM plain WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE plain SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE plain SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO plain p USING feed f ON p.id = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM plain ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM plain;
--> DELETE 6
[a] INSERT INTO plain SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM plain WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE plain SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE plain SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] WITH f AS MATERIALIZED (SELECT * FROM feed) MERGE INTO plain p USING f ON p.id + 0 = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM plain ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM plain;
--> DELETE 6
[a] INSERT INTO plain SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM plain WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE plain SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE plain SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] DO $$BEGIN MERGE INTO plain p USING feed f ON p.id = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price); END$$;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[a] SELECT id, price FROM plain ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM plain;
--> DELETE 6
[a] INSERT INTO plain SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM plain WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE plain SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE plain SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO plain p USING feed f ON p.id = f.id WHEN MATCHED AND p.price = f.price THEN DO NOTHING WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM plain ORDER BY id;
--> id:int4 | price:int4
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM plain;
--> DELETE 5
[a] INSERT INTO plain SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM plain WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE plain SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE plain SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO plain p USING feed f ON p.id = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] SELECT id, price FROM plain ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 7 | 70
--> 60 | 60
[a] DELETE FROM plain;
--> DELETE 4
[a] INSERT INTO plain SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM plain WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE plain SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE plain SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO plain p USING feed f ON p.id = f.id WHEN MATCHED AND p.id IN (1, 4) THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (0, 0);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM plain ORDER BY id;
--> id:int4 | price:int4
--> 0 | 0
--> 0 | 0
--> 3 | 99
--> 7 | 70
--> 60 | 60
[a] DELETE FROM watched;
--> DELETE 0
[a] INSERT INTO watched SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM watched WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE watched SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE watched SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO watched p USING feed f ON p.id = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM watched ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM watched;
--> DELETE 6
[a] INSERT INTO watched SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM watched WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE watched SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE watched SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] WITH f AS MATERIALIZED (SELECT * FROM feed) MERGE INTO watched p USING f ON p.id + 0 = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM watched ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM watched;
--> DELETE 6
[a] INSERT INTO watched SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM watched WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE watched SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE watched SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] DO $$BEGIN MERGE INTO watched p USING feed f ON p.id = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price); END$$;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[a] SELECT id, price FROM watched ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM watched;
--> DELETE 6
[a] INSERT INTO watched SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM watched WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE watched SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE watched SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO watched p USING feed f ON p.id = f.id WHEN MATCHED AND p.price = f.price THEN DO NOTHING WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM watched ORDER BY id;
--> id:int4 | price:int4
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM watched;
--> DELETE 5
[a] INSERT INTO watched SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM watched WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE watched SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE watched SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO watched p USING feed f ON p.id = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] SELECT id, price FROM watched ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 7 | 70
--> 60 | 60
[a] DELETE FROM watched;
--> DELETE 4
[a] INSERT INTO watched SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM watched WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE watched SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE watched SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO watched p USING feed f ON p.id = f.id WHEN MATCHED AND p.id IN (1, 4) THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (0, 0);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM watched ORDER BY id;
--> id:int4 | price:int4
--> 0 | 0
--> 0 | 0
--> 3 | 99
--> 7 | 70
--> 60 | 60
[a] DELETE FROM parted;
--> DELETE 0
[a] INSERT INTO parted SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM parted WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE parted SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE parted SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO parted p USING feed f ON p.id = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM parted ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM parted;
--> DELETE 6
[a] INSERT INTO parted SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM parted WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE parted SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE parted SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] WITH f AS MATERIALIZED (SELECT * FROM feed) MERGE INTO parted p USING f ON p.id + 0 = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM parted ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM parted;
--> DELETE 6
[a] INSERT INTO parted SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM parted WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE parted SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE parted SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] DO $$BEGIN MERGE INTO parted p USING feed f ON p.id = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price); END$$;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[a] SELECT id, price FROM parted ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM parted;
--> DELETE 6
[a] INSERT INTO parted SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM parted WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE parted SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE parted SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO parted p USING feed f ON p.id = f.id WHEN MATCHED AND p.price = f.price THEN DO NOTHING WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM parted ORDER BY id;
--> id:int4 | price:int4
--> 3 | 99
--> 4 | 41
--> 5 | 50
--> 7 | 70
--> 60 | 60
[a] DELETE FROM parted;
--> DELETE 5
[a] INSERT INTO parted SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM parted WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE parted SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE parted SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO parted p USING feed f ON p.id = f.id WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] SELECT id, price FROM parted ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
--> 7 | 70
--> 60 | 60
[a] DELETE FROM parted;
--> DELETE 4
[a] INSERT INTO parted SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id;
--> INSERT 0 6
[a] BEGIN;
--> BEGIN
[a] DELETE FROM parted WHERE id IN (2, 4);
--> DELETE 2
[a] UPDATE parted SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[a] UPDATE parted SET id = 60 WHERE id = 6;
--> UPDATE 1
[b] MERGE INTO parted p USING feed f ON p.id = f.id WHEN MATCHED AND p.id IN (1, 4) THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (0, 0);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 3
[a] SELECT id, price FROM parted ORDER BY id;
--> id:int4 | price:int4
--> 0 | 0
--> 0 | 0
--> 3 | 99
--> 7 | 70
--> 60 | 60

=== a_merge_that_waited_leaves_the_rows_that_it_had_no_action_for
-- Fixed (S2): At PostgreSQL's READ COMMITTED, a `MERGE` that has waited acts on matched rows for which it had no action, and so brings back one that its rival deleted.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[waiter] \connect
[watcher] \connect
[rival] CREATE TABLE prices (id int PRIMARY KEY, price int);
--> CREATE TABLE
[rival] CREATE TABLE feed (id int PRIMARY KEY, price int);
--> CREATE TABLE
[rival] INSERT INTO feed VALUES (1, 11), (2, 20), (3, 30);
--> INSERT 0 3
[rival] DELETE FROM prices;
--> DELETE 0
[rival] INSERT INTO prices VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
[rival] BEGIN;
--> BEGIN
[rival] DELETE FROM prices WHERE id = 2;
--> DELETE 1
[rival] UPDATE prices SET price = 99 WHERE id IN (1, 3);
--> UPDATE 2
[waiter] MERGE INTO prices p USING feed f ON p.id = f.id
           WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price
           WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> waits
[watcher] SELECT pg_blocking_pids({waiter.pid});
--> pg_blocking_pids:int4[]
--> {{rival.pid}}
[rival] COMMIT;
--> COMMIT
[waiter] ...
--> MERGE 1
[rival] SELECT * FROM prices ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99
[rival] DELETE FROM prices;
--> DELETE 2
[rival] INSERT INTO prices VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
[rival] BEGIN;
--> BEGIN
[rival] DELETE FROM prices WHERE id = 2;
--> DELETE 1
[rival] UPDATE prices SET price = 99 WHERE id IN (3);
--> UPDATE 1
[waiter] MERGE INTO prices p USING feed f ON p.id = f.id
           WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price
           WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price);
--> MERGE 1
[rival] COMMIT;
--> COMMIT
[rival] SELECT * FROM prices ORDER BY id;
--> id:int4 | price:int4
--> 1 | 11
--> 3 | 99

=== a_merge_that_waited_updates_a_row_whose_volatile_condition_always_held
-- Fixed (S2): At PostgreSQL's READ COMMITTED, a `MERGE` that has waited skips a row whose `WHEN` condition held both before and after its rival, if that calls a volatile function which reads what the rival changed.
[b] \connect
[a] CREATE TABLE accounts (id int PRIMARY KEY, balance int, state text);
--> CREATE TABLE
[a] CREATE TABLE entries (account int, amount int);
--> CREATE TABLE
[a] CREATE OR REPLACE FUNCTION booked(i int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(amount) FROM entries WHERE account = i); END';
--> CREATE FUNCTION
[a] DELETE FROM accounts;
--> DELETE 0
[a] DELETE FROM entries;
--> DELETE 0
[a] INSERT INTO accounts VALUES (1, 10, 'open');
--> INSERT 0 1
[a] INSERT INTO entries VALUES (1, 10);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = 15;
--> UPDATE 1
[a] INSERT INTO entries VALUES (1, 5);
--> INSERT 0 1
[b] MERGE INTO accounts a USING (VALUES (1, 'settled')) f (id, state) ON a.id = f.id
                           WHEN MATCHED AND a.balance = booked(a.id) THEN UPDATE SET state = f.state;
--> waits
[a] ROLLBACK;
--> ROLLBACK
[b] ...
--> MERGE 1
[a] SELECT state FROM accounts;
--> state:text
--> settled
[a] CREATE OR REPLACE FUNCTION booked(i int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(amount) FROM entries WHERE account = i); END';
--> CREATE FUNCTION
[a] DELETE FROM accounts;
--> DELETE 1
[a] DELETE FROM entries;
--> DELETE 1
[a] INSERT INTO accounts VALUES (1, 10, 'open');
--> INSERT 0 1
[a] INSERT INTO entries VALUES (1, 10);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = 15;
--> UPDATE 1
[a] INSERT INTO entries VALUES (1, 5);
--> INSERT 0 1
[b] MERGE INTO accounts a USING (VALUES (1, 'settled')) f (id, state) ON a.id = f.id
                           WHEN MATCHED AND a.balance = booked(a.id) THEN UPDATE SET state = f.state;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] SELECT state FROM accounts;
--> state:text
--> settled

=== on_conflict_do_nothing_waits_for_a_rivals_delete
-- Fixed (S2): at PostgreSQL's READ COMMITTED, INSERT ... ON CONFLICT DO NOTHING skips its row for a key that a rival is deleting, so no row is left.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE dirty (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO dirty VALUES (1);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] DELETE FROM dirty WHERE id = 1;
--> DELETE 1
[b] INSERT INTO dirty VALUES (1) ON CONFLICT DO NOTHING;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 1
[a] SELECT count(*) FROM dirty;
--> count:int8
--> 1
