//! ALTER TABLE.

use std::rc::Rc;

use catalog::{Check, Column, Generated, IndexKind, Table, Validity};
use parser::{Name, ast, expression_text, refuse, required, syntax_error, unpack, unsupported};
use planner::expression::Expr;
use types::{Error, Result, Type, Value, code};

use super::constraint::{add_check, check_key_types};
use super::table::identity_kind;
use super::task::Task;
use super::text::draft;
use super::{Editor, check_storage_options};
use crate::execute::carried_values;
use crate::failure::Outcome;
use crate::system::mentions;

/// For a command that has the rows rewritten: the columns that change, computed from the old row.
type Rewrite = Option<Vec<(usize, Expr)>>;

/// Times are kept in microseconds.
const MOST_FRACTIONAL_DIGITS: i32 = 6;

impl Editor<'_> {
    pub(super) async fn alter_table(
        &mut self,
        alter: &ast::AlterTableStmt,
        is_alone: bool,
    ) -> Outcome<&'static str> {
        let relation = required(&alter.relation)?;
        if matches!(alter.objtype(), ast::ObjectType::ObjectForeignTable | ast::ObjectType::ObjectMatview) {
            return Err(unsupported(&alter.objtype()).into());
        }
        if self.is_absent(Name::of(relation), alter.missing_ok) {
            return Ok(super::rename::tag(alter.objtype()));
        }
        self.context.check_writable("ALTER TABLE")?;
        let mut commands = alter
            .cmds
            .iter()
            .map(|command| Ok(&**unpack!(command, AlterTableCmd)?))
            .collect::<Result<Vec<_>>>()?;
        commands.sort_by_key(|command| turn(command));
        check_retypings_are_apart(&commands)?;
        for command in commands {
            // Each command sees the rows as the last left them.
            self.publish().await?;
            if let Some(owner) = &command.newowner {
                self.change_relation_owner(Name::of(relation), owner)?;
                continue;
            }
            refuse([(
                alter.objtype() != ast::ObjectType::ObjectTable,
                "this change of an index, view or sequence",
            )])?;
            let mut table = self.own_table(relation)?;
            self.online = is_alone
                && alter.cmds.len() == 1
                && matches!(
                    command.subtype(),
                    ast::AlterTableType::AtAddConstraint
                        | ast::AlterTableType::AtValidateConstraint
                        | ast::AlterTableType::AtSetNotNull
                );
            let old = self.binder().layout(self.catalog.table(table.oid))?;
            let rewrite = self.command(&mut table, command)?;
            if let Some(changed) =
                rewrite.or((table.indexes[0].oid != old.table.indexes[0].oid).then(Vec::new))
            {
                let mut values = carried_values(&self.binder(), &old.table, &table)?;
                changed.into_iter().for_each(|(place, value)| values[place] = value);
                table.indexes.iter_mut().for_each(|index| index.storage = self.catalog.allocate_oid());
                table.columns.iter_mut().for_each(|column| column.missing = None);
                // Writing the rows afresh fills every index, and tests all but foreign keys.
                self.tasks.retain(|task| matches!(task, Task::Validate { .. }));
                self.online = false;
                if is_alone
                    && alter.cmds.len() == 1
                    && self.rewrite_online(alter, command, &old, &mut table)?
                {
                    continue;
                }
                self.tasks.insert(0, Task::Rewrite { old, values });
            }
            self.catalog.put(table);
        }
        Ok(super::rename::tag(alter.objtype()))
    }

    fn command(&mut self, table: &mut Table, command: &ast::AlterTableCmd) -> Result<Rewrite> {
        use ast::AlterTableType::*;
        let (definition, cascade) =
            (|| required(&command.def), command.behavior() == ast::DropBehavior::DropCascade);
        let skip = |why: Error| {
            if command.missing_ok {
                self.context.notice(format!("{}, skipping", why.message));
                Ok(())
            } else {
                Err(why)
            }
        };
        match command.subtype() {
            AtAddColumn => {
                let definition = unpack!(definition()?, ColumnDef)?;
                match super::table::check_column_is_new(table, &definition.colname) {
                    Ok(()) => return self.append_column(table, definition),
                    Err(exists) => skip(exists)?,
                }
            }
            AtDropColumn => match table.place_of(&command.name) {
                Ok(place) => self.drop_column(table, place, cascade)?,
                Err(missing) => skip(missing)?,
            },
            AtAddConstraint => self.add_constraint(table, unpack!(definition()?, Constraint)?, false)?,
            AtDropConstraint => match constraint_oid(table, &command.name) {
                Ok(oid) => self.drop_part(table, oid, cascade)?,
                Err(missing) => skip(missing)?,
            },
            AtValidateConstraint => {
                let constraint = constraint_oid(table, &command.name)?;
                if table.indexes.iter().any(|index| index.oid == constraint) {
                    return Err(super::wrong_kind(Name::bare(&command.name), "check or foreign key"));
                }
                if !self.online {
                    super::task::mark_done(table, constraint);
                }
                if let Some(key) = table.foreign_keys.iter_mut().find(|key| key.oid == constraint)
                    && key.validity == Validity::NotValid
                {
                    key.validity = Validity::Validating(self.catalog.allocate_oid());
                }
                self.tasks.push(Task::Validate { table: table.oid, constraint, is_new: false });
            }
            AtReplicaIdentity => {
                let identity = unpack!(definition()?, ReplicaIdentityStmt)?.identity_type.as_str();
                refuse([(!matches!(identity, "d" | "f"), "a replica identity other than DEFAULT or FULL")])?;
                table.has_full_identity = identity == "f";
            }
            AtSetRelOptions | AtResetRelOptions => {
                check_storage_options(&unpack!(definition()?, List)?.items, &[])?
            }
            // These tune how PostgreSQL stores and samples a table.
            AtSetStatistics | AtSetStorage | AtSetCompression | AtSetOptions | AtResetOptions => {
                table.place_of(&command.name)?;
            }
            AtDropOids | AtDropCluster | AtSetLogged | AtSetUnLogged => {}
            AtClusterOn if table.index_names().any(|name| name == command.name) => {}
            AtAlterConstraint => alter_deferral(table, unpack!(definition()?, AtalterConstraint)?)?,
            AtAlterColumnType => {
                return self.change_type(
                    table,
                    table.place_of(&command.name)?,
                    unpack!(definition()?, ColumnDef)?,
                );
            }
            AtEnableTrig | AtDisableTrig | AtEnableTrigAll | AtDisableTrigAll | AtEnableTrigUser
            | AtDisableTrigUser => {
                self.switch_triggers(table, command)?;
            }
            AtColumnDefault | AtSetNotNull | AtDropNotNull | AtAddIdentity | AtSetIdentity
            | AtDropIdentity => {
                self.alter_column(table, table.place_of(&command.name)?, command)?;
            }
            other => {
                return Err(Error::unsupported(format_args!(
                    "ALTER TABLE … {}",
                    unsupported(&other).message.trim_end_matches(" is not supported")
                )));
            }
        }
        Ok(None)
    }

    /// Old rows are left alone if they would all get the same value.
    fn append_column(&mut self, table: &mut Table, definition: &ast::ColumnDef) -> Result<Rewrite> {
        let (place, constraints) = (table.columns.len(), self.add_column(table, definition)?);
        let default = self.binder().default_value(table, &table.columns[place])?;
        let varies =
            default.is_volatile() || default.waits() || table.columns[place].generated == Generated::Stored;
        let value = if varies { Value::Null } else { default.compute(&[], self.context)? };
        if !value.is_null() {
            table.columns[place].missing =
                Some(protocol::row::from_cells([value.to_cell(&mut Vec::new())]).to_vec());
        } else if table.columns[place].not_null {
            self.tasks.push(Task::NotNull { table: table.oid, column: place, stand_in: None });
        }
        constraints.iter().try_for_each(|constraint| self.add_constraint(table, constraint, false))?;
        Ok(varies.then(Vec::new))
    }

    fn alter_column(&mut self, table: &mut Table, place: usize, command: &ast::AlterTableCmd) -> Result<()> {
        use ast::AlterTableType::*;
        let is_key = table.indexes[0].kind == IndexKind::PrimaryKey
            && table.indexes[0].columns().is_some_and(|key| key.contains(&place));
        let column = &mut table.columns[place];
        let is_identity = column.is_identity();
        let unfit = |why: &str| {
            Err(Error::new(
                code::OBJECT_NOT_IN_PREREQUISITE_STATE,
                format!("column \"{}\" {why}", command.name),
            ))
        };
        match command.subtype() {
            AtColumnDefault if column.generated != Generated::No => {
                return Err(syntax_error(format!(
                    "column \"{}\" is an identity or generated column",
                    command.name
                )));
            }
            AtColumnDefault => column.default = command.def.as_deref().map(draft).transpose()?,
            AtSetNotNull if column.not_null => {}
            AtSetNotNull if self.online => {
                let expression = catalog::Sql::around("", catalog::Meaning::Column(place), " IS NOT NULL");
                let oid = self.catalog.allocate_oid();
                let name = self.invent_name(table, &[&command.name], "not_null");
                add_check(table, Check { oid, name, expression, validated: false, copied: None });
                self.tasks.push(Task::NotNull { table: table.oid, column: place, stand_in: Some(oid) });
            }
            AtSetNotNull => {
                column.not_null = true;
                self.tasks.push(Task::NotNull { table: table.oid, column: place, stand_in: None });
            }
            AtDropNotNull if is_key || is_identity => {
                let message =
                    format!("column \"{}\" is in a primary key or is an identity column", command.name);
                return Err(Error::new(code::INVALID_TABLE_DEFINITION, message));
            }
            AtDropNotNull => column.not_null = false,
            AtAddIdentity if !column.not_null || column.default.is_some() => {
                return unfit("must be NOT NULL and have no default");
            }
            AtAddIdentity => {
                let identity = unpack!(required(&command.def)?, Constraint)?;
                self.number_from_sequence(table, place, identity_kind(identity), &identity.options)?;
            }
            AtDropIdentity if !is_identity && command.missing_ok => {}
            _ if !is_identity => return unfit("is not an identity column"),
            AtDropIdentity => {
                (column.default, column.generated) = (None, Generated::No);
                self.owned_sequences(table.oid, Some(place))
                    .into_iter()
                    .for_each(|sequence| self.catalog.remove(sequence.oid));
            }
            _ => self.alter_identity(table, place, &unpack!(required(&command.def)?, List)?.items)?,
        }
        Ok(())
    }

    fn change_type(
        &mut self,
        table: &mut Table,
        place: usize,
        definition: &ast::ColumnDef,
    ) -> Result<Rewrite> {
        refuse([(
            !self.views_using(table.oid, Some(place)).is_empty(),
            "altering the type of a column that a view uses",
        )])?;
        let generated = &self.binder().layout(self.catalog.table(table.oid))?.generated;
        let is_generated = table.columns[place].generated == Generated::Stored;
        refuse([
            (
                generated.iter().any(|(_, value)| value.reads(|slot| slot == place)),
                "altering the type of a column that a generated column uses",
            ),
            (is_generated && definition.raw_default.is_some(), "USING for a generated column"),
        ])?;
        let Column { ty, modifier, domain, collation, .. } =
            self.declared_column(&table.columns[place].name, &definition.type_name, &definition.coll_clause)?;
        let mut binder = self.binder().over_table(table);
        let old = table.columns[place].clone();
        let value = match &definition.raw_default {
            Some(using) => binder.stored_expression("transform expression", &draft(using)?)?,
            None => Expr::slot(place, old.ty),
        };
        if ty != old.ty {
            self.redraft_around(table, place)?;
        }
        (table.columns[place].ty, table.columns[place].modifier) = (ty, modifier);
        let value = binder.assign(value, &table.columns[place])?;
        let is_widened = value.arguments.first().and_then(Expr::as_slot) == Some(place)
            && matches!(value.op, planner::expression::Op::Cast(_))
            && holds_every_value(&table.columns[place], &old);
        if old.is_identity() {
            self.retype_sequences(table, place)?;
        }
        (table.columns[place].domain, table.columns[place].collation) = (domain, collation);
        self.copy_domain_checks(table, place)?;
        // Another collation gives the column's indexes other keys.
        let is_unchanged = (value.as_slot() == Some(place) || is_widened) && collation == old.collation;
        let this = Rc::new(table.clone());
        let current = |oid| if oid == this.oid { &this } else { self.catalog.table(oid) };
        let own = this.foreign_keys.iter().filter(|key| key.columns.contains(&place)).map(|key| (&this, key));
        let others =
            self.catalog.references_to(this.oid).filter(|(_, key)| key.parent_columns.contains(&place));
        for (child, key) in own.chain(others) {
            check_key_types(current(child.oid), key, current(key.parent))?;
            self.tasks.extend((!is_unchanged).then_some(Task::Validate {
                table: child.oid,
                constraint: key.oid,
                is_new: false,
            }));
        }
        Ok((!is_unchanged).then(|| vec![(place, value)]))
    }
}

