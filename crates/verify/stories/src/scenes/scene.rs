//! What a scene is made of.
//!
//! Every text has two readings: the one under test, and a plain one for the [reference](super::reference). See [`either`].

use std::time::Duration;

use session::BulkSizes;

pub type Table = &'static str;

pub const ACCOUNTS: Table = "accounts";
/// Its `kind` may be a foreign key to an account.
pub const ITEMS: Table = "items";
pub const JOBS: Table = "jobs";
/// Its rows are only ever written by their keys.
pub const COUNTERS: Table = "counters";
/// They all have the same columns, so that any statement fits any of them. Parents come first.
pub const TABLES: [Table; 4] = [ACCOUNTS, ITEMS, JOBS, COUNTERS];
/// It has a serial id, and is only added to.
pub const ENTRIES: Table = "entries";
/// Stands for a table in a [`Lock`].
pub const ADVISORY: Table = "advisory";
/// The role that policies apply to.
pub const CLERK: &str = "clerk";
/// Begins the name of each constraint that is added during a scene, and which the reference therefore lacks.
pub const EXTRA: &str = "extra_";

#[derive(Clone)]
pub struct Scene {
    pub has_postgresql_read_committed: bool,
    /// If present, so small that a few rows take the routes of bulk work.
    pub tiny_sizes: Option<BulkSizes>,
    /// Whether a row is hot, and gets groups, from the first wait on.
    pub is_hot: bool,
    /// How often it is played beforehand, so that the gateways learn to predict it and know its contested rows.
    pub rehearsals: u32,
    pub schema: Schema,
    pub clients: Vec<Client>,
    /// Each client runs its own in this order.
    pub transactions: Vec<Transaction>,
    /// Whose statement is cancelled, and when.
    pub cancels: Vec<(usize, Duration)>,
}

#[derive(Clone)]
pub struct Schema {
    pub rows: i32,
    pub has_citext: bool,
    pub partitioned: Option<Table>,
    /// The scene makes sense without any of these.
    pub additions: Vec<Addition>,
}

#[derive(Clone)]
pub struct Addition {
    pub kind: Kind,
    pub definitions: Vec<String>,
    pub audit: Option<Audit>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Index,
    Check,
    Unique,
    ForeignKey,
    DeferredKey,
    Trigger,
    Policy,
    CachedSequence,
}

/// What must be true of the tables when a scene has ended.
#[derive(Clone, PartialEq)]
pub enum Audit {
    /// A search for any value of the expression finds what a scan finds.
    Index { table: Table, expression: String, predicate: String },
    /// If the catalog calls it valid, the query finds no row.
    Constraint { name: String, breaches: String },
}

#[derive(Clone, PartialEq)]
pub struct Client {
    pub gateway: usize,
    pub level: Level,
    pub prepares: bool,
    pub is_clerk: bool,
    /// A `SET` of a timeout.
    pub timeout: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Level {
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

#[derive(Clone)]
pub struct Transaction {
    pub client: usize,
    pub delivery: Delivery,
    /// Whether it has `BEGIN`.
    pub is_block: bool,
    /// What ends the block.
    pub ending: &'static str,
    pub ends_at: Duration,
    /// The least time from its last answer to its ending, so that it holds its locks even if the scene has fallen behind.
    pub lingers: Duration,
    pub steps: Vec<Step>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Delivery {
    /// The client awaits each answer.
    Interactive,
    /// It is sent whole, as one query string.
    Query,
    Pipeline,
}

/// Statements that make sense only together, such as those of a cursor or a savepoint.
#[derive(Clone, Default)]
pub struct Step {
    /// Unique in its scene. The rows that it inserts carry it.
    pub mark: i32,
    pub lines: Vec<Line>,
    /// The routines and types that it needs.
    pub definitions: Vec<String>,
    pub audit: Option<Audit>,
    pub traits: Traits,
}

#[derive(Clone, Default)]
pub struct Line {
    pub text: String,
    pub copy_data: Option<String>,
    /// It is sent then, or once the client's last request has been answered.
    pub at: Duration,
}

/// All that the judge is told about a step.
#[derive(Clone, Default)]
pub struct Traits {
    /// The names of the parts that it was made of.
    pub parts: Vec<&'static str>,
    /// It may write, lock or look more than once, so under PostgreSQL's READ COMMITTED it may see newer rows than its snapshot's.
    pub outruns_snapshot: bool,
    /// Each table, as often as it looks at it.
    pub looks: Vec<Table>,
    /// All that it might lock: one row, or any row of the table.
    pub reach: Vec<(Table, Option<i32>)>,
    /// The keys that it might insert.
    pub new_keys: Vec<(Table, i32)>,
    /// What it is sure to have locked, if its answer says so.
    pub locks: Vec<Lock>,
    /// It has `SKIP LOCKED` on this table, and the rows of its answer begin with the ids that it got.
    pub skips: Option<Table>,
    /// It has `NOWAIT` on these rows.
    pub waits_not_for: Option<(Table, Option<i32>)>,
    /// It draws ids only after it has taken its `locks`.
    pub draws_last: bool,
    /// A line of its answer that shows that it has drawn an id.
    pub proof_of_draw: Option<String>,
    /// It counts the transactions that `pg_locks` shows as having drawn an id.
    pub counts_drawers: bool,
    /// The reference does not run it, and it may fail.
    pub changes_schema: bool,
    pub needs_block: bool,
    pub needs_no_block: bool,
}

#[derive(Clone)]
pub struct Lock {
    pub row: (Table, i32),
    pub mode: Mode,
    /// A line of the answer, by which the row was there.
    pub proof: String,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Mode {
    /// A new child's lock, if there is a foreign key.
    Parent,
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

impl Mode {
    /// As in PostgreSQL.
    pub fn conflicts_with(self, other: Mode) -> bool {
        let (weaker, stronger) = if self < other { (self, other) } else { (other, self) };
        stronger == Mode::Update || stronger == Mode::NoKeyUpdate && weaker >= Mode::Share
    }
}

impl Level {
    pub fn name(self) -> &'static str {
        match self {
            Level::ReadCommitted => "read committed",
            Level::RepeatableRead => "repeatable read",
            Level::Serializable => "serializable",
        }
    }
}

impl Scene {
    pub fn has(&self, kind: Kind) -> bool {
        self.schema.additions.iter().any(|it| it.kind == kind)
    }

    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        self.transactions.iter().flat_map(|it| &it.steps)
    }

    /// Whether each of its statements has a snapshot of its own.
    pub fn reads_committed(&self, transaction: &Transaction) -> bool {
        self.has_postgresql_read_committed && self.clients[transaction.client].level == Level::ReadCommitted
    }
}

impl Step {
    pub fn has(&self, part: &str) -> bool {
        self.traits.parts.contains(&part)
    }
}

const MARKS: [char; 3] = ['\u{1}', '\u{2}', '\u{3}'];

/// A piece of text that differs between the two readings. Such pieces do not nest.
pub fn either(tested: &str, plain: &str) -> String {
    let [open, middle, close] = MARKS;
    format!("{open}{tested}{middle}{plain}{close}")
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    Tested,
    Plain,
}

impl Reading {
    pub fn of(self, text: &str) -> String {
        let left_out = if self == Reading::Tested { 2 } else { 1 };
        text.split(MARKS).enumerate().filter(|(place, _)| place % 3 != left_out).map(|(_, it)| it).collect()
    }
}
