=== expressions
SELECT 1, 1.5, 'a', NULL, true, 2147483648, -2147483648, 1e3, 99999999999999999999;
--> ?column?:int4 | ?column?:numeric | ?column?:text | ?column?:text | ?column?:bool | ?column?:int8 | ?column?:int4 | ?column?:numeric | ?column?:numeric
--> 1 | 1.5 | a | NULL | t | 2147483648 | -2147483648 | 1000 | 99999999999999999999
SELECT 1 + 2 * 3, 7 / 2, 7 % 3, 7.0 / 2, -(3), 2 ^ 3;
--> ?column?:int4 | ?column?:int4 | ?column?:int4 | ?column?:numeric | ?column?:int4 | ?column?:float8
--> 7 | 3 | 1 | 3.5000000000000000 | -3 | 8
SELECT 2147483647 + 1;
--> ERROR 22003
SELECT 1 / 0;
--> ERROR 22012
SELECT 'a' + 1;
--> ERROR 22P02
SELECT true + 1;
--> ERROR 42883
SELECT NULL AND false, NULL AND true, NULL OR true, NULL OR false, NOT NULL::bool;
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> f | NULL | t | NULL | NULL
SELECT 1 AND true;
--> ERROR 42804
SELECT NULL IS NULL, 1 IS NOT NULL, NULL::bool IS TRUE, NULL::bool IS NOT FALSE, NULL::bool IS UNKNOWN, true IS NOT UNKNOWN;
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> t | t | f | t | t | t
SELECT 1 IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM NULL, 1 IS DISTINCT FROM 1.0, (1, NULL) IS DISTINCT FROM (1, NULL);
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> t | t | f | f
SELECT 2 BETWEEN 1 AND 3, 2 NOT BETWEEN 3 AND 1, 2 BETWEEN SYMMETRIC 3 AND 1, NULL BETWEEN 1 AND 2, 5 BETWEEN NULL AND 2;
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> t | t | t | NULL | f
SELECT 1 IN (1, 2), 3 IN (1, NULL), 1 IN (1, NULL), 3 NOT IN (1, NULL), 3 NOT IN (1, 2), 1.0 IN (1, 2), 'a' IN ('a'), NULL IN (1, 2);
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> t | NULL | t | NULL | t | t | t | NULL
SELECT 1 = ANY ('{1,2}'), 1 <> ALL (ARRAY[2, 3]), 1 > ALL ('{}'::int[]), NULL::int = ANY ('{}'::int[]), 1 = ANY (NULL::int[]), 3 = ANY ('{{1,2},{3,4}}');
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> t | t | t | f | NULL | t
SELECT 'abc' LIKE ANY (ARRAY['x%', 'a%']), 'abc' NOT LIKE 'a%', 'ABC' ILIKE 'a_c', 'abc' SIMILAR TO '(a|b)%', 'a%' LIKE 'a#%' ESCAPE '#';
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> t | f | t | t | t
SELECT (1, 2) < (1, 3), (1, NULL) < (2, 0), (1, NULL) < (1, 0), (1, NULL) = (2, 1), (1, NULL) <> (1, 1), (2, 2, 2) >= (2, 2, 2), (NULL, 1) > (1, 2);
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> t | t | NULL | f | NULL | t | NULL
SELECT (1, 2) IN ((1, 2), (3, 4)), (1, NULL) IN ((1, 2)), (5, NULL) NOT IN ((1, 2), (3, 4));
--> ?column?:bool | ?column?:bool | ?column?:bool
--> t | NULL | t
SELECT (1, 2) = (1, 2, 3);
--> ERROR 42601
SELECT ROW(1, 'a', NULL), ROW(NULL, NULL) IS NULL, ROW(1, NULL) IS NULL, ROW(1, NULL) IS NOT NULL;
--> row:record | ?column?:bool | ?column?:bool | ?column?:bool
--> (1,a,) | t | f | f
SELECT CASE WHEN false THEN 1 / 0 ELSE 2.5 END, CASE 2 WHEN 1 THEN 'a' WHEN 2 THEN 'b' END, CASE NULL::int WHEN NULL THEN 1 END;
--> case:numeric | case:text | case:int4
--> 2.5 | b | NULL
SELECT CASE 1 WHEN CASE 2 WHEN 2 THEN 3 END THEN 'inner' WHEN 1 THEN 'outer' END;
--> case:text
--> outer
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END;
--> ERROR 42804
SELECT coalesce(NULL, 1, 1 / 0), nullif(1, 1), nullif(1, 2.0), nullif('a', 'b'), greatest(1, NULL, 3.5), least('b', 'a'), greatest(NULL::int);
--> coalesce:int4 | nullif:int4 | nullif:numeric | nullif:text | greatest:numeric | least:text | greatest:int4
--> 1 | NULL | 1 | a | 3.5 | a | NULL
SELECT '12'::int, 12.5::int, 1::text, CAST('2020-01-02' AS date), 'abcdef'::varchar(3), 1.256::numeric(4, 2), 'a'::char(3), int4(2.5), text(1);
--> int4:int4 | int4:int4 | text:text | date:date | varchar:varchar | numeric:numeric | bpchar:bpchar | int4:int4 | text:text
--> 12 | 13 | 1 | 2020-01-02 | abc | 1.26 | a␣␣ | 3 | 1
SELECT 'x'::int;
--> ERROR 22P02
SELECT 1::date;
--> ERROR 42846
SELECT 1::nothing;
--> ERROR 42704
SELECT ARRAY[1, 2.5], ARRAY[[1, 2], [3, 4]], ARRAY[]::text[], ARRAY['1']::int[], ARRAY[NULL], ARRAY(SELECT generate_series(1, 3));
--> array:numeric[] | array:int4[] | array:text[] | array:int4[] | array:text[] | array:int4[]
--> {1,2.5} | {{1,2},{3,4}} | {} | {1} | {NULL} | {1,2,3}
SELECT (ARRAY[1, 2, 3])[2], (ARRAY[1, 2, 3])[2:], (ARRAY[1, 2, 3])[:1], (ARRAY[[1, 2], [3, 4]])[2][1], (ARRAY[1])[5], (ARRAY[1])[NULL];
--> array:int4 | array:int4[] | array:int4[] | array:int4 | array:int4 | array:int4
--> 2 | {2,3} | {1} | 3 | NULL | NULL
SELECT ('{"a": [1, 2]}'::jsonb)['a'][1], '{"a": 1}'::jsonb ->> 'a';
--> jsonb:jsonb | ?column?:text
--> 2 | 1
SELECT date '2020-01-01' + 1, timestamp '2020-01-01 10:00' + interval '1 day', extract(year FROM date '2020-01-01'), date '2020-01-01' < timestamp '2020-01-01 01:00';
--> ?column?:date | ?column?:timestamp | extract:numeric | ?column?:bool
--> 2020-01-02 | 2020-01-02 10:00:00 | 2020 | t
SELECT substring('abcdef' FROM 2 FOR 3), trim(BOTH 'x' FROM 'xax'), position('c' IN 'abc'), 'a' || 1, 'a' COLLATE "C" < 'B';
--> substring:text | btrim:text | position:int4 | ?column?:text | ?column?:bool
--> bcd | a | 3 | a1 | f
SELECT current_date = now()::date, current_timestamp = now(), localtimestamp = now()::timestamp;
--> ?column?:bool | ?column?:bool | ?column?:bool
--> t | t | t
SELECT nothing;
--> ERROR 42703
SELECT nothing(1);
--> ERROR 42883
SELECT $1;
--> ERROR 42P02
--[prepared]> ERROR 08P01
SELEC 1;
--> ERROR 42601
SET TIME ZONE 'Europe/Oslo';
--> SET
SELECT '2020-06-01 12:00Z'::timestamptz, '2020-06-01 12:00'::timestamptz AT TIME ZONE 'UTC';
--> timestamptz:timestamptz | timezone:timestamp
--> 2020-06-01 14:00:00+02 | 2020-06-01 10:00:00
SHOW timezone;
--> TimeZone:text
--> Europe/Oslo
RESET timezone;
--> RESET
SELECT '2020-06-01 12:00Z'::timestamptz, '2020-06-01 12:00'::timestamptz AT TIME ZONE 'UTC';
--> timestamptz:timestamptz | timezone:timestamp
--> 2020-06-01 12:00:00+00 | 2020-06-01 12:00:00
-- Statements that differ only in their literals share a plan, which must not show.
SELECT 7, 'it''s', "?column?" FROM (SELECT 2147483647) inner_one;
--> ?column?:int4 | ?column?:text | ?column?:int4
--> 7 | it's | 2147483647
SELECT 3000000000, '', "?column?" FROM (SELECT 1.50) inner_one;
--> ?column?:int8 | ?column?:text | ?column?:numeric
--> 3000000000 |  | 1.50
SELECT -2147483648, - 5, 1.5e3, .5, 5., 007;
--> ?column?:int4 | ?column?:int4 | ?column?:numeric | ?column?:numeric | ?column?:numeric | ?column?:int4
--> -2147483648 | -5 | 1500 | 0.5 | 5 | 7
SELECT E'a\nb', U&'d\0061ta', $$1$$, 'a' /* 'b' */;
--> ?column?:text | ?column?:text | ?column?:text | ?column?:text
--> a\nb | data | 1 | a
SELECT '5' + 1, date '2027-01-01', interval '1 day', 1.234::numeric(3, 1);
--> ?column?:int4 | date:date | interval:interval | numeric:numeric
--> 6 | 2027-01-01 | 1 day | 1.2
SELECT 'x' + 1, date '2027-01-01', interval '1 day', 1.234::numeric(3, 1);
--> ERROR 22P02
SELECT '1.5' BETWEEN 1.0 AND 2, '2' BETWEEN 1 AND 2.5;
--> ERROR 22P02
SELECT n + 1, sum(n * 1.0), sum(n * 1.00) FROM generate_series(1, 2) n GROUP BY n + 1 ORDER BY 1 DESC;
--> ?column?:int4 | sum:numeric | sum:numeric
--> 3 | 2.0 | 2.00
--> 2 | 1.0 | 1.00
SELECT sum(n * 1.0), sum(n * 1.00) FROM generate_series(1, 2) n;
--> sum:numeric | sum:numeric
--> 3.0 | 3.00
CREATE TABLE tiny AS SELECT 1e-16383 AS n;
--> SELECT 1
SELECT scale(n), n > 0 FROM tiny;
--> scale:int4 | ?column?:bool
--> 16383 | t
SELECT ('{"1": 2}'::jsonb)[1] AS a, ('[1, 2]'::jsonb)['-1'] AS b, ('3'::jsonb)[0] AS c;
--> a:jsonb | b:jsonb | c:jsonb
--> 2 | 2 | NULL
SELECT make_timestamptz(2020, 1, 1, 0, 0, 0, '+2'), to_char(-0.001::float8, '9.99');
--> make_timestamptz:timestamptz | to_char:text
--> 2019-12-31 22:00:00+00 |  -.00
SELECT 'É' ~* 'é' AS a, '-' ~ '[+--]' AS b, 'A' ~ '\x041' AS c, E'a\nb' ~ '(?m)a.b' AS d, 'a b' ~ '(?x)a[ ] b' AS e, 'B' ~* '[^a-c]' AS f;
--> a:bool | b:bool | c:bool | d:bool | e:bool | f:bool
--> t | t | t | f | t | f
SELECT regexp_replace(E'a\nb', '[^x]', '-', 'gn'), regexp_match('key=a=b', '^(\w+|-)=(.*)$');
--> regexp_replace:text | regexp_match:text[]
--> -\n- | {key,a=b}
SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE;
--> SET
SELECT current_setting('timezone'), timestamptz '2020-01-01 00:00Z';
--> current_setting:text | timestamptz:timestamptz
--> <+05:30>-05:30 | 2020-01-01 05:30:00+05:30
SET timezone = 'europe/oslo';
--> SET
SHOW timezone;
--> TimeZone:text
--> Europe/Oslo
SET intervalstyle = iso_8601;
--> SET
SELECT interval '0' AS a, interval '1 year 2 mons -3 days 4:05:06.5' AS b, interval '-0.5 s'::text AS c, to_json(interval '1 day');
--> a:interval | b:interval | c:text | to_json:json
--> PT0S | P1Y2M-3DT4H5M6.5S | PT-0.5S | "P1D"
BEGIN;
--> BEGIN
SET LOCAL app.tenant = 7;
--> SET
COMMIT;
--> COMMIT
SELECT current_setting('app.tenant', true);
--> current_setting:text
-->
RESET intervalstyle;
--> RESET
SELECT interval '3' day AS a, interval '-2' hour AS b, interval '14' month AS c, pg_typeof('a')::text, to_json(one.*) FROM unnest(ARRAY[1]) one;
--> a:interval | b:interval | c:interval | pg_typeof:text | to_json:json
--> 3 days | -02:00:00 | 1 year 2 mons | unknown | 1
SET lock_timeout = '2s';
--> SET
SELECT setting, unit FROM pg_settings WHERE name = 'lock_timeout';
--> setting:text | unit:text
--> 2000 | ms
-- Each part of a pattern takes the longest piece that it can, or the shortest, and a loop's last turn captures.
SELECT regexp_match('foobar', '(foo|foob)(ar|bar)'), regexp_match('abcd', '(a|ab)(c|bcd)(d*)'), regexp_match('ab', '(?:(a)|(b))*');
--> regexp_match:text[] | regexp_match:text[] | regexp_match:text[]
--> {foob,ar} | {ab,c,d} | {NULL,b}
SELECT regexp_match('aaa', '(a*)+'), regexp_match('aaa', '(a*)*'), regexp_match('aaa', '(a+?)*'), regexp_match('abc', '(a|ab|bc){0,2}');
--> regexp_match:text[] | regexp_match:text[] | regexp_match:text[] | regexp_match:text[]
--> {""} | {aaa} | {a} | {bc}
SELECT regexp_match('abc01234xyz', '(.*?)(\d+)(.*)'), regexp_match('abc01234xyz', '(?:(.*?)(\d+)(.*)){1,1}'), regexp_match('a', '(b){0}a');
--> regexp_match:text[] | regexp_match:text[] | regexp_match:text[]
--> {abc,0,""} | {abc,01234,xyz} | {NULL}
SELECT 'a' ~ 'a{256}';
--> ERROR 2201B
SELECT 1e-20 ^ 1.05, 100 ^ 0.5, 0.5 ^ 17, 2.0 ^ -17;
--> ?column?:numeric | ?column?:numeric | ?column?:numeric | ?column?:numeric
--> 0.0000000000000000000010000000000000000 | 10.000000000000000 | 0.0000076293945313 | 0.0000076293945313
--[postgres18]> ?column?:numeric | ?column?:numeric | ?column?:numeric | ?column?:numeric
--[postgres18]> 0.0000000000000000000010000000000000000 | 10.000000000000000 | 0.000007629394531250000 | 0.000007629394531250000
SELECT regexp_replace('baa', '((b){1,1}?)a*', '-'), regexp_replace('baa', '(b){1,1}?a*', '-');
--> regexp_replace:text | regexp_replace:text
--> - | -aa
