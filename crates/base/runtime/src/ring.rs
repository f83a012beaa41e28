//! A connection within one machine whose bytes go through shared memory, so that writing and waking are separate steps.
//!
//! To wake a process costs far more than most messages' work does. Here a write costs no system call and wakes nobody.
//! The writer then says how [urgent](Urgency) its bytes are, and the reader has said what it wants to be woken for.
//! A reader that is woken for less than everything *defers* the rest, and must [look](Bell::look) by itself.
//!
//! Each connection has memory of its own, and no lock. A Unix socket introduces the two ends, and closes when one dies.
//!
//! Invariant: whatever the other end does, stops doing or writes to the memory, this end neither blocks nor reads or
//! writes outside it. At worst it gets an error, or wrong bytes, as it could from a socket.

mod memory;

use crate::transport::{Stream, Transport};
use memory::{Memory, Side};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use std::cell::Cell;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Waker, ready};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest, ReadBuf};
use tokio::net::UnixStream;

/// With more than this unread, the reader is woken whatever it wants. That bounds the work that it meets at once.
const MOST_DEFERRED_BYTES: usize = 32 << 10;
/// In place of an [`Urgency`]: the reader has been woken, and will say again what it wants once it has read all.
const WOKEN: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    #[default]
    Low,
    Medium,
    /// No reader defers this.
    High,
}

pub struct RingStream {
    bell: Rc<Bell>,
    socket: local::Stream,
}

/// The part of a connection that decides who is woken.
pub struct Bell {
    memory: Memory,
    /// Counters that are never read, since only their edges are waited for.
    ours: AsyncFd<OwnedFd>,
    theirs: OwnedFd,
    least_urgency: Cell<Urgency>,
    reader: Cell<Option<Waker>>,
}

impl RingStream {
    /// Makes the memory, and hands it to the other end of a new `socket`. If none can be had, the socket itself carries the bytes.
    pub fn offer(socket: UnixStream) -> io::Result<Stream> {
        let (Ok(file), Ok(ours), Ok(theirs)) =
            (Memory::create(), memory::event_counter(), memory::event_counter())
        else {
            return crate::machine::plain(socket);
        };
        let (descriptors, mut room) = (
            [file.as_fd(), ours.as_fd(), theirs.as_fd()],
            [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))],
        );
        let mut enclosure = SendAncillaryBuffer::new(&mut room);
        enclosure.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(&socket, &[IoSlice::new(&[0])], &mut enclosure, SendFlags::NOSIGNAL)?;
        RingStream::assemble(Memory::map(&file, Side::Caller)?, ours, theirs, socket)
    }

    /// Takes the memory if the caller offers any. Otherwise the socket itself carries the bytes.
    pub async fn accept(mut socket: UnixStream) -> io::Result<Stream> {
        let peek = || {
            let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
            let (mut enclosure, flags) =
                (RecvAncillaryBuffer::new(&mut room), RecvFlags::PEEK | RecvFlags::CMSG_CLOEXEC);
            if recvmsg(&socket, &mut [IoSliceMut::new(&mut [0])], &mut enclosure, flags)?
                .flags
                .contains(ReturnFlags::CTRUNC)
            {
                return Err(io::Error::other("there is no room for the caller's descriptors"));
            }
            Ok(match enclosure.drain().next() {
                Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
                _ => Vec::new(),
            })
        };
        match <[OwnedFd; 3]>::try_from(socket.async_io(Interest::READABLE, peek).await?) {
            Ok([file, theirs, ours]) => {
                socket.read_u8().await?;
                RingStream::assemble(Memory::map(&file, Side::Callee)?, ours, theirs, socket)
            }
            Err(_) => crate::machine::plain(socket),
        }
    }

    #[allow(deprecated, reason = "it is unsound only for types that do not own their descriptor")]
    fn assemble(memory: Memory, ours: OwnedFd, theirs: OwnedFd, socket: UnixStream) -> io::Result<Stream> {
        let (ours, (least_urgency, reader)) =
            (AsyncFd::with_interest(ours, Interest::READABLE)?, Default::default());
        let bell = Rc::new(Bell { memory, ours, theirs, least_urgency, reader });
        Ok(Box::new(RingStream { bell, socket: local::Stream::new(socket.into_std()?)? }))
    }
}

impl Bell {
    /// Wakes the other end if it has unread bytes, and wants those of this `urgency`. Returns whether it did.
    pub fn ring(&self, urgency: Urgency) -> bool {
        let ring = self.memory.outgoing();
        let is_wanted = urgency as u8 >= ring.least_urgency.load(SeqCst) && ring.unread_bytes() > 0;
        if is_wanted {
            ring.least_urgency.store(WOKEN, SeqCst);
            self.wake_other_end();
        }
        is_wanted
    }

    fn wake_other_end(&self) {
        // If it has gone, the socket says so.
        _ = rustix::io::write(&self.theirs, &1u64.to_ne_bytes());
    }

    /// From now on, less urgent bytes do not wake this end.
    pub fn wake_only_for(&self, urgency: Urgency) {
        let before = self.least_urgency.replace(urgency);
        if urgency != before {
            self.memory.incoming().least_urgency.store(urgency as u8, SeqCst);
        }
        if urgency < before {
            self.look();
        }
    }

    /// Wakes the task that reads, if there is anything for it.
    pub fn look(&self) {
        if self.memory.incoming().unread_bytes() > 0 {
            self.reader.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Has the task woken when the other end next rings. One task must do both the reading and the writing.
    fn listen(&self, task: &mut Context) -> io::Result<()> {
        while let Poll::Ready(rung) = self.ours.poll_read_ready(task) {
            rung?.clear_ready();
            // It may have been rung for the other direction than the one that is being polled.
            if self.reader.take().is_some() || self.memory.has_room_again() {
                task.waker().wake_by_ref();
            }
        }
        Ok(())
    }
}

impl AsyncRead for RingStream {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, room: &mut ReadBuf) -> Poll<io::Result<()>> {
        let RingStream { bell, socket } = &mut *self;
        let (budget, ring) = (ready!(tokio::task::coop::poll_proceed(task)), bell.memory.incoming());
        if ring.unread_bytes() == 0 {
            bell.reader.take();
            bell.listen(task)?;
            let of_socket = Pin::new(socket).poll_read(task, room);
            ring.least_urgency.store(bell.least_urgency.get() as u8, SeqCst);
            // The other end may have written since we looked, and even have hung up after that.
            if ring.unread_bytes() == 0 {
                bell.reader.set(Some(task.waker().clone()));
                return of_socket;
            }
        }
        bell.memory.read(room)?;
        if ring.is_short_of_room.load(SeqCst) != 0 {
            ring.is_short_of_room.store(0, SeqCst);
            bell.wake_other_end();
        }
        budget.made_progress();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for RingStream {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let (bell, ring) = (&self.bell, self.bell.memory.outgoing());
        let mut written = bell.memory.write(bytes)?;
        if written == 0 && !bytes.is_empty() {
            bell.listen(task)?;
            ring.is_short_of_room.store(1, SeqCst);
            written = bell.memory.write(bytes)?;
        }
        if ring.unread_bytes() > MOST_DEFERRED_BYTES {
            bell.ring(Urgency::High);
        }
        if written == 0 && !bytes.is_empty() { Poll::Pending } else { Poll::Ready(Ok(written)) }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.bell.ring(Urgency::High);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(task)
    }
}

impl Transport for RingStream {
    fn bell(&self) -> Option<&Rc<Bell>> {
        Some(&self.bell)
    }
}

#[cfg(test)]
mod tests;
