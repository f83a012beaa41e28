//! One connection, from its greeting to its last message.
//!
//! Invariant: no message crosses before both ends have agreed on the protocol, the cluster and who
//! they are. Until then a stranger can make us hold one [`Hello`], for [`GREETING_TIME`].

use crate::cell::Cell;
use crate::frame::{self, invalid};
use crate::metrics::PageRequest;
use crate::protocols::{OlderPeer, Protocols};
use crate::ring::{Bell, Urgency};
use crate::transport::Stream;
use crate::{Access, Security};
use futures_util::stream::{FuturesUnordered, StreamExt};
use protocol::{ClusterVersion, Message, NodeId, Topology, limits, timing};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::timeout;

/// TCP repeats a lost first packet only after a second, so we dial again this often meanwhile.
const REDIAL_INTERVAL: Duration = timing::FAILURE_TIMEOUT;
pub const GREETING_TIME: Duration = timing::LEASE;
/// A connection whose bytes go unacknowledged for this long is dead. Left alone, TCP would back off
/// for minutes, and sleep through the end of a partition.
const SILENCE_TIME: Duration = timing::MAX_DELAY;
/// An idle connection is probed this often, so that those of vanished peers do not pile up.
const IDLE_TIME: Duration = timing::IDLE_TIMEOUT;

/// To decode a larger message on the node's thread would silence it for long enough to look dead.
const HUGE_BYTES: usize = 4 << 20;
/// A buffer that a burst or a large message grew beyond this is given back once it is empty. A node
/// may have hundreds of connections, and each has three buffers.
pub const KEPT_BUFFER_BYTES: usize = limits::FULL_BUFFER_BYTES;

/// What each end says first. Its layout never changes, so any two versions can refuse each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    protocols: Protocols,
    cluster: u64,
    pub from: NodeId,
    to: NodeId,
}

impl Hello {
    const MAGIC: [u8; 6] = *b"LEDGER";
    /// Whom a tool calls when it has an address and no topology yet.
    pub const ANYONE: NodeId = NodeId(u64::MAX);
    /// Whom a switch calls. It gives an id of its own as the caller's.
    pub const SWITCH: NodeId = NodeId(u64::MAX - 1);

    /// From somebody who has no topology, and so offers every protocol that this release speaks.
    pub fn new(cluster: u64, from: NodeId, to: NodeId) -> Hello {
        Hello { protocols: Protocols::since(ClusterVersion::OLDEST), cluster, from, to }
    }

    /// It refuses a peer that cannot follow the cluster's version.
    pub fn within(topology: &Topology, from: NodeId, to: NodeId) -> Hello {
        Hello { protocols: Protocols::since(topology.cluster_version), cluster: topology.cluster, from, to }
    }

    async fn write(self, stream: &mut Stream) -> io::Result<()> {
        let mut bytes = [&Self::MAGIC[..], &self.protocols.to_bytes()].concat();
        bytes.extend([self.cluster, self.from.0, self.to.0].iter().flat_map(|field| field.to_be_bytes()));
        stream.write_all(&bytes).await?;
        stream.flush().await
    }

    async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Hello> {
        let mut bytes = [0; 32];
        stream.read_exact(&mut bytes).await?;
        let mut fields = bytes.strip_prefix(&Self::MAGIC).ok_or_else(|| {
            invalid("the peer does not speak Ledgerline's protocol, or only one of us uses TLS")
        })?;
        Ok(Hello {
            protocols: Protocols::from_bytes(fields.read_u16().await?.to_be_bytes()),
            cluster: fields.read_u64().await?,
            from: NodeId(fields.read_u64().await?),
            to: NodeId(fields.read_u64().await?),
        })
    }

    /// Tools and switches offer all that their release speaks, so only a node's greeting tells its cluster's version.
    fn protocols_on_offer(self) -> Protocols {
        let is_of_node = !self.from.is_visitor() && ![self.from, self.to].contains(&Hello::SWITCH);
        if is_of_node && self.protocols.is_outdated() { self.protocols.in_use() } else { self.protocols }
    }

