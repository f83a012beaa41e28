=== retyped_literals
-- A string in a check or an index keeps its type when its column gets another.
CREATE TABLE holds (seat int, active bool, zip int CHECK (zip BETWEEN '1000' AND '99999'));
--> CREATE TABLE
CREATE UNIQUE INDEX ON holds (seat) WHERE active = 't';
--> CREATE INDEX
ALTER TABLE holds ALTER active TYPE text;
--> ERROR 42883
ALTER TABLE holds ALTER zip TYPE text;
--> ERROR 42883
ALTER TABLE holds ALTER zip TYPE bigint;
--> ALTER TABLE
INSERT INTO holds VALUES (1, true, 5);
--> ERROR 23514
CREATE TABLE carts (fan int, state char(6) CHECK (state IN ('new   ', 'paid')), share numeric CHECK (share > '0.5'));
--> CREATE TABLE
CREATE UNIQUE INDEX ON carts (fan) WHERE state = 'new   ';
--> CREATE INDEX
ALTER TABLE carts ALTER state TYPE text, ALTER share TYPE int;
--> ALTER TABLE
INSERT INTO carts VALUES (1, 'new', 1);
--> INSERT 0 1
INSERT INTO carts VALUES (1, 'new', 1);
--> ERROR 23505
INSERT INTO carts VALUES (2, 'paid', 0);
--> ERROR 23514
CREATE TYPE state AS ENUM ('paid', 'new');
--> CREATE TYPE
CREATE TABLE orders (state varchar CHECK (state IN ('new', 'paid') AND state <> ''), code varchar(9) CHECK (code IS NULL OR code >= '10'), note text CHECK (note LIKE E'a\\_%' AND note <> 'it''s'));
--> CREATE TABLE
CREATE INDEX ON orders (note) WHERE state IS NOT NULL AND note <> '';
--> CREATE INDEX
ALTER TABLE orders ALTER state TYPE state USING state::state, ALTER code TYPE int USING code::int;
--> ALTER TABLE
ALTER TABLE orders ALTER note TYPE char(4);
--> ALTER TABLE
INSERT INTO orders VALUES ('new', 9, 'a_b');
--> INSERT 0 1
INSERT INTO orders VALUES ('new', 0, 'a_b');
--> ERROR 23514
CREATE TABLE events (at timestamp CHECK (extract(year FROM at) > '2000' AND date_trunc('day', at) + '1 hour' > at), body json CHECK (body ->> 'kind' = ANY ('{a,b}')), tags text[] CHECK (tags <> '{}'));
--> CREATE TABLE
CREATE UNIQUE INDEX ON events ((body ->> 'id'), (body #>> '{a,b}'));
--> CREATE INDEX
ALTER TABLE events ALTER at TYPE timestamptz, ALTER body TYPE jsonb;
--> ALTER TABLE
INSERT INTO events VALUES ('2020-01-01', '{"kind": "a"}');
--> INSERT 0 1
INSERT INTO events VALUES ('2020-01-01', '{"kind": "c"}');
--> ERROR 23514
CREATE TABLE pairs (a text, b int, CHECK (a <> '' AND b > '10'));
--> CREATE TABLE
ALTER TABLE pairs ALTER a TYPE varchar, ALTER b TYPE text;
--> ERROR 42883
CREATE TABLE parted (id int, n int CHECK (n > '10')) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF parted (CHECK (n < '100')) DEFAULT;
--> CREATE TABLE
ALTER TABLE parted ALTER n TYPE numeric;
--> ALTER TABLE
ALTER TABLE parted DROP CONSTRAINT parted_n_check;
--> ALTER TABLE
ALTER TABLE parted ALTER n TYPE text;
--> ERROR 42883
-- So does a number or a column that has been cast implicitly.
CREATE TABLE prices (total numeric CHECK (total / 2 > 1), seats int, code varchar CHECK (length(code) = 2), CHECK (total / (seats + 1) < 2.2));
--> CREATE TABLE
CREATE UNIQUE INDEX ON prices ((total / 2));
--> CREATE INDEX
ALTER TABLE prices ALTER total TYPE int, ALTER code TYPE int USING code::int;
--> ALTER TABLE
INSERT INTO prices VALUES (3, 1, 10), (4, 1, 10), (5, 2, 10);
--> INSERT 0 3
INSERT INTO prices VALUES (7, 2, 10);
--> ERROR 23514
INSERT INTO prices VALUES (6, 2, 9);
--> ERROR 23514
-- A list keeps its rule for trailing spaces.
CREATE TABLE lists (a char(4) CHECK (a NOT IN ('new ', 'held', b)), b text CHECK (b IN ('new ', 'paid')));
--> CREATE TABLE
ALTER TABLE lists ALTER a TYPE varchar, ALTER b TYPE char(4);
--> ALTER TABLE
INSERT INTO lists VALUES ('new ', 'paid');
--> ERROR 23514
INSERT INTO lists VALUES ('paid', 'paid');
--> ERROR 23514
INSERT INTO lists VALUES ('old', 'new');
--> ERROR 23514
INSERT INTO lists VALUES ('old', 'paid');
--> INSERT 0 1
