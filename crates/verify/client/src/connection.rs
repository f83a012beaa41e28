//! Statements on one session.
//!
//! Invariant: each call reads up to `ReadyForQuery`, so the next one starts in step with the server. A call that
//! is cancelled, or fails with a disconnection, breaks this: drop the connection.

use std::num::TryFromIntError;

use bytes::{BufMut, BytesMut};
use postgres_protocol::message::frontend;
use smallvec::SmallVec;

use crate::wire::{Wire, server_error};
use crate::{Error, Result, Row, Url, handshake};

const SMALLINT: u32 = 21;
const INTEGER: u32 = 23;
const BIGINT: u32 = 20;
const COPY_MESSAGE_BYTES: usize = 64 << 10;
/// All the rows of the unnamed portal.
const EXECUTE_AND_SYNC: &[u8] = b"E\0\0\0\x09\0\0\0\0\0S\0\0\0\x04";

/// SQL whose parameters are all integers. Each connection prepares it on first use.
pub type Statement = &'static str;

struct Prepared {
    statement: Statement,
    /// Its name is "s" and this number.
    number: u64,
    /// As the server chose them.
    parameter_types: SmallVec<[u32; 4]>,
}

pub struct Connection {
    wire: Wire,
    prepared: Vec<Prepared>,
    /// A name is never reused, because a statement that failed to be described may still have been parsed.
    names_used: u64,
    in_transaction: bool,
    /// The payloads that have come since they were last taken. Only a session that listens gets any.
    notifications: Vec<String>,
}

impl Connection {
    pub async fn open(url: &Url) -> Result<Connection> {
        Ok(Connection {
            wire: handshake::open(url).await?,
            prepared: Vec::new(),
            names_used: 0,
            in_transaction: false,
            notifications: Vec::new(),
        })
    }

    /// Runs SQL text for its effect. Returns the number of rows that its last statement touched.
    pub async fn run(&mut self, sql: &str) -> Result<u64> {
        self.query(sql, |_| {}).await
    }

    /// Runs SQL text by the simple protocol.
    pub async fn query(&mut self, sql: &str, mut each: impl FnMut(Row)) -> Result<u64> {
        frontend::query(sql, &mut self.wire.outgoing)?;
        self.exchange(b'D', |body| each(Row { body, binary: false })).await
    }

    /// Runs a `COPY … FROM STDIN` in one round trip. A server that refuses the statement ignores the data.
    pub async fn copy_in(&mut self, sql: &str, data: &[u8]) -> Result<u64> {
        self.begin_copy(sql)?;
        self.add_copy_data(data)?;
        self.end_copy().await
    }

    /// Begins such a `COPY`, whose data is to be [sent](Self::send_copy_data) in parts.
    pub fn begin_copy(&mut self, sql: &str) -> Result<()> {
        Ok(frontend::query(sql, &mut self.wire.outgoing)?)
    }

    pub async fn send_copy_data(&mut self, data: &[u8]) -> Result<()> {
        self.add_copy_data(data)?;
        self.wire.flush().await
    }

    fn add_copy_data(&mut self, data: &[u8]) -> Result<()> {
        for piece in data.chunks(COPY_MESSAGE_BYTES) {
            frontend::CopyData::new(piece)?.write(&mut self.wire.outgoing);
        }
        Ok(())
    }

    pub async fn end_copy(&mut self) -> Result<u64> {
        frontend::copy_done(&mut self.wire.outgoing);
        self.exchange(b'D', |_| {}).await
    }

    /// Runs a `COPY … TO STDOUT`, and hands `each` its data as it comes.
    pub async fn copy_out(&mut self, sql: &str, each: impl FnMut(&[u8])) -> Result<u64> {
        frontend::query(sql, &mut self.wire.outgoing)?;
        self.exchange(b'd', each).await
    }

    /// Sends SQL text, and hangs up. PostgreSQL notices that only when it has an answer.
    pub async fn leave_running(mut self, sql: &str) -> Result<()> {
        frontend::query(sql, &mut self.wire.outgoing)?;
        self.wire.flush().await
    }

    /// For a caller that writes and reads the protocol's messages itself.
    pub fn into_wire(self) -> Wire {
        self.wire
    }

    /// Runs a prepared statement in one round trip. Returns the number of rows that it touched.
    pub async fn execute(
        &mut self,
        statement: Statement,
        parameters: &[i64],
        mut each: impl FnMut(Row),
    ) -> Result<u64> {
        let place = match self.place_of(statement) {
            Some(place) => place,
            None => Box::pin(self.prepare(statement)).await?,
        };
        let Prepared { number, parameter_types: types, .. } = &self.prepared[place];
        if types.len() != parameters.len() {
            return Err(Error::protocol(format!("{statement} takes {} parameters", types.len())));
        }
        bind(*number, types, parameters, &mut self.wire.outgoing)
            .map_err(|_| Error::protocol(format!("a parameter of {statement} does not fit its type")))?;
        self.wire.outgoing.put_slice(EXECUTE_AND_SYNC);
        self.exchange(b'D', |body| each(Row { body, binary: true })).await
    }

