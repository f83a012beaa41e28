=== a_write_behind_a_rewrite_keeps_to_its_rows
-- Fixed (S2): a statement that had waited for a rival so large that it copied the table started again, and so took other rows. Only `tiny` makes such copies.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 11 | due
--> 2 | 11 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] DELETE FROM carts WHERE id <= 4 AND tag = 'due' RETURNING id, n;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | n:int4
--> 1 | 1
--> 2 | 1
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + 5 WHERE id IN (0, 1);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 6 | due
--> 2 | 1 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] SELECT id, n FROM carts WHERE tag = 'due' ORDER BY id FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | n:int4
--> 1 | 1
--> 2 | 1
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 1 | due
--> 2 | 1 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] BEGIN; SELECT id, n FROM carts WHERE id < 9 ORDER BY id DESC LIMIT 20 FOR SHARE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> id:int4 | n:int4
--> 8 | 1
--> 7 | 1
--> 6 | 1
--> 5 | 1
--> 4 | 1
--> 3 | 1
--> 2 | 1
--> 1 | 1
[b] COMMIT;
--> COMMIT
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 1 | due
--> 2 | 1 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + price FROM prices WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 11 | due
--> 2 | 11 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] MERGE INTO carts USING prices ON tag = 'due' WHEN MATCHED THEN UPDATE SET n = n + price;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> MERGE 2
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 11 | due
--> 2 | 11 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] WITH gone AS (DELETE FROM carts WHERE tag = 'due' RETURNING id) INSERT INTO prices SELECT id FROM gone RETURNING price;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> price:int4
--> 1
--> 2
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 3 | 1 | paid
--> 4 | 1 | due

=== rows_are_followed_into_a_copy
-- They may move or go before the copy is made, by the statement that makes it, or afterwards.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET id = id + 100; INSERT INTO carts VALUES (1, 0, 'due', '');
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 3
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 1 | 0 | due
--> 101 | 10 | due
--> 102 | 10 | due
--> 103 | 10 | due
--> 104 | 0 | paid
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET id = 101 WHERE id = 1; UPDATE carts SET n = n + 1; UPDATE carts SET id = 102 WHERE id = 2; UPDATE carts SET id = 1 WHERE id = 102; UPDATE carts SET n = n + 1; UPDATE carts SET id = 201 WHERE id = 101;
--> BEGIN
--> UPDATE 1
--> UPDATE 40
--> UPDATE 1
--> UPDATE 1
--> UPDATE 40
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 3
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 1 | 12 | due
--> 3 | 12 | due
--> 4 | 2 | paid
--> 201 | 12 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; DELETE FROM carts WHERE id = 1; UPDATE carts SET n = n + 1; DELETE FROM carts WHERE id = 2; UPDATE carts SET tag = 'due' WHERE id = 4;
--> BEGIN
--> DELETE 1
--> UPDATE 39
--> DELETE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 3 | 11 | due
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; DELETE FROM carts WHERE id NOT IN (2, 4) AND padding <> ''; UPDATE carts SET n = 7, tag = 'due';
--> BEGIN
--> DELETE 38
--> UPDATE 2
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 2 | 17 | due
--> 4 | 7 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; SAVEPOINT s; UPDATE carts SET id = id + 100; ROLLBACK TO s; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> SAVEPOINT
--> UPDATE 40
--> ROLLBACK
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 11 | due
--> 2 | 11 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1 WHERE id BETWEEN 1 AND 8; UPDATE carts SET n = n + 1 WHERE id BETWEEN 9 AND 16; UPDATE carts SET n = n + 1 WHERE id BETWEEN 17 AND 24; UPDATE carts SET n = n + 1 WHERE id BETWEEN 25 AND 32; UPDATE carts SET n = n + 1 WHERE id BETWEEN 33 AND 40; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 8
--> UPDATE 8
--> UPDATE 8
--> UPDATE 8
--> UPDATE 8
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 11 | due
--> 2 | 11 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1 WHERE id = 1; INSERT INTO carts SELECT n, 0, CASE WHEN n = 200 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(200, 240) n;
--> BEGIN
--> UPDATE 1
--> INSERT 0 41
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 3
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 1 | 11 | due
--> 2 | 10 | due
--> 3 | 10 | due
--> 4 | 0 | paid
--> 200 | 0 | due
--> 201 | 0 | paid
--> 202 | 0 | paid
--> 203 | 0 | paid
--> 204 | 0 | paid

