=== inquiries
CREATE TABLE t (a int, b int, c serial, PRIMARY KEY (b, a));
--> CREATE TABLE
-- The catalog's vectors count from 0, also after a cast to an array.
SELECT (indkey::int2[])[0], (indkey::int[])[1], (indkey::int2[])[2], (indkey::int2[])[:0], array_dims(indkey) FROM pg_index WHERE indrelid = 't'::regclass;
--> indkey:int2 | indkey:int4 | indkey:int2 | indkey:int2[] | array_dims:text
--> 2 | 1 | NULL | {2} | [0:1]
SELECT array_position(indkey, 1::int2), array_position(indkey::int[], 2), array_lower(indkey::int2[], 1), array_upper(indkey::int2[], 1) FROM pg_index WHERE indrelid = 't'::regclass;
--> array_position:int4 | array_position:int4 | array_lower:int4 | array_upper:int4
--> 1 | 0 | 0 | 1
SELECT 2 = ANY (indkey), 3 = ANY (indkey::int2[]), indkey::int2[] @> '{1}', unnest(indkey::int[]) FROM pg_index WHERE indrelid = 't'::regclass;
--> ?column?:bool | ?column?:bool | ?column?:bool | unnest:int4
--> t | f | t | 1
--> t | f | t | 2
-- An oid that names nothing gets NULL, and a name gets an error.
SELECT has_table_privilege(4000000000::oid, 'select'), has_schema_privilege(4000000000::oid, 'usage'), has_database_privilege(4000000000::oid, 'connect');
--> has_table_privilege:bool | has_schema_privilege:bool | has_database_privilege:bool
--> NULL | NULL | NULL
--[postgres18,superuser]> has_table_privilege:bool | has_schema_privilege:bool | has_database_privilege:bool
--[postgres18,superuser]> NULL | t | t
SELECT has_table_privilege('missing', 'select');
--> ERROR 42P01
SELECT has_table_privilege('1259', 'select');
--> ERROR 42P01
SELECT has_database_privilege('missing', 'connect');
--> ERROR 3D000
SELECT has_schema_privilege('PUBLIC', 'usage');
--> ERROR 3F000
SELECT has_column_privilege('t', 'missing', 'select');
--> ERROR 42703
SELECT has_column_privilege('t', 'a', 'select'), has_column_privilege('t', 3::int2, 'update'), has_column_privilege('t', 4::int2, 'select');
--> has_column_privilege:bool | has_column_privilege:bool | has_column_privilege:bool
--> t | t | NULL
SELECT has_sequence_privilege('t', 'usage');
--> ERROR 42809
-- Each kind of object has its own privileges.
SELECT has_table_privilege('t', 'usage');
--> ERROR 22023
SELECT has_column_privilege('t', 'a', 'delete');
--> ERROR 22023
SELECT pg_has_role(current_user, 'select');
--> ERROR 22023
SELECT has_database_privilege(current_database(), 'create'), has_table_privilege('t', 'insert with grant option');
--> has_database_privilege:bool | has_table_privilege:bool
--> t | t
GRANT SELECT ON t TO PUBLIC;
--> GRANT
SELECT has_table_privilege('public', 't', 'delete, select'), has_table_privilege('public', 't', 'select with grant option');
--> has_table_privilege:bool | has_table_privilege:bool
--> t | f
SELECT has_table_privilege('public', 'pg_class', 'select'), has_schema_privilege('public', 'pg_catalog', 'usage');
--> has_table_privilege:bool | has_schema_privilege:bool
--> t | t
SELECT txid_status(0), txid_status(1), txid_status(2);
--> txid_status:text | txid_status:text | txid_status:text
--> NULL | committed | committed
SELECT to_regclass('1259'), pg_char_to_encoding('UTF-8');
--> to_regclass:regclass | pg_char_to_encoding:int4
--> NULL | 6
--[postgres18]> to_regclass:regclass | pg_char_to_encoding:int4
--[postgres18]> pg_class | 6
SELECT to_regtype('int[');
--> ERROR 42601
