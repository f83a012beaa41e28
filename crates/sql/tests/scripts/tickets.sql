CREATE TABLE wallets (
    account_id bigint PRIMARY KEY,
    balance    bigint NOT NULL CHECK (balance >= 0)
);
--> CREATE TABLE

CREATE TABLE inventory (
    event_id  int PRIMARY KEY,
    capacity  int NOT NULL,
    remaining int NOT NULL CHECK (remaining >= 0)
);
--> CREATE TABLE

CREATE TABLE seats (
    event_id int NOT NULL,
    seat_no  int NOT NULL,
    price    int NOT NULL,
    order_id bigint,
    PRIMARY KEY (event_id, seat_no)
);
--> CREATE TABLE

CREATE TABLE orders (
    order_id   bigint PRIMARY KEY,
    account_id bigint NOT NULL,
    event_id   int NOT NULL,
    quantity   int NOT NULL,
    total      bigint NOT NULL,
    status     text NOT NULL,
    placed_at  timestamptz NOT NULL DEFAULT now()
);
--> CREATE TABLE

CREATE INDEX orders_by_account ON orders (account_id);
--> CREATE INDEX
INSERT INTO wallets SELECT n, 100000000 FROM generate_series(0, 999) AS n;
--> INSERT 0 1000
INSERT INTO inventory VALUES (0, 50000, 50000), (1, 50000, 50000);
--> INSERT 0 2
INSERT INTO seats SELECT e, n, 25000 - n / 1000 * 400, NULL FROM generate_series(0, 49999) AS n, generate_series(0, 1) e;
--> INSERT 0 100000
ANALYZE;
--> ANALYZE
BEGIN;
--> BEGIN
UPDATE seats SET order_id = 77 WHERE event_id = 0 AND seat_no BETWEEN 10 AND 11 AND order_id IS NULL RETURNING price;
--> price:int4
--> 25000
--> 25000
UPDATE wallets SET balance = balance - 50000 WHERE account_id = 5;
--> UPDATE 1
INSERT INTO orders (order_id, account_id, event_id, quantity, total, status) VALUES (77, 5, 0, 2, 50000, 'paid');
--> INSERT 0 1
UPDATE inventory SET remaining = remaining - 2 WHERE event_id = 0;
--> UPDATE 1
COMMIT;
--> COMMIT
UPDATE seats SET order_id = 78 WHERE event_id = 0 AND seat_no BETWEEN 10 AND 11 AND order_id IS NULL RETURNING price;
--> price:int4
SELECT seat_no, price, order_id IS NULL AS free FROM seats WHERE event_id = 0 AND seat_no BETWEEN 8 AND 13 ORDER BY seat_no;
--> seat_no:int4 | price:int4 | free:bool
--> 8 | 25000 | t
--> 9 | 25000 | t
--> 10 | 25000 | f
--> 11 | 25000 | f
--> 12 | 25000 | t
--> 13 | 25000 | t
SELECT balance FROM wallets WHERE account_id = 5;
--> balance:int8
--> 99950000
SELECT order_id, event_id, total, status FROM orders WHERE account_id = 5;
--> order_id:int8 | event_id:int4 | total:int8 | status:text
--> 77 | 0 | 50000 | paid
SELECT seat_no FROM seats WHERE event_id = 0 AND seat_no > 8 AND order_id IS NULL ORDER BY seat_no LIMIT 2 FOR UPDATE SKIP LOCKED;
--> seat_no:int4
--> 9
--> 12
UPDATE wallets SET balance = balance - 100000000 WHERE account_id = 5;
--> ERROR 23514
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
--> BEGIN

SELECT 'wallets that disagree with their orders', count(*)
  FROM wallets w
  LEFT JOIN (SELECT account_id, sum(total) AS spent FROM orders WHERE status = 'paid' GROUP BY account_id) o
    ON o.account_id = w.account_id
 WHERE w.balance + coalesce(o.spent, 0) <> 100000000;
--> ?column?:text | count:int8
--> wallets that disagree with their orders | 0

SELECT 'events whose inventory disagrees with their seats', count(*)
  FROM inventory i
  LEFT JOIN (SELECT event_id, count(order_id) AS sold FROM seats GROUP BY event_id) s
    ON s.event_id = i.event_id
 WHERE i.capacity - i.remaining <> coalesce(s.sold, 0);
--> ?column?:text | count:int8
--> events whose inventory disagrees with their seats | 0

SELECT 'orders that disagree with their seats', count(*)
  FROM orders o
  LEFT JOIN (SELECT order_id, count(*) AS held FROM seats WHERE order_id IS NOT NULL GROUP BY order_id) s
    ON s.order_id = o.order_id
 WHERE coalesce(s.held, 0) <> CASE o.status WHEN 'paid' THEN o.quantity ELSE 0 END;
--> ?column?:text | count:int8
--> orders that disagree with their seats | 0

SELECT 'seats sold without an order', count(*)
  FROM seats s
  LEFT JOIN orders o ON o.order_id = s.order_id
 WHERE s.order_id IS NOT NULL AND o.order_id IS NULL;
--> ?column?:text | count:int8
--> seats sold without an order | 0

COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
SELECT coalesce(order_id, 0) AS order_id FROM seats WHERE event_id = 0 AND seat_no = 10 FOR UPDATE;
--> order_id:int8
--> 77
UPDATE seats SET order_id = NULL WHERE event_id = 0 AND seat_no BETWEEN 10 AND 11;
--> UPDATE 2
UPDATE orders SET status = 'refunded' WHERE order_id = 77 RETURNING account_id, total;
--> account_id:int8 | total:int8
--> 5 | 50000
UPDATE wallets SET balance = balance + 50000 WHERE account_id = 5;
--> UPDATE 1
UPDATE inventory SET remaining = remaining + 2 WHERE event_id = 0;
--> UPDATE 1
COMMIT;
--> COMMIT
SELECT * FROM inventory;
--> event_id:int4 | capacity:int4 | remaining:int4
--> 0 | 50000 | 50000
--> 1 | 50000 | 50000
