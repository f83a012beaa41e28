//! What an operator sees. It only asks nodes how they are, so the cluster never depends on it.

mod monitor;
mod status;

pub use monitor::{Monitor, Scope};
pub use status::{Process, Status};