=== a_row_of_a_copy_is_never_guessed_at
-- A copy does not show whether a row has taken the key of a deleted one.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; DELETE FROM carts WHERE id = 1; INSERT INTO carts VALUES (1, 0, 'due', '');
--> BEGIN
--> UPDATE 40
--> DELETE 1
--> INSERT 0 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
--[tiny]> ERROR 40001
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 1 | 0 | due
--> 2 | 11 | due
--> 3 | 11 | due
--> 4 | 1 | paid
--[tiny]> id:int4 | n:int4 | tag:text
--[tiny]> 1 | 0 | due
--[tiny]> 2 | 1 | due
--[tiny]> 3 | 1 | due
--[tiny]> 4 | 1 | paid
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; DELETE FROM carts; INSERT INTO carts SELECT n, 0, CASE WHEN n = 1 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> BEGIN
--> DELETE 40
--> INSERT 0 40
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 0
--[tiny]> ERROR 40001
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 1 | 0 | due
--> 2 | 0 | paid
--> 3 | 0 | paid
--> 4 | 0 | paid

=== a_lock_that_was_asked_for_shows_all_that_was_done_under_it
-- PostgreSQL takes the statement's snapshot only after such a wait, whether or not the table is copied too.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; LOCK TABLE carts IN SHARE MODE; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> LOCK TABLE
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 4
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 1000 | due
--> 1 | 1001 | due
--> 2 | 1001 | due
--> 3 | 1 | paid
--> 4 | 1001 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; ALTER TABLE carts ADD note text; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> ALTER TABLE
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 4
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 1000 | due
--> 1 | 1001 | due
--> 2 | 1001 | due
--> 3 | 1 | paid
--> 4 | 1001 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; TRUNCATE carts; INSERT INTO carts SELECT n, 0, CASE WHEN n = 200 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(200, 240) n; UPDATE carts SET n = n + 1;
--> BEGIN
--> TRUNCATE TABLE
--> INSERT 0 41
--> UPDATE 41
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 200 | 11 | due
--> 201 | 1 | paid
--> 202 | 1 | paid
--> 203 | 1 | paid
--> 204 | 1 | paid

=== a_write_with_a_routine_keeps_to_its_rows_behind_a_rewrite
-- The session runs such a statement in another way.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO prices VALUES (OLD.id); RETURN OLD; END $$; CREATE TRIGGER note BEFORE DELETE ON carts FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE FUNCTION
--> CREATE TRIGGER
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] DELETE FROM carts WHERE tag = 'due' RETURNING id, n;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | n:int4
--> 1 | 1
--> 2 | 1
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
CREATE FUNCTION noted(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO prices VALUES (id); RETURN id; END $$;
--> CREATE FUNCTION
BEGIN; UPDATE carts SET n = n + 1 WHERE id = 1; INSERT INTO carts SELECT n, 0, CASE WHEN n = 200 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(200, 240) n;
--> BEGIN
--> UPDATE 1
--> INSERT 0 41
[b] DELETE FROM carts WHERE tag = 'due' RETURNING noted(id), n;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> noted:int4 | n:int4
--> 1 | 1
--> 2 | 0
--> 3 | 0
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 4 | 0 | paid
--> 200 | 0 | due
--> 201 | 0 | paid
--> 202 | 0 | paid
--> 203 | 0 | paid
--> 204 | 0 | paid

=== a_routine_behind_a_rewrite_takes_no_other_rows
-- It could go on only by starting again.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] DO $$ BEGIN UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due'; END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DO
--[tiny]> ERROR 40001
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 11 | due
--> 2 | 11 | due
--> 3 | 1 | paid
--> 4 | 1 | due
--[tiny]> id:int4 | n:int4 | tag:text
--[tiny]> 0 | 0 | due
--[tiny]> 1 | 1 | due
--[tiny]> 2 | 1 | due
--[tiny]> 3 | 1 | paid
--[tiny]> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1 WHERE id = 1; INSERT INTO carts SELECT n, 0, CASE WHEN n = 200 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(200, 240) n;
--> BEGIN
--> UPDATE 1
--> INSERT 0 41
[b] DO $$ BEGIN UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due'; END $$;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DO
--[tiny]> ERROR 40001
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 1 | 11 | due
--> 2 | 10 | due
--> 3 | 10 | due
--> 4 | 0 | paid
--> 200 | 0 | due
--> 201 | 0 | paid
--> 202 | 0 | paid
--> 203 | 0 | paid
--> 204 | 0 | paid
--[tiny]> id:int4 | n:int4 | tag:text
--[tiny]> 1 | 1 | due
--[tiny]> 2 | 0 | due
--[tiny]> 3 | 0 | due
--[tiny]> 4 | 0 | paid
--[tiny]> 200 | 0 | due
--[tiny]> 201 | 0 | paid
--[tiny]> 202 | 0 | paid
--[tiny]> 203 | 0 | paid
--[tiny]> 204 | 0 | paid

