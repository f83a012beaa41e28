=== domains_of_results
-- Aggregates that return one of their inputs keep its domain.
CREATE DOMAIN price AS int NOT NULL CHECK (VALUE > 0);
--> CREATE DOMAIN
CREATE DOMAIN code AS varchar(3) CHECK (VALUE IS NOT NULL);
--> CREATE DOMAIN
CREATE TABLE seats (id int PRIMARY KEY, cost price, block code);
--> CREATE TABLE
CREATE TABLE summary AS SELECT mode() WITHIN GROUP (ORDER BY cost) AS usual, percentile_disc(0.5) WITHIN GROUP (ORDER BY block) AS middle, max(cost) AS most, percentile_cont(0.5) WITHIN GROUP (ORDER BY cost) AS mean, mode() WITHIN GROUP (ORDER BY cost::int) AS plain FROM seats;
--> SELECT 1
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'summary'::regclass AND attnum > 0 ORDER BY attnum;
--> attname:name | format_type:text
--> usual | price
--> middle | code
--> most | integer
--> mean | double precision
--> plain | integer
SELECT pg_typeof(mode() WITHIN GROUP (ORDER BY cost))::text FROM seats;
--> pg_typeof:text
--> price
INSERT INTO summary (usual, middle) VALUES (0, 'a');
--> ERROR 23514
INSERT INTO summary (usual, middle) VALUES (NULL, 'a');
--> ERROR 23502
INSERT INTO summary (usual) VALUES (1);
--> ERROR 23514
INSERT INTO summary (usual, middle) VALUES (1, 'long');
--> ERROR 22001

-- A NULL that has the domain already is stored without a test.
INSERT INTO summary (usual, middle) SELECT mode() WITHIN GROUP (ORDER BY cost), mode() WITHIN GROUP (ORDER BY block) FROM seats;
--> INSERT 0 1
INSERT INTO summary (usual, middle) SELECT max(cost), 'a' FROM seats;
--> ERROR 23502
INSERT INTO summary SELECT * FROM summary;
--> INSERT 0 2
UPDATE summary SET most = 1;
--> UPDATE 4
UPDATE summary SET most = most + 1;
--> UPDATE 4
UPDATE summary SET usual = usual, middle = (SELECT block FROM seats);
--> UPDATE 4
UPDATE summary SET (usual, middle) = (SELECT cost, block FROM seats);
--> UPDATE 4
UPDATE summary SET usual = usual + 1;
--> ERROR 23502
UPDATE summary SET usual = usual::int;
--> ERROR 23502
UPDATE summary SET usual = DEFAULT;
--> ERROR 23502
UPDATE summary SET usual = coalesce(usual, NULL);
--> ERROR 23502
UPDATE summary SET usual = nullif(usual, 1);
--> ERROR 23502
UPDATE summary SET usual = CASE WHEN most = 0 THEN usual END;
--> ERROR 23502
INSERT INTO seats VALUES (1, (SELECT usual FROM summary LIMIT 1), 'a'), (2, 5, 'b');
--> INSERT 0 2
INSERT INTO seats VALUES (3, (SELECT usual FROM summary LIMIT 1), 'a'), (4, NULL, 'b');
--> ERROR 23502
INSERT INTO seats SELECT 2, usual, middle FROM summary LIMIT 1 ON CONFLICT (id) DO UPDATE SET cost = excluded.cost;
--> INSERT 0 1
MERGE INTO seats USING (SELECT 7 AS id, usual, middle FROM summary LIMIT 1) s ON s.id = seats.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, usual, middle);
--> MERGE 1
CREATE TABLE joined AS SELECT b.cost FROM seats a LEFT JOIN seats b ON false;
--> SELECT 3
ALTER TABLE summary ALTER most TYPE text;
--> ALTER TABLE
SELECT * FROM seats ORDER BY id;
--> id:int4 | cost:int4 | block:varchar
--> 1 | NULL | a
--> 2 | NULL | b
--> 7 | NULL | NULL
SELECT * FROM summary;
--> usual:int4 | middle:varchar | most:text | mean:float8 | plain:int4
--> NULL | NULL | 2 | NULL | NULL
--> NULL | NULL | 2 | NULL | NULL
--> NULL | NULL | 2 | NULL | NULL
--> NULL | NULL | 2 | NULL | NULL

-- A trigger may pass such a NULL on, but cannot make one.
CREATE FUNCTION spoil() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.id = 9 THEN NEW.cost := NULL; END IF; RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE TRIGGER spoil BEFORE INSERT OR UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION spoil();
--> CREATE TRIGGER
INSERT INTO seats SELECT 8, usual, middle FROM summary LIMIT 1;
--> INSERT 0 1
INSERT INTO seats VALUES (9, 1::price, 'a');
--> ERROR 23502
INSERT INTO seats VALUES (10, NULL, 'a');
--> ERROR 23502
INSERT INTO seats VALUES (10, 1, 'a');
--> INSERT 0 1
UPDATE seats SET id = 9 WHERE id = 10;
--> ERROR 23502
UPDATE seats SET id = 11 WHERE id = 8;
--> UPDATE 1

-- A NULL that is in one domain is tested when its column gets another.
CREATE DOMAIN needed AS int NOT NULL;
--> CREATE DOMAIN
CREATE DOMAIN needed_too AS needed;
--> CREATE DOMAIN
CREATE TABLE excused AS SELECT (SELECT 1::needed WHERE false) AS n;
--> SELECT 1
ALTER TABLE excused ALTER n TYPE needed;
--> ALTER TABLE
ALTER TABLE excused ALTER n TYPE needed_too;
--> ERROR 23502
