=== nothing_that_was_computed_from_the_old_row_leaves_the_lock
-- The fee is always 10. Where PostgreSQL gives another, whoever stored the rest would lose the rival's update.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
CREATE FUNCTION rests(amount int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT amount - 10; END $$;
--> CREATE FUNCTION
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN LATERAL (SELECT a.balance - 10) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN LATERAL (SELECT a.balance - 10) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN LATERAL (SELECT a.balance - max(fee) FROM shops WHERE id = 1) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN LATERAL (SELECT a.balance - max(fee) FROM shops WHERE id = 1) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN LATERAL (SELECT rest + 0 FROM (SELECT a.balance - fee rest FROM shops ORDER BY id LIMIT 1) s) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN LATERAL (SELECT rest + 0 FROM (SELECT a.balance - fee rest FROM shops ORDER BY id LIMIT 1) s) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN LATERAL (SELECT rest FROM (SELECT a.balance amount) s, rests(amount) rest) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN LATERAL (SELECT rest FROM (SELECT a.balance amount) s, rests(amount) rest) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN LATERAL (WITH s AS MATERIALIZED (SELECT a.balance - 10) TABLE s) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN LATERAL (WITH s AS MATERIALIZED (SELECT a.balance - 10) TABLE s) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN LATERAL (SELECT a.balance - 10 UNION SELECT a.balance - 10) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN LATERAL (SELECT a.balance - 10 UNION SELECT a.balance - 10) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN LATERAL (SELECT s.rest FROM shops LEFT JOIN (SELECT a.balance - 10 rest) s ON true WHERE id = 1) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN LATERAL (SELECT s.rest FROM shops LEFT JOIN (SELECT a.balance - 10 rest) s ON true WHERE id = 1) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN LATERAL (VALUES (a.balance - 10)) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN LATERAL (VALUES (a.balance - 10)) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN abs(10 - a.balance) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN abs(10 - a.balance) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a JOIN rests(a.balance) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT a.balance - rest AS fee FROM accounts a LEFT JOIN rests(a.balance) d (rest) ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
--[postgres]> fee:int4
--[postgres]> 1010

=== a_function_that_gave_no_row_is_asked_again
-- PostgreSQL keeps what the function made of the old row.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
BEGIN; UPDATE accounts SET shop = 3;
--> BEGIN
--> UPDATE 1
[b] SELECT n FROM accounts a LEFT JOIN generate_series(2, a.shop) n ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 2
--> 3
--[postgres]> n:int4
--[postgres]> NULL

=== a_loop_that_writes_a_volatile_functions_value_back_loses_no_update
-- PostgreSQL loses the 1000.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
CREATE FUNCTION rests(amount int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT amount - 10; END $$;
--> CREATE FUNCTION
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] DO $$ DECLARE r record; BEGIN FOR r IN SELECT id, rest FROM accounts a, rests(balance) rest FOR UPDATE OF a LOOP
  UPDATE accounts SET balance = r.rest WHERE id = r.id; END LOOP; END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DO
SELECT balance FROM accounts;
--> balance:int4
--> 1090
--[postgres]> balance:int4
--[postgres]> 90

=== a_cursor_finds_its_rows_again_if_a_function_has_computed_from_an_old_one
-- PostgreSQL gives the rest of the old balance.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
[b] BEGIN; DECLARE due CURSOR FOR SELECT rest FROM accounts a, unnest(ARRAY[balance - 10]) rest FOR UPDATE OF a;
--> BEGIN
--> DECLARE CURSOR
UPDATE accounts SET balance = balance + 1000; INSERT INTO accounts VALUES (2, 1, 5);
--> UPDATE 1
--> INSERT 0 1
[b] FETCH ALL due;
--> rest:int4
--> 1090
--[postgres]> rest:int4
--[postgres]> 90

=== a_query_that_goes_on_after_a_wait_reads_as_at_first_and_follows_its_later_rows
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE jobs (id int PRIMARY KEY, due int, n int); CREATE INDEX ON jobs (n, due); INSERT INTO jobs SELECT id, 2 * id, 0 FROM generate_series(1, 30) id;
--> CREATE TABLE
--> CREATE INDEX
--> INSERT 0 30
BEGIN; UPDATE jobs SET n = 1 WHERE id < 20; UPDATE jobs SET id = -id WHERE id = 20; INSERT INTO jobs VALUES (0, 39, 0);
--> BEGIN
--> UPDATE 19
--> UPDATE 1
--> INSERT 0 1
[b] SELECT id FROM jobs WHERE n = 0 ORDER BY due LIMIT 2 FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> -20
--> 21

=== an_update_tries_the_next_partner_if_the_first_no_longer_fits
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
UPDATE accounts SET balance = 100;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 10;
--> BEGIN
--> UPDATE 1
[b] UPDATE accounts SET shop = 0 FROM shops WHERE balance IN (fee, 100) RETURNING fee;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
UPDATE accounts SET balance = 100;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 20;
--> BEGIN
--> UPDATE 1
[b] UPDATE accounts SET shop = 0 FROM shops WHERE balance IN (fee, 100) RETURNING fee;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 20

=== an_exists_needs_a_partner_that_fits_before_and_after
-- PostgreSQL tries only the first partner that it had found.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
UPDATE accounts SET shop = 1;
--> UPDATE 1
BEGIN; UPDATE accounts SET shop = 2;
--> BEGIN
--> UPDATE 1
[b] UPDATE accounts a SET balance = 0 WHERE EXISTS (SELECT FROM shops WHERE id = shop);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 0
UPDATE accounts SET shop = 1;
--> UPDATE 1
BEGIN; UPDATE accounts SET shop = 2;
--> BEGIN
--> UPDATE 1
[b] UPDATE accounts a SET balance = 0 WHERE EXISTS (SELECT FROM shops WHERE id >= shop);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
--[postgres]> UPDATE 0

=== a_condition_outside_a_locking_subquery_is_tested_again
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
BEGIN; UPDATE accounts SET shop = 2;
--> BEGIN
--> UPDATE 1
[b] SELECT id FROM (SELECT * FROM accounts FOR UPDATE) a WHERE shop = 1;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4

=== a_row_that_is_left_out_fails_no_computation
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
UPDATE accounts SET shop = 1;
--> UPDATE 1
BEGIN; UPDATE accounts SET shop = 0;
--> BEGIN
--> UPDATE 1
[b] SELECT share FROM (SELECT shop, 10 / shop share FROM accounts) a WHERE shop > 0 FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> share:int4
UPDATE accounts SET shop = 1;
--> UPDATE 1
BEGIN; UPDATE accounts SET shop = 0;
--> BEGIN
--> UPDATE 1
[b] SELECT share FROM (SELECT shop, shop share FROM accounts) a JOIN shops s ON s.fee = 10 / shop WHERE shop <> 0 FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> share:int4

=== a_views_column_is_computed_again
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
CREATE VIEW due AS SELECT id, balance - 10 AS rest FROM accounts;
--> CREATE VIEW
SELECT rest FROM due FOR UPDATE;
--> rest:int4
--> 90
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT rest FROM due FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> rest:int4
--> 1090

=== a_row_that_two_clauses_lock_is_followed_once
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
INSERT INTO accounts VALUES (2, 2, 0);
--> INSERT 0 1
BEGIN; DELETE FROM accounts WHERE id = 2; UPDATE accounts SET id = 2;
--> BEGIN
--> DELETE 1
--> UPDATE 1
[b] SELECT id, balance FROM (SELECT * FROM accounts FOR SHARE) a FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | balance:int4
--> 2 | 100

=== a_merge_that_turns_to_deleting_waits_for_those_who_share_the_key
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
[c] BEGIN; SELECT id FROM accounts FOR KEY SHARE;
--> BEGIN
--> id:int4
--> 1
BEGIN; UPDATE accounts SET balance = 0;
--> BEGIN
--> UPDATE 1
[b] MERGE INTO accounts USING shops ON shops.id = shop WHEN MATCHED AND balance = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET balance = balance - fee;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> waits
[c] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
SELECT count(*) FROM accounts;
--> count:int8
--> 0

=== a_queue_behind_a_sorted_view_and_a_join_gives_one_job
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
INSERT INTO accounts VALUES (2, 1, 0), (3, 1, 0); CREATE VIEW due AS SELECT * FROM accounts ORDER BY id;
--> INSERT 0 2
--> CREATE VIEW
BEGIN; SELECT a.id FROM due a JOIN shops s ON s.id = a.shop LIMIT 1 FOR UPDATE OF a SKIP LOCKED;
--> BEGIN
--> id:int4
--> 1
[b] SELECT id FROM accounts ORDER BY id FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
--> 3

=== a_cursor_heeds_a_limit_outside_its_locking_subquery
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
BEGIN; DECLARE one CURSOR FOR SELECT * FROM (SELECT * FROM shops ORDER BY id FOR UPDATE) s LIMIT 1;
--> BEGIN
--> DECLARE CURSOR
FETCH ALL one;
--> id:int4 | fee:int4
--> 1 | 10

=== an_old_cursor_follows_its_rows_through_several_changes
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT id, 0 FROM generate_series(1, 5) id; CREATE TABLE rates AS SELECT 1 AS rate;
--> CREATE TABLE
--> INSERT 0 5
--> SELECT 1
[b] BEGIN; DECLARE due CURSOR FOR SELECT id, n * (SELECT rate FROM rates) AS cost FROM jobs ORDER BY id FOR UPDATE;
--> BEGIN
--> DECLARE CURSOR
UPDATE jobs SET id = -id, n = 1; DELETE FROM jobs WHERE id = -2; UPDATE rates SET rate = 100;
--> UPDATE 5
--> DELETE 1
--> UPDATE 1
SELECT pg_sleep(1.1);
--> pg_sleep:void
-->
[b] FETCH due;
--> id:int4 | cost:int4
--> -1 | 1
UPDATE jobs SET id = 3, n = 2 WHERE id = -4; INSERT INTO jobs VALUES (-2, 9);
--> UPDATE 1
--> INSERT 0 1
[b] FETCH ALL due;
--> id:int4 | cost:int4
--> -3 | 1
--> -5 | 1
--> 3 | 2

=== a_table_that_was_copied_after_a_wait_is_not_dropped_with_a_new_row
-- PostgreSQL loses that row.
\except rc-snapshot: only PostgreSQL's READ COMMITTED reads at an earlier snapshot
CREATE TABLE jobs (id int PRIMARY KEY, copied int); INSERT INTO jobs VALUES (1, 0); CREATE TABLE old (n int); INSERT INTO old VALUES (1);
--> CREATE TABLE
--> INSERT 0 1
--> CREATE TABLE
--> INSERT 0 1
BEGIN; UPDATE jobs SET copied = 0; INSERT INTO old VALUES (2);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] BEGIN; UPDATE jobs SET copied = (SELECT sum(n) FROM old) RETURNING copied;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> copied:int4
--> 1
[b] DROP TABLE old; COMMIT;
--> ERROR 40001
--[postgres]> DROP TABLE
--[postgres]> COMMIT

