//! Keeps large values from holding up a thread. See the `governor` crate.
//!
//! A function or cast of a long string runs on a helper thread, so its body may make a few plain passes over
//! its arguments. It needs checkpoints of its own only if it may take longer than that or build something much
//! larger, or if it walks an array, a record or a `jsonb`.

use std::cell::Cell;
use std::rc::Rc;

use governor::Stop;

use crate::{Enumeration, Environment, Error, PIECE_BYTES, Result, TimeZone, Type, Value, code};

/// A pass over this many bytes takes up to a few milliseconds.
pub(crate) const OFFLOADED_BYTES: usize = 512 << 10;
/// The largest string or array that a function may build.
const MAX_RESULT_BYTES: usize = 256 << 20;
/// The error that a client gets for a statement that the governor has stopped.
pub fn stopped(stop: Stop) -> Error {
    match stop {
        Stop::Cancelled => Error::new(code::QUERY_CANCELED, "canceling statement due to user request"),
        Stop::TimedOut => Error::new(code::QUERY_CANCELED, "canceling statement due to statement timeout"),
        Stop::StatementMemory { limit_bytes } => {
            let message = format!("the statement needs more than {} MB of memory", limit_bytes >> 20);
            Error::new(code::OUT_OF_MEMORY, message).with_hint("See statement_memory_limit.")
        }
        Stop::ProcessMemory => Error::new(code::OUT_OF_MEMORY, "the gateway is short of memory")
            .with_hint("Try again later, or close the session's cursors and prepared statements."),
        Stop::Stack => Error::new(code::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded"),
    }
}

/// To be called before building a value of `count` parts.
pub(crate) fn check_size(count: usize, bytes_each: usize) -> Result<()> {
    let bytes = count.saturating_mul(bytes_each);
    // It is built, and then copied to where values share it.
    check_length(bytes).map(|()| governor::reserve(2 * bytes))
}

/// For a value that grows bit by bit.
pub fn check_length(bytes: usize) -> Result<()> {
    if bytes > MAX_RESULT_BYTES {
        return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "requested length too large"));
    }
    Ok(())
}

/// Appends `text` in double quotes, with what `escape` gives before each quote and backslash within it.
pub(crate) fn write_quoted(text: &str, escape: fn(u8) -> u8, out: &mut Vec<u8>) -> Result<()> {
    // Each level of nesting can double the length.
    check_size(1, text.len())?;
    out.push(b'"');
    for piece in text.as_bytes().chunks(PIECE_BYTES) {
        governor::work_on_bytes(piece.len());
        for &byte in piece {
            out.extend(matches!(byte, b'"' | b'\\').then(|| escape(byte)));
            out.push(byte);
        }
    }
    out.push(b'"');
    Ok(())
}

impl Value {
    /// The length of a string, and zero for any other value.
    #[inline]
    pub(crate) fn string_bytes(&self) -> usize {
        match self {
            Value::Text(text) | Value::Char(text) | Value::Caseless(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            _ => 0,
        }
    }
}

/// Computes something from `bytes` of strings on a helper thread. The catalog cannot go there, so the few
/// computations that turn out to need it are done again here.
#[cold]
pub(crate) fn offload(
    bytes: usize,
    environment: &dyn Environment,
    compute: impl Fn(&dyn Environment) -> Result<Value> + Clone + Send + 'static,
) -> Result<Value> {
    let again = compute.clone();
    let copy = Detached {
        transaction_time: environment.transaction_time(),
        statement_time: environment.statement_time(),
        time_zone: environment.time_zone(),
        styles: environment.styles(),
        has_guessed: Cell::new(false),
    };
    let detached = move || Some(compute(&copy)).filter(|_| !copy.has_guessed.get());
    // A result is usually no larger than the arguments, and is copied once.
    governor::offload(2 * bytes, detached).unwrap_or_else(|| again(environment))
}

/// As much of an environment as can go to another thread.
struct Detached {
    transaction_time: i64,
    statement_time: i64,
    time_zone: TimeZone,
    styles: crate::Styles,
    /// It has been asked for something else, and so the result is worthless.
    has_guessed: Cell<bool>,
}

impl Detached {
    fn guess<T>(&self, worthless: T) -> T {
        self.has_guessed.set(true);
        worthless
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default answer would pass for the session's")]
impl Environment for Detached {
    fn transaction_time(&self) -> i64 {
        self.transaction_time
    }

    fn statement_time(&self) -> i64 {
        self.statement_time
    }

    fn clock_time(&self) -> i64 {
        self.guess(0)
    }

    fn time_zone(&self) -> TimeZone {
        self.time_zone.clone()
    }

    fn styles(&self) -> crate::Styles {
        self.styles
    }

    fn random(&self) -> u64 {
        self.guess(0)
    }

    fn enumeration(&self, _: Type) -> Option<Rc<Enumeration>> {
        self.guess(None)
    }

    fn is_uncommitted_label(&self, _: Type, _: i64) -> bool {
        self.guess(false)
    }

    fn attributes(&self, _: Type) -> Option<Vec<crate::Attribute>> {
        self.guess(None)
    }

    fn check_domain(&self, _: u32, _: &crate::Value) -> crate::Result<()> {
        self.guess(Ok(()))
    }

    fn database_collation(&self) -> Result<crate::Collation> {
        self.guess(Ok(crate::Collation::DEFAULT))
    }

    fn search_configuration(&self, _: u32) -> Option<crate::SearchMapping> {
        self.guess(None)
    }

    fn with_search_path(&self, _: &str, work: &mut dyn FnMut()) -> Result<()> {
        work();
        self.guess(Ok(()))
    }

    fn object_name(&self, _: Type, _: u32) -> Option<String> {
        self.guess(None)
    }

    fn object_oid(&self, _: Type, _: &str) -> Result<u32> {
        self.guess(Ok(0))
    }

    fn inquire(&self, _: &str, _: &[Value]) -> Result<Value> {
        self.guess(Err(crate::Error::unsupported("a question to the session from another thread")))
    }
}
