//! Statements on one session.
//!
//! Invariant: each call reads up to `ReadyForQuery`, so the next one starts in step with the server. A call that
//! is cancelled, or fails with a disconnection, breaks this: drop the connection.

use bytes::{BufMut, BytesMut};
use postgres_protocol::message::frontend;

use crate::wire::{Wire, server_error};
use crate::{Error, Result, Row, Url, handshake};

const SMALLINT: u32 = 21;
const INTEGER: u32 = 23;
const BIGINT: u32 = 20;
const COPY_MESSAGE_BYTES: usize = 64 << 10;

/// SQL whose parameters are all integers. Each connection prepares it on first use.
pub type Statement = &'static str;

struct Prepared {
    statement: Statement,
    name: String,
    /// As the server chose them.
    parameter_types: Vec<u32>,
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
        frontend::query(sql, &mut self.wire.outgoing)?;
        for piece in data.chunks(COPY_MESSAGE_BYTES) {
            frontend::CopyData::new(piece)?.write(&mut self.wire.outgoing);
        }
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

    pub(crate) fn into_wire(self) -> Wire {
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
        let Prepared { name, parameter_types: types, .. } = &self.prepared[place];
        if types.len() != parameters.len() {
            return Err(Error::protocol(format!("{statement} takes {} parameters", types.len())));
        }
        bind(name, types, parameters, &mut self.wire.outgoing)?;
        frontend::execute("", 0, &mut self.wire.outgoing)?;
        frontend::sync(&mut self.wire.outgoing);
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
    fn place_of(&self, statement: Statement) -> Option<usize> {
        self.prepared.iter().position(|prepared| prepared.statement == statement)
    }

    async fn prepare(&mut self, statement: Statement) -> Result<usize> {
        let name = format!("s{}", self.names_used);
        self.names_used += 1;
        frontend::parse(&name, statement, [], &mut self.wire.outgoing)?;
        frontend::describe(b'S', &name, &mut self.wire.outgoing)?;
        frontend::sync(&mut self.wire.outgoing);
        let mut types = Vec::new();
        self.exchange(b't', |body| {
            let (chunks, _) = body.get(2..).unwrap_or_default().as_chunks();
            types.extend(chunks.iter().copied().map(u32::from_be_bytes));
        })
        .await?;
        self.prepared.push(Prepared { statement, name, parameter_types: types });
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

fn bind(name: &str, types: &[u32], parameters: &[i64], buffer: &mut BytesMut) -> Result<()> {
    let formats = types.iter().map(|kind| i16::from(matches!(*kind, SMALLINT | INTEGER | BIGINT)));
    let encode = |(kind, value): (&u32, &i64), buffer: &mut BytesMut| {
        match *kind {
            SMALLINT => buffer.put_i16((*value).try_into()?),
            INTEGER => buffer.put_i32((*value).try_into()?),
            BIGINT => buffer.put_i64(*value),
            _ => buffer.put_slice(value.to_string().as_bytes()),
        }
        Ok(postgres_protocol::IsNull::No)
    };
    frontend::bind("", name, formats, types.iter().zip(parameters), encode, [1], buffer)
        .map_err(|_| Error::protocol(format!("a parameter of {name} does not fit its type")))
}
