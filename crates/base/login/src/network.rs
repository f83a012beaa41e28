use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// An address with a prefix length, or one address alone.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Network(IpNet);

impl Network {
    pub(crate) fn with_mask(address: IpAddr, mask: IpAddr) -> Option<Network> {
        let is_one_family = address.is_ipv4() == mask.is_ipv4();
        IpNet::with_netmask(address, mask).ok().filter(|_| is_one_family).map(Network)
    }

    /// A socket of IPv6 shows its IPv4 clients as `::ffff:a.b.c.d`, and rules for IPv4 must still meet them.
    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.contains(&address.to_canonical())
    }
}

impl FromStr for Network {
    type Err = ipnet::AddrParseError;

    fn from_str(text: &str) -> Result<Network, Self::Err> {
        text.parse::<IpAddr>().map(IpNet::from).or_else(|_| text.parse()).map(Network)
    }
}
