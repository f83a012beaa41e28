//! A transaction whose every answer is checked against the oracle as it is given.

use super::{CATALOG, Client, key};
use crate::oracle::conduct::{Conduct, Read, Step, Write, number};
use crate::oracle::history::{check_page, covered};
use crate::oracle::locks::{Commit, Told};
use bytes::Bytes;
use protocol::message::read::{Page, Scan};
use protocol::row::{Columns, Filter};
use protocol::{Epoch, Key, KeyRange, TableId, Time, TransactionId};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use transaction::{Addition, Error, Expected, Isolation, LockMode, Reading, Result, Transaction, Wait};

pub struct Audited<'a> {
    client: &'a Client,
    inner: Rc<Transaction>,
    conduct: RefCell<Conduct>,
    /// While the snapshot is tentative: the newest epoch that any client had seen when the transaction began.
    owed: Cell<Option<Epoch>>,
}

pub struct Savepoint {
    inner: transaction::Savepoint,
    writes: BTreeMap<Key, Write>,
    reads: usize,
    shared_rows: usize,
    locks: usize,
}

fn blank_conduct(isolation: Isolation, snapshot: Epoch) -> Conduct {
    Conduct {
        serializable: isolation == Isolation::Serializable,
        read_committed: isolation == Isolation::ReadCommitted,
        snapshot,
        ..Conduct::default()
    }
}

