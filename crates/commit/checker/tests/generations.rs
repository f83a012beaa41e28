//! What a checker makes of a generation that it has not heard of.

use checker::{Checker, Config};
use protocol::message::check::*;
use protocol::message::stream::FromRouter;
use protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

const CHECKER: NodeId = NodeId(1);
const ROUTER: NodeId = NodeId(2);

/// Whether it answers a lock request before its stream has reached a generation that has come after `previous`, and that
/// leaves it the keys which it had in generation 0.
fn answers_at_once(previous: Generation) -> bool {
    let seed = Topology {
        nodes: BTreeMap::from([(ROUTER, NodeSpec::new(Role::Router, "", ""))]),
        shards: RangeMap::even(vec![vec![ROUTER]]),
        ..Topology::empty(0)
    };
    let checkers = RangeMap::even(vec![Some(PartitionOwner { node: CHECKER, incarnation: 7 })]);
    let first = Topology { version: 1, generation: Generation(0), checkers, ..seed.clone() };
    let succession = Succession { from: previous, ..Succession::default() };
    let later = Topology { version: 3, generation: Generation(12), succession, ..first.clone() };
    let mut checker = Checker::new(Arc::new(seed), 7, Config::default());
    let context = &mut Context::new(CHECKER, 0, Waker::noop().clone());
    for topology in [first, later] {
        checker.receive(
            ROUTER,
            FromRouter::Topology(TopologyUpdate::Whole(Arc::new(topology))).into(),
            context,
        );
        checker.tick(context).unwrap();
    }
    let gateway = NodeId::visitor(1);
    let request = LockRequest {
        transaction: TransactionId { began: Epoch(0), number: 1, gateway },
        snapshot: Epoch(0),
        mode: QueueMode::Exclusive,
        keys: vec![Key::new(0, TableId::FIRST_FOR_USERS, b"seat")],
        holds_contested_row: false,
        passes_hints: false,
        is_internal: false,
        precedence: Precedence::None,
    };
    let question = Question::Lock { request, wait: WaitLimit::None, check: None };
    checker.receive(gateway, ToChecker::Ask { id: 1, question }.into(), context);
    checker.tick(context).unwrap();
    context.outbox.iter().any(|(to, _)| *to == gateway)
}

#[test]
fn after_a_missed_generation_no_lock_is_granted_until_its_commits_have_been_read() {
    assert_eq!([Generation(0), Generation(7)].map(answers_at_once), [true, false]);
}
