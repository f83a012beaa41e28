//! Keeps damaged files until another replica is known to have all that is in them.
//!
//! Invariant: readable rows are deleted for the sake of damage only after a peer has read its own copy of them from its
//! disk, and has then said that the copy is durable. The peer's word alone would not do: damage lies unseen until it is
//! read, and our repair would be the first to read it. The same holds for the row log. So the peer flushes before it reads, or
//! it would read its newest rows from memory, and never from the file that is to be their last copy.
//!
//! Two damaged replicas must not each rely on the other. So one that has files in quarantine vouches only to peers with
//! a lower id, and then forgets who has vouched to it. The lowest goes first, and the others follow in turn.

use crate::Config;
use crate::copier::MAX_TIMEOUT_FACTOR;
use crate::engine::{Complaint, Engine};
use crate::flusher::Mark;
use crate::store::Store;
use protocol::message::probe::{Finding, LogPosition, Probe, ProbeReply, Question};
use protocol::message::row_log::{ReadLog, Tables};
use protocol::{Context, Epoch, KeyRange, KeySet, NodeId, Time, timing};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;
use std::time::Duration;
use subscriber::Subscriber;

/// After a refusal, so that peers who cannot help yet are not asked in a tight loop.
const PAUSE: Duration = timing::STALL;

pub struct Quarantine {
    timeout: Duration,
    /// For a page that a peer reads from its disk. It doubles whenever one is late.
    page_timeout: Duration,
    /// How long a peer may take to flush before another is tried.
    flush_timeout: Duration,
    /// The keys of each damaged file that the engine still uses. After a restart, compaction finds them again.
    files: Vec<KeyRange>,
    last_complaint: Option<Complaint>,
    search: Option<Search>,
}

/// What is known so far of other copies.
#[derive(Default)]
struct Search {
    /// The subscriber's ticket for `present`.
    ticket: u64,
    /// An epoch that is no older than anything in the damaged files. A store that was set aside cannot tell its own.
    present: Option<Epoch>,
    /// The keys that each peer has read from its disk.
    read: BTreeMap<NodeId, KeySet>,
    /// How far each of those peers has read its row log.
    log_read: BTreeMap<NodeId, LogRead>,
    source: Option<Source>,
    round: Option<Round>,
    asked: Option<Asked>,
    paused_until: Time,
}

/// The peer that is asked for the next page.
struct Source {
    peer: NodeId,
    /// The keys that it had on its disk as of `present`.
    flushed: KeySet,
    /// The subscriber's ticket for `readable_from`.
    ticket: u64,
    /// An epoch after its flush. At an earlier one it might read around the new file.
    readable_from: Option<Epoch>,
}

struct LogRead {
    rest: LogPosition,
    /// If the peer has got no further by then, another is tried.
    deadline: Time,
}

/// Once all the keys have been read, those who read them are asked in turn whether they are durable.
struct Round {
    /// They must be as of this epoch, since the journals may have been trimmed up to it on our word.
    epoch: Epoch,
    deadline: Time,
    vouched: KeySet,
}

struct Asked {
    id: u64,
    peer: NodeId,
    question: Question,
    until: Time,
    finding: Option<Finding>,
}

impl Asked {
    fn is_answered(&self) -> bool {
        self.until == Time::ZERO
    }
}

pub enum Step {
    WaitUntil(Time),
    /// These files can go, and so can the stores that were set aside.
    Release(Vec<KeyRange>),
    /// The store has all that its unlisted files could have.
    ReleaseUnlisted,
}

impl Quarantine {
    pub fn new(config: &Config) -> Quarantine {
        Quarantine {
            timeout: config.copy_timeout,
            page_timeout: config.copy_timeout,
            flush_timeout: config.idle_flush_interval + config.copy_timeout,
            files: Vec::new(),
            last_complaint: None,
            search: None,
        }
    }

    pub fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    /// Whether the last fence was put up for this same complaint, and so has not helped.
    pub fn is_repeated(&self, complaint: &Complaint) -> bool {
        self.last_complaint.as_ref() == Some(complaint)
    }

    pub fn admit(&mut self, file: KeyRange, complaint: Complaint) {
        if !self.has_files() {
            // Its `present` may be older than this file.
            self.search = None;
        }
        self.last_complaint = Some(complaint);
        if !self.files.contains(&file) {
            self.files.push(file);
        }
    }

