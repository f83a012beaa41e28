//! Runs a routine's short statements by their lowered plans.

use context::failure::Outcome;
use planner::plan::Program;
use types::Value;

use super::nesting::Caller;
use super::query::{Answer, Wanted};
use crate::Execution;
use crate::lowered::{InTransaction, Query, Writer};

impl Caller<'_> {
    /// Whether `program` has a lowered plan, and none of the [rules of nesting](super::nesting) has anything to do.
    #[inline]
    pub(super) fn may_run_lowered(&self, program: &Program) -> bool {
        let outer = self.execution;
        let is_undisturbed =
            || outer.past.is_none() && !program.nesting.tables.iter().any(|it| outer.is_disturbed(it));
        (program.lowered.is_some() || program.short_write.is_some())
            && !outer.context.locks_keys()
            && (self.is_volatile || is_undisturbed())
            && outer.lineage().all(|it| it.changes.borrow().is_empty())
    }

    /// `None` if the program is to be run by its operators.
    pub(super) async fn run_lowered(
        self,
        program: &Program,
        parameters: &[Value],
        wanted: Wanted,
    ) -> Outcome<Option<Answer>> {
        let Execution { context, transaction, .. } = *self.execution;
        let (mut rows, mut memory) = (Vec::new(), self.execution.reservation());
        let mut output = |row: &[Value]| {
            if wanted.keeps(rows.len() + 1) {
                memory.add_row(row)?;
                rows.push(row.to_vec());
            }
            Ok(true)
        };
        let most =
            if let (Wanted::First(most), "SELECT") = (wanted, program.tag) { most } else { usize::MAX };
        let lookout = |row: &[Value]| crate::predict::predict_from_row(row, transaction);
        let lookout = self.is_volatile.then_some::<crate::Lookout>(&lookout);
        let count = if program.writes {
            let Some(writer) = &mut Writer::new(context, transaction, program, parameters, &mut output)
            else {
                return Ok(None);
            };
            (writer.caller, writer.most_rows, writer.lookout) = (Some(self), most, lookout);
            writer.run().await?
        } else {
            let source = InTransaction::new(transaction, program, lookout);
            let Some(query) = &mut Query::new(context, &source, program, parameters, &mut output) else {
                return Ok(None);
            };
            query.run().await?
        };
        let Some(count) = count else { return Ok(None) };
        transaction.end_inner_statement();
        Ok(Some(Answer { columns: program.columns.clone(), rows, count: Some(count.min(most as u64)) }))
    }
}
