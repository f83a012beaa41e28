UPDATE shop_quota SET size = 19 WHERE id = 1;
DELETE FROM shop_payment WHERE id = 1;
DELETE FROM shop_invoice WHERE id = 1;
UPDATE shop_cartposition SET cart_id = 'OLD1' WHERE cart_id = 'OLD1-1';
UPDATE shop_order SET status = 'pending' WHERE id = 2;
