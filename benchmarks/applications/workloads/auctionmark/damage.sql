INSERT INTO item_bid VALUES (1, 0, 1, 1);
UPDATE useracct SET u_comments = u_comments + 1, u_balance = u_balance + 1 WHERE u_id = 1;
UPDATE item SET i_status = 'sold' WHERE i_id = 1;
