UPDATE seat SET status = 'SOLD' WHERE id = 120000;
UPDATE seat SET status = 'HELD' WHERE id = 119999;
DELETE FROM ticket WHERE id = -1;
UPDATE outbox_event SET attempts = 2 WHERE aggregate_id = 1;
INSERT INTO missed_sale VALUES (0, 1);
