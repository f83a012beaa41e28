//! Constraints that keep pairs of rows apart by a search of an index, and constraints whose checks can be put off.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{ForeignKey, Index, Table};
use crate::Oid;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deferral {
    #[default]
    NotDeferrable,
    InitiallyImmediate,
    InitiallyDeferred,
}

/// No two rows may satisfy all of its operators. A deferrable unique constraint is one that has only `=`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exclusion {
    /// In step with the index's keys, of which those with `=` come first.
    pub operators: Vec<String>,
    /// The places of the keys, in the order in which they were written.
    pub declared_order: Vec<usize>,
    pub deferral: Deferral,
}

impl Deferral {
    pub fn new(is_deferrable: bool, is_initially_deferred: bool) -> Deferral {
        match (is_deferrable, is_initially_deferred) {
            (false, _) => Deferral::NotDeferrable,
            (true, false) => Deferral::InitiallyImmediate,
            (true, true) => Deferral::InitiallyDeferred,
        }
    }

    /// The inverse of [`Self::new`].
    pub fn flags(self) -> (bool, bool) {
        (self != Deferral::NotDeferrable, self == Deferral::InitiallyDeferred)
    }
}

impl Exclusion {
    pub fn equalities(&self) -> usize {
        self.operators.iter().take_while(|operator| *operator == "=").count()
    }
}

impl ForeignKey {
    pub fn deferral(&self) -> Deferral {
        Deferral::new(self.deferrable, self.initially_deferred)
    }
}

impl Index {
    pub fn deferral(&self) -> Deferral {
        self.exclusion.as_ref().map(|it| it.deferral).unwrap_or_default()
    }

    /// With its keys and operators in the order in which they were written. It is only fit to be shown.
    pub fn as_declared(&self) -> Cow<'_, Index> {
        let Some(exclusion) = &self.exclusion else { return Cow::Borrowed(self) };
        let pair = |&place: &usize| (self.keys[place].clone(), exclusion.operators[place].clone());
        let (keys, operators) = exclusion.declared_order.iter().map(pair).unzip();
        let exclusion = Some(Box::new(Exclusion { operators, ..Exclusion::clone(exclusion) }));
        Cow::Owned(Index { keys, exclusion, ..self.clone() })
    }
}

impl Table {
    pub fn has_exclusions(&self) -> bool {
        self.indexes.iter().any(|index| index.exclusion.is_some())
    }

    /// The constraints that `SET CONSTRAINTS` applies to.
    pub fn deferrable_constraints(&self) -> impl Iterator<Item = (Oid, &String)> {
        let keys = self.foreign_keys.iter().map(|it| (it.oid, &it.name, it.deferral()));
        let indexes = self.indexes.iter().map(|it| (it.oid, &it.name, it.deferral()));
        let triggers = self.triggers.iter().map(|it| (it.oid, &it.name, it.constraint.unwrap_or_default()));
        keys.chain(indexes)
            .chain(triggers)
            .filter(|it| it.2 != Deferral::NotDeferrable)
            .map(|it| (it.0, it.1))
    }
}
