=== a_column_is_grouped_only_through_the_cast_that_is_a_key
-- Fixed (S5): under `GROUP BY v::text`, a query may use `v` where PostgreSQL adds no such cast, and so a view of it does not restore there. Where it adds one, the query must run.
CREATE DOMAIN label AS text;
--> CREATE DOMAIN
CREATE TABLE t (id int PRIMARY KEY, v varchar, w varchar(9), x text, d label, s smallint);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'a', 'a', 'a', 'a', 1);
--> INSERT 0 1
SELECT count(*) > 0 FROM (SELECT coalesce(v, 'z'::text) FROM t GROUP BY v::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT ROW(v, 1) FROM t GROUP BY v::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT (SELECT v::text) FROM t GROUP BY v::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT CASE v WHEN 'a' THEN 1 END FROM t GROUP BY v::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT lag(v) OVER () FROM t GROUP BY v::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT v COLLATE "C" FROM t GROUP BY v::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT v::name FROM t GROUP BY v::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT v::bpchar FROM t GROUP BY v::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT v || ARRAY['a'::varchar] FROM t GROUP BY v::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT ROW(v) FROM t GROUP BY v::text, upper(v)) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT coalesce(v, 'z'::text) FROM t GROUP BY ROLLUP (v::text)) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT upper(x) FROM t GROUP BY x::varchar) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT w FROM t GROUP BY w::varchar) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT upper(w) FROM t GROUP BY w::varchar) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT ROW(d) FROM t GROUP BY d::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT (SELECT d) FROM t GROUP BY d::text) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT factorial(s) FROM t GROUP BY s::int) q;
--> ERROR 42803
SELECT count(*) > 0 FROM (SELECT coalesce('z'::text, v) FROM t GROUP BY v::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT ROW(v::text) FROM t GROUP BY v::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT upper(v) FROM t GROUP BY v::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT v::text::varchar FROM t GROUP BY v::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT nullif(v, 'a') FROM t GROUP BY v::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT (v, 1) IN (SELECT 'a'::text, 1) FROM t GROUP BY v::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT min(v) OVER () FROM t GROUP BY v::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT max(ROW(v)::text) FROM t GROUP BY v::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT "char"(v) FROM t GROUP BY v::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT ROW(v) FROM t GROUP BY v::text, ROW(v)) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT (SELECT t.v) || 'a' FROM t GROUP BY v::text, (SELECT v)) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT (SELECT v) FROM t GROUP BY v::text, id) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT x::varchar(2) FROM t GROUP BY x::varchar) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT upper(x::varchar) FROM t GROUP BY x::varchar) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT w FROM t GROUP BY ROLLUP (w::varchar(9))) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT upper(d) FROM t GROUP BY d::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT (d, 1) IN (SELECT 'a'::text, 1) FROM t GROUP BY d::text) q;
--> ?column?:bool
--> t
SELECT count(*) > 0 FROM (SELECT s::int < 5000000000 FROM t GROUP BY s::int) q;
--> ?column?:bool
--> t

=== a_key_is_found_within_a_cast_to_a_length
-- Fixed (S2): a cast to a length hides the key that is its first step, or its array's element. A subtotal is wrong, or a valid query fails with 42803.
CREATE TABLE t (v varchar, i int, s smallint);
--> CREATE TABLE
INSERT INTO t VALUES ('abc', 1, 0);
--> INSERT 0 1
SELECT i, i::numeric(5, 1)::text FROM t GROUP BY GROUPING SETS (i, i::numeric) ORDER BY 1;
--> i:int4 | i:text
--> 1 | NULL
--> NULL | 1.0
SELECT v::char(2) FROM t GROUP BY v::bpchar;
--> v:bpchar
--> ab
SELECT ARRAY[v]::varchar(2)[] FROM t GROUP BY v::varchar(2);
--> array:varchar[]
--> {ab}
SELECT ARRAY[v::varchar(2)] FROM t GROUP BY ROLLUP (ARRAY[v]::varchar(2)[], v) ORDER BY 1;
--> array:varchar[]
--> {ab}
--> {ab}
--> NULL
SELECT ('[7]'::jsonb)[s] FROM t GROUP BY s::int;
--> jsonb:jsonb
--> 7

