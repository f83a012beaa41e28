//! The questions by which one thread asks all the others about their sessions, and their answers.
//!
//! A session tells nobody what it does. Only when someone reads `pg_stat_activity` or the like does a
//! [`Question`] go to every engine of every gateway, each of which gives one [`Answer`]. Another such view
//! needs a variant of each, and nothing from the gateway.

use std::net::SocketAddr;

use catalog::Oid;
use protocol::message::check::QueueMode;
use protocol::{Epoch, Key, TableId};
use serde::{Deserialize, Serialize};

/// What one engine asks of all. Whoever asks has checked the user's rights.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Every session, or the one with this process id.
    Sessions(Option<i32>),
    Locks,
    /// How many sessions this role has, and how many this database.
    Count {
        role: Oid,
        database: Oid,
    },
    Stop(CancelKey, Stop),
    /// What each shape of statement has cost.
    Statements,
    ResetStatements,
    /// Which replication slots are in use.
    Slots,
    /// Whether the lease under this key is held.
    Lease(Key),
    /// Which snapshot this session has exported under this secret.
    Snapshot {
        process_id: i32,
        secret: u128,
    },
    /// To draw no more from the blocks of a sequence that were taken up to this turn.
    RecallBlocks {
        incarnation: u64,
        turn: u64,
    },
    /// How many sessions this database has. The next login to it must ask whether it is being dropped.
    Close {
        database: Oid,
    },
    /// Who has had locks in these tables since that snapshot. Every gateway of that topology must be asked.
    Lockers {
        tables: Vec<TableId>,
        since: Epoch,
        topology_version: u64,
        /// Otherwise those of a gateway that is gone, or that have been forgotten, do not count.
        must_know_all: bool,
    },
    /// How full the fullest queue of a listener is, with what was sent up to this epoch.
    Unread(Epoch),
    /// The oldest snapshot that is in use.
    OldestSnapshot,
    /// To let no statement overlook the changes of schema up to this epoch. Every gateway of that topology must be asked.
    Heed {
        change: Epoch,
        topology_version: u64,
    },
    /// As `Locks`, and which relations the sessions use. From cluster version 10 on.
    LocksAndRelations,
    /// Which open transactions, other than the asker's, have written or locked rows of these tables. Since version 10.
    Writers {
        tables: Vec<Oid>,
        asker: i32,
    },
    /// Which sessions hold the locks on these keys. Since version 10.
    Holders(Vec<Key>),
    /// The locks that are waited for. Since version 10.
    AwaitedLocks,
    /// The granted locks on these keys. Since version 10.
    GrantedLocks(Vec<Key>),
}

/// What one engine says about its own sessions.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Sessions(Vec<SessionReport>),
    Locks {
        locks: Vec<LockReport>,
        are_all: bool,
    },
    Count {
        of_role: u32,
        of_database: u32,
    },
    Statements(Vec<StatementReport>),
    Slots(Vec<SlotUse>),
    Lease {
        is_held: bool,
    },
    /// With its exporter's database.
    Snapshot(Option<(Oid, Epoch)>),
    Done,
    /// See [`transaction::Database::lockers_since`].
    Lockers(Option<usize>),
    /// See [`transaction::Database::fullest_queue`].
    Unread {
        share: f64,
        is_complete: bool,
    },
    OldestSnapshot(Option<Epoch>),
    Writers(Vec<protocol::TransactionId>),
    Holders(Vec<Holder>),
    LocksAndRelations {
        locks: Vec<LockReport>,
        are_all: bool,
        holders: Vec<HolderReport>,
    },
}

/// A session that holds a lock, or is in the queue of a table's lock, where it may hold up those behind it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Holder {
    pub key: Key,
    pub mode: QueueMode,
    pub is_granted: bool,
    pub session: SessionReport,
}

/// The outcome of asking every engine.
#[derive(Debug, Default)]
pub struct Survey {
    pub answers: Vec<Answer>,
    /// The gateways of which some thread did not answer in time.
    pub silent: Vec<protocol::NodeId>,
}

impl Survey {
    /// Whether every engine of the cluster has answered.
    pub fn is_complete(&self) -> bool {
        self.silent.is_empty() && !self.answers.is_empty()
    }
}

/// Names one session, and no later one that has its process id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancelKey {
    pub process_id: i32,
    pub secret: i32,
}

/// A row of `pg_stat_activity`. Times are in microseconds since 1970, by the clock of the session's gateway.
#[derive(Debug, Serialize, Deserialize)]
pub struct SessionReport {
    pub key: CancelKey,
    pub database: Oid,
    pub database_name: String,
    pub role: Oid,
    pub user: String,
    pub application: String,
    /// None for a Unix socket.
    pub client: Option<SocketAddr>,
    pub started: i64,
    pub transaction_started: Option<i64>,
    pub query_started: Option<i64>,
    pub state_changed: i64,
    /// None while it runs a statement.
    pub waits_for_client: Option<Status>,
    pub waits_for_lock: Option<LockTarget>,
    pub query: String,
    pub progress: Option<Progress>,
}

