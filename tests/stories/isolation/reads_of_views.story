=== a_lookup_through_a_view_counts_the_view_as_read
\except postgres: It does not serialize changes of schema.
-- Fixed (S2): a lowered plan did not count the view as read, so both committed, and each had missed the other.
CREATE TABLE early (seat int PRIMARY KEY, cents int); INSERT INTO early VALUES (1, 10); CREATE TABLE late (LIKE early);
--> CREATE TABLE
--> INSERT 0 1
--> CREATE TABLE
CREATE VIEW prices AS SELECT * FROM early; CREATE TABLE orders (cents int); CREATE TABLE closing (early_orders bigint);
--> CREATE VIEW
--> CREATE TABLE
--> CREATE TABLE
CREATE FUNCTION price(wanted int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE found int; BEGIN SELECT cents INTO found FROM prices WHERE seat = wanted; RETURN found; END $$;
--> CREATE FUNCTION
BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
SELECT cents FROM prices WHERE seat = 1;
--> cents:int4
--> 10
[job] BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO closing SELECT count(*) FROM orders;
--> BEGIN
--> INSERT 0 1
[job] CREATE OR REPLACE VIEW prices AS SELECT * FROM late; COMMIT;
--> CREATE VIEW
--> COMMIT
INSERT INTO orders VALUES (10); COMMIT;
--> ERROR 40001

=== a_routines_lookup_through_a_view_counts_the_view_as_read
\except postgres: It does not serialize changes of schema.
-- Fixed (S2): a lowered plan did not count the view as read, so both committed, and each had missed the other.
CREATE TABLE early (seat int PRIMARY KEY, cents int); INSERT INTO early VALUES (1, 10); CREATE TABLE late (LIKE early);
--> CREATE TABLE
--> INSERT 0 1
--> CREATE TABLE
CREATE VIEW prices AS SELECT * FROM early; CREATE TABLE orders (cents int); CREATE TABLE closing (early_orders bigint);
--> CREATE VIEW
--> CREATE TABLE
--> CREATE TABLE
CREATE FUNCTION price(wanted int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE found int; BEGIN SELECT cents INTO found FROM prices WHERE seat = wanted; RETURN found; END $$;
--> CREATE FUNCTION
BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
SELECT price(1) AS cents;
--> cents:int4
--> 10
[job] BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO closing SELECT count(*) FROM orders;
--> BEGIN
--> INSERT 0 1
[job] CREATE OR REPLACE VIEW prices AS SELECT * FROM late; COMMIT;
--> CREATE VIEW
--> COMMIT
INSERT INTO orders VALUES (10); COMMIT;
--> ERROR 40001
