//! Whatever carries a connection's bytes: TCP, a Unix socket, shared memory, a circuit, or TLS over one of those.

use crate::ring::Bell;
use futures_util::FutureExt;
use std::io;
use std::rc::Rc;
use tokio::io::{AsyncRead, AsyncWrite, Interest, Ready};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

pub(crate) type Stream = Box<dyn Transport>;

pub trait Transport: AsyncRead + AsyncWrite + Unpin {
    /// As far as is known without a system call.
    fn has_hung_up(&self) -> bool;

    fn tcp(&self) -> Option<&TcpStream> {
        None
    }

    /// Present if a write wakes the other end only once it is flushed, or this is rung.
    fn bell(&self) -> Option<&Rc<Bell>> {
        None
    }
}

fn is_closed(readable: impl Future<Output = io::Result<Ready>>) -> bool {
    readable.now_or_never().is_some_and(|ready| ready.map_or(true, |ready| ready.is_read_closed()))
}

impl Transport for local::Stream {
    fn has_hung_up(&self) -> bool {
        is_closed(self.readable())
    }
}

impl Transport for TcpStream {
    fn has_hung_up(&self) -> bool {
        is_closed(self.ready(Interest::READABLE))
    }

    fn tcp(&self) -> Option<&TcpStream> {
        Some(self)
    }
}

impl Transport for TlsStream<Stream> {
    fn has_hung_up(&self) -> bool {
        self.get_ref().0.has_hung_up()
    }

    fn tcp(&self) -> Option<&TcpStream> {
        self.get_ref().0.tcp()
    }
}
