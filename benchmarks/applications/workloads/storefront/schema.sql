CREATE TABLE users (id bigserial PRIMARY KEY, email varchar NOT NULL UNIQUE, orders_count int NOT NULL DEFAULT 0,
  updated_at timestamp(6) NOT NULL DEFAULT now());
CREATE TABLE categories (id bigserial PRIMARY KEY, name varchar NOT NULL);
CREATE TABLE products (id bigserial PRIMARY KEY, category_id bigint NOT NULL REFERENCES categories, name varchar NOT NULL,
  description text NOT NULL, deleted_at timestamp(6), updated_at timestamp(6) NOT NULL DEFAULT now());
CREATE TABLE variants (id bigserial PRIMARY KEY, product_id bigint NOT NULL REFERENCES products, sku varchar NOT NULL UNIQUE, price_cents int NOT NULL);
CREATE TABLE stock_items (id bigserial PRIMARY KEY, variant_id bigint NOT NULL UNIQUE REFERENCES variants, received int NOT NULL,
  count_on_hand int NOT NULL, updated_at timestamp(6) NOT NULL DEFAULT now());
CREATE TABLE promotions (id bigserial PRIMARY KEY, code varchar NOT NULL UNIQUE, usage_limit int NOT NULL, usage_count int NOT NULL DEFAULT 0);
CREATE TABLE orders (id bigserial PRIMARY KEY, number varchar(32) NOT NULL UNIQUE, user_id bigint NOT NULL REFERENCES users,
  promotion_id bigint REFERENCES promotions, state varchar NOT NULL, total_cents int NOT NULL DEFAULT 0, lock_version int NOT NULL DEFAULT 0,
  completed_at timestamp(6), updated_at timestamp(6) NOT NULL DEFAULT now());
CREATE TABLE line_items (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders, variant_id bigint NOT NULL REFERENCES variants,
  quantity int NOT NULL, price_cents int NOT NULL);
CREATE TABLE stock_movements (id bigserial PRIMARY KEY, stock_item_id bigint NOT NULL REFERENCES stock_items, order_id bigint NOT NULL, quantity int NOT NULL);
CREATE TABLE payments (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders, amount_cents int NOT NULL);
CREATE TABLE jobs (id bigserial PRIMARY KEY, queue varchar NOT NULL, priority int NOT NULL, order_id bigint NOT NULL, handler text NOT NULL,
  run_at timestamp(6) NOT NULL);
CREATE TABLE deliveries (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders, handler text NOT NULL);
CREATE INDEX ON products (category_id);
CREATE INDEX ON variants (product_id);
CREATE INDEX ON orders (user_id);
CREATE INDEX ON orders (completed_at);
CREATE INDEX ON line_items (order_id);
CREATE INDEX ON line_items (variant_id);
CREATE INDEX ON stock_movements (stock_item_id);
CREATE INDEX ON payments (order_id);
CREATE INDEX ON jobs (queue, priority, run_at);
CREATE INDEX ON deliveries (order_id);

-- Product p has the variants 3p - 2 to 3p. Orders up to 10,000 were shipped long ago, and the first 500 still have jobs.
INSERT INTO users (id, email) SELECT n, n || '@example.com' FROM generate_series(1, 20000) n;
INSERT INTO categories SELECT n, 'Category ' || n FROM generate_series(1, 40) n;
INSERT INTO products SELECT n, 1 + n % 40, 'Product ' || n, repeat(md5(n::text), 10) FROM generate_series(1, 4000) n;
INSERT INTO variants SELECT n, (n + 2) / 3, 'SKU' || n, 500 + n % 50 * 100 FROM generate_series(1, 12000) n;
INSERT INTO stock_items SELECT id, id, stock, stock
  FROM (SELECT id, CASE WHEN product_id % 20 = 5 THEN 5 ELSE 1000000 END AS stock FROM variants) v;
INSERT INTO promotions SELECT n, 'SAVE' || n, CASE WHEN n = 1 THEN 20 ELSE 1000000 END FROM generate_series(1, 5) n;
INSERT INTO orders SELECT n, 'OLD' || n, 2 * n, NULL, 'shipped', 500 + n % 50 * 100, 0, now() - n * interval '1 minute' FROM generate_series(1, 10000) n;
INSERT INTO line_items SELECT id, id, id, 1, total_cents FROM orders;
INSERT INTO jobs (queue, priority, order_id, handler, run_at) SELECT 'default', 0, n, 'AskForReview', now() + interval '1 day' FROM generate_series(1, 500) n;
SELECT setval('orders_id_seq', 10000), setval('line_items_id_seq', 10000);
