//! The transactions that clients run. The oracle checks every step, so a story has only to provoke.
//! A few also keep an invariant of their own, which would show a mistake in the oracle.

use super::audited::Audited;
use super::{ACCOUNTS, CATALOG, Client, ORDERS, SCRATCH, SEATS, STOCK, key, seat};
use crate::oracle::conduct::number;
use bytes::Bytes;
use futures_util::future::select;
use protocol::message::check::{Access, Allowance};
use protocol::message::read::Scan;
use protocol::row::{self, Cell, Columns, Filter, Test};
use protocol::{Key, KeyRange, TableId, TransactionId};
use std::pin::pin;
use std::time::Duration;
use transaction::{Expected, Isolation, LockMode, Outcome, Reading, Result, Wait};

/// Every row is a tag that no other write has, two numbers and some padding.
const FIRST: u16 = 1;
const SECOND: u16 = 2;
/// Only [`Story::Truncate`] and builders of files write these tables.
pub(super) const TRUNCATED_TABLES: std::ops::RangeInclusive<u32> = 1100..=1103;
const OPENING_BALANCE: i64 = 100;

pub(super) fn truncated_buckets() -> [u8; 2] {
    [seat(0).bucket(), key(STOCK, 0).bucket()]
}

/// Every writer of the table meets the others here, as those of SQL do at its guard.
pub(super) fn meeting_place(bucket: u8, table: TableId) -> Key {
    Key::new(bucket, CATALOG, &table.0.to_be_bytes())
}

