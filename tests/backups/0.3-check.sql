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
