=== triggers
-- Triggers: when they fire, what they see and what they may change.
CREATE TABLE events (id int PRIMARY KEY, name text NOT NULL, remaining int CHECK (remaining >= 0), version int DEFAULT 0,
  loud text GENERATED ALWAYS AS (upper(name)) STORED);
--> CREATE TABLE
CREATE TABLE trail (at serial, what text);
--> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO trail (what) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, TG_ARGV[0], OLD, NEW));
  RETURN coalesce(NEW, OLD);
END $$;
--> CREATE FUNCTION
CREATE FUNCTION drain() RETURNS SETOF text LANGUAGE sql
  AS 'WITH gone AS (DELETE FROM trail RETURNING *) SELECT what FROM gone ORDER BY at';
--> CREATE FUNCTION
CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.name = 'skip' THEN RETURN NULL; END IF;
  NEW.name := coalesce(trim(NEW.name), 'untitled');
  NEW.version = coalesce(OLD.version, 0) + 1;
  RETURN NEW;
END $$;
--> CREATE FUNCTION
CREATE TRIGGER b_tidy BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION tidy();
--> CREATE TRIGGER
CREATE TRIGGER c_row AFTER INSERT OR UPDATE OR DELETE ON events FOR EACH ROW EXECUTE PROCEDURE note('first', 2);
--> CREATE TRIGGER
CREATE TRIGGER a_row BEFORE INSERT OR DELETE ON events FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER opening BEFORE INSERT OR UPDATE ON events EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER closing AFTER INSERT OR UPDATE ON events EXECUTE FUNCTION note();
--> CREATE TRIGGER
INSERT INTO events VALUES (1, ' gala ', 10), (2, 'skip', 10), (3, NULL, 10) RETURNING *;
--> id:int4 | name:text | remaining:int4 | version:int4 | loud:text
--> 1 | gala | 10 | 1 | GALA
--> 3 | untitled | 10 | 1 | UNTITLED
SELECT * FROM drain() WITH ORDINALITY ORDER BY 2;
--> drain:text | ordinality:int8
--> opening BEFORE STATEMENT INSERT events | 1
--> a_row BEFORE ROW INSERT events (1," gala ",10,0,) | 2
--> a_row BEFORE ROW INSERT events (2,skip,10,0,) | 3
--> a_row BEFORE ROW INSERT events (3,,10,0,) | 4
--> c_row AFTER ROW INSERT events first (1,gala,10,1,GALA) | 5
--> c_row AFTER ROW INSERT events first (3,untitled,10,1,UNTITLED) | 6
--> closing AFTER STATEMENT INSERT events | 7
-- A counter's update is shown to the trigger as whole rows.
UPDATE events SET remaining = remaining - 2 WHERE id = 1;
--> UPDATE 1
UPDATE events SET remaining = 0 WHERE false;
--> UPDATE 0
SELECT * FROM drain() WITH ORDINALITY ORDER BY 2;
--> drain:text | ordinality:int8
--> opening BEFORE STATEMENT UPDATE events | 1
--> c_row AFTER ROW UPDATE events first (1,gala,10,1,GALA) (1,gala,8,2,GALA) | 2
--> closing AFTER STATEMENT UPDATE events | 3
--> opening BEFORE STATEMENT UPDATE events | 4
--> closing AFTER STATEMENT UPDATE events | 5
INSERT INTO events VALUES (1, 'x', 1), (4, 'y', 1) ON CONFLICT (id) DO UPDATE SET remaining = events.remaining + excluded.version;
--> INSERT 0 2
SELECT * FROM drain() WITH ORDINALITY ORDER BY 2;
--> drain:text | ordinality:int8
--> opening BEFORE STATEMENT INSERT events | 1
--> opening BEFORE STATEMENT UPDATE events | 2
--> a_row BEFORE ROW INSERT events (1,x,1,0,) | 3
--> a_row BEFORE ROW INSERT events (4,y,1,0,) | 4
--> c_row AFTER ROW UPDATE events first (1,gala,8,2,GALA) (1,gala,9,3,GALA) | 5
--> c_row AFTER ROW INSERT events first (4,y,1,1,Y) | 6
--> closing AFTER STATEMENT UPDATE events | 7
--> closing AFTER STATEMENT INSERT events | 8
DELETE FROM events WHERE id = 4;
--> DELETE 1
SELECT * FROM drain() WITH ORDINALITY ORDER BY 2;
--> drain:text | ordinality:int8
--> a_row BEFORE ROW DELETE events (4,y,1,1,Y) | 1
--> c_row AFTER ROW DELETE events first (4,y,1,1,Y) | 2
SELECT tgname, tgtype, tgenabled, tgnargs, pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'events'::regclass;
--> tgname:name | tgtype:int2 | tgenabled:char | tgnargs:int2 | pg_get_triggerdef:text
--> a_row | 15 | O | 0 | CREATE TRIGGER a_row BEFORE INSERT OR DELETE ON public.events FOR EACH ROW EXECUTE FUNCTION note()
--> b_tidy | 23 | O | 0 | CREATE TRIGGER b_tidy BEFORE INSERT OR UPDATE ON public.events FOR EACH ROW EXECUTE FUNCTION tidy()
--> c_row | 29 | O | 2 | CREATE TRIGGER c_row AFTER INSERT OR DELETE OR UPDATE ON public.events FOR EACH ROW EXECUTE FUNCTION note('first', '2')
--> closing | 20 | O | 0 | CREATE TRIGGER closing AFTER INSERT OR UPDATE ON public.events FOR EACH STATEMENT EXECUTE FUNCTION note()
--> opening | 22 | O | 0 | CREATE TRIGGER opening BEFORE INSERT OR UPDATE ON public.events FOR EACH STATEMENT EXECUTE FUNCTION note()
SELECT trigger_name, event_manipulation, action_order, action_statement FROM information_schema.triggers;
--> trigger_name:name | event_manipulation:varchar | action_order:int4 | action_statement:varchar
--> a_row | DELETE | 1 | EXECUTE FUNCTION note()
--> a_row | INSERT | 1 | EXECUTE FUNCTION note()
--> b_tidy | INSERT | 2 | EXECUTE FUNCTION tidy()
--> b_tidy | UPDATE | 1 | EXECUTE FUNCTION tidy()
--> c_row | DELETE | 1 | EXECUTE FUNCTION note('first', '2')
--> c_row | INSERT | 1 | EXECUTE FUNCTION note('first', '2')
--> c_row | UPDATE | 1 | EXECUTE FUNCTION note('first', '2')
--> closing | INSERT | 1 | EXECUTE FUNCTION note()
--> closing | UPDATE | 1 | EXECUTE FUNCTION note()
--> opening | INSERT | 1 | EXECUTE FUNCTION note()
--> opening | UPDATE | 1 | EXECUTE FUNCTION note()
CREATE TRIGGER closing AFTER INSERT ON events EXECUTE FUNCTION note();
--> ERROR 42710
CREATE TRIGGER other AFTER INSERT ON events EXECUTE FUNCTION drain();
--> ERROR 42P17
CREATE TRIGGER other AFTER INSERT ON events EXECUTE FUNCTION nothing();
--> ERROR 42883
CREATE TRIGGER other AFTER INSERT ON events FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION note();
--> ERROR 42P17
CREATE TRIGGER other AFTER UPDATE ON events WHEN (NEW.id = 1) EXECUTE FUNCTION note();
--> ERROR 42P17
SELECT note();
--> ERROR 0A000
DROP FUNCTION tidy;
--> ERROR 2BP01
DROP FUNCTION tidy CASCADE;
--> DROP FUNCTION
DROP TRIGGER opening ON events;
--> DROP TRIGGER
DROP TRIGGER opening ON events;
--> ERROR 42704
DROP TRIGGER IF EXISTS opening ON nowhere;
--> DROP TRIGGER
ALTER TABLE events DISABLE TRIGGER USER;
--> ALTER TABLE
-- UPDATE OF, and WHEN.
CREATE TRIGGER renamed AFTER UPDATE OF name ON events FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER sold_out AFTER UPDATE ON events FOR EACH ROW WHEN (NEW.remaining = 0 AND OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION note();
--> CREATE TRIGGER
UPDATE events SET remaining = remaining - 9;
--> UPDATE 2
UPDATE events SET name = name WHERE id = 1;
--> UPDATE 1
SELECT * FROM drain() WITH ORDINALITY ORDER BY 2;
--> drain:text | ordinality:int8
--> sold_out AFTER ROW UPDATE events (1,gala,9,3,GALA) (1,gala,0,3,GALA) | 1
--> renamed AFTER ROW UPDATE events (1,gala,0,3,GALA) (1,gala,0,3,GALA) | 2
ALTER TABLE events RENAME remaining TO unsold;
--> ALTER TABLE
ALTER TRIGGER sold_out ON events RENAME TO gone;
--> ALTER TRIGGER
UPDATE events SET unsold = unsold - 1 WHERE id = 3;
--> UPDATE 1
SELECT * FROM drain();
--> drain:text
--> gone AFTER ROW UPDATE events (3,untitled,1,1,UNTITLED) (3,untitled,0,1,UNTITLED)
ALTER TABLE events DROP unsold;
--> ERROR 2BP01
ALTER TABLE events DROP version;
--> ALTER TABLE
ALTER TABLE events DROP unsold CASCADE;
--> ALTER TABLE
SELECT tgname, tgenabled FROM pg_trigger WHERE tgrelid = 'events'::regclass;
--> tgname:name | tgenabled:char
--> a_row | D
--> c_row | D
--> closing | D
--> renamed | O
-- The actions of foreign keys fire triggers.
CREATE TABLE orders (id int PRIMARY KEY, event int REFERENCES events ON DELETE CASCADE ON UPDATE SET NULL);
--> CREATE TABLE
INSERT INTO orders VALUES (1, 1), (2, 3);
--> INSERT 0 2
CREATE TRIGGER early BEFORE UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER late AFTER UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
DELETE FROM events WHERE id = 1;
--> DELETE 1
UPDATE events SET id = 5;
--> UPDATE 1
SELECT * FROM drain() WITH ORDINALITY ORDER BY 2;
--> drain:text | ordinality:int8
--> early BEFORE ROW DELETE orders (1,1) | 1
--> late AFTER ROW DELETE orders (1,1) | 2
--> early BEFORE ROW UPDATE orders (2,3) (2,) | 3
--> late AFTER ROW UPDATE orders (2,3) (2,) | 4
-- A BEFORE trigger sees the rows before its own, and an AFTER trigger sees them all.
CREATE TABLE queue (id int PRIMARY KEY, ahead bigint, event int REFERENCES events);
--> CREATE TABLE
CREATE FUNCTION count_ahead() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  SELECT count(*) INTO NEW.ahead FROM queue;
  INSERT INTO trail (what) VALUES (TG_WHEN || NEW.ahead);
  RETURN NEW;
EXCEPTION WHEN OTHERS THEN RETURN NULL;
END $$;
--> CREATE FUNCTION
CREATE TRIGGER early BEFORE INSERT ON queue FOR EACH ROW EXECUTE FUNCTION count_ahead();
--> CREATE TRIGGER
CREATE TRIGGER late AFTER INSERT ON queue FOR EACH ROW EXECUTE FUNCTION count_ahead();
--> CREATE TRIGGER
INSERT INTO queue (id) VALUES (1), (2), (3) RETURNING ahead;
--> ahead:int8
--> 0
--> 1
--> 2
SELECT * FROM drain() WITH ORDINALITY ORDER BY 2;
--> drain:text | ordinality:int8
--> BEFORE0 | 1
--> BEFORE1 | 2
--> BEFORE2 | 3
--> AFTER3 | 4
--> AFTER3 | 5
--> AFTER3 | 6
INSERT INTO queue (id) SELECT id + 10 FROM queue;
--> INSERT 0 3
INSERT INTO queue (id) VALUES (4), (4), (5);
--> ERROR 23505
INSERT INTO queue (id, event) VALUES (4, 99), (5, 5);
--> ERROR 23503
SELECT * FROM queue;
--> id:int4 | ahead:int8 | event:int4
--> 1 | 0 | NULL
--> 11 | 3 | NULL
--> 12 | 4 | NULL
--> 13 | 5 | NULL
--> 2 | 1 | NULL
--> 3 | 2 | NULL
-- A trigger may change other rows of its table afterwards, but not the statement's own rows beforehand.
CREATE FUNCTION close_up() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE queue SET ahead = ahead - 1 WHERE id > OLD.id; RETURN OLD; END $$;
--> CREATE FUNCTION
CREATE TRIGGER leaving BEFORE DELETE ON queue FOR EACH ROW EXECUTE FUNCTION close_up();
--> CREATE TRIGGER
DELETE FROM queue WHERE id = 1;
--> DELETE 1
DELETE FROM queue WHERE id IN (2, 3);
--> ERROR 27000
CREATE OR REPLACE TRIGGER leaving AFTER DELETE ON queue FOR EACH ROW EXECUTE FUNCTION close_up();
--> CREATE TRIGGER
DELETE FROM queue WHERE id IN (2, 3);
--> DELETE 2
SELECT * FROM queue;
--> id:int4 | ahead:int8 | event:int4
--> 11 | 0 | NULL
--> 12 | 1 | NULL
--> 13 | 2 | NULL
-- An error in a trigger undoes the statement, and a new function takes effect at once.
CREATE OR REPLACE FUNCTION close_up() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN RAISE 'the queue is closed' USING ERRCODE = 'restrict_violation'; END $$;
--> CREATE FUNCTION
DELETE FROM queue;
--> ERROR 23001
SELECT count(*) FROM queue;
--> count:int8
--> 3
CREATE OR REPLACE FUNCTION count_ahead() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1, 2); END $$;
--> CREATE FUNCTION
INSERT INTO queue (id) VALUES (7);
--> ERROR 42804
CREATE OR REPLACE FUNCTION count_ahead() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO queue (id) VALUES (NEW.id + 1); RETURN NEW; END $$;
--> CREATE FUNCTION
INSERT INTO queue (id) VALUES (100);
--> ERROR 54001
DROP TABLE queue;
--> DROP TABLE
DROP FUNCTION count_ahead, close_up;
--> DROP FUNCTION

