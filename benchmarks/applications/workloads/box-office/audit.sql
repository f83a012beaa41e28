SELECT 'quotas oversold', count(*) FROM (
  SELECT 1 FROM shop_orderposition p JOIN shop_item i ON i.id = p.item_id JOIN shop_quota q ON q.id = i.quota_id
  GROUP BY q.id, q.size HAVING count(*) > q.size) oversold;
SELECT 'orders that differ from their tickets or payments', count(*) FROM shop_order o
  LEFT JOIN (SELECT order_id, sum(price) AS price FROM shop_orderposition GROUP BY order_id) t ON t.order_id = o.id
  LEFT JOIN (SELECT order_id, sum(amount) AS amount FROM shop_payment GROUP BY order_id) p ON p.order_id = o.id
WHERE t.price IS DISTINCT FROM o.total OR coalesce(p.amount, 0) <> CASE WHEN o.status = 'paid' THEN o.total ELSE 0 END;
SELECT 'events with gaps in their invoices', count(*) FROM (SELECT 1 FROM shop_invoice GROUP BY event_id HAVING max(number) <> count(*)) gaps;
SELECT 'carts that outlived their orders', count(*) FROM shop_cartposition c JOIN shop_order o ON o.code = c.cart_id;
SELECT 'checkouts differ from what was confirmed', count(*) - 20000 + (SELECT count(*) FROM shop_waitinglistentry) - :checkout
FROM shop_order WHERE status = 'paid';