    /// Checks that `theirs` answers this greeting.
    fn expect(self, theirs: Hello) -> io::Result<()> {
        let names = |called: NodeId, node: NodeId| called == node || called == Hello::ANYONE;
        // Whoever is looking for a cluster has only its file, and so does not know which founding it will find.
        let is_search = self.to == Hello::ANYONE || theirs.to == Hello::ANYONE;
        let name = Topology::name_of(self.cluster);
        let is_namesake = name == Topology::name_of(theirs.cluster);
        let is_stranger = theirs.cluster != self.cluster && !(is_search && is_namesake);
        self.protocols.meet(theirs.protocols_on_offer())?;
        if is_stranger && is_namesake && [self.cluster, theirs.cluster].contains(&name) {
            Err(io::Error::other("one of us has yet to join the cluster"))
        } else if is_stranger {
            Err(invalid("the peer belongs to another cluster"))
        } else if !names(self.to, theirs.from) || !names(theirs.to, self.from) {
            let (from, to) = (theirs.from, theirs.to);
            Err(invalid(format!("{from} greets {to}, but {} greets {}", self.from, self.to)))
        } else {
            Ok(())
        }
    }
}

/// Who has connected to a node's port.
pub enum Caller {
    Node(Offer),
    Monitoring(PageRequest),
}

impl Caller {
    /// `answer` is our greeting, to whoever calls.
    pub async fn hear(socket: TcpStream, security: &Security, answer: Hello) -> io::Result<Caller> {
        tune(&socket)?;
        let mut start = [0; 4];
        socket.peek(&mut start[..1]).await?;
        let (mut stream, trusted): (Stream, _) = match start[0] {
            b'G' => (Box::new(socket), !security.uses_tls()),
            _ => (security.as_callee(Box::new(socket)).await?, true),
        };
        stream.read_exact(&mut start).await?;
        if start == *b"GET " {
            return Ok(Caller::Monitoring(PageRequest { stream, trusted }));
        }
        let hello = Hello::read(&mut (&start[..]).chain(&mut stream)).await?;
        assert!(trusted, "no greeting begins with G");
        Offer::check(stream, hello, answer).await.map(Caller::Node)
    }
}

/// A node that has greeted us properly, and awaits our answer.
pub struct Offer {
    stream: Stream,
    answer: Hello,
    theirs: Protocols,
}

impl Offer {
    /// From a caller that needs no TLS: a switch has let it in, or it is on this machine.
    pub async fn hear(mut stream: Stream, answer: Hello) -> io::Result<Offer> {
        let hello = Hello::read(&mut stream).await?;
        Offer::check(stream, hello, answer).await
    }

    async fn check(mut stream: Stream, hello: Hello, answer: Hello) -> io::Result<Offer> {
        let answer = Hello { to: hello.from, ..answer };
        if let Err(refusal) = answer.expect(hello) {
            // Our greeting lets the caller tell its operator what is wrong.
            answer.write(&mut stream).await?;
            return Err(refusal);
        }
        Ok(Offer { stream, answer, theirs: hello.protocols })
    }

    pub fn caller(&self) -> NodeId {
        self.answer.to
    }

    /// It asks the kernel, since the event loop may not have looked at so new a socket.
    pub fn is_withdrawn(&self) -> bool {
        let peek = |socket| rustix::net::recv(socket, &mut [0u8], rustix::net::RecvFlags::PEEK);
        matches!(self.stream.tcp().map(peek), Some(Ok((0, _)) | Err(rustix::io::Errno::CONNRESET)))
    }

    pub async fn accept(mut self) -> io::Result<Connection> {
        self.answer.write(&mut self.stream).await?;
        Ok(Connection { _older_peer: OlderPeer::count(self.theirs), ..Connection::new(self.stream) })
    }
}

