//! Tests new rows against the policies of their table, and the check options of the views that they are written through.

use catalog::Event;
use context::failure::Outcome;
use planner::expression::Expr;
use planner::plan::Write;
use types::Value;

use super::apply::{Change, complete_update, generate};
use crate::Execution;
use crate::routine::trigger::Operation;

impl Execution<'_> {
    /// As [`Self::before_row`], for a write that has checks. Without an `operation`, its table has no triggers.
    pub(super) async fn checked_change(
        &self,
        write: &Write,
        operation: Option<&Operation>,
        old: Option<Vec<Value>>,
        new: Vec<Value>,
        is_in_domain: &dyn Fn(usize) -> bool,
    ) -> Outcome<Option<Change>> {
        let event = if old.is_some() { Event::Update } else { Event::Insert };
        let unwatched = Operation { layout: write.layout.clone(), event, assigned: write.assigned() };
        let change = match &write.layout.family {
            Some(family) => {
                let assigned = &operation.unwrap_or(&unwatched).assigned;
                self.routed_change(write, assigned, family, old, new, is_in_domain).await?
            }
            None => {
                self.before_row(operation.unwrap_or(&unwatched), old, Some(new), is_in_domain, Some(write))
                    .await?
            }
        };
        // A policy's function may have changed it meanwhile.
        if let Some(Change::Row { old: Some(old), .. }) = &change {
            match write.layout.family.as_ref().map(|family| family.leaf_of(old)) {
                Some(leaf) if self.has_departed(leaf, old) => {}
                Some(leaf) => self.require_unchanged(&leaf.layout, &leaf.own_row(old)).await?,
                None => self.require_unchanged(&write.layout, old).await?,
            }
        }
        Ok(change)
    }

    /// As [`complete_update`]. Policies come before constraints, which thus tell nothing of a row that is not allowed.
    pub(crate) async fn complete_checked(
        &self,
        write: &Write,
        event: Event,
        row: &mut [Value],
        is_assigned: &dyn Fn(usize) -> bool,
        is_in_domain: &dyn Fn(usize) -> bool,
    ) -> Outcome<()> {
        let (layout, checks) = (&write.layout, write.checks.as_ref().expect("the write has checks"));
        generate(layout, row, self.context, |place, value| is_assigned(place) || value.reads(is_assigned))?;
        self.assert_of(write, row, if event == Event::Insert { &checks.inserted } else { &checks.updated })
            .await?;
        complete_update(layout, row, self.context, |_| false, is_in_domain)?;
        self.assert_of(write, row, &checks.in_views).await
    }

    pub(super) async fn assert_of(&self, write: &Write, row: &[Value], assertions: &[Expr]) -> Outcome<()> {
        if !assertions.is_empty() {
            let found = self.frame.borrow()[write.layout.slots(write.first)].to_vec();
            self.set_row(write.first, row);
            self.passes(assertions).await?;
            self.set_row(write.first, &found);
        }
        Ok(())
    }
}
