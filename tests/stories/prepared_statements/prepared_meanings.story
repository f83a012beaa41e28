=== prepared_meanings
-- A prepared statement keeps its members of an enum until its table changes.
CREATE TYPE stage AS ENUM ('new', 'paid');
--> CREATE TYPE
CREATE TABLE orders (id int PRIMARY KEY, stage stage, due date DEFAULT '2030-01-01');
--> CREATE TABLE
PREPARE pay AS INSERT INTO orders VALUES ($1, 'paid') RETURNING stage::text;
--> PREPARE
PREPARE paid AS SELECT count(*) FROM orders WHERE stage = ANY ('{paid}') AND due > '2020-01-01';
--> PREPARE
EXECUTE pay(1);
--> stage:text
--> paid
ALTER TYPE stage RENAME VALUE 'paid' TO 'authorized';
--> ALTER TYPE
EXECUTE pay(2);
--> stage:text
--> authorized
EXECUTE paid;
--> count:int8
--> 2
ALTER TYPE stage ADD VALUE 'paid' BEFORE 'authorized';
--> ALTER TYPE
EXECUTE pay(3);
--> stage:text
--> authorized
EXECUTE paid;
--> count:int8
--> 3
INSERT INTO orders VALUES (4, 'paid') RETURNING stage::text;
--> stage:text
--> paid
ALTER TABLE orders ADD note text;
--> ALTER TABLE
EXECUTE pay(5);
--> stage:text
--> paid
EXECUTE paid;
--> count:int8
--> 2
-- An upsert's parameters may say which partial index it means.
CREATE TABLE holds (seat int, fan int, status varchar(10));
--> CREATE TABLE
CREATE UNIQUE INDEX ON holds (seat) WHERE status = 'active';
--> CREATE INDEX
CREATE UNIQUE INDEX ON holds (seat) WHERE status IN ('sold', 'sent');
--> CREATE INDEX
INSERT INTO holds VALUES (7, 1, 'active'), (7, 1, 'sold');
--> INSERT 0 2
PREPARE hold AS INSERT INTO holds VALUES (7, $1, $2) ON CONFLICT (seat) WHERE status = $3::varchar DO UPDATE SET fan = excluded.fan RETURNING *;
--> PREPARE
EXECUTE hold(2, 'active', 'active');
--> seat:int4 | fan:int4 | status:varchar
--> 7 | 2 | active
EXECUTE hold(3, 'sent', 'sent');
--> seat:int4 | fan:int4 | status:varchar
--> 7 | 3 | sold
EXECUTE hold(4, 'sent', 'active');
--> ERROR 23505
EXECUTE hold(5, 'active', 'free');
--> ERROR 42P10
EXECUTE hold(6, 'active', NULL);
--> ERROR 42P10
PREPARE skip AS INSERT INTO holds VALUES (7, 9, 'sent') ON CONFLICT (seat) WHERE status IN ($1, $2) DO NOTHING;
--> PREPARE
EXECUTE skip('sent', 'sold');
--> INSERT 0 0
EXECUTE skip('sent', 'free');
--> ERROR 42P10
