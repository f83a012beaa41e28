=== partitions
CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO fans VALUES (1), (2), (3);
--> INSERT 0 3
CREATE TABLE orders (id int, placed date, fan int REFERENCES fans ON DELETE CASCADE, face numeric NOT NULL DEFAULT 10 CHECK (face >= 0), total numeric GENERATED ALWAYS AS (face * 2) STORED, PRIMARY KEY (id, placed)) PARTITION BY RANGE (placed);
--> CREATE TABLE
SELECT * FROM orders;
--> id:int4 | placed:date | fan:int4 | face:numeric | total:numeric
INSERT INTO orders VALUES (1, '2020-01-01');
--> ERROR 23514
CREATE TABLE orders_2020 PARTITION OF orders FOR VALUES FROM ('2020-01-01') TO ('2021-01-01');
--> CREATE TABLE
CREATE TABLE orders_2021 PARTITION OF orders FOR VALUES FROM ('2021-01-01') TO ('2022-01-01');
--> CREATE TABLE
CREATE TABLE odd PARTITION OF orders FOR VALUES FROM ('2021-06-01') TO (MAXVALUE);
--> ERROR 42P17
CREATE TABLE odd PARTITION OF orders FOR VALUES FROM ('2025-01-01') TO ('2025-01-01');
--> ERROR 42P17
CREATE TABLE odd PARTITION OF orders FOR VALUES IN ('2025-01-01');
--> ERROR 42P16
CREATE TABLE odd PARTITION OF fans DEFAULT;
--> ERROR 42P17
CREATE TABLE orders_rest PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE TABLE odd PARTITION OF orders DEFAULT;
--> ERROR 42P17
CREATE INDEX ON orders (fan);
--> CREATE INDEX
CREATE UNIQUE INDEX ON orders (fan);
--> ERROR 0A000
INSERT INTO orders VALUES (1, '2020-01-01', 1), (2, '2020-12-31', 2), (3, '2021-01-01', 1), (4, '2022-01-01', 3) RETURNING tableoid::regclass, *;
--> tableoid:regclass | id:int4 | placed:date | fan:int4 | face:numeric | total:numeric
--> orders_2020 | 1 | 2020-01-01 | 1 | 10 | 20
--> orders_2020 | 2 | 2020-12-31 | 2 | 10 | 20
--> orders_2021 | 3 | 2021-01-01 | 1 | 10 | 20
--> orders_rest | 4 | 2022-01-01 | 3 | 10 | 20
INSERT INTO orders VALUES (1, '2020-01-01', 1);
--> ERROR 23505
INSERT INTO orders VALUES (9, '2020-01-01', 9);
--> ERROR 23503
INSERT INTO orders VALUES (9, '2020-01-01', 1, -1);
--> ERROR 23514
INSERT INTO orders_2020 VALUES (9, '2021-01-01');
--> ERROR 23514
UPDATE orders_2020 SET placed = '2021-05-05';
--> ERROR 23514
SELECT count(*) FROM ONLY orders;
--> count:int8
--> 0
SELECT id FROM orders WHERE placed >= '2020-12-31' AND placed <= '2021-01-01' ORDER BY id;
--> id:int4
--> 2
--> 3
SELECT id FROM orders WHERE placed IN ('2020-01-01', '2022-01-01') ORDER BY id DESC;
--> id:int4
--> 4
--> 1
SELECT id FROM orders WHERE placed > '2021-01-01' OR placed < '2020-01-02' ORDER BY id;
--> id:int4
--> 1
--> 4
SELECT id FROM orders WHERE placed < timestamp '2021-01-01 00:00:01' ORDER BY id LIMIT 3;
--> id:int4
--> 1
--> 2
--> 3
SELECT fan, count(*), sum(total), min(placed) FROM orders GROUP BY fan ORDER BY fan;
--> fan:int4 | count:int8 | sum:numeric | min:date
--> 1 | 2 | 40 | 2020-01-01
--> 2 | 1 | 20 | 2020-12-31
--> 3 | 1 | 20 | 2022-01-01
SELECT f.id, o.id FROM fans f LEFT JOIN orders o ON o.fan = f.id AND o.placed < '2022-01-01' ORDER BY 1, 2;
--> id:int4 | id:int4
--> 1 | 1
--> 1 | 3
--> 2 | 2
--> 3 | NULL
SELECT id FROM orders WHERE fan = 1 ORDER BY id FOR UPDATE;
--> id:int4
--> 1
--> 3

