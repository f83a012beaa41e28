=== a_varchar_refers_to_a_char_whatever_its_trailing_spaces
CREATE TABLE holds (code char(8) PRIMARY KEY); INSERT INTO holds VALUES ('AB12'), ('CD34'), ('');
--> CREATE TABLE
--> INSERT 0 3
CREATE TABLE waiting (id int PRIMARY KEY, hold varchar(40) REFERENCES holds); CREATE INDEX ON waiting (hold);
--> CREATE TABLE
--> CREATE INDEX
INSERT INTO waiting VALUES (1, 'AB12');
--> INSERT 0 1
INSERT INTO waiting VALUES (2, 'CD34             '), (3, NULL), (4, '  ');
--> INSERT 0 3
INSERT INTO waiting VALUES (5, 'ZZ ');
--> ERROR 23503
INSERT INTO waiting VALUES (5, ' AB12');
--> ERROR 23503
INSERT INTO waiting VALUES (5, 'AB12    X');
--> ERROR 23503
UPDATE waiting SET hold = 'AB12 ' WHERE id = 1;
--> UPDATE 1
UPDATE waiting SET hold = 'AB1' WHERE id = 1;
--> ERROR 23503
DELETE FROM holds WHERE code = 'AB12';
--> ERROR 23503
DELETE FROM holds WHERE code = '';
--> ERROR 23503
UPDATE holds SET code = 'EF56' WHERE code = 'CD34';
--> ERROR 23503
COPY waiting FROM STDIN;
<-- "6\tCD34 \n7\tAB12\n"
--> COPY 2
COPY waiting FROM STDIN;
<-- "8\tCD3 \n"
--> ERROR 23503
DELETE FROM waiting WHERE id IN (2, 6); DELETE FROM holds WHERE code = 'CD34';
--> DELETE 2
--> DELETE 1
SELECT id, hold, length(hold) FROM waiting;
--> id:int4 | hold:varchar | length:int4
--> 1 | AB12␣ | 5
--> 3 | NULL | NULL
--> 4 | ␣␣ | 2
--> 7 | AB12 | 4

=== actions_reach_the_children_of_a_char
CREATE TABLE holds (shop int, code char(4), PRIMARY KEY (shop, code)); INSERT INTO holds VALUES (1, 'a'), (1, 'b'), (2, 'a');
--> CREATE TABLE
--> INSERT 0 3
CREATE TABLE followers (id int PRIMARY KEY, shop int, code text, FOREIGN KEY (code, shop) REFERENCES holds (code, shop) MATCH FULL ON DELETE CASCADE ON UPDATE CASCADE);
--> CREATE TABLE
CREATE TABLE leavers (shop int, code varchar, FOREIGN KEY (shop, code) REFERENCES holds ON DELETE SET NULL ON UPDATE SET NULL);
--> CREATE TABLE
INSERT INTO followers VALUES (1, 1, 'a'), (2, 1, 'a  '), (3, 1, 'b     '), (4, 2, 'a '); INSERT INTO leavers SELECT shop, code FROM followers;
--> INSERT 0 4
--> INSERT 0 4
INSERT INTO followers VALUES (5, NULL, 'a');
--> ERROR 23503
UPDATE holds SET code = 'c' WHERE shop = 1 AND code = 'a';
--> UPDATE 1
DELETE FROM holds WHERE code = 'b';
--> DELETE 1
SELECT *, length(code) FROM followers;
--> id:int4 | shop:int4 | code:text | length:int4
--> 1 | 1 | c | 1
--> 2 | 1 | c | 1
--> 4 | 2 | a␣ | 2
SELECT * FROM leavers;
--> shop:int4 | code:varchar
--> 2 | a␣
--> NULL | NULL
--> NULL | NULL
--> NULL | NULL
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(NEW, OLD); END';
--> CREATE FUNCTION
CREATE TRIGGER pass BEFORE UPDATE OR DELETE ON followers FOR EACH ROW EXECUTE FUNCTION pass();
--> CREATE TRIGGER
UPDATE followers SET code = 'c  ' WHERE id = 2; UPDATE holds SET code = code || 'x'; DELETE FROM holds WHERE shop = 2;
--> UPDATE 1
--> UPDATE 2
--> DELETE 1
SELECT *, length(code) FROM followers;
--> id:int4 | shop:int4 | code:text | length:int4
--> 1 | 1 | cx | 2
--> 2 | 1 | cx | 2

