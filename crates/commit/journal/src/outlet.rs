//! Serves slices of the log to routers.
//!
//! Invariant: nothing is queued for a router. A tail is a cursor into the log with some credit, and
//! a fetch is answered or refused in the turn in which it arrives.

use crate::{Config, batch};
use consensus::Group;
use flow::{TokenBucket, credit};
use protocol::message::append::Entry;
use protocol::message::tail::{BatchDigest, Fetch, Fetched, FromJournal, Missing, Slice, SliceDigests, Tail};
use protocol::{
    ClusterVersion, Context, Epoch, Fatal, JournalId, KeyRange, NodeId, Position, Time, Topology,
};
use std::collections::BTreeMap;

/// Any more in one turn are refused.
const FETCHES_PER_TURN: usize = 64;

pub struct Outlet {
    config: Config,
    /// It decides which digests every router can read.
    pub cluster_version: ClusterVersion,
    cursors: BTreeMap<NodeId, Cursor>,
    fetches: Vec<(NodeId, Fetch)>,
    /// For reading the old log.
    replay_quota: TokenBucket,
    /// The appends up to this index have added to the quota.
    paced_through: u64,
    counters: Counters,
}

struct Cursor {
    /// As last renewed, except that `after` moves on.
    tail: Tail,
    credit: credit::Sender,
    is_owed_answer: bool,
    /// That of the last batch with entries that the session has been sent.
    last_digest: Option<BatchDigest>,
    expires: Time,
}

#[derive(Default)]
struct Counters {
    slices: u64,
    fetches: u64,
    fetches_refused: u64,
}

/// A run of the log, read once for all who are at the same place.
struct Stretch {
    after: u64,
    through: Position,
    /// The entries up to here are known to be committed.
    committed: Position,
    unpacked: batch::Unpacked,
    /// Those of its batches with entries.
    digests: Vec<BatchDigest>,
}

impl Stretch {
    /// Every large entry that begins no later than `finished` is committed whole, or will never count.
    fn read(group: &Group, after: u64, finished: u64, limit_bytes: u64) -> Result<Stretch, Fatal> {
        let batches = group.read_through(after + 1, finished, limit_bytes)?;
        let here =
            || Position { index: after, term: group.term_at(after).expect("the cursor is in the log") };
        let through = batches.last().map_or_else(here, |(position, _)| *position);
        assert_eq!(through.index, after + batches.len() as u64, "the batches after {after} have a gap");
        let is_committed =
            |last: Position| last.index <= finished && group.term_at(last.index) == Some(last.term);
        let mut committed = group.applied().min(through);
        // Not at the end of an earlier term, or the router would drop that batch, and take the next for a gap.
        if committed.term == group.term()
            && group.read(committed.index, 0)?.first().is_some_and(batch::has_only_a_cut)
        {
            // A term begins with an empty entry, so the one before is of the same term.
            committed.index -= 1;
        }
        let digests = batches.iter().filter(|it| batch::has_entries(it)).map(batch::digest).collect();
        Ok(Stretch { after, through, committed, unpacked: batch::unpack(&batches, is_committed)?, digests })
    }

    /// `follows` spares a search of the log.
    fn slice_digests(&self, follows: Option<BatchDigest>, group: &Group) -> SliceDigests {
        // A slice of no batch is joined to nothing.
        let search = || batch::last_digest(1..=self.after, group);
        let follows = if self.through.index > self.after { follows.or_else(search) } else { None };
        SliceDigests { follows, batches: self.digests.clone() }
    }

    fn slice(&self, journal: JournalId, range: &KeyRange, passed: Option<Epoch>) -> Slice {
        let cut_down = |(position, entry): &(Position, Entry)| {
            let changes = entry.changes.slice(range);
            (!changes.is_empty()).then_some((position.index, Entry { changes, ..*entry }))
        };
        let entries = self
            .unpacked
            .entries
            .iter()
            .filter(|(_, entry)| Some(entry.deadline) > passed)
            .filter_map(cut_down)
            .collect();
        Slice {
            journal,
            after: self.after,
            through: self.through,
            committed: self.committed,
            entries,
            unfinished: self.unpacked.unfinished,
        }
    }
}

impl Outlet {
    pub fn new(config: &Config) -> Outlet {
        Outlet {
            config: config.clone(),
            cluster_version: ClusterVersion::OLDEST,
            cursors: BTreeMap::new(),
            fetches: Vec::new(),
            replay_quota: TokenBucket::new(config.replay_bytes_per_second),
            paced_through: 0,
            counters: Counters::default(),
        }
    }

    pub fn tail(&mut self, router: NodeId, mut tail: Tail, now: Time) {
        let (mut credit, mut last_digest) = (credit::Sender::new(tail.credit), None);
        if let Some(old) = self.cursors.remove(&router).filter(|old| old.tail.session == tail.session) {
            tail.after = old.tail.after;
            (credit, last_digest) = (old.credit, old.last_digest);
            credit.update(tail.credit);
        }
        let expires = now + self.config.tail_lifetime;
        self.cursors.insert(router, Cursor { tail, credit, is_owed_answer: true, last_digest, expires });
    }

    pub fn drop_tail(&mut self, router: NodeId) {
        self.cursors.remove(&router);
    }

    pub fn drop_tails(&mut self) {
        self.cursors.clear();
    }

