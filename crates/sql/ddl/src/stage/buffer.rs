//! Gathers a load's records by bucket, so that each batch covers a narrow part of the key space.
//!
//! In the order of their arrival, a batch's records would lie all over it. Each would then cost storage a search
//! through cold memory, and every batch would involve every range.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use protocol::codec::{put_varint, take_varint};
use protocol::{AttemptId, BUCKETS, Change, Changes, ChangesBuilder, Key, Operation, TableId};
use transaction::runs::Record;

/// What a transaction counts for a write, beside its key and its value.
const RECORD_OVERHEAD_BYTES: usize = 32;
/// The memory that a transaction takes for a write of a new key, beside its value.
const MEMORY_PER_WRITE: usize = 192;
/// A longer key takes memory of its own, in each of its copies.
const INLINE_KEY_BYTES: usize = 24;

/// What a transaction would count for it.
fn bytes_of(record: &Record) -> usize {
    RECORD_OVERHEAD_BYTES + record.key.len() + record.value.len()
}

fn memory_of(record: &Record) -> usize {
    let of_key = if record.key.len() > INLINE_KEY_BYTES { 3 * record.key.len() } else { 0 };
    MEMORY_PER_WRITE + of_key + record.value.len()
}

/// By their keys, and each key once. Fails with a unique key that is there twice.
pub(super) fn in_order<'a>(records: &'a [Record<'a>]) -> Result<Vec<&'a Record<'a>>, Key> {
    // That orders nearly all records without a look at their keys.
    let abbreviated = |key: &[u8]| {
        let mut prefix = [0; 16];
        prefix.iter_mut().zip(key).for_each(|(place, byte)| *place = *byte);
        u128::from_be_bytes(prefix)
    };
    let mut order: Vec<_> = records.iter().map(|record| (abbreviated(record.key), record)).collect();
    order.sort_unstable_by(|left, right| {
        governor::work(1);
        left.0.cmp(&right.0).then_with(|| left.1.key.cmp(right.1.key))
    });
    let mut distinct: Vec<&Record> = Vec::with_capacity(order.len());
    for (_, record) in governor::paced(order) {
        match distinct.last().is_some_and(|last| last.key == record.key) {
            true if record.is_unique => return Err(record.key.into()),
            // These are the entries of two rows with one primary key, which will be reported later.
            // Until then the stream has to be well formed: no commit writes a key twice.
            true => {}
            false => distinct.push(record),
        }
    }
    Ok(distinct)
}

/// The records of one commit, in the order of their keys.
#[derive(Default)]
pub struct Batch {
    pub rows: Changes,
    /// Rows that an earlier batch has stored, and that go.
    pub deleted: Vec<Key>,
    /// Where the unique ones start.
    unique_offsets: Vec<usize>,
}

impl Batch {
    /// Fails with a unique key that is there twice.
    fn of(records: &[Record], bytes: usize) -> Result<Batch, Key> {
        let order = in_order(records)?;
        let (mut builder, mut unique_offsets) = (ChangesBuilder::with_capacity(bytes), Vec::new());
        if let Some((key, places)) = note_of_places(order.iter().copied()) {
            builder.push(Change {
                key: &key,
                attempt: AttemptId::default(),
                operation: Operation::Note(&places),
            });
        }
        for &Record { key, value, is_unique, .. } in governor::paced(order) {
            unique_offsets.extend(is_unique.then(|| builder.offset()));
            builder.push(Change { key, attempt: AttemptId::default(), operation: Operation::Load(value) });
        }
        Ok(Batch { rows: builder.finish(), deleted: Vec::new(), unique_offsets })
    }