=== a_key_may_be_the_right_side_of_using_or_repeat_its_length
-- Fixed (S5): a valid query gets 42803 if it groups by the right side's column of USING where only the left side's needs a cast, or by a cast to its column's own length.
CREATE TABLE bids (id int, code varchar(3), price numeric(5, 2));
--> CREATE TABLE
INSERT INTO bids VALUES (1, 'ab', 1.25), (1, 'ac', 1.31);
--> INSERT 0 2
CREATE TABLE asks (id bigint PRIMARY KEY, code varchar, note text);
--> CREATE TABLE
INSERT INTO asks VALUES (1, 'ab', 'x');
--> INSERT 0 1
CREATE VIEW counts AS SELECT id, count(*) FROM bids b JOIN asks a USING (id) GROUP BY a.id;
--> CREATE VIEW
TABLE counts;
--> id:int8 | count:int8
--> 1 | 2
SELECT a.id, note FROM bids b JOIN asks a USING (id) GROUP BY id;
--> id:int8 | note:text
--> 1 | x
SELECT code FROM bids b JOIN asks a USING (code) GROUP BY a.code;
--> code:varchar
--> ab
SELECT DISTINCT code FROM bids b JOIN asks a USING (code) ORDER BY a.code;
--> code:varchar
--> ab
SELECT price FROM bids b JOIN asks a USING (id) GROUP BY id;
--> ERROR 42803
SELECT code FROM bids GROUP BY code::varchar(3) ORDER BY 1;
--> code:varchar
--> ab
--> ac
SELECT price::text FROM bids GROUP BY price::numeric(5, 2) ORDER BY 1;
--> price:text
--> 1.25
--> 1.31
SELECT code::varchar(1), count(*) FROM bids GROUP BY 1;
--> code:varchar | count:int8
--> a | 2
SELECT price FROM bids GROUP BY price::numeric(5, 1);
--> ERROR 42803

=== a_query_may_group_by_a_field_of_a_whole_row
-- Fixed (S5): SELECT (t).a FROM t GROUP BY (t).a fails with 42803, as if it showed the whole row. Write t.a instead.
CREATE TABLE t (a int, b int);
--> CREATE TABLE
INSERT INTO t VALUES (1, 2);
--> INSERT 0 1
SELECT (t).a FROM t GROUP BY (t).a;
--> a:int4
--> 1

=== a_repeated_subquery_is_known_as_a_key
-- Fixed (S5): a query is rejected if it repeats a subquery that is a key: within a larger output of GROUP BY (42803), or in the ORDER BY of an aggregate with DISTINCT (42P10). PostgreSQL runs both.
CREATE TABLE seats AS SELECT 1 AS n;
--> SELECT 1
SELECT NOT (n IN (SELECT 1)) FROM seats GROUP BY (n IN (SELECT 1));
--> ?column?:bool
--> f
SELECT array_agg(DISTINCT (n IN (SELECT 1)) ORDER BY (n IN (SELECT 1))) FROM seats;
--> array_agg:bool[]
--> {t}

=== a_rollup_leaves_a_widened_outer_column_as_it_is
-- Fixed (S2): a subquery with `GROUP BY ROLLUP (o.n::bigint)`, where `o.n` is a narrower integer of the query around it, takes `o.n` for NULL in its total. So a HAVING on `o.n` loses that row.
CREATE TABLE seats AS SELECT 1 AS n;
--> SELECT 1
SELECT x.* FROM seats o, LATERAL (SELECT o.n FROM seats GROUP BY ROLLUP (o.n::bigint) ) x;
--> n:int4
--> 1
--> 1
SELECT x.* FROM seats o, LATERAL (SELECT count(*) FROM seats GROUP BY ROLLUP (o.n::bigint) HAVING o.n > 0) x;
--> count:int8
--> 1
--> 1

=== a_rollup_makes_a_subquery_that_is_its_key_null
-- Fixed (S2): in a subquery with `GROUP BY ROLLUP ((SELECT o.n))`, where `o.n` belongs to the query around it, the same `(SELECT o.n)` in the select list keeps its value in the total. It should be NULL there.
CREATE TABLE seats AS SELECT 1 AS n;
--> SELECT 1
SELECT x.* FROM seats o, LATERAL (SELECT (SELECT o.n) FROM seats GROUP BY ROLLUP ((SELECT o.n))) x ORDER BY 1;
--> n:int4
--> 1
--> NULL

