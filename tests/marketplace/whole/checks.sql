-- A day's work on schema.sql and seed.sql. It changes nothing, and fails if an answer is wrong.
BEGIN;
DO $$
DECLARE fan uuid := md5('7')::uuid; placed bigint;
BEGIN
    ASSERT (SELECT id FROM shop.fans WHERE email = 'fan7@example.ORG') = fan, 'sign-in ignores case';
    ASSERT ARRAY(SELECT id FROM shop.events, websearch_to_tsquery('shop.search', 'dance') q WHERE words @@ q ORDER BY ts_rank(words, q) DESC) = '{1,2}', 'search';
    ASSERT (SELECT id FROM shop.events WHERE title % 'the coper foxs') = 2, 'a misspelt name';
    ASSERT ARRAY(SELECT * FROM shop.hold_seats(1, fan, 2) ORDER BY 1) = '{A1,A2}', 'the first two seats are side by side';
    placed := shop.check_out(1, fan, 'request-1');
    ASSERT shop.check_out(1, fan, 'request-1') = placed, 'a repeated request gives the same order';
    ASSERT (SELECT array_agg(balance ORDER BY code) FROM books.accounts) = '{110,-10,-100}', 'the books';
    ASSERT (SELECT payload ->> 'total' FROM shop.outbox) = '110.00', 'the outbox';
    UPDATE shop.prices SET amount = 60 WHERE event_id = 1;
    ASSERT (SELECT (before ->> 'amount', after ->> 'amount') = ('50.00', '60.00') FROM audit.changes), 'the audit trail';
    ASSERT (SELECT sum(orders) FROM reports.monthly_sales) = 11688, 'the dashboard';
END $$;
SET CONSTRAINTS ALL IMMEDIATE;
SET LOCAL ROLE shop_portal;
SET LOCAL app.promoter_id = 2;
DO $$ BEGIN
    ASSERT ARRAY(SELECT event_id FROM reports.my_sales ORDER BY 1) = '{3,4}', 'a promoter sees only its own sales';
END $$;
ROLLBACK;
