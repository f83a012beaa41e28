//! Keys, and ranges of them.
//!
//! A key is `bucket · table · columns`, and everything below SQL orders keys as plain bytes. The
//! bucket is a hash of the first key column, so every table is spread over the whole key space and
//! stays ordered within each bucket. Reading a table in order is a merge of 256 scans.
//!
//! The table is not hashed. So the rows that one customer or one event has in several tables lie
//! together, and a transaction that changes them all asks one checker.

use crate::TableId;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

/// Shards and partitions start out as whole buckets, so there are no more of them than this.
pub const BUCKETS: usize = 256;

/// The most bytes that a key holds in place.
const SHORT_BYTES: usize = 30;

/// Most keys are short. Those need no allocation, and are copied and compared a word at a time.
#[derive(Clone, PartialEq, Eq)]
pub struct Key(Form);

#[derive(Clone, PartialEq, Eq)]
enum Form {
    /// The bytes beyond its length are zero.
    Short { length: u8, bytes: [u8; SHORT_BYTES] },
    /// Only if it does not fit in place.
    Long(Vec<u8>),
}

const _: () = assert!(size_of::<Option<Key>>() == 32);

const FIRST_HASH: u64 = 0xcbf2_9ce4_8422_2325;

#[inline]
fn hash_on(hash: u64, bytes: &[u8]) -> u64 {
    bytes.iter().fold(hash, |hash, byte| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3))
}

