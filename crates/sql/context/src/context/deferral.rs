//! Which constraints are deferred, and the checks and calls of triggers that have been put off.
//!
//! Invariant: all that is put off is in one list, and is pending until its own constraint is discharged. No transaction
//! commits while any of it is. A rollback to a savepoint takes back both the obligations and their discharges.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, Deferral, Event, Oid, TEMPORARY_SCHEMA};
use parser::{ast, unpack};
use protocol::Seldom;
use types::{Error, Result, Value, code};

use super::{Context, PackedKeys};

/// Which table was changed, which decides how a violation is worded.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Side {
    #[default]
    Child,
    Parent,
}

/// A check that has been put off until commit: of values of a foreign key, of rows by their primary keys, or by a trigger.
#[derive(Clone, Default)]
pub struct Obligation {
    pub constraint: Oid,
    /// The table whose change called for it, if that must not be altered meanwhile.
    pub busy_table: Option<Oid>,
    pub side: Side,
    pub keys: BTreeSet<Vec<Value>>,
    /// For each of a child's `keys`, where it comes among the checks that PostgreSQL would make. Empty if that is of no account.
    pub turns: Vec<Turn>,
    /// Further `keys`, of which a load may have millions.
    pub packed: Option<Rc<PackedKeys>>,
    pub firing: Option<Rc<DeferredFiring>>,
}

/// How many obligations there were before a table's changes, and the place of a row among those.
pub type Turn = (usize, usize);

pub struct DeferredFiring {
    pub table: Oid,
    pub trigger: Oid,
    pub event: Event,
    pub old: Option<Vec<Value>>,
    pub new: Option<Vec<Value>>,
}

impl Context {
    pub fn defers(&self, constraint: Oid, deferral: Deferral) -> bool {
        let ((is_deferrable, at_first), modes) = (deferral.flags(), &self.state.borrow().constraint_modes);
        let said = || modes.iter().rfind(|mode| mode.0.is_none_or(|oid| oid == constraint));
        is_deferrable && said().map_or(at_first, |mode| mode.1)
    }

    /// Leaves a check for the commit, unless what calls for it is undone first.
    pub fn put_off(&self, obligation: Obligation) {
        let (mut deferred, count) = (self.deferred.borrow_mut(), &mut self.state.borrow_mut().obligations);
        deferred.truncate(*count);
        deferred.push(obligation);
        *count = deferred.len();
    }

    /// What `pick` makes of each obligation that has yet to be met, in order.
    pub fn pending<T, C: FromIterator<T>>(&self, pick: impl Fn(&Obligation) -> Option<T>) -> C {
        let (all, state) = (self.deferred.borrow(), self.state.borrow());
        let is_pending = |(place, it): &(usize, &Obligation)| {
            state.discharged.get(&it.constraint).is_none_or(|met| place >= met)
        };
        let obligations = governor::paced(&all[..state.obligations]).enumerate();
        obligations.filter(is_pending).filter_map(|(_, it)| pick(it)).collect()
    }

    pub fn is_pending(&self, constraint: Oid) -> bool {
        let (all, state) = (self.deferred.borrow(), self.state.borrow());
        let met = state.discharged.get(&constraint).copied().unwrap_or(0);
        governor::paced(all[met..state.obligations].iter().rev()).any(|it| it.constraint == constraint)
    }

    /// Notes that all of a constraint's obligations so far have been met.
    pub fn discharge(&self, constraint: Oid) {
        let state = &mut *self.state.borrow_mut();
        state.discharged.insert(constraint, state.obligations);
    }

    /// Whether the transaction has ever put anything off.
    #[inline]
    pub fn has_obligations(&self) -> bool {
        self.state.borrow().obligations > 0
    }

    /// Due just before a commit.
    #[inline]
    pub fn assert_nothing_pending(&self) {
        if self.has_obligations() {
            let left: BTreeSet<Oid> = self.pending(|it| Some(it.constraint));
            assert!(left.is_empty(), "a commit would leave the constraints {left:?} unchecked");
        }
    }

    /// To be called as a transaction ends, however it does.
    #[inline]
    pub fn forget_obligations(&self) {
        self.deferred.borrow_mut().clear();
        let state = &mut *self.state.borrow_mut();
        (state.obligations, state.discharged) = (0, Seldom::default());
    }

    pub fn put_off_firing(&self, firing: DeferredFiring) {
        let (constraint, busy_table) = (firing.trigger, Some(firing.table));
        self.put_off(Obligation {
            constraint,
            busy_table,
            firing: Some(Rc::new(firing)),
            ..Default::default()
        });
    }

    /// Those that have been put off and are due now, in order. From here on they count as made.
    pub fn take_firings(&self, is_due: impl Fn(&DeferredFiring) -> bool) -> Vec<Rc<DeferredFiring>> {
        let due: Vec<_> = self.pending(|it| it.firing.clone().filter(|firing| is_due(firing)));
        due.iter().for_each(|firing| self.discharge(firing.trigger));
        due
    }

    /// `SET CONSTRAINTS`, but for the checks that become due.
    pub fn set_constraint_modes(&self, set: &ast::ConstraintsSetStmt) -> Result<()> {
        let (catalog, mut meant) = (self.catalog(), Vec::new());
        for name in &set.constraints {
            let written = unpack!(name, RangeVar)?;
            let (name, known) = (&written.relname, meant.len());
            let missing =
                || Error::new(code::UNDEFINED_OBJECT, format!("constraint \"{name}\" does not exist"));
            let schema = self.schema_of_constraint(&catalog, written)?.ok_or_else(missing)?;
            for table in catalog.tables().filter(|table| table.schema == schema) {
                let Some((oid, _)) = table.deferrable_constraints().find(|it| it.1 == name) else { continue };
                meant.push(Some(oid));
                for (&own, &theirs) in catalog.family(table.oid)[1..].iter().flat_map(|it| &it.inherited) {
                    meant.extend(meant.contains(&Some(theirs)).then_some(Some(own)));
                }
            }
            if set.deferred && meant.len() == known {
                return Err(Error::new(
                    code::WRONG_OBJECT_TYPE,
                    format!("constraint \"{name}\" is not deferrable"),
                ));
            }
        }
        meant.extend(set.constraints.is_empty().then_some(None));
        self.state.borrow_mut().constraint_modes.extend(meant.into_iter().map(|it| (it, set.deferred)));
        Ok(())
    }

    /// The schema that is named, or else the first of the search path, if it has a constraint of this name.
    fn schema_of_constraint(&self, catalog: &Catalog, written: &ast::RangeVar) -> Result<Option<Oid>> {
        let has_it = |schema: &Oid| {
            let mut tables = governor::paced(catalog.tables()).filter(|table| table.schema == *schema);
            tables.any(|table| table.constraint_names().any(|known| *known == written.relname))
        };
        if !written.schemaname.is_empty() {
            return Ok(Some(catalog.schema_oid(&written.schemaname)?).filter(has_it));
        }
        let path = self.search_path();
        let temporary = catalog.temporary_schema.filter(|_| path.iter().all(|it| it != TEMPORARY_SCHEMA));
        Ok(temporary.into_iter().chain(path.iter().filter_map(|it| catalog.schema_oid(it).ok())).find(has_it))
    }
}
