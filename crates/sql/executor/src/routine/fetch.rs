//! `FOR … IN query`, whose rows are made as the loop comes to them.
//!
//! Invariant: the query never sees what the loop's body writes, while its volatile functions do.

use std::cell::RefCell;

use catalog::Oid;
use context::failure::{Failure, Outcome};
use context::suspension::{Frame, Rounds};
use context::{Context, pace};
use parser::plpgsql::{Action, Query, Statement, Target};
use planner::plan::{JoinMethod, Node, Plan, Program};
use types::{Error, Value, code};

use super::activation::Activation;
use super::interpret::Flow;
use super::query::Wanted;
use crate::{Execution, Reservation};

/// How many rows PostgreSQL makes before a loop's first round, and then at a time. Outside a block it makes each alone.
const BATCHES: [usize; 2] = [10, 50];

/// A loop over rows.
#[derive(Clone, Copy)]
pub struct RowLoop<'a> {
    pub label: &'a str,
    pub targets: &'a [Target],
    pub body: &'a [Statement],
}

/// A function in SQL whose query PostgreSQL would still be running, although here all its rows have been made.
pub(crate) struct UnfinishedSet {
    pub tables: Vec<Oid>,
    /// In FROM, its query would be a part of the caller's, and last as long.
    pub may_be_inlined: bool,
}

/// While it lasts, the tables of a loop's query cannot be altered, truncated or dropped.
struct Looping<'a> {
    tables: &'a RefCell<Vec<Oid>>,
    /// How many of them are those of outer loops.
    outer: usize,
}

impl<'a> Looping<'a> {
    fn over(more: impl Iterator<Item = Oid>, context: &'a Context) -> Looping<'a> {
        let (tables, outer) = (&context.looped_tables, context.looped_tables.borrow().len());
        tables.borrow_mut().extend(more);
        Looping { tables, outer }
    }
}

impl Drop for Looping<'_> {
    fn drop(&mut self) {
        self.tables.borrow_mut().truncate(self.outer);
    }
}

impl<'a> Activation<'a> {
    /// Returns where control goes, and whether there was any row.
    pub async fn loop_over(&mut self, query: &Query, each: RowLoop<'a>) -> Outcome<(Flow<'a>, bool)> {
        let (plan, parameters) = self.plan_for_loop(query).await?;
        let (program, columns) = (&plan.program, plan.program.columns.clone().unwrap_or_default());
        let (flow, has_run) = if program.tag == "SELECT" && !program.changes_rows {
            self.admit(program)?;
            let outer = self.take_own_snapshot().await?;
            let done = Box::pin(self.fetch_and_loop(program, &parameters, each)).await;
            self.return_to(outer, done)?
        } else {
            // A write runs to its end first.
            let rows = self.run_program(program, &parameters, Wanted::All).await?.rows;
            let has_run = !rows.is_empty();
            match self.go_through(program, rows, each).await {
                Err(Failure::EndsTransaction { .. }) => {
                    self.caller.context.suspended.take();
                    let message =
                        "cannot perform transaction commands inside a cursor loop that is not read-only";
                    return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
                }
                flow => (flow?, has_run),
            }
        };
        if !has_run {
            self.assign_row(each.targets, &columns, Vec::new())?;
        }
        Ok((flow.unwrap_or(Flow::Next), has_run))
    }

