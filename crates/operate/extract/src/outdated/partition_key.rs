//! Renews a partition key. A table takes the cluster's rules when its last partition is detached, and to attach one
//! again validates its rows. So one transaction does both, and has all rows in their right places or changes nothing.

use catalog::{Catalog, Holder, Object, Oid, Table};

/// The statements to try. No row is moved, since a write could leave a trigger of the owner's to fire at a superuser's commit.
pub fn renewals(catalog: &Catalog, table: &Table) -> Vec<String> {
    let family = catalog.family(table.ancestors.last().copied().unwrap_or(table.oid));
    if catalog.publications().next().is_some() || !family.iter().all(|it| is_plain(catalog, it)) {
        return Vec::new();
    }
    vec![attached_again(table.oid)]
}

/// Whether it can be attached again with no other effect, and with none of its owner's code being run by a superuser.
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
fn attached_again(table: Oid) -> String {
    format!(
        "SET extra_float_digits = 1; SET DateStyle = ISO;
         CREATE FUNCTION pg_temp.attach_again() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$
         DECLARE parent text := {table}::regclass::text; k record; steps text[] := '{{}}'; step text; BEGIN
           FOR k IN SELECT c.oid::regclass::text AS name, pg_get_expr(c.relpartbound, c.oid) AS bound
                      FROM pg_inherits i JOIN pg_class c ON c.oid = i.inhrelid WHERE i.inhparent = {table}
                     ORDER BY pg_get_expr(c.relpartbound, c.oid) = 'DEFAULT' LOOP
             steps := format('ALTER TABLE %s DETACH PARTITION %s', parent, k.name) || steps
                      || format('ALTER TABLE %s ATTACH PARTITION %s %s', parent, k.name, k.bound);
           END LOOP;
           IF cardinality(steps) = 0 THEN RAISE 'it has no partition to detach'; END IF;
           FOREACH step IN ARRAY steps LOOP EXECUTE step; END LOOP;
           SET CONSTRAINTS ALL IMMEDIATE;
         END $$;
         DO $$ BEGIN
           EXECUTE (SELECT format('ALTER FUNCTION pg_temp.attach_again() OWNER TO %s', relowner::regrole) FROM pg_class WHERE oid = {table});
         END $$;
         SELECT pg_temp.attach_again();
         DROP FUNCTION pg_temp.attach_again()"
    )
}
