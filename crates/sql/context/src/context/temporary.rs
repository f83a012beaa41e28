//! A session's temporary schema.
//!
//! It is an ordinary schema in the shared catalog, under a [lease](crate::services::leases). So it goes when its
//! session lets go of the lease, or a little after its gateway has died. Only the session's own copy of the catalog
//! lets names reach it.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use catalog::{Catalog, Oid};
use types::{Error, Result, code};

use super::Context;
use crate::services::leases::Lease;
use crate::stale::Entries;

/// What a session keeps for as long as it has a temporary schema.
#[derive(Clone)]
pub struct TemporarySchema {
    pub(crate) oid: Oid,
    /// Tells it from another session's that has got its oid since it was removed.
    name: String,
    _lease: Rc<Lease>,
    /// The tables that do not simply keep their rows.
    pub on_commit: Vec<(Oid, OnCommit)>,
    pub(crate) entries: Entries,
    /// The shared catalog that was last seen, and the session's copy of it.
    copy: RefCell<Option<(Weak<Catalog>, Rc<Catalog>)>>,
}

/// What becomes of a temporary table when a transaction commits.
#[derive(Clone, Copy, PartialEq)]
pub enum OnCommit {
    DeleteRows,
    Drop,
}

impl TemporarySchema {
    pub fn new(oid: Oid, name: String, lease: Rc<Lease>) -> TemporarySchema {
        let (on_commit, entries, copy) = Default::default();
        TemporarySchema { oid, name, _lease: lease, on_commit, entries, copy }
    }

    /// Returns the session's copy of the catalog if its original `is_cached`, and otherwise drops it.
    pub(super) fn keep_copy_if(&self, is_cached: impl Fn(*const Catalog) -> bool) -> Option<Rc<Catalog>> {
        let mut copy = self.copy.borrow_mut();
        copy.take_if(|(source, _)| !is_cached(source.as_ptr()));
        copy.as_ref().map(|it| it.1.clone())
    }

    fn copy_of(&self, shared: &Rc<Catalog>) -> Option<Rc<Catalog>> {
        let copy = self.copy.borrow();
        copy.as_ref().filter(|(source, _)| source.as_ptr() == Rc::as_ptr(shared)).map(|it| it.1.clone())
    }
}

impl Context {
    /// The catalog as this session sees it. Fails if its temporary schema is not there, since a name that meant a
    /// temporary table might then mean a permanent one.
    #[inline]
    pub fn own_view(&self, shared: Rc<Catalog>) -> Result<Rc<Catalog>> {
        let temporary = self.state.borrow().temporary.clone();
        self.view_with(temporary.as_deref(), shared)
    }

    /// The same for a savepoint, which may have had another `temporary` schema.
    #[inline]
    pub fn view_with(&self, temporary: Option<&TemporarySchema>, shared: Rc<Catalog>) -> Result<Rc<Catalog>> {
        let Some(temporary) = temporary else { return Ok(shared) };
        if !shared.is_temporary(temporary.oid) || shared.schema_name(temporary.oid) != temporary.name {
            let message = "this session's temporary schema is not there at this snapshot";
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("If it was removed while the gateway was out of touch, use DISCARD TEMP."));
        }
        if let Some(copy) = temporary.copy_of(&shared) {
            return Ok(copy);
        }
        let mut copy = with_temporary_schema(&shared, Some(temporary.oid));
        copy.stale_storage = temporary.entries.stale_in(self, &copy);
        let copy = Rc::new(copy);
        temporary.copy.replace(Some((Rc::downgrade(&shared), copy.clone())));
        Ok(copy)
    }

    /// As [`Self::own_view`], if the session has seen that catalog last. It is for a guess, by which no index is judged.
    #[inline]
    pub fn known_view(&self, shared: Rc<Catalog>) -> Option<Rc<Catalog>> {
        match &self.state.borrow().temporary {
            Some(temporary) => temporary.copy_of(&shared),
            None => Some(shared),
        }
    }

    #[inline]
    pub fn has_temporary_schema(&self) -> bool {
        self.state.borrow().temporary.is_some()
    }

    /// Tells the name of the session's next temporary schema from that of any other.
    pub fn temporary_schema_number(&self) -> u64 {
        *self.temporary_schema_number.borrow_mut().get_or_insert_with(|| self.services.host.random())
    }

    /// Whether any temporary table needs something done before a commit.
    #[inline]
    pub fn has_work_on_commit(&self) -> bool {
        self.state.borrow().temporary.as_ref().is_some_and(|temporary| !temporary.on_commit.is_empty())
    }

    /// Its objects are out of reach at once, and are dropped in the background once no rollback can bring them back.
    pub fn discard_temporary_schema(&self) {
        let state = &mut *self.state.borrow_mut();
        if let Some(temporary) = state.temporary.take() {
            // A blank catalog cannot tell which are gone.
            if state.catalog.temporary_schema.is_some() {
                state.discarded_schemas.retain(|name| state.catalog.named(0, name).is_some());
            }
            state.discarded_schemas.push(temporary.name.clone());
            self.temporary_schema_number.take();
            state.catalog = Rc::new(with_temporary_schema(&state.catalog, None));
        }
    }

    /// What the system tables show.
    pub fn without_discarded_schemas(&self, whole: Rc<Catalog>) -> Rc<Catalog> {
        let mut shown = whole.clone();
        for schema in self.state.borrow().discarded_schemas.iter().filter_map(|name| whole.named(0, name)) {
            Rc::make_mut(&mut shown).remove_schema(schema.oid());
        }
        shown
    }
}

fn with_temporary_schema(catalog: &Catalog, schema: Option<Oid>) -> Catalog {
    let mut copy = catalog.clone();
    copy.temporary_schema = schema;
    copy
}
