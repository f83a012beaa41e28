=== an_immutable_function_runs_under_its_own_search_path
-- Fixed (S2): its body was bound along its own path, and computed under its caller's.
CREATE SCHEMA search; CREATE TABLE search.stop_words (word text); CREATE TYPE search.tier AS ENUM ('staff'); CREATE TYPE tier AS ENUM ('stalls');
  CREATE TEXT SEARCH CONFIGURATION search.de (COPY = german); CREATE TEXT SEARCH CONFIGURATION search.en (COPY = english);
  CREATE TEXT SEARCH CONFIGURATION public.en (COPY = simple);
--> CREATE SCHEMA
--> CREATE TABLE
--> CREATE TYPE
--> CREATE TYPE
--> CREATE TEXT SEARCH CONFIGURATION
--> CREATE TEXT SEARCH CONFIGURATION
--> CREATE TEXT SEARCH CONFIGURATION
CREATE FUNCTION words(lang text, title text) RETURNS tsvector LANGUAGE plpgsql IMMUTABLE SET search_path = search
  AS $$ BEGIN RETURN to_tsvector(lang::regconfig, title); END $$;
--> CREATE FUNCTION
CREATE FUNCTION facts(name text) RETURNS text LANGUAGE plpgsql IMMUTABLE SET search_path = search
  AS $$ BEGIN RETURN concat_ws(' ', to_regclass(name), current_schema(), current_setting('search_path')); END $$;
--> CREATE FUNCTION
CREATE FUNCTION tier_type() RETURNS oid LANGUAGE plpgsql IMMUTABLE SET search_path = search AS $$ BEGIN RETURN 'tier'::regtype::oid; END $$;
--> CREATE FUNCTION
CREATE TABLE events (id int PRIMARY KEY, lang text, title text); INSERT INTO events VALUES (1, 'en', 'Running finals');
--> CREATE TABLE
--> INSERT 0 1
SELECT words('de', 'Konzerte'), words(lang, title), facts('stop_words'), tier_type()::regtype, current_schema() FROM events;
--> words:tsvector | words:tsvector | facts:text | tier_type:regtype | current_schema:name
--> 'konzert':1 | 'final':2 'run':1 | stop_words search search | search.tier | public
SELECT words('none', title) FROM events;
--> ERROR 42704
SHOW search_path;
--> search_path:text
--> "$user", public
ALTER TABLE events ADD found_by tsvector GENERATED ALWAYS AS (words(lang, title)) STORED, ADD CHECK (words(lang, title) <> '');
--> ALTER TABLE
INSERT INTO events VALUES (2, 'en', 'Singing stars');
--> INSERT 0 1
INSERT INTO events VALUES (3, 'en', 'the');
--> ERROR 23514
SELECT found_by FROM events;
--> found_by:tsvector
--> 'final':2 'run':1
--> 'sing':1 'star':2

