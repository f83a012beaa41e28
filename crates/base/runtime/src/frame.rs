//! One message on the wire: its length, a checksum, and its encoding, which may be compressed.

use protocol::codec::{self, MAX_WRITE_SET_BYTES};
use protocol::{Message, limits};
use std::io;
use std::ops::RangeInclusive;

const HEADER_BYTES: usize = 8;
/// The largest write set, with room for whatever travels in the same message.
const MAX_BODY_BYTES: usize = MAX_WRITE_SET_BYTES + (64 << 20);
/// Set in the length of a body that is compressed with LZ4. Such a body begins with its full length.
const COMPRESSED: u32 = 1 << 31;
/// A shorter body costs little more than its packet, and to compress a longer one would silence the node.
const COMPRESSIBLE_BYTES: RangeInclusive<usize> = 16 << 10..=16 << 20;

pub fn put(message: &Message, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    codec::encode_into(message, out);
    fill_header(&mut out[start..], 0);
}

/// Compresses the last frame of `out`, which begins at `start`, if that is worth it.
pub fn compress(out: &mut Vec<u8>, start: usize) {
    let body = &out[start + HEADER_BYTES..];
    // A reader watches a long answer arrive, for which it needs the id.
    if COMPRESSIBLE_BYTES.contains(&body.len())
        && Message::answered_read(body).is_none()
        && let compressed = lz4_flex::compress_prepend_size(body)
        && compressed.len() < body.len()
    {
        out.truncate(start + HEADER_BYTES);
        out.extend_from_slice(&compressed);
        fill_header(&mut out[start..], COMPRESSED);
    }
}

fn decompress(body: &[u8]) -> io::Result<Vec<u8>> {
    let length = body.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
    if !COMPRESSIBLE_BYTES.contains(&length) {
        return Err(invalid(format!("a compressed message claims to have {length} bytes")));
    }
    lz4_flex::decompress_size_prepended(body).map_err(invalid)
}

fn fill_header(frame: &mut [u8], flags: u32) {
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    let length = body.len().min(MAX_BODY_BYTES + 1) as u32;
    header[..4].copy_from_slice(&(length | flags).to_le_bytes());
    header[4..].copy_from_slice(&crc32c::crc32c(body).to_le_bytes());
}

/// The length, with its header, of the frame that `input` starts with, if that is acceptable.
pub fn length(input: &[u8]) -> Option<usize> {
    let length = (u32::from_le_bytes(*input.first_chunk()?) & !COMPRESSED) as usize;
    (length <= MAX_BODY_BYTES).then_some(HEADER_BYTES + length)
}

/// The id of the read whose answer `input` starts with, if that is a long one.
pub fn long_answer(input: &[u8]) -> Option<u64> {
    length(input).filter(|length| *length > limits::FULL_BUFFER_BYTES)?;
    Message::answered_read(input.get(HEADER_BYTES..)?)
}

/// Takes the first message from `input`, unless part of it is yet to come.
pub fn take(input: &mut &[u8]) -> io::Result<Option<Message>> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let flagged = u32::from_le_bytes(*length);
    let length = (flagged & !COMPRESSED) as usize;
    if length > MAX_BODY_BYTES {
        return Err(invalid(format!("a message of {length} bytes is too large")));
    }
    let Some((checksum, rest)) = rest.split_first_chunk() else { return Ok(None) };
    let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if crc32c::crc32c(body) != u32::from_le_bytes(*checksum) {
        return Err(invalid("a message fails its checksum"));
    }
    *input = rest;
    let decompressed = (flagged & COMPRESSED != 0).then(|| decompress(body)).transpose()?;
    codec::decode(decompressed.as_deref().unwrap_or(body)).map(Some).map_err(invalid)
}

/// An error that is the peer's doing, and not the network's.
pub fn invalid(reason: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::message::read::{Lookup, Read};

    #[test]
    fn a_compressed_frame_comes_back_whole_and_a_garbled_one_is_refused() {
        let (era, timeline, snapshot) = Default::default();
        let lookup = Lookup::Key([7; 100_000][..].into());
        let (mut plain, mut again) = (Vec::new(), Vec::new());
        put(&Read { id: 1, era, timeline, snapshot, lookup }.into(), &mut plain);
        let mut both = plain.repeat(2);
        compress(&mut both, plain.len());
        let mut frame = both.split_off(plain.len());
        assert!(both == plain && frame.len() < 1000 && length(&frame) == Some(frame.len()));
        assert!(take(&mut &frame[..frame.len() - 1]).unwrap().is_none());
        put(&take(&mut &frame[..]).unwrap().unwrap(), &mut again);
        assert!(again == plain);

        for claimed in [0, 50_000, u32::MAX] {
            frame[HEADER_BYTES..][..4].copy_from_slice(&claimed.to_le_bytes());
            fill_header(&mut frame, COMPRESSED);
            assert!(take(&mut &frame[..]).is_err(), "{claimed} bytes");
        }
    }
}
