//! What one command of the log holds: many small entries and perhaps a [cut](crate::kept_cuts), or one piece of a large entry.
//!
//! From version 10 on, either begins with the newest [`Basis`] of its entries.
//!
//! A large entry is cut into pieces at consecutive indexes, so that no message, sync or turn grows
//! with it. Each piece names the index of the last.
//!
//! Invariant: the pieces count only if the last is committed in their term. If their leader fell
//! first, every replica skips them all.

use bytes::Bytes;
use consensus::Group;
use protocol::codec::{self, Malformed, put_bytes, put_varint, take_bytes, take_varint};
use protocol::message::append::Entry;
use protocol::message::tail::BatchDigest;
use protocol::{Basis, Changes, CutId, Epoch, Fatal, Generation, Position};
use std::ops::RangeInclusive;
use xxhash_rust::xxh3::xxh3_64;

/// Stands where a piece names the last.
const NOT_A_PIECE: u64 = 0;
/// Likewise, and is followed by a cut. No piece has this index, which is that of the first members. Since version 9.
const NAMES_A_CUT: u64 = 1;
/// Comes before either of those, and is followed by a basis. No piece has this index either. Since version 10.
const NAMES_A_BASIS: u64 = 2;
/// Any tail or fetch may start a search for the last batch with entries. After this many without, it finds none.
const MOST_BATCHES_SEARCHED: usize = 64;

fn begin_with(basis: Option<Basis>, capacity_bytes: usize) -> Vec<u8> {
    let mut batch = Vec::with_capacity(capacity_bytes);
    if let Some(basis) = basis {
        put_varint(&mut batch, NAMES_A_BASIS);
        put_bytes(&mut batch, &codec::encode(&basis));
    }
    batch
}

pub fn begin(basis: Option<Basis>, cut: Option<CutId>, capacity_bytes: usize) -> Vec<u8> {
    let mut batch = begin_with(basis, capacity_bytes);
    put_varint(&mut batch, if cut.is_some() { NAMES_A_CUT } else { NOT_A_PIECE });
    cut.inspect(|cut| put_bytes(&mut batch, &codec::encode(cut)));
    batch
}

fn take_basis<'a>(rest: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Malformed> {
    let Some(after) = rest.strip_prefix(&[NAMES_A_BASIS as u8]) else { return Ok(None) };
    *rest = after;
    take_bytes(rest).map(Some)
}

pub fn basis((position, batch): &(Position, Bytes)) -> Result<Option<Basis>, Fatal> {
    let basis = take_basis(&mut &batch[..]).and_then(|bytes| bytes.map(codec::decode).transpose());
    basis.map_err(|Malformed| Fatal(format!("{position:?} is not a journal's batch")))
}

/// What comes before the entries: the index of the last piece or [`NOT_A_PIECE`], and an encoded cut.
fn take_head<'a>(rest: &mut &'a [u8]) -> Result<(u64, Option<&'a [u8]>), Malformed> {
    take_basis(rest)?;
    match if rest.is_empty() { NOT_A_PIECE } else { take_varint(rest)? } {
        NAMES_A_CUT => Ok((NOT_A_PIECE, Some(take_bytes(rest)?))),
        last => Ok((last, None)),
    }
}

pub fn cut((_, batch): &(Position, Bytes)) -> Option<CutId> {
    codec::decode(take_head(&mut &batch[..]).ok()?.1?).ok()
}

pub fn push(entry: &Entry, batch: &mut Vec<u8>) {
    put_varint(batch, entry.deadline.0);
    put_varint(batch, entry.generation.0);
    put_bytes(batch, entry.changes.as_bytes());
}

pub fn piece(piece: &Entry, basis: Option<Basis>, last_index: u64) -> Bytes {
    let mut batch = begin_with(basis, piece.changes.as_bytes().len() + 64);
    put_varint(&mut batch, last_index);
    push(piece, &mut batch);
    batch.into()
}