=== a_value_that_is_made_from_a_sources_output_is_not_outdated
-- PostgreSQL gives the rest of the old balance.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100); CREATE TABLE fees AS SELECT 10 AS fee;
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT rest FROM accounts a, LATERAL (SELECT rest + 0 AS rest FROM fees f, LATERAL (SELECT a.balance - sum(fee) AS rest FROM fees) s) d FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> rest:int8
--> 1090
--[postgres]> rest:int8
--[postgres]> 90

=== a_volatile_column_below_a_lock_is_computed_again_whichever_column_has_changed
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
--> CREATE TABLE
--> INSERT 0 1
CREATE FUNCTION balance_of(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT balance FROM accounts WHERE id = $1); END$$;
--> CREATE FUNCTION
CREATE VIEW funds AS SELECT id, balance_of(id) AS fund, balance_of(1) AS first FROM accounts;
--> CREATE VIEW
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] WITH due AS (SELECT id, balance_of(id) - 10 AS rest FROM accounts ORDER BY rest FOR UPDATE) UPDATE accounts a SET balance = rest FROM due WHERE due.id = a.id RETURNING balance;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> balance:int4
--> 1090
BEGIN; UPDATE accounts SET balance = balance + 1000;
--> BEGIN
--> UPDATE 1
[b] SELECT * FROM funds FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | fund:int4 | first:int4
--> 1 | 2090 | 2090
BEGIN; UPDATE accounts SET balance = 0;
--> BEGIN
--> UPDATE 1
[b] SELECT id FROM funds WHERE fund > 0 FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4

