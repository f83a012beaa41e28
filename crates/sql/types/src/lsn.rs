//! `pg_lsn`: a position in a stream of changes. As a value it is its eight bytes, which sort as the number does.

use std::fmt;
use std::str::FromStr;

use crate::{Error, Result, Type, Value};

/// A log sequence number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(pub u64);

impl Lsn {
    pub fn of(value: &Value) -> Lsn {
        Lsn(u64::from_be_bytes(value.bytes().try_into().expect("it was made from one")))
    }
}

impl From<Lsn> for Value {
    fn from(lsn: Lsn) -> Value {
        lsn.0.to_be_bytes()[..].into()
    }
}

impl FromStr for Lsn {
    type Err = Error;

    fn from_str(text: &str) -> Result<Lsn> {
        let half = |digits: &str| {
            let is_plain = digits.len() <= 8 && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
            u64::from_str_radix(digits, 16).ok().filter(|_| is_plain)
        };
        let lsn = text.split_once('/').and_then(|(high, low)| Some(Lsn(half(high)? << 32 | half(low)?)));
        lsn.ok_or_else(|| Error::invalid_input(Type::PG_LSN, text))
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}
