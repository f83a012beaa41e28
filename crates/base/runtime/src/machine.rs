//! Connections within one machine, over Unix sockets, which cost about half as much as TCP on the loopback.
//!
//! Whoever listens at `host:port` also listens at an abstract socket named after that address. Such a connection
//! has no TLS. Instead each end checks that the other belongs to the same user, who could read its keys anyway.

use crate::frame::invalid;
use crate::transport::Stream;
use protocol::timing;
use socket2::{Domain, SockAddr, Socket, Type};
use std::io;
use std::time::Duration;
use tokio::net::{UnixListener, UnixStream};

/// How long a listener rests when it cannot accept, as when the process is out of descriptors.
const REST: Duration = timing::STALL;

fn socket_for(address: &str) -> io::Result<(Socket, SockAddr)> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    Ok((socket, SockAddr::unix(format!("\0ledgerline {address}"))?))
}

/// Fails at once if nobody listens, or if the listener's backlog is full.
pub(crate) fn dial(address: &str) -> io::Result<UnixStream> {
    let (socket, name) = socket_for(address)?;
    socket.connect(&name)?;
    of_our_own_user(UnixStream::from_std(socket.into())?)
}

/// The same without an event loop, and for a caller that trusts the listener with nothing.
pub fn dial_blocking(address: &str) -> io::Result<std::os::unix::net::UnixStream> {
    let (socket, name) = socket_for(address)?;
    socket.connect(&name)?;
    socket.set_nonblocking(false).map(|()| socket.into())
}

/// For a connection whose every message is to wake its reader.
pub(crate) fn plain(socket: UnixStream) -> io::Result<Stream> {
    Ok(Box::new(local::Stream::new(socket.into_std()?)?))
}

fn of_our_own_user(socket: UnixStream) -> io::Result<UnixStream> {
    of_our_own_user_or(None, socket)
}

fn of_our_own_user_or(other: Option<u32>, socket: UnixStream) -> io::Result<UnixStream> {
    match [Some(rustix::process::geteuid().as_raw()), other].contains(&Some(socket.peer_cred()?.uid())) {
        true => Ok(socket),
        false => Err(invalid("the other end of the socket belongs to another user")),
    }
}

/// Takes calls from processes of this machine and this user.
pub struct Listener {
    socket: Socket,
    other_user: Option<u32>,
}

impl Listener {
    /// Others may dial from now on.
    pub fn bind(address: &str) -> io::Result<Listener> {
        let (socket, name) = socket_for(address)?;
        socket.bind(&name)?;
        socket.listen(i32::MAX)?;
        Ok(Listener { socket, other_user: None })
    }

    /// For an operator's commands, which may be run by `sudo`.
    pub fn also_from_root(self) -> Listener {
        Listener { other_user: Some(rustix::process::Uid::ROOT.as_raw()), ..self }
    }

    /// Hands each caller to `take`. It never returns.
    pub async fn serve(self, mut take: impl FnMut(UnixStream)) {
        let listener = UnixListener::from_std(self.socket.into()).expect("it runs in an event loop");
        loop {
            match listener.accept().await.map(|(socket, _)| of_our_own_user_or(self.other_user, socket)) {
                Ok(Ok(stream)) => take(stream),
                // Any user may knock, so a refusal must cost the next caller nothing.
                Ok(Err(error)) => crate::complain(&error, format_args!("refused a caller on this machine")),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a caller on this machine");
                    tokio::time::sleep(REST).await;
                }
            }
        }
    }
}
