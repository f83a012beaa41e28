=== an_upsert_finds_a_not_in_index_by_its_inequalities
-- Fixed (S5): `ON CONFLICT … WHERE stage <> 8 AND stage <> 9` gets 42P10 for an index with `NOT IN (8, 9)`.
CREATE TABLE jobs (id int, stage int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON jobs (id) WHERE stage NOT IN (8, 9);
--> CREATE INDEX
CREATE INDEX ON jobs (id) WHERE stage NOT IN (8, NULL);
--> CREATE INDEX
INSERT INTO jobs VALUES (1, 1), (1, 8), (1, 9), (1, NULL);
--> INSERT 0 4
INSERT INTO jobs VALUES (1, 2) ON CONFLICT (id) WHERE stage <> 8 AND stage <> 9 DO NOTHING;
--> INSERT 0 0
INSERT INTO jobs VALUES (1, 2) ON CONFLICT (id) WHERE stage < 8 DO NOTHING;
--> INSERT 0 0
INSERT INTO jobs VALUES (1, 2) ON CONFLICT (id) WHERE stage NOT IN (9, 8, 7) DO NOTHING;
--> INSERT 0 0
INSERT INTO jobs VALUES (1, 2) ON CONFLICT (id) WHERE stage <> 8 DO NOTHING;
--> ERROR 42P10
INSERT INTO jobs VALUES (1, 2) ON CONFLICT (id) WHERE stage <= 8 DO NOTHING;
--> ERROR 42P10
INSERT INTO jobs VALUES (1, 2) ON CONFLICT (id) WHERE stage <> 8 OR stage <> 9 DO NOTHING;
--> ERROR 42P10
SELECT count(*) FROM jobs WHERE id = 1 AND stage <> 8 AND stage <> 9;
--> count:int8
--> 1
SELECT count(*) FROM jobs WHERE id = 1 AND stage <> 8;
--> count:int8
--> 2
SELECT count(*) FROM jobs WHERE id = 1 AND stage <= 8;
--> count:int8
--> 2
SELECT count(*) FROM jobs WHERE id = 1 AND stage > 8;
--> count:int8
--> 1
SELECT count(*) FROM jobs WHERE id = 1 AND stage NOT IN (7, 8);
--> count:int8
--> 2
SELECT count(*) FROM jobs WHERE id = 1 AND stage <> ALL ('{}');
--> count:int8
--> 4

=== an_upsert_finds_its_partial_index_by_a_parameter
-- Fixed (S5): an upsert on a partial unique index fails with 42P10 if the index's condition has a bound parameter, as SQLAlchemy sends it.
CREATE TABLE holds (seat int, fan int, status varchar(10));
--> CREATE TABLE
CREATE UNIQUE INDEX ON holds (seat) WHERE status = 'active';
--> CREATE INDEX
INSERT INTO holds VALUES (7, 1, 'active');
--> INSERT 0 1
INSERT INTO holds VALUES ($1, $2, 'active') ON CONFLICT (seat) WHERE status = $3::VARCHAR DO NOTHING;
<-- $1:int2 "7"
<-- $2:int2 "2"
<-- $3 "active"
--> INSERT 0 0
INSERT INTO holds VALUES ($1, $2, 'active') ON CONFLICT (seat) WHERE status = $3::VARCHAR DO UPDATE SET fan = excluded.fan RETURNING fan;
<-- $1:int2 "7"
<-- $2:int2 "2"
<-- $3 "active"
--> fan:int4
--> 2

=== an_upsert_is_not_excluded_by_a_row_that_its_statement_has_removed
-- Fixed (S1): under an exclusion constraint, `WITH old AS (DELETE … RETURNING …) INSERT … FROM old ON CONFLICT DO NOTHING` deletes the rows and inserts none.
CREATE EXTENSION btree_gist;
--> CREATE EXTENSION
CREATE TABLE bookings (venue int, during int4range, EXCLUDE USING gist (venue WITH =, during WITH &&));
--> CREATE TABLE
DELETE FROM bookings;
--> DELETE 0
INSERT INTO bookings VALUES (1, '[1,9)');
--> INSERT 0 1
WITH old AS (DELETE FROM bookings RETURNING *) INSERT INTO bookings SELECT venue, during + '[9,12)' FROM old;
--> INSERT 0 1
SELECT string_agg(during::text, ' ' ORDER BY during) FROM bookings;
--> string_agg:text
--> [1,12)
DELETE FROM bookings;
--> DELETE 1
INSERT INTO bookings VALUES (1, '[1,9)');
--> INSERT 0 1
WITH old AS (DELETE FROM bookings RETURNING *) INSERT INTO bookings SELECT venue, during + '[9,12)' FROM old ON CONFLICT DO NOTHING;
--> INSERT 0 1
SELECT string_agg(during::text, ' ' ORDER BY during) FROM bookings;
--> string_agg:text
--> [1,12)
DELETE FROM bookings;
--> DELETE 1
INSERT INTO bookings VALUES (1, '[1,9)');
--> INSERT 0 1
WITH old AS (UPDATE bookings SET during = '[1,5)' RETURNING *) INSERT INTO bookings SELECT venue, '[5,9)' FROM old ON CONFLICT DO NOTHING;
--> INSERT 0 1
SELECT string_agg(during::text, ' ' ORDER BY during) FROM bookings;
--> string_agg:text
--> [1,5) [5,9)
DELETE FROM bookings;
--> DELETE 2
INSERT INTO bookings VALUES (1, '[1,9)');
--> INSERT 0 1
WITH new AS (INSERT INTO bookings VALUES (1, '[20,30)') RETURNING *) INSERT INTO bookings SELECT venue, '[25,35)' FROM new ON CONFLICT DO NOTHING;
--> INSERT 0 0
SELECT string_agg(during::text, ' ' ORDER BY during) FROM bookings;
--> string_agg:text
--> [1,9) [20,30)

=== an_upsert_takes_a_key_that_a_trigger_has_just_freed
-- Fixed (S1): an INSERT … ON CONFLICT DO NOTHING of several rows drops one that conflicts with nothing, if a trigger has freed its key from an earlier row of the statement.
CREATE FUNCTION retire() RETURNS trigger LANGUAGE plpgsql AS $$
              BEGIN UPDATE prices SET is_current = false WHERE event = new.event; RETURN new; END $$;
--> CREATE FUNCTION
DROP TABLE IF EXISTS prices;
--> DROP TABLE
CREATE TABLE prices (event int, price int, is_current bool DEFAULT true);
--> CREATE TABLE
CREATE UNIQUE INDEX ON prices (event) WHERE is_current;
--> CREATE INDEX
CREATE TRIGGER retire BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION retire();
--> CREATE TRIGGER
INSERT INTO prices VALUES (1, 50), (1, 60);
--> INSERT 0 2
SELECT price FROM prices WHERE is_current;
--> price:int4
--> 60
DROP TABLE IF EXISTS prices;
--> DROP TABLE
CREATE TABLE prices (event int, price int, is_current bool DEFAULT true);
--> CREATE TABLE
CREATE UNIQUE INDEX ON prices (event) WHERE is_current;
--> CREATE INDEX
CREATE TRIGGER retire BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION retire();
--> CREATE TRIGGER
INSERT INTO prices VALUES (1, 50), (1, 60) ON CONFLICT DO NOTHING;
--> INSERT 0 2
SELECT price FROM prices WHERE is_current;
--> price:int4
--> 60
DROP TABLE IF EXISTS prices;
--> DROP TABLE
CREATE TABLE prices (event int, price int, is_current bool DEFAULT true);
--> CREATE TABLE
ALTER TABLE prices ADD EXCLUDE (event WITH =) WHERE (is_current);
--> ALTER TABLE
CREATE TRIGGER retire BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION retire();
--> CREATE TRIGGER
INSERT INTO prices VALUES (1, 50), (1, 60);
--> INSERT 0 2
SELECT price FROM prices WHERE is_current;
--> price:int4
--> 60
DROP TABLE IF EXISTS prices;
--> DROP TABLE
CREATE TABLE prices (event int, price int, is_current bool DEFAULT true);
--> CREATE TABLE
ALTER TABLE prices ADD EXCLUDE (event WITH =) WHERE (is_current);
--> ALTER TABLE
CREATE TRIGGER retire BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION retire();
--> CREATE TRIGGER
INSERT INTO prices VALUES (1, 50), (1, 60) ON CONFLICT DO NOTHING;
--> INSERT 0 2
SELECT price FROM prices WHERE is_current;
--> price:int4
--> 60
DROP TABLE IF EXISTS prices;
--> DROP TABLE
CREATE TABLE prices (event int, price int, is_current bool DEFAULT true);
--> CREATE TABLE
CREATE UNIQUE INDEX ON prices (event) WHERE is_current;
--> CREATE INDEX
CREATE TRIGGER retire BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION retire();
--> CREATE TRIGGER
INSERT INTO prices VALUES (1, 50), (1, 60) ON CONFLICT (event) WHERE is_current DO UPDATE SET price = excluded.price;
--> INSERT 0 2
SELECT price FROM prices WHERE is_current;
--> price:int4
--> 60

=== an_upsert_does_not_update_what_its_function_inserted
-- Fixed (S2): an upsert updates a row that a function in the same statement has inserted, where PostgreSQL fails with 21000.
CREATE TABLE wallets (id int PRIMARY KEY, cents int);
--> CREATE TABLE
CREATE FUNCTION opened(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO wallets VALUES (n, 0) RETURNING id';
--> CREATE FUNCTION
INSERT INTO wallets SELECT opened(1), 5 ON CONFLICT (id) DO UPDATE SET cents = 9;
--> ERROR 21000

=== an_upsert_fires_the_triggers_of_generated_columns_as_in_postgresql
-- Fixed (S2): an upsert does not fire an `UPDATE OF` trigger of a generated column whose inputs it leaves alone, so an audit table lacks PostgreSQL's row.
CREATE TABLE lines (id int PRIMARY KEY, price int, note int, total int GENERATED ALWAYS AS (price * 2) STORED);
--> CREATE TABLE
CREATE TABLE audit (id int);
--> CREATE TABLE
INSERT INTO lines VALUES (1, 1, 1);
--> INSERT 0 1
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (new.id); RETURN new; END$$;
--> CREATE FUNCTION
CREATE TRIGGER noted AFTER UPDATE OF total ON lines FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
UPDATE lines SET note = 2;
--> UPDATE 1
SELECT count(*) FROM audit;
--> count:int8
--> 0
INSERT INTO lines VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET note = 5;
--> INSERT 0 1
SELECT count(*) FROM audit;
--> count:int8
--> 1
--[postgres18]> count:int8
--[postgres18]> 0

=== an_upsert_sees_the_rows_of_its_own_statement
-- Fixed (S2): ON CONFLICT DO NOTHING fails with 23505 when another part of the same statement has inserted or updated the row.
CREATE TABLE people (email text PRIMARY KEY, visits int DEFAULT 0);
--> CREATE TABLE
INSERT INTO people VALUES ('old@x');
--> INSERT 0 1
WITH buyer AS (INSERT INTO people VALUES ('new@x') ON CONFLICT DO NOTHING), seller AS (INSERT INTO people VALUES ('new@x') ON CONFLICT DO NOTHING) SELECT 1;
--> ?column?:int4
--> 1
WITH seen AS (UPDATE people SET visits = visits + 1 WHERE email = 'old@x' RETURNING email)
                                                    INSERT INTO people SELECT email FROM seen ON CONFLICT DO NOTHING;
--> INSERT 0 0
