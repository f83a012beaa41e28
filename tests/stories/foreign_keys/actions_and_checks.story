=== a_cascade_fires_the_triggers_of_a_generated_column
-- Fixed (S2): ON UPDATE CASCADE fires no `UPDATE OF` trigger of a generated column that follows from the key, although that column changes.
CREATE TABLE shows (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE audit (level text);
--> CREATE TABLE
CREATE TABLE tickets (show int REFERENCES shows ON UPDATE CASCADE, code int GENERATED ALWAYS AS (show * 2) STORED);
--> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (TG_LEVEL); RETURN NULL; END';
--> CREATE FUNCTION
CREATE TRIGGER of_ROW AFTER UPDATE OF code ON tickets FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER of_STATEMENT AFTER UPDATE OF code ON tickets FOR EACH STATEMENT EXECUTE FUNCTION note();
--> CREATE TRIGGER
INSERT INTO shows VALUES (1);
--> INSERT 0 1
INSERT INTO tickets VALUES (1);
--> INSERT 0 1
UPDATE shows SET id = 2;
--> UPDATE 1
TABLE audit ORDER BY 1;
--> level:text
--> ROW
--> STATEMENT

=== a_second_update_of_an_orphan_meets_its_foreign_key
-- Fixed (S5): a transaction that updates an old orphan twice under a NOT VALID foreign key commits, where PostgreSQL fails with 23503. No new orphan is made.
CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE orders (id int PRIMARY KEY, fan int, n int);
--> CREATE TABLE
INSERT INTO orders VALUES (1, 9, 0);
--> INSERT 0 1
ALTER TABLE orders ADD FOREIGN KEY (fan) REFERENCES fans NOT VALID;
--> ALTER TABLE
BEGIN;
--> BEGIN
UPDATE orders SET n = 1;
--> UPDATE 1
UPDATE orders SET n = 2;
--> ERROR 23503

=== deleting_a_parent_leaves_other_index_entries_alone
-- Fixed (S1): deleting a parent whose referenced UNIQUE column is NULL removes another row's entry from that index, which then gives wrong answers for good.
CREATE TABLE categories (path text PRIMARY KEY, code int UNIQUE);
--> CREATE TABLE
CREATE TABLE items (code int REFERENCES categories (code));
--> CREATE TABLE
INSERT INTO categories VALUES ('', NULL), ('drafts', NULL);
--> INSERT 0 2
DELETE FROM categories WHERE path = 'drafts';
--> DELETE 1
SELECT path FROM categories WHERE code IS NULL;
--> path:text
-->
SELECT path FROM categories ORDER BY code LIMIT 5;
--> path:text
-->

=== a_cascade_for_an_earlier_row_comes_before_a_restriction
-- Fixed (S5): a DELETE of several rows fails for a child that RESTRICT protects, although the cascade for an earlier row removes that child.
CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO fans VALUES (1), (2), (3);
--> INSERT 0 3
CREATE TABLE gifts (taker int REFERENCES fans ON DELETE RESTRICT, giver int REFERENCES fans ON DELETE CASCADE);
--> CREATE TABLE
TRUNCATE gifts;
--> TRUNCATE TABLE
INSERT INTO gifts VALUES (1, 2);
--> INSERT 0 1
DELETE FROM fans WHERE id < 3;
--> ERROR 23503
--[postgres18]> ERROR 23001
TRUNCATE gifts;
--> TRUNCATE TABLE
INSERT INTO gifts VALUES (2, 2);
--> INSERT 0 1
DELETE FROM fans WHERE id < 3;
--> ERROR 23503
--[postgres18]> ERROR 23001
TRUNCATE gifts;
--> TRUNCATE TABLE
INSERT INTO gifts VALUES (2, 1), (2, 3);
--> INSERT 0 2
DELETE FROM fans WHERE id < 3;
--> ERROR 23503
--[postgres18]> ERROR 23001
TRUNCATE gifts;
--> TRUNCATE TABLE
INSERT INTO gifts VALUES (2, 1), (3, 3);
--> INSERT 0 2
DELETE FROM fans WHERE id < 3;
--> DELETE 2
TABLE gifts;
--> taker:int4 | giver:int4
--> 3 | 3

=== a_key_that_is_broken_in_the_middle_fails_a_cascade
-- Fixed (S5): a cascade succeeds if a key is broken only in the middle of it, where PostgreSQL's fails with 23503. No orphan is left.
CREATE TABLE halls (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE blocks (id int PRIMARY KEY, hall int REFERENCES halls ON DELETE CASCADE);
--> CREATE TABLE
CREATE TABLE seats (hall int REFERENCES halls, block int REFERENCES blocks ON DELETE CASCADE);
--> CREATE TABLE
INSERT INTO halls VALUES (1); INSERT INTO blocks VALUES (1, 1); INSERT INTO seats VALUES (1, 1);
--> INSERT 0 1
--> INSERT 0 1
--> INSERT 0 1
DELETE FROM halls;
--> ERROR 23503
SELECT count(*) FROM seats WHERE hall NOT IN (TABLE halls);
--> count:int8
--> 0

=== a_trigger_and_a_cascade_take_turns_row_by_row
-- Fixed (S2): an AFTER trigger whose name sorts before RI_… fires for all of a statement's rows before any cascade, so it sees children that PostgreSQL has removed by then.
CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE);
--> CREATE TABLE
CREATE TABLE seen (lines bigint);
--> CREATE TABLE
INSERT INTO orders VALUES (1), (2);
--> INSERT 0 2
INSERT INTO lines VALUES (1), (2);
--> INSERT 0 2
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen SELECT count(*) FROM lines; RETURN NULL; END';
--> CREATE FUNCTION
CREATE TRIGGER "Look" AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION look();
--> CREATE TRIGGER
DELETE FROM orders;
--> DELETE 2
TABLE seen ORDER BY 1;
--> lines:int8
--> 1
--> 2

=== a_trigger_named_before_ri_fires_before_a_cascade
-- Fixed (S2): an AFTER trigger whose name sorts before "RI_ConstraintTrigger" fires after the actions of foreign keys, so one that archives the children finds none.
CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE lines (order_id int REFERENCES orders ON DELETE CASCADE, amount int);
--> CREATE TABLE
CREATE TABLE archive (amount int);
--> CREATE TABLE
INSERT INTO orders VALUES (1);
--> INSERT 0 1
INSERT INTO lines VALUES (1, 10), (1, 20);
--> INSERT 0 2
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO archive SELECT amount FROM lines WHERE order_id = OLD.id; RETURN NULL; END';
--> CREATE FUNCTION
CREATE TRIGGER "ArchiveLines" AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION keep();
--> CREATE TRIGGER
DELETE FROM orders;
--> DELETE 1
SELECT count(*) FROM archive;
--> count:int8
--> 2

=== new_rows_that_refer_to_each_other_are_not_renumbered_together
-- Fixed (S5): one statement changes the keys of rows that refer to each other, and that its transaction has inserted. PostgreSQL may fail with 23503. Here the key's action is taken, and no orphan is left.
BEGIN; CREATE TABLE staff (id int PRIMARY KEY, deputy int REFERENCES staff ON UPDATE CASCADE);
--> BEGIN
--> CREATE TABLE
INSERT INTO staff VALUES (1, 2), (2, 1);
--> INSERT 0 2
UPDATE staff SET id = -id;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE TABLE staff (id int PRIMARY KEY, deputy int REFERENCES staff ON UPDATE SET NULL);
--> BEGIN
--> CREATE TABLE
INSERT INTO staff VALUES (1, 2), (2, 1);
--> INSERT 0 2
UPDATE staff SET id = -id;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK

=== parents_that_hold_each_other_are_not_deleted_together
-- Fixed (S5): one statement deletes two parents, each of which has a child that only the other's cascade removes. PostgreSQL fails with 23503, whichever comes first. No orphan is left.
CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE gifts (giver int REFERENCES fans ON DELETE CASCADE, taker int REFERENCES fans);
--> CREATE TABLE
INSERT INTO fans VALUES (1), (2);
--> INSERT 0 2
INSERT INTO gifts VALUES (1, 2), (2, 1);
--> INSERT 0 2
DELETE FROM fans;
--> ERROR 23503

=== rows_that_pass_their_keys_in_some_order_are_changed_together
-- Fixed (S5): rows that hold each other in a circle are deleted or renumbered together, where PostgreSQL fails with 23503. Rows that it accepts in some order must pass.
CREATE TABLE staff (id int PRIMARY KEY, deputy int REFERENCES staff ON UPDATE CASCADE, since timestamp);
--> CREATE TABLE
INSERT INTO staff VALUES (1, 2), (2, 1);
--> INSERT 0 2
SET timezone = 'UTC';
--> SET
BEGIN;
--> BEGIN
CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (3), (2), (1); CREATE TABLE gifts (giver int REFERENCES fans ON DELETE CASCADE, taker int REFERENCES fans ); INSERT INTO gifts VALUES (3, 2), (2, 1), (1, 3); DELETE FROM fans;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (3), (2), (1); CREATE TABLE gifts (giver int REFERENCES fans ON DELETE CASCADE, taker int REFERENCES fans ON DELETE RESTRICT); INSERT INTO gifts VALUES (1, 2), (2, 1); DELETE FROM fans;
--> ERROR 23503
--[postgres18]> ERROR 23001
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (3), (2), (1); CREATE TABLE gifts (giver int REFERENCES fans ON DELETE CASCADE, taker int REFERENCES fans ); INSERT INTO gifts VALUES (3, 2), (2, 1), (1, 1); DELETE FROM fans;
--> CREATE TABLE
--> INSERT 0 3
--> CREATE TABLE
--> INSERT 0 3
--> DELETE 3
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (3), (2), (1); CREATE TABLE gifts (giver int REFERENCES fans ON DELETE CASCADE, taker int REFERENCES fans INITIALLY DEFERRED); INSERT INTO gifts VALUES (1, 2), (2, 1); DELETE FROM fans;
--> CREATE TABLE
--> INSERT 0 3
--> CREATE TABLE
--> INSERT 0 2
--> DELETE 3
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (3), (2), (1); CREATE TABLE gifts (giver int REFERENCES fans ON DELETE CASCADE, taker int REFERENCES fans ON DELETE SET NULL); INSERT INTO gifts VALUES (1, 2), (2, 1); DELETE FROM fans;
--> CREATE TABLE
--> INSERT 0 3
--> CREATE TABLE
--> INSERT 0 2
--> DELETE 3
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE staff SET id = -id;
--> UPDATE 2
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE staff SET since = now(); UPDATE staff SET id = -id;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE staff SET since = now(); UPDATE staff SET id = -id, deputy = -deputy;
--> UPDATE 2
--> UPDATE 2
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE staff SET since = now() WHERE id = 1; UPDATE staff SET id = -id;
--> UPDATE 1
--> UPDATE 2
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT FROM staff FOR UPDATE; UPDATE staff SET id = -id;
-->
-->
-->
--> UPDATE 2
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SAVEPOINT s; UPDATE staff SET since = now(); ROLLBACK TO s; UPDATE staff SET id = -id;
--> SAVEPOINT
--> UPDATE 2
--> ROLLBACK
--> UPDATE 2
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
ALTER TABLE staff ALTER since TYPE timestamptz; UPDATE staff SET id = -id;
--> ALTER TABLE
--> UPDATE 2
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO staff VALUES (9, 9), (8, 9), (7, 8); UPDATE staff SET id = -id;
--> INSERT 0 3
--> UPDATE 5
ROLLBACK;
--> ROLLBACK

=== a_new_tables_foreign_key_to_itself_refers_to_itself
-- Fixed (S1): A tenant's table that refers to itself is bound to the table of that name in `public`, whose deletes then cascade into it.
[tenant] \connect
[shared] CREATE TABLE comments (id int PRIMARY KEY, parent int REFERENCES comments ON DELETE CASCADE);
--> CREATE TABLE
[shared] INSERT INTO comments VALUES (1, NULL), (2, NULL), (9, NULL);
--> INSERT 0 3
[shared] CREATE SCHEMA tenant;
--> CREATE SCHEMA
[tenant] SET search_path = tenant, public;
--> SET
[tenant] CREATE TABLE comments (id int PRIMARY KEY, parent int REFERENCES comments ON DELETE CASCADE);
--> CREATE TABLE
[tenant] INSERT INTO comments VALUES (1, NULL), (2, NULL), (3, 1), (4, 2);
--> INSERT 0 4
[tenant] INSERT INTO comments VALUES (5, 9);
--> ERROR 23503
[shared] DELETE FROM comments WHERE id = 1;
--> DELETE 1
[tenant] DELETE FROM comments WHERE id = 2;
--> DELETE 1
[tenant] SELECT count(*) FROM comments WHERE id = 3;
--> count:int8
--> 1
[tenant] SELECT count(*) FROM comments WHERE id = 4;
--> count:int8
--> 0
