//! The costly step of a TLS handshake, on a thread that runs no sessions.
//!
//! To answer a client's greeting takes a key exchange and a signature: a millisecond with some keys, which is dozens of
//! statements' time. Each worker has a thread for that. The other steps are cheap, and stay with the worker.

use std::io;
use std::rc::Rc;
use std::sync::{Arc, mpsc};

use conveyor::Port;
use protocol::limits;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::server::{Accepted, AcceptedAlert, Acceptor};
use tokio_rustls::rustls::{self, ServerConfig, ServerConnection};
use tokio_rustls::server::TlsStream;

/// While so many greetings await their answers, no further login begins. It keeps the thread busy between two turns of its worker.
const MOST_AWAITED: usize = 16;

type Refusal = (rustls::Error, AcceptedAlert);

struct Job {
    greeting: Accepted,
    config: Arc<ServerConfig>,
    answer: oneshot::Sender<Result<ServerConnection, Refusal>>,
}

/// The way to one worker's thread. Its queue has at most one job for each socket.
pub struct Signer(mpsc::Sender<Job>);

impl Signer {
    /// Must not be called by a worker, since the thread would keep to the same core.
    pub fn start() -> io::Result<Signer> {
        let (jobs, inbox) = mpsc::channel::<Job>();
        let serve = move || {
            for Job { greeting, config, answer } in inbox.iter().filter(|job| !job.answer.is_closed()) {
                _ = answer.send(greeting.into_connection(config));
            }
        };
        std::thread::Builder::new().name("handshakes".into()).spawn(serve).map(|_| Signer(jobs))
    }
}

pub struct Handshakes {
    signer: Option<Signer>,
    /// Has a clone for each answer that is awaited.
    awaited: Rc<()>,
}

impl Handshakes {
    /// A gateway without certificates has no `signer`.
    pub fn new(signer: Option<Signer>) -> Handshakes {
        Handshakes { signer, awaited: Rc::default() }
    }

    pub fn is_behind(&self) -> bool {
        Rc::strong_count(&self.awaited) > MOST_AWAITED
    }

    pub async fn accept(&self, mut port: Port, acceptor: &TlsAcceptor) -> io::Result<TlsStream<Port>> {
        let begun = match read_greeting(&mut port).await? {
            Ok(greeting) => self.answer(greeting, acceptor.config().clone(), &mut port).await?,
            Err(refusal) => Err(refusal),
        };
        match begun {
            Ok(begun) => acceptor.accept_with(port, |blank| *blank = begun).await,
            Err((error, mut alert)) => {
                let mut bytes = Vec::new();
                alert.write_all(&mut bytes)?;
                port.write_all(&bytes).await.and(Err(io::Error::other(error)))
            }
        }
    }

    async fn answer(
        &self,
        greeting: Accepted,
        config: Arc<ServerConfig>,
        port: &mut Port,
    ) -> io::Result<Result<ServerConnection, Refusal>> {
        let ((answer, answered), _awaited) = (oneshot::channel(), self.awaited.clone());
        let signer = self.signer.as_ref().expect("a gateway with certificates has a signer");
        _ = signer.0.send(Job { greeting, config, answer });
        tokio::select! {
            biased;
            begun = answered => begun.map_err(io::Error::other),
            // A client says nothing more before our answer, so it has hung up. Its job is then passed over.
            _ = port.read_u8() => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }
}

async fn read_greeting(port: &mut Port) -> io::Result<Result<Accepted, Refusal>> {
    let (mut acceptor, mut arrived) = (Acceptor::default(), Vec::with_capacity(limits::IDLE_BUFFER_BYTES));
    loop {
        arrived.clear();
        if port.read_buf(&mut arrived).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut unread = &arrived[..];
        while !unread.is_empty() {
            acceptor.read_tls(&mut unread)?;
        }
        if let Some(greeting) = acceptor.accept().transpose() {
            return Ok(greeting);
        }
    }
}
