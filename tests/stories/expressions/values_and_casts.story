=== a_caseless_pattern_matches_the_two_cases_of_each_letter
-- Fixed (S2): A regular expression that ignores case went by Unicode's folding, so `'ISPARTA' ~* 'ısparta'` was false, and `[a-z]` matched `ſ`.
SELECT 'ISPARTA' ~* 'ısparta';
--> ?column?:bool
--> t
SELECT 'izmir' ~* 'İZMİR';
--> ?column?:bool
--> t
SELECT 'ſ' ~* '^[a-z]$';
--> ?column?:bool
--> f
SELECT 'ς' ~* 'σ';
--> ?column?:bool
--> f
SELECT 'ǅ' ~* 'ǅ';
--> ?column?:bool
--> f
SELECT 'É' ~* '[à-ÿ]';
--> ?column?:bool
--> t
SELECT regexp_like('I', 'ı', 'i');
--> regexp_like:bool
--> t
SELECT 'I' ~ '(?i)ı';
--> ?column?:bool
--> t
SELECT '"I"'::jsonb @? '$ ? (@ like_regex "ı" flag "i")';
--> ?column?:bool
--> t

=== a_constant_name_keeps_its_collation_through_a_cast
-- Fixed (S2): with an ICU locale, a `name` loses the collation C when it is cast to text, or its case is changed or ignored.
[setup] CREATE DATABASE english TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en';
--> CREATE DATABASE
[setup] \disconnect
[s] \connect database=english
[s] CREATE TABLE words (word text PRIMARY KEY);
--> CREATE TABLE
[s] INSERT INTO words VALUES ('a');
--> INSERT 0 1
[s] SELECT count(*) FROM words WHERE word < 'B'::name::text;
--> count:int8
--> 0
[s] SELECT upper('é'::name);
--> upper:text
--> é
[s] SELECT 'É'::name ILIKE 'é';
--> ?column?:bool
--> f

=== a_huge_json_number_is_given_as_text
-- Fixed (S5): `json_array_elements_text` fails with 22003 on a number that is too large for `numeric`. PostgreSQL returns it as written.
SELECT json_array_elements_text('[1e1000000]');
--> json_array_elements_text:text
--> 1e1000000

=== a_json_array_is_split_whatever_its_elements_are
-- Fixed (S5): `json_array_elements` and `json_array_length` fail on an element with `\u0000`, which PostgreSQL passes over.
\ordered SELECT json_array_elements($1)::text;
<-- $1 " [\"\\u0000\" , {\"a\\u0000\": \"\\ud83d\"} , 1e1000000 , [ \"\\\"]\" ]] "
--> json_array_elements:text
--> "\u0000"
--> {"a\u0000": "\ud83d"}
--> 1e1000000
--> [ "\"]" ]
SELECT json_array_length($1);
<-- $1 " [\"\\u0000\" , {\"a\\u0000\": \"\\ud83d\"} , 1e1000000 , [ \"\\\"]\" ]] "
--> json_array_length:int4
--> 4
SELECT json_array_elements_text($1);
<-- $1 " [\"\\u0000\" , {\"a\\u0000\": \"\\ud83d\"} , 1e1000000 , [ \"\\\"]\" ]] "
--> ERROR 22P05
SELECT json_array_length('{}');
--> ERROR 22023

=== a_list_with_a_column_still_gives_its_constants_one_type
-- Fixed (S2): `x IN (1.1, 2.2)` finds a `real` 1.1, but `x IN (1.1, 2.2, any_column)` does not, so `DELETE … NOT IN` removes a row that PostgreSQL keeps.
CREATE TABLE fees (rate real, usual real, code char(3), other text);
--> CREATE TABLE
INSERT INTO fees VALUES (1.1, 5, 'a', 'z');
--> INSERT 0 1
SELECT rate IN (1.1, 2.2) FROM fees;
--> ?column?:bool
--> t
SELECT count(*) FROM fees WHERE rate IN (1.1, 2.2, usual);
--> count:int8
--> 1
SELECT code IN ('a '::text, 'b '::text, other) FROM fees;
--> ?column?:bool
--> t
DELETE FROM fees WHERE rate NOT IN (1.1, 2.2, usual);
--> DELETE 0

