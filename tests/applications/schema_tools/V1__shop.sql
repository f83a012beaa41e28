-- One of each kind of object that an ordinary application has.
CREATE EXTENSION btree_gist;
CREATE TYPE order_state AS ENUM ('held', 'paid', 'refunded');
CREATE TYPE address AS (street text, city varchar(40));
CREATE DOMAIN amount AS numeric(12, 2) NOT NULL DEFAULT 0 CHECK (VALUE >= 0);
CREATE SEQUENCE invoice_numbers START 1000 INCREMENT 10 CACHE 5;

CREATE TABLE fans (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    email varchar(200) NOT NULL UNIQUE,
    home address,
    tags text[] NOT NULL DEFAULT '{}',
    profile jsonb,
    joined timestamptz NOT NULL DEFAULT now()
);
COMMENT ON TABLE fans IS 'Whoever has an account';
COMMENT ON COLUMN fans.email IS 'In lower case';
CREATE UNIQUE INDEX fans_by_email ON fans (lower(email));
CREATE INDEX fans_by_profile ON fans USING gin (profile);

CREATE TABLE orders (
    id serial PRIMARY KEY,
    fan bigint NOT NULL REFERENCES fans ON DELETE CASCADE,
    invoice bigint DEFAULT nextval('invoice_numbers'),
    state order_state NOT NULL DEFAULT 'held',
    seats smallint NOT NULL CONSTRAINT some_seats CHECK (seats BETWEEN 1 AND 8),
    price amount,
    total numeric GENERATED ALWAYS AS (seats * price) STORED,
    token uuid DEFAULT gen_random_uuid(),
    changed timestamp(3)
);
CREATE INDEX open_orders ON orders (fan, id DESC) INCLUDE (seats) WHERE state = 'held';

CREATE TABLE payments (
    order_id int REFERENCES orders DEFERRABLE INITIALLY DEFERRED,
    day date,
    paid amount,
    PRIMARY KEY (order_id, day)
) PARTITION BY RANGE (day);
CREATE TABLE payments_2030 PARTITION OF payments FOR VALUES FROM ('2030-01-01') TO ('2031-01-01');

CREATE TABLE bookings (venue int, during tstzrange, EXCLUDE USING gist (venue WITH =, during WITH &&));

CREATE VIEW paid_orders AS SELECT id, fan, total FROM orders WHERE state = 'paid';
CREATE MATERIALIZED VIEW spending AS SELECT fan, sum(total) AS total FROM orders GROUP BY fan;

CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.changed := now(); RETURN NEW; END $$;
CREATE TRIGGER stamp BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE FUNCTION fee(price numeric, percent int DEFAULT 10) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT price * percent / 100';
CREATE FUNCTION orders_of(who bigint) RETURNS TABLE (id int, seats smallint) STABLE LANGUAGE sql AS 'SELECT id, seats FROM orders WHERE fan = who';
CREATE PROCEDURE refund(which int, INOUT refunded numeric) LANGUAGE plpgsql AS $$
BEGIN UPDATE orders SET state = 'refunded' WHERE id = which RETURNING total INTO refunded; END $$;

INSERT INTO fans (email) VALUES ('ann@example.com');
INSERT INTO orders (fan, seats, price) VALUES (1, 2, 49.50);
