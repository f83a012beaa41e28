//! ALTER TABLE.
//!
//! Invariant: a statement rewrites its table at most once, after all of its commands. So every new value is computed
//! from the row as it was before the statement, as in PostgreSQL.

use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{Check, Column, Generated, IndexKind, Table, Validity};
use context::failure::Outcome;
use parser::{Name, ast, refuse, required, syntax_error, unpack, unsupported};
use planner::expression::{Expr, Op};
use planner::plan::Layout;
use types::{Category, Error, Result, Type, Value, code};

use super::Editor;
use super::constraint::{add_check, check_key_types};
use super::options::{change_parameters, cluster_on};
use super::partition::{for_partition, is_for_partitions_too, require_outside_key};
use super::table::identity_kind;
use super::task::Task;
use super::text::draft;
use super::widening::{keeps_every_value, keeps_keys_and_checks};

/// What the commands of one statement mean for the rows that its table has.
struct Alteration {
    /// The table before the statement.
    old: Rc<Layout>,
    /// By place, the columns that are added or retyped, each computed from the old row.
    values: BTreeMap<usize, Expr>,
    /// The places of those whose values cannot be told from the cells that are stored.
    recomputed: Vec<usize>,
}

impl Alteration {
    fn retyped(&self) -> impl Iterator<Item = usize> {
        self.values.keys().copied().filter(|&place| place < self.old.width())
    }

    /// It rewrites in some cases where we need not, and the other way round. If in doubt, this says no.
    fn renews_rows_in_postgresql(&self, new: &Table) -> bool {
        const STORED_ALIKE: [[Type; 2]; 4] = [
            [Type::TIMESTAMP, Type::TIMESTAMPTZ],
            [Type::INT4, Type::OID],
            [Type::INET, Type::CIDR],
            [Type::BIT, Type::VARBIT],
        ];
        let is_converted = |place: usize| {
            let types = [self.old.table.columns[place].ty, new.columns[place].ty];
            let are_alike = types[0] == types[1]
                || types.iter().all(|ty| ty.category() == Category::String)
                || STORED_ALIKE.iter().any(|alike| types.iter().all(|ty| alike.contains(ty)));
            !are_alike || self.values[&place].any(&mut |part| matches!(part.op, Op::Call(_) | Op::Case))
        };
        self.recomputed.iter().any(|&place| place >= self.old.width()) || self.retyped().any(is_converted)
    }
}

