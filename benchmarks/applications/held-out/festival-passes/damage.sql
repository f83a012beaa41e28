UPDATE "Tier" SET remaining = remaining + 1 WHERE id = md5('tier1');
UPDATE "Wallet" SET balance = balance + 1 WHERE "ownerId" = md5('user1');
INSERT INTO "Purchase" SELECT 'bad' || n, md5('user1'), md5('tier1'), 'PAID', 1, 'gift' FROM generate_series(1, 4) n;
INSERT INTO "Scan" ("passId") VALUES (md5('old1')), (md5('old1'));
