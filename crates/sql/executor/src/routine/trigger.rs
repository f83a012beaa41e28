//! Fires triggers. Those of one kind fire in the order of their names, in which a table keeps them.
//!
//! BEFORE triggers run as the statement goes. AFTER triggers run at its end, once its rows have been written and
//! its foreign keys enforced: first those for each row, then those for the statement. In PostgreSQL a foreign key is
//! itself a trigger, so those whose names sort before that one's run before the keys are enforced. Where a trigger
//! could tell, the two go row by row, and several writes end one by one: see `foreign::turns`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use catalog::{Event, Generated, Oid, Timing, Trigger};
use context::failure::Outcome;
use context::{Context, DeferredFiring};
use planner::bind::Binder;
use planner::plan::{Layout, Plan, Program, Write};
use transaction::Transaction;
use types::{Result, Value};

use super::nesting::already_changed;
use crate::Execution;
use crate::write::apply::{self, Change, Changes, complete_update};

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
pub(crate) struct Firing<'a> {
    pub operation: &'a Operation,
    pub trigger: &'a Trigger,
    pub old: Option<&'a [Value]>,
    pub new: Option<&'a [Value]>,
}

/// What AFTER triggers have yet to be told of.
#[derive(Default)]
pub(crate) struct Agenda {
    operations: RefCell<Vec<Begun>>,
    rows: RefCell<Vec<ChangedRow>>,
    /// For the triggers that come before foreign keys.
    early_rows: RefCell<Vec<ChangedRow>>,
    /// Present if the statement has several writes, and some table has triggers.
    steps: Option<RefCell<Vec<Step>>>,
    pub(super) transitions: super::transition::Transitions,
}

/// What the writes of a statement have done, in the order in which AFTER triggers are told of it.
pub(crate) enum Step {
    /// A row of this table has been changed.
    Row(Oid),
    End(Ending),
}

/// An operation whose BEFORE triggers for the statement have fired.
struct Begun {
    operation: Rc<Operation>,
    /// The places of its AFTER triggers for the statement that have yet to fire. `None` until their conditions are tested.
    due: Option<Vec<usize>>,
    /// How often a write or the action of a foreign key has ended it.
    repeats: usize,
}

/// The turn of an operation's AFTER triggers for the statement. As in PostgreSQL, it lapses if the operation is repeated first.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Ending {
    pub table: Oid,
    event: Event,
    repeats: usize,
}

impl Begun {
    fn is_of(&self, table: Oid, event: Event) -> bool {
        (self.operation.layout.table.oid, self.operation.event) == (table, event)
    }

    /// `None` if no trigger is due.
    fn ending(&self) -> Option<Ending> {
        let (table, event) = (self.operation.layout.table.oid, self.operation.event);
        self.due.as_ref().is_some_and(|due| !due.is_empty()).then_some(Ending {
            table,
            event,
            repeats: self.repeats,
        })
    }
}

pub struct ChangedRow {
    operation: Rc<Operation>,
    old: Option<Vec<Value>>,
    new: Option<Vec<Value>>,
    /// The places of the triggers whose conditions it met when it was changed.
    triggers: Result<Vec<usize>>,
}

impl ChangedRow {
    fn is_of(&self, table: Oid) -> bool {
        self.operation.layout.table.oid == table
    }
}

