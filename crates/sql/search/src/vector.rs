//! `tsvector`: the lexemes of a document, each with the positions at which it occurs.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::fmt;

use governor::paced;
use smallvec::SmallVec;

use crate::alphabet::is_ascii_space;
use crate::syntax::*;
use crate::{Error, Result, Term};

pub(crate) const LONGEST_LEXEME_BYTES: usize = 2046;
/// Later words all count as being here.
pub(crate) const LAST_POSITION: u16 = (1 << 14) - 1;
/// Of one lexeme. Later ones are dropped.
pub(crate) const MOST_POSITIONS: usize = 256;
const MOST_BYTES: usize = (1 << 20) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Weight {
    D,
    C,
    B,
    A,
}

impl Weight {
    pub(crate) const ALL: [Weight; 4] = [Weight::D, Weight::C, Weight::B, Weight::A];

    pub fn from_letter(letter: char) -> Option<Weight> {
        "DCBA".find(letter.to_ascii_uppercase()).map(|place| Self::ALL[place])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub place: u16,
    pub weight: Weight,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Lexeme<'a> {
    pub text: Cow<'a, str>,
    /// In order. Empty if they are unknown.
    pub positions: SmallVec<[Position; 4]>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Vector<'a> {
    /// Distinct, and in the order of their bytes.
    pub lexemes: Vec<Lexeme<'a>>,
}

pub(crate) fn check_length(lexeme: &str) -> Result<()> {
    match lexeme.len() {
        ..=LONGEST_LEXEME_BYTES => Ok(()),
        length => Err(Error::TooLarge(format!(
            "word is too long ({length} bytes, max {LONGEST_LEXEME_BYTES} bytes)"
        ))),
    }
}

impl<'a> Vector<'a> {
    /// Sorts and merges the lexemes. Of two weights at one position, the higher stays.
    pub fn new(mut lexemes: Vec<Lexeme<'a>>) -> Self {
        lexemes.sort_unstable_by(|left, right| left.text.cmp(&right.text));
        lexemes.dedup_by(|later, kept| {
            let is_same = later.text == kept.text;
            if is_same {
                kept.positions.append(&mut later.positions);
            }
            is_same
        });
        for Lexeme { positions, .. } in paced(&mut lexemes) {
            positions.sort_unstable_by_key(|it| (it.place, Reverse(it.weight)));
            positions.dedup_by_key(|it| it.place);
            positions.truncate(MOST_POSITIONS);
        }
        Vector { lexemes }
    }

    /// This document followed by another.
    pub fn concatenate(mut self, mut other: Vector<'a>) -> Self {
        let last = self.lexemes.iter().filter_map(|it| it.positions.last()).map(|it| it.place).max();
        for position in other.lexemes.iter_mut().flat_map(|it| &mut it.positions) {
            position.place = LAST_POSITION.min(position.place + last.unwrap_or(0));
        }
        self.lexemes.append(&mut other.lexemes);
        Vector::new(self.lexemes)
    }

    /// The lexemes that are spelled as `term` asks, whatever their weights.
    pub(crate) fn find(&self, term: &Term) -> &[Lexeme<'a>] {
        let rest = &self.lexemes[self.lexemes.partition_point(|it| it.text < term.text)..];
        &rest[..rest.partition_point(|it| term.is_spelled(&it.text))]
    }

    pub fn parse(input: &str) -> Result<Self> {
        let invalid = || Error::Syntax(format!("syntax error in tsvector: \"{input}\""));
        let (mut rest, mut lexemes) = (input.trim_start_matches(is_ascii_space), Vec::new());
        while !rest.is_empty() {
            let text = take_lexeme(&mut rest, ":").ok_or_else(invalid)?.into();
            let mut positions = SmallVec::new();
            if take_prefix(&mut rest, ":") {
                let list = take_while(&mut rest, |it| !is_ascii_space(it)).split(',');
                positions = list.map(parse_position).collect::<Option<_>>().ok_or_else(invalid)?;
            }
            lexemes.push(Lexeme { text, positions });
            skip_spaces(&mut rest);
        }
        Ok(Vector::new(lexemes))
    }

