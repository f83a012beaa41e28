//! The two-way COPY that carries a stream: messages out, feedback in, and keepalives.
//!
//! Invariant: every wait of a sender goes through [`Link::during`]. So the consumer is heard and answered even while
//! the cluster is unavailable or the consumer's own buffer is full.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{self, Poll};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use context::Context;
use context::failure::Failure;
use protocol::Time;
use types::{Error, Lsn, Result, calendar, code};

/// How often a link with nothing to send tells the consumer how far the stream has got.
const TICK: Duration = Duration::from_millis(250);

/// A client's connection, as a stream uses it.
pub trait Duplex {
    fn begin_copy_both(&mut self);

    /// Buffers one message.
    fn write(&mut self, data: &[u8]);

    /// Whether so much is buffered that no more should be written.
    fn is_backed_up(&self) -> bool;

    /// Sends what it can, and gives the client's next message. It wakes the task when it can do more of either.
    fn poll_exchange(&mut self, task: &mut task::Context) -> Poll<Result<Incoming>>;

    fn warn(&mut self, severity: &'static str, notice: &Error);

    fn end_copy_both(&mut self);
}

/// What a client sends during a stream.
pub enum Incoming {
    Data(Bytes),
    Done,
}

/// Why a stream ends.
pub enum Stop {
    /// The consumer has asked for that.
    Asked,
    Failed(Failure),
}

impl<E: Into<Failure>> From<E> for Stop {
    fn from(error: E) -> Stop {
        Stop::Failed(error.into())
    }
}

pub struct Link<'a> {
    context: &'a Context,
    client: &'a mut dyn Duplex,
    /// Every transaction before this has been written whole.
    pub sent: Lsn,
    /// The consumer has made everything before this durable.
    pub flushed: Lsn,
    /// The position in the last keepalive.
    announced: Lsn,
    heard: Time,
    has_asked_for_reply: bool,
    tick: Pin<Box<dyn Future<Output = ()>>>,
    message: Vec<u8>,
}

impl<'a> Link<'a> {
    pub fn open(context: &'a Context, client: &'a mut dyn Duplex, start: Lsn) -> Link<'a> {
        client.begin_copy_both();
        Link {
            context,
            client,
            sent: start,
            flushed: Lsn(0),
            announced: Lsn(0),
            heard: context.services.database.now(),
            has_asked_for_reply: false,
            tick: Box::pin(std::future::ready(())),
            message: Vec::new(),
        }
    }

    pub fn close(&mut self) {
        self.client.end_copy_both();
    }

    /// Sends the message that `body` writes. One that only describes others has an LSN of zero.
    pub fn send(&mut self, lsn: Lsn, body: impl FnOnce(&mut Vec<u8>) -> Result<()>) -> Result<()> {
        let mut message = std::mem::take(&mut self.message);
        message.put_u8(b'w');
        [lsn.0, lsn.0, self.clock() as u64].into_iter().for_each(|word| message.put_u64(word));
        body(&mut message)?;
        self.client.write(&message);
        // The buffer is kept, unless a long row has swollen it.
        message.clear();
        message.shrink_to(64 << 10);
        self.message = message;
        Ok(())
    }

    /// Passes on what the session has to tell its client.
    pub fn send_notices(&mut self) {
        self.context.notices.take().iter().for_each(|(severity, notice)| self.client.warn(severity, notice));
    }

    /// Waits until the consumer has taken what is buffered, if that is much.
    pub async fn make_room(&mut self) -> Result<(), Stop> {
        if !self.client.is_backed_up() {
            return Ok(());
        }
        poll_fn(|task| {
            self.serve(task)?;
            if self.client.is_backed_up() { Poll::Pending } else { Poll::Ready(Ok(())) }
        })
        .await
    }

    /// Waits for `work`, and meanwhile serves the consumer.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Stop> {
        let mut work = pin!(work);
        poll_fn(|task| {
            self.serve(task)?;
            work.as_mut().poll(task).map(Ok)
        })
        .await
    }

    fn serve(&mut self, task: &mut task::Context) -> Result<(), Stop> {
        while self.tick.as_mut().poll(task).is_ready() {
            self.tick = Box::pin(self.context.services.database.sleep(TICK));
            self.keep_alive()?;
        }
        while let Poll::Ready(incoming) = self.client.poll_exchange(task) {
            let Incoming::Data(feedback) = incoming? else { return Err(Stop::Asked) };
            self.hear(feedback)?;
        }
        Ok(())
    }

    fn hear(&mut self, mut feedback: Bytes) -> Result<()> {
        // Three positions, a time and a flag.
        const STATUS_BYTES: usize = 33;
        if feedback.try_get_u8() != Ok(b'r') || feedback.len() != STATUS_BYTES {
            return Err(Error::new(code::PROTOCOL_VIOLATION, "unexpected message in a replication stream"));
        }
        let (_written, flushed) = (feedback.get_u64(), Lsn(feedback.get_u64()));
        // A consumer may name a position inside the transaction that is being sent.
        self.flushed = self.flushed.max(flushed.min(self.sent));
        (self.heard, self.has_asked_for_reply) = (self.context.services.database.now(), false);
        if feedback.last() == Some(&1) && !self.client.is_backed_up() {
            self.send_keepalive(false);
        }
        Ok(())
    }

    fn keep_alive(&mut self) -> Result<()> {
        let silence = self.context.services.database.now() - self.heard;
        let timeout = self.context.settings().sender_timeout()?.unwrap_or(Duration::MAX);
        if silence >= timeout {
            return Err(Error::new(
                code::CONNECTION_FAILURE,
                "terminating walsender process due to replication timeout",
            ));
        }
        if silence >= timeout / 2 && !std::mem::replace(&mut self.has_asked_for_reply, true) {
            self.send_keepalive(true);
        } else if self.announced < self.sent && !self.client.is_backed_up() {
            self.send_keepalive(false);
        }
        Ok(())
    }

    fn send_keepalive(&mut self, wants_reply: bool) {
        let (position, time) = (self.sent.0.to_be_bytes(), self.clock().to_be_bytes());
        self.client.write(&[&b"k"[..], &position, &time, &[wants_reply.into()]].concat());
        self.announced = self.sent;
    }

    /// Microseconds since 2000.
    pub fn clock(&self) -> i64 {
        self.context.services.host.now_micros() + calendar::UNIX_EPOCH
    }
}
