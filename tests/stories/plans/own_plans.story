=== own_plans
\except postgres: it is about what differs from PostgreSQL
CREATE TABLE seats (event int, seat int, price int, sold_to bigint, PRIMARY KEY (event, seat));
--> CREATE TABLE
CREATE TABLE orders (id bigint PRIMARY KEY, account bigint, total int);
--> CREATE TABLE
CREATE TABLE stock (event int PRIMARY KEY, sold int, capacity int, takings numeric(12, 2), CHECK (sold <= capacity));
--> CREATE TABLE
CREATE INDEX ON orders (account);
--> CREATE INDEX
-- Indexes serve ranges, order and joins.
EXPLAIN SELECT price FROM seats WHERE event = 1 AND seat > 9 ORDER BY seat DESC LIMIT 2;
--> QUERY PLAN:text
--> Limit
-->   ->  Index Scan Backward using seats_pkey on seats
-->         Index Cond: event = 1 AND seat > 9
EXPLAIN SELECT price FROM seats WHERE (event, seat) IN ((1, 2), (3, 4));
--> QUERY PLAN:text
--> Index Scan using seats_pkey on seats
-->   Index Cond: event = 1 AND seat = 2
-->   Index Cond: event = 3 AND seat = 4
-->   Filter: (((seats.event = 1) AND (seats.seat = 2)) OR ((seats.event = 3) AND (seats.seat = 4)))
EXPLAIN SELECT max(id) FROM orders;
--> QUERY PLAN:text
--> Aggregate
-->   ->  Limit
-->         ->  Index Scan Backward using orders_pkey on orders
-->               Filter: NOT (orders.id IS NULL)
EXPLAIN SELECT total FROM seats JOIN orders ON id = sold_to WHERE event = 1;
--> QUERY PLAN:text
--> Batched Lookup Inner Join
-->   ->  Index Scan using seats_pkey on seats
-->         Index Cond: event = 1
-->   ->  Index Scan using orders_pkey on orders
-->         Index Cond: id = seats.sold_to
EXPLAIN SELECT * FROM stock s WHERE NOT EXISTS (SELECT FROM seats WHERE event = s.event AND seat = 0);
--> QUERY PLAN:text
--> Batched Lookup Anti Join
-->   ->  Seq Scan on stock
-->   ->  Index Scan using seats_pkey on seats
-->         Index Cond: event = stock.event AND seat = 0
EXPLAIN WITH spent AS (SELECT account, sum(total) FROM orders GROUP BY 1) SELECT * FROM spent WHERE account = 7;
--> QUERY PLAN:text
--> Aggregate
-->   Group Key: orders.account
-->   ->  Index Scan using orders_account_idx on orders
-->         Index Cond: account = 7
EXPLAIN SELECT * FROM orders JOIN seats ON price = total ORDER BY total LIMIT 1;
--> QUERY PLAN:text
--> Limit
-->   ->  Top-N Sort
-->         Sort Key: orders.total
-->         ->  Hash Inner Join
-->               Hash Cond: orders.total = seats.price
-->               ->  Seq Scan on orders
-->               ->  Seq Scan on seats
-- These are deltas.
EXPLAIN UPDATE stock SET sold = sold + 2, takings = takings + 9.5 WHERE event = 1 AND sold + 2 <= 100 RETURNING capacity;
--> QUERY PLAN:text
--> Update on stock
-->   Deltas: sold, takings
-->   ->  Index Scan using stock_pkey on stock
-->         Index Cond: event = 1
EXPLAIN INSERT INTO stock VALUES (1, 1) ON CONFLICT (event) DO UPDATE SET sold = stock.sold + excluded.sold;
--> QUERY PLAN:text
--> Insert on stock
-->   Deltas: sold
-->   ->  Result
-- These look at the counter, or change an index.
EXPLAIN UPDATE stock SET sold = sold + 2 WHERE event = 1 RETURNING sold;
--> QUERY PLAN:text
--> Update on stock
-->   No Delta: RETURNING, a policy or a view's check reads a column that it sets. Leave that column out
-->   ->  Index Scan using stock_pkey on stock
-->         Index Cond: event = 1
EXPLAIN UPDATE stock SET sold = sold + 2 WHERE event = 1 AND sold % 2 = 0;
--> QUERY PLAN:text
--> Update on stock
-->   No Delta: a condition or a CHECK does more than compare the counter with a bound. Write it as n >= x
-->   ->  Index Scan using stock_pkey on stock
-->         Index Cond: event = 1
-->         Filter: ((stock.sold % 2) = 0)
EXPLAIN UPDATE stock SET sold = sold + 1, capacity = capacity + 1 WHERE event = 1;
--> QUERY PLAN:text
--> Update on stock
-->   No Delta: a condition or a CHECK does more than compare the counter with a bound. Write it as n >= x
-->   ->  Index Scan using stock_pkey on stock
-->         Index Cond: event = 1
EXPLAIN UPDATE orders SET account = account + 1 WHERE id = 1;
--> QUERY PLAN:text
--> Update on orders
-->   No Delta: a column that it sets is in an index, a foreign key, a partition's key or a generated column. Take it out of those
-->   ->  Index Scan using orders_pkey on orders
-->         Index Cond: id = 1
-- A subquery's rows are keys to look up, and a pattern's start is a range.
EXPLAIN DELETE FROM seats WHERE (event, seat) IN (SELECT event, seat FROM seats WHERE event = 1 LIMIT 2 FOR UPDATE SKIP LOCKED);
--> QUERY PLAN:text
--> Delete on seats
-->   ->  Index Scan using seats_pkey on seats
-->         Index Cond: event = ANY (FIELD((SubPlan 1))) AND seat = ANY (FIELD((SubPlan 1)))
-->         Filter: (RECORD(seats.event, seats.seat) = ANY (SubPlan 1))
--> SubPlan 1
-->   ->  Limit
-->         ->  Lock Rows
-->               ->  Index Scan using seats_pkey on seats
-->                     Index Cond: event = 1
CREATE TABLE fans (name varchar(20) PRIMARY KEY);
--> CREATE TABLE
EXPLAIN SELECT * FROM fans WHERE name LIKE 'Ad%';
--> QUERY PLAN:text
--> Index Scan using fans_pkey on fans
-->   Index Cond: name LIKE 'Ad%'
-->   Filter: (fans.name ~~ 'Ad%')
-- A few rows do not make a subquery read its whole table.
EXPLAIN SELECT * FROM seats LEFT JOIN (SELECT account, sum(total) FROM orders GROUP BY 1) spent ON account = sold_to WHERE event = 1;
--> QUERY PLAN:text
--> Nested Loop Left Join
-->   ->  Index Scan using seats_pkey on seats
-->         Index Cond: event = 1
-->   ->  Aggregate
-->         Group Key: orders.account
-->         ->  Index Scan using orders_account_idx on orders
-->               Index Cond: account = seats.sold_to
CREATE TABLE customers (region int, town int, id int, name text, since date, PRIMARY KEY (region, town, id));
--> CREATE TABLE
CREATE INDEX by_name ON customers (region, town, name, since);
--> CREATE INDEX
EXPLAIN SELECT id FROM customers WHERE region = 1 AND town = 2 AND name = 'Ada';
--> QUERY PLAN:text
--> Index Scan using by_name on customers
-->   Index Cond: region = 1 AND town = 2 AND name = 'Ada'
CREATE TABLE logins (name varchar(9) PRIMARY KEY, address varchar(99));
--> CREATE TABLE
CREATE INDEX by_address ON logins (lower(address::text));
--> CREATE INDEX
EXPLAIN SELECT name FROM logins WHERE lower(address) = 'a';
--> QUERY PLAN:text
--> Index Scan using by_address on logins
-->   Index Cond: expression = 'a'
