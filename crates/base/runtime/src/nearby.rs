//! A question to whoever shares a network link with this machine, for when its own address leads elsewhere.
//!
//! Machines that have one IPv4 address still have link-local IPv6 addresses of their own. The question is a datagram to all
//! of those, and only names a subject. Whoever knows the subject calls back, and answers with a number.
//!
//! Invariant: an answer comes over a connection that is protected as those between nodes are, and was worked out after
//! that had been opened. So neither a stranger nor an old datagram can produce one.
//!
//! Invariant: nothing is sent or heard on any interface but the one that bears the machine's address.

use crate::Security;
use protocol::timing;
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::num::NonZeroU32;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket, lookup_host};
use tokio::time::{Instant, timeout, timeout_at};

const EVERYONE_ON_THE_LINK: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

pub struct Nearby {
    /// What the machine's name stands for.
    pub address: Ipv4Addr,
    link: NonZeroU32,
    datagrams: UdpSocket,
    port: u16,
    security: Security,
}

impl Nearby {
    /// `None` without IPv6, and if `host` leads only to loopback or elsewhere. The same port of IPv4 stays free.
    pub async fn open(host: &str, port: u16, security: Security) -> Option<Nearby> {
        let (address, link) = lookup_host((host, port)).await.ok()?.find_map(|it| match it.ip() {
            IpAddr::V4(address) if !address.is_loopback() => Some((address, interface_with(address)?)),
            _ => None,
        })?;
        let datagrams = UdpSocket::from_std(bind(Type::DGRAM, link, port).ok()?.into()).ok()?;
        Some(Nearby { address, link, datagrams, port, security })
    }

    /// False once the address has left the interface, or that has been made anew.
    pub fn is_current(&self) -> bool {
        interface_with(self.address) == Some(self.link)
    }

    /// Asks once, and waits for ever.
    pub async fn ask(&self, subject: &str) -> io::Result<u64> {
        let listener = bind(Type::STREAM, self.link, self.port)?;
        listener.listen(8)?;
        let listener = TcpListener::from_std(listener.into())?;
        let everyone = SocketAddrV6::new(EVERYONE_ON_THE_LINK, self.port, 0, self.link.get());
        self.datagrams.send_to(subject.as_bytes(), everyone).await?;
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

fn bind(kind: Type, link: NonZeroU32, port: u16) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV6, kind, None)?;
    socket.set_only_v6(true)?;
    socket.bind_device_by_index_v6(Some(link))?;
    socket.set_reuse_address(kind == Type::STREAM)?;
    socket.set_nonblocking(true)?;
    socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)).into())?;
    Ok(socket)
}

fn is_on_link(peer: SocketAddr) -> bool {
    matches!(peer, SocketAddr::V6(peer) if peer.ip().is_unicast_link_local())
}

/// The index of the interface that bears `address`.
#[expect(unsafe_code, reason = "the standard library does not list interfaces")]
fn interface_with(address: Ipv4Addr) -> Option<NonZeroU32> {
    let mut list = std::ptr::null_mut();
    // SAFETY: the list is read only if it was made, and before it is freed. An address is read as what its family says.
    unsafe {
        if libc::getifaddrs(&mut list) != 0 {
            return None;
        }
        let bearer = std::iter::successors(list.as_ref(), |entry| entry.ifa_next.as_ref()).find(|entry| {
            entry.ifa_addr.as_ref().is_some_and(|it| i32::from(it.sa_family) == libc::AF_INET)
                && (*entry.ifa_addr.cast::<libc::sockaddr_in>()).sin_addr.s_addr.to_ne_bytes()
                    == address.octets()
        });
        let index = bearer.map(|entry| libc::if_nametoindex(entry.ifa_name));
        libc::freeifaddrs(list);
        NonZeroU32::new(index?)
    }
}
