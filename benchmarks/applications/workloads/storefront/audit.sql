-- With statistics from before the run, PostgreSQL's plan for the jobs is quadratic.
ANALYZE;
SELECT 'stock that differs from what was sold', count(*) FROM stock_items s
  LEFT JOIN (SELECT variant_id, sum(quantity) AS sold FROM line_items JOIN orders o ON o.id = order_id WHERE state = 'complete' GROUP BY variant_id) l USING (variant_id)
WHERE count_on_hand < 0 OR count_on_hand <> received - coalesce(sold, 0);
SELECT 'orders paid wrongly', count(*) FROM orders o
  LEFT JOIN (SELECT order_id, sum(quantity * price_cents) AS due FROM line_items GROUP BY order_id) l ON l.order_id = o.id
  LEFT JOIN (SELECT order_id, sum(amount_cents) AS paid FROM payments GROUP BY order_id) p ON p.order_id = o.id
WHERE state = 'complete' AND coalesce(paid <> due - CASE WHEN promotion_id IS NULL THEN 0 ELSE 100 END, true);
SELECT 'promotions overused or miscounted', count(*) FROM promotions p
WHERE usage_count > usage_limit OR usage_count <> (SELECT count(*) FROM orders WHERE promotion_id = p.id);
SELECT 'orders whose jobs were lost or run twice', count(*) FROM orders o
  LEFT JOIN (SELECT order_id, count(*) AS jobs, count(DISTINCT handler) AS kinds
             FROM (SELECT order_id, handler FROM jobs UNION ALL SELECT order_id, handler FROM deliveries) j GROUP BY order_id) j ON j.order_id = o.id
WHERE state = 'complete' AND coalesce(jobs <> 2 OR kinds <> 2, true);
SELECT 'users that miscount their orders', sum(orders_count) - (SELECT count(*) FROM orders WHERE state = 'complete') FROM users;
SELECT 'checkouts differ from what was confirmed', count(*) - :checkout FROM orders WHERE state IN ('complete', 'out_of_stock');
