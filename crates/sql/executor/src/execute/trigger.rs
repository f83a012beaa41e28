//! Fires triggers. Those of one kind fire in the order of their names, in which a table keeps them.
//!
//! BEFORE triggers run as the statement goes. AFTER triggers run at its end, once its rows have been written and
//! its foreign keys enforced: first those for each row, then those for the statement. In PostgreSQL a foreign key is
//! itself a trigger, so those whose names sort before that one's run before the keys are enforced.

use std::cell::RefCell;
use std::rc::Rc;

use catalog::{Event, Generated, Timing, Trigger};
use planner::plan::Layout;
use types::{Result, Value};

use super::Execution;
use super::apply::{self, Change, Changes, complete_update};
use crate::failure::Outcome;

/// How the names of PostgreSQL's triggers for foreign keys begin.
const FOREIGN_KEY_TRIGGER: &str = "RI_ConstraintTrigger_";

/// What a statement does to a table, which decides the triggers that fire.
pub struct Operation {
    pub layout: Rc<Layout>,
    pub event: Event,
    /// The places of the columns that an update sets.
    pub assigned: Vec<usize>,
}

/// One call of a trigger's function. A trigger for the whole statement has neither row.
#[derive(Clone, Copy)]
pub(super) struct Firing<'a> {
    pub operation: &'a Operation,
    pub trigger: &'a Trigger,
    pub old: Option<&'a [Value]>,
    pub new: Option<&'a [Value]>,
}

/// What AFTER triggers have yet to be told of.
#[derive(Default)]
pub(super) struct Agenda {
    operations: RefCell<Vec<Rc<Operation>>>,
    rows: RefCell<Vec<ChangedRow>>,
    /// For the triggers that come before foreign keys.
    early_rows: RefCell<Vec<ChangedRow>>,
}

struct ChangedRow {
    operation: Rc<Operation>,
    old: Option<Vec<Value>>,
    new: Option<Vec<Value>>,
    /// The places of the triggers whose conditions it met when it was changed.
    triggers: Result<Vec<usize>>,
}

impl Agenda {
    pub fn is_empty(&self) -> bool {
        self.operations.borrow().is_empty()
    }
}

impl Operation {
    /// The places, among the table's triggers, of those that fire.
    fn triggers(&self, timing: Timing, for_each_row: bool) -> impl Iterator<Item = usize> {
        let triggers = &self.layout.table.triggers;
        (0..triggers.len()).filter(move |&place| {
            let trigger = &triggers[place];
            (trigger.timing, trigger.for_each_row) == (timing, for_each_row)
                && trigger.fires_on(self.event, &self.assigned)
        })
    }
}

