//! The links to a node's peers: at most one connection each, made when there is something to say.
//!
//! Invariant: messages to a peer arrive once and in order, or else the node is told
//! [`Event::Disconnected`] before anything crosses the next connection.
//!
//! A link whose way through the switches is broken takes a *bypass*, a connection of its own, until that way is whole again.
//!
//! A network that drops packets breaks that way again and again, and each time a very long answer must begin anew. So once
//! one has been broken off there, all links to storage take bypasses, and keep them for as long as such answers come.

use crate::beat::Traffic;
use crate::circuit::Line;
use crate::connection::{Connection, Hello, Offer};
use crate::ring::{Bell, RingStream, Urgency};
use crate::tasks::Tasks;
use crate::{Access, Route, frame, machine, silence};
use protocol::{HashMap, Message, NodeId, NodeSpec, Report, Role, Topology, limits, timing};
use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;
use tokio::sync::oneshot;

/// What may wait for one peer, besides room for two of its largest messages. Beyond that the peer
/// is taken for frozen, and its connection is dropped with all that waits.
const MAX_QUEUE_BYTES: usize = limits::UNREAD_BYTES;

/// An answer of this length may need longer than a poor network leaves a circuit whole.
const VERY_LONG_BYTES: usize = 2 * limits::BYTES_PER_TURN;

pub enum Event {
    Received(NodeId, Message),
    /// See [`protocol::Node::answer_is_arriving`].
    Arriving {
        peer: NodeId,
        id: u64,
        bytes: usize,
    },
    Disconnected(NodeId),
    WantsReport(oneshot::Sender<Report>),
}

/// What the driver shares with the tasks that tend its links.
pub struct Network {
    pub me: NodeId,
    pub access: Access,
    /// Nodes in these roles are dialled without the switch.
    direct_roles: &'static [Role],
    pub topology: RefCell<Arc<Topology>>,
    /// Emptied by every turn. A link that has read for a while must let the turn happen.
    pub events: RefCell<Vec<Event>>,
    pub driver: Cell<Option<Waker>>,
    links: RefCell<HashMap<NodeId, Rc<RefCell<Link>>>>,
    /// The driver runs them.
    pub tasks: Tasks,
    /// To our switch, if we have one.
    pub line: RefCell<Line>,
    /// Of the connections that go through shared memory, the line among them.
    bells: RefCell<Vec<Weak<Bell>>>,
    /// Until when storage is reached without the switches.
    bypasses_until: Cell<Option<Instant>>,
}

#[derive(Default)]
struct Link {
    queue: Vec<u8>,
    /// Of the most urgent message in the queue.
    urgency: Option<Urgency>,
    largest_frame_bytes: usize,
    overflowed: bool,
    compresses: bool,
    offer: Option<Offer>,
    task: Option<Waker>,
}

impl Link {
    fn wake(&mut self) {
        if let Some(task) = self.task.take() {
            task.wake();
        }
    }

    fn wake_later(&mut self, context: &Context) {
        self.task.get_or_insert_with(|| context.waker().clone());
    }

    fn push(&mut self, message: &Message) {
        let before = self.queue.len();
        if before == 0 {
            self.largest_frame_bytes = 0;
        }
        if before > MAX_QUEUE_BYTES + 2 * self.largest_frame_bytes {
            self.overflowed = true;
        } else if !self.overflowed {
            self.urgency =
                self.urgency.max(Some(if message.may_be_deferred() { Urgency::Low } else { Urgency::High }));
            frame::put(message, &mut self.queue);
            if self.compresses {
                frame::compress(&mut self.queue, before);
            }
            self.largest_frame_bytes = self.largest_frame_bytes.max(self.queue.len() - before);
        }
        self.wake();
    }
}

impl Network {
    pub fn new(
        me: NodeId,
        access: Access,
        direct_roles: &'static [Role],
        topology: Arc<Topology>,
    ) -> Rc<Network> {
        Rc::new(Network {
            me,
            access,
            direct_roles,
            topology: RefCell::new(topology),
            events: RefCell::default(),
            driver: Cell::default(),
            links: RefCell::default(),
            tasks: Tasks::default(),
            line: RefCell::default(),
            bells: RefCell::default(),
            bypasses_until: Cell::default(),
        })
    }

    pub fn add_bell_of(&self, connection: &Connection) {
        self.bells.borrow_mut().extend(connection.bell().map(Rc::downgrade));
    }

    pub fn for_each_bell(&self, act: impl Fn(&Bell)) {
        self.bells.borrow_mut().retain(|bell| bell.upgrade().inspect(|bell| act(bell)).is_some());
    }

