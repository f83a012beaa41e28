//! `COMMIT` and `ROLLBACK` in a procedure: the interpreter's side of a [suspension](context::suspension).

use context::failure::{Failure, Outcome};
use context::suspension::Frame;

use planner::plan::Node;
use types::{Error, code};

use super::activation::Activation;

impl Activation<'_> {
    pub fn end_transaction(&self, commits: bool, chains: bool) -> Outcome<()> {
        if !self.may_end_transaction() {
            return Err(
                Error::new(code::INVALID_TRANSACTION_TERMINATION, "invalid transaction termination").into()
            );
        }
        // They would be computed again on the way back here.
        let has_volatile_argument = self.caller.lineage().any(|it| match &it.program.plan.node {
            Node::Functions { calls, .. } => {
                calls.iter().flat_map(|it| &it.call.arguments).any(|it| it.is_volatile() && it.waits())
            }
            _ => true,
        });
        parser::refuse([(
            has_volatile_argument,
            "ending a transaction in a procedure whose arguments have effects",
        )])?;
        Err(Failure::EndsTransaction { commits, chains })
    }

    pub fn may_end_transaction(&self) -> bool {
        self.is_outside_block() && self.caller.context.routines_may_change_schema.get()
    }

    /// The frame of the construct that is being entered, if the procedure is on its way back to where it was.
    #[inline]
    pub fn resumed(&self) -> Option<Frame> {
        self.caller.context.suspended.borrow_mut().pop()
    }

    pub fn is_resuming(&self) -> bool {
        !self.caller.context.suspended.borrow().is_empty()
    }

    /// Leaves a `frame` if the procedure is on its way out.
    #[inline]
    pub fn leaving<T>(&self, done: Outcome<T>, frame: impl FnOnce() -> Frame) -> Outcome<T> {
        if let Err(Failure::EndsTransaction { .. }) = done {
            self.caller.context.suspended.borrow_mut().push(frame());
        }
        done
    }
}
