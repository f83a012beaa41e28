-- The last commits before the cluster ends. Only the journals have them, and the gateway holds a block of the sequence.
INSERT INTO receipts (note) SELECT 'busy' FROM generate_series(1, 300);
INSERT INTO receipts (note) VALUES ('last');
UPDATE stock SET unsold = unsold - 1, name = 'item-last' WHERE id = 5;
BEGIN;
CREATE TABLE asked_for AS SELECT pg_current_xact_id()::text AS transaction;
COMMIT;
