//! A procedure that has come to a `COMMIT` or a `ROLLBACK`.
//!
//! It unwinds with [`Failure::EndsTransaction`](crate::failure::Failure), and each construct on the way out leaves a frame
//! here. The session ends the transaction and runs the statement again in the next, where the frames lead it straight back to
//! that place. So each transaction of a procedure can be retried by itself. See journal/commit-in-procedures.md.

use std::rc::Rc;

use catalog::Routine;
use planner::bind::Variable;
use planner::plan::OutputColumn;
use types::{Error, Type, Value};

/// Outermost last.
pub type Frames = Vec<Frame>;

#[derive(Clone)]
pub enum Frame {
    /// The routine as it was when it was called, since it may be replaced meanwhile.
    Call {
        routine: Rc<Routine>,
        variables: Vec<Variable>,
        values: Vec<Value>,
        row_count: u64,
    },
    /// A routine's `CALL` or `DO`, with its parameters. Its names may mean something else by now.
    Statement(Rc<planner::plan::Program>, Vec<Value>),
    /// A block or a loop, with how many variables there were outside it.
    Scope(usize),
    /// The place of the statement that was running, or of the branch that was taken.
    Place(usize),
    /// The place of a block's handler, and what it had caught.
    Handler(usize, Error),
    Rounds(Rounds),
}

/// What a loop has yet to go through.
#[derive(Clone)]
pub enum Rounds {
    While,
    /// The counter is the last variable.
    Count {
        next: i64,
        last: i64,
        step: i64,
    },
    Elements {
        ty: Type,
        values: Rc<[Value]>,
        next: usize,
    },
    /// Those that a loop had not come to when its first transaction ended.
    Rows {
        columns: Rc<[OutputColumn]>,
        rows: Rc<[Vec<Value>]>,
        next: usize,
    },
}
