=== triggers_of_generated_columns
-- Every generated column counts as updated where a BEFORE trigger could set its sources.
CREATE TABLE orders (id int, net int, note text, gross int GENERATED ALWAYS AS (net * 2) STORED) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE first PARTITION OF orders FOR VALUES IN (1);
--> CREATE TABLE
CREATE TABLE rest PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE TABLE fired (name text, id int);
--> CREATE TABLE
CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO fired VALUES (TG_NAME, NEW.id); RETURN NEW; END';
--> CREATE FUNCTION
CREATE TRIGGER late AFTER UPDATE OF gross ON orders FOR EACH ROW EXECUTE FUNCTION log();
--> CREATE TRIGGER
CREATE TRIGGER early BEFORE UPDATE OF id ON first FOR EACH ROW EXECUTE FUNCTION log();
--> CREATE TRIGGER
INSERT INTO orders VALUES (1, 5), (2, 5);
--> INSERT 0 2
UPDATE orders SET note = 'a';
--> UPDATE 2
UPDATE first SET note = 'b';
--> UPDATE 1
UPDATE rest SET note = 'b';
--> UPDATE 1
SELECT * FROM fired;
--> name:text | id:int4
--> late | 1
--> late | 1
