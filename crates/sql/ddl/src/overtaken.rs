//! Statements that find some of their work done at the snapshot, although another session has undone it since.
//!
//! Only a difference is locked and written, so such work would meet no conflict, and be lost.

use std::collections::BTreeSet;

use catalog::{Catalog, Object, Oid};
use context::failure::Outcome;
use executor::catalog_change::difference::{key_of_name, turn_key};
use parser::Syntax;
use transaction::{Isolation, LockMode, Transaction};

use super::Editor;

impl Editor<'_> {
    /// If the statement changes nothing, it still waits for open changes of what it was to change, and keeps later ones out.
    pub(super) async fn await_rivals(&self) -> Outcome<()> {
        let (context, transaction, catalog) = (self.context, self.transaction, &self.catalog);
        if self.has_published
            || context.state.borrow().staged.is_dry_run
            || context.catalog().objects().ne(catalog.objects())
        {
            return Ok(());
        }
        let is_shared = |oid: &Oid| !context.state.borrow().staged.own_objects.contains(oid);
        let names =
            self.subjects.take().into_iter().filter(is_shared).filter_map(|oid| key_of_name(catalog, oid));
        let turns = Vec::from_iter(BTreeSet::from_iter(names).iter().map(turn_key));
        let held = transaction.locks_held();
        transaction.hint(&turns, LockMode::Share, context.lock_wait()).await?;
        if transaction.locks_held() > held {
            transaction.catch_up_with_schema().await?;
        }
        Ok(())
    }

    /// Due once `statement` has made its edits. If something that it names has changed since the snapshot, it is run
    /// again on the present catalog, or else fails.
    pub(super) async fn require_not_overtaken(&self, statement: &Syntax) -> Outcome<()> {
        let (context, transaction) = (self.context, self.transaction);
        let may_skip_work =
            may_be_partly_done(statement) || context.catalog().objects().eq(self.catalog.objects());
        if !may_skip_work
            || transaction.isolation() == Isolation::ReadCommitted
            || context.state.borrow().staged.is_dry_run
        {
            return Ok(());
        }
        let load = async |reader: &Transaction| context.services.catalog(reader, context.database).await;
        let now = transaction.delegate(context.services.database.begin_internal(), load).await?;
        let then = transaction.delegate(transaction.without_own_writes(), load).await?;
        let changed = Vec::from_iter(differing(&then, &now).chain(differing(&now, &then)));
        if changed.is_empty() {
            return Ok(());
        }
        let text = parser::print(statement.clone()).ok().map(|text| text.to_lowercase());
        if text.is_some_and(|text| !changed.iter().any(|object| is_named(object, &text))) {
            return Ok(());
        }
        transaction.catch_up_with_schema().await?;
        Err(transaction::Error::SchemaChanged.into())
    }
}

fn may_be_partly_done(statement: &Syntax) -> bool {
    use Syntax::*;
    match statement {
        GrantStmt(grant) => !grant.is_grant,
        GrantRoleStmt(grant) => !grant.is_grant,
        DropStmt(drop) => drop.missing_ok && drop.objects.len() > 1,
        AlterRoleStmt(_) | AlterDefaultPrivilegesStmt(_) | DropOwnedStmt(_) | ReassignOwnedStmt(_) => true,
        _ => false,
    }
}

fn differing<'a>(one: &'a Catalog, other: &'a Catalog) -> impl Iterator<Item = &'a Object> {
    governor::paced(one.objects()).filter(|&it| other.get(it.oid()) != Some(it))
}

/// `text` is in lower case.
fn is_named(object: &Object, text: &str) -> bool {
    let is_of_word = |it: char| it.is_alphanumeric() || it == '_';
    let has = |name: &str| {
        text.match_indices(&name.to_lowercase().replace('"', "\"\"")).any(|(start, name)| {
            !text[..start].ends_with(is_of_word) && !text[start + name.len()..].starts_with(is_of_word)
        })
    };
    match object {
        Object::Routine(routine) => has(&routine.name),
        Object::Table(table) => has(&table.name) || table.indexes.iter().any(|index| has(&index.name)),
        Object::Role(role) => {
            has(&role.name) || ["current_user", "current_role", "session_user"].into_iter().any(has)
        }
        _ => has(object.identity().2),
    }
}
