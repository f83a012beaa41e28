//! The storage node: follows its stream, and gives its parts their turns.

use crate::Config;
use crate::arrivals::Arrivals;
use crate::copier::{Copier, Delivery};
use crate::engine::{Complaint, Engine, Error, Result, Space, reserve_bytes};
use crate::flusher::Flusher;
use crate::load;
use crate::log_copier::LogCopier;
use crate::long_rows::{Fetched, LongRows};
use crate::pace::Pace;
use crate::pressure::Pressure;
use crate::quarantine::{Quarantine, Step};
use crate::reader::{Asker, Reader, Subject, Terms};
use crate::relay::Relay;
use crate::row_log::Trimmer;
use crate::store::{Owner, PendingEpoch, Progress, Store};
use protocol::format::LAYOUT_VERSION;
use protocol::message::admin::Admin;
use protocol::message::cut::{FromSequencer, ToSequencer};
use protocol::message::load::{GetLoad, KeptRange, Load, Tables};
use protocol::message::probe::{Finding, Probe, ProbeReply, Question, Room};
use protocol::message::read::{Answer, Lookup, Read, ReadReply, Relayed, TimedRead};
use protocol::message::stream::{FromRouter, RangeReport, ToRouter};
use protocol::{
    Changes, Context, Epoch, Fatal, Key, KeyRange, KeySet, Message, Meter, Node, NodeId, Report, TableId,
    Time, Topology, timing,
};
use rand::Rng;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use subscriber::{Event, Subscriber, SubscriptionId};

/// An epoch that is just large takes this many turns.
const TURNS_OF_A_LARGE_EPOCH: usize = 16;
/// After a turn that was full of reads, the stream gets this many times its usual bytes on top. So reads cannot starve it.
const STREAMS_SHARE: usize = 16;
/// About ten changes. With a turn for each, a node would fall behind a stream of large epochs.
const LEAST_BYTES_OF_A_TURN: usize = 200;
/// How often the engine is asked whether it is congested, while it is. Otherwise it is asked after each flush, and now
/// and then for the sake of the errors that it tells of.
const CONGESTION_POLL: Duration = timing::RETRY_INTERVAL;
const ERROR_POLL: Duration = timing::FAILURE_TIMEOUT;
const DOZING_ERROR_POLL: Duration = timing::RENEWAL_INTERVAL;
/// A node that has applied nothing new for this long does not call itself ready.
const STALE: Duration = timing::MAX_DELAY;
/// How often the disk's free space is measured, besides after each flush.
const SPACE_POLL: Duration = timing::RENEWAL_INTERVAL;
/// A file that goes in beside a compaction makes the next one longer, and soon none gets to the last level.
const MOST_WAIT_FOR_COMPACTION: Duration = Duration::from_secs(3);
/// The waits of attachments that follow each other add up. They end here, well before builders give up.
const MOST_LAG_FOR_COMPACTION: Duration = Duration::from_secs(10);
/// They end much sooner if others are writing too, or a read is waiting.
const MOST_LAG_BESIDE_CLIENTS: Duration = timing::STALL;
const LEAST_RESERVE_BYTES: u64 = reserve_bytes(0);
/// Old versions may always take this much, so that transactions can go on reading from a full disk.
const LEAST_HISTORY_BYTES: u64 = LEAST_RESERVE_BYTES / 16;

enum Pending {
    Epoch(PendingEpoch),
    /// The end of a batch. Nothing more has changed up to this epoch.
    Through(Epoch),
    Event(Event),
}

impl Pending {
    fn attaches(&self) -> bool {
        matches!(self, Pending::Epoch(it) if !it.attachments.is_empty())
    }

    /// The next subscription brings the stream again. Everything else is said only once.
    fn outlives_subscription(&self) -> bool {
        match self {
            Pending::Event(Event::Topology(_) | Event::Snapshot { .. }) => true,
            Pending::Event(Event::Batch { .. } | Event::Trimmed { .. }) => false,
            Pending::Epoch(_) | Pending::Through(_) => false,
        }
    }
}

pub struct Storage<E: Engine> {
    config: Config,
    me: NodeId,
    subscriber: Subscriber,
    /// To the assigned keys, after the applied epoch. `None` until the first turn.
    subscription: Option<(SubscriptionId, KeySet)>,
    /// The journals no longer have the epochs after the applied one, so the subscription is to the present.
    is_skipping: bool,
    /// The sequencer's [`Admin::SkipIfBefore`], until the epoch that is being applied has ended.
    skip_if_before: Option<Epoch>,
    /// What has been taken from the stream, and waits its turn: the rest of a batch, or all that the store has looked ahead at.
    backlog: VecDeque<Pending>,
    long_rows: LongRows,
    arrivals: Arrivals<E::File>,
    /// If the epoch that is being applied has attachments, when it began.
    attaching_since: Option<Time>,
    store: Store<E>,
    reader: Reader,
    pressure: Pressure,
    pace: Pace,
    relay: Relay,
    copier: Copier<E>,
    log_copier: LogCopier,
    flusher: Flusher,
    quarantine: Quarantine,
    meter: Meter<KeyRange>,
    /// The engine's last word on whether it is congested, and when to ask again.
    congestion: (bool, Time),
    space: Option<Space>,
    /// As of when that was measured.
    reserve_bytes: u64,
    next_space_poll: Time,
    next_row_log_trim: Time,
    trimmer: Trimmer,
    /// The newest epoch that readers, routers or the sequencer's topology have shown to exist.
    newest_known: Epoch,
    advanced_at: Option<Time>,
    last_turn: Time,
    next_report: Time,
    /// Drawn when it is first asked for.
    process_nonce: Option<u64>,
    corruptions: u64,
    overtaken_by_trimming: u64,
}

