//! The web console, and the whole cluster's metrics, on the supervisor's thread.
//!
//! A console surveys the cluster only while someone looks at it, so that a fleet in which every
//! machine has one does not spend its time on being asked how it is.

use crate::activity::Activity;
use crate::guard::{Client, Guard, Refusal, Visitor};
use crate::{Monitor, Scope};
use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};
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

struct Console {
    monitor: Monitor,
    guard: Option<Guard>,
    failures: login::Failures,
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
    let console = Rc::new(Console {
        monitor,
        guard,
        failures: Default::default(),
        activity: RefCell::default(),
        last_visit: Cell::default(),
    });
    let mut connections = JoinSet::new();
    let mut strangers = VecDeque::<(AbortHandle, Rc<Cell<bool>>, Instant)>::new();
    let mut seconds = tokio::time::interval(Duration::from_secs(1));
    seconds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    let mut upkeep = match &console.guard {
        Some(guard) => guard.accounts.keep_current(),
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
        let mut client = Client { address: socket.peer_addr()?, certified_name: None };
        let stream = match &self.guard {
            Some(guard) => {
                let handshake = guard.certificates.current().from_clients.accept(socket);
                let stream = tokio::time::timeout(GREETING_TIME, handshake).await??;
                client.certified_name = runtime::certified_name(stream.get_ref().1);
                Either::Left(stream)
            }
            None => Either::Right(socket),
        };
        let logged_in = RefCell::default();
        let service =
            hyper::service::service_fn(|request| self.answer(request, &client, &is_let_in, &logged_in));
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
        client: &Client,
        is_let_in: &Cell<bool>,
        logged_in: &RefCell<Option<String>>,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let response = Response::builder()
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:");
        let (response, kind, body) = match self.admit(&request, client).await {
            Ok(visitor) => {
                is_let_in.set(true);
                // As in SQL, a user logs in once for a connection.
                if let Visitor::Operator { name: Some(user), .. } = &visitor
                    && logged_in.replace(Some(user.clone())).as_ref() != Some(user)
                {
                    let client = client.address.to_string();
                    tracing::info!(target: "audit", user, client, application = "console", password = true, "logged in");
                }
                let (status, kind, body) = self.page(request.uri().path(), visitor).await;
                (response.status(status), kind, body)
            }
            Err(Refusal::Stranger) => {
                let response = response.status(StatusCode::UNAUTHORIZED).header(header::CONNECTION, "close");
                let challenge = response.header(header::WWW_AUTHENTICATE, r#"Basic realm="Ledgerline""#);
                (
                    challenge,
                    "text/plain",
                    "Sign in as a superuser or a member of pg_monitor, with its password in SQL.\n".into(),
                )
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

    async fn admit(&self, request: &Request<Incoming>, client: &Client) -> Result<Visitor, Refusal> {
        let Some(guard) = &self.guard else {
            return Ok(Visitor::Operator { name: None, is_superuser: true });
        };
        // A browser first asks without a password, which is not worth a line in the log.
        let offered = request.headers().get(header::AUTHORIZATION).ok_or(Refusal::Stranger)?;
        guard.admit(offered.as_bytes(), request.uri().path(), client, &self.failures).await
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
        let may_see_keys = visitor.may_see_keys();
        match path {
            "/" => ok("text/html", include_str!("../page/index.html").into()),
            "/style.css" => ok("text/css", include_str!("../page/style.css").into()),
            "/console.js" => ok("text/javascript", include_str!("../page/console.js").into()),
            "/metrics" => ok(runtime::METRICS_CONTENT_TYPE, self.monitor.metrics(may_see_keys).into()),
            "/overview.json" => {
                let (status, activity) =
                    (self.monitor.status_with(may_see_keys), self.activity.borrow().summary(may_see_keys));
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
