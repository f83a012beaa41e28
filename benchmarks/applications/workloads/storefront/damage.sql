UPDATE orders SET state = 'complete', promotion_id = 2 WHERE id = 1;
