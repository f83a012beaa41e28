-- Reads all that 0.4.1.sql made. The first three inserts are refused.
\connect agency
INSERT INTO fees (id, town, rate, usual) VALUES (3, 'Bergen', 2.2, 5);
INSERT INTO fees (id, town) VALUES (4, 'IZMIR');
INSERT INTO fees (id, town, alert) VALUES (5, 'Molde', 'opera:B');
INSERT INTO fees (id, town, rate, usual) VALUES (6, 'Oslo', 2.2, 5);
SELECT * FROM fees ORDER BY id;
SELECT tidy('victor'), charge(1, 30);
SELECT total(), pg_get_functiondef('charge'::regproc);
SELECT convalidated, (SELECT sum(size) FROM parties) FROM pg_constraint WHERE conname = 'few';
