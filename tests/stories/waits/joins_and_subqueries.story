=== a_lateral_subquery_beside_a_sorted_or_barrier_view_computes_from_the_locked_row
-- Fixed (S1): At PostgreSQL's READ COMMITTED, if a row is locked through a view that sorts or is a security barrier, a function in `FROM` or a grouping `LATERAL` subquery computes from that row as it was before the wait. An update by that value loses the rival's.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE accounts (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[a] INSERT INTO accounts VALUES (1, 100);
--> INSERT 0 1
[a] CREATE TABLE fees (account int, fee int);
--> CREATE TABLE
[a] INSERT INTO fees VALUES (1, 10);
--> INSERT 0 1
[a] CREATE VIEW sorted AS SELECT * FROM accounts ORDER BY id;
--> CREATE VIEW
[a] CREATE VIEW guarded WITH (security_barrier) AS SELECT * FROM accounts WHERE id > 0;
--> CREATE VIEW
[a] CREATE FUNCTION less_fee(amount int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN amount - 10; END';
--> CREATE FUNCTION
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM (SELECT * FROM accounts FOR UPDATE) a, LATERAL (SELECT a.balance - sum(fee) FROM fees WHERE account = a.id) d (rest) FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM (SELECT * FROM accounts FOR UPDATE) a, less_fee(a.balance) d (rest) FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM sorted a, LATERAL (SELECT a.balance - sum(fee) FROM fees WHERE account = a.id) d (rest) FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM sorted a, less_fee(a.balance) d (rest) FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM guarded a, LATERAL (SELECT a.balance - sum(fee) FROM fees WHERE account = a.id) d (rest) FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM guarded a, less_fee(a.balance) d (rest) FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM (WITH bar AS (SELECT 0 AS least) SELECT accounts.* FROM accounts, bar WHERE balance > bar.least) a, LATERAL (SELECT a.balance - sum(fee) FROM fees WHERE account = a.id) d (rest) FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM (WITH bar AS (SELECT 0 AS least) SELECT accounts.* FROM accounts, bar WHERE balance > bar.least) a, less_fee(a.balance) d (rest) FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090

=== a_lateral_subquery_over_a_grouped_view_computes_from_the_locked_row
-- Fixed (S1): At PostgreSQL's READ COMMITTED, a plain `LATERAL` subquery over a grouped view computes from the locked row as it was before the wait. An update by that value loses the rival's.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE accounts (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[a] INSERT INTO accounts VALUES (1, 100);
--> INSERT 0 1
[a] CREATE TABLE fees (account int, fee int);
--> CREATE TABLE
[a] INSERT INTO fees VALUES (1, 10);
--> INSERT 0 1
[a] CREATE VIEW totals AS SELECT account, sum(fee) AS fee FROM fees GROUP BY account;
--> CREATE VIEW
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM accounts a,
                LATERAL (SELECT a.balance - f.fee AS rest FROM fees f WHERE f.account = a.id AND f.fee <= a.balance) d FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + -95;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM accounts a,
                LATERAL (SELECT a.balance - f.fee AS rest FROM fees f WHERE f.account = a.id AND f.fee <= a.balance) d FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 0
[a] SELECT balance FROM accounts;
--> balance:int4
--> 5
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM accounts a,
                LATERAL (SELECT a.balance - f.fee AS rest FROM totals f WHERE f.account = a.id AND f.fee <= a.balance) d FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + -95;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM accounts a,
                LATERAL (SELECT a.balance - f.fee AS rest FROM totals f WHERE f.account = a.id AND f.fee <= a.balance) d FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 0
[a] SELECT balance FROM accounts;
--> balance:int4
--> 5

=== a_lateral_subquery_that_notes_its_transaction_computes_from_the_locked_row
-- Fixed (S2): At PostgreSQL's READ COMMITTED, a value of a plain `LATERAL` subquery that also calls `txid_current()` or `pg_current_xact_id()` is computed from the locked row as it was before the wait.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE accounts (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[a] INSERT INTO accounts VALUES (1, 100);
--> INSERT 0 1
[a] CREATE TABLE fees (account int, fee int);
--> CREATE TABLE
[a] INSERT INTO fees VALUES (1, 10);
--> INSERT 0 1
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] SELECT e.entry -> 'rest' FROM accounts a,
           LATERAL (SELECT jsonb_build_object('rest', a.balance - f.fee, 'at', now()::text) AS entry FROM fees f WHERE f.account = a.id) e FOR UPDATE OF a;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ?column?:jsonb
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] SELECT e.entry -> 'rest' FROM accounts a,
           LATERAL (SELECT jsonb_build_object('rest', a.balance - f.fee, 'at', txid_current()::text) AS entry FROM fees f WHERE f.account = a.id) e FOR UPDATE OF a;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ?column?:jsonb
--> 1090
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] SELECT e.entry -> 'rest' FROM accounts a,
           LATERAL (SELECT jsonb_build_object('rest', a.balance - f.fee, 'at', pg_current_xact_id()::text) AS entry FROM fees f WHERE f.account = a.id) e FOR UPDATE OF a;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ?column?:jsonb
