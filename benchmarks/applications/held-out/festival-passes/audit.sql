SELECT 'tiers oversold or miscounted', count(*) FROM "Tier" t JOIN (SELECT "tierId", count(*) AS passes FROM "Pass" GROUP BY 1) p ON "tierId" = t.id
WHERE remaining < 0 OR remaining + passes <> capacity;
SELECT 'wallets that differ from the ledger', count(*) FROM "Wallet" w JOIN "User" u ON u.id = "ownerId"
  JOIN (SELECT "walletId", sum(amount) AS total FROM "LedgerEntry" GROUP BY 1) l ON "walletId" = w.id WHERE balance < 0 OR balance <> total;
SELECT 'sales differ from purchases', coalesce(sum(amount), 0) - (SELECT sum(amount) FROM "Purchase") FROM "LedgerEntry" WHERE memo = 'sale';
SELECT 'buyers over their limit', count(*) FROM (SELECT 1 FROM "Purchase" WHERE status = 'PAID' GROUP BY "userId", "tierId" HAVING count(*) > 3) greedy;
SELECT 'gift codes used twice', count("giftCodeId") - count(DISTINCT "giftCodeId") FROM "Purchase";
SELECT 'passes scanned twice', count(*) - count(DISTINCT "passId") FROM "Scan";
SELECT 'checkouts differ from what was confirmed', count(*) - 12000 - :checkout FROM "Purchase";
