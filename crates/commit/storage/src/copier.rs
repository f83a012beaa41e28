//! Gets from peers what this node is assigned and does not hold: all of it, or only what it has missed.
//!
//! The node follows the live stream for all its assigned keys, held or not. The copier asks for a
//! page at the epoch that the node has just applied, and keeps the epochs that go by until the answer
//! comes. Page plus epochs is the present state of those keys, and from then on the stream keeps them current.
//!
//! So a copy pins nothing at the peer and holds no journal back, however long it takes. Each page
//! may come from another peer, and a crash loses only the pages that were not flushed.
//!
//! Where it can, it does without pages, and [borrows](borrowing) the peer's table files as they are.
//!
//! The first pages of a range are written like any other rows, which also warms the cache. Once the range has
//! proved to be large, many pages are asked for at the same epoch, and gathered into a [`file`].

mod borrowing;
mod file;

use crate::Config;
use crate::engine::{Engine, Result};
use crate::scan;
use crate::store::{Gap, Replica, Store};
use borrowing::{Borrowing, Step};
use file::Gathering;
use flow::{ReplicaSelector, TokenBucket};
use protocol::message::probe::{Finding, Probe, ProbeReply, Question};
use protocol::message::read::{Lookup, Page, Read, Scan};
use protocol::{
    Changes, ClusterVersion, Context, Epoch, Era, HashMap, Key, KeyRange, KeySet, Message, NodeId, Time,
    Timeline, Topology, timing,
};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use std::collections::BTreeSet;
use std::time::Duration;

/// After a refusal, so that peers who cannot help yet are not asked in a tight loop.
const PAUSE: Duration = timing::RETRY_INTERVAL;
/// A page is installed in one go, and reads wait meanwhile. So only one is installed in each turn.
pub const PAGE_ROWS: u32 = 512;
/// Each is about other keys. With only one, the node would stand idle while a peer reads and the page travels.
const MOST_REQUESTS: usize = 8;
/// A range is large once this share of a file's bytes have been copied of it.
const LARGE_RANGE_SHARE: usize = 32;
/// Small rows cost more processor than disk. So the throttle takes each to be at least this large, unless it goes to a file.
pub const LEAST_ROW_BYTES: u64 = 64;
/// A peer takes this many times as long to make a loan as to read a page.
const LOAN_TIMEOUT_FACTOR: u32 = 4;
/// How long borrowed tables wait for a compaction to end, which would keep them from the last level.
const COMPACTION_WAIT: Duration = timing::STEP_TIMEOUT;

pub enum Delivery {
    Rows(Page),
    Finding(Finding),
}

enum Want {
    Rows(KeyRange),
    Changes(Gap),
    Digest { keys: KeyRange, since: Epoch },
}

impl Want {
    fn keys(&self) -> &[KeyRange] {
        match self {
            Want::Rows(keys) | Want::Digest { keys, .. } => std::slice::from_ref(keys),
            Want::Changes(gap) => gap.keys.ranges(),
        }
    }
}

/// One question to a peer, or a series of them whose answers fill one file.
struct Request<E: Engine> {
    want: Want,
    /// The range whose replicas are asked.
    about: KeyRange,
    snapshot: Epoch,
    /// Every epoch applied since `snapshot`. If they grow too many, it is given up.
    missed: Vec<(Epoch, Changes)>,
    missed_bytes: usize,
    /// The question whose answer has yet to be dealt with.
    asked: Option<Asked>,
    file: Option<Gathering<E::File>>,
}

/// The longest wait for a page, as a multiple of the first.
pub const MAX_TIMEOUT_FACTOR: u32 = 32;

struct Asked {
    id: u64,
    peer: NodeId,
    sent: Time,
    timeout: Duration,
    delivery: Option<Delivery>,
}

impl<E: Engine> Request<E> {
    /// The keys that it has yet to add to its file.
    fn rest(&self) -> Option<KeyRange> {
        let (Want::Rows(keys), Some(file)) = (&self.want, &self.file) else { return None };
        Some(KeyRange { start: file.end.clone(), end: keys.end.clone() })
    }

