//! The threads that serve clients, and the little that they know of one another.

mod lobby;
pub mod survey;
mod watch;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::time::Duration;

use conveyor::Conveyor;
use futures_util::future::LocalBoxFuture;
use protocol::{Fatal, Node, NodeId, Report, Role, Topology, limits, timing};
use router::{ProxyBypass, RequestCount};
use runtime::Endpoint;
use session::{Answer, Canceller, Engine, Question, Survey};
use tokio::sync::{mpsc, oneshot};
use transaction::{Database, Permit};

use self::lobby::Lobby;
use crate::connections::{Connections, Eviction, Slot};
use crate::handshakes::{Handshakes, Signer};
use crate::metrics::{Rankings, Timings};
use crate::nudge::{Wire, nudge};
use crate::socket::{Caller, PROBE_EVERY};
use crate::unfinished::Unfinished;
use crate::{Config, Guard};

/// When a worker's queue is full, whoever has a command for it waits.
const QUEUED_COMMANDS: usize = limits::SHORT_QUEUE;
/// More would only wait for the one thread that reads a load's rows.
const MOST_LOAD_THREADS: usize = 8;
pub const PUBLISH_EVERY: Duration = timing::REVIEW_INTERVAL;
/// A statement whose client has hung up is cancelled after one to two of these.
const SWEEP_EVERY: Duration = timing::FAILURE_TIMEOUT;

/// Makes the task that talks with a client until it leaves.
pub type Serve = fn(Arrival, Permit, Rc<Worker>) -> LocalBoxFuture<'static, ()>;

pub enum Command {
    Serve(Arrival),
    Answer(Question, oneshot::Sender<Answer>),
    /// Close up to so many idle sessions that came through this balancer.
    Shed(IpAddr, usize),
}

/// A client that has just connected.
pub struct Arrival {
    pub caller: Caller,
    pub assignment: WorkerAssignment,
    pub slot: Slot,
    pub eviction: Eviction,
}

/// All the workers, as any thread sees them.
pub struct Crew {
    members: Vec<Member>,
    stopping: AtomicBool,
    snapshot_requests: RequestCount,
    rankings: Mutex<Rankings>,
    /// Each worker's part of the gateway's memory.
    thread_bytes: usize,
    pack_file: transaction::PackFile,
    /// How many helpers one load may use: up to half the cores.
    load_threads: usize,
    pub guard: Option<Guard>,
    pub proxies: Vec<login::Network>,
    pub gateway: NodeId,
    /// See [`session::PassHolder`].
    seat: u64,
    process: u64,
    demand: session::Demand,
    pub connections: Arc<Connections>,
    /// To the first thread.
    pub surveys: mpsc::Sender<survey::Event>,
}

struct Member {
    commands: mpsc::Sender<Command>,
    clients: AtomicUsize,
    status: Mutex<Status>,
}

pub struct Status {
    /// It has no transaction open, and will begin no other.
    pub is_drained: bool,
    pub report: Report,
    pub topology: Arc<Topology>,
}

/// Counts as one of a worker's clients until it is dropped.
pub struct WorkerAssignment {
    crew: Arc<Crew>,
    pub worker: usize,
}

