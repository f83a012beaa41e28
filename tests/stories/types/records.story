=== a_functions_record_is_not_cast_and_an_operand_needs_its_key
-- Fixed (S5): a record of unknown shape can be cast to a composite type, and an operand may be a column of which only a cast is grouped. PostgreSQL rejects both.
CREATE TABLE t (id int, v varchar);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'a'), (2, 'b');
--> INSERT 0 2
CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS $$SELECT 1, 'a'::varchar$$;
--> CREATE FUNCTION
CREATE FUNCTION typed() RETURNS t LANGUAGE sql AS $$SELECT 1, 'a'::varchar$$;
--> CREATE FUNCTION
SELECT pair()::t;
--> ERROR 42846
SELECT array_agg((id, v))::t[] FROM t;
--> ERROR 42846
SELECT v IS NULL FROM t GROUP BY v::text;
--> ERROR 42803
SELECT coalesce(v, '') FROM t GROUP BY v::text;
--> ERROR 42803
SELECT CASE WHEN true THEN v END FROM t GROUP BY v::text;
--> ERROR 42803
SELECT ARRAY[v] FROM t GROUP BY v::text;
--> ERROR 42803
SELECT concat(v) FROM t GROUP BY v::text;
--> ERROR 42803
SELECT typed()::record::t::text;
--> typed:text
--> (1,a)
SELECT nullif(typed(), t)::t::text FROM t WHERE id = 2;
--> nullif:text
--> (1,a)
SELECT v IS NULL FROM t GROUP BY v::text, 1;
--> ?column?:bool
--> f
--> f
SELECT count(*) FILTER (WHERE v IS NULL) FROM t GROUP BY v::text;
--> count:int8
--> 0
--> 0
SELECT coalesce(upper('z'), v) FROM t GROUP BY v::text;
--> coalesce:text
--> Z
--> Z

=== a_record_gets_a_row_type_only_where_it_has_one_in_postgresql
-- Fixed (S5): a function's `record` can be stored or passed as a row type, where PostgreSQL fails with 42846. A routine's variable of a row type fails with 42804 beside another value of that type.
CREATE TYPE seat AS (id int, label text);
--> CREATE TYPE
CREATE TABLE held (seat seat);
--> CREATE TABLE
INSERT INTO held VALUES (NULL);
--> INSERT 0 1
CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS $$SELECT 1, 'a'::text$$;
--> CREATE FUNCTION
CREATE FUNCTION first() RETURNS seat LANGUAGE sql AS $$SELECT 1, 'a'::text$$;
--> CREATE FUNCTION
CREATE FUNCTION id_of(seat) RETURNS int LANGUAGE sql AS 'SELECT $1.id';
--> CREATE FUNCTION
UPDATE held SET seat = pair();
--> ERROR 42846
CREATE VIEW ids AS SELECT id_of(pair());
--> ERROR 42846
SELECT id_of((1, 'a'));
--> id_of:int4
--> 1
SELECT id_of(q) FROM (SELECT 1, 'a'::text) q;
--> id_of:int4
--> 1
SELECT first() = pair();
--> ?column?:bool
--> t
DO $$DECLARE r record; own seat := first(); BEGIN r := first(); own := pair(); END$$;
--> DO
DO $$DECLARE r record; own seat := first(); BEGIN r := first(); UPDATE held SET seat = q.z FROM (SELECT r AS z) q; END$$;
--> DO
DO $$DECLARE r record; own seat := first(); BEGIN r := first(); EXECUTE 'SELECT id_of(z) FROM (SELECT $1 AS z) q' USING own; END$$;
--> DO
DO $$DECLARE r record; own seat := first(); BEGIN r := first(); UPDATE held SET seat = coalesce(seat, own); END$$;
--> DO
DO $$DECLARE r record; own seat := first(); BEGIN r := first(); PERFORM own UNION SELECT first(); END$$;
--> DO

