=== operator_classes
-- The default class of every type under every method. A pair that has none gets no index.
CREATE TYPE mood AS ENUM ('low');
--> CREATE TYPE
CREATE DOMAIN code AS varchar(5);
--> CREATE DOMAIN
CREATE EXTENSION btree_gin;
--> CREATE EXTENSION
CREATE TABLE t ();
--> CREATE TABLE
CREATE VIEW classes AS SELECT indexrelid::regclass::text AS index, n, opcname::text, opcdefault, amname::text, opcintype, opfname::text
  FROM pg_index, generate_series(0, 3) n, pg_opclass c, pg_am a, pg_opfamily f
  WHERE indrelid = 't'::regclass AND c.oid = indclass[n] AND a.oid = opcmethod AND f.oid = opcfamily;
--> CREATE VIEW
DO $$ DECLARE type text; method text; BEGIN
  FOREACH type IN ARRAY string_to_array('bool bytea "char" name int2 int4 int8 text oid float4 float8 inet char(2) varchar date time '
      'timestamp timestamptz interval bit varbit numeric uuid pg_lsn jsonb json int4range tstzrange datemultirange xid8 int[] mood mood[] code', ' ') LOOP
    EXECUTE format('ALTER TABLE t ADD %I %s', type, type);
    FOREACH method IN ARRAY ARRAY['btree', 'hash', 'brin', 'gin'] LOOP
      BEGIN
        EXECUTE format('CREATE INDEX %I ON t USING %s (%I)', translate(type, '"([])', 'q_s') || '__' || method, method, type);
      EXCEPTION WHEN undefined_object THEN END;
    END LOOP;
  END LOOP;
