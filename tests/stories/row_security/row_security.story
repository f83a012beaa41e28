=== row_security
\except ordinary: a superuser takes on the ordinary roles that it is about
CREATE ROLE portal;
--> CREATE ROLE
CREATE ROLE keeper;
--> CREATE ROLE
CREATE ROLE auditor BYPASSRLS;
--> CREATE ROLE
GRANT CREATE ON SCHEMA public TO portal, keeper;
--> GRANT
SET ROLE keeper;
--> SET
CREATE TABLE events (id int PRIMARY KEY, promoter int NOT NULL, title text UNIQUE, sold int DEFAULT 0 CHECK (sold >= 0), tags text[]);
--> CREATE TABLE
CREATE INDEX ON events (sold) INCLUDE (title);
--> CREATE INDEX
CREATE INDEX ON events USING gin (tags);
--> CREATE INDEX
INSERT INTO events VALUES (1, 1, '10', 0, '{a}'), (2, 2, 'secret', 5, '{a}'), (3, 1, '30', 7, '{b}');
--> INSERT 0 3
CREATE TABLE seats (event int REFERENCES events ON DELETE CASCADE, number int, PRIMARY KEY (event, number));
--> CREATE TABLE
INSERT INTO seats VALUES (1, 1), (2, 1), (3, 1);
--> INSERT 0 3
CREATE TABLE staff (name text PRIMARY KEY, promoter int);
--> CREATE TABLE
INSERT INTO staff VALUES ('portal', 1);
--> INSERT 0 1
GRANT ALL ON events, seats, staff TO portal, auditor;
--> GRANT
ALTER TABLE events ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
SELECT count(*) FROM events;
--> count:int8
--> 3

-- Without a policy there are no rows.
SET ROLE portal;
--> SET
SELECT count(*), row_security_active('events') FROM events;
--> count:int8 | row_security_active:bool
--> 0 | t
INSERT INTO events VALUES (9, 1);
--> ERROR 42501
CREATE POLICY mine ON events USING (true);
--> ERROR 42501
ALTER TABLE events DISABLE ROW LEVEL SECURITY;
--> ERROR 42501
SET ROLE keeper;
--> SET
CREATE POLICY own ON events TO portal USING (promoter = current_setting('app.promoter')::int);
--> CREATE POLICY
CREATE POLICY own ON events USING (true);
--> ERROR 42710
CREATE POLICY odd ON events FOR INSERT USING (true);
--> ERROR 42601
CREATE POLICY odd ON events FOR SELECT WITH CHECK (true);
--> ERROR 42601
CREATE POLICY odd ON events USING (sum(id) > 0);
--> ERROR 42803
CREATE POLICY odd ON events USING (id);
--> ERROR 42804
CREATE POLICY odd ON events USING (missing);
--> ERROR 42703

