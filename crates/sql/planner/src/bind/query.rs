//! SELECT, VALUES and set operations.
//!
//! A query's outputs stay expressions over its last operator's slots for as long as they can. That
//! lets a literal take its type from an enclosing INSERT or UNION, and spares rows that LIMIT drops.

use parser::{Name, Syntax, ast, refuse, required, syntax_error, unpack};
use types::{Error, Result, Text, Type, code};

use super::expression::star_qualifier;
use super::key::{narrower_column, replace_copies};
use super::scope::{Allows, Grouping, Level, RightSides, only_match, unqualified};
use super::typing::check_comparable;
use super::{Binder, Output, Query};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{Limit, Node, Plan, Slots, SortKey, Union};

/// What a SELECT computes after grouping.
pub(super) struct Selection {
    pub outputs: Vec<Output>,
    /// Each key's slot is a place in `keys`.
    order: Vec<SortKey>,
    /// Those of ORDER BY, then those of DISTINCT.
    keys: Vec<Expr>,
    /// For each key, the place of the output that it names, if any.
    named: Vec<Option<usize>>,
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::SelectStmt) -> Result<Query> {
        refuse([
            (select.into_clause.is_some(), "SELECT INTO"),
            (select.limit_option() == ast::LimitOption::WithTies, "FETCH WITH TIES"),
        ])?;
        let mut query = self.with(&select.with_clause, |binder| {
            binder.within_query(|binder| match (&select.larg, &select.rarg) {
                (Some(left), Some(right)) => {
                    let counts = select.all && select.op() != ast::SetOperation::SetopUnion;
                    let subtracts = select.op() == ast::SetOperation::SetopExcept;
                    let part = |is_barred: bool| is_barred.then_some("INTERSECT ALL or EXCEPT");
                    let left = binder.without_recursion(part(counts), |binder| binder.select(left))?;
                    let right =
                        binder.without_recursion(part(counts || subtracts), |binder| binder.select(right))?;
                    let combined = binder.set_operation(select, left, right)?;
                    binder.order_and_limit(select, combined)
                }
                _ if !select.values_lists.is_empty() => {
                    let values = binder.values(&select.values_lists)?;
                    binder.order_and_limit(select, values)
                }
                _ => binder.simple_select_of_any_release(select),
            })
        })?;
        query.plan.is_unmerged |= select.with_clause.is_some()
            || select.larg.is_some()
            || !(select.sort_clause.is_empty() && select.locking_clause.is_empty())
            || select.limit_count.is_some()
            || select.limit_offset.is_some()
            || query.outputs.iter().any(|output| output.value.is_volatile());
        Ok(query)
    }

    fn within_query(&mut self, bind: impl FnOnce(&mut Self) -> Result<Query>) -> Result<Query> {
        self.within_level(|binder| {
            binder.level().is_query = true;
            let Query { mut plan, outputs } = bind(binder)?;
            if let Some(run) = binder.level().run {
                plan = binder.sealed(plan, Vec::new(), Some(run));
            }
            Ok(Query { plan, outputs })
        })
    }

    /// A query may group or sort as if a column of USING were one side's. If it is rejected, it is bound again with the
    /// sides that PostgreSQL shows, and a stored one also with those that earlier releases did, and with its casts as written.
    fn simple_select_of_any_release(&mut self, select: &ast::SelectStmt) -> Result<Query> {
        let references: Vec<_> = self.ctes.iter().map(|cte| cte.references).collect();
        let (visible, recursing) = (self.cte_names.len(), self.recursing.len());
        let mut bound = self.simple_select(select);
        let others = [
            self.level().has_right_side_hidden.then_some(RightSides::Everywhere),
            (self.level().has_right_side_shown && self.was_accepted_before()).then_some(RightSides::Nowhere),
        ];
        let with_casts = (self.level().has_respelt_cast && self.was_accepted_before())
            .then_some((RightSides::default(), true));
        let codes = [code::GROUPING_ERROR, code::INVALID_COLUMN_REFERENCE, code::FEATURE_NOT_SUPPORTED];
        for (right_sides, keeps_written_casts) in
            others.into_iter().flatten().map(|it| (it, false)).chain(with_casts)
        {
            if !bound.as_ref().is_err_and(|error| codes.iter().any(|&code| error.code == code)) {
                break;
            }
            self.ctes.iter_mut().zip(&references).for_each(|(cte, &count)| cte.references = count);
            // A subquery that was rejected has left its WITH in sight.
            self.cte_names.truncate(visible);
            self.recursing.truncate(recursing);
            *self.level() =
                Level { first_slot: self.slots.len(), right_sides, keeps_written_casts, ..Level::default() };
            bound = self.simple_select(select);
        }
        bound
    }

    /// The clauses are bound in PostgreSQL's order, since a parameter takes its type from its first use.
    fn simple_select(&mut self, select: &ast::SelectStmt) -> Result<Query> {
        let has_sets = select.group_clause.iter().any(|item| unpack!(item, GroupingSet).is_ok());
        self.level().grouping = match &select.group_clause[..] {
            [] => Grouping::None,
            _ if has_sets => Grouping::Sets,
            _ => Grouping::Keys,
        };
        self.level().has_distinct = !select.distinct_clause.is_empty();
        self.level().is_in_from = true;
        let mut from = self.from(&select.from_clause)?;
        self.level().is_in_from = false;
        let inputs = from.written();
        for definition in &select.window_clause {
            self.define_window(unpack!(definition, WindowDef)?)?;
        }
        let mut outputs =
            self.within_clause("SELECT", Allows::Everything, |it| it.targets(&select.target_list))?;
        self.level().has_outputs = true;
        if !select.distinct_clause.is_empty() || !select.group_clause.is_empty() {
            super::volatile::tell_apart(&mut outputs);
        }
        let conjuncts = self.where_clause(&mut from, &select.where_clause)?;
        let mut plan = from.filter(conjuncts);
        if self.level().has_doubtful_lock {
            let has_limit = select.limit_count.is_some() || select.limit_offset.is_some();
            self.require_rows_to_lock(&mut plan, Slots::new(), has_limit)?;
        }
        let having = select.having_clause.as_ref().map(|having| {
            let having =
                self.within_clause("HAVING", Allows::Aggregates, |binder| binder.expression(having))?;
            self.coerce_argument(having, Type::BOOL, "HAVING")
        });
        let having = having.transpose()?;
        let mut selection =
            self.within_clause("SELECT", Allows::Everything, |it| it.selection(select, outputs))?;
        let grouped =
            having.is_some() || !select.group_clause.is_empty() || !self.level().aggregates.is_empty();
        if has_sets || !self.level().groupings.is_empty() {
            plan = self.group_by_sets(plan, &inputs, select, &mut selection, having)?;
        } else if grouped {
            plan = self.group(plan, &inputs, select, &mut selection, having)?;
        }
        let (windows, sets) =
            (std::mem::take(&mut self.level().windows), std::mem::take(&mut self.level().sets));
        let is_plain = !grouped && windows.is_empty() && sets.is_empty() && select.distinct_clause.is_empty();
        refuse([(
            !is_plain && !select.locking_clause.is_empty(),
            "FOR UPDATE with grouping, DISTINCT or windows",
        )])?;
        let is_distinct_on = select.distinct_clause.first().is_some_and(|key| key.node.is_some());
        refuse([(is_distinct_on && !sets.is_empty(), "DISTINCT ON with a set-returning function")])?;
        plan = self.plan_windows(plan, windows)?;
        if !sets.is_empty() {
            plan = self.expand_rows(plan, Plan::leaf(Node::Functions { calls: sets, ordinality: None }));
        }
        let mut query = self.finish_select(select, plan, selection)?;
        query.plan.is_unmerged |= !is_plain;
        Ok(query)
    }

    /// What `*`, `relation.*` or `(record).*` stands for.
    pub(super) fn star(&mut self, node: &ast::Node) -> Result<Option<Vec<Output>>> {
        let columns = match required(&node.node)? {
            Syntax::ColumnRef(reference) => match star_qualifier(reference)? {
                Some(Some(name)) if let Some(record) = self.record_variable(name) => {
                    Some(self.fields(&record)?)
                }
                Some(Some(relation)) => Some(self.relation(relation)?.columns.clone()),
                Some(None) if self.level().relations.is_empty() => {
                    return Err(syntax_error("SELECT * with no tables specified is not valid"));
                }
                Some(None) => {
                    self.level().relations.iter().for_each(super::scope::Relation::note_read);
                    Some(unqualified(&self.level().relations).cloned().collect())
                }
                None => None,
            },
            Syntax::AIndirection(path)
                if path.indirection.last().is_some_and(|last| unpack!(last, AStar).is_ok()) =>
            {
                let record = self.expression(node)?;
                Some(self.fields(&record)?)
            }
            _ => None,
        };
        if let (Some(columns), Ok(star)) = (&columns, unpack!(node, ColumnRef)) {
            self.note_star(star, star_qualifier(star)?.flatten(), columns);
        }
        Ok(columns)
    }

    pub(super) fn targets(&mut self, targets: &[ast::Node]) -> Result<Vec<Output>> {
        let mut outputs = Vec::new();
        for target in targets {
            let target = unpack!(target, ResTarget)?;
            let node = required(&target.val)?;
            if let Some(columns) = self.star(node)? {
                if unpack!(node, AIndirection).is_ok() && !columns.is_empty() {
                    let names = || columns.iter().map(|column| column.name.to_string()).collect();
                    self.note_edit(target.location, || super::resolve::Edit::SpreadFields(names()));
                }
                if unpack!(node, ColumnRef).is_ok() {
                    columns.iter().for_each(|column| self.note_bare_column(&column.value));
                }
                outputs.extend(columns);
                continue;
            }
            let name = if target.name.is_empty() { column_name(node).0 } else { &target.name };
            let (names_before, rows_before) = (self.names_noted(), self.unlisted_rows.len());
            let value = self.output_value(node)?;
            if unpack!(node, ColumnRef).is_ok() {
                self.note_bare_column(&value);
            }
            // Whatever is made of an output later must leave its name and those of its fields alone.
            self.unlisted_rows.truncate(rows_before);
            // What a subquery's `*` stands for is known only now.
            let is_subquery =
                unpack!(node, SubLink).is_ok_and(|it| it.sub_link_type() == ast::SubLinkType::ExprSublink);
            let inner = self.subquerys_name.take().filter(|_| is_subquery && target.name.is_empty());
            let name = inner.as_deref().unwrap_or(name);
            outputs.push(Output { name: name.into(), value });
            // It may be named after a function, a type or a field, and would be renamed with that.
            if target.name.is_empty() && name != "?column?" && self.names_noted() > names_before {
                self.note_edit(target.location, || super::resolve::Edit::NameOutput(name.into()));
            }
        }
        if outputs.len() > 1664 {
            return Err(Error::new(code::TOO_MANY_COLUMNS, "target lists can have at most 1664 entries"));
        }
        Ok(outputs)
    }

    fn selection(&mut self, select: &ast::SelectStmt, mut outputs: Vec<Output>) -> Result<Selection> {
        let (mut order, mut keys, mut named) = (Vec::new(), Vec::new(), Vec::new());
        for item in &select.sort_clause {
            let item = unpack!(item, SortBy)?;
            order.push(sort_key(item, keys.len())?);
            keys.push(self.key("ORDER BY", required(&item.node)?, &mut outputs)?);
            named.push(self.output_named("ORDER BY", required(&item.node)?, &outputs)?);
        }
        let misplaced = |message| Err(Error::new(code::INVALID_COLUMN_REFERENCE, message));
        match &select.distinct_clause[..] {
            [] => {}
            [ast::Node { node: None }] => {
                outputs.iter_mut().try_for_each(|output| self.settle(&mut output.value))?;
                if !keys.iter().all(|key| outputs.iter().any(|output| output.value.is_same(key))) {
                    return misplaced("for SELECT DISTINCT, ORDER BY expressions must appear in select list");
                }
                keys.extend(outputs.iter().map(|output| output.value.clone()));
                named.extend((0..outputs.len()).map(Some));
            }
            on => {
                for node in on {
                    named.push(self.output_named("DISTINCT ON", node, &outputs)?);
                }
                let on = on
                    .iter()
                    .map(|node| self.key("DISTINCT ON", node, &mut outputs))
                    .collect::<Result<Vec<_>>>()?;
                let leading = keys.iter().take_while(|key| on.contains(key)).count();
                if leading < keys.len() && !on.iter().all(|key| keys[..leading].contains(key)) {
                    return misplaced(
                        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions",
                    );
                }
                keys.extend(on);
            }
        }
        Ok(Selection { outputs, order, keys, named })
    }

    /// An output's number or name, or else any expression.
    fn key(&mut self, clause: &str, node: &ast::Node, outputs: &mut [Output]) -> Result<Expr> {
        let Some(place) = self.output_named(clause, node, outputs)? else {
            let known = (self.level().aggregates.len(), self.level().windows.len());
            let key = self.expression(node)?;
            if clause != "GROUP BY" && unpack!(node, ColumnRef).is_ok() {
                self.note_bare_column(&key);
            }
            let key = self.share_with_output(key, known, outputs);
            let key = self.share_subqueries(key, outputs);
            // An output that is written the same way shares the key's value.
            self.needs_literals |= key.is_volatile();
            return Ok(key);
        };
        self.settle(&mut outputs[place].value)?;
        Ok(outputs[place].value.clone())
    }

    /// The place of the output that a key gives the number or the name of.
    pub(super) fn output_named(
        &mut self,
        clause: &str,
        node: &ast::Node,
        outputs: &[Output],
    ) -> Result<Option<usize>> {
        let place = match required(&node.node)? {
            Syntax::AConst(ast::AConst { val: Some(ast::a_const::Val::Ival(number)), .. }) => {
                let place =
                    usize::try_from(i64::from(number.ival) - 1).ok().filter(|&place| place < outputs.len());
                let message = || format!("{clause} position {} is not in select list", number.ival);
                Some(place.ok_or_else(|| Error::new(code::INVALID_COLUMN_REFERENCE, message()))?)
            }
            Syntax::AConst(_) => return Err(syntax_error(format!("non-integer constant in {clause}"))),
            Syntax::ColumnRef(reference)
                if let [ast::Node { node: Some(Syntax::String(name)) }] = &reference.fields[..] =>
            {
                let name = name.sval.as_str();
                let is_input =
                    clause == "GROUP BY" && only_match(unqualified(&self.level().relations), name)?.is_some();
                let first = outputs.iter().position(|output| output.name == name).filter(|_| !is_input);
                let differs = |first: usize| {
                    outputs.iter().any(|other| other.name == name && other.value != outputs[first].value)
                };
                if first.is_some_and(differs) {
                    return Err(Error::new(
                        code::AMBIGUOUS_COLUMN,
                        format!("{clause} \"{name}\" is ambiguous"),
                    ));
                }
                first
            }
            _ => None,
        };
        place.map_or(Ok(()), |place| self.require_known(&outputs[place].value)).map(|()| place)
    }

    /// The slot that holds a key to sort or group by. If it needs computing, it is added to `projected`.
    pub(super) fn key_slot(&mut self, key: &mut Expr, projected: &mut Vec<(Slot, Expr)>) -> Result<Slot> {
        self.settle(key)?;
        check_comparable(key.ty)?;
        self.require_one_shape([&*key])?;
        if let Some(slot) =
            key.as_slot().or(projected.iter().find(|known| known.1 == *key).map(|known| known.0))
        {
            return Ok(slot);
        }
        let slot = self.slot_like(&Output { name: "key".into(), value: key.clone() });
        projected.push((slot, key.clone()));
        Ok(slot)
    }

    pub(super) fn group_key(
        &mut self,
        item: &ast::Node,
        inputs: &Slots,
        selection: &mut Selection,
    ) -> Result<Expr> {
        let bind = |binder: &mut Self| binder.key("GROUP BY", item, &mut selection.outputs);
        let key = self.within_clause("GROUP BY", Allows::Scalars, bind)?;
        self.note_column_key(&key);
        let key = key.without_noop_casts();
        self.share_with_windows(&key);
        let level = self.level();
        if key.reads(|slot| level.aggregates.iter().any(|call| call.slot == slot)) {
            return Err(Error::new(code::GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY"));
        }
        let is_late =
            key.reads(|slot| slot >= level.first_slot && !inputs.contains(&slot) && Some(slot) != level.run);
        refuse([(is_late, "grouping by a window or set-returning function")]).map(|()| key)
    }

    fn group(
        &mut self,
        plan: Plan,
        inputs: &Slots,
        select: &ast::SelectStmt,
        selection: &mut Selection,
        mut having: Option<Expr>,
    ) -> Result<Plan> {
        let (mut keys, mut key_columns, mut projected) = (Vec::new(), Vec::new(), Vec::new());
        let mut typed = Vec::new();
        for item in select.group_clause.iter().flat_map(items_of_list) {
            let mut key = self.group_key(item, inputs, selection)?;
            let slot = self.key_slot(&mut key, &mut projected)?;
            keys.push(slot);
            typed.push((slot, key.ty));
            key_columns.extend(key.as_slot().map(|slot| (slot, key.ty)));
        }
        let (is_strict, cast_columns) = (!self.was_accepted_before(), self.columns_grouped_by_casts());
        let uncast = self.used_uncast(&cast_columns, selection, having.as_ref());
        let level = self.levels.last_mut().expect("a SELECT has a level");
        let tables = level.relations.iter().filter_map(|relation| relation.table.as_ref());
        let is_key = |slot| keys.contains(&slot) && !cast_columns.contains(&slot);
        let determined = tables.filter(|(layout, first)| {
            layout.indexes[0].keys.iter().filter_map(|key| Some(first + key.as_slot()?)).all(is_key)
        });
        let determined: Slots = determined.flat_map(|(layout, first)| layout.slots(*first)).collect();
        if let Some(&slot) = uncast.difference(&determined).next() {
            return Err(ungrouped(&self.slots[slot].name));
        }
        let is_grouped = |row: &&super::scope::Relation| {
            row.table.as_ref().is_some_and(|table| determined.contains(&table.1))
                || projected.iter().any(|key| key.1.any(&mut |part| *part == row.as_record()))
        };
        if let Some(row) = level.whole_rows.iter().find(|row| !is_grouped(row)) {
            return Err(ungrouped(&format!("{}.*", row.name)));
        }
        let (mut read, texts) = (Slots::new(), level.subquery_texts.clone());
        let others = if texts.is_empty() {
            Slots::new()
        } else {
            &(inputs - &determined) - &keys.iter().copied().collect()
        };
        for expr in selection.late_expressions(level).chain(&mut having) {
            replace_copies(expr, &projected, &texts, &others)?;
            replace_computed(expr, &projected);
            expr.add_slots_to(&mut read);
            let narrower = narrower_column(expr, inputs, &key_columns);
            if let Some(slot) = narrower.filter(|slot| is_strict && !determined.contains(slot)) {
                return Err(ungrouped(&self.slots[slot].name));
            }
        }
        let shows_others = |(layout, first): &&(std::rc::Rc<crate::plan::Layout>, Slot)| {
            layout
                .slots(*first)
                .any(|slot| determined.contains(&slot) && read.contains(&slot) && !keys.contains(&slot))
        };
        let tables =
            level.relations.iter().filter_map(|relation| relation.table.as_ref()).filter(shows_others);
        let needed_keys: Vec<_> = tables.map(|(layout, _)| layout.table.indexes[0].oid).collect();
        for &slot in read.intersection(inputs) {
            if !keys.contains(&slot) && !determined.contains(&slot) {
                return Err(ungrouped(&self.slots[slot].name));
            }
            keys.extend((!keys.contains(&slot)).then_some(slot));
        }
        let rows = self.compute_sorted_inputs(plan.project(projected));
        let calls = std::mem::take(&mut self.level().aggregates);
        needed_keys.into_iter().for_each(|key| self.note_anywhere(catalog::Meaning::Key(key)));
        let groups = self.aggregate_by(rows, keys, &typed, calls)?;
        Ok(groups.filter(having.map_or_else(Vec::new, Expr::into_conjuncts)))
    }

    pub(super) fn order_and_limit(&mut self, select: &ast::SelectStmt, query: Query) -> Result<Query> {
        refuse([(!select.locking_clause.is_empty(), "FOR UPDATE with VALUES or a set operation")])?;
        self.add_relation(super::scope::Relation { columns: query.outputs.clone(), ..Default::default() })?;
        let selection = self
            .within_clause("ORDER BY", Allows::Scalars, |binder| binder.selection(select, query.outputs))?;
        self.finish_select(select, query.plan, selection)
    }

    fn finish_select(&mut self, select: &ast::SelectStmt, plan: Plan, selection: Selection) -> Result<Query> {
        let Selection { mut outputs, mut order, mut keys, .. } = selection;
        let mut projected = Vec::new();
        let mut collations = Vec::new();
        for key in &mut keys[..order.len()] {
            self.settle(key)?;
            collations.push(self.ordering_of(std::slice::from_ref(key))?);
            *key = std::mem::replace(key, Expr::null(Type::UNKNOWN)).uncollated();
        }
        let mut slots =
            keys.iter_mut().map(|key| self.key_slot(key, &mut projected)).collect::<Result<Vec<_>>>()?;
        let mut sort_keys = Vec::new();
        collations.resize(keys.len(), None);
        for ((slot, key), collation) in slots.iter_mut().zip(&keys).zip(collations) {
            let mut sort_key = self.unmarked(Expr::slot(*slot, key.ty).sort_key(collation));
            *slot = self.key_slot(&mut sort_key, &mut sort_keys)?;
        }
        for output in &mut outputs {
            if let Some((slot, _)) = projected.iter().find(|computed| computed.1 == output.value) {
                output.value = Expr::slot(*slot, output.value.ty);
            }
        }
        let mut plan = plan.project(projected).project(sort_keys);
        let distinct = slots[order.len()..].to_vec();
        if !order.is_empty() {
            order.iter_mut().for_each(|key| key.slot = slots[key.slot]);
            plan = plan.then(Node::Sort { keys: order, keep: None, is_presorted: false });
        }
        if !select.distinct_clause.is_empty() {
            plan = plan.then(Node::Distinct(distinct));
        }
        // The rows that OFFSET skips have their effects all the same.
        if select.limit_offset.is_some() && outputs.iter().any(|output| output.value.is_volatile()) {
            refuse([(
                !select.locking_clause.is_empty(),
                "a volatile function with both OFFSET and FOR UPDATE",
            )])?;
            Query { plan, outputs } = self.materialize_outputs(Query { plan, outputs })?;
        }
        let limit = self.limit(select)?;
        refuse([(select.locking_clause.len() > 1, "more than one locking clause")])?;
        if let Some(clause) = select.locking_clause.first() {
            let draws_numbers = outputs.iter().any(|output| output.value.only_draws_numbers());
            plan = self.lock(plan, unpack!(clause, LockingClause)?, limit.clone(), draws_numbers)?;
        }
        Ok(Query { plan: limit.into_iter().fold(plan, |plan, limit| plan.then(Node::Limit(limit))), outputs })
    }

    fn limit(&mut self, select: &ast::SelectStmt) -> Result<Option<Limit>> {
        if select.limit_count.is_none() && select.limit_offset.is_none() {
            return Ok(None);
        }
        let mut bind = |clause, node: &Option<Box<ast::Node>>| {
            let Some(node) = node else { return Ok(Expr::null(Type::INT8)) };
            let (value, first_slot) = (self.scalar(clause, node)?, self.level().first_slot);
            let run = self.level().run;
            if value.reads(|slot| slot >= first_slot && Some(slot) != run) {
                let message = format!("argument of {clause} must not contain variables");
                return Err(Error::new(code::INVALID_COLUMN_REFERENCE, message));
            }
            self.coerce_argument(value, Type::INT8, clause)
        };
        Ok(Some(Limit {
            count: bind("LIMIT", &select.limit_count)?,
            offset: bind("OFFSET", &select.limit_offset)?,
        }))
    }

    fn values(&mut self, lists: &[ast::Node]) -> Result<Query> {
        let row = |list: &ast::Node| {
            self.within_clause("VALUES", Allows::Scalars, |binder| binder.row(&unpack!(list, List)?.items))
        };
        let mut rows = lists.iter().map(row).collect::<Result<Vec<_>>>()?;
        if rows.iter().any(|row| row.len() != rows[0].len()) {
            return Err(syntax_error("VALUES lists must all be the same length"));
        }
        let (mut outputs, mut slots) = (Vec::new(), Vec::new());
        for place in 0..rows[0].len() {
            let ty = self.unify("VALUES", rows.iter_mut().map(|row| &mut row[place]).collect())?;
            let name = Text::from(format!("column{}", place + 1));
            slots.push(self.new_slot(name.clone()));
            self.declare_like(slots[place], &rows.iter().map(|row| &row[place]).collect::<Vec<_>>())?;
            outputs.push(Output { name, value: Expr::slot(slots[place], ty) });
        }
        Ok(Query { plan: Plan::leaf(Node::Values { rows, slots }), outputs })
    }

    pub(super) fn set_operation(
        &mut self,
        select: &ast::SelectStmt,
        left: Query,
        right: Query,
    ) -> Result<Query> {
        let (construct, keep_matches) = match select.op() {
            ast::SetOperation::SetopIntersect => ("INTERSECT", Some(true)),
            ast::SetOperation::SetopExcept => ("EXCEPT", Some(false)),
            _ => ("UNION", None),
        };
        let compares = keep_matches.is_some() || !select.all;
        let (union, outputs) = self.union(construct, &left, &right, compares)?;
        outputs.iter().filter(|_| compares).try_for_each(|output| self.require_one_shape([&output.value]))?;
        let (mut slots, inputs) = (union.slots.clone(), vec![left.plan, right.plan]);
        let typed = Vec::from_iter(slots.iter().zip(&outputs).map(|(&slot, output)| (slot, output.value.ty)));
        let plan = match keep_matches {
            Some(keep_matches) => {
                let queries = self.columns_with_queries(&outputs);
                Plan::new(Node::Compare { keep_matches, all: select.all, union, queries }, inputs)
            }
            None if select.all => Plan::new(Node::Append(union), inputs),
            None => self
                .unmark_keys(Plan::new(Node::Append(union), inputs), &mut slots, &typed)
                .then(Node::Distinct(slots)),
        };
        Ok(Query { plan, outputs })
    }

    pub(super) fn union(
        &mut self,
        construct: &str,
        left: &Query,
        right: &Query,
        compares: bool,
    ) -> Result<(Union, Vec<Output>)> {
        if left.outputs.len() != right.outputs.len() {
            return Err(syntax_error(format!("each {construct} query must have the same number of columns")));
        }
        let (mut first, mut second, mut slots, mut outputs) =
            (left.values(), right.values(), Vec::new(), Vec::new());
        for ((first, second), Output { name, .. }) in first.iter_mut().zip(&mut second).zip(&left.outputs) {
            let ty = self.unify(construct, vec![first, second])?;
            if compares {
                check_comparable(ty)?;
            }
            let slot = self.new_slot(name.clone());
            self.pass_on_unknown(slot, [first, second]);
            self.declare_like(slot, &[first, second])?;
            slots.push(slot);
            outputs.push(Output { name: name.clone(), value: Expr::slot(slot, ty) });
        }
        Ok((Union { branches: vec![first, second], slots, order: Vec::new() }, outputs))
    }
}

impl Selection {
    /// Has the output at `place` read `slot`, and with it the keys that name it.
    pub(super) fn replace_output(&mut self, place: usize, slot: Slot) {
        let keys = self.keys.iter_mut().zip(&self.named).filter(|key| *key.1 == Some(place));
        for value in keys.map(|key| key.0).chain([&mut self.outputs[place].value]) {
            *value = Expr::slot(slot, value.ty);
        }
    }

    /// All that the query computes from its groups, but for HAVING.
    pub(super) fn late_expressions<'a>(
        &'a mut self,
        level: &'a mut Level,
    ) -> impl Iterator<Item = &'a mut Expr> {
        let own = self.outputs.iter_mut().map(|output| &mut output.value).chain(&mut self.keys);
        let sets = level.sets.iter_mut().map(|set| &mut set.call);
        own.chain(sets).chain(level.windows.iter_mut().flat_map(|window| window.expressions()))
    }
}

