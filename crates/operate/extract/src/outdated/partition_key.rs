//! Renews a partition key. A table takes the cluster's rules when its last partition is detached, and to attach one
//! again validates its rows. So one transaction does both, and has all rows in their right places or changes nothing.

use catalog::{Catalog, Holder, Object, Oid, Table};

/// The statements to try, until one succeeds. The first moves no row. The second takes all rows out and puts them back.
pub fn renewals(catalog: &Catalog, table: &Table) -> Vec<String> {
    let family = catalog.family(table.ancestors.last().copied().unwrap_or(table.oid));
    if catalog.publications().next().is_some() || !family.iter().all(|it| is_plain(catalog, it)) {
        return Vec::new();
    }
    let take_out = "EXECUTE format('CREATE TEMPORARY TABLE moved_rows (LIKE %s) ON COMMIT DROP', parent);
        EXECUTE format('WITH gone AS (DELETE FROM %s RETURNING *) INSERT INTO pg_temp.moved_rows TABLE gone', parent);";
    let put_back =
        "EXECUTE format('INSERT INTO %s OVERRIDING SYSTEM VALUE TABLE pg_temp.moved_rows', parent);";
    vec![attached_again(table.oid, "", ""), attached_again(table.oid, take_out, put_back)]
}

/// Whether its rows can move with no other effect, and with none of its owner's code being run by a superuser.
fn is_plain(catalog: &Catalog, table: &Table) -> bool {
    let may_be_code = |oid: &Oid| matches!(catalog.get(*oid), Some(Object::Routine(_) | Object::Type(_)));
    table.triggers.is_empty()
        && table.foreign_keys.is_empty()
        && catalog.references_to(table.oid).next().is_none()
        && table.columns.iter().all(|it| it.domain.is_none() && !it.ty.element_or_self().is_record())
        && table.sql().all(|(holder, sql)| {
            !matches!(holder, Holder::Index(_)) && !sql.foundations().iter().any(may_be_code)
        })
}

/// It needs an empty search path. It works as the table's owner, who may have added a trigger since the catalog was read.
fn attached_again(table: Oid, before: &str, after: &str) -> String {
    format!(
        "SET extra_float_digits = 1; SET DateStyle = ISO;
         CREATE FUNCTION pg_temp.attach_again() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$
         DECLARE parent text := {table}::regclass::text; k record; steps text[] := '{{}}'; step text; BEGIN
           {before}
           FOR k IN SELECT c.oid::regclass::text AS name, pg_get_expr(c.relpartbound, c.oid) AS bound
                      FROM pg_inherits i JOIN pg_class c ON c.oid = i.inhrelid WHERE i.inhparent = {table}
                     ORDER BY pg_get_expr(c.relpartbound, c.oid) = 'DEFAULT' LOOP
             steps := format('ALTER TABLE %s DETACH PARTITION %s', parent, k.name) || steps
                      || format('ALTER TABLE %s ATTACH PARTITION %s %s', parent, k.name, k.bound);
           END LOOP;
           IF cardinality(steps) = 0 THEN RAISE 'it has no partition to detach'; END IF;
           FOREACH step IN ARRAY steps LOOP EXECUTE step; END LOOP;
           {after}
           SET CONSTRAINTS ALL IMMEDIATE;
         END $$;
         DO $$ BEGIN
           EXECUTE (SELECT format('ALTER FUNCTION pg_temp.attach_again() OWNER TO %s', relowner::regrole) FROM pg_class WHERE oid = {table});
         END $$;
         SELECT pg_temp.attach_again();
         DROP FUNCTION pg_temp.attach_again()"
    )
}
