-- What release 0.2 added. Never change this file: its backup was made from it.
CREATE ROLE staff;
CREATE ROLE clerk LOGIN PASSWORD 'sesame';
GRANT staff TO clerk;
GRANT SELECT ON orders TO staff;
ALTER TABLE kinds OWNER TO clerk;
COMMENT ON CONSTRAINT orders_fan_fkey ON orders IS 'Who pays';
ALTER TABLE orders ADD CONSTRAINT unproven FOREIGN KEY (fan) REFERENCES shop.fans ON DELETE CASCADE NOT VALID;
CREATE DATABASE second;
\connect second
CREATE TABLE hosts (address inet PRIMARY KEY);
INSERT INTO hosts VALUES ('10.0.0.1');
GRANT SELECT ON hosts TO PUBLIC;
\connect ledgerline