    /// Takes about `bytes` of `writes`, each a key and its row or none. They are in order, and known to be unique.
    pub fn of_writes<'a>(writes: impl Iterator<Item = (&'a Key, Option<&'a [u8]>)>, bytes: usize) -> Batch {
        let (mut builder, mut deleted) = (ChangesBuilder::default(), Vec::new());
        for (key, row) in governor::paced(writes) {
            match row.map(Operation::Load) {
                Some(operation) => builder.push(Change { key, attempt: AttemptId::default(), operation }),
                None => deleted.push(key.clone()),
            }
            if builder.offset() + deleted.len() * RECORD_OVERHEAD_BYTES >= bytes {
                break;
            }
        }
        Batch { rows: builder.finish(), deleted, unique_offsets: Vec::new() }
    }

    /// For a commit that only notes something.
    pub fn of_notes(notes: Changes) -> Batch {
        Batch { rows: notes, ..Batch::default() }
    }

    pub fn unique_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.unique_offsets.iter().map(|&offset| self.rows.key_at(offset))
    }

    pub fn has_unique(&self, key: &[u8]) -> bool {
        self.unique_offsets.binary_search_by(|&offset| self.rows.key_at(offset).cmp(key)).is_ok()
    }

    /// The keys of its new rows, by their places.
    pub fn keys_in_order(&self) -> Vec<Key> {
        let Some(Change { key, operation: Operation::Note(mut places), .. }) = self.rows.iter().next() else {
            return Vec::new();
        };
        let of_rows = Key::from(key);
        let rows = self.rows.iter().filter(|it| it.key[1..].starts_with(of_rows.columns()));
        let mut keys: Vec<_> = rows.map_while(|it| Some((take_varint(&mut places).ok()?, it.key))).collect();
        keys.sort_unstable();
        keys.into_iter().map(|(_, key)| key.into()).collect()
    }

    /// Makes the records ordinary writes of `transaction`.
    pub fn put_into(&self, transaction: &transaction::Transaction) -> transaction::Result<()> {
        governor::paced(self.rows.iter().filter(|it| it.operation.is_stored())).try_for_each(|change| {
            let Operation::Load(value) = change.operation else { unreachable!("a batch has only rows") };
            transaction.put(change.key.into(), self.rows.as_bytes().slice_ref(value))
        })
    }
}

/// What tells a reader of the row log the places of the rows among the `sorted` records, in the order of their keys.
/// Its own key names their storage, and comes before all of theirs.
fn note_of_places<'a>(sorted: impl Iterator<Item = &'a Record<'a>> + Clone) -> Option<(Key, Vec<u8>)> {
    let (first, row) = (sorted.clone().next()?, sorted.clone().find(|it| it.place.is_some())?);
    let mut places = Vec::new();
    sorted.filter_map(|it| it.place).for_each(|place| put_varint(&mut places, place));
    Some((Key::new(first.key[0], TableId::PLACES, &row.key[1..Key::PREFIX_LENGTH]), places))
}

#[derive(Default)]
struct Bucket {
    /// Records in the order of arrival.
    packed: Vec<u8>,
    /// How much of that has gone into batches.
    taken: usize,
}

impl Bucket {
    /// Lets go of all before `offset`.
    fn take_until(&mut self, offset: usize) {
        self.taken = offset;
        if 2 * offset >= self.packed.len() {
            *self = Bucket { packed: self.packed[offset..].to_vec(), taken: 0 };
        }
    }

    /// Takes the next record that has a place, and drops those before it.
    fn take_row(&mut self) -> Option<(u64, Vec<u8>)> {
        let mut rest = &self.packed[self.taken..];
        let row = std::iter::from_fn(|| Record::take(&mut rest))
            .find_map(|it| Some((it.place?, it.value.to_vec())));
        self.take_until(self.packed.len() - rest.len());
        row
    }
}

pub struct Buffer {
    buckets: Vec<Bucket>,
    /// The bucket from which the next batch starts. It goes round.
    hand: usize,
    bytes: usize,
    /// What all the records so far would take as ordinary writes.
    pub memory_as_writes: usize,
    /// What the new rows among them would add to a change list.
    pub step_bytes: usize,
    /// Of any value so far.
    pub longest_bytes: usize,
}

