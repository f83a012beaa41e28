//! What locks save, which no promise depends on and so no oracle would miss.

use bytes::Bytes;
use futures_util::future::{join, join_all, select, try_join_all};
use protocol::message::check::ToChecker;
use protocol::row::{self, Columns};
use protocol::{Key, Message, Node, Role, TableId, Time};
use simulator::{Clock, Cluster, Disturbance, Effect};

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use transaction::{Database, Error, Isolation, LockMode, Savepoint, Transaction, Wait};

fn key(number: u8) -> Key {
    Key::new(number, TableId::FIRST_FOR_SQL, &[])
}

/// As a statement does.
async fn write(transaction: &Transaction, number: u8) -> Result<(), Error> {
    transaction.request_locks_ahead(&[key(number)], LockMode::Write);
    transaction.lock(&[key(number)], LockMode::Write, Wait::Forever).await?;
    transaction.put(key(number), Bytes::new())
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
        waiter.request_locks_ahead(&keys, LockMode::Write);
        assert_eq!(waiter.get(&keys, Columns::ALL).await, Ok(vec![Some(row)]));
        assert_eq!(waiter.lock(&keys, LockMode::Write, Wait::Forever).await, Ok(()));
    });
}

/// Its gateway has heard of a later commit by the time that the checker's news comes.
#[test]
fn a_waiter_moves_no_further_than_the_rows_that_it_was_sent() {
    let mut cluster = Cluster::start();
    let (near, far, keys) = (cluster.add_gateway(), cluster.add_gateway(), [key(1)]);
    let set = async |number, value| {
        let writer = near.begin(Isolation::Snapshot);
        writer.put(key(number), row::from_cells([row::Cell::integer(value)])).unwrap();
        writer.commit().await.unwrap();
    };
    cluster.block_on(set(2, 1));
    let waiter = far.begin(Isolation::Snapshot);
    cluster.block_on(waiter.get(&[key(2)], Columns::only(0))).unwrap();
    waiter.begin_statement();
    cluster.block_on(set(1, 1));
    slow_checker(&mut cluster, &far, Duration::from_millis(15));
    let later = async {
        near.sleep(Duration::from_millis(3)).await;
        set(2, 2).await;
    };
    let (waited, ()) = cluster.block_on(join(waiter.lock(&keys, LockMode::Write, Wait::Forever), later));
    assert_eq!(waited, Err(Error::Rerun), "what it has read changed only later");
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
fn so_is_its_reply_to_a_refresh() {
    let mut cluster = Cluster::start();
    let (database, keys) = (cluster.add_gateway(), [key(1)]);
    let [writer, reader] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    cluster.block_on(reader.get(&[key(2)], Columns::ALL)).unwrap();
    reader.begin_statement();
    writer.put(key(1), Bytes::new()).unwrap();
    cluster.block_on(writer.commit()).unwrap();
    cluster.world.checker_message_cost = Duration::from_millis(55);
    assert_eq!(cluster.block_on(reader.lock(&keys, LockMode::Write, Wait::Forever)), Err(Error::Rerun));
}

#[test]
fn a_crowd_waits_in_its_gateway_for_a_checker_that_is_behind() {
    send_a_crowd(None);
}

#[test]
fn a_crowd_waits_whenever_it_comes() {
    for millis in (1..150).step_by(6).chain([57, 233, 1000, 3000]) {
        send_a_crowd(Some(Duration::from_millis(millis)));
    }
}

fn send_a_crowd(delay: Option<Duration>) {
    let mut cluster = Cluster::start();
    let database = cluster.add_gateway();
    if let Some(delay) = delay {
        println!("after {delay:?}");
        cluster.block_on(cluster.clock().sleep(delay));
    }
    cluster.world.checker_message_cost = Duration::from_millis(1);
    let buy = async |number: u16| {
        let keys = [Key::new(0, TableId::FIRST_FOR_SQL, &number.to_be_bytes())];
        let transaction = database.begin_internal();
        transaction.lock(&keys, LockMode::Write, Wait::Forever).await?;
        transaction.put(keys[0].clone(), Bytes::new())?;
        transaction.commit().await
    };
    cluster.block_on(buy(0)).unwrap();
    let generation = database.topology().generation;
    cluster.block_on(try_join_all((1..1000).map(buy))).unwrap();
    assert_eq!(database.topology().generation, generation, "the checker fell silent");
}

/// Whether a checker loses its partition when checks that take it 0.8 s reach it in the same moment.
fn is_replaced_in_a_crowd_of_checks(longest_turn: Duration) -> bool {
    let mut cluster = Cluster::start_adjusted(|settings| settings.checker.longest_turn = longest_turn);
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    cluster.world.checker_message_cost = Duration::from_micros(400);
    let mut commit_at_once = |numbers: std::ops::Range<u16>| {
        let inserts = Vec::from_iter(numbers.map(|number| {
            let transaction = database.begin_internal();
            transaction
                .put(Key::new(0, TableId::FIRST_FOR_SQL, &number.to_be_bytes()), Bytes::new())
                .unwrap();
            transaction
        }));
        cluster.block_on(try_join_all(inserts.iter().map(Transaction::snapshot))).unwrap();
        let commits = inserts.into_iter().map(async |transaction| transaction.commit().await);
        cluster.block_on(futures_util::future::join_all(commits));
        cluster.block_on(clock.sleep(Duration::from_millis(300)));
        database.topology().generation
    };
    // It has to learn what a request costs.
    let before = (0..10).map(|round| commit_at_once(30 * round..30 * (round + 1))).max();
    Some(commit_at_once(1_000..2_000)) != before
}

#[test]
fn short_turns_keep_a_checker_in_its_place_in_a_crowd_of_checks() {
    assert!(is_replaced_in_a_crowd_of_checks(Duration::MAX), "the crowd is too small to show anything");
    assert!(!is_replaced_in_a_crowd_of_checks(checker::Config::default().longest_turn));
}

#[test]
fn inserts_wait_in_their_gateway_for_a_checker_that_is_behind() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    cluster.world.checker_message_cost = Duration::from_micros(250);
    let (end, inserted) = (clock.now() + Duration::from_secs(6), Cell::new(0_u32));
    let insert = async |_| {
        while clock.now() < end {
            let (transaction, number) =
                (database.begin(Isolation::Snapshot), inserted.replace(inserted.get() + 1));
            transaction.put(Key::new(0, TableId::FIRST_FOR_SQL, &number.to_be_bytes()), Bytes::new())?;
            transaction.commit().await?;
        }
        Ok::<_, Error>(())
    };
    // It holds a row, and so never waits for a permit. Each further lock takes it a round trip.
    let holder = async {
        let transaction = database.begin(Isolation::Snapshot);
        write(&transaction, 1).await.unwrap();
        clock.sleep(Duration::from_secs(2)).await;
        let began = clock.now();
        for number in 2..42 {
            let keys = [Key::new(0, TableId::FIRST_FOR_SQL, &[number; 5])];
            transaction.lock(&keys, LockMode::Write, Wait::Forever).await.unwrap();
        }
        (clock.now() - began) / 40
    };
    let (round_trip, inserts) = cluster.block_on(join(holder, try_join_all((0..1_000).map(insert))));
    inserts.unwrap();
    assert!(round_trip < Duration::from_millis(25), "a lock takes {round_trip:?}");
    assert!(inserted.get() > 10_000, "{} inserts, where the checker could make 12,000", inserted.get());
}

