//! The change by which bulk rows enter the stream without travelling in it.
//!
//! The rows are sent to their replicas beforehand, as a sorted file. A transaction then deletes a key that names the file
//! and its keys. Invariant: from that epoch on, those keys have the file's rows and no others. The epoch's other changes come after it.

use crate::{AttemptId, Change, Changes, Key, KeyRange, Operation, TableId, codec};
use serde::{Deserialize, Serialize};

/// After the bucket. It is among the keys that [empty tables](Key::to_empty), so all who follow those get it, and it names no table.
const PREFIX: [u8; 8] = ((TableId::EMPTIED.0 as u64) << 32 | u32::MAX as u64).to_be_bytes();

/// Checkers see one key and not the rows, so it is only for keys that no other transaction can use. The row log
/// does not tell of it. From version 10 on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// They lie in one bucket, among SQL's tables. No two attachments of one epoch may share a key.
    pub keys: KeyRange,
    /// `None` leaves them empty. Every replica can do that, so it also mends keys whose file all replicas have lost.
    pub file: Option<FileId>,
}

/// Its sender, and a number that the sender uses once.
pub type FileId = AttemptId;

impl Attachment {
    /// The key to delete. It has all of the attachment, since the change log keeps nothing else.
    pub fn key(&self) -> Key {
        let bucket = self.keys.start.bucket();
        assert!(self.fits(bucket), "{:?} cannot be attached", self.keys);
        let mut key = Key::from(&[bucket][..]);
        key.extend(&PREFIX);
        key.extend(&codec::encode(self));
        key
    }

    #[inline]
    pub fn named_by(key: &[u8]) -> Option<Attachment> {
        let (bucket, rest) = key.split_first()?;
        codec::decode(rest.strip_prefix(&PREFIX)?).ok().filter(|it: &Attachment| it.fits(*bucket))
    }

    pub fn made_by(change: &Change) -> Option<Attachment> {
        Attachment::named_by(change.key).filter(|_| change.operation == Operation::Delete)
    }

    pub fn all_in(changes: &Changes) -> impl Iterator<Item = Attachment> {
        changes.iter().filter_map(|change| Attachment::made_by(&change))
    }

    fn fits(&self, bucket: u8) -> bool {
        let [start, end] =
            [TableId::FIRST_FOR_SQL, TableId(u32::MAX)].map(|table| Key::new(bucket, table, &[]));
        !self.keys.is_empty() && KeyRange { start, end }.covers(&self.keys)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_key_tells_all_and_is_no_emptying() {
        let keys = KeyRange::with_prefix(Key::new(7, TableId::FIRST_FOR_USERS, &[]));
        let attachment = Attachment { keys, file: Some(FileId::default()) };
        let (key, emptying) = (attachment.key(), Key::to_empty(7, TableId(u32::MAX - 1)));
        assert_eq!(Attachment::named_by(&key), Some(attachment));
        assert_eq!((key.table(), KeyRange::emptied_by(&key)), (Some(TableId::EMPTIED), None));
        assert!(emptying < key && Attachment::named_by(&emptying).is_none());
        assert_eq!(Attachment::named_by(&key.in_bucket(8)), None);
    }
}
