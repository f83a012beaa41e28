//! What vectors and queries have in common, as text and as bytes.

use std::fmt;

use crate::alphabet::is_ascii_space;
use crate::{Error, Result};

/// Takes a lexeme from the front of `input`. Unless it is in quotes, it ends before a space or one of `delimiters`.
/// `None` if it is empty or unfinished.
pub(crate) fn take_lexeme(input: &mut &str, delimiters: &str) -> Option<String> {
    let (is_quoted, mut lexeme) = (take_prefix(input, "'"), String::new());
    loop {
        let mut rest = input.chars();
        match rest.next() {
            Some('\\') => lexeme.push(rest.next()?),
            Some('\'') if is_quoted && input.starts_with("''") => lexeme.push(rest.next()?),
            Some('\'') if is_quoted => break *input = rest.as_str(),
            Some(next)
                if is_quoted || lexeme.is_empty() || !is_ascii_space(next) && !delimiters.contains(next) =>
            {
                lexeme.push(next)
            }
            None if is_quoted => return None,
            _ => break,
        }
        *input = rest.as_str();
    }
    governor::work(1 + lexeme.len() / 16);
    Some(lexeme).filter(|lexeme| !lexeme.is_empty())
}

pub(crate) fn take_prefix(input: &mut &str, prefix: &str) -> bool {
    input.strip_prefix(prefix).map(|rest| *input = rest).is_some()
}

pub(crate) fn take_while<'a>(input: &mut &'a str, is_wanted: impl Fn(char) -> bool) -> &'a str {
    let taken;
    (taken, *input) = input.split_at(input.find(|it| !is_wanted(it)).unwrap_or(input.len()));
    taken
}

pub(crate) fn skip_spaces(input: &mut &str) {
    take_while(input, is_ascii_space);
}

pub(crate) fn write_lexeme(lexeme: &str, formatter: &mut fmt::Formatter) -> fmt::Result {
    governor::work(1);
    write!(formatter, "'{}'", lexeme.replace('\\', "\\\\").replace('\'', "''"))
}

pub(crate) fn take_bytes<const N: usize>(input: &mut &[u8]) -> Result<[u8; N]> {
    let (taken, rest) = input.split_first_chunk().ok_or(Error::Malformed)?;
    *input = rest;
    Ok(*taken)
}

/// Takes a string that ends in a zero byte.
pub(crate) fn take_string<'a>(input: &mut &'a [u8]) -> Result<&'a str> {
    let bytes = std::ffi::CStr::from_bytes_until_nul(input).map_err(|_| Error::Malformed)?;
    *input = &input[bytes.count_bytes() + 1..];
    bytes.to_str().map_err(|_| Error::Malformed)
}

pub(crate) fn put_string(text: &str, out: &mut Vec<u8>) {
    out.extend(text.as_bytes());
    out.push(0);
}
