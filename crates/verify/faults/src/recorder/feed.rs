//! A consumer of logical replication, which keeps a copy of the workloads' tables.
//!
//! It starts from its slot's snapshot. Whenever its stream fails or falls silent, it goes on at the next gateway from
//! the last whole transaction, as a PostgreSQL subscriber does.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use anyhow::Result;
use client::replication::{Action, Field, Lsn, Message, Relation};
use client::{Connection, Url, within};
use tokio::time::sleep;

use super::{CONNECT_LIMIT, RECOVERY_LIMIT, RETRY_PAUSE, Recorder, read_database};
use crate::check::{Promise, Violation};
use crate::history::{Event, Mirror, Published, Tables};
use crate::workloads;

/// Of the slot, and of the publication.
const NAME: &str = "check_feed";
const CONFIRM_EVERY: Duration = Duration::from_millis(500);
/// A gateway answers each confirmation, so one that is silent for this long is paused or cut off.
const SILENCE: Duration = Duration::from_secs(3);

type Row = Vec<Field>;

/// A table's rows, by the columns that identify them once those are known.
#[derive(Default)]
struct Table {
    key: Vec<usize>,
    rows: BTreeMap<Row, Vec<Row>>,
}

/// The consumer's copy, as of `position`.
pub(super) struct Replica {
    tables: BTreeMap<String, Table>,
    position: Lsn,
}

fn numbers(row: &Row) -> Vec<i64> {
    row.iter()
        .flat_map(|field| workloads::numbers(if let Field::Text(text) = field { text } else { "0" }))
        .collect()
}

impl Table {
    fn key_of(&self, row: &Row) -> Row {
        self.key.iter().map(|&place| row[place].clone()).collect()
    }

    fn add(&mut self, row: Row) {
        self.rows.entry(self.key_of(&row)).or_default().push(row);
    }

    fn describe(&mut self, relation: &Relation) {
        self.key = (0..relation.columns.len()).filter(|&place| relation.columns[place].1).collect();
        std::mem::take(&mut self.rows).into_values().flatten().for_each(|row| self.add(row));
    }

    fn numbers(&self) -> impl Iterator<Item = Vec<i64>> {
        self.rows.values().flatten().map(numbers)
    }
}