=== what_such_a_function_calls_runs_under_that_path_too
-- Fixed (S2): in a table, the inner body was read along the path of the table's author.
CREATE SCHEMA shop;
  CREATE FUNCTION shop.fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 5'; CREATE FUNCTION fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 100';
  CREATE FUNCTION shop.with_fee(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n + fee()';
  CREATE FUNCTION total(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE SET search_path = shop AS $$ BEGIN RETURN with_fee(n); END $$;
--> CREATE SCHEMA
--> CREATE FUNCTION
--> CREATE FUNCTION
--> CREATE FUNCTION
--> CREATE FUNCTION
CREATE TABLE orders (price int, due int GENERATED ALWAYS AS (total(price)) STORED); INSERT INTO orders VALUES (1);
--> CREATE TABLE
--> INSERT 0 1
SELECT due, total(price) FROM orders;
--> due:int4 | total:int4
--> 6 | 6

=== such_a_function_finds_temporary_objects_first
-- Fixed (S2): only when it was not inlined.
CREATE TABLE seats (id int); CREATE TEMP TABLE seats (id int);
--> CREATE TABLE
--> CREATE TABLE
CREATE FUNCTION seats_table() RETURNS oid LANGUAGE plpgsql IMMUTABLE SET search_path = public AS $$ BEGIN RETURN 'seats'::regclass::oid; END $$;
--> CREATE FUNCTION
SELECT seats_table() = 'pg_temp.seats'::regclass::oid AS is_temporary;
--> is_temporary:bool
--> t

=== an_immutable_function_passes_over_a_schema_that_its_caller_may_not_use
-- Fixed (S2): it took that schema's types, tables and configurations.
CREATE ROLE portal LOGIN; GRANT CREATE ON SCHEMA public TO portal; CREATE SCHEMA internal;
  CREATE TYPE internal.tier AS ENUM ('staff', 'press'); CREATE TYPE tier AS ENUM ('stalls');
  CREATE TABLE internal.ledger (id int); CREATE TEXT SEARCH CONFIGURATION internal.words (COPY = english);
--> CREATE ROLE
--> GRANT
--> CREATE SCHEMA
--> CREATE TYPE
--> CREATE TYPE
--> CREATE TABLE
--> CREATE TEXT SEARCH CONFIGURATION
[b] \connect user=portal
[b] CREATE FUNCTION tiers(n int) RETURNS text LANGUAGE plpgsql IMMUTABLE SET search_path = internal, public AS $$ BEGIN RETURN enum_range(NULL::tier)::text; END $$;
  CREATE FUNCTION has_ledger() RETURNS bool LANGUAGE plpgsql IMMUTABLE SET search_path = internal, public AS $$ BEGIN RETURN 'ledger'::regclass::oid > 0; END $$;
  CREATE FUNCTION stems() RETURNS text LANGUAGE plpgsql IMMUTABLE SET search_path = internal, public AS $$ BEGIN RETURN to_tsvector('words', 'running')::text; END $$;
--> CREATE FUNCTION
--> CREATE FUNCTION
--> CREATE FUNCTION
SELECT tiers(1);
--> tiers:text
--> {staff,press}
[b] SELECT tiers(1);
--> tiers:text
--> {stalls}
[b] SELECT has_ledger();
--> ERROR 42P01
[b] SELECT stems();
--> ERROR 42704
-- A table's expression is the same for every role, so one that would find something else is refused.
[b] CREATE TABLE copies (n int, tiers text GENERATED ALWAYS AS (tiers(n)) STORED); INSERT INTO copies VALUES (1) RETURNING tiers;
--> ERROR 42501
--[postgres]> CREATE TABLE
--[postgres]> tiers:text
--[postgres]> {stalls}

=== a_handler_does_not_catch_the_conversion_of_a_returned_constant
-- Fixed (S2): the call gave the handler's value.
CREATE FUNCTION limit_of(tier text) RETURNS smallint IMMUTABLE LANGUAGE plpgsql AS $$
  BEGIN IF tier = 'unlimited' THEN RETURN 99999; END IF; RETURN tier::smallint; EXCEPTION WHEN data_exception THEN RETURN 0; END $$;
--> CREATE FUNCTION
CREATE FUNCTION any_limit(tier text) RETURNS smallint IMMUTABLE LANGUAGE plpgsql AS $$
  BEGIN RETURN limit_of(tier); EXCEPTION WHEN data_exception THEN RETURN -1; END $$;
--> CREATE FUNCTION
SELECT limit_of('4'), limit_of('four'), any_limit('unlimited');
--> limit_of:int2 | limit_of:int2 | any_limit:int2
--> 4 | 0 | -1
SELECT limit_of('unlimited');
--> ERROR 22003
CREATE TABLE fans (tier text, most smallint GENERATED ALWAYS AS (limit_of(tier)) STORED);
--> CREATE TABLE
INSERT INTO fans VALUES ('4'), ('four') RETURNING most;
--> most:int2
--> 0
--> 4
INSERT INTO fans VALUES ('unlimited');
--> ERROR 22003
