//! What a gateway and a console check around a password: where the client is, whether it may log in from there, and
//! whether it has been guessing. It knows no catalog.

mod failures;
mod network;
pub mod proxy;
mod rules;

use std::net::IpAddr;

pub use failures::Failures;
pub use network::Network;
pub use rules::{BadRules, HostRules, Proof, Refusal};

/// A client that asks to be let in.
pub struct Attempt<'a> {
    /// `None` for a Unix socket. Every other client uses TLS.
    pub address: Option<IpAddr>,
    pub user: &'a str,
    pub database: &'a str,
    /// Further names of the same database. A rule about one name must not be evaded by another.
    pub aliases: &'a [&'a str],
    /// The user's own role, and those that it is a member of.
    pub groups: &'a [String],
    /// The common name of its certificate, if it has shown one that is trusted.
    pub certified_name: Option<&'a str>,
}
