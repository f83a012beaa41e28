//! The turn: every event that has gathered, one tick, and the outbox.

use crate::alarm::Alarm;
use crate::connection::{Caller, GREETING_TIME, Hello, Offer};
use crate::lateness::RunQueue;
use crate::link::{Event, Network};
use crate::listener::{listen, register};
use crate::mailbox::Mailbox;
use crate::ring::{Bell, RingStream, Urgency};
use crate::stand_in::StandIn;
use crate::tasks::wake_after_sockets;
use crate::transport::Stream;
use crate::{Access, Call, Route, SwitchAddress, lateness, machine, metrics};
use protocol::message::admin::Admin;
use protocol::{Context, Fatal, HashMap, Message, Node, NodeId, Report, Role, Time, timing};
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{self, Poll};
use std::time::{Duration, Instant};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// How long a node that is asked to stop may take to find another leader for its group, or to finish its work.
const HANDOVER_TIME: Duration = timing::STEP_TIMEOUT;
/// How long it stays after that, to vote for its successor and point the way there.
const PARTING_TIME: Duration = timing::HEARTBEAT;
/// Between regions, each of the two also lasts for so many round trips. That is enough to connect and be answered.
const HANDOVER_ROUND_TRIPS: u32 = 16;
const PARTING_ROUND_TRIPS: u32 = 4;
/// A turn that comes this much later than it was wanted follows a stall.
const STALL_TIME: Duration = timing::JITTER;
/// How long it then listens first. The whole machine may have stalled, its switch too.
const RECOVERY_TIME: Duration = Duration::from_millis(2);
/// The thread's processor time takes a system call to read, so that is not done in every turn.
const ACCOUNTING_INTERVAL: Duration = timing::JITTER;

/// A node's place on the network.
pub struct Endpoint {
    me: NodeId,
    listener: Option<std::net::TcpListener>,
    access: Access,
    direct_roles: &'static [Role],
    mailbox: Arc<Mailbox>,
    /// The nodes on other threads of this process that this one talks with.
    siblings: HashMap<NodeId, Arc<Mailbox>>,
    /// Siblings count their time from when the first of them started, so that they can act at the same moments.
    started: Arc<OnceLock<Instant>>,
    /// Where this node leaves its metrics, if it is a [`Self::reporting_visitor`].
    outgoing_metrics: Option<SharedMetrics>,
    /// Where such a visitor leaves them for this node.
    incoming_metrics: SharedMetrics,
    stand_in: Option<Arc<StandIn>>,
}

type SharedMetrics = Arc<Mutex<Vec<(String, u64)>>>;

impl Endpoint {
    fn new(me: NodeId, listener: Option<std::net::TcpListener>, access: Access) -> Endpoint {
        Endpoint {
            me,
            listener,
            access,
            direct_roles: &[],
            mailbox: Arc::default(),
            siblings: HashMap::default(),
            started: Arc::default(),
            outgoing_metrics: None,
            incoming_metrics: Arc::default(),
            stand_in: None,
        }
    }

    /// A member of the topology, which others dial.
    pub fn member(me: NodeId, listener: std::net::TcpListener, access: Access) -> Endpoint {
        Endpoint::new(me, Some(listener), access)
    }

    /// A visitor with a fresh id.
    pub fn visitor(access: Access) -> Endpoint {
        Endpoint::new(NodeId::visitor(rand::random()), None, access)
    }

    /// A visitor for another thread of this process. The two exchange their messages through memory.
    pub fn sibling(&mut self) -> Endpoint {
        let mut sibling =
            Endpoint { started: self.started.clone(), ..Endpoint::visitor(self.access.clone()) };
        sibling.siblings.insert(self.me, self.mailbox.clone());
        self.siblings.insert(sibling.me, sibling.mailbox.clone());
        sibling
    }

    /// A visitor for another thread of this process, whose metrics appear among this node's, since nobody can dial
    /// a visitor to ask. They are gathered in each of its turns, so it should have few.
    pub fn reporting_visitor(&self) -> Endpoint {
        let outgoing_metrics = Some(self.incoming_metrics.clone());
        Endpoint { outgoing_metrics, ..Endpoint::visitor(self.access.clone()) }
    }

    /// Dials nodes in these roles itself, and not through the switch. That saves two wake-ups for each message,
    /// and costs a packet of its own. So it is for the few peers whose every message is waited for.
    pub fn dialling_directly(self, direct_roles: &'static [Role]) -> Endpoint {
        Endpoint { direct_roles, ..self }
    }