=== a_volatile_condition_is_tested_again_after_an_update_that_changes_no_value
-- Each buyer writes the show's row, so that the next one counts its ticket.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE shows (id int PRIMARY KEY, state text); INSERT INTO shows VALUES (1, 'selling'); CREATE TABLE tickets (show int);
--> CREATE TABLE
--> INSERT 0 1
--> CREATE TABLE
CREATE FUNCTION sold(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT count(*) FROM tickets WHERE show = $1); END$$;
--> CREATE FUNCTION
BEGIN; UPDATE shows SET state = 'selling' WHERE id = 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] WITH room AS (UPDATE shows SET state = 'selling' WHERE id = 1 AND sold(id) < 1 RETURNING id) INSERT INTO tickets SELECT id FROM room;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 0
BEGIN; UPDATE shows SET state = 'selling' WHERE id = 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] SELECT id FROM shows WHERE sold(id) < 2 FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4
BEGIN; UPDATE shows SET state = 'selling' WHERE id = 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] MERGE INTO shows USING (VALUES (1)) wanted (show) ON id = show WHEN MATCHED AND sold(id) < 3 THEN DELETE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> MERGE 0
BEGIN; UPDATE shows SET state = 'selling' WHERE id = 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] UPDATE shows SET state = sold(id) RETURNING state;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> state:text
--> 4

