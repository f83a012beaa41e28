//! The checks and triggers that have been put off until commit, or until `SET CONSTRAINTS`.

use catalog::{Catalog, Object, Trigger};
use context::failure::{Failure, Outcome};
use context::{Context, DeferredFiring};
use planner::bind::Binder;
use planner::plan::{Plan, Program};
use transaction::Transaction;

use super::{exclusion, foreign};
use crate::Execution;
use crate::routine::trigger::{Firing, Operation};

/// Does what is no longer deferred, which is everything if the transaction `is_ending`. It counts as a statement.
pub async fn check_deferred(context: &Context, transaction: &Transaction, is_ending: bool) -> Outcome<()> {
    if is_ending {
        context.state.borrow_mut().constraint_modes.push((None, false));
    }
    transaction.begin_statement();
    let (program, mark) =
        (Program { writes: true, ..Program::internal(Plan::default(), Vec::new(), 0) }, context.mark());
    loop {
        match Execution::new(context, transaction, &program, &[]).catch_up_on_constraints().await {
            Err(failure) if failure.is_rerun() => context.go_back_to(&mark),
            Err(Failure::Sql(error)) => return Err(Failure::confirmed(error, transaction).await),
            done => return done,
        }
    }
}

/// `None` if it has been dropped since.
fn trigger_of<'c>(firing: &DeferredFiring, catalog: &'c Catalog) -> Option<&'c Trigger> {
    let Object::Table(table) = catalog.get(firing.table)? else { return None };
    table.triggers.iter().find(|trigger| trigger.oid == firing.trigger)
}

impl Execution<'_> {
    /// Triggers come first, since what they write has to be checked too.
    pub(crate) async fn catch_up_on_constraints(&self) -> Outcome<()> {
        let (context, catalog) = (self.context, self.context.catalog());
        let is_due = |firing: &DeferredFiring| {
            trigger_of(firing, &catalog)
                .is_none_or(|it| !context.defers(it.oid, it.constraint.unwrap_or_default()))
        };
        while let due @ [_, ..] = &context.take_firings(is_due)[..] {
            for firing in due {
                let Some(trigger) = trigger_of(firing, &catalog) else { continue };
                let layout = Binder::new(context, &catalog).layout(catalog.table(firing.table))?;
                let operation = &Operation { layout, event: firing.event, assigned: Vec::new() };
                let (old, new) = (firing.old.as_deref(), firing.new.as_deref());
                Box::pin(self.call_trigger(Firing { operation, trigger, old, new })).await?;
            }
        }
        Box::pin(exclusion::check_put_off(context, self.transaction)).await?;
        foreign::check_obligations(context, self.transaction, |key| context.is_deferred(key)).await
    }
}
