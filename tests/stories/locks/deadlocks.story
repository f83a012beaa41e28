=== a_waiting_child_is_in_no_deadlock_of_our_making
-- Fixed (S5): under PostgreSQL's READ COMMITTED, children that waited for one parent kept their turns at later ones, and so a rival that locked those got into a deadlock.
\except tiny: its INSERT would be a bulk load, which meets a locked parent only at its commit
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE);
--> CREATE TABLE
[a] INSERT INTO parents SELECT n, n FROM generate_series(1, 40) n;
--> INSERT 0 40
[a] CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
--> CREATE TABLE
[a] CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 3 FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] INSERT INTO children SELECT generate_series(1, 40); SET CONSTRAINTS ALL IMMEDIATE;
--> waits
[a] SELECT FROM parents WHERE id > 3 FOR UPDATE;
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 40
--> SET CONSTRAINTS
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 4 FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] INSERT INTO children SELECT generate_series(1, 40); SET CONSTRAINTS ALL IMMEDIATE;
--> waits
[a] SELECT FROM parents WHERE id > 4 FOR UPDATE;
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 40
--> SET CONSTRAINTS
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 5 FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] INSERT INTO children SELECT generate_series(1, 40); SET CONSTRAINTS ALL IMMEDIATE;
--> waits
[a] SELECT FROM parents WHERE id > 5 FOR UPDATE;
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 40
--> SET CONSTRAINTS
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 3 FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] INSERT INTO later SELECT generate_series(1, 40); SET CONSTRAINTS ALL IMMEDIATE;
--> waits
[a] SELECT FROM parents WHERE id > 3 FOR UPDATE;
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 40
--> SET CONSTRAINTS
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 4 FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] INSERT INTO later SELECT generate_series(1, 40); SET CONSTRAINTS ALL IMMEDIATE;
--> waits
[a] SELECT FROM parents WHERE id > 4 FOR UPDATE;
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 40
--> SET CONSTRAINTS
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 5 FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] INSERT INTO later SELECT generate_series(1, 40); SET CONSTRAINTS ALL IMMEDIATE;
--> waits
[a] SELECT FROM parents WHERE id > 5 FOR UPDATE;
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 40
--> SET CONSTRAINTS
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 2 FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] INSERT INTO children VALUES (2), (1); SET CONSTRAINTS ALL IMMEDIATE;
--> waits
[a] SELECT FROM parents WHERE id = 1 FOR UPDATE;
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 2
--> SET CONSTRAINTS
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 2 FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] INSERT INTO later VALUES (2), (1); SET CONSTRAINTS ALL IMMEDIATE;
--> waits
[a] SELECT FROM parents WHERE id = 1 FOR UPDATE;
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 2
--> SET CONSTRAINTS
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 2 FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] INSERT INTO children VALUES (NULL, 2), (1, NULL); SET CONSTRAINTS ALL IMMEDIATE;
--> waits
[a] SELECT FROM parents WHERE id = 1 FOR UPDATE;
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 2
--> SET CONSTRAINTS
[b] COMMIT;
--> COMMIT