impl<E: Engine> Storage<E> {
    /// The engine is first read in the first turn, which fails if the disk is another node's.
    pub fn new(me: NodeId, seed: Arc<Topology>, engine: E, config: Config) -> Storage<E> {
        Storage {
            me,
            store: Store::new(
                engine,
                &config,
                Owner { format: LAYOUT_VERSION, cluster: seed.cluster, node: me },
            ),
            subscriber: Subscriber::new(seed, config.subscriber.clone()),
            subscription: None,
            is_skipping: false,
            skip_if_before: None,
            backlog: VecDeque::new(),
            long_rows: LongRows::default(),
            arrivals: Arrivals::new(),
            attaching_since: None,
            space: None,
            reserve_bytes: 0,
            next_space_poll: Time::ZERO,
            next_row_log_trim: Time::ZERO,
            trimmer: Trimmer::default(),
            reader: Reader::new(config.clone()),
            pressure: Pressure::default(),
            pace: Pace::default(),
            relay: Relay::default(),
            copier: Copier::new(config.clone()),
            log_copier: LogCopier::new(&config),
            flusher: Flusher::new(config.clone()),
            quarantine: Quarantine::new(&config),
            meter: Meter::default(),
            congestion: (false, Time::ZERO),
            newest_known: Epoch(0),
            advanced_at: None,
            last_turn: Time::ZERO,
            next_report: Time::ZERO,
            process_nonce: None,
            corruptions: 0,
            overtaken_by_trimming: 0,
            config,
        }
    }

    /// Counts what was found while the engine was being opened.
    pub fn after_corruptions(self, corruptions: u64) -> Storage<E> {
        Storage { corruptions, ..self }
    }

    pub fn applied(&self) -> Epoch {
        self.store.applied()
    }

    fn turn(&mut self, context: &mut Context) -> Result<Time> {
        if self.subscription.is_none() {
            self.open()?;
            self.arrivals.load(&self.store.engine, context.now);
        }
        if context.now >= self.congestion.1 {
            let is_congested = self.store.engine.is_congested()?;
            let usual = if self.subscriber.is_dozing() { DOZING_ERROR_POLL } else { ERROR_POLL };
            self.congestion =
                (is_congested, context.now + if is_congested { CONGESTION_POLL } else { usual });
        }
        let needs_room = self.room_bytes() == Some(0) && !self.backlog.iter().any(Pending::attaches);
        let arrivals =
            self.arrivals.tick(self.flusher.durable.epoch, needs_room, &mut self.store.engine, context);
        let stream = self.follow_stream(context)?;
        let writes = stream.min(self.copy(context)?).min(arrivals);
        self.look_further_ahead()?;
        let reads = self.serve_reads(stream <= context.now, context)?.min(self.relay.tick(context));
        self.pace.review(self.subscriber.topology(), context);
        self.store.learn_from_reads(&self.pace, context)?;
        self.store.index.evict();
        let has_more_to_sweep = self.store.index.sweep(self.config.swept_blocks_per_turn);
        let warming = if has_more_to_sweep { context.now } else { self.store.warm_up(&self.pace, context) };
        let flush = self.flush(context)?;
        self.tend_disk(context);
        self.take_stock(context.now);
        Ok(writes.min(reads).min(flush).min(warming).min(self.tend_quarantine(context)?))
    }

    fn serve_reads(&mut self, has_more_to_apply: bool, context: &mut Context) -> Result<Time> {
        let (reader, version) = (&mut self.reader, self.subscriber.topology().cluster_version);
        // Fewer readers would not shorten the wait for one large epoch, and most of them pass it.
        let is_swamped = has_more_to_apply && self.store.ahead.is_none() && !self.store.is_amid_epoch();
        let for_stream = if is_swamped { reader.wait_for_stream(context.now) } else { Duration::ZERO };
        self.pressure.observe(
            reader.wait_for_threads(context.now).max(for_stream),
            reader.newcomers(),
            context,
        );
        // Otherwise it may be the stream that makes turns long.
        if !has_more_to_apply {
            reader.fit_quota(context.last_turn);
        }
        reader.cluster_version = version;
        reader.lender.yields_to_clients = !self.pace.rest_of_copies(context.now).is_zero();
        let wake = reader.tick(&self.store, context)?;
        self.pressure.tell(version, context);
        if self.pressure.congestion.is_standing() {
            self.pace.note_congestion();
        }
        Ok(wake)
    }

    fn copy(&mut self, context: &mut Context) -> Result<Time> {
        // Whatever ends such a wait wakes the node.
        let must_wait =
            self.store.is_amid_epoch() || self.congestion.0 || self.store.index.is_buffer_overfull();
        if !self.store.has_begun() || must_wait {
            return Ok(Time::NEVER);
        }
        let commits = self.store.commits();
        self.copier.rest = self.pace.rest_of_copies(context.now);
        // The disk may be too small for two stores. Then the copy waits until the one that was set aside can go.
        let copy = match self.store.engine.has_set_aside() && self.room_bytes() == Some(0) {
            true => Time::NEVER,
            false => self.copier.tick(&mut self.store, self.subscriber.topology(), context)?,
        };
        let has_copied = self.store.commits() != commits;
        let (log_copy, has_passed) =
            self.log_copier.tick(&mut self.store, self.subscriber.topology(), context)?;
        if has_copied || has_passed {
            self.flusher.reconsider(&self.store);
        }
        Ok(copy.min(log_copy))
    }