-- Rows move between partitions.
UPDATE orders SET placed = placed + 1, face = face + 1 WHERE id < 3 RETURNING tableoid::regclass, id, total;
--> tableoid:regclass | id:int4 | total:numeric
--> orders_2020 | 1 | 22
--> orders_2021 | 2 | 22
UPDATE orders SET id = 3 WHERE id = 2;
--> ERROR 23505
INSERT INTO orders VALUES (3, '2021-01-01', 2), (5, '2019-01-01', 2) ON CONFLICT (id, placed) DO UPDATE SET fan = excluded.fan RETURNING id, fan;
--> id:int4 | fan:int4
--> 3 | 2
--> 5 | 2
INSERT INTO orders VALUES (3, '2021-01-01', 2) ON CONFLICT DO NOTHING;
--> INSERT 0 0
MERGE INTO orders o USING (VALUES (1), (5), (6)) v (id) ON o.id = v.id WHEN MATCHED AND v.id = 1 THEN UPDATE SET placed = '2021-03-03' WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (v.id, '2020-06-06', 1);
--> MERGE 3
DELETE FROM fans WHERE id = 2;
--> DELETE 1
SELECT tableoid::regclass, * FROM orders ORDER BY id;
--> tableoid:regclass | id:int4 | placed:date | fan:int4 | face:numeric | total:numeric
--> orders_2021 | 1 | 2021-03-03 | 1 | 11 | 22
--> orders_rest | 4 | 2022-01-01 | 3 | 10 | 20
--> orders_2020 | 6 | 2020-06-06 | 1 | 10 | 20

