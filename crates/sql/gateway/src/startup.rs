//! From a new connection to a session. A stranger gets little memory and little time.

use std::time::Duration;

use session::Session;
use types::{Error, Result, code};

use crate::backend::Authentication;
use crate::frontend::{CancelKey, Reader};
use crate::scram;
use crate::socket::Socket;
use crate::worker::Worker;

pub const STARTUP_TIME: Duration = Duration::from_secs(20);
const MAX_STARTUP_BYTES: usize = 10_000;
/// Any more are refused with 53300.
const MAX_CLIENTS: usize = 30_000;

/// What a first message may hold in place of a version.
const CANCEL_REQUEST: u32 = 1234 << 16 | 5678;
const TLS_REQUEST: u32 = 1234 << 16 | 5679;
const GSS_REQUEST: u32 = 1234 << 16 | 5680;
const VERSION: u32 = 3 << 16;

/// None if there is to be no session. The client has then been told why, where that is possible.
pub async fn greet(mut socket: Socket, worker: &Worker) -> Option<(Socket, Session, CancelKey)> {
    let outcome = loop {
        let body = match socket.receive_untagged(MAX_STARTUP_BYTES).await {
            Ok(body) => body,
            Err(error) => break Err(error),
        };
        let mut body = Reader(&body);
        match (body.u32(), &worker.crew.guard) {
            (Ok(TLS_REQUEST), Some(guard)) if !socket.is_private => {
                socket.output.push(b'S');
                socket.flush().await.ok()?;
                socket = socket.encrypt(&guard.tls).await.ok()?;
            }
            (Ok(TLS_REQUEST | GSS_REQUEST), _) => socket.output.push(b'N'),
            (Ok(CANCEL_REQUEST), _) => {
                let key = CancelKey { process_id: body.u32().ok()? as i32, secret: body.u32().ok()? as i32 };
                worker.crew.cancel(key).await;
                return None;
            }
            (Ok(_), Some(_)) if !socket.is_private => {
                break Err(Error::new(
                    code::INVALID_AUTHORIZATION_SPECIFICATION,
                    "this cluster accepts only TLS connections",
                ));
            }
            (Ok(version), _) => break open(version, body, &mut socket, worker).await,
            (Err(error), _) => break Err(error),
        }
    };
    match outcome {
        Ok((session, key)) => Some((socket, session, key)),
        Err(error) => {
            socket.error("FATAL", &error);
            socket.flush().await.ok().and(None)
        }
    }
}

async fn open(
    version: u32,
    body: Reader<'_>,
    socket: &mut Socket,
    worker: &Worker,
) -> Result<(Session, CancelKey)> {
    let parameters = parameters(version, body, socket)?;
    if !parameters.iter().any(|(name, _)| name == "user") {
        return Err(Error::new(
            code::INVALID_AUTHORIZATION_SPECIFICATION,
            "no user name in the startup message",
        ));
    }
    if worker.crew.clients() > MAX_CLIENTS {
        return Err(Error::new(code::TOO_MANY_CONNECTIONS, "sorry, too many clients already"));
    }
    let key = worker.new_key();
    let mut session = Session::new(worker.engine.clone(), key.process_id, &parameters)?;
    if let Some(guard) = &worker.crew.guard {
        session.log_in(&guard.initial, async |verifier| scram::challenge(socket, verifier).await).await?;
    }
    socket.authentication(Authentication::Ok, &[]);
    session.enter_database(&parameters).await?;
    socket.cancel_key(key);
    socket.ready(&mut session);
    Ok((session, key))
}

fn parameters(version: u32, mut body: Reader, socket: &mut Socket) -> Result<Vec<(String, String)>> {
    if version >> 16 != VERSION >> 16 {
        return Err(Error::unsupported(format_args!(
            "frontend protocol {}.{}",
            version >> 16,
            version & 0xffff
        )));
    }
    let (mut parameters, mut extensions) = (Vec::new(), Vec::new());
    loop {
        match body.text()?.to_owned() {
            name if name.is_empty() => break,
            name if name.starts_with("_pq_.") => body.text().map(|_| extensions.push(name))?,
            name => parameters.push((name, body.text()?.to_owned())),
        }
    }
    if version != VERSION || !extensions.is_empty() {
        socket.negotiate(VERSION, &extensions);
    }
    Ok(parameters)
}
