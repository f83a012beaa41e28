=== a_domains_check_ignores_its_columns_collation
-- Fixed (S2): a domain's check goes by the wrong collation, so casts and columns admit values that the domain forbids, and refuse some that it allows.
CREATE DOMAIN lowercase AS text CHECK (VALUE = lower(VALUE));
--> CREATE DOMAIN
CREATE DOMAIN word AS text CHECK (VALUE ~ '^[[:alpha:]]+$');
--> CREATE DOMAIN
CREATE TABLE fans (handle lowercase COLLATE "C", name word COLLATE "C");
--> CREATE TABLE
INSERT INTO fans (handle) VALUES ('Émile');
--> ERROR 23514
INSERT INTO fans (name) VALUES ('Zoë');
--> INSERT 0 1
CREATE DOMAIN plain_word AS text COLLATE "C" CHECK (VALUE ~ '^[[:alpha:]]+$');
--> CREATE DOMAIN
SELECT 'Zoë'::plain_word::text;
--> text:text
--> Zoë

=== a_parameter_that_is_cast_to_a_domain_is_not_cut_short
-- Fixed (S2): a bound parameter that is cast to a domain over `varchar(n)` is silently cut to n characters and stored, where PostgreSQL fails with 22001.
CREATE DOMAIN code AS varchar(4);
--> CREATE DOMAIN
CREATE TABLE vouchers (code code, amount int);
--> CREATE TABLE
INSERT INTO vouchers VALUES ('GOLD', 100);
--> INSERT 0 1
INSERT INTO vouchers VALUES ($1) RETURNING code;
<-- $1 "GOLDFISH"
--> ERROR 22001
SELECT amount FROM vouchers WHERE code = $1::code;
<-- $1 "GOLDFISH"
--> ERROR 22001
INSERT INTO vouchers VALUES ($1::code) RETURNING code;
<-- $1 "GOLDFISH"
--> ERROR 22001

=== a_prepared_parameter_of_a_domain_is_not_cut_short
-- Fixed (S2): After an unrelated CREATE TABLE, a prepared `$1::code` stores 'GOLDFISH' as 'GOLD' again, where PostgreSQL fails with 22001.
CREATE DOMAIN code AS varchar(4);
--> CREATE DOMAIN
CREATE TABLE vouchers (name code);
--> CREATE TABLE
PREPARE issue AS INSERT INTO vouchers VALUES ($1::code);
--> PREPARE
EXECUTE issue('GOLDFISH');
--> ERROR 22001
CREATE TABLE unrelated (id int);
--> CREATE TABLE
EXECUTE issue('GOLDFISH');
--> ERROR 22001
TABLE vouchers;
--> name:varchar

=== branches_of_one_domain_are_not_grouped_by_its_base_type
-- Fixed (S5): `ARRAY[d]` and `coalesce(d, d)` are run under `GROUP BY d::text`, where `d` has a domain. PostgreSQL rejects them, so such a view does not restore there.
CREATE DOMAIN label AS text;
--> CREATE DOMAIN
CREATE TABLE t (d label);
--> CREATE TABLE
INSERT INTO t VALUES ('a');
--> INSERT 0 1
SELECT ARRAY[d] FROM t GROUP BY d::text;
--> ERROR 42803
SELECT coalesce(d, 'b'::label) FROM t GROUP BY d::text;
--> ERROR 42803
SELECT coalesce(d, 'b') FROM t GROUP BY d::text;
--> coalesce:text
--> a
SELECT CASE WHEN true THEN d END FROM t GROUP BY d::text;
--> case:text
--> a

