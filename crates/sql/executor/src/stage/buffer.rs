//! Gathers a load's records by bucket, so that each batch covers a narrow part of the key space.
//!
//! In the order of their arrival, a batch's records would lie all over it. Each would then cost storage a search
//! through cold memory, and every batch would involve every range.

use protocol::codec::{put_bytes, take_bytes};
use protocol::{AttemptId, BUCKETS, Change, Changes, ChangesBuilder, Key, Operation};

/// What a transaction counts for a write, beside its key and its value.
const RECORD_OVERHEAD_BYTES: usize = 32;
/// The memory that a transaction takes for a write of a new key, beside its value.
const MEMORY_PER_WRITE: usize = 192;
/// A longer key takes memory of its own, in each of its copies.
const INLINE_KEY_BYTES: usize = 24;

/// A row or an index entry.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub is_unique: bool,
}

impl<'a> Record<'a> {
    fn bytes(&self) -> usize {
        RECORD_OVERHEAD_BYTES + self.key.len() + self.value.len()
    }

    fn memory(&self) -> usize {
        let of_key = if self.key.len() > INLINE_KEY_BYTES { 3 * self.key.len() } else { 0 };
        MEMORY_PER_WRITE + of_key + self.value.len()
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.push(self.is_unique.into());
        put_bytes(out, self.key);
        put_bytes(out, self.value);
    }

    fn take(input: &mut &'a [u8]) -> Option<Record<'a>> {
        let is_unique = *input.split_off_first()? != 0;
        Some(Record { key: take_bytes(input).ok()?, value: take_bytes(input).ok()?, is_unique })
    }

    /// Orders nearly all records without a look at their keys.
    fn abbreviated_key(&self) -> u128 {
        let mut prefix = [0; 16];
        prefix.iter_mut().zip(self.key).for_each(|(place, byte)| *place = *byte);
        u128::from_be_bytes(prefix)
    }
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
        let mut order: Vec<_> = records.iter().map(|record| (record.abbreviated_key(), record)).collect();
        order.sort_unstable_by(|left, right| {
            governor::work(1);
            left.0.cmp(&right.0).then_with(|| left.1.key.cmp(right.1.key))
        });
        let (mut builder, mut unique_offsets) = (ChangesBuilder::with_capacity(bytes), Vec::new());
        let mut last = None;
        for (_, &Record { key, value, is_unique }) in governor::paced(order) {
            let is_repeated = last.replace(key) == Some(key);
            if is_repeated && !is_unique {
                // These are the entries of two rows with one primary key, which some other batch will report.
                // Until then the stream has to be well formed: no commit writes a key twice.
                continue;
            }
            if is_unique {
                if is_repeated {
                    return Err(key.into());
                }
                unique_offsets.push(builder.offset());
            }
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

    pub fn unique_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.unique_offsets.iter().map(|&offset| self.rows.key_at(offset))
    }

    pub fn has_unique(&self, key: &[u8]) -> bool {
        self.unique_offsets.binary_search_by(|&offset| self.rows.key_at(offset).cmp(key)).is_ok()
    }

    /// Makes the records ordinary writes of `transaction`.
    pub fn put_into(&self, transaction: &transaction::Transaction) -> transaction::Result<()> {
        governor::paced(self.rows.iter()).try_for_each(|change| {
            let Operation::Load(value) = change.operation else { unreachable!("a batch has only rows") };
            transaction.put(change.key.into(), self.rows.as_bytes().slice_ref(value))
        })
    }
}

#[derive(Default)]
struct Bucket {
    /// Records in the order of arrival.
    packed: Vec<u8>,
    /// How much of that has gone into batches.
    taken: usize,
}

pub struct Buffer {
    buckets: Vec<Bucket>,
    /// The bucket from which the next batch starts. It goes round.
    hand: usize,
    bytes: usize,
    /// What all the records so far would take as ordinary writes.
    pub memory_as_writes: usize,
}

impl Default for Buffer {
    fn default() -> Buffer {
        Buffer {
            buckets: (0..BUCKETS).map(|_| Bucket::default()).collect(),
            hand: 0,
            bytes: 0,
            memory_as_writes: 0,
        }
    }
}

impl Buffer {
    /// What the records would count for as ordinary writes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, record: Record) {
        self.bytes += record.bytes();
        self.memory_as_writes += record.memory();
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
                gathered += record.bytes();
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
            let bucket = &mut self.buckets[self.hand];
            bucket.taken = taken;
            if 2 * taken >= bucket.packed.len() {
                *bucket = Bucket { packed: bucket.packed[taken..].to_vec(), taken: 0 };
            }
        }
        Ok(batch)
    }

    /// Gives up the values of the records whose keys are `wanted`, freeing each bucket as it goes.
    pub fn into_values(self, wanted: impl Fn(&[u8]) -> bool) -> impl Iterator<Item = Vec<u8>> {
        self.buckets.into_iter().flat_map(move |bucket| {
            let mut rest = &bucket.packed[bucket.taken..];
            let records = std::iter::from_fn(|| Record::take(&mut rest));
            records
                .filter(|record| wanted(record.key))
                .map(|record| record.value.to_vec())
                .collect::<Vec<_>>()
        })
    }
}
