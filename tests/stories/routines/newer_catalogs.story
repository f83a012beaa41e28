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
