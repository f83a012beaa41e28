//! Takes single tables out of the database, as rows with columns and not as stored bytes.
//!
//! [`export`] writes a cluster's tables as Parquet files, for an analytical engine. [`restore_table`] brings one table
//! out of a backup into a running cluster. Both read stored rows directly, and put no load on any gateway.

mod columns;
mod export;
mod restore;
mod schema;

pub use export::{Exported, export};
pub use restore::restore_table;
