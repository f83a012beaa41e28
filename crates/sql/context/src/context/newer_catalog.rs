//! A routine's statements share the catalog of the client's statement, although their snapshot may have moved on.
//!
//! Invariant: a transaction that has locks does not go on from a routine's statement whose outcome a newer catalog
//! could have changed, for that may be the work of a lock's earlier holder. All that a statement's names mean
//! is looked at before it runs, and what it has asked about the catalog afterwards.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, Lookup, Object, Routine};
use protocol::Epoch;
use transaction::Transaction;
use types::Error;

use super::Context;
use crate::failure::Outcome;

#[derive(Default)]
pub struct NewerCatalog {
    /// A statement has asked about the catalog since the last look.
    has_been_asked: Cell<bool>,
    compared: RefCell<Option<Rc<Comparison>>>,
}

/// How two schema versions differ.
struct Comparison {
    versions: [Epoch; 2],
    change: Change,
    /// Those whose answers would bind a statement otherwise.
    outdated: BTreeSet<Lookup>,
}

/// Puts a session's own catalog back, even if its statement is stopped by unwinding.
struct Lent<'a>(&'a Context, Rc<Catalog>);

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        self.0.state.borrow_mut().catalog = self.1.clone();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Change {
    /// Only temporary objects differ, or those of other databases.
    None,
    /// It shows in the answers about the catalog, and in the errors about names.
    Objects,
    /// A type or a sequence is not what it was, and a variable or a value that is at hand may be of it.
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

/// Of a relation, only its name and its row type count. Whoever uses its rows guards the rest of its definition.
fn outdated_lookups(old: &Catalog, new: &Catalog) -> BTreeSet<Lookup> {
    let means_the_same = |one: &Object, other: &Object| {
        let shape = |object| {
            let fields = Object::fields(object).into_iter().flatten();
            Vec::from_iter(fields.map(|it| (it.name.clone(), it.ty, it.modifier, it.domain, it.collation)))
        };
        match (one, other) {
            (Object::Type(old), Object::Type(new)) if old.definition != new.definition => false,
            (Object::Routine(old), Object::Routine(new)) => {
                Routine { comment: new.comment.clone(), ..Routine::clone(old) } == **new
            }
            _ => one.identity() == other.identity() && shape(one) == shape(other),
        }
    };
    let mut outdated = BTreeSet::new();
    for (here, there) in [(old, new), (new, old)] {
        for object in
            lasting(here).filter(|it| there.get(it.oid()).is_none_or(|other| !means_the_same(it, other)))
        {
            let (oid, schema, name) = object.identity();
            let name = if let Object::Routine(routine) = object { &routine.name } else { name };
            outdated.extend([Lookup::Object(oid), Lookup::Name(schema, name.into())]);
        }
    }
    outdated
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
        match self.compare_catalogs(transaction).await?.map_or(Change::None, |it| it.change) {
            Change::None => Ok(()),
            Change::Objects if !is_in_doubt => Ok(()),
            _ => self.take_newer_catalog(transaction).await,
        }
    }

    /// Has the client's statement run again, unless `bind` gets the same answers from the newer catalog. It is not called
    /// again for the schema versions in `passed`.
    pub async fn require_present_meaning(
        &self,
        transaction: &Transaction,
        passed: &Cell<Option<[Epoch; 2]>>,
        bind: impl FnOnce(),
    ) -> Outcome<()> {
        let comparison = self.compare_catalogs(transaction).await?;
        let Some(comparison) = comparison.filter(|it| passed.get() != Some(it.versions)) else {
            return Ok(());
        };
        if !comparison.outdated.is_empty() && !self.lookups_of(bind).is_disjoint(&comparison.outdated) {
            return self.take_newer_catalog(transaction).await;
        }
        passed.set(Some(comparison.versions));
        Ok(())
    }

    fn lookups_of(&self, bind: impl FnOnce()) -> BTreeSet<Lookup> {
        let (recording, has_been_asked) =
            (Rc::new(self.catalog().recording()), self.newer_catalog.has_been_asked.get());
        let _lent = Lent(self, std::mem::replace(&mut self.state.borrow_mut().catalog, recording.clone()));
        bind();
        self.newer_catalog.has_been_asked.set(has_been_asked);
        recording.take_lookups()
    }

    async fn take_newer_catalog(&self, transaction: &Transaction) -> Outcome<()> {
        match self.routines_may_change_schema.get() {
            true => Ok(transaction.catch_up_with_sharers_of_rows().await?),
            false => Err(transaction::Error::SchemaChanged.into()),
        }
    }

    async fn compare_catalogs(&self, transaction: &Transaction) -> Outcome<Option<Rc<Comparison>>> {
        let (Some(versions), Some(old)) =
            (transaction.outrun_schema_versions(), self.rights.committed_catalog())
        else {
            return Ok(None);
        };
        let compared = &self.newer_catalog.compared;
        if compared.borrow().as_ref().is_none_or(|it| it.versions != versions) {
            let load = async |reader: &Transaction| self.services.catalog(reader, self.database).await;
            let new = transaction.delegate(self.services.database.begin_internal(), load).await?;
            let (change, outdated) = (Change::between(&old, &new), outdated_lookups(&old, &new));
            compared.replace(Some(Rc::new(Comparison { versions, change, outdated })));
        }
        Ok(compared.borrow().clone())
    }
}
