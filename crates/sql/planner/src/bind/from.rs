//! FROM: tables, views, subqueries, functions and joins.

use std::rc::Rc;

use catalog::system;
use catalog::{Column, ColumnState, Meaning, Object, Privileges, View, undefined_relation};
use parser::{
    Name, Syntax, ast, malformed, parse, refuse, required, strings, syntax_error, unpack, unsupported,
};
use types::{Error, Function, Kind, Result, Text, Type, code};

use super::collation::Derived;
use super::expression::at;
use super::lock::{Lockable, Use};
use super::query::column_name;
use super::resolve::Edit;
use super::routine::named_results;
use super::scope::{Allows, Grouping, Relation, RightSides, only_match, unqualified};
use super::{Binder, Output, Query};
use crate::plan::expression::{Effect, Expr, Op, SizeOf, Slot};
use crate::plan::{Callee, JoinKind, Layout, Node, OutputColumn, Plan, SetCall};

impl<'a> Binder<'a> {
    /// Joins `items`, and brings their names into this level.
    pub(super) fn from(&mut self, items: &[ast::Node]) -> Result<Plan> {
        let mut plan: Option<Plan> = None;
        for item in items {
            let right = self.source(item)?;
            plan = Some(match plan {
                Some(left) => left.join(JoinKind::Inner, right, Vec::new()),
                None => right,
            });
        }
        Ok(plan.unwrap_or_default())
    }

    pub(super) fn source(&mut self, item: &ast::Node) -> Result<Plan> {
        self.check_size()?;
        refuse([(self.level().relations.len() > 500, "joining more than 500 relations")])?;
        let earlier_uses = self.uses.len();
        let ((plan, mut relation), alias) = match required(&item.node)? {
            Syntax::JoinExpr(join) if join.alias.is_some() => return self.aliased_join(join),
            Syntax::JoinExpr(join) => return self.join(join),
            Syntax::RangeVar(name) => (self.named_source(name)?, &None),
            Syntax::RangeFunction(function) => (self.function_source(function)?, &None),
            Syntax::RangeSubselect(subselect) => {
                let select = unpack!(required(&subselect.subquery)?, SelectStmt)?;
                if subselect.alias.is_none() && !self.was_accepted_before() && self.scope.is_none() {
                    return Err(syntax_error("subquery in FROM must have an alias"));
                }
                let hidden = if subselect.lateral { 0 } else { self.level().relations.len() };
                let query = self.hiding(hidden, |binder| binder.select(select))?;
                let Query { mut plan, outputs: columns } = self.materialize_outputs(query)?;
                if subselect.lateral {
                    let beside = plan.free(&[]).split_off(&self.level().first_slot);
                    plan.is_unmerged |= is_tested_within_outer_join(&plan, &beside, false);
                }
                let plan = if subselect.lateral { self.keep_lateral(plan) } else { plan };
                let is_constant = !select.values_lists.is_empty();
                ((plan, Relation { columns, is_constant, ..Relation::default() }), &subselect.alias)
            }
            other => return Err(unsupported(other)),
        };
        if let Some(Syntax::RangeVar(written)) = &item.node {
            relation.home = self.home_of(written, &relation);
            if self.is_noting()
                && relation.home.is_some()
                && self.level().relations.iter().any(|it| it.name == relation.name)
            {
                self.note_rival_source(written.location);
            }
        }
        if relation.table.is_none() && !relation.is_constant {
            relation.lockable =
                Some(Lockable::of(&[&plan], self.uses[earlier_uses..].to_vec(), &self.inlining));
        }
        self.add_relation(aliased(relation, alias)?)?;
        Ok(plan)
    }

    /// Puts every output in a slot that the plan writes, so that an outer join can make it NULL.
    pub(super) fn materialize_outputs(&mut self, mut query: Query) -> Result<Query> {
        self.settle_outputs(&mut query)?;
        let (written, mut projected) = (query.plan.written(), Vec::new());
        let mut taken = crate::plan::Slots::new();
        for output in &mut query.outputs {
            if !output.value.as_slot().is_some_and(|slot| written.contains(&slot) && taken.insert(slot)) {
                let (slot, ty) = (self.slot_like(output), output.value.ty);
                projected.push((slot, std::mem::replace(&mut output.value, Expr::slot(slot, ty))));
            }
        }
        let is_unmerged = query.plan.is_unmerged;
        Ok(Query { plan: Plan { is_unmerged, ..query.plan.project(projected) }, outputs: query.outputs })
    }