impl Drop for WorkerAssignment {
    fn drop(&mut self) {
        self.crew.members[self.worker].clients.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Crew {
    /// Also returns where a worker says why it has stopped.
    pub fn start(
        config: &mut Config,
        serve: Serve,
        surveys: mpsc::Sender<survey::Event>,
    ) -> std::io::Result<(Arc<Crew>, mpsc::Receiver<Fatal>)> {
        let member = |_| {
            let (commands, inbox) = mpsc::channel(QUEUED_COMMANDS);
            let status = Mutex::new(Status {
                is_drained: false,
                report: Report::default(),
                topology: config.seed.clone(),
            });
            (Member { commands, clients: AtomicUsize::new(0), status }, inbox)
        };
        let (members, inboxes): (_, Vec<_>) = (0..config.workers.max(1)).map(member).unzip();
        let crew = Arc::new(Crew {
            members,
            thread_bytes: config.memory_bytes / config.workers,
            pack_file: config.pack_file,
            load_threads: std::thread::available_parallelism()
                .map_or(1, |it| it.get().div_ceil(2))
                .min(MOST_LOAD_THREADS),
            stopping: AtomicBool::new(false),
            rankings: Mutex::default(),
            snapshot_requests: RequestCount::default(),
            guard: config.guard.take(),
            proxies: config.proxies.clone(),
            gateway: config.endpoint.id(),
            seat: config.seat,
            process: rand::random(),
            demand: Default::default(),
            connections: Connections::new(config.endpoint.id(), config.max_sessions, config.memory_bytes),
            surveys,
        });
        let (failed, failures) = mpsc::channel(1);
        for (index, inbox) in inboxes.into_iter().enumerate() {
            let (crew, failed, span) = (crew.clone(), failed.clone(), tracing::Span::current());
            let (seed, transactions) = (config.seed.clone(), config.transactions.clone());
            let endpoint = config.endpoint.sibling().dialling_directly(&[Role::Sequencer]);
            let endpoint = endpoint.with_stand_in_for(Role::Checker)?;
            let thread =
                std::thread::Builder::new().name(format!("worker {index}")).stack_size(session::STACK_BYTES);
            let core = config.first_core.map(|first| first + index);
            let signer = crew.guard.as_ref().map(|_| Signer::start()).transpose()?;
            thread.spawn(move || {
                let _span = span.entered();
                governor::recycle_small_blocks();
                let database = Database::new(endpoint.id(), seed, transactions);
                let worker = Worker::new(crew, index, database, Handshakes::new(signer));
                let _ = failed.try_send(runtime::block_on(async {
                    core.map(|core| tokio::task::spawn_local(runtime::keep_to_core(core)));
                    worker.run(inbox, endpoint, serve).await
                }));
            })?;
        }
        Ok((crew, failures))
    }

    /// Assigns a client to the worker with the fewest clients.
    pub fn assign_worker(self: &Arc<Crew>) -> WorkerAssignment {
        let clients = |&index: &usize| self.members[index].clients.load(Ordering::Relaxed);
        let worker = (0..self.members.len()).min_by_key(clients).expect("there is a worker");
        self.members[worker].clients.fetch_add(1, Ordering::Relaxed);
        WorkerAssignment { crew: self.clone(), worker }
    }

    /// From now on, a session ends instead of beginning a transaction. So no client is left in doubt about a commit.
    pub fn stop(&self) {
        self.stopping.store(true, Ordering::Relaxed);
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    /// Whether every worker can serve.
    pub fn is_ready(&self) -> bool {
        self.statuses().all(|it| it.report.ready && !it.topology.absent_gateways.contains(&self.gateway))
    }

    /// Closes up to `count` idle sessions that came through `balancer`, whose next check will show what is left.
    pub fn shed(&self, balancer: IpAddr, count: usize) {
        // The remainder falls to other workers each time, since some may have no such session.
        let (workers, turn) = (self.workers(), rand::random_range(0..self.workers()));
        for (index, member) in self.members.iter().enumerate() {
            let part = (count + (index + turn) % workers) / workers;
            let _ = member.commands.try_send(Command::Shed(balancer, part));
        }
    }

    pub fn clients(&self) -> usize {
        self.members.iter().map(|member| member.clients.load(Ordering::Relaxed)).sum()
    }

    pub async fn tell(&self, worker: usize, command: Command) {
        // A worker that has stopped is stopping the process.
        let _ = self.members[worker].commands.send(command).await;
    }

    pub fn workers(&self) -> usize {
        self.members.len()
    }

    pub fn rankings(&self) -> MutexGuard<'_, Rankings> {
        self.rankings.lock().expect("nothing panics while it holds the rankings")
    }

    pub fn statuses(&self) -> impl Iterator<Item = MutexGuard<'_, Status>> {
        self.members.iter().map(Member::status)
    }
}

impl Member {
    fn status(&self) -> MutexGuard<'_, Status> {
        self.status.lock().expect("nothing panics while it holds a status")
    }
}

