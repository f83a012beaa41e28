//! Works out how much of a scan, and of the operator above it, storage can do.
//!
//! It is decided as the scan opens, when parameters have values. The plan stays as it is, because storage may
//! hand any row back untouched: the gateway tests, sorts or aggregates whatever arrives.

use std::sync::Arc;

use planner::expression::{Expr, Slot};
use planner::plan::{AggregateCall, JoinKind, Node, Plan, Scan, Slots, SortKey};
use protocol::reduce::{BloomFilter, Fold, Goal, Measure, Rank, Reduction};
use protocol::row::Columns;
use protocol::term::{Form, Term};
use types::{Type, Value};

use super::reader::Reader;
use super::term::{Translator, bits_of, form_of};
use crate::Execution;

/// Storage ranks one page at a time, so keeping more rows than this would leave out too few.
const MOST_RANKED: usize = 256;
/// A filter goes with every request, so one for more keys than this would cost about as much as it saves.
const MOST_FILTERED_KEYS: usize = 4096;

/// A scan, with the columns that are computed from its rows before the next operator sees them.
pub struct Source<'a> {
    pub plan: &'a Plan,
    pub scan: &'a Scan,
    pub computed: &'a [(Slot, Expr)],
}

/// An aggregation that storage can begin.
pub struct Folding<'a> {
    pub reduction: Arc<Reduction>,
    /// The conditions that storage cannot test. They read only columns by which it groups.
    pub residue: Vec<&'a Expr>,
    /// For each call, whether it has a measure. The others read only columns by which storage groups.
    pub measured: Vec<bool>,
}

impl<'a> Source<'a> {
    /// `None` unless `input` is a scan of ranges that runs afresh each time.
    pub fn of(input: &'a Plan) -> Option<Source<'a>> {
        let (plan, computed) = match &input.node {
            Node::Project(values) => (&input.inputs[0], &values[..]),
            _ => (input, &[][..]),
        };
        let Node::Scan(scan) = &plan.node else { return None };
        // These must be evaluated once for every row.
        let is_volatile =
            scan.filter.iter().chain(computed.iter().map(|value| &value.1)).any(Expr::is_volatile);
        (!scan.repeats && !scan.access.ordered && !is_volatile).then_some(Source { plan, scan, computed })
    }

    fn translator(&self, execution: &'a Execution) -> Translator<'a> {
        Translator::new(execution, self.scan, self.computed.iter().map(|value| value.0).collect())
    }
}

impl Execution<'_> {
    /// For a scan whose rows are all wanted: its conditions, and the columns that it needs.
    pub(super) fn reduction_to_rows(&self, scan: &Scan) -> Arc<Reduction> {
        let (condition, _) = split_filter(scan, &mut Translator::new(self, scan, Slots::new()));
        Reduction::new(condition, decoded(scan), Goal::Rows)
    }

    /// For a scan of which only the first `count` rows in the order of `keys` are wanted.
    pub(super) fn reduction_to_top(
        &self,
        source: &Source,
        keys: &[SortKey],
        count: usize,
    ) -> Option<Arc<Reduction>> {
        let (scan, mut translator) = (source.scan, source.translator(self));
        let (condition, residue) = split_filter(scan, &mut translator);
        if !residue.is_empty() || count > MOST_RANKED || scan.access.index != 0 {
            return None;
        }
        let rank = |key: &SortKey| {
            let term = match source.computed.iter().find(|value| value.0 == key.slot) {
                Some((_, value)) => translator.term(value)?,
                None => {
                    let column = scan.layout.table.columns.get(key.slot.checked_sub(scan.first)?)?;
                    translator.term(&Expr::slot(key.slot, column.ty))?
                }
            };
            Some(Rank { term, descending: key.descending, nulls_first: key.nulls_first })
        };
        let goal = Goal::Top { order: keys.iter().map(rank).collect::<Option<_>>()?, count: count as u32 };
        Some(Reduction::new(condition, decoded(scan), goal))
    }

    /// Tells the scans under `left`, which have begun, that a row is of no use unless its `keys` are among `built`.
    pub(super) fn offer_join_filters<'a>(
        &self,
        left: &Plan,
        keys: &[Expr],
        built: impl ExactSizeIterator<Item = &'a [Value]> + Clone,
    ) {
        let Some(scan) = streamed_scan(left)
            .filter(|scan| scan.access.ranges.is_empty() && built.len() <= MOST_FILTERED_KEYS)
        else {
            return;
        };
        for (place, key) in keys.iter().enumerate() {
            let Some(slot) = key.as_slot().filter(|slot| scan.slots().contains(slot)) else { continue };
            if matches!(key.ty, Type::INT2 | Type::INT4 | Type::INT8) {
                let values: Vec<_> = built.clone().map(|key| key[place].int()).collect();
                let filter = BloomFilter::new((slot - scan.first) as u16, &values);
                self.join_filters.borrow_mut().push((scan, filter));
            }
        }
    }