impl Recorder<'_> {
    /// `None` if the server cannot publish, as PostgreSQL cannot by default.
    pub(super) async fn subscribe(&self) -> Result<Option<Replica>> {
        let (url, mut is_logical) = (&self.urls[0], false);
        let mut reader = Connection::open(url).await?;
        reader.query("SHOW wal_level", |row| is_logical = row.text(0) == Some("logical")).await?;
        if !is_logical {
            return Ok(None);
        }
        self.unsubscribe().await?;
        let tables = workloads::TABLES.join(", ");
        reader
            .run(&format!("DROP PUBLICATION IF EXISTS {NAME}; CREATE PUBLICATION {NAME} FOR TABLE {tables}"))
            .await?;
        let mut creator = Connection::open_for_replication(url).await?;
        let slot = creator.create_slot(NAME).await?;
        reader
            .run(&format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{}'",
                slot.snapshot
            ))
            .await?;
        let mut replica = Replica { tables: BTreeMap::new(), position: slot.start };
        for name in workloads::TABLES {
            let table = replica.tables.entry(name.into()).or_default();
            let field = |text: Option<&str>| text.map_or(Field::Null, |text| Field::Text(text.into()));
            let keep = |row: client::Row| {
                table.add((0..row.columns()).map(|column| field(row.text(column))).collect())
            };
            reader.query(&format!("SELECT * FROM {name}"), keep).await?;
        }
        Ok(Some(replica))
    }

    async fn unsubscribe(&self) -> client::Result<u64> {
        let drop = format!(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{NAME}'"
        );
        Connection::open(&self.urls[0]).await?.run(&drop).await
    }

    /// Follows the stream until the clients have finished, and then to its end.
    pub(super) async fn consume(&self, mut replica: Replica) -> Result<()> {
        let mut finished_at = None;
        for url in self.urls.iter().cycle() {
            let failure = match self.follow(url, &mut replica).await? {
                Ok(()) => break,
                Err(failure) => failure,
            };
            // 55006 says that the last gateway has yet to notice that we left.
            if !failure.is_retryable() && !failure.is_disconnection() && failure.code() != "55006" {
                return self.accuse_feed(format!("the stream at {url} ended with {failure}"));
            }
            if self.have_clients_finished.get()
                && finished_at.get_or_insert_with(Instant::now).elapsed() > RECOVERY_LIMIT
            {
                return self
                    .stalled(format!("the stream still fails, a minute after the last fault: {failure}"));
            }
            sleep(RETRY_PAUSE).await;
        }
        let sorted = |table: &Table| {
            let mut rows: Vec<_> = table.numbers().collect();
            rows.sort();
            rows
        };
        let copy = replica.tables.iter().map(|(name, table)| (name.clone(), sorted(table))).collect();
        let mut original = Tables::new();
        self.keep_up("a read of the published tables", RETRY_PAUSE, async || {
            original.clear();
            Ok(within(RECOVERY_LIMIT, read_database(&self.urls[0], &workloads::TABLES, &mut original))
                .await
                .is_ok())
        })
        .await?;
        self.writer.write(&Event::Mirror(Mirror { copy, original }))?;
        // The next run would drop it too.
        _ = within(RECOVERY_LIMIT, self.unsubscribe()).await;
        Ok(())
    }

    /// The inner result is that of the stream.
    async fn follow(&self, url: &Url, replica: &mut Replica) -> Result<client::Result<()>> {
        macro_rules! or_end {
            ($work:expr) => {
                match $work.await {
                    Ok(value) => value,
                    Err(failure) => return Ok(Err(failure)),
                }
            };
        }
        let url = &url.clone().with_setting("wal_sender_timeout", "5s");
        let connection = or_end!(within(CONNECT_LIMIT, Connection::open_for_replication(url)));
        let mut stream = or_end!(within(2 * SILENCE, connection.stream(NAME, NAME, replica.position)));
        let (mut names, mut changes, mut end) = (HashMap::new(), None, None);
        let (mut heard, mut confirmed) = (Instant::now(), Instant::now());
        while end.is_none_or(|end| replica.position < end) {
            if end.is_none() && self.have_clients_finished.get() {
                end = Some(or_end!(within(SILENCE, current_lsn(url))));
            }
            if confirmed.elapsed() >= CONFIRM_EVERY {
                or_end!(within(SILENCE, stream.confirm(replica.position)));
                confirmed = Instant::now();
            }
            let message = match tokio::time::timeout(CONFIRM_EVERY, stream.receive()).await {
                Ok(received) => or_end!(async { received }),
                Err(_) if heard.elapsed() < SILENCE => continue,
                Err(_) => return Ok(Err(client::Error::timed_out())),
            };
            heard = Instant::now();
            match (message, &mut changes) {
                (Message::Keepalive(position), None) => replica.position = replica.position.max(position),
                (Message::Keepalive(_), Some(_)) => {}
                (Message::Begin(_), None) => changes = Some(Vec::new()),
                (Message::Relation(relation), _) => {
                    replica.tables.entry(relation.name.clone()).or_default().describe(&relation);
                    names.insert(relation.id, relation.name);
                }
                (Message::Commit(position, _), Some(whole)) => {
                    self.apply(replica, std::mem::take(whole), &names, position)?;
                    changes = None;
                }
                (change @ (Message::Row { .. } | Message::Truncate(_)), Some(changes)) => {
                    changes.push(change)
                }
                (stray, _) => {
                    self.accuse_feed(format!("{stray:?} came out of turn, after {}", replica.position))?
                }
            }
        }
        Ok(Ok(()))
    }

    fn apply(
        &self,
        replica: &mut Replica,
        changes: Vec<Message>,
        names: &HashMap<u32, String>,
        end: Lsn,
    ) -> Result<()> {
        let (mut marks, mut touches_accounts) = (Vec::new(), false);
        for change in changes {
            let (relation, action, old, new) = match change {
                Message::Row { relation, action, old, new } => (relation, action, old, new),
                Message::Truncate(relations) => {
                    relations
                        .iter()
                        .for_each(|id| replica.tables.entry(names[id].clone()).or_default().rows.clear());
                    continue;
                }
                _ => continue,
            };
            let (name, table) =
                (&names[&relation], replica.tables.entry(names[&relation].clone()).or_default());
            let key = table.key_of(old.as_ref().or(new.as_ref()).expect("a change has a row"));
            let is_keyed_by_all = table.key.len() == new.as_ref().map_or(0, Vec::len);
            let alike = table.rows.entry(key.clone()).or_default();
            let fits = if action == Action::Insert {
                alike.is_empty() || is_keyed_by_all
            } else {
                alike.pop().is_some()
            };
            if !fits {
                self.accuse_feed(format!(
                    "the {action:?} of {key:?} in {name}, before {end}, does not fit the rows so far"
                ))?;
            }
            touches_accounts |= name == "check_accounts";
            marks.extend(new.iter().filter(|_| name == "check_marks").flat_map(numbers));
            new.into_iter().for_each(|row| table.add(row));
        }
        let balances =
            touches_accounts.then(|| replica.tables["check_accounts"].numbers().map(|row| row[1]).collect());
        let after = std::mem::replace(&mut replica.position, end).0;
        self.writer.write(&Event::Published(Published { after, end: end.0, marks, balances }))
    }

    fn accuse_feed(&self, evidence: String) -> Result<()> {
        self.writer.write(&Event::Violation(Violation { promise: Promise::Feed, evidence }))
    }
}

async fn current_lsn(url: &Url) -> client::Result<Lsn> {
    let mut text = String::new();
    let keep = |row: client::Row| text = row.text(0).unwrap_or_default().into();
    Connection::open(url).await?.query("SELECT pg_current_wal_lsn()", keep).await?;
    text.parse()
}
