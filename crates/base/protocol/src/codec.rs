//! How values become bytes, on the wire and on disk.
//!
//! The functions here encode by position, with no names or tags, which suits rows, logs and frequent messages. Such a type
//! grows only by a new variant at the end of an enum. Types that gain fields use [`named`].

pub mod named;

pub use named::is_default;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The most that one transaction may write, as encoded.
pub const MAX_WRITE_SET_BYTES: usize = 256 << 20;

/// The longest row, as encoded. Storage writes and reads a row whole, while its other readers wait.
pub const MAX_ROW_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

/// Ends the message about stored bytes that pass their checksum and cannot be decoded. They are not damaged.
pub const TOO_NEW: &str =
    "this release cannot read; a later one wrote it, so run that one. The files are left as they are";

pub fn encode_into<T: Serialize>(value: &T, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("writing to memory cannot fail");
}

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let mut out = Vec::new();
    encode_into(value, &mut out);
    out
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed),
    }
}

#[inline]
pub fn put_varint(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
pub fn take_varint(input: &mut &[u8]) -> Result<u64, Malformed> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *input.split_off_first().ok_or(Malformed)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(Malformed)
}

/// Writes `bytes` after their length.
#[inline]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let length = usize::try_from(take_varint(input)?).map_err(|_| Malformed)?;
    input.split_off(..length).ok_or(Malformed)
}
