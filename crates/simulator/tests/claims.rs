//! What claims save, which no promise depends on and so no oracle would miss.

use bytes::Bytes;
use futures_util::future::{join, join_all, select};
use protocol::message::check::ToChecker;
use protocol::row::Columns;
use protocol::{Key, Message, Node, Role, TableId};
use simulator::Cluster;
use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use transaction::{Error, Isolation, LockMode, Wait};

fn key(number: u8) -> Key {
    Key::new(number, TableId::FIRST_FOR_SQL, &[])
}

#[test]
fn a_waiter_runs_its_statement_again_without_asking_anyone() {
    let mut cluster = Cluster::start();
    let (database, keys, row) = (cluster.add_gateway(), [key(1)], Bytes::from_static(b"sold"));
    let [holder, waiter] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    cluster.block_on(async {
        waiter.snapshot().await.unwrap();
        holder.lock(&keys, LockMode::Write, Wait::Forever).await.unwrap();
        holder.put(key(1), row.clone()).unwrap();
        let (waited, _) = join(waiter.lock(&keys, LockMode::Write, Wait::Forever), holder.commit()).await;
        assert_eq!(waited, Err(Error::Rerun));
    });
    [Role::Storage, Role::Checker].into_iter().for_each(|role| cluster.pause(role));
    cluster.block_on(async {
        waiter.claim_ahead(&keys, LockMode::Write);
        assert_eq!(waiter.get(&keys, Columns::ALL).await, Ok(vec![Some(row)]));
        assert_eq!(waiter.lock(&keys, LockMode::Write, Wait::Forever).await, Ok(()));
    });
}

#[test]
fn a_waiter_seldom_asks_again() {
    let mut cluster = Cluster::start();
    let (database, clock, keys) = (cluster.add_gateway(), cluster.clock(), [key(1)]);
    let [holder, waiter] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    cluster.block_on(holder.lock(&keys, LockMode::Write, Wait::Forever)).unwrap();
    let questions = Rc::new(Cell::new(0));
    let count = questions.clone();
    cluster.world.wiretap = Box::new(move |_, _, message| {
        count.set(count.get() + u32::from(matches!(message, Message::ToChecker(ToChecker::Ask { .. }))));
    });
    let hold = async {
        clock.sleep(Duration::from_secs(4)).await;
        drop(holder);
    };
    assert_eq!(cluster.block_on(join(waiter.lock(&keys, LockMode::Write, Wait::Forever), hold)).0, Ok(()));
    assert!(questions.get() <= 20, "{} questions", questions.get());
}

#[test]
fn a_checker_that_is_behind_is_heard_all_the_same() {
    let mut cluster = Cluster::start();
    let transaction = cluster.add_gateway().begin(Isolation::Snapshot);
    cluster.block_on(transaction.snapshot()).unwrap();
    cluster.world.checker_message_cost = Duration::from_millis(55);
    assert_eq!(cluster.block_on(transaction.lock(&[key(1)], LockMode::Write, Wait::Forever)), Ok(()));
}

#[test]
fn large_commits_take_turns() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let commit = async |number| {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.put(key(number), vec![0; 300_000].into()).unwrap();
        transaction.commit().await.unwrap();
    };
    let watch = async {
        loop {
            let metrics = database.report().metrics;
            let (_, pending) = metrics.iter().find(|(name, _)| name == "gateway_attempts_pending").unwrap();
            assert!(*pending <= 8, "{pending} at once, in four lanes of two seats");
            clock.sleep(Duration::from_micros(100)).await;
        }
    };
    cluster.block_on(select(pin!(join_all((0..=255).step_by(8).map(commit))), pin!(watch)));
}
