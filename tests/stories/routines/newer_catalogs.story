=== a_routine_that_waited_for_a_row_sees_the_catalog_of_its_holder
-- Fixed (S2): under PostgreSQL's READ COMMITTED, it went on to ask the catalog from before its wait, and stored its price in the old unit.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE prices (id int PRIMARY KEY, amount int); CREATE TABLE shops (id int PRIMARY KEY);
--> CREATE TABLE
--> CREATE TABLE
BEGIN; UPDATE migrations SET version = 1; CREATE TABLE currencies (code text); ALTER TABLE shops ADD currency text;
--> BEGIN
--> UPDATE 1
--> CREATE TABLE
--> ALTER TABLE
[b] DO $$ BEGIN
    PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    IF to_regclass('currencies') IS NOT NULL THEN INSERT INTO prices VALUES (1, 700); ELSE INSERT INTO prices VALUES (1, 7); END IF;
    END $$;
--> waits
[c] DO $$ BEGIN
    PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    INSERT INTO prices SELECT 2, 700 FROM information_schema.columns WHERE table_name = 'shops' AND column_name = 'currency';
    END $$;
--> waits
[d] DO $$ BEGIN
    PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    BEGIN
        PERFORM FROM currencies;
        INSERT INTO prices VALUES (3, 700);
    EXCEPTION WHEN undefined_table THEN INSERT INTO prices VALUES (3, 7);
    END;
    END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DO
[c] ...
--> DO
[d] ...
--> DO
SELECT * FROM prices;
--> id:int4 | amount:int4
--> 1 | 700
--> 2 | 700
--> 3 | 700

=== a_routine_that_waited_for_a_row_uses_the_types_and_sequences_of_its_holder
-- Fixed (S2): under PostgreSQL's READ COMMITTED, it missed a new label, and drew from the sequence that had been put aside.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE notes (note text); CREATE TYPE unit AS ENUM ('euros'); CREATE SEQUENCE numbers; CREATE SEQUENCE next_numbers START 1000;
--> CREATE TABLE
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
BEGIN; UPDATE migrations SET version = 1; ALTER TYPE unit ADD VALUE 'cents';
--> BEGIN
--> UPDATE 1
--> ALTER TYPE
[b] DO $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE; INSERT INTO notes VALUES (enum_last(NULL::unit)); END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DO
BEGIN; UPDATE migrations SET version = 2; ALTER SEQUENCE numbers RENAME TO old_numbers; ALTER SEQUENCE next_numbers RENAME TO numbers;
--> BEGIN
--> UPDATE 1
--> ALTER SEQUENCE
--> ALTER SEQUENCE
[b] DO $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE; INSERT INTO notes VALUES (nextval('numbers') >= 1000); END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DO
SELECT * FROM notes;
--> note:text
--> cents
--> true

=== a_trigger_that_waited_for_a_row_sees_the_catalog_of_its_holder
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE prices (amount int);
--> CREATE TABLE
--> INSERT 0 1
--> CREATE TABLE
CREATE FUNCTION in_unit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    IF to_regclass('currencies') IS NOT NULL THEN NEW.amount := NEW.amount * 100; END IF;
    RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE TRIGGER in_unit BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION in_unit();
--> CREATE TRIGGER
BEGIN; UPDATE migrations SET version = 1; CREATE TABLE currencies (code text);
--> BEGIN
--> UPDATE 1
--> CREATE TABLE
[b] INSERT INTO prices VALUES (7);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 1
SELECT * FROM prices;
--> amount:int4
--> 700

=== a_block_that_waited_sees_its_holders_row_type
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE TABLE shops (id int);
--> ok
BEGIN; UPDATE migrations SET version = 1; ALTER TABLE shops ADD vat int;
--> ok
[b] DO $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    INSERT INTO log SELECT jsonb_populate_record(NULL::shops, '{"id": 1, "vat": 2}'); END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> (1,2)

=== a_block_that_waited_sees_its_holders_variables_row_type
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE TABLE shops (id int);
--> ok
BEGIN; UPDATE migrations SET version = 1; ALTER TABLE shops ADD vat int;
--> ok
[b] DO $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    DECLARE shop shops; BEGIN SELECT 1, 2 INTO shop; INSERT INTO log SELECT shop; END; END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> (1,2)

