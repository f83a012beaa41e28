//! The clients: what they do, how often, and the tables that they do it to.
//!
//! Tables are tiny, so that nearly all transactions meet. Each seed runs a few of the stories
//! rather than all, because rare interleavings need one kind of work to be common.

mod audited;
mod builder;
mod stories;

use crate::dice::Dice;
use crate::oracle::Oracle;
use crate::trace::Trace;
use futures_util::future::{Either, select};
use protocol::{Epoch, Key, NodeId, TableId, Time, TransactionId};
use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
pub use stories::Story;
use transaction::{Database, Error};

const ACCOUNTS: TableId = TableId(1000);
const STOCK: TableId = TableId(1001);
const SEATS: TableId = TableId(1002);
const ORDERS: TableId = TableId(1003);
const SCRATCH: TableId = TableId(1004);
const CATALOG: TableId = TableId(1005);

fn key(table: TableId, id: u8) -> Key {
    Key::new(Key::bucket_for(&[id]), table, &[id])
}

/// All seats are in one bucket, as those of one event are.
fn seat(number: u8) -> Key {
    Key::new(100, SEATS, &[number])
}

/// Keys at which a range, a shard or a checker's seat might begin, so as to divide a scan.
pub fn awkward_boundaries() -> [Key; 4] {
    [seat(2), seat(3).successor(), key(STOCK, 0), key(SCRATCH, 1).successor()]
}

#[derive(Clone, Debug)]
pub struct Mix {
    pub stories: Vec<Story>,
    /// How many rows each table has.
    pub rows: u8,
    pub stock: i64,
    pub most_clients_of_a_gateway: usize,
    pub serializable_percent: u32,
    pub lock_percent: u32,
    /// How often a client stops to think between two statements.
    pub dawdle_percent: u32,
    pub public_id_percent: u32,
    pub hang_up_percent: u32,
}

impl Mix {
    /// Clients that use every node, and never get in each other's way.
    pub fn steady() -> Mix {
        Mix {
            stories: vec![Story::Everywhere],
            rows: 1,
            stock: 1,
            most_clients_of_a_gateway: 4,
            serializable_percent: 0,
            lock_percent: 0,
            dawdle_percent: 0,
            public_id_percent: 0,
            hang_up_percent: 0,
        }
    }

    pub fn draw(dice: &mut Dice) -> Mix {
        Mix {
            stories: (0..dice.between(1..=4)).map(|_| dice.pick(Story::ALL)).collect(),
            rows: dice.pick(&[2, 3, 5, 8, 16]),
            stock: dice.pick(&[1, 3, 10, 40]),
            most_clients_of_a_gateway: if dice.percent(6) { 16 } else { 4 },
            serializable_percent: dice.pick(&[0, 20, 50, 100]),
            lock_percent: dice.pick(&[0, 50, 100]),
            dawdle_percent: dice.pick(&[0, 3, 20]),
            public_id_percent: dice.pick(&[0, 0, 0, 30]),
            hang_up_percent: dice.pick(&[0, 0, 5, 30]),
        }
    }
}

/// What all clients share.
pub struct Stage {
    pub oracle: Rc<RefCell<Oracle>>,
    pub trace: Trace,
    pub mix: Mix,
    /// Until then clients hardly pause. The nemesis crowds them around its faults.
    pub rush_until: Cell<Time>,
    pub closing: Cell<bool>,
    /// The storage nodes that have ever lost their disks.
    pub damaged_stores: RefCell<BTreeSet<NodeId>>,
    pub tally: RefCell<BTreeMap<&'static str, u64>>,
    published: RefCell<Vec<(u64, TransactionId)>>,
    /// A table's definition as it was under each schema version of each gateway.
    definitions: RefCell<BTreeMap<(u64, Epoch), Option<bytes::Bytes>>>,
    tags: Cell<i64>,
}

impl Stage {
    pub fn new(oracle: Rc<RefCell<Oracle>>, trace: Trace, mix: Mix) -> Stage {
        Stage {
            oracle,
            trace,
            mix,
            rush_until: Cell::default(),
            closing: Cell::default(),
            damaged_stores: RefCell::default(),
            tally: RefCell::default(),
            published: RefCell::default(),
            definitions: RefCell::default(),
            tags: Cell::default(),
        }
    }

