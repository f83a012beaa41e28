//! Which expressions are the keys of a GROUP BY.
//!
//! Grouping sets make a key NULL wherever it is written. So two expressions must be the same here just if they are in
//! PostgreSQL, although a cast that changes no value usually leaves no trace, and no two subqueries are equal.

use std::collections::{BTreeMap, BTreeSet};

use catalog::Oid;
use parser::{ast, refuse, unpack};
use types::{Cast, Category, Coercion, NO_MODIFIER, Result, Type, Volatility};

use super::query::{Selection, is_widening, replace_computed};
use super::scope::{AGGREGATES_ARGUMENTS, Grouping, Level};
use super::{Binder, Output};
use crate::plan::expression::{Expr, Op, Slot, Subquery};
use crate::plan::{Node, Slots};

impl Binder<'_> {
    /// The grouping whose keys are looked for in the clause that is being bound.
    pub(super) fn grouping_here(&self) -> Grouping {
        let is_late = |it: &&Level| !it.is_in_from && !matches!(it.clause, "WHERE" | AGGREGATES_ARGUMENTS);
        let level = self.levels.last().filter(is_late);
        level.map_or(Grouping::None, |level| level.grouping)
    }

    /// Whether what is being bound may have to be known as a key of GROUP BY or DISTINCT.
    fn has_keys_here(&self) -> bool {
        self.grouping_here() != Grouping::None
            || self.levels.last().is_some_and(|level| level.has_distinct && level.clause == "SELECT")
    }

    /// For an output or a sort key that is written as a column.
    pub(super) fn note_bare_column(&mut self, value: &Expr) {
        if self.grouping_here() != Grouping::None && value.as_slot().is_some() {
            self.level().bare_columns.push(value.clone());
        }
    }

    /// For an operand that is used as the type that it has. An aggregate's FILTER needs no key.
    pub(super) fn note_bare_operand(&mut self, written: &ast::Node, value: &Expr) {
        let needs_key = self.grouping_here() != Grouping::None && self.level().clause != "FILTER";
        if needs_key && unpack!(written, ColumnRef).is_ok() && value.as_slot().is_some() {
            self.level().bare_operands.push(value.clone());
        }
    }

    /// For operands that are about to get a common type. If they have one already, none is cast.
    pub(super) fn note_bare_branches<'n>(
        &mut self,
        written: impl Iterator<Item = &'n ast::Node>,
        values: &[Expr],
    ) {
        let types = values.iter().map(|value| value.ty).filter(|&ty| ty != Type::UNKNOWN);
        if self.grouping_here() != Grouping::None && super::declared::common(types).is_some() {
            let domain = self.common_domain(values);
            for (node, value) in written.zip(values) {
                if self.domain_of(value) == domain {
                    self.note_bare_operand(node, value);
                }
            }
        }
    }

    /// The column that is in `slot`, as its own relation has it. A join may show it as another type.
    fn column_in(&self, slot: Slot) -> Option<&Expr> {
        let relations = self.levels.last()?.relations.iter().filter(|relation| !relation.is_join);
        let columns = governor::paced(relations.flat_map(|relation| &relation.columns));
        columns.map(|column| &column.value).find(|value| value.as_slot() == Some(slot))
    }

    /// For a value that gets a cast which leaves no trace but its type.
    pub(super) fn note_relabelling(&mut self, value: &Expr) {
        let was_cast = |slot| self.column_in(slot).is_some_and(|column| column.ty != value.ty);
        if self.grouping_here() != Grouping::None
            && (value.is_noop_cast() || is_mark(value) || value.as_slot().is_some_and(was_cast))
        {
            self.note_two_casts(value);
        }
    }

    /// For a value, or the elements of an `ARRAY[…]`, that PostgreSQL may cast in two steps where we show one.
    pub(super) fn note_two_casts(&mut self, value: &Expr) {
        if self.grouping_here() == Grouping::None {
            return;
        }
        governor::work(1);
        if value.is_noop_cast() || is_mark(value) || matches!(value.op, Op::Array | Op::Collate(_)) {
            value.arguments.iter().for_each(|part| self.note_two_casts(part));
        }
        self.level().recast_columns.extend(value.as_slot());
    }

    /// For a key of GROUP BY that still has its casts.
    pub(super) fn note_column_key(&mut self, key: &Expr) {
        let plain = unmarked(key.clone()).without_noop_casts();
        let Some(slot) = plain.as_slot() else { return self.level().computed_keys.push(plain) };
        // A column of USING may have lost its modifier in PostgreSQL, and so may one of a subquery.
        let mut relations = self.levels.last().into_iter().flat_map(|level| &level.relations);
        let has_only_tables = relations.all(|relation| relation.table.is_some());
        let declaration =
            |value: &Expr| (value.ty, self.domain_of(value), has_only_tables.then(|| self.modifier(value)));
        let differs = |column: &Expr| declaration(column) != declaration(key);
        let is_cast = !self.was_accepted_before() && self.column_in(slot).is_some_and(differs);
        self.level().column_keys.push((slot, is_cast.then_some(key.ty)));
    }

    /// The columns that are no keys, although casts of them are.
    pub(super) fn columns_grouped_by_casts(&mut self) -> Slots {
        let keys = &self.level().column_keys;
        let slots =
            |is_cast| Slots::from_iter(keys.iter().filter(|key| key.1.is_some() == is_cast).map(|key| key.0));
        &slots(true) - &slots(false)
    }

    /// Those of these `columns` that the query uses after grouping, but not through a cast that is a key.
    pub(super) fn used_uncast(
        &mut self,
        columns: &Slots,
        selection: &mut Selection,
        having: Option<&Expr>,
    ) -> Slots {
        let mut found = Slots::new();
        if columns.is_empty() {
            return found;
        }
        let late = selection.late_expressions(self.level()).map(|expr| &*expr).chain(having);
        let late: Vec<_> = late.map(|expr| unmarked(expr.clone())).collect();
        let level = self.levels.last().expect("a SELECT has a level");
        for &slot in columns {
            let Some(column) = self.column_in(slot) else { continue };
            let is_within_key = level.computed_keys.iter().any(|key| key.reads(|read| read == slot));
            if level.bare_columns.contains(column)
                || level.bare_operands.contains(column) && !is_within_key
                || late.iter().any(|expr| has_uncast(expr, column, level))
            {
                found.insert(slot);
            }
        }
        found
    }

    /// Whether this cast only repeats how a column is declared, and so is that column to GROUP BY.
    pub(super) fn repeats_declaration(&self, expr: &Expr, to: Type, modifier: i32) -> bool {
        let is_sure = |slot: Slot| self.slots[slot].origin.0 != 0 || self.slots[slot].is_cast_to_modifier;
        let is_column = |slot: Slot| is_sure(slot) && self.column_in(slot) == Some(expr);
        self.grouping_here() != Grouping::None
            && modifier != NO_MODIFIER
            && (expr.ty, self.modifier(expr), self.domain_of(expr)) == (to, modifier, None)
            && expr.as_slot().is_some_and(is_column)
    }

    /// Whether a cast to a length may take the shape that it has in PostgreSQL. If so, it is taken to have done that.
    pub(super) fn respells_cast(&mut self) -> bool {
        let may = self.grouping_here() != Grouping::None && !self.level().keeps_written_casts;
        if may {
            self.level().has_respelt_cast = true;
        }
        may
    }

    /// Whether a cast of `expr` that changes no value must be [`marked`].
    pub(super) fn must_mark(&self, expr: &Expr) -> bool {
        self.grouping_here() == Grouping::Sets
            && expr.ty != Type::UNKNOWN
            && !expr.ty.element_or_self().is_record()
            && !matches!(expr.op, Op::Constant(_) | Op::Parameter(_))
    }

    /// As in PostgreSQL, two casts in a row between `text` and `varchar` are one, or none if they lead back.
    pub(super) fn mark_cast(&self, expr: Expr, to: Type) -> Expr {
        let mut first = &expr;
        while first.is_noop_cast() {
            first = &first.arguments[0];
        }
        let is_text = |ty| matches!(ty, Type::TEXT | Type::VARCHAR);
        let cast = first.arguments.first().filter(|cast| is_mark(first) && cast.is_noop_cast());
        let source = cast.map(|cast| &cast.arguments[0]);
        match source.filter(|source| [source.ty, first.ty, to].into_iter().all(is_text)) {
            Some(source) if source.ty == to && self.is_undeclared(source) => source.clone(),
            Some(source) => marked(source.clone(), to),
            None => marked(expr, to),
        }
    }

    /// For a value that is used as its base type.
    pub(super) fn mark_if_domain(&self, expr: &mut Expr) {
        if self.must_mark(expr) && self.domain_of(expr).is_some() {
            *expr = marked(expr.clone(), expr.ty);
        }
    }

    /// For the subquery that is made next.
    pub(super) fn note_subquerys_text(&mut self, link: &ast::SubLink) {
        if (self.has_keys_here() || self.level().clause == AGGREGATES_ARGUMENTS)
            && let Some(select) = link.subselect.as_ref().and_then(|it| it.node.as_ref())
            && let Ok(text) = parser::print(select.clone())
        {
            let id = self.subqueries + 1;
            self.level().subquery_texts.insert(id, text);
        }
    }

    /// Equality, in which subqueries of this level count by their texts.
    pub(super) fn is_written_alike(&self, own: &Expr, other: &Expr) -> bool {
        self.levels.last().is_some_and(|level| is_written_alike(own, other, &level.subquery_texts))
    }

    /// A key with a subquery is the first output, or else the first key, that is written like it. As in PostgreSQL,
    /// any other copy of that subquery is computed on its own.
    pub(super) fn share_subqueries(&mut self, key: Expr, outputs: &[Output]) -> Expr {
        if !self.has_keys_here() || !key.has_subquery() {
            return key;
        }
        let keys = self.levels.last().into_iter().flat_map(|level| &level.keys_with_subqueries);
        let mut earlier = outputs.iter().map(|output| &output.value).chain(keys);
        earlier.find(|it| self.is_written_alike(it, &key)).cloned().unwrap_or_else(|| {
            self.level().keys_with_subqueries.push(key.clone());
            key
        })
    }

    /// A sort key drops its value's COLLATE. A key of GROUP BY may be known by that, so here it stays.
    pub(super) fn sort_key_in_window(&self, value: Expr) -> Result<Expr> {
        let mut key = self.sort_key_of(value.clone())?;
        if self.grouping_here() != Grouping::None && matches!(value.op, Op::Collate(_)) {
            *sorted_value(&mut key) = value;
        }
        Ok(key)
    }

    /// A window that is partitioned or ordered by a `key` with a subquery uses that key, and no copy.
    pub(super) fn share_with_windows(&mut self, key: &Expr) {
        if !key.has_subquery() {
            return;
        }
        let mut windows = std::mem::take(&mut self.level().windows);
        for own in windows.iter_mut().flat_map(|window| &mut window.keys) {
            let own = sorted_value(own);
            if self.is_written_alike(&own.clone().without_noop_casts(), key) {
                *own = key.clone();
            }
        }
        self.level().windows = windows;
    }

    /// PostgreSQL compares what subqueries mean, so it may take an output for a key whose text is another.
    pub(super) fn refuse_respelt_subqueries(&self, keys: &[Expr], outputs: &[Output]) -> Result<()> {
        let values = || governor::paced(outputs).map(|output| output.value.clone().without_noop_casts());
        let may_be_same = |own: &Subquery, other: &Subquery| self.may_be_same(own, other);
        let is_in_doubt = |key: &Expr| {
            key.has_subquery()
                && values().all(|value| value != *key)
                && values().any(|value| is_alike(&value, key, &may_be_same) && !keys.contains(&value))
        };
        refuse([(
            !self.was_accepted_before() && keys.iter().any(is_in_doubt),
            "a subquery in grouping sets that resembles an output, but is written otherwise,",
        )])
    }

    /// Whether they compute alike, from the same tables and columns.
    fn may_be_same(&self, own: &Subquery, other: &Subquery) -> bool {
        let [(own_sources, own), (other_sources, other)] = [own, other].map(|it| self.outline(it));
        (own_sources, own.len()) == (other_sources, other.len())
            && own.iter().zip(&other).all(|(own, other)| is_alike(own, other, &|a, b| self.may_be_same(a, b)))
    }

    /// The columns that a subquery reads, with 0 for a table itself. Then its expressions, in which all slots are one.
    fn outline(&self, subquery: &Subquery) -> (BTreeSet<(Oid, i16)>, Vec<Expr>) {
        let (mut plan, mut expressions) = (subquery.plan.clone(), vec![subquery.output.clone()]);
        let mut read = plan.read();
        subquery.output.add_slots_to(&mut read);
        let mut sources: BTreeSet<_> = read.iter().map(|&slot| self.slots[slot].origin).collect();
        plan.walk(&mut |plan| {
            if let Node::Scan(scan) = &plan.node {
                sources.insert((scan.layout.table.oid, 0));
            }
            expressions.extend(plan.node.parts().expressions.into_iter().map(|it| it.clone()));
        });
        for expr in &mut expressions {
            expr.rewrite(&mut |part| {
                if let Op::Slot(slot) = &mut part.op {
                    *slot = 0;
                }
            });
        }
        (sources, expressions)
    }
}

