//! What the running statements of one thread share: the database, the clock, cached catalogs and statistics,
//! blocks of sequence values and the upkeep of advisory locks.

pub mod advisory;
mod catalog_loads;
mod catalogs;
pub mod leases;
mod next_number;
pub(crate) mod oids;
pub mod passes;
mod queues;
pub mod retries;
pub mod sequence_block;
pub mod serials;
pub mod statistics;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use catalog::{Catalog, Oid};
use futures_util::future::{Either, select};
use planner::plan::no_delta::NoDelta;
use protocol::{Epoch, timing};
use transaction::{Database, Transaction};
use types::Value;

use self::leases::Leases;
use self::retries::Retries;
use self::sequence_block::SequenceBlocks;
use crate::catalog_store;
use crate::client::{BulkSizes, Host, Signal, Stride};
use crate::failure::Outcome;
use crate::settings::Settings;

/// A role's definitions may take one part in this many of a thread's memory, and in any case the least.
const CATALOG_SHARE: usize = 16;
const LEAST_CATALOG_SHARE_BYTES: usize = 4 << 20;
/// How often a transaction that nobody has seen is tried before its conflict is reported.
const ATTEMPTS: u32 = 64;

pub struct Services {
    pub database: Database,
    pub host: Rc<dyn Host>,
    pub sequences: SequenceBlocks,
    pub(crate) sequels: RefCell<serials::Sequels>,
    /// See [`Self::note_no_delta`]. It starts afresh when it is full.
    no_deltas: RefCell<protocol::HashMap<Option<protocol::TableId>, NoDelta>>,
    pub queues: queues::Queues,
    pub bulk: BulkSizes,
    pub leases: Leases,
    pub passes: passes::Passes,
    demand: passes::Demand,
    pub samples: statistics::Samples,
    /// The size of the statements and plans that the newer generation of their cache has taken in.
    pub cached_bytes: Cell<usize>,
    pub unused_oids: Cell<catalog::Oids>,
    /// Raised after a change of schema, for [`Self::empty_retired`].
    pub untidy: Signal,
    /// Raised when that finds some, for [`Self::delete_retired_rights`].
    pub(crate) has_retired_rights: Signal,
    /// By database, the incarnations of sequences that were used and then rolled back.
    pub(crate) undone_positions: RefCell<std::collections::BTreeMap<Oid, Vec<u64>>>,
    /// Raised when a session stops using a replication slot, for [`Self::reap_slots`].
    pub(crate) slot_released: Signal,
    /// The advisory locks of each session that may have any.
    pub(crate) lock_holders: RefCell<std::collections::BTreeMap<u64, Rc<advisory::Locks>>>,
    pub(crate) has_lock_holders: Signal,
    /// A buffer to borrow by taking it, and to put back.
    pub scratch: Cell<Vec<u8>>,
    catalogs: RefCell<catalogs::Catalogs>,
    /// Those have changed since [`crate::activity::Sessions::drop_old_catalogs`] last ran.
    pub has_new_catalog: Cell<bool>,
    known_rows: RefCell<catalog_store::Memory>,
    loading: catalog_loads::CatalogLoads,
    /// Those that the last session to log in started with.
    last_settings: RefCell<Option<Rc<Settings>>>,
    /// The last row id: a time that only rises, and this engine's own random number.
    row_id: Cell<(i64, u64)>,
}

impl Services {
    pub fn new(database: Database, host: Rc<dyn Host>) -> Rc<Services> {
        Rc::new(Services {
            database,
            row_id: Cell::new((0, host.random())),
            bulk: host.bulk_sizes(),
            leases: Leases::default(),
            passes: Default::default(),
            demand: host.demand_for_passes(),
            host,
            sequences: SequenceBlocks::default(),
            sequels: RefCell::default(),
            no_deltas: RefCell::default(),
            queues: Default::default(),
            samples: Default::default(),
            cached_bytes: Cell::new(0),
            unused_oids: Cell::default(),
            untidy: Signal::default(),
            has_retired_rights: Signal::default(),
            undone_positions: RefCell::default(),
            slot_released: Signal::default(),
            lock_holders: RefCell::default(),
            has_lock_holders: Signal::default(),
            scratch: Cell::default(),
            catalogs: RefCell::default(),
            has_new_catalog: Cell::new(false),
            known_rows: RefCell::default(),
            loading: Default::default(),
            last_settings: RefCell::default(),
        })
    }

    /// Whether bulk work should go in small steps, for the sake of other sessions.
    pub fn must_be_gentle(&self) -> bool {
        self.database.is_beside_clients() && !governor::is_urgent()
    }

    /// The size of a load's next commit, and how many may be under way.
    pub fn stride(&self) -> Stride {
        if self.must_be_gentle() { self.bulk.gentle_stride } else { self.bulk.stride }
    }

    /// The row that has `key`, in words for an operator.
    pub fn name_row(&self, key: &protocol::Key) -> Option<String> {
        let describe =
            |catalog: &Rc<Catalog>| crate::failure::describe(key, catalog, &types::Fixed::default());
        let (table, key) = self.catalogs.borrow().newest_first().find_map(describe)?;
        Some(format!("{} {}", table.name, key.unwrap_or_default()))
    }