    /// The relation has its aliases.
    fn named_source(&mut self, written: &ast::RangeVar) -> Result<(Plan, Relation)> {
        let (name, resolved) = (Name::of(written), self.resolved_source(written));
        if resolved.is_none()
            && let Some(query) = self
                .cte_reference(name)
                .map_err(at(written.location))?
                .map_or_else(|| self.transition_table(name), |cte| Ok(Some(cte)))?
        {
            let (name, columns) = (name.name.into(), query.outputs);
            let relation = Relation { name, columns, is_constant: true, ..Relation::default() };
            return Ok((query.plan, aliased(relation, &written.alias)?));
        }
        let mut given = self.within.iter().flat_map(|within| &within.known_sources);
        let given = given.find(|source| source.written == name.to_string()).cloned();
        let known = resolved
            .as_ref()
            .map(|it| (it.oid, &it.columns))
            .or(given.as_ref().map(|it| (it.oid, &it.columns)));
        let looked_up = || {
            let object = self
                .catalog
                .find(catalog::Among::Relations, name, &self.search_path)
                .filter(|it| it.identity().2 == name.name);
            system::find(self.catalog, name, &self.search_path)
                .map(|table| table.oid)
                .or(object.map(Object::oid))
        };
        let oid = known.map(|known| known.0).or_else(|| looked_up().filter(|_| !self.is_resolved()));
        let oid = oid.ok_or_else(|| undefined_relation(name)).map_err(at(written.location))?;
        let (plan, mut relation, columns) =
            self.relation_by_oid(oid, name, written.inh).map_err(at(written.location))?;
        // A view knows the columns by the names that they had for it, and knows none that came later.
        if let Some((_, names)) = known.filter(|_| !columns.is_empty()) {
            let places = (0..columns.len()).filter(|&place| columns[place].state == ColumnState::Visible);
            for (place, column) in places.zip(std::mem::take(&mut relation.columns)) {
                match names.get(place) {
                    Some(name) => relation.columns.push(Output { name: name.as_str().into(), ..column }),
                    None => relation.later_columns.push(column),
                }
            }
        }
        let relation = match resolved.filter(|_| !columns.is_empty()) {
            Some(source) => Relation { name: source.name.as_str().into(), ..relation },
            None => aliased(relation, &written.alias)?,
        };
        self.note_source(written, oid, columns, &relation);
        Ok((plan, relation))
    }

