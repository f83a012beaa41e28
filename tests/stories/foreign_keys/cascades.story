=== cascades
-- The order of triggers and actions in a cascade.
CREATE TABLE trail (at serial, what text);
--> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN INSERT INTO trail (what) VALUES (concat(TG_NAME, OLD)); RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
CREATE FUNCTION drain() RETURNS text LANGUAGE sql
  AS $$ WITH gone AS (DELETE FROM trail RETURNING *) SELECT string_agg(what, ' ' ORDER BY at) FROM gone $$;
--> CREATE FUNCTION
CREATE TABLE venues (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE halls (id int PRIMARY KEY, venue int REFERENCES venues ON DELETE CASCADE);
--> CREATE TABLE
CREATE TABLE shows (id int PRIMARY KEY, venue int REFERENCES venues ON DELETE CASCADE);
--> CREATE TABLE
CREATE TABLE seats (id int PRIMARY KEY, hall int REFERENCES halls ON DELETE CASCADE, show int REFERENCES shows ON DELETE SET NULL);
--> CREATE TABLE
CREATE PROCEDURE fill() LANGUAGE sql AS $$
  INSERT INTO venues VALUES (1), (2); INSERT INTO halls VALUES (10, 2), (11, 1); INSERT INTO shows VALUES (20, 1), (21, 2);
  INSERT INTO seats VALUES (30, 10, 20), (31, 11, 21) $$;
--> CREATE PROCEDURE
-- Only the grandchildren have a trigger.
CREATE TRIGGER seat AFTER UPDATE OR DELETE ON seats FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CALL fill();
--> CALL
DELETE FROM venues WHERE id IN (1, 2);
--> DELETE 2
SELECT drain();
--> drain:text
--> seat(31,11,21) seat(30,10,20) seat(30,10,)
-- Those for a statement follow the last action on their table.
CREATE TRIGGER all_seats AFTER UPDATE OR DELETE ON seats EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER all_halls AFTER DELETE ON halls EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER all_venues AFTER DELETE ON venues EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER show AFTER DELETE ON shows FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER before_hall BEFORE DELETE ON halls FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CALL fill();
--> CALL
DELETE FROM venues WHERE id IN (1, 2);
--> DELETE 2
SELECT drain();
--> drain:text
--> before_hall(11,1) before_hall(10,2) all_venues show(20,1) all_halls show(21,2) seat(31,11,21) seat(30,10,20) seat(30,10,) all_seats all_seats
-- A BEFORE trigger gives a child to a parent that is yet to come.
CREATE FUNCTION move() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN INSERT INTO halls SELECT 12, 2 WHERE OLD.id = 11; RETURN OLD; END $$;
--> CREATE FUNCTION
CREATE TRIGGER move BEFORE DELETE ON halls FOR EACH ROW EXECUTE FUNCTION move();
--> CREATE TRIGGER
ALTER TABLE halls ALTER CONSTRAINT halls_venue_fkey INITIALLY DEFERRED;
--> ALTER TABLE
CALL fill();
--> CALL
DELETE FROM venues WHERE id IN (1, 2);
--> DELETE 2
SELECT drain(), count(*) FROM halls;
--> drain:text | count:int8
--> before_hall(11,1) before_hall(10,2) before_hall(12,2) all_venues show(20,1) all_halls show(21,2) seat(31,11,21) seat(30,10,20) seat(30,10,) all_seats all_seats | 0
