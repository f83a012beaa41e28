-- Reads all that 0.3.sql made.
SELECT * FROM tickets ORDER BY holder;
SELECT * FROM holds;
SELECT (place).stand FROM tickets WHERE holder = 'Örjan';
SELECT holder FROM tickets WHERE paid = 20.5;
INSERT INTO tickets (holder, paid) VALUES ('free', 0);
INSERT INTO tickets (holder, paid) VALUES ('Åke', 1);
SELECT holder FROM issued ORDER BY holder;
SELECT pubname, tablename FROM pg_publication_tables;
SELECT encode(digest('a', 'sha1'), 'hex');
CREATE TABLE shared_later (n int);
\connect - clerk
SHOW statement_timeout;
SELECT count(*) FROM shared_later;
\connect ledgerline ledgerline
-- The stored SQL of old releases outlasts renames, and its objects keep their owner.
ALTER TABLE shop.fans RENAME email TO address;
ALTER SEQUENCE shop.fans_id_seq RENAME TO fan_numbers;
INSERT INTO shop.fans (address) VALUES ('FäN1@example.org');
SELECT pg_get_indexdef('shop.fans_by_email'::regclass), pg_get_viewdef('sales');
SELECT relname, pg_get_userbyid(relowner) FROM pg_class WHERE relname IN ('sales', 'orders', 'tickets') ORDER BY 1;
ALTER TABLE shop.fans RENAME address TO email;
ALTER SEQUENCE shop.fan_numbers RENAME TO fans_id_seq;