--> 1090

=== a_lateral_subquery_that_skips_a_views_column_computes_from_the_locked_row
-- Fixed (S1): At PostgreSQL's READ COMMITTED, a plain `LATERAL` subquery that skips a grouped view's computed column computes from the locked row as it was before the wait. An update by that value loses the rival's.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE accounts (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[a] INSERT INTO accounts VALUES (1, 100);
--> INSERT 0 1
[a] CREATE TABLE fees (account int, fee int);
--> CREATE TABLE
[a] INSERT INTO fees VALUES (1, 10);
--> INSERT 0 1
[a] CREATE VIEW totals AS SELECT account, sum(fee) AS fee, sum(fee) * 2 AS doubled FROM fees GROUP BY account;
--> CREATE VIEW
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM accounts a,
                LATERAL (SELECT a.balance - f.doubled AS rest FROM totals f WHERE f.account = a.id) d FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1080
[a] UPDATE accounts SET balance = 100;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1000;
--> UPDATE 1
[b] WITH due AS (SELECT a.id, d.rest FROM accounts a,
                LATERAL (SELECT a.balance - f.fee AS rest FROM totals f WHERE f.account = a.id) d FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT balance FROM accounts;
--> balance:int4
--> 1090

=== a_left_join_that_waited_computes_no_row_from_another_rows_values
-- Fixed (S1): At PostgreSQL's READ COMMITTED, a locking query with a left join that has waited joins and computes a row that nobody changed from the values of another row. An update by that value damages it.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int);
--> CREATE TABLE
[a] INSERT INTO accounts SELECT g, 1, 0 FROM generate_series(1, 8) g;
--> INSERT 0 8
[a] CREATE TABLE items (id int PRIMARY KEY, shop int, price int);
--> CREATE TABLE
[a] CREATE INDEX ON items (shop);
--> CREATE INDEX
[a] INSERT INTO items SELECT g, 1, 10 * g FROM generate_series(1, 7) g;
--> INSERT 0 7
[a] CREATE TABLE suppliers (id int PRIMARY KEY, name text);
--> CREATE TABLE
[a] INSERT INTO suppliers SELECT g, 's' FROM generate_series(1, 3000) g;
--> INSERT 0 3000
[a] UPDATE accounts SET balance = 100 * id;
--> UPDATE 8
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 0 WHERE id = 1;
--> UPDATE 1
[b] \ordered WITH due AS (SELECT a.id, d.rest, s.name FROM accounts a
                         CROSS JOIN LATERAL (SELECT i.id, a.balance - i.price AS rest FROM items i WHERE i.shop = a.shop) d
                         LEFT JOIN suppliers s ON s.id = d.id FOR UPDATE OF a)
            UPDATE accounts a SET balance = (SELECT min(rest) FROM due WHERE due.id = a.id) WHERE a.id IN (SELECT id FROM due) AND a.id > 1
            RETURNING a.id, a.balance;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | balance:int4
--> 2 | 130
--> 3 | 230
--> 4 | 330
--> 5 | 430
--> 6 | 530
--> 7 | 630
--> 8 | 730
[a] UPDATE accounts SET balance = 100 * id;
--> UPDATE 8
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 1 WHERE id = 1;
--> UPDATE 1
[b] \ordered WITH due AS (SELECT a.id, d.rest, s.name FROM accounts a
                         CROSS JOIN LATERAL (SELECT i.id, a.balance - i.price AS rest FROM items i WHERE i.shop = a.shop) d
                         LEFT JOIN suppliers s ON s.id = d.id FOR UPDATE OF a)
            UPDATE accounts a SET balance = (SELECT min(rest) FROM due WHERE due.id = a.id) WHERE a.id IN (SELECT id FROM due) AND a.id > 1
            RETURNING a.id, a.balance;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | balance:int4
--> 2 | 130
--> 3 | 230
--> 4 | 330
--> 5 | 430
--> 6 | 530
--> 7 | 630
--> 8 | 730
[a] UPDATE accounts SET balance = 100 * id;
--> UPDATE 8
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + 0 WHERE id = 1;
--> UPDATE 1
[b] SELECT count(*) FROM (SELECT a.id, s.name FROM accounts a JOIN items i ON i.shop = a.shop AND i.price <= a.balance
                                  LEFT JOIN suppliers s ON s.id = i.id FOR UPDATE OF a) offers;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> count:int8
--> 56
[a] UPDATE accounts SET balance = 100 * id;
--> UPDATE 8
[a] BEGIN;
--> BEGIN
[a] UPDATE accounts SET balance = balance + -65 WHERE id = 1;
--> UPDATE 1
[b] SELECT count(*) FROM (SELECT a.id, s.name FROM accounts a JOIN items i ON i.shop = a.shop AND i.price <= a.balance
                                  LEFT JOIN suppliers s ON s.id = i.id FOR UPDATE OF a) offers;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> count:int8
--> 52

=== a_changed_row_gets_no_new_partner_in_a_partitioned_table
-- Fixed (S2): At PostgreSQL's READ COMMITTED, a row that changed during a wait gets a new partner in a join with a partitioned table.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[waiter] \connect
[watcher] \connect
[rival] CREATE TABLE events (id int PRIMARY KEY, price int) PARTITION BY RANGE (id);
--> CREATE TABLE
[rival] CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (6);
--> CREATE TABLE
[rival] CREATE TABLE late PARTITION OF events DEFAULT;
--> CREATE TABLE
[rival] CREATE TABLE orders (id int PRIMARY KEY, event int, price int);
--> CREATE TABLE
[rival] INSERT INTO events SELECT i, i * 10 FROM generate_series(1, 9) i;
--> INSERT 0 9
[rival] DELETE FROM orders;
--> DELETE 0
[rival] INSERT INTO orders SELECT i, 5 + i % 2 * 2, 0 FROM generate_series(1, 9) i;
--> INSERT 0 9
[rival] BEGIN;
--> BEGIN
[rival] UPDATE orders SET event = event + 1;
--> UPDATE 9
[waiter] SELECT e.id FROM orders o JOIN events e ON e.id = o.event FOR UPDATE OF o;
--> waits
[watcher] SELECT pg_blocking_pids({waiter.pid});
--> pg_blocking_pids:int4[]
--> {{rival.pid}}
[rival] COMMIT;
--> COMMIT
[waiter] ...
--> id:int4
[rival] DELETE FROM orders;
--> DELETE 9
[rival] INSERT INTO orders SELECT i, 5 + i % 2 * 2, 0 FROM generate_series(1, 9) i;
--> INSERT 0 9
[rival] BEGIN;
--> BEGIN
[rival] UPDATE orders SET event = event + 1;
--> UPDATE 9
[waiter] SELECT e.id FROM orders o LEFT JOIN events e ON e.id = o.event FOR UPDATE OF o;
--> waits
[watcher] SELECT pg_blocking_pids({waiter.pid});
--> pg_blocking_pids:int4[]
--> {{rival.pid}}
[rival] COMMIT;
--> COMMIT
[waiter] ...
--> id:int4
--> NULL
--> NULL
--> NULL
--> NULL
--> NULL
--> NULL
--> NULL
--> NULL
--> NULL
[rival] DELETE FROM orders;
--> DELETE 9
[rival] INSERT INTO orders SELECT i, 5 + i % 2 * 2, 0 FROM generate_series(1, 9) i;
--> INSERT 0 9
[rival] BEGIN;
--> BEGIN
[rival] UPDATE orders SET event = event + 1;
--> UPDATE 9
[waiter] UPDATE orders o SET price = e.price FROM events e WHERE e.id = o.event RETURNING e.id;
--> waits
[watcher] SELECT pg_blocking_pids({waiter.pid});
--> pg_blocking_pids:int4[]
--> {{rival.pid}}
[rival] COMMIT;
--> COMMIT
[waiter] ...
--> id:int4
[rival] DELETE FROM orders;
--> DELETE 9
[rival] INSERT INTO orders SELECT i, 5 + i % 2 * 2, 0 FROM generate_series(1, 9) i;
--> INSERT 0 9
[rival] BEGIN;
--> BEGIN
[rival] UPDATE orders SET event = event + 1;
--> UPDATE 9
[waiter] DELETE FROM orders o USING events e WHERE e.id = o.event RETURNING e.id;
--> waits
[watcher] SELECT pg_blocking_pids({waiter.pid});
--> pg_blocking_pids:int4[]
--> {{rival.pid}}
[rival] COMMIT;
--> COMMIT
[waiter] ...
--> id:int4

=== a_changed_row_keeps_only_its_old_partners_in_partitions
-- Fixed (S2): At PostgreSQL's READ COMMITTED, a row that changed during a wait gets new partners in a partitioned table, by a range or a filter as by a key.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE events (id int PRIMARY KEY, price int) PARTITION BY RANGE (id);
--> CREATE TABLE
[a] CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (6);
--> CREATE TABLE
[a] CREATE TABLE late (price int, id int NOT NULL);
--> CREATE TABLE
[a] ALTER TABLE events ATTACH PARTITION late DEFAULT;
--> ALTER TABLE
[a] INSERT INTO events SELECT id, 10 * id FROM generate_series(1, 3000) id;
--> INSERT 0 3000
[a] ANALYZE events;
--> ANALYZE
[a] CREATE TABLE orders (id int PRIMARY KEY, event int, note int);
--> CREATE TABLE
[a] DELETE FROM orders;
--> DELETE 0
[a] INSERT INTO orders VALUES (1, 1, 0), (2, 7, 0), (3, 8, 0), (4, 2, 0);
--> INSERT 0 4
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET event = event + (id < 3)::int, note = 1 WHERE id < 4;
--> UPDATE 3
[b] SELECT o.id, e.id FROM orders o JOIN events e ON e.id = o.event FOR UPDATE OF o;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | id:int4
--> 3 | 8
--> 4 | 2
[a] DELETE FROM orders;
--> DELETE 4
[a] INSERT INTO orders VALUES (1, 1, 0), (2, 7, 0), (3, 8, 0), (4, 2, 0);
--> INSERT 0 4
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET event = event + (id < 3)::int, note = 1 WHERE id < 4;
--> UPDATE 3
[b] \ordered SELECT o.id, e.id FROM orders o LEFT JOIN events e ON e.id = o.event FOR UPDATE OF o;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | id:int4
--> 1 | NULL
--> 2 | NULL
--> 3 | 8
--> 4 | 2
[a] DELETE FROM orders;
--> DELETE 4
[a] INSERT INTO orders VALUES (1, 1, 0), (2, 7, 0), (3, 8, 0), (4, 2, 0);
--> INSERT 0 4
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET event = event + (id < 3)::int, note = 1 WHERE id < 4;
--> UPDATE 3
[b] \ordered SELECT o.id, e.id FROM orders o LEFT JOIN events e ON e.id BETWEEN o.event AND o.event + 1 FOR UPDATE OF o;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | id:int4
--> 1 | NULL
--> 1 | 2
--> 2 | NULL
--> 2 | 8
--> 3 | 8
--> 3 | 9
--> 4 | 2
--> 4 | 3
[a] DELETE FROM orders;
--> DELETE 4
[a] INSERT INTO orders VALUES (1, 1, 0), (2, 7, 0), (3, 8, 0), (4, 2, 0);
--> INSERT 0 4
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET event = event + (id < 3)::int, note = 1 WHERE id < 4;
--> UPDATE 3
[b] \ordered SELECT o.id, e.id FROM orders o LEFT JOIN events e ON e.id = o.id + 4 AND e.price < 10 * (o.event + 4) FOR UPDATE OF o;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | id:int4
--> 1 | NULL
--> 2 | 6
--> 3 | 7
--> 4 | NULL
[a] DELETE FROM orders;
--> DELETE 4
[a] INSERT INTO orders VALUES (1, 1, 0), (2, 7, 0), (3, 8, 0), (4, 2, 0);
--> INSERT 0 4
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET event = event + (id < 3)::int, note = 1 WHERE id < 4;
--> UPDATE 3
[b] \ordered SELECT o.id, e.id FROM orders o LEFT JOIN events e ON e.price - 10 * o.event = 0 FOR UPDATE OF o;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | id:int4
--> 1 | NULL
--> 2 | NULL
--> 3 | 8
--> 4 | 2
[a] DELETE FROM orders;
--> DELETE 4
[a] INSERT INTO orders VALUES (1, 1, 0), (2, 7, 0), (3, 8, 0), (4, 2, 0);
--> INSERT 0 4
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET event = event + (id < 3)::int, note = 1 WHERE id < 4;
--> UPDATE 3
[b] \ordered SELECT o.id, o.event FROM orders o WHERE EXISTS (SELECT FROM events e WHERE e.id = o.event) FOR UPDATE OF o;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | event:int4
--> 3 | 8
--> 4 | 2

=== a_condition_above_a_locking_subquery_locks_postgresqls_rows
-- Fixed (S5): under some conditions of the outer query, a subquery with FOR UPDATE locks other rows than PostgreSQL's. Every row that is returned is locked.
[b] \connect
[a] CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO t SELECT generate_series(1, 5);
--> INSERT 0 5
[a] BEGIN;
--> BEGIN
[a] SELECT id FROM (SELECT * FROM t FOR UPDATE) x WHERE id = (SELECT 2);
--> id:int4
--> 2
[b] \ordered SELECT id FROM t FOR UPDATE SKIP LOCKED;
--> id:int4
--> 1
--> 3
--> 4
--> 5
[a] ROLLBACK;
--> ROLLBACK
[b2] \connect
[a2] CREATE TABLE u (id int PRIMARY KEY);
--> CREATE TABLE
[a2] INSERT INTO u SELECT generate_series(1, 5);
--> INSERT 0 5
[a2] BEGIN;
--> BEGIN
[a2] SELECT id FROM (SELECT * FROM (SELECT * FROM u ORDER BY id LIMIT 3) y FOR UPDATE) x WHERE id >= 3;
--> id:int4
--> 3
[b2] \ordered SELECT id FROM u FOR UPDATE SKIP LOCKED;
--> id:int4
--> 4
--> 5
[a2] ROLLBACK;
--> ROLLBACK

=== a_left_join_that_waited_computes_from_its_changed_row
-- Fixed (S2): At PostgreSQL's READ COMMITTED, a locking query that has waited gives the changed row beside a null, where a `LEFT JOIN LATERAL (SELECT …)` with no `FROM` computes a value from that row.
[b] \connect
[a] CREATE TABLE stock (id int PRIMARY KEY, units int, least int);
--> CREATE TABLE
[a] INSERT INTO stock VALUES (1, 0, 5);
--> INSERT 0 1
[a] UPDATE stock SET units = 4;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE stock SET units = 2;
--> UPDATE 1
[b] SELECT s.units, m.missing FROM stock s LEFT JOIN LATERAL (SELECT s.least - s.units AS missing) m ON m.missing > 0 FOR UPDATE OF s;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> units:int4 | missing:int4
--> 2 | 3
[a] UPDATE stock SET units = 10;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE stock SET units = 2;
--> UPDATE 1
[b] SELECT s.units, m.missing FROM stock s LEFT JOIN LATERAL (SELECT s.least - s.units AS missing) m ON m.missing > 0 FOR UPDATE OF s;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> units:int4 | missing:int4
--> 2 | 3
[a] UPDATE stock SET units = 4;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE stock SET units = 2;
--> UPDATE 1
[b] SELECT s.units, m.missing FROM stock s LEFT JOIN LATERAL (SELECT s.least - s.units AS missing WHERE s.units < s.least) m ON true FOR UPDATE OF s;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> units:int4 | missing:int4
--> 2 | 3
[a] UPDATE stock SET units = 10;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE stock SET units = 2;
--> UPDATE 1
[b] SELECT s.units, m.missing FROM stock s LEFT JOIN LATERAL (SELECT s.least - s.units AS missing WHERE s.units < s.least) m ON true FOR UPDATE OF s;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> units:int4 | missing:int4
--> 2 | 3

=== a_lock_in_or_above_a_subquery_takes_postgresqls_rows
-- Fixed (S5): a lock in a view, or above one that is sorted or has a limit, took other rows than PostgreSQL's.
[b] \connect
[a] CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO t SELECT generate_series(1, 5);
--> INSERT 0 5
[a] CREATE VIEW locking AS SELECT id, id + 1 AS next FROM t FOR UPDATE;
--> CREATE VIEW
[a] CREATE VIEW sorted AS SELECT * FROM t ORDER BY id;
--> CREATE VIEW
[a] CREATE VIEW first_three AS SELECT * FROM t ORDER BY id LIMIT 3;
--> CREATE VIEW
[a] BEGIN;
--> BEGIN
[a] SELECT id FROM locking WHERE next = (SELECT 3);
--> id:int4
--> 2
[b] \ordered SELECT id FROM t FOR UPDATE SKIP LOCKED;
--> id:int4
--> 1
--> 3
--> 4
--> 5
[a] ROLLBACK;
--> ROLLBACK
[a] BEGIN;
--> BEGIN
[a] SELECT id FROM locking WHERE id + 0 * random() = 2;
--> id:int4
--> 2
[b] \ordered SELECT id FROM t FOR UPDATE SKIP LOCKED;
--> id:int4
--> 1
--> 3
--> 4
--> 5
[a] ROLLBACK;
--> ROLLBACK
[a] BEGIN;
--> BEGIN
[a] SELECT id FROM first_three WHERE id >= 3 FOR UPDATE;
--> id:int4
--> 3
[b] \ordered SELECT id FROM t FOR UPDATE SKIP LOCKED;
--> id:int4
--> 4
--> 5
[a] ROLLBACK;
--> ROLLBACK
[a] BEGIN;
--> BEGIN
[a] SELECT id FROM (SELECT * FROM t ORDER BY id LIMIT 1 OFFSET 1) x FOR UPDATE;
--> id:int4
--> 2
[b] \ordered SELECT id FROM t FOR UPDATE SKIP LOCKED;
--> id:int4
--> 3
--> 4
--> 5
[a] ROLLBACK;
--> ROLLBACK
[a] BEGIN;
--> BEGIN
[a] SELECT id FROM sorted WHERE id > 2 ORDER BY id DESC LIMIT 1 FOR UPDATE;
--> id:int4
--> 5
[b] \ordered SELECT id FROM t FOR UPDATE SKIP LOCKED;
--> id:int4
--> 1
--> 2
[a] ROLLBACK;
--> ROLLBACK
[a] BEGIN;
--> BEGIN
[a] SELECT id FROM (SELECT * FROM sorted ORDER BY id DESC LIMIT 1) x FOR UPDATE;
--> id:int4
--> 5
[b] SELECT id FROM t FOR UPDATE SKIP LOCKED;
--> id:int4
[a] ROLLBACK;
--> ROLLBACK
[a] BEGIN;
--> BEGIN
[a] SELECT id FROM sorted LIMIT 1 FOR UPDATE;
--> id:int4
--> 1
[b] \ordered SELECT id FROM t FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
--> 3
--> 4
--> 5
[a] ROLLBACK;
--> ROLLBACK

=== a_lock_outside_a_sorted_subquery_takes_all_its_rows
-- Fixed (S5): with `FOR UPDATE`, another `ORDER BY` and a `LIMIT` outside a sorted subquery, only the rows that are returned are locked. PostgreSQL locks all those of the subquery.
[b] \connect
[a] CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 1), (2, 2), (3, 3);
--> INSERT 0 3
[a] BEGIN;
--> BEGIN
[a] SELECT * FROM (SELECT * FROM t ORDER BY n) x ORDER BY id LIMIT 1 FOR UPDATE;
--> id:int4 | n:int4
--> 1 | 1
[b] SELECT id FROM t FOR UPDATE SKIP LOCKED;
--> id:int4

