//! Many entries in one command of the log.

use bytes::Bytes;
use protocol::codec::{Malformed, put_bytes, put_varint, take_bytes, take_varint};
use protocol::message::append::Entry;
use protocol::{Epoch, Fatal, Generation, Position};

pub fn pack(entry: &Entry, batch: &mut Vec<u8>) {
    put_varint(batch, entry.deadline.0);
    put_varint(batch, entry.generation.0);
    put_bytes(batch, entry.changes.as_bytes());
}

/// The entries share their memory with the batches.
pub fn unpack_all(batches: Vec<(Position, Bytes)>) -> Result<Vec<(Position, Entry)>, Fatal> {
    let mut entries = Vec::new();
    for (position, batch) in batches {
        let mut rest = &batch[..];
        while !rest.is_empty() {
            let entry = take(&batch, &mut rest)
                .map_err(|_| Fatal(format!("{position:?} is not a journal's batch")))?;
            entries.push((position, entry));
        }
    }
    Ok(entries)
}

fn take(batch: &Bytes, rest: &mut &[u8]) -> Result<Entry, Malformed> {
    let (deadline, generation) = (Epoch(take_varint(rest)?), Generation(take_varint(rest)?));
    Ok(Entry { deadline, generation, changes: batch.slice_ref(take_bytes(rest)?).try_into()? })
}
