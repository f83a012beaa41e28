//! A Unix socket that wakes its owner only when there is something to do.
//!
//! Tokio's own always listens for room to write. TCP announces that only after it was short of room,
//! but a Unix socket does whenever the other end reads, which is a needless wake-up for each message.
//! This one listens for room only while it has none.

use rustix::net::{SendFlags, Shutdown};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::unix::pipe::{Receiver, Sender};

const PAUSE: Duration = Duration::from_millis(10);

/// The ends of a pipe are how Tokio offers a descriptor that is watched in one direction.
pub struct Stream {
    socket: Receiver,
    /// A second descriptor of the socket, while a write waits.
    blocked: Option<Sender>,
}

impl Stream {
    pub fn new(socket: UnixStream) -> io::Result<Stream> {
        socket.set_nonblocking(true)?;
        Ok(Stream { socket: Receiver::from_owned_fd_unchecked(socket.into())?, blocked: None })
    }

    pub async fn connect(path: impl AsRef<Path>) -> io::Result<Stream> {
        Stream::new(connect(path).await?)
    }
}

/// Waits while the listener's backlog is full, as TCP does.
pub async fn connect(path: impl AsRef<Path>) -> io::Result<UnixStream> {
    loop {
        match tokio::net::UnixStream::connect(&path).await {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => tokio::time::sleep(PAUSE).await,
            socket => return socket?.into_std(),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, task: &mut Context, room: &mut ReadBuf) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.poll_read_ready(task))?;
            let mut read = Err(io::ErrorKind::WouldBlock.into());
            // A short read has emptied the socket. Tokio cannot know that of a pipe, and would make another call to find out.
            let _ = self.socket.try_io(|| {
                read = self.socket.try_read_buf(room);
                let is_emptied = matches!(read, Ok(1..)) && room.remaining() > 0;
                if is_emptied { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            match read {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(drop)),
            }
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            if let Some(blocked) = &self.blocked {
                ready!(blocked.poll_write_ready(task))?;
                self.blocked = None;
            }
            match rustix::net::send(&self.socket, bytes, SendFlags::NOSIGNAL) {
                Err(rustix::io::Errno::AGAIN) => {
                    let duplicate = self.socket.as_fd().try_clone_to_owned()?;
                    self.blocked = Some(Sender::from_owned_fd_unchecked(duplicate)?);
                }
                sent => return Poll::Ready(Ok(sent?)),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(&self.socket, Shutdown::Write)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    fn pair() -> (Stream, Stream) {
        let (near, far) = UnixStream::pair().unwrap();
        (Stream::new(near).unwrap(), Stream::new(far).unwrap())
    }

    #[tokio::test]
    async fn more_than_the_socket_holds_arrives_whole() {
        let ((mut near, mut far), mut received) = (pair(), Vec::new());
        let sent: Vec<u8> = (0..1u32 << 20).flat_map(u32::to_le_bytes).collect();
        let send = async { near.write_all(&sent).await.and(near.shutdown().await) };
        tokio::try_join!(send, far.read_to_end(&mut received)).unwrap();
        assert!(received == sent);
    }

    #[tokio::test]
    async fn a_short_read_hides_neither_the_next_bytes_nor_the_end() {
        let ((mut near, mut far), mut room) = (pair(), [0; 4]);
        near.write_all(b"first").await.unwrap();
        assert_eq!([far.read(&mut room).await.unwrap(), far.read(&mut room).await.unwrap()], [4, 1]);
        near.write_all(b"end").await.unwrap();
        drop(near);
        assert_eq!([far.read(&mut room).await.unwrap(), far.read(&mut room).await.unwrap()], [3, 0]);
    }

    #[tokio::test]
    async fn a_waiting_write_fails_when_the_other_end_goes() {
        let ((mut near, far), bytes) = (pair(), vec![0; 4 << 20]);
        let (written, ()) = tokio::join!(biased; near.write_all(&bytes), async { drop(far) });
        assert!(written.is_err());
        assert!(!matches!(near.read(&mut [0]).await, Ok(1)));
    }
}
