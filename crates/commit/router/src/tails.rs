//! Keeps a tail open at the leader of every journal.
//!
//! Credit is given back as entries are merged, so what waits for a cut is bounded. When it runs out
//! the journal stops pushing, we report nothing new, and the cuts wait for us or for our peer router.

use crate::Config;
use crate::digests::Digests;
use crate::merge::Merger;
use flow::credit;
use protocol::message::tail::{BatchDigest, Slice, SliceDigests, Tail, ToJournal};
use protocol::{Context, JournalId, NodeId, Time, Topology};
use rand::Rng;
use std::collections::BTreeMap;

/// What a slice says of its history.
pub enum Shown {
    Nothing,
    /// In version 9: the last digest that the journal has sent in this session, and that of this slice.
    Last(u32, BatchDigest),
    All(SliceDigests),
}

struct Session {
    replica: NodeId,
    number: u64,
    credit: credit::Receiver,
    /// The index up to which this session's own slices have come.
    through: u64,
    last_digest: u32,
    /// When to try the next replica, if this one has not answered.
    give_up_at: Time,
}

impl Session {
    fn open(replica: NodeId, context: &mut Context) -> Session {
        let number = context.random.random::<u64>() >> 32;
        Session {
            replica,
            number,
            credit: credit::Receiver::default(),
            through: 0,
            last_digest: 0,
            give_up_at: Time::NEVER,
        }
    }
}

#[derive(Default)]
pub struct Tails {
    sessions: BTreeMap<JournalId, Session>,
    /// The newest leader heard of for each journal, with its term.
    leaders: BTreeMap<JournalId, (u64, NodeId)>,
    /// They outlast a restart of the stream.
    digests: BTreeMap<JournalId, Digests>,
    /// Nothing needs doing before this, unless a message or a merge says otherwise.
    due: Time,
}

impl Tails {
    pub fn leader(&self, journal: JournalId) -> Option<NodeId> {
        self.leaders.get(&journal).map(|(_, leader)| *leader)
    }

    pub fn has_session(&self, journal: JournalId, number: u64) -> bool {
        self.sessions.get(&journal).is_some_and(|session| session.number == number)
    }

    pub fn close_all(&mut self) {
        self.sessions.clear();
        self.digests.values_mut().for_each(Digests::drop_unsettled);
        self.review();
    }

    /// The sequencer has stored these with the cut at which we start.
    pub fn note_covered(&mut self, digests: &[(JournalId, BatchDigest)]) {
        for (journal, digest) in digests {
            self.digests.entry(*journal).or_default().note_covered(*digest);
        }
    }

    /// Has the next tick look at every tail: credit may be due, or the journals have changed.
    pub fn review(&mut self) {
        self.due = Time::ZERO;
    }

    /// A large slice has come for a session that is closed. The open one's slices may be queued behind more of those, and
    /// to give it up too would add another window to that queue.
    pub fn note_stray(&mut self, journal: JournalId, config: &Config, now: Time) {
        if let Some(session) = self.sessions.get_mut(&journal) {
            session.give_up_at = session.give_up_at.max(now + config.slice_timeout());
        }
    }

    pub fn receive(
        &mut self,
        number: u64,
        slice: Slice,
        shown: Shown,
        merger: &mut Merger,
        context: &mut Context,
    ) {
        let session = self.sessions.get_mut(&slice.journal).filter(|session| session.number == number);
        let Some(session) = session else { return };
        session.credit.note_received(slice.cost_bytes());
        session.give_up_at = Time::NEVER;
        // The pieces of a large entry earn credit as they come, not when they are merged.
        if slice.unfinished {
            self.due = Time::ZERO;
        }
        // A lost slice keeps its credit for ever, even if the peer router has made up for its entries.
        let is_unbroken = slice.after <= session.through;
        let (mut is_same_history, mut digests) = (true, None);
        match shown {
            Shown::Last(previous, digest) if is_unbroken && slice.through.index > session.through => {
                is_same_history = std::mem::replace(&mut session.last_digest, digest.digest) == previous;
                if is_same_history {
                    self.digests.entry(slice.journal).or_default().add(digest);
                }
            }
            Shown::All(all) => digests = Some(all),
            Shown::Nothing | Shown::Last(..) => {}
        }
        session.through = session.through.max(slice.through.index);
        if !is_same_history || !merger.add_slice(slice, digests) || !is_unbroken {
            *session = Session::open(session.replica, context);
            self.review();
        }
    }

    pub fn redirect(&mut self, journal: JournalId, leader: NodeId, term: u64, context: &mut Context) {
        let known = self.leaders.get(&journal).map_or(0, |(term, _)| *term);
        let Some(session) = self.sessions.get_mut(&journal).filter(|_| term >= known) else { return };
        self.leaders.insert(journal, (term, leader));
        // A leader that was asked before it could serve has forgotten the question.
        if term > known || session.replica != leader || !session.credit.has_received() {
            *session = Session::open(leader, context);
            self.review();
        }
    }

    pub fn lost(&mut self, replica: NodeId, config: &Config, now: Time) {
        for session in self.sessions.values_mut().filter(|session| session.replica == replica) {
            session.give_up_at = session.give_up_at.min(now + config.replica_timeout / 4);
            self.due = self.due.min(session.give_up_at);
        }
    }

    pub fn tick(
        &mut self,
        merger: &mut Merger,
        topology: &Topology,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        if context.now < self.due {
            return self.due;
        }
        self.due = Time::NEVER;
        self.sessions.retain(|journal, _| topology.journals.contains_key(journal));
        self.digests.retain(|journal, _| topology.journals.contains_key(journal));
        let window_bytes = config.tail_window_bytes(topology.journals.len());
        for (&journal, spec) in &topology.journals {
            let Some(&first) = spec.replicas.first() else { continue };
            let leader = self.leader(journal).unwrap_or(first);
            let session = self.sessions.entry(journal).or_insert_with(|| Session::open(leader, context));
            if context.now >= session.give_up_at {
                let next = spec.replicas.iter().skip_while(|replica| **replica != session.replica).nth(1);
                *session = Session::open(next.copied().unwrap_or(first), context);
            }
            let digests = self.digests.entry(journal).or_default();
            let digest = merger.proof(journal).or(digests.settle(merger.settled(journal)));
            if session.credit.renew_at == Time::ZERO {
                digests.drop_unsettled();
                // A new session may be with a new leader. Entries of the old one must not use up its credit.
                merger.drop_uncommitted(journal);
                session.through = merger.committed(journal);
            }
            let unmerged_bytes = merger.unmerged_bytes(journal);
            if let Some(credit) =
                session.credit.renew(unmerged_bytes, window_bytes, config.renew_interval, context.now)
            {
                let tail = Tail {
                    session: session.number,
                    range: merger.range.clone(),
                    after: merger.committed(journal),
                    passed: merger.merged().epoch,
                    covered: merger.newest().position(journal),
                    settled: merger.settled(journal),
                    credit,
                };
                let message = match digest {
                    Some(digest) => ToJournal::TailWithDigest(tail, digest),
                    None => ToJournal::Tail(tail),
                };
                context.send(session.replica, message);
                session.give_up_at = session.give_up_at.min(context.now + config.slice_timeout());
            }
            self.due = self.due.min(session.credit.renew_at).min(session.give_up_at);
        }
        self.due
    }
}
