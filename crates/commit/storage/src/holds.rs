//! Keeps the snapshots that are in use readable beyond the retention, and through restarts.
//!
//! A reader renews a *hold* on its snapshot every few seconds. At first the hold only keeps the index's history
//! of that epoch. Then the snapshot is *saved*: the engine forks the store, sharing its files, and the fork is rewound to
//! the snapshot's epoch. From then on the live store does nothing for that reader, whatever it writes or drops.
//!
//! What holds can cost is bounded by their number, by their age, and by the disk's reserve. Rewinding a write costs more
//! than applying it did, so saving has a share of the time, and gives way while the node is behind its stream.

use crate::Config;
use crate::engine::{Engine, Result};
use crate::index::{Index, Stamp};
use crate::record::Record;
use crate::store::View;
use crate::version::Version;
use protocol::{Context, Epoch, KeySet, Time, limits, timing};
use rand::Rng;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// Beyond this many, the newest is let go, since the retention will cover it the longest.
const MOST_HELD: usize = limits::LONG_QUEUE;
/// Each may come to keep its own copy of the rows. Further holds last as long as the process does.
const MOST_SAVED: usize = 4;
/// Before a planned restart. Each keeps some files open, so the restart has to wait for any others to end.
const MOST_SAVED_ON_DEMAND: usize = 64;
/// A reader renews its hold more often than this in one lease. One that has not has probably ended.
const RENEWALS_PER_LEASE: u32 = 5;
/// After saving a snapshot, a node rests for this many times as long as that took.
const REST_FACTOR: u32 = 4;

enum State<S> {
    InMemory,
    Saved(Arc<S>),
    /// Saving failed, and is not tried again.
    Unsavable,
}

struct Hold<S> {
    /// Its own, or a later one at which the rows were the same.
    stamp: Stamp,
    held: KeySet,
    state: State<S>,
    /// `None` until the first turn after it was found on disk.
    renewed: Option<Time>,
}

impl<S> Hold<S> {
    fn is_saved(&self) -> bool {
        matches!(self.state, State::Saved(_))
    }
}

pub struct Holds<E: Engine> {
    config: Config,
    holds: BTreeMap<Epoch, Hold<E::Snapshot>>,
    /// The snapshot that is being saved, and since when.
    saving: Option<(Epoch, Time)>,
    /// Saving flushes the engine, so it is done seldom. Every node is asked to hold a snapshot at the same moment, so
    /// each has its own chances to begin, which come at random whether or not there is anything to save.
    next_saving: Time,
    /// Many holds are too much to look through in every turn.
    next_review: Time,
    /// The node has been behind, and may be so again before this.
    strained_until: Time,
    /// The next to be saved has writes that have not reached the engine.
    pub awaits_flush: bool,
    /// Snapshots up to here were let go to free the disk, and are not held again.
    evicted: Option<Epoch>,
    /// Snapshots up to here are saved at once, since the node is to be restarted.
    demanded: Option<Epoch>,
}

impl<E: Engine> Holds<E> {
    pub fn new(config: Config) -> Holds<E> {
        Holds {
            config,
            holds: BTreeMap::new(),
            saving: None,
            next_saving: Time::ZERO,
            next_review: Time::ZERO,
            strained_until: Time::ZERO,
            awaits_flush: false,
            evicted: None,
            demanded: None,
        }
    }

    /// Takes up the snapshots that were saved before a restart. Their readers have one lease to renew them.
    pub fn load(&mut self, engine: &mut E) -> Result<()> {
        for (epoch, rows) in engine.open_saved() {
            let held = Record::Held.read(&[], &rows)?.unwrap_or_default();
            self.holds.insert(
                epoch,
                Hold { stamp: Stamp::of(epoch), held, state: State::Saved(rows.into()), renewed: None },
            );
        }
        Ok(())
    }

    /// Closes every snapshot. The saved ones stay on disk.
    pub fn unload(&mut self) {
        (self.holds, self.saving) = Default::default();
    }

    pub fn view<'a>(&'a self, epoch: Epoch, index: &'a Index<E::Snapshot>) -> Option<View<'a, E::Snapshot>> {
        let &Hold { stamp, ref held, ref state, .. } = self.holds.get(&epoch)?;
        let rows = if let State::Saved(saved) = state { index.over(saved, stamp) } else { index.at(stamp) };
        Some(View { rows, held })
    }

    /// Whether a snapshot with any of these stamps is held and not saved.
    pub fn needs_history(&self, stamps: Range<Stamp>) -> bool {
        self.holds.values().any(|hold| stamps.contains(&hold.stamp) && !hold.is_saved())
    }

    pub fn renew(&mut self, epoch: Epoch, stamp: Stamp, held: KeySet, now: Time) {
        if Some(epoch) <= self.evicted || held.is_empty() {
            return;
        }
        let new = Hold { stamp, held, state: State::InMemory, renewed: None };
        self.holds.entry(epoch).or_insert(new).renewed = Some(now);
        if self.holds.len() > MOST_HELD {
            let newest = self.holds.iter().rfind(|(_, hold)| !hold.is_saved());
            self.holds.remove(&newest.map(|(epoch, _)| *epoch).expect("only a few are saved"));
        }
    }

