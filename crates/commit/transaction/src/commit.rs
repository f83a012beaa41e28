//! Committing: attempts, one after another, until one is not void.
//!
//! Invariant: a new attempt is made only once the last is known never to commit, so at most one does.

pub(crate) mod attempts;
pub(crate) mod journals;
pub(crate) mod outcome;

use crate::commit::attempts::{Attempt, Fate};
use crate::state::State;
use crate::state::buffer::{Target, Write};
use crate::state::schema::{Guard, guard_key};
use crate::{Config, Error, Isolation, Result, Transaction, Wait};
use protocol::message::check::{Access, ClaimMode, Footprint, Refusal};
use protocol::row::{Columns, Delta};
use protocol::{
    AttemptId, Change, Changes, ChangesBuilder, Epoch, Key, Node, NodeId, Operation, TableId, Topology,
};
use std::collections::BTreeMap;
use std::hash::BuildHasher;

/// How many large commits each checker's seat lets be under way at once.
const LANES_OF_A_SEAT: u64 = 4;

impl Error {
    pub(crate) fn changed(key: Key) -> Error {
        if key.table() == Some(TableId::SCHEMA) { Error::SchemaChanged } else { Error::Conflict(key) }
    }
}

impl Transaction {
    /// Returns the commit's epoch, or `None` if there was nothing to write. Drop the transaction
    /// afterwards, whatever the result.
    pub async fn commit(&self) -> Result<Option<Epoch>> {
        self.state().schema.check_current()?;
        self.record_outcome();
        if !self.state().writes.changes_anything() {
            return Ok(None);
        }
        self.snapshot().await?;
        let config = self.database.config();
        let serializable = self.state().isolation == Isolation::Serializable;
        let can_validate = self.state().reads.is_complete();
        if serializable && !can_validate {
            return Err(Error::TooLarge("reads too many separate rows to be serializable"));
        }
        let mut validated = serializable || can_validate && self.state().writes.has_deltas();
        let mut must_validate = serializable;
        let (mut voids, mut pause, mut give_up) = (0, config.retry_after, None);
        let lane = self.lane();
        loop {
            let mut obstacle = Error::Unavailable("a journal");
            if let Some(lane) = &lane {
                // The commit is right without it, and will find out for itself if a checker is gone.
                _ = self.claim(lane, ClaimMode::Exclusive, Wait::Forever).await;
            }
            let fate = self.attempt(validated, voids).await?;
            if let Fate::Refused(Refusal::Changed(key) | Refusal::Claimed(key) | Refusal::Pending(key)) =
                &fate
            {
                self.database.note_contention(key);
            }
            if let (Some(lane), Fate::Refused(Refusal::Changed(_) | Refusal::Claimed(_))) = (&lane, &fate) {
                // We may have to wait for the row, and whoever has it may be waiting for this lane.
                self.leave_place(lane);
            }
            match fate {
                Fate::Committed(epoch) => return Ok(Some(epoch)),
                Fate::Unknown => return Err(Error::OutcomeUnknown),
                Fate::Void => voids += 1,
                Fate::Refused(Refusal::Changed(key)) if can_validate && self.only_adds_to(&key) => {
                    // The row was replaced. Its place in the queue keeps that from happening again.
                    let changed = self.claim(&key, ClaimMode::Add, Wait::Forever).await?;
                    let epoch = changed.ok_or(Error::Conflict(key.clone()))?.epoch;
                    self.refresh(key.clone(), epoch).await?;
                    (validated, must_validate, obstacle) = (true, true, Error::Conflict(key));
                }
                Fate::Refused(Refusal::Changed(key))
                    if must_validate || !validated || self.state().writes.get(&key).is_some() =>
                {
                    return Err(Error::changed(key));
                }
                Fate::Refused(Refusal::TooOld) if must_validate || !validated => {
                    self.reread_at_new_snapshot().await?;
                    obstacle = Error::SnapshotTooOld;
                }
                // Snapshot isolation allows a stale read, at the price of exclusive deltas.
                Fate::Refused(Refusal::Changed(_) | Refusal::TooOld) => validated = false,
                Fate::Refused(Refusal::Claimed(key)) => {
                    self.queue_for(key.clone(), validated).await?;
                    // A turn may be any time in coming.
                    give_up = None;
                    obstacle = Error::Conflict(key);
                }
                Fate::Refused(refusal) => {
                    voids += u32::from(refusal == Refusal::Late);
                    self.database.sleep(pause).await;
                    pause = (2 * pause).min(config.ask_again_after);
                    obstacle = if let Refusal::Pending(key) = refusal {
                        Error::changed(key)
                    } else {
                        Error::Overloaded
                    };
                }
            }
            let now = self.database.now();
            if now >= *give_up.get_or_insert(now + config.commit_patience) {
                return Err(obstacle);
            }
        }
    }