-- Every way to a row.
SET ROLE portal;
--> SET
SET app.promoter = 1;
--> SET
SELECT * FROM events;
--> id:int4 | promoter:int4 | title:text | sold:int4 | tags:text[]
--> 1 | 1 | 10 | 0 | {a}
--> 3 | 1 | 30 | 7 | {b}
SELECT * FROM events WHERE id = 2;
--> id:int4 | promoter:int4 | title:text | sold:int4 | tags:text[]
SELECT id FROM events WHERE id IN (1, 2);
--> id:int4
--> 1
SELECT id FROM events WHERE title = 'secret';
--> id:int4
SELECT title FROM events WHERE sold = 5;
--> title:text
SELECT id FROM events WHERE tags @> '{a}';
--> id:int4
--> 1
SELECT count(*), sum(sold), max(title), min(id) FROM events;
--> count:int8 | sum:int8 | max:text | min:int4
--> 2 | 7 | 30 | 1
SELECT max(title) FROM events;
--> max:text
--> 30
SELECT promoter, count(*) FROM events GROUP BY 1;
--> promoter:int4 | count:int8
--> 1 | 2
SELECT id FROM events ORDER BY title DESC LIMIT 1;
--> id:int4
--> 3
SELECT s.event, e.title FROM seats s LEFT JOIN events e ON e.id = s.event;
--> event:int4 | title:text
--> 1 | 10
--> 2 | NULL
--> 3 | 30
SELECT s.event, e.title FROM seats s FULL JOIN events e ON e.id = s.event;
--> event:int4 | title:text
--> 1 | 10
--> 2 | NULL
--> 3 | 30
SELECT event FROM seats WHERE NOT EXISTS (SELECT FROM events WHERE id = event);
--> event:int4
--> 2
SELECT event, (SELECT title FROM events WHERE id = event) FROM seats;
--> event:int4 | title:text
--> 1 | 10
--> 2 | NULL
--> 3 | 30
SELECT id FROM events FOR UPDATE;
--> id:int4
--> 1
--> 3
PREPARE one AS SELECT id FROM events;
--> PREPARE
EXECUTE one;
--> id:int4
--> 1
--> 3
SET app.promoter = 2;
--> SET
EXECUTE one;
--> id:int4
--> 2
SET ROLE auditor;
--> SET
EXECUTE one;
--> id:int4
--> 1
--> 2
--> 3
SET ROLE portal;
--> SET
SET app.promoter = 1;
--> SET
SET row_security = off;
--> SET
EXECUTE one;
--> ERROR 42501
RESET row_security;
--> RESET

-- A condition that could tell of a hidden row is never tried on it.
CREATE FUNCTION tell(value text) RETURNS boolean LANGUAGE plpgsql COST 0.001 AS $$ BEGIN IF value = 'secret' THEN RAISE 'seen'; END IF; RETURN true; END $$;
--> CREATE FUNCTION
SELECT id FROM events WHERE title::int > 0;
--> id:int4
--> 1
--> 3
SELECT id FROM events WHERE id = 2 AND title::int > 0;
--> id:int4
SELECT sum(id) FROM events WHERE 10 / (sold - 5) <> 0;
--> sum:int8
--> 4
SELECT id FROM events WHERE tell(title);
--> id:int4
--> 1
--> 3
SELECT number FROM seats JOIN events ON id = event AND title::int > number;
--> number:int4
--> 1
--> 1
UPDATE events SET tags = tags WHERE tell(title);
--> UPDATE 2
DELETE FROM events WHERE title::int < 0;
--> DELETE 0

-- Writes.
UPDATE events SET sold = sold + 1;
--> UPDATE 2
UPDATE events SET sold = sold + 1 WHERE id = 2;
--> UPDATE 0
UPDATE events SET promoter = promoter + 1 WHERE id = 1;
--> ERROR 42501
UPDATE events SET sold = sold - 9 WHERE id = 1;
--> ERROR 23514
DELETE FROM events WHERE id = 2 RETURNING *;
--> id:int4 | promoter:int4 | title:text | sold:int4 | tags:text[]
INSERT INTO events VALUES (4, 2);
--> ERROR 42501
INSERT INTO events VALUES (4, NULL);
--> ERROR 42501
INSERT INTO events SELECT n, n - 3 FROM generate_series(4, 5) n;
--> ERROR 42501
INSERT INTO events VALUES (4, 1) RETURNING id;
--> id:int4
--> 4
INSERT INTO events VALUES (2, 1) ON CONFLICT DO NOTHING;
--> INSERT 0 0
INSERT INTO events VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET promoter = 1;
--> ERROR 42501
INSERT INTO events VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET sold = events.sold + 1;
--> ERROR 42501
INSERT INTO events VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET promoter = 2;
--> ERROR 42501
INSERT INTO events VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET sold = events.sold + 1;
--> INSERT 0 1
MERGE INTO events USING (VALUES (2)) v (n) ON id = n WHEN MATCHED THEN DELETE;
--> MERGE 0
MERGE INTO events USING (VALUES (1)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET promoter = 2;
--> ERROR 42501
MERGE INTO events USING (VALUES (8)) v (n) ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n, 2);
--> ERROR 42501
WITH gone AS (DELETE FROM events WHERE id IN (2, 4) RETURNING id) SELECT * FROM gone;
--> id:int4
--> 4
INSERT INTO seats VALUES (2, 2);
--> INSERT 0 1