    /// Lets go of the holds that have lapsed, and saves the others, oldest first.
    pub fn tick(
        &mut self,
        applied: Epoch,
        is_behind: bool,
        index: &Index<E::Snapshot>,
        engine: &mut E,
        context: &mut Context,
    ) {
        let now = context.now;
        self.finish_saving(engine, now);
        if is_behind {
            self.strained_until = now + self.saving_age();
        }
        if self.holds.len() > limits::SHORT_LIST && now < self.next_review && !self.awaits_flush {
            return;
        }
        self.next_review = now + timing::REVIEW_INTERVAL;
        let Config { hold_lease, snapshot_lifetime, .. } = self.config;
        let lapsed = self.holds.iter_mut().filter_map(|(epoch, hold)| {
            let is_abandoned = now - *hold.renewed.get_or_insert(now) > hold_lease;
            (is_abandoned || applied.since(*epoch) > snapshot_lifetime).then_some(*epoch)
        });
        lapsed.collect::<Vec<_>>().into_iter().for_each(|epoch| self.release(epoch, engine));
        let (has_awaited_flush, demanded) =
            (std::mem::take(&mut self.awaits_flush), self.demanded(now).next());
        if let Some(epoch) = demanded {
            if self.saving.is_none() && self.saved() < MOST_SAVED_ON_DEMAND {
                self.start_saving(epoch, index, engine, now);
            }
        } else if has_awaited_flush || now >= self.next_saving {
            self.next_saving = now + self.saving_age().mul_f64(context.random.random_range(0.25..0.5));
            self.save_oldest(applied, index, engine, now);
        }
    }

    /// Has the snapshots up to `through` saved, whatever their age. Returns how many are left.
    pub fn save_all_through(&mut self, through: Epoch, now: Time) -> usize {
        self.demanded = self.demanded.max(Some(through));
        self.demanded(now).count()
    }

    /// Oldest first. A reader may have missed a renewal.
    fn demanded(&self, now: Time) -> impl Iterator<Item = Epoch> {
        let is_recent = move |renewed: Time| now - renewed <= 2 * self.config.hold_lease / RENEWALS_PER_LEASE;
        let old = self.holds.iter().take_while(|(epoch, _)| Some(**epoch) <= self.demanded);
        old.filter(move |(_, hold)| {
            matches!(hold.state, State::InMemory) && hold.renewed.is_some_and(is_recent)
        })
        .map(|(epoch, _)| *epoch)
    }

    /// Most holds end before their snapshot is this old, and are not worth saving. It is early in the retention.
    fn saving_age(&self) -> Duration {
        self.config.flush_interval.min(self.config.retention / 15)
    }

    fn save_oldest(&mut self, applied: Epoch, index: &Index<E::Snapshot>, engine: &mut E, now: Time) {
        let Config { hold_lease, retention, .. } = self.config;
        let is_in_use =
            |hold: &Hold<_>| hold.renewed.is_some_and(|it| now - it <= hold_lease / RENEWALS_PER_LEASE);
        // Commits wait for a node that is behind, so their snapshots grow old. To save those would put it further behind.
        let least_age = if now < self.strained_until { retention / 2 } else { self.saving_age() };
        if self.saving.is_none()
            && self.saved() < MOST_SAVED
            && let Some((&epoch, _)) =
                self.holds.iter().find(|(_, hold)| matches!(hold.state, State::InMemory) && is_in_use(hold))
            && applied.since(epoch) >= least_age
        {
            self.start_saving(epoch, index, engine, now);
        }
    }

    fn start_saving(&mut self, epoch: Epoch, index: &Index<E::Snapshot>, engine: &mut E, now: Time) {
        let hold = &self.holds[&epoch];
        let rows = index.at(hold.stamp);
        if !rows.are_flushed() {
            self.awaits_flush = true;
            return;
        }
        let version = Version { rows: rows.stored(), held: hold.held.clone() };
        let most_deleted_singly = self.config.most_rows_deleted_singly;
        engine.start_saving(epoch, move |fork| version.rewind(epoch, most_deleted_singly, fork));
        self.saving = Some((epoch, now));
    }

    fn finish_saving(&mut self, engine: &mut E, now: Time) {
        let Some((epoch, began)) = self.saving else { return };
        let Some(outcome) = engine.poll_saving() else { return };
        self.saving = None;
        self.next_saving =
            self.next_saving.max(now + ((now - began) * REST_FACTOR).min(self.config.retention / 2));
        match (outcome, self.holds.get_mut(&epoch)) {
            (Ok(rows), Some(hold)) => {
                tracing::info!(%epoch, "saved a snapshot that is in use");
                hold.state = State::Saved(rows.into());
            }
            (Err(error), Some(hold)) => {
                tracing::warn!(%epoch, %error, "cannot save a snapshot, so a restart would lose it");
                hold.state = State::Unsavable;
                engine.discard_saved(epoch);
            }
            (unwanted, None) => {
                drop(unwanted);
                engine.discard_saved(epoch);
            }
        }
    }

    /// Lets go of the snapshot that is likely to keep the most disk. Its reader will be told that it is too old.
    pub fn evict_oldest(&mut self, engine: &mut E) {
        let Some(epoch) = self.oldest() else { return };
        tracing::warn!(%epoch, "letting go of a snapshot that is in use, because the disk is nearly full");
        self.evicted = Some(epoch);
        self.release(epoch, engine);
    }

    fn release(&mut self, epoch: Epoch, engine: &mut E) {
        if self.holds.remove(&epoch).is_some_and(|hold| hold.is_saved()) {
            engine.discard_saved(epoch);
        }
    }

    pub fn oldest(&self) -> Option<Epoch> {
        self.holds.keys().next().copied()
    }

    pub fn oldest_age(&self, applied: Epoch) -> Duration {
        self.oldest().map_or(Duration::ZERO, |oldest| applied.since(oldest))
    }

    pub fn count(&self) -> usize {
        self.holds.len()
    }

    pub fn saved(&self) -> usize {
        self.holds.values().filter(|hold| hold.is_saved()).count()
    }
}
