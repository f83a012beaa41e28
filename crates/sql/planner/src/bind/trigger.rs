//! What a table's triggers mean for the plans that write it.

use catalog::{Event, Table, Timing, Trigger};
use types::{Error, Result, Type, code};

use super::Binder;
use super::scope::Relation;
use crate::plan::Write;
use crate::plan::expression::Expr;

impl Binder<'_> {
    /// A trigger's WHEN, over the old row followed by the new one.
    pub(super) fn trigger_condition(&self, table: &Table, trigger: &Trigger) -> Result<Option<Expr>> {
        let Some(sql) = &trigger.condition else { return Ok(None) };
        let mut binder = self.for_expression_of(table);
        binder.levels.push(Default::default());
        for name in ["old", "new"] {
            let columns = binder.column_slots(table, name);
            binder.add_relation(Relation { name: name.into(), columns, ..Relation::default() })?;
        }
        let condition = binder.stored_expression("trigger's condition", sql)?;
        let width = table.columns.len();
        let is_absent = |slot: usize| {
            let lacking = if slot < width { Event::Insert } else { Event::Delete };
            let is_computed_later = slot >= width
                && trigger.timing == Timing::Before
                && table.columns[slot - width].generated == catalog::Generated::Stored;
            !trigger.for_each_row || trigger.events.contains(&lacking) || is_computed_later
        };
        if condition.reads(is_absent) {
            let message = "a trigger's WHEN condition cannot reference values that the trigger does not have";
            return Err(Error::new(code::INVALID_OBJECT_DEFINITION, message));
        }
        binder.coerce_argument(condition, Type::BOOL, "WHEN").map(Some)
    }

    pub(super) fn note_triggers(&mut self, write: &Write) -> Result<()> {
        let assigned = write.assigned();
        for event in write.events() {
            self.require_routines_of(&write.layout, event, &assigned)?;
            for trigger in write.layout.table.triggers.iter().filter(|it| it.fires_on(event, &assigned)) {
                self.has_before_triggers |= trigger.timing == Timing::Before;
                self.fires_stable |=
                    self.catalog.routine(trigger.function).is_some_and(|it| !it.is_volatile());
                // A delta never learns the row that it makes, and the trigger must be shown that.
                self.shows_updated_rows |= trigger.for_each_row && event == Event::Update;
            }
        }
        Ok(())
    }
}