=== a_rollup_takes_a_cast_to_its_own_length_for_the_column
-- Fixed (S2): under grouping sets, a column and its cast to the type and length that it has are two keys, so a subtotal has a NULL where PostgreSQL's has the value.
CREATE TABLE t (w varchar(9));
--> CREATE TABLE
INSERT INTO t VALUES ('a');
--> INSERT 0 1
CREATE OR REPLACE VIEW totals AS SELECT w, w::varchar(9) AS same FROM t GROUP BY ROLLUP (w, w::varchar(9));
--> CREATE VIEW
SELECT w, w::varchar(9) AS same FROM t GROUP BY ROLLUP (w, w::varchar(9)) ORDER BY 1, 2;
--> w:varchar | same:varchar
--> a | a
--> a | a
--> NULL | NULL
TABLE totals ORDER BY 1, 2;
--> w:varchar | same:varchar
--> a | a
--> a | a
--> NULL | NULL
CREATE OR REPLACE VIEW totals AS SELECT w, w::varchar(9) AS same FROM t GROUP BY ROLLUP (1, 2);
--> CREATE VIEW
SELECT w, w::varchar(9) AS same FROM t GROUP BY ROLLUP (1, 2) ORDER BY 1, 2;
--> w:varchar | same:varchar
--> a | a
--> a | NULL
--> NULL | NULL
TABLE totals ORDER BY 1, 2;
--> w:varchar | same:varchar
--> a | a
--> a | NULL
--> NULL | NULL
SELECT w::varchar(9), w, GROUPING(w) FROM t GROUP BY ROLLUP (1, 2) ORDER BY 1, 2;
--> w:varchar | w:varchar | grouping:int4
--> a | a | 0
--> a | NULL | 0
--> NULL | NULL | 1

=== a_rollup_tells_a_column_from_its_cast
-- Fixed (S2): grouping sets take a column and its cast to a wider integer, or from `varchar` to `text`, for one key. `GROUP BY ROLLUP (n, n::bigint)` shows a value in the subtotal where NULL belongs, and `GROUPING` is wrong too. An outer query's `varchar` column is NULL in the total of a rollup by its cast to `text`.
CREATE TABLE seats AS SELECT 1 AS n, 'a'::varchar AS v;
--> SELECT 1
SELECT n, n::bigint, grouping(n, n::bigint) FROM seats GROUP BY ROLLUP (n, n::bigint) ORDER BY 3;
--> n:int4 | n:int8 | grouping:int4
--> 1 | 1 | 0
--> 1 | NULL | 1
--> NULL | NULL | 3
SELECT v, v::text FROM seats GROUP BY ROLLUP (v, v::text) ORDER BY 1, 2;
--> v:varchar | v:text
--> a | a
--> a | NULL
--> NULL | NULL
SELECT x.* FROM seats o, LATERAL (SELECT o.v, o.v::text AS w FROM seats GROUP BY ROLLUP (o.v::text)) x ORDER BY 1, 2;
--> v:varchar | w:text
--> a | a
--> a | NULL

=== a_subquery_groups_by_a_widened_outer_column
-- Fixed (S5): a subquery that groups by an outer query's column, cast to a wider integer, fails with 42803 if it also uses that column.
CREATE TABLE seats AS SELECT 1 AS n;
--> SELECT 1
SELECT (SELECT o.n FROM seats GROUP BY o.n::bigint HAVING o.n > 0) FROM seats o;
--> n:int4
--> 1
SELECT (SELECT i.n FROM seats i GROUP BY i.n::bigint) FROM seats o;
--> ERROR 42803

=== grouping_by_a_cast_does_not_group_its_column
-- Fixed (S5): a query may use a column although it groups only by a cast of it that changes no value, such as `varchar` to `text`. PostgreSQL fails with 42803. The value shown is the group's.
CREATE DOMAIN amount AS int;
--> CREATE DOMAIN
CREATE TABLE seats AS SELECT 'a'::varchar(9) AS v, 1.5::real AS r, 4::amount AS d;
--> SELECT 1
SELECT v FROM seats GROUP BY v::text;
--> ERROR 42803
SELECT v FROM seats GROUP BY ROLLUP (v::text);
--> ERROR 42803
SELECT r FROM seats GROUP BY r::float8;
--> ERROR 42803
SELECT d FROM seats GROUP BY d::int;
--> ERROR 42803

