//! The consumer's side of logical replication, with `pgoutput`'s first protocol version and values in text.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use bytes::{Buf, BufMut};
use postgres_protocol::message::frontend;

use crate::wire::{Wire, server_error};
use crate::{Connection, Error, Result, Url};

/// A position in a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(pub u64);

/// What a publisher sends.
#[derive(Debug)]
pub enum Message {
    /// The publisher has sent every transaction that committed before this.
    Keepalive(Lsn),
    /// With the transaction's id.
    Begin(u32),
    /// With the position at which to resume after it, and its time in microseconds since 2000.
    Commit(Lsn, i64),
    /// Comes before the first change of a table, and again when its definition has changed.
    Relation(Relation),
    /// An insert has no `old` row and a delete no `new` one. An update has `old` if the key has changed, or if the
    /// table's replica identity is full.
    Row {
        relation: u32,
        action: Action,
        old: Option<Vec<Field>>,
        new: Option<Vec<Field>>,
    },
    Truncate(Vec<u32>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Insert,
    Update,
    Delete,
}

#[derive(Debug)]
pub struct Relation {
    pub id: u32,
    pub schema: String,
    pub name: String,
    pub has_full_identity: bool,
    /// Each column's name, and whether it identifies a row.
    pub columns: Vec<(String, bool)>,
    /// By the name of the column.
    pub types: BTreeMap<String, ColumnType>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColumnType {
    pub oid: u32,
    /// As `atttypmod`, so -1 if there is none.
    pub modifier: i32,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Field {
    Null,
    /// A long value that an update has left as it was, and that PostgreSQL therefore does not send.
    Unchanged,
    Text(String),
}

/// A slot that has just been created.
pub struct NewSlot {
    pub start: Lsn,
    /// Other sessions may import it until this connection's next command.
    pub snapshot: String,
}

/// A connection on which a publisher is streaming.
pub struct Stream {
    wire: Wire,
}

impl Connection {
    /// It takes replication commands, and SQL by the simple protocol.
    pub async fn open_for_replication(url: &Url) -> Result<Connection> {
        Connection::open(&url.clone().with_setting("replication", "database")).await
    }

    /// `slot` must need no quotes, here and below.
    pub async fn create_slot(&mut self, slot: &str) -> Result<NewSlot> {
        let mut made = None;
        let command = format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput EXPORT_SNAPSHOT");
        self.query(&command, |row| made = row.text(1).map(str::parse).zip(row.text(2).map(String::from)))
            .await?;
        let (start, snapshot) = made.ok_or_else(malformed)?;
        Ok(NewSlot { start: start?, snapshot })
    }

    pub async fn stream(self, slot: &str, publication: &str, start: Lsn) -> Result<Stream> {
        let options = format!("proto_version '1', publication_names '{publication}'");
        let mut wire = self.into_wire();
        frontend::query(
            &format!("START_REPLICATION SLOT {slot} LOGICAL {start} ({options})"),
            &mut wire.outgoing,
        )?;
        wire.flush().await?;
        loop {
            match wire.receive().await? {
                (b'W', _) => return Ok(Stream { wire }),
                (b'E', body) => return Err(server_error(body)),
                _ => {}
            }
        }
    }
}

impl Stream {
    /// It may be cancelled, and loses nothing then.
    pub async fn receive(&mut self) -> Result<Message> {
        loop {
            match self.wire.receive().await? {
                (b'd', body) => match read_message(body).ok_or_else(malformed)? {
                    Some(message) => return Ok(message),
                    None => continue,
                },
                (b'E', body) => return Err(server_error(body)),
                // A publisher ends a stream only when it shuts down.
                (b'c' | b'C', _) => {
                    return Err(Error::Connection(std::io::ErrorKind::ConnectionAborted.into()));
                }
                _ => {}
            }
        }
    }

    /// Says that all before `position` is safe with the consumer, and asks for a keepalive. A publisher hangs up on a
    /// consumer that does not do this now and then.
    pub async fn confirm(&mut self, position: Lsn) -> Result<()> {
        let mut status = vec![b'r'];
        [position.0, position.0, position.0, 0].into_iter().for_each(|word| status.put_u64(word));
        status.put_u8(1);
        frontend::CopyData::new(&status[..])?.write(&mut self.wire.outgoing);
        self.wire.flush().await
    }
}

fn malformed() -> Error {
    Error::protocol("a replication message cannot be read")
}

/// `Some(None)` for a message of no interest, such as one that names a type.
fn read_message(mut body: &[u8]) -> Option<Option<Message>> {
    let body = &mut body;
    if body.try_get_u8().ok()? == b'k' {
        return Some(Some(Message::Keepalive(Lsn(body.try_get_u64().ok()?))));
    }
    // Two positions and a time.
    body.split_off(..24)?;
    Some(Some(match body.try_get_u8().ok()? {
        // After the position and the time of the commit.
        b'B' => Message::Begin(body.get(16..)?.try_get_u32().ok()?),
        // After the flags, and the position of the commit itself.
        b'C' => Message::Commit(Lsn(body.get(9..)?.try_get_u64().ok()?), body.get(17..)?.try_get_i64().ok()?),
        b'R' => Message::Relation(read_relation(body)?),
        tag @ (b'I' | b'U' | b'D') => {
            let action = match tag {
                b'I' => Action::Insert,
                b'U' => Action::Update,
                _ => Action::Delete,
            };
            let (relation, mut old, mut new) = (body.try_get_u32().ok()?, None, None);
            while let Ok(tag) = body.try_get_u8() {
                *(if tag == b'N' { &mut new } else { &mut old }) = Some(read_tuple(body)?);
            }
            Message::Row { relation, action, old, new }
        }
        // After a count and the flags.
        b'T' => {
            Message::Truncate(body.get(5..)?.as_chunks().0.iter().copied().map(u32::from_be_bytes).collect())
        }
        _ => return Some(None),
    }))
}

fn read_relation(body: &mut &[u8]) -> Option<Relation> {
    let (id, schema, name) = (body.try_get_u32().ok()?, read_name(body)?, read_name(body)?);
    let (has_full_identity, count) = (body.try_get_u8().ok()? == b'f', body.try_get_u16().ok()?);
    let mut types = BTreeMap::new();
    let column = |_| {
        let (flags, name) = (body.try_get_u8().ok()?, read_name(body)?);
        types.insert(
            name.clone(),
            ColumnType { oid: body.try_get_u32().ok()?, modifier: body.try_get_i32().ok()? },
        );
        Some((name, flags & 1 == 1))
    };
    let columns = (0..count).map(column).collect::<Option<_>>()?;
    Some(Relation { id, schema, name, has_full_identity, columns, types })
}

fn read_name(body: &mut &[u8]) -> Option<String> {
    let name = std::ffi::CStr::from_bytes_until_nul(body).ok()?.to_str().ok()?.to_owned();
    body.advance(name.len() + 1);
    Some(name)
}

fn read_tuple(body: &mut &[u8]) -> Option<Vec<Field>> {
    let count = body.try_get_u16().ok()?;
    let field = |_| match body.try_get_u8().ok()? {
        b'n' => Some(Field::Null),
        b'u' => Some(Field::Unchanged),
        _ => {
            let length = body.try_get_u32().ok()? as usize;
            Some(Field::Text(std::str::from_utf8(body.split_off(..length)?).ok()?.into()))
        }
    };
    (0..count).map(field).collect()
}

impl FromStr for Lsn {
    type Err = Error;

    fn from_str(text: &str) -> Result<Lsn> {
        let half = |digits| u32::from_str_radix(digits, 16).ok().map(u64::from);
        text.split_once('/')
            .and_then(|(high, low)| Some(Lsn(half(high)? << 32 | half(low)?)))
            .ok_or_else(malformed)
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}