=== a_lateral_subquery_with_a_with_query_loses_no_update
-- PostgreSQL gives the rest of the old balance.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 200);
--> CREATE TABLE
--> INSERT 0 2
BEGIN; UPDATE accounts SET balance = balance + 1000 WHERE id = 2;
--> BEGIN
--> UPDATE 1
[b] SELECT rest FROM accounts a, LATERAL (WITH due AS (SELECT a.balance - 10 AS rest) SELECT rest FROM due) d FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> rest:int4
--> 1190
--> 90
--[postgres]> rest:int4
--[postgres]> 190
--[postgres]> 90

=== not_exists_over_one_row_of_values_is_tested_again
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, balance int, state text); INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100), (4, 100);
--> CREATE TABLE
--> INSERT 0 4
BEGIN; UPDATE accounts SET balance = 1000 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] WITH rule AS (SELECT 500 AS most) UPDATE accounts SET state = 'small' WHERE NOT EXISTS (SELECT FROM rule WHERE balance > most);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 3
BEGIN; UPDATE accounts SET balance = 1000 WHERE id = 2;
--> BEGIN
--> UPDATE 1
[b] SELECT id FROM accounts WHERE NOT EXISTS (SELECT FROM (VALUES (500)) rule (most) WHERE balance > most) FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 3
--> 4
BEGIN; UPDATE accounts SET balance = 1000 WHERE id = 3;
--> BEGIN
--> UPDATE 1
[b] DELETE FROM accounts WHERE NOT EXISTS (SELECT WHERE balance > 500) RETURNING id;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 4