=== grouping_knows_a_key_however_it_is_used
-- Fixed (S2): grouping sets mistake a key where a cast is implicit, and where a subquery reads it. GROUP BY also rejects some queries that PostgreSQL runs, and runs some that it rejects.
CREATE DOMAIN amount AS int;
--> CREATE DOMAIN
CREATE TABLE seats AS SELECT 1 AS n, 'a'::varchar(9) AS v, 4::amount AS d;
--> SELECT 1
SELECT upper(v), concat(v) FROM seats GROUP BY ROLLUP (v, v::text) ORDER BY 1, 2;
--> upper:text | concat:text
--> A | a
--> NULL |
--> NULL | a
SELECT n + 1::bigint, n % 2::bigint FROM seats GROUP BY ROLLUP (n, n::bigint) ORDER BY 1, 2;
--> ?column?:int8 | ?column?:int8
--> 2 | 1
--> 2 | NULL
--> NULL | NULL
SELECT d, d + 1, coalesce(d, 0) FROM seats GROUP BY ROLLUP (d, d::int) ORDER BY 1, 2;
--> d:int4 | ?column?:int4 | coalesce:int4
--> 4 | 5 | 4
--> 4 | NULL | 0
--> NULL | NULL | 0
SELECT string_agg(DISTINCT v, ',' ORDER BY v) FROM seats GROUP BY ROLLUP (n);
--> string_agg:text
--> a
--> a
SELECT n FROM seats GROUP BY ROLLUP (n::bigint);
--> ERROR 42803
SELECT d::bigint FROM seats GROUP BY d::bigint;
--> d:int8
--> 4
SELECT (SELECT seats.n + 1) FROM seats GROUP BY (SELECT seats.n + 1);
--> ?column?:int4
--> 2
SELECT (SELECT 1), (SELECT 1), grouping((SELECT 1)) FROM seats GROUP BY ROLLUP ((SELECT 1)) ORDER BY 3;
--> ?column?:int4 | ?column?:int4 | grouping:int4
--> 1 | 1 | 0
--> NULL | 1 | 1
SELECT x.* FROM generate_series(1, 2) o (k), LATERAL (SELECT (SELECT o.k) FROM seats GROUP BY ROLLUP (o.k)) x ORDER BY 1;
--> k:int4
--> 1
--> 1
--> 2
--> 2

=== grouping_knows_a_key_in_a_window_and_behind_two_casts
-- Fixed (S2): grouping sets miss a key with a subquery or a COLLATE in a window's order, and a key behind two casts. They also refuse a subquery that reads other rows than the output that it resembles.
CREATE TABLE seats AS SELECT 1 AS n, 'a'::varchar(9) AS v, 'b' AS x;
--> SELECT 1
CREATE TABLE fans (name text, town text);
--> CREATE TABLE
INSERT INTO fans VALUES ('y', 'z'), ('y', 'z');
--> INSERT 0 2
SELECT v IN (SELECT name FROM fans), rank() OVER (ORDER BY v IN (SELECT name FROM fans)) FROM seats GROUP BY CUBE (v IN (SELECT name FROM fans), v) ORDER BY 1;
--> ?column?:bool | rank:int8
--> f | 1
--> f | 1
--> NULL | 3
--> NULL | 3
SELECT (SELECT 1), count(*) OVER (PARTITION BY (SELECT 1)) FROM seats GROUP BY ROLLUP ((SELECT 1)) ORDER BY 1;
--> ?column?:int4 | count:int8
--> 1 | 1
--> NULL | 1
SELECT (SELECT seats.n), rank() OVER (ORDER BY (SELECT seats.n)) FROM seats GROUP BY (SELECT seats.n);
--> n:int4 | rank:int8
--> 1 | 1
SELECT rank() OVER (ORDER BY v COLLATE "C") FROM seats GROUP BY v COLLATE "C";
--> rank:int8
--> 1
SELECT v COLLATE "C", rank() OVER (ORDER BY v COLLATE "C") FROM seats GROUP BY ROLLUP (v COLLATE "C", v) ORDER BY 1;
--> v:varchar | rank:int8
--> a | 1
--> a | 1
--> NULL | 3
SELECT v::text::varchar FROM seats GROUP BY ROLLUP (v::text, v::varchar) ORDER BY 1;
--> v:varchar
--> a
--> NULL
--> NULL
--[postgres18]> v:varchar
--[postgres18]> a
--[postgres18]> a
--[postgres18]> NULL
SELECT upper(x::varchar) FROM seats GROUP BY ROLLUP (x, x::varchar) ORDER BY 1;
--> upper:text
--> B
--> B
--> NULL
--[postgres18]> upper:text
--[postgres18]> B
--[postgres18]> NULL
--[postgres18]> NULL
SELECT (SELECT count(*) FROM fans) FROM seats GROUP BY ROLLUP ((SELECT count(*) FROM seats));
--> count:int8
--> 2
--> 2
SELECT (SELECT max(name) FROM fans) FROM seats GROUP BY ROLLUP ((SELECT max(town) FROM fans));
--> max:text
--> y
--> y
SELECT (SELECT count(*) FROM fans WHERE name = 'y') FROM seats GROUP BY ROLLUP ((SELECT count(*) FROM fans WHERE name = 'z'));
--> count:int8
--> 2
--> 2

