//! Plans. The binder makes one that is right, and the optimizer reshapes it into one that is fast.
//!
//! Invariant: every slot is written by one operator. A row is "produced" by leaving its values in
//! their slots, so a join copies nothing, and a correlated subquery simply reads the outer row.

mod arbiters;
mod barrier;
mod copy;
pub mod expression;
mod family;
pub(crate) mod implication;
mod inverted;
mod key_lock;
mod layout;
pub mod lowered;
pub mod no_delta;
mod opened;
mod parts;
mod pinned;
pub mod recheck;
mod rivals;
mod router;
mod routine;
pub mod short_write;
mod statistics;

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::Event;
use catalog::system::SystemTable;
use protocol::row::Columns;
use protocol::{LockMode, Reading};
use types::{Collation, Function, Text, Type, Value, code};

use self::expression::{Comparison, Expr, Slot};
pub use self::family::{Branch, Family, Fork, KeyTest, Leaf, Partitions};
pub use self::inverted::Search;
pub use self::layout::{Entry, IndexLayout, Layout, MAX_KEY_BYTES, Printing};
pub use self::pinned::{Calendar, Pinned, PinnedSettings};
use self::recheck::Recheck;
pub use self::rivals::{Path, Rivals};
pub use self::router::{Membership, Router};
pub use self::routine::{Callee, Nesting};
pub use self::statistics::{Assumption, Statistics};

pub type Slots = BTreeSet<Slot>;

/// One column of a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputColumn {
    pub name: Text,
    pub ty: Type,
    pub modifier: i32,
    /// The table and the attribute number that it comes straight from, or zeroes.
    pub table: u32,
    pub attribute: i16,
    /// A client is told only of the base type, but a table that is made from the result gets the domain.
    pub domain: Option<catalog::Oid>,
    pub collation: Option<Collation>,
    /// It is text that is made from columns whose collations differ.
    pub has_two_collations: bool,
    /// It is an array whose first subscript is 0. Only a client can be told so, since no value has bounds.
    pub counts_from_zero: bool,
}

impl OutputColumn {
    pub fn require_usual_bounds(&self) -> types::Result<()> {
        parser::refuse([(self.counts_from_zero, "storing or copying an array that does not count from 1")])
    }

    /// Fails unless a table or a view can be given this column.
    pub fn require_collation(&self) -> types::Result<()> {
        self.require_usual_bounds()?;
        if !self.has_two_collations {
            return Ok(());
        }
        let message =
            format!("no collation was derived for column \"{}\" with collatable type {}", self.name, self.ty);
        Err(types::Error::new(types::code::INDETERMINATE_COLLATION, message)
            .with_hint("Use the COLLATE clause to set the collation explicitly."))
    }

    /// One that comes straight from no table.
    pub fn new(name: impl Into<Text>, ty: Type, modifier: i32) -> OutputColumn {
        OutputColumn {
            name: name.into(),
            ty,
            modifier,
            table: 0,
            attribute: 0,
            domain: None,
            collation: None,
            has_two_collations: false,
            counts_from_zero: false,
        }
    }

    /// One that is declared as `column` is.
    pub fn of(column: &catalog::Column) -> OutputColumn {
        OutputColumn {
            domain: column.domain,
            collation: column.collation,
            ..OutputColumn::new(column.name.as_str(), column.ty, column.modifier)
        }
    }

    /// The column of a table or a view that holds these values.
    pub fn to_column(&self) -> catalog::Column {
        catalog::Column {
            domain: self.domain,
            collation: self.collation,
            ..catalog::Column::new(self.name.as_str(), self.ty, self.modifier)
        }
    }
}