=== an_array_of_records_is_cast_only_where_it_is_spelt_out
-- Fixed (S5): an array of anonymous records can be cast to one of a composite type, where PostgreSQL fails.
CREATE TABLE t (id int, n int);
--> CREATE TABLE
INSERT INTO t VALUES (1, 2);
--> INSERT 0 1
SELECT (SELECT ARRAY[(1, 2)])::t[]::text FROM t;
--> ERROR 42846
SELECT ARRAY(SELECT (1, 2))::t[]::text FROM t;
--> ERROR 42846
SELECT ARRAY[(id, n)]::t[]::text FROM t;
--> array:text
--> {"(1,2)"}
SELECT ARRAY[[(id, n)]]::t[]::text FROM t;
--> array:text
--> {{"(1,2)"}}
SELECT array_agg(t)::t[]::text FROM t;
--> array_agg:text
--> {"(1,2)"}
SELECT array_agg((id, n)::t)::t[]::text FROM t;
--> array_agg:text
--> {"(1,2)"}

=== later_syntax_and_unlike_records_are_rejected
-- Fixed (S5): a few statements that PostgreSQL 15 rejects are run: the syntax of later versions, and `ORDER BY` of unlike records from a function.
CREATE FUNCTION any_row(n int) RETURNS record LANGUAGE plpgsql AS $$ BEGIN IF n = 0 THEN RETURN ROW(0); END IF; RETURN ROW(date '2000-01-01'); END $$;
--> CREATE FUNCTION
SELECT 1_000;
--> ERROR 42601
--[postgres18]> ?column?:int4
--[postgres18]> 1000
SELECT * FROM (SELECT 1);
--> ERROR 42601
--[postgres18]> ?column?:int4
--[postgres18]> 1
SELECT n FROM generate_series(0, 1) n ORDER BY any_row(n);
--> ERROR 42804

=== rare_records_keys_and_loops_are_judged_as_in_postgresql
-- Fixed (S5): a few rare statements are run that PostgreSQL rejects. None returns or stores a wrong value.
CREATE TABLE t (id int, v varchar);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'a'), (2, 'b');
--> INSERT 0 2
CREATE FUNCTION unlike(i int) RETURNS record LANGUAGE plpgsql AS $$BEGIN IF i = 1 THEN RETURN ROW(1); END IF; RETURN ROW('a'::text); END$$;
--> CREATE FUNCTION
CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS $$SELECT 1, 'a'::varchar$$;
--> CREATE FUNCTION
CREATE FUNCTION id_of(t) RETURNS int LANGUAGE sql AS 'SELECT $1.id';
--> CREATE FUNCTION
CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM t, generate_series(1, 40)';
--> CREATE FUNCTION
SELECT unlike(id), v FROM t GROUP BY 1, 2;
--> ERROR 42804
SELECT count(*) FROM (SELECT unlike(id) FROM t GROUP BY 1) x;
--> ERROR 42804
DO $$BEGIN PERFORM q.r::t FROM (SELECT (1, 'a'::varchar) AS r) q; END$$;
--> ERROR 42846
SELECT ROW(v) FROM t GROUP BY v::text;
--> ERROR 42803
SELECT (SELECT v) FROM t GROUP BY v::text;
--> ERROR 42803
SELECT id_of(pair());
--> ERROR 42846
DO $$DECLARE r record; BEGIN FOR r IN WITH w AS (SELECT ids()) SELECT * FROM w LOOP TRUNCATE t; END LOOP; END$$;
--> ERROR 55006

=== records_do_not_take_a_date_for_a_time
-- Fixed (S2): where anonymous records of unlike shapes are matched, a later field's date can equal a time or another day's timestamp, and one enum's label another's. PostgreSQL fails with 42804.
CREATE TABLE t AS SELECT 1 AS n;
--> SELECT 1
CREATE TYPE size AS ENUM ('small'); CREATE TYPE colour AS ENUM ('red');
--> CREATE TYPE
--> CREATE TYPE
SELECT count(*) FROM (SELECT ROW(n, date '2000-01-01') FROM t UNION SELECT ROW(n, time '00:00') FROM t) s;
--> count:int8
--> 2
--[postgres]> ERROR 42804
SELECT count(*) FROM (SELECT ROW(n, date '2000-01-02') FROM t UNION SELECT ROW(n, timestamp '2000-01-01 00:00:00.000001') FROM t) s;
--> count:int8
--> 2
--[postgres]> ERROR 42804
SELECT count(*) FROM (SELECT ROW(n, size 'small') FROM t UNION SELECT ROW(n, colour 'red') FROM t) s;
--> count:int8
--> 2
--[postgres]> ERROR 42804

