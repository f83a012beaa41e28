//! A client's connection, as whole messages in and buffered bytes out.
//!
//! Invariant: a round trip costs one read and one write, however many messages it has. Buffers grow
//! only as bytes really arrive, and shrink again. Any wait here may be abandoned without losing a byte.

use protocol::{limits, timing};
use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use conveyor::Port;
use futures_util::future::poll_immediate;
use login::proxy;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use types::{Error, Result, code};

use crate::frontend;
use crate::handshakes::Handshakes;
use crate::nudge::Wire;
use crate::unfinished::{Place, Unfinished};

/// Once this much output is waiting, the session stops until the client has taken it.
const FULL_BYTES: usize = limits::FULL_BUFFER_BYTES;
/// While the gateway is short of memory, a longer message is refused.
const LARGE_MESSAGE_BYTES: usize = limits::BYTES_PER_TURN;
/// A shorter one counts among the [`Unfinished`] while it arrives. Up to this length it does only while memory is scarce.
const TINY_MESSAGE_BYTES: usize = 2 * limits::SHORT_MESSAGE_BYTES;
/// A connection always has room for a message of this length. A longer one takes its buffer along when it is received.
const IDLE_BYTES: usize = limits::IDLE_BUFFER_BYTES;
/// Short messages of COPY data are joined up to about this size.
const COPY_PIECE_BYTES: usize = 4 * FULL_BYTES;
/// How long answers that nobody has asked for yet are kept back, while the rest of their pipeline is awaited.
const TIMEOUT_FOR_THE_REST: Duration = timing::STALL;
/// A client whose machine has vanished is noticed after about four of these.
pub const PROBE_EVERY: Duration = timing::IDLE_TIMEOUT;

/// A connection that no thread has taken up yet.
pub enum Caller {
    Remote(std::net::TcpStream),
    Local(std::os::unix::net::UnixStream),
}

impl Caller {
    /// None for a Unix socket, and for a connection that has been reset.
    pub fn address(&self) -> Option<std::net::SocketAddr> {
        match self {
            Caller::Remote(socket) => socket.peer_addr().ok(),
            Caller::Local(_) => None,
        }
    }

    pub fn into_port(self) -> io::Result<Port> {
        let socket = match self {
            Caller::Remote(socket) => socket,
            Caller::Local(socket) => return Port::new(socket),
        };
        let probes =
            socket2::TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY).with_retries(3);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&probes)?;
        socket.set_nodelay(true)?;
        Port::new(socket)
    }
}

#[derive(Clone)]
pub enum Stream {
    Plain(Port),
    Encrypted(Rc<RefCell<TlsStream<Port>>>),
}

impl Stream {
    #[inline]
    pub fn with<T>(&mut self, write: impl FnOnce(Pin<&mut (dyn AsyncWrite + Unpin)>) -> T) -> T {
        match self {
            Stream::Plain(port) => write(Pin::new(port)),
            Stream::Encrypted(stream) => write(Pin::new(&mut *stream.borrow_mut())),
        }
    }
}

pub struct Socket {
    stream: Stream,
    /// Nobody can listen in: it is encrypted, or never leaves the machine.
    pub is_private: bool,
    /// The one that has logged in, or else 0.
    pub role: u32,
    /// The client is in the middle of a pipeline, and will send Sync or Flush before it waits for an answer.
    pub expects_more: bool,
    input: BytesMut,
    refused: Option<Refused>,
    unfinished: Rc<Unfinished>,
    /// That of the message in `input`.
    place: Option<Place>,
    pub output: Vec<u8>,
    /// How much of `output` is sent already.
    sent: usize,
    /// See [`Wire::is_stalled`].
    is_stalled: Rc<Cell<bool>>,
    /// See [`Wire::is_copying`].
    pub is_copying: Rc<Cell<bool>>,
    /// How much was written before `output`.
    retired: u64,
    /// The count in the last statement's command tag.
    pub row_count: u64,
}

/// A message that there is no memory for, and which is being read only to be thrown away.
#[derive(Clone, Copy)]
struct Refused {
    tag: u8,
    unread_bytes: usize,
}

fn lost(error: io::Error) -> Error {
    Error::new(code::CONNECTION_FAILURE, format!("connection to client lost: {error}"))
}

/// A bad certificate makes a refused login, and anything else only a lost connection.
fn failed_handshake(error: io::Error) -> Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(cause @ tokio_rustls::rustls::Error::InvalidCertificate(_)) => {
            Error::new(code::INVALID_AUTHORIZATION_SPECIFICATION, cause.to_string())
        }
        _ => lost(error),
    }
}