    fn flush(&mut self, context: &mut Context) -> Result<Time> {
        if !self.store.has_begun() || self.store.index.is_ingesting() {
            return Ok(Time::NEVER);
        }
        let (store, flushes) = (&mut self.store, self.flusher.flushes);
        let is_needed =
            store.index.is_buffer_full() || store.holds.awaits_flush || self.copier.awaits_flush(store);
        let wake = self.flusher.tick(store, is_needed, self.congestion.0, context)?;
        if self.flusher.flushes != flushes {
            // A full journal refuses appends until it hears of this.
            (self.next_report, self.congestion.1) = (Time::ZERO, context.now);
            self.subscriber.report_soon();
            self.next_space_poll = context.now;
        }
        Ok(if self.congestion.0 { wake.min(self.congestion.1) } else { wake })
    }

    /// An empty replica cannot tell a new cluster from a lost disk. It replays from the very first
    /// epoch, which is right in both cases, unless it is told that this history is gone.
    fn open(&mut self) -> Result<()> {
        let topology = self.subscriber.topology().clone();
        let has_begun = self.store.load()?;
        self.store.delete_stray_rows()?;
        if has_begun {
            self.subscriber.resume_history(self.store.history);
            self.store.assign(&topology)?;
            self.store.holds.load(&mut self.store.engine)?;
        } else if topology.ranges.values().any(|range| range.replicas.contains(&self.me)) {
            self.store.begin(Epoch(0), &topology)?;
        }
        self.flusher.start_from(&self.store);
        self.subscribe();
        Ok(())
    }

    fn mend(&mut self, complaint: Complaint) -> Result<()> {
        tracing::error!(
            complaint.reason,
            "a file is damaged, so its unreadable rows are fetched from other replicas"
        );
        self.corruptions += 1;
        self.reader.abandon_jobs();
        let fenced = match self.quarantine.is_repeated(&complaint) {
            true => Err(Error::Corrupt(complaint.clone())),
            false => self.store.fence_off(&complaint),
        };
        match fenced {
            Ok(Some(file)) => self.quarantine.admit(file, complaint),
            Ok(None) => {}
            Err(error @ Error::Corrupt(_)) => {
                tracing::error!(%error, "setting this replica's files aside, and starting afresh");
                self.store.set_aside()?;
                self.quarantine.start_over();
            }
            Err(error) => return Err(error),
        }
        self.start_over();
        Ok(())
    }

    /// Deletes the damaged files once they are not the last copy of anything. Returns when it wants to go on.
    fn tend_quarantine(&mut self, context: &mut Context) -> Result<Time> {
        if !self.store.has_begun() || self.store.is_amid_epoch() {
            return Ok(Time::NEVER);
        }
        let files =
            match self.quarantine.tick(&self.store, &self.flusher.durable, &mut self.subscriber, context) {
                Step::WaitUntil(time) => return Ok(time),
                Step::Release(files) => files,
                Step::ReleaseUnlisted => {
                    self.store.engine.discard_unlisted_files();
                    return Ok(Time::NEVER);
                }
            };
        tracing::warn!("deleting damaged files, now that a sound copy of their rows is durable");
        self.store.engine.discard_set_aside();
        if !files.is_empty() {
            self.reader.abandon_jobs();
            self.store.discard_files(&files)?;
            self.start_over();
        }
        Ok(context.now)
    }

    /// Answers a peer that wants to delete its own copy. `None` tells it to ask again after our next flush.
    fn vouch(&mut self, asker: NodeId, probe: &Probe, context: &Context) -> Option<Finding> {
        if probe.era != self.store.era() || self.flusher.durable.epoch < probe.snapshot {
            self.flusher.hurry(context.now);
            return None;
        }
        let keys = self.quarantine.vouch(asker, self.me, &self.flusher.durable);
        Some(Finding::Durable(keys.ranges().to_vec()))
    }

    fn start_over(&mut self) {
        self.is_skipping = false;
        self.backlog.retain(Pending::outlives_subscription);
        self.flusher.start_from(&self.store);
        self.copier.start_over();
        self.log_copier.start_over();
        self.next_report = Time::ZERO;
        self.unsubscribe();
    }

    fn unsubscribe(&mut self) {
        self.long_rows.close(&mut self.subscriber);
        if let Some((id, _)) = self.subscription.take() {
            self.subscriber.unsubscribe(id);
        }
    }

    /// A store that has not begun, or is skipping, goes on from wherever its stream begins, which is at the present.
    fn subscribe(&mut self) {
        let keys = self.store.followed();
        if self.subscription.as_ref().is_none_or(|(_, subscribed)| *subscribed != keys) {
            self.unsubscribe();
            let after = (self.store.has_begun() && !self.is_skipping).then(|| self.store.applied());
            let subscription = self.subscriber.subscribe_to_outlines(keys.ranges().to_vec(), after);
            self.subscriber.let_doze(subscription);
            self.subscription = Some((subscription, keys));
        }
    }

    /// Returns when it wants to go on.
    fn follow_stream(&mut self, context: &mut Context) -> Result<Time> {
        let Config { apply_bytes_per_turn, large_epoch_bytes, retention, .. } = self.config;
        let mut budget =
            apply_bytes_per_turn + self.reader.in_proportion(STREAMS_SHARE * apply_bytes_per_turn);
        let slice_bytes = LEAST_BYTES_OF_A_TURN.max(large_epoch_bytes / TURNS_OF_A_LARGE_EPOCH);
        while budget > 0 {
            if let Some(epoch) = self.skip_if_before.take_if(|_| !self.store.is_amid_epoch()) {
                self.drop_backlog_before(epoch)?;
            }
            if !self.prepare_next_epoch()? {
                return Ok(Time::NEVER);
            }
            match self.backlog.pop_front() {
                Some(Pending::Epoch(mut pending)) => {
                    let bytes = pending.changes.as_bytes().len();
                    let was_amid_epoch = self.store.is_amid_epoch();
                    let progress = match self.attach(&mut pending, context.now)? {
                        true => self.store.apply(&mut pending, slice_bytes)?,
                        false => Progress::Waiting,
                    };
                    if progress != Progress::Applied {
                        self.backlog.push_front(Pending::Epoch(pending));
                        return Ok(
                            context.now + timing::RESOLUTION * u32::from(progress == Progress::Waiting)
                        );
                    }
                    // Their builders are waiting to hear that the rows are safe. The next attachment's flush will do.
                    if self.attaching_since.take().is_some() && !self.backlog.iter().any(Pending::attaches) {
                        self.flusher.needed_commits = self.store.commits();
                    }
                    self.copier.note_applied(pending.epoch, pending.changes);
                    // The copier has a turn only between two epochs.
                    budget = if was_amid_epoch { 0 } else { budget.saturating_sub(bytes) };
                }
                Some(Pending::Through(through)) => {
                    // Old versions take disk. A reader that needs them for longer than this asks for a hold.
                    self.store.advance(through, through.before(retention));
                    self.advanced_at = Some(context.now);
                }
                Some(Pending::Event(event)) => self.handle(event, context)?,
                None => {
                    self.store.ahead = None;
                    let Some(event) = self.subscriber.poll() else { return Ok(Time::NEVER) };
                    self.handle(event, context)?;
                }
            }
        }
        Ok(context.now)
    }