pub struct Worker {
    pub crew: Arc<Crew>,
    pub engine: Rc<Engine>,
    pub counters: Counters,
    pub timings: Timings,
    pub unfinished: Rc<Unfinished>,
    pub handshakes: Handshakes,
    /// Those in a transaction or an exchange.
    pub busy_sessions: Cell<usize>,
    index: usize,
    database: Database,
    sessions: Rc<Listings>,
    watch: RefCell<watch::Watch>,
}

#[derive(Default)]
pub struct Counters {
    pub statements: Cell<u64>,
    pub errors: Cell<u64>,
    /// The errors that ask the client to try again.
    pub retries: Cell<u64>,
    /// The sessions that were closed so that their clients would go to another gateway.
    shed: Cell<u64>,
}

/// What a session and its worker tell each other about closing it for balance, or nudging it.
pub struct Shedding {
    /// The other end of the socket, which may be a balancer. None for a Unix socket.
    pub client: Option<IpAddr>,
    /// The one that has logged in.
    pub role: u32,
    /// It is in a request or a transaction.
    pub is_busy: Cell<bool>,
    /// It is idle, and its client would lose nothing that a pool does not set up again.
    pub is_movable: Cell<bool>,
    /// It must end before it reads another message.
    pub is_shed: Cell<bool>,
    pub task: Waker,
}

/// By process id.
type Listings = RefCell<BTreeMap<i32, Listing>>;

/// A session, as its worker knows it.
struct Listing {
    shedding: Rc<Shedding>,
    canceller: Canceller,
    wire: Wire,
    hung_up: bool,
    /// Counted from a random start.
    sweeps: u64,
}

impl Worker {
    fn new(crew: Arc<Crew>, index: usize, database: Database, handshakes: Handshakes) -> Rc<Worker> {
        let (counters, timings, sessions): (_, _, Rc<Listings>) = Default::default();
        let engine = Engine::new(database.clone(), Rc::new(Machine(crew.clone(), index, sessions.clone())));
        Rc::new(Worker {
            busy_sessions: Cell::new(0),
            unfinished: Unfinished::new(crew.thread_bytes),
            handshakes,
            crew,
            engine,
            counters,
            timings,
            index,
            database,
            sessions,
            watch: RefCell::default(),
        })
    }

    async fn run(
        self: Rc<Worker>,
        inbox: mpsc::Receiver<Command>,
        endpoint: Endpoint,
        serve: Serve,
    ) -> Fatal {
        let clients = runtime::spawn("sessions", self.clone().serve_clients(inbox, serve));
        runtime::spawn("report", self.clone().every(PUBLISH_EVERY, Worker::publish));
        runtime::spawn("sweep for hang-ups", self.clone().every(SWEEP_EVERY, Worker::sweep));
        runtime::spawn("look at sessions", self.clone().every(watch::LOOK_EVERY, Worker::look_at_sessions));
        runtime::spawn("search for holders", self.clone().find_holders());
        runtime::spawn("tidying", self.engine.clone().tidy());
        runtime::spawn("presence", self.database.clone().stay_present());
        let requests = self.crew.snapshot_requests.clone();
        let node =
            ProxyBypass::new(self.database.clone(), self.crew.gateway, requests, router::Config::default());
        // As a task of its own, the node's turn queues behind the sessions that are ready, and so batches their requests.
        let driver = tokio::task::spawn_local(runtime::drive(node, endpoint));
        futures_util::future::select(driver, clients)
            .await
            .factor_first()
            .0
            .unwrap_or_else(|error| Fatal(error.to_string()))
    }

