//! Messages to particular nodes, which their senders choose and repeat themselves.

use crate::oneshot::Sender;
use protocol::message::probe::{Finding, Probe, ProbeReply, Question};
use protocol::{Context, Epoch, Era, Message, NodeId, Time, Timeline};
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::time::Duration;

struct Open {
    node: NodeId,
    /// How long to wait, until the next turn makes a time of that.
    timeout: Duration,
    deadline: Option<Time>,
    sender: Sender<Option<Finding>>,
}

/// A reader has one question open for each storage node at most.
#[derive(Default)]
pub struct Questions {
    /// Each goes to one of its nodes, at random.
    outbox: Vec<(Vec<NodeId>, Message)>,
    open: BTreeMap<u64, Open>,
    last_id: u64,
}

impl Questions {
    pub fn tell_any(&mut self, nodes: Vec<NodeId>, message: Message) {
        self.outbox.push((nodes, message));
    }

    /// The answer is `None` if the node cannot say, or does not within `timeout`.
    pub fn ask(
        &mut self,
        node: NodeId,
        (era, timeline, snapshot): (Era, Timeline, Epoch),
        question: Question,
        timeout: Duration,
        sender: Sender<Option<Finding>>,
    ) {
        self.last_id += 1;
        self.tell_any(vec![node], Probe { id: self.last_id, era, timeline, snapshot, question }.into());
        self.open.insert(self.last_id, Open { node, timeout, deadline: None, sender });
    }

    pub fn receive(&mut self, reply: ProbeReply) {
        if let Some(open) = self.open.remove(&reply.id) {
            open.sender.send(reply.finding);
        }
    }

    pub fn disconnected(&mut self, peer: NodeId) {
        self.give_up(|open| open.node == peer);
    }

    pub fn tick(&mut self, context: &mut Context) -> Time {
        for (nodes, message) in self.outbox.drain(..) {
            if let Some(&node) = nodes.choose(&mut context.random) {
                context.send(node, message);
            }
        }
        self.give_up(|open| *open.deadline.get_or_insert(context.now + open.timeout) <= context.now);
        self.open.values().filter_map(|open| open.deadline).min().unwrap_or(Time::NEVER)
    }

    fn give_up(&mut self, mut is_hopeless: impl FnMut(&mut Open) -> bool) {
        self.open.extract_if(.., |_, open| is_hopeless(open)).for_each(|(_, open)| open.sender.send(None));
    }
}