    /// Has another thread send [`Admin::Busy`] to the nodes of this role, for as long as a long turn keeps this node silent.
    pub fn with_stand_in_for(self, audience: Role) -> io::Result<Endpoint> {
        Ok(Endpoint { stand_in: Some(StandIn::new(self.me, audience, self.access.clone())?), ..self })
    }

    pub fn id(&self) -> NodeId {
        self.me
    }
}

/// Drives `node` until it fails. Dropping the future stops it and closes its connections.
///
/// Must run inside [`crate::block_on`].
pub async fn drive(node: impl Node, endpoint: Endpoint) -> Fatal {
    let Err(fatal) = try_drive(node, endpoint).await;
    fatal
}

async fn try_drive(node: impl Node, endpoint: Endpoint) -> Result<Infallible, Fatal> {
    let (listener, mut alarm) = (endpoint.listener.map(register).transpose()?, Alarm::new()?);
    let network = Network::new(endpoint.me, endpoint.access, endpoint.direct_roles, node.topology());
    if let Some(listener) = listener {
        lateness::follow(&node.topology(), endpoint.me);
        let host = network.clone();
        network.spawn(listen(listener, move |socket| greet(socket, host.clone())));
        listen_on_this_machine(&network);
    }
    if let Route::Switch(switch) = network.access.route.clone() {
        network.spawn(tend_line(switch, network.clone()));
    }
    let waker = poll_fn(|task| Poll::Ready(task.waker().clone())).await;
    let context = Context::new(endpoint.me, rand::random(), waker);
    let mut driver = Driver {
        node,
        context,
        network,
        events: Vec::new(),
        mailbox: endpoint.mailbox,
        mail: Vec::new(),
        siblings: endpoint.siblings,
        outgoing_metrics: endpoint.outgoing_metrics,
        incoming_metrics: endpoint.incoming_metrics,
        process_nonce: rand::random(),
        started: *endpoint.started.get_or_init(Instant::now),
        due: Time::NEVER,
        recovered: Time::ZERO,
        next_accounting: Time::ZERO,
        run_queue: RunQueue::of_this_thread(),
        stand_in: endpoint.stand_in,
        stop_by: None,
    };
    driver.stand_in.iter().for_each(|it| it.begin(driver.started, driver.node.topology()));
    poll_fn(|task| {
        crate::turn("node", || driver.poll(task, &mut alarm))?;
        Poll::Pending
    })
    .await
}

struct Driver<N> {
    node: N,
    context: Context,
    network: Rc<Network>,
    /// Swapped with the network's, so that neither is allocated again.
    events: Vec<Event>,
    mailbox: Arc<Mailbox>,
    /// Swapped with the mailbox's contents.
    mail: Vec<(NodeId, Message)>,
    siblings: HashMap<NodeId, Arc<Mailbox>>,
    outgoing_metrics: Option<SharedMetrics>,
    incoming_metrics: SharedMetrics,
    process_nonce: u64,
    started: Instant,
    /// When the node wants its next turn.
    due: Time,
    recovered: Time,
    next_accounting: Time,
    run_queue: RunQueue,
    stand_in: Option<Arc<StandIn>>,
    /// Set once an operator has asked for the process to end.
    stop_by: Option<Time>,
}

impl<N: Node> Driver<N> {
    /// Whatever woke the task, the node gets a turn.
    fn poll(&mut self, task: &mut task::Context, alarm: &mut Alarm) -> Result<(), Fatal> {
        self.network.driver.set(None);
        self.network.tasks.hold_wake_ups();
        self.network.for_each_bell(Bell::look);
        self.network.tasks.run_ready(task);
        self.context.now = Time::ZERO + self.started.elapsed();
        crate::stalls::note(self.context.now - self.due);
        if self.context.now >= self.next_accounting {
            self.next_accounting = self.context.now + ACCOUNTING_INTERVAL;
            self.context.processor_time = crate::turns::processor_time();
            self.context.processor_wait = self.run_queue.time_waited();
        }
        // After a stall, what arrived during it is read before any peer is judged silent.
        if self.context.now - std::mem::replace(&mut self.due, Time::NEVER) > STALL_TIME {
            self.recovered = self.context.now + RECOVERY_TIME;
        }
        if self.context.now < self.recovered {
            return Ok(alarm.wake_by(self.recovered, self.context.now, task)?);
        }
        self.network.tasks.hold_wake_ups();
        let mut wanted = self.turn(task)?;
        self.network.line.borrow().end_turn();
        let is_deferring = self.node.may_defer() && wanted <= self.context.now + timing::LONGEST_DEFERRAL;
        self.network.for_each_bell(|bell| {
            bell.wake_only_for(if is_deferring { Urgency::Medium } else { Urgency::Low })
        });
        self.context.was_deferring = is_deferring;
        self.network.tasks.run_ready(task);
        match self.node.ignores_siblings_until() {
            until if until > self.context.now => wanted = wanted.min(until),
            _ => self.mailbox.wake_for_next(task.waker()),
        }
        self.context.last_turn = Time::ZERO + self.started.elapsed() - self.context.now;
        self.due = wanted.max(self.context.now);
        self.stand_in.iter().for_each(|it| it.expect_turn(self.due));
        if wanted <= self.context.now {
            wake_after_sockets(task);
            return Ok(());
        }
        Ok(alarm.wake_by(wanted, self.context.now, task)?)
    }

