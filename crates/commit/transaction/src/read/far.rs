//! Fetching a row of the cold [tier](protocol::Tier) before it is needed, by a way that costs the gateway no packet.
//!
//! Each of the many cold machines gets too few of a gateway's lookups to fill its packets. So a lookup that is foreseen at a
//! transaction's very start goes through a *relay*, a hot store that the gateway talks to anyway. It leaves at the tentative
//! snapshot, and so has a round trip to spare for that.
//!
//! Invariant: such a row stands for one of a later snapshot only if the key's checker has said that it is unchanged between
//! the two, and the schema is too. Otherwise, or if either answer is late, the row is looked up afresh.

use super::inflow::SharedInflow;
use super::lookups::{Asker, Reads};
use crate::oneshot::{self, Receiver, Sender};
use crate::state::State;
use crate::{Config, Result, Transaction};
use protocol::message::check::{Access, Question, ReadWriteSet, Refusal, Reply};
use protocol::message::read::{Answer, Lookup};
use protocol::row::Columns;
use protocol::{Epoch, HashMap, Key, Node, TableId, Tier, Time, limits};
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

/// A row that has changed costs a round trip more than a plain lookup. So each adds this to its table's doubt, of which each
/// unchanged row takes away a sixteenth as much, and each that is not fetched early one.
const DOUBT_OF_A_CHANGE: u32 = 64;
const MOST_DOUBT: u32 = 4 * DOUBT_OF_A_CHANGE;

/// One of a transaction's.
pub(crate) struct FarRow {
    key: Key,
    epoch: Epoch,
    /// Taken once the first statement turns out to need the row itself.
    answer: Cell<Option<Rc<Receiver<Result<Answer>>>>>,
}

/// Those of all transactions that are wanted at a later snapshot.
#[derive(Default)]
pub(crate) struct FarReads {
    /// Bounded by the transactions, each of which has few.
    wanted: Vec<Wanted>,
    /// Beyond [`limits::HINTS`] tables, all are forgotten.
    doubts: HashMap<TableId, u32>,
    hits: u64,
    misses: u64,
}

struct Wanted {
    key: Key,
    snapshot: Epoch,
    answer: Rc<Receiver<Result<Answer>>>,
    verdict: Receiver<Reply>,
    since: Time,
    timeout: Duration,
    inflow: SharedInflow,
    sender: Sender<Result<Answer>>,
}

impl Transaction {
    /// Starts to fetch those of the foreseen rows that are cold, if the snapshot is tentative.
    pub(crate) fn read_far_ahead(&self) {
        let state = &mut *self.state();
        let Some(epoch) = state.snapshot().filter(|_| state.tentative.is_some()) else { return };
        let topology = self.database.topology();
        if topology.tier_edges.0.is_empty() {
            return;
        }
        for key in state.predictor.likely_reads().filter(|it| topology.tier_edges.tier_at(it) == Tier::Cold) {
            if state.far.iter().all(|far| far.key != key)
                && !self.is_cached(&key)
                && self.database.far_reads(|far| far.trusts(key.first_table()))
            {
                let lookup = Lookup::Key(key.clone());
                let answer =
                    self.database.read_for(Asker::Foresight, epoch, lookup, state.waited, &state.inflow);
                state.far.push(FarRow { key, epoch, answer: Cell::new(Some(Rc::new(answer))) });
            }
        }
    }

    /// The row at `snapshot`, if it has been fetched at an epoch that may stand for that.
    pub(crate) fn use_far_row(
        &self,
        state: &State,
        key: &Key,
        snapshot: Epoch,
    ) -> Option<Receiver<Result<Answer>>> {
        let FarRow { epoch, answer: kept, .. } = state.far.iter().find(|far| far.key == *key)?;
        let answer = kept.take().filter(|_| state.tentative.is_none())?;
        if *epoch > snapshot || self.database.schema_log(|log| log.version(snapshot)) > *epoch {
            return None;
        }
        kept.set(Some(answer.clone()));
        let topology = self.database.topology();
        let (checker, (teller, verdict)) = (topology.checkers.get(key).1?.node, oneshot::channel());
        if *epoch == snapshot {
            teller.send(Reply::Refreshed(Ok(())));
        } else {
            let keys = vec![(key.clone(), Access::reading(Columns::ALL))];
            let read_write_set = ReadWriteSet {
                generation: topology.generation,
                snapshot: *epoch,
                keys,
                ..ReadWriteSet::default()
            };
            self.database
                .checkers(|it| it.ask(checker, Question::Refresh { read_write_set, to: snapshot }, teller));
        }
        let (since, timeout) =
            (self.database.now(), self.database.config().read_timeout.saturating_sub(state.waited));
        let ((sender, receiver), key, inflow) = (oneshot::channel(), key.clone(), state.inflow.clone());
        let wanted = Wanted { key, snapshot, answer, verdict, since, timeout, inflow, sender };
        self.database.far_reads(|far| far.wanted.push(wanted));
        Some(receiver)
    }
}

impl FarReads {
    fn trusts(&mut self, table: TableId) -> bool {
        let doubt = self.doubts.get_mut(&table).filter(|doubt| **doubt > MOST_DOUBT);
        doubt.map(|doubt| *doubt -= 1).is_none()
    }

    /// Passes on the rows that have been vouched for, and looks up those that will not be in time.
    pub fn tick(&mut self, reads: &mut Reads, config: &Config, now: Time) -> Time {
        let patience = 2 * config.hedge_after;
        let is_unchanged = |reply: &Reply| matches!(reply, Reply::Refreshed(Ok(())));
        let is_decided = |it: &mut Wanted| match it.verdict.peek(is_unchanged) {
            Some(false) => true,
            Some(true) if it.answer.holds(|_| true) => true,
            _ => now - it.since >= patience,
        };
        for Wanted { key, snapshot, answer, verdict, since, timeout, inflow, sender } in
            self.wanted.extract_if(.., is_decided)
        {
            if self.doubts.len() >= limits::HINTS {
                self.doubts.clear();
            }
            let doubt = self.doubts.entry(key.first_table()).or_default();
            match answer.peek(Result::clone) {
                Some(Ok(row)) if verdict.holds(is_unchanged) => {
                    (self.hits, *doubt) = (self.hits + 1, doubt.saturating_sub(DOUBT_OF_A_CHANGE / 16));
                    sender.send(Ok(row));
                }
                _ => {
                    let has_changed =
                        verdict.holds(|it| matches!(it, Reply::Refreshed(Err(Refusal::Changed(_)))));
                    *doubt = (*doubt + DOUBT_OF_A_CHANGE * u32::from(has_changed)).min(2 * MOST_DOUBT);
                    self.misses += 1;
                    let timeout = timeout.saturating_sub(now - since);
                    reads.start(snapshot, Lookup::Key(key), timeout, Asker::Transaction, &inflow, sender);
                }
            }
        }
        self.wanted.first().map_or(Time::NEVER, |oldest| oldest.since + patience)
    }

    pub fn metrics(&self) -> [(&'static str, u64); 2] {
        [("gateway_far_rows_used_total", self.hits), ("gateway_far_rows_wasted_total", self.misses)]
    }
}