/// Cuts between changes, each time that a piece has reached `piece_bytes`.
pub fn split(entry: &Entry, piece_bytes: usize) -> Vec<Entry> {
    let mut bounds = vec![0];
    for (offset, _) in entry.changes.with_offsets() {
        if offset - bounds[bounds.len() - 1] >= piece_bytes {
            bounds.push(offset);
        }
    }
    bounds.push(entry.changes.as_bytes().len());
    bounds
        .windows(2)
        .map(|ends| Entry { changes: entry.changes.between(ends[0]..ends[1]), ..*entry })
        .collect()
}

/// Whether this batch is a piece of a large entry, and not the last.
pub fn is_continued((position, batch): &(Position, Bytes)) -> bool {
    take_head(&mut &batch[..]).is_ok_and(|(last, _)| position.index < last)
}

pub fn has_entries((_, batch): &(Position, Bytes)) -> bool {
    let mut rest = &batch[..];
    take_head(&mut rest).is_ok() && !rest.is_empty()
}

/// No cut needs to cover such a batch, and one that did so at once would hold up the next for a tick.
pub fn has_only_a_cut(batch: &(Position, Bytes)) -> bool {
    !batch.1.is_empty() && !has_entries(batch)
}

/// Every entry names its attempt, so two histories do not have the same batch by chance.
pub fn digest((position, batch): &(Position, Bytes)) -> BatchDigest {
    BatchDigest { position: *position, digest: xxh3_64(batch) as u32 }
}

/// That of the last batch with entries among `indexes`, as far as the log has those.
pub fn last_digest(indexes: RangeInclusive<u64>, group: &Group) -> Option<BatchDigest> {
    let searched = indexes.rev().take(MOST_BATCHES_SEARCHED).take_while(|index| *index > group.base().index);
    let mut batches = searched.map_while(|index| group.read(index, 0).ok()?.pop());
    batches.find(has_entries).map(|batch| digest(&batch))
}

#[derive(Default)]
pub struct Unpacked {
    /// They share their memory with the batches.
    pub entries: Vec<(Position, Entry)>,
    /// The last batch was a piece that counts, and not the last piece.
    pub unfinished: bool,
}

/// `is_committed` must be sure of its answer for the last piece of every large entry in `batches`.
pub fn unpack(
    batches: &[(Position, Bytes)],
    is_committed: impl Fn(Position) -> bool,
) -> Result<Unpacked, Fatal> {
    let mut unpacked = Unpacked::default();
    for (position, batch) in batches {
        let malformed = |_| Fatal(format!("{position:?} is not a journal's batch"));
        let mut rest = &batch[..];
        let (last, _) = take_head(&mut rest).map_err(malformed)?;
        let counts = last == NOT_A_PIECE || is_committed(Position { index: last, ..*position });
        assert!(
            last == NOT_A_PIECE || position.index <= last,
            "{position:?} is a piece of an entry that ends at {last}"
        );
        unpacked.unfinished = counts && position.index < last;
        while counts && !rest.is_empty() {
            unpacked.entries.push((*position, take(batch, &mut rest).map_err(malformed)?));
        }
    }
    Ok(unpacked)
}

/// The entries between two cuts, for checks from outside. A large one comes whole, at its last piece.
pub fn unpack_all(batches: Vec<(Position, Bytes)>) -> Result<Vec<(Position, Entry)>, Fatal> {
    let holds = |last| batches.binary_search_by_key(&last, |(position, _)| *position).is_ok();
    let (mut entries, mut pieces) = (Vec::new(), Vec::new());
    for batch in batches.chunks(1) {
        let unpacked = unpack(batch, holds)?;
        for (position, entry) in unpacked.entries {
            pieces.push(entry.changes);
            if !unpacked.unfinished {
                entries.push((position, Entry { changes: Changes::concatenate(pieces.drain(..)), ..entry }));
            }
        }
    }
    Ok(entries)
}

fn take(batch: &Bytes, rest: &mut &[u8]) -> Result<Entry, Malformed> {
    let (deadline, generation) = (Epoch(take_varint(rest)?), Generation(take_varint(rest)?));
    Ok(Entry { deadline, generation, changes: batch.slice_ref(take_bytes(rest)?).try_into()? })
}
