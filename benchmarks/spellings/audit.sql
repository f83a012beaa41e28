-- Each query names a rule, and counts what breaks it.
SELECT 'credit is what orders have left', count(*) FROM fans
  LEFT JOIN (SELECT fan AS id, sum(total) AS paid FROM orders GROUP BY fan) o USING (id) WHERE credit <> 1000000000 - coalesce(paid, 0);
SELECT 'free places are what orders have left', count(*) FROM blocks
  LEFT JOIN (SELECT block AS id, sum(places) AS taken FROM orders WHERE kind <> 'seats' GROUP BY block) o USING (id)
  WHERE free <> capacity - coalesce(taken, 0) OR free < 0;
SELECT 'places are numbered without gaps', count(*)
  FROM (SELECT last_place - sum(places) OVER (PARTITION BY block ORDER BY last_place, id) AS gap FROM orders WHERE kind = 'numbered') o
  WHERE gap IS DISTINCT FROM 0;
SELECT 'an order has all its tickets', count(*) FROM orders o FULL JOIN (SELECT "order" AS id, count(*) AS n FROM tickets GROUP BY 1) t USING (id)
  WHERE coalesce(n, 0) <> CASE WHEN kind = 'tickets' THEN places ELSE 0 END;
SELECT 'an order has all its seats', count(*) FROM orders o FULL JOIN (SELECT "order" AS id, count(*) AS n FROM seats GROUP BY 1) s USING (id)
  WHERE coalesce(n, 0) <> CASE WHEN kind = 'seats' THEN places ELSE 0 END;
SELECT 'a receipt has an order', count(*) FROM receipts r LEFT JOIN orders o ON o.id = r."order" WHERE o.id IS NULL;
