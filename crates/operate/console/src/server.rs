//! The web console, and the whole cluster's metrics, on the supervisor's thread.
//!
//! A console surveys the cluster only while someone looks at it, so that a fleet in which every
//! machine has one does not spend its time on being asked how it is.

use crate::activity::Activity;
use crate::{Monitor, Scope};
use base64::Engine;
use futures_util::future::LocalBoxFuture;
use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio_util::either::Either;

/// A further one takes the place of the oldest that has not been let in, or else waits in the kernel's backlog.
const MAX_CONNECTIONS: usize = 256;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// So long may a connection be silent before it gives way.
const GRACE: Duration = Duration::from_millis(500);
const GREETING_TIME: Duration = Duration::from_secs(5);
/// How long the survey goes on after the last visit.
const ATTENTION_SPAN: Duration = Duration::from_secs(300);

/// What keeps strangers out.
pub struct Guard {
    pub certificates: runtime::Certificates,
    pub passwords: Box<dyn Passwords>,
    /// A bearer token that opens `/metrics` and nothing else.
    pub metrics_token: Option<String>,
}

const OPERATOR: &str = "ledgerline";
/// The SQLSTATE that a gateway logs for the same.
const INVALID_PASSWORD: &str = "28P01";

/// Knows the password of the user `ledgerline`, which may change.
pub trait Passwords {
    /// `None` if it cannot tell.
    fn check<'a>(&'a self, password: &'a str) -> LocalBoxFuture<'a, Option<bool>>;

    /// Runs for as long as the console does.
    fn keep_current(&self) -> LocalBoxFuture<'_, Infallible>;
}

/// Why a request is not served.
enum Refusal {
    Stranger,
    CannotTell,
}

/// Who has been let in.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Visitor {
    Operator,
    /// Has the token for metrics, and so is shown nothing of any row.
    Scraper,
}

struct Console {
    monitor: Monitor,
    guard: Option<Guard>,
    activity: RefCell<Activity>,
    last_visit: Cell<Option<Instant>>,
}

/// Serves until it is dropped. Between visits, `monitor` goes back to its [idle scope](Monitor::set_idle_scope).
pub async fn serve(
    monitor: Monitor,
    listener: std::net::TcpListener,
    guard: Option<Guard>,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let console =
        Rc::new(Console { monitor, guard, activity: RefCell::default(), last_visit: Cell::default() });
    let mut connections = JoinSet::new();
    let mut strangers = VecDeque::<(AbortHandle, Rc<Cell<bool>>, Instant)>::new();
    let mut seconds = tokio::time::interval(Duration::from_secs(1));
    seconds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    let mut upkeep = match &console.guard {
        Some(guard) => guard.passwords.keep_current(),
        None => Box::pin(std::future::pending()),
    };
    loop {
        strangers.retain(|(task, is_let_in, _)| !task.is_finished() && !is_let_in.get());
        let is_full = connections.len() >= MAX_CONNECTIONS;
        let has_idler = strangers.front().is_some_and(|(.., came)| came.elapsed() > GRACE);
        tokio::select! {
            () = tokio::time::sleep(GRACE / 4), if is_full => {}
            never = &mut upkeep => match never {},
            Ok((socket, _)) = listener.accept(), if !is_full || connections.len() == MAX_CONNECTIONS && has_idler => {
                if is_full && let Some((oldest, ..)) = strangers.pop_front() {
                    oldest.abort();
                }
                let is_let_in = Rc::<Cell<bool>>::default();
                let task = connections.spawn_local(console.clone().converse(socket, is_let_in.clone()));
                strangers.push_back((task, is_let_in, Instant::now()));
            }
            Some(_) = connections.join_next() => {}
            _ = seconds.tick() => {
                if console.last_visit.get().is_none_or(|visit| visit.elapsed() > ATTENTION_SPAN) {
                    console.monitor.set_scope(console.monitor.idle_scope());
                }
                if console.monitor.scope() == Scope::Everyone {
                    console.activity.borrow_mut().sample(&console.monitor);
                }
            }
        }
    }
}

