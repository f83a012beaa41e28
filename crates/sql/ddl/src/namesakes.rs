//! Under READ COMMITTED, a name that one statement has read by may stand for another table in the next.
//!
//! A migration that has copied the first table must not then drop or empty the second, whose rows it has never seen.

use catalog::{Catalog, Object, Oid};
use context::failure::Outcome;
use transaction::Transaction;

use super::Editor;

fn full_name(catalog: &Catalog, oid: Oid) -> Option<[String; 2]> {
    let relation = catalog.get(oid).filter(|it| matches!(it, Object::Table(_) | Object::View(_)))?;
    let (_, schema, name) = relation.identity();
    (!catalog.is_temporary(schema)).then(|| [catalog.schema_name(schema).into(), name.into()])
}

/// Due whenever the transaction follows other sessions' changes, from the catalog `before` to the one `after`.
pub fn note_lost_names(transaction: &Transaction, before: &Catalog, after: &Catalog) {
    for table in transaction.tables_left_behind() {
        if let Some(name) = full_name(before, table.0)
            && full_name(after, table.0).as_ref() != Some(&name)
        {
            transaction.note_lost_name(name);
        }
    }
}

impl Editor<'_> {
    /// Fails if the transaction has read something else by the name of this table or view.
    pub(super) fn require_no_namesake_read(&self, before: &Catalog, oid: Oid) -> Outcome<()> {
        let is_own = self.context.state.borrow().staged.own_objects.contains(&oid);
        let name = full_name(before, oid).filter(|_| !is_own);
        Ok(name.map_or(Ok(()), |name| self.transaction.require_name_not_lost(&name))?)
    }
}
