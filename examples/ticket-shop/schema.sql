DROP SCHEMA IF EXISTS shop CASCADE;
CREATE SCHEMA shop;

CREATE TABLE events  (id int PRIMARY KEY, title text NOT NULL, remaining int NOT NULL CHECK (remaining >= 0));
CREATE TABLE wallets (fan int PRIMARY KEY, balance numeric(8, 2) NOT NULL CHECK (balance >= 0));
CREATE TABLE seats (
    event  int REFERENCES events,
    number int,
    price  numeric(8, 2) NOT NULL,
    fan    int REFERENCES wallets,
    PRIMARY KEY (event, number)
);

INSERT INTO events VALUES (1, 'The final', 10);
INSERT INTO seats SELECT 1, n, 45.50 FROM generate_series(1, 10) AS n;
-- Every fifth fan cannot afford a seat.
INSERT INTO wallets SELECT n, CASE WHEN n % 5 = 0 THEN 10 ELSE 100 END FROM generate_series(1, 20) AS n;