    /// Adds the filters that joins have offered to a scan's later requests. Without a reader, it drops them.
    pub(super) fn take_join_filters(&self, scan: &Scan, reader: Option<&mut Reader>) {
        let mut offers = self.join_filters.borrow_mut();
        let mut reduction = reader.and_then(|reader| reader.reduction.as_mut());
        for (_, filter) in offers.extract_if(.., |offer| std::ptr::eq(offer.0, scan)) {
            if let Some(reduction) = &mut reduction {
                Arc::make_mut(reduction).join_filters.push(filter);
            }
        }
    }

    /// Whatever storage cannot evaluate, it groups by the columns of. The gateway then evaluates it once for each
    /// group. So `GROUP BY lower(city)` and `count(DISTINCT city)` both become groups of `city`.
    pub(super) fn folding<'a>(
        &self,
        source: &Source<'a>,
        keys: &[Slot],
        calls: &[AggregateCall],
    ) -> Option<Folding<'a>> {
        // A scan among routines must go through the operator that keeps it apart from their writes.
        if self.may_interfere(source.plan) {
            return None;
        }
        let (scan, mut translator) = (source.scan, source.translator(self));
        let (condition, residue) = split_filter(scan, &mut translator);
        let mut grouped: Slots = keys.iter().copied().collect();
        let computed = source.computed.iter().map(|value| &value.1);
        computed.chain(residue.iter().copied()).for_each(|expr| expr.add_slots_to(&mut grouped));
        let (mut measures, mut measured) = (Vec::new(), Vec::new());
        for call in calls {
            let measure = measure(call, &mut translator);
            if measure.is_none() {
                let mut inputs = call.arguments.iter().chain(&call.filter);
                if !ignores_repeats(call) || inputs.clone().any(Expr::is_volatile) {
                    return None;
                }
                inputs.by_ref().for_each(|expr| expr.add_slots_to(&mut grouped));
            }
            measured.push(measure.is_some());
            measures.extend(measure);
        }
        let is_grouped = |place: &usize| grouped.contains(&(scan.first + place));
        let keys: Columns = grouped.range(scan.slots()).map(|slot| (slot - scan.first) as u16).collect();
        let columns = match scan.access.index {
            // Each group would be one row.
            0 if scan.layout.key.iter().all(is_grouped) => return None,
            0 => decoded(scan),
            _ if keys == Columns::NONE && self.program.is_index_only(scan, scan.access.index) => Columns::ALL,
            _ => return None,
        };
        let reduction = Reduction::new(condition, columns, Goal::Groups { keys, measures });
        Some(Folding { reduction, residue, measured })
    }
}

/// The scan from whose rows those of `plan` come, if leaving one out removes its own results and changes no others.
fn streamed_scan(plan: &Plan) -> Option<&Scan> {
    match &plan.node {
        Node::Scan(scan) => Some(&**scan).filter(|scan| !scan.repeats),
        Node::Join(join) if join.kind != JoinKind::Full => streamed_scan(&plan.inputs[0]),
        Node::Filter(conjuncts) if !conjuncts.iter().any(Expr::is_volatile) => streamed_scan(&plan.inputs[0]),
        Node::Project(values) if !values.iter().any(|value| value.1.is_volatile()) => {
            streamed_scan(&plan.inputs[0])
        }
        _ => None,
    }
}

fn decoded(scan: &Scan) -> Columns {
    (0..scan.decoded.len()).filter(|&place| scan.decoded[place]).map(|place| place as u16).collect()
}

/// The part of a scan's filter that storage can test, and the rest.
fn split_filter<'a>(scan: &'a Scan, translator: &mut Translator) -> (Term, Vec<&'a Expr>) {
    let (mut terms, mut residue) = (Vec::new(), Vec::new());
    for conjunct in &scan.filter {
        match translator.term(conjunct) {
            Some(term) => terms.push(term),
            None => residue.push(conjunct),
        }
    }
    (Term::And(terms), residue)
}

fn ignores_repeats(call: &AggregateCall) -> bool {
    call.distinct || matches!(call.function.name, "min" | "max" | "bool_and" | "bool_or" | "every")
}

/// Sums of floating-point numbers depend on their order, and so stay at the gateway.
fn measure(call: &AggregateCall, translator: &mut Translator) -> Option<Measure> {
    if call.distinct || !call.order.is_empty() {
        return None;
    }
    let has_extremes = |value: &Expr| form_of(value.ty).is_some_and(|form| form != Form::Padded);
    let (fold, term) = match (call.function.name, &call.arguments[..]) {
        ("count", []) => (Fold::Count, Term::Number { mantissa: 1, scale: 0 }),
        ("count", [value]) => (Fold::Count, translator.presence(value)?),
        ("sum" | "avg", [value]) if bits_of(value.ty).is_some() => (Fold::Sum, translator.term(value)?),
        ("min", [value]) if has_extremes(value) => (Fold::Min, translator.term(value)?),
        ("max", [value]) if has_extremes(value) => (Fold::Max, translator.term(value)?),
        _ => return None,
    };
    let Some(filter) = &call.filter else { return Some(Measure { fold, term }) };
    Some(Measure { fold, term: Term::Case(vec![translator.term(filter)?, term, Term::Null]) })
}

/// The type of what storage folds a call's values into. `None` if only their number matters.
pub fn partial_type(call: &AggregateCall) -> Option<Type> {
    (call.function.name != "count").then_some(call.function.result)
}