/// Whether `expr` uses a `column` outside the keys of `level`, which has only casts of it among those.
///
/// A column has the type of its last cast here. One that only drops a domain or a modifier does not show in that way.
fn has_uncast(expr: &Expr, column: &Expr, level: &Level) -> bool {
    governor::work(1);
    let is_column = |part: &Expr| part.op == column.op;
    let mut value = expr;
    while value.is_noop_cast() {
        value = &value.arguments[0];
    }
    let slot = column.as_slot().expect("only a slot is grouped by its cast");
    if is_column(value) {
        return !level.column_keys.contains(&(slot, Some(expr.ty))) && !level.recast_columns.contains(&slot);
    }
    // PostgreSQL compares what two subqueries mean, so any that reads the column might be a key's copy.
    let may_be_key = |key: &Expr| {
        key.is_same(value)
            || value.has_subquery() && key.has_subquery() && key.any(&mut |part| is_column(part))
    };
    if level.computed_keys.iter().any(may_be_key) {
        return false;
    }
    match value.op {
        // Within a subquery, only a column can be a key.
        Op::Subquery(_) => value.arguments.iter().any(is_column),
        Op::Record(_) if value.ty == Type::RECORD && value.arguments.contains(column) => {
            !level.recast_columns.contains(&slot)
        }
        // The fields of a row that is compared have been cast.
        Op::Quantified { ref test, .. } if matches!(**test, Op::CompareRows(_)) => {
            let mut parts = value.arguments[0].arguments.iter().chain(&value.arguments[1..]);
            parts.any(|part| has_uncast(part, column, level))
        }
        _ => value.arguments.iter().any(|argument| has_uncast(argument, column, level)),
    }
}