fn alter_deferral(table: &mut Table, alter: &ast::AtAlterConstraint) -> Result<()> {
    let oid = constraint_oid(table, &alter.conname)?;
    refuse([(alter.alter_enforceability || alter.alter_inheritability, "this change of a constraint")])?;
    let key = table.foreign_keys.iter_mut().find(|key| key.oid == oid);
    let key = key.ok_or_else(|| super::wrong_kind(Name::bare(&alter.conname), "foreign key constraint"))?;
    (key.deferrable, key.initially_deferred) = (alter.deferrable, alter.initdeferred);
    Ok(())
}
/// Whether each value that `old` can hold is stored just the same in `new`, and means the same there.
fn holds_every_value(new: &Column, old: &Column) -> bool {
    let ((new_size, new_scale), (old_size, old_scale)) =
        (new.ty.unpack(new.modifier), old.ty.unpack(old.modifier));
    let is_no_smaller = new_size.is_none() || old_size.is_some() && old_size <= new_size;
    match new.ty {
        _ if new.ty != old.ty => false,
        Type::VARCHAR => is_no_smaller,
        Type::NUMERIC => is_no_smaller && (new_size.is_none() || new_scale == old_scale),
        Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            is_no_smaller || new_size == Some(MOST_FRACTIONAL_DIGITS)
        }
        _ => false,
    }
}

