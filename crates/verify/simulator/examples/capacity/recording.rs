//! Times each process of a simulated cluster, and records the messages of those that will be replayed.

use protocol::{Context, Fatal, HashMap, Message, Node, NodeId, Report, Role, Time, Topology};
use rustix::time::{ClockId, clock_gettime};
use simulator::Cluster;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// In simulated time.
pub const LENGTH: Duration = Duration::from_millis(500);

/// What a process, or a gateway's thread, did while it was recorded.
#[derive(Clone, Copy, Default)]
pub struct Work {
    /// In its own code, with some decoding, and without encoding or system calls.
    pub busy: Duration,
    pub received: u32,
    pub sent: u32,
}

/// One message, with the time since the recording began.
pub struct Sent {
    pub at: Duration,
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

/// A moment of a cluster's life.
pub struct Recording {
    pub topology: Arc<Topology>,
    pub machines: HashMap<NodeId, String>,
    pub work: HashMap<NodeId, Work>,
    /// All but those between gateways, journals and storage, in the order in which they were sent.
    pub messages: Vec<Sent>,
}

impl Recording {
    pub fn of(cluster: &mut Cluster) -> Recording {
        let (topology, clock) = (cluster.topology(), cluster.clock());
        let (work, messages) = (Rc::<RefCell<HashMap<_, Work>>>::default(), Rc::<RefCell<Vec<_>>>::default());
        let mut machines = HashMap::default();
        for id in cluster.world.running() {
            machines.extend(cluster.machine_of(id).map(|machine| (id, machine)));
            cluster
                .world
                .wrap(id, |node| Box::new(Timed { node, began: None, received: 0, work: work.clone() }));
        }
        let (record, nodes, began) = (messages.clone(), topology.clone(), clock.now());
        let mut other = std::mem::replace(&mut cluster.world.wiretap, Box::new(|_, _, _| {}));
        cluster.world.wiretap = Box::new(move |from, to, message: &Message| {
            other(from, to, message);
            let is_kept =
                |node| matches!(role_of(node, &nodes), Role::Sequencer | Role::Router | Role::Checker);
            if is_kept(from) || is_kept(to) {
                record.borrow_mut().push(Sent {
                    at: clock.now() - began,
                    from,
                    to,
                    message: message.clone(),
                });
            }
        });
        cluster.block_on(cluster.clock().sleep(LENGTH));
        cluster.world.wiretap = Box::new(|_, _, _| {});
        Recording { topology, machines, work: work.take(), messages: messages.take() }
    }

    fn in_role(&self, role: Role) -> impl Iterator<Item = (&NodeId, &Work)> {
        self.work.iter().filter(move |(node, _)| role_of(**node, &self.topology) == role)
    }

    /// The one with the most messages.
    pub fn busiest(&self, role: Role) -> NodeId {
        *self.in_role(role).max_by_key(|(_, work)| work.received + work.sent).expect("every role runs").0
    }

    /// The commonest kinds of message to and from `node`, with how many there are in a second.
    pub fn kinds(&self, node: NodeId) -> String {
        let mut counts = HashMap::<String, u32>::default();
        for sent in self.messages.iter().filter(|sent| sent.from == node || sent.to == node) {
            let text = format!("{:?}", sent.message);
            let kind = text.split(['(', ')', ' ']).nth(1).unwrap_or_default();
            let (way, peer) = if sent.to == node { ("from", sent.from) } else { ("to", sent.to) };
            *counts.entry(format!("{kind} {way} {}", role_of(peer, &self.topology))).or_default() += 1;
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        let commonest = counts.iter().take(6).map(|(kind, count)| format!("{} {kind}", per_second(*count)));
        commonest.collect::<Vec<_>>().join(", ")
    }

    /// A line for each role.
    pub fn summary(&self) -> String {
        let percent = |busy: Duration| 100.0 * busy.div_duration_f64(LENGTH);
        let line = |role| {
            let (messages, busiest) = (
                self.in_role(role).map(|(_, work)| work.received + work.sent).sum::<u32>(),
                self.work[&self.busiest(role)],
            );
            format!(
                "{role:9} {:8} messages/s in all; the busiest gets {:6}, sends {:6}, and its code takes {:.0}% of a core (the slowest's {:.0}%)",
                per_second(messages),
                per_second(busiest.received),
                per_second(busiest.sent),
                percent(busiest.busy),
                percent(self.in_role(role).map(|(_, work)| work.busy).max().unwrap_or_default()),
            )
        };
        [Role::Gateway, Role::Journal, Role::Storage, Role::Sequencer, Role::Router, Role::Checker]
            .map(line)
            .join("\n")
    }
}

fn per_second(count: u32) -> f64 {
    (f64::from(count) / LENGTH.as_secs_f64()).round()
}

/// Nearly all visitors are gateways' threads.
fn role_of(node: NodeId, topology: &Topology) -> Role {
    topology.nodes.get(&node).map_or(Role::Gateway, |spec| spec.role)
}

/// The processor time that this thread has had, which other work on the machine does not add to.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is positive")
}

/// Times each turn of a node, from its first message on.
struct Timed {
    node: Box<dyn Node>,
    began: Option<Duration>,
    received: u32,
    work: Rc<RefCell<HashMap<NodeId, Work>>>,
}

impl Node for Timed {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        self.began.get_or_insert_with(thread_time);
        self.received += 1;
        self.node.receive(from, message, context);
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        let began = self.began.take().unwrap_or_else(thread_time);
        let next = self.node.tick(context);
        let (busy, mut all) = (thread_time() - began, self.work.borrow_mut());
        let work = all.entry(context.me).or_default();
        work.busy += busy;
        work.received += std::mem::take(&mut self.received);
        work.sent += context.outbox.len() as u32;
        next
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.node.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        self.node.topology()
    }

    fn report(&self) -> Report {
        self.node.report()
    }
}
