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
        (NodeId(id), NodeSpec::new(Role::Router, address, machine))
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

/// The first router is its home.
fn subscriber_of_two_routers() -> (Subscriber, [NodeId; 2], Context) {
    let mut topology = Topology::empty(1);
    let replicas = ["a", "b"].map(|machine| topology.add_node(NodeSpec::new(Role::Router, "", machine)));
    topology.shards = RangeMap::even(vec![replicas.into()]);
    let mut subscriber = Subscriber::new(Arc::new(topology), Config::default());
    subscriber.subscribe(vec![KeyRange::all()], Some(Epoch(0)));
    (subscriber, replicas, Context::new(NodeId(6), 0, Waker::noop().clone()))
}

/// Each router sends what it has `reached`, and hears the subscriber. Returns the epoch to which that brings it, if any.
fn exchange(
    subscriber: &mut Subscriber,
    sessions: &mut BTreeMap<u64, (NodeId, Epoch)>,
    reached: impl Fn(NodeId) -> Option<Epoch>,
    context: &mut Context,
) -> Option<Epoch> {
    for (&session, (router, sent)) in &mut *sessions {
        if let Some(through) = reached(*router).filter(|through| through > sent) {
            let batch =
                Batch { session, after: std::mem::replace(sent, through), through, ..Batch::default() };
            subscriber.receive(*router, FromRouter::Batch(batch), context);
        }
    }
    let mut position = None;
    while let Some(event) = subscriber.poll() {
        if let Event::Batch { through, .. } = event {
            position = Some(through);
        }
    }
    subscriber.tick(context);
    for (router, message) in context.outbox.drain(..) {
        match message {
            Message::ToRouter(ToRouter::Subscribe(it)) => {
                sessions.entry(it.session).or_insert((router, it.after.epoch));
            }
            Message::ToRouter(ToRouter::Unsubscribe { session }) => _ = sessions.remove(&session),
            _ => {}
        }
    }
    position
}

/// Cuts come every 10 ms. The home router passes on what it has only every 200 ms, and its peer router at once.
#[test]
fn a_router_that_keeps_lapsing_holds_up_its_subscriber_only_at_first() {
    let (mut subscriber, [home, _], mut context) = subscriber_of_two_routers();
    let (mut sessions, mut position, mut longest_lag) = (BTreeMap::new(), Epoch(0), 0);
    for millis in (0..3_000).step_by(10) {
        context.now = Time::ZERO + Duration::from_millis(millis);
        let reached = |router| (router != home || millis % 200 == 0).then_some(Epoch(millis));
        position = exchange(&mut subscriber, &mut sessions, reached, &mut context).unwrap_or(position);
        longest_lag = if millis < 1_000 { 0 } else { longest_lag.max(millis - position.0) };
    }
    assert_eq!(longest_lag, 0);
}

/// Cuts come every 2 ms. From the first second to the fourth, the home router passes them on 6 ms late.
#[test]
fn a_stream_leaves_a_router_that_is_only_slow_and_comes_back() {
    let (mut subscriber, [home, other], mut context) = subscriber_of_two_routers();
    let (mut sessions, mut position, mut batches) = (BTreeMap::new(), Epoch(0), 0);
    for millis in (0..10_000).step_by(2) {
        context.now = Time::ZERO + Duration::from_millis(millis);
        let lag = if (1_000..4_000).contains(&millis) { 6 } else { 0 };
        let reached = |router| Some(Epoch(if router == home { millis - lag } else { millis }));
        batches += sessions.len();
        position = exchange(&mut subscriber, &mut sessions, reached, &mut context).unwrap_or(position);
        assert!(
            position == Epoch(millis) || (1_000..1_600).contains(&millis),
            "at {millis} ms it has {position}"
        );
        let uses = |wanted| sessions.values().any(|(router, _)| *router == wanted);
        assert!(uses(other) || !(1_600..4_000).contains(&millis), "at {millis} ms: {sessions:?}");
        assert!(uses(home) || (1_000..8_000).contains(&millis), "at {millis} ms: {sessions:?}");
    }
    assert!(batches < 5_250, "{batches} batches for 5,000 cuts");
}