=== domains_are_checked_wherever_postgresql_checks_them
-- Fixed (S2): a domain's check is skipped in %TYPE and %ROWTYPE variables, and in a table's row that is read from text or JSON. Tables made from queries get or lose a domain wrongly.
CREATE DOMAIN positive AS int CHECK (value > 0);
--> CREATE DOMAIN
CREATE TABLE orders (total positive); INSERT INTO orders VALUES (1);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE plain (total int); INSERT INTO plain VALUES (1);
--> CREATE TABLE
--> INSERT 0 1
DO 'DECLARE v orders.total%TYPE; BEGIN v := -1; END';
--> ERROR 23514
DO 'DECLARE v orders%ROWTYPE; BEGIN v.total := -1; END';
--> ERROR 23514
SELECT ('(-1)'::orders).total;
--> ERROR 23514
SELECT total FROM jsonb_populate_record(NULL::orders, '{"total": -1}');
--> ERROR 23514
SELECT total FROM json_populate_recordset(NULL::orders, '[{"total": -1}]');
--> ERROR 23514
CREATE TABLE w AS SELECT first_value(total) OVER () FROM orders; INSERT INTO w VALUES (-1);
--> ERROR 23514
CREATE TABLE u AS SELECT total FROM orders JOIN plain USING (total); INSERT INTO u VALUES (-1);
--> SELECT 1
--> INSERT 0 1

=== a_domains_old_value_reaches_partitions_and_declarations
-- Fixed (S5): A value that is older than its domain's check still gets 23514 if it is copied to a partitioned table, starts a variable, or is passed by `USING`.
CREATE DOMAIN small AS int;
--> CREATE DOMAIN
CREATE TABLE t (id int, n small);
--> CREATE TABLE
INSERT INTO t VALUES (1, 500);
--> INSERT 0 1
ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID;
--> ALTER DOMAIN
CREATE TABLE archive (id int, n small) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE rest PARTITION OF archive DEFAULT;
--> CREATE TABLE
INSERT INTO archive TABLE t;
--> INSERT 0 1
DO $$DECLARE x t.n%TYPE := (SELECT n FROM t LIMIT 1); BEGIN END$$;
--> DO
DO $$DECLARE x t.n%TYPE; BEGIN SELECT n INTO x FROM t; EXECUTE 'INSERT INTO t VALUES (2, $1)' USING x; END$$;
--> DO

=== a_replaced_view_keeps_its_columns_domains
-- Fixed (S5): a few definitions are judged otherwise than in PostgreSQL. A replaced view's column may lose its domain, and an index may cast an array to text.
CREATE DOMAIN amount AS int CHECK (VALUE > 0);
--> CREATE DOMAIN
CREATE TABLE orders (id int, total amount, seats int[], code bytea, term text);
--> CREATE TABLE
CREATE VIEW totals AS SELECT total FROM orders;
--> CREATE VIEW
ALTER TABLE orders ADD CHECK (id > 0) NOT VALID;
--> ALTER TABLE
CREATE TABLE copied (LIKE orders INCLUDING ALL);
--> CREATE TABLE
CREATE OR REPLACE VIEW totals AS SELECT id AS total FROM orders;
--> ERROR 42P16
CREATE INDEX ON orders ((seats::text));
--> ERROR 42P17
CREATE INDEX ON orders ((term::interval));
--> ERROR 42P17
CREATE INDEX ON orders ((code::text));
--> ERROR 0A000
--[postgres]> CREATE INDEX
SELECT convalidated FROM pg_constraint WHERE conrelid = 'copied'::regclass;
--> convalidated:bool
--> t