    async fn serve_clients(self: Rc<Worker>, mut inbox: mpsc::Receiver<Command>, serve: Serve) -> Fatal {
        let mut conveyor = match Conveyor::new(crate::frontend::kind_of) {
            Ok(conveyor) => conveyor,
            Err(error) => return error.into(),
        };
        let (mut lobby, mut next_look) = (Lobby::new(), pin!(tokio::time::sleep(Duration::ZERO)));
        poll_fn(|task| {
            let mut pause_at = None;
            while let Poll::Ready(Some(command)) = inbox.poll_recv(task) {
                let pause_at =
                    *pause_at.get_or_insert_with(|| tokio::time::Instant::now() + timing::RESOLUTION);
                match command {
                    Command::Serve(arrival) => lobby.enter(arrival),
                    // Whoever asked may have given up.
                    Command::Answer(_, asker) if asker.is_closed() => {}
                    Command::Answer(question, asker) => {
                        _ = asker.send(runtime::turn("question", || self.answer(&question)))
                    }
                    Command::Shed(balancer, count) => self.shed(balancer, count),
                }
                // Commands may come as fast as they are done, and the sessions must run in between.
                if tokio::time::Instant::now() >= pause_at {
                    task.waker().wake_by_ref();
                    break;
                }
            }
            lobby.turn_away_overdue();
            while !lobby.is_empty()
                && conveyor.has_room_for_newcomer()
                && !self.handshakes.is_behind()
                && let Some((arrival, permit)) = lobby.let_one_in()
            {
                conveyor.push_newcomer(serve(arrival, permit, self.clone()));
            }
            if let Poll::Ready(Err(error)) = conveyor.poll(task) {
                return Poll::Ready(error.into());
            }
            // Permits lapse unseen.
            while !lobby.is_empty() && next_look.as_mut().poll(task).is_ready() {
                next_look.as_mut().reset(tokio::time::Instant::now() + timing::RESOLUTION);
            }
            Poll::Pending
        })
        .await
    }

    fn shed(&self, balancer: IpAddr, count: usize) {
        let sessions = self.sessions.borrow();
        let may_go = |it: &&Shedding| it.client == Some(balancer) && it.is_movable.get() && !it.is_shed.get();
        for session in sessions.values().map(|listing| &*listing.shedding).filter(may_go).take(count) {
            session.is_shed.set(true);
            session.task.wake_by_ref();
            self.counters.shed.update(|count| count + 1);
        }
    }

    /// Statements are timed here, from socket to socket. The rest is the engine's to know.
    fn answer(&self, question: &Question) -> Answer {
        match question {
            Question::Statements => Answer::Statements(self.timings.statements()),
            Question::ResetStatements => {
                self.timings.reset_statements();
                Answer::Done
            }
            _ => self.engine.answer(question),
        }
    }

    async fn every(self: Rc<Worker>, period: Duration, chore: fn(&Worker)) {
        loop {
            tokio::time::sleep(period).await;
            chore(&self);
        }
    }

    fn publish(&self) {
        let (mut report, Counters { statements, errors, retries, shed }) =
            (self.database.report(), &self.counters);
        let counters = [
            ("statements", statements),
            ("errors", errors),
            ("retryable_errors", retries),
            ("sessions_shed", shed),
        ];
        report.metrics.extend(counters.map(|(name, count)| (format!("gateway_{name}_total"), count.get())));
        report.metrics.extend(self.timings.metrics().chain([("gateway_workers".to_owned(), 1)]));
        report.metrics.push(("gateway_transactions_under_way".into(), self.busy_sessions.get() as u64));
        let busy: Duration = runtime::thread_times().into_iter().flatten().sum();
        report.metrics.push(("gateway_workers_busy_microseconds_total".into(), busy.as_micros() as u64));
        report.metrics.extend(self.watch.borrow().metrics.iter().cloned());
        report.metrics.extend(self.engine.metrics());
        *self.crew.members[self.index].status() = Status {
            is_drained: self.crew.is_stopping()
                && self.engine.retire_passes()
                && self.busy_sessions.get() == 0,
            report,
            topology: self.database.topology(),
        };
        self.rank();
        governor::release_free_memory();
    }

    fn rank(&self) {
        let mut contended: Vec<_> = self.database.take_contended().into_iter().collect();
        contended.sort_unstable_by_key(|(_, count)| std::cmp::Reverse(*count));
        let named = contended.iter().take(crate::metrics::MAX_RANKED).filter_map(|(key, count)| {
            Some((self.engine.name_row(key)?, *count, self.engine.advice_on(key)))
        });
        let named: Vec<_> = named.collect();
        let mut rankings = self.crew.rankings();
        for (row, count, advice) in named {
            rankings.add_contention(&row, count);
            advice.inspect(|advice| rankings.add_cause(&row, advice, count));
        }
        self.timings.collect_into(&mut rankings);
    }

