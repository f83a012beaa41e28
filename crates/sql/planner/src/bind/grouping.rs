//! GROUPING SETS, ROLLUP and CUBE.
//!
//! They need no operator of their own. A list of the sets is joined to the rows, each key is made NULL where its set
//! lacks it, and one ordinary aggregation groups by the set and the keys.

use std::collections::BTreeSet;

use parser::{Syntax, ast, refuse};
use types::{Error, Result, Type, code};

use super::key::{replace_copies, replace_keys, unmarked};
use super::query::{Selection, items_of_list, ungrouped};
use super::scope::Allows;
use super::{Binder, Output};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{JoinKind, Node, Plan, Slots};

/// As in PostgreSQL.
const MOST_SETS: usize = 4096;
/// The result of GROUPING is an integer with a bit for each.
const MOST_GROUPING_ARGUMENTS: usize = 31;

/// The places of its keys.
type Set = BTreeSet<usize>;

/// What is needed to bind the keys of a GROUP BY, and those found so far, each once.
struct Keys<'a> {
    inputs: &'a Slots,
    selection: &'a mut Selection,
    found: Vec<Expr>,
    /// For each that has been found, the place of the output that it is, if any.
    outputs: Vec<Option<usize>>,
}

impl Binder<'_> {
    pub(super) fn grouping_call(&mut self, call: &ast::GroupingFunc) -> Result<Expr> {
        let arguments = call
            .args
            .iter()
            .map(|node| self.scalar("GROUPING", node).map(Expr::without_noop_casts))
            .collect::<Result<Vec<_>>>()?;
        let level = self.level();
        let is_outer = |it: &Expr| it.reads(|slot| slot < level.first_slot);
        refuse([(arguments.iter().any(is_outer), "GROUPING of an outer query's columns")])?;
        if level.allows < Allows::Aggregates {
            return Err(Error::new(
                code::GROUPING_ERROR,
                format!("grouping operations are not allowed in {}", level.clause),
            ));
        } else if arguments.len() > MOST_GROUPING_ARGUMENTS {
            return Err(Error::new(code::TOO_MANY_ARGUMENTS, "GROUPING must have fewer than 32 arguments"));
        }
        let known = level.groupings.iter().find(|known| known.1 == arguments).map(|known| known.0);
        let slot = known.unwrap_or_else(|| self.new_slot("grouping"));
        self.level().groupings.extend(known.is_none().then_some((slot, arguments)));
        Ok(Expr::slot(slot, Type::INT4))
    }

    pub(super) fn group_by_sets(
        &mut self,
        rows: Plan,
        inputs: &Slots,
        select: &ast::SelectStmt,
        selection: &mut Selection,
        mut having: Option<Expr>,
    ) -> Result<Plan> {
        let (mut keys, mut sets) =
            (Keys { inputs, selection, found: Vec::new(), outputs: Vec::new() }, vec![Set::new()]);
        for item in &select.group_clause {
            sets = product(&sets, &self.sets_of(item, &mut keys)?)?;
        }
        if select.group_distinct {
            sets = BTreeSet::from_iter(sets).into_iter().collect();
        }
        let Keys { found: mut keys, outputs: places, .. } = keys;
        let is_twin =
            |(key, place)| governor::paced(&keys).zip(&places).any(|it| it.0 == key && it.1 < place);
        // Of several keys that are alike, an expression means the first among the outputs. The others need naming.
        let twins: Vec<_> = keys.iter().zip(&places).map(|key| key.1.filter(|_| is_twin(key))).collect();
        self.refuse_respelt_subqueries(&keys, &selection.outputs)?;
        let (is_present, mut projected) = (self.new_slot("present"), Vec::new());
        let slots =
            keys.iter_mut().map(|key| self.key_slot(key, &mut projected)).collect::<Result<Vec<_>>>()?;
        // An output must be seen to equal its key, literals and all.
        self.needs_literals = true;
        refuse([
            (keys.iter().any(Expr::is_volatile), "a volatile function in a key of grouping sets"),
            (keys.iter().any(|key| key.as_constant().is_some()), "a constant in grouping sets"),
            (!self.level().whole_rows.is_empty(), "a whole row with grouping sets"),
        ])?;
        projected.push((is_present, Expr::constant(true, Type::BOOL)));
        let list = self.list_sets(&sets, &keys)?;
        let (mut rows, mut scope) = (self.compute_aggregates_inputs(rows).project(projected), None);
        // The rows would otherwise be made again for each set.
        if rows.is_volatile() {
            let mut wanted: Slots = slots.iter().copied().chain([is_present]).collect();
            for call in &self.level().aggregates {
                call.arguments.iter().chain(&call.filter).for_each(|input| input.add_slots_to(&mut wanted));
            }
            let (scan, above) = self.made_once(rows, wanted);
            (rows, scope) = (scan, Some(above));
        }

        let (mut masked, mut replacements) = (Vec::new(), Vec::new());
        for (((key, slot), has_key), twin) in keys.into_iter().zip(slots).zip(list.has_keys).zip(twins) {
            let branches =
                vec![Expr::slot(has_key, Type::BOOL), Expr::slot(slot, key.ty), Expr::null(key.ty)];
            let shown = self.slot_like(&Output { name: "key".into(), value: key.clone() });
            masked.push((shown, Expr::new(Op::Case, branches, key.ty)));
            match twin {
                Some(place) => selection.replace_output(place, shown),
                None => replacements.push((shown, key)),
            }
        }
        let (is_strict, cast_columns) = (!self.was_accepted_before(), self.columns_grouped_by_casts());
        let mut read = self.used_uncast(&cast_columns, selection, having.as_ref());
        let level = self.levels.last_mut().expect("a SELECT has a level");
        let texts = level.subquery_texts.clone();
        // An expression that is left with an input may have lost its marks.
        let spellings = replacements.iter().filter(|(_, key)| key.has_subquery());
        let spellings = Vec::from_iter(
            spellings.flat_map(|(slot, key)| [key.clone(), unmarked(key.clone())].map(|it| (*slot, it))),
        );
        for expr in selection.late_expressions(level).chain(&mut having) {
            replace_keys(expr, &replacements, inputs, is_strict);
            // In a total, PostgreSQL computes a copy of a key from whichever row it has read last.
            let mut without_copies = expr.clone();
            replace_copies(&mut without_copies, &spellings, &texts, inputs)?;
            let is_correlated = &mut |part: &Expr| {
                matches!(part.op, Op::Subquery(_)) && part.reads(|slot| inputs.contains(&slot))
            };
            refuse([(
                expr.any(is_correlated) || without_copies != *expr,
                "a subquery that uses a key of grouping sets",
            )])?;
            expr.add_slots_to(&mut read);
        }
        if let Some(&slot) = read.intersection(inputs).next() {
            // PostgreSQL allows the columns of a table whose primary key is in every set.
            let has_common_key = sets[0].iter().any(|key| sets.iter().all(|set| set.contains(key)));
            refuse([(has_common_key, "a column that is in none of the grouping sets")])?;
            return Err(ungrouped(&self.slots[slot].name));
        }
        // The empty set has its group even if there are no rows. It is made from a row of NULLs, which no aggregate sees.
        let is_present = Expr::slot(is_present, Type::BOOL);
        let mut calls = std::mem::take(&mut level.aggregates);
        for call in &mut calls {
            call.filter = Some(match call.filter.take() {
                Some(filter) => {
                    Expr::new(Op::Case, vec![is_present.clone(), filter, Expr::null(Type::BOOL)], Type::BOOL)
                }
                None => is_present.clone(),
            });
        }
        let keys = list.identity.into_iter().chain(masked.iter().map(|key| key.0)).collect();
        let joined = list.plan.join(JoinKind::Left, rows, Vec::new());
        let typed = Vec::from_iter(masked.iter().map(|(slot, key)| (*slot, key.ty)));
        let rows = scope
            .into_iter()
            .fold(joined, Plan::then)
            .filter(vec![Expr::test(Op::Or, vec![is_present, Expr::slot(list.is_empty, Type::BOOL)])])
            .project(masked);
        Ok(self
            .aggregate_by(rows, keys, &typed, calls)?
            .filter(having.map_or_else(Vec::new, Expr::into_conjuncts)))
    }

    fn sets_of(&mut self, item: &ast::Node, keys: &mut Keys) -> Result<Vec<Set>> {
        use ast::GroupingSetKind::*;
        let Some(Syntax::GroupingSet(written)) = &item.node else {
            return Ok(vec![self.set_of(item, keys)?]);
        };
        let mut sets = if written.kind() == GroupingSetSets { Vec::new() } else { vec![Set::new()] };
        for part in &written.content {
            match written.kind() {
                GroupingSetSets => sets.extend(self.sets_of(part, keys)?),
                GroupingSetRollup => sets.insert(0, &sets[0] | &self.set_of(part, keys)?),
                _ => sets = product(&sets, &[self.set_of(part, keys)?, Set::new()])?,
            }
            check_count(sets.len())?;
        }
        Ok(sets)
    }

    fn set_of(&mut self, item: &ast::Node, keys: &mut Keys) -> Result<Set> {
        let mut set = Set::new();
        for part in items_of_list(item) {
            if items_of_list(part).first().is_some_and(|first| !std::ptr::eq(first, part)) {
                set.extend(self.set_of(part, keys)?);
                continue;
            }
            let key = self.group_key(part, keys.inputs, keys.selection)?;
            let outputs = &keys.selection.outputs;
            let output = self.output_named("GROUP BY", part, outputs)?;
            let is_key = |output: &Output| output.value.clone().without_noop_casts() == key;
            let output = output.or_else(|| outputs.iter().position(is_key));
            // As in PostgreSQL, two outputs are two keys even if they are alike.
            let place = governor::paced(&keys.found).zip(&keys.outputs).position(|it| it == (&key, &output));
            set.insert(place.unwrap_or(keys.found.len()));
            keys.outputs.extend(place.is_none().then_some(output));
            keys.found.extend(place.is_none().then_some(key));
        }
        Ok(set)
    }

    fn list_sets(&mut self, sets: &[Set], keys: &[Expr]) -> Result<SetList> {
        let (number, is_empty) = (self.new_slot("set"), self.new_slot("empty"));
        let has_keys: Vec<_> = keys.iter().map(|_| self.new_slot("has key")).collect();
        let (mut identity, mut groupings) = (vec![number], Vec::new());
        for (slot, arguments) in std::mem::take(&mut self.level().groupings) {
            let places = arguments.iter().map(|argument| {
                let written_alike = keys.iter().position(|key| self.is_written_alike(key, argument));
                // Earlier releases took a column for its cast.
                let was_same = |key: &Expr| {
                    self.was_accepted_before() && unmarked(key.clone()).is_same(&unmarked(argument.clone()))
                };
                written_alike
                    .or_else(|| keys.iter().position(|key| key.is_same(argument)))
                    .or_else(|| keys.iter().position(was_same))
            });
            let not_a_key =
                || Error::new(code::GROUPING_ERROR, "arguments to GROUPING must be grouping expressions");
            groupings.push(places.collect::<Option<Vec<_>>>().ok_or_else(not_a_key)?);
            identity.push(slot);
        }
        let row = |(number, set): (i64, &Set)| {
            let absent = |places: &Vec<usize>| {
                places.iter().fold(0, |bits, place| 2 * bits + i64::from(!set.contains(place)))
            };
            let numbers = [number].into_iter().chain(groupings.iter().map(absent));
            let flags = [set.is_empty()].into_iter().chain((0..keys.len()).map(|place| set.contains(&place)));
            governor::work(keys.len());
            numbers
                .map(|it| Expr::constant(it, Type::INT4))
                .chain(flags.map(|it| Expr::constant(it, Type::BOOL)))
                .collect()
        };
        let slots = identity.iter().chain([&is_empty]).chain(&has_keys).copied().collect();
        let plan = Plan::leaf(Node::Values { rows: (0..).zip(sets).map(row).collect(), slots });
        Ok(SetList { plan, identity, is_empty, has_keys })
    }
}

/// A plan with one row for each set, and its slots.
struct SetList {
    plan: Plan,
    /// The set's number, and the result of each GROUPING.
    identity: Vec<Slot>,
    is_empty: Slot,
    has_keys: Vec<Slot>,
}

fn product(left: &[Set], right: &[Set]) -> Result<Vec<Set>> {
    check_count(left.len() * right.len())?;
    Ok(governor::paced(left).flat_map(|left| right.iter().map(move |right| left | right)).collect())
}

fn check_count(sets: usize) -> Result<()> {
    let message = || format!("too many grouping sets present (maximum {MOST_SETS})");
    (sets <= MOST_SETS).then_some(()).ok_or_else(|| Error::new(code::STATEMENT_TOO_COMPLEX, message()))
}
