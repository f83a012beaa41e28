//! Judges what a backup held once it was restored.
//!
//! It must be the state at one moment while the backup ran. The marks in it say which transactions came before that.

use std::collections::HashSet;

use super::{Case, Fate, Judge, Promise};
use crate::history::{Backup, History, Operation, Outcome};
use crate::workloads::{Call, bank, chores, names};

/// `committed` are the marks of the final state.
pub fn check(backup: &Backup, history: &History, committed: &HashSet<i64>, judge: &mut Judge) {
    let mut restored = Judge { final_state: &backup.tables, violations: Vec::new() };
    let marks: HashSet<i64> = restored.rows("check_marks").map(|[operation]| operation).collect();
    let marked = history.operations.iter().filter(|operation| operation.marked);
    let (held, lacked): (Vec<_>, Vec<_>) = marked.partition(|operation| marks.contains(&operation.id));

    for operation in
        held.iter().filter(|held| !committed.contains(&held.id) || held.span.start > backup.span.end)
    {
        restored.accuse(Promise::Backups, format!("it holds what had not committed: {operation}"));
    }
    // Its moment is no earlier than its start, nor than the start of anything that it holds.
    let earliest = held.iter().map(|operation| operation.span.start).fold(backup.span.start, u64::max);
    for operation in lacked.iter().filter(|it| it.outcome == Outcome::Committed && it.span.end < earliest) {
        restored.accuse(Promise::Backups, format!("it lacks what had been acknowledged: {operation}"));
    }

    // In these workloads every write that the check of the final state counts leaves a mark.
    bank::check(
        &cases(&held, |call| if let Call::Bank(call) = call { Some(call) } else { None }),
        &mut restored,
    );
    names::check(
        &cases(&held, |call| if let Call::Names(call) = call { Some(call) } else { None }),
        &mut restored,
    );
    chores::check(
        &cases(&held, |call| if let Call::Chores(call) = call { Some(call) } else { None }),
        &mut restored,
    );

    for violation in restored.violations {
        let began = backup.span.start as f64 / 1e6;
        judge
            .accuse(Promise::Backups, format!("in the backup begun at {began:.4} s, {}", violation.evidence));
    }
}

/// The operations of one workload, all of which took effect.
fn cases<'a, C>(operations: &[&'a Operation], select: fn(&Call) -> Option<&C>) -> Vec<Case<'a, C>> {
    let case = |operation: &&'a Operation| {
        Some(Case { operation, call: select(&operation.call)?, fate: Fate::Applied })
    };
    operations.iter().filter_map(case).collect()
}
