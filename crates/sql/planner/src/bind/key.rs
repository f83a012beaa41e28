//! Which expressions are the keys of a GROUP BY.
//!
//! Grouping sets make a key NULL wherever it is written. So two expressions must be the same here just if they are in
//! PostgreSQL, although a cast that changes no value usually leaves no trace, and no two subqueries are equal.

use parser::{ast, refuse};
use types::{Result, Type};

use super::query::{is_widening, replace_computed};
use super::scope::{AGGREGATES_ARGUMENTS, Grouping};
use super::{Binder, Output};
use crate::plan::Slots;
use crate::plan::expression::{Expr, Op, Slot, Subquery};

impl Binder<'_> {
    /// The grouping whose keys are looked for in the clause that is being bound.
    pub(super) fn grouping_here(&self) -> Grouping {
        let level =
            self.levels.last().filter(|level| !matches!(level.clause, "WHERE" | AGGREGATES_ARGUMENTS));
        level.map_or(Grouping::None, |level| level.grouping)
    }

    /// Whether a cast of `expr` that changes no value must be [`marked`].
    pub(super) fn must_mark(&self, expr: &Expr) -> bool {
        self.grouping_here() == Grouping::Sets
            && expr.ty != Type::UNKNOWN
            && !expr.ty.element_or_self().is_record()
            && !matches!(expr.op, Op::Constant(_) | Op::Parameter(_))
    }

    /// For a value that is used as its base type.
    pub(super) fn mark_if_domain(&self, expr: &mut Expr) {
        if self.must_mark(expr) && self.domain_of(expr).is_some() {
            *expr = marked(expr.clone(), expr.ty);
        }
    }

    /// For the subquery that is made next.
    pub(super) fn note_subquerys_text(&mut self, link: &ast::SubLink) {
        if self.grouping_here() != Grouping::None
            && let Some(select) = link.subselect.as_ref().and_then(|it| it.node.as_ref())
            && let Ok(text) = parser::statement_text(select)
        {
            let id = self.subqueries + 1;
            self.level().subquery_texts.insert(id, text);
        }
    }

    /// Equality, in which subqueries of this level count by their texts.
    pub(super) fn is_written_alike(&self, own: &Expr, other: &Expr) -> bool {
        let text = |it: &Subquery| self.levels.last()?.subquery_texts.get(&it.id);
        is_alike(own, other, &|own, other| own == other || text(own).is_some() && text(own) == text(other))
    }

    /// A key with a subquery is the first output, or else the first key, that is written like it. As in PostgreSQL,
    /// any other copy of that subquery is computed on its own.
    pub(super) fn share_subqueries(&mut self, key: Expr, outputs: &[Output]) -> Expr {
        if self.grouping_here() == Grouping::None || !key.has_subquery() {
            return key;
        }
        let keys = self.levels.last().into_iter().flat_map(|level| &level.keys_with_subqueries);
        let mut earlier = outputs.iter().map(|output| &output.value).chain(keys);
        earlier.find(|it| self.is_written_alike(it, &key)).cloned().unwrap_or_else(|| {
            self.level().keys_with_subqueries.push(key.clone());
            key
        })
    }

    /// PostgreSQL compares what subqueries mean, so it may take an output for a key whose text is another.
    pub(super) fn refuse_respelt_subqueries(&self, keys: &[Expr], outputs: &[Output]) -> Result<()> {
        let values = || governor::paced(outputs).map(|output| output.value.clone().without_noop_casts());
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

/// Whether they compute their outputs alike, from whatever columns.
fn may_be_same(own: &Subquery, other: &Subquery) -> bool {
    let [own, other] = [own, other].map(|subquery| {
        let mut output = subquery.output.clone();
        output.rewrite(&mut |part| {
            if let Op::Slot(slot) = &mut part.op {
                *slot = 0;
            }
        });
        output
    });
    is_alike(&own, &other, &may_be_same)
}

/// Unlike a cast that changes no value, a COALESCE of one value is never taken off.
pub(super) fn marked(expr: Expr, ty: Type) -> Expr {
    Expr::new(Op::Coalesce, vec![Expr { ty, ..expr }], ty)
}

fn unmarked(mut expr: Expr) -> Expr {
    expr.rewrite(&mut |part| {
        if part.op == Op::Coalesce && part.arguments.len() == 1 {
            *part = Expr { ty: part.ty, ..part.arguments.remove(0) };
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