#[test]
fn a_lost_lock_is_a_conflict_and_no_deadlock() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let [sleeper, rival] = [&database, &cluster.add_gateway()].map(|it| it.begin(Isolation::Snapshot));
    cluster.block_on(write(&sleeper, 1)).unwrap();
    // Its renewals are lost for longer than its lease, while the rival wants its row.
    let to = vec![database.topology().checkers.get(&key(1)).1.unwrap().node];
    let (from, until) = (vec![sleeper.id().gateway], clock.now() + Duration::from_secs(1));
    cluster.world.network.disturb(Disturbance { from, to, effect: Effect::Lose { percent: 100 }, until });
    cluster.block_on(async {
        write(&rival, 1).await.unwrap();
        clock.sleep(Duration::from_secs(2)).await;
        write(&sleeper, 2).await.unwrap();
        let commit = async move { sleeper.commit().await };
        assert_eq!(join(commit, write(&rival, 2)).await, (Err(Error::Conflict(key(1))), Ok(())));
    });
}

/// An older transaction holds row 1, and waits for the younger's row 3. The younger gives that row up, by
/// going back to a savepoint in `give_way`, and must then be able to queue for it again.
fn queue_again_after(give_way: impl AsyncFnOnce(&Transaction, Savepoint, &Clock)) {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let [older, younger] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    cluster.block_on(async {
        write(&older, 1).await.unwrap();
        write(&younger, 2).await.unwrap();
        let savepoint = younger.savepoint();
        write(&younger, 3).await.unwrap();
        let wait = async {
            write(&older, 3).await.unwrap();
            clock.sleep(Duration::from_secs(1)).await;
            drop(older);
        };
        let come_back = async {
            give_way(&younger, savepoint, &clock).await;
            write(&younger, 3).await
        };
        assert_eq!(join(wait, come_back).await.1, Ok(()));
    });
}

