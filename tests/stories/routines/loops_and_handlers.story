=== a_handler_does_not_catch_the_cast_of_its_functions_result
-- Fixed (S2): A function's own handler catches the failed cast of its `RETURN` value, so the call gives the handler's answer where PostgreSQL fails.
DROP FUNCTION IF EXISTS f;
--> DROP FUNCTION
CREATE FUNCTION f(t text, n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN t::int; EXCEPTION WHEN others THEN RETURN -1; END $$;
--> CREATE FUNCTION
SELECT array_agg(x) FROM f('many', 100000) x;
--> array_agg:int4[]
--> {-1}
DROP FUNCTION IF EXISTS f;
--> DROP FUNCTION
CREATE FUNCTION f(t text, n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN t; EXCEPTION WHEN others THEN RETURN -1; END $$;
--> CREATE FUNCTION
SELECT array_agg(x) FROM f('many', 100000) x;
--> ERROR 22P02
DROP FUNCTION IF EXISTS f;
--> DROP FUNCTION
CREATE FUNCTION f(t text, n int) RETURNS smallint LANGUAGE plpgsql AS $$ BEGIN RETURN n; EXCEPTION WHEN others THEN RETURN -1; END $$;
--> CREATE FUNCTION
SELECT array_agg(x) FROM f('many', 100000) x;
--> ERROR 22003
DROP FUNCTION IF EXISTS f;
--> DROP FUNCTION
CREATE FUNCTION f(t text, n int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 10 / (3 - i) FROM generate_series(1, 4) i; EXCEPTION WHEN others THEN RETURN NEXT -1; END $$;
--> CREATE FUNCTION
SELECT array_agg(x) FROM f('many', 100000) x;
--> array_agg:int4[]
--> {5,10,-1}

=== a_loop_holds_no_table_of_a_function_that_is_left_out
-- Fixed (S5): a loop's body gets 55006 for a table of a function whose call PostgreSQL leaves out.
CREATE TABLE t AS SELECT 1 AS id;
--> SELECT 1
CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM t';
--> CREATE FUNCTION
DO $$DECLARE r record; BEGIN FOR r IN SELECT * FROM ids() WHERE false UNION ALL SELECT 1 LOOP TRUNCATE t; END LOOP; END$$;
--> DO

=== a_loop_holds_the_tables_of_a_function_until_that_has_ended
-- Fixed (S5): a loop's body may alter a table that a function in its query is still reading. It must be allowed to once PostgreSQL's function has ended.
CREATE TABLE seats AS SELECT generate_series(1, 3) AS id;
--> SELECT 3
CREATE TABLE wanted AS SELECT 1 AS n;
--> SELECT 1
CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM seats';
--> CREATE FUNCTION
CREATE FUNCTION stable_ids() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM seats';
--> CREATE FUNCTION
DO 'DECLARE r record; BEGIN FOR r IN SELECT ids() LOOP ALTER TABLE seats ALTER id SET DEFAULT 1; END LOOP; ALTER TABLE seats ALTER id SET DEFAULT 1; END';
--> ERROR 55006
DO 'DECLARE r record; BEGIN FOR r IN SELECT ids() FROM wanted LOOP ALTER TABLE seats ALTER id SET DEFAULT 1; END LOOP; ALTER TABLE seats ALTER id SET DEFAULT 1; END';
--> ERROR 55006
DO 'DECLARE r record; BEGIN FOR r IN SELECT * FROM stable_ids() LOOP ALTER TABLE seats ALTER id SET DEFAULT 1; END LOOP; ALTER TABLE seats ALTER id SET DEFAULT 1; END';
--> ERROR 55006
DO 'DECLARE r record; BEGIN FOR r IN SELECT * FROM ids() LOOP ALTER TABLE seats ALTER id SET DEFAULT 1; END LOOP; ALTER TABLE seats ALTER id SET DEFAULT 1; END';
--> DO
DO 'DECLARE r record; BEGIN FOR r IN SELECT ids() ORDER BY 1 LOOP ALTER TABLE seats ALTER id SET DEFAULT 1; END LOOP; ALTER TABLE seats ALTER id SET DEFAULT 1; END';
--> DO
DO 'DECLARE r record; BEGIN FOR r IN SELECT DISTINCT ids() LOOP ALTER TABLE seats ALTER id SET DEFAULT 1; END LOOP; ALTER TABLE seats ALTER id SET DEFAULT 1; END';
--> DO
DO 'DECLARE r record; BEGIN FOR r IN SELECT ARRAY(SELECT ids()) LOOP ALTER TABLE seats ALTER id SET DEFAULT 1; END LOOP; ALTER TABLE seats ALTER id SET DEFAULT 1; END';
--> DO
SELECT 1; DO 'DECLARE r record; BEGIN FOR r IN SELECT ids() LOOP ALTER TABLE seats ALTER id SET DEFAULT 1; END LOOP; ALTER TABLE seats ALTER id SET DEFAULT 1; END';
--> ?column?:int4
--> 1
--> DO

=== a_loop_over_a_sorted_query_may_end_early
-- Fixed (S5): leaving a FOR loop early is refused with 0A000 if its query has written, even when the query sorts by what it wrote, so that PostgreSQL too makes all rows first.
CREATE TABLE sold (seat int);
--> CREATE TABLE
CREATE FUNCTION sell(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO sold VALUES (n) RETURNING seat';
--> CREATE FUNCTION
DO 'DECLARE seat int; BEGIN FOR seat IN SELECT sell(n) FROM generate_series(1, 30) n ORDER BY 1 LOOP EXIT; END LOOP; END';
--> DO
SELECT count(*) FROM sold;
--> count:int8
--> 30

=== a_loop_that_exits_makes_no_further_rows
-- Fixed (S2): a FOR loop's query, and a function that returns a set, make all their rows first, so writes are done and committed for rows that the loop never reached.
CREATE TABLE seats (id int PRIMARY KEY, sold bool);
--> CREATE TABLE
INSERT INTO seats SELECT n, false FROM generate_series(1, 1000) n;
--> INSERT 0 1000
CREATE FUNCTION sell(seat int) RETURNS int LANGUAGE sql AS 'UPDATE seats SET sold = true WHERE id = seat AND NOT sold RETURNING id';
--> CREATE FUNCTION
DO 'DECLARE got int; BEGIN FOR got IN SELECT sell(n) FROM generate_series(1, 1000) n LOOP EXIT WHEN got IS NOT NULL; END LOOP; END';
--> DO
SELECT count(*) FROM seats WHERE sold;
--> count:int8
--> 1
DO 'DECLARE r int; BEGIN FOR r IN SELECT 1 / (n - 500) FROM generate_series(1, 1000) n LOOP EXIT; END LOOP; END';
--> DO

=== a_loops_query_misses_the_bodys_changes_of_schema
-- Fixed (S2): a FOR loop over the system's tables sees what its own body has created or dropped, where PostgreSQL and 95cb781 do not.
CREATE TABLE wallets (id int);
--> CREATE TABLE
CREATE VIEW old_view AS SELECT 1;
--> CREATE VIEW
CREATE TABLE seen (name text);
--> CREATE TABLE
DO $$ DECLARE r record; BEGIN
                  FOR r IN SELECT tablename AS name FROM pg_tables WHERE tablename = 'wallets'
                           UNION ALL SELECT viewname FROM pg_views WHERE schemaname = 'public' LOOP
                    INSERT INTO seen VALUES (r.name);
                    DROP VIEW IF EXISTS old_view;
                    EXECUTE format('CREATE VIEW %I AS SELECT 1', 'of_' || r.name);
                  END LOOP; END $$;
--> DO
SELECT name FROM seen ORDER BY name;
--> name:text
--> old_view
--> wallets

=== a_loops_rows_are_made_as_it_comes_to_them
-- Fixed (S2): a FOR loop's query makes all its rows before the first round, so its functions miss what the body writes, and take locks for rows that the loop never reaches.
[one] CREATE TABLE sold (seat int PRIMARY KEY, earlier bigint);
--> CREATE TABLE
[one] CREATE FUNCTION sold_so_far() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM sold); END';
--> CREATE FUNCTION
[one] DO $$ DECLARE r record; BEGIN FOR r IN SELECT g, sold_so_far() AS n FROM generate_series(1, 11) g LOOP
                    INSERT INTO sold VALUES (r.g, r.n); END LOOP; END $$;
--> DO
[one] DO $$ DECLARE b bool; BEGIN FOR b IN SELECT pg_try_advisory_lock(g) FROM generate_series(1, 30) g LOOP EXIT; END LOOP; END $$;
--> DO
[one] SELECT earlier FROM sold WHERE seat = 11;
--> earlier:int8
--> 10
[other] SELECT pg_try_advisory_lock(30);
--> pg_try_advisory_lock:bool
--> t

=== a_stable_functions_handler_undoes_no_row_of_its_caller
-- Fixed (S1): A statement loses all its rows but the last, and reports them as written, if its trigger calls a stable function that reads the table and catches an error.
CREATE TABLE orders (id int PRIMARY KEY, fan int, first int);
--> CREATE TABLE
CREATE FUNCTION first_order(buyer int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE known int; BEGIN
                  SELECT id INTO STRICT known FROM orders WHERE fan = buyer; RETURN known;
              EXCEPTION WHEN no_data_found THEN RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.first := first_order(NEW.fan); RETURN NEW; END';
--> CREATE FUNCTION
CREATE TRIGGER note BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
TRUNCATE orders;
--> TRUNCATE TABLE
ALTER FUNCTION first_order volatile;
--> ALTER FUNCTION
INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
SELECT count(*) FROM orders;
--> count:int8
--> 3
TRUNCATE orders;
--> TRUNCATE TABLE
ALTER FUNCTION first_order stable;
--> ALTER FUNCTION
INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
SELECT count(*) FROM orders;
--> count:int8
--> 3

=== a_variable_declared_like_a_composite_column_takes_a_row
-- Fixed (S5): a variable that is declared like a composite column, with `%TYPE`, takes only the first column of a query's row. That fails with 22P02.
CREATE TYPE seat AS (label text, id int);
--> CREATE TYPE
CREATE TABLE held (seat seat);
--> CREATE TABLE
INSERT INTO held VALUES (('a', 1));
--> INSERT 0 1
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE v held.seat%TYPE; h held; BEGIN SELECT (seat).* INTO v FROM held; RETURN v; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> (a,1)
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE v held.seat%TYPE; h held; BEGIN SELECT 'b' INTO v; RETURN v; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> (b,)
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE v held.seat%TYPE; h held; BEGIN SELECT 'b', 2 INTO v WHERE false; RETURN v; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> (,)
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE v held.seat%TYPE; h held; BEGIN FOR v IN SELECT 'c', 2.6 LOOP END LOOP; RETURN v; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> (c,3)
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE v held.seat%TYPE; h held; BEGIN v := seat FROM held; RETURN v; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> (a,1)
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE v held.seat%TYPE; h held; BEGIN SELECT seat INTO h.seat FROM held; v := h.seat; RETURN v; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> (a,1)

=== create_table_as_takes_no_variable_for_a_column
-- Fixed (S1): In PL/pgSQL, `CREATE TABLE AS` takes a variable for the column of its name, so a routine that purges one fan's orders deletes everybody's.
CREATE TABLE orders (id int PRIMARY KEY, fan int);
--> CREATE TABLE
TRUNCATE orders;
--> TRUNCATE TABLE
INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
CREATE OR REPLACE FUNCTION purge(fan int) RETURNS text LANGUAGE plpgsql AS $$ #variable_conflict use_variable
               BEGIN
                   CREATE TEMP TABLE doomed (id int) ON COMMIT DROP; INSERT INTO doomed SELECT o.id FROM orders o WHERE o.fan = fan;
                   DELETE FROM orders WHERE id IN (SELECT id FROM doomed);
                   RETURN 'done';
               END $$;
--> CREATE FUNCTION
SELECT purge(20);
--> purge:text
--> done
SELECT count(*) FROM orders;
--> count:int8
--> 2
TRUNCATE orders;
--> TRUNCATE TABLE
INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
CREATE OR REPLACE FUNCTION purge(fan int) RETURNS text LANGUAGE plpgsql AS $$ 
               BEGIN
                   CREATE TEMP TABLE doomed (id int) ON COMMIT DROP; INSERT INTO doomed SELECT o.id FROM orders o WHERE o.fan = fan;
                   DELETE FROM orders WHERE id IN (SELECT id FROM doomed);
                   RETURN 'done';
               END $$;
--> CREATE FUNCTION
SELECT purge(20);
--> ERROR 42702
SELECT count(*) FROM orders;
--> count:int8
--> 3
TRUNCATE orders;
--> TRUNCATE TABLE
INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
CREATE OR REPLACE FUNCTION purge(fan int) RETURNS text LANGUAGE plpgsql AS $$ #variable_conflict use_variable
               BEGIN
                   CREATE TEMP TABLE doomed ON COMMIT DROP AS SELECT o.id FROM orders o WHERE o.fan = fan;
                   DELETE FROM orders WHERE id IN (SELECT id FROM doomed);
                   RETURN 'done';
               END $$;
--> CREATE FUNCTION
SELECT purge(20);
--> ERROR 0A000
--[postgres]> purge:text
--[postgres]> done
SELECT count(*) FROM orders;
--> count:int8
--> 3
--[postgres]> count:int8
--[postgres]> 2
TRUNCATE orders;
--> TRUNCATE TABLE
INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
CREATE OR REPLACE FUNCTION purge(fan int) RETURNS text LANGUAGE plpgsql AS $$ 
               BEGIN
                   CREATE TEMP TABLE doomed ON COMMIT DROP AS SELECT o.id FROM orders o WHERE o.fan = fan;
                   DELETE FROM orders WHERE id IN (SELECT id FROM doomed);
                   RETURN 'done';
               END $$;
--> CREATE FUNCTION
SELECT purge(20);
--> ERROR 42702
SELECT count(*) FROM orders;
--> count:int8
--> 3

=== execute_into_runs_its_query_to_the_end
-- Fixed (S2): PL/pgSQL's `EXECUTE … INTO` stops its query after one row, so the other rows' function calls are not made, and ROW_COUNT is 1.
CREATE TABLE jobs (id int);
--> CREATE TABLE
INSERT INTO jobs VALUES (1), (2), (3);
--> INSERT 0 3
CREATE TABLE done (id int);
--> CREATE TABLE
CREATE FUNCTION work(job int) RETURNS int LANGUAGE sql AS 'INSERT INTO done VALUES (job) RETURNING id';
--> CREATE FUNCTION
CREATE FUNCTION work_all() RETURNS int LANGUAGE plpgsql AS $$DECLARE first int; total int;
                BEGIN EXECUTE 'SELECT work(id) FROM jobs' INTO first; GET DIAGNOSTICS total = ROW_COUNT; RETURN total; END$$;
--> CREATE FUNCTION
SELECT work_all();
--> work_all:int4
--> 3
SELECT count(*) FROM done;
--> count:int8
--> 3

=== foreach_gives_its_variable_each_row_whole
-- Fixed (S2): FOREACH over an array of rows puts each whole row into the first field of its variable. So a text field reads `(a,1)` for `a`, and the other fields are NULL.
CREATE TYPE seat AS (label text, id int);
--> CREATE TYPE
CREATE TABLE t (label text, id int);
--> CREATE TABLE
INSERT INTO t VALUES ('a', 1);
--> INSERT 0 1
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
DECLARE item seat; trail text := ''; BEGIN FOREACH item IN ARRAY ARRAY[('a', 1), ('b', 2)]::seat[] LOOP trail := concat(trail, item.label, item.id, ';'); END LOOP; RETURN trail; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> a1;b2;
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
DECLARE item record; trail text := ''; BEGIN FOREACH item IN ARRAY ARRAY[('a', 1), ('b', 2)]::seat[] LOOP trail := concat(trail, item.label, item.id, ';'); END LOOP; RETURN trail; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> a1;b2;
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
DECLARE item t%ROWTYPE; trail text := ''; BEGIN FOREACH item IN ARRAY (SELECT array_agg(t) FROM t) LOOP trail := concat(trail, item.label, item.id, ';'); END LOOP; RETURN trail; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> a1;
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
DECLARE item record; trail text := ''; BEGIN FOREACH item IN ARRAY ARRAY[(1, 2), (3, 4)] LOOP trail := concat(trail, item, ';'); END LOOP; RETURN trail; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> (1,2);(3,4);
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
DECLARE item seat; trail text := ''; BEGIN FOREACH item IN ARRAY ARRAY[('a', 1), NULL]::seat[] LOOP trail := concat(trail, item, ';'); END LOOP; RETURN trail; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> (a,1);;
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
DECLARE item text; trail text := ''; BEGIN FOREACH item IN ARRAY ARRAY[('a', 1), ('b', 2)]::seat[] LOOP trail := concat(trail, item, ';'); END LOOP; RETURN trail; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> (a,1);(b,2);
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
DECLARE item int; trail text := ''; BEGIN FOREACH item IN ARRAY ARRAY[[1.4, NULL], [2.6, 4]] LOOP trail := concat(trail, item, ';'); END LOOP; RETURN trail; END$$; SELECT f();
--> CREATE FUNCTION
--> f:text
--> 1;;3;4;

=== found_and_row_count_outlast_what_does_not_set_them
-- Fixed (S2): In PL/pgSQL, `CREATE TABLE AS` changes `FOUND`, and `CALL` and `DO` make `ROW_COUNT` 0, so a routine takes another branch than in PostgreSQL.
CREATE TABLE seats AS SELECT generate_series(1, 3) AS id;
--> SELECT 3
CREATE PROCEDURE note() LANGUAGE plpgsql AS 'BEGIN END';
--> CREATE PROCEDURE
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
               UPDATE seats SET id = id WHERE true; NULL; GET DIAGNOSTICS n = ROW_COUNT; RETURN FOUND || ' ' || n; END $$;
--> CREATE FUNCTION
SELECT f();
--> f:text
--> true 3
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
               UPDATE seats SET id = id WHERE true; CALL note(); GET DIAGNOSTICS n = ROW_COUNT; RETURN FOUND || ' ' || n; END $$;
--> CREATE FUNCTION
SELECT f();
--> f:text
--> true 3
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
               UPDATE seats SET id = id WHERE true; DO 'BEGIN END'; GET DIAGNOSTICS n = ROW_COUNT; RETURN FOUND || ' ' || n; END $$;
--> CREATE FUNCTION
SELECT f();
--> f:text
--> true 3
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
               UPDATE seats SET id = id WHERE false; CREATE TEMP TABLE every AS TABLE seats; GET DIAGNOSTICS n = ROW_COUNT; RETURN FOUND || ' ' || n; END $$;
--> CREATE FUNCTION
SELECT f();
--> f:text
--> false 3
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
               UPDATE seats SET id = id WHERE true; CREATE TEMP TABLE no_seats AS SELECT * FROM seats WHERE id < 0; GET DIAGNOSTICS n = ROW_COUNT; RETURN FOUND || ' ' || n; END $$;
--> CREATE FUNCTION
SELECT f();
--> f:text
--> true 0
CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
               UPDATE seats SET id = id WHERE false; CREATE MATERIALIZED VIEW kept AS TABLE seats; GET DIAGNOSTICS n = ROW_COUNT; RETURN FOUND || ' ' || n; END $$;
--> CREATE FUNCTION
SELECT f();
--> f:text
--> false 3

=== rare_returns_and_drops_go_as_in_postgresql
-- Fixed (S2): A caught `RETURN QUERY` of a write returns none of the rows that were undone, an immutable function cannot return a value that is older than its domain's check, a load hides its rows from a volatile function under a stable default, and a cursor's table can be dropped.
CREATE DOMAIN small AS int;
--> CREATE DOMAIN
CREATE TABLE t (id int PRIMARY KEY, n small);
--> CREATE TABLE
INSERT INTO t VALUES (2, 500);
--> INSERT 0 1
ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID;
--> ALTER DOMAIN
CREATE FUNCTION same(small) RETURNS small LANGUAGE sql IMMUTABLE AS 'SELECT $1';
--> CREATE FUNCTION
CREATE FUNCTION added() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY INSERT INTO t VALUES (1), (2) RETURNING id;
              EXCEPTION WHEN unique_violation THEN RETURN NEXT -1; END $$;
--> CREATE FUNCTION
CREATE TABLE loaded (id int, earlier bigint);
--> CREATE TABLE
CREATE FUNCTION so_far() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM loaded); END';
--> CREATE FUNCTION
CREATE FUNCTION wrapped() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN so_far(); END';
--> CREATE FUNCTION
ALTER TABLE loaded ALTER earlier SET DEFAULT wrapped();
--> ALTER TABLE
COPY loaded (id) FROM STDIN;
<-- "1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n1\n"
--> COPY 1500
SELECT max(earlier) > 0 FROM loaded;
--> ?column?:bool
--> t
SELECT array_agg(id) FROM added() id;
--> array_agg:int4[]
--> {1,-1}
SELECT same(n)::int FROM t;
--> same:int4
--> 500
BEGIN; DECLARE c CURSOR FOR TABLE t; DROP TABLE t;
--> ERROR 55006

=== return_next_makes_a_row_of_a_null
-- Fixed (S2): `RETURN NEXT` of a NULL row gives NULL to a select list, where PostgreSQL gives a row of NULLs.
CREATE TABLE seats (id int, name text);
--> CREATE TABLE
CREATE FUNCTION blanks() RETURNS SETOF seats LANGUAGE plpgsql AS 'DECLARE r seats; BEGIN RETURN NEXT r; RETURN NEXT NULL; END';
--> CREATE FUNCTION
CREATE FUNCTION blank() RETURNS seats LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
--> CREATE FUNCTION
SELECT blanks()::text;
--> blanks:text
--> (,)
--> (,)
SELECT * FROM blanks();
--> id:int4 | name:text
--> NULL | NULL
--> NULL | NULL
SELECT blank()::text;
--> blank:text
--> NULL

=== row_count_follows_an_expression_with_a_subquery
-- Fixed (S2): after an assignment or an IF with a subquery, `GET DIAGNOSTICS … ROW_COUNT` gives the earlier statement's count, where PostgreSQL gives 1.
CREATE TABLE t AS SELECT generate_series(1, 4) AS id;
--> SELECT 4
CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int;
                        BEGIN UPDATE t SET id = id; n := 7; GET DIAGNOSTICS n = ROW_COUNT; RETURN n; END$$;
--> CREATE FUNCTION
SELECT f();
--> f:int4
--> 4
CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int;
                        BEGIN UPDATE t SET id = id; n := (SELECT max(id) FROM t); GET DIAGNOSTICS n = ROW_COUNT; RETURN n; END$$;
--> CREATE FUNCTION
SELECT f();
--> f:int4
--> 1
CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int;
                        BEGIN UPDATE t SET id = id; IF EXISTS (SELECT FROM t) THEN NULL; END IF; GET DIAGNOSTICS n = ROW_COUNT; RETURN n; END$$;
--> CREATE FUNCTION
SELECT f();
--> f:int4
--> 1

=== a_handler_catches_a_routines_own_feature_not_supported
-- Fixed (S5): a handler cannot catch a routine's own `RAISE feature_not_supported` if its message ends with "is not supported".
CREATE FUNCTION try(complaint text) RETURNS text LANGUAGE plpgsql AS $$
                   BEGIN RAISE feature_not_supported USING MESSAGE = complaint; EXCEPTION WHEN feature_not_supported THEN RETURN 'caught'; END $$;
--> CREATE FUNCTION
SELECT try($1);
<-- $1 "unknown currency"
--> try:text
--> caught
SELECT try($1);
<-- $1 "currency XAU is not supported"
--> try:text
--> caught

=== a_handler_catches_no_40001_that_the_gateway_raises
-- Fixed (S2): `EXCEPTION WHEN OTHERS` catches a 40001 that only the gateway's own second run raises, so the block reports success and has written nothing.
[client] \connect
[rival] CREATE SEQUENCE numbers START 100;
--> CREATE SEQUENCE
[rival] CREATE TABLE receipts (number bigint);
--> CREATE TABLE
[rival] CREATE TABLE errors (code text);
--> CREATE TABLE
[rival] CREATE TABLE till (id int PRIMARY KEY, state text);
--> CREATE TABLE
[rival] INSERT INTO till VALUES (1, 'open');
--> INSERT 0 1
[rival] BEGIN;
--> BEGIN
[rival] UPDATE till SET state = 'counted';
--> UPDATE 1
[client] DO $$ BEGIN
    INSERT INTO receipts SELECT nextval('numbers') FROM generate_series(1, 20);
    PERFORM setval('numbers', 1, false);
    UPDATE till SET state = 'closed';
EXCEPTION WHEN OTHERS THEN
    INSERT INTO errors VALUES (SQLSTATE);
END $$;
--> waits 1000 ms
[rival] COMMIT;
--> COMMIT
[client] ...
--> ERROR 40001
--[rc-postgresql]> DO
[rival] SELECT code FROM errors;
--> code:text
[rival] SELECT count(*) FROM receipts;
--> count:int8
--> 0
--[rc-postgresql]> count:int8
--[rc-postgresql]> 20

=== a_loop_over_a_write_cannot_end_its_transaction
-- Fixed (S2): a procedure may COMMIT or ROLLBACK inside a loop over DELETE or INSERT … RETURNING, which PostgreSQL refuses with 55000.
CREATE TABLE queue AS SELECT generate_series(1, 5) AS id;
--> SELECT 5
CREATE TABLE done (id int, slot int UNIQUE);
--> CREATE TABLE
DO $$ DECLARE job int; BEGIN
        FOR job IN DELETE FROM queue RETURNING id LOOP INSERT INTO done VALUES (job, 1); COMMIT; END LOOP; END $$;
--> ERROR 55000
SELECT count(*) + (SELECT count(*) FROM done) FROM queue;
--> ?column?:int8
--> 5

=== a_procedure_goes_on_after_a_commit_whatever_it_has_set
-- Fixed (S5): a procedure that sets the search path or the role, and then commits, stops half done with "procedure does not exist" or "permission denied".
\except ordinary: a superuser takes on the roles that it is about
[setup] CREATE SCHEMA east; CREATE SCHEMA west; CREATE SCHEMA admin; CREATE TABLE east.holds (id int); CREATE TABLE west.holds (id int);
--> CREATE SCHEMA
--> CREATE SCHEMA
--> CREATE SCHEMA
--> CREATE TABLE
--> CREATE TABLE
[setup] CREATE ROLE clerk; CREATE TABLE steps (name text); GRANT INSERT ON steps TO clerk;
--> CREATE ROLE
--> CREATE TABLE
--> GRANT
[setup] CREATE PROCEDURE each_tenant() LANGUAGE plpgsql AS $$ DECLARE tenant text; BEGIN
                FOREACH tenant IN ARRAY ARRAY['east', 'west'] LOOP
                    PERFORM set_config('search_path', tenant, false); INSERT INTO holds VALUES (1); COMMIT;
                END LOOP;
            END $$;
--> CREATE PROCEDURE
[setup] CREATE PROCEDURE admin.as_clerk() LANGUAGE plpgsql AS $$ BEGIN SET ROLE clerk; COMMIT; INSERT INTO steps VALUES ('clerk'); END $$;
--> CREATE PROCEDURE
[setup] CREATE PROCEDURE once() LANGUAGE plpgsql AS $$ BEGIN ALTER PROCEDURE once RENAME TO used; COMMIT; INSERT INTO steps VALUES ('once'); END $$;
--> CREATE PROCEDURE
[other] CALL each_tenant();
--> CALL
[other2] CALL admin.as_clerk();
--> CALL
[other3] CALL once();
--> CALL
[a] SELECT count(*) FROM west.holds;
--> count:int8
--> 1
[a] TABLE steps ORDER BY 1;
--> name:text
--> clerk
--> once