    /// To be called when the store has been erased or set aside.
    pub fn start_over(&mut self) {
        (self.files, self.last_complaint, self.search) = Default::default();
        self.page_timeout = self.timeout;
    }

    /// The keys for which `asker` may rely on this node, given what is `durable` here.
    pub fn vouch(&mut self, asker: NodeId, me: NodeId, durable: &Mark) -> KeySet {
        if self.has_files() && asker > me {
            return KeySet::default();
        }
        if let Some(search) = self.search.as_mut().filter(|search| search.round.is_some()) {
            (search.round, search.asked) = (None, None);
        }
        durable.logged.clone()
    }

    /// Gives back a reply that is somebody else's.
    pub fn receive(&mut self, reply: ProbeReply) -> Option<ProbeReply> {
        let asked = self.search.as_mut().and_then(|search| search.asked.as_mut());
        let Some(asked) = asked.filter(|asked| asked.id == reply.id) else { return Some(reply) };
        (asked.finding, asked.until) = (reply.finding, Time::ZERO);
        None
    }

    pub fn note_snapshot(&mut self, ticket: u64, epoch: Epoch) {
        if let Some(search) = self.search.as_mut().filter(|search| search.ticket <= ticket) {
            search.present.get_or_insert(epoch);
            if let Some(source) = search.source.as_mut().filter(|source| source.ticket <= ticket) {
                source.readable_from.get_or_insert(epoch);
            }
        }
    }

    pub fn tick<E: Engine>(
        &mut self,
        store: &Store<E>,
        durable: &Mark,
        subscriber: &mut Subscriber,
        context: &mut Context,
    ) -> Step {
        let is_damaged = self.has_files() || store.engine.has_set_aside();
        if !is_damaged && !store.engine.has_unlisted_files() {
            return Step::WaitUntil(Time::NEVER);
        }
        let begin = || Search { ticket: subscriber.request_snapshot(), ..Search::default() };
        let (search, now) = (self.search.get_or_insert_with(begin), context.now);
        let Some(present) = search.present.filter(|present| *present <= store.applied()) else {
            return Step::WaitUntil(Time::NEVER);
        };
        let copied = if durable.epoch >= present { durable.logged.clone() } else { KeySet::default() };
        if !is_damaged {
            // Most crashes leave such files, so no peer is put to work for them.
            if !store.assigned().without(&copied).is_empty() {
                return Step::WaitUntil(Time::NEVER);
            }
            self.search = None;
            return Step::ReleaseUnlisted;
        }
        if let Some(asked) = search.asked.take_if(|asked| asked.until <= now) {
            if !asked.is_answered() && asked.question != Question::Durable {
                self.page_timeout = (2 * self.page_timeout).min(MAX_TIMEOUT_FACTOR * self.timeout);
            }
            search.take_answer(asked, subscriber, now, now + self.flush_timeout);
        }
        let wake = search.asked.as_ref().map_or(search.paused_until, |asked| asked.until);
        if now < wake {
            return Step::WaitUntil(wake);
        }

        let mut needed = store.keys_lost_with(&self.files);
        if store.engine.has_set_aside() {
            // The new store is itself another copy of what it has made durable.
            needed = needed.union(&store.assigned().without(&copied));
        }
        let unread = search.read.values().fold(needed.clone(), |unread, read| unread.without(read));
        let (peer, snapshot, question) = if let Some(unread) = unread.ranges().first() {
            search.round = None;
            let (range, spec) = subscriber.topology().ranges.get(&unread.start);
            let any =
                spec.replicas.iter().copied().filter(|it| *it != context.me).choose(&mut context.random);
            match (search.source.as_ref().filter(|source| spec.replicas.contains(&source.peer)), any) {
                (None, None) => return Step::WaitUntil(Time::NEVER),
                (None, Some(peer)) => (peer, present, Question::Durable),
                (Some(&Source { peer, ref flushed, readable_from, .. }), _) => {
                    let flushed = flushed.around(&unread.start);
                    let Some(keys) = flushed.and_then(|keys| keys.intersection(unread)?.intersection(range))
                    else {
                        (search.source, search.paused_until) = (None, now + PAUSE);
                        return Step::WaitUntil(search.paused_until);
                    };
                    if readable_from.is_none_or(|epoch| epoch > store.applied()) {
                        return Step::WaitUntil(Time::NEVER);
                    }
                    (peer, store.applied(), Question::Contents(keys))
                }
            }
        } else if store.row_log.is_wanted()
            && (store.engine.has_set_aside() || self.files.iter().any(Store::<E>::loses_row_log_with))
            && let Some((peer, question)) =
                search.unread_log(store.row_log.owed_after(), present, now + self.flush_timeout)
        {
            search.round = None;
            (peer, present, Question::RowLog(question))
        } else {
            let (epoch, deadline) = (present.max(durable.epoch), now + self.flush_timeout);
            let round = search.round.get_or_insert(Round { epoch, deadline, vouched: KeySet::default() });
            let unvouched = needed.without(&round.vouched);
            let mut readers =
                search.read.iter().filter(|(_, read)| !read.intersection(&unvouched).is_empty());
            let Some((&peer, _)) = readers.next() else {
                let files = std::mem::take(&mut self.files);
                self.start_over();
                return Step::Release(files);
            };
            (peer, round.epoch, Question::Durable)
        };
        let timeout = if question == Question::Durable { self.timeout } else { self.page_timeout };
        let (id, until) = (context.random.random(), now + timeout);
        context.send(
            peer,
            Probe {
                id,
                era: store.era(),
                timeline: subscriber.seen().timeline(),
                snapshot,
                question: question.clone(),
            },
        );
        search.asked = Some(Asked { id, peer, question, until, finding: None });
        Step::WaitUntil(until)
    }
}

