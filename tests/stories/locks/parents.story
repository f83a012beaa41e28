=== a_child_that_holds_its_parents_row_commits_before_a_waiting_for_update
CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders); INSERT INTO orders VALUES (1);
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
BEGIN; UPDATE orders SET note = 'first' WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] DO $$ BEGIN INSERT INTO lines VALUES (1, 1); UPDATE orders SET note = 'second' WHERE id = 1; END $$;
--> waits
[c] BEGIN; SELECT note FROM orders WHERE id = 1 FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DO
[c] ...
--> BEGIN
--> note:text
--> second
[c] SELECT count(*) FROM lines;
--> count:int8
--> 1
[c] COMMIT;
--> COMMIT

=== a_change_of_a_unique_key_does_not_hold_the_row_while_it_waits_for_a_child
-- Fixed (S5): at PostgreSQL's READ COMMITTED it did, so a child that then updated its parent was in a deadlock.
CREATE TABLE fans (id int PRIMARY KEY, email text UNIQUE, note text, orders int DEFAULT 0); CREATE TABLE orders (id int PRIMARY KEY, fan int REFERENCES fans);
--> CREATE TABLE
--> CREATE TABLE
INSERT INTO fans VALUES (1, 'old');
--> INSERT 0 1
BEGIN; INSERT INTO orders VALUES (1, 1);
--> BEGIN
--> INSERT 0 1
[b] BEGIN; UPDATE fans SET email = 'new' WHERE id = 1;
--> waits
UPDATE fans SET orders = orders + 1 WHERE id = 1;
--> UPDATE 1
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> UPDATE 1
[b] SELECT count(*) FROM orders;
--> count:int8
--> 1
[b] COMMIT;
--> COMMIT
BEGIN; INSERT INTO orders VALUES (2, 1);
--> BEGIN
--> INSERT 0 1
[b] BEGIN; UPDATE fans SET email = 'newer' WHERE email = 'new' RETURNING note;
--> waits
UPDATE fans SET note = 'regular' WHERE id = 1;
--> UPDATE 1
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> note:text
--> regular
[b] COMMIT;
--> COMMIT
SELECT * FROM fans;
--> id:int4 | email:text | note:text | orders:int4
--> 1 | newer | regular | 1
BEGIN; INSERT INTO orders VALUES (3, 1);
--> BEGIN
--> INSERT 0 1
[b] MERGE INTO fans USING (VALUES (1)) v (id) ON fans.id = v.id WHEN MATCHED THEN UPDATE SET email = 'merged';
--> waits
UPDATE fans SET orders = orders + 1 WHERE id = 1;
--> UPDATE 1
COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
BEGIN; INSERT INTO orders VALUES (4, 1);
--> BEGIN
--> INSERT 0 1
[b] INSERT INTO fans VALUES (1, 'upserted') ON CONFLICT (id) DO UPDATE SET email = excluded.email;
--> waits
UPDATE fans SET orders = orders + 1 WHERE id = 1;
--> UPDATE 1
COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 1
BEGIN; INSERT INTO orders VALUES (5, 1);
--> BEGIN
--> INSERT 0 1
[b] UPDATE fans SET email = md5(random()::text) WHERE id = 1;
--> waits
UPDATE fans SET orders = orders + 1 WHERE id = 1;
--> UPDATE 1
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
-- An update that assigns the key its own value waits for no child.
BEGIN; INSERT INTO orders VALUES (6, 1);
--> BEGIN
--> INSERT 0 1
[b] UPDATE fans SET id = 1, email = email || '', note = 'saved' WHERE id = 1;
--> UPDATE 1
COMMIT;
--> COMMIT