=== grouping_sets_compute_an_aggregates_argument_once
-- Fixed (S2): with ROLLUP, CUBE or GROUPING SETS an aggregate's volatile argument is computed again for each set, so its writes are repeated and the totals do not add up.
CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
INSERT INTO wallets VALUES (1, 100);
--> INSERT 0 1
CREATE TABLE fees (wallet int, kind text);
--> CREATE TABLE
INSERT INTO fees VALUES (1, 'late');
--> INSERT 0 1
CREATE FUNCTION charge(w int) RETURNS int LANGUAGE sql AS 'UPDATE wallets SET balance = balance - 30 WHERE id = w RETURNING 30';
--> CREATE FUNCTION
SELECT sum(charge(wallet)) FROM fees GROUP BY ROLLUP (kind);
--> sum:int8
--> 30
--> 30
SELECT balance FROM wallets;
--> balance:int4
--> 70

=== keys_and_casts_that_postgresql_accepts_are_accepted
-- Fixed (S5): the rules that reject a column beside its cast, a cast of a record and a lock under `IN` must spare what PostgreSQL runs.
CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
INSERT INTO t VALUES (1, 1);
--> INSERT 0 1
CREATE TABLE seats (code varchar PRIMARY KEY, v varchar);
--> CREATE TABLE
INSERT INTO seats VALUES ('c', 'a');
--> INSERT 0 1
CREATE TABLE names AS SELECT 'a'::text AS v;
--> SELECT 1
SELECT v::text FROM seats GROUP BY v;
--> v:text
--> a
SELECT v || 'x' FROM seats GROUP BY v::text;
--> ?column?:text
--> ax
SELECT v::text::varchar FROM seats GROUP BY v::text;
--> v:varchar
--> a
SELECT v::text FROM seats GROUP BY 1 ORDER BY v;
--> v:text
--> a
SELECT v FROM seats GROUP BY v::text, code;
--> v:varchar
--> a
SELECT v FROM seats LEFT JOIN names USING (v) GROUP BY seats.v;
--> v:varchar
--> a
SELECT v FROM seats GROUP BY code::text;
--> ERROR 42803
SELECT v::text FROM seats GROUP BY 1 ORDER BY seats.v;
--> ERROR 42803
SELECT DISTINCT n IN (SELECT 1) FROM t ORDER BY n IN (SELECT 1);
--> ?column?:bool
--> t
SELECT count(*) FROM t GROUP BY EXISTS (SELECT WHERE n = 1) HAVING EXISTS (SELECT WHERE n = 1);
--> count:int8
--> 1
SELECT NOT (n IN (SELECT 2)) FROM t GROUP BY n IN (SELECT 1);
--> ERROR 42803
SELECT (q.r::t)::text FROM (SELECT t AS r FROM t) q;
--> r:text
--> (1,1)
SELECT (q.r::t)::text FROM (SELECT nullif(t, t) AS r FROM t) q;
--> r:text
--> NULL
SELECT id FROM (SELECT t.id, u.n FROM t LEFT JOIN t u ON u.n = t.n FOR UPDATE OF u) x WHERE x.n IN (SELECT 1);
--> id:int4
--> 1
SELECT id FROM (SELECT t.id, u.n FROM t LEFT JOIN t u ON u.n = t.n FOR UPDATE OF u) x WHERE x.n IN (SELECT n FROM t WHERE n = 1);
--> id:int4
--> 1
SELECT (SELECT sum(n) OVER (ROWS w PRECEDING) FROM t) FROM (SELECT NULL::int AS w) o;
--> ERROR 22004
SELECT sum(n) OVER (ROWS n PRECEDING) FROM t;
--> ERROR 42P10