impl Socket {
    pub fn new(port: Port, is_local: bool, unfinished: Rc<Unfinished>) -> Socket {
        Socket::over(Stream::Plain(port), is_local, unfinished)
    }

    fn over(stream: Stream, is_private: bool, unfinished: Rc<Unfinished>) -> Socket {
        Socket {
            stream,
            is_private,
            role: 0,
            expects_more: false,
            input: BytesMut::new(),
            refused: None,
            unfinished,
            place: None,
            output: Vec::new(),
            sent: 0,
            is_stalled: Rc::default(),
            is_copying: Rc::default(),
            retired: 0,
            row_count: 0,
        }
    }

    /// Whatever came before the handshake is dropped, so that nobody can slip plain text in.
    pub async fn encrypt(self, handshakes: &Handshakes, acceptor: &TlsAcceptor) -> Result<Socket> {
        let Stream::Plain(port) = self.stream else {
            unreachable!("a private connection is not encrypted again")
        };
        let stream = handshakes.accept(port, acceptor).await.map_err(failed_handshake)?;
        Ok(Socket::over(Stream::Encrypted(Rc::new(stream.into())), true, self.unfinished))
    }

    /// Reads the PROXY protocol's header, and returns the client that it names.
    pub async fn receive_proxy_header(&mut self) -> Result<Option<std::net::SocketAddr>> {
        const {
            assert!(
                proxy::MOST_BYTES <= IDLE_BYTES,
                "beyond that, `fill` expects one of PostgreSQL's messages"
            )
        };
        loop {
            match proxy::read(&self.input) {
                proxy::Header::Incomplete => self.fill().await?,
                proxy::Header::Whole { bytes, client } => {
                    self.input.advance(bytes);
                    return Ok(client);
                }
                proxy::Header::Malformed => {
                    return Err(frontend::violation(
                        "this address must begin with the PROXY protocol's header",
                    ));
                }
            }
        }
    }

    /// See [`runtime::certified_name`].
    pub fn certified_name(&self) -> Option<String> {
        let Stream::Encrypted(stream) = &self.stream else { return None };
        runtime::certified_name(stream.borrow().get_ref().1)
    }

    /// `port` is the one under its stream, and `session` wakes the task that has it.
    pub fn wire(&self, port: Port, session: Waker) -> Wire {
        let (is_stalled, is_copying) = (self.is_stalled.clone(), self.is_copying.clone());
        Wire { stream: self.stream.clone(), port, is_stalled, is_copying, session }
    }

    /// The next message's type and body.
    pub async fn receive(&mut self, max_bytes: usize) -> Result<(u8, Bytes)> {
        let mut frame = self.frame(1, max_bytes).await?;
        let tag = frame[0];
        frame.advance(5);
        Ok((tag, frame))
    }

    /// As [`Self::receive`], once a session has started. A message that there is no memory for has an error
    /// in place of its body, and the connection goes on.
    pub async fn receive_or_refuse(&mut self, max_bytes: usize) -> Result<(u8, Result<Bytes>)> {
        if self.refused.is_none() {
            match self.receive(max_bytes).await {
                Err(_) if self.refused.is_some() => {}
                received => return received.map(|(tag, body)| (tag, Ok(body))),
            }
        }
        Box::pin(self.skip_refused())
            .await
            .map(|tag| (tag, Err(types::stopped(governor::Stop::ProcessMemory))))
    }

    async fn skip_refused(&mut self) -> Result<u8> {
        loop {
            let refused = self.refused.as_mut().expect("a message has been refused");
            let skipped = refused.unread_bytes.min(self.input.len());
            self.input.advance(skipped);
            refused.unread_bytes -= skipped;
            if let Refused { tag, unread_bytes: 0 } = *refused {
                self.refused = None;
                return Ok(tag);
            }
            self.fill().await?;
        }
    }

    /// Adds the COPY data that has arrived behind `first`, and never waits. A statement that draws from a sequence pays
    /// a round trip for each piece, and some clients send a message for each row.
    pub async fn with_arrived_data(&mut self, first: Bytes) -> Bytes {
        if first.len() >= FULL_BYTES {
            return first;
        }
        let mut data = BytesMut::from(&first[..]);
        while data.len() < COPY_PIECE_BYTES {
            if self.input.len() < 5 {
                // The next read meets any failure again.
                _ = poll_immediate(self.fill()).await;
            }
            let Some((&frontend::COPY_DATA, mut length)) = self.input.get(..5).and_then(<[u8]>::split_first)
            else {
                break;
            };
            if length.get_u32() as usize > FULL_BYTES {
                break;
            }
            let Some(Ok((_, more))) = poll_immediate(self.receive(FULL_BYTES)).await else { break };
            if more.is_empty() {
                break;
            }
            data.extend_from_slice(&more);
        }
        data.freeze()
    }

