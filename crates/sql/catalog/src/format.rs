//! The stored forms of objects, rights and table events.
//!
//! They are written [by name](named), from the working types. The positional forms of earlier formats are converted
//! whenever they are read, one format at a time. A row keeps its old form until its object next changes.
//!
//! Invariant: what cannot be decoded in full is an error, and is never skipped. It may restrict who sees a table's rows.

mod conversion;
#[cfg(test)]
mod tests;
pub mod v6;
pub mod v7;

use std::fmt::Display;

use bytes::Bytes;
use protocol::codec::{self, named};
use protocol::row::{self, Cell};
use serde::Serialize;
use types::{Error, Result};

pub use self::conversion::Convert;
use crate::table_event::TableEvent;
use crate::{END_OF_OIDS, FIRST_OID, Object, Oid, Rights, corrupt};

/// The second cell of a row says how the first is encoded. Format 6 had no second cell.
const FORMAT_7_ROW: i64 = 1;
const NAMED_ROW: i64 = 2;
/// The first byte of a table event. In format 7 that was the number of its variant.
const NAMED_EVENT: u8 = 0xff;

/// A row of the catalog, taken apart.
enum Stored<'a> {
    Tombstone,
    Format6(&'a [u8]),
    Format7 { value: &'a [u8], options: Option<&'a [u8]> },
    Named(&'a [u8]),
}

impl Stored<'_> {
    fn of(row: &[u8]) -> Result<Stored<'_>> {
        let mut cells = row::cells(row);
        let mut next = || cells.next().transpose().map_err(because);
        let is_format_7 = |tag: &Cell| *tag == Cell::integer(FORMAT_7_ROW);
        Ok(match [next()?, next()?, next()?, next()?] {
            [Some(Cell::Null), None, ..] => Stored::Tombstone,
            [Some(Cell::Bytes(value)), None, ..] => Stored::Format6(value),
            [Some(Cell::Bytes(value)), Some(tag), None, _] if tag == Cell::integer(NAMED_ROW) => {
                Stored::Named(value)
            }
            [Some(Cell::Bytes(value)), Some(tag), None, _] if is_format_7(&tag) => {
                Stored::Format7 { value, options: None }
            }
            [Some(Cell::Bytes(value)), Some(tag), Some(Cell::Bytes(options)), None] if is_format_7(&tag) => {
                Stored::Format7 { value, options: Some(options) }
            }
            _ => return Err(because("unknown kind of row")),
        })
    }
}

/// A row that stands for no object, or for no rights.
pub fn tombstone() -> Bytes {
    row::from_cells([Cell::Null])
}

/// Whether the founder owns the object in this row unless its rights name another owner. Format 6 left that unsaid.
pub fn implies_owner(row: &[u8]) -> bool {
    matches!(Stored::of(row), Ok(Stored::Format6(_)))
}

/// Every number in a stored row, of any format, that could be a user's oid. It tries every offset and knows no field, so
/// it finds too many, but none escapes it.
pub fn possible_oids(row: &[u8]) -> impl Iterator<Item = Oid> {
    let at = |mut bytes: &[u8]| {
        // MessagePack's markers for unsigned integers of 16 and 32 bits.
        let named = match *bytes {
            [0xcd, a, b, ..] => Some(Oid::from_be_bytes([0, 0, a, b])),
            [0xce, a, b, c, d, ..] => Some(Oid::from_be_bytes([a, b, c, d])),
            _ => None,
        };
        [named, codec::take_varint(&mut bytes).ok().and_then(|number| number.try_into().ok())]
    };
    (0..row.len())
        .flat_map(move |start| at(&row[start..]))
        .flatten()
        .filter(|oid| (FIRST_OID..END_OF_OIDS).contains(oid))
}

fn named_row(value: &impl Serialize) -> Bytes {
    row::from_cells([Cell::Bytes(&named::encode(value)), Cell::integer(NAMED_ROW)])
}

impl Object {
    pub fn to_row(&self) -> Bytes {
        named_row(self)
    }

    /// `None` for a [`tombstone`].
    pub fn from_row(row: &[u8]) -> Result<Option<Object>> {
        let object = match Stored::of(row)? {
            Stored::Tombstone => return Ok(None),
            Stored::Named(value) => named::decode(value).map_err(because)?,
            Stored::Format7 { value, options } => {
                let options = options.map(positional).transpose()?.unwrap_or_default();
                positional::<v7::Object>(value)?.convert_with(options)?
            }
            Stored::Format6(value) => positional::<v6::Object>(value)?.convert()?.convert()?,
        };
        Ok(Some(object))
    }
}

impl Rights {
    pub fn to_row(&self) -> Bytes {
        named_row(self)
    }

    /// `None` for a [`tombstone`].
    pub fn from_row(row: &[u8]) -> Result<Option<Rights>> {
        let rights = match Stored::of(row)? {
            Stored::Tombstone => return Ok(None),
            Stored::Named(value) => named::decode(value).map_err(because)?,
            Stored::Format7 { value, .. } => positional::<v7::Rights>(value)?.convert()?,
            Stored::Format6(value) => positional::<v6::Rights>(value)?.convert()?.convert()?,
        };
        Ok(Some(rights))
    }
}

impl TableEvent {
    pub fn encode(&self) -> Bytes {
        [&[NAMED_EVENT], &named::encode(self)[..]].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Result<TableEvent> {
        let event = match bytes {
            [NAMED_EVENT, value @ ..] => named::decode(value).map_err(because),
            _ => positional::<v7::TableEvent>(bytes).and_then(Convert::convert),
        };
        event.map_err(|cause| unreadable("a table event in the row log", &cause))
    }
}

fn positional<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes).map_err(because)
}

fn because(cause: impl Display) -> Error {
    corrupt(&cause.to_string())
}

/// What a user is told when `what` cannot be decoded. Storage has verified its checksum, so damage is not the likely cause.
pub fn unreadable(what: &str, cause: &Error) -> Error {
    corrupt(&format!("{what} cannot be read: {}", cause.message))
        .with_hint("If a later release wrote it, run that release. Nothing has been changed.")
}
