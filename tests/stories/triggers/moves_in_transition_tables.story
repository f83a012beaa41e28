=== moves_in_transition_tables
-- A row that a MERGE moves is in the transition tables of DELETE and INSERT. One that an UPDATE moves is in those of UPDATE.
CREATE TABLE orders (id int, day int) PARTITION BY LIST (day);
--> CREATE TABLE
CREATE TABLE first PARTITION OF orders FOR VALUES IN (1, 3);
--> CREATE TABLE
CREATE TABLE second PARTITION OF orders FOR VALUES IN (2);
--> CREATE TABLE
CREATE TABLE log (entry text);
--> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF TG_OP <> 'INSERT' THEN INSERT INTO log SELECT concat(TG_OP, ' old ', array_agg(olds ORDER BY id)) FROM olds; END IF;
  IF TG_OP <> 'DELETE' THEN INSERT INTO log SELECT concat(TG_OP, ' new ', array_agg(news ORDER BY id)) FROM news; END IF;
  RETURN NULL; END $$;
--> CREATE FUNCTION
INSERT INTO orders SELECT generate_series(1, 6), 1;
--> INSERT 0 6
CREATE TRIGGER inserts AFTER INSERT ON orders REFERENCING NEW TABLE news EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER updates AFTER UPDATE ON orders REFERENCING OLD TABLE olds NEW TABLE news EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER deletes AFTER DELETE ON orders REFERENCING OLD TABLE olds EXECUTE FUNCTION note();
--> CREATE TRIGGER
MERGE INTO orders o USING (VALUES (1, 2), (2, 3), (3, 0), (7, 1)) v (id, day) ON o.id = v.id
  WHEN MATCHED AND v.day = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET day = v.day WHEN NOT MATCHED THEN INSERT VALUES (v.id, v.day);
--> MERGE 4
WITH gone AS (DELETE FROM log RETURNING entry) TABLE gone;
--> entry:text
--> DELETE old {"(1,1)","(3,1)"}
--> INSERT new {"(1,2)","(7,1)"}
--> UPDATE new {"(2,3)"}
--> UPDATE old {"(2,1)"}
MERGE INTO orders o USING (VALUES (2, 2), (4, 3)) v (id, day) ON o.id = v.id WHEN MATCHED THEN UPDATE SET day = v.day;
--> MERGE 2
WITH gone AS (DELETE FROM log RETURNING entry) TABLE gone;
--> entry:text
--> UPDATE new {"(4,3)"}
--> UPDATE old {"(4,1)"}
UPDATE orders SET day = 2 WHERE id = 4;
--> UPDATE 1
WITH gone AS (DELETE FROM log RETURNING entry) TABLE gone;
--> entry:text
--> UPDATE new {"(4,2)"}
--> UPDATE old {"(4,3)"}
CREATE FUNCTION keep_out() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER keep_out BEFORE INSERT ON second FOR EACH ROW EXECUTE FUNCTION keep_out();
--> CREATE TRIGGER
MERGE INTO orders o USING (VALUES (5)) v (id) ON o.id = v.id
  WHEN MATCHED AND o.day = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET day = 2 WHEN NOT MATCHED THEN INSERT VALUES (9, 1);
--> MERGE 0
WITH gone AS (DELETE FROM log RETURNING entry) TABLE gone;
--> entry:text
--> DELETE old {"(5,1)"}
--> INSERT new␣
--> UPDATE new␣
--> UPDATE old␣
