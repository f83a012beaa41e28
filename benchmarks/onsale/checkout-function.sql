-- The statements of checkout.pgbench, as one call. Returns the order's total, or 0 if the seats were taken.
CREATE OR REPLACE FUNCTION checkout(new_order bigint, account bigint, event int, seat int) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    total bigint;
BEGIN
    WITH sold AS (
        UPDATE seats SET order_id = new_order
         WHERE event_id = event AND seat_no BETWEEN seat AND seat + 1 AND order_id IS NULL
        RETURNING price
    )
    SELECT sum(price) INTO total FROM sold;
    IF total IS NULL THEN
        RETURN 0;
    END IF;
    UPDATE wallets SET balance = balance - total WHERE account_id = account;
    INSERT INTO orders (order_id, account_id, event_id, quantity, total, status)
    VALUES (new_order, account, event, 2, total, 'paid');
    UPDATE inventory SET remaining = remaining - 2 WHERE event_id = event;
    RETURN total;
END $$;