pub struct Connection {
    stream: Stream,
    /// Its first `received` bytes are the start of a message.
    input: Vec<u8>,
    received: usize,
    /// A huge message, on another thread. Nothing more is read until it has been delivered.
    decoding: Option<JoinHandle<io::Result<Option<Message>>>>,
    /// Its first `sent` bytes have been written.
    output: Vec<u8>,
    sent: usize,
    /// Of what has been written since the other end's bell was last rung.
    urgency: Option<Urgency>,
    /// Nothing has been written since the last read.
    only_listening: bool,
    _older_peer: Option<OlderPeer>,
}

impl Connection {
    pub fn new(stream: Stream) -> Connection {
        Connection {
            stream,
            input: vec![0; limits::IDLE_BUFFER_BYTES],
            received: 0,
            decoding: None,
            output: Vec::new(),
            sent: 0,
            urgency: None,
            only_listening: false,
            _older_peer: None,
        }
    }

    pub fn bell(&self) -> Option<&Rc<Bell>> {
        self.stream.bell()
    }

    pub async fn dial(address: &str, access: &Access, hello: Hello) -> io::Result<Connection> {
        let addresses = crate::resolver::resolve(&access.route.locate(address)).await?;
        let socket = timeout(timing::STEP_TIMEOUT, connect(&addresses)).await??;
        tune(&socket)?;
        let stream = timeout(GREETING_TIME, access.security.as_caller(Box::new(socket))).await??;
        Connection::greet(stream, hello).await
    }

    pub async fn greet(mut stream: Stream, hello: Hello) -> io::Result<Connection> {
        let exchange = async {
            hello.write(&mut stream).await?;
            hello.expect(Hello::read(&mut stream).await?)
        };
        timeout(GREETING_TIME, exchange).await??;
        Ok(Connection::new(stream))
    }

    /// Reads once, and delivers the messages that this completes. If it has read a piece of a long answer, it first
    /// gives `note_piece` the answer's id and the number of bytes.
    pub fn poll_receive(
        &mut self,
        context: &mut Context,
        note_piece: impl FnOnce(u64, usize),
        mut deliver: impl FnMut(Message),
    ) -> Poll<io::Result<()>> {
        if let Some(decoding) = &mut self.decoding {
            let message = ready!(Pin::new(decoding).poll(context));
            self.decoding = None;
            message??.into_iter().for_each(deliver);
            return Poll::Ready(Ok(()));
        }
        let filled = ready!(self.poll_fill(context))?;
        if let Some(id) = frame::long_answer(&self.input[..filled]) {
            note_piece(id, filled - self.received);
        }
        if let Some(length) = frame::length(&self.input[..filled]).filter(|length| *length > HUGE_BYTES) {
            self.receive_huge(filled, length);
            return Poll::Ready(Ok(()));
        }
        let mut rest = &self.input[..filled];
        while let Some(message) = frame::take(&mut rest)? {
            deliver(message);
        }
        self.keep(rest.len(), filled);
        Poll::Ready(Ok(()))
    }

    /// The same, for a switch's line.
    pub fn poll_receive_cells(
        &mut self,
        context: &mut Context,
        mut deliver: impl FnMut(Cell) -> io::Result<()>,
    ) -> Poll<io::Result<()>> {
        let filled = ready!(self.poll_fill(context))?;
        let mut rest = &self.input[..filled];
        while let Some(cell) = Cell::take(&mut rest)? {
            deliver(cell)?;
        }
        self.keep(rest.len(), filled);
        Poll::Ready(Ok(()))
    }

    /// The length of the answer to a read of which only a part has come, or 0.
    pub fn arriving_answer_bytes(&self) -> usize {
        let start = &self.input[..self.received];
        frame::long_answer(start).and_then(|_| frame::length(start)).unwrap_or(0)
    }