=== a_write_keeps_to_its_rows_behind_the_copy_of_a_partition
-- It finds them by way of the parent.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF carts FOR VALUES FROM (0) TO (100); CREATE TABLE high PARTITION OF carts DEFAULT; CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE low SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 11 | due
--> 2 | 11 | due
--> 3 | 1 | paid
--> 4 | 1 | due
DROP TABLE carts, prices CASCADE;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF carts FOR VALUES FROM (0) TO (100); CREATE TABLE high PARTITION OF carts DEFAULT; CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n <= 3 THEN 'due' ELSE 'paid' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE low SET n = n + 1; UPDATE carts SET id = 101 WHERE id = 1;
--> BEGIN
--> UPDATE 40
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 3
--[postgres]> ERROR 40001
SELECT id, n, tag FROM carts WHERE tag = 'due' OR id % 100 <= 4 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 2 | 11 | due
--> 3 | 11 | due
--> 4 | 1 | paid
--> 101 | 11 | due
--[postgres]> id:int4 | n:int4 | tag:text
--[postgres]> 2 | 1 | due
--[postgres]> 3 | 1 | due
--[postgres]> 4 | 1 | paid
--[postgres]> 101 | 1 | due

=== a_rewrite_that_has_waited_keeps_to_its_rows
-- Fixed (S2): a statement so large that it copies its table took the rows that came while it waited for the table's writers.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n = 4 THEN 'paid' ELSE 'due' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE carts SET id = 102 WHERE id = 2; UPDATE prices SET price = 1000; DELETE FROM carts WHERE id = 1; INSERT INTO carts VALUES (1, 0, 'due', '');
--> BEGIN
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
--> DELETE 1
--> INSERT 0 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 37
SELECT id, n, tag FROM carts WHERE id % 100 <= 5 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 0 | due
--> 3 | 0 | paid
--> 4 | 0 | due
--> 5 | 10 | due
--> 102 | 10 | due
DROP TABLE carts, prices;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n = 4 THEN 'paid' ELSE 'due' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE carts SET id = 102 WHERE id = 2; UPDATE prices SET price = 1000;
--> BEGIN
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + 10;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 40
SELECT id, n, tag FROM carts WHERE id % 100 <= 5 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 10 | due
--> 3 | 10 | paid
--> 4 | 10 | due
--> 5 | 10 | due
--> 102 | 10 | due
DROP TABLE carts, prices;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n = 4 THEN 'paid' ELSE 'due' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE carts SET id = 102 WHERE id = 2; UPDATE prices SET price = 1000;
--> BEGIN
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] BEGIN; INSERT INTO carts VALUES (201, 0, 'due', ''); UPDATE carts SET n = n + 10 WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> INSERT 0 1
--> UPDATE 39
[b] COMMIT;
--> COMMIT
SELECT id, n, tag FROM carts WHERE id % 100 <= 5 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 10 | due
--> 3 | 0 | paid
--> 4 | 0 | due
--> 5 | 10 | due
--> 102 | 10 | due
--> 201 | 10 | due
DROP TABLE carts, prices;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n = 4 THEN 'paid' ELSE 'due' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE carts SET id = 102 WHERE id = 2; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = n + (SELECT price FROM prices) WHERE tag = 'due';
--> waits
COMMIT;
--> COMMIT
[b] ...
--> UPDATE 38
SELECT id, n, tag FROM carts WHERE id % 100 <= 5 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 1 | 11 | due
--> 3 | 1 | paid
--> 4 | 1 | due
--> 5 | 11 | due
--> 102 | 11 | due
DROP TABLE carts, prices;
--> DROP TABLE
CREATE TABLE carts (id int PRIMARY KEY, n int, tag text, padding text); CREATE INDEX ON carts (tag); CREATE TABLE prices (price int); INSERT INTO prices VALUES (10);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE TABLE
--> INSERT 0 1
INSERT INTO carts SELECT n, 0, CASE WHEN n = 4 THEN 'paid' ELSE 'due' END, repeat('x', 1000) FROM generate_series(1, 40) n;
--> INSERT 0 40
BEGIN; UPDATE carts SET n = n + 1; INSERT INTO carts VALUES (0, 0, 'due', ''); UPDATE carts SET tag = 'due' WHERE id = 4; UPDATE carts SET tag = 'paid' WHERE id = 3; UPDATE carts SET id = 102 WHERE id = 2; UPDATE prices SET price = 1000;
--> BEGIN
--> UPDATE 40
--> INSERT 0 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] DELETE FROM carts WHERE tag = 'due' AND padding IS NOT NULL;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DELETE 38
SELECT id, n, tag FROM carts WHERE id % 100 <= 5 ORDER BY id;
--> id:int4 | n:int4 | tag:text
--> 0 | 0 | due
--> 3 | 1 | paid
--> 4 | 1 | due