    async fn fetch_and_loop(
        &mut self,
        program: &Program,
        parameters: &[Value],
        each: RowLoop<'a>,
    ) -> Outcome<(Option<Flow<'a>>, bool)> {
        let [first, later] = if self.is_outside_block() { [1; 2] } else { BATCHES };
        let _apart = self.caller.transaction.fetch_apart();
        let mut execution = self.begin(program, parameters, true).await?;
        let _looping =
            Looping::over(program.nesting.tables.iter().map(|layout| layout.table.oid), execution.context);
        execution.is_looped_over = true;
        execution.lock_for_loop(may_leave(each.body), first);
        let (mut cursor, mut has_run) = (execution.start(), false);
        loop {
            let (mut rows, mut memory) = (Vec::new(), execution.reservation());
            while rows.len() < if has_run { later } else { first } && cursor.next().await? {
                rows.push(next_row(&execution, &mut memory).await?);
            }
            // Each batch may be the last that is wanted.
            execution.finish().await?;
            execution.transaction.end_inner_statement();
            if rows.is_empty() {
                return Ok((None, has_run));
            }
            has_run = true;
            let mut unfinished = Vec::from_iter(
                execution.unfinished_sets.borrow().values().flat_map(|set| set.tables.clone()),
            );
            if !unfinished.is_empty() && may_read_ahead(&program.plan, program) {
                unfinished.clear();
            }
            let _functions = Looping::over(unfinished.into_iter(), execution.context);
            let done = self.go_through(program, rows, each).await;
            if let Err(Failure::EndsTransaction { .. }) = done {
                // The query cannot outlast its transaction. Its functions must not take the frames for their own.
                let (mut frames, mut rest) = (execution.context.suspended.take(), Vec::new());
                while cursor.next().await? {
                    rest.push(next_row(&execution, &mut memory).await?);
                }
                execution.finish().await?;
                let columns = program.columns.clone().unwrap_or_default();
                frames.push(Frame::Rounds(Rounds::Rows { columns, rows: rest.into(), next: 0 }));
                execution.context.suspended.replace(frames);
            }
            if let Some(flow) = done? {
                return Ok((Some(flow), true));
            }
            // Staged rows do not outlast their table.
            if execution.context.state.borrow().staged.has_rows() {
                execution.require_same_tables()?;
            }
        }
    }

    /// Returns where control goes if the loop is left.
    async fn go_through(
        &mut self,
        program: &Program,
        rows: Vec<Vec<Value>>,
        each: RowLoop<'a>,
    ) -> Outcome<Option<Flow<'a>>> {
        let columns = program.columns.clone().unwrap_or_default();
        for row in rows {
            pace(1);
            self.assign_row(each.targets, &columns, row)?;
            if let Some(flow) = self.round(each.label, each.body).await? {
                return Ok(Some(flow));
            }
        }
        Ok(None)
    }
}

async fn next_row(execution: &Execution<'_>, memory: &mut Reservation<'_>) -> Outcome<Vec<Value>> {
    let mut row = Vec::new();
    execution.output(&mut row).await?;
    memory.add_row(&row)?;
    Ok(row)
}

/// Whether PostgreSQL may use up a function's values before it gives the first row, or leave the call out.
fn may_read_ahead(plan: &Plan, program: &Program) -> bool {
    governor::work(1);
    let gathers = match &plan.node {
        Node::Join(join) => !join.condition.is_empty() || !matches!(join.method, JoinMethod::Loop),
        Node::Filter(conjuncts) => conjuncts.iter().any(|conjunct| !conjunct.reads(|_| true)),
        // Only one with a single reader can be unfinished.
        Node::CteScan { cte, .. } => {
            let body = &program.ctes[*cte];
            body.references == 1 && may_read_ahead(&body.plan, program)
        }
        node => matches!(node, Node::Distinct(_) | Node::Compare { .. }),
    };
    gathers || plan.inputs.iter().any(|input| may_read_ahead(input, program))
}

/// Whether a loop with this body might end early, other than by an error.
fn may_leave(body: &[Statement]) -> bool {
    governor::paced(body).any(|statement| match &statement.action {
        Action::Leave { continues, label, .. } => !continues || label.is_some(),
        Action::Return(_) => true,
        Action::Block(block) => may_leave(&block.body) || block.handlers.iter().any(|it| may_leave(&it.body)),
        Action::Choose { branches, otherwise, .. } => {
            branches.iter().any(|it| may_leave(&it.body)) || otherwise.as_deref().is_some_and(may_leave)
        }
        Action::Loop { body, .. } => may_leave(body),
        _ => false,
    })
}
