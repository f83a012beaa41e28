-- Reads all that 0.5.sql made. One insert into prices and one into alerts are refused.
\connect archive ledgerline
SELECT count(*), sum(id), sum(length(image)), count(DISTINCT left(image, 1)) FROM scans;
SELECT id, left(image, 3) FROM scans WHERE gate = 9;
SELECT count(*) FROM scans WHERE gate = 3;
INSERT INTO doors VALUES (1, 404) RETURNING *;
INSERT INTO venues VALUES ('NO ') RETURNING *;
INSERT INTO prices VALUES (30);
INSERT INTO prices VALUES (80) RETURNING *;
INSERT INTO alerts VALUES ('Molde', 'jazz:A') RETURNING *;
INSERT INTO alerts VALUES ('Molde', 'jazz');
SELECT pg_get_indexdef('one_alert'::regclass);
-- In the killed directory, a gateway that is gone has a pass for halls. This REVOKE reads its terms, and need not wait for it.
GRANT SELECT ON prices TO usher;
REVOKE SELECT ON prices FROM usher;
SELECT has_table_privilege('usher', 'halls', 'SELECT'), has_table_privilege('usher', 'prices', 'SELECT');
