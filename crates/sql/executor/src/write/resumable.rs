//! Writes in a WITH that outlive their readers.
//!
//! In PostgreSQL any reader makes such a write go on, and what no reader has asked for is written after the whole query.
//! An operator belongs to its consumer, so here the statement's own cursor keeps these writes. A reader that lacks a row
//! names the write and suspends itself, and that cursor runs the write until it has one more.
//!
//! This shows to a volatile routine and to a locking clause, and in which error comes first.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::pin;
use std::task::Poll;

use context::failure::{Failure, Outcome};
use context::pace;
use futures_util::future::LocalBoxFuture;
use planner::expression::{Expr, Op, Slot, SubqueryKind};
use planner::plan::{Action, Join, JoinMethod, Node, Plan, Union};
use types::Value;

use crate::{Cursor, Execution, Reservation};

#[derive(Default)]
pub(crate) struct Resumable {
    /// By the place of their WITH query.
    writes: BTreeMap<usize, Made>,
    /// The readers that ask for one row at a time. Any other has the write run to its end first.
    gradual: BTreeSet<*const Plan>,
    /// The write that a reader has just suspended itself for.
    asked: Cell<Option<usize>>,
    /// The statement's outputs for the row that its cursor is at.
    pub output: Cell<Vec<Value>>,
    /// No more rows of the statement are wanted, or it has none left.
    pub is_ending: Cell<bool>,
}

#[derive(Default)]
struct Made {
    rows: RefCell<Vec<Vec<Value>>>,
    has_ended: Cell<bool>,
    /// Until the reader that asked takes it.
    failure: Cell<Option<Failure>>,
}

/// The writes that are paused, or have not begun. One that is running or has failed is missing.
type Paused<'a> = RefCell<BTreeMap<usize, (Cursor<'a>, Reservation<'a>)>>;

impl Resumable {
    pub fn has(&self, cte: usize) -> bool {
        self.writes.contains_key(&cte)
    }

    /// Whether a write has a row at this `place`. It is run as far as it takes to tell.
    pub fn has_row(&self, cte: usize, place: usize) -> impl Future<Output = Outcome<bool>> {
        let made = &self.writes[&cte];
        poll_fn(move |_| {
            if let Some(failure) = made.failure.take() {
                return Poll::Ready(Err(failure));
            }
            let has_row = place < made.rows.borrow().len();
            if has_row || made.has_ended.get() {
                return Poll::Ready(Ok(has_row));
            }
            self.asked.set(Some(cte));
            Poll::Pending
        })
    }
}

/// Finds the readers of WITH queries that take one row at a time in PostgreSQL, whatever its plan.
#[derive(Default)]
struct GradualReaders<'a> {
    found: Vec<(usize, &'a Plan)>,
}

impl<'a> GradualReaders<'a> {
    fn add_of_plan(&mut self, plan: &'a Plan, is_gradual: bool) {
        governor::work(1);
        match &plan.node {
            &Node::CteScan { cte, .. } if is_gradual => self.found.push((cte, plan)),
            Node::Values { rows, .. } | Node::Append(Union { branches: rows, .. }) => {
                self.add_of_values(rows.iter().flatten())
            }
            Node::Project(values) => self.add_of_values(values.iter().map(|(_, value)| value)),
            Node::Filter(conjuncts) => self.add_of_values(conjuncts),
            Node::Scan(scan) => self.add_of_values(&scan.filter),
            Node::Write(write) => match &write.action {
                Action::Insert { values, on_conflict: None } => self.add_of_values(values),
                // These may have to find their rows again.
                _ => return,
            },
            Node::Lock(_) => return,
            // Its right input is run again for each row.
            Node::Join(Join { method: JoinMethod::Loop, .. }) => {
                self.add_of_plan(&plan.inputs[0], is_gradual);
                return self.add_of_plan(&plan.inputs[1], false);
            }
            _ => {}
        }
        let is_gradual = match &plan.node {
            Node::With { .. } | Node::Project(_) | Node::Filter(_) | Node::Append(_) => is_gradual,
            Node::Limit(limit) => is_gradual || limit.count.as_constant() != Some(&Value::Null),
            Node::Write(_) | Node::Sort { .. } | Node::Aggregate { .. } => true,
            _ => false,
        };
        plan.inputs.iter().for_each(|input| self.add_of_plan(input, is_gradual));
    }

    fn add_of_values(&mut self, values: impl IntoIterator<Item = &'a Expr>) {
        let mut values = Vec::from_iter(values);
        while let Some(value) = values.pop() {
            governor::work(1);
            if let Op::Subquery(subquery) = &value.op {
                let may_be_joined = match subquery.kind {
                    SubqueryKind::Scalar | SubqueryKind::Array => false,
                    SubqueryKind::Exists => !value.arguments.is_empty(),
                    SubqueryKind::Set => true,
                };
                self.add_of_plan(&subquery.plan, !may_be_joined);
                self.add_of_values([&subquery.output]);
            }
            values.extend(&value.arguments);
        }
    }
}

