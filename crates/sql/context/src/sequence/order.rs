//! Sequences that say `CACHE 1`, whose numbers rise in time across the cluster.
//!
//! Invariant: a call gets a number only from a block whose taking began after the call did. So it is greater than any
//! that had been handed out by then. The calls that wait on one thread share a commit.
//!
//! A statement that draws many numbers itself, as a load does, counts as one long call.

use std::rc::Rc;

use catalog::Sequence;

use crate::context::Context;
use crate::services::sequence_block::{Block, LARGEST_BLOCK, Stock};

/// A statement that has drawn this many numbers from a sequence is given blocks.
const MANY: i64 = 64;

/// What the running statement has drawn from such sequences.
#[derive(Default)]
pub struct Draws {
    statement_time: i64,
    /// For each incarnation: how many takings had begun at the statement's first call, and how many calls it has made.
    counts: Vec<(u64, u64, i64)>,
}

/// One call of `nextval`, for as long as it waits.
pub struct Request {
    stock: Rc<Stock>,
    /// How many takings had begun before it.
    takings: u64,
    wanted: i64,
}

impl Request {
    /// A routine's call stands alone, since the routine may have waited for a lock in order to be next.
    pub fn new(context: &Context, sequence: &Sequence, stock: &Rc<Stock>, is_in_routine: bool) -> Request {
        let (mut takings, mut wanted) = (stock.takings.get(), 1);
        if !is_in_routine {
            let Draws { statement_time, counts } = &mut context.serials.borrow_mut().draws;
            if std::mem::replace(statement_time, context.statement_time.get()) != *statement_time {
                counts.clear();
            }
            match counts.iter_mut().find(|count| count.0 == sequence.incarnation) {
                Some((_, at_first, count)) => {
                    *count += 1;
                    if *count > MANY {
                        (takings, wanted) = (*at_first, LARGEST_BLOCK.min(*count));
                    }
                }
                None => counts.push((sequence.incarnation, takings, 1)),
            }
        }
        stock.wanted.update(|all| all + wanted);
        Request { stock: stock.clone(), takings, wanted }
    }

    /// If not, it draws only from a block that is younger than itself, and so need not heed a recall.
    pub fn is_of_load(&self) -> bool {
        self.wanted > 1
    }

    pub fn may_draw_from(&self, block: &Block) -> bool {
        block.taking > self.takings
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.stock.wanted.update(|all| all - self.wanted);
    }
}