=== a_select_into_that_finds_no_row_puts_no_null_in_a_domain
-- Fixed (S2): A `SELECT … INTO` that finds no row puts NULL in a variable of a NOT NULL domain, and an INSERT then stores it in a column of that domain.
CREATE DOMAIN cents AS int NOT NULL;
--> CREATE DOMAIN
CREATE TABLE seats (id int, price cents);
--> CREATE TABLE
CREATE TABLE orders (price cents);
--> CREATE TABLE
DO $$DECLARE x seats.price%TYPE := 1; BEGIN SELECT price INTO x FROM seats WHERE id = 9; INSERT INTO orders VALUES (x); END$$;
--> ERROR 23502
DO $$DECLARE x seats.price%TYPE := 1; BEGIN EXECUTE 'SELECT price FROM seats WHERE id = 9' INTO x; INSERT INTO orders VALUES (x); END$$;
--> ERROR 23502
DO $$DECLARE x seats.price%TYPE := 1; BEGIN UPDATE seats SET id = 8 WHERE id = 9 RETURNING price INTO x; INSERT INTO orders VALUES (x); END$$;
--> ERROR 23502
DO $$DECLARE x seats.price%TYPE := 1; BEGIN FOR x IN SELECT price FROM seats WHERE id = 9 LOOP END LOOP; INSERT INTO orders VALUES (x); END$$;
--> ERROR 23502
SELECT count(*) - count(price) FROM orders;
--> ?column?:int8
--> 0

=== a_validated_domain_has_no_old_value_that_an_open_copy_brought
-- Fixed (S2): `ALTER DOMAIN … VALIDATE CONSTRAINT` and an open transaction that copies an old value both commit. The check is then valid, and a stored row breaks it.
[archiver] \connect
[migrator] CREATE DOMAIN small AS int;
--> CREATE DOMAIN
[migrator] CREATE TABLE orders (n small);
--> CREATE TABLE
[migrator] INSERT INTO orders VALUES (500);
--> INSERT 0 1
[migrator] ALTER DOMAIN small ADD CONSTRAINT low CHECK (VALUE < 100) NOT VALID;
--> ALTER DOMAIN
[migrator] CREATE TABLE archive (n small);
--> CREATE TABLE
[archiver] BEGIN;
--> BEGIN
[archiver] INSERT INTO archive TABLE orders;
--> INSERT 0 1
[migrator] DELETE FROM orders;
--> DELETE 1
[migrator] ALTER DOMAIN small VALIDATE CONSTRAINT low;
--> ALTER DOMAIN
--[rc-postgresql]> waits
[archiver] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[migrator] ...
--> idle
--[rc-postgresql]> ERROR 23514
[migrator] SELECT convalidated FROM pg_constraint WHERE conname = 'low';
--> convalidated:bool
--> t
--[rc-postgresql]> convalidated:bool
--[rc-postgresql]> f
[migrator] TABLE archive;
--> n:int4
--[rc-postgresql]> n:int4
--[rc-postgresql]> 500

=== a_value_that_is_older_than_its_domains_check_can_be_read
-- Fixed (S4): a row that is older than its domain's check fails routines that only read it, and every refresh of a materialized view, with 23514.
CREATE DOMAIN small AS int;
--> CREATE DOMAIN
CREATE TABLE t (id int PRIMARY KEY, n small);
--> CREATE TABLE
INSERT INTO t VALUES (1, 500);
--> INSERT 0 1
CREATE TABLE archive (LIKE t);
--> CREATE TABLE
CREATE FUNCTION everything() RETURNS SETOF t LANGUAGE sql AS 'TABLE t';
--> CREATE FUNCTION
CREATE MATERIALIZED VIEW kept AS TABLE t;
--> SELECT 1
ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID;
--> ALTER DOMAIN
SELECT count(*) FROM everything();
--> count:int8
--> 1
DO 'DECLARE r t; BEGIN FOR r IN TABLE t LOOP END LOOP; END';
--> DO
REFRESH MATERIALIZED VIEW kept;
--> REFRESH MATERIALIZED VIEW
CREATE TABLE copied AS TABLE t;
--> SELECT 1
INSERT INTO archive TABLE t;
--> INSERT 0 1
UPDATE t SET n = n;
--> UPDATE 1

