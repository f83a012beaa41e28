//! One version of one key, in the form that the write log and history files share, and blocks for what has been written.

use protocol::Epoch;

/// When a write takes effect. All writes of an epoch have one stamp, and the node's own writes between two epochs
/// (copied rows, bookkeeping) have the stamps in between.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(u64);

impl Stamp {
    const STEP_BITS: u32 = 22;

    pub fn of(epoch: Epoch) -> Stamp {
        Stamp((epoch.0 + 1) * (1 << Self::STEP_BITS))
    }

    /// The first epoch whose stamp is not before this one.
    pub fn next_epoch(self) -> Epoch {
        Epoch(self.0.div_ceil(1 << Self::STEP_BITS).saturating_sub(1))
    }

    /// A later stamp that is still before the next epoch's.
    pub fn next(self) -> Stamp {
        assert!((self.0 + 1).trailing_zeros() < Self::STEP_BITS, "no stamp is left after {self:?}");
        Stamp(self.0 + 1)
    }
}

/// A position in the write log, or one of two special values. It has 48 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link(pub u64);

impl Link {
    pub const NONE: Link = Link(0);
    /// In place of a previous version: the key had no row in the engine, and no write on its way there.
    pub const ABSENT: Link = Link(1);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Row(&'a [u8]),
    Deleted,
    /// There is a row, and its bytes are kept elsewhere.
    Apart,
}

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub stamp: Stamp,
    /// In a block, where the log has this version. In the log, where it has the one before.
    pub link: Link,
    pub value: Value<'a>,
}

/// The stamp in 8 bytes, the link in 6, and the lengths of the key and of the row in 3 each.
const HEADER_BYTES: usize = 20;
/// These stand in the place of a row's length.
const DELETED: usize = (1 << 24) - 1;
const APART: usize = DELETED - 1;

impl<'a> Entry<'a> {
    pub fn row(&self) -> &'a [u8] {
        if let Value::Row(row) = self.value { row } else { &[] }
    }

    pub fn size_bytes(&self) -> usize {
        HEADER_BYTES + self.key.len() + self.row().len()
    }

    #[inline]
    fn header(&self) -> [u8; HEADER_BYTES] {
        assert!(self.size_bytes() < APART, "an entry has {} bytes", self.size_bytes());
        let length = match self.value {
            Value::Row(row) => row.len(),
            Value::Deleted => DELETED,
            Value::Apart => APART,
        };
        let rest = u128::from(self.link.0) | (self.key.len() as u128) << 48 | (length as u128) << 72;
        let mut header = [0; HEADER_BYTES];
        header[..8].copy_from_slice(&self.stamp.0.to_le_bytes());
        header[8..].copy_from_slice(&rest.to_le_bytes()[..12]);
        header
    }

    #[inline]
    pub fn append_to(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.header());
        out.extend_from_slice(self.key);
        out.extend_from_slice(self.row());
    }

    /// Takes the place of an entry that has the same key and is no shorter.
    #[inline]
    pub fn overwrite(&self, old: &mut [u8]) {
        old[..HEADER_BYTES].copy_from_slice(&self.header());
        old[HEADER_BYTES + self.key.len()..self.size_bytes()].copy_from_slice(self.row());
    }

    /// The entry that `bytes` begin with.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Entry<'a> {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>().expect("an entry starts here");
        let word = |at: usize| u64::from_le_bytes(*header[at..].first_chunk().expect("it is in the header"));
        let lengths = (word(12) >> 16) as usize;
        let (key, rest) = rest.split_at(lengths & DELETED);
        let value = match lengths >> 24 {
            DELETED => Value::Deleted,
            APART => Value::Apart,
            length => Value::Row(&rest[..length]),
        };
        Entry { key, stamp: Stamp(word(0)), link: Link(word(6) >> 16), value }
    }

    /// The entries that are packed in `bytes`, each with its offset.
    pub fn read_all(bytes: &'a [u8]) -> impl Iterator<Item = (usize, Entry<'a>)> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let (offset, entry) = (next, Entry::read(Some(&bytes[next..]).filter(|it| !it.is_empty())?));
            next += entry.size_bytes();
            Some((offset, entry))
        })
    }
}
