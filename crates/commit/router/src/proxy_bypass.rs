//! Lets a thread of a lightly loaded gateway ask the sequencer for a snapshot itself.
//!
//! The [`crate::Proxy`] merges many requests into few. While requests are too far apart to be merged, it only
//! adds a wake-up on the way there and one on the way back. The rule of freshness is the same either way.

use crate::Config;
use crate::proxy::LISTENING_TIME;
use crate::snapshots::Snapshots;
use protocol::message::cut::FromSequencer;
use protocol::message::stream::ToRouter;
use protocol::{Context, Fatal, Message, Node, NodeId, Report, Role, Time, Topology};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// How many snapshots all the threads of one gateway have asked for.
#[derive(Clone, Default)]
pub struct RequestCount(Arc<AtomicU64>);

/// Wraps the node of a gateway's thread, and answers some of its requests in the proxy's name.
pub struct ProxyBypass<N> {
    node: N,
    proxy: NodeId,
    config: Config,
    snapshots: Snapshots,
    requests: RequestCount,
    /// That count at this thread's last request, and the time of it.
    last_request: (u64, Time),
    /// The proxy passes on cuts only to threads that ask it now and then.
    ask_proxy_at: Time,
    /// A topology's version, and how many gateways it has.
    gateways: Option<(u64, usize)>,
}

impl<N: Node> ProxyBypass<N> {
    pub fn new(node: N, proxy: NodeId, requests: RequestCount, config: Config) -> ProxyBypass<N> {
        let (snapshots, last_request, ask_proxy_at, gateways) = Default::default();
        ProxyBypass { node, proxy, config, snapshots, requests, last_request, ask_proxy_at, gateways }
    }

    /// Counts a request, and says whether the proxy would have had no other to send with it.
    fn is_lone_request(&mut self, now: Time) -> bool {
        let count = self.requests.0.fetch_add(1, Ordering::Relaxed) + 1;
        let (last_count, last_time) = std::mem::replace(&mut self.last_request, (count, now));
        let mean_gap = (now - last_time) / u32::try_from(count - last_count).unwrap_or(u32::MAX);
        let gateways = self.count_gateways();
        mean_gap >= self.snapshots.spacing(gateways, &self.config)
    }

    fn count_gateways(&mut self) -> usize {
        let topology = self.node.topology();
        self.gateways.take_if(|(version, _)| *version != topology.version);
        self.gateways.get_or_insert_with(|| (topology.version, topology.nodes_in(Role::Gateway).count())).1
    }

    /// Takes the node's request to the proxy out of the outbox and sends it to the sequencer, if that is better.
    fn divert_request(&mut self, context: &mut Context) {
        let request = |(place, (to, message)): (usize, &(NodeId, Message))| match message {
            Message::ToRouter(ToRouter::GetSnapshot { request }) if *to == self.proxy => {
                Some((place, *request))
            }
            _ => None,
        };
        let Some((place, request)) = context.outbox.iter().enumerate().find_map(request) else { return };
        if !self.is_lone_request(context.now) || context.now >= self.ask_proxy_at {
            self.ask_proxy_at = context.now + LISTENING_TIME / 2;
            return;
        }
        context.outbox.remove(place);
        let queued = context.outbox.len();
        self.snapshots.ask(context.me, request);
        self.snapshots.ask_quickest_majority(&self.node.topology(), context);
        // The statement waits longest for these.
        context.outbox.rotate_left(queued);
    }
}

impl<N: Node> Node for ProxyBypass<N> {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match &message {
            Message::FromSequencer(FromSequencer::ReadIndex { request, reply }) => {
                self.snapshots.hear(from, *request, reply.clone())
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
