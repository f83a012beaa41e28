-- What release 0.3 added. Never change this file: its backup was made from it.
SET client_min_messages = warning;
CREATE EXTENSION pgcrypto;
CREATE TYPE place AS (stand text, seat int, mood shop.mood);
CREATE DOMAIN price AS numeric(7, 2) NOT NULL CHECK (VALUE > 0);
CREATE TABLE tickets (
    holder text COLLATE "sv-x-icu" PRIMARY KEY,
    place place,
    earlier place[],
    paid price,
    gates bit(4),
    extras jsonb
);
CREATE INDEX ON tickets USING gin (extras);
CREATE INDEX ON tickets USING hash (paid);
CREATE TABLE holds (during tstzrange, seats int4multirange);
INSERT INTO holds VALUES ('[2027-03-05 14:30+01,)', '{[1,3),[7,9)}');
CREATE TABLE issued (holder text);
CREATE FUNCTION note_issue() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO issued VALUES (NEW.holder); RETURN NEW; END';
CREATE TRIGGER noted AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION note_issue();
INSERT INTO tickets VALUES
    ('Örjan', ('north, "upper"', 7, 'glad'), ARRAY[('south', NULL, 'sad')::place], 10, '1010', '{"vip": true}'),
    ('Zlatan', NULL, '{}', 20.5, NULL, NULL),
    ('anna', (NULL, NULL, NULL), NULL, 30, '0001', '[]');
ALTER TABLE tickets REPLICA IDENTITY FULL;
CREATE PUBLICATION warehouse FOR TABLE tickets;
ALTER ROLE clerk CONNECTION LIMIT 5;
ALTER ROLE clerk SET statement_timeout = '7min';
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO staff;
RESET client_min_messages;