impl Execution<'_> {
    /// Fires the BEFORE triggers for the statement. `None`, at no cost, if nothing can watch or disturb the rows.
    pub async fn begin_operation(
        &self,
        layout: &Rc<Layout>,
        event: Event,
        assigned: impl FnOnce() -> Vec<usize>,
    ) -> Outcome<Option<Rc<Operation>>> {
        if layout.table.triggers.is_empty() && !self.program.nesting.is_interleaved {
            return Ok(None);
        }
        let operation = Rc::new(Operation { layout: layout.clone(), event, assigned: assigned() });
        // A cascade may come back to a table, whose triggers for the statement still fire only once.
        let is_same =
            |known: &Rc<Operation>| (known.layout.table.oid, known.event) == (layout.table.oid, event);
        if !self.agenda.operations.borrow().iter().any(is_same) {
            self.agenda.operations.borrow_mut().push(operation.clone());
            Box::pin(self.notify(&operation, Timing::Before)).await?;
        }
        Ok(Some(operation))
    }

    /// Passes a change through the BEFORE triggers, and completes its new row. `None` if one of them skips it.
    pub(super) async fn before_row(
        &self,
        operation: &Operation,
        old: Option<Vec<Value>>,
        mut new: Option<Vec<Value>>,
    ) -> Outcome<Option<Change>> {
        let layout = &operation.layout;
        for place in operation.triggers(Timing::Before, true) {
            if let Some(new) = &mut new {
                let computed = layout.table.visible().filter(|(_, it)| it.generated == Generated::Stored);
                computed.for_each(|(place, _)| new[place] = Value::Null);
            }
            let firing = operation.firing(place, old.as_deref(), new.as_deref());
            if !self.meets_condition(place, firing)? {
                continue;
            }
            let Some(fields) = self.call_trigger(firing).await? else { return Ok(None) };
            if let Some(new) = &mut new {
                layout.table.visible().zip(fields).for_each(|((place, _), value)| new[place] = value);
            }
        }
        if let Some(old) = &old {
            self.require_unchanged(layout, old).await?;
        }
        if let Some(new) = &mut new {
            // A trigger may have set any column.
            let is_all_new = old.is_none() || operation.triggers(Timing::Before, true).next().is_some();
            complete_update(layout, new, self.context, |place| {
                is_all_new || operation.assigned.contains(&place)
            })?;
        }
        Ok(Some(Change::Row { old, new }))
    }

    /// Keeps a change that is going to be made, if an AFTER trigger wants it.
    pub(super) fn after_row(&self, operation: &Rc<Operation>, change: &Change) {
        let layout = &operation.layout;
        let is_early = |place: usize| {
            layout.is_in_foreign_key() && layout.table.triggers[place].name.as_str() < FOREIGN_KEY_TRIGGER
        };
        for (early, queue) in [(true, &self.agenda.early_rows), (false, &self.agenda.rows)] {
            let mut places =
                operation.triggers(Timing::After, true).filter(|&it| is_early(it) == early).peekable();
            if places.peek().is_none() {
                continue;
            }
            let Change::Row { old, new } = change else { unreachable!("a watched update makes no deltas") };
            let if_met = |place| {
                let firing = operation.firing(place, old.as_deref(), new.as_deref());
                self.meets_condition(place, firing).map(|met| met.then_some(place)).transpose()
            };
            let triggers: Result<Vec<_>> = places.filter_map(if_met).collect();
            if !triggers.as_ref().is_ok_and(Vec::is_empty) {
                let (operation, old, new) = (operation.clone(), old.clone(), new.clone());
                queue.borrow_mut().push(ChangedRow { operation, old, new, triggers });
            }
        }
    }

    /// Due before foreign keys are enforced for the rows that have been written so far.
    pub(super) async fn fire_early_triggers(&self) -> Outcome<()> {
        let rows = self.agenda.early_rows.take();
        if rows.is_empty() { Ok(()) } else { Box::pin(self.fire_for(rows)).await }
    }

    async fn fire_for(&self, rows: Vec<ChangedRow>) -> Outcome<()> {
        for ChangedRow { operation, old, new, triggers } in rows {
            for place in triggers? {
                self.call_trigger(operation.firing(place, old.as_deref(), new.as_deref())).await?;
            }
        }
        Ok(())
    }

    /// Writes what a foreign key's action does to a table that has triggers, and leaves in `changes` what was written.
    pub(super) async fn cascade_through_triggers(
        &self,
        changes: &mut Changes,
        columns: &[usize],
        wait: Option<transaction::Wait>,
    ) -> Outcome<()> {
        let layout = changes.layout.clone();
        for change in std::mem::take(&mut changes.rows) {
            let Change::Row { old, new } = change else { unreachable!("a cascade makes no deltas") };
            let event = if new.is_some() { Event::Update } else { Event::Delete };
            let operation = Rc::new(Operation { layout: layout.clone(), event, assigned: columns.to_vec() });
            let Some(change) = self.before_row(&operation, old, new).await? else { continue };
            self.after_row(&operation, &change);
            // One at a time, since the trigger for the next row may look at this one.
            let one = Changes { layout: layout.clone(), rows: vec![change] };
            apply::write(self.context, self.transaction, &one, wait).await?;
            self.note_written(&layout);
            changes.rows.extend(one.rows);
        }
        Ok(())
    }

    /// Inserts a row that `COPY` has read into a table that has triggers. False if one of them skips it.
    pub async fn copy_row(&self, operation: &Rc<Operation>, row: Vec<Value>) -> Outcome<bool> {
        let change = self.before_row(operation, None, Some(row)).await?;
        Ok(change.map(|change| self.gather(&operation.layout, Some(operation), change)).is_some())
    }

    pub(super) async fn fire_after_triggers(&self) -> Outcome<()> {
        self.fire_early_triggers().await?;
        self.fire_for(self.agenda.rows.take()).await?;
        // An upsert begins with its insert, and ends with it too. A MERGE likewise ends in reverse.
        let mut operations = self.agenda.operations.take();
        let is_merge = self.program.tag == "MERGE";
        operations.sort_by_key(|it| (it.event == Event::Insert, is_merge && it.event == Event::Update));
        for operation in operations {
            self.notify(&operation, Timing::After).await?;
        }
        Ok(())
    }

    /// Fires the triggers for the whole statement.
    async fn notify(&self, operation: &Operation, timing: Timing) -> Outcome<()> {
        for place in operation.triggers(timing, false) {
            let firing = operation.firing(place, None, None);
            if self.meets_condition(place, firing)? {
                self.call_trigger(firing).await?;
            }
        }
        Ok(())
    }

    fn meets_condition(&self, place: usize, firing: Firing) -> Result<bool> {
        let layout = &firing.operation.layout;
        let Some(condition) = &layout.trigger_conditions[place] else { return Ok(true) };
        let absent = vec![Value::Null; layout.width()];
        let rows = [firing.old.unwrap_or(&absent), firing.new.unwrap_or(&absent)].concat();
        Ok(matches!(condition.compute(&rows, self.context)?, Value::Bool(true)))
    }
}

impl Operation {
    fn firing<'a>(&'a self, place: usize, old: Option<&'a [Value]>, new: Option<&'a [Value]>) -> Firing<'a> {
        Firing { operation: self, trigger: &self.layout.table.triggers[place], old, new }
    }
}
