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
