//! One HTTP request on a port that speaks another protocol too.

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

/// Answers one request and closes the connection. `consumed` is the start of the request, which the caller has
/// read from `stream` in order to tell the protocols apart.
pub async fn answer(
    consumed: &[u8],
    stream: impl AsyncRead + AsyncWrite,
    page_for: impl Fn(&Request<Incoming>) -> Page,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let service = hyper::service::service_fn(|request| {
        let Page { status, content_type, body } = page_for(&request);
        let response = Response::builder().status(status).header(header::CONTENT_TYPE, content_type);
        std::future::ready(response.body(Full::new(Bytes::from(body))))
    });
    hyper::server::conn::http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(limits::SHORT_MESSAGE_BYTES)
        .serve_connection(TokioIo::new(tokio::io::join(consumed.chain(reader), writer)), service)
        .await
        .map_err(io::Error::other)
}
