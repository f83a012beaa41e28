//! PostgreSQL's values, types, casts, operators and functions.
//!
//! Invariant: every answer is PostgreSQL's answer, or an error. Nothing here
//! does I/O: the time, the zone, randomness and the catalog come from an [`Environment`].
//!
//! A [`Value`] is only a representation, and the [`Type`] that the binder worked out says what it
//! means. That keeps comparing, hashing, keys and storage free of types.
//!
//! This is the lowest layer of SQL. It must never know a table, a statement or a transaction.

mod access_item;
mod array;
mod binary;
mod bits;
pub mod calendar;
mod cast;
mod cell;
mod collation;
mod composite;
mod environment;
mod error;
mod functions;
mod hstore;
mod json;
mod json_path;
pub mod key;
mod large;
mod letter;
mod lsn;
mod measures;
mod network;
mod numeric;
mod pack;
mod range;
mod terms;
mod text;
mod text_search;
mod types;
mod value;

pub use access_item::AccessItem;
pub use array::{slice, subscript};
pub use binary::{parse_binary, write_binary, write_framed};
pub use calendar::interval::Interval;
pub use cast::{Cast, Coercion, common_type};
pub use collation::Collation;
pub use environment::{Attribute, DateOrder, Enumeration, Environment, Fixed, Styles, TimeZone, Volatility};
pub use error::{Details, Error, Result, SqlState, code};
pub use functions::{
    Accumulator, Cases, Extension, Function, Kind, Rows, has_partition_hash, is_inquiry, partition_hash,
    vector_of_texts, with_element,
};
pub use json::Json;
pub use large::{check_length, stopped};
pub use lsn::Lsn;
pub use measures::{Measures, nameconcatoid};
pub use numeric::Numeric;
pub use range::{Hull, extent_of_range};
pub use search::Configuration as SearchMapping;
pub use terms::{Terms, Wanted};
pub use text::{parse_text, quote_identifier, quote_literal, to_text, utf8, write_text};
pub use types::{Category, NO_MODIFIER, Type};
pub use value::{Field, Value};

/// Up to 15 bytes inline; longer strings are shared.
pub type Text = ecow::EcoString;

/// Long strings are copied in pieces of this size, with a checkpoint for each.
const PIECE_BYTES: usize = 32 << 10;