/// A whole statement, ready to run.
#[derive(Debug)]
pub struct Program {
    pub plan: Plan,
    pub outputs: Vec<Expr>,
    /// `None` for a write without RETURNING.
    pub columns: Option<Rc<[OutputColumn]>>,
    pub parameters: Vec<Type>,
    pub ctes: Vec<Cte>,
    /// A name for each slot, for EXPLAIN.
    pub slot_names: Vec<Text>,
    pub tag: &'static str,
    /// It writes or locks rows, or calls a routine that may.
    pub writes: bool,
    /// It has an INSERT, UPDATE or DELETE.
    pub changes_rows: bool,
    /// The tables whose rows it writes or locks.
    pub row_uses: Vec<(catalog::Oid, RowUse)>,
    /// Literals in place of its parameters might match an index, or take more than one type.
    pub needs_literals: bool,
    /// The parameters that were given no type, and are read as a domain. They must be given none when it is planned again.
    pub domain_inputs: Vec<usize>,
    pub time_literals: TimeLiterals,
    /// Those in the statement's own text, in the order in which they were read.
    pub labels: Vec<Label>,
    /// The same statement without deltas, for when a counter's value turns out to matter.
    pub without_deltas: Option<Box<Program>>,
    /// It is an UPDATE or a DELETE that could be done by writing its whole table afresh.
    pub may_rewrite: bool,
    pub nesting: Nesting,
    /// The objects that a pass must cover, if one can spare it the question whether its rights still hold.
    pub needs_of_a_pass: Option<Box<[catalog::Oid]>>,
    /// Empty if keys alone decide the plan, which then never changes.
    pub assumptions: Vec<Assumption>,
    /// The same plan in a form that is cheaper to run, if it is short.
    pub lowered: Option<lowered::Lowered>,
    /// Likewise, if it writes or locks.
    pub short_write: Option<Box<short_write::ShortWrite>>,
}

/// A literal of an enum, or of an array of one, and what it was taken for.
#[derive(Clone, Debug, PartialEq)]
pub struct Label {
    pub ty: Type,
    pub written: Value,
    pub meant: Value,
}

/// Whether a statement has literals whose meaning depends on when and where they are read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeLiterals {
    #[default]
    None,
    /// Dates or times, which are read by the time zone and the order of dates.
    Absolute,
    /// Such as `'now'`. The plan reads those as it runs.
    Relative,
}

/// What a statement does to the rows of a table, besides reading them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowUse {
    Lock,
    Write,
}

#[derive(Clone, Debug, Default)]
pub struct Cte {
    pub plan: Plan,
    pub outputs: Vec<Expr>,
    pub references: usize,
    /// It runs once, whether or not anything reads it.
    pub writes: bool,
    pub may_inline: bool,
    /// Its only reader is opened once, and may stop early.
    pub is_read_in_part: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Plan {
    pub node: Node,
    pub inputs: Vec<Plan>,
    /// The slots of this plan that something reads, for operators that set rows aside.
    pub live: Vec<Slot>,
    /// Until it is optimized: it is all of a subquery that PostgreSQL does not merge into the query around it.
    pub is_unmerged: bool,
}

#[derive(Clone, Debug, Default)]
pub enum Node {
    /// One row without columns.
    #[default]
    Unit,
    Values {
        rows: Vec<Vec<Expr>>,
        slots: Vec<Slot>,
    },
    Scan(Box<Scan>),
    System {
        table: &'static SystemTable,
        first: Slot,
        /// The place of a column, and the value that a condition above wants there. Other rows may be left out.
        sought: Option<(usize, Expr)>,
    },
    /// Set-returning functions side by side, the shorter padded with NULLs.
    Functions {
        calls: Vec<SetCall>,
        ordinality: Option<Slot>,
    },
    /// Forgets a CTE's rows if it `reads` outer values, since those may have changed. Whoever
    /// reads the CTE reads `generation`, which tells remembered subqueries the same.
    With {
        cte: usize,
        generation: Slot,
        reads: Vec<Slot>,
        /// The CTE is volatile, and is computed again each time.
        volatile: bool,
    },
    CteScan {
        cte: usize,
        generation: Slot,
        slots: Vec<Slot>,
    },
    /// The anchor's rows, then those of the step over the last round's, which it reads as `work`.
    Recursive {
        work: usize,
        generation: Slot,
        distinct: bool,
        union: Union,
        /// As those of [`Node::Compare`].
        queries: Vec<(usize, Type)>,
    },
    Filter(Vec<Expr>),
    Project(Vec<(Slot, Expr)>),
    Join(Join),
    Aggregate {
        keys: Vec<Slot>,
        calls: Vec<AggregateCall>,
        /// The rows of each group come together, so a group is complete when the next begins.
        is_sorted: bool,
    },
    /// Its input is sorted by partition, then order.
    /// Functions over the same window, which take turns row by row. Aggregates come last.
    Window(Vec<Window>),
    /// `keep` is how many of the first rows are wanted, if not all.
    Sort {
        keys: Vec<SortKey>,
        keep: Option<Limit>,
        /// The input comes in the order of the first key, so the first rows can be given before all have been read.
        is_presorted: bool,
    },
    /// The first row for each value of these slots.
    Distinct(Vec<Slot>),
    Limit(Limit),
    Append(Union),
    Partitions(Box<Partitions>),
    /// INTERSECT if `keep_matches`, else EXCEPT.
    Compare {
        keep_matches: bool,
        all: bool,
        union: Union,
        /// The places and types of the columns that are compared [without their marks](Value::unmarked).
        queries: Vec<(usize, Type)>,
    },
    Lock(Lock),
    Write(Box<Write>),
}

/// How each input's row is put into common slots.
#[derive(Clone, Debug)]
pub struct Union {
    pub branches: Vec<Vec<Expr>>,
    pub slots: Vec<Slot>,
    /// Unless it is empty, each input comes in this order of those slots, and they are merged.
    pub order: Vec<SortKey>,
}

#[derive(Clone, Debug)]
pub struct Limit {
    pub count: Expr,
    pub offset: Expr,
}

impl Limit {
    /// For this value of its `offset`.
    pub fn rows_to_skip(offset: Value) -> types::Result<usize> {
        Ok(row_count(offset, "OFFSET", code::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE)?.unwrap_or(0))
    }

