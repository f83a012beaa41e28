-- A ticket marketplace's whole schema, as it would be written for PostgreSQL 15 or later.
-- Load it into an empty database, then seed.sql, then checks.sql.
CREATE EXTENSION IF NOT EXISTS citext;
CREATE EXTENSION IF NOT EXISTS pg_trgm;
CREATE EXTENSION IF NOT EXISTS unaccent;
CREATE EXTENSION IF NOT EXISTS btree_gist;
CREATE EXTENSION IF NOT EXISTS pgcrypto;

DO $$
DECLARE wanted text;
BEGIN
    FOREACH wanted IN ARRAY ARRAY['shop_app', 'shop_portal', 'shop_support', 'shop_analyst'] LOOP
        IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = wanted) THEN
            EXECUTE format('CREATE ROLE %I NOLOGIN', wanted);
        END IF;
    END LOOP;
END $$;
ALTER ROLE shop_analyst SET statement_timeout = '30s';
ALTER ROLE shop_analyst SET default_transaction_read_only = on;
ALTER ROLE shop_analyst CONNECTION LIMIT 5;

CREATE SCHEMA shop;
CREATE SCHEMA books;
CREATE SCHEMA audit;
CREATE SCHEMA reports;
REVOKE ALL ON SCHEMA shop, books, audit, reports FROM PUBLIC;

CREATE DOMAIN shop.email AS citext CHECK (VALUE ~ '^[^@\s]+@[^@\s]+$');
CREATE DOMAIN shop.currency AS char(3) CHECK (VALUE ~ '^[A-Z]{3}$');
CREATE TYPE shop.order_status AS ENUM ('pending', 'paid', 'refunded', 'cancelled');
CREATE TYPE shop.address AS (street text, city text, postcode text, country char(2));
CREATE COLLATION shop.seat_order (provider = icu, locale = 'en-u-kn-true');
CREATE TEXT SEARCH CONFIGURATION shop.search (COPY = english);
ALTER TEXT SEARCH CONFIGURATION shop.search ALTER MAPPING FOR hword, hword_part, word WITH unaccent, english_stem;

CREATE FUNCTION shop.touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE FUNCTION shop.current_promoter() RETURNS bigint LANGUAGE sql STABLE PARALLEL SAFE
    RETURN nullif(current_setting('app.promoter_id', true), '')::bigint;

CREATE TABLE shop.promoters (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    slug text NOT NULL UNIQUE CHECK (slug ~ '^[a-z0-9-]+$'),
    name text NOT NULL,
    api_key_hash bytea NOT NULL DEFAULT digest(gen_random_bytes(32), 'sha256'),
    allowed_networks cidr[] NOT NULL DEFAULT '{}',
    settings jsonb NOT NULL DEFAULT '{}' CHECK (jsonb_typeof(settings) = 'object'));

CREATE TABLE shop.fans (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    email shop.email NOT NULL,
    password_hash text,
    full_name text NOT NULL,
    last_address inet,
    created_at timestamptz NOT NULL DEFAULT now(),
    updated_at timestamptz NOT NULL DEFAULT now(),
    deleted_at timestamptz);
CREATE UNIQUE INDEX fans_email ON shop.fans (email) WHERE deleted_at IS NULL;
CREATE INDEX fans_name ON shop.fans USING gin (full_name gin_trgm_ops);
CREATE TRIGGER touch BEFORE UPDATE ON shop.fans FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION shop.touch();

CREATE TABLE shop.venues (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name text NOT NULL COLLATE "en-x-icu",
    address shop.address,
    time_zone text NOT NULL CHECK (now() AT TIME ZONE time_zone IS NOT NULL),
    latitude float8 NOT NULL, longitude float8 NOT NULL);

CREATE TABLE shop.venue_bookings (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    venue_id bigint NOT NULL REFERENCES shop.venues,
    promoter_id bigint NOT NULL REFERENCES shop.promoters,
    during tstzrange NOT NULL CHECK (NOT isempty(during)),
    cancelled boolean NOT NULL DEFAULT false,
    EXCLUDE USING gist (venue_id WITH =, during WITH &&) WHERE (NOT cancelled));