    /// A file takes so long to fill that it is worth picking out the changes that bear on it.
    fn what_matters_of(&self, changes: &Changes) -> Changes {
        let (Want::Rows(keys), Some(_)) = (&self.want, &self.file) else { return changes.clone() };
        changes.iter().filter(|it| keys.contains(it.key) || KeyRange::emptied_by(it.key).is_some()).collect()
    }

    fn is_writing(&self) -> bool {
        self.file.as_ref().is_some_and(Gathering::is_busy)
    }

    /// Whether its file is open, and its next page has not been asked for.
    fn wants_page(&self) -> bool {
        self.asked.is_none() && self.file.as_ref().is_some_and(|file| !file.is_closed && !file.is_busy())
    }

    fn is_ready_to_install(&self, store: &Store<E>) -> bool {
        match &self.file {
            Some(file) => file.is_closed && !file.is_busy() && store.index.can_ingest(&self.want.keys()[0]),
            None => self.asked.as_ref().is_some_and(|asked| asked.delivery.is_some()),
        }
    }

    /// The question that the peer has yet to answer.
    fn unanswered(&self) -> Option<&Asked> {
        self.asked.as_ref().filter(|asked| asked.delivery.is_none())
    }

    fn message(&self, id: u64, era: Era, timeline: Timeline) -> Message {
        let snapshot = self.snapshot;
        let question = match &self.want {
            Want::Rows(keys) => {
                let scan = match self.rest() {
                    Some(rest) => Scan::whole(rest),
                    None => Scan { limit: PAGE_ROWS, ..Scan::whole(keys.clone()) },
                };
                return Read {
                    id,
                    era,
                    timeline,
                    snapshot,
                    lookup: Lookup::Scan(Scan { bulk: true, ..scan }),
                }
                .into();
            }
            Want::Changes(Gap { keys, from, through }) => {
                Question::Changes { keys: keys.ranges().to_vec(), from: from.clone(), through: *through }
            }
            Want::Digest { keys, since } => Question::Digest { keys: keys.clone(), since: *since },
        };
        Probe { id, era, timeline, snapshot, question }.into()
    }
}

pub struct Copier<E: Engine> {
    config: Config,
    /// Oldest first. No two are about the same key.
    requests: Vec<Request<E>>,
    /// These count as requests too.
    borrowings: Vec<Borrowing<E::File>>,
    /// The keys that could not be borrowed.
    unlent: KeySet,
    /// The first keys of the loans that have been too slow.
    late_loans: BTreeSet<Key>,
    selector: ReplicaSelector<NodeId>,
    /// Ids rise from a random start, so that an answer to an earlier incarnation is not taken for ours.
    last_id: Option<u64>,
    /// Keys whose changes one peer has forgotten. If the next has too, they are copied in full.
    forgotten: KeySet,
    /// What has been copied page by page of each unfinished range, by its first key.
    paged_bytes: HashMap<Key, usize>,
    throttle: TokenBucket,
    /// How long the next page may take. It doubles whenever one is late, since a page may be a very long row.
    timeout: Duration,
    /// After each question: see [`crate::pace`].
    pub rest: Duration,
    /// Nothing is asked before this, because nobody could help, or for the sake of clients.
    paused_until: Time,
    /// There was nothing more to ask for, and no request has ended since.
    is_idle: bool,
    pub copied_bytes: u64,
    pub borrowed_bytes: u64,
    pub copied_pages: u64,
    pub copied_files: u64,
    pub caught_up_bytes: u64,
}