    /// Returns false while the files of the epoch whose turn it is wait for a flush or a compaction.
    fn attach(&mut self, pending: &mut PendingEpoch, now: Time) -> Result<bool> {
        if !pending.attachments.is_empty() {
            let attachments = std::mem::take(&mut pending.attachments);
            attachments.iter().for_each(|attachment| self.copier.note_attached(&attachment.keys));
            let epoch = pending.epoch;
            self.store.begin_attaching(epoch, attachments, |file| self.arrivals.attach(file, epoch))?;
            self.flusher.reconsider(&self.store);
            self.attaching_since = Some(now);
        }
        let Some(attaching) = &self.store.attaching else { return Ok(true) };
        self.flusher.needed_commits = self.flusher.needed_commits.max(attaching.commits);
        let is_patient = self.attaching_since.is_some_and(|since| now - since < MOST_WAIT_FOR_COMPACTION)
            && self.newest_known < pending.epoch.after(MOST_LAG_FOR_COMPACTION)
            && self.reader.wait_for_stream(now) <= MOST_LAG_BESIDE_CLIENTS;
        let is_yet_to_ingest = attaching.commits > 0 && !self.store.index.is_ingesting();
        // Once it is a second behind, the sequencer would hold back their writes.
        let has_clients = |pending: &Pending| {
            let is_users = |key: &[u8]| Key::from(key).table() >= Some(TableId::FIRST_FOR_USERS);
            matches!(pending, Pending::Epoch(it) if it.changes.iter().any(|change| is_users(change.key)))
        };
        if is_yet_to_ingest
            && is_patient
            && self.store.engine.is_compacting()?
            && (self.newest_known < pending.epoch.after(MOST_LAG_BESIDE_CLIENTS)
                || !self.backlog.iter().any(has_clients))
        {
            return Ok(false);
        }
        if !self.store.finish_attaching(self.flusher.durable.commits)? {
            return Ok(false);
        }
        self.flusher.reconsider(&self.store);
        self.next_report = Time::ZERO;
        Ok(true)
    }

    /// Whether a builder whose last attachment was at `epoch` should wait with its next. An attachment needs a flush, and
    /// a congested engine takes none, so the stream would stand still until a compaction had ended.
    /// `None` while files are on their way in, which may yet crowd it.
    fn is_crowded_after(&self, epoch: Epoch) -> Option<bool> {
        let has_taken_all = self.store.applied() >= epoch
            && self.attaching_since.is_none()
            && !self.backlog.iter().any(Pending::attaches);
        self.store.engine.is_crowded().ok().filter(|is_crowded| *is_crowded || has_taken_all)
    }

    /// Returns false if the backlog begins with an epoch that has to wait: for its long rows, or until a flush has
    /// begun. The store looks ahead of any epoch that will take long, so that reads go on.
    fn prepare_next_epoch(&mut self) -> Result<bool> {
        let Some(Pending::Epoch(next)) = self.backlog.front_mut() else { return Ok(true) };
        // Its row log may have filled the buffer. It is too late to look ahead of it, and the rest is not large.
        if self.store.ahead.is_none() && !next.is_unwritten() {
            return Ok(true);
        }
        let (is_outline, is_buffer_full) = (next.omitted_bytes > 0, self.store.index.is_buffer_full());
        let takes_long = is_outline
            || !next.attachments.is_empty()
            || next.changes.as_bytes().len() > self.config.large_epoch_bytes
            || is_buffer_full && self.store.index.is_flushing();
        if takes_long && self.store.ahead.is_none() {
            self.store.look_ahead(next)?;
            self.foresee_from(1)?;
        }
        Ok(!is_buffer_full && (!is_outline || self.fetch_long_rows()?))
    }

    /// Returns whether the backlog no longer begins with an outline.
    fn fetch_long_rows(&mut self) -> Result<bool> {
        let (Some(Pending::Epoch(next)), Some((_, keys))) = (self.backlog.front_mut(), &self.subscription)
        else {
            unreachable!("an outline has come by the subscription");
        };
        match self.long_rows.fetch(next.epoch, keys, &mut self.subscriber) {
            Fetched::NotYet => return Ok(false),
            Fetched::Whole(changes) => next.complete(changes),
            Fetched::Trimmed => self.drop_backlog()?,
        }
        if !self.backlog.iter().any(|it| matches!(it, Pending::Epoch(it) if it.omitted_bytes > 0)) {
            self.long_rows.close(&mut self.subscriber);
        }
        Ok(true)
    }

    fn drop_backlog(&mut self) -> Result<()> {
        self.reader.abandon_jobs();
        self.store.forget_foreseen()?;
        self.start_over();
        self.open()
    }

