//! Messages on a stream.

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Error, Result};

const HEADER_BYTES: usize = 5;
const MESSAGE_BYTES_MAX: usize = 256 << 20;
const READ_BYTES: usize = 4096;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub(crate) struct Wire {
    stream: Box<dyn Stream>,
    pub outgoing: BytesMut,
    incoming: BytesMut,
    /// The length of the message last lent out, which is still at the front of `incoming`.
    lent: usize,
}

impl Wire {
    pub fn new(stream: Box<dyn Stream>) -> Wire {
        Wire { stream, outgoing: BytesMut::new(), incoming: BytesMut::new(), lent: 0 }
    }

    pub async fn flush(&mut self) -> Result<()> {
        self.stream.write_all(&self.outgoing).await?;
        self.outgoing.clear();
        Ok(self.stream.flush().await?)
    }

    /// The next message's tag and body.
    pub async fn receive(&mut self) -> Result<(u8, &[u8])> {
        self.incoming.advance(std::mem::take(&mut self.lent));
        self.fill(HEADER_BYTES).await?;
        let length = 1 + (&self.incoming[1..]).get_u32() as usize;
        if !(HEADER_BYTES..=MESSAGE_BYTES_MAX).contains(&length) {
            return Err(Error::protocol(format!("a message of {length} bytes")));
        }
        self.fill(length).await?;
        self.lent = length;
        Ok((self.incoming[0], &self.incoming[HEADER_BYTES..length]))
    }

    async fn fill(&mut self, wanted: usize) -> Result<()> {
        while self.incoming.len() < wanted {
            self.incoming.reserve(READ_BYTES);
            if self.stream.read_buf(&mut self.incoming).await? == 0 {
                return Err(Error::Connection(std::io::ErrorKind::UnexpectedEof.into()));
            }
        }
        Ok(())
    }
}

/// Decodes the body of an `ErrorResponse`.
pub(crate) fn server_error(body: &[u8]) -> Error {
    let field = |tag: u8| {
        let value = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[tag]));
        String::from_utf8_lossy(value.unwrap_or_default()).into_owned()
    };
    Error::Server { code: field(b'C'), message: field(b'M') }
}
