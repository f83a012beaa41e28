//! Creating, changing and dropping triggers.
//!
//! A trigger is part of its table's definition. So a transaction that writes the table cannot commit across a
//! change of its triggers, and no row slips past one.

use catalog::{Deferral, Event, Oid, Privileges, Table, Timing, Trigger};
use context::failure::Outcome;
use executor::fire_truncate_triggers;
use parser::{Name, ast, refuse, required, strings};
use planner::bind::check_distinct;
use types::{Error, Result, Type, code};

use super::Editor;
use super::drop::{depended_on, object_name};
use super::text::draft;

/// Bits of `CreateTrigStmt::timing` and `CreateTrigStmt::events`.
const BEFORE: i32 = 2;

const INSTEAD: i32 = 64;

impl Editor<'_> {
    pub(super) fn create_trigger(&mut self, create: &ast::CreateTrigStmt) -> Result<&'static str> {
        refuse([
            (create.constrrel.is_some(), "FROM in a constraint trigger"),
            (create.isconstraint && create.replace, "CREATE OR REPLACE CONSTRAINT TRIGGER"),
            (create.timing & INSTEAD != 0, "an INSTEAD OF trigger"),
            (create.events & Event::Truncate as i32 != 0 && create.row, "a trigger on TRUNCATE for each row"),
        ])?;
        let mut table = self.own_table(required(&create.relation)?)?;
        let function = self.trigger_function(create)?;
        let columns = strings(&create.columns)?.into_iter().map(|name| table.place_of(name));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        check_distinct(&table, &columns)?;
        let replaced =
            table.triggers.extract_if(.., |old| create.replace && old.name == create.trigname).next();
        if replaced
            .as_ref()
            .is_some_and(|old| old.constraint.is_some() || table.inherited.contains_key(&old.oid))
        {
            let message = format!(
                "trigger \"{}\" for relation \"{}\" is a constraint trigger or an inherited one",
                create.trigname, table.name
            );
            return Err(Error::new(code::DUPLICATE_OBJECT, message));
        }
        let trigger = Trigger {
            constraint: create.isconstraint.then(|| Deferral::new(create.deferrable, create.initdeferred)),
            transition_tables: transition_tables(&table, create)?,
            oid: replaced.as_ref().map_or_else(|| self.catalog.allocate_oid(), |old| old.oid),
            name: create.trigname.clone(),
            function,
            arguments: strings(&create.args)?.into_iter().map(String::from).collect(),
            timing: if create.timing & BEFORE == 0 { Timing::After } else { Timing::Before },
            for_each_row: create.row,
            events: Event::ALL.into_iter().filter(|event| create.events & *event as i32 != 0).collect(),
            columns,
            condition: create.when_clause.as_deref().map(draft).transpose()?,
            enabled: true,
            rules: catalog::Rules::NEWEST,
            comment: replaced.and_then(|old| old.comment),
        };
        if create.replace && create.row {
            self.drop_namesakes_in_partitions(table.oid, &trigger.name)?;
        }
        self.switch_copies(table.oid, trigger.oid, true);
        self.add_trigger(table, trigger).map(|()| "CREATE TRIGGER")
    }

    /// Makes way for the copies of a trigger that replaces those of its `name`.
    fn drop_namesakes_in_partitions(&mut self, table: Oid, name: &str) -> Result<()> {
        for partition in self.partitions_to_change(table) {
            let is_replaced = |it: &Trigger| {
                it.name == name && it.constraint.is_none() && !partition.inherited.contains_key(&it.oid)
            };
            if let Some(place) = partition.triggers.iter().position(is_replaced) {
                self.require_own(partition.oid)?;
                let mut partition = Table::clone(&partition);
                partition.triggers.remove(place);
                self.cascade_to(partition);
            }
        }
        Ok(())
    }

    pub(super) async fn truncate_with_triggers(
        &mut self,
        truncate: &ast::TruncateStmt,
    ) -> Outcome<&'static str> {
        const TAG: &str = "TRUNCATE TABLE";
        let mut tables = self.truncate(truncate)?;
        self.context.check_writable(TAG)?;
        // No trigger may run for somebody who is going to be refused.
        tables
            .iter()
            .filter(|it| !self.cascaded.contains(it))
            .try_for_each(|&it| self.require(Privileges::TRUNCATE, it))?;
        tables.retain(|_| !self.context.state.borrow().staged.is_dry_run);
        let before = self.context.catalog();
        fire_truncate_triggers(self.context, self.transaction, &tables, Timing::Before).await?;
        // A trigger's write may have changed the catalog.
        if !std::rc::Rc::ptr_eq(&before, &self.context.catalog()) {
            let mut changed = catalog::Catalog::clone(&self.context.catalog());
            std::mem::swap(&mut changed.oids, &mut self.catalog.oids);
            self.catalog = changed;
            self.truncate(truncate)?;
        }
        self.publish().await?;
        fire_truncate_triggers(self.context, self.transaction, &tables, Timing::After).await.map(|()| TAG)
    }

    fn trigger_function(&self, create: &ast::CreateTrigStmt) -> Result<Oid> {
        if let ["tsvector_update_trigger"] | ["pg_catalog", "tsvector_update_trigger"] =
            strings(&create.funcname)?[..]
        {
            let has_new_row =
                create.row && create.timing & BEFORE != 0 && create.events & Event::Delete as i32 == 0;
            refuse([(!has_new_row || create.args.len() < 3, "this use of tsvector_update_trigger")])?;
            return Ok(Trigger::UPDATES_VECTOR);
        }
        let function = ast::ObjectWithArgs { objname: create.funcname.clone(), ..Default::default() };
        let function = self.find_routine(ast::ObjectType::ObjectFunction, &function)?;
        self.require(Privileges::EXECUTE, function.oid)?;
        if function.result != Type::TRIGGER {
            let message = format!("function {} must return type trigger", function.name);
            return Err(Error::new(code::INVALID_OBJECT_DEFINITION, message));
        }
        Ok(function.oid)
    }

    fn add_trigger(&mut self, mut table: Table, trigger: Trigger) -> Result<()> {
        insert_trigger(&mut table, trigger)?;
        self.catalog.put(table);
        Ok(())
    }

    /// A copy of the table in `name ON table`, and the name, which is a trigger's or a policy's.
    pub(super) fn table_of_part<'n>(&self, written: &'n ast::Node) -> Result<(Table, &'n str)> {
        let mut parts = object_name(written)?;
        let part = parts.pop().unwrap_or_default();
        let name = Name::from_parts(&parts)?;
        let relation = ast::RangeVar {
            schemaname: name.schema.unwrap_or_default().into(),
            relname: name.name.into(),
            ..Default::default()
        };
        Ok((self.own_table(&relation)?, part))
    }

    pub(super) fn drop_triggers(&mut self, drop: &ast::DropStmt) -> Result<&'static str> {
        let remove = |table: &mut Table, name: &str| {
            place_of_trigger(table, name).map(|place| _ = table.triggers.remove(place))
        };
        self.drop_named_parts(drop, remove).map(|()| "DROP TRIGGER")
    }

    pub(super) fn drop_named_parts(
        &mut self,
        drop: &ast::DropStmt,
        remove: impl Fn(&mut Table, &str) -> Result<()>,
    ) -> Result<()> {
        for written in &drop.objects {
            match self
                .table_of_part(written)
                .and_then(|(mut table, name)| remove(&mut table, name).map(|()| table))
            {
                Err(error)
                    if drop.missing_ok
                        && [code::UNDEFINED_OBJECT, code::UNDEFINED_TABLE].contains(&error.code.as_str()) =>
                {
                    self.context.notice(format!("{}, skipping", error.message));
                }
                table => self.catalog.put(table?),
            }
        }
        Ok(())
    }

    pub(super) fn rename_trigger(&mut self, rename: &ast::RenameStmt) -> Result<&'static str> {
        let mut table = self.own_table(required(&rename.relation)?)?;
        let trigger = table.triggers.remove(place_of_trigger(&table, &rename.subname)?);
        refuse([(
            table.inherited.contains_key(&trigger.oid),
            "renaming a trigger that a partition has inherited",
        )])?;
        self.add_trigger(table, Trigger { name: rename.newname.clone(), ..trigger }).map(|()| "ALTER TRIGGER")
    }

    pub(super) fn comment_on_trigger(&mut self, written: &ast::Node, comment: Option<String>) -> Result<()> {
        let (mut table, name) = self.table_of_part(written)?;
        let place = place_of_trigger(&table, name)?;
        table.triggers[place].comment = comment;
        self.catalog.put(table);
        Ok(())
    }

    /// `ENABLE TRIGGER` and `DISABLE TRIGGER`.
    pub(super) fn switch_triggers(&mut self, table: &mut Table, command: &ast::AlterTableCmd) -> Result<()> {
        use ast::AlterTableType::*;
        if let AtDisableTrigAll | AtEnableTrigAll = command.subtype() {
            self.switch_foreign_keys(table, command.subtype() == AtDisableTrigAll)?;
        }
        let places = match command.subtype() {
            AtEnableTrig | AtDisableTrig => place_of_trigger(table, &command.name).map(|it| it..it + 1)?,
            _ => 0..table.triggers.len(),
        };
        let enabled = matches!(command.subtype(), AtEnableTrig | AtEnableTrigAll | AtEnableTrigUser);
        for trigger in &mut table.triggers[places] {
            trigger.enabled = enabled;
            if self.only != Some(table.oid) {
                self.switch_copies(table.oid, trigger.oid, enabled);
            }
        }
        Ok(())
    }

    /// Enables or disables the copies that the partitions of `table` have of its `trigger`.
    fn switch_copies(&mut self, table: Oid, trigger: Oid, enabled: bool) {
        for partition in self.partitions_to_change(table) {
            let copy = self.catalog.copy_in(&partition, table, trigger);
            if let Some(place) = partition.triggers.iter().position(|it| Some(it.oid) == copy) {
                let mut partition = Table::clone(&partition);
                partition.triggers[place].enabled = enabled;
                self.cascade_to(partition);
            }
        }
    }
}

