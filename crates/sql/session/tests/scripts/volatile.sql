-- A volatile function in a write's condition sees what the statement has changed so far.
CREATE TABLE fans (id int PRIMARY KEY, email text, admitted bool DEFAULT false);
--> CREATE TABLE
CREATE FUNCTION refill() RETURNS void LANGUAGE sql AS $$ DELETE FROM fans; INSERT INTO fans SELECT n, 'a@x' FROM generate_series(1, 5) n $$;
--> CREATE FUNCTION
CREATE FUNCTION has_twin(own int, address text) RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM fans WHERE email = address AND id <> own)';
--> CREATE FUNCTION
CREATE FUNCTION has_room() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM fans WHERE admitted) < 3; END $$;
--> CREATE FUNCTION
CREATE VIEW twins AS SELECT * FROM fans WHERE has_twin(id, email);
--> CREATE VIEW
SELECT refill();
--> refill:void
--> NULL
DELETE FROM fans WHERE has_twin(id, email);
--> DELETE 4
SELECT refill();
--> refill:void
--> NULL
DELETE FROM fans WHERE id IN (1, 2, 3, 4, 5) AND (SELECT has_twin(id, email)) RETURNING email;
--> email:text
--> a@x
--> a@x
--> a@x
--> a@x
SELECT refill();
--> refill:void
--> NULL
DELETE FROM twins;
--> DELETE 4
SELECT refill();
--> refill:void
--> NULL
WITH gone AS (DELETE FROM fans WHERE has_twin(id, email) RETURNING 1) SELECT count(*) FROM gone;
--> count:int8
--> 4
SELECT refill();
--> refill:void
--> NULL
DELETE FROM fans USING generate_series(1, 5) n WHERE id = n AND has_twin(n + 0 * id, email);
--> DELETE 4
SELECT refill();
--> refill:void
--> NULL
UPDATE fans SET admitted = true WHERE has_room();
--> UPDATE 3
SELECT refill();
--> refill:void
--> NULL
UPDATE fans SET admitted = true, id = id + 10 FROM (VALUES (1), (2)) v (n) WHERE has_room() AND n <= id;
--> UPDATE 3
SELECT refill();
--> refill:void
--> NULL
MERGE INTO fans USING (SELECT n FROM generate_series(1, 5) n) s ON id = n WHEN MATCHED AND NOT has_twin(id, email) THEN DO NOTHING WHEN MATCHED THEN DELETE;
--> MERGE 4
SELECT refill();
--> refill:void
--> NULL
DO $$ BEGIN UPDATE fans SET admitted = true WHERE has_room(); END $$;
--> DO
SELECT count(*) FROM fans WHERE admitted;
--> count:int8
--> 3