=== a_sort_outside_a_locking_subquery_locks_all_its_rows
-- Fixed (S5): `SELECT … FROM (SELECT … FOR UPDATE) x ORDER BY key LIMIT n` locks only the rows that it returns. PostgreSQL locks all those of the subquery.
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 9);
--> CREATE TABLE
--> INSERT 0 9
[a] BEGIN;
--> BEGIN
[a] SELECT FROM (TABLE jobs FOR UPDATE) locked ORDER BY id LIMIT 2;
-->
-->
-->
[b] SELECT count(*) FROM (TABLE jobs FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0

=== a_waiting_anti_join_or_volatile_loop_keeps_to_its_rows
-- Fixed (S2): at READ COMMITTED, two rare statements that have waited take other rows than PostgreSQL's: a volatile write whose NOT EXISTS a rival's change has made true, and a loop whose locking query has a volatile routine in its condition.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int, marks int DEFAULT 0); CREATE TABLE spared AS SELECT 1 AS n;
--> CREATE TABLE
--> SELECT 1
[a] CREATE FUNCTION yes() RETURNS bool LANGUAGE plpgsql AS 'begin RETURN true; END';
--> CREATE FUNCTION
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1);
--> DELETE 0
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 5 - id; INSERT INTO carts VALUES (3, 9);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] UPDATE carts SET marks = 1 WHERE NOT EXISTS (SELECT FROM spared WHERE spared.n = carts.n) AND random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE marks > 0;
--> array_agg:int4[]
--> {1}
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1);
--> DELETE 3
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 5 - id; INSERT INTO carts VALUES (3, 9);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] DO 'declare c int; begin FOR c IN SELECT id FROM carts WHERE id <> 2 AND yes() FOR UPDATE LOOP UPDATE carts SET marks = 1 WHERE id = c; END LOOP; END';
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE marks > 0;
--> array_agg:int4[]
--> {1}

