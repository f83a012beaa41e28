//! A connection between nodes that ends once its peer's certificate has been revoked.
//!
//! Invariant: nothing is read or written by a verdict that is over a second old.

use super::Certificates;
use super::names::names_as_issuer;
use crate::transport::{Stream, Transport};
use rustls::pki_types::CertificateDer;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

const SCREEN_EVERY: Duration = Duration::from_secs(1);

pub struct Screened {
    stream: TlsStream<Stream>,
    certificates: Certificates,
    screened_at: Instant,
    /// Those of the handshake.
    authorities: Arc<[CertificateDer<'static>]>,
    /// How many of the peer's certificates and their issuers were revoked at the handshake, which therefore did not depend on them.
    already_revoked: usize,
}

impl Screened {
    pub fn boxed(
        stream: impl Into<TlsStream<Stream>>,
        certificates: &Certificates,
        used: &super::Tls,
    ) -> Stream {
        let (stream, certificates) = (stream.into(), certificates.clone());
        let already_revoked = count_revoked(&stream, &used.authorities, used);
        let authorities = used.authorities.clone();
        Box::new(Screened { stream, certificates, screened_at: Instant::now(), authorities, already_revoked })
    }

    fn trusted(&mut self) -> io::Result<Pin<&mut TlsStream<Stream>>> {
        if self.screened_at.elapsed() >= SCREEN_EVERY {
            if count_revoked(&self.stream, &self.authorities, &self.certificates.current())
                > self.already_revoked
            {
                return Err(io::Error::other("the peer's certificate has been revoked"));
            }
            self.screened_at = Instant::now();
        }
        Ok(Pin::new(&mut self.stream))
    }
}

fn count_revoked(stream: &TlsStream<Stream>, authorities: &[CertificateDer], tls: &super::Tls) -> usize {
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let revocations = &tls.verifier.revocations;
    let spared = revocations.spare(authorities);
    let fallen = authorities.iter().filter(|it| !spared.contains(it));
    chain.iter().filter(|it| revocations.covers(it)).count()
        + fallen.filter(|issuer| chain.iter().any(|it| names_as_issuer(it, issuer))).count()
}

impl Transport for Screened {
    fn tcp(&self) -> Option<&TcpStream> {
        self.stream.get_ref().0.tcp()
    }
}

impl AsyncRead for Screened {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.trusted()?.poll_read(task, buffer)
    }
}

impl AsyncWrite for Screened {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.trusted()?.poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.trusted()?.poll_write_vectored(task, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(task)
    }
}
