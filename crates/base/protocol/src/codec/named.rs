//! The encoding by field name (MessagePack), for types that grow from release to release: the topology and the catalog.
//!
//! The names of fields and variants are stored, so they are permanent. Their order is not. A new field is declared with
//! `#[serde(default, skip_serializing_if = "is_default")]`. Old bytes then read as the default, and an older release
//! reads the new bytes for as long as the field has its default.
//!
//! Invariant: an unknown field is an error, at any depth, and no type has to ask for that. A process that skipped one
//! would act on half of an object, or write it back without the field.
//!
//! MessagePack has one nil, so `Some(None)` and `Some(())` read back as `None`. Use an enum in their place.

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Why bytes could not be decoded. If their checksum was right, a newer release has written them.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unreadable(String);

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("writing to memory cannot fail")
}

pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Unreadable> {
    let mut unknown = None;
    let value = serde_ignored::deserialize(&mut rmp_serde::Deserializer::new(&mut bytes), |path| {
        // A question mark stands for a step without a name, such as into an `Option`.
        unknown.get_or_insert_with(|| path.to_string().replace("?.", ""));
    });
    match (value, unknown) {
        (_, Some(field)) => Err(Unreadable(format!("unknown field `{field}`"))),
        (Err(error), _) => Err(Unreadable(error.to_string())),
        (Ok(value), _) if bytes.is_empty() => Ok(value),
        (Ok(_), _) => Err(Unreadable("bytes follow the value".to_owned())),
    }
}

/// For `skip_serializing_if`.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// With [`deserialize`], for `#[serde(with = "codec::named")]`: a field that is encoded by name within a type that is
/// encoded by position.
pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode(value))
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    decode(&Bytes::deserialize(deserializer)?).map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, codec};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Object<T> {
        Tables { all: Vec<Option<T>> },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old {
        key: Key,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        #[serde(default, skip_serializing_if = "is_default")]
        policies: Vec<u32>,
        key: Key,
    }

    fn nested<T>(table: T) -> Object<T> {
        Object::Tables { all: vec![None, Some(table)] }
    }

    fn long_key() -> Key {
        Key::from(&[7; 100_000][..])
    }

    #[test]
    fn two_releases_read_each_other_while_a_new_field_has_its_default() {
        let (old, new) = (nested(Old { key: long_key() }), nested(New { policies: vec![], key: long_key() }));
        assert_eq!(decode(&encode(&old)).as_ref(), Ok(&new));
        assert_eq!(decode(&encode(&new)), Ok(old));
    }

    #[test]
    fn an_unknown_field_is_refused_however_deep_it_lies() {
        let bytes = encode(&nested(New { policies: vec![1], key: Key::start() }));
        let complaint = decode::<Object<Old>>(&bytes).unwrap_err().to_string();
        assert!(complaint.contains("unknown field") && complaint.contains("policies"), "{complaint}");
    }

    #[test]
    fn missing_and_surplus_bytes_are_refused() {
        let bytes = encode(&Old { key: Key::end() });
        assert!((0..bytes.len()).all(|length| decode::<Old>(&bytes[..length]).is_err()));
        assert!(decode::<Old>(&[&bytes[..], &[0]].concat()).is_err());
    }

    #[test]
    fn a_named_value_travels_inside_a_positional_one() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Message(#[serde(with = "super")] New, u8);
        let message = Message(New { policies: vec![], key: Key::end() }, 9);
        assert_eq!(codec::decode(&codec::encode(&message)), Ok(message));
    }
}
