//! How a process reaches the nodes of a topology: by which way, and with what protection.

use crate::{Security, SwitchAddress};
use protocol::Role;
use std::net::SocketAddrV4;

#[derive(Clone, Default)]
pub struct Access {
    pub route: Route,
    pub security: Security,
    /// Whether large messages to the nodes of other machines are compressed.
    pub compresses: bool,
}

#[derive(Clone, Default)]
pub enum Route {
    /// Each node is dialled at its address.
    #[default]
    Direct,
    Loopback(Loopback),
    /// A driven node reaches other machines through its own machine's switch. A [`crate::Call`] is still direct.
    Switch(SwitchAddress),
}

/// Where a cluster that lives on one host is for now. Its topology says `127.0.x.y:port`, and each
/// run moves all that to a free corner of the loopback network, so that clusters never collide.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Loopback {
    pub second_octet: u8,
    pub port_offset: u16,
}

impl Access {
    /// Whether the node that has `address` in the topology is called by a Unix socket, which has no TLS.
    ///
    /// A switch takes such calls from its own user anyway. A cluster on one host has no switch, so if it has
    /// credentials it asks every caller for them.
    pub(crate) fn has_unix_socket(&self, address: &str) -> bool {
        match &self.route {
            Route::Direct => false,
            Route::Loopback(_) => !self.security.uses_tls(),
            Route::Switch(switch) => switch.is_beside(address),
        }
    }
}

impl Route {
    /// Where to find the node that has `address` in the topology.
    pub fn locate(&self, address: &str) -> String {
        let (Route::Loopback(loopback), Ok(address)) = (self, address.parse::<SocketAddrV4>()) else {
            return address.to_owned();
        };
        let [first, _, third, fourth] = address.ip().octets();
        let port = address.port().wrapping_add(loopback.port_offset);
        format!("{first}.{}.{third}.{fourth}:{port}", loopback.second_octet)
    }
}

/// The roles that a node in `role` reaches without the switch. These links carry the steps of every snapshot and
/// every commit, one after another, and each carries a message or two for a cut however many transactions there are.
///
/// A journal's reports and slices are not among them: there are many journals, and the switches merge their packets.
///
/// Stores copy from each other directly too. Between regions, a circuit's window would hold them to a few MB a second.
pub fn direct_peers(role: Role) -> &'static [Role] {
    match role {
        Role::Gateway => &[Role::Sequencer],
        Role::Journal => &[Role::Journal],
        Role::Sequencer => &[Role::Sequencer, Role::Router, Role::Gateway, Role::Checker],
        Role::Router => &[Role::Sequencer, Role::Checker],
        Role::Checker => &[Role::Router],
        Role::Storage => &[Role::Storage],
    }
}
