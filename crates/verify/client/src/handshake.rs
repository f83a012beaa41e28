//! From a URL to a session: the socket, TLS and authentication.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use conveyor::Port;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::ServerName;

use crate::certificates::configure;
use crate::url::{Tls, Url};
use crate::wire::{Stream, Watch, Wire, server_error};
use crate::{Error, Result};

const PROBE_EVERY: Duration = Duration::from_secs(1);
/// So many that the URL's limit comes first.
const MOST_PROBES: u32 = 120;

pub(crate) async fn open(url: &Url) -> Result<Wire> {
    match start(url, !matches!(url.tls(), Tls::Never | Tls::IfDemanded)).await {
        Err(refusal) if refusal.code() == "28000" && url.tls() == Tls::IfDemanded => {
            start(url, true).await.map_err(|error| if error.is_disconnection() { refusal } else { error })
        }
        // The server may admit this user only without TLS.
        Err(refusal) if refusal.code() == "28000" && url.tls() == Tls::IfOffered => {
            start(url, false).await.map_err(|_| refusal)
        }
        result => result,
    }
}

/// Like libpq, it never encrypts a Unix socket. A connection that is made on a conveyor must be used on one.
async fn connect(url: &Url, encrypted: bool) -> Result<Wire> {
    if let Some(path) = url.socket_path() {
        let socket = local::connect(path).await?;
        let socket: Box<dyn Stream> = if conveyor::exists() {
            Box::new(Port::new(socket)?)
        } else {
            Box::new(local::Stream::new(socket)?)
        };
        return Ok(Wire::new(socket, None));
    }
    let socket = TcpStream::connect((url.host.as_str(), url.port)).await?;
    socket.set_nodelay(true)?;
    let mut watch = None;
    if let Some(limit) = url.silence_limit {
        watch = Some(Watch { socket: socket.as_fd().try_clone_to_owned()?, limit });
        let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
        SockRef::from(&socket).set_tcp_keepalive(&probes.with_retries(MOST_PROBES))?;
    }
    let socket: Box<dyn Stream> =
        if conveyor::exists() { Box::new(Port::new(socket.into_std()?)?) } else { Box::new(socket) };
    Ok(Wire::new(if encrypted { encrypt(socket, url).await? } else { socket }, watch))
}

async fn start(url: &Url, encrypted: bool) -> Result<Wire> {
    let mut wire = connect(url, encrypted).await?;
    let parameters = [("user", url.user.as_str()), ("database", &url.database), ("client_encoding", "UTF8")];
    frontend::startup_message(
        parameters.into_iter().chain(url.settings.iter().copied()),
        &mut wire.outgoing,
    )?;
    wire.flush().await?;
    authenticate(&mut wire, url).await?;
    loop {
        match wire.receive().await? {
            (b'Z', _) => return Ok(wire),
            (b'E', body) => return Err(server_error(body)),
            _ => {}
        }
    }
}

async fn authenticate(wire: &mut Wire, url: &Url) -> Result<()> {
    const DONE: u32 = 0;
    const MD5: u32 = 5;
    const SASL: u32 = 10;
    let password = url.password.as_ref().ok_or_else(|| Error::Server {
        code: "28P01".into(),
        message: "the server wants a password: put it in the URL or in PGPASSWORD".into(),
    });
    match challenge(wire).await? {
        (DONE, _) => return Ok(()),
        (SASL, _) => {}
        (MD5, salt)
            if url.allows_md5
                && let Ok(salt) = salt.try_into() =>
        {
            let hash = md5_hash(url.user.as_bytes(), password?.as_bytes(), salt);
            frontend::password_message(hash.as_bytes(), &mut wire.outgoing)?;
            return wire.flush().await;
        }
        (method, _) => {
            let message =
                format!("the server asks for authentication method {method}, and only SCRAM is supported");
            return Err(Error::Server { code: "28P01".into(), message });
        }
    }
    let mut scram = ScramSha256::new(password?.as_bytes(), ChannelBinding::unsupported());
    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut wire.outgoing)?;
    wire.flush().await?;
    scram.update(challenge(wire).await?.1)?;
    frontend::sasl_response(scram.message(), &mut wire.outgoing)?;
    wire.flush().await?;
    Ok(scram.finish(challenge(wire).await?.1)?)
}

async fn challenge(wire: &mut Wire) -> Result<(u32, &[u8])> {
    let (tag, body) = wire.receive().await?;
    match (tag, body.split_first_chunk()) {
        (b'R', Some((kind, data))) => Ok((u32::from_be_bytes(*kind), data)),
        (b'E', _) => Err(server_error(body)),
        _ => Err(Error::protocol("expected an authentication message")),
    }
}

async fn encrypt(mut socket: Box<dyn Stream>, url: &Url) -> Result<Box<dyn Stream>> {
    let mut request = bytes::BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    match socket.read_u8().await? {
        b'S' => {}
        b'N' if url.tls() == Tls::IfOffered => return Ok(socket),
        _ => return Err(Error::protocol("the server does not offer TLS")),
    }
    let configuration = configure(url).map_err(|problem| Error::protocol(format!("TLS: {problem}")))?;
    let name = ServerName::try_from(url.host.clone()).map_err(|error| Error::protocol(error.to_string()))?;
    Ok(Box::new(tokio_rustls::TlsConnector::from(Arc::new(configuration)).connect(name, socket).await?))
}
