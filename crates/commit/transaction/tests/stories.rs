//! A gateway between a router that has nothing to tell and a checker that follows a script.

use futures_util::FutureExt;
use protocol::message::check::{FromChecker, Refusal, Reply, ToChecker};
use protocol::message::stream::{Batch, FromRouter, ToRouter};
use protocol::*;
use std::pin::pin;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use transaction::{Config, Database, Error, Isolation};

const TURN: Duration = Duration::from_millis(10);

fn key(name: u8) -> Key {
    Key::new(0, TableId::FIRST_FOR_SQL, &[name])
}

/// Commits two rows. The checker grants each lock request after `wait`, and refuses each attempt as
/// `refuse` says. Returns the error, and how many attempts were made.
fn commit(wait: Duration, refuse: impl Fn(usize) -> Refusal) -> (Error, usize) {
    let mut topology = Topology::empty(1);
    let [router, checker] =
        [Role::Router, Role::Checker].map(|role| topology.add_node(NodeSpec::new(role, "", "")));
    topology.shards = RangeMap::even(vec![vec![router]]);
    topology.checkers = RangeMap::even(vec![Some(PartitionOwner { node: checker, incarnation: 1 })]);
    let mut context = Context::new(NodeId::visitor(1), 1, Waker::noop().clone());
    let mut database = Database::new(context.me, Arc::new(topology), Config::default());
    let transaction = database.begin(Isolation::Snapshot);
    let mut commit = pin!(async {
        (0..2).try_for_each(|name| transaction.put(key(name), Default::default()))?;
        transaction.commit().await
    });
    let (mut epoch, mut subscription, mut attempts, mut turn_comes) = (Epoch(1), None, 0, Time::ZERO);
    while context.now < Time::ZERO + Duration::from_secs(600) {
        if let Some(result) = commit.as_mut().now_or_never() {
            return (result.unwrap_err(), attempts);
        }
        context.now = context.now + TURN;
        database.tick(&mut context).unwrap();
        for (to, message) in std::mem::take(&mut context.outbox) {
            let reply = match message {
                Message::ToRouter(ToRouter::Subscribe(subscribe)) => {
                    subscription = Some((subscribe.session, subscribe.after.epoch));
                    continue;
                }
                Message::ToRouter(ToRouter::GetSnapshot { request, .. }) => {
                    FromRouter::Snapshot { request, snapshot: protocol::message::cut::Snapshot::at(epoch) }
                        .into()
                }
                Message::ToChecker(ToChecker::Check(check)) => {
                    (attempts, turn_comes) = (attempts + 1, context.now + wait);
                    FromChecker::Checked {
                        attempt: check.attempt,
                        revision: check.revision,
                        result: Err(refuse(attempts)),
                    }
                    .into()
                }
                Message::ToChecker(ToChecker::Ask { id, .. }) => {
                    let blocked = Reply::Blocked { key: key(0), chain: Vec::new() };
                    FromChecker::Reply {
                        id,
                        reply: if context.now < turn_comes {
                            blocked
                        } else {
                            Reply::Granted(Default::default())
                        },
                    }
                    .into()
                }
                _ => continue,
            };
            database.receive(to, reply, &mut context);
        }
        epoch = epoch.after(TURN);
        if let Some((session, position)) = &mut subscription {
            let (session, after) = (*session, std::mem::replace(position, epoch));
            let batch = Batch { session, after, through: epoch, ..Batch::default() };
            database.receive(router, FromRouter::Batch(batch).into(), &mut context);
        }
    }
    panic!("the commit never ends, after {attempts} attempts");
}

#[test]
fn a_commit_that_loses_a_lock_grant_gives_up() {
    let outcome = commit(Duration::from_millis(50), |attempt| Refusal::Locked(key(attempt as u8 % 2)));
    assert_eq!(outcome, (Error::Conflict(key(1)), 3));
}

#[test]
fn a_commit_waits_as_long_as_it_takes_for_its_first_lock_grant_at_each_row() {
    let refusals =
        [Refusal::NotNow, Refusal::Locked(key(0)), Refusal::Locked(key(1)), Refusal::NotNow, Refusal::TooOld];
    let outcome = commit(Duration::from_secs(60), |attempt| refusals[attempt - 1].clone());
    assert_eq!(outcome, (Error::SnapshotTooOld, refusals.len()));
}

#[test]
fn a_read_that_has_waited_before_runs_out_of_time_ahead_of_those_in_front_of_it() {
    let mut context = Context::new(NodeId::visitor(1), 1, Waker::noop().clone());
    let mut database = Database::new(context.me, Arc::new(Topology::empty(1)), Config::default());
    let [first, second] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    second.count_wait(Duration::from_secs(1));
    let mut snapshots = [pin!(first.snapshot()), pin!(second.snapshot())];
    let mut poll = || snapshots.each_mut().map(|it| it.as_mut().now_or_never());
    poll();
    for seconds in [0, 1] {
        context.now = Time::ZERO + Duration::from_secs(seconds);
        database.tick(&mut context).unwrap();
    }
    assert_eq!(poll(), [None, Some(Err(Error::Unavailable("a snapshot")))]);
}

#[test]
fn a_read_that_has_waited_before_waits_for_admission_only_as_long_as_it_has_left() {
    let mut context = Context::new(NodeId::visitor(1), 1, Waker::noop().clone());
    let mut config = Config::default();
    config.admission.permits = 0;
    let mut database = Database::new(context.me, Arc::new(Topology::empty(1)), config);
    let transaction = database.begin(Isolation::Snapshot);
    transaction.count_wait(Duration::from_millis(1500));
    let mut snapshot = pin!(transaction.snapshot());
    for millis in [0, 500] {
        assert_eq!(snapshot.as_mut().now_or_never(), None);
        context.now = Time::ZERO + Duration::from_millis(millis);
        database.tick(&mut context).unwrap();
    }
    assert_eq!(snapshot.now_or_never(), Some(Err(Error::Overloaded)));
}
