-- What release 0.5 can store and the earlier scripts lack. Never change this file: its backup and its directories were made from it.
CREATE DATABASE archive;
\connect archive
-- The table is large enough for its index to reach storage as sorted files.
CREATE TABLE scans (id int PRIMARY KEY, gate int, image text);
INSERT INTO scans SELECT n, n % 7, repeat(chr(97 + n % 26), 4000) FROM generate_series(1, 10000) n;
CREATE INDEX scans_by_gate ON scans (gate);
UPDATE scans SET gate = 9 WHERE id = 5000;
DELETE FROM scans WHERE id = 5001;

CREATE TABLE halls (id int PRIMARY KEY);
CREATE TABLE doors (id int PRIMARY KEY, hall int REFERENCES halls);
ALTER TABLE doors DISABLE TRIGGER ALL;

CREATE TABLE countries (code char(3) PRIMARY KEY);
CREATE TABLE venues (country varchar(3) REFERENCES countries);
INSERT INTO countries VALUES ('NO');

CREATE FUNCTION band(price int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
    IF price < 50 THEN RETURN 'cheap'; END IF;
    RETURN 'dear';
END $$;
CREATE TABLE prices (price int, band text GENERATED ALWAYS AS (band(price)) STORED);
CREATE UNIQUE INDEX one_price_in_a_band ON prices (band(price));
INSERT INTO prices VALUES (20);

-- Definitions that keep the meaning which 0.4.0 gave them.
CREATE TABLE alerts (town text CHECK (ledgerline.as_in_0_4(town !~* 'ſ')), alert tsquery);
CREATE UNIQUE INDEX one_alert ON alerts (alert) WITH ("ledgerline.rules" = '8');
INSERT INTO alerts VALUES ('Bergen', 'jazz');

CREATE ROLE usher LOGIN;
GRANT SELECT ON halls TO usher;
