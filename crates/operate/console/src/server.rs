//! The web console, and the whole cluster's metrics, on the supervisor's thread.
//!
//! A console surveys the cluster only while someone looks at it, so that a fleet in which every
//! machine has one does not spend its time on being asked how it is.

use crate::activity::Activity;
use crate::{Monitor, Scope};
use base64::Engine;
use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

/// Further connections wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const GREETING_TIME: Duration = Duration::from_secs(5);
/// How long the survey goes on after the last visit.
const ATTENTION_SPAN: Duration = Duration::from_secs(300);

/// What keeps strangers out.
pub struct Guard {
    pub tls: TlsAcceptor,
    /// Of the user `ledgerline`.
    pub password: String,
    /// A bearer token that opens `/metrics` and nothing else.
    pub metrics_token: Option<String>,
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

/// Serves until it is dropped. Between visits, `monitor` goes back to the scope that it came with.
pub async fn serve(
    monitor: Monitor,
    listener: std::net::TcpListener,
    guard: Option<Guard>,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let idle_scope = monitor.scope();
    let console =
        Rc::new(Console { monitor, guard, activity: RefCell::default(), last_visit: Cell::default() });
    let mut connections = JoinSet::new();
    let mut seconds = tokio::time::interval(Duration::from_secs(1));
    seconds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        tokio::select! {
            Ok((socket, _)) = listener.accept(), if connections.len() < MAX_CONNECTIONS => {
                connections.spawn_local(console.clone().converse(socket));
            }
            Some(_) = connections.join_next() => {}
            _ = seconds.tick() => {
                if console.last_visit.get().is_none_or(|visit| visit.elapsed() > ATTENTION_SPAN) {
                    console.monitor.set_scope(idle_scope);
                }
                if console.monitor.scope() == Scope::Everyone {
                    console.activity.borrow_mut().sample(&console.monitor);
                }
            }
        }
    }
}

impl Console {
    async fn converse(self: Rc<Self>, socket: TcpStream) -> io::Result<()> {
        let stream = match &self.guard {
            Some(guard) => {
                Either::Left(tokio::time::timeout(GREETING_TIME, guard.tls.accept(socket)).await??)
            }
            None => Either::Right(socket),
        };
        let service = hyper::service::service_fn(|request| self.answer(request));
        hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(GREETING_TIME)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service)
            .await
            .map_err(io::Error::other)
    }

    async fn answer(&self, request: Request<Incoming>) -> Result<Response<Full<Bytes>>, Infallible> {
        let response = Response::builder()
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:");
        let (response, kind, body) = if let Some(visitor) = self.admit(&request) {
            let (status, kind, body) = self.page(request.uri().path(), visitor).await;
            (response.status(status), kind, body)
        } else {
            let response = response.status(StatusCode::UNAUTHORIZED).header(header::CONNECTION, "close");
            let challenge = response.header(header::WWW_AUTHENTICATE, r#"Basic realm="Ledgerline""#);
            (challenge, "text/plain", "Sign in as ledgerline, with the cluster's password.\n".into())
        };
        let response = response.header(header::CONTENT_TYPE, format!("{kind}; charset=utf-8"));
        Ok(response.body(Full::new(body)).expect("the headers are valid"))
    }

    fn admit(&self, request: &Request<Incoming>) -> Option<Visitor> {
        let Some(guard) = &self.guard else { return Some(Visitor::Operator) };
        let offered = request.headers().get(header::AUTHORIZATION)?.as_bytes();
        let offers = |expected: String| bool::from(offered.ct_eq(expected.as_bytes()));
        let login = base64::prelude::BASE64_STANDARD.encode(format!("ledgerline:{}", guard.password));
        if offers(format!("Basic {login}")) {
            return Some(Visitor::Operator);
        }
        let token = guard.metrics_token.as_ref().filter(|_| request.uri().path() == "/metrics")?;
        offers(format!("Bearer {token}")).then_some(Visitor::Scraper)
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
