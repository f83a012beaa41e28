//! HTTP on a port that speaks another protocol too.

use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::{Request, Response, header};
use hyper_util::rt::TokioIo;
use protocol::limits;
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

pub use hyper::StatusCode;

/// The answer to an HTTP request.
pub struct Page {
    pub status: StatusCode,
    pub content_type: &'static str,
    pub body: String,
}

impl Page {
    pub fn text(status: StatusCode, line: impl std::fmt::Display) -> Page {
        Page { status, content_type: "text/plain", body: format!("{line}\n") }
    }
}

/// Answers a request, and closes the connection unless that says `Connection: keep-alive`. `consumed` is the start of the
/// first request, which the caller has read from `stream` in order to tell the protocols apart.
pub async fn answer(
    consumed: &[u8],
    stream: impl AsyncRead + AsyncWrite,
    page_for: impl Fn(&Request<Incoming>) -> Page,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let service = hyper::service::service_fn(|request: Request<Incoming>| {
        let wish = request.headers().get(header::CONNECTION);
        let stays = wish.is_some_and(|wish| wish.as_bytes().eq_ignore_ascii_case(b"keep-alive"));
        let Page { status, content_type, body } = page_for(&request);
        let response = Response::builder().status(status).header(header::CONTENT_TYPE, content_type);
        let response = if stays { response } else { response.header(header::CONNECTION, "close") };
        std::future::ready(response.body(Full::new(Bytes::from(body))))
    });
    hyper::server::conn::http1::Builder::new()
        .half_close(true)
        .max_buf_size(limits::SHORT_MESSAGE_BYTES)
        .serve_connection(TokioIo::new(tokio::io::join(consumed.chain(reader), writer)), service)
        .await
        .map_err(io::Error::other)
}