    fn turn(&mut self, task: &mut task::Context) -> Result<Time, Fatal> {
        let Driver {
            node, context, network, events, mailbox, mail, siblings, stop_by, incoming_metrics, ..
        } = self;
        mailbox.collect(mail);
        mail.drain(..).for_each(|(from, message)| node.receive(from, message, context));
        std::mem::swap(events, &mut network.events.borrow_mut());
        for event in events.drain(..) {
            match event {
                Event::Received(from, Message::Admin(Admin::Inspect)) => {
                    let (pid, topology_version) = (std::process::id(), node.topology().version);
                    let report = report(node, incoming_metrics, &network.access.security);
                    context.send(from, Admin::Report { report, pid, topology_version });
                }
                Event::Received(from, Message::Admin(Admin::Ping(ping))) => {
                    context.send(from, Admin::Pong(ping))
                }
                Event::Received(from, Message::Admin(Admin::GetProcessNonce)) => context.send(
                    from,
                    Admin::ProcessNonce {
                        cluster: node.topology().cluster,
                        process_nonce: self.process_nonce,
                    },
                ),
                Event::Received(from, Message::Admin(Admin::GetProcessNonceOf(other))) => {
                    network.spawn(pass_on_process_nonce(other, from, network.clone()))
                }
                Event::Received(from, Message::Admin(Admin::GetUpdate { known })) => {
                    context.send(from, Admin::Update(node.topology().update_from(known)));
                }
                Event::Received(from, Message::Admin(Admin::GetTopology)) => {
                    context.send(from, Admin::Topology(node.topology()));
                }
                Event::Received(from, Message::Admin(Admin::Pledge(is_wanted))) => {
                    context.send(from, Admin::Pledged(crate::pledge::ask(is_wanted)));
                }
                Event::Received(from, message @ Message::Admin(Admin::Stop)) => {
                    let travel = node.topology().distance.saturating_mul(HANDOVER_ROUND_TRIPS);
                    stop_by.get_or_insert(context.now + HANDOVER_TIME + travel);
                    node.receive(from, message, context);
                }
                Event::Received(from, message) if !message.may_come_from(from) => {}
                Event::Received(from, message) => node.receive(from, message, context),
                Event::Arriving { peer, id, bytes } => node.answer_is_arriving(peer, id, bytes, context),
                Event::Disconnected(peer) => node.disconnected(peer, context),
                Event::WantsReport(asker) => {
                    drop(asker.send(report(node, incoming_metrics, &network.access.security)))
                }
            }
        }
        network.driver.set(Some(task.waker().clone()));
        let wanted = node.tick(context)?;
        crate::nap::allow(std::mem::take(&mut context.nap));
        if let Some(metrics) = &self.outgoing_metrics {
            *metrics.lock().expect("a panic ends the process") = node.report().metrics;
        }
        let topology = node.topology();
        if network.topology.replace(topology.clone()).version != topology.version {
            self.stand_in.iter().for_each(|it| it.follow(topology.clone()));
            if !context.me.is_visitor() {
                lateness::follow(&topology, context.me);
            }
        }
        metrics::count_turn(context.outbox.len());
        for (to, message) in context.outbox.drain(..) {
            match siblings.get(&to) {
                Some(sibling) => sibling.post(context.me, message),
                None => network.send(to, message),
            }
        }
        Ok(wanted.min(self.stop_if_due()))
    }

    /// Returns when to look again.
    fn stop_if_due(&mut self) -> Time {
        let Some(stop_by) = &mut self.stop_by else { return Time::NEVER };
        if self.context.now >= *stop_by {
            rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::TERM)
                .expect("a process may signal itself");
        }
        if self.node.may_stop() {
            let travel = self.node.topology().distance.saturating_mul(PARTING_ROUND_TRIPS);
            *stop_by = (self.context.now + PARTING_TIME + travel).min(*stop_by);
        }
        *stop_by
    }
}