=== a_waiting_delete_with_a_join_spares_rows_inserted_meanwhile
-- Fixed (S2): at READ COMMITTED, a DELETE or an UPDATE with a join or a subquery, or in a routine, still takes rows that were inserted while it waited.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int); INSERT INTO carts VALUES (1, 0);
--> CREATE TABLE
--> INSERT 0 1
[a] CREATE TABLE expired (cart int); INSERT INTO expired VALUES (1), (2);
--> CREATE TABLE
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 1 WHERE id = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts USING expired WHERE cart = id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] SELECT id FROM carts;
--> id:int4
--> 2

=== a_waiting_join_gives_a_changed_row_no_new_partner
-- Fixed (S2): at READ COMMITTED, a write or a locking query with a join, which has waited for a row, gives that row new partners.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, size int, n int);
--> CREATE TABLE
[a] CREATE TABLE sizes (size int PRIMARY KEY, price int); INSERT INTO sizes VALUES (1, 100), (2, 200);
--> CREATE TABLE
--> INSERT 0 2
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1, 0), (2, 1, 0);
--> DELETE 0
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET size = 2, n = n + 10 WHERE id = 1; UPDATE carts SET n = n + 10 WHERE id = 2;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
[b] SELECT id, price FROM carts JOIN sizes USING (size) ORDER BY id FOR UPDATE OF carts;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | price:int4
--> 2 | 100
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1, 0), (2, 1, 0);
--> DELETE 2
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET size = 2, n = n + 10 WHERE id = 1; UPDATE carts SET n = n + 10 WHERE id = 2;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
[b] SELECT id, price FROM carts LEFT JOIN sizes USING (size) ORDER BY id FOR UPDATE OF carts;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | price:int4
--> 1 | NULL
--> 2 | 100
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1, 0), (2, 1, 0);
--> DELETE 2
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET size = 2, n = n + 10 WHERE id = 1; UPDATE carts SET n = n + 10 WHERE id = 2;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
[b] SELECT id, price FROM carts JOIN sizes ON sizes.size <= carts.size ORDER BY id FOR SHARE OF carts;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | price:int4
--> 1 | 100
--> 2 | 100
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1, 0), (2, 1, 0);
--> DELETE 2
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET size = 2, n = n + 10 WHERE id = 1; UPDATE carts SET n = n + 10 WHERE id = 2;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + price FROM sizes WHERE sizes.size = carts.size RETURNING id, n;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | n:int4
--> 2 | 110
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1, 0), (2, 1, 0);
--> DELETE 2
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET size = 2, n = n + 10 WHERE id = 1; UPDATE carts SET n = n + 10 WHERE id = 2;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
[b] DELETE FROM carts USING sizes WHERE sizes.size = carts.size RETURNING id, n;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | n:int4
--> 2 | 10
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1, 0), (2, 1, 0);
--> DELETE 1
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET id = 5 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] UPDATE carts SET n = price FROM sizes WHERE sizes.size = carts.size AND id <> 2 RETURNING id, n;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4 | n:int4
--> 5 | 100

