//! INSERT, UPDATE and DELETE.

use std::rc::Rc;

use catalog::system;
use catalog::{Column, Generated, Object, PolicyCommand, Privileges, Table, undefined_relation};
use parser::{Name, Syntax, ast, refuse, required, syntax_error, unpack};
use types::{Error, Result, Type, code};

use super::delta_choice::Candidate;
use super::expression::at;
use super::from::aliased;
use super::policy::hide_unless;
use super::resolve::Part;
use super::scope::{Allows, Relation};
use super::{Binder, Output, Query};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::implication::follows;
use crate::plan::{Action, Layout, Node, OnConflict, Plan, RowUse, Update, Write};

impl<'a> Binder<'a> {
    fn named_target(&self, written: &ast::RangeVar) -> Option<&'a Object> {
        match self.is_resolved() {
            true => self.catalog.get(self.resolved_source(written)?.oid),
            false => self.catalog.find(catalog::Among::Relations, Name::of(written), &self.search_path),
        }
    }

    /// The role may have the privilege on only some columns, so the caller must ask for those that it uses.
    pub fn table_for(&self, purpose: Privileges, written: &ast::RangeVar) -> Result<Rc<Layout>> {
        let name = Name::of(written);
        if !self.is_resolved() && system::find(self.catalog, name, &self.search_path).is_some() {
            return Err(Error::unsupported("changing a system catalog"));
        }
        match self.named_target(written) {
            Some(Object::Table(table)) if table.name == name.name || self.is_resolved() => {
                self.require_on_columns(self.role, purpose, (table.oid, !self.is_resolved()), &[])?;
                if table.materialized.is_some() && purpose != Privileges::SELECT {
                    return Err(Error::new(
                        code::WRONG_OBJECT_TYPE,
                        format!("cannot change materialized view \"{name}\""),
                    ));
                }
                refuse([(!written.inh && table.partitioning.is_some(), "writing ONLY a partitioned table")])?;
                let layout = self.layout_for_statement(table)?;
                if purpose == Privileges::INSERT {
                    self.require_routines_of(&layout, catalog::Event::Insert, &[])?;
                } else if purpose == Privileges::SELECT {
                    self.require_up_to_date(table)?;
                }
                Ok(layout)
            }
            Some(Object::View(_)) => Err(Error::unsupported("this statement on a view")),
            Some(_) => Err(Error::new(code::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a table"))),
            None => Err(at(written.location)(undefined_relation(name))),
        }
    }

    /// Brings the table that is written into this level.
    pub(super) fn target(
        &mut self,
        purpose: Privileges,
        written: &Option<ast::RangeVar>,
    ) -> Result<(Rc<Layout>, Slot)> {
        let written = required(written)?;
        refuse([(self.transition_variable(Name::of(written)).is_some(), "writing a transition table")])?;
        let object = self.named_target(written);
        let (layout, first, relation) = match object {
            Some(Object::View(view)) => self.view_as_target(purpose, view)?,
            _ => {
                let (layout, first) = (self.table_for(purpose, written)?, self.slots.len());
                (layout.clone(), first, self.table_relation(layout, &written.relname))
            }
        };
        let home = self.home_of(written, &relation);
        let named = self.level().written_view.as_ref().map_or(layout.table.oid, |view| view.oid);
        self.note_unreadable_in_target(named, &relation);
        self.enter_target(written, required(&object)?);
        let relation = self.as_known_to_body(relation);
        self.add_relation(aliased(
            Relation {
                name: written.relname.as_str().into(),
                home,
                is_read: Some(Rc::default()),
                ..relation
            },
            &written.alias,
        )?)?;
        self.writes = true;
        self.changes_rows = true;
        self.row_uses.push((layout.table.oid, RowUse::Write));
        if purpose == Privileges::INSERT {
            self.row_uses.extend(layout.table.foreign_keys.iter().map(|key| (key.parent, RowUse::Lock)));
        }
        Ok((layout, first))
    }

    fn note_unreadable_in_target(&mut self, named: catalog::Oid, relation: &Relation) {
        if self.require(Privileges::SELECT, named).is_err() {
            self.note_unreadable(named, &relation.columns);
        }
    }

    fn returning(&mut self, clause: &Option<ast::ReturningClause>) -> Result<Vec<Output>> {
        let Some(clause) = clause else { return Ok(Vec::new()) };
        refuse([(!clause.options.is_empty(), "RETURNING WITH")])?;
        self.within_clause("RETURNING", Allows::Scalars, |binder| binder.targets(&clause.exprs))
    }

    pub(super) fn insert(&mut self, insert: &ast::InsertStmt) -> Result<Query> {
        self.within_level(|binder| {
            let (layout, first) = binder.target(Privileges::INSERT, &insert.relation)?;
            let (source, values) = binder.hiding(1, |binder| binder.insert_source(insert, &layout.table))?;
            let on_conflict =
                insert.on_conflict_clause.as_ref().map(|clause| binder.on_conflict(clause, &layout, first));
            let mut on_conflict = on_conflict.transpose()?;
            // Clients read `xmax` to tell which rows an upsert has inserted.
            let xmax = on_conflict
                .as_ref()
                .map_or(Expr::constant(0, Type::XID), |it| Expr::slot(it.xmax, Type::XID));
            if layout.family.is_none() {
                binder.level().relations[0].hidden_column = Some(Output { name: "xmax".into(), value: xmax });
            }
            let outputs = binder.returning(&insert.returning_clause)?;
            if insert.on_conflict_clause.as_ref().is_some_and(|clause| clause.infer.is_some()) {
                binder.level().relations[0].note_read();
            }
            binder.require_select_if_read(&layout.table)?;
            let update = on_conflict.as_mut().and_then(|clause| clause.update.as_mut());
            let commands =
                &[PolicyCommand::Insert, PolicyCommand::Update][..1 + usize::from(update.is_some())];
            let checks = binder.row_checks(&layout.table, first, commands)?;
            if let Some(update) = update {
                binder.guard_conflict(&layout.table, first, update)?;
                binder.possible_deltas.push(Candidate { first, policy: Vec::new() });
            }
            let write = Write { checks, ..Write::new(layout, first, Action::Insert { values, on_conflict }) };
            binder.note_triggers(&write)?;
            Ok(Query { plan: source.then(Node::Write(Box::new(write))), outputs })
        })
    }

    /// The rows to insert, and for each of the table's columns an expression over them.
    pub(super) fn insert_source(
        &mut self,
        insert: &ast::InsertStmt,
        table: &Table,
    ) -> Result<(Plan, Vec<Expr>)> {
        refuse([(insert.r#override() == ast::OverridingKind::OverridingUserValue, "OVERRIDING USER VALUE")])?;
        let overrides = insert.r#override() == ast::OverridingKind::OverridingSystemValue;
        let mut places = Vec::new();
        for column in &insert.cols {
            let column = unpack!(column, ResTarget)?;
            refuse([(!column.indirection.is_empty(), "inserting into part of a column")])?;
            places.push(self.target_place(table, column).map_err(at(column.location))?);
        }
        check_distinct(table, &places)?;
        let all = self.target_places(table);
        let places_for = |width: usize| match places.len() {
            0 if width <= all.len() => {
                let places: Vec<_> = all[..width]
                    .iter()
                    .copied()
                    .collect::<Option<_>>()
                    .ok_or_else(super::view::computed_column)?;
                check_distinct(table, &places).map(|()| places)
            }
            named if named == width => Ok(places.clone()),
            named if named > width => Err(syntax_error("INSERT has more target columns than expressions")),
            _ => Err(syntax_error("INSERT has more expressions than target columns")),
        };
        let Some(select) = &insert.select_stmt else {
            return Ok((Plan::default(), self.inserted_defaults(table, &[])?));
        };
        let select = unpack!(select, SelectStmt)?;
        let is_limited =
            !select.sort_clause.is_empty() || select.limit_count.is_some() || select.limit_offset.is_some();
        let Some(first_row) = select
            .values_lists
            .first()
            .filter(|row| !is_limited && select.with_clause.is_none() && !has_star(row))
        else {
            let query = match &select.values_lists[..] {
                // Its literals must stay untyped until they meet their columns.
                [row] if has_star(row) && !is_limited && select.with_clause.is_none() => {
                    let items = &unpack!(row, List)?.items;
                    let values = self.within_clause("VALUES", Allows::Scalars, |binder| binder.row(items))?;
                    let output = |value| Output { name: Default::default(), value };
                    Query { plan: Plan::default(), outputs: values.into_iter().map(output).collect() }
                }
                _ => self.select(select)?,
            };
            let query = self.compute_volatile_outputs(query);
            let places = places_for(query.outputs.len())?;
            self.note_first_columns(places.len() - insert.cols.len());
            let mut values = self.inserted_defaults(table, &places)?;
            for (place, output) in places.into_iter().zip(query.outputs) {
                check_assignable(&table.columns[place], overrides)?;
                values[place] = self.assign_written(output.value, &table.columns[place])?;
            }
            return Ok((query.plan, values));
        };
        let places: Vec<usize> = places_for(unpack!(first_row, List)?.items.len())?;
        self.note_first_columns(places.len() - insert.cols.len());
        let (mut values, mut rows) = (self.inserted_defaults(table, &places)?, Vec::new());
        let mut defaults = vec![None; table.columns.len()];
        for row in &select.values_lists {
            let items = &unpack!(row, List)?.items;
            if items.len() != places.len() {
                return Err(syntax_error("VALUES lists must all be the same length"));
            }
            // As in PostgreSQL, a column gives a parameter its type only once all of the row has been bound.
            let given = |(item, &place): (&ast::Node, &usize)| match item.node {
                Some(Syntax::SetToDefault(_)) => Ok(None),
                _ => self.given_value("VALUES", item, &table.columns[place], overrides).map(Some),
            };
            let given = items.iter().zip(&places).map(given).collect::<Result<Vec<_>>>()?;
            let value = |(given, &place): (Option<Expr>, &usize)| match given {
                Some(given) => self.assign_written(given, &table.columns[place]),
                None => defaults[place]
                    .get_or_insert_with(|| self.default_value(table, &table.columns[place]))
                    .clone(),
            };
            rows.push(given.into_iter().zip(&places).map(value).collect::<Result<Vec<_>>>()?);
        }
        if rows.len() == 1 {
            places.iter().zip(rows.remove(0)).for_each(|(&place, value)| values[place] = value);
            return Ok((Plan::default(), values));
        }
        let slots: Vec<_> =
            places.iter().map(|&place| self.new_slot(table.columns[place].name.as_str())).collect();
        for (index, (&place, &slot)) in places.iter().zip(&slots).enumerate() {
            values[place] = self.written_from_list(&mut rows, index, slot, &table.columns[place])?;
        }
        Ok((Plan::leaf(Node::Values { rows, slots }), values))
    }

    /// Each column's default, but NULL in the places that are `given`. A default that is not used takes no rights.
    fn inserted_defaults(&mut self, table: &Table, given: &[usize]) -> Result<Vec<Expr>> {
        self.require_for_target(Privileges::INSERT, table, given)?;
        let default = |(place, column): (usize, &Column)| match given.contains(&place) {
            true => Ok(Expr::null(column.ty)),
            false => self.default_value(table, column),
        };
        table.columns.iter().enumerate().map(default).collect()
    }

    fn given_value(
        &mut self,
        clause: &'static str,
        node: &ast::Node,
        column: &Column,
        overrides: bool,
    ) -> Result<Expr> {
        check_assignable(column, overrides)?;
        self.scalar(clause, node)
    }

    fn on_conflict(
        &mut self,
        clause: &ast::OnConflictClause,
        layout: &Rc<Layout>,
        first: Slot,
    ) -> Result<OnConflict> {
        refuse([(self.level().written_view.is_some(), "ON CONFLICT through a view")])?;
        let updates = clause.action() == ast::OnConflictAction::OnconflictUpdate;
        let unique = (0..layout.indexes.len())
            .filter(|&index| layout.table.indexes[index].kind != catalog::IndexKind::Plain);
        let mut open_condition = Vec::new();
        let arbiters: Vec<usize> = match &clause.infer {
            Some(infer) => self.arbiters(infer, layout, first, unique.collect(), &mut open_condition)?,
            None if updates => {
                return Err(syntax_error(
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name",
                ));
            }
            None => unique.collect(),
        };
        for index in arbiters.iter().map(|&index| &layout.table.indexes[index]) {
            if updates && index.kind == catalog::IndexKind::Exclusion {
                return Err(Error::new(
                    code::WRONG_OBJECT_TYPE,
                    "ON CONFLICT DO UPDATE not supported with exclusion constraints",
                ));
            } else if index.deferral() != catalog::Deferral::NotDeferrable {
                let message = "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters";
                return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
        }
        // A conflict tells that some row has these values.
        for key in arbiters.iter().filter(|_| clause.infer.is_some()).flat_map(|&it| &layout.indexes[it].keys)
        {
            self.note_named(&key.shifted(first));
        }
        let (xmax, excluded) = (self.new_slot("xmax"), self.slots.len());
        if !updates {
            return Ok(OnConflict {
                arbiters,
                names_no_key: clause.infer.is_none(),
                excluded,
                xmax,
                update: None,
                open_condition,
            });
        }
        let relation = self.table_relation(layout.clone(), "excluded");
        self.note_unreadable_in_target(layout.table.oid, &relation);
        let relation = self.as_known_to_body(relation);
        self.add_relation(Relation { table: None, ..relation })?;
        let assignments = self.assignments(&clause.target_list, &layout.table, first)?;
        let condition = self.condition("WHERE", &clause.where_clause)?;
        self.level().relations.pop();
        Ok(OnConflict {
            arbiters,
            names_no_key: clause.infer.is_none(),
            excluded,
            xmax,
            update: Some(Update { assignments, condition, ..Update::default() }),
            open_condition,
        })
    }

    fn arbiters(
        &mut self,
        infer: &ast::InferClause,
        layout: &Layout,
        first: Slot,
        mut unique: Vec<usize>,
        open_condition: &mut Vec<Expr>,
    ) -> Result<Vec<usize>> {
        let indexes = &layout.table.indexes;
        if !infer.conname.is_empty() {
            let named = indexes.iter().find(|index| index.name == infer.conname && index.is_constraint());
            let meant = self.arbiter(infer, named.map(|index| index.oid));
            // One that is still being built lacks the old rows.
            unique.retain(|&index| Some(indexes[index].oid) == meant && indexes[index].ready);
            let message = format!(
                "constraint \"{}\" for table \"{}\" does not exist",
                infer.conname, layout.table.name
            );
            return if unique.is_empty() {
                Err(Error::new(code::UNDEFINED_OBJECT, message))
            } else {
                Ok(unique)
            };
        }
        let mut keys = Vec::new();
        for (place, element) in infer.index_elems.iter().enumerate() {
            let element = unpack!(element, IndexElem)?;
            keys.push(match &element.expr {
                Some(expression) => self.scalar("ON CONFLICT", expression)?.without_noop_casts(),
                None => {
                    self.target_column(&element.name, infer.location, Part::Item(place))?;
                    self.column(&[&element.name])?
                }
            });
        }
        let mut condition = self.condition("WHERE", &infer.where_clause)?;
        // The same words name an index that was stored under other rules.
        let mut stored =
            indexes.iter().flat_map(|it| it.sql()).filter_map(|it| Some(it.resolution.as_ref()?.rules));
        let mut other_keys = keys.clone();
        if let Some(rules) = stored.find(|&it| it != self.rules()) {
            self.borrowed_rules = Some(rules);
            let mut bind_again = || {
                for (key, element) in other_keys.iter_mut().zip(&infer.index_elems) {
                    if let Some(expression) = &unpack!(element, IndexElem)?.expr {
                        *key = self.scalar("ON CONFLICT", expression)?.without_noop_casts();
                    }
                }
                self.condition("WHERE", &infer.where_clause)
            };
            let again = bind_again();
            self.borrowed_rules = None;
            condition.extend(again?);
        }
        let within =
            |some: &[Expr], all: &[Expr]| some.iter().all(|one| all.iter().any(|other| other.is_same(one)));
        let shifted = |exprs: &[Expr]| exprs.iter().map(|expr| expr.shifted(first)).collect::<Vec<_>>();
        unique.retain(|&index| {
            let own = shifted(&layout.indexes[index].keys);
            indexes[index].ready
                && indexes[index].kind != catalog::IndexKind::Exclusion
                && (layout.family.is_none() || self.catalog.is_complete(layout.table.oid, indexes[index].oid))
                && [&keys, &other_keys].iter().any(|keys| within(&own, keys) && within(keys, &own))
        });
        // It then fails the write, and tells the reason.
        let is_stale = |&index: &usize| self.catalog.stale_storage.contains(&indexes[index].storage);
        let counts = |index: &usize| {
            is_stale(index)
                || shifted(&layout.indexes[*index].predicate).iter().all(|it| follows(&condition, it))
        };
        let has_parameters =
            condition.iter().any(|it| it.any(&mut |part| matches!(part.op, Op::Parameter(_))));
        if has_parameters && !unique.iter().all(counts) && !unique.iter().any(is_stale) {
            (*open_condition, self.needs_literals) = (condition, true);
        } else {
            unique.retain(counts);
        }
        // A body needs the index only when it runs. A dump restores it before any index.
        let is_only_defined = self.role.is_none() && self.level().target.is_some();
        if unique.is_empty() && !is_only_defined { Err(OnConflict::without_arbiter()) } else { Ok(unique) }
    }

    /// The new value of each column that is set. The old row's slots start at `first`.
    pub(super) fn assignments(
        &mut self,
        targets: &[ast::Node],
        table: &Table,
        first: Slot,
    ) -> Result<Vec<(usize, Expr)>> {
        let (mut partly_assigned, mut uncoerced) = (Vec::new(), Vec::new());
        let (mut assignments, mut source_row) = (Vec::<(usize, Expr)>::new(), Vec::new());
        for target in targets {
            let target = unpack!(target, ResTarget)?;
            let place = self.target_place(table, target).map_err(at(target.location))?;
            let (column, mut node) = (&table.columns[place], &**required(&target.val)?);
            self.require_for_target(Privileges::UPDATE, table, &[place])?;
            let earlier = assignments.iter().position(|assignment| assignment.0 == place);
            if earlier.is_some() && (target.indirection.is_empty() || !partly_assigned.contains(&place)) {
                return Err(syntax_error(format!("multiple assignments to same column \"{}\"", target.name)));
            }
            if !target.indirection.is_empty() {
                refuse([(
                    matches!(node.node, Some(Syntax::MultiAssignRef(_) | Syntax::SetToDefault(_))),
                    "this assignment to part of a column",
                )])?;
                check_assignable(column, false)?;
                let stored = Expr::slot(first + place, column.ty);
                let whole = earlier.map_or(stored, |earlier| assignments.remove(earlier).1);
                let new = self.scalar("UPDATE", node)?;
                let value = self.with_part(whole, &target.indirection, new)?;
                assignments.push((place, self.assign(value, column)?));
                partly_assigned.push(place);
                continue;
            }
            if let Some(Syntax::MultiAssignRef(multiple)) = &node.node {
                let (field, width) = (multiple.colno as usize - 1, multiple.ncolumns as usize);
                let mismatch = || syntax_error("number of columns does not match number of values");
                match required(&required(&multiple.source)?.node)? {
                    Syntax::RowExpr(row) if !row.args.iter().any(is_star) => {
                        node = row.args.get(field).filter(|_| row.args.len() == width).ok_or_else(mismatch)?
                    }
                    source => {
                        if field == 0 {
                            source_row = self.assigned_row(source, table, first)?;
                        }
                        let value = source_row
                            .get(field)
                            .filter(|_| source_row.len() == width)
                            .ok_or_else(mismatch)?;
                        let value = match value {
                            Some(value) => {
                                check_assignable(column, false)?;
                                self.assign_written(value.clone(), column)?
                            }
                            None => self.assigned_default(table, column)?,
                        };
                        assignments.push((place, value));
                        continue;
                    }
                }
            }
            let value = match node.node {
                Some(Syntax::SetToDefault(_)) => self.assigned_default(table, column)?,
                _ => {
                    uncoerced.push(place);
                    self.given_value("UPDATE", node, column, false)?
                }
            };
            assignments.push((place, value));
        }
        for (place, value) in assignments.iter_mut().filter(|it| uncoerced.contains(&it.0)) {
            *value = self.assign_written(
                std::mem::replace(value, Expr::null(Type::UNKNOWN)),
                &table.columns[*place],
            )?;
        }
        // PostgreSQL computes them in the order of the table's columns.
        if assignments.iter().any(|(_, value)| value.is_volatile()) {
            assignments.sort_by_key(|(place, _)| *place);
        }
        Ok(assignments)
    }

    /// For `SET column = DEFAULT`. Through a view, that means the default of the view's column, which has only its domain's.
    fn assigned_default(&mut self, table: &Table, column: &Column) -> Result<Expr> {
        if self.level().written_view.is_none() {
            return self.default_value(table, column);
        }
        check_assignable(column, false)?;
        self.default_value(table, &Column { default: None, ..column.clone() })
    }

    /// The values for `SET (a, b) = source`, where the syntax does not show how many there are. `None` is DEFAULT.
    fn assigned_row(&mut self, source: &Syntax, table: &Table, first: Slot) -> Result<Vec<Option<Expr>>> {
        match source {
            Syntax::RowExpr(row) => self.within_clause("UPDATE", Allows::Scalars, |binder| {
                let mut values = Vec::new();
                for item in &row.args {
                    match item.node {
                        Some(Syntax::SetToDefault(_)) => values.push(None),
                        _ => values.extend(binder.row(std::slice::from_ref(item))?.into_iter().map(Some)),
                    }
                }
                Ok(values)
            }),
            Syntax::SubLink(link) => {
                let mut values = self.row_subquery(link)?;
                let key = table.indexes[0].columns().into_iter().flatten().map(|place| first + place);
                let key: Vec<_> = key.collect();
                values.iter_mut().for_each(|it| super::volatile::once_for_each(it, &key));
                Ok(values.into_iter().map(Some).collect())
            }
            _ => Err(Error::unsupported("this source for a multiple-column UPDATE")),
        }
    }

    /// The target joined to `others`, whose subqueries cannot see it.
    fn rows_to_change(&mut self, layout: &Rc<Layout>, first: Slot, others: &[ast::Node]) -> Result<Plan> {
        let mut rows = Plan::scan(layout.clone(), first);
        for item in others {
            let mut other = self.source(item)?;
            if other.free(&[]).iter().any(|slot| layout.slots(first).contains(slot)) {
                let message =
                    format!("invalid reference to FROM-clause entry for table \"{}\"", layout.table.name);
                return Err(Error::new(code::INVALID_COLUMN_REFERENCE, message));
            }
            rows = rows.join(crate::plan::JoinKind::Inner, other, Vec::new());
        }
        Ok(rows)
    }

    pub(super) fn update(&mut self, statement: &ast::UpdateStmt) -> Result<Query> {
        self.within_level(|binder| {
            let (layout, first) = binder.target(Privileges::UPDATE, &statement.relation)?;
            let mut rows = binder.rows_to_change(&layout, first, &statement.from_clause)?;
            let filter = binder.where_clause(&mut rows, &statement.where_clause)?;
            let outputs = binder.returning(&statement.returning_clause)?;
            let assignments = binder.assignments(&statement.target_list, &layout.table, first)?;
            binder.require_select_if_read(&layout.table)?;
            let update = Update { assignments, ..Update::default() };
            let reach = binder.reach(&layout.table, first, PolicyCommand::Update)?;
            let checks = binder.row_checks(&layout.table, first, &[PolicyCommand::Update])?;
            let filter = Vec::from_iter(reach.filter.into_iter().chain(filter));
            if rows.read().range(layout.slots(first)).next().is_none() {
                binder.possible_deltas.push(Candidate { first, policy: reach.hidden_unless.clone() });
            }
            hide_unless(&mut rows, first, reach.hidden_unless);
            let write = Write { checks, ..Write::new(layout, first, Action::Update(update)) };
            binder.note_triggers(&write)?;
            Ok(Query { plan: rows.filter(filter).then(Node::Write(Box::new(write))), outputs })
        })
    }

    pub(super) fn delete(&mut self, delete: &ast::DeleteStmt) -> Result<Query> {
        self.within_level(|binder| {
            let (layout, first) = binder.target(Privileges::DELETE, &delete.relation)?;
            let mut rows = binder.rows_to_change(&layout, first, &delete.using_clause)?;
            let filter = binder.where_clause(&mut rows, &delete.where_clause)?;

            let outputs = binder.returning(&delete.returning_clause)?;
            binder.require_select_if_read(&layout.table)?;
            let reach = binder.reach(&layout.table, first, PolicyCommand::Delete)?;
            let mut rows = rows.filter(reach.filter.into_iter().chain(filter).collect());
            hide_unless(&mut rows, first, reach.hidden_unless);
            let write = Write::new(layout, first, Action::Delete);
            binder.note_triggers(&write)?;
            Ok(Query { plan: rows.then(Node::Write(Box::new(write))), outputs })
        })
    }
}

/// Whether a row of VALUES has something like `NEW.*`, which stands for several values.
fn has_star(row: &ast::Node) -> bool {
    unpack!(row, List).is_ok_and(|row| row.items.iter().any(is_star))
}

fn is_star(item: &ast::Node) -> bool {
    let path = match &item.node {
        Some(Syntax::ColumnRef(column)) => &column.fields,
        Some(Syntax::AIndirection(path)) => &path.indirection,
        _ => return false,
    };
    path.iter().any(|it| unpack!(it, AStar).is_ok())
}

fn check_assignable(column: &Column, overrides: bool) -> Result<()> {
    if column.generated == Generated::Stored || column.generated == Generated::IdentityAlways && !overrides {
        let message = format!("cannot give column \"{}\" a value other than DEFAULT", column.name);
        return Err(Error::new(code::GENERATED_ALWAYS, message));
    }
    Ok(())
}

pub fn check_distinct(table: &Table, places: &[usize]) -> Result<()> {
    match (0..places.len()).find(|&index| places[..index].contains(&places[index])) {
        Some(index) => {
            let message =
                format!("column \"{}\" specified more than once", table.columns[places[index]].name);
            Err(Error::new(code::DUPLICATE_COLUMN, message))
        }
        None => Ok(()),
    }
}
