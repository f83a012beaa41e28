//! A write set goes to the least busy journal, and calm journals do not take turns.

use futures_util::FutureExt;
use protocol::{JournalSpec, Key, Message, NodeId, TableId, row};
use simulator::{Cluster, Dice};
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use transaction::{Cadence, Database, Isolation};

const MILLISECOND: Duration = Duration::from_millis(1);

/// One gateway's thread with about 1,500 commits a second, and four journals.
struct Sale {
    cluster: Cluster,
    /// The leader to which each entry was appended.
    appends: Rc<RefCell<Vec<NodeId>>>,
}

impl Sale {
    /// The journals' leaders are spread over the first four of so many `gateways`, and this is the `seller`-th.
    fn open(gateways: usize, seller: usize) -> Sale {
        let mut cluster = Cluster::start_with_gateways(gateways, 4, |_| {});
        let client = |database: Database, number| async move {
            let (cadence, mut dice) = (Cadence::default(), Dice::new(number));
            loop {
                database.sleep(dice.millis(0..=200)).await;
                database.note_begin(&cadence);
                let (transaction, number) = (database.begin(Isolation::Snapshot), dice.number());
                let key = Key::new(number as u8, TableId::FIRST_FOR_SQL, &number.to_be_bytes());
                transaction.put(key, row::from_cells([])).unwrap();
                database.note_commit(&cadence);
                transaction.commit().await.unwrap();
            }
        };
        cluster.add_thread(&format!("gateway{seller}"), |database| {
            (0..170).map(|number| client(database.clone(), number).boxed_local()).collect()
        });
        let appends = Rc::new(RefCell::new(Vec::new()));
        let (record, mut oracle) =
            (appends.clone(), std::mem::replace(&mut cluster.world.wiretap, Box::new(|_, _, _| {})));
        cluster.world.wiretap = Box::new(move |from, to, message| {
            oracle(from, to, message);
            record.borrow_mut().extend(matches!(message, Message::BasedAppend(_)).then_some(to));
        });
        let mut sale = Sale { cluster, appends };
        sale.pass(600);
        sale
    }

    /// Returns the leaders of the appends that were made meanwhile.
    fn pass(&mut self, millis: u32) -> Vec<NodeId> {
        self.cluster.block_on(self.cluster.clock().sleep(millis * MILLISECOND));
        self.appends.take()
    }

    fn journal_in_use(&mut self) -> JournalSpec {
        let leader = *self.pass(20).last().expect("it is busy");
        self.cluster
            .topology()
            .journals
            .values()
            .find(|it| it.replicas[0] == leader)
            .expect("it leads")
            .clone()
    }
}

/// With two leaders on the gateway's machine, with one, and with none.
const LAYOUTS: [(usize, usize); 3] = [(2, 0), (4, 0), (5, 4)];

fn percent_at(leader: NodeId, appends: &[NodeId]) -> usize {
    100 * appends.iter().filter(|it| **it == leader).count() / appends.len()
}

#[test]
fn calm_journals_do_not_take_turns() {
    for (gateways, seller) in LAYOUTS {
        let changes = Sale::open(gateways, seller).pass(2_000).windows(2).filter(|it| it[0] != it[1]).count();
        println!("{changes} changes in the time of one shift, beside {gateways} gateways");
        assert!(changes <= 4, "{changes} changes among 3,000 appends");
    }
}

#[test]
fn a_journal_that_is_slowed_by_degrees_loses_nine_tenths_of_its_appends_within_100_ms() {
    for (gateways, seller) in LAYOUTS {
        let mut sale = Sale::open(gateways, seller);
        let replicas = sale.journal_in_use().replicas;
        // Its syncs take a quarter of a millisecond longer every 5 ms, which is too gradual for any timeout.
        for step in 1..=20 {
            sale.cluster
                .world
                .slow_disks
                .extend(replicas.iter().map(|replica| (*replica, step * MILLISECOND / 4)));
            sale.pass(5);
        }
        for _ in 0..8 {
            let share = percent_at(replicas[0], &sale.pass(100));
            assert!(share <= 10, "it still has {share}% of the appends, beside {gateways} gateways");
        }
        // A leader on the gateway's own machine gets them back, without any client having to try it.
        sale.cluster.world.slow_disks.clear();
        sale.pass(300);
        assert!(gateways != 4 || percent_at(replicas[0], &sale.pass(100)) == 100);
    }
}

#[test]
fn most_appends_go_around_a_stall_of_40_ms() {
    for ((gateways, seller), stalled) in LAYOUTS.into_iter().flat_map(|it| [(it, 0..1), (it, 1..3)]) {
        let mut sale = Sale::open(gateways, seller);
        let mut shares = Vec::new();
        for _ in 0..5 {
            let replicas = sale.journal_in_use().replicas;
            replicas[stalled.clone()].iter().for_each(|node| sale.cluster.world.pause(*node, true));
            shares.push(percent_at(replicas[0], &sale.pass(40)));
            replicas.iter().for_each(|node| sale.cluster.world.pause(*node, false));
            sale.pass(200);
        }
        let share = shares.iter().sum::<usize>() / shares.len();
        println!("{share}% are caught when replicas {stalled:?} stall, beside {gateways} gateways");
        assert!(share <= 30, "{shares:?}");
    }
}