impl Agenda {
    #[inline]
    pub fn of(program: &Program) -> Agenda {
        let writes = program.ctes.iter().filter(|cte| cte.writes).count();
        let has_steps = (writes > 1 || writes == 1 && program.tag != "SELECT")
            && program.nesting.tables.iter().any(|layout| !layout.table.triggers.is_empty());
        Agenda { steps: has_steps.then(RefCell::default), ..Agenda::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.operations.borrow().is_empty()
    }

    pub fn has_steps(&self) -> bool {
        self.steps.is_some()
    }

    #[inline]
    pub fn note(&self, step: Step) {
        if let Some(steps) = &self.steps {
            steps.borrow_mut().push(step);
        }
    }

    pub fn take_steps(&self) -> Vec<Step> {
        self.steps.as_ref().map(RefCell::take).unwrap_or_default()
    }

    pub fn has_early_rows(&self) -> bool {
        !self.early_rows.borrow().is_empty()
    }

    /// Whether some AFTER trigger is known to be due.
    pub fn has_due(&self) -> bool {
        self.has_early_rows()
            || !self.rows.borrow().is_empty()
            || self.operations.borrow().iter().any(|begun| begun.ending().is_some())
    }
}

impl Operation {
    /// The columns of domains that neither the statement nor a trigger has set.
    pub(crate) fn kept_in_domains(&self, old: Option<&[Value]>, new: &[Value]) -> Vec<usize> {
        let Some(old) = old else { return Vec::new() };
        let of_domains = self
            .layout
            .table
            .visible()
            .filter(|(_, it)| it.domain.is_some() && it.generated != Generated::Stored);
        of_domains.map(|it| it.0).filter(|&it| !self.assigned.contains(&it) && old[it] == new[it]).collect()
    }

    /// Whether it is an update that takes this row out of its partition. A trigger may keep it out of the next.
    fn moves(&self, old: &Option<Vec<Value>>, new: &Option<Vec<Value>>) -> bool {
        let (Event::Update, Some(family)) = (self.event, &self.layout.family) else { return false };
        let [from, to] = [old, new].map(|row| row.as_ref().map(|row| family.leaf_of(row).layout.table.oid));
        from != to
    }

    pub(crate) fn has_triggers_before_row(&self) -> bool {
        self.triggers(Timing::Before, true).next().is_some()
    }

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
        if layout.table.triggers.is_empty() && layout.family.is_none() && !self.program.nesting.is_interleaved
        {
            return Ok(None);
        }
        if self.context.settings().is_replica {
            let leaves = layout.family.iter().flat_map(|family| &family.leaves).map(|leaf| &leaf.layout);
            let fires = leaves
                .chain([layout])
                .flat_map(|it| &it.table.triggers)
                .any(|it| it.enabled && it.events.contains(&event));
            parser::refuse([(fires, "a write that has triggers while session_replication_role is replica")])?;
        }
        let operation = Rc::new(Operation { layout: layout.clone(), event, assigned: assigned() });
        // A cascade may come back to a table, whose BEFORE triggers for the statement still fire only once.
        if !self.agenda.operations.borrow().iter().any(|known| known.is_of(layout.table.oid, event)) {
            let begun = Begun { operation: operation.clone(), due: None, repeats: 0 };
            self.agenda.operations.borrow_mut().push(begun);
            Box::pin(self.announce(&operation, Timing::Before)).await?;
        }
        Ok(Some(operation))
    }

