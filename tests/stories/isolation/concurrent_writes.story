=== a_write_that_was_rolled_back_is_not_failed_by_a_change_of_its_table
-- Fixed (S5): Under PostgreSQL's READ COMMITTED, a change of a table fails a transaction with 40001 whose write to that table was rolled back to a savepoint.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[buyer] \connect
[migrator] CREATE TABLE tags (id int PRIMARY KEY);
--> CREATE TABLE
[migrator] INSERT INTO tags VALUES (1);
--> INSERT 0 1
[migrator] CREATE TABLE orders (id int);
--> CREATE TABLE
[buyer] BEGIN;
--> BEGIN
[buyer] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[buyer] SAVEPOINT s;
--> SAVEPOINT
[buyer] INSERT INTO tags VALUES (1);
--> ERROR 23505
[buyer] ROLLBACK TO s;
--> ROLLBACK
[migrator] ALTER TABLE tags ADD colour text;
--> ALTER TABLE
[buyer] COMMIT;
--> COMMIT
[buyer] BEGIN;
--> BEGIN
[buyer] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[buyer] SAVEPOINT s;
--> SAVEPOINT
[buyer] DELETE FROM tags;
--> DELETE 1
[buyer] ROLLBACK TO s;
--> ROLLBACK
[migrator] CREATE INDEX ON tags (colour);
--> CREATE INDEX
[buyer] COMMIT;
--> COMMIT

=== deltas_leave_no_row_for_which_a_check_overflows
-- Fixed (S2): two deltas that each pass `CHECK (sold + held >= 0)` both commit although the sum then overflows, so the row can no longer be updated or restored.
[b] \connect
[a] CREATE TABLE sections (id int PRIMARY KEY, name text, sold smallint, held smallint, CHECK (sold + held >= 0));
--> CREATE TABLE
[a] INSERT INTO sections VALUES (1, 'floor', 0, 15000);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] UPDATE sections SET sold = sold + 10000 WHERE id = 1;
--> UPDATE 1
[b] UPDATE sections SET sold = sold + 10000 WHERE id = 1;
--> UPDATE 1
--[rc-postgresql]> waits
[a] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[b] ...
--> idle
--[rc-postgresql]> ERROR 22003
[a] UPDATE sections SET name = 'stalls' WHERE id = 1;
--> UPDATE 1

=== sold_out_is_not_said_after_a_rewrite_has_restocked
CREATE TABLE tiers (id int PRIMARY KEY, unsold int CHECK (unsold >= 0)); CREATE TABLE wallets (id int); INSERT INTO tiers VALUES (1, 0);
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
BEGIN; SELECT count(*) FROM wallets;
--> BEGIN
--> count:int8
--> 0
[b] ALTER TABLE tiers ALTER unsold TYPE bigint USING 3;
--> ALTER TABLE
UPDATE tiers SET unsold = unsold - 1 WHERE id = 1;
--> UPDATE 1
--[rc-snapshot]> ERROR 40001

=== sold_out_is_not_said_to_an_upsert_after_a_rewrite_has_restocked
CREATE TABLE tiers (id int PRIMARY KEY, unsold int CHECK (unsold >= 0)); CREATE TABLE wallets (id int); INSERT INTO tiers VALUES (1, 0);
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
BEGIN; SELECT count(*) FROM wallets;
--> BEGIN
--> count:int8
--> 0
[b] ALTER TABLE tiers ALTER unsold TYPE bigint USING 3;
--> ALTER TABLE
INSERT INTO tiers VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET unsold = tiers.unsold - 1;
--> INSERT 0 1
--[rc-snapshot]> ERROR 40001

=== sold_out_is_not_said_to_a_handler_after_a_rewrite_has_restocked
CREATE TABLE tiers (id int PRIMARY KEY, unsold int CHECK (unsold >= 0)); CREATE TABLE wallets (id int); INSERT INTO tiers VALUES (1, 0);
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
BEGIN; SELECT count(*) FROM wallets;
--> BEGIN
--> count:int8
--> 0
[b] ALTER TABLE tiers ALTER unsold TYPE bigint USING 3;
--> ALTER TABLE
DO $$ BEGIN UPDATE tiers SET unsold = unsold - 1 WHERE id = 1; EXCEPTION WHEN check_violation THEN RAISE 'sold out'; END $$;
--> DO
--[rc-snapshot]> ERROR 40001
