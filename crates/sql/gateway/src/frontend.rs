//! The messages that a client sends, read in place.

use session::{Exchange, Formats};
use smallvec::SmallVec;
use types::{Error, Result, code};

/// A larger message ends the connection. A bulk load in one statement should be a COPY.
pub const MAX_MESSAGE_BYTES: usize = protocol::codec::MAX_WRITE_SET_BYTES;

pub const SYNC: u8 = b'S';
pub const FLUSH: u8 = b'H';
pub const CLOSE: u8 = b'C';
pub const QUERY: u8 = b'Q';
pub const FUNCTION_CALL: u8 = b'F';
pub const TERMINATE: u8 = b'X';
pub const COPY_DATA: u8 = b'd';
pub const COPY_DONE: u8 = b'c';
pub const COPY_FAIL: u8 = b'f';

pub const SYNC_MESSAGE: &[u8] = b"S\0\0\0\x04";

pub enum Request<'a> {
    Query(&'a str),
    Parse {
        name: &'a str,
        text: &'a str,
        parameter_oids: SmallVec<[u32; 8]>,
    },
    Bind(Bind<'a>),
    Describe(Target<'a>),
    Execute {
        portal: &'a str,
        max_rows: u32,
    },
    Close(Target<'a>),
    Flush,
    Sync,
    /// What a client was still sending when its COPY failed.
    LateCopy,
}

pub struct Bind<'a> {
    pub portal: &'a str,
    pub statement: &'a str,
    pub parameter_formats: Formats,
    pub parameters: SmallVec<[Option<&'a [u8]>; 8]>,
    pub result_formats: Formats,
}

pub enum Target<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

pub fn violation(message: impl Into<String>) -> Error {
    Error::new(code::PROTOCOL_VIOLATION, message)
}

impl<'a> Request<'a> {
    /// None if no message has this type, in which case nothing more from the client can be trusted.
    #[inline]
    pub fn read(tag: u8, body: &'a [u8]) -> Result<Option<Request<'a>>> {
        let body = &mut Reader(body);
        let request = match tag {
            QUERY => Request::Query(body.text()?),
            b'P' => Request::Parse {
                name: body.text()?,
                text: body.text()?,
                parameter_oids: body.list(Reader::u32)?,
            },
            b'B' => Request::Bind(Bind {
                portal: body.text()?,
                statement: body.text()?,
                parameter_formats: Formats(body.list(Reader::is_binary)?),
                parameters: body.list(Reader::value)?,
                result_formats: Formats(body.list(Reader::is_binary)?),
            }),
            b'D' => Request::Describe(body.target()?),
            b'E' => Request::Execute { portal: body.text()?, max_rows: (body.u32()? as i32).max(0) as u32 },
            CLOSE => Request::Close(body.target()?),
            FLUSH => Request::Flush,
            SYNC => Request::Sync,
            COPY_DATA | COPY_DONE | COPY_FAIL => return Ok(Some(Request::LateCopy)),
            FUNCTION_CALL => return Err(Error::unsupported("the function call message")),
            _ => return Ok(None),
        };
        if body.0.is_empty() { Ok(Some(request)) } else { Err(violation("invalid message format")) }
    }
}

/// The exchange at the start of `input`, if all of it has arrived and is well formed, and what follows its Execute.
#[inline]
pub fn read_exchange(input: &[u8]) -> Option<(Exchange<'_>, &[u8])> {
    const DESCRIBE: &[u8] = b"D\0\0\0\x06P\0";
    const EXECUTE: &[u8] = b"E\0\0\0\x09\0\0\0\0\0";
    let (&[b'B', length @ ..], rest) = input.split_first_chunk::<5>()? else { return None };
    let (body, rest) = rest.split_at_checked((u32::from_be_bytes(length) as usize).checked_sub(4)?)?;
    let described = rest.strip_prefix(DESCRIBE);
    let rest =
        described.unwrap_or(rest).strip_prefix(EXECUTE).filter(|rest| rest.starts_with(SYNC_MESSAGE))?;
    let body = &mut Reader(body.strip_prefix(b"\0")?);
    let exchange = Exchange {
        statement: body.text().ok()?,
        parameter_formats: Formats(body.list(Reader::is_binary).ok()?),
        parameters: body.list(Reader::value).ok()?,
        result_formats: Formats(body.list(Reader::is_binary).ok()?),
        describes: described.is_some(),
    };
    body.0.is_empty().then_some((exchange, rest))
}

pub fn begins_with_bind_of(statement: &str, input: &[u8]) -> bool {
    let [b'B', _, _, _, _, body @ ..] = input else { return false };
    let body = &mut Reader(body);
    body.text().is_ok() && body.text().is_ok_and(|name| name == statement)
}

/// [Shows](session::Session::foresee) the session the first few Binds in `input`, up to a Sync or anything that is amiss.
pub fn show_binds(mut input: &[u8], session: &mut session::Session) {
    const MOST_MESSAGES: usize = 64;
    let mut parsed = None;
    for _ in 0..MOST_MESSAGES {
        let Some((&[tag, ref length @ ..], rest)) = input.split_first_chunk::<5>() else { return };
        let length = (u32::from_be_bytes(*length) as usize).checked_sub(4);
        let Some((body, rest)) = length.and_then(|length| rest.split_at_checked(length)) else { return };
        match Request::read(tag, body) {
            Ok(Some(Request::Parse { name, text, .. })) => parsed = Some((name, text)),
            Ok(Some(Request::Bind(Bind { statement, parameters, parameter_formats, .. }))) => {
                let text = parsed.filter(|(name, _)| *name == statement).map(|(_, text)| text);
                if !session.foresee((statement, text), &parameters, &parameter_formats) {
                    return;
                }
            }
            Ok(Some(Request::Describe(_) | Request::Execute { .. } | Request::Close(_))) => {}
            _ => return,
        }
        input = rest;
    }
}

/// The statements that `input` runs, if it has all of a short pipeline, which does nothing but run statements in the unnamed
/// portal. Each has its name, and its text if the pipeline prepares it.
pub fn rest_of_pipeline(mut input: &[u8]) -> Option<Vec<(&str, Option<&str>)>> {
    const MOST_MESSAGES: usize = 256;
    let (mut parsed, mut bound, mut statements) = (None, None, Vec::new());
    for _ in 0..MOST_MESSAGES {
        let (&[tag, ref length @ ..], rest) = input.split_first_chunk::<5>()?;
        let (body, rest) = rest.split_at_checked((u32::from_be_bytes(*length) as usize).checked_sub(4)?)?;
        match Request::read(tag, body).ok()?? {
            Request::Parse { name: "", text, .. } => parsed = Some(text),
            Request::Bind(Bind { portal: "", statement, .. }) => {
                bound = Some((statement, parsed.filter(|_| statement.is_empty())))
            }
            Request::Execute { portal: "", max_rows: 0 } => statements.push(bound.take()?),
            Request::Describe(_) => {}
            Request::Sync => return Some(statements),
            _ => return None,
        }
        input = rest;
    }
    None
}

/// A number that is likely to be the same for two pieces of input if they run the same statement.
pub fn kind_of(input: &[u8]) -> u32 {
    let telling = match input {
        // The name of the statement, after that of the unnamed portal.
        [b'B', _, _, _, _, 0, rest @ ..] => rest.split(|&byte| byte == 0).next().unwrap_or_default(),
        [QUERY | b'P', _, _, _, _, rest @ ..] => &rest[..rest.len().min(16)],
        // It may well be encrypted.
        _ => return input.len() as u32,
    };
    telling.iter().fold(0, |hash, &byte| hash.wrapping_mul(31).wrapping_add(byte.into()))
}

/// What is left of a message's body.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    fn bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(|| violation("insufficient data left in message"))
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.bytes(N)?.try_into().expect("the length is right"))
    }

    fn u16(&mut self) -> Result<u16> {
        self.array().map(u16::from_be_bytes)
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn text(&mut self) -> Result<&'a str> {
        let text = std::ffi::CStr::from_bytes_until_nul(self.0)
            .map_err(|_| violation("invalid string in message"))?;
        self.0 = &self.0[text.count_bytes() + 1..];
        types::utf8(text.to_bytes())
    }

    pub fn value(&mut self) -> Result<Option<&'a [u8]>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.bytes(length as usize).map(Some),
        }
    }

    fn is_binary(&mut self) -> Result<bool> {
        match self.u16()? {
            format @ (0 | 1) => Ok(format == 1),
            other => {
                Err(Error::new(code::INVALID_PARAMETER_VALUE, format!("unsupported format code: {other}")))
            }
        }
    }

    fn target(&mut self) -> Result<Target<'a>> {
        match self.array()? {
            [b'S'] => self.text().map(Target::Statement),
            [b'P'] => self.text().map(Target::Portal),
            [other] => Err(violation(format!("invalid message subtype {other}"))),
        }
    }

    #[inline]
    fn list<A: smallvec::Array>(
        &mut self,
        item: impl Fn(&mut Self) -> Result<A::Item>,
    ) -> Result<SmallVec<A>> {
        let mut list = SmallVec::new();
        for _ in 0..self.u16()? {
            list.push(item(self)?);
        }
        Ok(list)
    }
}