fn sorted_value(key: &mut Expr) -> &mut Expr {
    if matches!(key.op, Op::SortKey(_)) { sorted_value(&mut key.arguments[0]) } else { key }
}

fn is_written_alike(own: &Expr, other: &Expr, texts: &BTreeMap<usize, String>) -> bool {
    let text = |it: &Subquery| texts.get(&it.id);
    is_alike(own, other, &|own, other| own == other || text(own).is_some() && text(own) == text(other))
}

/// Replaces each part of `expr` that needs an `ungrouped` column, but is written like one of the `keys` with a subquery.
/// PostgreSQL computes such a copy from some row of the group, which gives the key's value unless it is volatile.
pub(super) fn replace_copies(
    expr: &mut Expr,
    keys: &[(Slot, Expr)],
    texts: &BTreeMap<usize, String>,
    ungrouped: &Slots,
) -> Result<()> {
    if !expr.has_subquery() || !expr.reads(|slot| ungrouped.contains(&slot)) {
        return Ok(());
    }
    let is_copy = |key: &Expr| is_written_alike(&Expr { ty: key.ty, ..expr.clone() }, key, texts);
    if keys.iter().any(|(_, key)| key.is_same(expr)) {
        return Ok(());
    }
    match keys.iter().find(|(_, key)| key.has_subquery() && is_copy(key)) {
        Some((slot, _)) => {
            refuse([(may_vary(expr), "a copy of a key that has a volatile subquery")])?;
            *expr = Expr::slot(*slot, expr.ty);
            Ok(())
        }
        None => expr.arguments.iter_mut().try_for_each(|part| replace_copies(part, keys, texts, ungrouped)),
    }
}

