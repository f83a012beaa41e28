//! The log's format: a segment is a run of `length · checksum · record`, the first a header.
//!
//! Every checksum after the header's is salted with the segment's sequence number, so what is left
//! in a recycled file from its earlier use never passes for a record.

use protocol::NodeId;
use protocol::codec::{self, Malformed};
use protocol::message::replication::{Base, Incarnation, LogEntry, Override};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const FRAME_BYTES: usize = 8;
/// A search that tries every byte looks only for records up to this length, or it would take quadratic time. Nearly every
/// batch ends with one.
const SHORT_RECORD_BYTES: usize = 512;
/// The most that a framed header takes, in this version of the format or any other.
pub const HEADER_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    pub vote: Option<NodeId>,
}

/// Starts with the format's version, which can therefore be read whatever follows it.
pub type Versioned = (u16, bytes::Bytes);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub cluster: u64,
    pub node: NodeId,
    pub sequence: u64,
    /// The sequence number and the length of the segment that this one continues.
    pub previous: (u64, u64),
    /// The log's last index when this segment began.
    pub last_index: u64,
    pub ballot: Ballot,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// Replaces the entries from `index` on.
    Entry {
        index: u64,
        commit: u64,
        entry: LogEntry,
    },
    State {
        ballot: Ballot,
        commit: u64,
    },
    /// Replaces the entries up to the base.
    Trim(Base),
    /// Replaces all entries.
    Install(Base),
    /// Repeated at the start of each segment, so that it is never trimmed away.
    Incarnations(Incarnations),
    /// Those that have risen since the last such record. It rides along with a batch, and never causes a sync.
    RollbackCounters(Vec<(NodeId, u64)>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations {
    /// The latest that is known of each replica. The log's own is the last that it has claimed.
    pub latest: BTreeMap<NodeId, Incarnation>,
    pub overrides: BTreeSet<Override>,
}

#[derive(Clone, Copy)]
pub struct Salt(u32);

impl Salt {
    pub const HEADER: Salt = Salt(1);

    pub fn new(cluster: u64, sequence: u64) -> Salt {
        Salt(crc32c::crc32c(&cluster.wrapping_add(sequence).to_le_bytes()))
    }

    pub fn frame(self, value: &impl Serialize, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&[0; FRAME_BYTES]);
        codec::encode_into(value, out);
        let (frame, payload) = out[start..].split_at_mut(FRAME_BYTES);
        let length = u32::try_from(payload.len()).expect("a record is far smaller than 4 GiB");
        frame[..4].copy_from_slice(&length.to_le_bytes());
        frame[4..].copy_from_slice(&crc32c::crc32c_append(self.0, payload).to_le_bytes());
    }

    /// The value at the start of `bytes` and its framed length. `None` if it is torn, corrupt or stale.
    /// It fails if the checksum is right and the value cannot be decoded, which means that a later release wrote it.
    pub fn unframe<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<Option<(T, usize)>, Malformed> {
        let Some(payload) = self.sound_payload(bytes) else { return Ok(None) };
        Ok(Some((codec::decode(payload)?, FRAME_BYTES + payload.len())))
    }

    /// Where the next sound record begins, in `bytes` that begin with none.
    pub fn find_sound(self, bytes: &[u8]) -> Option<usize> {
        let stated_end = FRAME_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize;
        let used = bytes.iter().rposition(|byte| *byte != 0)?;
        (1..used).find(|&start| {
            let end =
                if start == stated_end { bytes.len() } else { bytes.len().min(start + SHORT_RECORD_BYTES) };
            self.sound_payload(&bytes[start..end]).is_some()
        })
    }

    fn sound_payload(self, bytes: &[u8]) -> Option<&[u8]> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
        if crc32c::crc32c_append(self.0, payload) != u32::from_le_bytes(*checksum) {
            return None;
        }
        // With a salt of zero, the zeros after the last record would pass for an empty one.
        (!payload.is_empty()).then_some(payload)
    }
}