    /// Returns how much of the input is now filled.
    fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        let mut room = ReadBuf::new(&mut self.input[self.received..]);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut room))?;
        if room.filled().is_empty() {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        let filled = self.received + room.filled().len();
        self.save_acknowledgements();
        Poll::Ready(Ok(filled))
    }

    /// Keeps the last `rest` bytes of what is filled, for the next read to complete.
    fn keep(&mut self, rest: usize, filled: usize) {
        self.received = rest;
        if rest < filled {
            self.input.copy_within(filled - rest..filled, 0);
        }
        self.fit_input(filled);
    }

    /// The buffer is given its address space at once, so that it is never copied, but its pages only
    /// as the bytes arrive. It ends with the message.
    fn receive_huge(&mut self, filled: usize, length: usize) {
        self.received = filled;
        if filled == length {
            let frame = std::mem::replace(&mut self.input, vec![0; limits::IDLE_BUFFER_BYTES]);
            self.decoding = Some(tokio::task::spawn_blocking(move || frame::take(&mut &frame[..])));
            self.received = 0;
        } else if filled == self.input.len() {
            self.input.reserve_exact(length - filled);
            self.input.resize(length.min(filled + KEPT_BUFFER_BYTES), 0);
        }
    }

    /// Where nothing flows back, Linux acknowledges each read with a packet of its own, which costs as much
    /// as the one that it answers. This has it acknowledge every other one, until the stream next pauses.
    fn save_acknowledgements(&mut self) {
        if std::mem::replace(&mut self.only_listening, true)
            && let Some(socket) = self.stream.tcp()
        {
            let _ = SockRef::from(socket).set_tcp_quickack(false);
        }
    }

    /// The buffer grows with what arrives, never with what a header claims.
    fn fit_input(&mut self, filled: usize) {
        let size = self.input.len();
        if size > KEPT_BUFFER_BYTES && self.received == 0 {
            self.input = vec![0; KEPT_BUFFER_BYTES];
        } else if filled == size && (size < KEPT_BUFFER_BYTES || self.received == size) {
            self.input.resize(size * 2, 0);
        }
    }

    /// Writes the frames in `queue`, which it empties. What the socket has no room for stays there.
    pub fn poll_send(&mut self, context: &mut Context, queue: &mut Vec<u8>) -> Poll<io::Result<()>> {
        self.poll_send_as(Some(Urgency::High), context, queue)
    }

    /// The same, but if there is a [`Bell`] it is rung only for this `urgency`.
    pub fn poll_send_as(
        &mut self,
        urgency: Option<Urgency>,
        context: &mut Context,
        queue: &mut Vec<u8>,
    ) -> Poll<io::Result<()>> {
        self.urgency = self.urgency.max(urgency);
        loop {
            while self.sent < self.output.len() {
                self.sent +=
                    ready!(Pin::new(&mut self.stream).poll_write(context, &self.output[self.sent..]))?;
            }
            self.sent = 0;
            self.output.clear();
            self.output.shrink_to(KEPT_BUFFER_BYTES);
            if queue.is_empty() {
                let Some(bell) = self.stream.bell() else {
                    return Pin::new(&mut self.stream).poll_flush(context);
                };
                self.urgency.take().into_iter().for_each(|urgency| _ = bell.ring(urgency));
                return Poll::Ready(Ok(()));
            }
            std::mem::swap(&mut self.output, queue);
            self.only_listening = false;
        }
    }
}

async fn connect(addresses: &[std::net::SocketAddr]) -> io::Result<TcpStream> {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(TcpStream::connect(addresses));
        if let Ok(Some(first)) = timeout(REDIAL_INTERVAL, attempts.next()).await {
            return first;
        }
    }
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(SILENCE_TIME))?;
    // A few packets that are lost in a row would otherwise cost 200, 400 and then 800 ms.
    #[cfg(target_os = "linux")]
    socket.set_tcp_thin_linear_timeouts(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIME).with_interval(SILENCE_TIME))
}
