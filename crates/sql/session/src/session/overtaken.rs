//! A bound query that its transaction's writes have overtaken, and that could not be run ahead of them.
//!
//! Invariant: its effects wait for its Execute. It is run then only if it will read what it would have read at its Bind.

use std::rc::Rc;

use catalog::Object;
use executor::context::Context;
use parser::refuse;
use planner::plan::{Layout, Program};
use transaction::{Savepoint, Transaction};
use types::Result;

pub struct Overtaken {
    /// The transaction before its first write after the Bind.
    since: Savepoint,
    program: Rc<Program>,
}

impl Overtaken {
    /// `None` if no write can matter. A volatile routine's own queries are meant to see all that came before them,
    /// and a query that writes takes its snapshot at its Execute in PostgreSQL too.
    pub fn new(transaction: &Transaction, program: Rc<Program>) -> Option<Overtaken> {
        let reads = !program.nesting.tables.is_empty() || program.nesting.calls_stable;
        (reads && !program.changes_rows).then(|| Overtaken { since: transaction.savepoint(), program })
    }

    pub fn check(&self, context: &Context, transaction: &Transaction) -> Result<()> {
        let (catalog, nesting) = (context.catalog(), &self.program.nesting);
        let has_changed = |layout: &Rc<Layout>| {
            let is_same =
                matches!(catalog.get(layout.table.oid), Some(Object::Table(it)) if *it == layout.table);
            transaction.has_changed_since(self.since, layout.indexes[0].storage)
                || catalog.is_private && !is_same
        };
        // Rows that have been staged are no longer among the transaction's writes.
        let may_differ = nesting.tables.iter().any(has_changed)
            || nesting.calls_stable && transaction.has_written_since(self.since)
            || context.state.borrow().staged.has_rows();
        refuse([(
            may_differ,
            "a write between Bind and Execute to what a query with locks or side effects reads",
        )])
    }
}
