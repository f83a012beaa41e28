SELECT 'seats sold twice or to nobody', count(*) FROM seat s
  LEFT JOIN (SELECT seat_id, count(*) AS tickets FROM ticket JOIN booking b ON b.id = booking_id WHERE status = 'CONFIRMED' GROUP BY seat_id) t ON seat_id = s.id
WHERE coalesce(tickets, 0) <> CASE WHEN status = 'SOLD' THEN 1 ELSE 0 END;
SELECT 'seats held by no active hold', count(*) FROM seat s LEFT JOIN seat_hold h ON h.id = hold_id WHERE s.status = 'HELD' AND h.status IS DISTINCT FROM 'ACTIVE';
SELECT 'bookings that differ from their tickets or events', count(*) FROM booking b
  LEFT JOIN (SELECT booking_id, sum(price) AS price FROM ticket GROUP BY booking_id) t ON booking_id = b.id
  LEFT JOIN (SELECT aggregate_id, count(*) AS events FROM outbox_event GROUP BY aggregate_id) o ON aggregate_id = b.id
WHERE price IS DISTINCT FROM total OR events IS DISTINCT FROM version + 1;
SELECT 'events published twice', count(*) FROM outbox_event WHERE attempts > 1;
SELECT 'checkouts differ from what was confirmed', count(*) - 9600 + (SELECT count(*) FROM missed_sale) - :checkout FROM booking;
