=== a_function_in_where_sees_what_its_statement_has_changed
-- Fixed (S1): a volatile function in the WHERE of a DELETE or an UPDATE sees none of the statement's changes, so "delete while another copy exists" deletes every copy.
CREATE TABLE fans (id int PRIMARY KEY, email text);
--> CREATE TABLE
INSERT INTO fans VALUES (1, 'a@x'), (2, 'a@x'), (3, 'a@x');
--> INSERT 0 3
CREATE FUNCTION has_twin(own int, address text) RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM fans WHERE email = address AND id <> own)';
--> CREATE FUNCTION
CREATE TABLE waiting (id int PRIMARY KEY, admitted bool DEFAULT false);
--> CREATE TABLE
INSERT INTO waiting SELECT generate_series(1, 10);
--> INSERT 0 10
CREATE FUNCTION has_room() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM waiting WHERE admitted) < 3; END';
--> CREATE FUNCTION
DELETE FROM fans WHERE has_twin(id, email);
--> DELETE 2
UPDATE waiting SET admitted = true WHERE has_room();
--> UPDATE 3

=== a_lateral_call_is_not_made_for_rows_that_not_exists_rejects
-- Fixed (S2): a refund job refunds every order, and not only those that its NOT EXISTS lets through, and it reports only those.
CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE admitted (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE refunds (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO orders SELECT generate_series(1, 50);
--> INSERT 0 50
INSERT INTO admitted SELECT generate_series(2, 50);
--> INSERT 0 49
CREATE FUNCTION refund(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO refunds VALUES ($1) RETURNING 1';
--> CREATE FUNCTION
SELECT o.id FROM orders o, LATERAL refund(o.id) WHERE NOT EXISTS (SELECT FROM admitted a WHERE a.id = o.id);
--> id:int4
--> 1
SELECT count(*) FROM refunds;
--> count:int8
--> 1

=== a_lateral_subquery_runs_for_each_row_that_it_names
-- Fixed (S2): a volatile LATERAL subquery runs only once if its reference to the outer row is in a column that nobody reads, so all rows get the same values.
CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO fans SELECT generate_series(1, 50);
--> INSERT 0 50
SELECT count(DISTINCT token) FROM fans CROSS JOIN LATERAL (SELECT gen_random_uuid() AS token, fans.id) AS own;
--> count:int8
--> 50

=== a_null_test_that_a_constant_decides_calls_nothing
-- Fixed (S2): `(f(), 1) IS NULL` calls a volatile `f`, which PostgreSQL does not, since the constant decides the test.
CREATE SEQUENCE calls;
--> CREATE SEQUENCE
CREATE FUNCTION draw() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('calls'); END $$;
--> CREATE FUNCTION
CREATE TABLE seats AS SELECT n, n % 2 AS side FROM generate_series(1, 5) n;
--> SELECT 5
SELECT setval('calls', 1, false);
--> setval:int8
--> 1
SELECT (draw(), 1) IS NULL FROM seats;
--> ?column?:bool
--> f
--> f
--> f
--> f
--> f
SELECT nextval('calls') - 1;
--> ?column?:int8
--> 0
SELECT setval('calls', 1, false);
--> setval:int8
--> 1
SELECT (1, draw()) IS NULL FROM seats;
--> ?column?:bool
--> f
--> f
--> f
--> f
--> f
SELECT nextval('calls') - 1;
--> ?column?:int8
--> 0

=== a_rows_values_are_computed_in_postgresqls_order
-- Fixed (S2): the values of a written row are computed in another order than PostgreSQL's, so `currval` stores the wrong id.
CREATE TABLE nodes (id serial PRIMARY KEY, parent bigint, name text);
--> CREATE TABLE
CREATE TABLE names AS SELECT 'leaf' AS name;
--> SELECT 1
INSERT INTO nodes (name) VALUES ('root');
--> INSERT 0 1
CREATE TABLE invoices (code text, id bigint);
--> CREATE TABLE
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
SELECT nextval('numbers');
--> nextval:int8
--> 1
CREATE TABLE orders (id bigint, code text);
--> CREATE TABLE
INSERT INTO orders DEFAULT VALUES;
--> INSERT 0 1
INSERT INTO nodes (parent, name) SELECT currval('nodes_id_seq'), name FROM names RETURNING parent;
--> parent:int8
--> 1
INSERT INTO invoices (id, code) SELECT nextval('numbers'), 'I-' || currval('numbers') FROM names RETURNING code = 'I-' || id;
--> ?column?:bool
--> t
UPDATE orders SET code = 'O-' || currval('numbers'), id = nextval('numbers') RETURNING code = 'O-' || id;
--> ?column?:bool
--> t

=== a_subquery_that_sets_several_columns_runs_once_for_a_row
-- Fixed (S2): in `UPDATE … SET (a, b) = (SELECT …)` a correlated volatile subquery runs once for each column, so its writes are doubled and the columns come from different rows.
CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
INSERT INTO wallets VALUES (1, 100);
--> INSERT 0 1
CREATE TABLE orders (id int PRIMARY KEY, wallet int, paid int, left_over int);
--> CREATE TABLE
INSERT INTO orders VALUES (1, 1);
--> INSERT 0 1
CREATE FUNCTION charge(wallet int, OUT paid int, OUT left_over int) LANGUAGE sql
                AS 'UPDATE wallets SET balance = balance - 30 WHERE id = wallet RETURNING 30, balance';
--> CREATE FUNCTION
UPDATE orders SET (paid, left_over) = (SELECT * FROM charge(wallet)) WHERE id = 1;
--> UPDATE 1
SELECT balance FROM wallets;
--> balance:int4
--> 70

=== a_subquerys_random_draw_is_not_made_again_by_a_left_join
-- Fixed (S2): a lottery in a subquery is drawn again for each row that is left-joined to it, so most fans have both won and lost.
\except postgres18: it makes the draw again, so its count varies
CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE tickets (id int PRIMARY KEY, fan int);
--> CREATE TABLE
INSERT INTO fans SELECT generate_series(1, 200);
--> INSERT 0 200
INSERT INTO tickets SELECT n, n % 200 + 1 FROM generate_series(1, 800) n;
--> INSERT 0 800
SELECT count(*) FROM (SELECT t.fan FROM tickets t LEFT JOIN (SELECT id FROM fans WHERE random() < 0.5) winners ON winners.id = t.fan
                GROUP BY t.fan HAVING count(winners.id) NOT IN (0, 4)) mixed;
--> count:int8
--> 0

=== a_volatile_condition_on_computed_rows_is_not_multiplied_by_a_join
-- Fixed (S2): a volatile condition on a computed column of a view, on a grouped subquery or on VALUES runs for each joined row, and not once for each of its own.
CREATE TABLE wallets (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO wallets VALUES (5), (6);
--> INSERT 0 2
CREATE VIEW shown AS SELECT id, id * 2 AS fee FROM wallets;
--> CREATE VIEW
CREATE TABLE tickets AS SELECT n AS id, 5 + n % 2 AS fan FROM generate_series(1, 8) n;
--> SELECT 8
CREATE TABLE calls (fee bigint);
--> CREATE TABLE
CREATE FUNCTION charge(fee bigint) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING true';
--> CREATE FUNCTION
DELETE FROM calls;
--> ok
SELECT count(*) FROM shown w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT count(*) FROM calls;
--> count:int8
--> 2
DELETE FROM calls;
--> ok
SELECT count(*) FROM (SELECT id, count(*) AS fee FROM wallets GROUP BY id) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT count(*) FROM calls;
--> count:int8
--> 2
DELETE FROM calls;
--> ok
SELECT count(*) FROM (VALUES (5, 1), (6, 1)) w (id, fee) JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT count(*) FROM calls;
--> count:int8
--> 2

=== a_volatile_condition_on_one_table_is_not_run_for_each_joined_row
-- Fixed (S2): a condition that calls a volatile function on one table's row runs once for each row of the join, so a wallet is charged four times and not once.
CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
CREATE TABLE tickets (id int PRIMARY KEY, fan int);
--> CREATE TABLE
INSERT INTO wallets VALUES (5, 100);
--> INSERT 0 1
INSERT INTO tickets SELECT n, 5 FROM generate_series(1, 4) n;
--> INSERT 0 4
CREATE FUNCTION charge(fan int) RETURNS bool LANGUAGE sql AS 'UPDATE wallets SET balance = balance - 10 WHERE id = fan RETURNING true';
--> CREATE FUNCTION
SELECT count(*) FROM wallets w JOIN tickets t ON t.fan = w.id WHERE w.id = 5 AND charge(w.id);
--> count:int8
--> 4
SELECT balance FROM wallets;
--> balance:int4
--> 90

=== a_volatile_condition_on_recursive_rows_is_not_multiplied_by_a_join
-- Fixed (S2): a volatile condition on a recursive `UNION ALL`, an `EXCEPT ALL` or a system table runs for each joined row, and not once for each of its own.
CREATE TABLE tickets AS SELECT 11 AS fan FROM generate_series(1, 4);
--> SELECT 4
CREATE TABLE calls (id int);
--> CREATE TABLE
CREATE FUNCTION charge(id int) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING true';
--> CREATE FUNCTION
DELETE FROM calls;
--> ok
SELECT count(*) FROM (WITH RECURSIVE r (n) AS (SELECT 10 UNION ALL SELECT n + 1 FROM r WHERE n < 11) TABLE r) w (id) JOIN tickets t ON t.fan = w.id WHERE charge(w.id);
--> count:int8
--> 4
SELECT count(*) FROM calls WHERE id = 11;
--> count:int8
--> 1
DELETE FROM calls;
--> ok
SELECT count(*) FROM (SELECT 11 EXCEPT ALL SELECT 12) w (id) JOIN tickets t ON t.fan = w.id WHERE charge(w.id);
--> count:int8
--> 4
SELECT count(*) FROM calls WHERE id = 11;
--> count:int8
--> 1
DELETE FROM calls;
--> ok
SELECT count(*) FROM (SELECT oid::int FROM pg_namespace) w (id) JOIN tickets t ON t.fan = w.id WHERE charge(w.id);
--> count:int8
--> 4
SELECT count(*) FROM calls WHERE id = 11;
--> count:int8
--> 1

=== a_volatile_condition_on_returned_or_unnested_rows_is_not_multiplied_by_a_join
-- Fixed (S2): a volatile condition on the rows of a `RETURNING`, of `unnest` in a select list or of a partitioned table without a key runs for each joined row, and not once for each of its own.
CREATE TABLE tickets AS SELECT generate_series(1, 3) AS seat;
--> SELECT 3
CREATE TABLE calls (id int);
--> CREATE TABLE
CREATE TABLE wallets (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO wallets VALUES (1), (2);
--> INSERT 0 2
CREATE TABLE parted (id int) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF parted DEFAULT;
--> CREATE TABLE
INSERT INTO parted TABLE wallets;
--> INSERT 0 2
CREATE FUNCTION charge(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES ($1); RETURN true; END';
--> CREATE FUNCTION
DELETE FROM calls;
--> ok
WITH w AS (UPDATE wallets SET id = id RETURNING id) SELECT count(*) FROM w, tickets WHERE charge(w.id);
--> count:int8
--> 6
SELECT count(*) FROM calls;
--> count:int8
--> 2
DELETE FROM calls;
--> ok
SELECT count(*) FROM (SELECT unnest(ARRAY[id]) AS id FROM wallets) w, tickets WHERE charge(w.id);
--> count:int8
--> 6
SELECT count(*) FROM calls;
--> count:int8
--> 2
DELETE FROM calls;
--> ok
SELECT count(*) FROM parted w, tickets WHERE charge(w.id);
--> count:int8
--> 6
SELECT count(*) FROM calls;
--> count:int8
--> 2

=== a_volatile_join_condition_beside_an_outer_join_or_in_a_merge_is_not_multiplied
-- Fixed (S2): A volatile condition on two tables is still multiplied by a third, under an outer join, in a LEFT JOIN's ON, and in the source of a MERGE.
CREATE TABLE wallets (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE orders (id int PRIMARY KEY, fan int, total int);
--> CREATE TABLE
CREATE TABLE tickets (fan int, paid bool);
--> CREATE TABLE
CREATE TABLE charges (fan int, total int);
--> CREATE TABLE
INSERT INTO wallets VALUES (1), (2);
--> INSERT 0 2
INSERT INTO orders VALUES (1, 1, 10), (2, 2, 10);
--> INSERT 0 2
INSERT INTO tickets SELECT 1 + n % 2 FROM generate_series(1, 8) n;
--> INSERT 0 8
CREATE FUNCTION charge(int, int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO charges VALUES ($1, $2); RETURN true; END';
--> CREATE FUNCTION
DELETE FROM charges;
--> DELETE 0
SELECT count(*) FROM wallets w LEFT JOIN orders o ON o.fan = w.id AND charge(w.id, o.total) JOIN tickets t ON t.fan = o.fan;
--> count:int8
--> 8
SELECT count(*) FROM charges;
--> count:int8
--> 2
DELETE FROM charges;
--> DELETE 2
SELECT count(*) FROM wallets f LEFT JOIN (wallets w JOIN orders o ON o.fan = w.id AND charge(w.id, o.total) JOIN tickets t ON t.fan = w.id) ON f.id = w.id;
--> count:int8
--> 8
SELECT count(*) FROM charges;
--> count:int8
--> 2
DELETE FROM charges;
--> DELETE 2
SELECT count(*) FROM wallets w JOIN orders o ON o.fan = w.id AND charge(w.id, o.total) JOIN tickets t ON t.fan = w.id FULL JOIN wallets f ON f.id = w.id;
--> count:int8
--> 8
SELECT count(*) FROM charges;
--> count:int8
--> 2
DELETE FROM charges;
--> DELETE 2
MERGE INTO tickets t USING (wallets w JOIN orders o ON o.fan = w.id AND charge(w.id, o.total)) ON t.fan = w.id WHEN MATCHED THEN UPDATE SET paid = true;
--> MERGE 8
SELECT count(*) FROM charges;
--> count:int8
--> 2

=== a_volatile_set_returning_call_is_made_for_each_row
-- Fixed (S2): a volatile set-returning call in a select list is made once for the whole query unless it uses a column, so all rows get the same values.
CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO orders SELECT generate_series(1, 50);
--> INSERT 0 50
CREATE TABLE vouchers (order_id int, code uuid);
--> CREATE TABLE
CREATE FUNCTION new_codes(n int) RETURNS SETOF uuid LANGUAGE sql AS 'SELECT gen_random_uuid() FROM generate_series(1, n)';
--> CREATE FUNCTION
INSERT INTO vouchers SELECT id, new_codes(2) FROM orders;
--> INSERT 0 100
SELECT count(DISTINCT code) FROM vouchers;
--> count:int8
--> 100
SELECT count(DISTINCT n) > 1 FROM (SELECT count(*) AS n
                 FROM (SELECT id, generate_series(0, (random() * 9)::int) FROM orders) AS lines GROUP BY id) AS sizes;
--> ?column?:bool
--> t

=== a_volatile_subquery_over_a_with_query_runs_once
-- Fixed (S2): an uncorrelated subquery with random(), nextval or a volatile function runs again for every outer row if it reads a WITH query.
CREATE TABLE fans (id int PRIMARY KEY, banned bool DEFAULT false, prizes int[] DEFAULT '{}', batch bigint);
--> CREATE TABLE
INSERT INTO fans SELECT generate_series(1, 100);
--> INSERT 0 100
CREATE SEQUENCE batches;
--> CREATE SEQUENCE
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 0 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 1 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 2 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 3 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 4 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 5 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 6 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 7 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 8 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 9 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 10 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || 11 WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3);
--> UPDATE 3
WITH settings AS (SELECT 1000 AS base) UPDATE fans SET batch = (SELECT base + nextval('batches') FROM settings);
--> UPDATE 100
SELECT count(DISTINCT batch) FROM fans;
--> count:int8
--> 1

=== a_with_query_in_a_lateral_subquery_belongs_to_its_own_row
-- Fixed (S2): beside a left join, a LATERAL subquery that sums up its own WITH query gives every row the figures of one other row.
CREATE TABLE cities (id int PRIMARY KEY, name text);
--> CREATE TABLE
CREATE TABLE fans (id int PRIMARY KEY, city int, account int);
--> CREATE TABLE
CREATE TABLE orders (id int PRIMARY KEY, account int, total int);
--> CREATE TABLE
INSERT INTO cities VALUES (1, 'Oslo');
--> INSERT 0 1
INSERT INTO fans VALUES (1, 1, 11), (2, 1, 12), (3, 1, 13);
--> INSERT 0 3
INSERT INTO orders VALUES (1, 11, 10), (2, 12, 200), (3, 12, 300), (4, 13, 4000);
--> INSERT 0 4
SELECT f.id, s.* FROM fans f LEFT JOIN cities c ON c.id = f.city
            CROSS JOIN LATERAL (WITH own AS (SELECT * FROM orders WHERE account = f.account) SELECT (SELECT sum(total) FROM own), (SELECT count(*) FROM own)) s
            WHERE f.id IN (1, 2, 3) ORDER BY f.id;
--> id:int4 | sum:int8 | count:int8
--> 1 | 10 | 1
--> 2 | 500 | 2
--> 3 | 4000 | 1
SELECT f.id, s.* FROM fans f LEFT JOIN cities c ON c.id = f.city
            CROSS JOIN LATERAL (WITH own AS (SELECT * FROM orders WHERE account = f.account) SELECT (SELECT sum(total) FROM own)) s
            WHERE f.id IN (1, 2, 3) ORDER BY f.id;
--> id:int4 | sum:int8
--> 1 | 10
--> 2 | 500
--> 3 | 4000

=== a_with_query_within_a_subquery_runs_once
-- Fixed (S2): a WITH query that names no outer column is computed again for each outer row if it stands within a correlated or lateral subquery.
CREATE TABLE orders (id int PRIMARY KEY, batch bigint);
--> CREATE TABLE
INSERT INTO orders SELECT generate_series(1, 5);
--> INSERT 0 5
CREATE SEQUENCE batches;
--> CREATE SEQUENCE
UPDATE orders SET batch = (WITH new AS (SELECT nextval('batches') AS n) SELECT n FROM new WHERE orders.id > 0);
--> UPDATE 5
SELECT count(DISTINCT batch) FROM orders;
--> count:int8
--> 1

=== a_write_through_a_view_tests_a_volatile_condition_once_for_a_row
-- Fixed (S2): An UPDATE … FROM or a DELETE … USING whose target is a plain view runs a volatile condition on the target for each joined row, and so charges a wallet three times.
CREATE TABLE wallets (id int PRIMARY KEY, n int);
--> CREATE TABLE
CREATE VIEW purses AS SELECT * FROM wallets;
--> CREATE VIEW
INSERT INTO wallets VALUES (5, 0);
--> INSERT 0 1
CREATE TABLE tickets (wallet int);
--> CREATE TABLE
INSERT INTO tickets VALUES (5), (5), (5);
--> INSERT 0 3
CREATE TABLE charges (wallet int);
--> CREATE TABLE
CREATE FUNCTION charge(w int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN INSERT INTO charges VALUES (w); RETURN true; END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
UPDATE wallets w SET n = 1 FROM tickets t WHERE t.wallet = w.id AND w.id = 5 AND charge(w.id);
--> UPDATE 1
SELECT count(*) FROM charges;
--> count:int8
--> 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DELETE FROM wallets w USING tickets t WHERE t.wallet = w.id AND w.id = 5 AND charge(w.id);
--> DELETE 1
SELECT count(*) FROM charges;
--> count:int8
--> 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE purses w SET n = 1 FROM tickets t WHERE t.wallet = w.id AND w.id = 5 AND charge(w.id);
--> UPDATE 1
SELECT count(*) FROM charges;
--> count:int8
--> 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DELETE FROM purses w USING tickets t WHERE t.wallet = w.id AND w.id = 5 AND charge(w.id);
--> DELETE 1
SELECT count(*) FROM charges;
--> count:int8
--> 1
ROLLBACK;
--> ROLLBACK

=== one_volatile_call_serves_a_lists_constants
-- Fixed (S2): A volatile call before `IN` was made for each constant of a list that also has a column. PostgreSQL makes one for all of them.
CREATE SEQUENCE draws;
--> CREATE SEQUENCE
CREATE TABLE fans AS SELECT 50 AS lucky;
--> SELECT 1
SELECT nextval('draws') IN (7, 2, lucky) FROM fans;
--> ?column?:bool
--> f
SELECT currval('draws');
--> currval:int8
--> 2
SELECT nextval('draws') NOT IN (7, 3, lucky) FROM fans;
--> ?column?:bool
--> f

=== reordering_a_join_does_not_move_a_volatile_lateral_subquery
-- Fixed (S2): the order of joins decides how often a volatile LATERAL subquery runs, so a debit and its credit are stored under different ids.
CREATE TABLE orders (id int PRIMARY KEY, event int, total int);
--> CREATE TABLE
CREATE TABLE events (id int, is_cancelled bool);
--> CREATE TABLE
CREATE TABLE entries (transfer uuid, amount int);
--> CREATE TABLE
CREATE TABLE refunds (id int);
--> CREATE TABLE
INSERT INTO orders SELECT n, n % 10, n FROM generate_series(1, 200) n;
--> INSERT 0 200
INSERT INTO events SELECT n, n = 3 FROM generate_series(0, 9) n;
--> INSERT 0 10
CREATE FUNCTION refund(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO refunds VALUES ($1) RETURNING 1';
--> CREATE FUNCTION
ANALYZE;
--> ANALYZE
INSERT INTO entries SELECT transfer, amount * sign
            FROM (SELECT t.* FROM orders o, LATERAL (SELECT gen_random_uuid() AS transfer, o.total AS amount) t ) t, (VALUES (1), (-1)) sides (sign);
--> INSERT 0 400
SELECT * FROM (SELECT o.id FROM orders o JOIN events e ON e.id = o.event WHERE e.is_cancelled AND o.id = 1 ) due,
            LATERAL (SELECT refund(due.id)) done;
--> id:int4 | refund:int4
SELECT count(*) FROM (SELECT FROM entries GROUP BY transfer HAVING sum(amount) <> 0) odd;
--> count:int8
--> 0
SELECT count(*) FROM refunds;
--> count:int8
--> 0

=== two_calls_of_a_volatile_function_give_two_values
-- Fixed (S2): two output columns that call the same volatile function get one value between them, under DISTINCT or GROUP BY, or if it returns a set.
CREATE TABLE fans (email text);
--> CREATE TABLE
INSERT INTO fans SELECT 'fan' || generate_series(1, 20);
--> INSERT 0 20
CREATE TABLE invitations (id uuid, secret uuid, email text);
--> CREATE TABLE
CREATE FUNCTION codes() RETURNS SETOF uuid LANGUAGE sql AS 'SELECT gen_random_uuid()';
--> CREATE FUNCTION
DELETE FROM invitations;
--> DELETE 0
INSERT INTO invitations SELECT DISTINCT gen_random_uuid() AS id, gen_random_uuid() AS secret, email FROM fans;
--> INSERT 0 20
SELECT count(*) FROM invitations WHERE id = secret;
--> count:int8
--> 0
DELETE FROM invitations;
--> DELETE 20
INSERT INTO invitations SELECT gen_random_uuid() AS id, gen_random_uuid() AS secret, email FROM fans GROUP BY 1, 2, 3;
--> INSERT 0 20
SELECT count(*) FROM invitations WHERE id = secret;
--> count:int8
--> 0
DELETE FROM invitations;
--> DELETE 20
INSERT INTO invitations SELECT codes(), codes(), 'x';
--> INSERT 0 1
SELECT count(*) FROM invitations WHERE id = secret;
--> count:int8
--> 0

=== volatile_calls_through_views_and_repeated_readers_are_not_multiplied
-- Fixed (S2): a volatile condition on a view's column runs for each joined row, and a volatile WITH query in a correlated subquery runs past its LIMIT.
CREATE TABLE wallets (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO wallets VALUES (5);
--> INSERT 0 1
CREATE VIEW shown AS TABLE wallets;
--> CREATE VIEW
CREATE TABLE tickets AS SELECT n AS id, 5 AS fan FROM generate_series(1, 4) n;
--> SELECT 4
CREATE TABLE calls (id int);
--> CREATE TABLE
CREATE FUNCTION note(id int) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING true';
--> CREATE FUNCTION
DELETE FROM calls;
--> ok
SELECT count(*) FROM shown w JOIN tickets t ON t.fan = w.id WHERE w.id = 5 AND note(w.id);
--> count:int8
--> 4
SELECT count(*) FROM calls;
--> count:int8
--> 1
DELETE FROM calls;
--> ok
SELECT (WITH done AS (SELECT note(w.id) FROM tickets) SELECT * FROM done LIMIT 1) FROM wallets w;
--> note:bool
--> t
SELECT count(*) FROM calls;
--> count:int8
--> 1

=== windows_that_are_written_alike_share_a_volatile_offset
-- Fixed (S2): two windows that are written out alike each compute their frame's volatile offset, so they have different frames. PostgreSQL takes them for one window.
CREATE SEQUENCE offsets;
--> CREATE SEQUENCE
SELECT setval('offsets', 1, false);
--> setval:int8
--> 1
SELECT sum(n) OVER (w ROWS nextval('offsets') PRECEDING), count(*) OVER (w ROWS nextval('offsets') PRECEDING) FROM generate_series(1, 3) n WINDOW w AS (ORDER BY n);
--> sum:int8 | count:int8
--> 1 | 1
--> 3 | 2
--> 5 | 2
SELECT setval('offsets', 1, false);
--> setval:int8
--> 1
SELECT sum(n) OVER (ORDER BY n ROWS nextval('offsets') PRECEDING), count(*) OVER (ORDER BY n ROWS nextval('offsets') PRECEDING) FROM generate_series(1, 3) n WINDOW w AS (ORDER BY n);
--> sum:int8 | count:int8
--> 1 | 1
--> 3 | 2
--> 5 | 2