    /// Passes a change through the BEFORE triggers, and completes its new row. `None` if one of them skips it.
    pub(crate) async fn before_row(
        &self,
        operation: &Operation,
        old: Option<Vec<Value>>,
        mut new: Option<Vec<Value>>,
        is_in_domain: &dyn Fn(usize) -> bool,
        checked: Option<&Write>,
    ) -> Outcome<Option<Change>> {
        let layout = &operation.layout;
        let has_triggers = operation.has_triggers_before_row();
        let watched = old.as_ref().filter(|_| has_triggers);
        let version = watched.map(|old| self.transaction.version_of(layout.row_key(old, &mut Vec::new())));
        let writes_before = self.writes_to(layout.table.oid);
        // A trigger may pass on a NULL or an old value that is in a domain, but cannot make one.
        let mut excused = Vec::new();
        for (column, value) in new.iter().flatten().enumerate() {
            if let domain @ Some(_) = layout.table.columns[column].domain
                && is_in_domain(column)
                && (value.is_null() || self.context.catalog().unvalidated_checks(domain).next().is_some())
            {
                excused.push((column, value.clone()));
            }
        }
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
        // Whatever the order of the rows, a row's own triggers come just before its change.
        if self.writes_to(layout.table.oid) > writes_before
            && version.is_some_and(|version| self.transaction.has_replaced(&version))
        {
            return Err(already_changed().into());
        }
        if let Some(old) = &old {
            self.require_unchanged(layout, old).await?;
        }
        if let Some(new) = &mut new {
            // A trigger may have set any column.
            let is_all_new = old.is_none() || has_triggers;
            let kept = operation.kept_in_domains(old.as_deref(), new);
            let is_assigned =
                |place| is_all_new && !kept.contains(&place) || operation.assigned.contains(&place);
            excused.retain(|(column, value)| new[*column].is_identical(value));
            let is_excused = |column| excused.iter().any(|it| it.0 == column) || kept.contains(&column);
            match checked {
                // It may yet move to another partition, whose constraints are those that count.
                Some(write) if write.layout.family.is_some() => {
                    apply::generate(layout, new, self.context, |place, value| {
                        is_assigned(place) || value.reads(is_assigned)
                    })?
                }
                Some(write) => {
                    Box::pin(self.complete_checked(write, operation.event, new, &is_assigned, &is_excused))
                        .await?
                }
                None => complete_update(layout, new, self.context, is_assigned, is_excused)?,
            }
        }
        Ok(Some(Change::Row { old, new }))
    }

    /// Keeps a change that is going to be made, if an AFTER trigger wants it.
    pub(crate) fn after_row(&self, operation: &Rc<Operation>, change: &Change) {
        match change {
            // As in PostgreSQL, the transition tables have such a move as a deletion and an insertion. Not so an UPDATE's.
            Change::Row { old, new } if self.program.tag == "MERGE" && operation.moves(old, new) => {
                let of = |event| Operation { layout: operation.layout.clone(), event, assigned: Vec::new() };
                self.agenda.transitions.note(&of(Event::Delete), [old, &None]);
                self.agenda.transitions.note(&of(Event::Insert), [&None, new]);
            }
            Change::Row { old, new } => self.agenda.transitions.note(operation, [old, new]),
            Change::Add { .. } => {}
        }
        self.queue_row(operation, change);
    }

