//! The checks and triggers that have been put off until commit, or until `SET CONSTRAINTS`.

use std::collections::BTreeSet;

use catalog::{Catalog, Deferral, Object, Oid, Trigger};
use context::failure::Outcome;
use context::{Context, DeferredFiring};
use planner::bind::Binder;
use planner::plan::{Plan, Program};
use transaction::Transaction;

use super::{exclusion, foreign};
use crate::Execution;
use crate::routine::trigger::{Firing, Operation};

/// Does what is no longer deferred, which is everything if the transaction `is_ending`. It is one run of a statement.
pub async fn check_deferred(context: &Context, transaction: &Transaction, is_ending: bool) -> Outcome<()> {
    let program = Program { writes: true, ..Program::internal(Plan::default(), Vec::new(), 0) };
    Execution::new(context, transaction, &program, &[]).catch_up_on_constraints(is_ending).await
}

/// `None` if it has been dropped since.
fn trigger_of<'c>(firing: &DeferredFiring, catalog: &'c Catalog) -> Option<&'c Trigger> {
    let Object::Table(table) = catalog.get(firing.table)? else { return None };
    table.triggers.iter().find(|trigger| trigger.oid == firing.trigger)
}

impl Execution<'_> {
    /// Triggers come first, since what they write has to be checked too. Their own statements go by the modes that are
    /// set, even if the transaction `is_ending`. What they put off is then done in a further round.
    pub(crate) async fn catch_up_on_constraints(&self, is_ending: bool) -> Outcome<()> {
        let (context, catalog) = (self.context, self.context.catalog());
        let is_due = |constraint: Oid, deferral: Deferral| is_ending || !context.defers(constraint, deferral);
        let must_fire = |firing: &DeferredFiring| {
            trigger_of(firing, &catalog).is_none_or(|it| is_due(it.oid, it.constraint.unwrap_or_default()))
        };
        while let due @ [_, ..] = &context.take_firings(must_fire)[..] {
            for firing in due {
                let Some(trigger) = trigger_of(firing, &catalog) else { continue };
                let layout = Binder::new(context, &catalog).layout(catalog.table(firing.table))?;
                let operation = &Operation { layout, event: firing.event, assigned: Vec::new() };
                let (old, new) = (firing.old.as_deref(), firing.new.as_deref());
                Box::pin(self.call_trigger(Firing { operation, trigger, old, new })).await?;
            }
        }
        let mut unmatched: BTreeSet<Oid> = context.pending(|it| it.firing.is_none().then_some(it.constraint));
        let mut keys = Vec::new();
        for table in governor::paced(catalog.tables()) {
            for (place, index) in table.indexes.iter().enumerate() {
                if unmatched.remove(&index.oid) && is_due(index.oid, index.deferral()) {
                    Box::pin(exclusion::check_put_off(context, self.transaction, table, place)).await?;
                }
            }
            let pending = table.foreign_keys.iter().filter(|key| unmatched.remove(&key.oid));
            keys.extend(pending.filter(|key| is_due(key.oid, key.deferral())).map(|key| (table, key)));
        }
        // These constraints have been dropped.
        unmatched.into_iter().for_each(|constraint| context.discharge(constraint));
        foreign::check_put_off(context, self.transaction, &keys, is_ending).await
    }
}
