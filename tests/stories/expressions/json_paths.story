=== json_paths
-- JSON paths.
SELECT 'strict $.a[1, 2 to last] ? (@.b > -1.50 && !exists(@."c d")).**{1 to last}.size()'::jsonpath;
--> jsonpath:jsonpath
--> strict $."a"[1,2 to last]?(@."b" > -1.50 && !(exists (@."c d"))).**{1 to last}.size()
SELECT '1 * (2 + $x).abs() - -$.a <> 3e2'::jsonpath, '$ ? (@ like_regex "^a" flag "iis" || (@ starts with "\u0041") is unknown)'::jsonpath;
--> jsonpath:jsonpath | jsonpath:jsonpath
--> (1 * (2 + $"x").abs() - -$."a" != 300) | $?(@ like_regex "^a" flag "is" || (@ starts with "A") is unknown)
SELECT '@ + 1'::jsonpath;
--> ERROR 42601
SELECT '$ ? (@.a)'::jsonpath;
--> ERROR 42601
SELECT ''::jsonpath;
--> ERROR 22P02
CREATE TABLE carts (id int PRIMARY KEY, cart jsonb, watched jsonpath);
--> CREATE TABLE
INSERT INTO carts VALUES (1, '{"items": [{"kind": "seat", "price": 40}, {"kind": "Scarf", "price": 12.5}]}', '$.items.price'),
  (2, '{"items": {"kind": "seat", "price": "90"}}', 'strict $.items[0]'), (3, '{}', '$.*');
--> INSERT 0 3
SELECT id, cart @? '$.items ? (@.price > 20)', cart @@ '$.items.price < 20', cart @? watched FROM carts;
--> id:int4 | ?column?:bool | ?column?:bool | ?column?:bool
--> 1 | t | t | t
--> 2 | f | NULL | NULL
--> 3 | f | f | f
SELECT id, jsonb_path_query(cart, '$.items[*].price.double() ? (@ >= $least)', '{"least": 40}') FROM carts;
--> id:int4 | jsonb_path_query:jsonb
--> 1 | 40
--> 2 | 90
SELECT id, jsonb_path_query_array(cart, '$.**.kind ? (@ like_regex "^sc" flag "i")'), jsonb_path_query_first(cart, '$.items[last].price.type()') FROM carts;
--> id:int4 | jsonb_path_query_array:jsonb | jsonb_path_query_first:jsonb
--> 1 | ["Scarf", "Scarf"] | "number"
--> 2 | [] | "string"
--> 3 | [] | NULL
SELECT jsonb_path_query(cart, watched) FROM carts WHERE id = 2;
--> ERROR 22039
SELECT jsonb_path_query('[1, "a", 3]', '-$[*]', silent => true);
--> jsonb_path_query:jsonb
--> -1
SELECT jsonb_path_query('[1, "a", 3]', '-$[*]');
--> ERROR 2203B
SELECT jsonb_path_query('[1, 0]', '$[*] ? (1 / @ > 0)'), jsonb_path_exists('[{"a": 1}, 2]', 'strict $[*].a', silent => true);
--> jsonb_path_query:jsonb | jsonb_path_exists:bool
--> 1 | NULL
SELECT jsonb_path_query('1', '$ / 0');
--> ERROR 22012
SELECT jsonb_path_query('1', '$missing', silent => true);
--> ERROR 42704
SELECT jsonb_path_match('[1, 2]', '$[*]');
--> ERROR 22038
