//! Takes single tables out of the database, as rows with columns and not as stored bytes.
//!
//! [`export`] writes a cluster's tables as Parquet files, for an analytical engine. [`restore_table`] brings one table
//! out of a backup into a running cluster. Both read stored rows directly, and put no load on any gateway.
//! An [`Upgrade`] reads the tables of an old release's backup, and stores them as this release does.
//! [`generate`] fills new tables with rows that are made up.
//! [`renew_outdated`] and [`rights_to_review`] deal with what an old release has left in a cluster's schemas.

mod columns;
mod difference;
mod export;
mod former_owners;
mod generated;
mod outdated;
mod own_session;
mod restore;
mod schema;
mod upgrade;

pub use export::{Exported, export};
pub use former_owners::rights_to_review;
pub use generated::{Generator, generate};
pub use outdated::renew_outdated;
pub use restore::restore_table;
pub use upgrade::Upgrade;