impl<E: Engine> Copier<E> {
    pub fn new(config: Config) -> Copier<E> {
        Copier {
            throttle: TokenBucket::new(config.copy_bytes_per_second),
            timeout: config.copy_timeout,
            config,
            requests: Vec::new(),
            borrowings: Vec::new(),
            unlent: KeySet::default(),
            late_loans: BTreeSet::new(),
            selector: ReplicaSelector::default(),
            last_id: None,
            forgotten: KeySet::default(),
            paged_bytes: HashMap::default(),
            rest: Duration::ZERO,
            paused_until: Time::ZERO,
            is_idle: false,
            copied_bytes: 0,
            borrowed_bytes: 0,
            copied_pages: 0,
            copied_files: 0,
            caught_up_bytes: 0,
        }
    }

    /// To be called when the store is erased, salvaged or skips, after which it has not seen every epoch.
    pub fn start_over(&mut self) {
        (self.requests, self.forgotten, self.paused_until, self.is_idle) = Default::default();
        self.borrowings.clear();
    }

    /// To be called when the store's assignment has changed. A file takes long to fill, so it goes on if it can.
    pub fn reconsider(&mut self, store: &Store<E>) {
        let (mut requests, assigned) = (std::mem::take(&mut self.requests), store.assigned());
        requests.retain(|request| request.file.is_some() && assigned.covers(&request.want.keys()[0]));
        let borrowings = self.borrowings.extract_if(.., |it| assigned.covers(&it.keys)).collect();
        self.start_over();
        (self.requests, self.borrowings) = (requests, borrowings);
        self.late_loans.retain(|key| assigned.around(key).is_some() && store.held().around(key).is_none());
        self.unlent = self.unlent.intersection(&assigned).without(store.held());
        self.paged_bytes.retain(|start, _| {
            store.replicas().iter().any(|replica| replica.keys.start == *start && !store.is_whole(replica))
        });
    }

    /// Whether a file's keys were deleted, and the engine has yet to hear of that.
    pub fn awaits_flush(&self, store: &Store<E>) -> bool {
        let of_files = self.requests.iter().filter(|it| it.file.is_some()).map(|it| &it.want.keys()[0]);
        let of_loans = self.borrowings.iter().filter(|it| it.has_loan()).map(|it| &it.keys);
        of_files.chain(of_loans).any(|keys| store.index.has_unflushed_wipe(keys))
    }

    /// Rows that were asked for before a file replaced them are out of date, and no changes can mend that.
    pub fn note_attached(&mut self, keys: &KeyRange) {
        let is_outdated = |request: &Request<E>| {
            !matches!(request.want, Want::Digest { .. })
                && request.want.keys().iter().any(|wanted| wanted.intersection(keys).is_some())
        };
        self.requests.retain(|request| !is_outdated(request));
        self.borrowings.retain(|borrowing| borrowing.keys.intersection(keys).is_none());
        self.is_idle = false;
    }

    pub fn note_applied(&mut self, epoch: Epoch, changes: Changes) {
        for request in &mut self.requests {
            let changes = request.what_matters_of(&changes);
            if !changes.is_empty() {
                request.missed_bytes += changes.as_bytes().len();
                request.missed.push((epoch, changes));
            }
        }
    }

    /// `None` is a refusal.
    pub fn receive(&mut self, id: u64, delivery: Option<Delivery>, now: Time) {
        let mut questions = self.requests.iter_mut().filter_map(|request| request.asked.as_mut());
        if delivery.is_none() {
            self.give_up(|_, asked| asked.id == id, now);
        } else if let Some(asked) = questions.find(|asked| asked.id == id) {
            asked.delivery = delivery;
            self.timeout = self.config.copy_timeout.max(2 * (now - asked.sent));
            self.selector.answered(asked.peer, id, now);
        }
    }

    pub fn receive_finding(&mut self, ProbeReply { id, finding }: ProbeReply, engine: &E, context: &Context) {
        let awaits = |it: &&mut Borrowing<_>| matches!(it.step, Step::Asked { id: asked, .. } if asked == id);
        let Some(borrowing) = self.borrowings.iter_mut().find(awaits) else {
            return self.receive(id, finding.map(Delivery::Finding), context.now);
        };
        let (Step::Asked { sent, .. }, Some(finding)) = (&borrowing.step, finding) else {
            return borrowing.step = Step::Failed;
        };
        if let Finding::Piece(piece) = &finding {
            self.throttle.spend(piece.len() as u64, *sent);
            self.borrowed_bytes += piece.len() as u64;
        }
        self.selector.answered(borrowing.peer, id, context.now);
        borrowing.receive(finding, engine, &context.waker);
    }

