//! A bound query that its transaction's writes have overtaken, and that could not be run ahead of them.
//!
//! Invariant: its effects wait for its Execute, and it then reads the transaction's writes as they were at its Bind.

use std::rc::Rc;

use catalog::Object;
use context::Context;
use parser::refuse;
use planner::plan::{Layout, Program};
use transaction::{Past, Transaction};
use types::Result;

pub struct Overtaken {
    /// The transaction before its first write after the Bind.
    past: Past,
    program: Rc<Program>,
}

impl Overtaken {
    /// `None` if no write can matter. A volatile routine's own queries are meant to see all that came before them,
    /// and a query that writes takes its snapshot at its Execute in PostgreSQL too.
    pub fn new(transaction: &Transaction, program: Rc<Program>) -> Option<Overtaken> {
        (program.nesting.reads() && !program.changes_rows)
            .then(|| Overtaken { past: transaction.past(), program })
    }

    pub fn at(past: Past, program: Rc<Program>) -> Overtaken {
        Overtaken { past, program }
    }

    /// What the query is to read through. Fails if that cannot undo all that has happened since.
    pub fn past(&self, context: &Context) -> Result<Past> {
        let catalog = context.catalog();
        let is_redefined = |layout: &Rc<Layout>| !matches!(catalog.get(layout.table.oid), Some(Object::Table(it)) if *it == layout.table);
        // Rows that have been staged are no longer among the transaction's writes.
        let may_differ = catalog.is_private && self.program.nesting.tables.iter().any(is_redefined)
            || context.state.borrow().staged.has_rows();
        refuse([(
            may_differ,
            "a load or a change of a table between Bind and Execute of a query with locks or side effects",
        )])?;
        Ok(self.past.clone())
    }
}
