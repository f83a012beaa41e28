//! The gateway process: PostgreSQL's wire protocol on several threads.
//!
//! Workers share little more than a cache of rows. Each has its own sessions, plans and connections to the cluster, which sees
//! it as a visitor of its own, so a statement runs from socket to socket without a lock. The first
//! thread only hands each new client to the worker with the fewest, and answers for the process.

mod backend;
mod balancing;
mod caching;
mod connections;
mod conversation;
mod frontend;
mod handshakes;
mod metrics;
mod nudge;
mod scram;
mod socket;
mod startup;
mod temporary;
mod unfinished;
mod worker;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::os::unix::net::UnixListener;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use protocol::message::admin::Admin;
use protocol::message::traffic::Traffic;
use protocol::{Context, Fatal, Message, Node, NodeId, Report, Time, Topology, timing};
use router::Proxy;
use runtime::{Certificates, Endpoint};

use crate::balancing::{Reach, Weight};
pub use crate::connections::MOST_SESSIONS;
use crate::socket::Caller;
use crate::worker::survey::{self, Surveyor};
use crate::worker::{Arrival, Command, Crew};

/// How many long parses and functions of long strings may run at once. Further ones wait.
const HELPER_THREADS: usize = 64;

pub struct Config {
    pub seed: Arc<Topology>,
    /// The process's own place in the topology.
    pub endpoint: Endpoint,
    /// The same only for processes of this gateway of which each has ended before the next began.
    pub seat: u64,
    pub client_listener: std::net::TcpListener,
    /// For clients on this machine, which need no TLS.
    pub local_listener: Option<UnixListener>,
    /// For load balancers, which ask there for readiness and a weight.
    pub balancer_listener: Option<std::net::TcpListener>,
    pub workers: usize,
    /// The most clients that may be logged in at once. No more than [`MOST_SESSIONS`].
    pub max_sessions: u16,
    /// If set, each worker keeps to a core, from this one up.
    pub first_core: Option<usize>,
    /// The most memory that the process may hold. Statements are stopped well before that.
    pub memory_bytes: usize,
    /// How much of that the cache of rows may take, if not its usual share.
    pub cache_bytes: Option<usize>,
    pub transactions: transaction::Config,
    pub pack_file: transaction::PackFile,
    /// If set, clients must use TLS and give a password.
    pub guard: Option<Guard>,
    /// The load balancers whose connections begin with the PROXY protocol's header.
    pub proxies: Vec<login::Network>,
}

pub struct Guard {
    certificates: Certificates,
    initial: session::Verifier,
    /// Without them, anybody may log in with a password.
    rules: Option<login::HostRules>,
    failures: login::Failures,
}

impl Guard {
    /// `password` is the first superuser's, until it is changed in SQL.
    pub fn new(
        certificates: Certificates,
        password: &str,
        rules: Option<login::HostRules>,
        cluster: &Topology,
    ) -> Guard {
        Guard {
            certificates,
            rules,
            failures: login::Failures::default(),
            initial: session::Verifier::new(password, format!("{:016x}", cluster.cluster).into_bytes()),
        }
    }
}

/// Serves clients until something fails for good.
pub fn run(mut config: Config) -> Fatal {
    governor::set_process_limit(config.memory_bytes, runtime::resident_bytes);
    governor::allow_helper_threads(HELPER_THREADS);
    config.transactions.traffic = transaction::Traffic::of_threads(config.workers);
    let cache_report = caching::Published::default();
    let cache_failure = match caching::start(&mut config, cache_report.clone()) {
        Ok(failure) => failure,
        Err(error) => return error.into(),
    };
    runtime::block_on(async {
        let (surveys, survey_events) = survey::channel();
        let (crew, mut failures) = match Crew::start(&mut config, conversation::attend, surveys) {
            Ok(started) => started,
            Err(error) => return error.into(),
        };
        let (weight, reach) = <(Rc<RefCell<Weight>>, Rc<RefCell<Reach>>)>::default();
        let member = Member {
            weight: weight.clone(),
            reach: reach.clone(),
            crew: crew.clone(),
            surveyor: Surveyor::new(crew.clone(), survey_events),
            proxy: Proxy::new(
                config.seed.clone(),
                router::Config::default(),
                config.transactions.cuts_seen.clone(),
            ),
            traffic: config.transactions.traffic.clone(),
            cache_report,
            review_at: Time::ZERO,
        };
        tokio::select! {
            fatal = runtime::drive(member, config.endpoint) => fatal,
            Err(error) = accept_remote(config.client_listener, &crew) => error.into(),
            Err(error) = accept_local(config.local_listener, &crew) => error.into(),
            Err(error) = balancing::serve(config.balancer_listener, &crew, weight, reach) => error.into(),
            Some(fatal) = failures.recv() => fatal,
            fatal = cache_failure => fatal.unwrap_or_else(|_| Fatal("the cache's thread has ended".into())),
        }
    })
}

