//! What an operator sees. It only asks nodes how they are, so the cluster never depends on it.

mod activity;
mod guard;
mod keys;
mod losses;
mod metrics;
mod monitor;
mod server;
mod sessions;
mod single_points;
mod status;
mod warnings;

pub use guard::{Account, Accounts, Guard};
pub use monitor::{Monitor, Scope};
pub use server::serve;
pub use single_points::single_points;
pub use status::{Condition, Process, Status, awaited_by};
