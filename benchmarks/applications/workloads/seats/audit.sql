SELECT 'seats sold twice', count(*) FROM (SELECT 1 FROM reservation GROUP BY r_f_id, r_seat HAVING count(*) > 1) twice;
SELECT 'flights that miscount their seats', count(*)
FROM flight LEFT JOIN (SELECT r_f_id, count(*) AS taken FROM reservation GROUP BY r_f_id) r ON r_f_id = f_id
WHERE f_seats_left + coalesce(taken, 0) <> 150;
SELECT 'customers charged wrongly', count(*)
FROM customer LEFT JOIN (SELECT r_c_id, sum(r_price) AS owed FROM reservation GROUP BY r_c_id) r ON r_c_id = c_id
WHERE c_balance + coalesce(owed, 0) <> 0;
SELECT 'changes differ from what was confirmed', sum(c_changes) - :update_customer FROM customer;