    fn drop_backlog_before(&mut self, epoch: Epoch) -> Result<()> {
        let has_rows = self.store.has_begun() && self.store.applied() > Epoch(0);
        if has_rows && !self.is_skipping && self.counted_epoch() < epoch {
            tracing::warn!(applied = %self.store.applied(), "not gaining on the writes, so catching up from peers");
            self.drop_backlog()?;
            self.start_skipping();
        }
        Ok(())
    }

    fn start_skipping(&mut self) {
        self.overtaken_by_trimming += 1;
        self.is_skipping = true;
        self.unsubscribe();
        self.subscribe();
    }

    fn take_batch(&mut self, epochs: Vec<(Epoch, Changes)>, through: Epoch) {
        let epochs =
            epochs.into_iter().map(|(epoch, changes)| Pending::Epoch(PendingEpoch::new(epoch, changes)));
        self.backlog.extend(epochs.chain([Pending::Through(through)]));
    }

    /// Shows the store the backlog from this index on.
    fn foresee_from(&mut self, first: usize) -> Result<()> {
        for pending in self.backlog.range_mut(first..) {
            match pending {
                Pending::Epoch(epoch) => self.store.foresee(epoch)?,
                Pending::Through(through) => self.store.foresee_through(*through),
                Pending::Event(_) => unreachable!("events wait only once the store is looking ahead"),
            }
        }
        Ok(())
    }

    /// While epochs wait behind a large one, takes in what follows them, until the node's keys change.
    fn look_further_ahead(&mut self) -> Result<()> {
        while let Some(foreseen) = self.store.ahead.as_ref().filter(|it| it.is_open).map(|it| it.through)
            && let Some(event) = self.subscriber.poll()
        {
            match event {
                Event::Batch { after, through, epochs, .. } => {
                    assert_eq!(after, foreseen, "the stream has a gap");
                    let first = self.backlog.len();
                    self.store.history = self.subscriber.seen().cut();
                    self.take_batch(epochs, through);
                    self.foresee_from(first)?;
                }
                event => {
                    let goes_on = matches!(&event, Event::Topology(it) if self.store.keeps_its_keys_in(it));
                    self.store.ahead.iter_mut().for_each(|ahead| ahead.is_open = goes_on);
                    self.backlog.push_back(Pending::Event(event));
                }
            }
        }
        Ok(())
    }

    fn handle(&mut self, event: Event, context: &mut Context) -> Result<()> {
        self.store.history = self.subscriber.seen().cut();
        match event {
            Event::Batch { through, .. } if self.is_skipping => self.skip_to(through)?,
            Event::Batch { after, through, epochs, .. } if self.store.has_begun() => {
                assert_eq!(after, self.store.applied(), "the stream has a gap");
                assert!(self.backlog.is_empty(), "the batch after {after} would overtake others");
                self.take_batch(epochs, through);
            }
            Event::Batch { through, .. } => {
                self.store.begin(through, self.subscriber.topology())?;
                self.reassigned();
            }
            Event::Topology(topology) => {
                self.newest_known = self.newest_known.max(topology.since);
                self.flusher.note_closings(&topology, &mut context.random);
                if self.store.has_begun() && self.store.assign(&topology)? {
                    self.reassigned();
                } else if self.lacks_durable_log() {
                    // A slot may have passed a hole in the row log.
                    self.flusher.reconsider(&self.store);
                }
            }
            // A store that has applied nothing has no rows worth keeping.
            Event::Trimmed { .. } if self.store.applied() == Epoch(0) => {
                self.reader.abandon_jobs();
                self.store.erase()?;
                self.quarantine.start_over();
                self.start_over();
                self.subscribe();
            }
            Event::Trimmed { .. } => {
                tracing::warn!(applied = %self.store.applied(), "behind the journals' start, so catching up from peers");
                self.start_skipping();
            }
            Event::Snapshot { ticket, snapshot } => self.quarantine.note_snapshot(ticket, snapshot.epoch),
        }
        Ok(())
    }

    fn skip_to(&mut self, present: Epoch) -> Result<()> {
        self.is_skipping = false;
        if present > self.store.applied() {
            self.store.skip_to(present)?;
            self.copier.start_over();
        } else {
            // That router is itself behind us, so its stream is of no use.
            self.unsubscribe();
        }
        self.reassigned();
        Ok(())
    }

    /// Bounds what the past takes of the disk.
    fn tend_disk(&mut self, context: &mut Context) {
        let now = context.now;
        let (applied, Store { engine, index, holds, log, .. }) = (self.store.applied(), &mut self.store);
        let is_behind = self.congestion.0 || self.newest_known > applied.after(self.config.most_lag);
        holds.tick(applied, is_behind, index, engine, context);
        log.trim(applied, self.config.change_log_retention, self.config.change_log_bytes, engine, index);
        if now >= self.next_space_poll {
            (self.space, self.next_space_poll) = (engine.space(), now + SPACE_POLL);
            // Or a very small disk would take no rows at all.
            let most_bytes = self.space.map_or(0, |space| space.total_bytes / 3 * 2);
            self.reserve_bytes = reserve_bytes(self.stored_bytes()).min(most_bytes);
            // Old versions get half of the room that there would be without them, so they give way before holds and the row log.
            if let Some(room_bytes) = self.room_bytes_after_freeing(self.store.index.history_bytes()) {
                // Their snapshots also keep deleted rows in the engine's files.
                let age = match self.room_bytes() {
                    Some(0) => timing::IDLE_TIMEOUT,
                    _ if room_bytes < LEAST_RESERVE_BYTES => self.config.hold_lease,
                    _ => self.config.retention,
                };
                self.store.shorten_history(LEAST_HISTORY_BYTES.max(room_bytes / 2), age);
            }
            self.store.release_history();
            if self.room_bytes() == Some(0) {
                self.store.holds.evict_oldest(&mut self.store.engine);
            }
        }
        if now >= self.next_row_log_trim && self.store.row_log.is_wanted() {
            self.next_row_log_trim = now + self.config.row_log_trim_interval;
            let room_bytes = self.room_bytes();
            self.trimmer.trim(
                &mut self.store.row_log,
                applied,
                room_bytes,
                &self.config,
                &self.store.engine,
                &mut self.store.index,
            );
            if self.lacks_durable_log() || self.store.row_log.awaited().next().is_some() {
                self.flusher.reconsider(&self.store);
            }
        }
    }

