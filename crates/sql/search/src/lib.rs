//! Full-text search, trigrams and accents, with the answers of PostgreSQL 18.
//!
//! A text is cut into [tokens](Tokens), and a [`Configuration`] turns those into *lexemes*: words in a normal form. A
//! document's lexemes and their positions are a [`Vector`], which a [`Query`] matches and ranks.
//!
//! This crate works on strings. It must never know SQL's values or types.

mod accents;
mod alphabet;
mod configuration;
mod headline;
mod language;
mod matching;
mod query;
mod rank;
mod syntax;
mod tokens;
pub mod trigram;
mod vector;

pub use accents::without_accents;
pub use alphabet::Alphabet;
pub use configuration::{Analyzer, Configuration, Dictionary};
pub use headline::Headline;
pub use query::{Dialect, Node, Operator, Query, Term};
pub use rank::Ranking;
pub use tokens::{PARSER_OID, TokenKind, Tokens};
pub use vector::{Lexeme, Position, Vector, Weight};

#[derive(Debug, PartialEq, Eq)]
pub enum Error {
    Syntax(String),
    InvalidParameter(String),
    TooLarge(String),
    /// Bytes are not in the binary form that they should have.
    Malformed,
}

pub type Result<T> = std::result::Result<T, Error>;

/// The checksum by which PostgreSQL orders a query's words and shortens a trigram. It uses the table of CRC-32, but
/// shifts the other way, so no library has it.
fn checksum(bytes: &[u8]) -> u32 {
    let entry = |index: u32| (0..8).fold(index, |bits, _| (bits >> 1) ^ ((bits & 1) * 0xedb8_8320));
    !bytes.iter().fold(u32::MAX, |sum, &byte| entry((sum >> 24) ^ u32::from(byte)) ^ (sum << 8))
}