END $$;
--> DO
SELECT split_part(index, '__', 1) AS type, string_agg(concat_ws(' ', amname, opcname, opcdefault, opcintype, opfname), ', ' ORDER BY amname) FROM classes GROUP BY 1 ORDER BY 1;
--> type:text | string_agg:text
--> bit | brin bit_minmax_ops t 1560 bit_minmax_ops, btree bit_ops t 1560 bit_ops, gin bit_ops t 1560 bit_ops
--> bool | btree bool_ops t 16 bool_ops, gin bool_ops t 16 bool_ops, hash bool_ops t 16 bool_ops
--> bytea | brin bytea_minmax_ops t 17 bytea_minmax_ops, btree bytea_ops t 17 bytea_ops, gin bytea_ops t 17 bytea_ops, hash bytea_ops t 17 bytea_ops
--> char_2 | brin bpchar_minmax_ops t 1042 bpchar_minmax_ops, btree bpchar_ops t 1042 bpchar_ops, gin bpchar_ops t 1042 bpchar_ops, hash bpchar_ops t 1042 bpchar_ops
--> code | brin text_minmax_ops t 25 text_minmax_ops, btree text_ops t 25 text_ops, gin varchar_ops t 1043 varchar_ops, hash text_ops t 25 text_ops
--> date | brin date_minmax_ops t 1082 datetime_minmax_ops, btree date_ops t 1082 datetime_ops, gin date_ops t 1082 date_ops, hash date_ops t 1082 date_ops
--> datemultirange | btree multirange_ops t 4537 multirange_ops, hash multirange_ops t 4537 multirange_ops
--> float4 | brin float4_minmax_ops t 700 float_minmax_ops, btree float4_ops t 700 float_ops, gin float4_ops t 700 float4_ops, hash float4_ops t 700 float_ops
--> float8 | brin float8_minmax_ops t 701 float_minmax_ops, btree float8_ops t 701 float_ops, gin float8_ops t 701 float8_ops, hash float8_ops t 701 float_ops
--> inet | brin inet_inclusion_ops t 869 network_inclusion_ops, btree inet_ops t 869 network_ops, gin inet_ops t 869 inet_ops, hash inet_ops t 869 network_ops
--> int2 | brin int2_minmax_ops t 21 integer_minmax_ops, btree int2_ops t 21 integer_ops, gin int2_ops t 21 int2_ops, hash int2_ops t 21 integer_ops
--> int4 | brin int4_minmax_ops t 23 integer_minmax_ops, btree int4_ops t 23 integer_ops, gin int4_ops t 23 int4_ops, hash int4_ops t 23 integer_ops
--> int4range | brin range_inclusion_ops t 3831 range_inclusion_ops, btree range_ops t 3831 range_ops, hash range_ops t 3831 range_ops
--> int8 | brin int8_minmax_ops t 20 integer_minmax_ops, btree int8_ops t 20 integer_ops, gin int8_ops t 20 int8_ops, hash int8_ops t 20 integer_ops
--> interval | brin interval_minmax_ops t 1186 interval_minmax_ops, btree interval_ops t 1186 interval_ops, gin interval_ops t 1186 interval_ops, hash interval_ops t 1186 interval_ops
--> ints | btree array_ops t 2277 array_ops, gin array_ops t 2277 array_ops, hash array_ops t 2277 array_ops
--> jsonb | btree jsonb_ops t 3802 jsonb_ops, gin jsonb_ops t 3802 jsonb_ops, hash jsonb_ops t 3802 jsonb_ops
--> mood | btree enum_ops t 3500 enum_ops, gin enum_ops t 3500 enum_ops, hash enum_ops t 3500 enum_ops
--> moods | btree array_ops t 2277 array_ops, gin array_ops t 2277 array_ops, hash array_ops t 2277 array_ops
--> name | brin name_minmax_ops t 19 name_minmax_ops, btree name_ops t 19 text_ops, gin name_ops t 19 name_ops, hash name_ops t 19 text_ops
--> numeric | brin numeric_minmax_ops t 1700 numeric_minmax_ops, btree numeric_ops t 1700 numeric_ops, gin numeric_ops t 1700 numeric_ops, hash numeric_ops t 1700 numeric_ops
--> oid | brin oid_minmax_ops t 26 oid_minmax_ops, btree oid_ops t 26 oid_ops, gin oid_ops t 26 oid_ops, hash oid_ops t 26 oid_ops
--> pg_lsn | brin pg_lsn_minmax_ops t 3220 pg_lsn_minmax_ops, btree pg_lsn_ops t 3220 pg_lsn_ops, hash pg_lsn_ops t 3220 pg_lsn_ops
--> qcharq | brin char_minmax_ops t 18 char_minmax_ops, btree char_ops t 18 char_ops, gin char_ops t 18 char_ops, hash char_ops t 18 char_ops
--> text | brin text_minmax_ops t 25 text_minmax_ops, btree text_ops t 25 text_ops, gin text_ops t 25 text_ops, hash text_ops t 25 text_ops
--> time | brin time_minmax_ops t 1083 time_minmax_ops, btree time_ops t 1083 time_ops, gin time_ops t 1083 time_ops, hash time_ops t 1083 time_ops
--> timestamp | brin timestamp_minmax_ops t 1114 datetime_minmax_ops, btree timestamp_ops t 1114 datetime_ops, gin timestamp_ops t 1114 timestamp_ops, hash timestamp_ops t 1114 timestamp_ops
--> timestamptz | brin timestamptz_minmax_ops t 1184 datetime_minmax_ops, btree timestamptz_ops t 1184 datetime_ops, gin timestamptz_ops t 1184 timestamptz_ops, hash timestamptz_ops t 1184 timestamptz_ops
--> tstzrange | brin range_inclusion_ops t 3831 range_inclusion_ops, btree range_ops t 3831 range_ops, hash range_ops t 3831 range_ops
--> uuid | brin uuid_minmax_ops t 2950 uuid_minmax_ops, btree uuid_ops t 2950 uuid_ops, gin uuid_ops t 2950 uuid_ops, hash uuid_ops t 2950 uuid_ops
--> varbit | brin varbit_minmax_ops t 1562 varbit_minmax_ops, btree varbit_ops t 1562 varbit_ops, gin varbit_ops t 1562 varbit_ops
--> varchar | brin text_minmax_ops t 25 text_minmax_ops, btree text_ops t 25 text_ops, gin varchar_ops t 1043 varchar_ops, hash text_ops t 25 text_ops
--> xid8 | btree xid8_ops t 5069 xid8_ops, hash xid8_ops t 5069 xid8_ops
-- Declared classes, expressions and constraints.
CREATE INDEX own_patterns ON t (text text_pattern_ops, "varchar" varchar_pattern_ops, "char(2)" bpchar_pattern_ops DESC);
--> CREATE INDEX
CREATE INDEX own_defaults ON t (int4 int4_ops, "varchar" text_ops, int4range range_ops, mood pg_catalog.enum_ops) INCLUDE (date);
--> CREATE INDEX
CREATE INDEX own_others ON t ("varchar" varchar_ops, inet cidr_ops);
--> CREATE INDEX
CREATE INDEX own_hash ON t USING hash (text text_pattern_ops);
--> CREATE INDEX
CREATE INDEX own_brin ON t USING brin (int4 int4_bloom_ops, date date_minmax_multi_ops, int8 int8_minmax_ops);
--> CREATE INDEX
CREATE INDEX own_gin ON t USING gin (jsonb jsonb_path_ops, (jsonb -> 'a'), (jsonb -> 'b') jsonb_ops, "int[]" array_ops);
--> CREATE INDEX
CREATE INDEX own_expressions ON t (lower("varchar"), (int4 + int8), upper(text) text_pattern_ops, (date IS NULL) bool_ops);
--> CREATE INDEX
ALTER TABLE t ADD CONSTRAINT own_key PRIMARY KEY (uuid, code);
--> ALTER TABLE
SELECT * FROM classes WHERE index LIKE 'own%' ORDER BY 1, 2;
--> index:text | n:int4 | opcname:text | opcdefault:bool | amname:text | opcintype:oid | opfname:text
--> own_brin | 0 | int4_bloom_ops | f | brin | 23 | integer_bloom_ops
--> own_brin | 1 | date_minmax_multi_ops | f | brin | 1082 | datetime_minmax_multi_ops
--> own_brin | 2 | int8_minmax_ops | t | brin | 20 | integer_minmax_ops
--> own_defaults | 0 | int4_ops | t | btree | 23 | integer_ops
--> own_defaults | 1 | text_ops | t | btree | 25 | text_ops
--> own_defaults | 2 | range_ops | t | btree | 3831 | range_ops
--> own_defaults | 3 | enum_ops | t | btree | 3500 | enum_ops
--> own_expressions | 0 | text_ops | t | btree | 25 | text_ops
--> own_expressions | 1 | int8_ops | t | btree | 20 | integer_ops
--> own_expressions | 2 | text_pattern_ops | f | btree | 25 | text_pattern_ops
--> own_expressions | 3 | bool_ops | t | btree | 16 | bool_ops
--> own_gin | 0 | jsonb_path_ops | f | gin | 3802 | jsonb_path_ops
--> own_gin | 1 | jsonb_ops | t | gin | 3802 | jsonb_ops
--> own_gin | 2 | jsonb_ops | t | gin | 3802 | jsonb_ops
--> own_gin | 3 | array_ops | t | gin | 2277 | array_ops
--> own_hash | 0 | text_pattern_ops | f | hash | 25 | text_pattern_ops
--> own_key | 0 | uuid_ops | t | btree | 2950 | uuid_ops
--> own_key | 1 | text_ops | t | btree | 25 | text_ops
--> own_others | 0 | varchar_ops | f | btree | 25 | text_ops
--> own_others | 1 | cidr_ops | f | btree | 869 | network_ops
--> own_patterns | 0 | text_pattern_ops | f | btree | 25 | text_pattern_ops
--> own_patterns | 1 | varchar_pattern_ops | f | btree | 25 | text_pattern_ops
--> own_patterns | 2 | bpchar_pattern_ops | f | btree | 1042 | bpchar_pattern_ops
SELECT indexname, regexp_matches(indexdef, '\w+_ops', 'g') FROM pg_indexes WHERE indexname ~ '^own_(gin|expressions)';
--> indexname:name | regexp_matches:text[]
--> own_expressions | {text_pattern_ops}
--> own_gin | {jsonb_path_ops}
SELECT indexdef FROM pg_indexes WHERE indexname LIKE 'own%' AND indexname !~ 'gin|expressions' ORDER BY indexname;
--> indexdef:text
--> CREATE INDEX own_brin ON public.t USING brin (int4 int4_bloom_ops, date date_minmax_multi_ops, int8)
--> CREATE INDEX own_defaults ON public.t USING btree (int4, "varchar", int4range, mood) INCLUDE (date)
--> CREATE INDEX own_hash ON public.t USING hash (text text_pattern_ops)
--> CREATE UNIQUE INDEX own_key ON public.t USING btree (uuid, code)
--> CREATE INDEX own_others ON public.t USING btree ("varchar" varchar_ops, inet cidr_ops)
--> CREATE INDEX own_patterns ON public.t USING btree (text text_pattern_ops, "varchar" varchar_pattern_ops, "char(2)" bpchar_pattern_ops DESC)
CREATE INDEX ON t (int8 int4_ops);
--> ERROR 42804
CREATE INDEX ON t ((int4 + 1) text_pattern_ops);
--> ERROR 42804
CREATE INDEX ON t (text no_pattern_ops);
--> ERROR 42704
CREATE INDEX ON t (int4 default_ops);
--> ERROR 42704
CREATE INDEX ON t (jsonb jsonb_path_ops);
--> ERROR 42704
CREATE INDEX ON t USING gin ("int[]" jsonb_ops);
--> ERROR 42804
-- The default follows the column's type.
ALTER TABLE t ALTER int2 TYPE int8;
--> ALTER TABLE
SELECT index, opcname FROM classes WHERE index LIKE 'int2%';
--> index:text | opcname:text
--> int2__brin | int8_minmax_ops
--> int2__btree | int8_ops
--> int2__gin | int8_ops
--> int2__hash | int8_ops
