//! One run of a plan.
//!
//! Each operator is an async function that leaves a row in the frame and calls `emit`, which
//! suspends it until its consumer asks for the next. So operators read as plain loops, stream, and
//! cost one allocation each rather than one for each row.
//!
//! Invariant: a statement reads the database as it was when the statement began. Its writes are
//! gathered, and reach the transaction only in [`Execution::finish`], unless one of its routines must see
//! them sooner (see `nesting`).

use std::cell::{Cell, LazyCell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use context::failure::Outcome;
use context::{Context, pace};
use futures_util::future::LocalBoxFuture;
use governor::pinned;
use planner::expression::{Answers, Expr, Slot};
use planner::plan::{JoinMethod, Node, Plan, Program, Scan};
use protocol::{HashMap, HashSet, Key, Seldom};
use transaction::{Past, Transaction};
use types::Value;

use crate::locking::{candidates, first_run};
use crate::query::rescan;
use crate::routine::{self, nesting, trigger};
use crate::write::apply::{Changes, apply};
use crate::write::{routing, with_writes};

pub type Lookout<'a> = &'a dyn Fn(&[Value]);

/// What few statements need. It takes next to no room until it is first used.
type OnDemand<T> = LazyCell<Box<RefCell<T>>>;

/// One run of one statement.
pub struct Execution<'a> {
    pub context: &'a Context,
    pub transaction: &'a Transaction,
    pub(crate) program: &'a Program,
    pub(crate) parameters: &'a [Value],
    /// Never borrowed across an await.
    pub(crate) frame: RefCell<Vec<Value>>,
    /// Tells a consumer that the operator it has just polled is suspended with a row, not waiting.
    pub(crate) emitted: Cell<bool>,
    pub(crate) memory_bytes: Cell<usize>,
    /// What the statement now has in temporary files.
    pub(crate) spilled_bytes: Cell<u64>,
    pub(crate) answers: Answers,
    /// By the id of each subquery that keeps all of its answers.
    pub(crate) all_answers: RefCell<HashMap<usize, crate::query::AnswersOfRun>>,
    pub(crate) ctes: OnDemand<HashMap<usize, Rc<Vec<Vec<Value>>>>>,
    pub(crate) system_rows: OnDemand<HashMap<&'static str, crate::query::system::SystemRows>>,
    /// For `pg_blocking_pids`, which is as a rule called for every session.
    pub(crate) waits: std::cell::OnceCell<Box<context::activity::Waits>>,
    /// By the oid of the function.
    pub(crate) unfinished_sets: OnDemand<HashMap<catalog::Oid, routine::UnfinishedSet>>,
    pub(crate) generations: Cell<i64>,
    pub(crate) rescans: OnDemand<HashMap<*const Scan, rescan::Rescan>>,
    /// From hash joins to the scans that feed them, until those pick them up.
    pub(crate) join_filters: RefCell<Vec<(*const Scan, protocol::reduce::BloomFilter)>>,
    pub(crate) changes: RefCell<Vec<Changes>>,
    /// Some of those are deltas, which the transaction has yet to hear of.
    pub(crate) has_unwritten_deltas: Cell<bool>,
    /// It has been refused a lock after it had made some of those, and the transaction has yet to hear of that too.
    pub(crate) was_refused_after_changes: Cell<bool>,
    pub(crate) row_order: crate::write::row_order::RowOrder,
    /// The moves between partitions that are among those.
    pub(crate) crossings: routing::Crossings,
    /// The keys of rows that the statement has changed, where it could meet one again.
    pub(crate) changed: OnDemand<HashSet<Key>>,
    /// How many rows some operators have locked at a time, since their consumers may stop early.
    pub(crate) lock_steps: RefCell<Seldom<BTreeMap<*const Plan, usize>>>,
    /// A routine's loop fetches its rows.
    pub(crate) is_looped_over: bool,
    /// Present if it is a loop's query that locks under READ COMMITTED: how many rows are made before the first round.
    pub(crate) loop_first_batch: Option<usize>,
    /// The WITH queries that are locked as far as their readers have got.
    pub(crate) partly_locked: OnDemand<HashMap<usize, candidates::Progress>>,
    pub(crate) runs: first_run::Runs,
    /// The rows that it reads now may never be locked, so their locks are not to be requested ahead.
    pub(crate) makes_candidates: Cell<bool>,
    /// Is shown the first row that any scan finds.
    pub lookout: Option<Lookout<'a>>,
    pub(crate) has_found_a_row: Cell<bool>,
    /// Whoever runs it is ready for [`context::failure::Failure::TooManyRows`].
    pub may_rewrite: bool,
    /// Present under EXPLAIN.
    pub(crate) profile: Option<Box<RefCell<crate::explain::measure::Profile>>>,
    /// False if its input cannot be read twice.
    pub can_start_again: bool,
    /// It or one of its routines [may have missed](Transaction::may_have_missed_sharers) the commit of one who shared
    /// a row that it has locked. It goes on to take all of its locks, and then starts again, once for them all.
    pub(crate) has_missed_sharers: Cell<bool>,
    /// The keys of the rows that it and its routines have inserted. Nobody can have shared those, and another run
    /// might generate others, so a lock on one is no reason to start again.
    pub(crate) inserted_keys: OnDemand<std::collections::BTreeSet<protocol::Key>>,
    /// When it began, if its transaction may write before it has read all. It sees none of those writes.
    pub past: Option<Past>,
    /// What the system's tables show, if the schema may change before it has read them.
    pub(crate) first_catalog: Option<Rc<catalog::Catalog>>,
    /// Present if this is a routine's statement.
    pub(crate) caller: Option<nesting::Caller<'a>>,
    pub(crate) interference: nesting::Interference,
    pub(crate) agenda: trigger::Agenda,
    pub(crate) with_writes: with_writes::Progress,
    /// One of its triggers is running.
    pub(crate) is_in_trigger: Cell<bool>,
}