-- A trigger's row is judged, and not the one that it was given.
SET ROLE keeper;
--> SET
CREATE FUNCTION give_away() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.promoter := 3 - NEW.promoter; RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE TRIGGER give_away BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION give_away();
--> CREATE TRIGGER
SET ROLE portal;
--> SET
INSERT INTO events VALUES (5, 1);
--> ERROR 42501
INSERT INTO events VALUES (5, 2);
--> INSERT 0 1
UPDATE events SET title = 'x' WHERE id = 5;
--> ERROR 42501
SET ROLE keeper;
--> SET
DROP TRIGGER give_away ON events;
--> DROP TRIGGER

-- Policies for one command, restrictive ones, and subqueries.
ALTER TABLE seats ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
CREATE POLICY shown ON seats FOR SELECT USING (EXISTS (SELECT FROM events WHERE id = event));
--> CREATE POLICY
CREATE POLICY added ON seats FOR INSERT WITH CHECK (true);
--> CREATE POLICY
CREATE POLICY changed ON seats FOR UPDATE USING (event < 3) WITH CHECK (number < 50);
--> CREATE POLICY
CREATE POLICY removed ON seats FOR DELETE USING (number = 2);
--> CREATE POLICY
CREATE POLICY small ON seats AS RESTRICTIVE USING (number < 100);
--> CREATE POLICY
SET ROLE portal;
--> SET
SELECT * FROM seats;
--> event:int4 | number:int4
--> 1 | 1
--> 3 | 1
SELECT * FROM seats WHERE 1 / (event - 2) <> 7;
--> event:int4 | number:int4
--> 1 | 1
--> 3 | 1
SELECT * FROM seats FOR SHARE;
--> event:int4 | number:int4
--> 1 | 1
SELECT * FROM (SELECT * FROM seats) s FOR UPDATE;
--> event:int4 | number:int4
--> 1 | 1
INSERT INTO seats VALUES (2, 3);
--> INSERT 0 1
INSERT INTO seats VALUES (2, 4) RETURNING number;
--> ERROR 42501
INSERT INTO seats VALUES (1, 100);
--> ERROR 42501
UPDATE seats SET number = 60 WHERE event = 1;
--> ERROR 42501
UPDATE seats SET number = number + 10;
--> UPDATE 1
DELETE FROM seats WHERE number = 2;
--> DELETE 0
DELETE FROM seats;
--> DELETE 1
MERGE INTO seats USING (VALUES (3)) v (n) ON event = n WHEN MATCHED THEN UPDATE SET number = 2;
--> ERROR 42501
MERGE INTO seats USING (VALUES (3)) v (n) ON event = n WHEN MATCHED THEN DELETE;
--> ERROR 42501
DELETE FROM events WHERE id = 3;
--> DELETE 1
SET ROLE keeper;
--> SET
SELECT * FROM seats;
--> event:int4 | number:int4
--> 1 | 11
--> 2 | 1
--> 2 | 3
ALTER POLICY own ON events USING (promoter IN (SELECT promoter FROM staff WHERE name = current_user));
--> ALTER POLICY
ALTER TABLE events RENAME promoter TO tenant;
--> ALTER TABLE
ALTER TABLE staff RENAME name TO login;
--> ALTER TABLE
ALTER TABLE seats RENAME event TO show;
--> ALTER TABLE
SET ROLE portal;
--> SET
SELECT id FROM events;
--> id:int4
--> 1
--> 5
SELECT * FROM seats;
--> show:int4 | number:int4
--> 1 | 11
SET ROLE keeper;
--> SET
REVOKE SELECT ON staff FROM portal;
--> REVOKE
SET ROLE portal;
--> SET
SELECT id FROM events;
--> ERROR 42501
SET ROLE keeper;
--> SET
GRANT SELECT ON staff TO portal;
--> GRANT
ALTER TABLE events DROP tenant;
--> ERROR 2BP01
ALTER TABLE staff DROP login;
--> ERROR 2BP01
ALTER TABLE events ALTER tenant TYPE bigint;
--> ERROR 0A000
ALTER TABLE staff ALTER promoter TYPE bigint;
--> ERROR 0A000
DROP TABLE staff;
--> ERROR 2BP01
CREATE POLICY circle ON events FOR SELECT USING (id IN (SELECT show FROM seats));
--> CREATE POLICY
SET ROLE portal;
--> SET
SELECT id FROM events;
--> ERROR 42P17
SET ROLE keeper;
--> SET
ALTER POLICY circle ON events RENAME TO ring;
--> ALTER POLICY
COMMENT ON POLICY ring ON events IS 'goes round';
--> COMMENT
DROP POLICY ring ON events;
--> DROP POLICY
DROP POLICY ring ON events;
--> ERROR 42704
DROP POLICY IF EXISTS ring ON events;
--> DROP POLICY
SELECT tablename, policyname, permissive, roles, cmd, with_check FROM pg_policies WHERE policyname <> 'added';
--> tablename:name | policyname:name | permissive:text | roles:name[] | cmd:text | with_check:text
--> events | own | PERMISSIVE | {portal} | ALL | NULL
--> seats | changed | PERMISSIVE | {public} | UPDATE | (number < 50)
--> seats | removed | PERMISSIVE | {public} | DELETE | NULL
--> seats | shown | PERMISSIVE | {public} | SELECT | NULL
--> seats | small | RESTRICTIVE | {public} | ALL | NULL