    /// Also returns the columns of a table or a view.
    fn relation_by_oid(
        &mut self,
        oid: u32,
        name: Name,
        has_partitions: bool,
    ) -> Result<(Plan, Relation, &'a [Column])> {
        let relation = |columns| Relation { name: name.name.into(), columns, ..Relation::default() };
        let Some(object) = self.catalog.get(oid) else {
            self.require(Privileges::SELECT, oid)?;
            let table = system::TABLES.iter().find(|table| table.oid == oid);
            let (table, first) = (table.ok_or_else(|| undefined_relation(name))?, self.slots.len());
            let column = |&(name, ty): &(&str, Type)| Output {
                name: name.into(),
                value: Expr::slot(self.new_slot(name), self.type_from_catalog(ty)),
            };
            let mut columns: Vec<_> = table.columns.iter().map(column).collect();
            self.slots[first..]
                .iter_mut()
                .for_each(|slot| slot.collation = Derived::Implicit(types::Collation::C));
            self.mark_unknown_columns(table, first);
            // An estimate takes a sample of its table, so it is made only for the rows of which it is asked.
            if let Some(place) = columns.iter().position(|it| matches!(&*it.name, "reltuples" | "n_live_tup"))
            {
                let rows = Expr::new(
                    Op::Effect(Effect::Size(SizeOf::Rows)),
                    vec![columns[0].value.clone()],
                    Type::INT8,
                );
                columns[place].value = self.coerce(rows, table.columns[place].1)?;
            }
            let hidden_column = columns.pop_if(|last| last.name == "tableoid");
            let plan = Plan::leaf(Node::System { table, first, sought: None });
            return Ok((plan, Relation { hidden_column, ..relation(columns) }, &[]));
        };
        let has_all_columns =
            self.require_on_columns(self.role, Privileges::SELECT, (oid, !self.is_resolved()), &[]);
        // A write asks for its own rights to what it goes through.
        let is_written = self.written_views.last() == Some(&oid);
        let has_all_columns = if is_written { true } else { has_all_columns? };
        self.uses.push(Use { object: oid, role: self.role, first: self.slots.len() });
        let (plan, relation, columns): (_, _, &[Column]) = match object {
            Object::Table(table) => {
                self.require_up_to_date(table)?;
                self.require_not_withdrawn(oid)?;
                let layout =
                    if has_partitions { self.layout_for_statement(table)? } else { self.layout(table)? };
                let first = self.slots.len();
                let (plan, relation) = match self.written_views.pop_if(|_| is_written) {
                    Some(_) => (Plan::scan(layout.clone(), first), self.table_relation(layout, name.name)),
                    None => self.read_table(layout, name.name)?,
                };
                (plan, relation, &table.columns)
            }
            Object::View(view) => {
                let query = self.view(view)?;
                let row_type = Some(Type::composite(view.oid));
                let field_names = Some(query.outputs.iter().map(|output| output.name.clone()).collect());
                (query.plan, Relation { row_type, field_names, ..relation(query.outputs) }, &view.columns)
            }
            Object::Sequence(sequence) => {
                let query = self.sequence_row(sequence.oid)?;
                (query.plan, relation(query.outputs), &[])
            }
            _ => return Err(undefined_relation(name)),
        };
        if !has_all_columns {
            self.note_unreadable(oid, &relation.columns);
        }
        Ok((plan, relation, columns))
    }

    /// Gives each of a table's columns a slot.
    pub(super) fn table_relation(&mut self, layout: Rc<Layout>, name: &str) -> Relation {
        let first = self.slots.len();
        let known = self.tables.len();
        self.named_relations.push(layout.table.oid);
        match &layout.family {
            Some(family) => {
                self.tables.extend(family.root.forks().iter().map(|fork| fork.layout.clone()));
                self.tables.extend(family.leaves.iter().map(|leaf| leaf.layout.clone()));
            }
            None => self.tables.push(layout.clone()),
        }
        let indexes = self.tables[known..].iter().flat_map(|layout| &layout.indexes);
        let mut indexed = indexes.flat_map(|index| index.keys.iter().chain(&index.predicate));
        self.needs_literals |= indexed.any(|expr| expr.any(&mut |part| part.as_constant().is_some()));
        let columns = self.column_slots(&layout.table, name);
        Relation {
            name: name.into(),
            columns,
            row_type: Some(Type::composite(layout.table.oid)),
            hidden_column: super::partition::table_oid(&layout, first),
            table: Some((layout, first)),
            ..Relation::default()
        }
    }

    pub(super) fn column_slots(&mut self, table: &catalog::Table, qualifier: &str) -> Vec<Output> {
        let first = self.slots.len();
        for (place, column) in table.columns.iter().enumerate() {
            let slot = self.new_slot(format!("{qualifier}.{}", column.name));
            self.slots[slot].modifier = column.modifier;
            self.slots[slot].domain = column.domain;
            self.slots[slot].collation = Derived::of_column(column.collation);
            self.slots[slot].origin = (table.oid, table.attribute_number(place));
        }
        let output = |(place, column): (usize, &Column)| Output {
            name: column.name.as_str().into(),
            value: Expr::slot(first + place, column.ty),
        };
        table.visible().map(output).collect()
    }

    /// Binds a query that sees nothing of the statement that uses it, and may take another role.
    pub(super) fn apart_from_statement(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<Query>,
    ) -> Result<Query> {
        let outer: Vec<_> =
            self.levels.iter_mut().map(|level| std::mem::take(&mut level.relations)).collect();
        let (within, ctes, role) = (self.within.take(), std::mem::take(&mut self.cte_names), self.role);
        let query = bind(self);
        (self.within, self.cte_names, self.role) = (within, ctes, role);
        self.levels.iter_mut().zip(outer).for_each(|(level, relations)| level.relations = relations);
        query
    }

