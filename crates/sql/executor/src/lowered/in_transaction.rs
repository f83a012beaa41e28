//! The reads of a lowered query that runs within a transaction.

use std::cell::Cell;

use bytes::Bytes;
use planner::plan::{Layout, Program};
use protocol::Key;
use protocol::message::read::{Page, Scan};
use protocol::row::Filter;
use transaction::{Reading, Result, Transaction};
use types::Value;

use super::Rows;
use crate::Lookout;

pub struct InTransaction<'a> {
    transaction: &'a Transaction,
    /// Present until it has been shown the first row.
    lookout: Cell<Option<Lookout<'a>>>,
}

impl<'a> InTransaction<'a> {
    pub fn new(transaction: &'a Transaction, program: &Program, lookout: Option<Lookout<'a>>) -> Self {
        crate::execution::use_program(transaction, program);
        InTransaction { transaction, lookout: Cell::new(lookout) }
    }
}

impl Rows for InTransaction<'_> {
    fn get(
        &self,
        keys: &[Key],
        filters: &[Filter],
        reading: Reading,
    ) -> impl Future<Output = Result<Vec<Option<Bytes>>>> {
        self.transaction.get_as_of(None, keys, filters, reading)
    }

    fn scan(&self, scans: &[Scan], reading: Reading) -> impl Future<Output = Result<Vec<Page>>> {
        self.transaction.scan(scans, reading)
    }

    fn use_definitions(&self, layout: &Layout) {
        layout.definitions.iter().for_each(|&definition| self.transaction.use_schema(definition));
    }

    fn show_row(&self, row: &[Value]) {
        self.lookout.take().inspect(|lookout| lookout(row));
    }
}
