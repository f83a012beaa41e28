//! Short plans as flat lists of stages, which run without operators, cursors or an `Execution`.
//!
//! Invariant: lowering is opt-in. Every match and every pattern here names all variants and fields, so whoever adds one
//! must say whether a lowered plan can honour it. When in doubt, return `None`: the plan then runs as it is.

use std::cell::Cell;

use protocol::Reading;

use super::expression::{Expr, Slot};
use super::{
    Access, AggregateCall, Join, JoinKind, JoinMethod, KeyBounds, KeyValues, Limit, Node, Path, Plan,
    Program, Pushed, Rivals, Scan, SortKey,
};

/// A plan with more stages is not short.
const MOST_STAGES: usize = 8;
/// After a run that was given up, so many go the general way. At most 3% of them are then begun in vain.
const RUNS_TO_SIT_OUT: u32 = 32;

/// A query that neither writes nor locks. None of its expressions waits or is volatile, so a run may be given up at any
/// point, and the plan run in its place.
#[derive(Debug)]
pub struct Lowered {
    pub stages: Vec<Stage>,
    pub turns: Turns,
    /// Present if its first scan has rival paths, with the plan for each that is short. It then has no stages of its own.
    rivals: Option<Box<(Rivals, Vec<Option<Lowered>>)>>,
}

/// Decides which runs of a plan are tried the lowered way.
#[derive(Debug, Default)]
pub struct Turns {
    runs_to_sit_out: Cell<u32>,
}

/// Makes rows, out of all those of the stage before, and takes each through some steps.
#[derive(Debug)]
pub struct Stage {
    pub source: Source,
    pub steps: Vec<Step>,
    /// It comes after the steps.
    pub limit: Option<Limit>,
    /// The slots that the next stage needs.
    pub kept: Vec<Slot>,
}

#[derive(Debug)]
pub enum Source {
    Read(Read),
    /// A read for each row of the stage before, all in one round trip.
    Join(JoinKind, Read),
    /// Those rows, in the order of these keys, of which there may be none. Each `slot` is a place among those kept.
    Sort(Vec<SortKey>),
    /// One row that sums them up.
    Aggregate(Vec<AggregateCall>),
}

/// A scan that names its keys, or ranges within them.
#[derive(Debug)]
pub struct Read {
    pub scan: Scan,
    /// The entries of its index have all the columns that it needs.
    pub is_index_only: bool,
    /// Storage could sort or sum up its rows, which beyond a few is better than fetching them.
    pub is_reducible: bool,
}

impl Lowered {
    pub(crate) fn of(program: &Program) -> Option<Lowered> {
        let Program {
            plan,
            outputs,
            ctes,
            writes,
            // These matter only to whoever runs the program, or to one that writes or calls routines.
            columns: _,
            parameters: _,
            slot_names: _,
            tag: _,
            changes_rows: _,
            row_uses: _,
            needs_literals: _,
            time_literals: _,
            labels: _,
            domain_inputs: _,
            without_deltas: _,
            may_rewrite: _,
            nesting: _,
            assumptions: _,
            lowered: _,
            short_write: _,
            needs_of_a_pass: _,
        } = program;
        if *writes || !ctes.is_empty() || !are_calm(outputs) {
            return None;
        }
        let through = |access| {
            Some(Lowered { stages: stages_of(plan, access, 0)?, turns: Turns::default(), rivals: None })
        };
        let first = std::iter::successors(Some(plan), |plan| plan.inputs.first()).last()?;
        let Node::Scan(scan) = &first.node else { return None };
        let Some(rivals) = &scan.rivals else { return through(None) };
        let by_path =
            Vec::from_iter(rivals.paths.iter().map(|Path { parts, unless, is_doubtful }| match &parts[..] {
                [access]
                    if unless.is_empty() && !is_doubtful && (access.ordered || rivals.order.is_empty()) =>
                {
                    through(Some(access))
                }
                _ => None,
            }));
        by_path.iter().any(Option::is_some).then(|| Lowered {
            stages: Vec::new(),
            turns: Turns::default(),
            rivals: Some(Box::new((Rivals::clone(rivals), by_path))),
        })
    }