    pub(crate) fn cached_catalogs(&self) -> protocol::HashSet<*const Catalog> {
        self.catalogs.borrow().newest_first().map(Rc::as_ptr).collect()
    }

    /// A pool's sessions share theirs, which therefore stay in the processor's cache.
    pub fn share_settings(&self, settings: Settings) -> Rc<Settings> {
        let mut last = self.last_settings.borrow_mut();
        match &*last {
            Some(known) if known.is_same_as(&settings) => known.clone(),
            _ => last.insert(Rc::new(settings)).clone(),
        }
    }

    /// Whether the cluster has stopped for its standby, and takes no commits.
    pub fn is_sealed(&self) -> bool {
        protocol::Node::topology(&self.database).standing == protocol::Standing::Sealed
    }

    /// The catalog at the snapshot of a transaction that has not changed it.
    pub async fn catalog(&self, transaction: &Transaction, database: Oid) -> Outcome<Rc<Catalog>> {
        transaction.advance_schema();
        let version = transaction.schema_version().await?;
        match self.cached_catalog(version, database) {
            Some(catalog) => Ok(catalog),
            None => {
                let catalog = Box::pin(self.load_catalog(transaction, version, database)).await?;
                transaction.trace(format_args!("the catalog of {version} has been loaded"));
                Ok(catalog)
            }
        }
    }

    pub fn cached_catalog(&self, version: Epoch, database: Oid) -> Option<Rc<Catalog>> {
        self.catalogs.borrow().get(version, database)
    }

    /// The wait for another session's load, and for our own, is part of the statement's wait.
    async fn load_catalog(
        &self,
        transaction: &Transaction,
        version: Epoch,
        database: Oid,
    ) -> Outcome<Rc<Catalog>> {
        let began = self.database.now();
        let timeout = pin!(self.database.sleep(transaction.count_wait(Duration::ZERO)));
        let turn = poll_fn(|task| match self.cached_catalog(version, database) {
            Some(catalog) => Poll::Ready(Either::Left(catalog)),
            None => self.loading.poll_begin((version, database), task).map(Either::Right),
        });
        let Either::Left((turn, _)) = select(turn, timeout).await else {
            return Err(transaction::Error::Unavailable("the catalog").into());
        };
        let turn_came = self.database.now();
        let time_left = transaction.count_wait(turn_came - began);
        let _load = match turn {
            Either::Left(catalog) => return Ok(catalog),
            Either::Right(load) => load,
        };
        let catalog = governor::without_rests(self.read_catalog(transaction, version, database)).await?;
        let counted = time_left.saturating_sub(transaction.count_wait(Duration::ZERO));
        transaction.count_wait((self.database.now() - turn_came).saturating_sub(counted));
        self.has_new_catalog.set(true);
        Ok(self.catalogs.borrow_mut().insert(version, catalog, self.catalog_share_bytes()))
    }

    async fn read_catalog(
        &self,
        transaction: &Transaction,
        version: Epoch,
        database: Oid,
    ) -> Outcome<Catalog> {
        let known = self.known_rows.borrow().newest();
        let changed = |(from, rows)| Some((rows, self.database.catalog_rows_changed(from, version)?));
        let rows = match known.and_then(changed) {
            Some((rows, changed)) => {
                catalog_store::amend_for_statement(transaction, rows, changed, &self.known_rows).await?
            }
            None => Rc::new(catalog_store::scan_for_statement(transaction).await?),
        };
        let bytes: usize =
            rows.values().map(|row| size_of::<(protocol::Key, bytes::Bytes)>() + row.len()).sum();
        self.loading
            .most_besides
            .set((self.catalog_share_bytes() / bytes.max(1)).min(protocol::limits::SHORT_LIST));
        let earlier = self.catalogs.borrow().latest_until(version, database);
        let amended = earlier.and_then(|(from, earlier)| {
            catalog_store::from_earlier(&earlier, &self.database.catalog_rows_changed(from, version)?, &rows)
        });
        let memory = &mut *self.known_rows.borrow_mut();
        if let Some(amended) = amended.as_ref().filter(|_| self.host.checks_shortcuts()) {
            let whole = catalog_store::from_known_rows(&rows, database, memory)?;
            assert!(amended.says_same_as(&whole), "the amended catalog {amended:?} should be {whole:?}");
        }
        let catalog = amended.map_or_else(|| catalog_store::from_known_rows(&rows, database, memory), Ok)?;
        memory.keep(version, Some(rows).filter(|_| bytes <= self.catalog_share_bytes()));
        Ok(catalog)
    }

    /// How much of the catalog one role may have. A thread needs several times that while it loads a new version.
    pub fn catalog_share_bytes(&self) -> usize {
        (self.host.thread_bytes() / CATALOG_SHARE).max(LEAST_CATALOG_SHARE_BYTES)
    }

