//! `pg_opclass` and `pg_opfamily`, and the class of each key of an index.

use std::collections::BTreeSet;

use catalog::{FOUNDER, Index, IndexKey, IndexMethod, KeySource, OperatorClass, Table};
use planner::bind::Binder;

use super::pg_catalog::PG_EXTENSION;
use super::{CatalogView, Rows, row};

const PG_OPCLASS: u32 = 2616;
const PG_OPFAMILY: u32 = 2753;

impl CatalogView<'_> {
    pub(super) fn pg_opclass(&self, rows: &mut Rows) {
        for (class, schema) in self.catalog.operator_classes() {
            row!(rows; oid: class.oid, opcmethod: class.method.oid(), opcname: class.name, opcnamespace: schema,
                opcowner: FOUNDER, opcfamily: class.family.0, opcintype: class.input.oid(), opcdefault: class.is_default,
                opckeytype: class.stored_type);
        }
    }

    pub(super) fn pg_opfamily(&self, rows: &mut Rows) {
        let families =
            self.catalog.operator_classes().map(|(class, schema)| (class.family, class.method.oid(), schema));
        for ((oid, name), method, schema) in BTreeSet::from_iter(families) {
            row!(rows; oid: oid, opfmethod: method, opfname: name, opfnamespace: schema, opfowner: FOUNDER);
        }
    }

    /// Without these rows, pg_dump would take an extension's classes for a user's and try to dump them.
    pub(super) fn pg_depend_of_operator_classes(&self, rows: &mut Rows) {
        for (class, _) in self.catalog.operator_classes() {
            let Some((_, extension)) = class.extension().and_then(|it| self.catalog.extension(it)) else {
                continue;
            };
            for (table, oid) in [(PG_OPCLASS, class.oid), (PG_OPFAMILY, class.family.0)] {
                row!(rows; classid: table, objid: oid, refclassid: PG_EXTENSION, refobjid: extension.oid, deptype: "e");
            }
        }
    }

    /// `None` if the key is an expression that can no longer be bound.
    pub(super) fn operator_class(
        &self,
        table: &Table,
        index: &Index,
        key: &IndexKey,
    ) -> Option<&'static OperatorClass> {
        let ty = match &key.source {
            KeySource::Column(position) => table.columns[*position].ty,
            KeySource::Expression(sql) => {
                let mut binder = Binder::new(self.context, &self.catalog).unrestricted().over_table(table);
                binder.stored_expression("index expression", sql).ok()?.ty
            }
        };
        // A column may since have been given a type that the declared class, or the whole method, does not take.
        let choices = [
            (index.method, key.operator_class.as_deref()),
            (index.method, None),
            (IndexMethod::Btree, None),
            (IndexMethod::Hash, None),
        ];
        choices
            .into_iter()
            .find_map(|(method, declared)| self.catalog.operator_class(method, ty, declared).ok())
    }
}
