=== a_dump_restores_a_check_that_asks_for_a_size
-- Fixed (S5): a dump must restore a check that calls `pg_notification_queue_usage` or `pg_tablespace_size`, which earlier releases took.
SELECT set_config('search_path', '', false);
--> set_config:text
-->
CREATE TABLE public.seats (n int, CHECK (pg_notification_queue_usage() < 1), CHECK (pg_tablespace_size(1663) >= 0));
--> CREATE TABLE
RESET search_path;
--> RESET
INSERT INTO seats VALUES (1);
--> INSERT 0 1

=== a_dump_restores_views_that_are_now_rejected
-- Fixed (S5): a dump does not restore a view that an earlier release took, if it groups by a widened column, locks the nullable side of a join or names an ambiguous field.
CREATE TABLE seats AS SELECT 1 AS n;
--> SELECT 1
SELECT set_config('search_path', '', false);
--> set_config:text
-->
CREATE VIEW public.v0 AS SELECT n FROM public.seats GROUP BY ROLLUP (n::bigint) HAVING n > 0;
--> CREATE VIEW
--[postgres]> ERROR 42803
CREATE VIEW public.v1 AS SELECT n * n FROM public.seats GROUP BY n::bigint;
--> CREATE VIEW
--[postgres]> ERROR 42803
CREATE VIEW public.v2 AS SELECT a.n FROM public.seats a LEFT JOIN public.seats b ON a.n = b.n WHERE coalesce(b.n, 0) > 0 FOR UPDATE;
--> CREATE VIEW
CREATE VIEW public.v3 AS SELECT (x).n FROM (SELECT 1 AS n, 2 AS n) x;
--> CREATE VIEW
--[postgres]> ERROR 42702
RESET search_path;
--> RESET
TABLE v0;
--> n:int4
--> 1
--[postgres]> ERROR 42P01
TABLE v1;
--> ?column?:int4
--> 1
--[postgres]> ERROR 42P01
TABLE v2;
--> n:int4
--> 1
--[postgres]> ERROR 0A000
TABLE v3;
--> n:int4
--> 1
--[postgres]> ERROR 42P01

=== a_dump_restores_views_that_group_by_a_cast_or_cast_a_record
-- Fixed (S5): a dump must restore a view that an earlier release took, if it shows a column beside its cast as a key, casts a row from a further subquery or locks under `IN`.
CREATE TABLE seats (v varchar PRIMARY KEY, n int);
--> CREATE TABLE
INSERT INTO seats VALUES ('1', 1);
--> INSERT 0 1
SELECT set_config('search_path', '', false);
--> set_config:text
-->
CREATE VIEW public.v0 AS SELECT v FROM public.seats GROUP BY v::text;
--> CREATE VIEW
--[postgres]> ERROR 42803
CREATE VIEW public.v1 AS SELECT v FROM public.seats GROUP BY ROLLUP (v::text) HAVING v IS NOT NULL;
--> CREATE VIEW
--[postgres]> ERROR 42803
CREATE VIEW public.v2 AS SELECT n::text FROM public.seats GROUP BY v::text;
--> CREATE VIEW
--[postgres]> ERROR 42803
CREATE VIEW public.v3 AS SELECT (q.s::public.seats).v FROM (SELECT s FROM (SELECT '1'::varchar AS a, 1 AS b) s) q;
--> CREATE VIEW
--[postgres]> ERROR 42846
CREATE VIEW public.v4 AS SELECT v FROM (SELECT a.v, b.n FROM public.seats a LEFT JOIN public.seats b ON a.n = b.n FOR UPDATE OF b) x WHERE n IN (SELECT n FROM public.seats);
--> CREATE VIEW
RESET search_path;
--> RESET
ALTER TABLE seats RENAME v TO w;
--> ALTER TABLE
TABLE v0;
--> v:varchar
--> 1
--[postgres]> ERROR 42P01
TABLE v1;
--> v:varchar
--> 1
--[postgres]> ERROR 42P01
TABLE v2;
--> n:text
--> 1
--[postgres]> ERROR 42P01
TABLE v3;
--> v:varchar
--> 1
--[postgres]> ERROR 42P01
TABLE v4;
--> v:varchar
--> 1
--[postgres]> ERROR 0A000

=== a_dump_restores_what_a_statement_may_no_longer_say
-- Fixed (S5): a dump must restore although it has what only earlier releases took from a statement: a subquery without an alias, or the bare name of an extension's function that is not in the search path.
SELECT set_config('search_path', '', false);
--> set_config:text
-->
CREATE EXTENSION pgcrypto SCHEMA public;
--> CREATE EXTENSION
CREATE TABLE public.fans (name text CHECK (digest(name, 'md5') IS NOT NULL), salt bytea DEFAULT gen_random_bytes(4));
--> CREATE TABLE
--[postgres]> ERROR 42883
ALTER TABLE public.fans ADD hash bytea GENERATED ALWAYS AS (digest(name, 'md5')) STORED;
--> ALTER TABLE
--[postgres]> ERROR 42P01
ALTER TABLE public.fans ALTER salt SET DEFAULT gen_random_bytes(8);
--> ALTER TABLE
--[postgres]> ERROR 42P01
CREATE INDEX ON public.fans (digest(name, 'sha1'));
--> CREATE INDEX
--[postgres]> ERROR 42P01
CREATE VIEW public.sizes AS SELECT length(digest(name, 'md5')) FROM (SELECT name FROM public.fans);
--> CREATE VIEW
--[postgres]> ERROR 42601
--[postgres18]> ERROR 42P01
INSERT INTO public.fans (name) VALUES ('Ann');
--> INSERT 0 1
--[postgres]> ERROR 42P01
TABLE public.sizes;
--> length:int4
--> 16
--[postgres]> ERROR 42P01

=== a_view_that_postgresql_rejects_spoils_no_dump
-- Fixed (S5): three rare kinds of view are accepted that PostgreSQL rejects, so their dump does not restore there. Two cast a record of unknown shape to a table's row type. Once that table gets a column, reading them fails with 42846.
CREATE TABLE t (id int, v varchar);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'a');
--> INSERT 0 1
CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS $$SELECT 1, 'a'::varchar$$;
--> CREATE FUNCTION
CREATE VIEW called AS SELECT pair()::t;
--> ERROR 42846
CREATE VIEW gathered AS SELECT array_agg((id, v))::t[] FROM t;
--> ERROR 42846
CREATE VIEW grouped AS SELECT v IS NULL FROM t GROUP BY v::text;
--> ERROR 42803
ALTER TABLE t ADD w int;
--> ALTER TABLE
SELECT set_config('search_path', '', false);
--> set_config:text
-->
SELECT viewname, definition FROM pg_views WHERE schemaname = 'public';
--> viewname:name | definition:text