=== a_volatile_condition_of_a_join_is_tested_again
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE shows (id int PRIMARY KEY, hall int, sales int); INSERT INTO shows VALUES (1, 1, 0); CREATE TABLE tickets (show int);
--> CREATE TABLE
--> INSERT 0 1
--> CREATE TABLE
CREATE TABLE halls AS SELECT 1 AS hall; CREATE TABLE doors AS SELECT 1 AS hall, door FROM generate_series(1, 2) door;
--> SELECT 1
--> SELECT 2
CREATE FUNCTION sold(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT count(*) FROM tickets WHERE show = $1); END$$;
--> CREATE FUNCTION
BEGIN; UPDATE shows SET sales = sales + 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] UPDATE shows s SET sales = sales + 1 FROM doors d WHERE d.hall = s.hall AND sold(id) < 1;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 0
BEGIN; UPDATE shows SET sales = sales + 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] SELECT id, door FROM shows s LEFT JOIN doors USING (hall) WHERE sold(id) < 2 ORDER BY door FOR UPDATE OF s;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | door:int4
BEGIN; UPDATE shows SET sales = sales + 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM shows s USING halls h, doors d WHERE h.hall = s.hall AND d.hall = h.hall AND sold(id) < h.hall + 2;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DELETE 0
BEGIN; UPDATE shows SET sales = sales + 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] MERGE INTO shows s USING halls h ON h.hall = s.hall AND sold(id) < 4 WHEN MATCHED THEN DELETE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> MERGE 0
BEGIN; UPDATE shows SET sales = sales + 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] SELECT id, h.hall FROM shows s LEFT JOIN halls h ON h.hall = s.hall AND sold(id) < 5 JOIN doors d ON d.hall = s.hall FOR UPDATE OF s;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | hall:int4
--> 1 | NULL
--> 1 | NULL
BEGIN; UPDATE shows SET sales = sales + 1; INSERT INTO tickets VALUES (1);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] UPDATE shows s SET sales = sales + 1 FROM (SELECT * FROM halls WHERE sold(hall) < 6) h WHERE h.hall = s.hall;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 0

=== a_barrier_view_is_sorted_after_its_lock_and_a_table_before
-- All rows of the view are locked first, and so are sorted by their new values.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE jobs (id int PRIMARY KEY, rank int); INSERT INTO jobs VALUES (1, 1), (2, 2); CREATE VIEW own WITH (security_barrier) AS SELECT * FROM jobs WHERE id > 0;
--> CREATE TABLE
--> INSERT 0 2
--> CREATE VIEW
BEGIN; UPDATE jobs SET rank = 3 WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] SELECT * FROM jobs ORDER BY rank LIMIT 1 FOR SHARE;
--> waits
[c] SELECT * FROM own ORDER BY rank LIMIT 1 FOR SHARE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | rank:int4
--> 1 | 3
[c] ...
--> id:int4 | rank:int4
--> 2 | 2

=== a_changed_row_finds_its_new_partner_in_a_union_all
-- Fixed (S2): the row kept its old partner or had none, which was the answer of neither PostgreSQL nor any serial order.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 200);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE tiers (balance int PRIMARY KEY, fee int); INSERT INTO tiers VALUES (200, 1), (1200, 2);
--> CREATE TABLE
--> INSERT 0 2
CREATE VIEW halves AS SELECT * FROM tiers WHERE fee = 1 UNION ALL SELECT * FROM tiers WHERE fee = 2;
--> CREATE VIEW
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] UPDATE accounts SET shop = 0 WHERE balance IN (SELECT 200 UNION ALL SELECT 1200);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] DELETE FROM accounts a WHERE NOT EXISTS (SELECT FROM halves h WHERE h.balance = a.balance AND fee = 2);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DELETE 0
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] UPDATE accounts a SET shop = fee FROM halves h WHERE h.balance = a.balance RETURNING shop;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> shop:int4
--> 2
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] WITH h AS (SELECT 200 AS balance, 1 AS fee UNION ALL SELECT 1200, 2) SELECT fee FROM accounts a JOIN h USING (balance) FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 2
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] SELECT fee FROM accounts a LEFT JOIN halves h ON h.balance = a.balance - 1000 FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 1
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] SELECT fee FROM accounts a, LATERAL (SELECT 1 AS fee WHERE a.balance = 200 UNION ALL SELECT 2 WHERE a.balance = 1200) h FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 2