    /// The stored form, whose bytes are ordered as PostgreSQL orders vectors: by their size there, and then by their
    /// lexemes, with more and later positions first.
    pub fn encode(&self) -> Result<Vec<u8>> {
        let (mut out, mut size) = (vec![0; 4], 0usize);
        out.extend((self.lexemes.len() as u32).to_be_bytes());
        for Lexeme { text, positions } in paced(&self.lexemes) {
            check_length(text)?;
            size += text.len();
            out.push(positions.is_empty().into());
            put_string(text, &mut out);
            if !positions.is_empty() {
                size = size.next_multiple_of(2) + 2 + 2 * positions.len();
                out.push((MOST_POSITIONS - positions.len()) as u8);
                out.extend(
                    positions.iter().flat_map(|it| (!(it.place << 2 | it.weight as u16)).to_be_bytes()),
                );
            }
        }
        if size > MOST_BYTES {
            let message = format!("string is too long for tsvector ({size} bytes, max {MOST_BYTES} bytes)");
            return Err(Error::TooLarge(message));
        }
        out[..4].copy_from_slice(&((size + 4 * self.lexemes.len()) as u32).to_be_bytes());
        Ok(out)
    }

    pub fn decode(mut stored: &'a [u8]) -> Result<Self> {
        let input = &mut stored;
        let count = take_bytes::<4>(input).and_then(|_size| take_bytes(input)).map(u32::from_be_bytes)?;
        let mut lexemes = Vec::with_capacity(input.len().min(count as usize));
        for _ in paced(0..count) {
            let ([is_stripped], text) = (take_bytes(input)?, take_string(input)?.into());
            let mut positions = SmallVec::new();
            if is_stripped == 0 {
                for _ in usize::from(u8::from_be_bytes(take_bytes(input)?))..MOST_POSITIONS {
                    let bits = !u16::from_be_bytes(take_bytes(input)?);
                    positions.push(Position { place: bits >> 2, weight: Weight::ALL[usize::from(bits & 3)] });
                }
            }
            lexemes.push(Lexeme { text, positions });
        }
        Ok(Vector { lexemes })
    }

    /// Appends the binary form of PostgreSQL's protocol.
    pub fn send(&self, out: &mut Vec<u8>) {
        out.extend((self.lexemes.len() as u32).to_be_bytes());
        for Lexeme { text, positions } in paced(&self.lexemes) {
            put_string(text, out);
            out.extend((positions.len() as u16).to_be_bytes());
            out.extend(positions.iter().flat_map(|it| ((it.weight as u16) << 14 | it.place).to_be_bytes()));
        }
    }

    pub fn receive(input: &mut &'a [u8]) -> Result<Self> {
        let mut lexemes = Vec::new();
        for _ in paced(0..u32::from_be_bytes(take_bytes(input)?)) {
            let mut lexeme = Lexeme { text: take_string(input)?.into(), positions: SmallVec::new() };
            for _ in 0..u16::from_be_bytes(take_bytes(input)?) {
                let bits = u16::from_be_bytes(take_bytes(input)?);
                let weight = Weight::ALL[usize::from(bits >> 14)];
                lexeme.positions.push(Position { place: bits & LAST_POSITION, weight });
            }
            // Its text could not be read back.
            if lexeme.text.is_empty() || lexeme.positions.iter().any(|it| it.place == 0) {
                return Err(Error::Malformed);
            }
            lexemes.push(lexeme);
        }
        Ok(Vector::new(lexemes))
    }
}

fn parse_position(mut text: &str) -> Option<Position> {
    let digits = take_while(&mut text, |it| it.is_ascii_digit()).trim_start_matches('0');
    let place = (!digits.is_empty()).then(|| digits.parse().unwrap_or(u16::MAX).min(LAST_POSITION))?;
    let mut weight = Weight::D;
    for letter in text.chars().filter(|it| !it.is_ascii_digit()) {
        weight =
            Weight::from_letter(if letter == '*' { 'A' } else { letter }).filter(|_| weight == Weight::D)?;
    }
    Some(Position { place, weight })
}

impl fmt::Display for Vector<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (number, lexeme) in self.lexemes.iter().enumerate() {
            formatter.write_str(if number == 0 { "" } else { " " })?;
            write_lexeme(&lexeme.text, formatter)?;
            for (number, Position { place, weight }) in lexeme.positions.iter().enumerate() {
                write!(formatter, "{}{place}", if number == 0 { ':' } else { ',' })?;
                if *weight != Weight::D {
                    write!(formatter, "{weight:?}")?;
                }
            }
        }
        Ok(())
    }
}
