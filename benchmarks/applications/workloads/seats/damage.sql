INSERT INTO reservation SELECT -1, r_c_id, r_f_id, r_seat, r_price FROM reservation LIMIT 1;
UPDATE customer SET c_changes = c_changes + 1 WHERE c_id = 1;
