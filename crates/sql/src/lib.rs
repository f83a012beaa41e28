//! SQL over transactions: PostgreSQL's language, with PostgreSQL's answer or an error that names
//! what is missing.
//!
//! A statement goes through `parse`, `bind`, `optimize` and `execute`. A [`Session`] is one
//! connection's state, and an [`Engine`] is what the sessions of one thread share. Nothing here does
//! I/O or reads a clock, so the simulator runs the same code as a gateway.

mod advisory;
mod bind;
mod catalog;
mod client;
mod context;
mod copy;
mod ddl;
mod engine;
mod execute;
mod explain;
mod expression;
mod failure;
mod optimize;
mod parse;
mod password;
mod plan;
mod session;
mod settings;
mod system;

pub use client::{Canceller, Client, Completion, Formats, Host, OutputColumn};
pub use engine::Engine;
pub use parse::STACK_BYTES;
pub use password::Verifier;
pub use session::{Session, Status};