#[test]
fn to_queue_behind_one_who_waited_for_us_is_no_deadlock() {
    queue_again_after(async |younger, savepoint, clock| {
        clock.sleep(Duration::from_secs(1)).await;
        younger.rollback_to(savepoint);
    });
}

#[test]
fn a_victim_that_tries_again_from_a_savepoint_is_in_no_deadlock() {
    queue_again_after(async |younger, savepoint, clock| {
        assert_eq!(write(younger, 1).await, Err(Error::Deadlock(key(1))));
        younger.rollback_to(savepoint);
        clock.sleep(Duration::from_millis(10)).await;
        younger.begin_statement();
    });
}

#[test]
fn nor_is_the_victim_of_a_long_ring() {
    for size in 2..=8 {
        let mut cluster = Cluster::start();
        let (database, clock) = (cluster.add_gateway(), cluster.clock());
        let victims = Cell::new(0);
        let take_part = async |own: u8| {
            let (transaction, next) = (database.begin(Isolation::Snapshot), (own + 1) % size);
            write(&transaction, 100 + own).await?;
            let savepoint = transaction.savepoint();
            write(&transaction, own).await?;
            clock.sleep(Duration::from_millis(20)).await;
            if write(&transaction, next).await.is_err() {
                victims.set(victims.get() + 1);
                transaction.rollback_to(savepoint);
                transaction.begin_statement();
                return write(&transaction, next).await;
            }
            clock.sleep(Duration::from_secs(1)).await;
            Ok(())
        };
        cluster.block_on(try_join_all((0..size).map(take_part))).unwrap();
        assert_eq!(victims.get(), 1, "in a ring of {size}");
    }
}

#[test]
fn a_deadlock_of_three_ends_the_youngest() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let transactions = [0, 100, 200].map(|own| (own, database.begin(Isolation::Snapshot)));
    transactions.iter().for_each(|(own, transaction)| cluster.block_on(write(transaction, *own)).unwrap());
    let began = clock.now();
    let take_next =
        async |(own, transaction)| write(&transaction, if own == 200 { 0 } else { own + 100 }).await;
    let results = cluster.block_on(join_all(transactions.map(take_next)));
    assert_eq!(results, [Ok(()), Ok(()), Err(Error::Deadlock(key(0)))]);
    assert!(clock.now() - began < Duration::from_secs(2), "{:?}", clock.now() - began);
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

