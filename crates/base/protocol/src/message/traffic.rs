//! Between background work and gateways, from version 10 on. None of it bears on safety.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Traffic {
    Ask {
        /// The asker is taking more than its least share, so slow answers may be its doing.
        takes_more: bool,
    },
    Tell(Clients),
}

/// How a gateway's short statements are faring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clients {
    /// There are next to none.
    #[default]
    Absent,
    Prompt,
    /// They take clearly longer than usual.
    Late,
    /// They are so few that they leave nearly all of the machines.
    Few {
        are_late: bool,
    },
}
