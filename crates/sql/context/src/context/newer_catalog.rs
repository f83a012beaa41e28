//! A routine's statements share the catalog of the client's statement, although their snapshot may have moved on.
//!
//! Invariant: a transaction that has locks does not go on from a routine's statement whose outcome a newer catalog
//! could have changed, for that may be the work of a lock's earlier holder. The definitions of the tables, views and
//! routines that a statement uses are looked at before it runs. This looks at all else, afterwards.

use std::cell::Cell;

use catalog::{Catalog, Object};
use protocol::Epoch;
use transaction::Transaction;
use types::Error;

use super::Context;
use crate::failure::Outcome;

#[derive(Default)]
pub struct NewerCatalog {
    /// A statement has asked about the catalog since the last look.
    has_been_asked: Cell<bool>,
    /// The two schema versions that were last compared, and how they differ.
    compared: Cell<Option<([Epoch; 2], Change)>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Change {
    /// Only temporary objects differ, or those of other databases.
    None,
    /// It shows in the answers about the catalog, and in the errors about names.
    Objects,
    /// A type or a sequence is not what it was, and no statement records its use of those.
    Meanings,
}

impl Change {
    fn between(old: &Catalog, new: &Catalog) -> Change {
        let has_new_meaning = |object: &Object| {
            let (oid, schema, name) = object.identity();
            match (object, new.named(schema, name)) {
                (Object::Type(_), Some(namesake)) => !are_same(object, namesake),
                (Object::Sequence(sequence), Some(namesake)) => {
                    namesake.oid() != oid && (new.get(oid).is_some() || sequence.owned_by.is_none())
                }
                _ => false,
            }
        };
        let is_kept = |object: &Object| new.get(object.oid()).is_some_and(|it| are_same(object, it));
        if lasting(old).any(has_new_meaning) {
            Change::Meanings
        } else if lasting(old).all(is_kept) && lasting(old).count() == lasting(new).count() {
            Change::None
        } else {
            Change::Objects
        }
    }
}

fn lasting(catalog: &Catalog) -> impl Iterator<Item = &Object> {
    catalog.objects().filter(|object| {
        governor::work(1);
        let (oid, schema, _) = object.identity();
        !catalog.is_temporary(schema) && !catalog.is_temporary(oid)
    })
}

fn are_same(one: &Object, other: &Object) -> bool {
    use Object::*;
    match (one, other) {
        (Schema(one), Schema(other)) => one == other,
        (Table(one), Table(other)) => one == other,
        (View(one), View(other)) => one == other,
        (Sequence(one), Sequence(other)) => one == other,
        (Type(one), Type(other)) => one == other,
        (Role(one), Role(other)) => one == other,
        (Database(one), Database(other)) => one == other,
        (Routine(one), Routine(other)) => one == other,
        (Publication(one), Publication(other)) => one == other,
        _ => false,
    }
}

impl Context {
    /// Must go with each answer from the system tables, or from a function that looks an object up.
    pub fn note_question_about_catalog(&self) {
        self.newer_catalog.has_been_asked.set(true);
    }

    /// Due after each of a routine's statements. If it is true, [`Self::require_present_catalog`] must follow.
    #[inline]
    pub fn may_need_newer_catalog(&self, transaction: &Transaction) -> bool {
        let is_behind = transaction.outrun_schema_versions().is_some() && transaction.has_locks();
        self.newer_catalog.has_been_asked.update(|has_been_asked| has_been_asked && is_behind);
        is_behind
    }

    /// Has the client's statement run again, unless the routine's would have ended the same way under the newer catalog.
    pub async fn require_present_catalog(
        &self,
        transaction: &Transaction,
        error: Option<&Error>,
    ) -> Outcome<()> {
        let is_about_names = error.is_some_and(|error| ["42", "3F"].contains(&&error.code.as_str()[..2]));
        let is_in_doubt = self.newer_catalog.has_been_asked.take() || is_about_names;
        let can_run_again = self.routines_may_change_schema.get();
        // A trigger may belong to a COPY, which would fail for a type that it may never use.
        if !is_in_doubt && !can_run_again {
            return Ok(());
        }
        match self.unseen_change(transaction).await? {
            Change::None => Ok(()),
            Change::Objects if !is_in_doubt => Ok(()),
            _ if can_run_again => Ok(transaction.catch_up_with_sharers_of_rows().await?),
            _ => Err(transaction::Error::SchemaChanged.into()),
        }
    }

    async fn unseen_change(&self, transaction: &Transaction) -> Outcome<Change> {
        let (Some(versions), Some(old)) =
            (transaction.outrun_schema_versions(), self.rights.committed_catalog())
        else {
            return Ok(Change::None);
        };
        if let Some((_, change)) = self.newer_catalog.compared.get().filter(|it| it.0 == versions) {
            return Ok(change);
        }
        let load = async |reader: &Transaction| self.services.catalog(reader, self.database).await;
        let new = transaction.delegate(self.services.database.begin_internal(), load).await?;
        let change = Change::between(&old, &new);
        self.newer_catalog.compared.set(Some((versions, change)));
        Ok(change)
    }
}