    pub(super) fn view(&mut self, view: &View) -> Result<Query> {
        let Some(Syntax::SelectStmt(select)) = parse(&view.query.text)?.pop() else {
            return Err(malformed());
        };
        self.views.push(view.oid);
        self.named_relations.push(view.oid);
        let is_written = self.written_views.pop_if(|next| *next == view.oid).is_some();
        let mut query = self.apart_from_statement(|binder| {
            binder.role = binder.role.map(|_| {
                if view.security.is_invoker { binder.context.role() } else { binder.catalog.owner(view.oid) }
            });
            binder.enter(&view.query, 0);
            binder.select(&select).and_then(|query| binder.materialize_outputs(query))
        })?;
        self.require_not_withdrawn(view.oid)?;
        if is_written {
            // No other filter is empty, so this tells where the view's own conditions begin.
            query.plan = query.plan.then(Node::Filter(Vec::new()));
        } else if view.security.is_barrier {
            query.plan = Plan { is_unmerged: true, ..query.plan.behind_barrier() };
        }
        for ((output, column), number) in query.outputs.iter_mut().zip(&view.columns).zip(1..=i16::MAX) {
            output.name = column.name.as_str().into();
            if let Some(slot) = output.value.as_slot() {
                self.slots[slot].view_column = Some((view.oid, number));
            }
        }
        Ok(query)
    }

    /// The query that fills a materialized view.
    pub fn refresh(mut self, view: &View) -> Result<crate::plan::Program> {
        let query = self.view(view)?;
        self.finish(query, "SELECT")
    }

    /// A sequence, read as a table of one row.
    fn sequence_row(&mut self, oid: u32) -> Result<Query> {
        self.has_effects = true;
        let state =
            Expr::new(Op::Effect(Effect::SequenceState), vec![Expr::constant(oid, Type::OID)], Type::RECORD);
        let columns = [("last_value", Type::INT8), ("log_cnt", Type::INT8), ("is_called", Type::BOOL)];
        let slots: Vec<_> = columns.iter().map(|column| self.new_slot(column.0)).collect();
        let output = |(&(name, ty), &slot): (&(&str, Type), &Slot)| Output {
            name: name.into(),
            value: Expr::slot(slot, ty),
        };
        let outputs = columns.iter().zip(&slots).map(output).collect();
        let calls = vec![SetCall { call: state, slots, spread: true, is_in_select_list: false }];
        Ok(Query { plan: Plan::leaf(Node::Functions { calls, ordinality: None }), outputs })
    }