/// PostgreSQL runs a statement's commands in this order, whichever they are written in.
fn turn(command: &ast::AlterTableCmd) -> u8 {
    use ast::AlterTableType::*;
    match command.subtype() {
        AtDropColumn | AtDropConstraint | AtDropNotNull | AtDropIdentity => 0,
        AtColumnDefault if command.def.is_none() => 0,
        AtAlterColumnType => 1,
        AtAddColumn => 2,
        _ => 3,
    }
}

/// PostgreSQL computes all of them from the old row, and we one after another.
fn check_retypings_are_apart(commands: &[&ast::AlterTableCmd]) -> Result<()> {
    let mut retyped = Vec::new();
    for command in commands.iter().filter(|it| it.subtype() == ast::AlterTableType::AtAlterColumnType) {
        let using = unpack!(required(&command.def)?, ColumnDef)?.raw_default.as_deref().map(expression_text);
        let read = mentions(&using.transpose()?.unwrap_or_default()).columns;
        let overlaps = read.iter().chain([&command.name]).any(|column| retyped.contains(&column));
        refuse([(overlaps, "reading a column whose type the same statement alters")])?;
        retyped.push(&command.name);
    }
    Ok(())
}

pub fn constraint_oid(table: &Table, name: &str) -> Result<u32> {
    let indexes =
        table.indexes.iter().filter(|index| index.is_constraint()).map(|index| (&index.name, index.oid));
    let checks = table.own_checks().map(|check| (&check.name, check.oid));
    let found = indexes
        .chain(checks)
        .chain(table.foreign_keys.iter().map(|key| (&key.name, key.oid)))
        .find(|known| known.0 == name);
    let message = || format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name);
    found.map(|known| known.1).ok_or_else(|| Error::new(code::UNDEFINED_OBJECT, message()))
}
