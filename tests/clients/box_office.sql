-- A little of everything that a schema can hold.
CREATE SCHEMA box_office;
SET search_path = box_office;

CREATE TYPE tier AS ENUM ('stalls', 'circle', 'the gods');
CREATE SEQUENCE invoice_numbers START 1000 INCREMENT 10;

CREATE TABLE fans (
    id      serial PRIMARY KEY,
    email   varchar(80) NOT NULL UNIQUE,
    joined  timestamptz NOT NULL DEFAULT now(),
    token   uuid DEFAULT gen_random_uuid(),
    photo   bytea,
    profile jsonb DEFAULT '{}'
);
CREATE TABLE events (
    id     bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    title  text NOT NULL DEFAULT 'untitled',
    day    date,
    doors  time,
    length interval CHECK (length > '0'),
    tags   text[],
    "Rating" double precision
);
CREATE TABLE seats (
    event   bigint REFERENCES events ON DELETE CASCADE,
    number  smallint,
    tier    tier NOT NULL DEFAULT 'stalls',
    price   numeric(8, 2) CONSTRAINT not_free CHECK (price > 0),
    fee     numeric GENERATED ALWAYS AS (price * 0.1) STORED,
    fan     int REFERENCES fans DEFERRABLE INITIALLY DEFERRED,
    invoice bigint DEFAULT nextval('invoice_numbers'),
    PRIMARY KEY (event, number)
);
CREATE TABLE log (at timestamp(3), level char(5), line json, fatal boolean DEFAULT false);

CREATE UNIQUE INDEX ON fans (lower(email));
CREATE INDEX unsold ON seats (event, price DESC) INCLUDE (tier) WHERE fan IS NULL;
CREATE VIEW takings AS SELECT title, sum(price) AS total FROM events JOIN seats ON event = id GROUP BY title;
COMMENT ON TABLE seats IS 'One row for each seat of each event';
COMMENT ON CONSTRAINT not_free ON seats IS 'Gifts have a price too';
COMMENT ON COLUMN seats.fan IS 'NULL until it''s sold';

INSERT INTO fans (email, photo, profile)
SELECT 'fan' || n || '@example.com', sha256(n::text::bytea), jsonb_build_object('visits', n) FROM generate_series(1, 500) AS n;
INSERT INTO events (title, day, doors, length, tags, "Rating")
VALUES (E'Tabs\tand\nlines \\ größe', '2030-06-01', '19:30', '2:15', '{"a b",NULL}', 0.1), (DEFAULT, NULL, NULL, NULL, NULL, 'NaN');
INSERT INTO seats (event, number, tier, price, fan)
SELECT id, n, 'the gods', 10 + n / 7.0, nullif(n % 500, 0) FROM events, generate_series(1, 1000) AS n;
INSERT INTO log VALUES ('2030-01-01 10:00:00.125', 'info', '{"b": 1,  "a": 2}'), (NULL, NULL, NULL), (NULL, NULL, NULL);

CREATE FUNCTION booking_fee(price numeric, kind tier DEFAULT 'stalls', OUT fee numeric) LANGUAGE sql
    IMMUTABLE STRICT PARALLEL SAFE AS 'SELECT price / 10';
CREATE FUNCTION seats_of(fan int) RETURNS SETOF seats LANGUAGE sql STABLE ROWS 4
    SECURITY DEFINER SET search_path = box_office, pg_temp AS 'SELECT * FROM seats WHERE seats.fan = $1';
CREATE FUNCTION best(events bigint[]) RETURNS TABLE (event bigint, price numeric) LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY SELECT s.event, max(s.price) FROM seats s WHERE s.event = ANY (events) GROUP BY 1;
END $$;
CREATE PROCEDURE forget(since timestamp, INOUT removed int) LANGUAGE plpgsql AS 'BEGIN DELETE FROM log; END';
CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO box_office.log (level, line) VALUES (TG_ARGV[0], to_json(NEW));
    RETURN NEW;
END $$;
CREATE TABLE refunds (id int PRIMARY KEY, amount numeric DEFAULT booking_fee(25.0), paid boolean);
CREATE VIEW fees AS SELECT booking_fee(amount) AS fee FROM refunds;
CREATE TRIGGER logged AFTER INSERT OR UPDATE OF amount ON refunds FOR EACH ROW WHEN (NEW.paid)
    EXECUTE FUNCTION log_change('info');
CREATE TRIGGER "Counted" BEFORE DELETE ON fans EXECUTE FUNCTION log_change();
ALTER TABLE fans DISABLE TRIGGER "Counted";
COMMENT ON FUNCTION best IS 'The dearest seat of each event';
COMMENT ON TRIGGER logged ON refunds IS 'For the auditors';
REVOKE EXECUTE ON FUNCTION seats_of FROM PUBLIC;
INSERT INTO refunds (id, paid) VALUES (1, true);
