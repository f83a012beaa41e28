//! A question to whoever shares a network link with this machine, for when its own address leads elsewhere.
//!
//! Machines that have one IPv4 address still have link-local IPv6 addresses of their own. The question is a datagram to all
//! of those, and only names a subject. Whoever knows the subject calls back, and answers with a number.
//!
//! Invariant: an answer comes over a connection that is protected as those between nodes are, and was worked out after
//! that had been opened. So neither a stranger nor an old datagram can produce one.

use crate::Security;
use protocol::timing;
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{Instant, timeout, timeout_at};

const EVERYONE_ON_THE_LINK: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

pub struct Nearby {
    datagrams: UdpSocket,
    port: u16,
    security: Security,
}

impl Nearby {
    /// Fails on a machine without IPv6. The same port of IPv4 stays free.
    pub fn open(port: u16, security: Security) -> io::Result<Nearby> {
        Ok(Nearby { datagrams: UdpSocket::from_std(bind(Type::DGRAM, port)?.into())?, port, security })
    }

    /// Asks once, and waits for ever.
    pub async fn ask(&self, subject: &str) -> io::Result<u64> {
        let listener = bind(Type::STREAM, self.port)?;
        listener.listen(8)?;
        let listener = TcpListener::from_std(listener.into())?;
        for link in links(&std::fs::read_to_string("/proc/net/if_inet6")?) {
            let everyone = SocketAddrV6::new(EVERYONE_ON_THE_LINK, self.port, 0, link);
            // One link may be down.
            _ = self.datagrams.send_to(subject.as_bytes(), everyone).await;
        }
        loop {
            let (socket, caller) = listener.accept().await?;
            if is_on_link(caller)
                && let Ok(Some(answer)) = self.read_answer(socket, subject).await
            {
                return Ok(answer);
            }
        }
    }

    async fn read_answer(&self, socket: TcpStream, subject: &str) -> io::Result<Option<u64>> {
        let mut stream = self.security.as_callee(Box::new(socket)).await?;
        let mut named = vec![0; subject.len() + 1];
        stream.read_exact(&mut named).await?;
        let answer = stream.read_u64().await?;
        Ok((named.strip_suffix(b"\n") == Some(subject.as_bytes())).then_some(answer))
    }

    /// Takes the questions about `subject` that come before `end`, one at a time, and answers if `answer` does.
    pub async fn serve(&self, subject: &str, end: Instant, answer: impl AsyncFn() -> Option<u64>) {
        let mut question = vec![0; subject.len() + 1];
        while Instant::now() < end
            && let Ok(Ok((length, asker))) = timeout_at(end, self.datagrams.recv_from(&mut question)).await
        {
            if !is_on_link(asker) || question[..length] != *subject.as_bytes() {
                continue;
            }
            let call = async { self.security.as_caller(Box::new(TcpStream::connect(asker).await?)).await };
            let Ok(Ok(mut stream)) = timeout(timing::STEP_TIMEOUT, call).await else { continue };
            if let Some(answer) = answer().await {
                // The asker may have given up.
                _ = stream.write_all(&[subject.as_bytes(), b"\n", &answer.to_be_bytes()].concat()).await;
                _ = stream.shutdown().await;
            }
        }
    }
}

fn bind(kind: Type, port: u16) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV6, kind, None)?;
    socket.set_only_v6(true)?;
    socket.set_reuse_address(kind == Type::STREAM)?;
    socket.set_nonblocking(true)?;
    socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)).into())?;
    Ok(socket)
}

fn is_on_link(peer: SocketAddr) -> bool {
    matches!(peer, SocketAddr::V6(peer) if peer.ip().is_unicast_link_local())
}

/// The interfaces that have a link-local address, from the kernel's list of addresses.
fn links(addresses: &str) -> Vec<u32> {
    let local = addresses.lines().filter(|line| line.starts_with("fe80"));
    local.filter_map(|line| u32::from_str_radix(line.split_whitespace().nth(1)?, 16).ok()).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_interfaces_with_a_link_local_address_are_asked() {
        let addresses = "fe800000000000000000000000000001 1a 40 20 80     eth0\n\
                         00000000000000000000000000000001 01 80 10 80       lo\n";
        assert_eq!(super::links(addresses), [26]);
    }
}