=== a_name_orders_by_its_bytes_in_any_database
-- Fixed (S2): In a database with an ICU locale, a `name` that is no column was ordered by that locale. In PostgreSQL the type has the collation C.
[setup] CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en' ENCODING utf8;
--> CREATE DATABASE
[setup] \disconnect
[session] \connect database=shop
[session] CREATE TABLE words AS SELECT 'a'::text AS t;
--> SELECT 1
[session] SELECT t < 'B'::name FROM words;
--> ?column?:bool
--> f
[session] SELECT 'a'::char(3) < 'B'::name FROM words;
--> ?column?:bool
--> f
[session] SELECT 'M' < current_schema FROM words;
--> ?column?:bool
--> t
[session] SELECT 'Z' < current_schema::text FROM words;
--> ?column?:bool
--> t
[session] SELECT t::name < 'B'::text FROM words;
--> ?column?:bool
--> t
[session] SELECT t < ANY ('{B}'::name[]) FROM words;
--> ?column?:bool
--> f
[session] SELECT t < 'B'::name COLLATE "en-x-icu" FROM words;
--> ?column?:bool
--> t

=== an_array_of_integers_keeps_its_bits_in_a_cast
-- Fixed (S2): ARRAY[5]::bit(3)[] is {100} instead of {101}: each integer keeps only its last bit.
CREATE TABLE t (i int, list int[]);
--> CREATE TABLE
INSERT INTO t VALUES (5, '{2}');
--> INSERT 0 1
CREATE DOMAIN masks AS bit(3)[];
--> CREATE DOMAIN
SELECT (ARRAY[5, 2]::bit(3)[])::text FROM t;
--> array:text
--> {101,010}
SELECT (ARRAY[5, 2]::bit(3)[])::text FROM t GROUP BY i, list;
--> array:text
--> {101,010}
SELECT max(ARRAY[5, 2]::bit(3)[])::text FROM t GROUP BY i;
--> max:text
--> {101,010}
SELECT (ARRAY[i, NULL]::bit(3)[])::text FROM t;
--> array:text
--> {101,NULL}
SELECT (ARRAY[i, NULL]::bit(3)[])::text FROM t GROUP BY i, list;
--> array:text
--> {101,NULL}
SELECT max(ARRAY[i, NULL]::bit(3)[])::text FROM t GROUP BY i;
--> max:text
--> {101,NULL}
SELECT (ARRAY[[i::bigint], [1]]::bit(4)[])::text FROM t;
--> array:text
--> {{0101},{0001}}
SELECT (ARRAY[[i::bigint], [1]]::bit(4)[])::text FROM t GROUP BY i, list;
--> array:text
--> {{0101},{0001}}
SELECT max(ARRAY[[i::bigint], [1]]::bit(4)[])::text FROM t GROUP BY i;
--> max:text
--> {{0101},{0001}}
SELECT (ARRAY[list]::bit(3)[])::text FROM t;
--> array:text
--> {{010}}
SELECT (ARRAY[list]::bit(3)[])::text FROM t GROUP BY i, list;
--> array:text
--> {{010}}
SELECT max(ARRAY[list]::bit(3)[])::text FROM t GROUP BY i;
--> max:text
--> {{010}}
SELECT (ARRAY[i]::masks)::text FROM t;
--> array:text
--> {101}
SELECT (ARRAY[i]::masks)::text FROM t GROUP BY i, list;
--> array:text
--> {101}
SELECT max(ARRAY[i]::masks)::text FROM t GROUP BY i;
--> max:text
--> {101}
SELECT (ARRAY['1', B'1011']::bit(3)[])::text FROM t;
--> array:text
--> {100,101}
SELECT (ARRAY['1', B'1011']::bit(3)[])::text FROM t GROUP BY i, list;
--> array:text
--> {100,101}
SELECT max(ARRAY['1', B'1011']::bit(3)[])::text FROM t GROUP BY i;
--> max:text
--> {100,101}
SELECT (ARRAY[]::bit(3)[])::text FROM t;
--> array:text
--> {}
SELECT (ARRAY[]::bit(3)[])::text FROM t GROUP BY i, list;
--> array:text
--> {}
SELECT max(ARRAY[]::bit(3)[])::text FROM t GROUP BY i;
--> max:text
--> {}

=== an_index_has_its_real_operator_class_in_the_catalog
-- Fixed (S2): pg_index.indclass leads to an operator class `default_ops`, which neither PostgreSQL nor Ledgerline accepts.
CREATE TABLE events (id int, starts timestamptz, attributes jsonb);
--> CREATE TABLE
CREATE INDEX by_id ON events (id);
--> CREATE INDEX
CREATE INDEX by_time ON events (starts);
--> CREATE INDEX
CREATE INDEX by_attribute ON events USING gin (attributes jsonb_path_ops);
--> CREATE INDEX
SELECT opcname FROM pg_index JOIN pg_opclass c ON c.oid = indclass[0] WHERE indexrelid = 'by_id'::regclass;
--> opcname:name
--> int4_ops
SELECT opcname FROM pg_index JOIN pg_opclass c ON c.oid = indclass[0] WHERE indexrelid = 'by_time'::regclass;
--> opcname:name
--> timestamptz_ops
SELECT opcname FROM pg_index JOIN pg_opclass c ON c.oid = indclass[0] WHERE indexrelid = 'by_attribute'::regclass;
--> opcname:name
--> jsonb_path_ops

