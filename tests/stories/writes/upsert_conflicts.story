=== upsert_conflicts
-- An upsert judges conflicts by the rows as they are now, with its own statement's changes.
CREATE TABLE stays (guest int UNIQUE, days int4range, CONSTRAINT apart EXCLUDE USING gist (days WITH &&));
--> CREATE TABLE
INSERT INTO stays VALUES (1, '[1,3)'), (2, '[3,5)'), (3, '[5,7)'), (4, '[7,9)');
--> INSERT 0 4
WITH old AS (DELETE FROM stays RETURNING *) INSERT INTO stays SELECT * FROM old ORDER BY guest ON CONFLICT DO NOTHING;
--> INSERT 0 4
-- A row that stays is found behind those that go.
WITH old AS (DELETE FROM stays WHERE guest < 3 RETURNING *) INSERT INTO stays SELECT max(guest), '[0,6)' FROM old ON CONFLICT DO NOTHING;
--> INSERT 0 0
WITH old AS (DELETE FROM stays RETURNING *) INSERT INTO stays SELECT max(guest), '[0,9)' FROM old ON CONFLICT ON CONSTRAINT apart DO NOTHING;
--> INSERT 0 1
WITH old AS (UPDATE stays SET days = '[0,5)' RETURNING *) INSERT INTO stays SELECT 5, '[5,9)' FROM old ON CONFLICT DO NOTHING;
--> INSERT 0 1
WITH old AS (UPDATE stays SET guest = 6 WHERE guest = 5 RETURNING *) INSERT INTO stays SELECT 5, days FROM old ON CONFLICT DO NOTHING;
--> INSERT 0 0
WITH new AS (INSERT INTO stays VALUES (7, '[20,30)') RETURNING *) INSERT INTO stays SELECT 8, '[25,35)' FROM new ON CONFLICT DO NOTHING;
--> INSERT 0 0
-- A row that is skipped takes nothing.
INSERT INTO stays VALUES (7, '[40,50)'), (8, '[40,50)'), (9, '[45,55)'), (9, '[50,55)') ON CONFLICT DO NOTHING;
--> INSERT 0 2
TABLE stays;
--> guest:int4 | days:int4range
--> 4 | [0,5)
--> 6 | [5,9)
--> 7 | [20,30)
--> 8 | [40,50)
--> 9 | [50,55)
CREATE TABLE rooms (floor int, days int4range) PARTITION BY LIST (floor);
--> CREATE TABLE
CREATE TABLE ground (days int4range, floor int, EXCLUDE USING gist (days WITH &&));
--> CREATE TABLE
ALTER TABLE rooms ATTACH PARTITION ground DEFAULT;
--> ALTER TABLE
INSERT INTO rooms VALUES (0, '[1,5)'), (0, '[2,6)') ON CONFLICT DO NOTHING;
--> INSERT 0 1
WITH old AS (DELETE FROM ground RETURNING *) INSERT INTO rooms SELECT 0, '[1,7)' FROM old ON CONFLICT DO NOTHING;
--> INSERT 0 1
WITH old AS (DELETE FROM rooms RETURNING *) INSERT INTO ground SELECT '[1,8)', 0 FROM old ON CONFLICT DO NOTHING;
--> INSERT 0 1
TABLE rooms;
--> floor:int4 | days:int4range
--> 0 | [1,8)
-- A routine frees the key of an earlier row.
CREATE TABLE prices (event int, price int, is_current bool DEFAULT true);
--> CREATE TABLE
CREATE UNIQUE INDEX ON prices (event) WHERE is_current;
--> CREATE INDEX
CREATE FUNCTION retire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE prices SET is_current = false WHERE event = new.event AND price < new.price; RETURN new; END $$;
--> CREATE FUNCTION
CREATE TRIGGER retire BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION retire();
--> CREATE TRIGGER
INSERT INTO prices VALUES (1, 50), (1, 60), (1, 55) ON CONFLICT DO NOTHING;
--> INSERT 0 2
INSERT INTO prices VALUES (1, 40), (1, 70), (1, 80) ON CONFLICT (event) WHERE is_current DO UPDATE SET price = excluded.price;
--> INSERT 0 3
INSERT INTO prices VALUES (1, 90), (1, 10) ON CONFLICT (event) WHERE is_current DO UPDATE SET price = excluded.price;
--> ERROR 21000
INSERT INTO prices VALUES (1, 20), (1, 10) ON CONFLICT (event) WHERE is_current DO UPDATE SET price = excluded.price;
--> ERROR 21000
TABLE prices;
--> event:int4 | price:int4 | is_current:bool
--> 1 | 40 | f
--> 1 | 50 | f
--> 1 | 70 | f
--> 1 | 80 | t
-- It does so only now and then, so that some changes have been written and others have not.
CREATE TABLE holds (seat int PRIMARY KEY, turn int);
--> CREATE TABLE
CREATE FUNCTION release_at(turn int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF turn = 4 THEN DELETE FROM holds WHERE seat = 1; END IF; RETURN turn; END $$;
--> CREATE FUNCTION
INSERT INTO holds SELECT seat, release_at(turn::int) FROM unnest('{1,2,2,3,1,1,2,3}'::int[]) WITH ORDINALITY AS wish (seat, turn) ON CONFLICT DO NOTHING;
--> INSERT 0 4
TABLE holds;
--> seat:int4 | turn:int4
--> 1 | 5
--> 2 | 2
--> 3 | 4
WITH old AS (UPDATE holds SET turn = turn + 1 RETURNING *) INSERT INTO holds TABLE old ON CONFLICT DO NOTHING;
--> INSERT 0 0
WITH old AS (UPDATE holds SET turn = turn + 1 RETURNING seat) INSERT INTO holds TABLE old ON CONFLICT (seat) DO UPDATE SET turn = 0;
--> ERROR 21000
INSERT INTO holds VALUES (1, 1), (1, 1) ON CONFLICT (seat) DO UPDATE SET turn = holds.turn + 1;
--> ERROR 21000
INSERT INTO holds VALUES (1, 1), (1, 2) ON CONFLICT (seat) DO UPDATE SET seat = 9;
--> INSERT 0 2
TABLE holds;
--> seat:int4 | turn:int4
--> 1 | 2
--> 2 | 3
--> 3 | 5
--> 9 | 6
