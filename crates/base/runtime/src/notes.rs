//! What a gateway tells an operator about single sessions.
//!
//! A note travels in the gateway's report, as the label of a metric. It is for `status` and the console, and is on no
//! page for Prometheus, since it names users and rows and is never the same twice.

use serde::{Deserialize, Serialize};

const METRIC: &str = "gateway_note";

#[derive(Serialize, Deserialize)]
pub enum Note {
    /// One of the oldest transactions.
    Busy(SessionNote),
    Wait(WaitNote),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SessionNote {
    pub pid: i32,
    pub user: String,
    pub database: String,
    pub application: String,
    /// As in `pg_stat_activity`.
    pub state: String,
    /// How long it has been in that state.
    pub state_ms: u64,
    pub transaction_ms: u64,
    /// The one that it runs, or else its last. It has no literals.
    pub statement: String,
}

/// Some sessions that have waited long for one holder.
#[derive(Clone, Serialize, Deserialize)]
pub struct WaitNote {
    pub holder: Option<SessionNote>,
    /// What the longest waiter waits for, and its statement.
    pub lock: String,
    pub statement: String,
    pub longest_ms: u64,
    pub sessions: u64,
    /// The first few of them.
    pub pids: Vec<i32>,
}

impl Note {
    pub fn to_metric(&self) -> (String, u64) {
        (format!("{METRIC}{}", serde_json::to_string(self).expect("a note has no map")), 1)
    }

    pub fn from_metric(name: &str) -> Option<Note> {
        serde_json::from_str(name.strip_prefix(METRIC)?).ok()
    }

    pub fn is_metric(name: &str) -> bool {
        name.starts_with(METRIC)
    }
}
