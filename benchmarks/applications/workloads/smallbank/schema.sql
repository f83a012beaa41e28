-- Every amount is a multiple of 10^8, but the overdraft penalty is 1. So the audit can tell penalties from lost updates.
CREATE TABLE accounts (custid bigint PRIMARY KEY, name varchar(64) NOT NULL UNIQUE);
CREATE TABLE savings (custid bigint PRIMARY KEY REFERENCES accounts, bal bigint NOT NULL);
CREATE TABLE checking (custid bigint PRIMARY KEY REFERENCES accounts, bal bigint NOT NULL);
INSERT INTO accounts SELECT n, n::text FROM generate_series(1, 100000) n;
INSERT INTO savings SELECT n, 100000000000 FROM generate_series(1, 100000) n;
INSERT INTO checking SELECT n, 100000000000 FROM generate_series(1, 100000) n;
