//! Whom a subscriber asks when a router does not answer.

use protocol::message::stream::ToRouter;
use protocol::{Context, Message, NodeId, NodeSpec, RangeMap, Role, Topology};
use std::sync::Arc;
use std::task::Waker;
use subscriber::{Config, Subscriber};

#[test]
fn a_hedge_goes_to_another_machine() {
    let router = |id: u64| {
        let (machine, address) = (format!("machine{}", id / 3), String::new());
        (NodeId(id), NodeSpec { role: Role::Router, address, machine, zone: None, draining: false })
    };
    let shards = RangeMap::even(vec![(0..6).map(NodeId).collect()]);
    let topology = Topology { nodes: (0..6).map(router).collect(), shards, ..Topology::empty(1) };
    let mut subscriber = Subscriber::new(Arc::new(topology), Config::default());
    let (mut context, mut asked) = (Context::new(NodeId(6), 0, Waker::noop().clone()), Vec::new());
    subscriber.request_snapshot();
    while asked.len() < 2 {
        context.now = subscriber.tick(&mut context);
        let is_request = |it: &(_, Message)| matches!(it.1, Message::ToRouter(ToRouter::GetSnapshot { .. }));
        // A second one in the same turn is only a probe.
        asked.extend(context.outbox.drain(..).find(is_request).map(|(router, _)| router.0));
    }
    assert_eq!(asked, [0, 3]);
}