    pub fn send(self: &Rc<Self>, to: NodeId, message: Message) {
        if let Some(link) = self.links.borrow().get(&to) {
            return link.borrow_mut().push(&message);
        }
        if to == self.me {
            self.notify(Event::Received(to, message));
        } else if !to.is_visitor() {
            self.link(to).borrow_mut().push(&message);
        }
    }

    /// A caller's newer connection replaces its older one, which it has given up on.
    pub fn offer(self: &Rc<Self>, offer: Offer) {
        let link = self.link(offer.caller());
        let mut link = link.borrow_mut();
        link.offer = Some(offer);
        link.wake();
    }

    /// Starts a task that ends no later than [`Network::close`].
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.tasks.spawn(task);
    }

    pub fn close(&self) {
        self.tasks.clear();
    }

    pub fn notify(&self, event: Event) {
        self.events.borrow_mut().push(event);
        if let Some(driver) = self.driver.take() {
            driver.wake();
        }
    }

    fn bypasses(&self, role: Role) -> bool {
        self.bypasses_until.update(|until| until.filter(|&until| Instant::now() < until));
        role == Role::Storage && self.bypasses_until.get().is_some()
    }

    fn bypass_for_a_while(&self) {
        if self.bypasses_until.replace(Some(Instant::now() + timing::IDLE_TIMEOUT)).is_none() {
            self.links.borrow().values().for_each(|link| link.borrow_mut().wake());
        }
    }

    fn link(self: &Rc<Self>, peer: NodeId) -> Rc<RefCell<Link>> {
        let mut links = self.links.borrow_mut();
        let link = links.entry(peer).or_insert_with(|| {
            let is_far = |spec: &NodeSpec| !self.access.has_unix_socket(&spec.address);
            let compresses =
                self.access.compresses && self.topology.borrow().nodes.get(&peer).is_some_and(is_far);
            let link = Rc::new(RefCell::new(Link { compresses, ..Link::default() }));
            self.spawn(Tender { network: self.clone(), peer, link: link.clone() }.run());
            link
        });
        link.clone()
    }
}

/// How a connection was made. Only the end that dialled knows of a bypass.
#[derive(Clone, Copy)]
enum Way {
    Usual,
    /// To a node in this role.
    Switches(Role),
    Bypass,
}

/// Tends one link, for as long as either end has a use for it.
struct Tender {
    network: Rc<Network>,
    peer: NodeId,
    link: Rc<RefCell<Link>>,
}

impl Tender {
    async fn run(self) {
        let mut back_off = timing::ROUND_TRIP;
        while self.is_wanted() {
            let error = match self.connect().await {
                Ok((mut connection, way)) => {
                    back_off = timing::ROUND_TRIP;
                    self.network.add_bell_of(&connection);
                    let exchange = poll_fn(|context| self.poll_exchange_by(way, context, &mut connection));
                    match way {
                        Way::Usual | Way::Switches(_) => exchange.await,
                        Way::Bypass => tokio::select! {
                            biased;
                            error = exchange => error,
                            () = Box::pin(self.await_switches()) => io::Error::other("the switches carry again"),
                        },
                    }
                }
                Err(error) => error,
            };
            crate::complain(&error, format_args!("lost the connection to {}", self.peer));
            self.forget_queue();
            self.network.notify(Event::Disconnected(self.peer));
            let _ = tokio::time::timeout(back_off, self.offered()).await;
            back_off = (back_off * 2).min(timing::STALL);
        }
        self.network.links.borrow_mut().remove(&self.peer);
    }

    fn is_wanted(&self) -> bool {
        let link = self.link.borrow();
        link.offer.is_some() || !(link.queue.is_empty() || self.peer.is_visitor())
    }

    fn forget_queue(&self) {
        let mut link = self.link.borrow_mut();
        link.queue = Vec::new();
        link.overflowed = false;
    }