=== subtotals_keep_a_key_that_has_a_literal
-- Fixed (S2): with ROLLUP, CUBE or GROUPING SETS, an output such as `to_char(day, 'YYYY-MM')` is NULL in its own subtotals, or filled in where it should be NULL.
CREATE TABLE sales (shop int, day date, amount int, PRIMARY KEY (shop, day));
--> CREATE TABLE
INSERT INTO sales VALUES (1, '2024-01-01', 1), (1, '2024-01-02', 2), (1, '2024-02-01', 4);
--> INSERT 0 3
SELECT to_char(day, 'YYYY-MM'), day, sum(amount) FROM sales WHERE shop = 1
                       GROUP BY ROLLUP (to_char(day, 'YYYY-MM'), day) ORDER BY 3, 1;
--> to_char:text | day:date | sum:int8
--> 2024-01 | 2024-01-01 | 1
--> 2024-01 | 2024-01-02 | 2
--> 2024-01 | NULL | 3
--> 2024-02 | 2024-02-01 | 4
--> 2024-02 | NULL | 4
--> NULL | NULL | 7

=== two_outputs_that_are_alike_are_two_keys_of_a_rollup
-- Fixed (S2): under grouping sets, two outputs of one column are taken for the wrong keys, or refused, if one repeats its declaration in a cast.
CREATE TABLE t (w varchar(9));
--> CREATE TABLE
INSERT INTO t VALUES ('a');
--> INSERT 0 1
SELECT w::varchar(9), w, GROUPING(w) FROM t GROUP BY ROLLUP (1, 2);
--> w:varchar | w:varchar | grouping:int4
--> NULL | NULL | 1
--> a | NULL | 0
--> a | a | 0
\ordered SELECT w, w::varchar(9), GROUPING(w) FROM t GROUP BY GROUPING SETS (2, 1);
--> w:varchar | w:varchar | grouping:int4
--> NULL | a | 0
--> a | NULL | 1
\ordered SELECT w::varchar(9), w FROM t GROUP BY GROUPING SETS (w, 2);
--> w:varchar | w:varchar
--> a | NULL
--> NULL | a
SELECT w::text AS one FROM t GROUP BY ROLLUP (one, w::text);
--> one:text
--> NULL
--> a
--> a
\ordered SELECT w AS one, w AS other FROM t GROUP BY one, ROLLUP (other);
--> one:varchar | other:varchar
--> a | a
--> a | NULL

=== unlike_records_fail_no_grouping_that_postgresql_leaves_out
-- Fixed (S5): a GROUP BY of unlike records fails with 42804 within EXISTS, or in a join that nothing reads. PostgreSQL leaves it out there.
CREATE TABLE t (id int);
--> CREATE TABLE
INSERT INTO t VALUES (1), (2);
--> INSERT 0 2
CREATE FUNCTION unlike(i int) RETURNS record LANGUAGE plpgsql AS $$BEGIN IF i = 1 THEN RETURN ROW(1); END IF; RETURN ROW('a'::text); END$$;
--> CREATE FUNCTION
SELECT EXISTS (SELECT unlike(id) FROM t GROUP BY 1);
--> exists:bool
--> t
SELECT count(*) FROM t o WHERE EXISTS (SELECT unlike(id) FROM t WHERE id >= o.id GROUP BY 1);
--> count:int8
--> 2
SELECT count(*) FROM t LEFT JOIN (SELECT unlike(id) AS u FROM t GROUP BY 1) x ON u = ROW(id);
--> count:int8
--> 2