fn transition_tables(table: &Table, create: &ast::CreateTrigStmt) -> Result<[Option<String>; 2]> {
    let mut names = [None, None];
    for written in &create.transition_rels {
        let written = parser::unpack!(written, TriggerTransition)?;
        refuse([
            (!written.is_table, "naming a row in REFERENCING"),
            (create.events & Event::Truncate as i32 != 0, "a transition table for TRUNCATE"),
            (
                create.row && (table.partitioning.is_some() || !table.ancestors.is_empty()),
                "a transition table for each row of a partition",
            ),
        ])?;
        let invalid = |message: &str| Err(Error::new(code::INVALID_OBJECT_DEFINITION, message));
        if create.timing & BEFORE != 0 {
            return invalid("transition table name can only be specified for an AFTER trigger");
        }
        refuse([
            (create.events.count_ones() > 1, "a transition table for more than one event"),
            (!create.columns.is_empty(), "a transition table for a trigger with a column list"),
        ])?;
        let (side, lacking) = if written.is_new { (1, Event::Delete) } else { (0, Event::Insert) };
        if create.events == lacking as i32 {
            return invalid("the trigger's event has no such transition table");
        }
        if names.contains(&Some(written.name.clone())) || names[side].replace(written.name.clone()).is_some()
        {
            return invalid("each transition table must be named once, and by a name of its own");
        }
    }
    Ok(names)
}

pub fn insert_trigger(table: &mut Table, trigger: Trigger) -> Result<()> {
    let Err(place) = table.triggers.binary_search_by(|known| known.name.cmp(&trigger.name)) else {
        let message = format!("trigger \"{}\" for relation \"{}\" already exists", trigger.name, table.name);
        return Err(Error::new(code::DUPLICATE_OBJECT, message));
    };
    table.triggers.insert(place, trigger);
    Ok(())
}

/// Removes the triggers that depend on `what`, which is being dropped.
pub fn drop_dependent_triggers(
    table: &mut Table,
    what: &str,
    cascade: bool,
    depends: impl Fn(&Trigger) -> bool,
) -> Result<()> {
    let mut dependants = table.triggers.extract_if(.., |trigger| depends(trigger));
    dependants.try_for_each(|it| {
        depended_on(cascade, what, &format!("trigger {} on table {}", it.name, table.name))
    })
}

fn place_of_trigger(table: &Table, name: &str) -> Result<usize> {
    table.triggers.iter().position(|trigger| trigger.name == name).ok_or_else(|| {
        let message = format!("trigger \"{name}\" for table \"{}\" does not exist", table.name);
        Error::new(code::UNDEFINED_OBJECT, message)
    })
}