    /// The relation has its aliases.
    fn function_source(&mut self, source: &ast::RangeFunction) -> Result<(Plan, Relation)> {
        if !source.coldeflist.is_empty() {
            let (plan, relation) = self.defined_function_source(source)?;
            return Ok((plan, aliased(relation, &source.alias)?));
        }
        let mut named = Vec::new();
        for item in &source.functions {
            let [function, definitions] = &unpack!(item, List)?.items[..] else { return Err(malformed()) };
            refuse([(definitions.node.is_some(), "a column definition list in ROWS FROM")])?;
            let calls =
                self.within_clause("FROM", Allows::Scalars, |binder| binder.source_calls(function))?;
            named.extend(calls.into_iter().map(|call| (column_name(function).0, call)));
        }
        let alias = source.alias.as_ref().filter(|_| named.len() == 1).map(|alias| alias.aliasname.as_str());
        let mut relation = Relation { name: named[0].0.into(), is_constant: true, ..Relation::default() };
        // Without an alias, it and its column would be renamed with the function.
        if let ([(name, call)], None) = (&named[..], &source.alias)
            && matches!(call.op, Op::Routine(_) | Op::Inline(_))
            && let Some(Ok(written)) =
                unpack!(source.functions[0], List)?.items.first().map(|it| unpack!(it, FuncCall))
        {
            self.note_edit(written.location, || Edit::NameSource((*name).into(), source.is_rowsfrom));
        }
        let mut calls = Vec::new();
        for (name, call) in named {
            let results = match self.catalog.get(call.ty.composite_id().unwrap_or(0)).and_then(Object::fields)
            {
                Some(fields) => fields.map(|field| (field.name.as_str().into(), field.ty)).collect(),
                None => named_results(&call),
            };
            let outputs = match &call.op {
                _ if !results.is_empty() => results.iter().map(|(name, ty)| (name.as_str(), *ty)).collect(),
                Op::Call(function) if !function.columns.is_empty() => function.columns.to_vec(),
                Op::Effect(effect) if !effect.columns().is_empty() => effect.columns().to_vec(),
                _ if call.ty == Type::RECORD => {
                    return Err(match call.op {
                        Op::Routine(_) => syntax_error(
                            "a column definition list is required for functions returning \"record\"",
                        ),
                        _ => Error::unsupported("a function in FROM that returns records"),
                    });
                }
                _ => vec![(alias.unwrap_or(name), call.ty)],
            };
            let slots: Vec<_> =
                outputs.iter().map(|&(name, ty)| self.add_column(&mut relation, name, ty)).collect();
            match self.declared_fields(&call).filter(|_| call.ty.is_record()) {
                Some(fields) => {
                    slots.iter().zip(fields.iter()).for_each(|(&slot, it)| self.declare_as(slot, it))
                }
                None => slots.iter().try_for_each(|&slot| self.derive_slot(slot, [&call]))?,
            }
            calls.push(SetCall { spread: call.ty.is_record(), call, slots, is_in_select_list: false });
        }
        // They are all called again whenever an outer value changes. PostgreSQL calls only those that use it.
        let outer_values = |call: &SetCall| {
            let mut slots = crate::plan::Slots::new();
            call.call.add_slots_to(&mut slots);
            slots
        };
        let all: crate::plan::Slots = calls.iter().flat_map(outer_values).collect();
        refuse([(
            calls.iter().any(|call| call.call.is_volatile() && outer_values(call) != all),
            "a volatile function in ROWS FROM beside one that uses other outer columns",
        )])?;
        let ordinality = source.ordinality.then(|| self.add_column(&mut relation, "ordinality", Type::INT8));
        relation.is_scalar = relation.columns.len() == 1 && !calls[0].spread;
        if let ([only], None) = (&calls[..], ordinality) {
            relation.row_type = only.call.ty.composite_id().map(Type::composite);
            relation.field_names =
                relation.row_type.map(|_| relation.columns.iter().map(|it| it.name.clone()).collect());
        }
        let widths =
            calls.iter().map(|it| (it.call.ty, it.slots.len())).chain(ordinality.map(|_| (Type::INT8, 1)));
        let relation = self.name_results(source, relation, &widths.collect::<Vec<_>>())?;
        Ok((self.rows_of_calls(calls, ordinality)?, relation))
    }

    /// `function(…) AS (name type, …)`, for a function that returns records of any shape.
    fn defined_function_source(&mut self, source: &ast::RangeFunction) -> Result<(Plan, Relation)> {
        let ([item], false) = (&source.functions[..], source.ordinality) else {
            return Err(syntax_error("a column definition list cannot be used here"));
        };
        let mut columns = Vec::new();
        for definition in &source.coldeflist {
            let definition = unpack!(definition, ColumnDef)?;
            let (ty, modifier) = self.type_name(required(&definition.type_name)?)?;
            let collation = match &definition.coll_clause {
                Some(clause) => self.collation_named(&clause.collname, ty)?,
                None => None,
            };
            columns.push(Column { collation, ..Column::new(&definition.colname, ty, modifier) });
        }
        let function = unpack!(item, List)?.items.first().ok_or_else(malformed)?;
        let call =
            self.within_clause("FROM", Allows::Scalars, |binder| binder.call_with_shape(function, &columns))?;
        let (mut slots, mut outputs) = (Vec::new(), Vec::new());
        for column in &columns {
            slots.push(self.new_slot(column.name.as_str()));
            self.slots.last_mut().expect("one has just been added").collation =
                Derived::of_column(column.collation);
            let value = self.assign(Expr::slot(self.slots.len() - 1, column.ty), column)?;
            outputs.push(Output { name: column.name.as_str().into(), value });
        }
        let plan =
            self.rows_of_calls(vec![SetCall { call, slots, spread: true, is_in_select_list: false }], None)?;
        let Query { plan, outputs: columns } = self.materialize_outputs(Query { plan, outputs })?;
        Ok((
            plan,
            Relation {
                name: column_name(function).0.into(),
                columns,
                is_constant: true,
                ..Relation::default()
            },
        ))
    }

