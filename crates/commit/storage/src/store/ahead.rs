//! Answers for the epochs that wait behind a large one, where the large one makes no difference.
//!
//! Their changes are written to the index at once, each with its own stamp, unless they are many or their key has an earlier
//! change that is still waiting. The logs and the bookkeeping follow when the epoch's turn comes.
//!
//! Invariant: for each key that is `known`, the index has every change up to `through`. For the others it has none but those of
//! the epoch whose turn it is.

use super::{PendingEpoch, Store};
use crate::engine::{Engine, Result};
use crate::fold::{by_key, emptied, runs};
use crate::version::table_prefix;
use protocol::{Epoch, HashSet, Key, KeyRange, KeySet, Topology, limits};
use std::ops::Range;

/// What a batch takes besides its changes.
const OVERHEAD_BYTES: usize = 128;
/// Rows that have yet to be fetched take no memory. They still count a little, so that their writers are throttled in the end.
const OMITTED_BYTES_DISCOUNT: u64 = 8;
/// Each full write buffer takes a flush, so a longer backlog shows that the disk is slower than the writers.
const MOST_BUFFERS_UNTHROTTLED: usize = 16;

pub struct Ahead {
    pub through: Epoch,
    /// How far the sequencer may take it to have got, in judging whether to hold writers back.
    pub counts_through: Epoch,
    /// The keys that were held when it began, but for those whose changes were too many to follow.
    pub known: KeySet,
    /// Of the changes that have been written ahead. Beyond the most, any further key that changes is no longer known.
    written_bytes: usize,
    /// Of all the batches that it has been shown since the large epoch. Beyond the most, it closes.
    stream_bytes: usize,
    /// Whether it may be shown more, which ends too once `known` is in very many pieces. Then the stream waits, as it does behind any epoch.
    pub is_open: bool,
}

impl<E: Engine> Store<E> {
    /// Begins with the large epoch itself, whose turn has come.
    pub fn look_ahead(&mut self, large: &mut PendingEpoch) -> Result<()> {
        let (through, known) = (self.applied, KeySet::clone(&self.held));
        self.ahead = Some(Ahead {
            through,
            counts_through: through,
            known,
            written_bytes: 0,
            stream_bytes: 0,
            is_open: true,
        });
        self.foresee(large)?;
        self.ahead_mut().stream_bytes = 0;
        Ok(())
    }

    /// Keeps only what has been applied, because the epochs that were foreseen never will be. It must then be loaded again.
    pub fn forget_foreseen(&mut self) -> Result<()> {
        self.unload().salvage(self.engine.batch_writer())?;
        self.engine.flush_and_wait()
    }

    fn ahead_mut(&mut self) -> &mut Ahead {
        self.ahead.as_mut().expect("the store is looking ahead")
    }

    /// Whether it could go on following the same stream.
    pub fn keeps_its_keys_in(&self, topology: &Topology) -> bool {
        let own = topology
            .ranges
            .pieces()
            .iter()
            .filter(|(_, spec)| spec.all_replicas().any(|it| it == self.owner.node));
        topology.era() == self.era()
            && own.map(|(keys, _)| keys.clone()).collect::<KeySet>() == self.assigned()
    }

    /// Notes that it has been shown every epoch up to `through`.
    pub fn foresee_through(&mut self, through: Epoch) {
        let unthrottled_bytes = self.config.write_buffer_bytes.saturating_mul(MOST_BUFFERS_UNTHROTTLED);
        let (most_bytes, ahead) = (self.config.most_foreseen_bytes, self.ahead_mut());
        (ahead.through, ahead.stream_bytes) = (through, ahead.stream_bytes + OVERHEAD_BYTES);
        if ahead.stream_bytes < unthrottled_bytes {
            ahead.counts_through = through;
        }
        ahead.is_open = ahead.stream_bytes < most_bytes && ahead.known.ranges().len() < limits::HINTS;
    }

    /// Writes what it can of the next epoch. It follows a table's changes in a bucket only if they are few and short.
    pub fn foresee(&mut self, pending: &mut PendingEpoch) -> Result<()> {
        let (epoch, changes) = (pending.epoch, &pending.changes);
        assert!(pending.is_unwritten(), "the deltas of {epoch} would be applied twice");
        let mut ahead = self.ahead.take().expect("the store is looking ahead");
        assert!(ahead.through < epoch, "{epoch} is foreseen after {}", ahead.through);
        if !pending.attachments.is_empty() {
            ahead.known =
                ahead.known.without(&pending.attachments.iter().map(|it| it.keys.clone()).collect());
        }
        let (mut unknown, mut left) = (Vec::new(), Vec::<Range<usize>>::new());
        let mut emptied_tables = HashSet::<Key>::default();
        let mut leave = |part: Range<usize>| match left.last_mut() {
            Some(last) if last.end == part.start => last.end = part.end,
            _ => left.push(part),
        };
        for (offsets, first, last) in runs(changes, table_prefix) {
            let run = changes.between(offsets.clone());
            let empties_tables = [first, last].into_iter().any(|key| KeyRange::emptied_by(key).is_some());
            if empties_tables {
                let tables = by_key(&run).filter_map(|(key, operations)| emptied(key, &operations));
                unknown.extend(tables.inspect(|table| _ = emptied_tables.insert(table.start.clone())));
            }
            if empties_tables
                || emptied_tables.contains(table_prefix(first))
                || offsets.len() > limits::CHUNK_BYTES
                || pending.omitted_bytes > 0 && run.omitted_bytes() > 0
                || ahead.written_bytes > self.config.most_foreseen_bytes
                || runs(&run, |key| key).nth(self.config.most_foreseen_keys).is_some()
            {
                unknown.push(KeyRange { start: first.into(), end: Key::from(last).successor() });
                leave(offsets);
                continue;
            }
            for (part, key, _) in runs(&run, |key| key) {
                if ahead.known.around(key).is_some() {
                    ahead.written_bytes += part.len();
                    self.write_rows(epoch, &run.between(part))?;
                } else {
                    leave(offsets.start + part.start..offsets.start + part.end);
                }
            }
        }
        if !unknown.is_empty() {
            ahead.known = ahead.known.without(&unknown.into_iter().collect());
        }
        ahead.stream_bytes +=
            (changes.cost_bytes() + pending.omitted_bytes / OMITTED_BYTES_DISCOUNT) as usize;
        pending.to_write = left.into_iter().rev().map(|part| changes.between(part)).collect();
        self.ahead = Some(Ahead { through: epoch, ..ahead });
        Ok(())
    }
}
