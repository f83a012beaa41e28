CREATE TYPE "PassStatus" AS ENUM ('VALID', 'USED');
CREATE TABLE "User" (id text PRIMARY KEY, email text NOT NULL UNIQUE, name text NOT NULL);
CREATE TABLE "Session" (id text PRIMARY KEY, token text NOT NULL UNIQUE, "userId" text NOT NULL REFERENCES "User" ON DELETE CASCADE ON UPDATE CASCADE,
  "lastSeenAt" timestamp(3) NOT NULL DEFAULT CURRENT_TIMESTAMP);
CREATE TABLE "Wallet" (id text PRIMARY KEY, "ownerId" text NOT NULL UNIQUE, balance int NOT NULL, "updatedAt" timestamp(3) NOT NULL DEFAULT CURRENT_TIMESTAMP);
CREATE TABLE "Festival" (id text PRIMARY KEY, slug text NOT NULL UNIQUE, name text NOT NULL, settings jsonb NOT NULL);
CREATE TABLE "Tier" (id text PRIMARY KEY, "festivalId" text NOT NULL REFERENCES "Festival" ON UPDATE CASCADE, name text NOT NULL, price int NOT NULL,
  capacity int NOT NULL, remaining int NOT NULL, "updatedAt" timestamp(3) NOT NULL DEFAULT CURRENT_TIMESTAMP);
CREATE TABLE "Purchase" (id text PRIMARY KEY, "userId" text NOT NULL REFERENCES "User" ON UPDATE CASCADE, "tierId" text NOT NULL REFERENCES "Tier" ON UPDATE CASCADE,
  status text NOT NULL, amount int NOT NULL, "giftCodeId" text, "createdAt" timestamp(3) NOT NULL DEFAULT CURRENT_TIMESTAMP);
CREATE TABLE "GiftCode" (id text PRIMARY KEY, code text NOT NULL UNIQUE, "redeemedAt" timestamp(3));
CREATE TABLE "Pass" (id text PRIMARY KEY, "purchaseId" text NOT NULL REFERENCES "Purchase" ON UPDATE CASCADE, "tierId" text NOT NULL REFERENCES "Tier" ON UPDATE CASCADE,
  "holderId" text NOT NULL REFERENCES "User" ON UPDATE CASCADE, qr text NOT NULL UNIQUE, status "PassStatus" NOT NULL DEFAULT 'VALID');
CREATE TABLE "Scan" (id serial PRIMARY KEY, "passId" text NOT NULL REFERENCES "Pass" ON UPDATE CASCADE);
CREATE TABLE "LedgerEntry" (id serial PRIMARY KEY, "walletId" text NOT NULL REFERENCES "Wallet" ON UPDATE CASCADE, amount int NOT NULL, memo text NOT NULL,
  "createdAt" timestamp(3) NOT NULL DEFAULT CURRENT_TIMESTAMP);
CREATE INDEX ON "Tier" ("festivalId");
CREATE INDEX ON "Purchase" ("userId", "tierId");
CREATE INDEX ON "Pass" ("holderId");
CREATE INDEX ON "Pass" ("purchaseId");
CREATE INDEX ON "LedgerEntry" ("walletId", "createdAt" DESC);

INSERT INTO "User" SELECT md5('user' || n), n || '@example.com', 'Fan ' || n FROM generate_series(1, 20000) n;
INSERT INTO "Session" SELECT md5('session' || n), n::text, md5('user' || n) FROM generate_series(1, 20000) n;
INSERT INTO "Festival" SELECT md5('festival' || n), n::text, 'Festival ' || n, '{"limitPerBuyer": 3}' FROM generate_series(1, 100) n;
INSERT INTO "Tier" SELECT md5('tier' || n), md5('festival' || (n + 5) / 6), 'Tier ' || n % 6, 50 + n % 6 * 10, size, size - 20
  FROM (SELECT n, CASE WHEN n % 12 = 0 THEN 30 ELSE 1000000 END AS size FROM generate_series(1, 600) n) t;
INSERT INTO "Wallet" SELECT md5('wallet' || id), id, 100000 FROM "User";
INSERT INTO "Wallet" SELECT md5('wallet' || id), id, 100000 FROM "Festival";
INSERT INTO "LedgerEntry" ("walletId", amount, memo) SELECT id, balance, 'opening' FROM "Wallet";
INSERT INTO "GiftCode" SELECT md5('gift' || n), n::text FROM generate_series(1, 5000) n;
INSERT INTO "Purchase" SELECT 'old' || n, md5('user' || n), md5('tier' || 1 + n % 600), 'PAID', 0 FROM generate_series(1, 12000) n;
INSERT INTO "Pass" SELECT md5(id), id, "tierId", "userId", id FROM "Purchase";
