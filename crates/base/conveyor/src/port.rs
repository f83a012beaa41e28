//! A task's end of a socket.

use std::future::poll_fn;
use std::io;
use std::marker::PhantomData;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::Shutdown;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::sockets::with_sockets;

/// A stream socket, for a task of this thread's [`Conveyor`](crate::Conveyor). It closes with its last clone.
///
/// Flushing does not wait for the end of the batch. If the kernel then has no room, the last few bytes are sent when it
/// has, unless the socket has been closed. So await [`Port::drain`] before that.
pub struct Port {
    id: usize,
    stays_on_its_thread: PhantomData<*const ()>,
}

impl Port {
    pub fn new(socket: impl Into<OwnedFd>) -> io::Result<Port> {
        Ok(Port { id: with_sockets(|sockets| sockets.add(socket.into()))?, stays_on_its_thread: PhantomData })
    }

    /// As far as is known without a system call.
    pub fn has_hung_up(&self) -> bool {
        with_sockets(|sockets| sockets.all[self.id].has_hung_up)
    }

    /// `look` must use no port.
    pub fn with_descriptor<T>(&self, look: impl FnOnce(BorrowedFd) -> T) -> T {
        with_sockets(|sockets| look(sockets.all[self.id].descriptor.as_fd()))
    }

    /// Waits until the kernel has taken all that was written.
    pub async fn drain(&self) -> io::Result<()> {
        poll_fn(|task| with_sockets(|sockets| sockets.poll_drain(self.id, task))).await
    }
}

impl Clone for Port {
    fn clone(&self) -> Port {
        with_sockets(|sockets| sockets.all[self.id].ports += 1);
        Port { ..*self }
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        with_sockets(|sockets| {
            sockets.all[self.id].ports -= 1;
            if sockets.all[self.id].ports == 0 {
                sockets.remove(self.id);
            }
        })
    }
}

impl AsyncRead for Port {
    #[inline]
    fn poll_read(self: Pin<&mut Self>, task: &mut Context, room: &mut ReadBuf) -> Poll<io::Result<()>> {
        with_sockets(|sockets| sockets.poll_read(self.id, task, room))
    }
}

impl AsyncWrite for Port {
    #[inline]
    fn poll_write(self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        with_sockets(|sockets| sockets.poll_write(self.id, task, bytes))
    }

    #[inline]
    fn poll_flush(self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        with_sockets(|sockets| sockets.poll_room(self.id, task))
    }

    fn poll_shutdown(self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        ready!(with_sockets(|sockets| sockets.poll_drain(self.id, task)))?;
        Poll::Ready(Ok(self.with_descriptor(|socket| rustix::net::shutdown(socket, Shutdown::Write))?))
    }
}
