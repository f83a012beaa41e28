//! Counts which pairs of shortcuts have met in one transaction. A pair that never meets is a gap in the scenes.

use std::collections::{BTreeMap, BTreeSet};

use super::performance::Record;
use super::scene::{Delivery, Scene};

/// The shortcuts that a gateway takes unasked, each with the metric that counts it.
const TAKEN: [(&str, &str); 8] = [
    ("moved snapshot", "gateway_refreshes_total"),
    ("tentative snapshot", "gateway_tentative_hits_total"),
    ("head start", "gateway_head_starts_total"),
    ("early check", "gateway_checks_sent_early_total"),
    ("hinted read", "gateway_intention_locks_total"),
    ("hand-over", "gateway_hand_overs_total"),
    ("group", "gateway_grouped_commits_total"),
    ("reread", "gateway_rereads_total"),
];

/// No metric counts these, so they count wherever a transaction has the part that asks for them.
const ASKED: [&str; 9] = [
    "delta",
    "draw",
    "skip locked",
    "rollback to",
    "caught error",
    "cursor",
    "copy",
    "wide rows",
    "pipeline",
];

#[derive(Default)]
pub struct Meetings(BTreeMap<(&'static str, &'static str), u64>);

fn names() -> Vec<&'static str> {
    TAKEN.iter().map(|it| it.0).chain(ASKED).collect()
}

impl Meetings {
    pub fn note(&mut self, scene: &Scene, records: &[Record]) {
        for (transaction, record) in scene.transactions.iter().zip(records) {
            let taken = TAKEN.iter().filter(|it| record.risen_metrics.contains(it.1)).map(|it| it.0);
            let is_asked = |part: &&str| {
                transaction.steps.iter().any(|it| it.has(part))
                    || *part == "pipeline" && transaction.delivery == Delivery::Pipeline
            };
            let met = BTreeSet::from_iter(taken.chain(ASKED.into_iter().filter(is_asked)));
            for pair in met.iter().flat_map(|one| met.iter().map(|other| (*one, *other))) {
                *self.0.entry(pair).or_default() += 1;
            }
        }
    }
}

/// Half of a square, whose diagonal counts each shortcut by itself.
impl std::fmt::Display for Meetings {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let names = names();
        write!(out, "{:21}", "")?;
        (1..=names.len()).try_for_each(|number| write!(out, "{number:7}"))?;
        for (place, one) in names.iter().enumerate() {
            write!(out, "\n{:2} {one:18}", place + 1)?;
            for other in &names[..=place] {
                write!(out, "{:7}", self.0.get(&(one, other)).unwrap_or(&0))?;
            }
        }
        Ok(())
    }
}
