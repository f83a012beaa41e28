=== a_cast_in_using_is_applied_when_a_column_is_widened
-- Fixed (S2): ALTER COLUMN … TYPE … USING column::narrower reports success and changes no value, if the new type is no smaller than the old.
CREATE TABLE t (id int PRIMARY KEY, code varchar(20), price numeric(10, 4), at timestamp);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'abcdefgh', 1.2345, '2020-01-01 00:00:00.7');
--> INSERT 0 1
ALTER TABLE t ALTER code TYPE varchar USING code::varchar(3);
--> ALTER TABLE
ALTER TABLE t ALTER price TYPE numeric USING price::numeric(10, 2);
--> ALTER TABLE
ALTER TABLE t ALTER at TYPE timestamp USING at::timestamp(0);
--> ALTER TABLE
SELECT code FROM t;
--> code:varchar
--> abc
SELECT price::text FROM t;
--> price:text
--> 1.23
SELECT at::text FROM t;
--> at:text
--> 2020-01-01 00:00:01

=== a_generated_key_keeps_its_value_while_its_sources_do
-- Fixed (S1): Any rewrite or UPDATE computes generated columns again, so a referenced one changes unasked and its children are orphaned or lose their parent.
CREATE OR REPLACE FUNCTION slug(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT lower($1) $$;
--> CREATE FUNCTION
CREATE TABLE pages (id int PRIMARY KEY, title text, slug text GENERATED ALWAYS AS (slug(title)) STORED UNIQUE, note text);
--> CREATE TABLE
CREATE TABLE links (id int PRIMARY KEY, page text REFERENCES pages (slug) ON UPDATE SET NULL);
--> CREATE TABLE
INSERT INTO pages (id, title) VALUES (1, 'About Us'), (2, 'Our Team');
--> INSERT 0 2
INSERT INTO links VALUES (1, 'about us'), (2, 'our team');
--> INSERT 0 2
CREATE OR REPLACE FUNCTION slug(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT replace(lower($1), ' ', '-') $$;
--> CREATE FUNCTION
UPDATE pages SET note = 'checked' WHERE id = 2;
--> UPDATE 1
SELECT page FROM links WHERE id = 2;
--> page:text
--> our team
ALTER TABLE pages ADD token uuid DEFAULT gen_random_uuid();
--> ALTER TABLE
SELECT id FROM links WHERE page NOT IN (SELECT slug FROM pages);
--> id:int4

=== a_key_that_becomes_text_is_sorted_anew
-- Fixed (S1): In a database with a language's order, retyping a key from "char" to text leaves its rows where no lookup finds them.
[setup] CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'de';
--> CREATE DATABASE
[setup] \disconnect
[a] \connect database=shop
[a] CREATE TABLE stands (letter "char" PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO stands VALUES ('A');
--> INSERT 0 1
[a] ALTER TABLE stands ALTER letter TYPE text;
--> ALTER TABLE
[a] SELECT count(*) FROM stands WHERE letter = 'A';
--> count:int8
--> 1
[a] INSERT INTO stands VALUES ('A');
--> ERROR 23505
[a] DELETE FROM stands;
--> DELETE 1
[a] SELECT count(*) FROM stands;
--> count:int8
--> 0

=== a_large_transaction_that_adds_to_a_hot_counter_commits
-- Fixed (S5): A transaction with staged rows loses to any other delta of a counter to which it has added.
\except postgres: there, the `UPDATE totals SET` of session b has to wait
\except rc-postgresql: there, the `UPDATE totals SET` of session b has to wait
[b] \connect
[a] CREATE TABLE totals (id int PRIMARY KEY, n bigint);
--> CREATE TABLE
[a] INSERT INTO totals VALUES (1, 0);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] CREATE TABLE small (id int PRIMARY KEY, pad text);
--> CREATE TABLE
[a] INSERT INTO small SELECT g, repeat('x', 1000) FROM generate_series(1, 10) g;
--> INSERT 0 10
[a] UPDATE totals SET n = n + 1 WHERE id = 1;
--> UPDATE 1
[b] UPDATE totals SET n = n + 1 WHERE id = 1;
--> UPDATE 1
[a] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] CREATE TABLE large (id int PRIMARY KEY, pad text);
--> CREATE TABLE
[a] INSERT INTO large SELECT g, repeat('x', 1000) FROM generate_series(1, 5000) g;
--> INSERT 0 5000
[a] UPDATE totals SET n = n + 1 WHERE id = 1;
--> UPDATE 1
[b] UPDATE totals SET n = n + 1 WHERE id = 1;
--> UPDATE 1
[a] COMMIT;
--> COMMIT

=== a_new_columns_default_sees_the_rows_of_its_table
-- Fixed (S2): ADD COLUMN … DEFAULT f() fills in wrong values if f reads the same table, which it finds empty.
CREATE TABLE seats (id int PRIMARY KEY, price int);
--> CREATE TABLE
INSERT INTO seats VALUES (1, 30), (2, 50);
--> INSERT 0 2
CREATE FUNCTION highest() RETURNS int STABLE LANGUAGE sql AS 'SELECT max(price) FROM seats';
--> CREATE FUNCTION
ALTER TABLE seats ADD cap int DEFAULT highest();
--> ALTER TABLE
SELECT cap FROM seats;
--> cap:int4
--> 50
--> 50

=== a_rewrite_leaves_constraints_that_are_not_valid_alone
-- Fixed (S2): ALTER TABLE fails on old rows that a NOT VALID constraint excuses, and on a foreign key whose two columns it renumbers together.
CREATE TABLE t (id int PRIMARY KEY, n int, other int, up int);
--> CREATE TABLE
INSERT INTO t VALUES (1, -1, 0, 7);
--> INSERT 0 1
ALTER TABLE t ADD CHECK (n > 0) NOT VALID;
--> ALTER TABLE
CREATE TABLE child (id int PRIMARY KEY, parent int);
--> CREATE TABLE
INSERT INTO child VALUES (1, 9);
--> INSERT 0 1
ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES t NOT VALID;
--> ALTER TABLE
CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree);
--> CREATE TABLE
INSERT INTO tree VALUES (1, NULL), (2, 1);
--> INSERT 0 2
ALTER TABLE t ALTER other TYPE text;
--> ALTER TABLE
ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid();
--> ALTER TABLE
ALTER TABLE child ALTER parent TYPE smallint;
--> ALTER TABLE
ALTER TABLE tree ALTER id TYPE int USING id + 10, ALTER up TYPE int USING up + 10;
--> ALTER TABLE

=== commands_of_one_alter_table_compute_from_the_same_row
-- Fixed (S1): In an ALTER TABLE with several commands, a later USING or DEFAULT stores values from the table as an earlier command left it.
CREATE TABLE prices (id int PRIMARY KEY, price numeric, original text);
--> CREATE TABLE
INSERT INTO prices VALUES (1, 9.99);
--> INSERT 0 1
ALTER TABLE prices ALTER price TYPE numeric USING round(price), ALTER original TYPE text USING to_jsonb(prices) ->> 'price';
--> ALTER TABLE
SELECT original FROM prices;
--> original:text
--> 9.99
CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO orders VALUES (1), (2), (3);
--> INSERT 0 3
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
ALTER TABLE orders ADD number int DEFAULT nextval('numbers'), ADD label text DEFAULT 'no. ' || currval('numbers');
--> ALTER TABLE
SELECT count(*) FROM orders WHERE label = 'no. ' || number;
--> count:int8
--> 3