#[inline]
fn bucket_of_hash(hash: u64) -> u8 {
    ((hash ^ (hash >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

impl Key {
    /// The length of a key's bucket and table.
    pub const PREFIX_LENGTH: usize = 5;

    #[inline]
    pub fn new(bucket: u8, table: TableId, columns: &[u8]) -> Key {
        let [first, second, third, fourth] = table.0.to_be_bytes();
        let mut key = Key::from(&[bucket, first, second, third, fourth][..]);
        key.extend(columns);
        key
    }

    /// The bucket of the rows, of any table, whose first key column is encoded as `first_column`.
    /// Stored data depends on this function: FNV-1a, then a multiplication to mix it.
    pub fn bucket_for(first_column: &[u8]) -> u8 {
        bucket_of_hash(hash_on(FIRST_HASH, first_column))
    }

    /// The least two bytes that, after `beginning`, make a first column of this bucket.
    pub fn ending_in_bucket(beginning: &[u8], bucket: u8) -> Option<u16> {
        let hash = hash_on(FIRST_HASH, beginning);
        (0..=u8::MAX).find_map(|high| {
            let hash = hash_on(hash, &[high]);
            let low = (0..256u16).find(|low| bucket_of_hash(hash_on(hash, &[*low as u8])) == bucket)?;
            Some(u16::from(high) << 8 | low)
        })
    }

    /// The same table and columns in another bucket.
    pub fn in_bucket(&self, bucket: u8) -> Key {
        let mut key = self.clone();
        key.set_bucket(bucket);
        key
    }

    #[inline]
    pub fn set_bucket(&mut self, bucket: u8) {
        self.bytes_mut()[0] = bucket;
    }

    /// Before every key.
    pub fn start() -> Key {
        Key::default()
    }

    /// After every key that can be written.
    pub fn end() -> Key {
        Key::new(u8::MAX, TableId(u32::MAX), &[])
    }

    /// Holds a row while a backup is being restored, and for good if that is never finished. It is the
    /// first of SQL's keys, so whoever reads the catalog meets it.
    pub fn unfinished_restore() -> Key {
        Key::new(0, TableId::FIRST_FOR_SQL, &[])
    }

    /// The key whose deletion deletes every row that `table` has in `bucket`. Checkers see one key and not
    /// those rows, so it is only for a table that no transaction can use any more.
    pub fn to_empty(bucket: u8, table: TableId) -> Key {
        Key::new(bucket, TableId::EMPTIED, &table.0.to_be_bytes())
    }

    /// The key that a new child of this row shares, and that `FOR UPDATE` takes. It comes before the row in their bucket, so
    /// whoever waits for it does not hold the row yet.
    pub fn parent_lock(&self) -> Key {
        let mut lock = Key::new(self.bucket(), TableId::PARENT_LOCKS, self.columns());
        // The table comes last, since a forecast makes a key of values and a constant ending.
        lock.extend(&self[1..Key::PREFIX_LENGTH]);
        lock
    }

    pub fn is_parent_lock(&self) -> bool {
        self.table() == Some(TableId::PARENT_LOCKS)
    }

    /// The row whose [parent lock](Self::parent_lock) this is, or else the key itself.
    pub fn locked_row(&self) -> Key {
        match self.is_parent_lock().then(|| self.columns().split_last_chunk()).flatten() {
            Some((columns, table)) => Key::new(self.bucket(), TableId(u32::from_be_bytes(*table)), columns),
            None => self.clone(),
        }
    }

    #[inline]
    pub fn bucket(&self) -> u8 {
        self.first().copied().unwrap_or(0)
    }

    /// `None` for a boundary that is too short to name a table.
    #[inline]
    pub fn table(&self) -> Option<TableId> {
        Some(TableId(u32::from_be_bytes(self.get(1..Self::PREFIX_LENGTH)?.try_into().ok()?)))
    }

    /// The first table that has keys from this boundary on.
    pub fn first_table(&self) -> TableId {
        TableId(u32::from_be_bytes([1, 2, 3, 4].map(|place| self.get(place).copied().unwrap_or(0))))
    }

    /// The part that orders a table's rows across buckets.
    #[inline]
    pub fn columns(&self) -> &[u8] {
        self.get(Self::PREFIX_LENGTH..).unwrap_or_default()
    }

    #[inline]
    pub fn extend(&mut self, more: &[u8]) {
        if let Form::Short { length, bytes } = &mut self.0
            && let Some(room) = bytes.get_mut(usize::from(*length)..usize::from(*length) + more.len())
        {
            room.copy_from_slice(more);
            *length += more.len() as u8;
        } else {
            self.extend_on_heap(more);
        }
    }

    #[inline]
    fn bytes_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Form::Short { length, bytes } => &mut bytes[..usize::from(*length)],
            Form::Long(bytes) => bytes,
        }
    }

    fn extend_on_heap(&mut self, more: &[u8]) {
        match &mut self.0 {
            Form::Long(bytes) => bytes.extend_from_slice(more),
            Form::Short { .. } => self.0 = Form::Long([&self[..], more].concat()),
        }
    }

    /// The very next key.
    pub fn successor(&self) -> Key {
        let mut next = self.clone();
        next.extend(&[0]);
        next
    }

    /// The first key after all that begin with this one.
    pub fn prefix_end(&self) -> Key {
        let Some(last) = self.iter().rposition(|&byte| byte != u8::MAX) else { return Key::end() };
        let mut end = Key::from(&self[..=last]);
        end.bytes_mut()[last] += 1;
        end
    }
}

impl Default for Key {
    #[inline]
    fn default() -> Key {
        Key(Form::Short { length: 0, bytes: [0; SHORT_BYTES] })
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Key) -> Ordering {
        let (Form::Short { length, bytes }, Form::Short { length: other_length, bytes: others }) =
            (&self.0, &other.0)
        else {
            return self[..].cmp(&other[..]);
        };
        let head = |bytes: &[u8; SHORT_BYTES]| bytes.first_chunk().copied().map(u64::from_be_bytes);
        if head(bytes) != head(others) {
            return head(bytes).cmp(&head(others));
        }
        let middle = |bytes: &[u8; SHORT_BYTES]| bytes[8..].first_chunk().copied().map(u64::from_be_bytes);
        let tail = |bytes: &[u8; SHORT_BYTES]| bytes.last_chunk().copied().map(u128::from_be_bytes);
        middle(bytes)
            .cmp(&middle(others))
            .then_with(|| (tail(bytes), length).cmp(&(tail(others), other_length)))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<&[u8]> for Key {
    #[inline]
    fn from(bytes: &[u8]) -> Key {
        let mut key = Key::default();
        key.extend(bytes);
        key
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Form::Short { length, bytes } => &bytes[..usize::from(*length).min(SHORT_BYTES)],
            Form::Long(bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for Key {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self[..].hash(hasher);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.table() {
            Some(table) => {
                write!(formatter, "{}/{}/{}", self.bucket(), table.0, self.columns().escape_ascii())
            }
            None => write!(formatter, "{:?}", &self[..]),
        }
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Key, D::Error> {
        struct Visitor;

        impl de::Visitor<'_> for Visitor {
            type Value = Key;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a key")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Key, E> {
                Ok(Key::from(bytes))
            }
        }

        deserializer.deserialize_bytes(Visitor)
    }
}

/// The keys from `start` up to, but not including, `end`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Key,
    pub end: Key,
}

impl KeyRange {
    pub fn all() -> KeyRange {
        KeyRange { start: Key::start(), end: Key::end() }
    }

    pub fn only(key: Key) -> KeyRange {
        KeyRange { end: key.successor(), start: key }
    }

    pub fn with_prefix(prefix: Key) -> KeyRange {
        KeyRange { end: prefix.prefix_end(), start: prefix }
    }

    /// The rows that go when `key` is deleted, if it is from [`Key::to_empty`] and names one of SQL's tables.
    pub fn emptied_by(key: &[u8]) -> Option<KeyRange> {
        let (bucket, rest) = key.split_first()?;
        let table = rest.strip_prefix(&TableId::EMPTIED.0.to_be_bytes())?;
        let table = TableId(u32::from_be_bytes(table.try_into().ok()?));
        let is_of_sql = (TableId::FIRST_FOR_SQL..TableId(u32::MAX)).contains(&table);
        is_of_sql.then(|| KeyRange::with_prefix(Key::new(*bucket, table, &[])))
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    #[inline]
    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && key < &self.end[..]
    }

    pub fn covers(&self, other: &KeyRange) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// The same keys, in ranges that are in order and neither empty, overlapping nor adjacent.
    pub fn coalesce(mut ranges: Vec<KeyRange>) -> Vec<KeyRange> {
        ranges.retain(|range| !range.is_empty());
        ranges.sort();
        ranges.dedup_by(|next, run| {
            let joins = next.start <= run.end;
            if joins && run.end < next.end {
                run.end = next.end.clone();
            }
            joins
        });
        ranges
    }

    pub fn intersection(&self, other: &KeyRange) -> Option<KeyRange> {
        let (start, end) = ((&self.start).max(&other.start), (&self.end).min(&other.end));
        (start < end).then(|| KeyRange { start: start.clone(), end: end.clone() })
    }
}

impl fmt::Debug for KeyRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}..{:?}", self.start, self.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rising_ids_fill_the_buckets_evenly() {
        let mut counts = [0u32; BUCKETS];
        for id in 0..256_000u64 {
            counts[usize::from(Key::bucket_for(&id.to_be_bytes()))] += 1;
        }
        assert!(counts.iter().all(|count| (850..1150).contains(count)), "{counts:?}");
    }

    #[test]
    fn keys_order_as_their_bytes_do_on_both_sides_of_the_length_that_fits_in_place() {
        let ending =
            |length: usize, filler: u8| [0, 1, 255].map(|last| [vec![filler; length], vec![last]].concat());
        let all = Vec::from_iter(
            (0..SHORT_BYTES + 3).flat_map(|length| [0, 1].map(|it| ending(length, it))).flatten(),
        );
        for (left, right) in all.iter().flat_map(|left| all.iter().map(move |right| (left, right))) {
            let (whole, mut grown) = (Key::from(&left[..]), Key::default());
            right.chunks(7).for_each(|piece| grown.extend(piece));
            assert_eq!(
                (whole.cmp(&grown), whole == grown, &grown[..]),
                (left.cmp(right), left == right, &right[..])
            );
        }
    }

    #[test]
    fn a_prefix_covers_its_extensions_and_nothing_else() {
        let range = KeyRange::with_prefix(Key::new(7, TableId(20), &[1, 255]));
        assert!(range.contains(&Key::new(7, TableId(20), &[1, 255, 255])));
        assert!(!range.contains(&Key::new(7, TableId(20), &[1, 254])));
        assert!(!range.contains(&Key::new(7, TableId(20), &[2])));
    }
}
