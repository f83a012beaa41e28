//! The header of the PROXY protocol, by which a load balancer names its client. Both versions are read.

use std::net::SocketAddr;

use ppp::{HeaderResult, PartialResult, v1, v2};

/// Room for whatever a balancer adds to the addresses.
pub const MOST_BYTES: usize = 4096;

#[derive(Debug, PartialEq)]
pub enum Header {
    Incomplete,
    Malformed,
    /// It has no `client` if the balancer speaks for itself, as in a health check.
    Whole {
        bytes: usize,
        client: Option<SocketAddr>,
    },
}

/// Reads what has arrived of a connection's first bytes.
pub fn read(input: &[u8]) -> Header {
    // The parser of version 1 takes some unfinished lines for wrong ones.
    let is_in_line = input.starts_with(b"PROXY ") && !input.contains(&b'\n');
    match HeaderResult::parse(input) {
        HeaderResult::V1(Ok(header)) if !is_in_line => {
            let client = match header.addresses {
                v1::Addresses::Tcp4(it) => Some((it.source_address, it.source_port).into()),
                v1::Addresses::Tcp6(it) => Some((it.source_address, it.source_port).into()),
                v1::Addresses::Unknown => None,
            };
            Header::Whole { bytes: header.header.len(), client }
        }
        HeaderResult::V2(Ok(header)) => {
            let client = match header.addresses {
                _ if header.command == v2::Command::Local => None,
                v2::Addresses::IPv4(it) => Some((it.source_address, it.source_port).into()),
                v2::Addresses::IPv6(it) => Some((it.source_address, it.source_port).into()),
                v2::Addresses::Unspecified | v2::Addresses::Unix(_) => None,
            };
            Header::Whole { bytes: header.len(), client }
        }
        parsed if (is_in_line || parsed.is_incomplete()) && input.len() < MOST_BYTES => Header::Incomplete,
        _ => Header::Malformed,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TLS_REQUEST: &[u8] = b"\0\0\0\x08\x04\xd2\x16\x2f";

    #[test]
    fn a_header_may_arrive_in_any_pieces() {
        let headers: [(&[u8], _); 5] = [
            (b"PROXY TCP4 192.0.2.7 192.0.2.1 4000 5432\r\n", Some("192.0.2.7:4000")),
            (b"PROXY TCP6 2001:db8::7 2001:db8::1 4000 5432\r\n", Some("[2001:db8::7]:4000")),
            (b"PROXY UNKNOWN\r\n", None),
            (
                b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xc0\0\x02\x07\xc0\0\x02\x01\x0f\xa0\x15\x38",
                Some("192.0.2.7:4000"),
            ),
            (b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0", None),
        ];
        for (header, client) in headers {
            let (input, bytes) = ([header, TLS_REQUEST].concat(), header.len());
            for end in 0..=input.len() {
                let whole = Header::Whole { bytes, client: client.map(|it| it.parse().unwrap()) };
                let wanted = if end < bytes { Header::Incomplete } else { whole };
                assert_eq!(read(&input[..end]), wanted, "{}", input[..end].escape_ascii());
            }
        }
    }

    #[test]
    fn nothing_else_passes_for_one() {
        let endless = [&b"PROXY "[..], &[b'x'; MOST_BYTES]].concat();
        for input in [TLS_REQUEST, b"PROXY TCP4 here there 1 2\r\n", &endless] {
            assert_eq!(read(input), Header::Malformed, "{}", input.escape_ascii());
        }
    }
}