    fn call_with_shape(&mut self, function: &ast::Node, columns: &[Column]) -> Result<Expr> {
        let redundant =
            || syntax_error("a column definition list is only allowed for functions returning \"record\"");
        let written = unpack!(function, FuncCall).map_err(|_| redundant())?;
        if let Some(mut call) = self.routine_call(written, false)? {
            let Op::Routine(callee) = &mut call.op else { return Err(redundant()) };
            if call.ty != Type::RECORD || callee.columns.is_some() {
                return Err(redundant());
            }
            *callee = Rc::new(Callee {
                routine: callee.routine.clone(),
                columns: Some(columns.iter().map(OutputColumn::of).collect()),
                collation: callee.collation,
            });
            return Ok(call);
        }
        // `json_to_record` and its kin populate a record of NULLs.
        let name = self.function_name(written)?;
        let Some((prefix @ ("json" | "jsonb"), rest)) = name.split_once("_to_record") else {
            return Err(Error::unsupported(format_args!("a column definition list for {name}")));
        };
        let names = columns.iter().map(|column| column.name.as_str().into()).collect();
        let nulls = columns.iter().map(|column| Expr::null(column.ty)).collect();
        let mut arguments = vec![Expr::new(Op::Record(names), nulls, Type::RECORD)];
        arguments.extend(self.expressions(&written.args)?);
        self.function(&format!("{prefix}_populate_record{rest}"), arguments)
    }
    fn add_column(&mut self, relation: &mut Relation, name: &str, ty: Type) -> Slot {
        let slot = self.new_slot(name);
        relation.columns.push(Output { name: name.into(), value: Expr::slot(slot, ty) });
        slot
    }

    /// One call, but for `unnest` of several arrays.
    fn source_calls(&mut self, function: &ast::Node) -> Result<Vec<Expr>> {
        if let Some(Syntax::FuncCall(call)) = &function.node
            && let Some(call) = self.routine_call(call, false)?
        {
            refuse([(call.ty == Type::TRIGGER, "calling a trigger's function directly")])?;
            return Ok(vec![call]);
        }
        if let Some(Syntax::FuncCall(call)) = &function.node
            && let name = self.function_name(call)?
            && Function::kind_of(name) == Some(Kind::Set)
        {
            let arguments = self.positional_arguments(name, &call.args)?;
            if name == "unnest" && !arguments.is_empty() {
                return arguments.into_iter().map(|array| self.function(name, vec![array])).collect();
            }
            return Ok(vec![self.function(name, arguments)?]);
        }
        Ok(vec![self.expression(function)?])
    }

    /// Its alias hides the names within it, so those may be the same as others.
    fn aliased_join(&mut self, join: &ast::JoinExpr) -> Result<Plan> {
        let level = self.level();
        let outer = std::mem::replace(&mut level.first_rival, level.relations.len());
        let plan = self.join(join)?;
        self.level().first_rival = outer;
        let whole = self.level().relations.pop().expect("the join has added it");
        self.add_relation(whole).map(|()| plan)
    }