    /// Ends the borrowings that can be ended, and returns when it wants to go on.
    fn tend_borrowings(&mut self, store: &mut Store<E>, topology: &Topology, now: Time) -> Result<Time> {
        let (mut wake, mut has_installed) = (Time::NEVER, false);
        for mut borrowing in std::mem::take(&mut self.borrowings) {
            let was_late = matches!(borrowing.step, Step::Asked { until, .. } if now >= until);
            borrowing.poll(now)?;
            let due = match (&borrowing.step, borrowing.ready_since(store)) {
                (Step::Asked { until, .. }, _) => *until,
                (_, Some(since)) if now < since + COMPACTION_WAIT && store.engine.is_compacting()? => {
                    now + PAUSE
                }
                (_, Some(_)) if has_installed => now,
                (_, Some(_)) => {
                    let (start, range) =
                        (borrowing.keys.start.clone(), topology.ranges.get(&borrowing.keys.start).0.clone());
                    if !borrowing.install(store)? {
                        // What is in the way is most likely an earlier copy of the whole range.
                        self.unlent = self.unlent.with(KeyRange { start, ..range });
                    }
                    (self.is_idle, self.copied_files, has_installed) = (false, self.copied_files + 1, true);
                    continue;
                }
                (Step::Declined(end), _) => {
                    self.unlent = self.unlent.with(KeyRange { end: end.clone(), ..borrowing.keys });
                    self.is_idle = false;
                    continue;
                }
                (Step::Failed, _) => {
                    // Pages are smaller, and their timeout grows. But the first peer may be the one that is being replaced.
                    if was_late && !self.late_loans.insert(borrowing.keys.start.clone()) {
                        self.unlent = self.unlent.with(borrowing.keys);
                    }
                    self.note_failure(borrowing.peer, now);
                    continue;
                }
                _ => Time::NEVER,
            };
            wake = wake.min(due);
            self.borrowings.push(borrowing);
        }
        Ok(wake)
    }

    pub fn disconnected(&mut self, peer: NodeId, now: Time) {
        for borrowing in &mut self.borrowings {
            if borrowing.peer == peer && matches!(borrowing.step, Step::Asked { .. }) {
                borrowing.step = Step::Failed;
            }
        }
        self.give_up(|_, asked| asked.peer == peer, now);
    }

    /// Stops waiting for the answers that `has_failed`. A file then ends with the pages that it has.
    fn give_up(&mut self, has_failed: impl Fn(&Request<E>, &Asked) -> bool, now: Time) {
        let has_failed =
            |request: &Request<E>| request.unanswered().is_some_and(|it| has_failed(request, it));
        while let Some(place) = self.requests.iter().position(has_failed) {
            let request = &mut self.requests[place];
            let asked = request.asked.take().expect("it was unanswered");
            match (&mut request.want, &request.file) {
                (Want::Rows(keys), Some(file)) if file.end > keys.start => keys.end = file.end.clone(),
                _ => drop(self.requests.remove(place)),
            }
            self.note_failure(asked.peer, now);
        }
    }

    fn note_failure(&mut self, peer: NodeId, now: Time) {
        self.selector.failed(peer);
        self.paused_until = self.paused_until.max(now + PAUSE);
        self.is_idle = false;
    }