=== a_block_that_waited_sees_its_holders_overload
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE FUNCTION fee(numeric) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'old'; END $$;
--> ok
BEGIN; UPDATE migrations SET version = 1; CREATE FUNCTION public.fee(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'new'; END $$;
--> ok
[b] DO $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    INSERT INTO log SELECT fee(1); END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> new

=== a_block_that_waited_sees_its_holders_nearer_table
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE SCHEMA tenant; CREATE TABLE shops AS SELECT 1 AS id;
--> ok
[b] SET search_path = tenant, public;
--> SET
BEGIN; UPDATE migrations SET version = 1; CREATE TABLE tenant.shops AS SELECT 2 AS id;
--> ok
[b] DO $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    EXECUTE 'INSERT INTO log SELECT id FROM shops'; END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> 2

=== a_block_that_waited_sees_its_holders_new_table_before_it_commits
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
--> ok
BEGIN; UPDATE migrations SET version = 1; CREATE TABLE done ();
--> ok
[b] DO $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    IF to_regclass('done') IS NULL THEN COMMIT; INSERT INTO log SELECT 'not migrated'; END IF; INSERT INTO log SELECT 'migrated'; END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> migrated

=== a_deferred_trigger_that_waited_sees_its_holders_row_type
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE TABLE shops (id int);
--> ok
CREATE TABLE orders (id int); CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    INSERT INTO log SELECT jsonb_populate_record(NULL::shops, '{"id": 1, "vat": 2}'); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
--> ok
BEGIN; UPDATE migrations SET version = 1; ALTER TABLE shops ADD vat int;
--> ok
[b] INSERT INTO orders VALUES (1);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> (1,2)

=== a_deferred_trigger_that_waited_sees_its_holders_overload
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE FUNCTION fee(numeric) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'old'; END $$;
--> ok
CREATE TABLE orders (id int); CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    INSERT INTO log SELECT fee(1); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
--> ok
BEGIN; UPDATE migrations SET version = 1; CREATE FUNCTION public.fee(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'new'; END $$;
--> ok
[b] INSERT INTO orders VALUES (1);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> new

=== a_deferred_trigger_that_waited_sees_its_holders_domain
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE DOMAIN cents AS int;
--> ok
CREATE TABLE orders (id int); CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    BEGIN INSERT INTO log SELECT (-1)::cents; EXCEPTION WHEN check_violation THEN INSERT INTO log SELECT 'refused'; END; RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
--> ok
BEGIN; UPDATE migrations SET version = 1; ALTER DOMAIN cents ADD CHECK (VALUE > 0);
--> ok
[b] INSERT INTO orders VALUES (1);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> refused

=== a_deferred_trigger_that_waited_sees_its_holders_sequence
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE SEQUENCE numbers;
--> ok
CREATE TABLE orders (id int); CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    INSERT INTO log SELECT nextval('numbers') >= 100; RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
--> ok
BEGIN; UPDATE migrations SET version = 1; ALTER SEQUENCE numbers RENAME TO former; CREATE SEQUENCE public.numbers START 100;
--> ok
[b] INSERT INTO orders VALUES (1);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> true

=== a_deferred_trigger_that_waited_sees_its_holders_label
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE TYPE unit AS ENUM ('a');
--> ok
CREATE TABLE orders (id int); CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    INSERT INTO log SELECT enum_range(NULL::unit); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
--> ok
BEGIN; UPDATE migrations SET version = 1; ALTER TYPE unit ADD VALUE 'b';
--> ok
[b] INSERT INTO orders VALUES (1);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> {a,b}

=== a_trigger_that_waited_sees_its_holders_row_type
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE TABLE shops (id int);
--> ok
CREATE TABLE orders (id int); CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    INSERT INTO log SELECT jsonb_populate_record(NULL::shops, '{"id": 1, "vat": 2}'); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit();
--> ok
BEGIN; UPDATE migrations SET version = 1; ALTER TABLE shops ADD vat int;
--> ok
[b] INSERT INTO orders VALUES (1);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> (1,2)

=== a_trigger_that_waited_sees_its_holders_label
-- Fixed (S2): it went on by the catalog from before its wait.
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text);
    CREATE TYPE unit AS ENUM ('a');
--> ok
CREATE TABLE orders (id int); CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM migrations WHERE id = 1 FOR SHARE;
    INSERT INTO log SELECT enum_range(NULL::unit); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit();
--> ok
BEGIN; UPDATE migrations SET version = 1; ALTER TYPE unit ADD VALUE 'b';
--> ok
[b] INSERT INTO orders VALUES (1);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ok
SELECT line FROM log;
--> line:text
--> {a,b}

=== a_deferred_trigger_that_asks_the_catalog_outlasts_an_unrelated_table
-- Fixed (S5): the COMMIT failed with 40001.
CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 0); CREATE TABLE log (line text); CREATE TABLE orders (id int);
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM FROM totals WHERE id = 1 FOR UPDATE;
    INSERT INTO log SELECT attname FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0;
    RETURN NEW; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
--> ok
BEGIN; SELECT FROM totals FOR UPDATE;
--> ok
[b] BEGIN; INSERT INTO orders VALUES (1);
--> ok
[b] COMMIT;
--> waits
[c] CREATE TABLE unrelated ();
--> CREATE TABLE
COMMIT;
--> COMMIT
[b] ...
--> COMMIT
SELECT line FROM log;
--> line:text
--> id

=== a_copy_whose_trigger_locks_no_row_outlasts_a_new_label
CREATE TYPE unit AS ENUM ('a'); CREATE TABLE prices (id int PRIMARY KEY, unit unit);
    CREATE FUNCTION slowly() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM pg_sleep(1); NEW.unit := 'a'::unit; RETURN NEW; END $$;
    CREATE TRIGGER slowly BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION slowly();
--> ok
[b] COPY prices (id) FROM STDIN;
<-- "1\n2\n3\n4\n"
--> waits 500 ms
ALTER TYPE unit ADD VALUE 'b';
--> ALTER TYPE
[b] ...
--> COPY 4

=== a_deferred_trigger_waits_for_a_change_of_the_table_that_it_writes
\except rc-snapshot: no table is locked there
CREATE TABLE log (line text); CREATE TABLE orders (id int);
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES ('ordered'); RETURN NEW; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
--> ok
[b] BEGIN; INSERT INTO orders VALUES (1);
--> ok
BEGIN; ALTER TABLE log ADD shop int DEFAULT 7;
--> ok
[b] COMMIT;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> COMMIT
TABLE log;
--> line:text | shop:int4
--> ordered | 7