CREATE TABLE shop.events (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    promoter_id bigint NOT NULL DEFAULT shop.current_promoter() REFERENCES shop.promoters,
    venue_id bigint NOT NULL REFERENCES shop.venues,
    title text NOT NULL,
    description text NOT NULL DEFAULT '',
    starts_at timestamptz NOT NULL,
    tags text[] NOT NULL DEFAULT '{}',
    attributes jsonb NOT NULL DEFAULT '{}',
    words tsvector GENERATED ALWAYS AS
        (setweight(to_tsvector('shop.search', title), 'A') || setweight(to_tsvector('shop.search', description), 'B')) STORED,
    updated_at timestamptz NOT NULL DEFAULT now(),
    UNIQUE (promoter_id, id));
CREATE INDEX events_words ON shop.events USING gin (words);
CREATE INDEX events_title ON shop.events USING gin (title gin_trgm_ops);
CREATE INDEX events_tags ON shop.events USING gin (tags);
CREATE INDEX events_attributes ON shop.events USING gin (attributes jsonb_path_ops);
CREATE INDEX events_age ON shop.events (((attributes ->> 'min_age')::int));
CREATE INDEX events_soon ON shop.events (venue_id, starts_at DESC) INCLUDE (title);
CREATE STATISTICS shop.events_together (dependencies) ON promoter_id, venue_id FROM shop.events;
COMMENT ON COLUMN shop.events.attributes IS 'Free-form facts that fans filter by';

CREATE TABLE shop.prices (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    event_id bigint NOT NULL REFERENCES shop.events ON DELETE CASCADE,
    section text,
    amount numeric(12,2) NOT NULL CHECK (amount >= 0),
    currency shop.currency NOT NULL,
    UNIQUE NULLS NOT DISTINCT (event_id, section));

CREATE TABLE shop.seats (
    event_id bigint REFERENCES shop.events ON DELETE CASCADE,
    label text COLLATE shop.seat_order,
    section text NOT NULL,
    held_by uuid REFERENCES shop.fans ON DELETE SET NULL,
    held_until timestamptz,
    sold boolean NOT NULL DEFAULT false,
    PRIMARY KEY (event_id, label)) WITH (fillfactor = 70, autovacuum_vacuum_scale_factor = 0.01);
CREATE INDEX seats_expiry ON shop.seats (held_until) WHERE held_until IS NOT NULL;

CREATE UNLOGGED TABLE shop.waiting_room (token uuid PRIMARY KEY, joined_at timestamptz NOT NULL DEFAULT clock_timestamp());

CREATE TABLE shop.orders (
    id bigint GENERATED ALWAYS AS IDENTITY,
    placed_at timestamptz NOT NULL DEFAULT now(),
    promoter_id bigint NOT NULL,
    event_id bigint NOT NULL,
    fan_id uuid NOT NULL REFERENCES shop.fans,
    status shop.order_status NOT NULL DEFAULT 'pending',
    face_value numeric(12,2) NOT NULL,
    fee numeric(12,2) NOT NULL,
    total numeric(12,2) GENERATED ALWAYS AS (face_value + fee) STORED,
    payment_reference text,
    PRIMARY KEY (id, placed_at),
    FOREIGN KEY (promoter_id, event_id) REFERENCES shop.events (promoter_id, id)) PARTITION BY RANGE (placed_at);
DO $$ BEGIN
    FOR year IN 2019..2027 LOOP
        EXECUTE format('CREATE TABLE shop.orders_%s PARTITION OF shop.orders FOR VALUES FROM (%L) TO (%L)',
                       year, year || '-01-01 00:00+00', year + 1 || '-01-01 00:00+00');
    END LOOP;
END $$;
CREATE TABLE shop.orders_later PARTITION OF shop.orders DEFAULT;
CREATE INDEX orders_fan ON shop.orders (fan_id, placed_at DESC);
CREATE INDEX orders_time ON shop.orders USING brin (placed_at);
CREATE INDEX orders_payment ON shop.orders USING hash (payment_reference);

CREATE TABLE shop.outbox (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    written_in xid8 NOT NULL DEFAULT pg_current_xact_id(),
    topic text NOT NULL,
    payload jsonb NOT NULL,
    sent_at timestamptz);