=== an_update_does_not_test_a_domain_that_it_leaves_alone
-- Fixed (S2): A row whose value no longer passes its domain's check cannot be updated at all, even in another column.
SET app.today = 1;
--> SET
CREATE DOMAIN future AS int CHECK (VALUE > current_setting('app.today')::int);
--> CREATE DOMAIN
CREATE TABLE plain (id int PRIMARY KEY, ends future, note text);
--> CREATE TABLE
CREATE TABLE watched (id int PRIMARY KEY, ends future, note text);
--> CREATE TABLE
CREATE TABLE parted (id int PRIMARY KEY, ends future, note text) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE one PARTITION OF parted FOR VALUES IN (1);
--> CREATE TABLE
CREATE TABLE rest PARTITION OF parted DEFAULT;
--> CREATE TABLE
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.note = 'zero' THEN NEW.ends := 0; END IF; RETURN NEW; END$$;
--> CREATE FUNCTION
CREATE TRIGGER touch BEFORE UPDATE ON watched FOR EACH ROW EXECUTE FUNCTION touch();
--> CREATE TRIGGER
INSERT INTO plain VALUES (1, 2);
--> INSERT 0 1
INSERT INTO watched VALUES (1, 2);
--> INSERT 0 1
INSERT INTO parted VALUES (1, 2);
--> INSERT 0 1
SET app.today = 5;
--> SET
UPDATE plain SET note = 'a' WHERE id = 1;
--> UPDATE 1
UPDATE plain SET id = 2;
--> UPDATE 1
UPDATE plain SET ends = 2;
--> ERROR 23514
UPDATE plain SET ends = 3 WHERE id = 2;
--> ERROR 23514
UPDATE watched SET note = 'a' WHERE id = 1;
--> UPDATE 1
UPDATE watched SET id = 2;
--> UPDATE 1
UPDATE watched SET ends = 2;
--> ERROR 23514
UPDATE watched SET ends = 3 WHERE id = 2;
--> ERROR 23514
UPDATE parted SET note = 'a' WHERE id = 1;
--> UPDATE 1
UPDATE parted SET id = 2;
--> UPDATE 1
UPDATE parted SET ends = 2;
--> ERROR 23514
UPDATE parted SET ends = 3 WHERE id = 2;
--> ERROR 23514
UPDATE watched SET note = 'zero';
--> ERROR 23514
INSERT INTO plain VALUES (2, 9) ON CONFLICT (id) DO UPDATE SET note = 'b';
--> INSERT 0 1
ALTER DOMAIN future ADD CONSTRAINT odd CHECK (VALUE % 2 = 1) NOT VALID;
--> ALTER DOMAIN
INSERT INTO parted VALUES (1, 8);
--> ERROR 23514
UPDATE parted SET note = 'c';
--> UPDATE 1
SELECT 8::future;
--> ERROR 23514
ALTER TABLE plain ADD later future DEFAULT 8;
--> ERROR 23514
ALTER DOMAIN future VALIDATE CONSTRAINT odd;
--> ERROR 23514
SELECT NOT convalidated AND pg_get_constraintdef(oid) ~ ' NOT VALID$' FROM pg_constraint WHERE conname = 'odd';
--> ?column?:bool
--> t
ALTER TABLE plain ALTER note TYPE varchar(5);
--> ALTER TABLE
ALTER TABLE parted ADD more int;
--> ALTER TABLE
UPDATE plain SET ends = 7;
--> UPDATE 1
UPDATE watched SET ends = 7;
--> UPDATE 1
ALTER DOMAIN future VALIDATE CONSTRAINT odd;
--> ERROR 23514
UPDATE parted SET ends = 7;
--> UPDATE 1
ALTER DOMAIN future VALIDATE CONSTRAINT odd;
--> ALTER DOMAIN
SELECT convalidated FROM pg_constraint WHERE conname = 'odd';
--> convalidated:bool
--> t

