//! Which rules stored text is read by.
//!
//! Invariant: a new binary changes the meaning of nothing that is stored, since index entries and checked rows rest on it.
//! So a fix that gives valid SQL another meaning needs a new variant here, and applies only from that one on.
//! An index takes the cluster's rules whenever it is copied or rebuilt, and `ledgerline upgrade` rebuilds those that differ.
//! It also renews checks, and the SQL of views, policies, defaults, generated columns and triggers.

use protocol::ClusterVersion;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rules {
    /// `E'\v'` is a vertical tab. An extension's function ranks as a built-in one. A column in an `IN` list has each
    /// item compared by itself.
    #[default]
    OfVersion8,
    OfVersion9,
}

impl Rules {
    /// For SQL that is not stored.
    pub const NEWEST: Rules = Rules::OfVersion9;

    /// For what is stored now. Every gateway of the cluster must read it alike.
    pub fn of(version: ClusterVersion) -> Rules {
        if version < ClusterVersion::V9 { Rules::OfVersion8 } else { Rules::OfVersion9 }
    }
}
