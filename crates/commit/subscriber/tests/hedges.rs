//! Whom a subscriber asks when a router does not answer.

use protocol::message::stream::{Batch, FromRouter, ToRouter};
use protocol::{Context, Epoch, KeyRange, Message, NodeId, NodeSpec, RangeMap, Role, Time, Topology};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use subscriber::{Config, Event, Subscriber};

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

/// Cuts come every 10 ms. The home router passes on what it has only every 200 ms, and its peer router at once.
#[test]
fn a_router_that_keeps_lapsing_holds_up_its_subscriber_only_at_first() {
    let mut topology = Topology::empty(1);
    let replicas = ["a", "b"].map(|machine| topology.add_node(NodeSpec::new(Role::Router, "", machine)));
    topology.shards = RangeMap::even(vec![replicas.into()]);
    let mut subscriber = Subscriber::new(Arc::new(topology), Config::default());
    subscriber.subscribe(vec![KeyRange::all()], Some(Epoch(0)));
    let mut context = Context::new(NodeId(6), 0, Waker::noop().clone());
    let (mut sessions, mut position, mut longest_lag) = (BTreeMap::new(), Epoch(0), 0);
    for millis in (0..3_000).step_by(10) {
        context.now = Time::ZERO + Duration::from_millis(millis);
        for (&session, (router, sent)) in &mut sessions {
            if *router != replicas[0] || millis % 200 == 0 {
                let (after, through) = (std::mem::replace(sent, Epoch(millis)), Epoch(millis));
                let batch = Batch { session, after, through, ..Batch::default() };
                subscriber.receive(*router, FromRouter::Batch(batch), &mut context);
            }
        }
        while let Some(event) = subscriber.poll() {
            if let Event::Batch { through, .. } = event {
                position = through;
            }
        }
        longest_lag = if millis < 1_000 { 0 } else { longest_lag.max(millis - position.0) };
        subscriber.tick(&mut context);
        for (router, message) in context.outbox.drain(..) {
            match message {
                Message::ToRouter(ToRouter::Subscribe(it)) => {
                    sessions.entry(it.session).or_insert((router, it.after.epoch));
                }
                Message::ToRouter(ToRouter::Unsubscribe { session }) => _ = sessions.remove(&session),
                _ => {}
            }
        }
    }
    assert_eq!(longest_lag, 0);
}
