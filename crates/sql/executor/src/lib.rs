//! Runs one statement in one transaction.
//!
//! [`execute`] runs the plan of a query or a write, [`ddl`] changes the schema, and [`copy`] and
//! [`explain`] do what their statements say. [`load`] takes more rows than fit in one commit. Each sees its session through a [`context::Context`], and
//! its thread through [`services::Services`]. A statement that stops says why with a
//! [`failure::Failure`].
//!
//! This is the lowest layer of SQL that knows `transaction`. It must never know a prepared statement,
//! a portal or a socket, nor decide when the client's transaction begins, ends or is run again.

pub mod abandoned;
pub mod activity;
mod catalog_change;
pub mod catalog_store;
pub mod client;
pub mod context;
pub mod copy;
pub mod ddl;
mod environment;
pub mod execute;
pub mod explain;
pub mod failure;
pub mod load;
pub mod notifications;
mod pace;
pub mod replication;
mod report;
mod retired;
pub mod services;
pub mod settings;
mod stage;
pub mod survey;
pub mod system;
pub mod table_locks;
pub mod temporary;