    pub fn tick(&mut self, store: &mut Store<E>, topology: &Topology, context: &mut Context) -> Result<Time> {
        let (now, copy_buffer_bytes) = (context.now, self.config.copy_buffer_bytes);
        for late in
            self.requests.iter().filter_map(Request::unanswered).filter(|it| now >= it.sent + it.timeout)
        {
            self.timeout =
                (2 * late.timeout).min(MAX_TIMEOUT_FACTOR * self.config.copy_timeout).max(self.timeout);
        }
        self.give_up(
            |request, asked| now >= asked.sent + asked.timeout || request.missed_bytes > copy_buffer_bytes,
            now,
        );
        for place in 0..self.requests.len() {
            self.fill_file(place, &store.engine, context)?;
        }
        if let Some(place) = self.requests.iter().position(|request| request.is_ready_to_install(store)) {
            let request = self.requests.remove(place);
            self.is_idle = false;
            self.install(request, store, topology, now)?;
        }
        // The disk is too slow for the stream. Later files will be no quicker, but each page is a new chance.
        for request in
            self.requests.extract_if(.., |it| it.is_writing() && it.missed_bytes > copy_buffer_bytes)
        {
            self.paged_bytes.remove(&topology.ranges.get(&request.want.keys()[0].start).0.start);
            self.is_idle = false;
        }
        let mut for_loans = self.tend_borrowings(store, topology, now)?;
        while now >= self.next_question() {
            match self.borrowings.iter().position(|it| matches!(it.step, Step::Idle(_))) {
                Some(place) => for_loans = for_loans.min(self.ask_lender(place, store, context)),
                None => self.ask(store, topology, context),
            }
        }
        let due = |request: &Request<E>| match request.unanswered() {
            Some(asked) => asked.sent + asked.timeout,
            None if request.is_ready_to_install(store) => now,
            None => Time::NEVER,
        };
        Ok(self.requests.iter().map(due).fold(self.next_question().min(for_loans), Time::min))
    }

    /// Adds the page that has come to a request's file, and closes the file if that is to be its last.
    fn fill_file(&mut self, place: usize, engine: &E, context: &Context) -> Result<()> {
        let request = &mut self.requests[place];
        let (Some(rest), Some(file)) = (request.rest(), &mut request.file) else { return Ok(()) };
        let last_end = rest.end.clone();
        if let Some(Asked { sent, delivery, .. }) = request.asked.take_if(|asked| asked.delivery.is_some())
            && let Some(Delivery::Rows(page)) = delivery
        {
            let (covered, before) = (scan::covered(rest, &page), file.rows_bytes);
            file.add(page.rows, covered, engine, &context.waker);
            self.throttle.spend((file.rows_bytes - before) as u64, sent);
            self.copied_bytes += (file.rows_bytes - before) as u64;
            self.copied_pages += 1;
        }
        file.poll()?;
        let is_complete = file.end >= last_end
            || file.rows_bytes >= self.config.copy_file_bytes
            || request.missed_bytes > self.config.copy_buffer_bytes / 2;
        if is_complete && request.asked.is_none() && !file.is_busy() && !file.is_closed {
            file.close(engine, &context.waker);
        }
        file.poll()
    }

    fn next_question(&self) -> Time {
        let may_begin = !self.is_idle && self.requests.len() + self.borrowings.len() < MOST_REQUESTS;
        let wants_piece = self.borrowings.iter().any(|it| matches!(it.step, Step::Idle(_)));
        if !may_begin && !wants_piece && !self.requests.iter().any(Request::wants_page) {
            return Time::NEVER;
        }
        self.paused_until.max(self.throttle.ready_at())
    }

