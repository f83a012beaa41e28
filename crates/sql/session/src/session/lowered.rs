//! Runs a lowered plan within a transaction.

use context::Context;
use context::failure::Outcome;
use executor::lowered::{InTransaction, Query, Writer};
use planner::plan::Program;
use transaction::Transaction;
use types::Value;

use super::sink::Sink;
use crate::Client;
use executor::predict::predict_from_row;

pub(super) fn is_lowered(program: &Program, context: &Context, sink: &Sink) -> bool {
    (program.lowered.is_some() || program.short_write.is_some())
        && context.settings().lowers
        && sink.past.is_none()
        && sink.kept.is_none()
}

/// Sends the program's rows, and returns how many there were. `None`, with nothing sent, if it is to be run by its operators.
pub(super) async fn run_lowered(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    parameters: &[Value],
    sink: &mut Sink<'_>,
) -> Outcome<Option<u64>> {
    let columns = program.columns.as_deref().unwrap_or_default();
    program.columns.iter().for_each(|columns| sink.begin(columns));
    // The rows of a write stay unsent however many there are, since it may yet fail or be run again.
    let mut output = |row: &[Value]| match !program.writes && sink.is_full() {
        true => Ok(false),
        false => sink.send(row, columns, context).map(|()| true),
    };
    let lookout = |row: &[Value]| predict_from_row(row, transaction);
    if let Some(writer) = &mut Writer::new(context, transaction, program, parameters, &mut output) {
        writer.lookout = Some(&lookout);
        if let count @ Some(_) = writer.run().await? {
            return Ok(count);
        }
    }
    let rows = InTransaction::new(transaction, program, Some(&lookout));
    if let Some(query) = &mut Query::new(context, &rows, program, parameters, &mut output)
        && let count @ Some(_) = query.run().await?
    {
        return Ok(count);
    }
    sink.start_over()?;
    Ok(None)
}
