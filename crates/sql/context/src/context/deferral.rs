//! Which constraints are deferred, and the calls of triggers that have been put off.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use catalog::{Catalog, Deferral, Event, Oid, TEMPORARY_SCHEMA};
use parser::{ast, unpack};
use types::{Error, Result, Value, code};

use super::{Context, Obligation, Side};

/// What an [`Obligation`] says of a trigger. A rollback to a savepoint takes back either kind.
#[derive(Clone)]
pub enum Firings {
    One(Rc<DeferredFiring>),
    /// All earlier ones have been made.
    Done,
}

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

    /// Leaves the rows with these primary `keys` to be checked against an index of `table`.
    pub fn put_off_rows(&self, table: Oid, index: Oid, keys: BTreeSet<Vec<Value>>) {
        self.state.borrow_mut().pending_checks.insert((index, table));
        self.put_off(obligation(index, keys, None));
    }

    pub fn put_off_firing(&self, firing: DeferredFiring) {
        self.state.borrow_mut().pending_checks.insert((firing.trigger, firing.table));
        self.put_off(obligation(firing.trigger, BTreeSet::new(), Some(Firings::One(Rc::new(firing)))));
    }

    /// Those that have been put off and are due now, in order. From here on they count as made.
    pub fn take_firings(&self, is_due: impl Fn(&DeferredFiring) -> bool) -> Vec<Rc<DeferredFiring>> {
        let (mut done, mut due) = (BTreeSet::new(), Vec::new());
        for obligation in
            governor::paced(self.deferred.borrow()[..self.state.borrow().obligations].iter().rev())
        {
            match &obligation.firings {
                Some(Firings::Done) => _ = done.insert(obligation.constraint),
                Some(Firings::One(firing)) if !done.contains(&firing.trigger) && is_due(firing) => {
                    due.push(firing.clone())
                }
                _ => {}
            }
        }
        for (trigger, table) in BTreeMap::from_iter(due.iter().map(|it| (it.trigger, it.table))) {
            self.state.borrow_mut().pending_checks.remove(&(trigger, table));
            self.put_off(obligation(trigger, BTreeSet::new(), Some(Firings::Done)));
        }
        due.reverse();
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

fn obligation(constraint: Oid, keys: BTreeSet<Vec<Value>>, firings: Option<Firings>) -> Obligation {
    Obligation { constraint, side: Side::Child, keys, turns: Vec::new(), packed: None, firings }
}