=== a_key_to_a_char_is_validated_and_may_be_deferred
CREATE TABLE parts (code char(4) PRIMARY KEY, within varchar(9)) PARTITION BY HASH (code);
--> CREATE TABLE
CREATE TABLE parts_0 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE parts_1 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 1);
--> CREATE TABLE
--> CREATE TABLE
INSERT INTO parts SELECT n, n - 1 || '  ' FROM generate_series(1, 300) n;
--> INSERT 0 300
ALTER TABLE parts ADD FOREIGN KEY (within) REFERENCES parts DEFERRABLE INITIALLY DEFERRED;
--> ERROR 23503
INSERT INTO parts VALUES ('0', NULL);
--> INSERT 0 1
ALTER TABLE parts ADD FOREIGN KEY (within) REFERENCES parts DEFERRABLE INITIALLY DEFERRED;
--> ALTER TABLE
BEGIN; DELETE FROM parts WHERE code = '7'; INSERT INTO parts VALUES ('7', 'new '); INSERT INTO parts VALUES ('new', '7'); COMMIT;
--> BEGIN
--> DELETE 1
--> INSERT 0 1
--> INSERT 0 1
--> COMMIT
BEGIN; DELETE FROM parts WHERE code = '8';
--> BEGIN
--> DELETE 1
COMMIT;
--> ERROR 23503
CREATE TABLE uses (part text REFERENCES parts DEFERRABLE INITIALLY DEFERRED);
--> CREATE TABLE
BEGIN; INSERT INTO uses SELECT n || ' ' FROM generate_series(1, 301) n; INSERT INTO parts VALUES ('301'); COMMIT;
--> BEGIN
--> INSERT 0 301
--> INSERT 0 1
--> COMMIT
BEGIN; INSERT INTO uses SELECT n || ' ' FROM generate_series(1, 302) n;
--> BEGIN
--> INSERT 0 302
COMMIT;
--> ERROR 23503

=== a_char_is_not_removed_from_under_a_new_child
CREATE TABLE holds (code char(8) PRIMARY KEY); INSERT INTO holds VALUES ('AB12'), ('CD34');
--> CREATE TABLE
--> INSERT 0 2
CREATE TABLE waiting (id int PRIMARY KEY, hold varchar(40) REFERENCES holds);
--> CREATE TABLE
BEGIN; INSERT INTO waiting VALUES (1, 'AB12 ');
--> BEGIN
--> INSERT 0 1
[b] DELETE FROM holds WHERE code = 'AB12';
--> DELETE 1
--[rc-postgresql]> waits
COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[b] ...
--> idle
--[rc-postgresql]> ERROR 23503
BEGIN; DELETE FROM holds WHERE code = 'CD34';
--> BEGIN
--> DELETE 1
[b] INSERT INTO waiting VALUES (2, 'CD34 ');
--> INSERT 0 1
--[rc-postgresql]> waits
COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[b] ...
--> idle
--[rc-postgresql]> ERROR 23503
SELECT * FROM waiting;
--> id:int4 | hold:varchar
--> 2 | CD34␣
--[rc-postgresql]> id:int4 | hold:varchar
--[rc-postgresql]> 1 | AB12␣
SELECT * FROM holds;
--> code:bpchar
--> CD34␣␣␣␣
--[rc-postgresql]> code:bpchar
--[rc-postgresql]> AB12␣␣␣␣

=== a_key_to_a_char_outlasts_wider_columns
-- A change of either column to another kind of string would change which children a parent has, and is refused.
CREATE TABLE holds (code char(4) PRIMARY KEY); INSERT INTO holds VALUES ('a');
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE waiting (hold varchar(4) REFERENCES holds); INSERT INTO waiting VALUES ('a ');
--> CREATE TABLE
--> INSERT 0 1
ALTER TABLE holds ALTER code TYPE char(9); ALTER TABLE waiting ALTER hold TYPE text;
--> ALTER TABLE
--> ALTER TABLE
DELETE FROM holds;
--> ERROR 23503
INSERT INTO waiting VALUES ('a           ');
--> INSERT 0 1
ALTER TABLE holds ALTER code TYPE text;
--> ERROR 0A000
--[postgres]> ERROR 23503
