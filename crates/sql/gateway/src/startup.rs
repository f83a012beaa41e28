//! From a new connection to a session. A stranger gets little memory and little time.

use std::net::SocketAddr;
use std::time::Duration;

use login::{Attempt, Proof};
use session::{CancelKey, Question, Session, Stop};
use transaction::Permit;
use types::{Error, Result, code};

use crate::Guard;
use crate::backend::Authentication;
use crate::connections::Slot;
use crate::frontend::Reader;
use crate::scram;
use crate::socket::Socket;
use crate::worker::Worker;
use crate::worker::survey;

pub const STARTUP_TIME: Duration = Duration::from_secs(20);
const MAX_STARTUP_BYTES: usize = 10_000;

/// What a first message may hold in place of a version.
const CANCEL_REQUEST: u32 = 1234 << 16 | 5678;
const TLS_REQUEST: u32 = 1234 << 16 | 5679;
const GSS_REQUEST: u32 = 1234 << 16 | 5680;
const VERSION: u32 = 3 << 16;

/// None if there is to be no session. The client has then been told why, where that is possible.
pub async fn greet(
    mut socket: Socket,
    mut address: Option<SocketAddr>,
    slot: &mut Slot,
    permit: Permit,
    worker: &Worker,
) -> Option<(Socket, Session)> {
    // The header is never optional. If it were, a client could send its own through a balancer that sends none.
    if address.is_some_and(|peer| worker.crew.proxies.iter().any(|proxy| proxy.contains(peer.ip()))) {
        match socket.receive_proxy_header().await {
            Ok(client) => address = client.or(address),
            Err(error) => return refuse(socket, &[], address, &error).await,
        }
    }
    let (mut asked, mut binding) = (Vec::new(), None);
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
                let tls = guard.certificates.current();
                let encrypted = socket.encrypt(&worker.handshakes, &tls.from_clients).await;
                socket = encrypted.inspect_err(|error| log_refusal(&[], address, error)).ok()?;
                binding.clone_from(&tls.channel_binding);
            }
            (Ok(TLS_REQUEST | GSS_REQUEST), _) => socket.output.push(b'N'),
            (Ok(CANCEL_REQUEST), _) => {
                let key = CancelKey { process_id: body.u32().ok()? as i32, secret: body.u32().ok()? as i32 };
                // A load balancer may have sent it to any gateway.
                survey::ask_everyone(
                    &worker.crew,
                    Question::Stop(key, Stop::Statement),
                    survey::Addressees::AllAsOf(0),
                )
                .await;
                return None;
            }
            (Ok(_), Some(_)) if !socket.is_private => {
                break Err(Error::new(
                    code::INVALID_AUTHORIZATION_SPECIFICATION,
                    "this cluster accepts only TLS connections",
                ));
            }
            (Ok(version), _) => match parameters(version, body, &mut socket) {
                Ok(parameters) => {
                    asked = parameters;
                    break open(&asked, address, binding.as_deref(), slot, permit, &mut socket, worker).await;
                }
                Err(error) => break Err(error),
            },
            (Err(error), _) => break Err(error),
        }
    };
    match outcome {
        Ok(session) => Some((socket, session)),
        Err(error) => refuse(socket, &asked, address, &error).await,
    }
}

async fn refuse<T>(
    mut socket: Socket,
    parameters: &[(String, String)],
    address: Option<SocketAddr>,
    error: &Error,
) -> Option<T> {
    log_refusal(parameters, address, error);
    socket.error("FATAL", error);
    socket.flush().await.ok().and(None)
}

/// A client that merely hangs up is not worth a line: health checks do, and so does psql to ask for a password.
fn log_refusal(parameters: &[(String, String)], address: Option<SocketAddr>, error: &Error) {
    if error.code == code::CONNECTION_FAILURE {
        return;
    }
    let short = |text: &str| text.chars().take(crate::metrics::MAX_LABEL_BYTES).collect::<String>();
    let given =
        |name| parameters.iter().find(|pair| pair.0 == name).map_or(String::new(), |pair| short(&pair.1));
    let client = address.map_or("local".into(), |address| address.to_string());
    // Quoted, so that nobody can forge a line.
    let (user, database, reason) = (given("user"), given("database"), short(&error.message));
    tracing::warn!(?user, ?database, %client, code = %error.code, ?reason, "refused a login");
}

async fn open(
    parameters: &[(String, String)],
    address: Option<SocketAddr>,
    binding: Option<&[u8]>,
    slot: &mut Slot,
    permit: Permit,
    socket: &mut Socket,
    worker: &Worker,
) -> Result<Session> {
    if !parameters.iter().any(|(name, _)| name == "user") {
        return Err(Error::new(
            code::INVALID_AUTHORIZATION_SPECIFICATION,
            "no user name in the startup message",
        ));
    }
    let mut session = Session::new(worker.engine.clone(), slot.process_id(), parameters)?;
    let mut permit = Some(permit);
    if let Some(guard) = &worker.crew.guard {
        authenticate(&mut session, guard, address, binding, &mut permit, socket).await?;
    }
    socket.authentication(Authentication::Ok, &[]);
    let login = session.enter_database(parameters, address).await?;
    let is_one_too_many = !governor::process_has_room(0) && slot.would_join_a_crowd(login.role);
    if is_one_too_many || !session.governor().has_room_for_login() {
        if !login.is_superuser {
            return Err(Error::new(code::TOO_MANY_CONNECTIONS, "sorry, too many clients already")
                .with_detail("The gateway is short of memory, and this role's sessions hold much of it."));
        }
        // It may have come to end them.
        session.governor().spare();
    }
    slot.log_in(login.role, login.is_superuser)?;
    socket.role = login.role;
    socket.cancel_key(login.key);
    socket.ready(&mut session);
    Ok(session)
}

/// Sends nothing that tells whether a password was right. The caller does.
async fn authenticate(
    session: &mut Session,
    guard: &Guard,
    address: Option<SocketAddr>,
    binding: Option<&[u8]>,
    permit: &mut Option<Permit>,
    socket: &mut Socket,
) -> Result<()> {
    let claim = session.claim().await?;
    let groups = guard.rules.as_ref().map_or(Vec::new(), |_| claim.groups());
    let certified_name = socket.certified_name();
    let attempt = Attempt {
        address: address.map(|address| address.ip()),
        user: &claim.user,
        database: &claim.database,
        aliases: claim.aliases(),
        groups: &groups,
        certified_name: certified_name.as_deref(),
    };
    let proof = guard.rules.as_ref().map_or(Ok(Proof::Password), |rules| rules.judge(&attempt));
    let refused =
        |why: login::Refusal| Error::new(code::INVALID_AUTHORIZATION_SPECIFICATION, why.to_string());
    if proof.map_err(refused)? == Proof::Nothing {
        return Ok(());
    }
    let challenge = async |verifier: &_| {
        let is_right = scram::challenge(socket, verifier, binding).await?;
        let sleep = async |delay| {
            *permit = None;
            tokio::time::sleep(delay).await
        };
        guard.failures.hold_back(&attempt, is_right, sleep).await;
        Ok(is_right)
    };
    session.log_in(&claim, &guard.initial, challenge).await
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