    /// The key that a large commit claims before it makes an attempt. Too many at once would all
    /// miss their deadlines and be made again, whereas a claim can wait for any time at no cost.
    fn lane(&self) -> Option<Key> {
        let state = self.state();
        if state.writes.bytes() <= self.database.config().large_commit_bytes {
            return None;
        }
        // The seat of a key taken at random, so that seats are queued for as much as they are used.
        let chance = foldhash::fast::FixedState::default().hash_one(state.id);
        let (key, _) = state.writes.iter().nth(chance as usize % state.writes.iter().len())?;
        let bucket = self.database.topology().checkers.get(key).0.start.bucket();
        Some(Key::new(bucket, TableId::LANES, &[((chance >> 32) % LANES_OF_A_SEAT) as u8]))
    }

    async fn attempt(&self, validated: bool, voids: u32) -> Result<Fate> {
        let topology = self.database.seated_topology().await?;
        let (fate, asked, transaction) = {
            let mut state = self.state();
            state.places.note_activity();
            let id = self.database.attempt_id();
            let footprints = state.footprints(&topology, validated, self.database.config());
            let changes = state.changes(
                id,
                &footprints,
                self.database.receipt_key(),
                self.database.config().row_piece_bytes,
            );
            let asked: Vec<NodeId> = footprints.keys().copied().collect();
            let (transaction, generation) = (state.id, topology.generation);
            (
                self.database.attempt(Attempt { id, transaction, generation, footprints, changes, voids }),
                asked,
                transaction,
            )
        };
        let fate = fate.await;
        if let Fate::Committed(_) = fate {
            // These see the commit in their streams, and free its claims unasked.
            self.database
                .checkers(|checkers| checkers.end_lease(transaction, |checker| asked.contains(&checker)));
        }
        Ok(fate)
    }

    fn only_adds_to(&self, key: &Key) -> bool {
        matches!(self.state().writes.get(key), Some(Write::Add { locked: false, .. }))
    }

    /// Waits behind those who claimed a key that this transaction writes without a claim.
    async fn queue_for(&self, key: Key, validated: bool) -> Result<()> {
        let adds = self.state().writes.get(&key).is_some_and(|write| !write.access(validated).exclusive);
        let mode = if adds { ClaimMode::Add } else { ClaimMode::Exclusive };
        // It has had its turn and lost it, and the rival may be waiting for its other rows. To queue again
        // would make a deadlock that is no fault of either.
        if self.state().places.holds(&key, mode) {
            return Err(Error::Conflict(key));
        }
        // If the row changed, the next attempt finds out whether that matters.
        if self.claim(&key, mode, Wait::Forever).await?.is_some_and(|news| news.has_turn) {
            self.state().places.hold(&key, mode);
        }
        Ok(())
    }
}