    /// Runs `work` in a transaction of its own, as often as it takes to get past its rivals.
    pub async fn aside<T>(&self, work: impl AsyncFnMut(&Transaction) -> Outcome<T>) -> Outcome<T> {
        Ok(self.aside_with_epoch(work).await?.0)
    }

    /// The same, for work that is itself what the client has asked for. So a commit in doubt is reported as one.
    pub(crate) async fn aside_for_good<T>(
        &self,
        work: impl AsyncFnMut(&Transaction) -> Outcome<T>,
    ) -> Outcome<T> {
        let mut is_in_doubt = false;
        match self.aside_noting_doubt(work, &mut is_in_doubt).await {
            Err(_) if is_in_doubt => {
                let message = "it is unknown whether the call took effect";
                Err(types::Error::new(types::code::STATEMENT_COMPLETION_UNKNOWN, message).into())
            }
            done => Ok(done?.0),
        }
    }

    /// Runs short `work` that does not go through the statement's transaction, in the `time_left` to that statement.
    pub async fn within<T>(&self, time_left: Duration, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        match select(pin!(work), pin!(self.database.sleep(time_left))).await {
            Either::Left((done, _)) => done,
            Either::Right(_) => Err(transaction::Error::Unavailable("the cluster").into()),
        }
    }

    /// As [`Self::aside`], with the epoch of its commit if it wrote anything.
    async fn aside_with_epoch<T>(
        &self,
        work: impl AsyncFnMut(&Transaction) -> Outcome<T>,
    ) -> Outcome<(T, Option<Epoch>)> {
        self.aside_noting_doubt(work, &mut false).await
    }

    /// The same, and it sets `is_in_doubt` if it fails and may have committed all the same.
    pub async fn aside_noting_doubt<T>(
        &self,
        mut work: impl AsyncFnMut(&Transaction) -> Outcome<T>,
        is_in_doubt: &mut bool,
    ) -> Outcome<(T, Option<Epoch>)> {
        let mut attempt = 0;
        loop {
            let transaction = self.database.begin_internal();
            let done = loop {
                match work(&transaction).await {
                    Err(failure) if failure.is_rerun() => {}
                    Err(failure) => break Err(failure),
                    Ok(result) => match transaction.commit().await {
                        // 40003 would say that the client's own transaction may have committed.
                        Err(transaction::Error::OutcomeUnknown) => {
                            *is_in_doubt = true;
                            break Err(transaction::Error::Unavailable("a commit").into());
                        }
                        committed => break committed.map(|epoch| (result, epoch)).map_err(Into::into),
                    },
                }
            };
            drop(transaction);
            match done {
                Err(failure) if failure.is_conflict() && self.back_off(&mut attempt).await => {}
                done => return done,
            }
        }
    }

    /// As [`Self::aside`], for long work that a slow moment should not throw away.
    pub async fn patiently<T>(&self, work: impl AsyncFnMut(&Transaction) -> Outcome<T>) -> Outcome<T> {
        self.patiently_noting_doubt(work, &mut false).await
    }

    /// The same, and it sets `is_in_doubt` if a try that has failed may have committed all the same.
    pub async fn patiently_noting_doubt<T>(
        &self,
        mut work: impl AsyncFnMut(&Transaction) -> Outcome<T>,
        is_in_doubt: &mut bool,
    ) -> Outcome<T> {
        let mut retries = Retries::default();
        loop {
            match self.aside_noting_doubt(&mut work, is_in_doubt).await {
                Err(failure) if failure.is_timeout() && retries.allow_another(&self.database) => {
                    self.database.sleep(timing::STALL).await
                }
                done => return Ok(done?.0),
            }
        }
    }

    /// Waits before another attempt, unless there have been enough.
    pub async fn back_off(&self, attempt: &mut u32) -> bool {
        *attempt += 1;
        if (2..ATTEMPTS).contains(attempt) {
            let most_micros = 250u64 << (*attempt).min(8);
            self.database.sleep(Duration::from_micros(self.host.random() % most_micros)).await;
        }
        *attempt < ATTEMPTS
    }

    /// Ids rise with time, so a table without a key tends to be read in the order it was written.
    pub fn row_id(&self) -> Value {
        let (last, own) = self.row_id.get();
        let time = (self.host.now_micros() << 8).max(last + 1);
        self.row_id.set((time, own));
        [time.to_be_bytes(), own.to_be_bytes()].as_flattened().into()
    }

    /// Remembers why an update has had to queue for `row`.
    pub fn note_no_delta(&self, row: &protocol::Key, why: NoDelta) {
        let no_deltas = &mut *self.no_deltas.borrow_mut();
        if no_deltas.len() >= protocol::limits::HINTS {
            no_deltas.clear();
        }
        no_deltas.insert(row.table(), why);
    }

    /// What kept the last update that has queued in the table of `row` from being a delta.
    pub fn advice_on(&self, row: &protocol::Key) -> Option<&'static str> {
        self.no_deltas.borrow().get(&row.table()).map(|why| why.advice())
    }
}