-- ATTACH and DETACH.
CREATE TABLE orders_2022 PARTITION OF orders FOR VALUES FROM ('2022-01-01') TO ('2023-01-01');
--> ERROR 23514
CREATE TABLE late (gone int, face numeric NOT NULL CONSTRAINT orders_face_check CHECK (face >= 0), fan int, placed date NOT NULL, id int NOT NULL, total numeric GENERATED ALWAYS AS (face * 2) STORED);
--> CREATE TABLE
INSERT INTO late VALUES (0, 5, 3, '2024-02-02', 7);
--> INSERT 0 1
ALTER TABLE orders ATTACH PARTITION late FOR VALUES FROM ('2024-01-01') TO (MAXVALUE);
--> ERROR 42804
ALTER TABLE late DROP gone;
--> ALTER TABLE
ALTER TABLE orders ATTACH PARTITION late FOR VALUES FROM ('2025-01-01') TO (MAXVALUE);
--> ERROR 23514
ALTER TABLE orders ATTACH PARTITION late FOR VALUES FROM ('2024-01-01') TO (MAXVALUE);
--> ALTER TABLE
UPDATE orders SET placed = '2030-01-01' WHERE id = 4;
--> UPDATE 1
SELECT * FROM late ORDER BY id;
--> face:numeric | fan:int4 | placed:date | id:int4 | total:numeric
--> 10 | 3 | 2030-01-01 | 4 | 20
--> 5 | 3 | 2024-02-02 | 7 | 10
SELECT * FROM orders WHERE fan = 3 ORDER BY id;
--> id:int4 | placed:date | fan:int4 | face:numeric | total:numeric
--> 4 | 2030-01-01 | 3 | 10 | 20
--> 7 | 2024-02-02 | 3 | 5 | 10
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relname ~ '^(orders|late)' ORDER BY relname;
--> relname:name | relkind:char | relispartition:bool | pg_get_expr:text | pg_get_partkeydef:text
--> late | r | t | FOR VALUES FROM ('2024-01-01') TO (MAXVALUE) | NULL
--> late_fan_idx | i | t | NULL | NULL
--> late_pkey | i | t | NULL | NULL
--> orders | p | f | NULL | RANGE (placed)
--> orders_2020 | r | t | FOR VALUES FROM ('2020-01-01') TO ('2021-01-01') | NULL
--> orders_2020_fan_idx | i | t | NULL | NULL
--> orders_2020_pkey | i | t | NULL | NULL
--> orders_2021 | r | t | FOR VALUES FROM ('2021-01-01') TO ('2022-01-01') | NULL
--> orders_2021_fan_idx | i | t | NULL | NULL
--> orders_2021_pkey | i | t | NULL | NULL
--> orders_fan_idx | I | f | NULL | NULL
--> orders_pkey | I | f | NULL | NULL
--> orders_rest | r | t | DEFAULT | NULL
--> orders_rest_fan_idx | i | t | NULL | NULL
--> orders_rest_pkey | i | t | NULL | NULL
SELECT inhrelid::regclass::text, inhparent::regclass FROM pg_inherits ORDER BY inhrelid::regclass::text COLLATE "C";
--> inhrelid:text | inhparent:regclass
--> late | orders
--> late_fan_idx | orders_fan_idx
--> late_pkey | orders_pkey
--> orders_2020 | orders
--> orders_2020_fan_idx | orders_fan_idx
--> orders_2020_pkey | orders_pkey
--> orders_2021 | orders
--> orders_2021_fan_idx | orders_fan_idx
--> orders_2021_pkey | orders_pkey
--> orders_rest | orders
--> orders_rest_fan_idx | orders_fan_idx
--> orders_rest_pkey | orders_pkey
ALTER TABLE orders ADD note text DEFAULT 'none';
--> ALTER TABLE
ALTER TABLE late ADD other int;
--> ERROR 42809
ALTER TABLE late DROP note;
--> ERROR 42P16
ALTER TABLE orders RENAME note TO remark;
--> ALTER TABLE
ALTER TABLE orders ALTER remark TYPE varchar(3) USING left(remark, 3);
--> ALTER TABLE
ALTER TABLE orders ALTER placed TYPE timestamp;
--> ERROR 42P16
SELECT id, remark FROM orders ORDER BY id;
--> id:int4 | remark:varchar
--> 1 | non
--> 4 | non
--> 6 | non
--> 7 | non
DROP INDEX late_fan_idx;
--> ERROR 2BP01
ALTER TABLE orders DETACH PARTITION late;
--> ALTER TABLE
DROP INDEX late_fan_idx;
--> DROP INDEX
DROP TABLE orders_2020;
--> DROP TABLE
SELECT id FROM orders ORDER BY id;
--> id:int4
--> 1

-- A foreign key to a partitioned table.
CREATE TABLE tickets (id int, placed date, FOREIGN KEY (id, placed) REFERENCES orders);
--> CREATE TABLE
INSERT INTO tickets VALUES (1, '2021-03-03');
--> INSERT 0 1
INSERT INTO tickets VALUES (1, '2020-03-03');
--> ERROR 23503
DELETE FROM orders;
--> ERROR 23503
DELETE FROM orders_2021;
--> ERROR 23503
ALTER TABLE orders DETACH PARTITION orders_2021;
--> ERROR 23503
TRUNCATE orders, tickets;
--> TRUNCATE TABLE
DROP TABLE orders, tickets;
--> DROP TABLE
SELECT count(*) FROM pg_class WHERE relname ~ '^orders';
--> count:int8
--> 0

