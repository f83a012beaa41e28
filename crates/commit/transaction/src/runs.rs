//! The form in which a large load's rows cross a journal: *blocks* of sorted records, each compressed.
//!
//! Stores get those rows as [attached files](protocol::Attachment), of which the row log knows nothing. So each block is also committed
//! as a note, which only that log keeps, and its readers take the block's records for inserts.
//!
//! Invariant: a block is noted after its rows have been attached. So whoever has a snapshot without them finds them in the log after it.

#![expect(unsafe_code, reason = "it calls Zstandard")]

use bytes::Bytes;
use protocol::codec::{Malformed, put_bytes, put_varint, take_bytes, take_varint};
use protocol::{Key, TableId};
use xxhash_rust::xxh3::xxh3_64;

/// A block begins with this, the length of its records and the XXH3 of the rest.
const FORM: u8 = 0;
const QUICKEST_LEVEL: i32 = 1;

/// A row or an index entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Record<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub is_unique: bool,
    /// How many rows of its load came before it. Only a new row has one.
    pub place: Option<u64>,
}

impl<'a> Record<'a> {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(self.is_unique.into());
        put_varint(out, self.place.map_or(0, |place| place + 1));
        put_bytes(out, self.key);
        put_bytes(out, self.value);
    }

    pub fn take(input: &mut &'a [u8]) -> Option<Record<'a>> {
        let is_unique = *input.split_off_first()? != 0;
        let place = take_varint(input).ok()?.checked_sub(1);
        Some(Record { key: take_bytes(input).ok()?, value: take_bytes(input).ok()?, is_unique, place })
    }

    pub fn all_in(mut written: &'a [u8]) -> impl Iterator<Item = Record<'a>> {
        std::iter::from_fn(move || Record::take(&mut written))
    }
}

/// Under which a load notes a block of a bucket. It is named by its first storage. A block may be noted twice.
pub fn key_of(bucket: u8, load: TableId, number: u32) -> Key {
    Key::new(bucket, TableId::RUNS, &[load.0.to_be_bytes(), number.to_be_bytes()].concat())
}

/// The load that has noted a block under `key`, if that is a block's.
pub fn load_of(key: &[u8]) -> Option<TableId> {
    let load = key.get(1..)?.strip_prefix(&TableId::RUNS.0.to_be_bytes())?.first_chunk()?;
    Some(TableId(u32::from_be_bytes(*load)))
}

/// Makes a block of some written records.
pub fn pack(records: &[u8]) -> Vec<u8> {
    // SAFETY: it only computes.
    let mut packed = vec![0; unsafe { zstd_sys::ZSTD_compressBound(records.len()) }];
    let (to, from) = (packed.as_mut_ptr().cast(), records.as_ptr().cast());
    // SAFETY: each pointer comes with the length of its slice.
    let length = unsafe { zstd_sys::ZSTD_compress(to, packed.len(), from, records.len(), QUICKEST_LEVEL) };
    let packed = packed.get(..length).expect("with that much room, it fails only for lack of memory");
    let mut block = vec![FORM];
    put_varint(&mut block, records.len() as u64);
    block.extend_from_slice(&xxh3_64(packed).to_le_bytes());
    block.extend_from_slice(packed);
    block
}

/// How much [`unpack`] would give.
pub fn unpacked_bytes(block: &[u8]) -> usize {
    block.get(1..).and_then(|mut rest| take_varint(&mut rest).ok()).unwrap_or(0) as usize
}

pub fn unpack(block: &[u8]) -> Result<Bytes, Malformed> {
    let mut rest = block.strip_prefix(&[FORM]).ok_or(Malformed)?;
    let length = u32::try_from(take_varint(&mut rest)?).map_err(|_| Malformed)? as usize;
    let (checksum, packed) = rest.split_first_chunk().ok_or(Malformed)?;
    if u64::from_le_bytes(*checksum) != xxh3_64(packed) {
        return Err(Malformed);
    }
    let mut records = vec![0; length];
    let (to, from) = (records.as_mut_ptr().cast(), packed.as_ptr().cast());
    // SAFETY: each pointer comes with the length of its slice.
    let written = unsafe { zstd_sys::ZSTD_decompress(to, length, from, packed.len()) };
    if written == length { Ok(records.into()) } else { Err(Malformed) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_gives_back_its_records_unless_a_bit_has_flipped() {
        let records = [None, Some(0), Some(300)].map(|place| Record {
            key: b"key",
            value: &[7; 90],
            is_unique: true,
            place,
        });
        let mut written = Vec::new();
        records.iter().for_each(|record| record.write(&mut written));
        let block = pack(&written);
        assert!(block.len() < written.len() && unpacked_bytes(&block) == written.len());
        assert_eq!(Vec::from_iter(Record::all_in(&unpack(&block).unwrap())), records);
        for place in 0..block.len() {
            let mut damaged = block.clone();
            damaged[place] ^= 1;
            assert!(unpack(&damaged).is_err(), "at {place}");
        }
    }
}
