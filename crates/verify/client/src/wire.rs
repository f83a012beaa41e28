//! Messages on a stream.

use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Error, Result};

const HEADER_BYTES: usize = 5;
const MESSAGE_BYTES_MAX: usize = 256 << 20;
const READ_BYTES: usize = 4096;
/// The size of a short request, or of its answer.
const USUAL_BYTES: usize = 128;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

/// A TCP socket, which is shut down once its peer's machine has been silent for `limit`.
pub(crate) struct Watch {
    pub socket: OwnedFd,
    pub limit: Duration,
}

async fn watched<T>(watch: &Option<Watch>, exchange: impl Future<Output = T>) -> T {
    let Some(watch) = watch else { return exchange.await };
    let mut exchange = std::pin::pin!(exchange);
    loop {
        match tokio::time::timeout(watch.limit / 10, exchange.as_mut()).await {
            Ok(outcome) => return outcome,
            Err(_) => runtime::hang_up_if_vanished(watch.socket.as_fd(), watch.limit),
        }
    }
}

pub struct Wire {
    stream: Box<dyn Stream>,
    watch: Option<Watch>,
    pub outgoing: BytesMut,
    incoming: Vec<u8>,
    /// So much of `incoming` has been handed out.
    taken: usize,
}

impl Wire {
    pub(crate) fn new(stream: Box<dyn Stream>, watch: Option<Watch>) -> Wire {
        Wire { stream, watch, outgoing: BytesMut::new(), incoming: Vec::new(), taken: 0 }
    }

    pub fn add_to(&self, working_set: &mut conveyor::WorkingSet) {
        working_set.add(&*self.stream);
        working_set.add_bytes(self.outgoing.as_ptr(), USUAL_BYTES);
        working_set.add_bytes(self.incoming.as_ptr(), USUAL_BYTES);
    }

    pub async fn flush(&mut self) -> Result<()> {
        watched(&self.watch, self.stream.write_all(&self.outgoing)).await?;
        self.outgoing.clear();
        Ok(watched(&self.watch, self.stream.flush()).await?)
    }

    /// The next message's tag and body.
    pub async fn receive(&mut self) -> Result<(u8, &[u8])> {
        loop {
            if let [tag, a, b, c, d, ref rest @ ..] = self.incoming[self.taken..] {
                let length = 1 + u32::from_be_bytes([a, b, c, d]) as usize;
                if !(HEADER_BYTES..=MESSAGE_BYTES_MAX).contains(&length) {
                    return Err(Error::protocol(format!("a message of {length} bytes")));
                }
                if HEADER_BYTES + rest.len() >= length {
                    let body = self.taken + HEADER_BYTES..self.taken + length;
                    self.taken = body.end;
                    return Ok((tag, &self.incoming[body]));
                }
            }
            self.incoming.drain(..std::mem::take(&mut self.taken));
            self.incoming.reserve(READ_BYTES);
            if watched(&self.watch, self.stream.read_buf(&mut self.incoming)).await? == 0 {
                return Err(Error::Connection(std::io::ErrorKind::UnexpectedEof.into()));
            }
        }
    }
}

/// Decodes the body of an `ErrorResponse`.
pub fn server_error(body: &[u8]) -> Error {
    let field = |tag: u8| {
        let value = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[tag]));
        String::from_utf8_lossy(value.unwrap_or_default()).into_owned()
    };
    Error::Server { code: field(b'C'), message: field(b'M') }
}