-- A row's triggers and cascades come before the next row's, and those of its children after the last row's.
CREATE SCHEMA turns;
--> CREATE SCHEMA
SET search_path = turns;
--> SET
CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE lines (id int PRIMARY KEY, parent int REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE, other int REFERENCES orders ON DELETE SET NULL ON UPDATE CASCADE);
--> CREATE TABLE
CREATE TABLE parts (line int REFERENCES lines ON DELETE CASCADE);
--> CREATE TABLE
CREATE TABLE seen (place serial, what text);
--> CREATE TABLE
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO seen (what) SELECT concat_ws(' ', TG_NAME, OLD.id, count(*), sum(parent), count(other), (SELECT count(*) FROM parts)) FROM lines; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE FUNCTION after(query text) RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN
  DELETE FROM orders; DELETE FROM seen; INSERT INTO orders VALUES (1), (2), (3);
  INSERT INTO lines VALUES (1, 1, 3), (2, 2, NULL), (3, 3, 1); INSERT INTO parts VALUES (1), (2), (3);
  EXECUTE query; RETURN QUERY SELECT string_agg(what, ', ' ORDER BY place) FROM seen; END $$;
--> CREATE FUNCTION
CREATE TRIGGER late AFTER UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION look();
--> CREATE TRIGGER
SELECT after('DELETE FROM orders');
--> after:text
--> late 1 2 5 0 3, late 2 1 3 0 3, late 3 0 0 3
CREATE TRIGGER "Early" AFTER UPDATE OR DELETE ON orders FOR EACH ROW WHEN (OLD.id <> 2) EXECUTE FUNCTION look();
--> CREATE TRIGGER
CREATE TRIGGER line AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION look();
--> CREATE TRIGGER
SELECT after('DELETE FROM orders');
--> after:text
--> Early 1 3 6 2 3, late 1 2 5 0 3, late 2 1 3 0 3, Early 3 1 3 0 3, late 3 0 0 3, line 1 0 0 2, line 2 0 0 1, line 3 0 0 0
CREATE TRIGGER whole AFTER DELETE ON orders EXECUTE FUNCTION look();
--> CREATE TRIGGER
CREATE TRIGGER all_lines AFTER DELETE ON lines EXECUTE FUNCTION look();
--> CREATE TRIGGER
SELECT after('DELETE FROM orders WHERE id = 2');
--> after:text
--> late 2 2 4 2 3, whole 2 4 2 3, line 2 2 4 2 2, all_lines 2 4 2 2
SELECT after('UPDATE orders SET id = id + 10');
--> after:text
--> Early 1 3 6 2 3, late 1 3 16 2 3, late 2 3 26 2 3, Early 3 3 26 2 3, late 3 3 36 2 3
CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE lines SET parent = 3 WHERE parent = OLD.id + 1; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER adopting AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION adopt();
--> CREATE TRIGGER
SELECT after('DELETE FROM orders WHERE id < 3');
--> ERROR 23503
SELECT * FROM lines;
--> id:int4 | parent:int4 | other:int4
--> 1 | 11 | 13
--> 2 | 12 | NULL
--> 3 | 13 | 11
CREATE TABLE invoices (parent int REFERENCES orders);
--> CREATE TABLE
INSERT INTO invoices VALUES (3);
--> ERROR 23503
CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM invoices; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER too_late AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION forget();
--> CREATE TRIGGER
DELETE FROM orders;
--> ERROR 23503
ALTER TRIGGER too_late ON orders RENAME TO "In time";
--> ALTER TRIGGER
DELETE FROM orders;
--> ERROR 23503
RESET search_path;
--> RESET