impl Search {
    /// A peer that we rely on, and the next page of its row log that it has yet to read.
    fn unread_log(&mut self, after: Epoch, through: Epoch, deadline: Time) -> Option<(NodeId, ReadLog)> {
        let start = LogPosition::start_of(after.next());
        self.read.iter().filter(|(_, keys)| !keys.is_empty()).find_map(|(peer, keys)| {
            let progress = self.log_read.entry(*peer).or_insert(LogRead { rest: start.clone(), deadline });
            let from = progress.rest.clone().max(start.clone());
            // With no table named, the peer reads the entries and sends none.
            let question =
                ReadLog { keys: keys.clone(), tables: Tables::Only(Vec::new()), from, wants_old_rows: true };
            (question.from.epoch <= through).then_some((*peer, question))
        })
    }

    fn take_answer(
        &mut self,
        Asked { peer, question, finding, .. }: Asked,
        subscriber: &mut Subscriber,
        now: Time,
        deadline: Time,
    ) {
        let read = self.read.entry(peer).or_default();
        match (question, finding, &mut self.round) {
            (Question::Contents(keys), Some(Finding::Contents { rest, .. }), _) => {
                let end = rest.map_or(keys.end.clone(), |rest| rest.start.min(keys.end));
                *read = read.with(KeyRange { start: keys.start, end });
                self.log_read.remove(&peer);
                return;
            }
            (Question::RowLog(_), Some(Finding::RowLog(page)), _) => {
                // A hole is passed over, since a peer does not vouch until it has filled its holes.
                let rest = match page.keys.is_empty() {
                    true => LogPosition::start_of(page.lacks_through.map_or(Epoch(u64::MAX), Epoch::next)),
                    false => page.rest,
                };
                self.log_read.insert(peer, LogRead { rest, deadline });
                return;
            }
            (Question::RowLog(_), ..) if self.log_read.get(&peer).is_none_or(|it| now >= it.deadline) => {
                *read = KeySet::default()
            }
            (Question::Durable, Some(Finding::Durable(keys)), None) => {
                let (flushed, ticket) = (keys.into_iter().collect(), subscriber.request_snapshot());
                self.source = Some(Source { peer, flushed, ticket, readable_from: None });
                return;
            }
            (Question::Durable, Some(Finding::Durable(keys)), Some(round)) => {
                let durable = read.intersection(&keys.into_iter().collect());
                round.vouched = round.vouched.union(&durable);
                if std::mem::replace(read, durable) == *read {
                    return;
                }
            }
            (Question::Durable, _, Some(round)) if now >= round.deadline => *read = KeySet::default(),
            _ => {}
        }
        (self.source, self.paused_until) = (None, now + PAUSE);
    }
}
