//! Judges a history against the promises.
//!
//! Invariant: an accusation is a proof. No correct database, however slow or unlucky, yields a history that is
//! accused, except by the promises that are about time.
//!
//! First every operation's fate is settled from the mark that it left, or did not leave, in the final state. That is
//! held against what its client was told. Then each workload checks its own calls, knowing which took effect.

mod backups;
mod feed;
pub mod graph;
mod report;
#[cfg(test)]
mod tests;
pub mod time;

use std::collections::{BTreeSet, HashSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::history::{History, Operation, Outcome, Status, Tables};
use crate::workloads::{
    Call, bank, batons, builds, chores, families, guards, lists, names, notifications, offices, prices,
    rolls, seats, stock, tallies, tenants, tenures,
};
pub use report::Report;

/// The promised two seconds, and half a second for the journey and for a busy machine's scheduler.
const READ_LIMIT_MICROSECONDS: u64 = 2_500_000;
/// The promised second, less the journey.
const DRAIN_MICROSECONDS: u64 = 900_000;

/// As listed in this crate's `README.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Durable,
    WholeSnapshots,
    NoLostUpdate,
    FreshReads,
    ReadLimit,
    Gap,
    OneOrder,
    NeverHalfApplied,
    HonestErrors,
    DoubtIsSettled,
    Serializable,
    Counters,
    Locks,
    Constraints,
    Catalog,
    Notifications,
    Backups,
    Feed,
    Drains,
    Recovers,
    NoPanic,
    /// The on-sale, or another program that ran alongside, found something wrong.
    Outside,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Applied,
    Void,
    /// A lone statement that ended in doubt. It has no mark.
    Either,
}

/// An operation of one workload, with its fate.
pub struct Case<'a, C> {
    operation: &'a Operation,
    pub call: &'a C,
    pub fate: Fate,
}

impl<C> Case<'_, C> {
    /// The end of time, if the client never heard that it committed.
    pub fn acknowledged_at(&self) -> u64 {
        if self.outcome == Outcome::Committed { self.span.end } else { u64::MAX - 1 }
    }

    pub fn failed_with(&self, wanted: &str) -> bool {
        matches!(&self.outcome, Outcome::Failed { code, .. } if code == wanted)
    }
}

impl<C> std::ops::Deref for Case<'_, C> {
    type Target = Operation;

    fn deref(&self) -> &Operation {
        self.operation
    }
}

impl<C> fmt::Display for Case<'_, C> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.operation.fmt(formatter)
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Operation { id, gateway, span, call, outcome, driver, .. } = self;
        let through = driver.as_ref().map_or(String::new(), |driver| format!(" through {driver}"));
        let [start, end] = [span.start, span.end].map(|time| time as f64 / 1e6);
        write!(
            formatter,
            "operation {id} (gateway {gateway}{through}, {start:.4} to {end:.4} s, {outcome:?}, {call:?})"
        )
    }
}

/// Amounts at points in time, summed on demand.
#[derive(Default)]
pub struct Timeline {
    amounts: Vec<(u64, i64)>,
    running_sums: Vec<i64>,
}

impl Timeline {
    pub fn add(&mut self, at: u64, amount: i64) {
        self.amounts.push((at, amount));
    }

    pub fn before(&mut self, time: u64) -> i64 {
        if self.running_sums.len() != self.amounts.len() + 1 {
            self.amounts.sort();
            self.running_sums = vec![0];
            for (place, (_, amount)) in self.amounts.iter().enumerate() {
                self.running_sums.push(self.running_sums[place] + amount);
            }
        }
        self.running_sums[self.amounts.partition_point(|(at, _)| *at < time)]
    }
}

pub struct Judge<'a> {
    final_state: &'a Tables,
    violations: Vec<Violation>,
}

impl<'a> Judge<'a> {
    pub fn accuse(&mut self, promise: Promise, evidence: String) {
        self.violations.push(Violation { promise, evidence });
    }

