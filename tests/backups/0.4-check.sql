-- Reads all that 0.4.sql made. Each index is asked before and after a write.
\connect market
SET timezone = 'UTC';
CREATE VIEW by_every_index AS SELECT
    ARRAY(SELECT id FROM events WHERE words @@ to_tsquery('plain', 'cafe & (n7 | n10 | n11)') ORDER BY id) AS by_words,
    ARRAY(SELECT id FROM events WHERE title LIKE '%n29_' ORDER BY id) AS by_trigrams,
    ARRAY(SELECT id FROM events WHERE tags @> '{"tag 7"}' ORDER BY id) AS by_tags,
    ARRAY(SELECT id FROM events WHERE details @> '{"hall": 7}' ORDER BY id) AS by_details,
    ARRAY(SELECT title FROM events WHERE promoter = 1 ORDER BY price DESC NULLS LAST LIMIT 3) AS by_price,
    ARRAY(SELECT id FROM events ORDER BY starts DESC LIMIT 3) AS by_start,
    ARRAY(SELECT id FROM events WHERE status = 'closed' ORDER BY starts LIMIT 5) AS by_status,
    ARRAY(SELECT best_seat FROM events WHERE best_seat BETWEEN 'A6' AND 'A11' ORDER BY best_seat) AS by_seat,
    ARRAY(SELECT id FROM events WHERE contact = 'DESK7@example.ORG') AS by_contact;
TABLE by_every_index;
UPDATE events SET title = 'Opera n29x', tags = '{}', details = '{}', price = 500, starts = '2040-01-01', best_seat = 'B1' WHERE id = 7;
DELETE FROM events WHERE id IN (10, 77, 300);
TABLE by_every_index;
INSERT INTO events (promoter, title, contact) VALUES (1, 'Twice', 'desk8@example.org');
INSERT INTO events (promoter, title) VALUES (2, 'Décor') RETURNING id > 300, words;
SELECT extras, alert, words, contact, nextval('in_blocks') > 1 FROM events WHERE id = 1;
SELECT attnames, rowfilter FROM pg_publication_tables;

UPDATE orders SET placed = placed + 400 WHERE id <= 3;
INSERT INTO orders VALUES (99, '2035-01-01', 'phone', 1);
DELETE FROM events WHERE id = 2;
SELECT (SELECT count(*) FROM orders_even), (SELECT count(*) FROM orders_odd), (SELECT count(*) FROM orders_online);
DELETE FROM orders WHERE event = 3 AND id > 20;
SELECT orders FROM sold WHERE event = 3;
REFRESH MATERIALIZED VIEW CONCURRENTLY sold;
SELECT orders FROM sold WHERE event = 3;
TABLE unfilled;

INSERT INTO bookings VALUES (21, 1, '[22,23)');
INSERT INTO bookings VALUES (21, 3, '[22,23)', 21, '[5,6)');
INSERT INTO bookings VALUES (21, 3, '[22,23)', 20);
UPDATE bookings SET rank = rank + 1;
DELETE FROM bookings WHERE id = 1;
SELECT count(*), sum(rank), (TABLE tally) FROM bookings;

SELECT rolname, rolcreaterole, rolinherit, rolbypassrls, rolvaliduntil FROM pg_roles WHERE rolname IN ('manager', 'inspector') ORDER BY 1;
\connect - manager
ALTER ROLE portal SET statement_timeout = '9min';
\connect - inspector
SELECT count(*) FROM events;
\connect - portal
SET app.promoter = 1;
SELECT count(*), current_setting('statement_timeout') FROM events;
SELECT title FROM events;
UPDATE events SET price = 0 WHERE id = 4;
SELECT id FROM cheap ORDER BY id;
UPDATE cheap SET price = 50;
\connect ledgerline ledgerline