    /// Prepares ahead of time, so that no measured statement pays for it.
    pub async fn prepare_all(&mut self, statements: &[Statement]) -> Result<()> {
        for &statement in statements {
            if self.place_of(statement).is_none() {
                self.prepare(statement).await?;
            }
        }
        Ok(())
    }

    /// Ends the open transaction, if there is one.
    pub async fn roll_back(&mut self) -> Result<()> {
        if self.in_transaction {
            self.run("ROLLBACK").await?;
        }
        Ok(())
    }

    pub fn take_notifications(&mut self) -> Vec<String> {
        std::mem::take(&mut self.notifications)
    }

    /// Adds what nearly every statement touches.
    pub fn add_to(&self, working_set: &mut conveyor::WorkingSet) {
        self.wire.add_to(working_set);
        working_set.add(&self.prepared[..]);
    }

    fn place_of(&self, statement: Statement) -> Option<usize> {
        self.prepared.iter().position(|it| std::ptr::eq(it.statement, statement) || it.statement == statement)
    }

    async fn prepare(&mut self, statement: Statement) -> Result<usize> {
        let (number, name) = (self.names_used, format!("s{}", self.names_used));
        self.names_used += 1;
        frontend::parse(&name, statement, [], &mut self.wire.outgoing)?;
        frontend::describe(b'S', &name, &mut self.wire.outgoing)?;
        frontend::sync(&mut self.wire.outgoing);
        let mut types = SmallVec::new();
        self.exchange(b't', |body| {
            let (chunks, _) = body.get(2..).unwrap_or_default().as_chunks();
            types.extend(chunks.iter().copied().map(u32::from_be_bytes));
        })
        .await?;
        self.prepared.push(Prepared { statement, number, parameter_types: types });
        Ok(self.prepared.len() - 1)
    }

    /// Sends what is buffered, and hands every reply tagged `wanted` to `each`.
    async fn exchange(&mut self, wanted: u8, mut each: impl FnMut(&[u8])) -> Result<u64> {
        self.wire.flush().await?;
        let mut outcome = Ok(0);
        loop {
            match self.wire.receive().await? {
                (tag, body) if tag == wanted => each(body),
                (b'C', body) => outcome = outcome.map(|_| rows_touched(body)),
                (b'E', body) => match server_error(body) {
                    // Its last word, which says more than the end of the connection will.
                    error if error.is_disconnection() => return Err(error),
                    error => outcome = Err(error),
                },
                // The sender's process id, then the channel and the payload, each of which ends in a zero.
                (b'A', body) => {
                    let payload = body.rsplit(|&byte| byte == 0).nth(1).unwrap_or_default();
                    self.notifications.push(String::from_utf8_lossy(payload).into_owned());
                }
                (b'Z', status) => {
                    self.in_transaction = status != b"I";
                    return outcome;
                }
                _ => {}
            }
        }
    }
}

/// The last word of a command tag such as `INSERT 0 5`.
fn rows_touched(tag: &[u8]) -> u64 {
    let word = tag.strip_suffix(b"\0").and_then(|tag| tag.rsplit(|&byte| byte == b' ').next());
    word.and_then(|word| std::str::from_utf8(word).ok()?.parse().ok()).unwrap_or(0)
}

/// Binds the unnamed portal, and asks for binary results. After an error `buffer` is as it was.
fn bind(
    number: u64,
    types: &[u32],
    parameters: &[i64],
    buffer: &mut BytesMut,
) -> std::result::Result<(), TryFromIntError> {
    let (mut body, mut digits) = (SmallVec::<[u8; 128]>::from_slice(b"\0s"), itoa::Buffer::new());
    let count = u16::try_from(types.len())?.to_be_bytes();
    body.extend(digits.format(number).bytes().chain([0]).chain(count));
    body.extend(types.iter().flat_map(|kind| [0, matches!(*kind, SMALLINT | INTEGER | BIGINT).into()]));
    body.extend(count);
    for (&kind, &value) in types.iter().zip(parameters) {
        let bytes: &[u8] = match kind {
            SMALLINT => &i16::try_from(value)?.to_be_bytes(),
            INTEGER => &i32::try_from(value)?.to_be_bytes(),
            BIGINT => &value.to_be_bytes(),
            _ => digits.format(value).as_bytes(),
        };
        body.extend((bytes.len() as u32).to_be_bytes());
        body.extend_from_slice(bytes);
    }
    body.extend([0, 1, 0, 1]);
    buffer.put_u8(b'B');
    buffer.put_u32(4 + body.len() as u32);
    buffer.put_slice(&body);
    Ok(())
}