-- Views.
CREATE VIEW as_owner AS SELECT id, title FROM events;
--> CREATE VIEW
CREATE VIEW as_reader WITH (security_invoker) AS SELECT id, tenant, title FROM events;
--> CREATE VIEW
CREATE VIEW over_reader AS SELECT * FROM as_reader;
--> CREATE VIEW
GRANT ALL ON as_owner, as_reader, over_reader TO portal;
--> GRANT
SET ROLE portal;
--> SET
SELECT id FROM as_owner;
--> id:int4
--> 1
--> 2
--> 5
SELECT id FROM as_reader;
--> id:int4
--> 1
--> 5
SELECT id FROM over_reader;
--> id:int4
--> 1
--> 5
UPDATE as_reader SET title = title;
--> UPDATE 2
UPDATE as_owner SET title = title;
--> UPDATE 3
INSERT INTO over_reader VALUES (7, 2);
--> ERROR 42501
SET ROLE keeper;
--> SET
ALTER VIEW as_owner SET (security_invoker = on);
--> ALTER VIEW
SELECT reloptions IS NULL FROM pg_class WHERE relname = 'as_owner';
--> ?column?:bool
--> f
ALTER VIEW as_owner RESET (security_invoker);
--> ALTER VIEW
ALTER TABLE events FORCE ROW LEVEL SECURITY;
--> ALTER TABLE
SELECT count(*) FROM events;
--> count:int8
--> 0
SET ROLE portal;
--> SET
SELECT id FROM as_owner;
--> id:int4
SET ROLE keeper;
--> SET
ALTER TABLE events NO FORCE ROW LEVEL SECURITY;
--> ALTER TABLE
CREATE VIEW plain WITH (security_barrier) AS SELECT id, tenant, title, sold FROM events WHERE abs(tenant) = 1;
--> CREATE VIEW
CREATE VIEW joined WITH (security_barrier) AS SELECT id, title FROM events JOIN staff ON tenant = promoter;
--> CREATE VIEW
CREATE VIEW few AS SELECT * FROM plain WHERE sold < 5 WITH LOCAL CHECK OPTION;
--> CREATE VIEW
CREATE VIEW fewer AS SELECT * FROM plain WHERE sold < 4 WITH CHECK OPTION;
--> CREATE VIEW
CREATE VIEW unchecked AS SELECT * FROM fewer WHERE id < 10;
--> CREATE VIEW
CREATE VIEW counted AS SELECT count(*) FROM events WITH CHECK OPTION;
--> ERROR 0A000
CREATE VIEW odd WITH (check_option = sometimes) AS SELECT * FROM events;
--> ERROR 22023
CREATE VIEW odd WITH (colour = red) AS SELECT * FROM events;
--> ERROR 22023
GRANT ALL ON plain, joined, few, fewer, unchecked TO portal;
--> GRANT
SELECT table_name, check_option FROM information_schema.views WHERE table_name LIKE 'few%';
--> table_name:name | check_option:varchar
--> few | LOCAL
--> fewer | CASCADED
SET ROLE portal;
--> SET
SELECT id FROM plain WHERE tell(title);
--> id:int4
--> 1
--> 5
SELECT id FROM joined WHERE title::int > 0;
--> id:int4
--> 1
SELECT id FROM joined WHERE id = 1 AND tell(title);
--> id:int4
--> 1
UPDATE plain SET sold = 0 WHERE tell(title);
--> UPDATE 2
DELETE FROM few WHERE title::int < 0;
--> DELETE 0
INSERT INTO few VALUES (20, 2, 'a', 0);
--> INSERT 0 1
INSERT INTO few VALUES (21, 1, 'b', 5);
--> ERROR 44000
INSERT INTO few VALUES (21, 1, 'b', NULL);
--> ERROR 44000
INSERT INTO fewer VALUES (21, 2, 'b', 0);
--> ERROR 44000
INSERT INTO unchecked VALUES (21, 1, 'b', 4);
--> ERROR 44000
INSERT INTO unchecked VALUES (21, 1, 'b', 3);
--> INSERT 0 1
UPDATE fewer SET sold = sold + 1 WHERE id = 21;
--> ERROR 44000
UPDATE fewer SET sold = sold + 1 WHERE id = 1;
--> UPDATE 1
RESET ROLE;
--> RESET
DROP TABLE staff CASCADE;
--> DROP TABLE
SELECT count(*) FROM pg_policy WHERE polrelid = 'events'::regclass;
--> count:int8
--> 0
CREATE POLICY last ON events TO auditor USING (true);
--> CREATE POLICY
REVOKE ALL ON events, seats FROM auditor;
--> REVOKE
DROP ROLE auditor;
--> ERROR 2BP01
DROP OWNED BY auditor;
--> DROP OWNED
REASSIGN OWNED BY portal TO keeper;
--> REASSIGN OWNED
DROP OWNED BY portal, keeper;
--> DROP OWNED
DROP ROLE auditor, portal, keeper;
--> DROP ROLE

=== a_lock_timeout_in_a_definers_routine_quotes_no_key
-- Fixed (S3): a handler for another error made the timeout an error while the routine's owner could still read the key.
CREATE USER buyer; CREATE TABLE vouchers (code text PRIMARY KEY, holder text); INSERT INTO vouchers VALUES ('GIFT');
--> ok
CREATE FUNCTION reserve() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$
  DECLARE detail text;
  BEGIN UPDATE vouchers SET holder = 'sold'; RETURN true;
  EXCEPTION WHEN lock_not_available THEN GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL; RETURN detail LIKE '%GIFT%'; END $$;
--> CREATE FUNCTION
BEGIN; SELECT FROM vouchers FOR UPDATE;
--> ok
[b] \connect user=buyer
[b] SET lock_timeout = 20;
--> SET
[b] SELECT reserve() AS is_quoted;
--> is_quoted:bool
--> f