=== no_new_value_passes_for_a_domains_old_one
-- Fixed (S2): Guards the ways by which a value that is older than its domain's check may go. No other value that breaks a check may go there.
CREATE DOMAIN small AS int;
--> CREATE DOMAIN
CREATE TABLE t (id int, n small);
--> CREATE TABLE
INSERT INTO t VALUES (1, 500);
--> INSERT 0 1
ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID;
--> ALTER DOMAIN
CREATE DOMAIN cents AS int NOT NULL;
--> CREATE DOMAIN
CREATE TABLE seats (id int, price cents);
--> CREATE TABLE
CREATE TABLE archive (id int PRIMARY KEY, n small) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE reversed (n small, id int NOT NULL);
--> CREATE TABLE
ALTER TABLE archive ATTACH PARTITION reversed FOR VALUES IN (1);
--> ALTER TABLE
CREATE TABLE raised PARTITION OF archive FOR VALUES IN (2);
--> CREATE TABLE
CREATE TABLE rest PARTITION OF archive DEFAULT;
--> CREATE TABLE
CREATE FUNCTION add_one() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := NEW.n + 1; RETURN NEW; END';
--> CREATE FUNCTION
CREATE TRIGGER add_one BEFORE INSERT ON raised FOR EACH ROW EXECUTE FUNCTION add_one();
--> CREATE TRIGGER
INSERT INTO archive SELECT id, n + 1 FROM t;
--> ERROR 23514
INSERT INTO archive VALUES (1, (SELECT n FROM t)), (1, 500);
--> ERROR 23514
INSERT INTO archive TABLE t UNION ALL SELECT 1, 501;
--> ERROR 23514
INSERT INTO archive SELECT 2, n FROM t;
--> ERROR 23514
INSERT INTO archive TABLE t;
--> INSERT 0 1
UPDATE archive SET n = 500;
--> ERROR 23514
UPDATE archive SET id = 2, n = t.n FROM t;
--> ERROR 23514
UPDATE archive SET id = 3, n = t.n FROM t;
--> UPDATE 1
INSERT INTO archive SELECT 3, n FROM t ON CONFLICT (id) DO UPDATE SET n = excluded.n + 1;
--> ERROR 23514
INSERT INTO archive SELECT 3, n FROM t ON CONFLICT (id) DO UPDATE SET n = excluded.n;
--> INSERT 0 1
DO $$DECLARE x t.n%TYPE := 500; BEGIN  END$$;
--> ERROR 23514
DO $$DECLARE x t.n%TYPE := (SELECT n FROM t); y x%TYPE := x + 1; BEGIN  END$$;
--> ERROR 23514
DO $$DECLARE x t.n%TYPE := (SELECT n FROM t); y x%TYPE := x; BEGIN  END$$;
--> DO
DO $$DECLARE x int := 500; BEGIN DECLARE x t.n%TYPE := x; BEGIN END; END$$;
--> ERROR 23514
DO $$DECLARE r t := ROW(1, 500); BEGIN  END$$;
--> ERROR 23514
DO $$DECLARE r record; s record; BEGIN SELECT * INTO r FROM t; SELECT 1 AS id, 501 AS n INTO s;DECLARE q record := s; BEGIN INSERT INTO t VALUES (2, q.n); END; END$$;
--> ERROR 23514
DO $$DECLARE x t.n%TYPE := (SELECT n FROM t); BEGIN EXECUTE 'INSERT INTO t VALUES (2, $1)' USING x + 1; END$$;
--> ERROR 23514
DO $$DECLARE x t.n%TYPE := (SELECT n FROM t); BEGIN EXECUTE 'INSERT INTO t VALUES (2, $1 + 1)' USING x; END$$;
--> ERROR 23514
DO $$DECLARE x t.n%TYPE := (SELECT n FROM t); BEGIN EXECUTE 'INSERT INTO t VALUES (2, $1), (3, $2)' USING x, 500; END$$;
--> ERROR 23514
DO $$DECLARE i int; x seats.price%TYPE := 1; BEGIN SELECT * INTO i, x FROM seats; END$$;
--> ERROR 23502
DO $$DECLARE r seats := ROW(1, 1); BEGIN SELECT price INTO r.price FROM seats; END$$;
--> ERROR 23502
DO $$DECLARE r seats; s record; BEGIN SELECT * INTO r FROM seats; SELECT * INTO s FROM seats; END$$;
--> DO
