=== a_key_that_is_declared_twice_is_one_constraint
-- Fixed (S5): a unique key that CREATE TABLE declares twice becomes two constraints, so it is still enforced after a later migration has dropped it.
DROP TABLE IF EXISTS tickets;
--> DROP TABLE
CREATE TABLE tickets (seat int UNIQUE, event int, CONSTRAINT one_each UNIQUE (seat));
--> CREATE TABLE
ALTER TABLE tickets DROP CONSTRAINT one_each, ADD UNIQUE (seat, event);
--> ALTER TABLE
INSERT INTO tickets VALUES (7, 1), (7, 2);
--> INSERT 0 2
DROP TABLE IF EXISTS tickets;
--> DROP TABLE
CREATE TABLE tickets (seat int UNIQUE, event int, CONSTRAINT one_each PRIMARY KEY (seat));
--> CREATE TABLE
ALTER TABLE tickets DROP CONSTRAINT one_each, ADD PRIMARY KEY (seat, event);
--> ALTER TABLE
INSERT INTO tickets VALUES (7, 1), (7, 2);
--> INSERT 0 2

=== a_violation_names_its_tables_schema
-- Fixed (S5): the error for a broken constraint does not name the table's schema, so a handler that logs `SCHEMA_NAME` stores an empty string.
CREATE SCHEMA oslo;
--> CREATE SCHEMA
CREATE TABLE oslo.orders (id int PRIMARY KEY CHECK (id > 0));
--> CREATE TABLE
INSERT INTO oslo.orders VALUES (1);
--> INSERT 0 1
CREATE FUNCTION attempt(id int, OUT culprit text) LANGUAGE plpgsql AS $$ BEGIN
                         INSERT INTO oslo.orders VALUES (id);
                     EXCEPTION WHEN integrity_constraint_violation THEN GET STACKED DIAGNOSTICS culprit = SCHEMA_NAME; END $$;
--> CREATE FUNCTION
SELECT attempt(1);
--> attempt:text
--> oslo
SELECT attempt(0);
--> attempt:text
--> oslo
SELECT attempt(NULL);
--> attempt:text
--> oslo
