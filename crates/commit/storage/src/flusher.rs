//! Decides when to flush, and knows what a crash would leave.
//!
//! Invariant: every key in `durable.whole` would survive a crash as of `durable.epoch` or later.
//! So would all that the slots need of the row log of `durable.logged`. Journals are trimmed, and old replicas dropped, on the strength of that.

use crate::Config;
use crate::engine::{Engine, Result};
use crate::store::Store;
use protocol::message::admin::FLUSH_REQUEST_INTERVAL;
use protocol::{Context, Epoch, JournalId, KeySet, Time, Topology, timing};
use rand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;

/// How often a flush in progress is asked whether it has finished.
const POLL: Duration = timing::RETRY_INTERVAL;

#[derive(Clone, Default)]
pub struct Mark {
    pub epoch: Epoch,
    pub whole: KeySet,
    pub logged: KeySet,
    /// It may have only parts of a range.
    pub held: KeySet,
    /// Those of them that a start would hold at once. The others would get their files again, from the stream.
    pub recorded: KeySet,
    pub commits: u64,
}

impl Mark {
    fn of<E: Engine>(store: &Store<E>) -> Mark {
        let whole = store.whole();
        let logged = whole.without(&store.row_log.awaited_keys(None));
        Mark {
            epoch: store.applied(),
            whole,
            logged,
            held: store.held().clone(),
            recorded: store.recorded_as_held(),
            commits: store.commits(),
        }
    }
}

pub struct Flusher {
    config: Config,
    pub durable: Mark,
    /// What is on its way from the index to the engine…
    writing: Option<Mark>,
    /// …and what the engine is making durable.
    flushing: Option<Mark>,
    quiet_since: Option<Time>,
    /// Shortens the intervals at random, so that the nodes of one machine do not flush in step.
    haste: f64,
    next_poll: Time,
    urgent: bool,
    /// Flushes come soon after each other until one has begun after this, because a journal is short of room.
    hurried_until: Option<Time>,
    closed: BTreeSet<JournalId>,
    /// A flush is due once this has been applied.
    awaited: Epoch,
    /// A flush is needed until one has taken so many of the store's commits.
    pub needed_commits: u64,
    pub flushes: u64,
}

impl Flusher {
    pub fn new(config: Config) -> Flusher {
        let (durable, flushing, quiet_since, next_poll) = Default::default();
        Flusher {
            config,
            durable,
            writing: None,
            flushing,
            quiet_since,
            haste: 1.0,
            next_poll,
            urgent: false,
            hurried_until: None,
            closed: BTreeSet::new(),
            awaited: Epoch(0),
            needed_commits: 0,
            flushes: 0,
        }
    }

    /// For a store that has just been loaded, erased or begun: a crash would lead back to this.
    pub fn start_from<E: Engine>(&mut self, store: &Store<E>) {
        (self.durable, self.writing, self.flushing) = (Mark::of(store), None, None);
    }

    /// To be called when the store's whole ranges, or the holes in their row log, may have changed.
    /// A dropped range can vanish from
    /// the disk at any time, and placement is waiting to hear that a copied one is safe.
    pub fn reconsider<E: Engine>(&mut self, store: &Store<E>) {
        let Mark { whole, logged, held, recorded, .. } = Mark::of(store);
        for mark in [&mut self.durable].into_iter().chain(&mut self.flushing).chain(&mut self.writing) {
            mark.whole = mark.whole.intersection(&whole);
            mark.logged = mark.logged.intersection(&logged);
            mark.held = mark.held.intersection(&held);
            mark.recorded = mark.recorded.intersection(&recorded);
        }
        let newest = self.newest();
        self.urgent = newest.whole != whole || newest.logged != logged;
    }

    fn newest(&self) -> &Mark {
        self.writing.as_ref().or(self.flushing.as_ref()).unwrap_or(&self.durable)
    }

    /// A closed journal can go only when nobody would replay it after a crash, so each closing asks
    /// for one early flush. It waits for the last appends, and at random, since every node is asked.
    pub fn note_closings(&mut self, topology: &Topology, random: &mut impl Rng) {
        let closed = topology.journals.iter().filter(|(_, journal)| !journal.open && !journal.founding);
        let before = std::mem::replace(&mut self.closed, closed.map(|(id, _)| *id).collect());
        if !self.closed.is_subset(&before) {
            let delay = self.config.flush_interval.mul_f64(random.random_range(0.05..0.4));
            self.awaited = topology.since.after(delay);
        }
    }

    /// A journal is running out of room. The entries that fill it may not even have been applied here yet.
    pub fn hurry(&mut self, now: Time) {
        self.hurried_until = Some(now + FLUSH_REQUEST_INTERVAL);
    }

    /// A flush begins at once if it `is_needed`, but none does while the engine `is_congested`.
    pub fn tick<E: Engine>(
        &mut self,
        store: &mut Store<E>,
        is_needed: bool,
        is_congested: bool,
        context: &mut Context,
    ) -> Result<Time> {
        let now = context.now;
        let is_needed = is_needed || self.newest().commits < self.needed_commits;
        if now >= self.next_poll || is_needed {
            self.next_poll = now + POLL;
            let was_writing = self.writing.is_some();
            self.poll(store)?;
            if was_writing && self.writing.is_none() {
                // A copied file can be ingested only between two flushes, so the copier gets a turn first.
                return Ok(now);
            }
        }
        let next_poll = if self.flushing.is_some() { self.next_poll } else { Time::NEVER };
        if self.writing.is_some() {
            return Ok(if is_needed { now + timing::RESOLUTION } else { self.next_poll });
        } else if is_congested || (self.flushing.is_some() && !is_needed) {
            return Ok(next_poll);
        }
        let due = if is_needed { now } else { self.due(store, context) };
        if now < due {
            return Ok(due);
        }
        store.start_flush()?;
        (self.writing, self.quiet_since, self.urgent) = (Some(Mark::of(store)), None, false);
        self.hurried_until.take_if(|until| *until <= now);
        self.next_poll = now + POLL;
        // The stream may be waiting for the buffer that this has emptied.
        Ok(now)
    }

    fn poll<E: Engine>(&mut self, store: &mut Store<E>) -> Result<()> {
        if self.writing.is_some() && store.index.poll_flush(&mut store.engine)? {
            store.engine.start_flush()?;
            self.flushing = self.writing.take();
        }
        if self.flushing.is_some() && store.engine.is_flushed()? {
            let flushed = self.flushing.take().expect("a flush was in progress");
            let before = self.durable.epoch;
            assert!(before <= flushed.epoch, "{} is flushed after {before}", flushed.epoch);
            self.durable = flushed;
            self.flushes += 1;
        }
        Ok(())
    }

    fn due<E: Engine>(&mut self, store: &Store<E>, context: &mut Context) -> Time {
        let since = *self.quiet_since.get_or_insert_with(|| {
            self.haste = context.random.random_range(0.5..1.0);
            context.now
        });
        let has_all = || store.replicas().iter().all(|replica| store.is_whole(replica));
        if (self.urgent && has_all())
            || (self.durable.epoch < self.awaited && self.awaited <= store.applied())
        {
            context.now
        } else if self.urgent || (self.hurried_until.is_some() && store.applied() > self.durable.epoch) {
            // A flush for each of many small ranges, or for each journal that asks, would set off one compaction after another.
            since + self.config.flush_interval / 10
        } else if store.commits() > self.durable.commits {
            since + self.config.flush_interval.mul_f64(self.haste)
        } else if store.applied() > self.durable.epoch {
            since + self.config.idle_flush_interval.mul_f64(self.haste)
        } else {
            Time::NEVER
        }
    }
}