impl<N> Drop for Driver<N> {
    fn drop(&mut self) {
        self.network.close();
    }
}

/// Keeps up the line to our switch, and answers the circuits that come in on it.
async fn tend_line(switch: SwitchAddress, network: Rc<Network>) {
    let (topology, me) = (network.topology.borrow().clone(), network.me);
    let accept = |circuit| greet_trusted(async { Ok(Box::new(circuit) as Stream) }, &network);
    loop {
        let line = network.line.borrow().clone();
        topology.nodes.get(&me).inspect(|spec| line.listen_at(&spec.address));
        let Err(error) = match switch.dial().inspect(|connection| network.add_bell_of(connection)) {
            Ok(mut connection) => tokio::select! {
                biased;
                failed = poll_fn(|task| line.poll_exchange(task, &mut connection, accept)) => failed,
                never = line.watch() => match never {},
            },
            Err(error) => Err(error),
        };
        crate::complain(&error, format_args!("lost the line to the switch"));
        network.line.take().close();
        tokio::time::sleep(timing::RETRY_INTERVAL).await;
    }
}

async fn pass_on_process_nonce(node: NodeId, asker: NodeId, network: Rc<Network>) {
    let topology = network.topology.borrow().clone();
    let question =
        async { Call::dial(&topology, node, &network.access).await?.ask(Admin::GetProcessNonce).await };
    if let Ok(Ok(process_nonce @ Message::Admin(Admin::ProcessNonce { .. }))) =
        timeout(timing::STEP_TIMEOUT, question).await
    {
        network.send(asker, process_nonce);
    }
}

/// Callers on this machine fall back on TCP if this fails.
fn listen_on_this_machine(network: &Rc<Network>) {
    let (topology, access) = (network.topology.borrow().clone(), &network.access);
    let Some(spec) = topology.nodes.get(&network.me).filter(|spec| access.has_unix_socket(&spec.address))
    else {
        return;
    };
    match machine::Listener::bind(&access.route.locate(&spec.address)) {
        Ok(listener) => {
            let host = network.clone();
            network.spawn(listener.serve(move |socket| greet_trusted(RingStream::accept(socket), &host)));
        }
        Err(error) => {
            tracing::warn!(%error, "cannot listen on a Unix socket, so this machine's nodes will use TCP")
        }
    }
}

/// Hears out a caller whom a switch or the kernel has vouched for.
fn greet_trusted(stream: impl Future<Output = io::Result<Stream>> + 'static, network: &Rc<Network>) {
    let answer = Hello::within(&network.topology.borrow(), network.me, Hello::ANYONE);
    let (greeting, host) =
        (timeout(GREETING_TIME, async move { Offer::hear(stream.await?, answer).await }), network.clone());
    network.spawn(async move {
        match greeting.await {
            Ok(Ok(offer)) => host.offer(offer),
            Ok(Err(error)) => crate::complain(&error, format_args!("refused a caller")),
            Err(_) => {}
        }
    });
}

async fn greet(socket: TcpStream, network: Rc<Network>) -> io::Result<()> {
    let (topology, me) = (network.topology.borrow().clone(), network.me);
    match Caller::hear(socket, &network.access.security, Hello::within(&topology, me, Hello::ANYONE)).await? {
        Caller::Node(offer) => network.offer(offer),
        Caller::Monitoring(request) => {
            let (sender, report) = oneshot::channel();
            network.notify(Event::WantsReport(sender));
            let role = topology.nodes.get(&me).map(|spec| spec.role.to_string()).unwrap_or_default();
            let labels = vec![("node", me.to_string()), ("role", role)];
            request.answer(labels, &report.await.map_err(io::Error::other)?).await?;
        }
    }
    Ok(())
}

fn report(node: &impl Node, of_visitor: &SharedMetrics, security: &crate::Security) -> Report {
    let mut report = node.report();
    report.metrics.extend_from_slice(&of_visitor.lock().expect("a panic ends the process"));
    report.metrics.extend(metrics::of_process());
    report.metrics.extend(security.own_metric().map(|name| (name, 1)));
    report.metrics.extend(security.seconds_left().map(|it| (Report::CERTIFICATE_TIME_LEFT.to_owned(), it)));
    report.metrics.push((Report::STALLS.to_owned(), crate::stalls::count()));
    report
        .metrics
        .push((Report::CLUSTER_VERSION.to_owned(), node.topology().cluster_version.format().into()));
    report
}
