//! `pg_opclass` and `pg_opfamily`, and the class of each key of an index.

use std::collections::BTreeSet;

use catalog::{FOUNDER, Index, IndexKey, IndexMethod, OperatorClass, Table};

use super::{CatalogView, Rows, row};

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

    /// `None` if the key is an expression that can no longer be bound.
    pub(super) fn operator_class(
        &self,
        table: &Table,
        index: &Index,
        key: &IndexKey,
    ) -> Option<&'static OperatorClass> {
        let ty = self.key_type(table, &key.source)?;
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
