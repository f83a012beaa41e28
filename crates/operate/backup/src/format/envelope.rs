//! The layout of a backup's JSON files: a checksum, a format and the contents.
//!
//! The first line has the checksum of all the bytes after it. So a file can be verified without knowing its type, and
//! the types may gain fields.

use super::{Answer, Beginning, Heir, Manifest, Outcome, v7};
use protocol::codec::{self, named};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// What a JSON file may hold.
pub(super) trait Contents: Serialize + DeserializeOwned {
    type Format7: Serialize + DeserializeOwned;
}

macro_rules! contents {
    ($($new:ty: $old:ty),*) => {$(
        impl Contents for $new {
            type Format7 = $old;
        }
    )*};
}

contents!(u64: u64, protocol::Epoch: u64, Beginning: v7::Beginning, Outcome: v7::Outcome, Manifest: v7::Manifest);
// Format 7 had no such files.
contents!(Heir: Heir, Answer: Answer);

/// It never changes, so any release can tell which made a backup.
#[derive(Deserialize)]
pub(super) struct Envelope {
    checksum: u64,
    pub format: u16,
    contents: serde_json::Value,
}

fn first_line(checksum: u64) -> String {
    format!("{{ \"checksum\": {checksum},\n")
}

pub(super) fn seal(format: u16, contents: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    let contents = serde_json::to_string_pretty(contents)?.replace('\n', "\n  ");
    let rest = format!("  \"format\": {format},\n  \"contents\": {contents}\n}}");
    Ok((first_line(xxh3_64(rest.as_bytes())) + &rest).into_bytes())
}

impl Envelope {
    /// Whether `file`, from which it was parsed, passes its checksum.
    pub(super) fn is_whole<T: Contents>(&self, file: &[u8]) -> bool {
        let checksum = if self.format <= 7 {
            T::Format7::deserialize(&self.contents).ok().map(|old| xxh3_64(&codec::encode(&old)))
        } else {
            file.strip_prefix(first_line(self.checksum).as_bytes()).map(xxh3_64)
        };
        checksum == Some(self.checksum)
    }

    pub(super) fn contents<T: Contents>(&self) -> Result<T, named::Unreadable> {
        // Unlike JSON's own decoder, this one refuses an unknown field.
        named::decode(&named::encode(&self.contents))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};

    fn replaced() -> Value {
        json!({"Replaced": {"cluster": u64::MAX, "snapshot": {"epoch": 2, "asked": 3, "answered": 4}, "slot": "s"}})
    }

    /// `None` if the file is damaged.
    fn read(file: &[u8]) -> Option<Result<Value, String>> {
        let envelope =
            serde_json::from_slice(file).ok().filter(|it: &Envelope| it.is_whole::<Outcome>(file))?;
        Some(envelope.contents::<Outcome>().map(|outcome| json!(outcome)).map_err(|error| error.to_string()))
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        let file = seal(8, &replaced()).unwrap();
        assert_eq!(read(&file), Some(Ok(replaced())));
        for bit in 0..file.len() * 8 {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(&damaged), None, "bit {bit}");
        }
    }

    #[test]
    fn an_unknown_field_is_refused_but_is_no_damage() {
        let mut newer = replaced();
        newer["Replaced"]["cipher"] = json!("aes");
        assert!(read(&seal(8, &newer).unwrap()).unwrap().unwrap_err().contains("cipher"));
    }

    #[test]
    fn format_7_has_the_checksum_of_its_encoding_by_position() {
        let checksum = xxh3_64(&[1, 255, 255, 255, 255, 255, 255, 255, 255, 255, 1, 2, 6, 8, 1, 1, b's']);
        let file = |checksum| json!({"format": 7, "checksum": checksum, "contents": replaced()}).to_string();
        assert_eq!(read(file(checksum).as_bytes()), Some(Ok(replaced())));
        assert_eq!(read(file(checksum ^ 1).as_bytes()), None);
    }
}