-- Lists, hashes, levels and triggers.
CREATE TABLE sales (country text, id bigint) PARTITION BY LIST (lower(country));
--> CREATE TABLE
CREATE TABLE north PARTITION OF sales FOR VALUES IN ('no', 'se', NULL);
--> CREATE TABLE
CREATE TABLE south PARTITION OF sales FOR VALUES IN ('it', 'es') PARTITION BY HASH (id, country);
--> CREATE TABLE
CREATE TABLE south_0 PARTITION OF south FOR VALUES WITH (MODULUS 2, REMAINDER 0);
--> CREATE TABLE
CREATE TABLE odd PARTITION OF south FOR VALUES WITH (MODULUS 3, REMAINDER 1);
--> ERROR 42P17
CREATE TABLE south_1 PARTITION OF south FOR VALUES WITH (MODULUS 4, REMAINDER 1);
--> CREATE TABLE
CREATE TABLE south_3 PARTITION OF south FOR VALUES WITH (MODULUS 4, REMAINDER 3);
--> CREATE TABLE
INSERT INTO sales SELECT (ARRAY['IT', 'es', 'no', NULL])[n % 4 + 1], n FROM generate_series(1, 20) n;
--> INSERT 0 20
SELECT tableoid::regclass::text, array_agg(id ORDER BY id) FROM sales GROUP BY 1 ORDER BY 1;
--> tableoid:text | array_agg:int8[]
--> north | {2,3,6,7,10,11,14,15,18,19}
--> south_0 | {1,4,5,8,12,13,17}
--> south_1 | {16}
--> south_3 | {9,20}
SELECT count(*) FROM sales WHERE lower(country) IS NULL;
--> count:int8
--> 5
SELECT * FROM sales WHERE id = 4 AND country = 'IT';
--> country:text | id:int8
--> IT | 4
INSERT INTO south VALUES ('no', 1);
--> ERROR 23514
CREATE TABLE log (n serial, what text);
--> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (what) VALUES (concat_ws(' ', TG_WHEN, TG_OP, TG_LEVEL, TG_TABLE_NAME)); RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON sales FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON sales FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER c AFTER INSERT OR UPDATE OR DELETE ON sales EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE OR REPLACE TRIGGER a BEFORE DELETE ON north FOR EACH ROW EXECUTE FUNCTION note();
--> ERROR 42710
UPDATE sales SET country = 'se' WHERE id = 4;
--> UPDATE 1
SELECT what FROM log ORDER BY n;
--> what:text
--> BEFORE UPDATE ROW south_0
--> BEFORE DELETE ROW south_0
--> BEFORE INSERT ROW north
--> AFTER DELETE ROW south_0
--> AFTER INSERT ROW north
--> AFTER UPDATE STATEMENT sales

-- Rights and policies are those of the table that is named.
CREATE ROLE clerk;
--> CREATE ROLE
GRANT clerk TO CURRENT_USER;
--> GRANT ROLE
GRANT ALL ON sales TO clerk;
--> GRANT
ALTER TABLE sales ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
CREATE POLICY small ON sales USING (id < 3);
--> CREATE POLICY
SET ROLE clerk;
--> SET
SELECT id FROM sales ORDER BY id;
--> id:int8
--> 1
--> 2
SELECT id FROM north;
--> ERROR 42501
RESET ROLE;
--> RESET

-- An upsert beside another write, and the type of a key.
CREATE TYPE side AS ENUM ('left', 'right');
--> CREATE TYPE
CREATE TABLE movers (id int, side side, n int DEFAULT 0, PRIMARY KEY (id, side)) PARTITION BY LIST (side);
--> CREATE TABLE
CREATE TABLE movers_left PARTITION OF movers FOR VALUES IN ('left');
--> CREATE TABLE
CREATE TABLE movers_right PARTITION OF movers DEFAULT;
--> CREATE TABLE
WITH first AS (INSERT INTO movers VALUES (1, 'left') RETURNING id, side) INSERT INTO movers TABLE first ON CONFLICT DO NOTHING;
--> INSERT 0 0
DROP TYPE side;
--> ERROR 2BP01
SET client_min_messages = warning;
--> SET
DROP TYPE side CASCADE;
--> DROP TYPE
SELECT count(*) FROM pg_class WHERE relname ~ '^movers';
--> count:int8
--> 0
