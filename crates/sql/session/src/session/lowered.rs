//! Runs a lowered plan within a transaction.

use std::cell::Cell;

use bytes::Bytes;
use context::Context;
use context::failure::Outcome;
use executor::lowered::{Query, Rows};
use planner::plan::{Layout, Program};
use protocol::Key;
use protocol::message::read::{Page, Scan};
use protocol::row::Filter;
use transaction::{Reading, Result, Transaction};
use types::Value;

use super::predict::predict_from_row;
use super::sink::Sink;
use crate::Client;

struct InTransaction<'a> {
    transaction: &'a Transaction,
    has_found_a_row: Cell<bool>,
}

impl Rows for InTransaction<'_> {
    fn get(
        &self,
        keys: &[Key],
        filters: &[Filter],
        reading: Reading,
    ) -> impl Future<Output = Result<Vec<Option<Bytes>>>> {
        self.transaction.get_matching(keys, filters, reading)
    }

    fn scan(&self, scans: &[Scan], reading: Reading) -> impl Future<Output = Result<Vec<Page>>> {
        self.transaction.scan(scans, reading)
    }

    fn use_definitions(&self, layout: &Layout) {
        layout.definitions.iter().for_each(|&definition| self.transaction.use_schema(definition));
    }

    fn show_row(&self, row: &[Value]) {
        if !self.has_found_a_row.replace(true) {
            predict_from_row(row, self.transaction);
        }
    }
}

pub(super) fn is_lowered(program: &Program, context: &Context, sink: &Sink) -> bool {
    program.lowered.is_some() && context.settings().lowers && sink.past.is_none() && sink.kept.is_none()
}

/// Sends the program's rows, and returns how many there were. `None`, with nothing sent, if it is to be run by its operators.
pub(super) async fn run_lowered(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    parameters: &[Value],
    sink: &mut Sink<'_>,
) -> Outcome<Option<u64>> {
    let rows = InTransaction { transaction, has_found_a_row: Cell::new(false) };
    let columns = program.columns.as_deref().unwrap_or_default();
    program.columns.iter().for_each(|columns| sink.begin(columns));
    let mut output = |row: &[Value]| {
        if sink.is_full() { Ok(false) } else { sink.send(row, columns, context).map(|()| true) }
    };
    if let Some(query) = &mut Query::new(context, &rows, program, parameters, &mut output)
        && let count @ Some(_) = query.run().await?
    {
        return Ok(count);
    }
    sink.start_over()?;
    Ok(None)
}