/// In GROUP BY, `(a, b)` is a list and not a row.
pub(super) fn items_of_list(item: &ast::Node) -> &[ast::Node] {
    match &item.node {
        Some(Syntax::RowExpr(row)) if row.row_format() == ast::CoercionForm::CoerceImplicitCast => &row.args,
        _ => std::slice::from_ref(item),
    }
}

pub(super) fn is_widening(from: Type, to: Type) -> bool {
    matches!((from, to), (Type::INT2, Type::INT4 | Type::INT8) | (Type::INT4, Type::INT8))
}

pub(super) fn ungrouped(column: &str) -> Error {
    let message =
        format!("column \"{column}\" must appear in the GROUP BY clause or be used in an aggregate function");
    Error::new(code::GROUPING_ERROR, message)
}

/// Replaces each largest part of `expr` that has been computed with the slot that holds it.
pub(super) fn replace_computed(expr: &mut Expr, computed: &[(Slot, Expr)]) {
    let same = computed.iter().filter(|(_, value)| value.is_same(expr) && value.as_constant().is_none());
    match same.min_by_key(|(_, value)| value.ty != expr.ty) {
        Some((slot, _)) => *expr = Expr::slot(*slot, expr.ty),
        // Its arguments only list what its plan reads.
        None if matches!(expr.op, Op::Subquery(_)) => {}
        None => expr.arguments.iter_mut().for_each(|argument| replace_computed(argument, computed)),
    }
}

