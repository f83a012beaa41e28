//! Transactions at every gateway send two notifications each, and a session at every gateway listens.
//!
//! A listener must hear the transactions that committed and no others, each once and whole, without a gap, in an order
//! that agrees with real time and with every other listener.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Listen,
    /// Its payloads are its id, and then the negative of its id.
    Send {
        commits: bool,
    },
    /// Collects what has come to the session whose `Listen` had the id `listener`.
    Hear {
        listener: i64,
        heard: Vec<i64>,
    },
}

impl Call {
    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        match self {
            Call::Listen => transaction.define_alone("LISTEN check_channel").await,
            Call::Send { commits } => {
                transaction.begin(Level::Default).await?;
                for payload in [transaction.id, -transaction.id] {
                    transaction.define(&format!("NOTIFY check_channel, '{payload}'")).await?;
                }
                if *commits { transaction.commit().await } else { transaction.roll_back().await }
            }
            Call::Hear { heard, .. } => {
                let answered = transaction.define("SELECT 1").await;
                // No operation has the id 0.
                heard.extend(transaction.take_notifications().iter().map(|text| text.parse().unwrap_or(0)));
                answered
            }
        }
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let by_id: BTreeMap<i64, _> = cases.iter().map(|case| (case.id, case)).collect();
    let is_sent = |case: &&Case<Call>| matches!(case.call, Call::Send { .. }) && case.fate == Fate::Applied;
    let mut by_listener = BTreeMap::<i64, Vec<i64>>::new();
    for case in by_id.values() {
        if let Call::Hear { listener, heard } = case.call {
            by_listener.entry(*listener).or_default().extend(heard);
        }
    }
    // Listeners hear unbroken stretches of one order, so all agree on what follows what.
    let mut successors = BTreeMap::new();
    for (listener, heard) in by_listener {
        let listen = by_id[&listener];
        let mut accuse =
            |what: String| judge.accuse(Promise::Notifications, format!("after {listen}, {what}"));
        let (mut senders, mut latest_start, mut previous) = (BTreeSet::new(), 0, None);
        // A connection may be lost between the two notifications of its last transaction.
        for pair in heard.chunks(2) {
            let Some(sender) = by_id.get(&pair[0]).copied().filter(is_sent) else {
                accuse(format!("{} was heard, which no committed transaction sent first", pair[0]));
                break;
            };
            if pair.get(1).is_some_and(|second| *second != -sender.id) || !senders.insert(sender.id) {
                accuse(format!("{sender} was heard twice or in part"));
            }
            if sender.acknowledged_at() < latest_start.max(listen.span.start) {
                accuse(format!("{sender} was heard too late for its place in the order"));
            }
            if let Some(previous) = previous.replace(sender.id)
                && (*successors.entry(previous).or_insert(sender.id) != sender.id
                    || successors.get(&sender.id) == Some(&previous))
            {
                accuse(format!("{sender} followed operation {previous}, as it did not for another listener"));
            }
            latest_start = latest_start.max(sender.span.start);
        }
        let is_due =
            |case: &&Case<Call>| case.span.start > listen.span.end && case.acknowledged_at() < latest_start;
        if let Some(missed) = cases.iter().filter(is_sent).filter(is_due).find(|it| !senders.contains(&it.id))
        {
            accuse(format!("{missed} was not heard, though a later transaction was"));
        }
    }
}