impl Editor<'_> {
    pub(super) async fn alter_table(
        &mut self,
        alter: &ast::AlterTableStmt,
        is_alone: bool,
    ) -> Outcome<&'static str> {
        let relation = required(&alter.relation)?;
        if alter.objtype() == ast::ObjectType::ObjectForeignTable {
            return Err(unsupported(&alter.objtype()).into());
        }
        if self.is_absent(Name::of(relation), alter.missing_ok) {
            return Ok(super::rename::tag(alter.objtype()));
        }
        self.context.check_writable("ALTER TABLE")?;
        if let Ok(table) = self.own_table(relation) {
            self.require_idle(&table, "ALTER TABLE")?;
        }
        let mut commands = alter
            .cmds
            .iter()
            .map(|command| Ok(&**unpack!(command, AlterTableCmd)?))
            .collect::<Result<Vec<_>>>()?;
        commands.sort_by_key(|command| turn(command));
        let (changes, owners) = commands.split_at(commands.partition_point(|it| it.newowner.is_none()));
        if let (ast::ObjectType::ObjectIndex, [attach]) = (alter.objtype(), changes)
            && attach.subtype() == ast::AlterTableType::AtAttachPartition
        {
            self.attach_index(Name::of(relation), unpack!(required(&attach.def)?, PartitionCmd)?)?;
        } else if alter.objtype() == ast::ObjectType::ObjectType {
            self.alter_attributes(Name::of(relation), changes)?;
        } else if !changes.is_empty() && !self.alter_view_options(Name::of(relation), changes)? {
            refuse([(
                !matches!(alter.objtype(), ast::ObjectType::ObjectTable | ast::ObjectType::ObjectMatview),
                "this change of an index, view or sequence",
            )])?;
            let may_go_online =
                is_alone && commands.len() == 1 && !self.validates_busy_key(relation, commands[0]).await;
            self.change_family(alter, changes, may_go_online)?;
        }
        for owner in owners.iter().flat_map(|command| &command.newowner) {
            // The other commands are authorized while the table is still its owner's.
            self.publish().await?;
            self.change_relation_owner(Name::of(relation), owner)?;
        }
        Ok(super::rename::tag(alter.objtype()))
    }

    /// Whether `command` validates a foreign key of a table that is being written. A scan in batches is quicker, but
    /// every writer must first notice that it has begun. A scan at one snapshot disturbs none of them.
    async fn validates_busy_key(&self, relation: &ast::RangeVar, command: &ast::AlterTableCmd) -> bool {
        let Ok(table) = self.own_table(relation) else { return false };
        let is_meant =
            |key: &catalog::ForeignKey| key.name == command.name && key.validity == Validity::NotValid;
        command.subtype() == ast::AlterTableType::AtValidateConstraint
            && table.foreign_keys.iter().any(is_meant)
            && !super::writers::writers_of(self.context, &[table.oid]).await.is_empty()
    }

    /// Changes a table, and as far as the commands are about columns, its partitions too.
    fn change_family(
        &mut self,
        alter: &ast::AlterTableStmt,
        commands: &[&ast::AlterTableCmd],
        is_alone: bool,
    ) -> Result<()> {
        use ast::AlterTableType::*;
        let relation = required(&alter.relation)?;
        let only_tunes = |it: &&ast::AlterTableCmd| {
            matches!(
                it.subtype(),
                AtSetRelOptions
                    | AtResetRelOptions
                    | AtSetStatistics
                    | AtSetStorage
                    | AtClusterOn
                    | AtDropCluster
            )
        };
        let table = if commands.iter().all(only_tunes) {
            self.own_stored_relation(relation)?
        } else {
            self.own_table(relation)?
        };
        let mut inherited = Vec::new();
        for command in commands {
            if is_for_partitions_too(&table, command, !relation.inh)? && table.partitions().next().is_some() {
                inherited.push(for_partition(command)?);
            }
        }
        self.only = (!relation.inh).then_some(table.oid);
        self.change_table(table.oid, alter, commands, is_alone && table.partitioning.is_none())?;
        if inherited.is_empty() {
            return Ok(());
        }
        for partition in self.partitions_to_change(table.oid) {
            self.require_idle(&partition, "ALTER TABLE")?;
            self.change_table(partition.oid, alter, &Vec::from_iter(&inherited), false)?;
        }
        Ok(())
    }

    /// `is_alone` if there is one command, and no other statement in the transaction.
    fn change_table(
        &mut self,
        oid: catalog::Oid,
        alter: &ast::AlterTableStmt,
        commands: &[&ast::AlterTableCmd],
        is_alone: bool,
    ) -> Result<()> {
        use ast::AlterTableType::*;

        self.online = is_alone
            && matches!(commands[0].subtype(), AtAddConstraint | AtValidateConstraint | AtSetNotNull);
        let old = self.binder().layout(self.catalog.table(oid))?;
        let mut alteration = Alteration { old, values: BTreeMap::new(), recomputed: Vec::new() };
        for command in commands {
            let mut table = Table::clone(self.catalog.table(oid));
            self.command(&mut table, command, &mut alteration)?;
            self.catalog.put(table);
        }
        self.review_foreign_keys(&alteration)?;
        let needs_rewrite = self.needs_rewrite(&alteration)?;
        if alteration.renews_rows_in_postgresql(self.catalog.table(oid)) {
            self.context.state.borrow_mut().staged.renewed_tables.insert(oid);
        }
        self.old_rows_values.insert(oid, alteration.values);
        if !needs_rewrite {
            return Ok(());
        }
        let old = alteration.old;
        let (mut table, values) = self.plan_rewrite(&old.table)?;
        self.online = false;
        if !(is_alone && self.rewrite_online(alter, commands[0], &old, &mut table)?) {
            self.tasks.insert(0, Task::Rewrite { old, values });
            self.catalog.put(table);
        }
        Ok(())
    }

    /// False only if the rows and index entries that are stored are right for the table as it is now.
    fn needs_rewrite(&self, alteration: &Alteration) -> Result<bool> {
        let (old, new) = (&alteration.old, self.catalog.table(alteration.old.table.oid));
        if !alteration.recomputed.is_empty() || new.indexes[0].oid != old.table.indexes[0].oid {
            return Ok(true);
        }
        Ok(alteration.retyped().next().is_some() && !keeps_keys_and_checks(old, &*self.binder().layout(new)?))
    }

    /// Sees that the foreign keys at either end of a retyped column still hold. One statement may retype both ends.
    fn review_foreign_keys(&mut self, alteration: &Alteration) -> Result<()> {
        let (oid, retyped) = (alteration.old.table.oid, Vec::from_iter(alteration.retyped()));
        for child in self.catalog.tables() {
            for key in &child.foreign_keys {
                let joins = |place: &usize| {
                    child.oid == oid && key.columns.contains(place)
                        || key.parent == oid && key.parent_columns.contains(place)
                };
                if retyped.iter().any(joins) {
                    check_key_types(child, key, self.catalog.table(key.parent))?;
                    self.key_switches.remade_keys.insert(key.oid);
                }
                // A validation that is under way has passed some rows by their old values.
                if key.validity != Validity::NotValid && alteration.recomputed.iter().any(joins) {
                    self.tasks.push(Task::Validate { table: child.oid, constraint: key.oid, is_new: false });
                }
            }
        }
        Ok(())
    }

    fn command(
        &mut self,
        table: &mut Table,
        command: &ast::AlterTableCmd,
        alteration: &mut Alteration,
    ) -> Result<()> {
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
            AtSetOptions if let Some(rules) = self.rules_to_give(command) => {
                let place = table.place_of(&command.name)?;
                let value = self.give_column_rules(table, place, rules)?;
                if table.partitioning.is_none() {
                    alteration.values.insert(place, value);
                    alteration.recomputed.push(place);
                }
            }
            AtSetRelOptions if let Some(rules) = self.rules_to_give(command) => {
                self.give_key_rules(table, rules)
            }
            AtAddColumn => {
                let definition = unpack!(definition()?, ColumnDef)?;
                match super::table::check_column_is_new(table, &definition.colname) {
                    Ok(()) => self.append_column(table, definition, alteration)?,
                    Err(exists) => skip(exists)?,
                }
            }
            AtDropColumn => match table.place_of(&command.name) {
                Ok(place) => self.drop_column(table, place, cascade)?,
                Err(missing) => skip(missing)?,
            },
            AtAddConstraint => self.add_constraint(table, unpack!(definition()?, Constraint)?, false)?,
            AtDropConstraint => match constraint_oid(table, &command.name) {
                Ok(oid) => {
                    if let Some(key) = table.foreign_keys.iter().find(|key| key.oid == oid) {
                        self.require_idle(self.catalog.table(key.parent), "ALTER TABLE")?;
                    }
                    self.drop_part(table, oid, cascade)?
                }
                Err(missing) => skip(missing)?,
            },
            AtValidateConstraint => {
                let constraint = constraint_oid(table, &command.name)?;
                if table.indexes.iter().any(|index| index.oid == constraint) {
                    return Err(super::wrong_kind(Name::bare(&command.name), "check or foreign key"));
                }
                // Its own statement may yet fail, and would then take it away again.
                if table.foreign_keys.iter().any(|key| key.oid == constraint && key.is_tentative())
                    || table.checks.iter().any(|check| check.oid == constraint && check.is_tentative)
                {
                    return Err(super::task::unfinished(&command.name));
                }
                if table.checks.iter().any(|check| check.oid == constraint && check.validated)
                    || table
                        .foreign_keys
                        .iter()
                        .any(|key| key.oid == constraint && key.validity == Validity::Valid)
                {
                    return Ok(());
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
                let written = &unpack!(definition()?, List)?.items;
                change_parameters(&mut table.options, written, None, command.subtype() == AtResetRelOptions)?;
            }
            // These tune how PostgreSQL stores and samples a table.
            AtSetStatistics | AtSetStorage | AtSetCompression | AtSetOptions | AtResetOptions => {
                table.place_of(&command.name)?;
            }
            AtDropOids => {}
            AtAttachPartition => self.attach_partition(table, unpack!(definition()?, PartitionCmd)?)?,
            AtDetachPartition => self.detach_partition(table, unpack!(definition()?, PartitionCmd)?)?,
            AtEnableRowSecurity | AtDisableRowSecurity => {
                table.row_security.is_enabled = command.subtype() == AtEnableRowSecurity
            }
            AtForceRowSecurity | AtNoForceRowSecurity => {
                table.row_security.is_forced = command.subtype() == AtForceRowSecurity
            }
            AtSetLogged | AtSetUnLogged if self.catalog.is_temporary(table.schema) => {
                let message = format!(
                    "cannot change logged status of table \"{}\" because it is temporary",
                    table.name
                );
                return Err(Error::new(code::INVALID_TABLE_DEFINITION, message));
            }
            AtSetLogged | AtSetUnLogged => self.set_unlogged(table, command.subtype() == AtSetUnLogged)?,
            AtDropCluster => cluster_on(table, None),
            AtClusterOn if table.index_names().any(|name| name == command.name) => {
                cluster_on(table, Some(&command.name))
            }
            AtAlterConstraint => alter_deferral(table, unpack!(definition()?, AtalterConstraint)?)?,
            AtAlterColumnType => {
                let place = table.place_of(&command.name)?;
                self.change_type(table, place, unpack!(definition()?, ColumnDef)?, alteration)?;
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
        Ok(())
    }

    /// Old rows are left alone if they would all get the same value.
    fn append_column(
        &mut self,
        table: &mut Table,
        definition: &ast::ColumnDef,
        alteration: &mut Alteration,
    ) -> Result<()> {
        let (place, constraints) = (table.columns.len(), self.add_column(table, definition)?);
        let default = self.binder().default_value(table, &table.columns[place])?;
        let varies =
            default.is_volatile() || default.waits() || table.columns[place].generated == Generated::Stored;
        let value = if varies { Value::Null } else { default.compute(&[], self.context)? };
        if !value.is_null() {
            table.columns[place].missing_value =
                Some(protocol::row::from_cells([value.to_cell(&mut Vec::new())]).to_vec());
        } else if table.columns[place].not_null {
            self.tasks.push(Task::NotNull { table: table.oid, column: place, stand_in: None });
        }
        constraints.iter().try_for_each(|constraint| self.add_constraint(table, constraint, false))?;
        // A later command may give the column another default, which is not for the old rows.
        alteration.values.insert(place, if varies { default } else { Expr::constant(value, default.ty) });
        alteration.recomputed.extend(varies.then_some(place));
        Ok(())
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
                add_check(
                    table,
                    Check {
                        oid,
                        name,
                        expression,
                        validated: false,
                        is_tentative: true,
                        from_domain: None,
                        options: Default::default(),
                    },
                );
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
                self.catalog.remove(self.identity_sequence(table, place)?.oid);
                (table.columns[place].default, table.columns[place].generated) = (None, Generated::No);
            }
            _ => self.alter_identity(table, place, &unpack!(required(&command.def)?, List)?.items)?,
        }
        Ok(())
    }

    /// Fails if an index of the column at `place` could not have been made for the type `ty`. Its dump would not restore.
    fn check_operator_classes(&self, table: &Table, place: usize, ty: Type) -> Result<()> {
        for index in &table.indexes {
            for key in index.keys.iter().filter(|key| key.source == catalog::KeySource::Column(place)) {
                let class = |ty| self.catalog.operator_class(index.method, ty, key.operator_class.as_deref());
                // An index of format 7 may never have had a class that fits.
                if class(table.columns[place].ty).is_ok() {
                    class(ty)?;
                }
            }
        }
        Ok(())
    }

    fn change_type(
        &mut self,
        table: &mut Table,
        place: usize,
        definition: &ast::ColumnDef,
        alteration: &mut Alteration,
    ) -> Result<()> {
        refuse([(
            !self.views_using(table.oid, Some(place)).is_empty(),
            "altering the type of a column that a view or a routine's body uses",
        )])?;
        refuse([(
            table.triggers.iter().any(|it| it.names_column(place)),
            "altering the type of a column that a trigger names",
        )])?;
        let is_in_policy = table.row_security.policies.iter().any(|it| it.names_column(table.oid, place))
            || self
                .catalog
                .tables()
                .flat_map(|it| it.sql())
                .any(|(_, sql)| sql.selects_column(table.oid, place));
        refuse([(is_in_policy, "altering the type of a column that a policy or a materialized view names")])?;
        require_outside_key(table, place)?;
        let mut filters =
            self.catalog.publications().filter_map(|it| it.excerpts.get(&table.oid)?.filter.as_ref());
        refuse([(
            filters.any(|sql| sql.names_column(place)),
            "altering the type of a column that a publication's filter names",
        )])?;
        drop(filters);
        let is_generated = |place: usize| table.columns[place].generated == Generated::Stored;
        let mut generated = alteration.old.generated.iter().filter(|(own, _)| is_generated(*own));
        refuse([
            (alteration.values.contains_key(&place), "altering the type of a column twice in one statement"),
            (
                generated.any(|(_, value)| value.reads(|slot| slot == place)),
                "altering the type of a column that a generated column uses",
            ),
            (is_generated(place) && definition.raw_default.is_some(), "USING for a generated column"),
        ])?;
        let Column { ty, modifier, domain, collation, .. } =
            self.declared_column(&table.columns[place].name, &definition.type_name, &definition.coll_clause)?;
        let mut binder = self.binder().over_table(&alteration.old.table);
        let old = table.columns[place].clone();
        let value = match &definition.raw_default {
            Some(using) => binder.stored_expression("transform expression", &draft(using)?)?,
            None => Expr::slot(place, old.ty),
        };
        if ty != old.ty {
            self.check_operator_classes(table, place, ty)?;
            self.redraft_around(table, place, ty)?;
        }
        (table.columns[place].ty, table.columns[place].modifier) = (ty, modifier);
        if ty.may_hold_text_query() && ty != old.ty {
            for index in 0..table.indexes.len() {
                table.indexes[index].encoding = match table.indexes[index].best_encoding(table) {
                    unmarked @ catalog::IndexEncoding::UnmarkedQueries => unmarked,
                    _ => continue,
                };
            }
        }
        let value = binder.assign(value, &table.columns[place])?;
        if !keeps_every_value(&value, place, &old, &table.columns[place]) {
            alteration.recomputed.push(place);
        }
        alteration.values.insert(place, value);
        domain.into_iter().try_for_each(|domain| self.binder().require_routines_of_domain(domain))?;
        (table.columns[place].domain, table.columns[place].collation) = (domain, collation);
        if old.is_identity() {
            self.retype_sequences(table, place)?;
        }
        if domain != old.domain {
            // The column may hold a NULL that only its old domain excuses, so even the same constraint is validated again.
            table.checks.retain(|check| check.from_domain.is_none_or(|it| it.column != place));
        }
        self.copy_domain_checks(table, place)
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

/// PostgreSQL runs a statement's commands in this order, whichever they are written in.
fn turn(command: &ast::AlterTableCmd) -> u8 {
    use ast::AlterTableType::*;
    match command.subtype() {
        _ if command.newowner.is_some() => 4,
        AtDropColumn | AtDropConstraint | AtDropNotNull | AtDropIdentity => 0,
        AtColumnDefault if command.def.is_none() => 0,
        AtAlterColumnType => 1,
        AtAddColumn => 2,
        _ => 3,
    }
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
