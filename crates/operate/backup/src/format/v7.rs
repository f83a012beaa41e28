//! The JSON files of formats 6 and 7. Their checksums are of these types' encoding by position, so the types never change.

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Mark {
    epoch: u64,
    asked: i64,
    answered: i64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Beginning {
    cluster: u64,
    snapshot: Mark,
    slot: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Outcome {
    Whole,
    Replaced(Beginning),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    beginning: Beginning,
    rows: u64,
    bytes: u64,
    indexes: Vec<u64>,
}