/// How far a long statement has got: a row of `pg_stat_progress_copy` or `pg_stat_progress_create_index`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// Zero for the COPY of a query.
    pub table: Oid,
    pub work: Work,
    pub rows: u64,
    pub bytes: u64,
}

/// The kinds of statement that show their progress.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Work {
    CopyFrom,
    CopyTo,
    CreateIndex { index: Oid, is_online: bool },
}

/// One thread's share of a row of `pg_stat_statements`.
#[derive(Debug, Serialize, Deserialize)]
pub struct StatementReport {
    pub runner: Runner,
    pub query: String,
    pub costs: Costs,
}

/// Who runs a statement, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Runner {
    pub role: Oid,
    pub database: Oid,
}

/// What some runs of a statement have cost together.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    pub calls: u64,
    pub rows: u64,
    pub total_micros: u64,
    pub min_micros: u64,
    pub max_micros: u64,
    /// The sum of each run's microseconds squared, for the standard deviation.
    pub squares: f64,
}

impl Costs {
    #[inline]
    pub fn of_one(micros: u64, rows: u64) -> Costs {
        let squares = (micros as f64).powi(2);
        Costs { calls: 1, rows, total_micros: micros, min_micros: micros, max_micros: micros, squares }
    }

    #[inline]
    pub fn add(&mut self, more: Costs) {
        self.min_micros =
            if self.calls == 0 { more.min_micros } else { self.min_micros.min(more.min_micros) };
        self.max_micros = self.max_micros.max(more.max_micros);
        self.calls += more.calls;
        self.rows += more.rows;
        self.total_micros += more.total_micros;
        self.squares += more.squares;
    }
}

/// A session that streams from a replication slot, is creating it, or owns it as a temporary one.
#[derive(Debug, Serialize, Deserialize)]
pub struct SlotUse {
    pub slot: String,
    pub process_id: i32,
    /// While it streams: the LSNs that have been sent, and that the consumer has confirmed.
    pub progress: Option<(u64, u64)>,
}

/// A row of `pg_locks`.
#[derive(Debug, Serialize, Deserialize)]
pub struct LockReport {
    pub process_id: i32,
    pub database: Oid,
    /// The one that its session has open.
    pub transaction: Option<protocol::TransactionId>,
    pub key: Key,
    pub target: LockTarget,
    pub mode: QueueMode,
    /// False while the session waits for it.
    pub is_granted: bool,
}

/// A session that has rows in `pg_locks`.
#[derive(Debug, Serialize, Deserialize)]
pub struct HolderReport {
    pub process_id: i32,
    pub database: Oid,
    /// The number of its transaction among the session's.
    pub transaction: u64,
    /// All that the transaction has written or locked, however many other locks are left out.
    pub relations: Vec<RelationLock>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RelationLock {
    pub relation: Oid,
    /// PostgreSQL's number for it, from 1 for `ACCESS SHARE` to 8 for `ACCESS EXCLUSIVE`.
    pub mode: u8,
    pub is_granted: bool,
}

/// What a key stands for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LockTarget {
    /// A row of a table, or a key in one of its unique indexes.
    Row { table: Oid },
    /// The two halves of its number, and whether the client gave them as one argument or as two.
    Advisory { high: u32, low: u32, arguments: u8 },
    /// Something in the catalog, which changes of schema lock.
    Other,
}

/// How much of a session is to be stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stop {
    Statement,
    Session,
}

/// Where a session stands between two exchanges with its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// In no transaction, or in an implicit one.
    Idle,
    InTransaction,
    Failed,
}

impl Question {
    /// Whoever passes it on with an older topology than this may leave out a gateway that has to be heard.
    pub fn least_topology_version(&self) -> u64 {
        match self {
            Question::Lockers { topology_version, .. } | Question::Heed { topology_version, .. } => {
                *topology_version
            }
            _ => 0,
        }
    }

    /// The one session that it is about, if so. Only that session's gateway need be asked.
    pub fn process_id(&self) -> Option<i32> {
        match self {
            Question::Sessions(process_id) => *process_id,
            Question::Stop(key, _) => Some(key.process_id),
            Question::Snapshot { process_id, .. } => Some(*process_id),
            Question::Locks
            | Question::LocksAndRelations
            | Question::Slots
            | Question::Unread(_)
            | Question::Lockers { .. }
            | Question::Lease(_)
            | Question::OldestSnapshot
            | Question::Heed { .. }
            | Question::Writers { .. }
            | Question::Holders(_)
            | Question::AwaitedLocks
            | Question::GrantedLocks(_)
            | Question::RecallBlocks { .. }
            | Question::Count { .. }
            | Question::Close { .. }
            | Question::Statements
            | Question::ResetStatements => None,
        }
    }
}
