//! Transactions that take their rows in one order are never in a deadlock, whatever order we lock them in.

use futures_util::future::{join, join_all};
use protocol::row::{self, Cell, Columns};
use protocol::{Key, TableId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use simulator::Cluster;
use std::time::Duration;
use transaction::{Addition, Database, Error, Isolation, LockMode, Result, Transaction, Wait};

const ACCOUNTS: u8 = 4;

/// Rising accounts have falling keys, as hashing gives some pairs. They lie at both checkers.
fn key(account: u8) -> Key {
    Key::new(250 - 70 * account, TableId::FIRST_FOR_SQL, &[])
}

fn open_bank() -> (Cluster, Database) {
    let mut cluster = Cluster::start();
    let database = cluster.add_gateway();
    let transaction = database.begin(Isolation::Snapshot);
    for account in 0..ACCOUNTS {
        transaction.put(key(account), row::from_cells([Cell::integer(0)])).unwrap();
    }
    cluster.block_on(transaction.commit()).unwrap();
    (cluster, database)
}

async fn balance(transaction: &Transaction, account: u8, columns: Columns) -> Result<i128> {
    let stored = transaction.get(&[key(account)], columns).await?.remove(0).unwrap();
    let Some(Ok(Cell::Number { mantissa, .. })) = row::cells(&stored).next() else { panic!("{stored:?}") };
    Ok(mantissa)
}

/// `SET balance = balance + 1`, which takes no lock.
async fn add(transaction: &Transaction, account: u8) -> Result<()> {
    let seen = balance(transaction, account, Columns::NONE).await?;
    transaction.add(key(account), &[Addition { column: 0, amount: 1, seen, allowed: 0..=i64::MAX.into() }])
}

/// One statement that locks these accounts, and adds one to each.
async fn update(transaction: &Transaction, accounts: &[u8]) -> Result<()> {
    let keys: Vec<Key> = accounts.iter().copied().map(key).collect();
    transaction.begin_statement();
    loop {
        match transaction.lock(&keys, LockMode::Write, Wait::Forever).await {
            Err(Error::Rerun) => {}
            locked => break locked?,
        }
    }
    for &account in accounts {
        let sum = balance(transaction, account, Columns::ALL).await? + 1;
        transaction.put(key(account), row::from_cells([Cell::integer(sum as i64)]))?;
    }
    transaction.end_statement();
    Ok(())
}

#[test]
fn deltas_that_queue_at_commit_give_way_to_a_transfer_that_locks_in_order() {
    let (mut cluster, database) = open_bank();
    let clock = cluster.clock();
    let pause = async || clock.sleep(Duration::from_millis(50)).await;
    let [deltas, earlier, later] = [(); 3].map(|()| database.begin(Isolation::Snapshot));
    cluster.block_on(update(&earlier, &[1])).unwrap();
    let others = async {
        pause().await;
        // The deltas are queueing for account 1. By the time that they have it, account 0 is taken.
        update(&later, &[0]).await?;
        drop(earlier);
        pause().await;
        update(&later, &[1]).await?;
        later.commit().await.map(drop)
    };
    let add_to_both = async {
        add(&deltas, 0).await?;
        add(&deltas, 1).await?;
        deltas.commit().await.map(drop)
    };
    assert_eq!(cluster.block_on(join(add_to_both, others)), (Ok(()), Ok(())));
}

#[test]
fn a_delta_and_then_a_lock_is_a_conflict_and_no_deadlock() {
    let (mut cluster, database) = open_bank();
    let [mixed, rival] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    let outcomes = cluster.block_on(async {
        add(&mixed, 0).await.unwrap();
        update(&mixed, &[1]).await.unwrap();
        update(&rival, &[0]).await.unwrap();
        let finish = async move {
            update(&rival, &[1]).await?;
            rival.commit().await.map(drop)
        };
        join(async move { mixed.commit().await.map(drop) }, finish).await
    });
    assert!(matches!(outcomes, (Err(Error::Conflict(_)), Ok(()))), "{outcomes:?}");
}

async fn lock_as_asked(transaction: &Transaction, account: u8, mode: LockMode) -> Result<()> {
    transaction.lock(&[key(account)], mode, Wait::Forever).await
}

#[test]
fn a_lock_that_the_client_asked_for_is_not_given_away() {
    let (mut cluster, database) = open_bank();
    let clock = cluster.clock();
    let [mixed, rival] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    cluster.block_on(async {
        add(&mixed, 0).await.unwrap();
        lock_as_asked(&mixed, 1, LockMode::Update).await.unwrap();
        update(&rival, &[0]).await.unwrap();
        let fail = async move {
            assert_eq!(update(&mixed, &[0]).await, Err(Error::Conflict(key(0))));
            clock.sleep(Duration::from_secs(1)).await;
            assert!(mixed.holds_exclusively(&key(1)));
        };
        assert_eq!(join(fail, update(&rival, &[1])).await.1, Ok(()));
    });
}

#[test]
fn of_two_that_both_lock_late_and_can_give_nothing_away_one_fails() {
    let (mut cluster, database) = open_bank();
    let cross = async |own: u8| {
        let transaction = database.begin(Isolation::Snapshot);
        add(&transaction, 1 - own).await?;
        lock_as_asked(&transaction, own, LockMode::Update).await?;
        update(&transaction, &[1 - own]).await
    };
    let outcomes = cluster.block_on(join(cross(0), cross(1)));
    assert!(matches!(outcomes, (Err(Error::Conflict(_)), _) | (_, Err(Error::Conflict(_)))), "{outcomes:?}");
}

#[test]
fn a_delta_that_queues_at_commit_lets_a_sharer_pass_for_whom_the_holder_waits() {
    let (mut cluster, database) = open_bank();
    let clock = cluster.clock();
    let [holder, deltas, sharer] = [(); 3].map(|()| database.begin(Isolation::Snapshot));
    let began = clock.now();
    cluster.block_on(async {
        lock_as_asked(&holder, 0, LockMode::Share).await.unwrap();
        update(&sharer, &[1]).await.unwrap();
        add(&deltas, 0).await.unwrap();
        let share = async {
            clock.sleep(Duration::from_millis(50)).await;
            lock_as_asked(&sharer, 0, LockMode::Share).await.map(|()| drop(sharer))
        };
        let go_on = async move { update(&holder, &[1]).await };
        let (committed, others) = join(deltas.commit(), join(share, go_on)).await;
        assert_eq!((committed.map(drop), others), (Ok(()), (Ok(()), Ok(()))));
    });
    assert!(clock.now() - began < Duration::from_secs(4), "{:?}", clock.now() - began);
}

/// Runs a statement that locks accounts 0 and 1 while a rival holds account 0, and then wants account `next`.
/// The statement's transaction has already written account 3.
fn lock_two_against_a_rival_who_wants(next: u8) -> (Result<()>, Result<()>) {
    let (mut cluster, database) = open_bank();
    let clock = cluster.clock();
    let [rival, both] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    cluster.block_on(async {
        update(&rival, &[0]).await.unwrap();
        update(&both, &[3]).await.unwrap();
        let finish = async move {
            clock.sleep(Duration::from_millis(50)).await;
            update(&rival, &[next]).await?;
            rival.commit().await.map(drop)
        };
        join(async move { update(&both, &[0, 1]).await }, finish).await
    })
}

#[test]
fn a_statement_that_locks_two_rows_at_once_gives_way_to_one_that_locks_them_in_turn() {
    assert_eq!(lock_two_against_a_rival_who_wants(1), (Ok(()), Ok(())));
}

#[test]
fn a_real_deadlock_with_such_a_statement_is_still_found() {
    assert_eq!(lock_two_against_a_rival_who_wants(3), (Err(Error::Deadlock(key(0))), Ok(())));
}

#[test]
fn no_mixture_of_transfers_in_order_is_a_deadlock() {
    let (mut cluster, database) = open_bank();
    let clock = cluster.clock();
    let transfer = async |random: &mut SmallRng| {
        let first = random.random_range(0..ACCOUNTS - 1);
        let accounts = [first, random.random_range(first + 1..ACCOUNTS)];
        let transaction = database.begin(Isolation::Snapshot);
        if random.random_ratio(1, 5) {
            update(&transaction, &accounts).await?;
        } else {
            for account in accounts {
                match random.random() {
                    true => add(&transaction, account).await?,
                    false => update(&transaction, &[account]).await?,
                }
                clock.sleep(Duration::from_millis(random.random_range(0..10))).await;
            }
        }
        transaction.commit().await
    };
    let client = async |seed| {
        let (mut random, mut commits) = (SmallRng::seed_from_u64(seed), 0);
        for _ in 0..100 {
            match transfer(&mut random).await {
                Ok(_) => commits += 1,
                Err(error) => assert!(matches!(error, Error::Conflict(_)), "{error:?}"),
            }
        }
        commits
    };
    let commits: i128 = cluster.block_on(join_all((0..6).map(client))).into_iter().sum();
    let reader = database.begin(Isolation::Snapshot);
    let read = |account| cluster.block_on(balance(&reader, account, Columns::ALL)).unwrap();
    assert_eq!((0..ACCOUNTS).map(read).sum::<i128>(), 2 * commits);
    assert!(commits > 300, "only {commits} of 600 transfers committed");
}