=== for_update_locks_the_tables_of_a_join_with_an_alias
-- Fixed (S2): `SELECT … FROM (a JOIN b …) AS j FOR UPDATE` succeeds and locks nothing.
[rival] \connect
[holder] CREATE TABLE seats (id int PRIMARY KEY);
--> CREATE TABLE
[holder] CREATE TABLE prices (id int PRIMARY KEY);
--> CREATE TABLE
[holder] INSERT INTO seats VALUES (1);
--> INSERT 0 1
[holder] INSERT INTO prices VALUES (1);
--> INSERT 0 1
[holder] BEGIN;
--> BEGIN
[holder] SELECT id FROM (seats JOIN prices USING (id)) AS offer FOR UPDATE;
--> id:int4
--> 1
[rival] SELECT id FROM seats FOR UPDATE NOWAIT;
--> ERROR 55P03

=== for_update_refuses_the_nullable_side_of_a_join
-- Fixed (S5): FOR UPDATE is accepted on the nullable side of an outer join, which PostgreSQL refuses because there may be no row to lock.
CREATE TABLE seats (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE holds (seat int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO seats VALUES (1);
--> INSERT 0 1
SELECT id FROM seats LEFT JOIN holds ON seat = id FOR UPDATE;
--> ERROR 0A000

=== two_changed_rows_that_still_fit_stay_a_pair
-- Fixed (S2): At PostgreSQL's READ COMMITTED, a locking join leaves out a pair that fitted before a rival changed both of its rows, and fits after.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE plain (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] CREATE TABLE parted (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
--> CREATE TABLE
[a] CREATE TABLE early PARTITION OF parted FOR VALUES FROM (0) TO (6);
--> CREATE TABLE
[a] CREATE TABLE late PARTITION OF parted DEFAULT;
--> CREATE TABLE
[a] INSERT INTO plain SELECT generate_series(1, 3000), 0;
--> INSERT 0 3000
[a] INSERT INTO parted TABLE plain;
--> INSERT 0 3000
[a] ANALYZE;
--> ANALYZE
[a] CREATE TABLE orders (id int PRIMARY KEY, event int, n int);
--> CREATE TABLE
[a] INSERT INTO orders VALUES (1, 7, 0);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET n = n + 1;
--> UPDATE 1
[a] UPDATE plain SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[a] UPDATE parted SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[b] SELECT e.id FROM orders o JOIN plain e ON e.id = o.event AND o.n >= e.n WHERE o.id = 1 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 7
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET n = n + 1;
--> UPDATE 1
[a] UPDATE plain SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[a] UPDATE parted SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[b] SELECT e.id FROM orders o JOIN plain e ON e.id = o.event AND o.n <= e.n WHERE o.id = 1 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 7
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET n = n + 1;
--> UPDATE 1
[a] UPDATE plain SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[a] UPDATE parted SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[b] SELECT e.id FROM orders o JOIN plain e ON e.id = o.event AND o.n = e.n WHERE o.id = 1 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 7
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET n = n + 1;
--> UPDATE 1
[a] UPDATE plain SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[a] UPDATE parted SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[b] SELECT e.id FROM orders o JOIN parted e ON e.id = o.event AND o.n >= e.n WHERE o.id = 1 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 7
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET n = n + 1;
--> UPDATE 1
[a] UPDATE plain SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[a] UPDATE parted SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[b] SELECT e.id FROM orders o JOIN parted e ON e.id = o.event AND o.n <= e.n WHERE o.id = 1 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 7
[a] BEGIN;
--> BEGIN
[a] UPDATE orders SET n = n + 1;
--> UPDATE 1
[a] UPDATE plain SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[a] UPDATE parted SET n = n + 1 WHERE id = 7;
--> UPDATE 1
[b] SELECT e.id FROM orders o JOIN parted e ON e.id = o.event AND o.n = e.n WHERE o.id = 1 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 7

=== a_write_that_matches_its_rows_again_takes_no_row_that_came_meanwhile
-- Fixed (S2): where a recheck could not decide, the statement started afresh, and changed rows that were inserted during its wait.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
CREATE TABLE seats (id int PRIMARY KEY, block int, price int); INSERT INTO seats VALUES (1, 1, 10), (2, 1, 10), (3, 3, 10);
    CREATE TABLE stalls (block int, rise int); CREATE TABLE circle (block int, rise int); INSERT INTO stalls VALUES (1, 100); INSERT INTO circle VALUES (2, 200);
--> ok
BEGIN; UPDATE seats SET block = 2 WHERE id = 1; UPDATE seats SET block = 1 WHERE id = 3; INSERT INTO seats VALUES (4, 1, 10); UPDATE stalls SET rise = 1;
--> ok
[b] UPDATE seats SET price = price + rise FROM (SELECT * FROM stalls UNION ALL SELECT * FROM circle) AS blocks WHERE blocks.block = seats.block;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
SELECT id, price FROM seats WHERE id > 1;
--> id:int4 | price:int4
--> 2 | 110
--> 3 | 10
--> 4 | 10
BEGIN; UPDATE seats SET block = 1 WHERE id = 1; INSERT INTO seats VALUES (5, 1, 10);
--> ok
[b] DELETE FROM seats WHERE block < ANY (SELECT block + 1 FROM circle);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DELETE 4
SELECT id FROM seats;
--> id:int4
--> 5

=== a_locking_query_sorts_a_barrier_views_rows_by_their_new_values
-- Fixed (S2): it picked by the values from before its wait, where PostgreSQL locks within the view.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
CREATE TABLE seats (id int PRIMARY KEY, price int); INSERT INTO seats VALUES (1, 10), (2, 20), (3, 30); CREATE TABLE wanted (price int); INSERT INTO wanted VALUES (5);
    CREATE VIEW offered WITH (security_barrier) AS SELECT * FROM seats WHERE price > 0; CREATE VIEW sorted AS SELECT * FROM seats ORDER BY id;
--> ok
BEGIN; UPDATE seats SET price = 25 WHERE id = 1;
--> ok
[b] SELECT * FROM offered ORDER BY price LIMIT 1 FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | price:int4
--> 2 | 20
BEGIN; UPDATE seats SET price = 5 WHERE id = 3;
--> ok
[b] SELECT * FROM sorted WHERE price IN (SELECT price FROM wanted) FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | price:int4
--> 3 | 5

=== a_locking_query_that_cannot_recheck_takes_no_row_that_came_meanwhile
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
CREATE TABLE seats (id int PRIMARY KEY, block int); INSERT INTO seats VALUES (1, 2); CREATE TABLE circle (block int); INSERT INTO circle VALUES (3);
--> ok
BEGIN; UPDATE seats SET block = 1; INSERT INTO seats VALUES (2, 1);
--> ok
[b] SELECT id FROM seats WHERE block < ANY (SELECT block FROM circle) FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 1

=== a_routines_statement_that_cannot_recheck_takes_no_row_that_came_meanwhile
-- Fixed (S2): it started afresh, as the query above did, and found the new row too.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
CREATE TABLE seats (id int PRIMARY KEY, block int, buyer text); INSERT INTO seats VALUES (1, 2), (2, 2); CREATE TABLE circle (block int); INSERT INTO circle VALUES (3);
--> ok
BEGIN; UPDATE seats SET block = id * id; INSERT INTO seats VALUES (3, 1); INSERT INTO circle VALUES (9);
--> ok
[b] DO $$ BEGIN UPDATE seats SET buyer = 'Bob' WHERE block < ANY (SELECT block FROM circle); UPDATE seats SET block = 0 WHERE id = 3; END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DO
SELECT * FROM seats;
--> id:int4 | block:int4 | buyer:text
--> 1 | 1 | Bob
--> 2 | 4 | NULL
--> 3 | 0 | NULL

=== a_merge_that_cannot_recheck_takes_no_row_that_came_meanwhile
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
CREATE TABLE seats (id int PRIMARY KEY, block int, buyer text); INSERT INTO seats VALUES (1, 2); CREATE TABLE circle (block int); INSERT INTO circle VALUES (3);
--> ok
BEGIN; UPDATE seats SET block = 1; INSERT INTO seats VALUES (2, 1);
--> ok
[b] MERGE INTO seats USING (SELECT 'Bob' AS name) buyers ON block < ANY (SELECT block FROM circle) WHEN MATCHED THEN UPDATE SET buyer = name;
--> waits
COMMIT;
--> COMMIT
-- S2: under PostgreSQL's READ COMMITTED, a MERGE, a loop, a cursor or a locking query with a `LIMIT` that has waited, and whose matches come from `< ANY` or a `UNION ALL`, also takes rows that were inserted meanwhile.
[b] ...
--> MERGE 1
--[bug]> MERGE 2
