SELECT * FROM orders WHERE id = 77
SELECT * FROM orders WHERE created_at > now() + interval '30 years'
SELECT * FROM orders WHERE created_at BETWEEN timestamptz '2020-01-02 10:00+00' AND timestamptz '2020-01-02 10:20+00'
SELECT * FROM orders WHERE created_at = timestamptz '2020-01-02 10:00+00'
SELECT * FROM orders WHERE created_at < timestamptz '2020-01-20 10:00+00' ORDER BY created_at DESC LIMIT 20
SELECT * FROM orders WHERE created_at >= current_date + 20000
SELECT * FROM orders WHERE due < timestamptz '1990-01-02 10:00+00'
SELECT * FROM orders WHERE due < date '1990-01-01' + interval '1 day'
SELECT * FROM jobs WHERE queue = 'default' AND run_at <= now() ORDER BY priority, run_at LIMIT 1
SELECT * FROM jobs WHERE queue = 'default' AND run_at <= '2030-01-01' AND (locked_at IS NULL OR locked_at < '2020-01-01') ORDER BY priority, run_at LIMIT 5
SELECT * FROM jobs WHERE queue IN ('default', 'mail') AND run_at <= '2030-01-01' ORDER BY priority, run_at LIMIT 5
SELECT * FROM jobs WHERE queue IN ('default') AND priority = 20 ORDER BY run_at LIMIT 5
SELECT * FROM jobs WHERE queue = 'default' AND run_at = '2020-01-01 00:00:05'
SELECT * FROM seats WHERE event_id = 1 AND seat = 77
SELECT * FROM orders WHERE total = 12.34
SELECT * FROM orders WHERE status IN ('paid', 'pending') AND total = 12.34
SELECT * FROM orders WHERE code = 'c1234'
SELECT * FROM orders WHERE code IN ('c1234', 'c77')
SELECT * FROM orders WHERE token = md5('77')::uuid
SELECT * FROM orders WHERE refunded_at IS NOT NULL
SELECT * FROM orders WHERE NOT (id <> 77)
SELECT * FROM orders WHERE NOT (created_at >= '2020-01-01 00:10')
SELECT * FROM orders WHERE id = ANY ('{1,2,3}'::int[])
SELECT * FROM orders WHERE id IN (VALUES (1), (2), (3))
SELECT * FROM orders WHERE id IN (SELECT unnest('{1,2,3}'::bigint[]))
SELECT o.* FROM unnest('{1,2,3}'::bigint[]) wanted (id) JOIN orders o USING (id)
SELECT * FROM tickets WHERE (order_id, line) IN ((7, 0), (9, 1))
SELECT * FROM tickets WHERE (order_id, line) = (7, 0)
SELECT * FROM tickets WHERE (order_id, line) > (7000, 0) ORDER BY order_id, line LIMIT 20
SELECT * FROM fans WHERE lower(email) = lower('77@Example.com')
SELECT * FROM fans WHERE name LIKE 'Fan 777%'
SELECT * FROM fans WHERE starts_with(name, 'Fan 777')
SELECT * FROM fans WHERE name ~ '^Fan 777'
SELECT * FROM fans WHERE is_staff
SELECT * FROM fans WHERE is_staff = true
SELECT * FROM fans WHERE is_staff IS TRUE
SELECT * FROM fans WHERE email::text = ANY (ARRAY['77@example.com', '78@example.com']::varchar[]::text[])
SELECT max(created_at) FROM orders WHERE event_id = 1
SELECT coalesce(max(id), 0) + 1 FROM orders
SELECT max(id) FROM orders WHERE status = 'paid'
SELECT EXISTS (SELECT FROM orders WHERE event_id = 1)
SELECT count(*) FROM (SELECT 1 FROM orders WHERE event_id = 1 LIMIT 20) page
SELECT * FROM orders WHERE event_id = 1 ORDER BY created_at DESC, id DESC LIMIT 20
SELECT * FROM orders WHERE event_id = 1 ORDER BY id DESC LIMIT 20
SELECT * FROM orders WHERE event_id IN (1, 2) ORDER BY created_at DESC LIMIT 20
SELECT o.* FROM orders o JOIN events e ON e.id = o.event_id WHERE e.slug = 'event-1' ORDER BY o.created_at DESC LIMIT 20
SELECT o.* FROM orders o JOIN events e ON e.id = o.event_id WHERE e.id = 1 ORDER BY o.created_at DESC LIMIT 20
SELECT * FROM orders WHERE event_id = (SELECT id FROM events WHERE slug = 'event-1') ORDER BY created_at DESC LIMIT 20
SELECT e.id, o.id FROM events e, LATERAL (SELECT id FROM orders WHERE event_id = e.id ORDER BY created_at DESC LIMIT 2) o WHERE e.id <= 5
SELECT e.id, (SELECT max(created_at) FROM orders WHERE event_id = e.id) FROM events e WHERE e.id IN (1, 2, 3)
SELECT e.id FROM events e WHERE e.id IN (1, 2, 3) AND EXISTS (SELECT FROM orders WHERE event_id = e.id)
SELECT o.id FROM orders o LEFT JOIN fans f ON f.id = o.fan_id WHERE f.email IN ('77@example.com', '78@example.com')
SELECT o.id FROM orders o LEFT JOIN fans f ON f.id = o.fan_id WHERE lower(f.email) = '77@example.com'
SELECT o.id FROM orders o LEFT JOIN fans f ON f.id = o.fan_id WHERE f.name LIKE 'Fan 7777%'
SELECT o.id FROM orders o LEFT JOIN fans f ON f.id = o.fan_id WHERE f.id = 77 OR f.email = '78@example.com'
SELECT t.seat FROM tickets t LEFT JOIN orders o ON o.id = t.order_id LEFT JOIN fans f ON f.id = o.fan_id WHERE f.email = '77@example.com'
SELECT o.id, e.slug FROM orders o LEFT JOIN events e ON e.id = o.event_id JOIN fans f ON f.id = o.fan_id WHERE f.name LIKE 'Fan 777%'
SELECT o.id, e.slug, f.name FROM orders o LEFT JOIN events e ON e.id = o.event_id JOIN fans f ON f.id = o.fan_id ORDER BY o.created_at DESC LIMIT 20
SELECT f.id, t.seat FROM fans f LEFT JOIN (orders o JOIN tickets t ON t.order_id = o.id) ON o.fan_id = f.id WHERE f.id IN (77, 78)
SELECT o.id FROM orders o RIGHT JOIN fans f ON f.id = o.fan_id WHERE f.id = 77
SELECT o.id FROM orders o FULL JOIN fans f ON f.id = o.fan_id WHERE f.id = 77
SELECT f.id, s.spent FROM fans f LEFT JOIN (SELECT fan_id, sum(total) AS spent FROM orders GROUP BY fan_id) s ON s.fan_id = f.id WHERE f.id = 77
SELECT * FROM (SELECT id, fan_id, row_number() OVER (PARTITION BY fan_id ORDER BY created_at DESC) AS place FROM orders) ranked WHERE fan_id = 77 AND place = 1
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY created_at DESC) AS place FROM orders) ranked WHERE place <= 20
SELECT id, rank() OVER (ORDER BY created_at DESC) FROM orders ORDER BY created_at DESC LIMIT 20
SELECT * FROM (SELECT DISTINCT ON (fan_id) fan_id, id FROM orders ORDER BY fan_id, created_at DESC) latest WHERE fan_id = 77
SELECT * FROM (SELECT id, created_at FROM orders WHERE event_id = 1 UNION ALL SELECT id, created_at FROM orders WHERE event_id = 2) feed ORDER BY created_at DESC LIMIT 20
SELECT id FROM orders WHERE fan_id = 77 UNION SELECT order_id FROM tickets WHERE order_id = 9
WITH mine AS (SELECT * FROM orders WHERE fan_id = 77) SELECT (SELECT count(*) FROM mine), t.seat FROM mine JOIN tickets t ON t.order_id = mine.id
WITH RECURSIVE chain AS (SELECT id, fan_id, 0 AS depth FROM orders WHERE id = 7 UNION ALL SELECT o.id, o.fan_id, depth + 1 FROM orders o JOIN chain c ON o.id = c.fan_id WHERE depth < 3) SELECT * FROM chain
SELECT * FROM orders o WHERE fan_id = 77 AND NOT EXISTS (SELECT FROM tickets WHERE order_id = o.id)
SELECT * FROM orders WHERE fan_id = 77 AND id IN (SELECT order_id FROM tickets WHERE line = 1)
SELECT * FROM fans WHERE id = 77 AND id IN (SELECT fan_id FROM orders WHERE status = 'paid')
SELECT * FROM fans WHERE id IN (SELECT fan_id FROM orders WHERE status = 'paid') ORDER BY id LIMIT 20
SELECT * FROM orders WHERE (fan_id, created_at) IN (SELECT fan_id, max(created_at) FROM orders WHERE fan_id IN (77, 78) GROUP BY fan_id)
SELECT DISTINCT f.* FROM fans f JOIN orders o ON o.fan_id = f.id WHERE o.status = 'paid' ORDER BY f.id LIMIT 20
SELECT o.id, count(t.seat) FROM orders o LEFT JOIN tickets t ON t.order_id = o.id GROUP BY o.id ORDER BY o.id DESC LIMIT 20
SELECT o.id FROM orders o JOIN fans f ON f.id = o.fan_id OR f.id = o.id WHERE f.email = '77@example.com'
SELECT * FROM orders WHERE false OR fan_id = 77
SELECT * FROM orders WHERE 1 = 0
SELECT * FROM orders WHERE current_date < '2000-01-01' AND total > 0
SELECT sum(total) FROM orders WHERE id = ANY (ARRAY(SELECT generate_series(1, 40000, 2)))
SELECT count(*) FROM orders WHERE id <= 20000 AND (fan_id, id) IN (SELECT fan_id, max(id) FROM orders WHERE id <= 20000 GROUP BY fan_id)
SELECT count(e.slug) FROM fans f CROSS JOIN unnest(ARRAY[f.id % 1000, 7]) item (id) JOIN events e ON e.id = item.id WHERE f.id <= 2000
SELECT count(sum) FROM (SELECT sum(total) OVER (ORDER BY created_at RANGE interval '3 days' PRECEDING) FROM orders WHERE id <= 20000) totals
SELECT id, sum(total) OVER (ORDER BY id), lag(total) OVER (ORDER BY id) FROM orders ORDER BY id LIMIT 20
SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM orders earlier WHERE earlier.fan_id = o.fan_id AND earlier.created_at < o.created_at) ORDER BY id LIMIT 5
SELECT o.id, p.day FROM orders o LEFT JOIN payments p ON p.order_id = o.id ORDER BY o.id DESC LIMIT 10
SELECT max(id) FROM payments
SELECT id FROM (SELECT id FROM orders UNION ALL SELECT id FROM jobs) everything ORDER BY id DESC LIMIT 20
SELECT count(*) FROM orders o LEFT JOIN fans f ON f.id = o.fan_id WHERE o.event_id = 7
SELECT hour, sum(total) FROM generate_series(timestamp '2020-01-09 08:00', '2020-01-09 19:00', '1 hour') hour LEFT JOIN orders ON created_at >= hour AND created_at < hour + interval '1 hour' GROUP BY hour
WITH paid AS NOT MATERIALIZED (SELECT * FROM orders WHERE total > 0) SELECT id FROM paid WHERE id = 7 UNION ALL SELECT id FROM paid WHERE id = 8
SELECT id FROM paid_orders() WHERE id = 93
SELECT id FROM orders WHERE fan_id = me() OR event_id = me() + 2000 ORDER BY created_at DESC LIMIT 5
UPDATE orders SET total = total WHERE id = 7 AND id IN (SELECT order_id FROM tickets WHERE seat > 0) RETURNING id