    /// The same, for the triggers for each row alone.
    fn queue_row(&self, operation: &Rc<Operation>, change: &Change) {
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
    pub(crate) async fn fire_early_triggers(&self) -> Outcome<()> {
        let rows = self.agenda.early_rows.take();
        if rows.is_empty() { Ok(()) } else { Box::pin(self.fire_for(rows)).await }
    }

    /// Whether triggers have yet to fire for rows of this table.
    pub(crate) fn has_firings(&self, table: Oid) -> bool {
        let is_in = |queue: &RefCell<Vec<ChangedRow>>| queue.borrow().iter().any(|row| row.is_of(table));
        is_in(&self.agenda.early_rows) || is_in(&self.agenda.rows)
    }

    /// Takes the rows of a table off the agenda: for the triggers that come before foreign keys, and for the others.
    pub(crate) fn take_firings(&self, table: Oid) -> [VecDeque<ChangedRow>; 2] {
        [&self.agenda.early_rows, &self.agenda.rows]
            .map(|queue| queue.borrow_mut().extract_if(.., |row| row.is_of(table)).collect())
    }

    pub(crate) fn put_firings_back(&self, [early, late]: [VecDeque<ChangedRow>; 2]) {
        self.agenda.early_rows.borrow_mut().splice(..0, early);
        self.agenda.rows.borrow_mut().splice(..0, late);
    }

    /// Fires the triggers of the first of `rows`, if that is the one of `change`.
    pub(crate) async fn fire_if_next(&self, rows: &mut VecDeque<ChangedRow>, change: &Change) -> Outcome<()> {
        let is_same = |row: &ChangedRow| matches!(change, Change::Row { old, new } if (old, new) == (&row.old, &row.new));
        let is_next = rows.front().is_some_and(is_same);
        self.fire_for(is_next.then(|| rows.pop_front()).flatten()).await
    }

    async fn fire_for(&self, rows: impl IntoIterator<Item = ChangedRow>) -> Outcome<()> {
        for ChangedRow { operation, old, new, triggers } in rows {
            for place in triggers? {
                let firing = operation.firing(place, old.as_deref(), new.as_deref());
                let (table, trigger, event) =
                    (operation.layout.table.oid, firing.trigger.oid, operation.event);
                if firing.trigger.constraint.is_some_and(|deferral| self.context.defers(trigger, deferral)) {
                    self.context.put_off_firing(DeferredFiring {
                        table,
                        trigger,
                        event,
                        old: old.clone(),
                        new: new.clone(),
                    });
                } else {
                    self.call_trigger(firing).await?;
                }
            }
        }
        Ok(())
    }

    /// Writes what a foreign key's action does to a table that has triggers, and leaves in `changes` what was written.
    pub(crate) async fn cascade_through_triggers(
        &self,
        changes: &mut Changes,
        columns: &[usize],
        wait: Option<transaction::Wait>,
    ) -> Outcome<()> {
        let layout = changes.layout.clone();
        for change in std::mem::take(&mut changes.rows) {
            let Change::Row { old, new } = change else { unreachable!("a cascade makes no deltas") };
            let event = if new.is_some() { Event::Update } else { Event::Delete };
            let operation = Rc::new(Operation {
                layout: layout.clone(),
                event,
                assigned: layout.with_generated(columns.to_vec()),
            });
            let is_kept = |column| !columns.contains(&column);
            let Some(change) = self.before_row(&operation, old, new, &is_kept, None).await? else { continue };
            self.queue_row(&operation, &change);
            // One at a time, since the trigger for the next row may look at this one.
            let one = Changes { layout: layout.clone(), rows: vec![change] };
            apply::write(self.context, self.transaction, &one, wait).await?;
            self.note_written(&layout);
            changes.rows.extend(one.rows);
        }
        Ok(())
    }

    /// Adds what a foreign key's action has done to the transition tables of its `operation`, whose table may be partitioned.
    pub(crate) fn note_action(&self, operation: &Operation, changes: &Changes) {
        let in_family = operation.layout.family.as_ref().filter(|_| !changes.rows.is_empty()).map(|family| {
            let leaf = family.leaves.iter().find(|it| it.layout.table.oid == changes.layout.table.oid);
            (family, leaf.expect("only a leaf has rows"))
        });
        let shared = |row: &Vec<Value>| {
            in_family.map_or_else(|| row.clone(), |(family, leaf)| family.shared_row(leaf, row))
        };
        for change in governor::paced(&changes.rows) {
            if let Change::Row { old, new } = change
                && new.is_some() == (operation.event == Event::Update)
            {
                let [old, new] = [old, new].map(|row| row.as_ref().map(shared));
                self.agenda.transitions.note(operation, [&old, &new]);
            }
        }
    }

    /// Inserts a row that `COPY` has read into a table that has triggers or partitions. False if a trigger skips it.
    pub async fn copy_row(&self, operation: &Rc<Operation>, row: Vec<Value>) -> Outcome<bool> {
        let change = match &operation.layout.family {
            Some(family) => self.routed_copy(family, row).await?,
            None => self.before_row(operation, None, Some(row), &|_| false, None).await?,
        };
        Ok(change.map(|change| self.gather(&operation.layout, Some(operation), change)).is_some())
    }

    pub(crate) async fn fire_after_triggers(&self) -> Outcome<()> {
        self.fire_early_triggers().await?;
        self.fire_for(self.agenda.rows.take()).await?;
        for ending in self.endings()? {
            self.fire_ending(ending).await?;
        }
        self.agenda.operations.take();
        Ok(())
    }

    /// Tests the conditions of the AFTER triggers for the statement. That is due before any AFTER trigger fires.
    pub(crate) fn end_operations(&self) -> Result<()> {
        // An upsert begins with its insert, and ends with it too. A MERGE likewise ends in reverse.
        let (mut operations, is_merge) = (self.agenda.operations.borrow_mut(), self.program.tag == "MERGE");
        if !self.agenda.has_steps() {
            operations.sort_by_key(|it| {
                (it.operation.event == Event::Insert, is_merge && it.operation.event == Event::Update)
            });
        }
        for Begun { operation, due, .. } in operations.iter_mut().filter(|it| it.due.is_none()) {
            *due = Some(self.due_for_statement(operation)?);
        }
        Ok(())
    }

    /// Ends one of a statement's several writes, and puts its operations behind all others.
    pub(crate) fn end_write(&self, write: &Write) -> Result<()> {
        let table = write.layout.table.oid;
        for event in Vec::from_iter(write.events()).into_iter().rev() {
            self.agenda.operations.borrow_mut().sort_by_key(|it| it.is_of(table, event));
            if let Some(ending) = self.end_again(table, event, &write.assigned())? {
                self.agenda.note(Step::End(ending));
            }
        }
        Ok(())
    }

    fn due_for_statement(&self, operation: &Operation) -> Result<Vec<usize>> {
        let if_met = |place| {
            self.meets_condition(place, operation.firing(place, None, None)).map(|met| met.then_some(place))
        };
        operation.triggers(Timing::After, false).map(if_met).filter_map(Result::transpose).collect()
    }

    /// Ends all operations so far, and gives their turns in order.
    pub(crate) fn endings(&self) -> Result<Vec<Ending>> {
        self.end_operations()?;
        Ok(self.agenda.operations.borrow().iter().filter_map(Begun::ending).collect())
    }

    /// Ends what a write, or the action of a foreign key, has done to these `columns`. `None` if no trigger is due.
    pub(crate) fn end_again(&self, table: Oid, event: Event, columns: &[usize]) -> Result<Option<Ending>> {
        let mut operations = self.agenda.operations.borrow_mut();
        let Some(begun) = operations.iter_mut().find(|it| it.is_of(table, event)) else { return Ok(None) };
        let layout = begun.operation.layout.clone();
        let operation = Operation { assigned: layout.with_generated(columns.to_vec()), layout, event };
        begun.due = Some(self.due_for_statement(&operation)?);
        begun.repeats += 1;
        Ok(begun.ending())
    }

    pub(crate) async fn fire_ending(&self, ending: Ending) -> Outcome<()> {
        let is_meant = |it: &&mut Begun| it.is_of(ending.table, ending.event) && it.repeats == ending.repeats;
        let take = |it: &mut Begun| Some((it.operation.clone(), it.due.replace(Vec::new())?));
        let due = self.agenda.operations.borrow_mut().iter_mut().find(is_meant).and_then(take);
        let Some((operation, places)) = due else { return Ok(()) };
        for place in places {
            self.call_trigger(operation.firing(place, None, None)).await?;
        }
        self.agenda.transitions.forget(ending.table, ending.event);
        Ok(())
    }

    /// Fires the triggers for the statement, testing each one's condition in its turn.
    async fn announce(&self, operation: &Operation, timing: Timing) -> Outcome<()> {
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

pub async fn fire_truncate_triggers(
    context: &Context,
    transaction: &Transaction,
    tables: &[Oid],
    timing: Timing,
) -> Outcome<()> {
    let (catalog, program) =
        (context.catalog(), Program { writes: true, ..Program::internal(Plan::default(), Vec::new(), 0) });
    let tables = tables.iter().filter(|_| !context.settings().is_replica).map(|&oid| catalog.table(oid));
    for table in tables.filter(|table| table.triggers.iter().any(|it| it.fires_on(Event::Truncate, &[]))) {
        let operation = Operation {
            layout: Binder::new(context, &catalog).layout(table)?,
            event: Event::Truncate,
            assigned: Vec::new(),
        };
        Execution::new(context, transaction, &program, &[]).announce(&operation, timing).await?;
    }
    Ok(())
}