    fn lacks_durable_log(&self) -> bool {
        self.flusher.durable.logged != self.flusher.durable.whole
    }

    /// How much more it may store before the disk is down to its reserve.
    fn room_bytes(&self) -> Option<u64> {
        self.room_bytes_after_freeing(0)
    }

    fn room_bytes_after_freeing(&self, bytes: u64) -> Option<u64> {
        Some((self.space?.free_bytes + bytes).saturating_sub(self.reserve_bytes))
    }

    fn room_after(&self, snapshot: Epoch) -> Room {
        let waiting = self.backlog.iter().map(|pending| match pending {
            Pending::Epoch(it) => it.changes.cost_bytes() + it.omitted_bytes,
            Pending::Through(_) | Pending::Event(_) => 0,
        });
        let unflushed_bytes = waiting.sum::<u64>() + self.store.index.log_bytes() as u64;
        let yielding_bytes = self.store.index.history_bytes().saturating_sub(LEAST_HISTORY_BYTES);
        let free_bytes = |space: Space| (space.free_bytes + yielding_bytes).saturating_sub(unflushed_bytes);
        let usual_bytes = 2 * self.config.write_buffer_bytes + self.config.most_foreseen_bytes / 2;
        Room {
            disk: self.space.and_then(|space| space.disk).unwrap_or(self.me.0),
            unflushed_bytes,
            free_bytes: self.space.map_or(u64::MAX, free_bytes),
            reserve_bytes: self.reserve_bytes,
            is_behind: self.store.ahead.as_ref().map_or(self.store.applied(), |it| it.through) < snapshot,
            is_loaded: unflushed_bytes > usual_bytes as u64,
        }
    }

    fn stored_bytes(&self) -> u64 {
        let keys = self.store.held().union(self.store.gaps().keys());
        keys.ranges().iter().map(|keys| self.store.index.size_bytes(keys, &self.store.engine)).sum()
    }

    fn reassigned(&mut self) {
        self.copier.reconsider(&self.store);
        self.flusher.reconsider(&self.store);
        self.next_report = Time::ZERO;
        self.subscribe();
    }

    fn is_ready(&self) -> bool {
        let is_current = self.store.has_begun()
            && self.advanced_at.is_some_and(|at| self.last_turn - at < STALE)
            && self.newest_known <= self.store.applied().after(STALE);
        let ranges = &self.subscriber.topology().ranges;
        let is_counted_on = |keys: &KeyRange| ranges.get(&keys.start).1.replicas.contains(&self.me);
        let unlogged = self.store.row_log.awaited_keys(None);
        let replicas = self.store.replicas().iter();
        let mut incomplete = replicas.filter(|it| !self.store.is_whole(it) || unlogged.overlaps(&it.keys));
        // Files in quarantine are soon deleted, so this is no time to stop another replica.
        is_current && !self.quarantine.has_files() && !incomplete.any(|replica| is_counted_on(&replica.keys))
    }

    /// Brings up to date what the sequencer is told.
    fn take_stock(&mut self, now: Time) {
        self.last_turn = now;
        // A node that replays old epochs keeps advancing, and perhaps nobody reads from it. Its routers tell the present.
        self.newest_known = self.newest_known.max(self.subscriber.seen().cut().epoch);
        if now < self.next_report {
            return;
        }
        let (applied, durable) = (self.store.applied(), self.flusher.durable.epoch);
        assert!(durable <= applied, "{durable} is durable, and only {applied} applied");
        let applied = self.counted_epoch();
        let lost = self.safe_ranges().find(|keys| !self.store.held().covers(keys));
        assert!(lost.is_none(), "{lost:?} would be reported as safe, and is not held");
        let reports = self.safe_ranges().map(|keys| RangeReport { keys: keys.clone(), applied, durable });
        self.subscriber.report_ranges(reports.collect());
        self.next_report = now + self.config.subscriber.storage_report_interval / 2;
    }

    /// What the sequencer is to take for applied. It includes some of what has been looked ahead at, or one large epoch
    /// would have the writes of all its ranges throttled.
    fn counted_epoch(&self) -> Epoch {
        let applied = self.store.applied();
        self.store.ahead.as_ref().map_or(applied, |ahead| ahead.counts_through.max(applied))
    }

    /// The ranges that a crash would not take from this node.
    fn safe_ranges(&self) -> impl Iterator<Item = &KeyRange> {
        let ranges = self.store.replicas().iter().map(|replica| &replica.keys);
        // An empty disk is replayed from the first epoch only by a node that is a replica, and not by one that joins.
        let is_replica = |keys: &KeyRange| {
            self.subscriber.topology().ranges.get(&keys.start).1.replicas.contains(&self.me)
        };
        // Nor does one that joins take a replica's place while a crash would leave it waiting for an attachment.
        let durable = &self.flusher.durable;
        let ranges = ranges.filter(move |keys| {
            is_replica(keys) || durable.epoch > Epoch(0) && durable.recorded.covers(keys)
        });
        ranges.filter(|keys| durable.whole.covers(keys))
    }