    pub fn count(&self, name: &'static str) {
        *self.tally.borrow_mut().entry(name).or_default() += 1;
    }
}

pub struct Client {
    pub gateway: u64,
    pub number: usize,
    pub database: Database,
    pub stage: Rc<Stage>,
    pub dice: RefCell<Dice>,
    pub times: Rc<GatewayTimes>,
}

#[derive(Default)]
pub struct GatewayTimes {
    /// Its process, or its clock, has stood still or run slow until then.
    pub still_until: Cell<Time>,
    /// When one of its clients last committed.
    pub served: Cell<Time>,
}

impl Client {
    /// Works until the stage closes, and then shows that it can still commit everywhere.
    pub async fn run(self) {
        let leisure = self.dice().millis(100..=800);
        self.insist(async || self.open_shop().await).await;
        while !self.stage.closing.get() {
            let story = self.dice().pick(&self.stage.mix.stories);
            let result = self.unless_bored(self.tell(story)).await;
            self.note(format_args!("{story:?} ends: {result:?}"));
            self.stage.count(match &result {
                Some(Ok(())) => "client_successes_total",
                Some(Err(error)) => name_of(error),
                None => "client_hang_ups_total",
            });
            self.rest(leisure).await;
        }
        if self.number == 0 {
            self.insist(async || self.close_shop().await).await;
        }
    }

    /// A client may hang up at any moment, which drops whatever it was waiting for.
    pub async fn unless_bored<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        if !self.percent(self.stage.mix.hang_up_percent) {
            return Some(work.await);
        }
        let boredom = self.stage.trace.clock.sleep(self.dice().millis(1..=100));
        match select(pin!(work), pin!(boredom)).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        }
    }

    /// Waits for the next rush, or for `leisure` if that is sooner.
    pub async fn rest(&self, leisure: Duration) {
        let until = self.now() + leisure;
        loop {
            let is_rush = self.now() < self.stage.rush_until.get();
            let nap = self.dice().micros(if is_rush { 20..=2_000 } else { 10_000..=20_000 });
            self.stage.trace.clock.sleep(nap).await;
            if is_rush || self.now() >= until || self.stage.closing.get() {
                return;
            }
        }
    }

    async fn insist(&self, work: impl AsyncFn() -> transaction::Result<()>) {
        while let Err(error) = work().await {
            self.note(format_args!("will try again: {error:?}"));
            let pause = self.dice().millis(5..=100);
            self.stage.trace.clock.sleep(pause).await;
        }
    }

    pub fn dice(&self) -> Dice {
        self.dice.borrow_mut().fork()
    }

    pub fn percent(&self, chance: u32) -> bool {
        self.dice().percent(chance)
    }

    fn oracle(&self) -> RefMut<'_, Oracle> {
        self.stage.oracle.borrow_mut()
    }

    fn now(&self) -> Time {
        self.stage.trace.clock.now()
    }

    pub fn note(&self, line: Arguments<'_>) {
        self.stage.trace.note(format_args!("  client {}.{} {line}", self.gateway, self.number));
    }
}

fn name_of(error: &Error) -> &'static str {
    match error {
        Error::Conflict(_) => "client_conflicts_total",
        Error::SchemaChanged | Error::BehindToldPosition => "client_schema_changes_total",
        Error::Unavailable(_) => "client_timeouts_total",
        Error::Overloaded => "client_overloads_total",
        Error::SnapshotTooOld | Error::RowsUntraceable => "client_old_snapshots_total",
        Error::Deadlock(_) => "client_deadlocks_total",
        Error::LockLost(_) => "client_lost_locks_total",
        Error::LockNotAvailable(_) => "client_locks_refused_total",
        Error::OutcomeUnknown => "client_unknown_outcomes_total",
        Error::Rerun
        | Error::Interrupted
        | Error::Doomed
        | Error::TooLarge(_)
        | Error::InTheFuture(_)
        | Error::NotificationsMissed(_)
        | Error::Sealed
        | Error::DisksFull(_)
        | Error::OutOfMemory
        | Error::HistoryLost => {
            panic!("wrong error: {error:?}")
        }
    }
}