impl Default for Buffer {
    fn default() -> Buffer {
        Buffer {
            buckets: (0..BUCKETS).map(|_| Bucket::default()).collect(),
            hand: 0,
            bytes: 0,
            memory_as_writes: 0,
            step_bytes: 0,
            longest_bytes: 0,
        }
    }
}

impl Buffer {
    /// What the records would count for as ordinary writes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn memory(&self) -> usize {
        self.buckets.iter().map(|bucket| bucket.packed.capacity()).sum()
    }

    /// Bucket by bucket.
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.buckets.iter().flat_map(|bucket| Record::all_in(&bucket.packed[bucket.taken..]))
    }

    /// The new rows, bucket by bucket.
    pub fn rows(&self) -> impl Iterator<Item = &[u8]> {
        self.records().filter(|record| record.place.is_some()).map(|record| record.value)
    }

    /// Takes out the written records of each bucket. No batch may have been taken.
    pub fn take_buckets(&mut self) -> impl Iterator<Item = Vec<u8>> {
        assert!(self.buckets.iter().all(|bucket| bucket.taken == 0), "a batch has been taken");
        self.bytes = 0;
        self.buckets.iter_mut().map(|bucket| std::mem::take(&mut bucket.packed))
    }

    pub fn push(&mut self, record: Record) {
        self.bytes += bytes_of(&record);
        self.longest_bytes = self.longest_bytes.max(record.value.len());
        self.memory_as_writes += memory_of(&record);
        self.step_bytes += record.place.map_or(0, |_| transaction::Step::bytes_of_insert(record.key));
        record.write(&mut self.buckets[usize::from(record.key[0])].packed);
    }

    /// Takes out records of about `bytes` in all, or as many as there are. Fails with a unique key that is among them twice.
    pub fn take_batch(&mut self, bytes: usize) -> Result<Batch, Key> {
        let (wanted, mut gathered) = (bytes.min(self.bytes), 0);
        let (mut records, mut lengths) = (Vec::new(), Vec::new());
        for bucket in self.buckets.iter().cycle().skip(self.hand) {
            let mut rest = &bucket.packed[bucket.taken..];
            while gathered < wanted
                && let Some(record) = Record::take(&mut rest)
            {
                governor::work(1);
                gathered += bytes_of(&record);
                records.push(record);
            }
            lengths.push(bucket.packed.len() - rest.len());
            if gathered >= wanted {
                break;
            }
        }
        let batch = Batch::of(&records, gathered)?;
        self.bytes -= gathered;
        for (place, taken) in (self.hand..).zip(lengths) {
            self.hand = place % BUCKETS;
            self.buckets[self.hand].take_until(taken);
        }
        Ok(batch)
    }

    /// Gives up the new rows by their places, freeing the buckets as it goes.
    pub fn into_rows(mut self) -> impl Iterator<Item = Vec<u8>> {
        let mut next_in = move |bucket: usize| Some(Reverse((self.buckets[bucket].take_row()?, bucket)));
        let mut heads: BinaryHeap<_> = (0..BUCKETS).filter_map(&mut next_in).collect();
        std::iter::from_fn(move || {
            let Reverse(((_, row), bucket)) = heads.pop()?;
            heads.extend(next_in(bucket));
            Some(row)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_has_no_key_twice() {
        let keys = |is_unique| {
            let records = [b"b", b"a", b"b"].map(|key| Record { key, value: b"", is_unique, place: None });
            Batch::of(&records, 0).map(|batch| Vec::from_iter(batch.rows.iter().map(|it| it.key.to_vec())))
        };
        assert_eq!(keys(false), Ok(vec![b"a".to_vec(), b"b".to_vec()]));
        assert_eq!(keys(true), Err(b"b"[..].into()));
    }
}