    pub fn fetch(&mut self, router: NodeId, fetch: Fetch, journal: Option<JournalId>, context: &mut Context) {
        if journal == Some(fetch.journal) && self.fetches.len() < FETCHES_PER_TURN {
            self.fetches.push((router, fetch));
        } else {
            context.send(router, FromJournal::Fetched { id: fetch.id, slice: Err(Missing::Unavailable) });
        }
    }

    /// A fixed quota would leave a laggard behind for good once appends outran it. So whatever is appended may also
    /// be read once more for each router. A shard has two, and a laggard is replayed to by one.
    pub fn keep_pace(&mut self, group: &Group, topology: &Topology) {
        let paced_through = std::mem::replace(&mut self.paced_through, group.last().index);
        if let bytes @ 1.. = group.bytes_after(paced_through) {
            self.replay_quota.earn(bytes * topology.shards.values().flatten().count() as u64);
        }
    }

    /// Tails are served as far as index `finished`.
    pub fn serve(
        &mut self,
        journal: JournalId,
        finished: u64,
        group: &Group,
        context: &mut Context,
    ) -> Result<(), Fatal> {
        assert!(
            finished <= group.last().index,
            "{finished} is served from a log that ends at {:?}",
            group.last()
        );
        self.push(journal, finished, group, context)?;
        for (router, fetch) in std::mem::take(&mut self.fetches) {
            let answer = self.answer(&fetch, group, context.now)?;
            self.counters.fetches += 1;
            self.counters.fetches_refused += u64::from(answer.is_err());
            context.send(router, FromJournal::fetched(fetch.id, answer));
        }
        Ok(())
    }

    /// At most one slice for each router in a turn, so that one far behind does not hold up appends.
    fn push(
        &mut self,
        journal: JournalId,
        finished: u64,
        group: &Group,
        context: &mut Context,
    ) -> Result<(), Fatal> {
        self.cursors.retain(|router, Cursor { tail, expires, .. }| {
            let is_trimmed = tail.after < group.base().index;
            if is_trimmed {
                context.send(*router, FromJournal::Trimmed { journal, session: tail.session });
            }
            // A router that is ahead of a leader's log has heard from a newer leader.
            !is_trimmed && tail.after <= finished && context.now < *expires
        });
        let mut shared: Option<Stretch> = None;
        for (router, cursor) in &mut self.cursors {
            let after = cursor.tail.after;
            let through = if cursor.credit.has_credit() { finished } else { after };
            if !std::mem::take(&mut cursor.is_owed_answer) && through == after {
                continue;
            }
            let stretch =
                match shared.take_if(|shared| (shared.after, shared.through.index) == (after, through)) {
                    Some(stretch) => stretch,
                    None => Stretch::read(group, after, through, self.config.batch_bytes)?,
                };
            let stretch = shared.insert(stretch);
            let slice = stretch.slice(journal, &cursor.tail.range, Some(cursor.tail.passed));
            assert_eq!(slice.after, after, "{router} would be sent a slice that does not follow its last");
            cursor.tail.after = slice.through.index;
            cursor.credit.note_sent(slice.cost_bytes());
            if cursor.tail.after < finished && cursor.credit.has_credit() {
                context.waker.wake_by_ref();
            }
            self.counters.slices += 1;
            let session = cursor.tail.session;
            let digest = stretch.digests.last().copied();
            let message = match digest {
                _ if self.cluster_version >= ClusterVersion::V10 => {
                    let digests = stretch.slice_digests(cursor.last_digest, group);
                    FromJournal::SliceWithDigests { session, slice, digests }
                }
                Some(digest) => {
                    let previous_digest = cursor.last_digest.map_or(0, |it| it.digest);
                    FromJournal::SliceWithDigest { session, slice, digest, previous_digest }
                }
                None => FromJournal::Slice { session, slice },
            };
            cursor.last_digest = digest.or(cursor.last_digest);
            context.send(*router, message);
        }
        Ok(())
    }

    /// Needs no leader, and no word from the peers after a restart: `through` is known to be
    /// committed, and a log that matches it there matches it everywhere before.
    fn answer(&mut self, fetch: &Fetch, group: &Group, now: Time) -> Result<Fetched, Fatal> {
        let Fetch { after, through, .. } = *fetch;
        if after < group.base().index {
            return Ok(Err(Missing::Trimmed));
        }
        let holds = group.term_at(through.index) == Some(through.term);
        // The quota is for laggards. A router that lacks recent entries is holding up everyone.
        let is_old = group.bytes_after(after) > self.config.group.cache_bytes;
        if !holds || after >= through.index || (is_old && now < self.replay_quota.ready_at()) {
            return Ok(Err(Missing::Unavailable));
        }
        let stretch =
            Stretch::read(group, after, through.index, self.config.batch_bytes.min(fetch.limit_bytes))?;
        if is_old {
            let bytes = group.bytes_after(after) - group.bytes_after(stretch.through.index);
            self.replay_quota.spend(bytes, now);
        }
        let slice = Slice { committed: stretch.through, ..stretch.slice(fetch.journal, &fetch.range, None) };
        let digests =
            (self.cluster_version >= ClusterVersion::V10).then(|| stretch.slice_digests(None, group));
        Ok(Ok((slice, digests)))
    }

    pub fn metrics(&self) -> [(&'static str, u64); 4] {
        [
            ("journal_tails", self.cursors.len() as u64),
            ("journal_slices_total", self.counters.slices),
            ("journal_fetches_total", self.counters.fetches),
            ("journal_fetches_refused_total", self.counters.fetches_refused),
        ]
    }
}