/// Whether it calls anything volatile, even in a subquery that runs once.
fn may_vary(expr: &Expr) -> bool {
    expr.any(&mut |part| {
        let Op::Subquery(subquery) = &part.op else { return part.op.volatility() == Volatility::Volatile };
        let mut varies = may_vary(&subquery.output);
        subquery.plan.clone().walk(&mut |plan| {
            varies |= matches!(plan.node, Node::With { volatile: true, .. });
            varies |= plan.node.parts().expressions.iter().any(|expr| may_vary(expr));
        });
        varies
    })
}

fn is_alike(own: &Expr, other: &Expr, are_alike: &dyn Fn(&Subquery, &Subquery) -> bool) -> bool {
    governor::work(1);
    let has_like_op = match (&own.op, &other.op) {
        (Op::Subquery(own), Op::Subquery(other)) => own.kind == other.kind && are_alike(own, other),
        (Op::Constant(own), Op::Constant(other)) => own.is_identical(other),
        (own, other) => own == other,
    };
    has_like_op
        && (own.ty, own.arguments.len()) == (other.ty, other.arguments.len())
        && own.arguments.iter().zip(&other.arguments).all(|(own, other)| is_alike(own, other, are_alike))
}

/// Unlike a cast that changes no value, a COALESCE of one value is never taken off. A string keeps its cast within,
/// which tells what type it had.
fn marked(expr: Expr, ty: Type) -> Expr {
    let value =
        match Cast::find(expr.ty, ty, Coercion::Explicit).filter(|_| ty.category() == Category::String) {
            Some(cast) => Expr::new(Op::Cast(cast.into()), vec![expr], ty),
            None => Expr { ty, ..expr },
        };
    Expr::new(Op::Coalesce, vec![value], ty)
}

