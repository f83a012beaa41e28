//! The live stream: cuts as they are committed, entries as they are pushed, and the ring.

use crate::Config;
use crate::fetch::Fetcher;
use crate::merge::Merger;
use crate::run::Run;
use crate::sessions::Sessions;
use protocol::message::cut::{Cut, DigestedCut, ToSequencer};
use protocol::{Ancestry, Context, Epoch, JournalId, KeyRange, NodeId, Time, Timeline, limits};
use std::sync::Arc;

/// Merging more than this in one turn would keep our subscribers and the sequencer waiting.
const TURN_BYTES: u64 = limits::BYTES_PER_TURN as u64;

/// Marks our requests for cuts that we missed. A replay's are numbered at random.
pub const MISSED_CUTS: u64 = 0;

pub struct Live {
    pub merger: Merger,
    /// Up to the merger's newest cut.
    pub ancestry: Ancestry,
    pub ring: Run,
    pub fetcher: Fetcher,
    /// When to stop waiting for the tails to bring what the next cut covers, and fetch it.
    fetch_at: Time,
    /// The newest epoch that we have seen a cut for.
    announced: Epoch,
    /// After which epoch we last asked for cuts, and when to repeat that.
    asked: (Epoch, Time),
}

/// Catching up would take longer than starting again from the newest cut, or cannot be done.
pub struct TooFarBehind;

impl Live {
    pub fn after(cut: Arc<Cut>, timelines: Vec<Timeline>, shard: KeyRange) -> Live {
        Live {
            ancestry: Ancestry::new(timelines, cut.id()),
            ring: Run::new(shard.clone(), cut.epoch),
            merger: Merger::after(cut, shard),
            fetcher: Fetcher::default(),
            fetch_at: Time::NEVER,
            announced: Epoch(0),
            asked: (Epoch(0), Time::ZERO),
        }
    }

    /// Takes the next cut. For a later one, asks `from` for those in between.
    pub fn add_cut(
        &mut self,
        from: NodeId,
        digested: DigestedCut,
        config: &Config,
        context: &mut Context,
    ) -> Result<(), TooFarBehind> {
        let cut = &digested.cut;
        if cut.previous.since(self.merger.merged().epoch) > config.most_lag {
            return Err(TooFarBehind);
        }
        self.announced = self.announced.max(cut.epoch);
        if cut.previous > self.merger.newest().epoch {
            self.ask_for_missed_cuts(from, config, context);
        }
        let id = cut.id();
        if self.merger.add_cut(digested) {
            self.ancestry.push(id);
        }
        Ok(())
    }

    /// Each answer leads straight to the next question, or cuts could be made as fast as we get them.
    pub fn ask_for_missed_cuts(&mut self, sequencer: NodeId, config: &Config, context: &mut Context) {
        let after = self.merger.newest().epoch;
        if self.announced > after && (after != self.asked.0 || context.now >= self.asked.1) {
            context.send(sequencer, ToSequencer::GetCuts { request: MISSED_CUTS, after });
            self.asked = (after, context.now + config.retry_interval);
        }
    }

    /// Forgets a giant that everybody has been sent, once the next is arriving.
    pub fn make_room(&mut self, sessions: &Sessions, config: &Config) {
        let Some((giant, has_long_rows)) = self.ring.giant() else { return };
        // Stores come back for long rows. Only a huge commit has waited for them to do that.
        let next_bytes = if has_long_rows { config.ring_bytes() / 2 } else { config.large_epoch_bytes() };
        if self.merger.incoming_bytes() > next_bytes && !sessions.is_any_within(self.ring.after..giant) {
            self.ring.shrink(config.ring_bytes(), giant);
        }
    }

    /// Returns how many bytes the ring gained. Even an empty epoch has some.
    pub fn merge(&mut self, config: &Config) -> u64 {
        if !self.merger.can_merge() {
            return 0;
        }
        self.ring.shrink(config.ring_bytes(), self.ring.through().before(config.ring_time));
        let old_bytes = self.ring.size_bytes;
        let spare_bytes = config.tail_window_bytes(self.merger.newest().positions.len()) / 2;
        while self.ring.size_bytes < old_bytes + TURN_BYTES
            && let Some(merged) = self.merger.merge_next(spare_bytes, config)
        {
            self.ring.push(merged, config.ring_bytes() / 2);
        }
        assert_eq!(self.ring.through(), self.merger.merged().epoch, "the ring has missed an epoch");
        self.fetch_at = Time::NEVER;
        self.ring.size_bytes - old_bytes
    }

    /// A cut needs only one router of a shard to hold an entry, so ours may never come: its journal
    /// may have frozen after pushing it to our peer router.
    pub fn repair(
        &mut self,
        sources: impl Fn(JournalId) -> Vec<NodeId>,
        config: &Config,
        context: &mut Context,
    ) -> Result<Time, TooFarBehind> {
        if self.merger.can_merge() {
            return Ok(context.now);
        }
        if self.merger.waiting().is_empty() {
            self.fetcher.cancel();
            return Ok(Time::NEVER);
        }
        self.fetch_at = self.fetch_at.min(context.now + config.repair_delay);
        if context.now < self.fetch_at {
            return Ok(self.fetch_at);
        }
        self.fetcher.want(self.merger.newest(), &self.merger, context);
        self.fetcher
            .tick(self.merger.newest(), &self.merger, sources, config, context)
            .map_err(|_| TooFarBehind)
    }
}
