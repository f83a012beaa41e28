//! What a checker says of the cuts that its answers depend on.

use checker::{Checker, Config};
use protocol::message::check::{FromChecker, ToChecker};
use protocol::message::sequence::{Request, ToOwner};
use protocol::{Basis, ClusterVersion, Context, Epoch, Key, Message, Node, NodeId, Topology};
use std::sync::Arc;
use std::task::Waker;

#[test]
fn an_owner_names_the_newest_cut_of_any_who_may_have_supplied_it() {
    let topology = Topology { cluster_version: ClusterVersion::V10, ..Topology::empty(1) };
    let mut checker = Checker::new(Arc::new(topology), 1, Config::default());
    let mut context = Context::new(NodeId(1), 1, Waker::noop().clone());
    let named = [9, 3].map(|epoch| {
        let request = ToOwner { id: epoch, key: Key::default(), request: Request::Draw(1) };
        let basis = Basis { epoch: Epoch(epoch), ..Basis::default() };
        checker.receive(
            NodeId::visitor(epoch),
            ToChecker::BasedSequence(request, basis).into(),
            &mut context,
        );
        match context.outbox.pop() {
            Some((_, Message::FromChecker(FromChecker::BasedSequence(_, basis)))) => basis.epoch.0,
            other => panic!("{other:?} is no owner's answer"),
        }
    });
    assert_eq!(named, [9, 9]);
}