=== a_lateral_subquery_with_an_outer_join_goes_by_one_version_of_the_row
-- Fixed (S2): its outer join kept the partner of the old row, while its other conditions went by the new one.
-- As in PostgreSQL, it keeps its whole row if that join tests the locked one. Otherwise the statement runs as if after its rival.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 200);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE tiers (balance int PRIMARY KEY, fee int); INSERT INTO tiers VALUES (200, 1), (1200, 2);
--> CREATE TABLE
--> INSERT 0 2
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
CREATE FUNCTION fees_of(amount int) RETURNS TABLE (fee int) LANGUAGE sql STABLE AS 'SELECT t.fee FROM shops s LEFT JOIN tiers t ON t.balance = amount WHERE s.id = 1';
--> CREATE FUNCTION
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] SELECT d.fee FROM accounts a, LATERAL (SELECT t.fee FROM shops s LEFT JOIN tiers t ON t.balance = a.balance WHERE s.id = 1) d FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 1
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET shop = 2;
--> BEGIN
--> UPDATE 1
[b] SELECT d.fee FROM accounts a, LATERAL (SELECT s.fee + t.fee AS fee FROM shops s LEFT JOIN tiers t ON t.balance = a.balance WHERE s.id = a.shop) d FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 11
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET shop = 2;
--> BEGIN
--> UPDATE 1
[b] SELECT d.fee FROM accounts a LEFT JOIN LATERAL (SELECT s.fee FROM shops s LEFT JOIN tiers t ON t.balance = a.balance WHERE s.id = a.shop AND s.id > 1) d ON true FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> NULL
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] SELECT fee FROM accounts a, LATERAL fees_of(a.balance) FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 2
--[postgres]> fee:int4
--[postgres]> 1

=== a_subquery_in_a_lateral_subquerys_condition_is_asked_again
-- Fixed (S2): it was taken for a join, so a row was returned that no longer fitted, and another left out that still did.
\except rc-snapshot: only PostgreSQL's READ COMMITTED rechecks a row
CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int); INSERT INTO accounts VALUES (1, 1, 200);
--> CREATE TABLE
--> INSERT 0 1
CREATE TABLE tiers (balance int PRIMARY KEY, fee int); INSERT INTO tiers VALUES (200, 1), (1200, 2);
--> CREATE TABLE
--> INSERT 0 2
CREATE TABLE shops (id int PRIMARY KEY, fee int); INSERT INTO shops VALUES (1, 10), (2, 20);
--> CREATE TABLE
--> INSERT 0 2
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] SELECT d.fee FROM accounts a, LATERAL (SELECT fee FROM shops WHERE id = 1 AND NOT EXISTS (SELECT FROM tiers WHERE balance = a.balance AND fee = 2)) d FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
UPDATE accounts SET shop = 1, balance = 200;
--> UPDATE 1
BEGIN; UPDATE accounts SET balance = 1200;
--> BEGIN
--> UPDATE 1
[b] SELECT d.fee FROM accounts a, LATERAL (SELECT fee FROM shops WHERE id = 1 AND a.balance IN (SELECT balance FROM tiers)) d FOR UPDATE OF a;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> fee:int4
--> 10