impl<'a> Audited<'a> {
    /// Takes the snapshot at once, and checks that it is fresh.
    pub async fn begin(client: &'a Client, isolation: Isolation) -> Result<Audited<'a>> {
        let (floor, began) = (client.oracle().seen_by_clients, client.now());
        let inner = client.database.begin(isolation);
        let snapshot = inner.snapshot().await;
        client.check_timeout(began);
        let snapshot = snapshot?;
        assert!(snapshot >= floor, "stale snapshot: {snapshot} was given after a client had seen {floor}");
        client.oracle().show(snapshot);
        let version = inner.schema_version().await?;
        let next_change =
            client.oracle().history.versions_after(&key(CATALOG, 0), version).first().map(|it| it.epoch);
        assert!(
            next_change.is_none_or(|epoch| epoch > snapshot),
            "stale schema: {snapshot} has version {version}, despite the change at {next_change:?}"
        );
        client.note(format_args!("begins {:?} at {snapshot}, {isolation:?}", inner.id()));
        let conduct = blank_conduct(isolation, snapshot);
        Ok(Audited { client, inner: Rc::new(inner), conduct: RefCell::new(conduct), owed: Cell::new(None) })
    }

    /// Leaves the snapshot to the first [`Self::statement`], by whose end it must be fresh.
    pub async fn begin_tentatively(client: &'a Client, isolation: Isolation) -> Result<Audited<'a>> {
        let (floor, inner) = (client.oracle().seen_by_clients, client.database.begin(isolation));
        inner.begin_tentatively().await?;
        let snapshot = inner.working_snapshot().await?;
        client.note(format_args!("begins {:?} tentatively at {snapshot}, {isolation:?}", inner.id()));
        let conduct = blank_conduct(isolation, snapshot);
        Ok(Audited {
            client,
            inner: Rc::new(inner),
            conduct: RefCell::new(conduct),
            owed: Cell::new(Some(floor)),
        })
    }

    /// Does for this transaction what a gateway does in the background. Never returns.
    pub async fn keep_confirmed(&self) -> Result<()> {
        loop {
            self.client.database.await_long_holder().await;
            if self.client.database.confirm_long_holder(Rc::downgrade(&self.inner)).await.is_some() {
                self.client.stage.count("background_confirmations_total");
            }
        }
    }

    /// A tentative snapshot moves without a rerun, if all that has been read is the same at the fresh one.
    async fn follow_tentative_snapshot(&self) -> Result<()> {
        if self.owed.get().is_some() {
            let snapshot = self.inner.working_snapshot().await?;
            self.conduct.borrow_mut().snapshot = snapshot;
            self.client.oracle().check_refresh(&self.conduct.borrow());
        }
        Ok(())
    }

    async fn confirm_snapshot(&self) -> Result<()> {
        self.inner.confirm_snapshot().await?;
        self.follow_tentative_snapshot().await?;
        if let Some(floor) = self.owed.take() {
            let (snapshot, began) = (self.snapshot(), self.inner.id().began);
            let next_change = self
                .client
                .oracle()
                .history
                .versions_after(&key(CATALOG, 0), began)
                .first()
                .map(|it| it.epoch);
            let missed = next_change.filter(|epoch| *epoch <= floor);
            assert!(
                missed.is_none(),
                "stale schema: a statement planned at {began} missed the change at {missed:?}"
            );
            assert!(
                snapshot >= floor,
                "stale snapshot: {snapshot} was confirmed after a client had seen {floor}"
            );
            self.client.oracle().show(snapshot);
        }
        Ok(())
    }

    /// Under READ COMMITTED, takes the next statement's snapshot, and checks that it is fresh.
    pub async fn renew_snapshot(&self) -> Result<()> {
        let floor = self.client.oracle().seen_by_clients.max(self.snapshot());
        self.inner.renew_snapshot().await?;
        let snapshot = self.inner.snapshot().await?;
        assert!(
            snapshot >= floor,
            "stale snapshot: a statement has {snapshot} after a client had seen {floor}"
        );
        self.client.oracle().show(snapshot);
        self.client.note(format_args!("goes on at {snapshot}"));
        self.conduct.borrow_mut().snapshot = snapshot;
        Ok(())
    }

    /// Under READ COMMITTED, asks whether the row that was at `key` at `from` is still there, if there was one.
    pub async fn follow_row(&self, key: &Key, from: Epoch) -> Result<()> {
        if self.client.oracle().history.row(key, from).is_none() {
            return Ok(());
        }
        let stays = self.inner.follow_rows(std::slice::from_ref(key), from).await?[0].is_some();
        let to = self.inner.snapshot().await?;
        let deletions = Vec::from_iter(self.client.oracle().history.deletions_after(key, from));
        // A deletion after the snapshot may hide an earlier one, since the lock on the row will meet it.
        let is_right = match stays {
            true => deletions.last().is_none_or(|last| *last > to),
            false => deletions.first().is_some_and(|first| *first <= to),
        };
        assert!(
            is_right,
            "wrong fate: {key:?} stays from {from} to {to}: {stays}, but went at {deletions:?}"
        );
        Ok(())
    }

    /// Under READ COMMITTED, moves to a fresh snapshot in the middle of a statement.
    pub async fn look_past_sharers(&self) -> Result<()> {
        self.inner.look_past_sharers().await?;
        let snapshot = self.inner.snapshot().await?;
        self.client.note(format_args!("looks on at {snapshot}"));
        self.conduct.borrow_mut().snapshot = snapshot;
        Ok(())
    }

    pub fn check_ahead(&self, expected: &Expected) {
        self.client.note(format_args!("expects {expected:?}"));
        self.inner.check_ahead(expected);
    }

    /// Runs a statement as SQL would: again, for as long as the snapshot moves under it.
    pub async fn statement<T>(&self, mut body: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        self.inner.begin_statement();
        let mut before = self.conduct.borrow().clone();
        loop {
            let result = match body().await {
                Ok(value) => self.confirm_snapshot().await.map(|()| value),
                failed => failed,
            };
            match result {
                Err(Error::Rerun) => before.snapshot = self.inner.working_snapshot().await?,
                result => {
                    self.inner.end_statement();
                    return result;
                }
            }
            self.client.note(format_args!("refreshes to {}", before.snapshot));
            if !before.read_committed {
                self.client.oracle().check_refresh(&before);
            }
            self.conduct.replace(before.clone());
        }
    }

    pub async fn get(&self, key: &Key, reading: impl Into<Reading>) -> Result<Option<Bytes>> {
        self.get_matching(key, &[], reading.into()).await
    }

    pub async fn get_matching(
        &self,
        key: &Key,
        filters: &[Filter],
        reading: Reading,
    ) -> Result<Option<Bytes>> {
        let began = self.client.now();
        let row = self.inner.get_as_of(None, std::slice::from_ref(key), filters, reading).await;
        self.client.check_timeout(began);
        let (row, range) = (row?.remove(0), KeyRange::only(key.clone()));
        self.follow_tentative_snapshot().await?;
        self.client.note(format_args!("reads {key:?} = {row:?}"));
        let expected = self.view(&range).pop().map(|(_, row)| row);
        assert!(row == expected, "wrong read: {key:?} at {} is {expected:?}, not {row:?}", self.snapshot());
        self.note_filtered_read(range, filters, reading);
        Ok(row)
    }

    /// Stops at the first page that brings the rows up to the scan's limit.
    pub async fn scan(&self, mut scan: Scan, reading: impl Into<Reading>) -> Result<Vec<(Key, Bytes)>> {
        let (reading, mut rows) = (reading.into(), Vec::new());
        loop {
            let page = self.page(&scan, reading).await?;
            rows.extend(page.rows);
            match page.rest {
                Some(rest) if rows.len() < scan.limit as usize => scan.range = rest,
                _ => return Ok(rows),
            }
        }
    }

    async fn page(&self, scan: &Scan, reading: Reading) -> Result<Page> {
        let began = self.client.now();
        let page = self.inner.scan(std::slice::from_ref(scan), reading).await;
        self.client.check_timeout(began);
        let page = page?.remove(0);
        let covered = covered(scan, &page);
        self.client.note(format_args!("scans {covered:?}: {} rows", page.rows.len()));
        if let Err(fault) = check_page(scan, &page, self.view(&covered)) {
            panic!("wrong read: {scan:?} at {}: {fault}", self.snapshot());
        }
        self.note_filtered_read(covered, &scan.filters, reading);
        Ok(page)
    }

    pub fn request_locks_ahead(&self, keys: &[Key], mode: LockMode) {
        self.inner.request_locks_ahead(keys, mode);
    }

    pub async fn lock(&self, keys: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        self.client.note(format_args!("locks {keys:?}, {mode:?}, {wait:?}"));
        // As SQL does for `FOR SHARE`.
        let is_marked = mode == LockMode::Share && !self.conduct.borrow().read_committed;
        let mode = if is_marked { LockMode::ShareAndMark } else { mode };
        self.inner.lock(keys, mode, wait).await?;
        self.check_still_held(&self.conduct.borrow().locks);
        self.note_told(keys, mode);
        keys.iter().for_each(|key| self.note_locked(key, mode));
        Ok(())
    }

    pub async fn lock_some(&self, candidates: &[Key], want: usize, mode: LockMode) -> Result<Vec<Key>> {
        let rows: Vec<_> = candidates.chunks(1).collect();
        let taken = self.inner.lock_free_rows(&rows, want, mode).await?;
        assert!(taken.len() <= want, "{want} rows were wanted and {taken:?} locked");
        let taken: Vec<Key> = taken.into_iter().map(|index| candidates[index].clone()).collect();
        self.client.note(format_args!("picks {taken:?}"));
        self.note_told(&taken, mode);
        for key in &taken {
            self.note_read(KeyRange::only(key.clone()), Columns::ALL.into());
            self.note_locked(key, mode);
        }
        Ok(taken)
    }

    fn note_told(&self, keys: &[Key], mode: LockMode) {
        let (time, epoch) = (self.client.now(), self.client.oracle().newest_epoch());
        let mut conduct = self.conduct.borrow_mut();
        for key in keys {
            // To write a row that the transaction has put needs no further lock.
            let is_own =
                mode == LockMode::Write && conduct.writes.get(key).is_some_and(|it| it.replacement.is_some());
            if !is_own || self.inner.has_locked(key) {
                conduct.locks.push(Told { key: key.clone(), mode: mode.queue_mode(), time, epoch });
            }
        }
    }

    /// A fault may take a lock away, but the gateway itself must not.
    fn check_still_held(&self, locks: &[Told]) {
        let given_away = locks.iter().find(|told| !self.inner.has_locked(&told.key));
        assert!(given_away.is_none(), "lost lock: {:?} has given away {given_away:?}", self.inner.id());
    }

    /// Puts the row, or deletes it.
    pub fn set(&self, key: &Key, row: Option<Bytes>) -> Result<()> {
        self.client.note(format_args!("sets {key:?} = {row:?}"));
        let mut conduct = self.conduct.borrow_mut();
        let write = conduct.write_exclusively(key);
        (write.replacement, write.steps) = (Some(row.clone()), Vec::new());
        match row {
            Some(row) => self.inner.put(key.clone(), row),
            None => self.inner.delete(key.clone()),
        }
    }

    /// `SET column = column + amount WHERE column BETWEEN allowed`. Says whether it found the row.
    pub async fn add(
        &self,
        key: &Key,
        column: u16,
        amount: i128,
        allowed: RangeInclusive<i128>,
    ) -> Result<bool> {
        let Some(row) = self.get(key, Columns::NONE).await? else { return Ok(false) };
        let seen = number(&row, column);
        if !allowed.contains(&seen) {
            self.get(key, Columns::only(column)).await?;
            return Ok(false);
        }
        self.client.note(format_args!("adds {amount} to column {column} of {key:?}, if in {allowed:?}"));
        self.inner.add(key.clone(), &[Addition { column, amount, seen, allowed: allowed.clone() }])?;
        self.conduct.borrow_mut().write(key).steps.push(Step { column, amount, allowed });
        Ok(true)
    }

    pub fn savepoint(&self) -> Savepoint {
        let conduct = self.conduct.borrow();
        Savepoint {
            inner: self.inner.savepoint(),
            writes: conduct.writes.clone(),
            reads: conduct.reads.len(),
            shared_rows: conduct.shared_rows.len(),
            locks: conduct.locks.len(),
        }
    }

    pub fn rollback_to(&self, savepoint: Savepoint) {
        self.client.note(format_args!("rolls back to a savepoint"));
        self.inner.rollback_to(savepoint.inner);
        let mut conduct = self.conduct.borrow_mut();
        conduct.writes = savepoint.writes;
        conduct.shared_rows.truncate(savepoint.shared_rows);
        // A row whose lock has been given back is free to change, though the client has still seen it.
        for place in conduct.reads_of_shared_rows.split_off(savepoint.shared_rows) {
            conduct.reads[place].required = false;
        }
        conduct.locks.truncate(savepoint.locks);
        if conduct.read_committed {
            conduct.reads.truncate(savepoint.reads);
        }
    }

    /// `definition` is the key that every change of the table's schema rewrites, and the client read it `at`.
    pub fn guard_schema(&self, table: TableId, definition: Key, at: Epoch) {
        self.inner.guard_schema(table);
        let range = KeyRange::only(definition);
        let read = Read { range, columns: Columns::ALL, filters: Vec::new(), at, required: true };
        self.conduct.borrow_mut().reads.push(read);
    }

    /// For a definition that was read at the present snapshot, of a table that is only read.
    pub fn use_schema(&self, table: TableId, definition: Key) {
        self.inner.use_schema(table);
        self.note_read(KeyRange::only(definition), Columns::ALL.into());
    }

    pub fn advance_schema(&self) -> bool {
        self.inner.advance_schema()
    }

    pub fn change_schema(&self, table: TableId) {
        self.inner.change_schema(table);
        for bucket in 0..=u8::MAX {
            let guard = Key::new(bucket, TableId::SCHEMA, &table.0.to_be_bytes());
            self.conduct.borrow_mut().write_exclusively(&guard);
        }
    }

    pub async fn schema_version(&self) -> Result<Epoch> {
        self.inner.schema_version().await
    }

    /// Tells the other clients the id, so that they can ask what became of this transaction.
    pub async fn publish_id(&self) -> Result<(u64, TransactionId)> {
        let public_id = self.inner.public_id().await?;
        self.client.note(format_args!("has the public id {public_id}"));
        self.client.publish(public_id, self.inner.id());
        Ok((public_id, self.inner.id()))
    }

    pub async fn commit(&self) -> Result<()> {
        let (id, conduct) = (self.inner.id(), self.conduct.take());
        let must_write =
            conduct.writes.values().any(|write| write.replacement.is_some() || !write.steps.is_empty());
        let locks = (!must_write).then(|| (conduct.clone(), self.client.oracle().seen_by_clients));
        let (told, asked_at) = (conduct.locks.clone(), self.client.now());
        self.client.oracle().expect(id, conduct);
        self.client.note(format_args!("commits"));
        let result = self.inner.commit().await;
        self.check_still_held(&told);
        if let Ok(epoch) = result {
            self.client.oracle().holders.note_commit(Commit { transaction: id, asked_at, epoch }, told);
        }
        match result {
            Ok(Some(epoch)) => {
                self.client.oracle().acknowledged(id, Some(epoch));
                self.client.times.served.set(self.client.now());
            }
            Ok(None) => {
                let Some((locks, seen)) = locks else {
                    panic!("acknowledged, not committed: {id:?} has writes and no epoch")
                };
                let verdict = locks.check_locks(&self.client.oracle().history, seen);
                verdict.unwrap_or_else(|fault| panic!("{fault}, yet {id:?} commits"));
            }
            Err(Error::OutcomeUnknown) => {}
            Err(_) => self.client.oracle().reported_aborted(id),
        }
        result.map(drop)
    }

    pub fn snapshot(&self) -> Epoch {
        self.conduct.borrow().snapshot
    }

    fn view(&self, range: &KeyRange) -> Vec<(Key, Bytes)> {
        self.conduct.borrow().view(&self.client.oracle().history, range)
    }

    fn note_read(&self, range: KeyRange, reading: Reading) {
        self.note_filtered_read(range, &[], reading);
    }

    fn note_filtered_read(&self, range: KeyRange, filters: &[Filter], reading: Reading) {
        let mut conduct = self.conduct.borrow_mut();
        let (columns, required) = match reading {
            Reading::Columns(_) if conduct.read_committed => return,
            Reading::Columns(columns) => (columns, false),
            Reading::Required(columns) | Reading::RequiredMatches(columns) => (columns, true),
            Reading::Untracked | Reading::Candidates(_) if conduct.serializable => (Columns::ALL, false),
            Reading::Untracked | Reading::Candidates(_) | Reading::Schema | Reading::Earlier(_) => return,
        };
        let at = conduct.snapshot;
        // A required read is promised every row, whatever its filters. And a stored row cannot be judged by them
        // if the client saw it with its own deltas added.
        let has_deltas = |(key, write): (&Key, &Write)| {
            range.contains(key) && write.replacement.is_none() && !write.steps.is_empty()
        };
        let is_whole = required || conduct.writes.iter().any(has_deltas);
        let filters = if is_whole { Vec::new() } else { filters.to_vec() };
        conduct.reads.push(Read { range, columns, filters, at, required });
    }

    fn note_locked(&self, key: &Key, mode: LockMode) {
        match mode {
            LockMode::Write | LockMode::WriteRest | LockMode::SharedWrite => {}
            LockMode::Update => _ = self.conduct.borrow_mut().write_exclusively(key),
            LockMode::UpdateParent | LockMode::Child | LockMode::ChildAtCommit | LockMode::Removal => {
                unreachable!("only SQL has foreign keys")
            }
            LockMode::Share | LockMode::ShareAndMark => {
                let place = self.conduct.borrow().reads.len();
                self.conduct.borrow_mut().reads_of_shared_rows.push(place);
                self.note_read(KeyRange::only(key.clone()), Reading::Required(Columns::ALL));
                let shared = (key.clone(), self.snapshot());
                self.conduct.borrow_mut().shared_rows.push(shared);
            }
            LockMode::SharedUpdate => {
                let mut conduct = self.conduct.borrow_mut();
                if !conduct.writes.contains_key(key) {
                    conduct.write(key).is_shared_lock = true;
                }
            }
        }
    }
}

impl Client {
    /// The third promise: an answer or an error within two seconds, unless the gateway itself stood still.
    fn check_timeout(&self, began: Time) {
        const LIMIT: std::time::Duration = std::time::Duration::from_millis(2_005);
        let waited = self.now() - began;
        assert!(
            waited <= LIMIT || self.times.still_until.get() >= began,
            "slow read: no answer for {waited:?}"
        );
    }
}