impl Console {
    async fn converse(self: Rc<Self>, socket: TcpStream, is_let_in: Rc<Cell<bool>>) -> io::Result<()> {
        let client = socket.peer_addr()?;
        let stream = match &self.guard {
            Some(guard) => {
                let handshake = guard.certificates.current().from_clients.accept(socket);
                Either::Left(tokio::time::timeout(GREETING_TIME, handshake).await??)
            }
            None => Either::Right(socket),
        };
        let service = hyper::service::service_fn(|request| self.answer(request, client, &is_let_in));
        hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(GREETING_TIME)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service)
            .await
            .map_err(io::Error::other)
    }

    async fn answer(
        &self,
        request: Request<Incoming>,
        client: SocketAddr,
        is_let_in: &Cell<bool>,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let response = Response::builder()
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:");
        let (response, kind, body) = match self.admit(&request).await {
            Ok(visitor) => {
                // As in SQL, a connection logs in once.
                if !is_let_in.replace(true) && self.guard.is_some() && matches!(visitor, Visitor::Operator) {
                    let client = client.to_string();
                    tracing::info!(target: "audit", user = OPERATOR, client, application = "console", password = true, "logged in");
                }
                let (status, kind, body) = self.page(request.uri().path(), visitor).await;
                (response.status(status), kind, body)
            }
            Err(Refusal::Stranger) => {
                // A browser first asks without a password.
                if let Some(offered) = request.headers().get(header::AUTHORIZATION) {
                    let user = operators_password(offered.as_bytes()).map(|_| OPERATOR);
                    tracing::warn!(user, %client, code = %INVALID_PASSWORD, reason = "the console was given a wrong password or token", "refused a login");
                }
                let response = response.status(StatusCode::UNAUTHORIZED).header(header::CONNECTION, "close");
                let challenge = response.header(header::WWW_AUTHENTICATE, r#"Basic realm="Ledgerline""#);
                (challenge, "text/plain", "Sign in as ledgerline, with its password in SQL.\n".into())
            }
            Err(Refusal::CannotTell) => {
                let response =
                    response.status(StatusCode::SERVICE_UNAVAILABLE).header(header::CONNECTION, "close");
                let reason =
                    "The cluster does not answer, so no password can be checked. Use `ledgerline status`.\n";
                (response, "text/plain", reason.into())
            }
        };
        let response = response.header(header::CONTENT_TYPE, format!("{kind}; charset=utf-8"));
        Ok(response.body(Full::new(body)).expect("the headers are valid"))
    }

    async fn admit(&self, request: &Request<Incoming>) -> Result<Visitor, Refusal> {
        let Some(guard) = &self.guard else { return Ok(Visitor::Operator) };
        let offered = request.headers().get(header::AUTHORIZATION).ok_or(Refusal::Stranger)?.as_bytes();
        if let Some(password) = operators_password(offered) {
            let is_right = guard.passwords.check(&password).await.ok_or(Refusal::CannotTell)?;
            return is_right.then_some(Visitor::Operator).ok_or(Refusal::Stranger);
        }
        let token = guard.metrics_token.as_ref().filter(|_| request.uri().path() == "/metrics");
        let is_right = token.is_some_and(|token| offered.ct_eq(format!("Bearer {token}").as_bytes()).into());
        is_right.then_some(Visitor::Scraper).ok_or(Refusal::Stranger)
    }

    async fn page(&self, path: &str, visitor: Visitor) -> (StatusCode, &'static str, Bytes) {
        let ok = |kind, body: Bytes| (StatusCode::OK, kind, body);
        // A balancer asks this of every machine. It must start no survey, and one machine's failure must not fail all.
        if path == "/health" {
            self.monitor.hear_sequencer().await;
            return match self.monitor.reaches_sequencer() {
                true => ok("text/plain", "serving\n".into()),
                false => {
                    let reason = "this machine reaches no majority of the sequencer's replicas\n";
                    (StatusCode::SERVICE_UNAVAILABLE, "text/plain", reason.into())
                }
            };
        }
        self.last_visit.set(Some(Instant::now()));
        self.monitor.set_scope(Scope::Everyone);
        // Prometheus dates its samples by its own clock.
        if path == "/metrics" {
            self.monitor.hear_afresh().await;
        }
        self.monitor.hear_everyone().await;
        match path {
            "/" => ok("text/html", include_str!("../page/index.html").into()),
            "/style.css" => ok("text/css", include_str!("../page/style.css").into()),
            "/console.js" => ok("text/javascript", include_str!("../page/console.js").into()),
            "/metrics" => {
                ok(runtime::METRICS_CONTENT_TYPE, self.monitor.metrics(visitor == Visitor::Operator).into())
            }
            "/overview.json" => {
                let (status, activity) = (self.monitor.status(), self.activity.borrow().summary());
                ok(
                    "application/json",
                    serde_json::json!({ "status": status, "activity": activity }).to_string().into(),
                )
            }
            "/problems" => match self.monitor.status().problems {
                problems if problems.is_empty() => ok("text/plain", "healthy\n".into()),
                problems => {
                    (StatusCode::SERVICE_UNAVAILABLE, "text/plain", (problems.join("\n") + "\n").into())
                }
            },
            _ => (StatusCode::NOT_FOUND, "text/plain", "There is no such page.\n".into()),
        }
    }
}

/// The password in an `Authorization` header, if that is for the user `ledgerline`.
fn operators_password(header: &[u8]) -> Option<String> {
    let login = base64::prelude::BASE64_STANDARD.decode(header.strip_prefix(b"Basic ")?).ok()?;
    String::from_utf8(login.strip_prefix(b"ledgerline:")?.to_vec()).ok()
}
