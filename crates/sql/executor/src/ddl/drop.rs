//! DROP and TRUNCATE, and what depends on what.

use std::rc::Rc;

use catalog::{Column, ColumnState, ForeignKey, Generated, Object, Oid, Routine, Sequence, Table};
use parser::{Name, Syntax, ast, required, strings, unpack, unsupported};
use planner::bind::Binder;
use planner::expression::{Expr, Op};
use types::{Error, Result, Type, Value, code};

use super::routine::is_routine_kind;
use super::trigger::drop_dependent_triggers;
use super::{Editor, wrong_kind};

/// Kinds of object that nobody can create here, and of which PostgreSQL has none built in. Each with the tag of its DROP.
const NEVER_THERE: [(ast::ObjectType, &str); 9] = [
    (ast::ObjectType::ObjectEventTrigger, "DROP EVENT TRIGGER"),
    (ast::ObjectType::ObjectFdw, "DROP FOREIGN DATA WRAPPER"),
    (ast::ObjectType::ObjectForeignServer, "DROP SERVER"),
    (ast::ObjectType::ObjectForeignTable, "DROP FOREIGN TABLE"),
    (ast::ObjectType::ObjectMatview, "DROP MATERIALIZED VIEW"),
    (ast::ObjectType::ObjectPolicy, "DROP POLICY"),
    (ast::ObjectType::ObjectPublication, "DROP PUBLICATION"),
    (ast::ObjectType::ObjectRule, "DROP RULE"),
    (ast::ObjectType::ObjectStatisticExt, "DROP STATISTICS"),
];

/// The name in a statement that may be about any kind of object.
pub fn object_name(node: &ast::Node) -> Result<Vec<&str>> {
    match required(&node.node)? {
        Syntax::List(list) => strings(&list.items).map_err(|_| Error::unsupported("this kind of object")),
        Syntax::TypeName(ty) => strings(&ty.names),
        Syntax::String(name) => Ok(vec![&name.sval]),
        other => Err(unsupported(other)),
    }
}

/// Removes an index or a constraint.
pub fn remove_part(table: &mut Table, oid: Oid) {
    table.indexes.retain(|index| index.oid != oid);
    table.checks.retain(|check| check.oid != oid);
    table.foreign_keys.retain(|key| key.oid != oid);
    table.successor.take_if(|successor| successor.oid == oid);
}

pub fn depended_on(cascade: bool, what: &str, dependant: &str) -> Result<()> {
    let error = Error::new(
        code::DEPENDENT_OBJECTS_STILL_EXIST,
        format!("cannot drop {what} because other objects depend on it"),
    );
    let hint = "Use DROP ... CASCADE to drop the dependent objects too.";
    if cascade {
        Ok(())
    } else {
        Err(error.with_detail(format!("{dependant} depends on {what}")).with_hint(hint))
    }
}