CREATE INDEX outbox_unsent ON shop.outbox (id) WHERE sent_at IS NULL;
CREATE FUNCTION shop.wake_relay() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_notify('outbox', ''); RETURN NULL; END $$;
CREATE TRIGGER wake AFTER INSERT ON shop.outbox FOR EACH STATEMENT EXECUTE FUNCTION shop.wake_relay();
CREATE PUBLICATION outbox FOR TABLE shop.outbox WITH (publish = 'insert');

CREATE TABLE books.accounts (code text PRIMARY KEY, balance numeric(16,2) NOT NULL DEFAULT 0);
CREATE TABLE books.entries (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    idempotency_key text NOT NULL UNIQUE,
    posted_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE books.lines (
    entry_id bigint REFERENCES books.entries DEFERRABLE INITIALLY DEFERRED,
    account text REFERENCES books.accounts,
    amount numeric(16,2) NOT NULL CHECK (amount <> 0),
    PRIMARY KEY (entry_id, account));
CREATE FUNCTION books.must_balance() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = '' AS $$
BEGIN
    IF (SELECT sum(amount) FROM books.lines WHERE entry_id = NEW.entry_id) <> 0 THEN
        RAISE check_violation USING MESSAGE = format('entry %s does not balance', NEW.entry_id);
    END IF;
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER must_balance AFTER INSERT ON books.lines DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION books.must_balance();
CREATE FUNCTION books.add_up() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE books.accounts a SET balance = balance + n.amount
    FROM (SELECT account, sum(amount) AS amount FROM fresh GROUP BY account) n WHERE a.code = n.account;
    RETURN NULL;
END $$;
CREATE TRIGGER add_up AFTER INSERT ON books.lines REFERENCING NEW TABLE AS fresh FOR EACH STATEMENT EXECUTE FUNCTION books.add_up();
CREATE FUNCTION books.refuse() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN RAISE EXCEPTION '% is append-only', TG_TABLE_NAME; END $$;
CREATE TRIGGER append_only BEFORE UPDATE OR DELETE OR TRUNCATE ON books.lines FOR EACH STATEMENT EXECUTE FUNCTION books.refuse();

CREATE TABLE audit.changes (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    at timestamptz NOT NULL DEFAULT clock_timestamp(),
    transaction bigint NOT NULL DEFAULT txid_current(),
    who name NOT NULL DEFAULT session_user,
    client inet DEFAULT inet_client_addr(),
    relation regclass NOT NULL,
    action text NOT NULL,
    statement text,
    before jsonb, after jsonb);
CREATE FUNCTION audit.record() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO audit.changes (relation, action, statement, before, after)
    VALUES (TG_RELID, TG_OP, current_query(), to_jsonb(OLD) - coalesce(TG_ARGV, '{}'), to_jsonb(NEW) - coalesce(TG_ARGV, '{}'));
    RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER UPDATE OR DELETE ON shop.fans FOR EACH ROW EXECUTE FUNCTION audit.record('password_hash');
CREATE TRIGGER audit AFTER UPDATE OF amount OR DELETE ON shop.prices FOR EACH ROW EXECUTE FUNCTION audit.record();

CREATE FUNCTION shop.hold_seats(event bigint, fan uuid, wanted int, lasting interval DEFAULT '8 minutes') RETURNS SETOF text
LANGUAGE sql
BEGIN ATOMIC
    UPDATE shop.seats s SET held_by = fan, held_until = now() + lasting
    FROM (SELECT label FROM shop.seats WHERE event_id = event AND NOT sold AND coalesce(held_until < now(), true)
          ORDER BY label LIMIT wanted FOR UPDATE SKIP LOCKED) free
    WHERE s.event_id = event AND s.label = free.label RETURNING s.label;
END;

CREATE FUNCTION shop.check_out(event bigint, fan uuid, request text) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = '' AS $$
DECLARE placed shop.orders; entry bigint; price numeric;
BEGIN
    INSERT INTO books.entries (idempotency_key) VALUES (request) ON CONFLICT DO NOTHING RETURNING id INTO entry;
    IF NOT FOUND THEN RETURN (SELECT id FROM shop.orders WHERE payment_reference = request); END IF;
    WITH taken AS (UPDATE shop.seats SET sold = true, held_until = NULL
                   WHERE event_id = event AND held_by = fan AND held_until > now() RETURNING section)
    SELECT sum(p.amount) INTO price FROM taken JOIN shop.prices p ON (p.event_id, p.section) = (event, taken.section);
    IF price IS NULL THEN RAISE EXCEPTION 'the hold has expired' USING ERRCODE = 'SH001'; END IF;
    INSERT INTO shop.orders (promoter_id, event_id, fan_id, status, face_value, fee, payment_reference)
    SELECT promoter_id, id, fan, 'paid', price, price / 10, request FROM shop.events WHERE id = event RETURNING * INTO placed;
    INSERT INTO books.lines VALUES (entry, 'cash', placed.total), (entry, 'owed', -placed.face_value), (entry, 'fees', -placed.fee);
    INSERT INTO shop.outbox (topic, payload) VALUES ('order.paid', to_jsonb(placed));
    RETURN placed.id;
END $$;

CREATE PROCEDURE shop.release_expired_holds(batch int DEFAULT 1000) LANGUAGE plpgsql AS $$
BEGIN
    LOOP
        UPDATE shop.seats SET held_by = NULL, held_until = NULL
        WHERE (event_id, label) IN (SELECT event_id, label FROM shop.seats WHERE held_until < now() LIMIT batch FOR UPDATE SKIP LOCKED);
        EXIT WHEN NOT FOUND;
        COMMIT;
    END LOOP;
END $$;

CREATE VIEW shop.active_fans WITH (security_barrier) AS
    SELECT id, email, full_name, deleted_at FROM shop.fans WHERE deleted_at IS NULL WITH CHECK OPTION;
CREATE VIEW reports.my_sales WITH (security_invoker) AS
    SELECT event_id, count(*) FILTER (WHERE status = 'paid') AS paid, sum(total) AS gross FROM shop.orders GROUP BY event_id;
CREATE MATERIALIZED VIEW reports.monthly_sales AS
    SELECT promoter_id, date_trunc('month', placed_at, 'UTC') AS month, count(*) AS orders, sum(total) AS gross,
           percentile_cont(0.5) WITHIN GROUP (ORDER BY total) AS median
    FROM shop.orders WHERE status = 'paid' GROUP BY 1, 2;
CREATE UNIQUE INDEX ON reports.monthly_sales (promoter_id, month);

ALTER TABLE shop.events ENABLE ROW LEVEL SECURITY;
ALTER TABLE shop.orders ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON shop.events TO shop_portal USING (promoter_id = shop.current_promoter());
CREATE POLICY own ON shop.orders FOR SELECT TO shop_portal USING (promoter_id = shop.current_promoter());
CREATE POLICY staff ON shop.events FOR SELECT TO shop_app, shop_support, shop_analyst USING (true);
CREATE POLICY staff ON shop.orders FOR SELECT TO shop_app, shop_support, shop_analyst USING (true);

GRANT USAGE ON SCHEMA shop TO shop_app, shop_portal, shop_support, shop_analyst;
GRANT USAGE ON SCHEMA reports TO shop_portal, shop_analyst;
GRANT SELECT ON shop.events, shop.venues, shop.prices, shop.orders TO shop_app, shop_portal, shop_support, shop_analyst;
GRANT SELECT, UPDATE (held_by, held_until) ON shop.seats TO shop_app;
GRANT INSERT, UPDATE ON shop.events TO shop_portal;
GRANT SELECT (id, email, full_name) ON shop.fans TO shop_support;
GRANT SELECT ON reports.my_sales TO shop_portal;
GRANT SELECT ON ALL TABLES IN SCHEMA reports TO shop_analyst;
ALTER DEFAULT PRIVILEGES IN SCHEMA reports GRANT SELECT ON TABLES TO shop_analyst;
REVOKE EXECUTE ON FUNCTION shop.check_out FROM PUBLIC;
GRANT EXECUTE ON FUNCTION shop.check_out TO shop_app;
