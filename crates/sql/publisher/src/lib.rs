//! The publisher's side of PostgreSQL's logical replication.
//!
//! Invariant: a stream has every transaction that committed after its starting position, whole and in commit order,
//! and a transaction has the same LSNs whenever and wherever it is decoded. So a consumer may resume at any gateway.
//!
//! ```text
//! storage's row logs ──▶ LogReader ──▶ Decoder ──▶ Output ──▶ Link ◀──▶ consumer
//!                        whole epochs  transactions  a plugin's   keepalives
//!                                                    messages     and feedback
//! ```
//!
//! It reads only as fast as the consumer takes the output, so a slow consumer costs a gateway nothing but what it
//! already holds. It must never know a socket, nor anything of the commit path.

mod command;
mod decoder;
mod lens;
mod link;
mod logged_load;
mod output;
mod overflow;
mod sender;
mod sorter;

pub use command::{Command, SnapshotAction, Start};
pub use link::{Duplex, Incoming};
pub use sender::Sender;
