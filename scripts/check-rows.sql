-- Compares the stored rows of a database with its catalog, and fails with all that is wrong. It changes nothing.
--
--     psql URL -v ON_ERROR_STOP=1 -f scripts/check-rows.sql
--
-- Run it as a superuser. It checks NOT NULL, checks, foreign keys, exclusions, unique keys and partitions' bounds for all
-- rows. It looks up a sample of each B-tree's keys, and reads the first of its entries in order.
-- Of hash partitions it asks only that no key is in two. Constraints that are NOT VALID are left out.
-- Each check is one query, so others may write meanwhile.
--
-- `OFFSET 0` makes a query read the rows themselves, and keeps it from trusting an index or a constraint.
DO $$
DECLARE
    test record;
    found_rows bigint;
    flaws text[] := '{}';
BEGIN
    FOR test IN
        WITH tables AS (
            SELECT c.oid, c.relkind = 'r' AS has_rows, c.oid::regclass::text AS name,
                   format('(SELECT * FROM %s OFFSET 0) %I', c.oid::regclass, c.relname) AS scan
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
            WHERE c.relkind IN ('r', 'p') AND c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
        ), keys AS (
            SELECT i.indexrelid, n, pg_get_indexdef(i.indexrelid, n, false) AS key
            FROM pg_index i JOIN tables t ON t.oid = i.indrelid, generate_series(1, i.indnkeyatts::int) n
        ), indexes AS (
            SELECT t.name AS table_name, t.scan, i.indexrelid, c.relname AS name, i.indisunique, i.indnullsnotdistinct, m.amname,
                   coalesce(pg_get_expr(i.indpred, i.indrelid), 'true') AS predicate, k.list, k.names, k.whole, k.equal
            FROM pg_index i JOIN tables t ON t.oid = i.indrelid AND t.has_rows
            JOIN pg_class c ON c.oid = i.indexrelid JOIN pg_am m ON m.oid = c.relam
            JOIN (SELECT indexrelid, string_agg(format('(%s) AS key_%s', key, n), ', ' ORDER BY n) AS list,
                         string_agg(format('key_%s', n), ', ' ORDER BY n) AS names,
                         string_agg(format('key_%s IS NOT NULL', n), ' AND ') AS whole,
                         string_agg(format('(%s) = "scanned keys".key_%s', key, n), ' AND ') AS equal
                  FROM keys GROUP BY indexrelid) k ON k.indexrelid = i.indexrelid
            WHERE i.indisvalid
        ), entries AS (
            SELECT *, format('(SELECT %s FROM %s WHERE %s)', list, scan, predicate) AS due FROM indexes
        ), bounds AS (
            SELECT t.name, t.scan, i.inhparent AS parent, pg_get_expr(c.relpartbound, c.oid) AS bound,
                   substring(pg_get_partkeydef(i.inhparent) FROM '\(.*\)') AS key
            FROM tables t JOIN pg_class c ON c.oid = t.oid JOIN pg_inherits i ON i.inhrelid = t.oid
        ), homes AS (
            SELECT *, CASE
                WHEN bound LIKE 'FOR VALUES IN %' THEN
                    format('(%s %s OR %1$s IS NULL AND %3$L)', key, substring(bound FROM 'IN .*'), bound ~ '(\(|, )NULL[,)]')
                WHEN bound LIKE 'FOR VALUES FROM %' THEN
                    -- With NULL for MINVALUE and MAXVALUE, a comparison is NULL just where one of those decides it.
                    (SELECT key || ' IS NOT NULL' || string_agg(format(' AND coalesce(%s%s%s%s, %L)', key, sign, left(edge, -length(tail)),
                                regexp_replace(tail, 'M..VALUE', 'NULL', 'g'), (tail LIKE 'MIN%') = (sign = ' >= ')), '')
                     FROM unnest(ARRAY[' >= ', ' < '], regexp_match(bound, 'FROM (\(.*\)) TO (\(.*\))')) side (sign, edge),
                          substring(edge FROM '(?:M..VALUE(?:, )?)*\)$') tail)
            END AS condition FROM bounds
        ), constraints AS (
            SELECT t.name AS table_name, t.scan, c.* FROM pg_constraint c JOIN tables t ON t.oid = c.conrelid WHERE c.convalidated
        )
        SELECT format('NULL in %s.%I', t.name, a.attname) AS flaw,
               format('SELECT FROM %s WHERE num_nulls(%I) = 1', t.scan, a.attname) AS query
        FROM tables t JOIN pg_attribute a ON a.attrelid = t.oid
        WHERE t.has_rows AND a.attnotnull AND a.attnum > 0 AND NOT a.attisdropped
    UNION ALL
        SELECT format('breach of %s in %s', conname, table_name), format('SELECT FROM %s WHERE NOT (%s)', scan, pg_get_expr(conbin, conrelid))
        FROM constraints WHERE contype = 'c'
    UNION ALL
        SELECT format('row outside the bounds of %s', name),
               format('SELECT FROM %s WHERE (%s) IS NOT TRUE', scan, condition)
        FROM homes WHERE condition IS NOT NULL
    UNION ALL
        SELECT format('row of %s in %s', home.name, rest.name), format('SELECT FROM %s WHERE %s', rest.scan, home.condition)
        FROM homes home JOIN homes rest USING (parent) WHERE rest.bound = 'DEFAULT' AND home.condition IS NOT NULL
    UNION ALL
        SELECT format('key in several partitions of %s', parent::regclass),
               format('SELECT FROM (%s) keys GROUP BY key HAVING count(*) > 1',
                      string_agg(format('SELECT DISTINCT ROW%s AS key FROM %s', key, scan), ' UNION ALL '))
        FROM bounds WHERE bound LIKE 'FOR VALUES WITH %' GROUP BY parent
    UNION ALL
        SELECT format('orphan under %s in %s', c.conname, c.table_name),
               format('SELECT FROM (SELECT * FROM %s) child WHERE num_nulls(%s) <= %s AND NOT EXISTS (SELECT FROM (SELECT * FROM %s) parent WHERE %s)',
                      c.scan, string_agg(format('child.%I', own.attname), ', '), CASE c.confmatchtype WHEN 'f' THEN count(*) - 1 ELSE 0 END,
                      p.scan, string_agg(format('parent.%I = child.%I', theirs.attname, own.attname), ' AND '))
        FROM constraints c JOIN tables p ON p.oid = c.confrelid CROSS JOIN unnest(c.conkey, c.confkey) pair (own, theirs)
        JOIN pg_attribute own ON own.attrelid = c.conrelid AND own.attnum = pair.own
        JOIN pg_attribute theirs ON theirs.attrelid = c.confrelid AND theirs.attnum = pair.theirs
        WHERE c.contype = 'f' AND c.conparentid = 0
        GROUP BY c.conname, c.table_name, c.scan, c.confmatchtype, p.scan
    UNION ALL
        SELECT format('clash under %s in %s', c.conname, c.table_name),
               format('WITH e AS MATERIALIZED (SELECT *, row_number() OVER () AS n FROM %s due) SELECT FROM e one, e other WHERE one.n < other.n AND %s',
                      e.due, string_agg(format('one.key_%s %s other.key_%s', rule.n, rule.symbol[1], rule.n), ' AND '))
        FROM constraints c JOIN entries e ON e.indexrelid = c.conindid
        CROSS JOIN regexp_matches(pg_get_constraintdef(c.oid), ' WITH (OPERATOR\([^)]*\)|[^ (),]+)', 'g') WITH ORDINALITY rule (symbol, n)
        WHERE c.contype = 'x'
        GROUP BY c.conname, c.table_name, e.due
    UNION ALL
        SELECT format('duplicate under %s in %s', name, table_name),
               format('SELECT FROM %s due WHERE %L OR %s GROUP BY %s HAVING count(*) > 1', due, indnullsnotdistinct, whole, names)
        FROM entries WHERE indisunique
    UNION ALL
        SELECT format('key that %s miscounts in %s', name, table_name),
               format('SELECT FROM (SELECT %s, count(*) AS n FROM %s due WHERE %s GROUP BY %s ORDER BY random() LIMIT 1000) "scanned keys"
                       WHERE "scanned keys".n <> (SELECT count(*) FROM %s WHERE (%s) AND %s)', names, due, whole, names, table_name, predicate, equal)
        FROM entries WHERE amname = 'btree'
    UNION ALL
        SELECT format('entry of %s without a row in %s', name, table_name),
               format('(SELECT %s FROM %s WHERE %s ORDER BY %s LIMIT 1000) EXCEPT ALL %s', list, table_name, predicate, names, due)
        FROM entries WHERE amname = 'btree'
    LOOP
        EXECUTE format('SELECT count(*) FROM (%s) found', test.query) INTO found_rows;
        IF found_rows > 0 THEN
            flaws := flaws || format('%s: %s', test.flaw, found_rows);
        END IF;
    END LOOP;
    IF flaws <> '{}' THEN
        RAISE 'the rows do not fit their catalog: %', array_to_string(flaws, '; ');
    END IF;
END $$;
