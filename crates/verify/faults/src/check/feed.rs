//! Judges what a consumer of logical replication was sent.
//!
//! It must be each committed transaction once, whole and alone, in an order that agrees with real time.

use std::collections::{HashMap, HashSet};

use super::{Judge, Promise};
use crate::history::{History, Mirror, Operation, Outcome};
use crate::workloads::bank::{ACCOUNTS, OPENING_BALANCE};

/// `committed` are the marks of the final state.
pub fn check(history: &History, committed: &HashSet<i64>, judge: &mut Judge) {
    let operations: HashMap<i64, &Operation> = history.operations.iter().map(|it| (it.id, it)).collect();
    let (mut seen, mut latest_begun) = (HashSet::new(), None::<&Operation>);
    for published in &history.published {
        let mut accuse =
            |what: String| judge.accuse(Promise::Feed, format!("at LSN {:X}, {what}", published.end));
        if published.end <= published.after {
            accuse(format!("a transaction came after the stream had passed {:X}", published.after));
        }
        if published.marks.len() > 1 {
            accuse(format!("one transaction has the marks of the operations {:?}", published.marks));
        }
        if let Some(balances) = &published.balances
            && (balances.iter().sum::<i64>() != ACCOUNTS * OPENING_BALANCE
                || balances.iter().any(|it| *it < 0))
        {
            accuse(format!("the balances are {balances:?}"));
        }
        for operation in published.marks.iter().filter_map(|mark| operations.get(mark)) {
            if !committed.contains(&operation.id) || !seen.insert(operation.id) {
                accuse(format!("it has what never committed, or has it again: {operation}"));
            }
            if let Some(later) = latest_begun
                && operation.outcome == Outcome::Committed
                && operation.span.end < later.span.start
            {
                accuse(format!("{operation} comes after {later}"));
            }
            latest_begun = latest_begun.into_iter().chain([*operation]).max_by_key(|it| it.span.start);
        }
    }
    let Mirror { copy, original } = &history.mirror;
    for ((table, rows), truth) in
        copy.iter().zip(original.values()).filter(|((_, rows), truth)| rows != truth)
    {
        let place = rows.iter().zip(truth).take_while(|(copied, real)| copied == real).count();
        let evidence = format!(
            "the consumer's {table} has {:?} where the real one has {:?}",
            rows.get(place),
            truth.get(place)
        );
        judge.accuse(Promise::Feed, evidence);
    }
}