impl State {
    /// What each checker must confirm: writes and required reads, and if `validated` every read.
    pub(crate) fn footprints(
        &self,
        topology: &Topology,
        validated: bool,
        config: &Config,
    ) -> BTreeMap<NodeId, Footprint> {
        let snapshot = self.snapshot.expect("a snapshot is taken before any check");
        let blank = || Footprint { generation: topology.generation, snapshot, ..Footprint::default() };
        let checker = |seat: &Option<protocol::CheckerSeat>| seat.expect("every seat is filled").node;
        let mut footprints = BTreeMap::<NodeId, Footprint>::new();
        let mut keys: Vec<(Key, Access)> = Vec::with_capacity(16);
        for (key, write) in self.writes.iter() {
            keys.push((key.clone(), write.access(validated)));
            if let Write::Add { counters, .. } = write {
                let footprint =
                    footprints.entry(checker(&topology.checkers.get(key).1)).or_insert_with(blank);
                footprint.counters.extend(counters.iter().map(|counter| (key.clone(), *counter)));
            }
        }
        // The id outlives the statement that asked for it, so no refresh may pass over its outcome.
        keys.extend(self.public_id.map(|id| (outcome::key_of(id), Access::reading(Columns::ALL))));
        for &Guard { table, .. } in self.schema.guards.iter().filter(|guard| validated || guard.required) {
            // Any bucket will do, so take one whose checker is asked anyway.
            let written = keys.iter().find(|(key, _)| key.table() == Some(table)).or(keys.first());
            if let Some(bucket) = written.map(|(key, _)| key.bucket()) {
                keys.push((guard_key(bucket, table), Access::reading(Columns::NONE)));
            }
        }
        let reads = self.summarised_reads(if validated { config.most_exact_reads } else { usize::MAX });
        for read in reads.iter().filter(|read| validated || read.required) {
            match &read.target {
                Target::Key(key) => keys.push((key.clone(), Access::reading(read.columns))),
                Target::Range(range) => {
                    for (part, seat) in topology.checkers.divide(range) {
                        footprints
                            .entry(checker(seat))
                            .or_insert_with(blank)
                            .ranges
                            .push((part, read.columns));
                    }
                }
            }
        }
        keys.sort_by(|a, b| a.0.cmp(&b.0));
        keys.dedup_by(|later, first| {
            let same = later.0 == first.0;
            if same {
                first.1 = first.1.union(later.1);
            }
            same
        });
        for (key, access) in keys {
            footprints
                .entry(checker(&topology.checkers.get(&key).1))
                .or_insert_with(blank)
                .keys
                .push((key, access));
        }
        footprints
    }

    /// The write set, the receipt, and a mark for each checker that would not otherwise see it.
    fn changes(
        &self,
        attempt: AttemptId,
        footprints: &BTreeMap<NodeId, Footprint>,
        receipt: Key,
        row_piece_bytes: usize,
    ) -> Changes {
        let only_read =
            footprints.values().filter(|part| !part.keys.iter().any(|(_, access)| access.changes()));
        let mut marks: Vec<&Key> = only_read
            .filter_map(|part| {
                part.keys.first().map(|(key, _)| key).or(part.ranges.first().map(|(range, _)| &range.start))
            })
            .chain([&receipt])
            .collect();
        marks.sort_unstable();
        let mut marks =
            marks.into_iter().map(|key| Change { key, attempt, operation: Operation::Mark }).peekable();

        let mut builder = ChangesBuilder::with_capacity(self.writes.bytes() + 64);
        let mut delta = Vec::new();
        for (key, write) in self.writes.iter() {
            while let Some(mark) = marks.next_if(|mark| mark.key < &key[..]) {
                builder.push(mark);
            }
            let operation = match write {
                Write::Put(row) => {
                    for operation in Operation::put_in_pieces(row, row_piece_bytes) {
                        builder.push(Change { key, attempt, operation });
                    }
                    continue;
                }
                Write::Delete => Operation::Delete,
                Write::Touch => Operation::Touch,
                Write::Add { counters, .. } => {
                    Operation::Add(Delta::encode(counters.iter().map(|c| (c.column, c.amount)), &mut delta))
                }
            };
            builder.push(Change { key, attempt, operation });
        }
        marks.for_each(|mark| builder.push(mark));
        builder.finish()
    }
}