impl Editor<'_> {
    /// The object of this kind, or for an index its table. `None` if nothing has the name.
    /// Whatever a statement is about to do with it, only its owner may.
    pub(super) fn object(&self, kind: ast::ObjectType, name: Name) -> Result<Option<Object>> {
        use ast::ObjectType::*;
        let found = if kind == ObjectSchema { self.catalog.named(0, name.name) } else { self.find(name) };
        found.iter().try_for_each(|found| self.require_own(found.oid()))?;
        let is_index = found.is_some_and(|found| found.identity().2 != name.name);
        match (kind, found) {
            (ObjectDomain, Some(Object::Type(ty))) if ty.domain().is_some() => Ok(found.cloned()),
            (
                ObjectSchema | ObjectTable | ObjectIndex | ObjectView | ObjectSequence | ObjectType
                | ObjectDomain,
                None,
            ) => Ok(None),
            (ObjectSchema, Some(Object::Schema(_)))
            | (ObjectView, Some(Object::View(_)))
            | (ObjectSequence, Some(Object::Sequence(_)))
            | (ObjectType, Some(Object::Type(_))) => Ok(found.cloned()),
            (ObjectTable | ObjectIndex, Some(Object::Table(_))) if is_index == (kind == ObjectIndex) => {
                Ok(found.cloned())
            }
            (ObjectTable | ObjectIndex | ObjectView | ObjectSequence | ObjectType | ObjectDomain, _) => {
                Err(wrong_kind(name, &kind_name(kind)))
            }
            _ => Err(unsupported(&kind)),
        }
    }

    pub(super) fn drop_objects(&mut self, drop: &ast::DropStmt) -> Result<&'static str> {
        use ast::ObjectType::*;
        let (kind, cascade) = (drop.remove_type(), drop.behavior() == ast::DropBehavior::DropCascade);
        let tag = match kind {
            _ if is_routine_kind(kind) => return self.drop_routines(drop),
            ObjectTrigger => return self.drop_triggers(drop),
            ObjectPublication => return self.drop_publications(drop),
            ObjectTable => "DROP TABLE",
            ObjectIndex => "DROP INDEX",
            ObjectView => "DROP VIEW",
            ObjectSequence => "DROP SEQUENCE",
            ObjectType => "DROP TYPE",
            ObjectDomain => "DROP DOMAIN",
            ObjectExtension => return self.drop_extensions(drop),
            ObjectSchema => "DROP SCHEMA",
            // Migrations tidy up what may be there. None of these can be.
            _ if drop.missing_ok
                && let Some((_, tag)) = NEVER_THERE.iter().find(|known| known.0 == kind) =>
            {
                self.context.notice(format!("no such {} exists, skipping", kind_name(kind)));
                return Ok(tag);
            }
            other => {
                return Err(Error::unsupported(format_args!("DROP {}", kind_name(other).to_uppercase())));
            }
        };
        let mut doomed = Vec::new();
        for object in &drop.objects {
            let name = Name::from_parts(&object_name(object)?)?;
            match self.object(kind, name)? {
                Some(Object::Table(table)) if kind == ObjectIndex => {
                    self.drop_index(Table::clone(&table), name.name, cascade)?
                }
                Some(object) => doomed.push(object.oid()),
                None if drop.missing_ok => {
                    self.context.notice(format!("{}, skipping", missing(kind, name).message))
                }
                None => return Err(missing(kind, name)),
            }
        }
        doomed.iter().try_for_each(|&oid| self.drop_object(oid, cascade, &doomed))?;
        Ok(tag)
    }

    /// What is `doomed` anyway is no obstacle.
    pub(super) fn drop_object(&mut self, oid: Oid, cascade: bool, doomed: &[Oid]) -> Result<()> {
        let Some(object) = self.catalog.get(oid).cloned() else { return Ok(()) };
        let what = object.description();
        let mut dependants = self.views_using(oid, None);
        let contents = governor::paced(self.catalog.objects()).filter(|other| other.identity().1 == oid);
        dependants.extend(contents.map(Object::oid));
        let routines = governor::paced(self.catalog.routines())
            .filter(|routine| routine.foundations().any(|it| it == oid));
        dependants.extend(routines.map(|routine| routine.oid));
        let is_of_type = |column: &Column| column.user_types().any(|ty| ty == oid);
        let views = self.catalog.views().filter(|view| view.columns.iter().any(is_of_type));
        dependants.extend(views.map(|view| view.oid));
        match &object {
            Object::Routine(routine) => dependants.extend(self.drop_calls(&what, routine, cascade, doomed)?),
            Object::Table(_) => {
                self.drop_references(&what, |child, key| key.parent == oid && child != oid, cascade, doomed)?
            }
            Object::Sequence(sequence) => self.drop_defaults(&what, sequence, cascade)?,
            Object::Type(_) => {
                for user in self.catalog.user_types().filter(|user| user.parts().iter().any(is_of_type)) {
                    // PostgreSQL would take only the field away.
                    let goes_anyway = doomed.contains(&user.oid) || doomed.contains(&user.schema);
                    parser::refuse([(
                        cascade && user.domain().is_none() && !goes_anyway,
                        "dropping a field's type",
                    )])?;
                    dependants.push(user.oid);
                }
                self.drop_columns(&what, is_of_type, cascade)?;
            }
            Object::View(_)
            | Object::Schema(_)
            | Object::Role(_)
            | Object::Database(_)
            | Object::Publication(_) => {}
        }
        self.drop_dependants(&what, dependants, cascade, doomed)?;
        self.catalog.remove(oid);
        let owned = self.owned_sequences(oid, None);
        self.cascaded.extend(owned.iter().map(|sequence| sequence.oid));
        owned.iter().try_for_each(|sequence| self.drop_object(sequence.oid, cascade, doomed))
    }

    /// Drops the triggers and defaults that call a routine. Returns the views and routines that do.
    fn drop_calls(
        &mut self,
        what: &str,
        routine: &Routine,
        cascade: bool,
        doomed: &[Oid],
    ) -> Result<Vec<Oid>> {
        let (callers, before) = (self.callers_of(routine), self.context.catalog());
        let is_call = &mut |expr: &Expr| calls(expr, routine.oid);
        let is_affected = |table: &&Rc<Table>| {
            table.triggers.iter().any(|trigger| trigger.function == routine.oid)
                || callers.iter().any(|caller| caller.oid() == table.oid)
        };
        for table in self.catalog.tables().filter(is_affected).cloned().collect::<Vec<_>>() {
            let (mut edited, cascade) = (Table::clone(&table), cascade || doomed.contains(&table.oid));
            drop_dependent_triggers(&mut edited, what, cascade, |trigger| trigger.function == routine.oid)?;
            for (place, column) in table.visible() {
                let binder = Binder::new(self.context, &before).unrestricted();
                if binder.default_value(&table, column)?.any(is_call) {
                    depended_on(cascade, what, &format!("default value for column {}", column.name))?;
                    edited.columns[place].default = None;
                }
            }
            let layout = Binder::new(self.context, &before).unrestricted().layout(&table)?;
            let indexes = table.indexes.iter().zip(&layout.indexes);
            let indexes = indexes
                .filter(|(_, own)| own.keys.iter().chain(&own.predicate).any(|it| calls(it, routine.oid)));
            let checks = table.checks.iter().zip(&layout.checks).filter(|(_, test)| calls(test, routine.oid));
            let parts =
                indexes.map(|(it, _)| (it.oid, &it.name)).chain(checks.map(|(it, _)| (it.oid, &it.name)));
            for (part, name) in parts {
                depended_on(cascade, what, name)?;
                remove_part(&mut edited, part);
            }
            for (place, _) in layout.generated.iter().filter(|(_, value)| calls(value, routine.oid)) {
                depended_on(cascade, what, &format!("column {}", table.columns[*place].name))?;
                self.drop_column(&mut edited, *place, cascade)?;
            }
            self.cascade_to(edited);
        }
        Ok(callers.iter().filter(|caller| !matches!(caller, Object::Table(_))).map(Object::oid).collect())
    }

    fn drop_dependants(
        &mut self,
        what: &str,
        dependants: Vec<Oid>,
        cascade: bool,
        doomed: &[Oid],
    ) -> Result<()> {
        for oid in dependants {
            let Some(dependant) = self.catalog.get(oid) else { continue };
            depended_on(cascade || doomed.contains(&oid), what, &dependant.description())?;
            self.cascaded.insert(oid);
            self.drop_object(oid, cascade, doomed)?;
        }
        Ok(())
    }

    /// Puts back a table that has lost a part, which depended on what is being dropped.
    fn cascade_to(&mut self, table: Table) {
        self.cascaded.insert(table.oid);
        self.catalog.put(table);
    }

    fn drop_references(
        &mut self,
        what: &str,
        depends: impl Fn(Oid, &ForeignKey) -> bool,
        cascade: bool,
        doomed: &[Oid],
    ) -> Result<()> {
        for child in self.catalog.tables().cloned().collect::<Vec<_>>() {
            let Some(key) = child.foreign_keys.iter().find(|key| depends(child.oid, key)) else { continue };
            depended_on(
                cascade || doomed.contains(&child.oid),
                what,
                &format!("constraint {} on table {}", key.name, child.name),
            )?;
            let mut child = Table::clone(&child);
            let oid = child.oid;
            child.foreign_keys.retain(|key| !depends(oid, key));
            self.cascade_to(child);
        }
        Ok(())
    }

    /// The table and place of each column whose default draws on a sequence.
    fn users_of(&self, sequence: &Sequence) -> Vec<(Oid, usize)> {
        let names_it = &mut |expr: &Expr| {
            expr.ty == Type::REGCLASS && expr.as_constant() == Some(&Value::from(sequence.oid))
        };
        let columns = self
            .catalog
            .tables()
            .flat_map(|table| table.visible().map(move |(place, column)| (table, place, column)));
        let likely = columns
            .filter(|(.., column)| column.default.as_ref().is_some_and(|text| text.contains("nextval")));
        let users = likely.filter(|(table, _, column)| {
            self.binder().unrestricted().default_value(table, column).is_ok_and(|value| value.any(names_it))
        });
        users.map(|(table, place, _)| (table.oid, place)).collect()
    }

    fn drop_defaults(&mut self, what: &str, sequence: &Sequence, cascade: bool) -> Result<()> {
        for (table, place) in self.users_of(sequence) {
            let mut table = Table::clone(self.catalog.table(table));
            depended_on(
                cascade,
                what,
                &format!("default value for column {} of table {}", table.columns[place].name, table.name),
            )?;
            (table.columns[place].default, table.columns[place].generated) = (None, Generated::No);
            self.cascade_to(table);
        }
        Ok(())
    }

    fn drop_columns(&mut self, what: &str, depends: impl Fn(&Column) -> bool, cascade: bool) -> Result<()> {
        for oid in self.catalog.tables().map(|table| table.oid).collect::<Vec<_>>() {
            let mut table = Table::clone(self.catalog.table(oid));
            for place in table
                .visible()
                .filter(|(_, column)| depends(column))
                .map(|(place, _)| place)
                .collect::<Vec<_>>()
            {
                depended_on(
                    cascade,
                    what,
                    &format!("column {} of table {}", table.columns[place].name, table.name),
                )?;
                let is_key = table.indexes[0].columns().is_some_and(|key| key.contains(&place));
                parser::refuse([(is_key, "dropping the type of a primary key before its table")])?;
                self.drop_column(&mut table, place, true)?;
                self.cascade_to(table.clone());
            }
        }
        Ok(())
    }

    /// The views that read a relation, or one of its columns.
    pub(super) fn views_using(&self, relation: Oid, column: Option<usize>) -> Vec<Oid> {
        let uses = |source: &catalog::ViewSource| {
            source.oid == relation && column.is_none_or(|place| source.used.contains(&place))
        };
        self.catalog.views().filter(|view| view.sources.iter().any(uses)).map(|view| view.oid).collect()
    }

    pub(super) fn owned_sequences(&self, table: Oid, column: Option<usize>) -> Vec<Rc<Sequence>> {
        let is_owner = |owner: (Oid, usize)| owner.0 == table && column.is_none_or(|place| place == owner.1);
        self.catalog.sequences().filter(|sequence| sequence.owner.is_some_and(is_owner)).cloned().collect()
    }

    fn drop_index(&mut self, mut table: Table, name: &str, cascade: bool) -> Result<()> {
        let index =
            table.indexes.iter().find(|index| index.name == name).expect("the name led to this table");
        let oid = index.oid;
        depended_on(
            !index.is_constraint(),
            &format!("index {name}"),
            &format!("constraint {name} on table {}", table.name),
        )?;
        self.drop_part(&mut table, oid, cascade)?;
        self.catalog.put(table);
        Ok(())
    }

    /// Drops an index or a constraint. Without its primary key, a table's rows have to be moved.
    pub(super) fn drop_part(&mut self, table: &mut Table, oid: Oid, cascade: bool) -> Result<()> {
        self.drop_references(
            &format!("a key of table {}", table.name),
            |_, key| key.parent_index == oid,
            cascade,
            &[],
        )?;
        table.foreign_keys.retain(|key| key.parent_index != oid);
        if table.indexes[0].oid == oid {
            self.key_by_row_id(table);
        }
        remove_part(table, oid);
        Ok(())
    }

    /// The cells stay in old rows, unread.
    pub(super) fn drop_column(&mut self, table: &mut Table, place: usize, cascade: bool) -> Result<()> {
        let what = format!("column {} of table {}", table.columns[place].name, table.name);
        let layout = self.binder().unrestricted().layout(&Rc::new(table.clone()))?;
        let reads = |expr: &Expr| expr.reads(|slot| slot == place);
        self.drop_dependants(&what, self.views_using(table.oid, Some(place)), cascade, &[])?;
        let watching = layout.table.triggers.iter().zip(&layout.trigger_conditions);
        let watching: Vec<_> = watching
            .filter(|(trigger, condition)| {
                trigger.columns.contains(&place)
                    || condition.iter().any(|it| names_column(it, place, layout.width()))
            })
            .map(|(trigger, _)| trigger.oid)
            .collect();
        drop_dependent_triggers(table, &what, cascade, |trigger| watching.contains(&trigger.oid))?;
        for (generated, _) in layout.generated.iter().filter(|(_, value)| reads(value)) {
            depended_on(cascade, &what, &format!("column {}", table.columns[*generated].name))?;
            self.drop_column(table, *generated, cascade)?;
        }
        for (index, own) in layout.table.indexes.iter().zip(&layout.indexes) {
            if own.keys.iter().chain(&own.predicate).any(reads) || index.included.contains(&place) {
                self.drop_part(table, index.oid, cascade)?;
            }
        }
        layout
            .table
            .checks
            .iter()
            .zip(&layout.checks)
            .filter(|(_, test)| reads(test))
            .for_each(|(check, _)| remove_part(table, check.oid));
        table.checks.retain(|check| check.copied.is_none_or(|copied| copied.column != place));
        table.foreign_keys.retain(|key| !key.columns.contains(&place));
        table.columns[place] =
            Column { state: ColumnState::Dropped, ..Column::new("", Type::BOOL, types::NO_MODIFIER) };
        self.catalog.put(table.clone());
        let owned = self.owned_sequences(table.oid, Some(place));
        self.cascaded.extend(owned.iter().map(|sequence| sequence.oid));
        owned.iter().try_for_each(|sequence| self.drop_object(sequence.oid, cascade, &[]))
    }

    pub(super) fn truncate(&mut self, truncate: &ast::TruncateStmt) -> Result<&'static str> {
        let mut tables = truncate
            .relations
            .iter()
            .map(|name| Ok(self.table(unpack!(name, RangeVar)?)?.oid))
            .collect::<Result<Vec<_>>>()?;
        let mut listed = std::collections::BTreeSet::new();
        tables.retain(|&table| listed.insert(table));
        let unlisted = |tables: &[Oid]| {
            let mut children = tables.iter().flat_map(|&table| self.catalog.references_to(table));
            children.find(|(child, _)| !tables.contains(&child.oid)).map(|(child, _)| child.clone())
        };
        while let Some(child) = unlisted(&tables) {
            if truncate.behavior() != ast::DropBehavior::DropCascade {
                let error = Error::new(
                    code::FEATURE_NOT_SUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint",
                );
                return Err(error.with_hint(format!(
                    "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                    child.name
                )));
            }
            tables.push(child.oid);
        }
        for oid in tables {
            self.give_empty_storage(oid);
            for sequence in self.owned_sequences(oid, None).into_iter().filter(|_| truncate.restart_seqs) {
                let incarnation = self.context.services.host.random();
                self.catalog.put(Sequence {
                    incarnation,
                    first: sequence.start,
                    ..Sequence::clone(&sequence)
                });
            }
        }
        Ok("TRUNCATE TABLE")
    }

    pub(super) fn give_empty_storage(&mut self, table: Oid) {
        self.truncated.push(table);
        let mut table = Table::clone(self.catalog.table(table));
        table.indexes.iter_mut().for_each(|index| index.storage = self.catalog.allocate_oid());
        self.catalog.put(table);
    }
}

