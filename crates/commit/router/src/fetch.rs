//! Gets the entries that a cut covers and a merger lacks, from whoever answers.

use crate::Config;
use crate::merge::Merger;
use flow::Backoff;
use protocol::message::cut::Cut;
use protocol::message::tail::{Fetch, Missing, Slice, ToJournal};
use protocol::{Context, JournalId, NodeId, Time, timing};
use rand::Rng;
use std::collections::BTreeMap;

struct Pending {
    /// The same for every try, so that a late answer still counts.
    id: u64,
    tries: usize,
    retry_at: Time,
    /// Somebody has said that the entries are gone.
    trimmed: bool,
}

#[derive(Default)]
pub struct Fetcher {
    pending: BTreeMap<JournalId, Pending>,
    /// Which source to begin with: the last that answered.
    first_sources: BTreeMap<JournalId, usize>,
    pub slices: u64,
}

/// Every source has been asked, and this journal's entries are gone.
pub struct Gone(pub JournalId);

impl Fetcher {
    pub fn is_fetching(&self, journal: JournalId) -> bool {
        self.pending.contains_key(&journal)
    }

    pub fn cancel(&mut self) {
        self.pending.clear();
    }

    /// Asks for one more slice of each journal that falls short of `cut`, unless it is already asked for.
    pub fn want(&mut self, cut: &Cut, merger: &Merger, context: &mut Context) {
        for (journal, _) in merger.lacking(cut) {
            let id = context.random.random();
            self.pending.entry(journal).or_insert(Pending {
                id,
                tries: 0,
                retry_at: Time::ZERO,
                trimmed: false,
            });
        }
    }

    /// Hands the answer back if it is not for us.
    pub fn receive(
        &mut self,
        id: u64,
        answer: Result<Slice, Missing>,
        merger: &mut Merger,
    ) -> Option<Result<Slice, Missing>> {
        let Some((&journal, pending)) = self.pending.iter_mut().find(|(_, pending)| pending.id == id) else {
            return Some(answer);
        };
        match answer {
            Ok(slice) => {
                *self.first_sources.entry(journal).or_default() += pending.tries.saturating_sub(1);
                self.pending.remove(&journal);
                self.slices += 1;
                merger.add_slice(slice);
            }
            Err(missing) => {
                pending.trimmed |= missing == Missing::Trimmed;
                // Refusals are quick, so only the first round of them is hurried.
                if pending.tries < 4 {
                    pending.retry_at = Time::ZERO;
                }
            }
        }
        None
    }

    pub fn tick(
        &mut self,
        cut: &Cut,
        merger: &Merger,
        sources: impl Fn(JournalId) -> Vec<NodeId>,
        config: &Config,
        context: &mut Context,
    ) -> Result<Time, Gone> {
        self.pending.retain(|journal, _| !merger.holds(*journal, cut));
        let now = context.now;
        for (&journal, pending) in self.pending.iter_mut().filter(|(_, pending)| now >= pending.retry_at) {
            let sources = sources(journal);
            if sources.is_empty() || (pending.trimmed && pending.tries >= sources.len()) {
                return Err(Gone(journal));
            }
            let first = self.first_sources.get(&journal).copied().unwrap_or(0);
            let fetch = Fetch {
                id: pending.id,
                journal,
                range: merger.range.clone(),
                after: merger.committed(journal),
                through: cut.position(journal),
                limit_bytes: config.fetch_bytes(cut.positions.len()),
            };
            context.send(sources[(first + pending.tries) % sources.len()], ToJournal::Fetch(fetch));
            let backoff = Backoff {
                first: config.retry_interval + timing::transfer_time(config.distance) / 2,
                longest: config.slice_timeout(),
            };
            pending.retry_at = now + backoff.after_tries((pending.tries / sources.len()) as u32);
            pending.tries += 1;
        }
        Ok(self.pending.values().map(|pending| pending.retry_at).min().unwrap_or(Time::NEVER))
    }
}