    /// An idle session sees a hang-up for itself. This finds the busy ones, at no cost to a statement.
    fn sweep(&self) {
        // To ask the kernel takes a system call, so the sessions take turns.
        let turns = (PROBE_EVERY.as_millis() / SWEEP_EVERY.as_millis()) as u64;
        for listing in self.sessions.borrow_mut().values_mut() {
            listing.sweeps += 1;
            if listing.sweeps % turns == 0 {
                // Keepalives find a vanished client only while it has acknowledged all that was sent to it.
                listing
                    .wire
                    .port
                    .with_descriptor(|socket| runtime::hang_up_if_vanished(socket, 3 * PROBE_EVERY));
            }
            if listing.hung_up {
                listing.canceller.cancel();
            }
            listing.hung_up = listing.wire.port.has_hung_up();
        }
    }

    pub fn list(&self, process_id: i32, canceller: Canceller, wire: Wire, shedding: Rc<Shedding>) {
        self.sessions.borrow_mut().insert(
            process_id,
            Listing { shedding, canceller, wire, hung_up: false, sweeps: rand::random::<u16>().into() },
        );
    }

    pub fn unlist(&self, process_id: i32) {
        self.sessions.borrow_mut().remove(&process_id);
    }
}

/// The real clock, real randomness, and the way to the other workers, for the worker with this index and these sessions.
struct Machine(Arc<Crew>, usize, Rc<Listings>);

impl session::Host for Machine {
    fn now_micros(&self) -> i64 {
        watch::now_micros()
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn holder(&self) -> Option<session::PassHolder> {
        let Crew { gateway, seat, process, .. } = *self.0;
        Some(session::PassHolder {
            gateway,
            seat,
            process,
            clears_seat: self.1 == 0,
            questions: session::QUESTIONS_FOR_A_PASS,
        })
    }

    fn demand_for_passes(&self) -> session::Demand {
        self.0.demand.clone()
    }

    fn outdate_images(&self, login: u32) -> LocalBoxFuture<'static, ()> {
        let sessions = self.2.borrow();
        let open = sessions.values().filter(|it| it.shedding.role == login && it.shedding.is_busy.get());
        Box::pin(nudge(open.map(|it| it.wire.clone()).collect()))
    }

    fn thread_bytes(&self) -> usize {
        self.0.thread_bytes
    }

    fn file_packer(&self) -> Option<transaction::PackFile> {
        Some(self.0.pack_file)
    }

    fn bulk_sizes(&self) -> session::BulkSizes {
        session::BulkSizes { threads: self.0.load_threads, ..Default::default() }
    }

    fn yield_now(&self) -> Option<LocalBoxFuture<'static, ()>> {
        Some(Box::pin(tokio::task::yield_now()))
    }

    fn log_surely(&self, log: &dyn Fn()) -> LocalBoxFuture<'static, bool> {
        Box::pin(runtime::log::confirmed(log))
    }

    fn temporary_file(&self) -> std::io::Result<Arc<dyn session::TemporaryFile>> {
        Ok(Arc::new(crate::temporary::OnDisk::new()?))
    }

    fn survey(&self, question: &Question) -> LocalBoxFuture<'static, Survey> {
        self.survey_as_of(question, question.least_topology_version())
    }

    fn survey_as_of(&self, question: &Question, topology_version: u64) -> LocalBoxFuture<'static, Survey> {
        let (crew, question) = (self.0.clone(), question.clone());
        Box::pin(async move {
            survey::ask_everyone(&crew, question, survey::Addressees::AllAsOf(topology_version)).await
        })
    }

    fn survey_among(
        &self,
        question: &Question,
        gateways: Vec<protocol::NodeId>,
    ) -> LocalBoxFuture<'static, Survey> {
        let (crew, question) = (self.0.clone(), question.clone());
        Box::pin(
            async move { survey::ask_everyone(&crew, question, survey::Addressees::Only(gateways)).await },
        )
    }
}
