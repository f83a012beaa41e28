//! The views about routines and triggers.

use std::rc::Rc;

use catalog::{Event, Mode, Privileges, Routine, Table, Trigger};
use planner::bind::shown_body;
use types::{Volatility, nameconcatoid};

use super::yes;
use crate::routines::{kind_letter, language_name, level, parameter_type, result_type};
use crate::{CatalogView, Rows, row};

pub fn specific_name(routine: &Routine) -> String {
    nameconcatoid(&routine.name, routine.oid)
}

impl CatalogView<'_> {
    pub(super) fn shown_routines(&self) -> impl Iterator<Item = Rc<Routine>> {
        self.all_routines().filter(|it| self.may_call(it))
    }

    /// Adds a row with its specific name, and with its plain one if the view has that.
    pub(super) fn start_routine(&self, rows: &mut Rows, routine: &Routine) {
        self.start(rows, "specific", routine.schema, &specific_name(routine));
        if rows.has("routine_name") {
            self.name(rows, "routine", routine.schema, &routine.name);
        }
    }

    pub(super) fn describe_routine(&self, routine: &Routine, rows: &mut Rows) {
        let language = language_name(routine);
        self.start_routine(rows, routine);
        row!(rows + routine_type: matches!(kind_letter(routine), "f" | "p").then(|| routine.kind().to_uppercase()),
            routine_body: if language == "sql" { "SQL" } else { "EXTERNAL" }, external_language: language.to_uppercase(),
            routine_definition: self.owns(routine.oid).then_some(&*shown_body(routine)),
            is_deterministic: yes(routine.volatility == Volatility::Immutable),
            is_null_call: (!routine.is_procedure).then_some(yes(routine.strict)),
            security_type: if routine.security_definer { "DEFINER" } else { "INVOKER" });
        if !routine.is_procedure {
            self.describe_data_type(rows, "type_udt", result_type(routine));
            row!(rows + dtd_identifier: "0");
        }
    }

    pub(super) fn describe_parameters(&self, routine: &Routine, rows: &mut Rows) {
        for (number, parameter) in (1..).zip(&routine.parameters) {
            let mode = match parameter.mode {
                Mode::In => "IN",
                Mode::InOut => "INOUT",
                Mode::Out | Mode::Table => "OUT",
            };
            self.start_routine(rows, routine);
            self.describe_data_type(rows, "udt", parameter_type(parameter));
            row!(rows + ordinal_position: number, dtd_identifier: i32::to_string(&number), parameter_mode: mode,
                parameter_name: Some(parameter.name.as_str()).filter(|name| !name.is_empty()),
                parameter_default: self.parameter_default(parameter).filter(|_| self.owns(routine.oid)));
        }
    }

    pub(super) fn describe_triggers(&self, rows: &mut Rows) {
        for (table, trigger) in self.triggers().filter(|it| self.may_use(it.0.oid, Privileges::SELECT)) {
            if rows.table.name == "triggers" {
                let events = trigger.events.iter().filter(|event| **event != Event::Truncate);
                events.for_each(|&event| self.describe_trigger(table, trigger, event, rows));
                continue;
            }
            for &place in trigger
                .columns
                .iter()
                .filter(|it| self.may_use_column(table.oid, Some(**it), Privileges::SELECT))
            {
                self.start_trigger(table, trigger, rows);
                row!(rows + event_object_column: table.columns[place].name.as_str());
            }
        }
    }

    fn start_trigger(&self, table: &Table, trigger: &Trigger, rows: &mut Rows) {
        self.start(rows, "trigger", table.schema, &trigger.name);
        row!(rows + event_object_catalog: self.context.database_name.as_str(),
            event_object_schema: self.schema_name(table.schema), event_object_table: table.name.as_str());
    }

    fn describe_trigger(&self, table: &Table, trigger: &Trigger, event: Event, rows: &mut Rows) {
        let is_alike = |other: &&Trigger| {
            (other.timing, other.for_each_row) == (trigger.timing, trigger.for_each_row)
                && other.events.contains(&event)
        };
        let order = table.triggers.iter().filter(is_alike).filter(|other| other.name <= trigger.name).count();
        self.start_trigger(table, trigger, rows);
        row!(rows + event_manipulation: event.word(), action_order: order as i64,
            action_condition: self.trigger_condition(table, trigger).filter(|_| self.owns(table.oid)),
            action_statement: self.trigger_action(trigger), action_orientation: level(trigger),
            action_reference_old_table: trigger.transition_tables[0].as_deref(),
            action_reference_new_table: trigger.transition_tables[1].as_deref(),
            action_timing: trigger.timing.word());
    }
}
