//! Merges old epochs again, for subscribers that have fallen off the ring.
//!
//! One *chunk* is built at a time, from the sequencer's old cuts and the journals' followers, under
//! a quota. A chunk serves every laggard that is passing through it, so when hundreds restart
//! together the journals are read about once for each router, and not once for each of them.
//! Chunks share a fixed amount of memory, and the oldest makes way for the newest. But none is begun while those that
//! are being read fill half of it.
//!
//! To merge is most of the work, and [another thread](Config::run_aside) does that, so the live stream never waits for it.

use crate::Config;
use crate::fetch::{Fetcher, Gone};
use crate::merge::Merger;
use crate::run::Run;
use crate::sessions::{Cursor, Sessions};
use flow::TokenBucket;
use protocol::message::cut::{Cut, DigestedCut, ToSequencer};
use protocol::message::tail::Fetched;
use protocol::{Context, Epoch, JournalId, KeyRange, NodeId, Time};
use rand::Rng;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};

enum State {
    Idle,
    /// Between two chunks.
    Resting,
    AwaitingCuts {
        request: u64,
        after: Epoch,
        give_up_at: Time,
    },
    Building {
        merger: Box<Merger>,
        chunk: Run,
    },
    /// Another thread has those two, and will send them back.
    Merging {
        merged: Receiver<(Box<Merger>, Run)>,
        /// The answers to fetches that have come meanwhile. None is repeated in this state, which bounds them.
        slices: Vec<(u64, Fetched)>,
    },
}

pub struct Replay {
    state: State,
    fetcher: Fetcher,
    quota: TokenBucket,
    chunks: VecDeque<Run>,
    /// The furthest behind and the least behind take turns. The first gathers the others as it
    /// goes, and the second keeps a short lapse from waiting for a long one.
    oldest_next: bool,
    /// Which of the sequencers to ask. It moves on when one fails us.
    sequencer: usize,
    pub chunks_built: u64,
    pub replayed_bytes: u64,
    pub contradictions: u64,
}

/// Whom a replay may ask.
pub struct Sources<'a> {
    pub sequencers: Vec<NodeId>,
    pub replicas: &'a dyn Fn(JournalId) -> Vec<NodeId>,
}

impl Replay {
    pub fn new(config: &Config) -> Replay {
        Replay {
            state: State::Idle,
            fetcher: Fetcher::default(),
            quota: TokenBucket::new(config.replay_bytes_per_second),
            chunks: VecDeque::new(),
            oldest_next: true,
            sequencer: 0,
            chunks_built: 0,
            replayed_bytes: 0,
            contradictions: 0,
        }
    }

    pub fn is_busy(&self) -> bool {
        !matches!(self.state, State::Idle)
    }

    /// The live stream has grown by `bytes`. A fixed quota would leave a laggard behind for good once writes outran
    /// it. With twice their rate on top, catching up takes less time than falling behind did.
    pub fn keep_pace(&mut self, bytes: u64) {
        self.quota.earn(2 * bytes);
    }

    pub fn chunks(&self) -> impl Iterator<Item = &Run> + Clone {
        self.chunks.iter()
    }

    pub fn receive_cuts(
        &mut self,
        answers: u64,
        cuts: Vec<DigestedCut>,
        sessions: &mut Sessions,
        ring: &Run,
        config: &Config,
        context: &mut Context,
    ) {
        let State::AwaitingCuts { request, after, .. } = self.state else { return };
        let Some(base) = cuts.first().filter(|_| answers == request).map(|it| it.cut.clone()) else { return };
        if base.epoch > after {
            sessions.end_before(base.epoch, ring, context);
            self.state = State::Resting;
            return;
        }
        let entries = |cut: &Cut| cut.positions.iter().map(|(_, position)| position.index).sum::<u64>();
        let fits = |DigestedCut { cut, .. }: &&DigestedCut| {
            cut.epoch <= ring.after && entries(cut) <= entries(&base) + config.chunk_entries
        };
        // A replica that has nothing after `after` is behind, and another is asked after a timeout.
        let Some(cuts) = cuts.get(1..2 + cuts.iter().skip(2).take_while(fits).count()) else { return };
        let passing = sessions
            .laggards(ring)
            .filter(|cursor| (base.epoch..cuts[cuts.len() - 1].cut.epoch).contains(&cursor.place.epoch));
        let hull = |hull: KeyRange, span: KeyRange| KeyRange {
            start: hull.start.min(span.start),
            end: hull.end.max(span.end),
        };
        self.state = match passing.map(|cursor| cursor.span.clone()).reduce(hull) {
            None => State::Resting,
            Some(range) => {
                let chunk = Run::new(range.clone(), base.epoch);
                let mut merger = Box::new(Merger::after(base, range));
                for cut in cuts {
                    assert!(merger.add_cut(cut.clone()), "the old cut of {} leaves a gap", cut.cut.epoch);
                }
                self.fetcher.want(merger.newest(), &merger, context);
                State::Building { merger, chunk }
            }
        };
    }

    pub fn receive_slice(&mut self, id: u64, answer: Fetched) {
        match &mut self.state {
            State::Building { merger, .. } => {
                let before = merger.contradictions();
                self.fetcher.receive(id, answer, merger);
                self.contradictions += merger.contradictions().saturating_sub(before);
            }
            State::Merging { slices, .. } => slices.push((id, answer)),
            _ => {}
        }
    }

