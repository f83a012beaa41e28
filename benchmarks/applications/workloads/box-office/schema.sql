CREATE TABLE shop_event (id bigserial PRIMARY KEY, slug varchar(50) NOT NULL UNIQUE, name text NOT NULL, live boolean NOT NULL);
CREATE TABLE shop_quota (id bigserial PRIMARY KEY, event_id bigint NOT NULL REFERENCES shop_event DEFERRABLE INITIALLY DEFERRED,
  size int NOT NULL CHECK (size >= 0));
CREATE TABLE shop_item (id bigserial PRIMARY KEY, event_id bigint NOT NULL REFERENCES shop_event DEFERRABLE INITIALLY DEFERRED,
  quota_id bigint NOT NULL REFERENCES shop_quota DEFERRABLE INITIALLY DEFERRED, name text NOT NULL, price numeric(13, 2) NOT NULL,
  active boolean NOT NULL, position int NOT NULL);
CREATE TABLE shop_cartposition (id bigserial PRIMARY KEY, cart_id varchar(255) NOT NULL,
  item_id bigint NOT NULL REFERENCES shop_item DEFERRABLE INITIALLY DEFERRED, price numeric(13, 2) NOT NULL, expires timestamptz NOT NULL);
CREATE TABLE shop_order (id bigserial PRIMARY KEY, code varchar(32) NOT NULL UNIQUE,
  event_id bigint NOT NULL REFERENCES shop_event DEFERRABLE INITIALLY DEFERRED, email varchar(254) NOT NULL,
  status varchar(10) NOT NULL, total numeric(13, 2) NOT NULL, datetime timestamptz NOT NULL);
CREATE TABLE shop_orderposition (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES shop_order DEFERRABLE INITIALLY DEFERRED,
  item_id bigint NOT NULL REFERENCES shop_item DEFERRABLE INITIALLY DEFERRED, price numeric(13, 2) NOT NULL,
  secret varchar(64) NOT NULL UNIQUE, canceled boolean NOT NULL);
CREATE TABLE shop_payment (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES shop_order DEFERRABLE INITIALLY DEFERRED,
  amount numeric(13, 2) NOT NULL, info jsonb NOT NULL);
CREATE TABLE shop_invoice (id bigserial PRIMARY KEY, event_id bigint NOT NULL REFERENCES shop_event DEFERRABLE INITIALLY DEFERRED,
  order_id bigint NOT NULL REFERENCES shop_order DEFERRABLE INITIALLY DEFERRED, number int NOT NULL, UNIQUE (event_id, number));
CREATE TABLE shop_waitinglistentry (id bigserial PRIMARY KEY, item_id bigint NOT NULL REFERENCES shop_item DEFERRABLE INITIALLY DEFERRED,
  email varchar(254) NOT NULL);
CREATE TABLE shop_logentry (id bigserial PRIMARY KEY, object_id bigint NOT NULL, action_type varchar(255) NOT NULL, datetime timestamptz NOT NULL);
-- Django indexes every foreign key.
CREATE INDEX ON shop_quota (event_id);
CREATE INDEX ON shop_item (event_id);
CREATE INDEX ON shop_item (quota_id);
CREATE INDEX ON shop_cartposition (cart_id);
CREATE INDEX ON shop_cartposition (item_id);
CREATE INDEX ON shop_cartposition (expires);
CREATE INDEX ON shop_order (event_id);
CREATE INDEX ON shop_order (datetime);
CREATE INDEX ON shop_orderposition (order_id);
CREATE INDEX ON shop_orderposition (item_id);
CREATE INDEX ON shop_payment (order_id);
CREATE INDEX ON shop_invoice (order_id);
CREATE INDEX ON shop_waitinglistentry (item_id);
CREATE INDEX ON shop_logentry (object_id);

-- Event e has the products 5e - 4 to 5e, each with a quota and 20 orders of one ticket. The last is the scarce one.
INSERT INTO shop_event SELECT n, 'event-' || n, 'Event ' || n, true FROM generate_series(1, 200) n;
INSERT INTO shop_quota SELECT n, (n + 4) / 5, CASE WHEN n % 5 = 0 THEN 30 ELSE 1000000 END FROM generate_series(1, 1000) n;
INSERT INTO shop_item SELECT n, (n + 4) / 5, n, 'Ticket ' || n, 20.5 + n % 5 * 10, true, n % 5 FROM generate_series(1, 1000) n;
INSERT INTO shop_order SELECT n, 'OLD' || n, (n + 99) / 100, n || '@example.com', 'paid', 20.5 + (n + 19) / 20 % 5 * 10,
  now() - n * interval '1 second' FROM generate_series(1, 20000) n;
INSERT INTO shop_orderposition SELECT id, id, (id + 19) / 20, total, md5(code), false FROM shop_order;
INSERT INTO shop_payment SELECT id, id, total, '{}' FROM shop_order;
INSERT INTO shop_invoice SELECT id, event_id, id, 1 + id % 100 FROM shop_order;
INSERT INTO shop_cartposition (cart_id, item_id, price, expires)
  SELECT 'OLD' || id || '-' || k, id, price, now() + interval '1 hour' FROM shop_item, generate_series(1, 3) k;
SELECT setval('shop_order_id_seq', 20000), setval('shop_orderposition_id_seq', 20000),
       setval('shop_payment_id_seq', 20000), setval('shop_invoice_id_seq', 20000);
