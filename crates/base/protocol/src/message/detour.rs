//! Between two nodes that may be unable to reach each other, and a third that passes their messages on.

use crate::{Message, NodeId, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A letter is an encoded [`Message`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Detour {
    /// Answered at once, the way that it came.
    Ping,
    Pong,
    /// Becomes [`Detour::Passed`].
    Pass {
        to: NodeId,
        letter: Bytes,
    },
    Passed {
        from: NodeId,
        letter: Bytes,
    },
}

impl Detour {
    pub fn pass(to: NodeId, message: impl Into<Message>) -> Detour {
        Detour::Pass { to, letter: codec::encode(&message.into()).into() }
    }

    /// A letter is held to the same rules as if it had come straight from its sender.
    pub fn open(from: NodeId, letter: &[u8]) -> Option<Message> {
        codec::decode(letter).ok().filter(|message: &Message| message.may_come_from(from))
    }
}
