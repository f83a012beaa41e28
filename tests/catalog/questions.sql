-- The functions that ask about objects. The first column names each row, and only rows that both sides have are compared.
SELECT pg_describe_object(classid, objid, objsubid) AS identify, i.*
FROM (SELECT classid, objid, objsubid FROM pg_depend UNION SELECT refclassid, refobjid, refobjsubid FROM pg_depend) d,
     pg_identify_object(classid, objid, objsubid) i;

SELECT i.identity || ' ' || i.type AS describe, pg_describe_object(classid, objid, objsubid)
FROM (SELECT classid, objid, objsubid FROM pg_depend UNION SELECT refclassid, refobjid, refobjsubid FROM pg_depend) d,
     pg_identify_object(classid, objid, objsubid) i;

SELECT concat_ws(' ', c.relname, n, property) AS properties, pg_indexam_has_property(relam, property),
       pg_index_has_property(c.oid, property), pg_index_column_has_property(c.oid, n, property)
FROM pg_class c, generate_series(0, 3) n, unnest(string_to_array(
    'can_order can_unique can_multi_col can_exclude can_include clusterable index_scan bitmap_scan backward_scan asc desc nulls_first '
    'nulls_last orderable distance_orderable returnable search_array search_nulls other', ' ')) property
-- Our btree_gist has no operator for distance.
WHERE relkind = 'i' AND c.oid >= 16384 AND (relname !~ '_excl$|^apart$' OR property <> 'distance_orderable');

SELECT relname || ' ' || n AS updatable, pg_relation_is_updatable(oid, false), pg_column_is_updatable(oid, n::int2, false)
FROM pg_class, generate_series(0, 3) n WHERE oid >= 16384;

SELECT rolname || ' ' || relname AS on_relations, has_table_privilege(r.oid, c.oid, 'SELECT'), has_any_column_privilege(r.oid, c.oid, 'UPDATE'),
       has_column_privilege(r.oid, c.oid, 1::int2, 'REFERENCES'), has_table_privilege(r.oid, c.oid, 'INSERT WITH GRANT OPTION') AS to_grant
FROM pg_roles r, pg_class c WHERE c.oid >= 16384 AND relkind IN ('r', 'v', 'p', 'm');

SELECT rolname || ' ' || typname AS on_others, has_type_privilege(r.oid, t.oid, 'USAGE'), has_language_privilege(r.oid, 'plpgsql', 'USAGE'),
       has_tablespace_privilege(r.oid, 'pg_default', 'CREATE'), has_database_privilege(r.oid, 'compared', 'CREATE'),
       has_function_privilege(r.oid, 'nothing()', 'EXECUTE'), has_function_privilege(r.oid, 'now()', 'EXECUTE') AS built_in,
       has_type_privilege(r.oid, t.oid, 'USAGE WITH GRANT OPTION') AS to_grant
FROM pg_roles r, pg_type t WHERE typname IN ('int4', 'mood', 'tray', 'line', 'pair');

SELECT oid::regprocedure AS routines, pg_function_is_visible(oid), pg_get_function_identity_arguments(oid), pg_get_function_result(oid),
       oidvectortypes(proargtypes), nameconcatoid(proname, 7), pg_get_function_arg_default(oid, 2),
       pronamespace <> 11 OR to_regprocedure(oid::regprocedure::text) = oid AS reads_back
FROM pg_proc WHERE proname NOT IN ('percentile_cont', 'percentile_disc', 'mode');

SELECT oid::regoperator AS operators, pg_operator_is_visible(oid), to_regoperator(oid::regoperator::text) = oid AS reads_back FROM pg_operator;

SELECT attname AS measures, information_schema._pg_char_max_length(id, modifier), information_schema._pg_char_octet_length(id, modifier),
       information_schema._pg_numeric_precision(id, modifier), information_schema._pg_numeric_precision_radix(id, modifier),
       information_schema._pg_datetime_precision(id, modifier)
FROM (SELECT attname, information_schema._pg_truetypid(a, t) AS id, information_schema._pg_truetypmod(a, t) AS modifier
      FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid WHERE attrelid = 'every_type'::regclass) s;

SELECT conname AS definitions, pg_get_constraintdef(oid) AS plain, pg_get_constraintdef(oid, true) AS pretty
FROM pg_constraint WHERE conname LIKE 'listed%' OR contype <> 'c' AND oid >= 16384;

SELECT indexrelid::regclass AS vectors, indkey::int2[], indoption::int[] FROM pg_index WHERE indexrelid >= 16384;

SELECT 'tickets' AS sequences, CASE WHEN has_sequence_privilege('tickets', 'USAGE') THEN pg_sequence_last_value('tickets') END;