impl Execution<'_> {
    pub(crate) fn resumable(&self) -> Option<&Resumable> {
        self.with_writes.resumable.get().map(Box::as_ref)
    }

    /// The statement's cursor, if it has writes to keep.
    pub(crate) fn start_with_resumable_writes(&self) -> Option<Cursor<'_>> {
        let program = self.program;
        if !program.ctes.iter().any(|cte| cte.writes && cte.references > 0) {
            return None;
        }
        let (mut readers, mut resumable) = (GradualReaders::default(), Resumable::default());
        readers.add_of_plan(&program.plan, true);
        readers.add_of_values(&program.outputs);
        for cte in &program.ctes {
            readers.add_of_plan(&cte.plan, true);
            readers.add_of_values(&cte.outputs);
        }
        for (cte, scan) in readers.found {
            if program.ctes[cte].writes && !self.writes_in_turns(cte, scan) {
                resumable.writes.entry(cte).or_default();
                resumable.gradual.insert(scan);
            }
        }
        if resumable.writes.is_empty() {
            return None;
        }
        assert!(self.resumable().is_none(), "a statement starts once");
        let resumable = self.with_writes.resumable.get_or_init(|| Box::new(resumable));
        Some(Cursor { operator: Some(Box::pin(self.keep_writes(resumable))), emitted: &self.emitted })
    }

    /// For a consumer that wants no more rows from [`Self::start`]'s `cursor`, and goes on to [`Self::finish`].
    pub(crate) async fn stop_early(&self, cursor: &mut Cursor<'_>) -> Outcome<()> {
        if let Some(resumable) = self.resumable() {
            resumable.is_ending.set(true);
            assert!(!cursor.next().await?, "a statement has given a row that nobody wants");
        }
        Ok(())
    }

    async fn keep_writes(&self, resumable: &Resumable) -> Outcome<()> {
        let open = |&cte: &usize| (cte, (self.open(&self.program.ctes[cte].plan), self.reservation()));
        let paused = RefCell::new(resumable.writes.keys().map(open).collect());
        let statement = async {
            let mut cursor = self.open(&self.program.plan);
            while !resumable.is_ending.get() && cursor.next().await? {
                // Its subqueries may be readers too.
                let mut row = Vec::new();
                self.evaluate_all(&self.program.outputs, &mut row).await?;
                resumable.output.set(row);
                self.emit().await;
            }
            drop(cursor);
            resumable.is_ending.set(true);
            self.end_writes().await
        };
        self.serve_readers(resumable, &paused, statement).await
    }

    /// Runs `work`, and meanwhile the writes that its readers ask for.
    async fn serve_readers(
        &self,
        resumable: &Resumable,
        paused: &Paused<'_>,
        work: impl Future<Output = Outcome<()>>,
    ) -> Outcome<()> {
        let mut work = pin!(work);
        loop {
            let step = poll_fn(|task| match work.as_mut().poll(task) {
                Poll::Ready(done) => Poll::Ready(ControlFlow::Break(done)),
                Poll::Pending => {
                    resumable.asked.take().map(ControlFlow::Continue).map_or(Poll::Pending, Poll::Ready)
                }
            });
            match step.await {
                ControlFlow::Break(done) => return done,
                ControlFlow::Continue(cte) => {
                    let failure = self.resume_write(resumable, paused, cte).await.err();
                    self.with_writes.has_failed.update(|known| known || failure.is_some());
                    resumable.writes[&cte].failure.set(failure);
                }
            }
        }
    }

    /// Has a write make one more row, or end.
    fn resume_write<'b>(
        &'b self,
        resumable: &'b Resumable,
        paused: &'b Paused<'_>,
        cte: usize,
    ) -> LocalBoxFuture<'b, Outcome<()>> {
        Box::pin(self.serve_readers(resumable, paused, async move {
            let write = paused.borrow_mut().remove(&cte);
            let (mut cursor, mut memory) =
                write.expect("a write neither reads itself nor outlives its failure");
            let (made, mut row) = (&resumable.writes[&cte], Vec::new());
            if !cursor.next().await? {
                made.has_ended.set(true);
                return Ok(());
            }
            self.evaluate_all(&self.program.ctes[cte].outputs, &mut row).await?;
            memory.add_row(&row)?;
            made.rows.borrow_mut().push(row);
            paused.borrow_mut().insert(cte, (cursor, memory));
            Ok(())
        }))
    }

    pub(crate) async fn read_resumable_write(&self, cte: usize, scan: &Plan, slots: &[Slot]) -> Outcome<()> {
        let resumable = self.resumable().expect("the statement keeps this write");
        if !resumable.gradual.contains(&std::ptr::from_ref(scan)) {
            resumable.has_row(cte, usize::MAX).await?;
        }
        let mut place = 0;
        while resumable.has_row(cte, place).await? {
            pace(1);
            self.restore(slots, &resumable.writes[&cte].rows.borrow()[place]);
            self.emit().await;
            place += 1;
        }
        Ok(())
    }
}