    fn start_merging(&mut self, config: &Config, context: &Context) {
        let (sender, merged) = sync_channel(1);
        let merging = State::Merging { merged, slices: Vec::new() };
        let State::Building { mut merger, mut chunk } = std::mem::replace(&mut self.state, merging) else {
            unreachable!("only a chunk that is being built is merged");
        };
        let (settings, waker) = (config.clone(), context.waker.clone());
        (config.run_aside)(Box::new(move || {
            while let Some(merged) = merger.merge_next(0, &settings) {
                chunk.push(merged, u64::MAX);
            }
            _ = sender.send((merger, chunk));
            waker.wake();
        }));
    }

    /// Goes back to building, if the other thread has finished.
    fn poll_merging(&mut self) {
        let State::Merging { merged, slices } = &mut self.state else { return };
        match merged.try_recv() {
            Ok((merger, chunk)) => {
                let slices = std::mem::take(slices);
                self.state = State::Building { merger, chunk };
                slices.into_iter().for_each(|(id, answer)| self.receive_slice(id, answer));
            }
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => panic!("the merge of a replay's chunk has panicked"),
        }
    }

    pub fn tick(
        &mut self,
        sessions: &mut Sessions,
        ring: &Run,
        sources: &Sources,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        self.poll_merging();
        match &self.state {
            State::Building { merger, .. } if merger.can_merge() => {
                self.start_merging(config, context);
                // It may have finished already, and a driver need not heed a waker in the middle of a turn.
                context.now
            }
            State::Merging { .. } => Time::NEVER,
            State::Resting if context.now < self.quota.ready_at() => self.quota.ready_at(),
            State::AwaitingCuts { give_up_at, .. } if context.now < *give_up_at => *give_up_at,
            State::Idle | State::Resting | State::AwaitingCuts { .. } => {
                self.begin(sessions, ring, sources, config, context)
            }
            State::Building { .. } => self.build(sources, config, context).unwrap_or_else(|oldest| {
                sessions.end_before(oldest, ring, context);
                self.fetcher.cancel();
                self.state = State::Resting;
                context.now
            }),
        }
    }

    fn begin(
        &mut self,
        sessions: &Sessions,
        ring: &Run,
        sources: &Sources,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        self.chunks
            .retain(|chunk| sessions.laggards(ring).any(|cursor| cursor.place.epoch < chunk.through()));
        let is_served = |cursor: &Cursor| {
            self.chunks.iter().any(|chunk| chunk.has_next(cursor.place.epoch, &cursor.span))
        };
        let hungry = sessions
            .laggards(ring)
            .filter(|cursor| cursor.has_credit() && !is_served(cursor))
            .map(|cursor| cursor.place.epoch);
        let Some((oldest, newest)) = hungry.clone().min().zip(hungry.max()) else {
            self.state = State::Idle;
            return Time::NEVER;
        };
        // Two laggards in two large epochs would evict each other's chunk, and build it again for every batch.
        let is_being_read = |chunk: &&Run| {
            let mut readers = sessions.laggards(ring).filter(|it| chunk.has_next(it.place.epoch, &it.span));
            readers.any(|reader| reader.is_reading(config.slice_timeout(), context.now))
        };
        let busy_bytes: u64 = self.chunks.iter().filter(is_being_read).map(|chunk| chunk.size_bytes).sum();
        if busy_bytes > config.replay_bytes() / 2 {
            self.state = State::Resting;
            return context.now + config.retry_interval;
        }
        // Two that took turns all the way would never meet, and everything would be built twice.
        let is_short = ring.after.since(newest) < newest.since(oldest);
        let after = if is_short && !self.oldest_next { newest } else { oldest };
        self.oldest_next = !self.oldest_next;
        self.sequencer += usize::from(matches!(self.state, State::AwaitingCuts { .. }));
        let (request, give_up_at) = (context.random.random(), context.now + config.slice_timeout());
        if let Some(&sequencer) = sources.sequencers.get(self.sequencer % sources.sequencers.len().max(1)) {
            context.send(sequencer, ToSequencer::GetCuts { request, after });
        }
        self.state = State::AwaitingCuts { request, after, give_up_at };
        give_up_at
    }

    /// The chunk ends where the first round of fetches fell short, which bounds its size. Fails
    /// with the first epoch after the history that is gone.
    fn build(&mut self, sources: &Sources, config: &Config, context: &mut Context) -> Result<Time, Epoch> {
        let State::Building { merger, chunk } = &mut self.state else { return Ok(Time::NEVER) };
        assert_eq!(chunk.through(), merger.merged().epoch, "a chunk has missed an epoch");
        if let Some(next) = merger.waiting().front() {
            if chunk.size_bytes == 0 {
                self.fetcher.want(next, merger, context);
            }
            let wake = self
                .fetcher
                .tick(merger.newest(), merger, sources.replicas, config, context)
                .map_err(|Gone(journal)| {
                    let needs_it = |cut: &&Arc<Cut>| !merger.holds(journal, cut);
                    merger.waiting().iter().find(needs_it).unwrap_or(next).epoch
                })?;
            if merger.lacking(next).all(|(journal, _)| self.fetcher.is_fetching(journal)) {
                return Ok(wake);
            }
        }
        self.quota.spend(chunk.size_bytes, context.now);
        if let State::Building { chunk, .. } = std::mem::replace(&mut self.state, State::Resting) {
            self.keep(chunk, config);
        }
        self.fetcher.cancel();
        Ok(self.quota.ready_at().max(context.now))
    }

    fn keep(&mut self, chunk: Run, config: &Config) {
        self.chunks_built += 1;
        self.replayed_bytes += chunk.size_bytes;
        let room_bytes = config.replay_bytes().saturating_sub(chunk.size_bytes);
        while self.chunks.iter().map(|chunk| chunk.size_bytes).sum::<u64>() > room_bytes {
            self.chunks.pop_front();
        }
        self.chunks.push_back(chunk);
    }
}