=== json_takes_whatever_has_the_right_syntax
-- Fixed (S2): the type json rejects half of a surrogate pair, and a number too large for numeric. PostgreSQL keeps both as they are written.
SELECT $1::json::text;
<-- $1 "\"\\ud83d\""
--> text:text
--> "\ud83d"
SELECT $1::json::text;
<-- $1 "{\"\\udc00\": [\"a\\ud83db\", 1]}"
--> text:text
--> {"\udc00": ["a\ud83db", 1]}
SELECT $1::json::text;
<-- $1 "1e1000000"
--> text:text
--> 1e1000000
SELECT $1::json::text;
<-- $1 "[\"\\u0000\" , \"\\\\\", \"\\\"\"]"
--> text:text
--> ["\u0000" , "\\", "\""]
SELECT $1::json::text;
<-- $1 "\"\\ud8\""
--> ERROR 22P02
SELECT $1::json::text;
<-- $1 "\"\\x\""
--> ERROR 22P02
SELECT $1::json::text;
<-- $1 "\"a"
--> ERROR 22P02
SELECT $1::json::text;
<-- $1 "\"a\nb\""
--> ERROR 22P02
SELECT $1::json::text;
<-- $1 "{1: 2}"
--> ERROR 22P02
SELECT $1::json::text;
<-- $1 "{\"a\" 1}"
--> ERROR 22P02
SELECT $1::json::text;
<-- $1 "\"a\" \"b\""
--> ERROR 22P02
SELECT $1::json::text;
<-- $1 "[\"a\"\"b\"]"
--> ERROR 22P02
SELECT $1::json::text;
<-- $1 "1e"
--> ERROR 22P02
SELECT $1::json::text;
<-- $1 "01"
--> ERROR 22P02
SELECT $1::json::jsonb;
<-- $1 "\"\\ud83d\""
--> ERROR 22P02
SELECT $1::json::jsonb;
<-- $1 "{\"\\udc00\": [\"a\\ud83db\", 1]}"
--> ERROR 22P02
SELECT $1::json::jsonb;
<-- $1 "1e1000000"
--> ERROR 22003
SELECT $1::json::jsonb;
<-- $1 "[\"\\u0000\" , \"\\\\\", \"\\\"\"]"
--> ERROR 22P05

=== names_and_values_in_strings_are_read_as_in_postgresql
-- Fixed (S2): a name in a string loses its spaces and quotes, and so means another table, and `'010'::xid` is 10. `json` rejects an escaped zero.
CREATE TABLE ab ();
--> CREATE TABLE
CREATE TABLE "a""b" ();
--> CREATE TABLE
CREATE TABLE "A. b" ();
--> CREATE TABLE
CREATE TABLE notes (body json);
--> CREATE TABLE
SELECT 'a"b'::regclass::text;
--> text:text
--> "a""b"
SELECT ' PUBLIC . "a""b" '::regclass::text;
--> text:text
--> "a""b"
SELECT '"public"."A. b"'::regclass::text;
--> text:text
--> "A. b"
SELECT 'a b'::regclass::text;
--> ERROR 42P01
--[postgres]> ERROR 42602
SELECT '"ab'::regclass::text;
--> ERROR 42P01
--[postgres]> ERROR 42602
SELECT '010'::xid::text;
--> ERROR 0A000
--[postgres]> text:text
--[postgres]> 8
SELECT '-1'::xid::text;
--> ERROR 0A000
--[postgres]> text:text
--[postgres]> 4294967295
SELECT '4294967297'::xid::text;
--> ERROR 0A000
--[postgres]> text:text
--[postgres]> 1
--[postgres18]> ERROR 22003
SELECT '10'::xid8::text;
--> text:text
--> 10
INSERT INTO notes VALUES ('{"a": "\u0000"}') RETURNING body::text;
--> body:text
--> {"a": "\u0000"}
SELECT body ->> 'a' FROM notes;
--> ERROR 22P05
SELECT body::jsonb FROM notes;
--> ERROR 22P05
SELECT to_jsonb(notes) FROM notes;
--> ERROR 22P05
SELECT to_json(notes)::text FROM notes;
--> to_json:text
--> {"body":{"a": "\u0000"}}
SELECT interval '2 millenniums'::text;
--> text:text
--> 2000 years