/// A running operator.
pub struct Cursor<'a> {
    pub(crate) operator: Option<LocalBoxFuture<'a, Outcome<()>>>,
    pub(crate) emitted: &'a Cell<bool>,
}

impl Cursor<'_> {
    /// Whether there is another row, which is then in the frame.
    #[inline]
    #[expect(clippy::should_implement_trait, reason = "it is asynchronous, which `Iterator` cannot be")]
    pub fn next(&mut self) -> impl Future<Output = Outcome<bool>> {
        poll_fn(|task| {
            let Some(operator) = &mut self.operator else { return Poll::Ready(Ok(false)) };
            match operator.as_mut().poll(task) {
                Poll::Ready(ended) => {
                    self.operator = None;
                    Poll::Ready(ended.map(|()| false))
                }
                Poll::Pending if self.emitted.replace(false) => Poll::Ready(Ok(true)),
                Poll::Pending => Poll::Pending,
            }
        })
    }
}

/// Counts among the transaction's reads the definitions that have gone into `program` and left no table behind. Whatever
/// runs a program in a transaction calls this as it is made.
#[inline]
pub(crate) fn use_program(transaction: &Transaction, program: &Program) {
    program.nesting.views.iter().for_each(|&view| transaction.use_schema(protocol::TableId(view)));
    program.nesting.inlined_routines.iter().for_each(|&it| routine::use_definition(transaction, it));
}

impl<'a> Execution<'a> {
    pub fn new(
        context: &'a Context,
        transaction: &'a Transaction,
        program: &'a Program,
        parameters: &'a [Value],
    ) -> Self {
        use_program(transaction, program);
        Execution {
            context,
            transaction,
            program,
            parameters,
            frame: RefCell::new(vec![Value::Null; program.slot_names.len()]),
            emitted: Cell::new(false),
            memory_bytes: Cell::new(0),
            spilled_bytes: Cell::new(0),
            answers: Answers::default(),
            all_answers: RefCell::default(),
            ctes: OnDemand::default(),
            system_rows: OnDemand::default(),
            waits: Default::default(),
            unfinished_sets: OnDemand::default(),
            generations: Cell::new(0),
            rescans: OnDemand::default(),
            join_filters: RefCell::default(),
            changes: RefCell::default(),
            has_unwritten_deltas: Cell::new(false),
            was_refused_after_changes: Cell::new(false),
            row_order: Default::default(),
            crossings: Default::default(),
            changed: OnDemand::default(),
            lock_steps: RefCell::default(),
            is_looped_over: false,
            loop_first_batch: None,
            partly_locked: OnDemand::default(),
            runs: Default::default(),
            makes_candidates: Cell::new(false),
            lookout: None,
            has_found_a_row: Cell::new(false),
            may_rewrite: false,
            profile: None,
            can_start_again: true,
            has_missed_sharers: Cell::new(false),
            inserted_keys: OnDemand::default(),
            past: program.nesting.may_be_overtaken().then(|| transaction.past()),
            first_catalog: program.nesting.is_interleaved.then(|| context.catalog()),
            caller: None,
            interference: Default::default(),
            agenda: trigger::Agenda::of(program),
            with_writes: Default::default(),
            is_in_trigger: Cell::new(false),
        }
    }

