=== partition_families
-- A row has left its partition by the time the triggers of the next one run.
CREATE TABLE orders (id int, state text) PARTITION BY LIST (state);
--> CREATE TABLE
CREATE TABLE live PARTITION OF orders FOR VALUES IN ('open');
--> CREATE TABLE
CREATE TABLE done PARTITION OF orders FOR VALUES IN ('paid', 'void');
--> CREATE TABLE
CREATE TABLE history (what text, id int);
--> CREATE TABLE
CREATE FUNCTION once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF new.state = 'void' OR EXISTS (SELECT FROM orders WHERE id = new.id) THEN RETURN NULL; END IF; RETURN new; END $$;
--> CREATE FUNCTION
CREATE TRIGGER once BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION once();
--> CREATE TRIGGER
INSERT INTO orders SELECT generate_series(1, 5), 'open';
--> INSERT 0 5
CREATE FUNCTION keep_both() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history SELECT 'was', id FROM was UNION ALL SELECT 'now', id FROM now; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER changed AFTER UPDATE ON orders REFERENCING OLD TABLE was NEW TABLE now EXECUTE FUNCTION keep_both();
--> CREATE TRIGGER
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history VALUES (concat_ws(' ', TG_WHEN, TG_OP, TG_TABLE_NAME), coalesce(new.id, old.id)); RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
UPDATE orders SET state = 'paid' WHERE id < 3 RETURNING *;
--> id:int4 | state:text
--> 1 | paid
--> 2 | paid
-- One that a trigger keeps out is gone, and does not count.
UPDATE orders SET state = 'void' WHERE id = 3 RETURNING *;
--> id:int4 | state:text
DELETE FROM history RETURNING *;
--> what:text | id:int4
--> AFTER DELETE live | 1
--> AFTER DELETE live | 2
--> AFTER DELETE live | 3
--> AFTER INSERT done | 1
--> AFTER INSERT done | 2
--> now | 1
--> now | 2
--> was | 1
--> was | 2
--> was | 3
DROP TRIGGER changed ON orders;
--> DROP TRIGGER
MERGE INTO orders USING (VALUES (4, 'paid')) AS wish (id, state) ON wish.id = orders.id WHEN MATCHED THEN UPDATE SET state = wish.state;
--> MERGE 1
UPDATE orders SET state = CASE state WHEN 'paid' THEN 'open' ELSE 'paid' END;
--> UPDATE 4
TABLE orders;
--> id:int4 | state:text
--> 1 | open
--> 2 | open
--> 4 | open
--> 5 | paid
-- A trigger is switched in every partition, unless ONLY is said, and by nothing else.
ALTER TABLE live DISABLE TRIGGER note;
--> ALTER TABLE
COMMENT ON TRIGGER note ON orders IS 'keeps the history';
--> COMMENT
ALTER TABLE ONLY orders DISABLE TRIGGER once;
--> ALTER TABLE
SELECT tgrelid::regclass::text, tgname, tgenabled FROM pg_trigger WHERE tgname IN ('once', 'note');
--> tgrelid:text | tgname:name | tgenabled:char
--> done | note | O
--> done | once | O
--> live | note | D
--> live | once | O
--> orders | note | O
--> orders | once | D
ALTER TABLE orders ENABLE TRIGGER note, DISABLE TRIGGER once;
--> ALTER TABLE
SELECT tgrelid::regclass::text, tgname, tgenabled FROM pg_trigger WHERE tgname IN ('once', 'note');
--> tgrelid:text | tgname:name | tgenabled:char
--> done | note | O
--> done | once | D
--> live | note | O
--> live | once | D
--> orders | note | O
--> orders | once | D
CREATE OR REPLACE TRIGGER once BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION once();
--> CREATE TRIGGER
SELECT tgrelid::regclass::text, tgenabled FROM pg_trigger WHERE tgname = 'once';
--> tgrelid:text | tgenabled:char
--> done | O
--> live | O
--> orders | O
DROP TABLE orders;
--> DROP TABLE
-- Old rows get the default with which their column was added.
CREATE TABLE orders (id int, price int) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE year PARTITION OF orders FOR VALUES FROM (0) TO (100) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE month PARTITION OF year DEFAULT;
--> CREATE TABLE
INSERT INTO orders VALUES (1, 10);
--> INSERT 0 1
ALTER TABLE orders ADD a text DEFAULT 'old', ALTER a SET DEFAULT 'new', ADD b text, ALTER b SET DEFAULT 'new', ADD PRIMARY KEY (id), ADD UNIQUE (id, a);
--> ALTER TABLE
ALTER TABLE orders ADD c text DEFAULT 'old', ALTER c SET DEFAULT 'new', ALTER price TYPE bigint, DROP CONSTRAINT orders_pkey;
--> ALTER TABLE
ALTER TABLE orders ADD d text DEFAULT 'old', ALTER d SET DEFAULT 'new', ALTER price TYPE text, ADD PRIMARY KEY (id);
--> ALTER TABLE
ALTER TABLE orders ADD e text DEFAULT 'old', ALTER e SET DEFAULT 'new', ALTER price TYPE int USING price::int + 1, DROP CONSTRAINT orders_pkey;
--> ALTER TABLE
ALTER TABLE orders ADD f text, ALTER f SET DEFAULT 'new', ADD PRIMARY KEY (id, f);
--> ERROR 23502
ALTER TABLE orders ADD f text NOT NULL, ALTER f SET DEFAULT 'new', ADD PRIMARY KEY (id);
--> ERROR 23502
ALTER TABLE orders ADD PRIMARY KEY (id);
--> ALTER TABLE
ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (id, b);
--> ERROR 23502
ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD g text DEFAULT 'old', ALTER g SET DEFAULT 'new', ADD PRIMARY KEY (id, g);
--> ALTER TABLE
INSERT INTO orders VALUES (2, 20);
--> INSERT 0 1
REINDEX TABLE orders;
--> REINDEX
TABLE orders;
--> id:int4 | price:int4 | a:text | b:text | c:text | d:text | e:text | g:text
--> 1 | 11 | old | NULL | old | old | old | old
--> 2 | 20 | new | new | new | new | new | new
ALTER TABLE orders DROP g;
--> ALTER TABLE
INSERT INTO orders (id, a) VALUES (1, 'old');
--> ERROR 23505
SELECT id, a FROM orders WHERE (id, a) = (1, 'old');
--> id:int4 | a:text
--> 1 | old
DROP TABLE orders;
--> DROP TABLE
-- A unique index that some partition lacks is no copy of its parent's.
CREATE TABLE orders (id int UNIQUE, price int) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE year (id int, price int) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE month PARTITION OF year DEFAULT;
--> CREATE TABLE
ALTER TABLE ONLY year ADD UNIQUE (id);
--> ALTER TABLE
INSERT INTO year VALUES (1), (1);
--> INSERT 0 2
ALTER TABLE orders ATTACH PARTITION year DEFAULT;
--> ERROR 23505
UPDATE year SET id = NULL;
--> UPDATE 2
ALTER TABLE orders ATTACH PARTITION year DEFAULT;
--> ALTER TABLE
INSERT INTO orders VALUES (1), (1);
--> ERROR 23505
ALTER TABLE orders DROP CONSTRAINT orders_id_key;
--> ALTER TABLE
ALTER TABLE year DROP CONSTRAINT year_id_key;
--> ALTER TABLE
CREATE UNIQUE INDEX by_id ON orders (id);
--> CREATE INDEX
ALTER TABLE orders ADD PRIMARY KEY USING INDEX by_id;
--> ERROR 0A000
ALTER TABLE orders ADD UNIQUE USING INDEX by_id;
--> ERROR 0A000
INSERT INTO orders VALUES (1), (1);
--> ERROR 23505
-- A partition's own constraint goes only with CASCADE.
TRUNCATE orders;
--> TRUNCATE TABLE
ALTER TABLE month ADD PRIMARY KEY USING INDEX month_id_idx;
--> ALTER TABLE
CREATE TABLE tickets (of_order int REFERENCES month);
--> CREATE TABLE
DROP INDEX by_id;
--> ERROR 2BP01
DROP INDEX by_id CASCADE;
--> DROP INDEX
INSERT INTO orders VALUES (1), (1);
--> INSERT 0 2
DROP TABLE orders, tickets;
--> DROP TABLE
-- A partition cannot be made to differ from its parent.
CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE orders (id int CONSTRAINT positive CHECK (id > 0), fan int CONSTRAINT known REFERENCES fans, tax int GENERATED ALWAYS AS (id / 5) STORED) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE early PARTITION OF orders FOR VALUES IN (1);
--> CREATE TABLE
ALTER TABLE ONLY orders DROP CONSTRAINT positive;
--> ERROR 42P16
--[postgres18]> ALTER TABLE
ALTER TABLE ONLY orders ADD CHECK (id < 9);
--> ERROR 42P16
ALTER TABLE ONLY orders RENAME fan TO buyer;
--> ERROR 42P16
ALTER TABLE ONLY orders RENAME CONSTRAINT positive TO other;
--> ERROR 42P16
--[postgres18]> ERROR 42704
ALTER TABLE early RENAME CONSTRAINT positive TO other;
--> ERROR 42P16
--[postgres18]> ALTER TABLE
ALTER TABLE orders ALTER CONSTRAINT known INITIALLY DEFERRED;
--> ALTER TABLE
ALTER TABLE orders RENAME CONSTRAINT positive TO other;
--> ALTER TABLE
--[postgres18]> ERROR 42704
CREATE TABLE late (tax int GENERATED ALWAYS AS (id / 4) STORED, fan int, id int CONSTRAINT other CHECK (id > 0));
--> CREATE TABLE
ALTER TABLE orders ATTACH PARTITION late DEFAULT;
--> ERROR 42804
--[postgres18]> ALTER TABLE
ALTER TABLE late DROP tax, ADD tax int GENERATED ALWAYS AS (id / 5) STORED;
--> ALTER TABLE
--[postgres18]> ERROR 42P16
ALTER TABLE orders ATTACH PARTITION late DEFAULT;
--> ALTER TABLE
--[postgres18]> ERROR 42809
DROP TABLE orders, fans;
--> DROP TABLE