    /// The place of the first row after those that are wanted, for this value of its `count`.
    pub fn end(rows_to_skip: usize, count: Value) -> types::Result<usize> {
        let count = row_count(count, "LIMIT", code::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)?.unwrap_or(usize::MAX);
        Ok(if count == 0 { 0 } else { rows_to_skip.saturating_add(count) })
    }
}

fn row_count(value: Value, clause: &str, code: &str) -> types::Result<Option<usize>> {
    let Value::Int(number) = value else { return Ok(None) };
    let negative = |_| types::Error::new(code, format!("{clause} must not be negative"));
    usize::try_from(number).map(Some).map_err(negative)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SortKey {
    pub slot: Slot,
    pub descending: bool,
    pub nulls_first: bool,
    /// Only in what the optimizer wishes of a scan. An operator that sorts is given a slot with sort keys instead.
    pub collation: Option<Collation>,
}

impl SortKey {
    pub fn ascending(slot: Slot) -> SortKey {
        SortKey { slot, descending: false, nulls_first: false, collation: None }
    }

    /// The same keys, with each slot replaced by its place in `slots`. An outer query's slot does not vary, and is left out.
    pub fn among(keys: &[SortKey], slots: &[Slot]) -> Vec<SortKey> {
        let place = |key: &SortKey| slots.iter().position(|&slot| slot == key.slot);
        keys.iter().filter_map(|key| Some(SortKey { slot: place(key)?, ..*key })).collect()
    }
}

#[derive(Clone, Debug)]
pub struct Scan {
    pub layout: Rc<Layout>,
    /// Column `n` goes to slot `first + n`.
    pub first: Slot,
    /// The conditions of row security and of barrier views, until the optimizer makes them part of `filter`.
    pub policy: Vec<Expr>,
    /// It has or had a `policy`. The order of `filter` then keeps what could tell of a row from those that are hidden.
    pub hides_rows: bool,
    /// It is part of a barrier view, which may hide its rows by other means, such as a join.
    pub is_behind_barrier: bool,
    /// What `access` does not already ensure. With `rivals`, all of the conditions.
    pub filter: Vec<Expr>,
    pub access: Access,
    /// Present if only the data can tell which way to the rows is best. `access` is then right, but may be far slower.
    pub rivals: Option<Box<Rivals>>,
    /// How many rows will probably be wanted.
    pub limit: Option<Limit>,
    /// Which columns to decode, up to the last that is needed.
    pub decoded: Vec<bool>,
    /// Names the columns whose values can affect the statement's outcome.
    pub reading: Reading,
    /// The parts of `filter` that storage can apply, each with its column.
    pub pushed: Vec<(u16, Pushed)>,
    /// It may run many times in one statement, always over the same ranges.
    pub repeats: bool,
    /// The rows that pass are locked next.
    pub locks: Option<LockMode>,
    /// The indexes that do not [suit](IndexLayout::suits) the session.
    pub unsuited: Vec<usize>,
    /// Present if the statement is planned by cost.
    pub statistics: Option<Rc<Statistics>>,
    /// The rules have had to guess at something that statistics would tell.
    pub wants_statistics: bool,
    /// As a rule it names a few rows by a unique key, which costs nothing to compute twice.
    pub is_by_key: bool,
    /// Its statement neither writes nor locks, so an `IN` among its conditions may become a join.
    pub may_join_sets: bool,
}

#[derive(Clone, Debug)]
pub enum Pushed {
    IsNull(bool),
    Compare(Comparison, Expr),
}

#[derive(Clone, Debug, Default)]
pub struct Access {
    /// A place in [`Layout::indexes`]. The first is the table itself.
    pub index: usize,
    /// The rows in any of these. None at all means the whole index.
    pub ranges: Vec<KeyBounds>,
    /// Limits on keys of a secondary index that come too late to narrow the ranges, each with its key's place. An entry
    /// that fails one is not followed, and a run of such entries is skipped. The scan's filter has them too.
    pub later_limits: Vec<(usize, Comparison, Expr)>,
    /// Rows come in the index's order.
    pub ordered: bool,
    pub reverse: bool,
}

#[derive(Clone, Debug, Default)]
pub struct KeyBounds {
    /// What each of the leading key columns equals.
    pub prefix: Vec<KeyValues>,
    /// Limits on the column after those.
    pub limits: Vec<(Comparison, Expr)>,
    /// What that column must be LIKE.
    pub pattern: Option<Expr>,
    /// The range, multirange or element that this column must overlap. Present only if it is the last of an exclusion
    /// constraint, so that no two of its ranges with the same prefix overlap each other.
    pub overlapped: Option<Expr>,
}

#[derive(Clone, Debug)]
pub enum KeyValues {
    One(Expr),
    /// The elements of an array.
    Any(Expr),
    Null,
}

#[derive(Clone, Debug)]
pub struct SetCall {
    /// A scalar expression counts as a set of one.
    pub call: Expr,
    pub slots: Vec<Slot>,
    /// Each value is a record, with a field for each slot.
    pub spread: bool,
    /// There PostgreSQL runs a function in SQL only as far as its values are asked for.
    pub is_in_select_list: bool,
}

#[derive(Clone, Debug)]
pub struct Join {
    pub kind: JoinKind,
    pub condition: Vec<Expr>,
    pub method: JoinMethod,
    /// The id of the EXISTS from which it was made.
    pub subquery: Option<usize>,
}

impl Join {
    pub(crate) fn new(kind: JoinKind, condition: Vec<Expr>, method: JoinMethod) -> Join {
        Join { kind, condition, method, subquery: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    Semi,
    Anti,
}

/// Every method but a full join keeps the order of the left input.
#[derive(Clone, Debug)]
pub enum JoinMethod {
    /// Runs the right input again for each left row.
    Loop,
    /// Keeps the right input in memory, by the values that must equal the left's.
    Hash {
        left: Vec<Expr>,
        right: Vec<Expr>,
        /// The order of the left input matters, so it must be kept even if the join spills.
        keeps_order: bool,
    },
    /// The right input is a scan, or one for each partition, with keys from the left, and many are read at once.
    Lookup,
}

#[derive(Clone, Debug, PartialEq)]
pub struct AggregateCall {
    pub function: Rc<Function>,
    pub arguments: Vec<Expr>,
    pub distinct: bool,
    pub filter: Option<Expr>,
    /// Keys whose `slot` is a place in `arguments`, which may go on beyond the function's own.
    pub order: Vec<SortKey>,
    pub slot: Slot,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    pub partition: Vec<Slot>,
    pub order: Vec<SortKey>,
    pub frame: Frame,
    pub function: WindowFunction,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
    pub slot: Slot,
    /// Only the first rows are likely to be wanted. The first window of an operator says so for all.
    pub may_be_read_in_part: bool,
}

impl Window {
    /// How many rows beyond a row and those that tie with it decide its value. `None` if the whole partition may.
    pub fn rows_ahead(&self) -> Option<usize> {
        let count = |expr: &Expr| match expr.as_constant()? {
            Value::Int(count) => usize::try_from(*count).ok(),
            _ => None,
        };
        match (&self.function, &self.frame.end) {
            _ if self.is_volatile() => None,
            _ if self.is_running_rank() => Some(0),
            (
                WindowFunction::PercentRank | WindowFunction::CumulativeDistribution | WindowFunction::Ntile,
                _,
            ) => None,
            (WindowFunction::Lag, _) => self.arguments.get(1).map_or(Some(1), count).map(|_| 0),
            (WindowFunction::Lead, _) => self.arguments.get(1).map_or(Some(1), count),
            (_, FrameEdge::Current | FrameEdge::Offset { preceding: true, .. }) => Some(0),
            (_, FrameEdge::Offset { offset, .. }) if self.frame.unit == FrameUnit::Rows => count(offset),
            _ => None,
        }
    }

    pub fn is_volatile(&self) -> bool {
        self.arguments.iter().chain(&self.filter).any(Expr::is_volatile)
    }

    /// Whether its value follows from the number of rows so far, and from which of them tie.
    pub fn is_running_rank(&self) -> bool {
        matches!(self.function, WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank)
    }

    pub fn is_aggregate(&self) -> bool {
        matches!(self.function, WindowFunction::Aggregate(_))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub unit: FrameUnit,
    pub start: FrameEdge,
    pub end: FrameEdge,
    /// `EXCLUDE CURRENT ROW`, or `GROUP`.
    pub excludes_own_row: bool,
    /// `EXCLUDE TIES`, or `GROUP`.
    pub excludes_peers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameEdge {
    Unbounded,
    Current,
    /// So many rows or groups away. In a range, the value that the ordering column has at the edge.
    Offset {
        offset: Expr,
        preceding: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumulativeDistribution,
    Ntile,
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(Rc<Function>),
}

#[derive(Clone, Debug)]
pub struct Lock {
    /// Each table with the first slot of its row.
    pub tables: Vec<(Rc<Layout>, Slot)>,
    pub mode: LockMode,
    pub scope: LockScope,
    pub wait: LockWait,
    /// To make its rows a second time, or more of them than are locked, has no effect.
    pub has_calm_input: bool,
    /// Present in a database with PostgreSQL's READ COMMITTED. Without it, a changed row has the statement start afresh.
    pub recheck: Option<Box<Recheck>>,
    /// Some output of its own query [draws numbers](Expr::only_draws_numbers).
    pub draws_numbers: bool,
    /// The client has asked for its rows in some order.
    pub is_ordered: bool,
    pub limit: Option<Limit>,
}

impl Lock {
    /// Its mode in a database that locks no keys. There the next holder learns of a commit only from the lock itself.
    pub fn marking_mode(&self) -> LockMode {
        let may_have_children = |(layout, _): &(Rc<Layout>, Slot)| {
            let leaves = layout.family.iter().flat_map(|family| &family.leaves);
            layout.is_referenced || leaves.into_iter().any(|leaf| leaf.layout.is_referenced)
        };
        match self.mode {
            LockMode::Share => LockMode::ShareAndMark,
            _ if self.scope == LockScope::Both && self.tables.iter().any(may_have_children) => {
                LockMode::UpdateParent
            }
            mode => mode,
        }
    }
}

/// What of a row is locked, in a database that tells a row's key from the rest of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockScope {
    /// `FOR KEY SHARE`.
    Key,
    /// `FOR SHARE` and `FOR NO KEY UPDATE`. Nobody can change a key without the rest of the row.
    Contents,
    /// `FOR UPDATE`.
    Both,
}

/// Of two clauses for one table, the later of these counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockWait {
    Wait,
    Skip,
    Fail,
}

/// Produces each row that it wrote, in the slots from `first`.
#[derive(Clone, Debug)]
pub struct Write {
    pub layout: Rc<Layout>,
    pub first: Slot,
    pub action: Action,
    /// Present if row security or a view's check option limits its new rows, or if they have to find their partitions.
    pub checks: Option<Box<RowChecks>>,
    /// As [`Lock::recheck`].
    pub recheck: Option<Box<Recheck>>,
}

/// Conditions on a new row, which is then in the write's own slots. Each is true, or fails with its own error.
#[derive(Clone, Debug, Default)]
pub struct RowChecks {
    pub inserted: Vec<Expr>,
    pub updated: Vec<Expr>,
    /// These are for both, and come after the table's constraints.
    pub in_views: Vec<Expr>,
}

impl RowChecks {
    pub(crate) fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.inserted.iter_mut().chain(&mut self.updated).chain(&mut self.in_views)
    }
}

#[derive(Clone, Debug)]
pub enum Action {
    /// An expression for each column.
    Insert {
        values: Vec<Expr>,
        on_conflict: Option<OnConflict>,
    },
    Update(Update),
    Delete,
    /// Its input is the source, joined to the table. Each row takes the first clause that fits it.
    Merge(Vec<MergeClause>),
}

/// One `WHEN` of a MERGE.
#[derive(Clone, Debug)]
pub struct MergeClause {
    /// It is for the rows of the source that have found one in the table.
    pub is_for_matches: bool,
    pub condition: Vec<Expr>,
    /// `None` for DO NOTHING.
    pub write: Option<Write>,
}

impl Action {
    /// Whether it adds to counters without locking their rows.
    pub fn has_deltas(&self) -> bool {
        match self {
            Action::Update(update) => !update.counters.is_empty(),
            Action::Insert { on_conflict, .. } => {
                let update = on_conflict.as_ref().and_then(|clause| clause.update.as_ref());
                update.is_some_and(|update| !update.counters.is_empty())
            }
            Action::Delete | Action::Merge(_) => false,
        }
    }
}

#[derive(Clone, Debug)]
pub struct OnConflict {
    /// The unique indexes to look in.
    pub arbiters: Vec<usize>,
    /// Those that only a partition has count too.
    pub names_no_key: bool,
    /// The first slot of the row that was to be inserted.
    pub excluded: Slot,
    /// Is set to zero for a row that was inserted, and to something else for one that was updated.
    pub xmax: Slot,
    pub update: Option<Update>,
    /// The WHERE of the conflict's target, if it takes the values of parameters to tell which partial `arbiters` count.
    pub open_condition: Vec<Expr>,
}

#[derive(Clone, Debug, Default)]
pub struct Update {
    pub assignments: Vec<(usize, Expr)>,
    /// What a row must satisfy besides being found.
    pub condition: Vec<Expr>,
    /// If the update is made with deltas, one for each of the first assignments. The rest are [`Self::stamps`].
    pub counters: Vec<Counter>,
    /// With deltas, the columns that the bounds and the rest of the statement depend on.
    pub looked_at: Columns,
    /// Present if it sets a number without deltas.
    pub no_delta: Option<no_delta::NoDelta>,
}

impl Update {
    /// The assignments of times that go with the deltas, and take no lock either.
    pub fn stamps(&self) -> &[(usize, Expr)] {
        if self.counters.is_empty() { &[] } else { &self.assignments[self.counters.len()..] }
    }

    /// Whether the new value of a column of `table` is in its domain already, as it is if the column is not set.
    pub fn is_in_domain(&self, table: &catalog::Table, column: usize) -> bool {
        let assigned = self.assignments.iter().find(|assignment| assignment.0 == column);
        assigned.is_none_or(|(_, value)| value.has_domain_of(&table.columns[column]))
    }
}

/// What must hold of a column for a delta to it to do what the statement says.
#[derive(Clone, Debug, Default)]
pub struct Counter {
    pub bounds: Vec<CounterBound>,
}

/// `counter comparison Σ terms`, where a term is subtracted if flagged.
#[derive(Clone, Debug)]
pub struct CounterBound {
    pub comparison: Comparison,
    pub terms: Vec<(bool, Expr)>,
    /// It is about the value before the update (a guard), not after (a CHECK).
    pub before: bool,
}

impl Program {
    /// False if it surely reads neither a table nor the catalog's relations.
    pub fn has_sources(&self) -> bool {
        fn has_any(plan: &Plan) -> bool {
            plan.inputs.is_empty() && !matches!(plan.node, Node::Unit) || plan.inputs.iter().any(has_any)
        }
        let has_subquery = |output: &Expr| output.any(&mut |it| matches!(it.op, expression::Op::Subquery(_)));
        self.nesting.reads() || has_any(&self.plan) || self.outputs.iter().any(has_subquery)
    }

    /// Whether the index's entries say all that the scan needs. A change to any of that writes the entry, so it is
    /// enough to have read the index. A statement that writes or locks wants the rows themselves.
    #[inline]
    pub fn is_index_only(&self, scan: &Scan, index: usize) -> bool {
        !self.writes && matches!(scan.reading, protocol::Reading::Columns(_)) && scan.is_covered_by(index)
    }

    /// A query that no client wrote.
    pub fn internal(plan: Plan, outputs: Vec<Expr>, slots: usize) -> Program {
        let (columns, parameters, ctes, without_deltas) = Default::default();
        let slot_names = vec![Text::new(); slots];
        Program {
            plan,
            outputs,
            columns,
            parameters,
            ctes,
            slot_names,
            tag: "SELECT",
            writes: false,
            changes_rows: false,
            row_uses: Vec::new(),
            needs_literals: false,
            time_literals: TimeLiterals::None,
            labels: Vec::new(),
            domain_inputs: Vec::new(),
            without_deltas,
            may_rewrite: false,
            nesting: Nesting::default(),
            assumptions: Vec::new(),
            lowered: None,
            short_write: None,
            needs_of_a_pass: None,
        }
    }

    /// Whether its completion says how many rows there were.
    pub fn counts_rows(&self) -> bool {
        !matches!(self.tag, "CALL" | "DO")
    }
}

impl Plan {
    pub fn new(node: Node, inputs: Vec<Plan>) -> Plan {
        Plan { node, inputs, live: Vec::new(), is_unmerged: false }
    }

    pub(crate) fn leaf(node: Node) -> Plan {
        Plan::new(node, Vec::new())
    }

    pub fn scan(layout: Rc<Layout>, first: Slot) -> Plan {
        let (filter, access, limit, decoded, pushed, repeats, locks) = Default::default();
        let scan = Scan {
            layout,
            first,
            policy: Vec::new(),
            hides_rows: false,
            is_behind_barrier: false,
            filter,
            access,
            limit,
            decoded,
            reading: Columns::ALL.into(),
            pushed,
            repeats,
            locks,
            unsuited: Vec::new(),
            statistics: None,
            rivals: None,
            wants_statistics: false,
            is_by_key: false,
            may_join_sets: false,
        };
        Plan::leaf(Node::Scan(Box::new(scan)))
    }

    /// Feeds this plan's rows to `node`.
    pub fn then(self, node: Node) -> Plan {
        Plan::new(node, vec![self])
    }

    pub fn filter(self, conjuncts: Vec<Expr>) -> Plan {
        if conjuncts.is_empty() { self } else { self.then(Node::Filter(conjuncts)) }
    }

    pub fn project(self, values: Vec<(Slot, Expr)>) -> Plan {
        if values.is_empty() { self } else { self.then(Node::Project(values)) }
    }

    pub fn join(self, kind: JoinKind, right: Plan, condition: Vec<Expr>) -> Plan {
        Plan::new(Node::Join(Join::new(kind, condition, JoinMethod::Loop)), vec![self, right])
    }

    /// For the right input of a lookup join: its scan, or those of its leaves.
    pub fn looked_up(&self) -> impl Iterator<Item = &Scan> {
        let plans =
            if let Node::Partitions(_) = self.node { &self.inputs[..] } else { std::slice::from_ref(self) };
        plans.iter().map(|plan| match &plan.node {
            Node::Scan(scan) => &**scan,
            other => unreachable!("a lookup is of a scan, and not of {other:?}"),
        })
    }

    /// Visits every operator, inputs first, but not those of subqueries.
    pub(crate) fn walk(&mut self, visit: &mut impl FnMut(&mut Plan)) {
        governor::work(1);
        self.inputs.iter_mut().for_each(|input| input.walk(visit));
        visit(self);
    }

    /// Every slot that an operator in this plan writes.
    pub fn written(&mut self) -> Slots {
        let mut slots = Slots::new();
        self.walk(&mut |plan| slots.extend(plan.node.parts().writes));
        slots
    }

    /// Every slot that an operator in this plan reads.
    pub fn read(&mut self) -> Slots {
        let mut slots = Slots::new();
        self.walk(&mut |plan| slots.extend(plan.node.parts().read()));
        slots
    }

    /// The slots from outside that this plan, or `outputs` computed from it, depend on.
    pub fn free(&mut self, outputs: &[Expr]) -> Slots {
        let mut read = self.read();
        outputs.iter().for_each(|output| output.add_slots_to(&mut read));
        &read - &self.written()
    }

    pub fn is_volatile(&mut self) -> bool {
        let mut volatile = false;
        self.walk(&mut |plan| {
            volatile |=
                matches!(plan.node, Node::Lock(_) | Node::Write(_) | Node::With { volatile: true, .. });
            volatile |= plan.node.parts().expressions.iter().any(|expr| expr.is_volatile());
        });
        volatile
    }
}

impl Scan {
    pub fn slots(&self) -> std::ops::Range<Slot> {
        self.layout.slots(self.first)
    }

    /// Whether this is a secondary index whose entries have all the columns that it decodes.
    pub fn is_covered_by(&self, index: usize) -> bool {
        let mut needed = (0..self.decoded.len()).filter(|&place| self.decoded[place]);
        index != 0 && needed.all(|place| self.layout.covers(index, place))
    }
}

impl Write {
    pub fn new(layout: Rc<Layout>, first: Slot, action: Action) -> Write {
        Write { layout, first, action, checks: None, recheck: None }
    }
    /// Itself, or for a MERGE the writes of its clauses.
    fn simple_writes(&self) -> Vec<&Write> {
        match &self.action {
            Action::Merge(clauses) => clauses.iter().flat_map(|clause| &clause.write).collect(),
            _ => vec![self],
        }
    }

    /// The kinds of trigger that it fires, in the order of those that fire before the statement.
    pub fn events(&self) -> impl Iterator<Item = Event> {
        let writes = self.simple_writes();
        [Event::Insert, Event::Update, Event::Delete].into_iter().filter(move |event| {
            writes.iter().any(|write| match event {
                Event::Insert => matches!(write.action, Action::Insert { .. }),
                Event::Update => write.update().is_some(),
                Event::Delete => matches!(write.action, Action::Delete),
                Event::Truncate => false,
            })
        })
    }

    /// The places of the columns that its updates set, with the generated columns that follow from those.
    pub fn assigned(&self) -> Vec<usize> {
        let updates = self.simple_writes().into_iter().filter_map(Write::update);
        let places = updates.flat_map(|it| &it.assignments).map(|it| it.0);
        match self.action {
            // As in PostgreSQL 15, an upsert counts as setting all of them.
            Action::Insert { .. } if self.update().is_some() => {
                places.chain(self.layout.generated.iter().map(|it| it.0)).collect()
            }
            _ => self.layout.with_generated(places.collect()),
        }
    }

    pub fn update(&self) -> Option<&Update> {
        match &self.action {
            Action::Update(update) => Some(update),
            Action::Insert { on_conflict, .. } => on_conflict.as_ref()?.update.as_ref(),
            Action::Delete | Action::Merge(_) => None,
        }
    }
}