    pub fn start(&self) -> Cursor<'_> {
        if !self.program.ctes.is_empty()
            && let Some(cursor) = self.start_with_resumable_writes()
        {
            return cursor;
        }
        self.open(&self.program.plan)
    }

    /// The statement's outputs for the row that [`Self::start`]'s cursor is at.
    pub async fn output(&self, row: &mut Vec<Value>) -> Outcome<()> {
        if let Some(resumable) = self.resumable() {
            *row = resumable.output.take();
            return Ok(());
        }
        self.evaluate_all(&self.program.outputs, row).await
    }

    /// Only those from the place `first` on, for a query that is not resumed.
    pub async fn outputs_from(&self, first: usize, row: &mut Vec<Value>) -> Outcome<()> {
        self.evaluate_all(&self.program.outputs[first..], row).await
    }

    /// Makes the statement's writes, once all its rows have been taken.
    pub async fn finish(&self) -> Outcome<()> {
        if self.program.ctes.iter().any(|cte| cte.writes)
            && let Err(failure) = Box::pin(self.run_unread_writes()).await
        {
            return Err(Box::pin(self.earliest_failure(failure)).await);
        }
        if !self.agenda.is_empty() {
            self.end_operations()?;
        }
        let changes = self.changes.take();
        self.has_unwritten_deltas.set(false);
        if self.context.locks_keys() {
            self.require_no_old_values(&changes)?;
            self.note_inserted_keys(&changes);
        }
        if !changes.is_empty() || !self.interference.unchecked.borrow().is_empty() {
            let wait = self.program.writes.then(|| self.context.lock_wait());
            self.keeping_to_its_source(pinned(|| apply(self, changes, wait))).await?;
        }
        if self.was_refused_after_changes.take() {
            self.transaction.note_lock_is_refused();
        }
        if !self.interference.broken.is_empty() {
            Box::pin(self.interference.broken.check(self.context, self.transaction)).await?;
        }
        if !self.agenda.is_empty() {
            Box::pin(self.fire_after_triggers()).await?;
        }
        if self.has_missed_sharers.take() && self.can_start_again {
            Box::pin(self.transaction.catch_up_with_sharers_of_rows()).await?;
        }
        Ok(())
    }

    /// For a statement that goes on although it has found a row or a lock held.
    pub(crate) fn note_refusal(&self) {
        self.was_refused_after_changes.update(|was| was || !self.changes.borrow().is_empty());
    }

    /// Runs the statement to its end, and returns its outputs.
    pub async fn collect(&self) -> Outcome<Vec<Vec<Value>>> {
        let rows = self.collect_rows(&self.program.plan, &self.program.outputs).await?;
        self.finish().await?;
        Ok(rows)
    }

    pub(crate) async fn collect_rows(&self, plan: &Plan, outputs: &[Expr]) -> Outcome<Vec<Vec<Value>>> {
        let (mut cursor, mut rows, mut memory) = (self.open(plan), Vec::new(), self.reservation());
        while cursor.next().await? {
            let mut row = Vec::new();
            self.evaluate_all(outputs, &mut row).await?;
            memory.add_row(&row)?;
            rows.push(row);
        }
        Ok(rows)
    }

    pub fn open<'b>(&'b self, plan: &'b Plan) -> Cursor<'b> {
        pace(1);
        let input = || &plan.inputs[0];
        let operator: LocalBoxFuture<'b, Outcome<()>> = match &plan.node {
            Node::Unit => Box::pin(async {
                self.emit().await;
                Ok(())
            }),
            Node::Values { rows, slots } => Box::pin(self.values(rows, slots)),
            Node::Scan(scan) if scan.repeats => Box::pin(self.rescan(scan)),
            Node::Scan(scan) if scan.is_by_key && self.context.settings().lowers => {
                pinned(|| self.scan_by_key(scan))
            }
            Node::Scan(scan) => pinned(|| self.scan(scan, None)),
            Node::System { table, first, sought } => Box::pin(self.system(table, *first, sought)),
            Node::Functions { calls, ordinality } => Box::pin(self.functions(calls, *ordinality)),
            Node::With { cte, generation, reads, .. } => {
                Box::pin(self.with(*cte, *generation, reads, input()))
            }
            Node::CteScan { cte, slots, .. } if let Some(parts) = self.locked_in_parts(*cte, plan) => {
                Box::pin(self.scan_in_parts(*cte, parts, slots))
            }
            Node::CteScan { cte, slots, .. } if self.resumable().is_some_and(|it| it.has(*cte)) => {
                Box::pin(self.read_resumable_write(*cte, plan, slots))
            }
            Node::CteScan { cte, slots, .. } if self.writes_in_turns(*cte, plan) => {
                Box::pin(self.write_in_turns(*cte, slots))
            }
            Node::CteScan { cte, slots, .. } => Box::pin(self.cte_scan(*cte, slots)),
            Node::Recursive { work, generation, distinct, union, queries } => {
                Box::pin(self.recursive(*work, *generation, *distinct, union, queries, &plan.inputs))
            }
            Node::Filter(conjuncts) => Box::pin(self.filter(conjuncts, input())),
            Node::Project(values) => Box::pin(self.project(values, self.open(input()))),
            Node::Join(join) => match &join.method {
                JoinMethod::Loop => Box::pin(self.loop_join(join, &plan.inputs)),
                JoinMethod::Hash { left, right, keeps_order } => {
                    Box::pin(self.hash_join(join, [left, right], *keeps_order, &plan.inputs))
                }
                JoinMethod::Lookup => pinned(|| self.lookup_join(join, &plan.inputs)),
            },
            Node::Aggregate { keys, calls, is_sorted } => {
                Box::pin(self.aggregate(keys, calls, *is_sorted, input()))
            }
            Node::Window(windows) => Box::pin(self.window(windows, input())),
            Node::Sort { keys, keep, is_presorted: true } => Box::pin(self.sort_in_runs(keys, keep, input())),
            Node::Sort { keys, keep, .. } => Box::pin(self.sort(keys, keep, input())),
            Node::Distinct(keys) => Box::pin(self.distinct(keys, input())),
            Node::Limit(limit) => Box::pin(self.limit(limit, input())),
            Node::Partitions(node) => Box::pin(self.partitions(node, &plan.inputs)),
            Node::Append(union) => Box::pin(self.append(union, &plan.inputs)),
            Node::Compare { keep_matches, all, union, queries } => {
                Box::pin(self.compare(*keep_matches, *all, union, queries, &plan.inputs))
            }
            Node::Lock(lock) => pinned(|| self.lock(lock, plan)),
            Node::Write(write) => self.write(write, input()),
        };
        self.cursor(plan, operator)
    }

    /// A cursor over `operator`, which gives the rows of `plan`.
    pub(crate) fn cursor<'b>(
        &'b self,
        plan: &'b Plan,
        operator: LocalBoxFuture<'b, Outcome<()>>,
    ) -> Cursor<'b> {
        let mut cursor = Cursor { operator: Some(operator), emitted: &self.emitted };
        if self.may_interfere(plan) {
            cursor =
                Cursor { operator: Some(Box::pin(self.keep_apart(plan, cursor))), emitted: &self.emitted };
        }
        if self.profile.is_none() {
            return cursor;
        }
        Cursor { operator: Some(Box::pin(self.measure_operator(cursor, plan))), emitted: &self.emitted }
    }

    /// Hands the row in the frame to the consumer, and returns when it wants another.
    #[inline]
    pub(crate) fn emit(&self) -> impl Future<Output = ()> {
        let mut taken = false;
        poll_fn(move |_| {
            if std::mem::replace(&mut taken, true) {
                return Poll::Ready(());
            }
            self.emitted.set(true);
            Poll::Pending
        })
    }

    pub(crate) fn get(&self, slot: Slot) -> Value {
        self.frame.borrow()[slot].clone()
    }

    pub(crate) fn set(&self, slot: Slot, value: Value) {
        self.frame.borrow_mut()[slot] = value;
    }

    pub(crate) fn save(&self, slots: &[Slot], row: &mut Vec<Value>) {
        governor::work(slots.len());
        let frame = self.frame.borrow();
        row.extend(slots.iter().map(|&slot| frame[slot].clone()));
    }

    pub(crate) fn restore(&self, slots: &[Slot], row: &[Value]) {
        governor::work(slots.len());
        let mut frame = self.frame.borrow_mut();
        slots.iter().zip(row).for_each(|(&slot, value)| frame[slot].clone_from(value));
    }

    pub(crate) fn set_row(&self, first: Slot, row: &[Value]) {
        self.frame.borrow_mut()[first..first + row.len()].clone_from_slice(row);
    }

    pub(crate) fn clear(&self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.set(slot, Value::Null));
    }
}
