=== merge
-- MERGE.
CREATE TABLE stock (id int PRIMARY KEY, amount int NOT NULL CHECK (amount >= 0), label text UNIQUE DEFAULT NULL, twice int GENERATED ALWAYS AS (2 * amount) STORED);
--> CREATE TABLE
CREATE TABLE moves (id int, change int);
--> CREATE TABLE
INSERT INTO stock (id, amount) VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
INSERT INTO moves VALUES (1, -10), (2, 5), (4, 7), (5, -1);
--> INSERT 0 4
MERGE INTO stock s USING moves m ON s.id = m.id
  WHEN MATCHED AND s.amount + m.change = 0 THEN DELETE
  WHEN MATCHED THEN UPDATE SET amount = amount + change
  WHEN NOT MATCHED AND change < 0 THEN DO NOTHING
  WHEN NOT MATCHED THEN INSERT (id, amount) VALUES (id, change);
--> MERGE 3
SELECT * FROM stock ORDER BY id;
--> id:int4 | amount:int4 | label:text | twice:int4
--> 2 | 25 | NULL | 50
--> 3 | 30 | NULL | 60
--> 4 | 7 | NULL | 14
MERGE INTO stock USING (VALUES (2), (2)) v(id) ON stock.id = v.id WHEN MATCHED THEN UPDATE SET amount = 1;
--> ERROR 21000
MERGE INTO stock USING (VALUES (2), (2)) v(id) ON stock.id = v.id WHEN MATCHED THEN DO NOTHING;
--> MERGE 0
MERGE INTO stock USING (VALUES (9), (9)) v(id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (v.id, 1);
--> ERROR 23505
MERGE INTO stock USING (SELECT 2 AS id) v ON stock.id = v.id WHEN MATCHED THEN UPDATE SET amount = -1;
--> ERROR 23514
MERGE INTO stock USING (SELECT 8 AS id) v ON stock.id = v.id WHEN NOT MATCHED THEN INSERT DEFAULT VALUES;
--> ERROR 23502
MERGE INTO stock USING moves ON false WHEN NOT MATCHED THEN INSERT VALUES (stock.id, 1);
--> ERROR 42P01
MERGE INTO stock USING stock ON true WHEN MATCHED THEN DELETE;
--> ERROR 42712
MERGE INTO stock USING moves ON true WHEN MATCHED THEN DELETE WHEN MATCHED AND change > 0 THEN DELETE;
--> ERROR 42601
WITH wanted AS (SELECT id + 10 AS id, id AS old FROM stock)
MERGE INTO stock USING wanted ON stock.id = wanted.old
  WHEN MATCHED THEN UPDATE SET (id, label) = (wanted.id, (SELECT 'was ' || max(id) FROM stock other WHERE other.id = stock.id));
--> MERGE 3
SELECT * FROM stock WHERE label > '' ORDER BY label;
--> id:int4 | amount:int4 | label:text | twice:int4
--> 12 | 25 | was 2 | 50
--> 13 | 30 | was 3 | 60
--> 14 | 7 | was 4 | 14
-- A table without a key, and a source that is a join.
MERGE INTO moves m USING stock a JOIN stock b USING (id) ON m.id = a.id - 10
  WHEN MATCHED THEN UPDATE SET change = b.twice WHEN NOT MATCHED THEN INSERT VALUES (a.id, DEFAULT);
--> MERGE 3
SELECT * FROM moves ORDER BY id;
--> id:int4 | change:int4
--> 1 | -10
--> 2 | 50
--> 4 | 14
--> 5 | -1
--> 13 | NULL
-- Foreign keys and triggers.
CREATE TABLE holds (id int REFERENCES stock ON DELETE CASCADE);
--> CREATE TABLE
INSERT INTO holds VALUES (12), (13);
--> INSERT 0 2
CREATE TABLE told (place serial, what text);
--> CREATE TABLE
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO told (what) VALUES (concat_ws(' ', TG_WHEN, TG_LEVEL, TG_OP));
  RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END;
END $$;
--> CREATE FUNCTION
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON stock EXECUTE FUNCTION tell();
--> CREATE TRIGGER
CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON stock FOR EACH ROW EXECUTE FUNCTION tell();
--> CREATE TRIGGER
CREATE TRIGGER c AFTER INSERT OR UPDATE OR DELETE ON stock FOR EACH ROW EXECUTE FUNCTION tell();
--> CREATE TRIGGER
CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE ON stock EXECUTE FUNCTION tell();
--> CREATE TRIGGER
MERGE INTO stock USING (SELECT 12 AS id) v ON stock.id = v.id
  WHEN MATCHED AND amount > 0 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = 1 WHEN NOT MATCHED THEN INSERT VALUES (v.id, 1);
--> MERGE 1
SELECT what FROM told ORDER BY place;
--> what:text
--> BEFORE STATEMENT INSERT
--> BEFORE STATEMENT UPDATE
--> BEFORE STATEMENT DELETE
--> BEFORE ROW DELETE
--> AFTER ROW DELETE
--> AFTER STATEMENT DELETE
--> AFTER STATEMENT UPDATE
--> AFTER STATEMENT INSERT
SELECT * FROM holds;
--> id:int4
--> 13
MERGE INTO holds USING (SELECT 99 AS id) v ON holds.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (v.id);
--> ERROR 23503
CREATE FUNCTION restock(wanted int) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  MERGE INTO stock USING (SELECT 1) one ON id = wanted WHEN MATCHED THEN UPDATE SET amount = 100;
  RETURN FOUND;
END $$;
--> CREATE FUNCTION
SELECT restock(13), restock(99);
--> restock:bool | restock:bool
--> t | f