/// Whether an expression calls this routine, also by way of the functions and domains that were bound with it.
fn calls(expr: &Expr, routine: Oid) -> bool {
    expr.any(&mut |part| match &part.op {
        Op::Routine(callee) => callee.routine.oid == routine,
        Op::Inline(inline) => inline.routine.oid == routine || calls(&inline.body, routine),
        Op::Domain(test) => test.checks.iter().any(|(_, check)| calls(check, routine)),
        _ => false,
    })
}
/// Whether a trigger's condition names a column of the old or the new row, other than as part of the whole row.
fn names_column(condition: &Expr, place: usize, width: usize) -> bool {
    let is_whole_row =
        matches!(&condition.op, Op::Record(names) if names.first().is_some_and(|name| name != "f1"));
    condition.as_slot().is_some_and(|slot| slot % width == place)
        || !is_whole_row && condition.arguments.iter().any(|part| names_column(part, place, width))
}

fn kind_name(kind: ast::ObjectType) -> String {
    kind.as_str_name().trim_start_matches("OBJECT_").replace('_', " ").to_lowercase()
}

pub fn missing(kind: ast::ObjectType, name: Name) -> Error {
    let code = match kind {
        ast::ObjectType::ObjectSchema => code::INVALID_SCHEMA_NAME,
        ast::ObjectType::ObjectIndex | ast::ObjectType::ObjectType | ast::ObjectType::ObjectDomain => {
            code::UNDEFINED_OBJECT
        }
        _ => code::UNDEFINED_TABLE,
    };
    Error::new(code, format!("{} \"{name}\" does not exist", kind_name(kind)))
}