    /// The stages for this run, unless it is to go the general way, as one does that compares paths. Ask once for each.
    #[inline]
    pub fn for_this_run(&self) -> Option<&Lowered> {
        let Some((rivals, by_path)) = self.rivals.as_deref() else {
            return self.turns.take().then_some(self);
        };
        let favourite = by_path[rivals.favourite.get()].as_ref();
        favourite
            .filter(|it| !rivals.is_due_for_review() && it.turns.take())
            .inspect(|_| _ = rivals.count_run())
    }
}

impl Turns {
    /// Whether this run should be tried the lowered way. Ask once for each.
    #[inline]
    pub fn take(&self) -> bool {
        self.runs_to_sit_out.replace(self.runs_to_sit_out.get().saturating_sub(1)) == 0
    }

    /// A run has been given up, as a rule because it met too many rows.
    pub fn sit_out(&self) {
        self.runs_to_sit_out.set(RUNS_TO_SIT_OUT);
    }
}

fn are_calm<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> bool {
    exprs.into_iter().all(|expr| !expr.waits() && !expr.is_volatile())
}

/// With `first_access`, the first scan goes by that one of its paths.
fn stages_of(plan: &Plan, first_access: Option<&Access>, depth: usize) -> Option<Vec<Stage>> {
    let mut stages = match plan.inputs.first() {
        Some(_) if depth > 4 * MOST_STAGES => return None,
        Some(input) => stages_of(input, first_access, depth + 1)?,
        None => Vec::new(),
    };
    let begin = |stages: &mut Vec<Stage>, source| {
        if let (Some(last), Some(input)) = (stages.last_mut(), plan.inputs.first()) {
            last.kept = input.live.clone();
        }
        stages.push(Stage { source, steps: Vec::new(), limit: None, kept: Vec::new() });
    };
    match (&plan.node, stages.last_mut()) {
        (Node::Filter(_) | Node::Project(_) | Node::Limit(_), Some(Stage { limit: Some(_), .. })) => {
            begin(&mut stages, Source::Sort(Vec::new()))
        }
        (Node::Sort { keep: Some(_), .. } | Node::Aggregate { .. }, Some(last)) => {
            if let Source::Read(read) = &mut last.source {
                read.is_reducible = true;
            }
        }
        _ => {}
    }
    match &plan.node {
        Node::Scan(scan) if let Some(access) = first_access => {
            let scan = Scan { access: access.clone(), rivals: None, ..Scan::clone(scan) };
            begin(&mut stages, Source::Read(Read::of(&scan)?))
        }
        Node::Scan(scan) => begin(&mut stages, Source::Read(Read::of(scan)?)),
        Node::Filter(conjuncts) if are_calm(conjuncts) => {
            stages.last_mut()?.steps.push(Step::Filter(conjuncts.clone()))
        }
        Node::Project(values) if are_calm(values.iter().map(|value| &value.1)) => {
            stages.last_mut()?.steps.push(Step::Project(values.clone()))
        }
        Node::Limit(limit) if limit.is_plain() => stages.last_mut()?.limit = Some(limit.clone()),
        Node::Join(Join {
            kind: kind @ (JoinKind::Inner | JoinKind::Left | JoinKind::Semi | JoinKind::Anti),
            condition,
            subquery: _,
            method: JoinMethod::Lookup | JoinMethod::Loop,
            // These are about rows that have been waited for.
        }) if condition.is_empty() => {
            let Node::Scan(scan) = &plan.inputs[1].node else { return None };
            begin(&mut stages, Source::Join(*kind, Read::of(scan)?))
        }
        Node::Sort { keys, keep: _, is_presorted: false } => {
            begin(&mut stages, Source::Sort(SortKey::among(keys, &plan.inputs[0].live)))
        }
        Node::Aggregate { keys, calls, is_sorted: _ }
            if keys.is_empty() && calls.iter().all(is_plain_call) =>
        {
            begin(&mut stages, Source::Aggregate(calls.clone()))
        }
        Node::Filter(_)
        | Node::Project(_)
        | Node::Limit(_)
        | Node::Join(_)
        | Node::Aggregate { .. }
        | Node::Unit
        | Node::Values { .. }
        | Node::System { .. }
        | Node::Functions { .. }
        | Node::With { .. }
        | Node::CteScan { .. }
        | Node::Recursive { .. }
        | Node::Sort { is_presorted: true, .. }
        | Node::Window(_)
        | Node::Distinct(_)
        | Node::Append(_)
        | Node::Partitions(_)
        | Node::Compare { .. }
        | Node::Lock(_)
        | Node::Write(_) => return None,
    }
    (stages.len() <= MOST_STAGES).then_some(stages)
}

