//! Whatever carries a connection's bytes: TCP, a Unix socket, shared memory, a circuit, or TLS over one of those.

use crate::ring::Bell;
use std::rc::Rc;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

pub(crate) type Stream = Box<dyn Transport>;

pub trait Transport: AsyncRead + AsyncWrite + Unpin {
    fn tcp(&self) -> Option<&TcpStream> {
        None
    }

    /// Present if a write wakes the other end only once it is flushed, or this is rung.
    fn bell(&self) -> Option<&Rc<Bell>> {
        None
    }
}

impl Transport for local::Stream {}

impl Transport for TcpStream {
    fn tcp(&self) -> Option<&TcpStream> {
        Some(self)
    }
}
