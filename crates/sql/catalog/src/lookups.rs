//! A record of all that a catalog has been asked.
//!
//! Invariant: what is worked out from a catalog stays the same for as long as the answers to its [`Lookup`]s do. That holds
//! for a name that was not found too. So the record of binding an expression is all that the expression depends on.

use std::collections::BTreeSet;

use crate::{Catalog, Oid};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lookup {
    /// In a schema, or among the schemas if that is zero. A routine's has no types.
    Name(Oid, String),
    Object(Oid),
    Extension(String),
    /// By its number.
    Collation(u32),
    /// Of a text search configuration, in any schema.
    ConfigurationName(String),
    Configuration(Oid),
    /// The one that a value chooses.
    AnyConfiguration,
}

impl Catalog {
    /// A copy that keeps the record.
    pub fn recording(&self) -> Catalog {
        Catalog { lookups: Some(Default::default()), ..self.clone() }
    }

    /// Those since the last call. What was derived meanwhile is forgotten, since it would save asking again.
    pub fn take_lookups(&self) -> BTreeSet<Lookup> {
        self.derived.take();
        self.lookups.as_ref().expect("it is recording").take()
    }

    #[inline]
    pub(crate) fn note(&self, lookup: impl FnOnce() -> Lookup) {
        if let Some(lookups) = &self.lookups {
            lookups.borrow_mut().insert(lookup());
        }
    }
}