    fn install(
        &mut self,
        request: Request<E>,
        store: &mut Store<E>,
        topology: &Topology,
        now: Time,
    ) -> Result<()> {
        let Request { want, missed, asked, file, .. } = request;
        if let (Want::Rows(keys), Some(file)) = (&want, file) {
            self.copied_files += 1;
            let keys = KeyRange { start: keys.start.clone(), end: file.end.clone() };
            return store.install_file(keys, file.into_file(), &missed);
        }
        let Asked { peer, sent, delivery, .. } = asked.expect("it has been answered");
        match (want, delivery) {
            (Want::Rows(keys), Some(Delivery::Rows(page))) => {
                let bytes = self.throttle(page.rows.iter().map(|(key, row)| key.len() + row.len()), sent);
                let range = &topology.ranges.get(&keys.start).0;
                *self.paged_bytes.entry(range.start.clone()).or_default() += bytes as usize;
                self.copied_bytes += bytes;
                self.copied_pages += 1;
                store.install_rows(scan::covered(keys, &page), page.rows, &missed)
            }
            (Want::Changes(gap), Some(Delivery::Finding(Finding::Changed(changed)))) => {
                let sizes =
                    changed.rows.iter().map(|(key, row)| key.len() + row.as_ref().map_or(0, |it| it.len()));
                self.caught_up_bytes += self.throttle(sizes, sent);
                store.narrow_gap(gap, changed, &missed)
            }
            (Want::Changes(gap), Some(Delivery::Finding(Finding::Forgotten(keys)))) => {
                self.note_failure(peer, now);
                let keys = KeySet::from_iter(keys).intersection(&gap.keys);
                let hopeless = keys.intersection(&self.forgotten);
                self.forgotten = self.forgotten.union(&keys);
                if hopeless.is_empty() {
                    return Ok(());
                }
                tracing::warn!(keys = ?hopeless.ranges(), "copying in full, since no peer remembers what changed");
                store.abandon_gap(&hopeless)
            }
            (Want::Digest { keys, .. }, Some(Delivery::Finding(Finding::Digest(digest)))) => {
                store.install_digest(&keys, digest, &missed)
            }
            _ => Ok(()),
        }
    }

    /// Puts off the next request by what rows of these sizes are allowed to take. Returns their sum.
    fn throttle(&mut self, sizes: impl ExactSizeIterator<Item = usize>, sent: Time) -> u64 {
        let (rows, bytes) = (sizes.len() as u64, sizes.sum::<usize>() as u64);
        self.throttle.spend(bytes.max(LEAST_ROW_BYTES * rows), sent);
        bytes
    }

    /// Asks for the next page of a file, or else begins a request.
    fn ask(&mut self, store: &mut Store<E>, topology: &Topology, context: &mut Context) {
        let wanting = self.requests.iter().position(Request::wants_page);
        let Some(place) = wanting.or_else(|| self.begin_request(store, topology, context)) else { return };
        let rest = self.requests[place].rest().unwrap_or_else(|| self.requests[place].about.clone());
        let Some(peer) = self.choose_peer(&rest.start, topology, context) else {
            return drop(self.requests.remove(place));
        };
        let (id, request) = (self.note_question(peer, context), &mut self.requests[place]);
        context.send(peer, request.message(id, store.era(), store.history.timeline));
        request.asked = Some(Asked { id, peer, sent: context.now, timeout: self.timeout, delivery: None });
    }

    /// Returns when the answer will be late.
    fn ask_lender(&mut self, place: usize, store: &Store<E>, context: &mut Context) -> Time {
        let id = self.note_question(self.borrowings[place].peer, context);
        let borrowing = &mut self.borrowings[place];
        let until = context.now + self.timeout * if borrowing.has_loan() { 1 } else { LOAN_TIMEOUT_FACTOR };
        let (question, snapshot) = (borrowing.ask(id, context.now, until), store.applied());
        let probe = Probe { id, era: store.era(), timeline: store.history.timeline, snapshot, question };
        context.send(borrowing.peer, probe);
        until
    }

    /// Returns the question's id.
    fn note_question(&mut self, peer: NodeId, context: &mut Context) -> u64 {
        let id = self.last_id.unwrap_or_else(|| context.random.random::<u64>() >> 1) + 1;
        self.last_id = Some(id);
        self.selector.sent(peer, id, context.now);
        self.paused_until = self.paused_until.max(context.now + self.rest);
        id
    }

