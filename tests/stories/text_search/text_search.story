=== text_search
-- Full-text search. The answers are those of PostgreSQL 18.
SELECT $$b:3,1A 'a b':2 a\'c b:1,20000 c$$::tsvector, $$!a:*B & (b | 'c d') <2> (e <-> f)$$::tsquery;
--> tsvector:tsvector | tsquery:tsquery
--> 'a b':2 'a''c' 'b':1A,3,16383 'c' | !'a':*B & ( 'b' | 'c d' ) <2> ( 'e' <-> 'f' )
SELECT 'a:0'::tsvector;
--> ERROR 42601
SELECT 'a b'::tsquery;
--> ERROR 42601
SELECT 'a <20000> b'::tsquery;
--> ERROR 22023
SELECT to_tsvector('english', 'Added: the <b>hip-hop</b> nights, 2.5 hours, at www.bowl.org/tour or info@bowl.org &amp; ~/maps v1.2.3');
--> to_tsvector:tsvector
--> '/maps':15 '/tour':12 '2.5':7 'add':1 'hip':4 'hip-hop':3 'hop':5 'hour':8 'info@bowl.org':14 'night':6 'v1.2.3':16 'www.bowl.org':11 'www.bowl.org/tour':10
--[postgres15]> to_tsvector:tsvector
--[postgres15]> '/maps':15 '/tour':12 '2.5':7 'ad':1 'hip':4 'hip-hop':3 'hop':5 'hour':8 'info@bowl.org':14 'night':6 'v1.2.3':16 'www.bowl.org':11 'www.bowl.org/tour':10
SELECT to_tsvector('german', 'Lehrerinnen Vögeln System Müller Mueller'), to_tsvector('swedish', 'nervöst'), to_tsvector('russian', 'билеты tickets');
--> to_tsvector:tsvector | to_tsvector:tsvector | to_tsvector:tsvector
--> 'lehr':1 'mull':4,5 'system':3 'vogel':2 | 'nervös':1 | 'ticket':2 'билет':1
--[postgres15]> to_tsvector:tsvector | to_tsvector:tsvector | to_tsvector:tsvector
--[postgres15]> 'lehrerinn':1 'muell':5 'mull':4 'syst':3 'vogeln':2 | 'nervöst':1 | 'ticket':2 'билет':1
SELECT to_tsvector('french', 'Les danses de Calais'), to_tsvector('spanish', 'las canciones'), to_tsvector('dutch', 'de voorstellingen');
--> to_tsvector:tsvector | to_tsvector:tsvector | to_tsvector:tsvector
--> 'cal':4 'dans':2 'le':1 | 'cancion':2 | 'voorstell':2
SELECT to_tsvector('klingon', 'a');
--> ERROR 42704
SELECT to_tsquery('english', 'Foxes <-> the <-> seas:A & !dancing:*'), plainto_tsquery('the Fat rats'), phraseto_tsquery('cats of the seas');
--> to_tsquery:tsquery | plainto_tsquery:tsquery | phraseto_tsquery:tsquery
--> 'fox' <2> 'sea':A & !'danc':* | 'fat' & 'rat' | 'cat' <3> 'sea'
SELECT websearch_to_tsquery('english', '"copper foxes" or tours -stadium ((');
--> websearch_to_tsquery:tsquery
--> 'copper' <-> 'fox' | 'tour' & !'stadium'
SELECT 'a:1 b:2 c:4'::tsvector @@ q FROM unnest('{a<->b, b<->c, b<2>c, a<->!c, a:A, (a|c)<->b, !d, ""}'::tsquery[]) WITH ORDINALITY u (q, n) ORDER BY n;
--> ?column?:bool
--> t
--> f
--> t
--> t
--> f
--> t
--> t
--> f
SELECT ts_rank(v, q), ts_rank(v, q, 35), ts_rank_cd(v, q), ts_rank_cd('{0.2,0.3,0.5,0.9}', v, q, 5)
FROM (VALUES ('a:1A,7 b:3,9B c:4'::tsvector)) v (v), unnest('{a&b, a|c, b<->c}'::tsquery[]) q ORDER BY q;
--> ts_rank:float4 | ts_rank:float4 | ts_rank_cd:float4 | ts_rank_cd:float4
--> 0.2639493 | 0.020013198 | 0.1 | 0.111622125
--> 0.341959 | 0.0257756 | 1.2 | 0.16123195
--> 0.70371616 | 0.05163552 | 0.1959091 | 0.044213958
SELECT ts_headline('english', 'A night of <i>rock</i> and dancing, with dancers from the seven seas', 'danc & rock', 'MinWords=3, MaxWords=6');
--> ts_headline:text
--> <b>rock</b>  and <b>dancing</b>
SELECT ts_headline('one two three fox four five seven eight nine eleven fox twelve', 'fox'::tsquery, 'MaxFragments=2, MinWords=1, MaxWords=3, StartSel="[ "');
--> ts_headline:text
--> three [ fox</b> four ... eleven [ fox</b> twelve
SELECT ts_headline('a', 'a'::tsquery, 'Colour=red');
--> ERROR 22023
SELECT setweight('a:1 b:2', 'B', '{b}') || 'c:1'::tsvector, strip('a:1'), ts_delete('a b c', 'b'), length('a b'::tsvector), numnode('a & !b'), querytree('a & !b');
--> ?column?:tsvector | strip:tsvector | ts_delete:tsvector | length:int4 | numnode:int4 | querytree:text
--> 'a':1 'b':2B 'c':3 | 'a' | 'a' 'c' | 2 | 4 | 'a'
SELECT * FROM unnest('a:1A,2 b'::tsvector);
--> lexeme:text | positions:int2[] | weights:text[]
--> a | {1,2} | {A,D}
--> b | NULL | NULL
SELECT to_tsvector('{"a": "Foxes", "b": [1, "the seas"]}'::jsonb), jsonb_to_tsvector('simple', '{"a": [1, true]}', '["key", "numeric"]');
--> to_tsvector:tsvector | jsonb_to_tsvector:tsvector
--> 'fox':1 'sea':4 | '1':3 'a':1
SET default_text_search_config = simple;
--> SET
SELECT to_tsvector('The Foxes'), get_current_ts_config(), 'The Foxes' @@ 'foxes';
--> to_tsvector:tsvector | get_current_ts_config:regconfig | ?column?:bool
--> 'foxes':2 'the':1 | simple | t
-- A configuration of one's own.
SELECT unaccent('é');
--> ERROR 42883
CREATE EXTENSION unaccent;
--> CREATE EXTENSION
SELECT unaccent('Élysée Straße Œuvre'), unaccent('unaccent', 'ø'), ts_lexize('unaccent', 'plain'), ts_lexize('english_stem', 'the');
--> unaccent:text | unaccent:text | ts_lexize:text[] | ts_lexize:text[]
--> Elysee Strasse OEuvre | o | NULL | {}
CREATE SCHEMA shop;
--> CREATE SCHEMA
CREATE TEXT SEARCH CONFIGURATION shop.search (COPY = english);
--> CREATE TEXT SEARCH CONFIGURATION
ALTER TEXT SEARCH CONFIGURATION shop.search ALTER MAPPING FOR word WITH unaccent, english_stem;
--> ALTER TEXT SEARCH CONFIGURATION
ALTER TEXT SEARCH CONFIGURATION shop.search DROP MAPPING FOR uint;
--> ALTER TEXT SEARCH CONFIGURATION
ALTER TEXT SEARCH CONFIGURATION shop.search DROP MAPPING FOR uint;
--> ERROR 42704
CREATE TABLE events (id int PRIMARY KEY, title text, words tsvector GENERATED ALWAYS AS (to_tsvector('shop.search', title)) STORED);
--> CREATE TABLE
INSERT INTO events VALUES (1, '3 Cafés dancing') RETURNING words;
--> words:tsvector
--> 'cafe':1 'danc':2
SELECT 'shop.search'::regconfig, mapdict::regdictionary FROM pg_ts_config_map WHERE mapcfg = 'shop.search'::regconfig AND maptokentype = 2 ORDER BY mapseqno;
--> regconfig:regconfig | mapdict:regdictionary
--> shop.search | unaccent
--> shop.search | english_stem
DROP TEXT SEARCH CONFIGURATION shop.search;
--> ERROR 2BP01
DROP EXTENSION unaccent;
--> ERROR 2BP01
DROP SCHEMA shop;
--> ERROR 2BP01
DROP EXTENSION unaccent CASCADE;
--> DROP EXTENSION
TABLE events;
--> id:int4 | title:text
--> 1 | 3 Cafés dancing
SELECT 'shop.search'::regconfig;
--> ERROR 42704
-- Trigrams.
SELECT 'a'::text % 'b';
--> ERROR 42883
CREATE EXTENSION pg_trgm;
--> CREATE EXTENSION
SELECT show_trgm('Café!'), similarity('copper', 'coper'), word_similarity('word', 'two words'), strict_word_similarity('word', 'two words');
--> show_trgm:text[] | similarity:float4 | word_similarity:float4 | strict_word_similarity:float4
--> {0xef5960,"  c"," ca",0x544980,caf} | 0.625 | 0.8 | 0.5714286
SELECT 'copper' % 'cooper', 'word' <% 'two words', 'two words' %>> 'word', 'copper' <-> 'coper', 'word' <<-> 'two words';
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:float4 | ?column?:float4
--> t | t | t | 0.375 | 0.19999999
SET pg_trgm.similarity_threshold = 0.5;
--> SET
SELECT 'copper' % 'cooper', show_limit();
--> ?column?:bool | show_limit:float4
--> f | 0.5
SET pg_trgm.similarity_threshold = 2;
--> ERROR 22023
CREATE INDEX ON events USING gin (title gin_trgm_ops);
--> CREATE INDEX
DROP EXTENSION pg_trgm;
--> ERROR 2BP01
SELECT hashtext(''), hashtext('payouts of the day'), hashtextextended('refunds', -7);
--> hashtext:int4 | hashtext:int4 | hashtextextended:int8
--> -1477818771 | -1863797087 | 6560847506384117827
SELECT octet_length(c::bpchar), octet_length(c::char(3)), octet_length(c::char(3)::char(5)), octet_length(c) FROM unnest('{"",r}'::"char"[]) c;
--> octet_length:int4 | octet_length:int4 | octet_length:int4 | octet_length:int4
--> 1 | 3 | 5 | 1
--> 1 | 4 | 9 | 0
SELECT w, ts_lexize('english_stem', w), ts_lexize('french_stem', w) FROM unnest(ARRAY['''aa', '''aa''', 'a''''', '''added', 'l''avion', 'qu''il', 'l''', 'x''y']) w;
--> w:text | ts_lexize:text[] | ts_lexize:text[]
--> 'aa | {aa} | {'a}
--> 'aa' | {aa} | {'aa'}
--> 'added | {add} | {'added}
--> a'' | {a'} | {a''}
--> l' | {l'} | {l'}
--> l'avion | {l'avion} | {avion}
--> qu'il | {qu'il} | {il}
--> x'y | {x'i} | {x'y}
--[postgres15]> w:text | ts_lexize:text[] | ts_lexize:text[]
--[postgres15]> 'aa | {aa} | {'a}
--[postgres15]> 'aa' | {aa} | {'aa'}
--[postgres15]> 'added | {ad} | {'added}
--[postgres15]> a'' | {a'} | {a''}
--[postgres15]> l' | {l'} | {l'}
--[postgres15]> l'avion | {l'avion} | {l'avion}
--[postgres15]> qu'il | {qu'il} | {qu'il}
--[postgres15]> x'y | {x'i} | {x'y}
SELECT c, c::bpchar = '', c::char(3) = c::char(2), c::char > '', c::char < 'a', c::char = 'r'::text, c::char IN ('', 'r'), c::char IS DISTINCT FROM '', length(c::char) FROM unnest('{"",r}'::"char"[]) c;
--> c:char | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | length:int4
-->  | f | t | t | t | f | f | t | 0
--> r | f | t | t | f | t | t | t | 1
--[postgres15]> c:char | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | length:int4
--[postgres15]>  | f | t | f | t | f | f | t | 0
--[postgres15]> r | f | t | t | f | t | t | t | 1
SELECT ''::"char"::char(3) = '', 'r'::"char"::char(3) || 'x';
--> ?column?:bool | ?column?:text
--> f | rx
-- PostgreSQL would go on with a zero byte, which no copy of the value could hold here.
SELECT ''::"char"::bpchar = ANY ('{""}');
--> ERROR 0A000
--[postgres15]> ?column?:bool
--[postgres15]> f
--[postgres18]> ?column?:bool
--[postgres18]> f
SELECT copied = '' FROM (SELECT c::char AS copied FROM unnest('{""}'::"char"[]) c) s;
--> ERROR 0A000
--[postgres15]> ?column?:bool
--[postgres15]> f
--[postgres18]> ?column?:bool
--[postgres18]> f
CREATE TABLE copied_letters AS SELECT ''::"char"::char;
--> ERROR 0A000
--[postgres15]> SELECT 1
--[postgres18]> SELECT 1
SELECT copied = ANY ('{r}') FROM (SELECT c::char AS copied FROM unnest('{r}'::"char"[]) c) s;
--> ?column?:bool
--> t