fn is_mark(expr: &Expr) -> bool {
    expr.op == Op::Coalesce && expr.arguments.len() == 1
}

pub(super) fn unmarked(mut expr: Expr) -> Expr {
    expr.rewrite(&mut |part| {
        if is_mark(part) {
            *part = Expr { ty: part.ty, ..part.arguments.remove(0).without_noop_casts() };
        }
    });
    expr
}

/// Replaces the `keys` of grouping sets in `expr` with their slots. Where that leaves one of the query's `inputs`, the
/// marks are overlooked: PostgreSQL may have a cast where we need none, and earlier releases stored such queries.
pub(super) fn replace_keys(expr: &mut Expr, keys: &[(Slot, Expr)], inputs: &Slots, is_strict: bool) {
    let written = expr.clone();
    replace_computed(expr, keys);
    if !expr.reads(|slot| inputs.contains(&slot)) {
        return;
    }
    let keys: Vec<_> = keys.iter().map(|(slot, key)| (*slot, unmarked(key.clone()))).collect();
    let columns: Vec<_> = keys.iter().filter_map(|(_, key)| Some((key.as_slot()?, key.ty))).collect();
    if !is_strict || narrower_column(expr, inputs, &columns).is_none() {
        *expr = unmarked(written);
        replace_computed(expr, &keys);
    }
}

/// One of the `inputs` that `expr` uses as a narrower integer than the `keys` do. To group by a column's cast is not to
/// group by the column.
pub(super) fn narrower_column(expr: &Expr, inputs: &Slots, keys: &[(Slot, Type)]) -> Option<Slot> {
    governor::work(1);
    let mut value = expr;
    while value.is_noop_cast() {
        value = &value.arguments[0];
    }
    let Some(slot) = value.as_slot() else {
        return value.arguments.iter().find_map(|argument| narrower_column(argument, inputs, keys));
    };
    let mut keys = keys.iter().filter(|key| key.0 == slot).peekable();
    let is_narrower = keys.peek().is_some() && keys.all(|key| is_widening(expr.ty, key.1));
    (is_narrower && inputs.contains(&slot)).then_some(slot)
}
