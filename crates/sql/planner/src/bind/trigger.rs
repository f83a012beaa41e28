//! What a table's triggers mean for the plans that write it.

use catalog::{Event, Table, Timing, Trigger};
use types::{Error, Result, Type, code};

use super::Binder;
use super::scope::Relation;
use crate::plan::expression::Expr;
use crate::plan::{Layout, Write};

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
            self.note_triggers_of(&write.layout, event, &assigned)?;
            for leaf in write.layout.family.iter().flat_map(|family| &family.leaves) {
                let own = Vec::from_iter(assigned.iter().filter_map(|&place| leaf.own_place(place)));
                self.note_triggers_of(&leaf.layout, event, &own)?;
                // A row that moves is deleted and inserted.
                if leaf
                    .layout
                    .lineage
                    .iter()
                    .flat_map(|it| &it.keys)
                    .any(|key| key.reads(|it| own.contains(&it)))
                {
                    [Event::Delete, Event::Insert]
                        .into_iter()
                        .try_for_each(|it| self.note_triggers_of(&leaf.layout, it, &[]))?;
                }
            }
        }
        Ok(())
    }

    fn note_triggers_of(&mut self, layout: &Layout, event: Event, assigned: &[usize]) -> Result<()> {
        self.require_routines_of(layout, event, assigned)?;
        if layout.family.is_none() {
            self.catalog.require_followable(&layout.table, event)?;
        }
        for trigger in layout.table.triggers.iter().filter(|it| it.fires_on(event, assigned)) {
            self.has_before_triggers |= trigger.timing == Timing::Before;
            self.fires_stable |= self.catalog.routine(trigger.function).is_some_and(|it| !it.is_volatile());
            // A delta never learns the row that it makes, and the trigger must be shown that.
            if (trigger.for_each_row || trigger.has_transition_tables()) && event == Event::Update {
                self.shown_tables.push(layout.table.oid);
            }
        }
        Ok(())
    }
}