async fn accept_remote(listener: std::net::TcpListener, crew: &Arc<Crew>) -> io::Result<()> {
    let listener = runtime::register(listener)?;
    accept(async || listener.accept().await?.0.into_std().map(Caller::Remote), crew).await
}

async fn accept_local(listener: Option<UnixListener>, crew: &Arc<Crew>) -> io::Result<()> {
    let Some(listener) = listener else { return Ok(()) };
    listener.set_nonblocking(true)?;
    let listener = tokio::net::UnixListener::from_std(listener)?;
    accept(async || listener.accept().await?.0.into_std().map(Caller::Local), crew).await
}

/// While the chosen worker's queue is full, or the gateway restarts, clients wait in the kernel's backlog.
async fn accept(next: impl AsyncFn() -> io::Result<Caller>, crew: &Arc<Crew>) -> io::Result<()> {
    while !crew.is_stopping() {
        match next().await {
            Ok(caller) => {
                let assignment = crew.assign_worker();
                let (slot, eviction) = crew.connections.open().await;
                crew.tell(assignment.worker, Command::Serve(Arrival { caller, assignment, slot, eviction }))
                    .await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(timing::STALL).await;
            }
        }
    }
    std::future::pending().await
}

/// The gateway as a member of the topology. It tells operators how its workers are, stops them, carries surveys
/// between gateways, and is the workers' proxy at the sequencer.
struct Member {
    crew: Arc<Crew>,
    surveyor: Surveyor,
    proxy: Proxy,
    weight: Rc<RefCell<Weight>>,
    reach: Rc<RefCell<Reach>>,
    traffic: transaction::Traffic,
    cache_report: caching::Published,
    /// When to look for a newer topology among the workers.
    review_at: Time,
}

impl Member {
    fn workers_reports(&self) -> Vec<Report> {
        self.crew.statuses().map(|status| status.report.clone()).collect()
    }
}

impl Node for Member {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match message {
            Message::Admin(Admin::Stop) => self.crew.stop(),
            Message::Admin(Admin::Report { report, .. }) if !from.is_visitor() => {
                self.weight.borrow_mut().hear_peer(from, &report, context.now);
                self.reach.borrow_mut().hear_peer(from, &report);
            }
            Message::Admin(Admin::Pong(ping)) => {
                self.weight.borrow_mut().hear_pong(ping, context);
                self.reach.borrow_mut().hear_pong(from);
            }
            Message::Traffic(Traffic::Ask { takes_more }) => {
                context.send(from, Traffic::Tell(self.traffic.clients(takes_more, context.now)))
            }
            Message::Survey(message) => self.surveyor.receive(from, message, context),
            message => self.proxy.receive(from, message, context),
        }
    }

    fn ignores_siblings_until(&self) -> Time {
        self.proxy.ignores_siblings_until()
    }

    fn may_stop(&self) -> bool {
        self.crew.statuses().all(|status| status.is_drained)
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        if context.now >= self.review_at {
            self.review_at = context.now + worker::PUBLISH_EVERY;
            self.crew.statuses().for_each(|status| self.proxy.learn(&status.topology));
        }
        let rest = Duration::from_millis(if self.crew.is_stopping() { 10 } else { 1000 });
        let next_survey = self.surveyor.tick(&self.topology(), context);
        let next_probe = self.weight.borrow_mut().tick(
            &self.topology(),
            || (self.workers_reports(), self.crew.clients()),
            context,
        );
        let next_round = self.reach.borrow_mut().tick(&self.topology(), context);
        Ok(self.proxy.tick(context)?.min(next_survey).min(next_probe).min(next_round).min(context.now + rest))
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.surveyor.disconnected(peer);
        self.proxy.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        self.proxy.topology()
    }

    fn report(&self) -> Report {
        let reports = self.workers_reports();
        let mut metrics = BTreeMap::from([("gateway_connections".to_owned(), self.crew.clients() as u64)]);
        metrics.insert("gateway_allocated_bytes".to_owned(), governor::process_bytes() as u64);
        metrics.extend(self.weight.borrow().metrics().chain([self.reach.borrow().metric()]));
        metrics.extend(self.crew.rankings().metrics());
        metrics.extend(self.proxy.report().metrics);
        metrics.extend(self.cache_report.lock().iter().flat_map(|report| report.metrics.clone()));
        for (name, value) in reports.iter().flat_map(|report| &report.metrics) {
            let join = match name {
                _ if name.ends_with("_epoch") => u64::min,
                _ if name.starts_with("gateway_longest_") => u64::max,
                _ => u64::saturating_add,
            };
            metrics.entry(name.clone()).and_modify(|all| *all = join(*all, *value)).or_insert(*value);
        }
        Report {
            ready: self.crew.is_ready() && !self.reach.borrow().is_cut_off(),
            leader: false,
            epoch: reports.iter().map(|report| report.epoch).min().flatten(),
            metrics: metrics.into_iter().collect(),
        }
    }
}
