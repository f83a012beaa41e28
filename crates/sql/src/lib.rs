//! SQL over transactions: PostgreSQL's language, with PostgreSQL's answer or an error that names
//! what is missing.
//!
//! A statement goes through `parse`, `bind`, `optimize` and `execute`. A [`Session`] is one
//! connection's state, and an [`Engine`] is what the sessions of one thread share. Nothing here does
//! I/O or reads a clock, so the simulator runs the same code as a gateway.

mod bind;
mod catalog;
mod catalog_store;
mod client;
mod context;
mod copy;
mod ddl;
mod environment;
mod execute;
mod explain;
mod expression;
mod failure;
mod optimize;
mod parse;
mod password;
mod plan;
mod retired;
mod services;
mod session;
mod settings;
mod system;

pub use client::{Canceller, Client, Completion, Formats, Host};
pub use governor::STACK_BYTES;
pub use password::Verifier;
pub use plan::OutputColumn;
pub use session::{Engine, Session, Status};