pub fn sort_key(item: &ast::SortBy, slot: Slot) -> Result<SortKey> {
    let descending = match parser::strings(&item.use_op)?[..] {
        [] | ["<"] => item.sortby_dir() == ast::SortByDir::SortbyDesc,
        [">"] => true,
        _ => return Err(Error::unsupported("ORDER BY with USING this operator")),
    };
    Ok(SortKey {
        slot,
        descending,
        nulls_first: nulls_first(item.sortby_nulls(), descending),
        collation: None,
    })
}

pub fn nulls_first(written: ast::SortByNulls, descending: bool) -> bool {
    match written {
        ast::SortByNulls::SortbyNullsFirst => true,
        ast::SortByNulls::SortbyNullsLast => false,
        _ => descending,
    }
}

/// The name of a column that was given none, and whether it is a firm one, which a cast keeps.
pub fn column_name(node: &ast::Node) -> (&str, bool) {
    const NONE: (&str, bool) = ("?column?", false);
    fn last(names: &[ast::Node]) -> Option<(&str, bool)> {
        names.iter().rev().find_map(|name| Some((unpack!(name, String).ok()?.sval.as_str(), true)))
    }
    fn inner(node: &Option<Box<ast::Node>>) -> (&str, bool) {
        node.as_deref().map_or(NONE, column_name)
    }
    let firm = |name| (name, true);
    match &node.node {
        Some(Syntax::ColumnRef(reference)) => last(&reference.fields).unwrap_or(NONE),
        Some(Syntax::AIndirection(path)) => last(&path.indirection).unwrap_or_else(|| inner(&path.arg)),
        Some(Syntax::FuncCall(call)) => last(&call.funcname).unwrap_or(NONE),
        Some(Syntax::TypeCast(cast)) => match (inner(&cast.arg), &cast.type_name) {
            ((_, false), Some(ty)) => (Name::from_nodes(&ty.names).map_or(NONE.0, |ty| ty.name), false),
            (name, _) => name,
        },
        Some(Syntax::CollateClause(collate)) => inner(&collate.arg),
        Some(Syntax::CaseExpr(case)) => {
            Some(inner(&case.defresult)).filter(|name| name.1).unwrap_or(("case", false))
        }
        Some(Syntax::AExpr(operation)) if operation.kind() == ast::AExprKind::AexprNullif => firm("nullif"),
        Some(Syntax::AArrayExpr(_)) => firm("array"),
        Some(Syntax::RowExpr(_)) => firm("row"),
        Some(Syntax::GroupingFunc(_)) => firm("grouping"),
        Some(Syntax::CoalesceExpr(_)) => firm("coalesce"),
        Some(Syntax::MinMaxExpr(extreme)) => {
            firm(if extreme.op() == ast::MinMaxOp::IsLeast { "least" } else { "greatest" })
        }
        Some(Syntax::SqlvalueFunction(function)) => firm(keyword_name(function.op())),
        Some(Syntax::SubLink(link)) => match link.sub_link_type() {
            ast::SubLinkType::ExistsSublink => firm("exists"),
            ast::SubLinkType::ArraySublink => firm("array"),
            ast::SubLinkType::ExprSublink => firm(inner(&link.subselect).0),
            _ => NONE,
        },
        Some(Syntax::SelectStmt(select)) => {
            let first =
                std::iter::successors(Some(select), |select| select.larg.as_ref()).last().unwrap_or(select);
            first.target_list.first().map_or(firm("column1"), column_name)
        }
        Some(Syntax::ResTarget(target)) if target.name.is_empty() => inner(&target.val),
        Some(Syntax::ResTarget(target)) => (&target.name, true),
        _ => NONE,
    }
}

pub(super) fn keyword_name(keyword: ast::SqlValueFunctionOp) -> &'static str {
    use ast::SqlValueFunctionOp::*;
    match keyword {
        SvfopCurrentDate => "current_date",
        SvfopCurrentTimestamp | SvfopCurrentTimestampN => "current_timestamp",
        SvfopLocaltime | SvfopLocaltimeN => "localtime",
        SvfopLocaltimestamp | SvfopLocaltimestampN => "localtimestamp",
        SvfopCurrentRole => "current_role",
        SvfopUser => "user",
        SvfopSessionUser => "session_user",
        SvfopCurrentCatalog => "current_catalog",
        SvfopCurrentSchema => "current_schema",
        _ => "current_user",
    }
}