=== records_do_not_take_an_array_of_dates_for_one_of_times
-- Fixed (S2): where anonymous records of unlike shapes are matched, a later field's array of dates can equal an array of times. PostgreSQL fails with 42804.
CREATE TABLE t AS SELECT 1 AS n;
--> SELECT 1
SELECT count(*) FROM (SELECT ROW(n, ARRAY[date '2000-01-01']) FROM t UNION SELECT ROW(n, ARRAY[time '00:00']) FROM t) s;
--> count:int8
--> 2
--[postgres]> ERROR 42804

=== records_that_differ_in_a_later_field_are_compared
-- Fixed (S5): records whose later fields differ in type are refused with 0A000, although an earlier field tells them apart. PostgreSQL and 95cb781 compare them.
CREATE TABLE t AS SELECT n, chr(100 - n) AS name FROM generate_series(1, 3) n;
--> SELECT 3
CREATE FUNCTION any_row(n int) RETURNS record LANGUAGE plpgsql AS $$ BEGIN IF n = 0 THEN RETURN ROW(0); END IF; RETURN ROW(date '2000-01-01'); END $$;
--> CREATE FUNCTION
SELECT n FROM t ORDER BY CASE WHEN 'name' = 'n' THEN ROW(n, name) ELSE ROW(name, n) END;
--> n:int4
--> 3
--> 2
--> 1
SELECT n FROM t ORDER BY CASE WHEN n < 3 THEN ROW(2, n) ELSE ROW(1, name) END;
--> n:int4
--> 3
--> 1
--> 2
SELECT count(*) FROM (SELECT ROW(1, NULL) UNION SELECT ROW(2, 3)) s;
--> count:int8
--> 2
SELECT x::text FROM (SELECT ROW(1, 2) x UNION ALL SELECT ROW(NULL, NULL)) s WHERE x IS NOT NULL ORDER BY s.x;
--> x:text
--> (1,2)
SELECT a < b FROM (SELECT ROW(1, 'a'::text) a, ROW(2, 5) b OFFSET 0) s;
--> ?column?:bool
--> t
SELECT greatest(ROW(1), ROW(2, 5))::text;
--> greatest:text
--> (2,5)
SELECT a = b FROM (SELECT ROW(n, 0) a, ROW(n, date '2000-01-01') b FROM t OFFSET 0) s;
--> ERROR 42804
SELECT count(*) FROM (SELECT ROW(n, 0) FROM t UNION SELECT ROW(n, date '2000-01-01') FROM t) s;
--> count:int8
--> 6
--[postgres]> ERROR 42804
SELECT count(DISTINCT any_row(n)) FROM generate_series(0, 1) n;
--> ERROR 42804

=== unlike_records_and_rare_casts_and_locks_are_rejected
-- Fixed (S5): a few statements that PostgreSQL rejects are run: casting a row from a further subquery, and locking the nullable side of a join under an outer `IN`.
CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
CREATE TABLE u (n int);
--> CREATE TABLE
INSERT INTO t VALUES (1, 1), (2, 2);
--> INSERT 0 2
SELECT q.s::t FROM (SELECT s FROM (SELECT 1 a, 2 b) s) q;
--> ERROR 42846
SELECT * FROM (SELECT t.id, u.n FROM t LEFT JOIN u ON u.n = t.n FOR UPDATE OF u) x WHERE x.n IN (SELECT n FROM t);
--> ERROR 0A000
