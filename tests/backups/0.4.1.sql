-- What release 0.4.1 can store and the earlier scripts lack. Never change this file: its backup and its directories were made from it.
CREATE DATABASE agency;
\connect agency
CREATE TABLE fees (id int PRIMARY KEY, town text CHECK (town !~* 'ı'), rate real, usual real, words tsvector, alert tsquery UNIQUE);
CREATE UNIQUE INDEX one_special_rate ON fees (town) WHERE rate IN (1.1, 2.2, usual);
CREATE TRIGGER words BEFORE INSERT OR UPDATE ON fees
    FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.simple', town);
INSERT INTO fees (id, town, rate, usual, alert) VALUES (1, 'Bergen', 1.1, 5, 'opera:A'), (2, 'Oslo', 3, 5, 'jazz');

CREATE FUNCTION tidy(name text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT btrim(name, E'\v') $$;
CREATE TABLE ledger (id int PRIMARY KEY, cents int);
INSERT INTO ledger VALUES (1, 100);
CREATE FUNCTION total() RETURNS bigint RETURN (SELECT sum(cents) FROM ledger);
CREATE FUNCTION charge(account int, amount int) RETURNS int BEGIN ATOMIC
    UPDATE ledger SET cents = cents - amount WHERE id = account RETURNING cents;
END;
-- The bodies follow these.
ALTER TABLE ledger RENAME TO accounts;
ALTER TABLE accounts RENAME cents TO amount;
CREATE TABLE ledger (id int, cents int);

CREATE DOMAIN seats AS int;
CREATE TABLE parties (size seats);
INSERT INTO parties VALUES (4), (40);
ALTER DOMAIN seats ADD CONSTRAINT few CHECK (VALUE < 10) NOT VALID;