    fn join(&mut self, join: &ast::JoinExpr) -> Result<Plan> {
        let (start, earlier_uses) = (self.level().relations.len(), self.uses.len());
        let kind = join.jointype();
        let is_outer = |kept| kind == kept || kind == ast::JoinType::JoinFull;
        let side = |binder: &mut Self, item: &Option<Box<ast::Node>>, is_outer: bool| {
            let part = is_outer.then_some("an outer join");
            binder.without_recursion(part, |binder| binder.source(required(item)?))
        };
        let mut left = side(self, &join.larg, is_outer(ast::JoinType::JoinRight))?;
        let middle = self.level().relations.len();
        let mut right = side(self, &join.rarg, is_outer(ast::JoinType::JoinLeft))?;
        // An alias hides the tables within the join, but not from FOR UPDATE.
        let lockable = join
            .alias
            .as_ref()
            .map(|_| Lockable::of(&[&left, &right], self.uses[earlier_uses..].to_vec(), &self.inlining));
        let mut condition = self.hiding(start, |binder| binder.condition("JOIN/ON", &join.quals))?;
        if condition.iter().any(Expr::is_volatile) {
            let from = if is_outer(ast::JoinType::JoinLeft) { middle } else { start };
            let to = if is_outer(ast::JoinType::JoinRight) { middle } else { self.level().relations.len() };
            self.once_for_each_row(&mut condition, &mut [&mut left, &mut right], from..to);
        }
        if is_outer(ast::JoinType::JoinRight) {
            left = self.mark_presence(left, start..middle);
        }
        if is_outer(ast::JoinType::JoinLeft) {
            let end = self.level().relations.len();
            right = self.mark_presence(right, middle..end);
        }
        let relations = &self.level().relations;
        let sides = [&relations[start..middle], &relations[middle..]]
            .map(|side| unqualified(side).cloned().collect::<Vec<_>>());
        let columns = self.join_columns(join, sides, &mut condition)?;
        if let Some(alias) = join.alias.as_ref().filter(|alias| !alias.colnames.is_empty()) {
            self.note_use(columns.iter().take(alias.colnames.len()).map(|column| &column.value));
            self.note_anywhere(Meaning::Positions);
        }
        let relations = &mut self.level().relations;
        if join.alias.is_some() {
            relations.truncate(start);
        }
        relations[start..].iter_mut().for_each(|relation| relation.qualified_only = true);
        relations
            .retain(|relation| !(relation.is_join && relation.qualified_only && relation.name.is_empty()));
        if join.join_using_alias.is_some() && join.alias.is_none() {
            let columns = columns[..join.using_clause.len()].to_vec();
            let common = Relation { columns, is_join: true, qualified_only: true, ..Relation::default() };
            self.add_relation(aliased(common, &join.join_using_alias)?)?;
        }
        self.add_relation(aliased(
            Relation { columns, is_join: true, lockable, ..Relation::default() },
            &join.alias,
        )?)?;
        let is_inner_or_left = matches!(join.jointype(), ast::JoinType::JoinInner | ast::JoinType::JoinLeft);
        if !is_inner_or_left && !right.free(&[]).is_disjoint(&left.written()) {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            return Err(Error::new(code::INVALID_COLUMN_REFERENCE, message));
        }
        Ok(match join.jointype() {
            ast::JoinType::JoinLeft => left.join(JoinKind::Left, right, condition),
            ast::JoinType::JoinRight => right.join(JoinKind::Left, left, condition),
            ast::JoinType::JoinFull => left.join(JoinKind::Full, right, condition),
            _ => left.join(JoinKind::Inner, right, condition),
        })
    }

    /// Gives the relations on the outer side of a join a way to tell a missing row from one of NULLs.
    fn mark_presence(&mut self, plan: Plan, relations: std::ops::Range<usize>) -> Plan {
        let slot = self.new_slot("present");
        for relation in &mut self.level().relations[relations] {
            let key = relation.table.as_ref().map(|(layout, first)| first + layout.key[0]);
            relation.presence.get_or_insert(Expr::slot(key.unwrap_or(slot), Type::UNKNOWN));
        }
        plan.project(vec![(slot, Expr::constant(true, Type::BOOL))])
    }

