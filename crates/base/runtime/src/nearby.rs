//! A question to whoever shares a network link with this machine, for when its own address leads elsewhere.
//!
//! Machines that have one IPv4 address still have link-local IPv6 addresses of their own. The question is a datagram to all
//! of those, and only names a subject. Whoever knows the subject calls back, and answers with a number.
//! IPv6 may be switched off or filtered, so the same is also done in [`broadcasts`].
//!
//! Invariant: an answer comes over a connection that is protected as those between nodes are, and was worked out after
//! that had been opened. So neither a stranger nor an old datagram can produce one.
//!
//! Invariant: nothing is sent or heard on any interface but the one that bears the machine's address.

mod broadcasts;

use crate::Security;
use crate::transport::Stream;
use broadcasts::{Broadcasts, Conversation, Side};
use futures_util::future::join;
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
    /// Absent without IPv6.
    datagrams: Option<UdpSocket>,
    broadcasts: Broadcasts,
    port: u16,
    security: Security,
}

impl Nearby {
    /// `None` if `host` leads only to loopback or elsewhere. The same port of TCP over IPv4 stays free.
    pub async fn open(host: &str, port: u16, security: Security) -> Option<Nearby> {
        let (address, link) = find_link(host).await?;
        let datagrams = bind(Type::DGRAM, link, port).and_then(|it| UdpSocket::from_std(it.into())).ok();
        Some(Nearby {
            address,
            link,
            datagrams,
            broadcasts: Broadcasts::open(link, port).ok()?,
            port,
            security,
        })
    }

    /// Repeats the broadcasts that ask for `name`, for as long as the same interface bears the address of `host`.
    pub async fn repeat_as(name: &str, host: &str, port: u16) {
        let Some((address, link)) = find_link(host).await else { return };
        let Ok(broadcasts) = Broadcasts::open(link, port) else { return };
        let mut repeating = std::pin::pin!(broadcasts.repeat_as(name));
        while timeout(timing::MAX_DELAY, &mut repeating).await.is_err()
            && interface_with(address) == Some(link)
        {}
    }

    /// False once the address has left the interface, or that has been made anew.
    pub fn is_current(&self) -> bool {
        interface_with(self.address) == Some(self.link)
    }

    /// Asks once, and may wait for ever. `repeater` is some other machine's name for [`Self::repeat_as`].
    pub async fn ask(&self, subject: &str, repeater: String) -> Option<u64> {
        let conversation = Conversation { subject: subject.to_owned(), repeater, number: rand::random() };
        let by_broadcast = async {
            self.broadcasts.ask(&conversation).await?;
            self.broadcasts
                .converse(&conversation, Side::Asker, async |stream| self.read_answer(stream, subject).await)
                .await
        };
        tokio::select! {
            // IPv6 needs no third machine, so its question goes first.
            biased;
            Ok(answer) = self.ask_by_ipv6(subject) => Some(answer),
            Ok(Some(answer)) = by_broadcast => Some(answer),
            else => None,
        }
    }

    async fn ask_by_ipv6(&self, subject: &str) -> io::Result<u64> {
        let datagrams = self.datagrams.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let listener = bind(Type::STREAM, self.link, self.port)?;
        listener.listen(8)?;
        let listener = TcpListener::from_std(listener.into())?;
        let everyone = SocketAddrV6::new(EVERYONE_ON_THE_LINK, self.port, 0, self.link.get());
        datagrams.send_to(subject.as_bytes(), everyone).await?;
        loop {
            let (socket, caller) = listener.accept().await?;
            if is_on_link(caller)
                && let Ok(Some(answer)) = self.read_answer(Box::new(socket), subject).await
            {
                return Ok(answer);
            }
        }
    }

    async fn read_answer(&self, socket: Stream, subject: &str) -> io::Result<Option<u64>> {
        let mut stream = self.security.as_callee(socket).await?;
        let mut named = vec![0; subject.len() + 1];
        stream.read_exact(&mut named).await?;
        let answer = stream.read_u64().await?;
        Ok((named.strip_suffix(b"\n") == Some(subject.as_bytes())).then_some(answer))
    }

    /// Takes the questions about `subject` that come before `end`, one at a time, and answers if `answer` does.
    pub async fn serve(&self, subject: &str, end: Instant, answer: impl AsyncFn() -> Option<u64>) {
        let by_broadcast = async {
            while Instant::now() < end
                && let Ok(Ok(conversation)) = timeout_at(end, self.broadcasts.await_question(subject)).await
            {
                let reply = async |stream| self.reply(async { Ok(stream) }, subject, &answer).await;
                self.broadcasts.converse(&conversation, Side::Answerer, reply).await;
            }
        };
        join(self.serve_by_ipv6(subject, end, &answer), by_broadcast).await;
    }

    async fn serve_by_ipv6(&self, subject: &str, end: Instant, answer: &impl AsyncFn() -> Option<u64>) {
        let Some(datagrams) = &self.datagrams else { return };
        let mut question = vec![0; subject.len() + 1];
        while Instant::now() < end
            && let Ok(Ok((length, asker))) = timeout_at(end, datagrams.recv_from(&mut question)).await
        {
            if is_on_link(asker) && question[..length] == *subject.as_bytes() {
                let call = async { Ok(Box::new(TcpStream::connect(asker).await?) as Stream) };
                self.reply(call, subject, answer).await;
            }
        }
    }

    async fn reply(
        &self,
        call: impl Future<Output = io::Result<Stream>>,
        subject: &str,
        answer: &impl AsyncFn() -> Option<u64>,
    ) {
        let call = async { self.security.as_caller(call.await?).await };
        let Ok(Ok(mut stream)) = timeout(timing::STEP_TIMEOUT, call).await else { return };
        if let Some(answer) = answer().await {
            // The asker may have given up.
            _ = stream.write_all(&[subject.as_bytes(), b"\n", &answer.to_be_bytes()].concat()).await;
            _ = stream.shutdown().await;
        }
    }
}

/// What `host` stands for, and the interface that bears that address.
async fn find_link(host: &str) -> Option<(Ipv4Addr, NonZeroU32)> {
    lookup_host((host, 0)).await.ok()?.find_map(|it| match it.ip() {
        IpAddr::V4(address) if !address.is_loopback() => Some((address, interface_with(address)?)),
        _ => None,
    })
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
