DROP TABLE IF EXISTS seats, tickets, receipts, orders, fans, blocks;
DROP FUNCTION IF EXISTS buy;

CREATE TABLE blocks (id int PRIMARY KEY, price int NOT NULL, capacity int NOT NULL, free int NOT NULL CHECK (free >= 0), last_order bigint);
CREATE TABLE fans (id int PRIMARY KEY, credit bigint NOT NULL CHECK (credit >= 0));
-- `kind` says what goes with an order. `last_place` is the number of its last place in the block, where places are numbered.
CREATE TABLE orders (id bigint PRIMARY KEY, fan int NOT NULL, block int NOT NULL, places int NOT NULL, total bigint NOT NULL, kind text NOT NULL, last_place int);
CREATE INDEX ON orders (fan);
CREATE TABLE tickets (id bigserial PRIMARY KEY, "order" bigint NOT NULL REFERENCES orders);
CREATE TABLE receipts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "order" bigint NOT NULL);
CREATE TABLE seats (block int, number int, "order" bigint NOT NULL REFERENCES orders, PRIMARY KEY (block, number));

-- Block 0 sells out at once, and the others never do.
INSERT INTO blocks VALUES (0, 9000, 25, 25);
INSERT INTO blocks SELECT id, 3000 + 50 * id, 50000000, 50000000 FROM generate_series(1, 16) id;
INSERT INTO fans SELECT id, 1000000000 FROM generate_series(1, 50000) id;
ANALYZE fans;

CREATE FUNCTION buy(order_id bigint, fan_id int, block_id int, wanted int) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  due bigint;
BEGIN
  UPDATE blocks SET free = free - wanted WHERE id = block_id RETURNING wanted * price INTO due;
  UPDATE fans SET credit = credit - due WHERE id = fan_id;
  INSERT INTO orders VALUES (order_id, fan_id, block_id, wanted, due, 'plain');
  RETURN true;
EXCEPTION WHEN check_violation THEN
  RETURN false;
END $$;
