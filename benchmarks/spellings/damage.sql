-- Breaks each rule of the audit.
INSERT INTO orders VALUES (-1, 1, 1, 2, 5, 'numbered', 0), (-2, 1, 1, 2, 5, 'tickets', NULL), (-3, 1, 1, 2, 5, 'seats', NULL);
INSERT INTO receipts ("order") VALUES (-9);