#[test]
fn a_gateway_that_hears_nothing_does_not_keep_its_locks() {
    let mut cluster = Cluster::start();
    let [holder, rival] = [(); 2].map(|()| cluster.add_gateway().begin(Isolation::Snapshot));
    cluster.block_on(async {
        holder.snapshot().await.unwrap();
        write(&holder, 0).await.unwrap();
    });
    let (from, to) = (cluster.world.running(), vec![holder.id().gateway]);
    cluster.world.network.disturb(Disturbance { from, to, effect: Effect::Cut, until: Time::NEVER });
    let (row, wait) = ([key(0)], Wait::For(Duration::from_secs(8)));
    assert_eq!(cluster.block_on(rival.lock(&row, LockMode::Write, wait)), Ok(()));
}

/// Slows the replies about the keys of bucket 0.
fn slow_checker(cluster: &mut Cluster, database: &Database, by: Duration) {
    let probe = database.begin(Isolation::Snapshot);
    cluster.block_on(probe.snapshot()).unwrap();
    let from = vec![database.topology().checkers.get(&key(0)).1.unwrap().node];
    let (to, effect) = (vec![probe.id().gateway], Effect::Slow { by });
    cluster.world.network.disturb(Disturbance { from, to, effect, until: Time::NEVER });
}

fn row(number: u16) -> [Key; 1] {
    [Key::new(0, TableId::FIRST_FOR_SQL, &number.to_be_bytes())]
}

#[test]
fn a_checker_that_is_far_away_but_idle_holds_nobody_back() {
    let mut cluster = Cluster::start();
    let (database, clock, by) = (cluster.add_gateway(), cluster.clock(), Duration::from_millis(50));
    slow_checker(&mut cluster, &database, by);
    let lock = async |number: u16| {
        clock.sleep(Duration::from_micros(500) * number.into()).await;
        let (transaction, began) = (database.begin(Isolation::Snapshot), clock.now());
        transaction.lock(&row(number), LockMode::Write, Wait::Forever).await.unwrap();
        clock.now() - began
    };
    let waits = cluster.block_on(join_all((0..6000).map(lock)));
    let longest = waits[4000..].iter().max().unwrap();
    assert!(*longest < by * 3 / 2, "{longest:?}, after two seconds to open the window");
}

#[test]
fn a_newcomer_is_not_starved_by_those_who_pass_the_window() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let by = Duration::from_millis(120);
    slow_checker(&mut cluster, &database, by);
    let pass = async |number: u16| {
        clock.sleep(by * number.into() / 100).await;
        for _ in 0..100 {
            let wait = Wait::For(Duration::from_secs(10));
            database.begin(Isolation::Snapshot).lock(&row(number), LockMode::Write, wait).await.unwrap();
        }
    };
    let wait = async {
        clock.sleep(Duration::from_secs(1)).await;
        let (newcomer, began) = (database.begin(Isolation::Snapshot), clock.now());
        newcomer.lock(&row(0), LockMode::Write, Wait::Forever).await.unwrap();
        assert!(clock.now() - began < 5 * by, "a free row took {:?}", clock.now() - began);
    };
    cluster.block_on(join(join_all((1..100).map(pass)), wait));
}

#[test]
fn a_pick_that_dies_with_its_checker_is_put_to_the_next_process() {
    let mut cluster = Cluster::start();
    let (database, clock, key) = (cluster.add_gateway(), cluster.clock(), key(1));
    let transaction = database.begin(Isolation::Snapshot);
    cluster.block_on(transaction.snapshot()).unwrap();
    let topology = database.topology();
    let owner = topology.checkers.get(&key).1.unwrap().node;
    // So the question stays unread, and no standby takes the partition.
    cluster.pause(Role::Checker);
    let mut pick = pin!(transaction.hint_if_free(&key));
    cluster.block_on(select(pick.as_mut(), pin!(clock.sleep(Duration::from_millis(20)))));
    cluster.restart_node(owner);
    let restarted_at = clock.now();
    assert_eq!(cluster.block_on(pick), Ok(true));
    assert!(clock.now() - restarted_at < Duration::from_secs(1));
}