    /// The body of a connection's first messages, which have no type.
    pub async fn receive_untagged(&mut self, max_bytes: usize) -> Result<Bytes> {
        Ok(self.frame(0, max_bytes).await?.slice(4..))
    }

    async fn frame(&mut self, tag_bytes: usize, max_bytes: usize) -> Result<Bytes> {
        loop {
            if let Some(mut header) = self.input.get(tag_bytes..tag_bytes + 4) {
                let length = header.get_u32() as usize;
                if !(4..=max_bytes).contains(&length) {
                    let message = format!("invalid message length {length}: the limit is {max_bytes} bytes");
                    return Err(Error::new(code::PROTOCOL_VIOLATION, message));
                }
                if self.input.len() >= tag_bytes + length {
                    let frame = self.input.split_to(tag_bytes + length).freeze();
                    if length > IDLE_BYTES {
                        // Nobody would count the buffer once the session is idle.
                        self.input = BytesMut::from(&self.input[..]);
                    }
                    self.place = None;
                    return Ok(frame);
                }
                if length > IDLE_BYTES && !self.make_room(length) {
                    self.refused = Some(Refused {
                        tag: self.input[0],
                        unread_bytes: tag_bytes + length - self.input.len(),
                    });
                    (self.input, self.place) = (BytesMut::new(), None);
                    return Err(types::stopped(governor::Stop::ProcessMemory));
                }
            }
            if self.place.is_some() {
                Box::pin(self.fill_unless_evicted()).await?;
            } else {
                self.read_on().await?;
            }
        }
    }

    /// Sends the answers before it waits. But those of an unfinished pipeline can be replaced after a conflict for as
    /// long as they are here, so they go only if the client falls silent.
    pub async fn read_on(&mut self) -> Result<()> {
        if self.expects_more
            && !self.output.is_empty()
            && !self.is_full()
            && let Ok(filled) = Box::pin(tokio::time::timeout(TIMEOUT_FOR_THE_REST, self.fill())).await
        {
            return filled;
        }
        self.flush().await?;
        self.fill().await
    }

    /// Whether there is memory for more of the message in `input`, which will have `length` bytes.
    fn make_room(&mut self, length: usize) -> bool {
        // The buffer doubles as it grows.
        let bytes = 2 * self.input.len();
        if length > LARGE_MESSAGE_BYTES {
            return governor::process_has_room(bytes);
        }
        // Whole messages add up too, while their sessions wait for a turn.
        if !governor::crowd_has_room(length) {
            return false;
        }
        if length <= TINY_MESSAGE_BYTES && self.place.is_none() && governor::process_has_room(0) {
            return true;
        }
        self.place.get_or_insert_with(|| self.unfinished.join(self.role)).resize(bytes)
    }

    async fn fill_unless_evicted(&mut self) -> Result<()> {
        let Some(eviction) = self.place.as_ref().map(Place::evicted) else { return Ok(()) };
        tokio::select! {
            biased;
            filled = self.read_on() => filled,
            () = eviction => Ok(()),
        }
    }

    async fn fill(&mut self) -> Result<()> {
        let most_bytes = self.prepare_to_read();
        let mut input = (&mut self.input).limit(most_bytes);
        let read = poll_fn(|task| match &mut self.stream {
            Stream::Plain(port) => pin!(port.read_buf(&mut input)).poll(task),
            Stream::Encrypted(stream) => pin!(stream.borrow_mut().read_buf(&mut input)).poll(task),
        });
        match read.await.map_err(lost)? {
            0 => Err(lost(io::ErrorKind::UnexpectedEof.into())),
            _ => Ok(()),
        }
    }

    /// Gives the buffer room, and returns how much may be read. A buffer grows beyond twice [`IDLE_BYTES`] only for
    /// one long message, and little is read behind that. So a connection that waits for anything else holds no more.
    fn prepare_to_read(&mut self) -> usize {
        let held_bytes = self.input.len();
        if held_bytes > IDLE_BYTES {
            self.input.reserve(held_bytes);
            // This is wrong for a connection's first message, which has no type. But that is never very long.
            let length = (&self.input[1..]).get_u32() as usize;
            return length.saturating_sub(held_bytes) + IDLE_BYTES;
        }
        if !self.input.try_reclaim(IDLE_BYTES) {
            let room = BytesMut::with_capacity(held_bytes + IDLE_BYTES);
            let held = std::mem::replace(&mut self.input, room);
            self.input.extend_from_slice(&held);
        }
        usize::MAX
    }

