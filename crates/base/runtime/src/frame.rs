//! One message on the wire: its length, a checksum, and its encoding.

use protocol::codec::{self, MAX_WRITE_SET_BYTES};
use protocol::{Message, limits};
use std::io;

const HEADER_BYTES: usize = 8;
/// The largest write set, with room for whatever travels in the same message.
const MAX_BODY_BYTES: usize = MAX_WRITE_SET_BYTES + (64 << 20);

pub fn put(message: &Message, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    codec::encode_into(message, out);
    let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&u32::try_from(body.len()).unwrap_or(u32::MAX).to_le_bytes());
    header[4..].copy_from_slice(&crc32c::crc32c(body).to_le_bytes());
}

/// The length, with its header, of the frame that `input` starts with, if that is acceptable.
pub fn length(input: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(*input.first_chunk()?) as usize;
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
    let length = u32::from_le_bytes(*length) as usize;
    if length > MAX_BODY_BYTES {
        return Err(invalid(format!("a message of {length} bytes is too large")));
    }
    let Some((checksum, rest)) = rest.split_first_chunk() else { return Ok(None) };
    let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if crc32c::crc32c(body) != u32::from_le_bytes(*checksum) {
        return Err(invalid("a message fails its checksum"));
    }
    *input = rest;
    codec::decode(body).map(Some).map_err(invalid)
}

/// An error that is the peer's doing, and not the network's.
pub fn invalid(reason: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}
