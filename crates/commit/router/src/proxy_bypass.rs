//! Lets a thread of a lightly loaded gateway ask the sequencer for a snapshot itself.
//!
//! The [`crate::Proxy`] merges many requests into few. While requests are too far apart to be merged, it only
//! adds a wake-up on the way there and one on the way back. The rule of freshness is the same either way.

use crate::Config;
use crate::listeners::LISTENING_TIME;
use crate::snapshots::Snapshots;
use protocol::message::cut::FromSequencer;
use protocol::message::stream::ToRouter;
use protocol::{Context, Fatal, Message, Node, NodeId, Report, Role, Time, Topology, timing};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// How many snapshots all the threads of one gateway have asked for: those that can wait, and those that cannot.
/// They are counted apart, so that a few of the latter go around the proxy and do not quicken its beat.
#[derive(Clone, Default)]
pub struct RequestCount(Arc<[AtomicU64; 2]>);

/// Wraps the node of a gateway's thread, and answers some of its requests in the proxy's name.
pub struct ProxyBypass<N> {
    node: N,
    proxy: NodeId,
    config: Config,
    snapshots: Snapshots,
    requests: RequestCount,
    /// Each count when this thread last judged whether such requests come alone, the time of that, and the result.
    last_estimate: [(u64, Time, bool); 2],
    /// The proxy passes on cuts only to threads that ask it now and then.
    ask_proxy_at: Time,
    /// A topology's version, and how many gateways it has.
    gateways: Option<(u64, usize)>,
}

impl<N: Node> ProxyBypass<N> {
    pub fn new(node: N, proxy: NodeId, requests: RequestCount, config: Config) -> ProxyBypass<N> {
        let (snapshots, last_estimate, ask_proxy_at, gateways) = Default::default();
        ProxyBypass { node, proxy, config, snapshots, requests, last_estimate, ask_proxy_at, gateways }
    }

    /// Counts a request, and says whether the proxy would have had no other to send with it.
    fn is_lone_request(&mut self, patience: Duration, now: Time) -> bool {
        let kind = usize::from(patience.is_zero());
        let count = self.requests.0[kind].fetch_add(1, Ordering::Relaxed) + 1;
        let (last_count, last_time, was_lone) = self.last_estimate[kind];
        // The gap between two requests is too random to give up a beat for.
        if count - last_count < 16 && now - last_time < 8 * patience {
            return was_lone;
        }
        let mean_gap = (now - last_time) / u32::try_from(count - last_count).unwrap_or(u32::MAX);
        let gateways = self.count_gateways();
        // A crowd of readers asks only once in a cycle.
        let cycles =
            2 * timing::readers_cycle(gateways, self.config.few_gateways) * u32::from(!patience.is_zero());
        let is_lone =
            mean_gap >= self.snapshots.spacing(gateways, &self.config).max(patience / 2).max(cycles);
        self.last_estimate[kind] = (count, now, is_lone);
        is_lone
    }

    fn count_gateways(&mut self) -> usize {
        let topology = self.node.topology();
        self.gateways.take_if(|(version, _)| *version != topology.version);
        self.gateways.get_or_insert_with(|| (topology.version, topology.nodes_in(Role::Gateway).count())).1
    }

    /// Takes the node's request to the proxy out of the outbox and sends it to the sequencer, if that is better.
    fn divert_request(&mut self, context: &mut Context) {
        let request = |(place, (to, message)): (usize, &(NodeId, Message))| match message {
            Message::ToRouter(ToRouter::GetSnapshot { request, patience }) if *to == self.proxy => {
                Some((place, *request, *patience))
            }
            _ => None,
        };
        let Some((place, request, patience)) = context.outbox.iter().enumerate().find_map(request) else {
            return;
        };
        if !self.is_lone_request(patience, context.now) || context.now >= self.ask_proxy_at {
            self.ask_proxy_at = context.now + LISTENING_TIME / 2;
            return;
        }
        context.outbox.remove(place);
        let queued = context.outbox.len();
        self.snapshots.ask(context.me, request);
        self.snapshots.ask_majority(&self.node.topology(), context);
        // The statement waits longest for these.
        context.outbox.rotate_left(queued);
    }
}

impl<N: Node> Node for ProxyBypass<N> {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match &message {
            Message::FromSequencer(FromSequencer::ReadIndex { request, reply }) => {
                self.snapshots.hear(from, *request, reply.clone(), context.now)
            }
            Message::FromSequencer(FromSequencer::Cut(cut)) => {
                self.snapshots.note_cut(cut.snapshot());
                self.node.receive(from, message, context);
            }
            _ => return self.node.receive(from, message, context),
        }
        for (_, answer) in self.snapshots.take_answers(context.now) {
            self.node.receive(self.proxy, answer.into(), context);
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        let next = self.node.tick(context)?;
        self.divert_request(context);
        // The node asks a router if the answer is overdue, so no turn is asked for.
        self.snapshots.hedge(&self.node.topology(), context);
        Ok(next)
    }

    fn answer_is_arriving(&mut self, peer: NodeId, id: u64, bytes: usize, context: &mut Context) {
        self.node.answer_is_arriving(peer, id, bytes, context);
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
