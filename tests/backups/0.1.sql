-- What release 0.1 could store. Never change this file: its backup was made from it.
CREATE SCHEMA shop;
CREATE TYPE shop.mood AS ENUM ('sad', 'glad');
ALTER TYPE shop.mood ADD VALUE 'calm' BEFORE 'glad';
CREATE TABLE shop.fans (
    id serial PRIMARY KEY,
    gone int,
    email text NOT NULL,
    mood shop.mood DEFAULT 'calm',
    balance numeric(9, 2) CHECK (balance >= 0),
    doubled numeric GENERATED ALWAYS AS (balance * 2) STORED
);
CREATE UNIQUE INDEX fans_by_email ON shop.fans (lower(email));
CREATE INDEX rich_fans ON shop.fans (balance DESC) WHERE balance > 50;
INSERT INTO shop.fans (email, balance) SELECT 'Fän' || n || '@Example.org', n / 2.0 FROM generate_series(1, 200) n;
ALTER TABLE shop.fans DROP gone;
ALTER TABLE shop.fans ADD country text DEFAULT 'NL';
COMMENT ON TABLE shop.fans IS 'Who buys';

CREATE TABLE orders (
    event text,
    number bigint GENERATED ALWAYS AS IDENTITY,
    fan int REFERENCES shop.fans ON DELETE CASCADE,
    PRIMARY KEY (event, number)
);
CREATE INDEX ON orders (fan);
INSERT INTO orders (event, fan) SELECT 'event ' || n % 7, n FROM generate_series(1, 100) n;
CREATE VIEW sales AS SELECT event, count(*) AS orders FROM orders GROUP BY event;

-- It has no primary key.
CREATE TABLE kinds (
    a bool, b int2, c float4, d float8, e numeric, f char(3), g bytea, h date, i time, j timestamp, k timestamptz,
    l interval, m uuid UNIQUE, n jsonb, o json, p int[], q shop.mood[]
);
INSERT INTO kinds VALUES
    (true, -3, 0.1, '-Infinity', 123456789012345678901234567890123456789012345.50, 'a', '\x00ff', '1969-12-31', '23:59:59.5',
     'infinity', '2027-03-05 14:30+01', '1 mon 2 days 03:00', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"a": [1, null]}',
     '{"b":  2}', '{1,NULL}', '{sad,glad}');
INSERT INTO kinds DEFAULT VALUES;
CREATE INDEX ON kinds (e, d, l, n, p);

CREATE TABLE dropped AS SELECT generate_series(1, 50) AS n;
DROP TABLE dropped;
CREATE SEQUENCE unused START 5;
