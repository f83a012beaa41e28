//! The turn: every event that has gathered, one tick, and the outbox.

use crate::alarm::Alarm;
use crate::connection::{Caller, GREETING_TIME};
use crate::link::{Event, Network};
use crate::{Security, metrics};
use protocol::message::admin::Admin;
use protocol::{Context, Fatal, Message, Node, NodeId, Report, Time};
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{self, Poll};
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};

/// Callers that have yet to say who they are. Any more wait in the kernel's backlog.
const MAX_STRANGERS: usize = 1024;
/// How long a node that is asked to stop may take to find another leader for its group, or to finish its work.
const HANDOVER_TIME: Duration = Duration::from_secs(1);
/// How long it stays after that, to vote for its successor and point the way there.
const PARTING_TIME: Duration = Duration::from_millis(50);
/// A turn that comes this much later than it was wanted follows a stall.
const STALL_TIME: Duration = Duration::from_millis(10);

/// A node's place on the network.
pub struct Endpoint {
    me: NodeId,
    listener: Option<std::net::TcpListener>,
    security: Security,
}

impl Endpoint {
    /// A member of the topology, which others dial.
    pub fn member(me: NodeId, listener: std::net::TcpListener, security: Security) -> Endpoint {
        Endpoint { me, listener: Some(listener), security }
    }

    /// A visitor with a fresh id.
    pub fn visitor(security: Security) -> Endpoint {
        Endpoint { me: NodeId::visitor(rand::random()), listener: None, security }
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
    let network = Network::new(endpoint.me, endpoint.security, node.topology());
    if let Some(listener) = listener {
        network.spawn(listen(listener, network.clone()));
    }
    let waker = poll_fn(|task| Poll::Ready(task.waker().clone())).await;
    let context = Context::new(endpoint.me, rand::random(), waker);
    let mut driver = Driver {
        node,
        context,
        network,
        events: Vec::new(),
        started: Instant::now(),
        due: Time::NEVER,
        stop_by: None,
    };
    poll_fn(|task| {
        driver.poll(task, &mut alarm)?;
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
    started: Instant,
    /// When the node wants its next turn.
    due: Time,
    /// Set once an operator has asked for the process to end.
    stop_by: Option<Time>,
}

impl<N: Node> Driver<N> {
    /// Whatever woke the task, the node gets a turn.
    fn poll(&mut self, task: &mut task::Context, alarm: &mut Alarm) -> Result<(), Fatal> {
        self.network.driver.set(Some(task.waker().clone()));
        self.context.now = Time::ZERO + self.started.elapsed();
        // After a stall, what arrived during it is read before any peer is judged silent.
        if self.context.now - std::mem::replace(&mut self.due, Time::NEVER) > STALL_TIME {
            wake_after_sockets(task);
            return Ok(());
        }
        let wanted = self.turn()?;
        self.due = wanted.max(self.context.now);
        if wanted <= self.context.now {
            wake_after_sockets(task);
            return Ok(());
        }
        Ok(alarm.wake_by(wanted, self.context.now, task)?)
    }

    fn turn(&mut self) -> Result<Time, Fatal> {
        let Driver { node, context, network, events, stop_by, .. } = self;
        std::mem::swap(events, &mut network.events.borrow_mut());
        for event in events.drain(..) {
            match event {
                Event::Received(from, Message::Admin(Admin::Inspect)) => {
                    let (pid, topology_version) = (std::process::id(), node.topology().version);
                    context.send(from, Admin::Report { report: report(node), pid, topology_version });
                }
                Event::Received(from, Message::Admin(Admin::GetTopology)) => {
                    context.send(from, Admin::Topology(node.topology()));
                }
                Event::Received(from, message @ Message::Admin(Admin::Stop)) => {
                    stop_by.get_or_insert(context.now + HANDOVER_TIME);
                    node.receive(from, message, context);
                }
                Event::Received(from, message) if !message.may_come_from(from) => {}
                Event::Received(from, message) => node.receive(from, message, context),
                Event::Disconnected(peer) => node.disconnected(peer, context),
                Event::WantsReport(asker) => drop(asker.send(report(node))),
            }
        }
        let wanted = node.tick(context)?;
        network.topology.replace(node.topology());
        metrics::count_turn(context.outbox.len());
        for (to, message) in context.outbox.drain(..) {
            network.send(to, message);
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
            *stop_by = (self.context.now + PARTING_TIME).min(*stop_by);
        }
        *stop_by
    }
}

impl<N> Drop for Driver<N> {
    fn drop(&mut self) {
        self.network.close();
    }
}

fn wake_after_sockets(task: &mut task::Context) {
    let _ = pin!(tokio::task::yield_now()).poll(task);
}

/// Also deepens the backlog as far as the system allows: a caller that finds it full waits a second.
pub fn register(listener: std::net::TcpListener) -> io::Result<TcpListener> {
    socket2::SockRef::from(&listener).listen(i32::MAX)?;
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

async fn listen(listener: TcpListener, network: Rc<Network>) {
    let strangers = Arc::new(Semaphore::new(MAX_STRANGERS));
    while let Ok(permit) = strangers.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((socket, address)) => {
                let greeting = tokio::time::timeout(GREETING_TIME, greet(socket, network.clone()));
                let complainer = network.clone();
                network.spawn(async move {
                    match greeting.await {
                        Ok(Err(error)) if complainer.should_log(&error) => {
                            tracing::warn!(%address, %error, "refused a caller");
                        }
                        _ => {}
                    }
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn greet(socket: TcpStream, network: Rc<Network>) -> io::Result<()> {
    let (topology, me) = (network.topology.borrow().clone(), network.me);
    match Caller::hear(socket, &network.security, topology.cluster, me).await? {
        Caller::Node(offer) => network.offer(offer),
        Caller::Monitoring(request) => {
            let (sender, report) = oneshot::channel();
            network.notify(Event::WantsReport(sender));
            let role = topology.nodes.get(&me).map(|spec| spec.role.to_string()).unwrap_or_default();
            let labels = format!(r#"node="{me}",role="{role}""#);
            request.answer(labels, &report.await.map_err(io::Error::other)?).await?;
        }
    }
    Ok(())
}

fn report(node: &impl Node) -> Report {
    let mut report = node.report();
    report.metrics.extend(metrics::of_process());
    report
}