    async fn offered(&self) {
        poll_fn(|context| {
            let mut link = self.link.borrow_mut();
            link.wake_later(context);
            if link.offer.is_some() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// When two nodes dial each other at once, the smaller id's connection is the one kept.
    async fn connect(&self) -> io::Result<(Connection, Way)> {
        if self.link.borrow().offer.is_none() {
            tokio::select! {
                biased;
                () = self.offered(), if self.peer < self.network.me => {}
                dialled = self.dial() => {
                    let mut link = self.link.borrow_mut();
                    if dialled.is_ok() || link.offer.is_none() {
                        link.offer = None;
                        return dialled;
                    }
                }
            }
        }
        let offer = self.link.borrow_mut().offer.take().expect("only this task takes an offer");
        Ok((offer.accept().await?, Way::Usual))
    }

    async fn dial(&self) -> io::Result<(Connection, Way)> {
        let topology = self.network.topology.borrow().clone();
        let spec = topology.nodes.get(&self.peer).ok_or_else(|| io::Error::other("not in the topology"))?;
        let hello = Hello::within(&topology, self.network.me, self.peer);
        let (Network { access, direct_roles, .. }, mut way) = (&*self.network, Way::Usual);
        let me = self.network.me;
        let role = topology.nodes.get(&me).map_or(spec.role, |own| own.role);
        let traffic = Traffic::between(Some(role).filter(|_| !me.is_visitor()), spec.role);
        if access.has_unix_socket(&spec.address) {
            if let Ok(socket) = machine::dial(&access.route.locate(&spec.address)) {
                // Shared memory takes three descriptors, so it is kept for the links on which messages may be deferred.
                let may_defer = traffic == Traffic::Stream || (me.is_visitor() && spec.role == Role::Journal);
                let stream = if may_defer { RingStream::offer(socket) } else { machine::plain(socket) }?;
                return Ok((Connection::greet(stream, hello).await?, way));
            }
        } else if matches!(access.route, Route::Switch(_)) && !direct_roles.contains(&spec.role) {
            if !self.network.bypasses(spec.role) {
                match self.dial_by_switches(&spec.address, traffic, hello).await {
                    Err(error) if silence::calls_for_bypass(error.kind()) => {}
                    dialled => return Ok((dialled?, Way::Switches(spec.role))),
                }
            }
            way = Way::Bypass;
        }
        Ok((Connection::dial(&spec.address, access, hello).await?, way))
    }

    async fn dial_by_switches(
        &self,
        address: &str,
        traffic: Traffic,
        hello: Hello,
    ) -> io::Result<Connection> {
        let circuit = self.network.line.borrow().open(address, traffic)?;
        Connection::greet(Box::new(circuit), hello).await
    }

    /// Returns once the peer has answered through the switches. It is called in a stranger's name, which leaves the
    /// link alone. Going back loses what is on its way, so it is tried seldom, and not by all links at once.
    async fn await_switches(&self) {
        loop {
            tokio::time::sleep(timing::IDLE_TIMEOUT.mul_f64(rand::random_range(0.5..1.5))).await;
            let topology = self.network.topology.borrow().clone();
            let hello = Hello::within(&topology, NodeId::visitor(rand::random()), self.peer);
            if let Some(spec) = topology.nodes.get(&self.peer)
                && self.dial_by_switches(&spec.address, Traffic::Paced, hello).await.is_ok()
                && !self.network.bypasses(spec.role)
            {
                return;
            }
        }
    }

    /// As [`Self::poll_exchange`], and sees to it that very long answers keep to a way that lasts.
    fn poll_exchange_by(
        &self,
        way: Way,
        context: &mut Context,
        connection: &mut Connection,
    ) -> Poll<io::Error> {
        let end = self.poll_exchange(context, connection);
        match (way, connection.arriving_answer_bytes() >= VERY_LONG_BYTES) {
            (Way::Bypass, true) => self.network.bypass_for_a_while(),
            (Way::Switches(_), true) if end.is_ready() => self.network.bypass_for_a_while(),
            (Way::Switches(role), false) if end.is_pending() && self.network.bypasses(role) => {
                return Poll::Ready(io::Error::other("the switches break long answers off"));
            }
            _ => {}
        }
        end
    }

    /// Moves bytes both ways until the connection is of no more use.
    fn poll_exchange(&self, context: &mut Context, connection: &mut Connection) -> Poll<io::Error> {
        let mut link = self.link.borrow_mut();
        if link.overflowed {
            return Poll::Ready(io::Error::other("the peer has stopped reading"));
        }
        if link.offer.is_some() {
            return Poll::Ready(io::Error::other("the peer has dialled again"));
        }
        link.wake_later(context);
        if let Poll::Ready(Err(error)) =
            connection.poll_send_as(link.urgency.take(), context, &mut link.queue)
        {
            return Poll::Ready(error);
        }
        let note_piece = |id, bytes| self.network.notify(Event::Arriving { peer: self.peer, id, bytes });
        let deliver = |message| self.network.notify(Event::Received(self.peer, message));
        loop {
            if let Err(error) = std::task::ready!(connection.poll_receive(context, note_piece, deliver)) {
                return Poll::Ready(error);
            }
        }
    }
}
