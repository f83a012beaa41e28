//! Takes single tables out of the database, as rows with columns and not as stored bytes.
//!
//! [`export`] writes a cluster's tables as Parquet files, for an analytical engine. [`restore_table`] brings one table
//! out of a backup into a running cluster. Both read stored rows directly, and put no load on any gateway.
//! An [`Upgrade`] reads the tables of an old release's backup, and stores them as this release does.

mod columns;
mod difference;
mod export;
mod outdated;
mod own_session;
mod restore;
mod schema;
mod upgrade;

pub use export::{Exported, export};
pub use outdated::renew_outdated;
pub use restore::restore_table;
pub use upgrade::Upgrade;
