//! What a running statement can see of its session and of its thread.
//!
//! A [`Context`] has one session's settings, rights and temporary objects. [`services::Services`] has what the sessions
//! of a thread share, such as cached catalogs and blocks of [`sequence`] values. A statement that stops says why with a
//! [`failure::Failure`].
//!
//! This is the lowest layer of SQL that knows `transaction`. It must never run a plan.

pub mod activity;
pub mod audit;
pub mod catalog_store;
pub mod client;
mod context;
pub mod copies;
mod environment;
pub mod failure;
mod idling;
pub mod misread;
pub mod newer_indexes;
pub mod notifications;
mod pace;
pub mod replication;
pub mod report;
mod retired;
pub mod sequence;
pub mod services;
pub mod settings;
pub mod stale;
pub mod survey;
pub mod suspension;
pub mod table_locks;
pub mod temporary;

pub use self::context::*;
pub use self::environment::Introspection;
pub use self::pace::pace;
