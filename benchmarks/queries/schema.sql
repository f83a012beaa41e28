-- A shop as ORMs make it. :orders is its size.
CREATE TABLE fans (id bigint PRIMARY KEY, email varchar NOT NULL UNIQUE, name text NOT NULL, is_staff boolean NOT NULL, born date NOT NULL);
CREATE TABLE events (id int PRIMARY KEY, slug varchar(50) NOT NULL UNIQUE, parent_id int, starts timestamp NOT NULL);
CREATE TABLE orders (id bigint PRIMARY KEY, fan_id bigint NOT NULL, event_id int NOT NULL, status varchar NOT NULL, code char(10) NOT NULL,
  token uuid NOT NULL, total numeric(9, 2) NOT NULL, due date NOT NULL, created_at timestamp(6) NOT NULL, refunded_at timestamptz);
CREATE TABLE tickets (order_id bigint, line int, seat int NOT NULL, PRIMARY KEY (order_id, line));
CREATE TABLE jobs (id bigint PRIMARY KEY, queue varchar NOT NULL, priority int NOT NULL, run_at timestamp NOT NULL, locked_at timestamp);
CREATE TABLE seats (event_id int, block int, seat int, order_id bigint, PRIMARY KEY (event_id, block, seat));
CREATE TABLE payments (id bigint, day date, order_id bigint, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE payments_2025 PARTITION OF payments FOR VALUES FROM ('2025-01-01') TO ('2026-01-01');
CREATE TABLE payments_2026 PARTITION OF payments FOR VALUES FROM ('2026-01-01') TO ('2027-01-01');
CREATE FUNCTION paid_orders() RETURNS SETOF orders LANGUAGE sql STABLE AS $$SELECT * FROM orders WHERE status = 'paid'$$;
CREATE FUNCTION me() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 77; END';

INSERT INTO fans SELECT n, n || '@example.com', 'Fan ' || n, n % 5000 = 0, date '1950-01-01' + n % 20000 FROM generate_series(1, :orders / 10) n;
INSERT INTO events SELECT n, 'event-' || n, nullif(n / 10, 0), timestamp '2026-01-01' + n * interval '1 day' FROM generate_series(1, 1000) n;
INSERT INTO orders SELECT n, 1 + n::bigint * 7919 % (:orders / 10), CASE WHEN n % 4 = 0 THEN 1 ELSE 1 + n % 997 END,
  (ARRAY['paid', 'refunded', 'pending'])[1 + n % 31 % 3], 'c' || n, md5(n::text)::uuid, n % 90001 / 100.0, date '1990-01-01' + n / 20,
  timestamp '2020-01-01' + n * interval '1 minute', CASE WHEN n % 20000 = 0 THEN timestamptz '2026-01-01 00:00+00' END
  FROM generate_series(1, :orders) n;
INSERT INTO tickets SELECT (n + 1) / 2, n % 2, n FROM generate_series(1, :orders) n;
INSERT INTO jobs SELECT n, 'default', n % 3 * 10, timestamp '2020-01-01' + n * interval '1 s' + (n % 3 < 2)::int * interval '100 years'
  FROM generate_series(1, :orders / 2) n;
INSERT INTO seats SELECT 1, n % 5, n / 5, NULL FROM generate_series(1, :orders / 2) n;
INSERT INTO payments SELECT n, date '2025-01-01' + n % 730, 2 * n FROM generate_series(1, :orders / 2) n;

CREATE INDEX ON payments (order_id);
CREATE INDEX ON fans (lower(email));
CREATE INDEX ON fans (name text_pattern_ops);
CREATE INDEX ON fans (is_staff);
CREATE INDEX ON events (parent_id);
CREATE INDEX ON orders (fan_id, created_at);
CREATE INDEX ON orders (event_id, created_at);
CREATE INDEX ON orders (status, total);
CREATE INDEX ON orders (code);
CREATE UNIQUE INDEX ON orders (token);
CREATE INDEX ON orders (due);
CREATE INDEX ON orders (created_at);
CREATE INDEX ON orders (refunded_at);
CREATE INDEX ON jobs (queue, priority, run_at);
VACUUM ANALYZE;