=== for_update_waits_for_a_copy_of_children
\except rc-snapshot: there a COPY may take its parent's lock only at its commit
CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE); INSERT INTO orders VALUES (1, 7);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders, code int REFERENCES orders (code));
--> CREATE TABLE
BEGIN;
--> BEGIN
COPY lines (id, order_id) FROM STDIN;
<-- "1\t1\n"
--> COPY 1
[b] BEGIN; SELECT id FROM orders WHERE id = 1 FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> id:int4
--> 1
[b] SELECT count(*) FROM lines; COMMIT;
--> count:int8
--> 1
--> COMMIT
BEGIN;
--> BEGIN
COPY lines (id, code) FROM STDIN;
<-- "2\t7\n"
--> COPY 1
[b] BEGIN; SELECT id FROM orders WHERE id = 1 FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> id:int4
--> 1
[b] SELECT count(*) FROM lines;
--> count:int8
--> 2
SET lock_timeout = '300ms';
--> SET
COPY lines (id, order_id) FROM STDIN;
<-- "3\t1\n"
--> ERROR 55P03
[b] COMMIT;
--> COMMIT

=== a_large_copy_of_children_waits_for_for_update
\except rc-snapshot: there a staged load fails the other transaction, if that has read its table
CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2);
--> CREATE TABLE
--> INSERT 0 2
CREATE TABLE lines (id serial PRIMARY KEY, order_id int REFERENCES orders, note text DEFAULT repeat('x', 20000));
--> CREATE TABLE
[b] BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE;
--> ok
SET lock_timeout = '300ms';
--> SET
COPY lines (order_id) FROM STDIN;
<-- "2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n2\n1\n"
--> ERROR 55P03

=== a_trigger_that_keeps_a_deleted_row_counts_every_child
CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE); CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders); CREATE TABLE closed (lines bigint); INSERT INTO orders VALUES (1);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO closed SELECT count(*) FROM lines WHERE order_id = OLD.id; RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE TRIGGER count_lines BEFORE UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION count_lines();
--> CREATE TRIGGER
BEGIN; INSERT INTO lines VALUES (1, 1);
--> BEGIN
--> INSERT 0 1
[b] BEGIN; DELETE FROM orders WHERE id = 1;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> DELETE 0
[c] INSERT INTO lines VALUES (2, 1);
--> waits
[b] COMMIT;
--> COMMIT
[c] ...
--> INSERT 0 1
SELECT lines FROM closed;
--> lines:int8
--> 1

=== a_trigger_of_an_update_that_names_a_key_counts_every_child
CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE); CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders); CREATE TABLE closed (lines bigint); INSERT INTO orders VALUES (1);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO closed SELECT count(*) FROM lines WHERE order_id = OLD.id; RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE TRIGGER count_lines BEFORE UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION count_lines();
--> CREATE TRIGGER
BEGIN; INSERT INTO lines VALUES (1, 1);
--> BEGIN
--> INSERT 0 1
[b] BEGIN; UPDATE orders SET code = code WHERE id = 1;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> UPDATE 1
[c] INSERT INTO lines VALUES (2, 1);
--> waits
[b] COMMIT;
--> COMMIT
[c] ...
--> INSERT 0 1
SELECT lines FROM closed;
--> lines:int8
--> 1

=== a_trigger_of_a_merge_into_partitions_counts_every_child
CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE all_orders PARTITION OF orders DEFAULT; CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders); CREATE TABLE closed (lines bigint); INSERT INTO orders VALUES (1);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO closed SELECT count(*) FROM lines WHERE order_id = OLD.id; RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE TRIGGER count_lines BEFORE UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION count_lines();
--> CREATE TRIGGER
BEGIN; INSERT INTO lines VALUES (1, 1);
--> BEGIN
--> INSERT 0 1
[b] BEGIN; MERGE INTO orders USING (VALUES (1)) v (n) ON id = n WHEN MATCHED THEN DELETE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> MERGE 0
[c] INSERT INTO lines VALUES (2, 1);
--> waits
[b] COMMIT;
--> COMMIT
[c] ...
--> INSERT 0 1
SELECT lines FROM closed;
--> lines:int8
--> 1