#[derive(Debug)]
pub enum Step {
    Filter(Vec<Expr>),
    Project(Vec<(Slot, Expr)>),
}

fn is_plain_call(call: &AggregateCall) -> bool {
    let AggregateCall { arguments, distinct, filter, order, function: _, slot: _ } = call;
    !distinct && order.is_empty() && are_calm(arguments.iter().chain(filter))
}

impl Read {
    fn of(scan: &Scan) -> Option<Read> {
        let only_reads = scan.locks.is_none() && matches!(scan.reading, Reading::Columns(_));
        let is_index_only = scan.is_covered_by(scan.access.index);
        (only_reads && is_short(scan)).then(|| Read {
            scan: scan.clone(),
            is_index_only,
            is_reducible: false,
        })
    }
}

/// See [`Scan::is_by_key`]. Rows that are to be locked are named one by one even if the last column has a range.
pub(crate) fn is_by_key(scan: &Scan) -> bool {
    let Access { index, ranges, .. } = &scan.access;
    let is_whole = |bounds: &KeyBounds| {
        let is_enumerated = scan.locks.is_some() && bounds.limits.len() > 1;
        bounds.prefix.len() + usize::from(is_enumerated) == scan.layout.indexes[*index].keys.len()
    };
    scan.layout.table.indexes[*index].is_unique() && ranges.iter().all(is_whole) && is_short(scan)
}

fn is_short(scan: &Scan) -> bool {
    let Scan {
        filter,
        access: Access { ranges, index: _, later_limits: _, ordered: _, reverse: _ },
        limit,
        reading: _,
        pushed,
        locks: _,
        rivals: None,
        layout: _,
        first: _,
        decoded: _,
        is_by_key: _,
        statistics: _,
        // A stage reads once, and identical lookups share a request.
        repeats: _,
        // Only the optimizer looks at these.
        unsuited: _,
        policy: _,
        hides_rows: _,
        is_behind_barrier: _,
        wants_statistics: _,
        may_join_sets: _,
    } = scan
    else {
        return false;
    };
    let is_pushed_calmly = |(_, pushed): &(u16, Pushed)| match pushed {
        Pushed::IsNull(_) => true,
        Pushed::Compare(_, value) => are_calm([value]),
    };
    // Only a reader can take the first rows of several stripes.
    let is_striped = scan.layout.indexes[scan.access.index].spread != protocol::Spread::ByFirstColumn;
    !ranges.is_empty()
        && (!is_striped || limit.is_none())
        && ranges.iter().all(is_narrow)
        && are_calm(filter)
        && pushed.iter().all(is_pushed_calmly)
        && limit.as_ref().is_none_or(Limit::is_plain)
}

/// Whether they may well keep to a few buckets.
fn is_narrow(KeyBounds { prefix, limits, pattern, overlapped }: &KeyBounds) -> bool {
    let equals = prefix.iter().filter_map(|values| match values {
        KeyValues::One(value) | KeyValues::Any(value) => Some(value),
        KeyValues::Null => None,
    });
    // Only a reader knows where a search for overlaps ends.
    overlapped.is_none()
        && (!prefix.is_empty() || limits.len() > 1)
        && are_calm(equals.chain(limits.iter().map(|limit| &limit.1)).chain(pattern))
}
