-- Reads all that 0.3-e0bd83f0.sql made. Each index is asked before and after a write.
CREATE VIEW by_every_index AS SELECT
    ARRAY(SELECT id FROM offers WHERE tags @> '{"row 3", "gate 1"}' ORDER BY id) AS by_tags,
    ARRAY(SELECT id FROM offers WHERE details @> '{"block": 12, "aisle": false}' ORDER BY id) AS by_details,
    ARRAY(SELECT id FROM offers WHERE event = 0 ORDER BY price DESC NULLS LAST, id LIMIT 5) AS dearest,
    ARRAY(SELECT id FROM offers WHERE event = 0 AND price > 45 ORDER BY price, id) AS dear,
    ARRAY(SELECT listed FROM offers ORDER BY listed DESC LIMIT 3) AS newest,
    ARRAY(SELECT id FROM offers WHERE listed BETWEEN '2027-01-24' AND '2027-01-28' ORDER BY listed) AS by_day,
    ARRAY(SELECT price FROM offers WHERE seller = 'seller 7' ORDER BY listed LIMIT 5) AS by_seller,
    ARRAY(SELECT seller FROM offers WHERE listed = '2027-01-26' AND event = 0) AS of_the_day,
    ARRAY(SELECT id FROM offers WHERE with_tax(price) = 10 ORDER BY id) AS with_tax;
TABLE by_every_index;
INSERT INTO offers (id, event, listed) VALUES (401, 0, '2027-01-26');
INSERT INTO offers VALUES (402, 0, 70, 'seller 7', '{"gate 1", "row 3"}', '{"block": 12, "aisle": false}', '2030-01-01');
UPDATE offers SET price = 60, tags = '{}' WHERE id = 25;
DELETE FROM offers WHERE id IN (7, 30, 69, 400);
TABLE by_every_index;
UPDATE offers SET price = 1000 WHERE id = 1;
SELECT indexdef FROM pg_indexes WHERE tablename = 'offers' ORDER BY indexname;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('offers'::regclass, 'bids'::regclass) AND contype <> 'n' ORDER BY conname;
SELECT relname, relpersistence, reloptions FROM pg_class WHERE relname IN ('offers', 'bids', 'countdown') ORDER BY 1;
SELECT indexrelid::regclass, obj_description(indexrelid), col_description(indrelid, 3) FROM pg_index WHERE indisclustered;

SELECT id, length(picture), md5(picture) FROM posters ORDER BY id;
UPDATE posters SET picture = picture || '!' WHERE id = 4 RETURNING md5(picture);
SELECT count(*), sum(n), sum(length(padding)), (SELECT sum(n) FROM scans WHERE gate = 7) FROM scans;

SELECT nextval('in_order'), nextval('countdown') BETWEEN 1 AND 9;
INSERT INTO bids (offer) VALUES (0);
INSERT INTO bids (offer) VALUES (9) RETURNING id > 11, bidder;
SELECT offer, outbids, bidder FROM bids ORDER BY id;
DELETE FROM bids WHERE id = 10;
SELECT offer, outbids FROM bids ORDER BY id;
SELECT tgname, tgenabled FROM pg_trigger WHERE tgrelid = 'bids'::regclass AND NOT tgisinternal ORDER BY 1;

CALL discount(1, NULL);
SELECT procost, prorows, proparallel, proisstrict, proconfig, obj_description('with_tax'::regproc) FROM pg_proc WHERE proname = 'offers_of';
SELECT * FROM overview ORDER BY id;
DROP FUNCTION sellers;

SELECT rolreplication, rolcreatedb, has_schema_privilege('staff', 'archive', 'USAGE'), has_sequence_privilege('staff', 'in_order', 'USAGE')
FROM pg_roles WHERE rolname = 'feeder';
CREATE TABLE archive.old_offers (id serial PRIMARY KEY);
SELECT has_sequence_privilege('staff', 'archive.old_offers_id_seq', 'USAGE'), archive.uuid_generate_v4() IS NOT NULL;
SELECT tablename FROM pg_publication_tables WHERE pubname = 'archived';
\connect swedish
SELECT name FROM towns ORDER BY name;
SELECT pubname, tablename FROM pg_publication_tables;
SELECT datconnlimit, pg_get_userbyid(datdba) FROM pg_database WHERE datname = 'swedish';
\connect - feeder
SELECT current_setting('ledgerline.read_committed'), current_setting('lock_timeout');
\connect ledgerline ledgerline