    /// The columns that a join shows. Those of USING come first, and add to `condition`.
    fn join_columns(
        &mut self,
        join: &ast::JoinExpr,
        sides: [Vec<Output>; 2],
        condition: &mut Vec<Expr>,
    ) -> Result<Vec<Output>> {
        let [left, right] = &sides;
        let mut using: Vec<Text> = strings(&join.using_clause)?.into_iter().map(Text::from).collect();
        if join.is_natural {
            using.extend(
                left.iter()
                    .map(|column| column.name.clone())
                    .filter(|name| right.iter().any(|other| other.name == *name)),
            );
        }
        let mut columns = Vec::new();
        for name in &using {
            let find = |side: &[Output]| {
                let missing =
                    || format!("column \"{name}\" specified in USING clause does not exist in both tables");
                let found = only_match(side.iter(), name)?.map(|column| column.value.clone());
                found.ok_or_else(|| Error::new(code::UNDEFINED_COLUMN, missing()))
            };
            let mut pair = vec![find(left)?, find(right)?];
            self.note_use(&pair);
            pair.iter().try_for_each(|column| self.require_known(column))?;
            condition.push(self.operator("=", pair.clone())?);
            let written = pair.clone();
            let ty = self.unify("JOIN/USING", pair.iter_mut().collect())?;
            let has_one_domain = self.domain_of(&pair[0]) == self.domain_of(&pair[1]);
            let mut value = match join.jointype() {
                ast::JoinType::JoinFull => Expr::new(Op::Coalesce, pair, ty),
                ast::JoinType::JoinRight => pair.remove(1),
                ast::JoinType::JoinInner if self.shows_right_side(&written, ty) => pair.remove(1),
                _ => pair.remove(0),
            };
            if !has_one_domain && self.domain_of(&value).is_some() {
                let plain = self.try_coerce(value, ty, types::NO_MODIFIER, types::Coercion::Explicit)?;
                value = plain.expect("a type converts to itself");
            }
            columns.push(Output { name: name.clone(), value });
        }
        columns.extend(sides.into_iter().flatten().filter(|column| !using.contains(&column.name)));
        Ok(columns)
    }

    /// PostgreSQL's inner join shows the right side's column of USING if only the left side's needs a cast to `ty`.
    fn shows_right_side(&mut self, pair: &[Expr], ty: Type) -> bool {
        let needs_cast = |value: &Expr| value.ty != ty || !self.is_undeclared(value);
        if !needs_cast(&pair[0]) || needs_cast(&pair[1]) {
            return false;
        }
        let level = self.level();
        let matters =
            matches!(ty, Type::NUMERIC | Type::FLOAT8 | Type::BPCHAR | Type::CITEXT | Type::INTERVAL)
                || level.grouping == Grouping::Sets;
        let is_shown = match level.right_sides {
            RightSides::Nowhere => false,
            RightSides::WhereItMatters => matters,
            RightSides::Everywhere => true,
        };
        level.has_right_side_shown |= is_shown;
        level.has_right_side_hidden |= !is_shown;
        is_shown
    }
}

pub fn aliased(mut relation: Relation, alias: &Option<ast::Alias>) -> Result<Relation> {
    if let Some(alias) = alias {
        relation.name = alias.aliasname.as_str().into();
        rename_columns(&mut relation.columns, &alias.aliasname, &alias.colnames)?;
    }
    Ok(relation)
}

pub fn rename_columns(columns: &mut [Output], relation: &str, names: &[ast::Node]) -> Result<()> {
    if names.len() > columns.len() {
        let (has, named) = (columns.len(), names.len());
        let message =
            format!("table \"{relation}\" has {has} columns available but {named} columns specified");
        return Err(Error::new(code::INVALID_COLUMN_REFERENCE, message));
    }
    columns.iter_mut().zip(strings(names)?).for_each(|(column, name)| column.name = name.into());
    Ok(())
}

/// Whether a condition of an outer join in `plan`, or one below such a join, reads some of `slots`. PostgreSQL does not
/// merge a `LATERAL` subquery that reads the tables beside it there.
fn is_tested_within_outer_join(plan: &Plan, slots: &crate::plan::Slots, mut is_within: bool) -> bool {
    governor::work(1);
    let conjuncts = match &plan.node {
        _ if plan.is_unmerged => return false,
        Node::Filter(conjuncts) => &conjuncts[..],
        Node::Join(join) => {
            is_within |= join.kind != JoinKind::Inner;
            &join.condition
        }
        _ => &[],
    };
    is_within && conjuncts.iter().any(|it| it.reads(|slot| slots.contains(&slot)))
        || plan.inputs.iter().any(|input| is_tested_within_outer_join(input, slots, is_within))
}