    fn load(&mut self, GetLoad { large_bytes }: GetLoad, context: &mut Context) -> Load {
        let process_nonce = *self.process_nonce.get_or_insert_with(|| context.random.random());
        let (reads_per_second, reads) = self.meter.take(context.now);
        let kept = |keys: &KeyRange| {
            let size_bytes = self.store.engine.size_bytes(keys);
            let middle = (size_bytes > large_bytes).then(|| load::middle(&self.store.engine, keys));
            KeptRange { keys: keys.clone(), size_bytes, middle }
        };
        let (applied, durable) = (self.store.applied(), self.flusher.durable.epoch);
        Load {
            process_nonce,
            applied,
            durable,
            ranges: self.safe_ranges().map(kept).collect(),
            reads_per_second,
            reads,
            room_bytes: self
                .room_bytes()
                .map(|room| room.saturating_sub(self.store.index.log_bytes() as u64)),
            lacks_log: self.flusher.durable.whole.without(&self.flusher.durable.logged),
            holds_history: self.store.holds.count() > 0,
            row_log_overrun: self.store.row_log.overrun_through,
        }
    }

    fn receive_read(
        &mut self,
        node: NodeId,
        relay: Option<NodeId>,
        Read { id, era, timeline, snapshot, lookup }: Read,
        (terms, is_repeat): (Terms, bool),
        context: &mut Context,
    ) {
        let asker = Asker { node, id, era, snapshot, relay, terms };
        // The asker means other commits by that epoch than we do.
        if self.subscriber.seen().contradicts(timeline, snapshot) {
            return asker.answer(Answer::Elsewhere, context);
        }
        // A peer replica's copy is load that will pass by itself.
        if node.is_visitor() && !is_repeat {
            self.meter.count(|| load::span(&lookup), &mut context.random);
            self.log_copier.has_readers = true;
            self.pace.note_client(context.now);
        }
        self.newest_known = self.newest_known.max(snapshot);
        self.reader.receive(asker, Subject::Read(lookup));
    }
}

