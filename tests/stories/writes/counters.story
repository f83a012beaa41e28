=== sold_out_does_not_wait_for_stock_that_has_yet_to_commit
\except rc-postgresql: there an update in a transaction block is no delta, and locks its row before it is tested
CREATE TABLE tiers (id int PRIMARY KEY, unsold int CHECK (unsold >= 0)); INSERT INTO tiers VALUES (1, 0);
--> CREATE TABLE
--> INSERT 0 1
BEGIN; UPDATE tiers SET unsold = 5 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] UPDATE tiers SET unsold = unsold - 1 WHERE id = 1;
--> ERROR 23514
[b] ROLLBACK;
--> ROLLBACK
COMMIT;
--> COMMIT
[b] UPDATE tiers SET unsold = unsold - 1 WHERE id = 1;
--> UPDATE 1

=== a_checkout_in_one_statement_sells_down_to_its_bound
CREATE TABLE tiers (id int PRIMARY KEY, price int, unsold int CHECK (unsold >= 0)); INSERT INTO tiers VALUES (1, 5, 3);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE wallets (id int PRIMARY KEY, funds int CHECK (funds >= 0)); INSERT INTO wallets VALUES (1, 12), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
CREATE TABLE sales (wallet int, amount int);
--> CREATE TABLE
CREATE FUNCTION sell(buyer int, party int) RETURNS int LANGUAGE sql AS $$
  WITH taken AS (UPDATE tiers SET unsold = unsold - party WHERE id = 1 AND unsold >= party RETURNING *),
    sold AS (INSERT INTO sales SELECT buyer, price * party FROM taken RETURNING *)
  UPDATE wallets SET funds = funds - amount FROM sold WHERE id = wallet RETURNING amount $$;
--> CREATE FUNCTION
SELECT sell(1, 2);
--> sell:int4
--> 10
SELECT sell(1, 1);
--> ERROR 23514
SELECT sell(2, 2);
--> sell:int4
--> NULL
SELECT sell(2, 1);
--> sell:int4
--> 5
SELECT unsold, (SELECT sum(funds) FROM wallets), (SELECT count(*) FROM sales) FROM tiers;
--> unsold:int4 | sum:int8 | count:int8
--> 0 | 17 | 2

=== two_parts_of_a_statement_add_to_one_row_once
CREATE TABLE wallets (id int PRIMARY KEY, funds int CHECK (funds >= 0)); INSERT INTO wallets VALUES (1, 10), (2, 10);
--> CREATE TABLE
--> INSERT 0 2
WITH debit AS (UPDATE wallets SET funds = funds - 3 WHERE id = 1) UPDATE wallets SET funds = funds + 3 WHERE id = 2;
--> UPDATE 1
WITH debit AS (UPDATE wallets SET funds = funds - 1 WHERE id = 1) UPDATE wallets SET funds = funds + 5 WHERE id = 1;
--> UPDATE 1
WITH debit AS (UPDATE wallets SET funds = funds - 1 WHERE id = 2) UPDATE wallets SET funds = funds - 50 WHERE id = 2 AND funds >= 50;
--> UPDATE 0
SELECT * FROM wallets;
--> id:int4 | funds:int4
--> 1 | 12
--> 2 | 12

=== an_updates_own_trigger_is_shown_its_row_beside_a_delta
CREATE TABLE tiers (id int PRIMARY KEY, unsold int); INSERT INTO tiers VALUES (1, 10);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE wallets (id int PRIMARY KEY, funds int); INSERT INTO wallets VALUES (1, 10);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE seen (funds int, unsold int);
--> CREATE TABLE
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen SELECT NEW.funds, unsold FROM tiers; RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE TRIGGER look AFTER UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION look();
--> CREATE TRIGGER
WITH taken AS (UPDATE tiers SET unsold = unsold - 1) UPDATE wallets SET funds = funds - 5;
--> UPDATE 1
SELECT * FROM seen;
--> funds:int4 | unsold:int4
--> 5 | 9
