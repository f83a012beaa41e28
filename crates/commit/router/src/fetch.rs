//! Gets the entries that a cut covers and a merger lacks, from whoever answers.

use crate::Config;
use crate::merge::Merger;
use flow::Backoff;
use protocol::message::cut::Cut;
use protocol::message::tail::{Fetch, Fetched, Missing, ToJournal};
use protocol::{Context, JournalId, NodeId, Time, timing};
use rand::Rng;
use std::collections::BTreeMap;

/// A journal takes up to four pieces of a large entry in a round trip, and a replay must be faster to catch up.
const PIECES_IN_FLIGHT: u64 = 8;

/// A request for a piece beyond the one that is [`Pending`]. It is made once, and only for the next cut, whose entries
/// must all be held at once anyway.
enum Early {
    Asked { id: u64 },
    Answered(Fetched),
}

struct Pending {
    /// The same for every try, so that a late answer still counts.
    id: u64,
    tries: usize,
    retry_at: Time,
    /// Somebody has said that the entries are gone.
    trimmed: bool,
    /// The first try was made [`Early`].
    is_asked: bool,
}

#[derive(Default)]
pub struct Fetcher {
    pending: BTreeMap<JournalId, Pending>,
    /// Which source to begin with: the last that answered.
    first_sources: BTreeMap<JournalId, usize>,
    /// By the index that they follow.
    early: BTreeMap<(JournalId, u64), Early>,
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
        self.early.clear();
    }

    /// Asks for one more slice of each journal that falls short of `cut`, unless it is already asked for.
    pub fn want(&mut self, cut: &Cut, merger: &Merger, context: &mut Context) {
        for (journal, _) in merger.lacking(cut) {
            let (id, is_asked) = match self.early.remove(&(journal, merger.committed(journal))) {
                Some(Early::Asked { id }) => (id, true),
                _ => (context.random.random(), false),
            };
            self.pending.entry(journal).or_insert(Pending {
                id,
                tries: 0,
                retry_at: Time::ZERO,
                trimmed: false,
                is_asked,
            });
        }
    }

    /// Hands the answer back if it is not for us.
    pub fn receive(&mut self, id: u64, answer: Fetched, merger: &mut Merger) -> Option<Fetched> {
        let Some((&journal, pending)) = self.pending.iter_mut().find(|(_, pending)| pending.id == id) else {
            let is_asked = |early: &&mut Early| matches!(early, Early::Asked { id: asked } if *asked == id);
            let Some(early) = self.early.values_mut().find(is_asked) else { return Some(answer) };
            *early = Early::Answered(answer);
            return None;
        };
        // A source with another history is passed over like one that lacks the entries.
        let add =
            |(slice, digests)| merger.add_slice(slice, digests).then_some(()).ok_or(Missing::Unavailable);
        match answer.and_then(add) {
            Ok(()) => {
                *self.first_sources.entry(journal).or_default() += pending.tries.saturating_sub(1);
                self.pending.remove(&journal);
                self.slices += 1;
                self.add_early_answers(journal, merger);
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

    fn add_early_answers(&mut self, journal: JournalId, merger: &mut Merger) {
        while let Some((&key, early)) =
            self.early.range((journal, 0)..=(journal, merger.committed(journal))).next()
            && (key.1 < merger.committed(journal) || matches!(early, Early::Answered(_)))
        {
            if let Some(Early::Answered(Ok((slice, digests)))) = self.early.remove(&key) {
                self.slices += 1;
                merger.add_slice(slice, digests);
            }
        }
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
        self.early.retain(|(journal, after), _| *after >= merger.committed(*journal));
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
            let source = sources[(first + pending.tries) % sources.len()];
            if !std::mem::take(&mut pending.is_asked) {
                context.send(source, ToJournal::Fetch(fetch.clone()));
            }
            let next = merger
                .waiting()
                .front()
                .filter(|_| pending.tries == 0 && merger.is_amid_large_entry(journal));
            let end = next.map_or(0, |next| next.position(journal).index).min(fetch.after + PIECES_IN_FLIGHT);
            for after in fetch.after + 1..end {
                self.early.entry((journal, after)).or_insert_with(|| {
                    let id = context.random.random();
                    context.send(source, ToJournal::Fetch(Fetch { id, after, ..fetch.clone() }));
                    Early::Asked { id }
                });
            }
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

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::message::tail::Slice;
    use protocol::{Epoch, KeyRange, Message, Position};
    use std::sync::Arc;
    use std::task::Waker;

    const PIECES: u64 = 33;

    fn cut(epoch: u64, index: u64) -> Arc<Cut> {
        let (era, generation, schema_changed, topology, throttled, unwanted, link) = Default::default();
        let (previous, epoch) = (Epoch(epoch - 1), Epoch(epoch));
        let positions = vec![(JournalId(0), Position { index, term: 1 })];
        Arc::new(Cut {
            previous,
            epoch,
            era,
            generation,
            positions,
            schema_changed,
            topology,
            throttled,
            unwanted,
            link,
        })
    }

    /// For one large entry, if answers come in reverse, and the first request for the piece after `lost` gets none.
    fn round_trips(mut lost: Option<u64>) -> usize {
        let (mut fetcher, config, next) = (Fetcher::default(), Config::default(), cut(2, PIECES));
        let mut context = Context::new(NodeId(1), 0, Waker::noop().clone());
        let mut merger = Merger::after(cut(1, 0), KeyRange::all());
        merger.add_cut(next.clone().into());
        let finishes = |_: &usize| {
            fetcher.want(&next, &merger, &mut context);
            assert!(fetcher.tick(&next, &merger, |_| vec![NodeId(2)], &config, &mut context).is_ok());
            for (_, message) in context.outbox.drain(..).rev() {
                let Message::ToJournal(ToJournal::Fetch(Fetch { id, journal, after, .. })) = message else {
                    panic!("{message:?} is no fetch")
                };
                let (through, unfinished) = (Position { index: after + 1, term: 1 }, after + 1 < PIECES);
                let slice =
                    Slice { journal, after, through, committed: through, entries: Vec::new(), unfinished };
                if lost.take_if(|lost| *lost == after).is_none() {
                    assert!(fetcher.receive(id, Ok((slice, None)), &mut merger).is_none());
                }
            }
            context.now = context.now + config.slice_timeout();
            merger.can_merge()
        };
        (1..100).find(finishes).expect("the entry arrives")
    }

    #[test]
    fn the_pieces_of_a_large_entry_travel_together() {
        assert_eq!(round_trips(None), 5);
        assert!((0..PIECES).all(|lost| round_trips(Some(lost)) <= 7));
    }
}
