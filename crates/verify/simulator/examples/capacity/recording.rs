//! Times each process of a simulated cluster, and records the messages of those that will be replayed.

use protocol::{Context, Fatal, HashMap, Message, Node, NodeId, Report, Role, Time, Topology};
use simulator::Cluster;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

const LENGTH: Duration = Duration::from_secs(1);

/// What a process, or a gateway's thread, did in a second.
#[derive(Clone, Copy, Default)]
pub struct Work {
    /// In its own code, without encoding and without system calls.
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

/// One second of a cluster's life.
pub struct Recording {
    topology: Arc<Topology>,
    pub machines: HashMap<NodeId, String>,
    pub work: HashMap<NodeId, Work>,
    /// All but those between gateways, journals and storage, in the order in which they were sent.
    pub messages: Vec<Sent>,
}

impl Recording {
    pub fn of_one_second(cluster: &mut Cluster) -> Recording {
        let (topology, clock) = (cluster.topology(), cluster.clock());
        let (work, messages) = (Rc::<RefCell<HashMap<_, Work>>>::default(), Rc::<RefCell<Vec<_>>>::default());
        let mut machines = HashMap::default();
        for id in cluster.world.running() {
            machines.extend(cluster.machine_of(id).map(|machine| (id, machine)));
            cluster.world.wrap(id, |node| Box::new(Timed { node, work: work.clone() }));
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

    /// A line for each role.
    pub fn summary(&self) -> String {
        let line = |role| {
            let (messages, busiest) = (
                self.in_role(role).map(|(_, work)| work.received + work.sent).sum::<u32>(),
                self.work[&self.busiest(role)],
            );
            format!(
                "{role:9} {messages:8} messages/s in all; the busiest gets {:6}, sends {:6}, and its code takes {:.0}% of a core",
                busiest.received,
                busiest.sent,
                100.0 * busiest.busy.div_duration_f64(LENGTH),
            )
        };
        [Role::Gateway, Role::Journal, Role::Storage, Role::Sequencer, Role::Router, Role::Checker]
            .map(line)
            .join("\n")
    }
}

/// Nearly all visitors are gateways' threads.
fn role_of(node: NodeId, topology: &Topology) -> Role {
    topology.nodes.get(&node).map_or(Role::Gateway, |spec| spec.role)
}

struct Timed {
    node: Box<dyn Node>,
    work: Rc<RefCell<HashMap<NodeId, Work>>>,
}

impl Timed {
    fn count(&self, node: NodeId, began: Instant, received: u32, sent: usize) {
        let (busy, mut all) = (began.elapsed(), self.work.borrow_mut());
        let work = all.entry(node).or_default();
        *work = Work {
            busy: work.busy + busy,
            received: work.received + received,
            sent: work.sent + sent as u32,
        };
    }
}

impl Node for Timed {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        let began = Instant::now();
        self.node.receive(from, message, context);
        self.count(context.me, began, 1, 0);
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        let began = Instant::now();
        let next = self.node.tick(context);
        self.count(context.me, began, 0, context.outbox.len());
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