    /// As [`Self::receive`], but it listens even while the client is not taking our output.
    pub fn poll_receive_while_sending(
        &mut self,
        max_bytes: usize,
        task: &mut Context,
    ) -> Poll<Result<(u8, Bytes)>> {
        // What a client said just before it left counts, so a failure to send waits its turn.
        let sent = pin!(self.flush()).poll(task);
        while !self.has_message() && self.input.len() <= max_bytes {
            match pin!(self.fill()).poll(task) {
                Poll::Ready(filled) => filled?,
                Poll::Pending if let Poll::Ready(Err(error)) = sent => return Poll::Ready(Err(error)),
                Poll::Pending => return Poll::Pending,
            }
        }
        pin!(self.receive(max_bytes)).poll(task)
    }

    /// Whether the whole of the next message has arrived, so that [`Self::receive`] will not wait for it.
    pub fn has_message(&self) -> bool {
        self.input.get(1..5).is_some_and(|mut header| self.input.len() > header.get_u32() as usize)
    }

    /// Lends out what has arrived, so that it can be read while answers are written. Nothing may be received until it is
    /// [given back](Self::give_back). `None` if there is a long message, for which memory has to be accounted.
    pub fn lend_input(&mut self) -> Option<BytesMut> {
        let is_short =
            self.input.capacity() <= 2 * IDLE_BYTES && self.place.is_none() && self.refused.is_none();
        is_short.then(|| std::mem::take(&mut self.input))
    }

    /// All but the last `unread_bytes` have been dealt with.
    pub fn give_back(&mut self, mut input: BytesMut, unread_bytes: usize) {
        if unread_bytes == 0 {
            input.clear()
        } else {
            input.advance(input.len() - unread_bytes)
        }
        self.input = input;
    }

    /// What has arrived and has not been received.
    pub fn unread(&self) -> &[u8] {
        &self.input
    }

    /// The type of the next message, if it has begun to arrive.
    pub fn peek(&self) -> Option<u8> {
        self.input.first().copied()
    }

    pub fn flush(&mut self) -> impl Future<Output = Result<()>> {
        poll_fn(|task| self.poll_flush(task).map_err(lost))
    }

    fn poll_flush(&mut self, task: &mut Context) -> Poll<io::Result<()>> {
        let was_stalled = self.sent > 0;
        let flushed = self.stream.with(|mut stream| {
            while self.sent < self.output.len() {
                self.sent += ready!(stream.as_mut().poll_write(task, &self.output[self.sent..]))?;
            }
            stream.poll_flush(task)
        });
        if self.sent > 0 && (was_stalled || flushed.is_pending()) {
            self.is_stalled.set(flushed.is_pending());
        }
        ready!(flushed)?;
        // A buffer that was full is likely to fill again at once.
        let keep = if self.is_full() { 2 * FULL_BYTES } else { IDLE_BYTES };
        self.retired += std::mem::take(&mut self.sent) as u64;
        self.output.clear();
        self.output.shrink_to(keep);
        Poll::Ready(Ok(()))
    }

    /// Adds the room that a short request and its answer take.
    pub fn add_to(&self, working_set: &mut governor::WorkingSet) {
        working_set.add_bytes(self.input.as_ptr(), 96);
        working_set.add_bytes(self.output.as_ptr(), 192);
    }

    pub fn is_full(&self) -> bool {
        self.output.len() >= FULL_BYTES
    }

    /// How many bytes have ever been written.
    pub fn position(&self) -> u64 {
        self.retired + self.output.len() as u64
    }

    pub fn sent_position(&self) -> u64 {
        self.retired + self.sent as u64
    }

    /// As [`Self::rewind`], and returns what it took back.
    pub fn take_back(&mut self, position: u64) -> Option<Vec<u8>> {
        (position >= self.sent_position()).then(|| self.output.split_off((position - self.retired) as usize))
    }

    /// Takes back what was written after `position`, unless some of it has been sent.
    pub fn rewind(&mut self, position: u64) -> bool {
        let possible = position >= self.sent_position();
        if possible {
            self.output.truncate((position - self.retired) as usize);
        }
        possible
    }
}
