//! What the sequencer keeps in its Raft log: a [`Cut`] in each entry, and a [`State`] in place of those that were trimmed.
//!
//! One log may hold entries of several formats, and replicas copy them as they are. So each says which form it has.

use crate::digests::CoveredDigests;
use crate::history::State;
use bytes::Bytes;
use protocol::Fatal;
use protocol::codec::{self, Malformed};
use protocol::format::v7;
use protocol::message::cut::Cut;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::Arc;

/// Format 7 had no tag, and began with an epoch as a varint. This is the number 8 as a varint with a needless second
/// byte, which no encoder writes.
const FORM_8: [u8; 2] = [0x80 | 8, 0];
/// Form 8, and then the [digests](crate::digests). Journals report none before version 9.
const FORM_9: [u8; 2] = [0x80 | 9, 0];

pub trait Stored: Serialize + DeserializeOwned + TryFrom<Self::Format7, Error = Malformed> {
    type Format7: DeserializeOwned;

    fn to_stored(&self) -> Bytes {
        let mut bytes = FORM_8.to_vec();
        codec::encode_into(self, &mut bytes);
        bytes.into()
    }

    fn to_stored_with(&self, digests: &CoveredDigests) -> Bytes {
        if digests.is_empty() {
            return self.to_stored();
        }
        let mut bytes = FORM_9.to_vec();
        codec::encode_into(&(self, digests), &mut bytes);
        bytes.into()
    }

    fn from_stored(bytes: &[u8]) -> Result<Self, Fatal> {
        Self::from_stored_with_digests(bytes).map(|(stored, _)| stored)
    }

    fn from_stored_with_digests(bytes: &[u8]) -> Result<(Self, CoveredDigests), Fatal> {
        let alone = |stored| (stored, Vec::new());
        let decoded = match bytes.split_first_chunk() {
            Some((&FORM_9, body)) => codec::decode(body),
            Some((&FORM_8, body)) => codec::decode(body).map(alone),
            Some(([0x80..=0xff, 0], _)) => Err(Malformed),
            _ => codec::decode::<Self::Format7>(bytes).and_then(Self::try_from).map(alone),
        };
        // The log has checked its checksum, so it is not damaged.
        decoded.map_err(|Malformed| Fatal("the sequencer's log was written by a newer release".into()))
    }
}

impl Stored for Cut {
    type Format7 = v7::Cut;
}

impl Stored for State {
    type Format7 = v7::SequencerState;
}

impl TryFrom<v7::SequencerState> for State {
    type Error = Malformed;

    fn try_from(old: v7::SequencerState) -> Result<State, Malformed> {
        Ok(State {
            cut: Arc::new(old.cut.try_into()?),
            topology: Arc::new(old.topology.try_into()?),
            timelines: Vec::new(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cut_of_format_7_passes_for_a_tagged_one() {
        for previous in 0..1 << 15 {
            let mut bytes = Vec::new();
            codec::put_varint(&mut bytes, previous);
            bytes.extend([9, 0, 1, 1, 0, 5, 2, 3, 0, 0, 4]);
            let cut = Cut::from_stored(&bytes).unwrap();
            assert_eq!((cut.previous.0, cut.positions[0].1.index, cut.unwanted.0), (previous, 5, 4));
            assert_eq!(Cut::from_stored(&cut.to_stored()).unwrap(), cut);
        }
    }

    #[test]
    fn an_unknown_form_is_not_read_as_format_7() {
        let refusal = Cut::from_stored(&[0x80 | 99, 0, 9, 0, 1, 0, 3, 0, 0, 4]).unwrap_err();
        assert!(refusal.0.contains("newer release"), "{refusal}");
    }
}