    /// A replica of `key`. If there is none to ask, the copier pauses.
    fn choose_peer(&mut self, key: &Key, topology: &Topology, context: &mut Context) -> Option<NodeId> {
        let mut peers = topology.ranges.get(key).1.replicas.clone();
        peers.retain(|node| *node != context.me);
        peers.shuffle(&mut context.random);
        // After a pause of our own, all look as slow as a dead one, and each try of that takes twice as long as the last.
        let is_silent = |peer: &NodeId| self.selector.silence(*peer, context.now) >= self.config.copy_timeout;
        if !peers.iter().all(is_silent) {
            peers.retain(|peer| !is_silent(peer));
        }
        let peer = self.selector.choose(&peers, context.now);
        if peer.is_none() {
            (self.is_idle, self.paused_until) = (false, context.now + self.config.copy_timeout);
        }
        peer
    }

    /// Returns its place, unless nothing more is wanted, or it begins a borrowing instead.
    fn begin_request(
        &mut self,
        store: &mut Store<E>,
        topology: &Topology,
        context: &mut Context,
    ) -> Option<usize> {
        let Some((replica, mut want)) = self.next_want(store, context) else {
            self.is_idle = true;
            return None;
        };
        let about = replica.keys.clone();
        if let Want::Rows(keys) = &mut want
            && topology.cluster_version >= ClusterVersion::V10
        {
            let Some(unlent) = self.unlent.around(&keys.start) else {
                let peer = self.choose_peer(&keys.start, topology, context)?;
                self.borrowings.push(Borrowing::new(keys.clone(), peer, store.engine.new_file()));
                return None;
            };
            keys.end = unlent.end.clone().min(keys.end.clone());
        }
        let paged_bytes = self.paged_bytes.get(&about.start);
        let file = match &want {
            Want::Rows(keys) if paged_bytes > Some(&(self.config.copy_file_bytes / LARGE_RANGE_SHARE)) => {
                Some(Gathering::new(store.engine.new_file(), keys.start.clone()))
            }
            _ => None,
        };
        let (missed, missed_bytes, asked) = Default::default();
        self.requests.push(Request {
            want,
            about,
            snapshot: store.applied(),
            missed,
            missed_bytes,
            asked,
            file,
        });
        Some(self.requests.len() - 1)
    }

    /// The next thing to ask for, and the range whose peers to ask. Half of the requests are about the first range
    /// that has none, so that ranges are finished one after another. The rest are about any, so that none waits
    /// long for a large one or a stuck one.
    fn next_want<'a>(&self, store: &'a Store<E>, context: &mut Context) -> Option<(&'a Replica, Want)> {
        let asked = self.requests.iter().flat_map(|request| request.want.keys());
        let busy: KeySet = asked.chain(self.borrowings.iter().map(|it| &it.keys)).cloned().collect();
        // Attachments leave many holes in a range that is being copied, and may make them faster than one request fills them.
        let free_hole = |replica: &Replica| {
            let after = |hole: &KeyRange| KeyRange { start: hole.end.clone(), end: replica.keys.end.clone() };
            let first_hole = |keys: KeyRange| store.held().first_gap(&keys).filter(|_| !keys.is_empty());
            std::iter::successors(first_hole(replica.keys.clone()), |hole| first_hole(after(hole)))
                .take(MOST_REQUESTS)
                .find(|hole| !busy.overlaps(hole))
        };
        let is_wanted = |replica: &&Replica| {
            !store.is_whole(replica) && (!busy.overlaps(&replica.keys) || free_hole(replica).is_some())
        };
        let mut wanted = store.replicas().iter().filter(is_wanted);
        let replica =
            if context.random.random() { wanted.next() } else { wanted.choose(&mut context.random) }?;
        let Some(missing) = free_hole(replica) else {
            return Some((replica, Want::Digest { keys: replica.keys.clone(), since: replica.since }));
        };
        // A gap is asked about as a whole, so that a peer reads its log once for all the ranges that it shares with us.
        let want = match store.gaps().around(&missing.start) {
            Some(gap) => Want::Changes(Gap { keys: gap.keys.without(&busy), ..gap.clone() }),
            None => Want::Rows(store.gaps().keys().first_gap(&missing).expect("its first key is in no gap")),
        };
        Some((replica, want))
    }
}