impl<E: Engine> Node for Storage<E> {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        if !matches!(
            message,
            Message::FromRouter(_) | Message::ToRouter(_) | Message::GetLoad(_) | Message::Tables(_)
        ) {
            self.subscriber.rouse();
        }
        match message {
            Message::Probe(probe) if self.subscriber.seen().contradicts(probe.timeline, probe.snapshot) => {
                context.send(from, ProbeReply { id: probe.id, finding: None })
            }
            Message::Read(read) => self.receive_read(from, None, read, Default::default(), context),
            Message::TimedRead(TimedRead { read, millis_left, holds_locks, is_repeat }) => {
                let until = Some(context.now + Duration::from_millis(millis_left.into()));
                self.receive_read(from, None, read, (Terms { until, holds_locks }, is_repeat), context)
            }
            Message::Relayed(Relayed::Pass { to, read })
                if from.is_visitor() && self.subscriber.topology().is_cold(to) =>
            {
                self.relay.pass(to, Relayed::Passed { from, read })
            }
            Message::Relayed(Relayed::Passed { from: asker, read })
                if matches!(read.lookup, Lookup::Key(_)) =>
            {
                self.receive_read(asker, Some(from), *read, Default::default(), context)
            }
            Message::Relayed(Relayed::Return { to, reply }) if to.is_visitor() => {
                context.send(to, Relayed::Returned { from, reply })
            }
            Message::FromRouter(message) => self.subscriber.receive(from, message, context),
            Message::Hold(hold) => self.store.hold(hold.snapshot, context.now),
            Message::ToRouter(ToRouter::GetTopology { known }) if known < self.topology().version => {
                context.send(from, FromRouter::Topology(self.topology().update_from(known)));
            }
            Message::FromSequencer(FromSequencer::Leader { .. }) if self.subscription.is_some() => {
                context.send(from, ToSequencer::Seen([self.store.history, self.subscriber.seen().cut()]))
            }
            Message::Admin(Admin::Flush) => self.flusher.hurry(context.now),
            Message::Admin(Admin::SkipIfBefore(epoch)) => self.skip_if_before = Some(epoch),
            Message::Admin(Admin::SaveSnapshots(through)) => {
                let unsaved = self.store.holds.save_all_through(through, context.now);
                context.send(from, Admin::UnsavedSnapshots(unsaved as u64))
            }
            Message::GetLoad(question) => {
                let (load, version) =
                    (self.load(question, context), self.subscriber.topology().cluster_version);
                self.pressure.tell_placement(from, version, context);
                context.send(from, load)
            }
            Message::Tables(Tables::Measure(keys)) if self.subscription.is_some() => {
                let sizes = load::tables(&self.store.engine, &*self.store.index.flushed_rows(), &keys);
                context.send(from, Tables::Sizes { keys, sizes })
            }
            Message::Probe(probe) if probe.question == Question::Durable => {
                let finding = self.vouch(from, &probe, context);
                context.send(from, ProbeReply { id: probe.id, finding });
            }
            Message::Probe(Probe { id, question: Question::TakeFile(piece), .. }) => {
                let has_room = self.room_bytes() != Some(0);
                if !has_room || !self.arrivals.receive((from, id), piece, &mut self.store.engine, context) {
                    context.send(from, ProbeReply { id, finding: None });
                }
            }
            Message::Probe(Probe { id, era, snapshot, question: Question::Holds(keys), .. }) => {
                let durable = &self.flusher.durable;
                let held = Finding::Durable(durable.held.within(Some(keys)).ranges().to_vec());
                let finding = (era == self.store.era() && durable.epoch >= snapshot).then_some(held);
                if finding.is_none() {
                    self.flusher.hurry(context.now);
                }
                context.send(from, ProbeReply { id, finding });
            }
            Message::Probe(Probe { id, snapshot, question: Question::Crowded, .. }) => {
                let finding = self.is_crowded_after(snapshot).map(Finding::Crowded);
                context.send(from, ProbeReply { id, finding });
            }
            Message::Probe(Probe { id, snapshot, question: Question::Room, .. }) => {
                context
                    .send(from, ProbeReply { id, finding: Some(Finding::Room(self.room_after(snapshot))) });
            }
            Message::Probe(probe) => {
                let asker = Asker {
                    node: from,
                    id: probe.id,
                    era: probe.era,
                    snapshot: probe.snapshot,
                    relay: None,
                    terms: Terms::default(),
                };
                self.reader.receive(asker, Subject::Probe(probe.question));
            }
            Message::ReadReply(ReadReply { id, answer: Answer::Page(page) }) => {
                self.copier.receive(id, Some(Delivery::Rows(page)), context.now);
            }
            Message::Congested(_) => {
                // The peer's clients count, even if we have none yet.
                self.pace.note_client(context.now);
                self.pace.note_congestion();
            }
            Message::ReadReply(refusal) => self.copier.receive(refusal.id, None, context.now),
            Message::ProbeReply(reply) => {
                if let Some(reply) =
                    self.log_copier.receive(reply, context.now).and_then(|it| self.quarantine.receive(it))
                {
                    self.copier.receive_finding(reply, &self.store.engine, context);
                }
            }
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> std::result::Result<Time, Fatal> {
        self.subscriber.check_history()?;
        let wake = match self.turn(context) {
            Err(Error::Corrupt(complaint)) => self.mend(complaint).map(|()| context.now),
            other => other,
        };
        Ok(wake.map_err(|error| Fatal(error.to_string()))?.min(self.subscriber.tick(context)))
    }

    /// The next read's turn applies the stream too, so one wake-up serves both.
    fn may_defer(&self) -> bool {
        !self.reader.awaits_stream() && self.subscriber.may_defer()
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.subscriber.disconnected(peer, context);
        self.copier.disconnected(peer, context.now);
        self.log_copier.disconnected(peer);
    }

    fn topology(&self) -> Arc<Topology> {
        self.subscriber.topology().clone()
    }

    fn report(&self) -> Report {
        let (store, counters) = (&self.store, &self.reader.counters);
        let whole = store.replicas().iter().filter(|replica| store.is_whole(replica)).count();
        let metrics = [
            ("storage_ranges", store.replicas().len() as u64),
            ("storage_ranges_copying", (store.replicas().len() - whole) as u64),
            ("storage_versions", store.index.snapshots() as u64),
            ("storage_durable_epoch", self.flusher.durable.epoch.0),
            ("storage_disk_bytes", self.stored_bytes()),
            ("storage_history_bytes", store.index.history_bytes()),
            ("storage_change_log_bytes", store.log.size_bytes(&store.engine)),
            ("storage_row_log_bytes", store.row_log.size_bytes(&store.engine)),
            ("storage_snapshots_held", store.holds.count() as u64),
            ("storage_snapshots_saved", store.holds.saved() as u64),
            ("storage_oldest_snapshot_seconds", store.holds.oldest_age(store.applied()).as_secs()),
            ("storage_cache_bytes", store.index.tree_bytes() as u64),
            ("storage_unflushed_bytes", store.index.log_bytes() as u64),
            ("storage_engine_bytes", store.engine.memory_bytes()),
            ("storage_cache_misses_total", store.index.misses()),
            ("storage_barren_jumps_total", store.empty_ranges.jumps.get()),
            ("storage_rows_written_total", store.rows_written),
            ("storage_flushes_total", self.flusher.flushes),
            ("storage_reads_total", counters.reads),
            ("storage_reads_waited_total", counters.waited),
            ("storage_read_wait_microseconds_total", counters.wait_micros),
            ("storage_reads_sent_elsewhere_total", counters.elsewhere),
            ("storage_reads_shed_total", counters.shed),
            ("storage_congested_microseconds_total", self.pressure.congestion.total.as_micros() as u64),
            ("storage_reads_relayed_total", self.relay.lookups),
            ("storage_reads_ahead_total", counters.ahead),
            ("storage_reads_too_old_total", counters.too_old),
            ("storage_long_scans_total", counters.long_scans),
            ("storage_reads_from_disk_total", counters.from_disk),
            ("storage_disk_reads_waiting", self.reader.disk_reads() as u64),
            ("storage_attached_files_total", store.attached_files),
            ("storage_copied_files_total", self.copier.copied_files),
            ("storage_borrowed_bytes_total", self.copier.borrowed_bytes),
            ("storage_copied_pages_total", self.copier.copied_pages),
            ("storage_copied_bytes_total", self.copier.copied_bytes),
            ("storage_caught_up_bytes_total", self.copier.caught_up_bytes),
            (
                "storage_keeps_damaged_files",
                (self.quarantine.has_files() || store.engine.has_set_aside()).into(),
            ),
            ("storage_corruptions_total", self.corruptions),
            ("storage_overtaken_by_trimming_total", self.overtaken_by_trimming),
        ];
        let disk = self.space.zip(self.room_bytes()).into_iter().flat_map(|(space, room_bytes)| {
            [
                ("storage_disk_total_bytes", space.total_bytes),
                ("storage_disk_free_bytes", space.free_bytes),
                ("storage_disk_room_bytes", room_bytes),
                ("storage_saved_snapshot_bytes", space.saved_bytes),
            ]
        });
        let metrics = metrics.into_iter().chain(disk).map(|(name, value)| (name.into(), value));
        let metrics = metrics.chain(store.missing_ranges(self.subscriber.topology()));
        Report {
            ready: self.is_ready(),
            leader: false,
            epoch: Some(store.applied()),
            metrics: metrics.chain(self.subscriber.metrics()).collect(),
        }
    }
}