/// Changes only when the table is emptied or gets a file, so its readers still meet other writes at the rows themselves.
pub(super) fn guard_of_truncated(bucket: u8, table: TableId) -> Key {
    meeting_place(bucket, table).successor()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Story {
    /// Moves money between two accounts, which it takes in any order, so that it may deadlock.
    Transfer,
    /// Reads every account, and finds all the money.
    Balance,
    /// Takes from a counter that it drives to zero, or refunds.
    Checkout,
    /// Bumps a counter for no reason but to serialise a read of one row and a write of another.
    Serialise,
    /// Counts the rows of a range, then inserts or deletes one there.
    Phantom,
    /// Looks for the seats of one holder, and gives some seat to another, so that rows come to match and cease to.
    Holder,
    /// `FOR UPDATE SKIP LOCKED`.
    BestAvailable,
    /// Reads or writes a table under its schema's guard, perhaps after a refresh, and now and then changes that schema.
    Schema,
    /// Asks what became of somebody's transaction.
    Enquiry,
    /// Writes many wide rows.
    Bulk,
    /// Writes to a table that no other story uses, or empties it at once.
    Truncate,
    /// Any few statements, with savepoints.
    Improvise,
    /// Reads and writes rows of its own, all over the key space.
    Everywhere,
    /// Any few statements under READ COMMITTED. Some write with no lock, as if a fault had taken it away.
    ReadCommitted,
    /// Locks a key that holds nothing, alone or with others, as an advisory lock does.
    SharedLock,
    /// Only locks a row, and so long after its snapshot that a checker may have forgotten a rival's write of it.
    LateLock,
}

impl Story {
    pub const ALL: &[Story] = {
        use Story::*;
        &[
            Transfer,
            Balance,
            Checkout,
            Checkout,
            Serialise,
            Phantom,
            Holder,
            BestAvailable,
            Schema,
            Enquiry,
            Bulk,
            Truncate,
            Improvise,
            Improvise,
            ReadCommitted,
            SharedLock,
            LateLock,
        ]
    };
}

fn table_in(bucket: u8, table: TableId) -> KeyRange {
    KeyRange::with_prefix(Key::new(bucket, table, &[]))
}

fn first_of(row: &[u8]) -> i64 {
    number(row, FIRST) as i64
}

impl Client {
    pub(super) async fn tell(&self, story: Story) -> Result<()> {
        let mix = &self.stage.mix;
        let serializable = self.percent(mix.serializable_percent);
        let isolation = match story {
            Story::ReadCommitted => Isolation::ReadCommitted,
            _ if serializable => Isolation::Serializable,
            _ => Isolation::Snapshot,
        };
        let is_tentative = self.percent(mix.lock_percent / 2);
        let transaction = &match is_tentative {
            true => Audited::begin_tentatively(self, isolation).await?,
            false => Audited::begin(self, isolation).await?,
        };
        let story = pin!(self.tell_in(transaction, story, is_tentative));
        select(story, pin!(transaction.keep_confirmed())).await.factor_first().0
    }

    async fn tell_in(&self, transaction: &Audited<'_>, story: Story, is_tentative: bool) -> Result<()> {
        let mix = &self.stage.mix;
        if is_tentative {
            self.open_with_lock(transaction).await?;
            transaction.advance_schema();
            if self.percent(40) {
                self.dawdle().await;
                return transaction.commit().await;
            }
        }
        if self.percent(mix.lock_percent / 2) && story != Story::Checkout {
            transaction.check_ahead(&self.any_guess());
        }
        if self.percent(mix.public_id_percent) {
            transaction.publish_id().await?;
        }
        match story {
            Story::Transfer => self.transfer(transaction).await?,
            Story::Balance => self.balance(transaction).await?,
            Story::Checkout => self.checkout(transaction).await?,
            Story::Serialise => self.serialise(transaction).await?,
            Story::Phantom => self.phantom(transaction).await?,
            Story::Holder => self.holder(transaction).await?,
            Story::BestAvailable => self.best_available(transaction).await?,
            Story::Schema => self.schema(transaction).await?,
            Story::Enquiry => self.enquiry(transaction).await?,
            Story::Everywhere => self.everywhere(transaction).await?,
            Story::ReadCommitted => self.read_committed(transaction).await?,
            Story::SharedLock => self.lock_nothing(transaction).await?,
            Story::LateLock => self.lock_late(transaction).await?,
            Story::Bulk => self.bulk(transaction)?,
            Story::Truncate => self.truncate(transaction)?,
            Story::Improvise => self.improvise(transaction).await?,
        }
        self.dawdle().await;
        if self.percent(3) { Ok(()) } else { transaction.commit().await }
    }

    pub(super) async fn open_shop(&self) -> Result<()> {
        let transaction = Audited::begin(self, Isolation::Snapshot).await?;
        if transaction.get(&key(STOCK, 0), Columns::NONE).await?.is_none() {
            for id in 0..self.stage.mix.rows {
                transaction.set(&key(ACCOUNTS, id), self.row(OPENING_BALANCE, 0))?;
                transaction.set(&key(SCRATCH, id), self.row(2, 2))?;
                transaction.set(&seat(id), self.row(0, 0))?;
            }
            transaction.set(&key(STOCK, 0), self.row(self.stage.mix.stock, 0))?;
        }
        transaction.commit().await
    }

    /// Audits the books, writes all over the key space, and settles every outcome.
    pub(super) async fn close_shop(&self) -> Result<()> {
        let transaction = Audited::begin(self, Isolation::Snapshot).await?;
        let rows = transaction.scan(Scan::whole(KeyRange::all()), Reading::Untracked).await?;
        let sum = |table| {
            rows.iter()
                .filter(|(key, _)| key.table() == Some(table))
                .map(|(_, row)| first_of(row))
                .sum::<i64>()
        };
        assert_eq!(sum(ACCOUNTS), OPENING_BALANCE * i64::from(self.stage.mix.rows), "broken books: money");
        assert_eq!(sum(STOCK) + sum(ORDERS), self.stage.mix.stock, "broken books: stock");
        self.everywhere(&transaction).await?;
        transaction.commit().await?;
        let recent: Vec<_> = self.stage.published.borrow().iter().rev().take(4).copied().collect();
        for (public_id, id) in recent {
            while self.ask_outcome(public_id, id).await? == Outcome::InProgress {
                self.stage.trace.clock.sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(())
    }

    async fn everywhere(&self, transaction: &Audited<'_>) -> Result<()> {
        let own = |bucket| Key::new(bucket, CATALOG, &[self.gateway as u8, self.number as u8]);
        transaction.get(&own(self.dice().between(0..=15) * 17), Columns::ALL).await?;
        (0..=u8::MAX).step_by(17).try_for_each(|bucket| transaction.set(&own(bucket), self.row(0, 0)))
    }

    /// It reads nothing, since checkers do not see the rows that go when a table is emptied.
    fn truncate(&self, transaction: &Audited<'_>) -> Result<()> {
        let table = TableId(self.dice().between(TRUNCATED_TABLES));
        let bucket = self.dice().pick(&truncated_buckets());
        transaction.set(&meeting_place(bucket, table), self.row(0, 0))?;
        if self.percent(25) {
            transaction.set(&guard_of_truncated(bucket, table), self.row(0, 0))?;
            return transaction.set(&Key::to_empty(bucket, table), None);
        }
        let any_row = || Key::new(bucket, table, &[self.dice().between(0..=15)]);
        (0..4).try_for_each(|_| transaction.set(&any_row(), self.row(0, 0)))
    }

    /// A wide scan may cross a table that is emptied. It then reads that table's guard, as any reader in SQL does.
    async fn scan_around(&self, transaction: &Audited<'_>, key: &Key) -> Result<()> {
        let (scan, reading) = (self.any_scan(self.around(key)), self.any_reading());
        let whole_row = match reading {
            Reading::Columns(_) => Reading::Columns(Columns::ALL),
            Reading::Required(_) => Reading::Required(Columns::ALL),
            other => other,
        };
        for bucket in truncated_buckets() {
            for table in TRUNCATED_TABLES.map(TableId) {
                let rows = table_in(bucket, table);
                if scan.range.start < rows.end && rows.start < scan.range.end {
                    transaction.get(&guard_of_truncated(bucket, table), whole_row).await?;
                }
            }
        }
        transaction.scan(scan, reading).await.map(drop)
    }

    async fn transfer(&self, transaction: &Audited<'_>) -> Result<()> {
        let amount = self.dice().between(1..=30);
        for amount in [-amount, amount] {
            let account = self.any_row(ACCOUNTS);
            if self.percent(30) {
                transaction.add(&account, FIRST, amount.into(), i64::MIN.into()..=i64::MAX.into()).await?;
            } else {
                self.update(transaction, &account, |balance| balance.map(|balance| balance + amount)).await?;
            }
            self.dawdle().await;
        }
        Ok(())
    }

    async fn balance(&self, transaction: &Audited<'_>) -> Result<()> {
        let mut total = 0;
        for id in 0..self.stage.mix.rows {
            total += transaction.get(&key(ACCOUNTS, id), Columns::ALL).await?.map_or(0, |row| first_of(&row));
            self.dawdle().await;
        }
        assert_eq!(total, OPENING_BALANCE * i64::from(self.stage.mix.rows), "broken books: money");
        Ok(())
    }

    async fn checkout(&self, transaction: &Audited<'_>) -> Result<()> {
        let (count, kept_back) = (self.dice().between(1..=2), self.dice().pick(&[0, 0, 0, 1, 2]));
        let stock = i128::from(self.stage.mix.stock);
        let (amount, allowed) =
            if self.percent(35) { (count, 0..=stock - count) } else { (-count, count + kept_back..=stock) };
        let id = self.tag().to_be_bytes();
        let order = Key::new(Key::bucket_for(&id), ORDERS, &id);
        if self.percent(50) {
            // Each part of the guess is sometimes too much, and sometimes too little.
            let near = |value: i128| value + self.dice().pick(&[-1, 0, 0, 0, 1]);
            let allowance = Allowance {
                column: FIRST,
                amount: near(amount),
                low: near(*allowed.start()),
                high: near(*allowed.end()),
            };
            let adding = Access { adds: Columns::only(FIRST), ..Access::default() };
            let keys = vec![(key(STOCK, 0), adding), (order.clone(), Access::EXCLUSIVE)];
            transaction.check_ahead(&Expected {
                keys,
                allowances: vec![(key(STOCK, 0), allowance)],
                guarded: Vec::new(),
            });
        }
        if transaction.add(&key(STOCK, 0), FIRST, amount, allowed).await? {
            transaction.set(&order, self.row(-amount as i64, 0))?;
        }
        Ok(())
    }

    async fn serialise(&self, transaction: &Audited<'_>) -> Result<()> {
        transaction.add(&key(STOCK, 0), SECOND, 1, 0..=i64::MAX.into()).await?;
        let seen = transaction.get(&self.any_row(SCRATCH), Columns::ALL).await?;
        transaction.set(&self.any_row(SCRATCH), self.row(seen.map_or(0, |row| (first_of(&row) + 1) % 5), 2))
    }

    async fn phantom(&self, transaction: &Audited<'_>) -> Result<()> {
        let place = seat(self.dice().between(0..=self.stage.mix.rows * 2));
        if self.percent(30) {
            // The guess is right about the write, and leaves out the scan.
            transaction.check_ahead(&Expected {
                keys: vec![(place.clone(), Access::EXCLUSIVE)],
                ..Expected::default()
            });
        }
        let seats = transaction.scan(self.any_scan(table_in(seat(0).bucket(), SEATS)), Columns::NONE).await?;
        self.dawdle().await;
        transaction.set(&place, self.row(0, 0).filter(|_| seats.len() < self.stage.mix.rows.into()))
    }

    async fn holder(&self, transaction: &Audited<'_>) -> Result<()> {
        let (holder, column) = (self.dice().between(0..=3), self.dice().pick(&[FIRST, FIRST, SECOND]));
        let filters = vec![Filter { column, test: Test::Between { low: holder, high: holder, scale: 0 } }];
        let any_seat = || seat(self.dice().between(0..=self.stage.mix.rows));
        let any_row = || self.row(self.dice().between(0..=3), self.dice().between(0..=3));
        if self.percent(20) {
            transaction.add(&any_seat(), SECOND, self.dice().pick(&[-1, 1]), -1..=4).await?;
        }
        if self.percent(25) {
            transaction.get_matching(&any_seat(), &filters, self.any_reading()).await?;
        } else {
            let scan = Scan { filters, ..Scan::whole(table_in(seat(0).bucket(), SEATS)) };
            transaction.scan(scan, self.any_reading()).await?;
        }
        self.dawdle().await;
        if self.percent(self.stage.mix.lock_percent / 2) {
            // A wait for this row moves the snapshot past other holders' changes.
            self.update(transaction, &self.any_row(ACCOUNTS), |balance| balance).await?;
        }
        let given = any_seat();
        transaction.set(&given, any_row().filter(|_| self.percent(85)))?;
        if self.percent(25) {
            // The checkers are shown a row which is not the one that commits.
            transaction.check_ahead(&Expected::default());
            self.dawdle().await;
            transaction.set(&given, any_row())?;
        }
        Ok(())
    }

    async fn best_available(&self, transaction: &Audited<'_>) -> Result<()> {
        let (from, to) = if self.percent(60) { (0, 1) } else { (1, 0) };
        let filters = vec![Filter { column: FIRST, test: Test::Between { low: from, high: from, scale: 0 } }];
        let scan = Scan { filters, ..Scan::whole(table_in(seat(0).bucket(), SEATS)) };
        let taken = transaction.statement(async || {
            let seats = transaction.scan(scan.clone(), Reading::Untracked).await?.into_iter();
            let candidates: Vec<Key> =
                seats.filter(|(_, row)| number(row, FIRST) == from).map(|(key, _)| key).collect();
            transaction.lock_some(&candidates, 2, LockMode::Update).await
        });
        taken.await?.iter().try_for_each(|seat| transaction.set(seat, self.row(to, 0)))
    }

    async fn schema(&self, transaction: &Audited<'_>) -> Result<()> {
        let definition = key(CATALOG, 0);
        let mut loaded_at = self.load_definition(transaction, &definition).await?;
        if self.percent(15) {
            transaction.change_schema(SCRATCH);
            return transaction.set(&definition, self.row(0, 0));
        }
        if self.percent(50) {
            let only_reads = self.percent(50);
            if only_reads {
                transaction.use_schema(SCRATCH, definition.clone());
            }
            // A wait for this row may move the snapshot past a change of schema.
            self.dawdle().await;
            self.update(transaction, &self.any_row(ACCOUNTS), |balance| balance).await?;
            if only_reads {
                return Ok(());
            }
            if self.percent(50) && transaction.advance_schema() {
                loaded_at = self.load_definition(transaction, &definition).await?;
            }
        }
        transaction.guard_schema(SCRATCH, definition, loaded_at);
        if self.percent(20) {
            let row = [self.any_row(SCRATCH)];
            transaction
                .statement(async || transaction.lock(&row, LockMode::Update, Wait::Forever).await)
                .await?;
            self.dawdle().await;
            return Ok(());
        }
        self.update(transaction, &self.any_row(SCRATCH), |_| Some(2)).await
    }

    /// Reads the definition as a gateway reads its catalog, and returns the snapshot at which it did.
    async fn load_definition(&self, transaction: &Audited<'_>, definition: &Key) -> Result<protocol::Epoch> {
        let version = transaction.schema_version().await?;
        let found = transaction.get(definition, Reading::Schema).await?;
        let mut definitions = self.stage.definitions.borrow_mut();
        let known = definitions.entry((self.gateway, version)).or_insert(found.clone());
        assert!(found == *known, "stale schema: two definitions under version {version}");
        Ok(transaction.snapshot())
    }

    async fn enquiry(&self, transaction: &Audited<'_>) -> Result<()> {
        let recent: Vec<_> = self.stage.published.borrow().iter().rev().take(6).copied().collect();
        let wanted = self.dice().pick_any(&recent);
        if let Some((public_id, id)) = wanted {
            self.ask_outcome(public_id, id).await?;
        }
        transaction.publish_id().await?;
        transaction.set(&self.any_row(SCRATCH), self.row(2, 2))
    }

    async fn ask_outcome(&self, public_id: u64, id: TransactionId) -> Result<Outcome> {
        let was_acknowledged = self.oracle().was_acknowledged(id);
        let outcome =
            self.database.outcome(public_id).await?.expect("wrong outcome: a recent id is forgotten");
        self.note(format_args!("hears that {public_id} is {outcome:?}"));
        match outcome {
            Outcome::Committed => self.oracle().acknowledged(id, None),
            Outcome::Aborted => self.oracle().reported_aborted(id),
            Outcome::InProgress => assert!(!was_acknowledged, "wrong outcome: {id:?} had been acknowledged"),
        }
        Ok(outcome)
    }

    pub(super) fn publish(&self, public_id: u64, id: TransactionId) {
        let mut published = self.stage.published.borrow_mut();
        assert!(
            published.iter().all(|(other, owner)| *other != public_id || *owner == id),
            "wrong outcome: id {public_id} is given twice"
        );
        published.push((public_id, id));
    }

    fn bulk(&self, transaction: &Audited<'_>) -> Result<()> {
        let (count, width) = (self.dice().spread(2..=40), self.dice().spread(10..=400) as usize);
        (0..count).try_for_each(|_| {
            let cells =
                [Cell::integer(self.tag()), Cell::integer(2), Cell::integer(2), Cell::Bytes(&vec![7; width])];
            transaction.set(&key(SCRATCH, self.dice().between(16..=u8::MAX)), Some(row::from_cells(cells)))
        })
    }

    async fn improvise(&self, transaction: &Audited<'_>) -> Result<()> {
        let mut savepoint = None;
        let statements = self.dice().between(1..=6);
        for _ in 0..statements {
            let (key, choice) = (self.any_row(SCRATCH), self.dice().between(0..=12));
            let (column, value) = (self.dice().between(FIRST..=SECOND), self.dice().between(0..=4));
            match choice {
                0 | 1 => _ = transaction.get(&key, self.any_reading()).await?,
                2 => self.scan_around(transaction, &key).await?,
                3 | 4 => self.update(transaction, &key, |_| Some(value)).await?,
                5 => transaction.set(&key, self.row(value, value).filter(|_| self.percent(60)))?,
                6 | 7 => _ = transaction.add(&key, column, -1, 1..=5).await?,
                8 => _ = transaction.add(&key, column, 1, 0..=4).await?,
                9 => {
                    let (keys, mode) = (
                        [key, self.any_row(SCRATCH)],
                        self.dice().pick(&[LockMode::Update, LockMode::Share]),
                    );
                    transaction
                        .statement(async || transaction.lock(&keys, mode, self.any_wait()).await)
                        .await?;
                }
                10 => self.add_and_lock(transaction, &key, column).await?,
                _ => match savepoint.take() {
                    Some(savepoint) => transaction.rollback_to(savepoint),
                    None => savepoint = Some(transaction.savepoint()),
                },
            }
            self.dawdle().await;
        }
        Ok(())
    }

    async fn read_committed(&self, transaction: &Audited<'_>) -> Result<()> {
        let mut savepoint = None;
        let (statements, mut first) = (self.dice().between(2..=6), None);
        for _ in 0..statements {
            transaction.renew_snapshot().await?;
            let (key, choice) = (self.any_row(SCRATCH), self.dice().between(0..=11));
            first.get_or_insert((key.clone(), transaction.snapshot()));
            let value = self.dice().between(0..=4);
            match choice {
                0 => _ = transaction.get(&key, self.any_reading()).await?,
                1 => self.scan_around(transaction, &key).await?,
                2 | 3 => self.update(transaction, &key, |_| Some(value)).await?,
                4 => transaction.set(&key, self.row(value, value).filter(|_| self.percent(60)))?,
                5 | 6 => {
                    let (keys, mode) = ([key], self.dice().pick(&[LockMode::Update, LockMode::Share]));
                    transaction
                        .statement(async || transaction.lock(&keys, mode, self.any_wait()).await)
                        .await?;
                }
                7 => self.lock_nothing(transaction).await?,
                8 => self.cascade(transaction, &key).await?,
                9 => self.ask_own_outcome(transaction).await?,
                _ => match savepoint.take() {
                    Some(savepoint) => transaction.rollback_to(savepoint),
                    None => savepoint = Some(transaction.savepoint()),
                },
            }
            self.dawdle().await;
        }
        let (key, found_at) = first.expect("it has made some statements");
        transaction.follow_row(&key, found_at).await
    }

    /// If a fault has meanwhile taken the lock on the id, the answer is "aborted", and the commit must agree.
    async fn ask_own_outcome(&self, transaction: &Audited<'_>) -> Result<()> {
        let (public_id, id) = transaction.publish_id().await?;
        let pause = self.dice().millis(1..=500);
        self.stage.trace.clock.sleep(pause).await;
        self.ask_outcome(public_id, id).await.map(drop)
    }

    /// One statement that deletes a row, and at a newer snapshot another, for which it may have to start again.
    async fn cascade(&self, transaction: &Audited<'_>, parent: &Key) -> Result<()> {
        let child = [self.any_row(SCRATCH)];
        let statement = transaction.statement(async || {
            transaction.set(parent, None)?;
            transaction.look_past_sharers().await?;
            transaction.get(&child[0], Reading::Required(Columns::ALL)).await?;
            transaction.lock(&child, LockMode::Write, self.any_wait()).await?;
            transaction.set(&child[0], None)
        });
        statement.await
    }

    async fn lock_late(&self, transaction: &Audited<'_>) -> Result<()> {
        let row = [self.any_row(SCRATCH)];
        if self.percent(50) {
            return transaction.set(&row[0], self.row(2, 2));
        }
        let pause = self.dice().millis(20..=1_500);
        self.stage.trace.clock.sleep(pause).await;
        let mode = self.dice().pick(&[LockMode::Update, LockMode::Share]);
        transaction.statement(async || transaction.lock(&row, mode, self.any_wait()).await).await
    }

    async fn lock_nothing(&self, transaction: &Audited<'_>) -> Result<()> {
        let lock = [Key::new(0, CATALOG, b"shared lock")];
        let mode = self.dice().pick(&[LockMode::SharedUpdate, LockMode::SharedUpdate, LockMode::Update]);
        transaction.statement(async || transaction.lock(&lock, mode, self.any_wait()).await).await?;
        if mode == LockMode::Update { transaction.set(&lock[0], None) } else { Ok(()) }
    }

    /// A first statement, which locks a row, reads it and perhaps another, and as a rule writes it.
    async fn open_with_lock(&self, transaction: &Audited<'_>) -> Result<()> {
        let (row, other) = ([self.any_row(SCRATCH)], self.percent(15).then(|| self.any_row(SCRATCH)));
        let (writes, wait) = (self.percent(70), self.any_wait());
        let statement = transaction.statement(async || {
            transaction.request_locks_ahead(&row, LockMode::Write);
            transaction.get(&row[0], Columns::ALL).await?;
            if let Some(other) = &other {
                transaction.get(other, Columns::ALL).await?;
            }
            if writes {
                transaction.lock(&row, LockMode::Write, wait).await?;
                transaction.set(&row[0], self.row(2, 2))?;
            }
            Ok(())
        });
        statement.await
    }

    /// Much of what the stories do, and some of it in the wrong way.
    fn any_guess(&self) -> Expected {
        let mut expected =
            Expected { guarded: Vec::from_iter(self.percent(50).then_some(SCRATCH)), ..Expected::default() };
        let table = self.dice().pick(&[ACCOUNTS, SCRATCH]);
        for id in (0..self.stage.mix.rows.min(5)).filter(|_| self.percent(80)) {
            let column = self.dice().between(FIRST..=SECOND);
            let adding = Access { adds: Columns::only(column), ..Access::default() };
            let access =
                self.dice().pick(&[Access::EXCLUSIVE, Access::reading(Columns::only(column)), adding]);
            let (amount, low, high) =
                self.dice().pick(&[(-1, 1, 5), (1, 0, 4), (-30, -1000, 1000), (30, -1000, 1000)]);
            expected.allowances.extend(
                (access == adding).then(|| (key(table, id), Allowance { column, amount, low, high })),
            );
            expected.keys.push((key(table, id), access));
        }
        expected
    }

    /// One statement, so that a refresh finds a write to undo.
    async fn add_and_lock(&self, transaction: &Audited<'_>, key: &Key, column: u16) -> Result<()> {
        let other = [self.any_row(SCRATCH)];
        let statement = transaction.statement(async || {
            transaction.add(key, column, 1, 0..=4).await?;
            transaction.lock(&other, LockMode::Update, self.any_wait()).await
        });
        statement.await
    }

    /// Read, perhaps wait for the row, and write, as `UPDATE` or an ORM would.
    async fn update(
        &self,
        transaction: &Audited<'_>,
        key: &Key,
        change: impl Fn(Option<i64>) -> Option<i64>,
    ) -> Result<()> {
        let locks = self.percent(self.stage.mix.lock_percent);
        let statement = transaction.statement(async || {
            if locks && self.percent(50) {
                transaction.request_locks_ahead(std::slice::from_ref(key), LockMode::Write);
            }
            let before = transaction.get(key, Columns::ALL).await?;
            if locks {
                transaction.lock(std::slice::from_ref(key), LockMode::Write, self.any_wait()).await?;
            }
            transaction
                .set(key, change(before.map(|row| first_of(&row))).and_then(|value| self.row(value, 2)))
        });
        statement.await
    }

    pub async fn dawdle(&self) {
        if self.percent(self.stage.mix.dawdle_percent) {
            let longest = if self.percent(5) { 1_500 } else { 20 };
            let pause = self.dice().millis(1..=longest);
            self.stage.trace.clock.sleep(pause).await;
        }
    }

    fn tag(&self) -> i64 {
        self.stage.tags.replace(self.stage.tags.get() + 1)
    }

    pub(super) fn row(&self, first: i64, second: i64) -> Option<Bytes> {
        Some(row::from_cells([self.tag(), first, second].map(Cell::integer)))
    }

    fn any_row(&self, table: TableId) -> Key {
        key(table, self.dice().between(0..=self.stage.mix.rows - 1))
    }

    fn around(&self, key: &Key) -> KeyRange {
        let (bucket, reach) = (key.bucket(), self.dice().pick(&[0, 30, 255]));
        let start = Key::new(bucket.saturating_sub(reach), SCRATCH, &[]);
        KeyRange { start, end: table_in(bucket.saturating_add(reach), SCRATCH).end }
    }

    fn any_scan(&self, range: KeyRange) -> Scan {
        let dice = &mut self.dice();
        let test = Test::Between { low: 0, high: dice.between(0..=3), scale: 0 };
        let filters = Vec::from_iter(dice.percent(30).then_some(Filter { column: FIRST, test }));
        Scan { reverse: dice.percent(30), limit: dice.pick(&[1, 3, 100]), filters, ..Scan::whole(range) }
    }

    fn any_reading(&self) -> Reading {
        let columns =
            self.dice().pick(&[Columns::ALL, Columns::NONE, Columns::only(FIRST), Columns::only(SECOND)]);
        if self.percent(20) { Reading::Required(columns) } else { columns.into() }
    }

    fn any_wait(&self) -> Wait {
        let limit = self.dice().millis(1..=200);
        self.dice().pick(&[Wait::Forever, Wait::Forever, Wait::Forever, Wait::For(limit), Wait::No])
    }
}
