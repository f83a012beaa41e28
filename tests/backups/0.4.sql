-- What release 0.4 can store and the earlier scripts lack. Never change this file: its backup and its directories were made from it.
SET client_min_messages = warning;
CREATE ROLE manager LOGIN CREATEROLE NOINHERIT VALID UNTIL '2200-01-01 00:00+00';
CREATE ROLE inspector LOGIN BYPASSRLS;
SET ROLE manager;
CREATE ROLE portal LOGIN;
RESET ROLE;
CREATE DATABASE market;
\connect market
SET client_min_messages = warning;
SET timezone = 'UTC';
CREATE EXTENSION btree_gist;
CREATE EXTENSION citext;
CREATE EXTENSION hstore;
CREATE EXTENSION pg_trgm;
CREATE EXTENSION unaccent;
CREATE COLLATION seat_order (provider = icu, locale = 'en-u-kn-true');
CREATE TEXT SEARCH CONFIGURATION plain (COPY = english);
ALTER TEXT SEARCH CONFIGURATION plain ALTER MAPPING FOR word WITH unaccent, english_stem;

-- Every encoding of an index: inverted, in the declared order, covering, and striped in both ways.
CREATE TABLE events (
    id bigserial PRIMARY KEY, promoter int NOT NULL, title text NOT NULL, contact citext UNIQUE, status text, starts timestamptz,
    price int, tags text[], details jsonb, extras hstore, alert tsquery, best_seat text COLLATE seat_order,
    words tsvector GENERATED ALWAYS AS (to_tsvector('plain', title)) STORED
);
CREATE INDEX by_words ON events USING gin (words);
CREATE INDEX by_trigrams ON events USING gin (title gin_trgm_ops);
CREATE INDEX by_tags ON events USING gin (tags);
CREATE INDEX by_price ON events (promoter, price DESC NULLS LAST) INCLUDE (title);
CREATE INDEX by_start ON events (starts DESC);
CREATE INDEX by_status ON events (status, starts);
CREATE INDEX by_seat ON events (best_seat);
INSERT INTO events (promoter, title, contact, status, starts, price, tags, details, extras, alert, best_seat)
SELECT n % 3, (ARRAY['Dancing', 'Café', 'Opera'])[n % 3 + 1] || ' night n' || n, 'Desk' || n || '@Example.org',
       (ARRAY['open', 'closed'])[n % 2 + 1], timestamptz '2030-01-01' + n * interval '1 hour', nullif(n * 37 % 101, 0),
       ARRAY['tag ' || n % 70], jsonb_build_object('hall', n % 80), 'door=>7', 'dance & !opera', 'A' || n
FROM generate_series(1, 300) n;
CREATE INDEX by_details ON events USING gin (details);
CREATE INDEX by_paths ON events USING gin (details jsonb_path_ops) WHERE promoter = 1;

ALTER TABLE events ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON events TO portal USING (promoter = current_setting('app.promoter')::int);
CREATE POLICY not_free ON events AS RESTRICTIVE FOR UPDATE USING (true) WITH CHECK (price > 0);
COMMENT ON POLICY own ON events IS 'One tenant';
GRANT SELECT (id, promoter, price), UPDATE (price) ON events TO portal;
CREATE VIEW cheap WITH (security_barrier, security_invoker) AS SELECT id, price FROM events WHERE price < 9 WITH CHECK OPTION;
GRANT SELECT, UPDATE ON cheap TO portal;
GRANT SELECT ON events TO inspector;
CREATE PUBLICATION excerpt FOR TABLE events (id, title) WHERE (id > 100);

CREATE TABLE orders (id int, placed date, channel text, event bigint REFERENCES events, PRIMARY KEY (id, placed, channel)) PARTITION BY RANGE (placed);
CREATE TABLE orders_2030 PARTITION OF orders FOR VALUES FROM (MINVALUE) TO ('2031-01-01') PARTITION BY HASH (id);
CREATE TABLE orders_even PARTITION OF orders_2030 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE orders_odd PARTITION OF orders_2030 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE orders_later PARTITION OF orders DEFAULT PARTITION BY LIST (channel);
CREATE TABLE orders_online PARTITION OF orders_later FOR VALUES IN ('web', 'app');
CREATE INDEX ON orders (event);
INSERT INTO orders SELECT n, date '2030-12-01' + n, 'web', n % 7 + 1 FROM generate_series(1, 60) n;
CREATE MATERIALIZED VIEW sold AS SELECT event, count(*) AS orders FROM orders GROUP BY 1;
CREATE UNIQUE INDEX ON sold (event);
CREATE MATERIALIZED VIEW unfilled AS SELECT 1 AS n WITH NO DATA;

CREATE TABLE bookings (
    id int PRIMARY KEY, venue int, during int4range, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED, crew int4range,
    EXCLUDE USING gist (venue WITH =, during WITH &&) WHERE (venue > 0), EXCLUDE USING gist (crew WITH &&)
);
INSERT INTO bookings SELECT n, n % 2 + 1, int4range(10 * n, 10 * n + 15), n, int4range(n, n + 1) FROM generate_series(1, 20) n;
CREATE TABLE tally (rows bigint);
CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO tally SELECT count(*) FROM changed; RETURN NULL; END';
CREATE TRIGGER counted AFTER UPDATE ON bookings REFERENCING NEW TABLE AS changed EXECUTE FUNCTION count_rows();
CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE restrict_violation; END';
CREATE CONSTRAINT TRIGGER kept AFTER DELETE ON bookings DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION forbid();

CREATE SEQUENCE in_blocks CACHE 50;
SELECT nextval('in_blocks') \g /dev/null
\connect ledgerline
