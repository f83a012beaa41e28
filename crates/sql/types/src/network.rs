//! `inet` and `cidr`: an address, and how many of its bits name its network.
//!
//! It is held as bytes that sort as PostgreSQL sorts it: the family, the network, its length, the address.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};

use crate::Value;

/// The families as the binary format numbers them.
const V4: u8 = 2;
const V6: u8 = 3;

#[derive(Clone, Copy)]
pub(crate) struct Inet {
    pub address: IpAddr,
    pub prefix: u8,
}

impl Inet {
    /// Without a prefix, it is one host.
    fn new(address: IpAddr, prefix: Option<u8>) -> Option<Inet> {
        let bits = if address.is_ipv4() { 32 } else { 128 };
        Some(Inet { address, prefix: prefix.unwrap_or(bits) }).filter(|inet| inet.prefix <= bits)
    }

    fn from_octets(octets: &[u8], prefix: u8) -> Option<Inet> {
        let v4 = <[u8; 4]>::try_from(octets).map(IpAddr::from);
        Inet::new(v4.or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from)).ok()?, Some(prefix))
    }

    pub fn parse(text: &str) -> Option<Inet> {
        match text.split_once('/') {
            Some((_, prefix)) if prefix.starts_with('+') => None,
            Some((address, prefix))
                if address.contains(':') && prefix.len() > 1 && prefix.starts_with('0') =>
            {
                None
            }
            Some((address, prefix)) => {
                let prefix = prefix.parse().ok()?;
                Inet::new(parse_address(address, prefix)?, Some(prefix))
            }
            None => Inet::new(parse_address(text, 32)?, None),
        }
    }

    /// An IPv4 network may lack its last octets, and without a prefix has that of its class or of the octets given.
    pub fn parse_network(text: &str) -> Option<Inet> {
        if text.contains(':') {
            return Inet::parse(text).filter(Inet::is_network);
        }
        let (address, prefix) =
            text.split_once('/').map_or((text, None), |(address, prefix)| (address, Some(prefix)));
        let given = address.split('.').count();
        let implied = match address.split('.').next()?.parse::<u8>().ok()? {
            224 if given == 1 => 4,
            0..128 | 224..240 => 8 * given,
            128..192 => 8 * given.max(2),
            192..224 => 8 * given.max(3),
            _ => 32,
        };
        let (zeros, implied) = (".0".repeat(4usize.checked_sub(given)?), implied.to_string());
        Inet::parse(&format!("{address}{zeros}/{}", prefix.unwrap_or(&implied))).filter(Inet::is_network)
    }

    pub fn is_network(&self) -> bool {
        self.without_host().address == self.address
    }

    pub fn without_host(self) -> Inet {
        Inet::from_octets(&self.network(self.prefix)[1..], self.prefix).expect("it has as many octets")
    }

    pub fn of(value: &Value) -> Inet {
        let (head, octets) = value.bytes().split_at(value.bytes().len() / 2 + 1);
        Inet::from_octets(octets, head[head.len() - 1]).expect("it was made from one")
    }

    pub fn from_binary(bytes: &[u8]) -> Option<Inet> {
        let (&[_family, prefix, _is_cidr, _length], octets) = bytes.split_first_chunk()?;
        Inet::from_octets(octets, prefix)
    }

    pub fn to_binary(self, is_cidr: bool) -> Vec<u8> {
        let (family, octets) = self.octets();
        [&[family, self.prefix, is_cidr.into(), octets.len() as u8], &octets[..]].concat()
    }

    fn octets(self) -> (u8, Vec<u8>) {
        match self.address {
            IpAddr::V4(address) => (V4, address.octets().into()),
            IpAddr::V6(address) => (V6, address.octets().into()),
        }
    }

    /// The family, and the address with all but its first bits cleared.
    fn network(self, bits: u8) -> Vec<u8> {
        let (family, octets) = self.octets();
        let mask = |place: u8| (0xff00_u16 >> bits.saturating_sub(8 * place).min(8)) as u8;
        [family].into_iter().chain((0..).zip(octets).map(|(place, octet)| octet & mask(place))).collect()
    }

    /// Whether `other` is this network, or within it.
    pub fn covers(self, other: Inet) -> bool {
        self.prefix <= other.prefix && self.network(self.prefix) == other.network(self.prefix)
    }
}

/// An IPv4 address may have leading zeros, and may lack the octets that its `prefix` does not cover.
fn parse_address(text: &str, prefix: u8) -> Option<IpAddr> {
    if text.contains(':') {
        return text.parse().ok();
    }
    let (mut octets, mut count) = ([0; 4], 0);
    for part in text.strip_suffix('.').unwrap_or(text).split('.') {
        *octets.get_mut(count)? = part.parse().ok().filter(|_| !part.starts_with('+'))?;
        count += 1;
    }
    (usize::from(prefix / 8) <= count).then(|| octets.into())
}

impl From<Inet> for Value {
    fn from(inet: Inet) -> Value {
        [inet.network(inet.prefix), vec![inet.prefix], inet.octets().1].concat().into()
    }
}

/// PostgreSQL still writes an IPv4-compatible address with dots, which the standard library no longer does.
pub(crate) fn address_text(address: IpAddr) -> String {
    match address {
        IpAddr::V6(address) if matches!(address.segments(), [0, 0, 0, 0, 0, 0, 1..=u16::MAX, _]) => {
            format!("::{}", Ipv4Addr::from_bits(address.to_bits() as u32))
        }
        _ => address.to_string(),
    }
}

/// One host shows no prefix, except in the alternate form.
impl fmt::Display for Inet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let is_host = usize::from(self.prefix) == 8 * self.octets().1.len() && !formatter.alternate();
        let address = address_text(self.address);
        if is_host { formatter.write_str(&address) } else { write!(formatter, "{address}/{}", self.prefix) }
    }
}