    pub fn table(&self, name: &str) -> &'a [Vec<i64>] {
        self.final_state.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn rows<const N: usize>(&self, name: &str) -> impl Iterator<Item = [i64; N]> + use<'a, N> {
        self.table(name)
            .iter()
            .map(|row| std::array::from_fn(|column| row.get(column).copied().unwrap_or(-1)))
    }

    /// Holds the rows that a table ended with against those that the committed operations wrote.
    pub fn compare<const N: usize>(
        &mut self,
        promise: Promise,
        table: &str,
        found: impl Iterator<Item = [i64; N]>,
        expected: impl Iterator<Item = [i64; N]>,
    ) {
        let (found, expected) = (BTreeSet::from_iter(found), BTreeSet::from_iter(expected));
        for row in expected.difference(&found) {
            self.accuse(promise, format!("{table} lacks {row:?}, which was committed"));
        }
        for row in found.difference(&expected) {
            self.accuse(promise, format!("{table} holds {row:?}, which was not committed"));
        }
    }

    fn fate(&mut self, operation: &Operation, marks: &HashSet<i64>) -> Fate {
        let is_applied = marks.contains(&operation.id);
        match (&operation.outcome, is_applied) {
            (Outcome::Committed, false) if operation.marked => {
                self.accuse(Promise::Durable, format!("acknowledged, and gone: {operation}"));
            }
            (Outcome::Failed { .. } | Outcome::RolledBack, true) => {
                self.accuse(
                    Promise::NeverHalfApplied,
                    format!("reported as not committed, and applied: {operation}"),
                );
            }
            _ => {}
        }
        let truth = if is_applied { Status::Committed } else { Status::Aborted };
        if let Some(status) = operation.status.as_ref().filter(|status| **status != truth) {
            self.accuse(
                Promise::DoubtIsSettled,
                format!("pg_xact_status said {status:?}, not {truth:?}: {operation}"),
            );
        }
        match operation.outcome {
            _ if is_applied => Fate::Applied,
            Outcome::Committed if !operation.marked => Fate::Applied,
            Outcome::InDoubt { .. } if !operation.marked => Fate::Either,
            _ => Fate::Void,
        }
    }

    fn check_error(&mut self, operation: &Operation) {
        let Outcome::Failed { code, .. } = &operation.outcome else { return };
        // The last three are what a client sees when its gateway goes away, which is no answer from the database.
        let is_permitted = matches!(code.as_str(), "40001" | "40P01" | "08006" | "57P01" | "57P03");
        if !is_permitted && operation.call.constraint() != Some(code) {
            self.accuse(
                Promise::HonestErrors,
                format!("neither retryable nor the client's fault: {operation}"),
            );
        }
    }

    /// A restart owes an open transaction the time to finish.
    fn check_drain(&mut self, operation: &Operation, history: &History) {
        let (Outcome::Failed { code, .. } | Outcome::InDoubt { code }) = &operation.outcome else { return };
        let Operation { span, marked, opened, .. } = operation;
        let mut restarts = history.faults.iter().filter(|fault| fault.kind == "rolling-restart");
        if (*marked || *opened)
            && matches!(code.as_str(), "08006" | "57P01")
            && span.end - span.start < DRAIN_MICROSECONDS
            && restarts.any(|restart| restart.span.contains(&span.start))
        {
            self.accuse(Promise::Drains, format!("cut short by a rolling restart: {operation}"));
        }
    }

    fn check_read_time(&mut self, operation: &Operation, history: &History) {
        let Some(read) =
            operation.slowest_read.as_ref().filter(|read| read.end - read.start > READ_LIMIT_MICROSECONDS)
        else {
            return;
        };
        let silences = history.silences.iter().filter(|(gateway, _)| *gateway == operation.gateway);
        let silent: u64 =
            silences.map(|(_, span)| span.end.min(read.end).saturating_sub(span.start.max(read.start))).sum();
        // Once a cut-off client's packets flow again, TCP may back off for as long as the silence had lasted.
        if (read.end - read.start).saturating_sub(2 * silent) > READ_LIMIT_MICROSECONDS {
            self.accuse(
                Promise::ReadLimit,
                format!("a read waited {} ms: {operation}", (read.end - read.start) / 1000),
            );
        }
    }
}

pub fn check(history: &History) -> Vec<Violation> {
    let nothing = Tables::new();
    let final_state = history.final_state.as_ref().unwrap_or(&nothing);
    let mut judge = Judge { final_state, violations: history.violations.clone() };
    for operation in &history.operations {
        judge.check_error(operation);
        judge.check_read_time(operation, history);
        judge.check_drain(operation, history);
    }
    if history.final_state.is_none() {
        judge
            .accuse(Promise::Recovers, "the history has no final state, so most checks could not run".into());
        return judge.violations;
    }
    let marks = judge.rows("check_marks").map(|[operation]| operation).collect();
    let fates: Vec<_> = history.operations.iter().map(|operation| judge.fate(operation, &marks)).collect();
    macro_rules! check_workload {
        ($variant:ident, $module:ident) => {
            let cases =
                history.operations.iter().zip(&fates).filter_map(|(operation, &fate)| {
                    match &operation.call {
                        Call::$variant(call) => Some(Case { operation, call, fate }),
                        _ => None,
                    }
                });
            $module::check(&cases.collect::<Vec<_>>(), &mut judge);
        };
    }
    check_workload!(Lists, lists);
    check_workload!(Bank, bank);
    check_workload!(Stock, stock);
    check_workload!(Guards, guards);
    check_workload!(Seats, seats);
    check_workload!(Names, names);
    check_workload!(Tallies, tallies);
    check_workload!(Families, families);
    check_workload!(Chores, chores);
    check_workload!(Tenures, tenures);
    check_workload!(Prices, prices);
    check_workload!(Offices, offices);
    check_workload!(Tenants, tenants);
    check_workload!(Notifications, notifications);
    check_workload!(Batons, batons);
    check_workload!(Builds, builds);
    check_workload!(Rolls, rolls);
    feed::check(history, &marks, &mut judge);
    history.backups.iter().for_each(|backup| backups::check(backup, history, &marks, &mut judge));
    judge.violations
}
