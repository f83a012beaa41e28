//! Loads and rewrites of more rows than fit in one commit, while a rival uses the same table.
//!
//! A batch is a few rows here, and a lease a fraction of a second. A load is stalled at any of its waits, and some
//! gateways renew no leases, so that others reclaim the rows of loads that then go on.

use super::Buyer;
use super::builds::run_until_wait;
use crate::dice::Dice;
use catalog::{FIRST_DATABASE, FIRST_OID, LEASES, RETIRED};
use futures_util::future::{join, maybe_done};
use protocol::KeyRange;
use protocol::message::read::Scan;
use protocol::row::{self, Cell};
use session::{BulkSizes, Stride};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;
use transaction::{Isolation, Reading};
use types::Result;

const ROWS: i64 = 16;
/// A load waits for the cluster about this many times.
const MOST_WAITS: usize = 60;
const LEASE: Duration = Duration::from_millis(200);

/// `@` stands for the table's name.
const TABLES: &str = "
    CREATE TABLE @_halls (id int PRIMARY KEY);
    INSERT INTO @_halls VALUES (1);
    CREATE TABLE @ (id int PRIMARY KEY, code int UNIQUE, hall int REFERENCES @_halls, sold int DEFAULT 0)";
/// `LAST` stands for the last row's code, which may be that of an earlier row.
const INSERT: &str = "INSERT INTO @ (id, code, hall)
    SELECT n, CASE n WHEN 16 THEN LAST ELSE n END, 1 FROM generate_series(1, 16) n";
/// The same as one ordinary write, which may then be spilled.
const ORDINARY_INSERT: &str = "INSERT INTO @ (id, code, hall)
    SELECT n, CASE n WHEN 16 THEN LAST ELSE n END, 1 FROM generate_series(1, 16) n RETURNING 1";
const COPY: &str = "COPY @ (id, code, hall) FROM STDIN";

/// Each is the messages of one transaction.
const LOADS: &[&[&str]] = &[
    &[INSERT],
    &[COPY],
    &["BEGIN ISOLATION LEVEL SERIALIZABLE", INSERT, "COMMIT"],
    &["BEGIN", COPY, "UPDATE @ SET sold = sold + 1 WHERE id = 3", "CREATE INDEX ON @ (sold)", "COMMIT"],
    &["BEGIN; SAVEPOINT early", INSERT, "ROLLBACK TO early", COPY, "COMMIT"],
    &["BEGIN", ORDINARY_INSERT, "UPDATE @ SET sold = sold + 1 WHERE id = 3", "COMMIT"],
];
const REWRITES: &[&[&str]] = &[
    &["ALTER TABLE @ ALTER code TYPE numeric(9, 1)"],
    &["BEGIN; CREATE UNIQUE INDEX ON @ (id, code); COMMIT"],
    &["CREATE INDEX ON @ (code, sold)"],
    &["ALTER TABLE @ ALTER sold SET NOT NULL"],
    &["UPDATE @ SET sold = 7 + id - id"],
    &["INSERT INTO @ (id, code, hall) SELECT n, n, 1 FROM generate_series(21, 36) n"],
    &["BEGIN", "UPDATE @ SET sold = 7 WHERE id <= 16", "CREATE INDEX ON @ (hall)", "COMMIT"],
];
/// One transaction of many small statements, which gives every row a `sold` of 7 and adds the rows from 21 to 36.
const PIECEMEAL: &[&str] = &[
    "BEGIN; UPDATE @ SET sold = 0 WHERE id = 3",
    "INSERT INTO @ (id, code) SELECT n, n FROM generate_series(21, 28) n ON CONFLICT DO NOTHING",
    "INSERT INTO @ (id, code) SELECT n, n FROM generate_series(41, 48) n ON CONFLICT DO NOTHING",
    "UPDATE @ SET sold = sold + 3 WHERE id <= 16 RETURNING 1",
    "INSERT INTO @ (id, code) SELECT n, n FROM generate_series(29, 36) n ON CONFLICT DO NOTHING",
    "UPDATE @ SET sold = sold + 4 WHERE id <= 16 RETURNING 1",
    "DELETE FROM @ WHERE id BETWEEN 41 AND 48 RETURNING 1",
];
/// What it may go on to do and to undo, unless it is told that the savepoint has been spilled past.
const REGRETTED: &[&str] = &[
    "SAVEPOINT regret",
    "UPDATE @ SET sold = sold + 1 WHERE id <= 36 RETURNING 1",
    "UPDATE @ SET code = -code WHERE id <= 36 RETURNING 1",
    "SELECT",
    "ROLLBACK TO regret",
];

/// Something that a rival does, and a query that finds a row if it has been done. `NEW` stands for an unused number.
const RIVALRY: &[(&str, &str)] = &[
    ("INSERT INTO @ (id, code) VALUES (NEW, NEW)", "SELECT FROM @ WHERE code = NEW"),
    ("COMMENT ON TABLE @ IS 'NEW'", "SELECT WHERE obj_description('@'::regclass, 'pg_class') = 'NEW'"),
    ("DELETE FROM @_halls", "SELECT WHERE NOT EXISTS (SELECT FROM @_halls WHERE id = 1)"),
];

const AUDIT: &str = "
    SELECT 'part of a load', count(*) FROM @ WHERE id <= 16 HAVING count(*) NOT IN (0, 16) UNION ALL
    SELECT 'part of an update', count(*) FROM @ WHERE id <= 16 AND sold = 7 HAVING count(*) NOT IN (0, 16) UNION ALL
    SELECT 'part of an addition', count(*) FROM @ WHERE id BETWEEN 21 AND 36 HAVING count(*) NOT IN (0, 16) UNION ALL
    SELECT 'wrong sum', id FROM @ WHERE sold NOT IN (0, 7) AND (id, sold) <> (3, 1) UNION ALL
    SELECT 'deleted or undone', id FROM @ WHERE id BETWEEN 41 AND 48 OR code < 0 UNION ALL
    SELECT 'old rows lost', id FROM @ WHERE id = 21 AND NOT EXISTS (SELECT FROM @ WHERE id = 1) UNION ALL
    SELECT 'twice', code FROM @ GROUP BY code HAVING count(*) > 1 UNION ALL
    SELECT 'orphan', id FROM @ WHERE hall = 1 AND NOT EXISTS (SELECT FROM @_halls WHERE id = 1) UNION ALL
    SELECT 'index', id FROM @ t WHERE NOT EXISTS (SELECT FROM @ WHERE code = t.code AND id + 0 = t.id)";

pub fn sizes(dice: &mut Dice) -> BulkSizes {
    let mut stride =
        || Stride { batch_bytes: dice.between(100..=500), batches_in_flight: dice.between(1..=4) };
    BulkSizes {
        stride: stride(),
        gentle_stride: stride(),
        buffer_bytes: dice.between(100..=500),
        shared_table_bytes: dice.between(0..=1000),
        changed_bytes: dice.between(1000..=2500),
        filter_bytes: dice.pick(&[8, 1024]),
        least_bytes_for_files: dice.pick(&[0, usize::MAX]),
        threads: dice.between(1..=3),
        lease: LEASE,
        ..BulkSizes::default()
    }
}

impl Buyer {
    pub(super) async fn load(&mut self) -> Result<()> {
        let table = format!("load_{}", self.client.dice().number());
        let last_code = if self.client.percent(25) { self.up_to(ROWS - 2) + 1 } else { ROWS };
        let named = |text: &str| text.replace('@', &table).replace("LAST", &last_code.to_string());
        self.say(&named(TABLES)).await?;

        let line = |id| format!("{id}\t{}\t1\n", if id == ROWS { last_code } else { id }).into();
        self.connection.inbox.copy_data = (1..=ROWS).rev().map(line).collect();
        let messages = self.client.dice().pick(LOADS);
        let error = self.run_beside_rival(messages, 100, &named).await?;
        self.client.stage.count(if error.is_none() { "sql_loads_total" } else { "sql_loads_refused_total" });
        assert!(error != Some("23505".into()) || last_code != ROWS, "broken books: {table} has no duplicate");
        if error != Some("40003".into()) {
            let is_there = !self.say(&named("SELECT FROM @ WHERE id = 1")).await?.is_empty();
            assert!(is_there == error.is_none(), "broken books: the load of {table} gave {error:?}");
        }
        if error.is_none() && self.client.percent(30) {
            let regretted = if self.client.percent(30) { REGRETTED } else { &[] };
            let messages = [PIECEMEAL, regretted, &["COMMIT"]].concat();
            let error = self.run_beside_rival(&messages, 200, &named).await?;
            self.client.stage.count(if error.is_none() {
                "sql_spills_total"
            } else {
                "sql_spills_refused_total"
            });
            if error != Some("40003".into()) {
                let done =
                    self.say(&named("SELECT FROM @ WHERE id = 1 AND sold = 7 OR id = 36")).await?.len();
                assert!(
                    done == 2 * usize::from(error.is_none()),
                    "broken books: {done} of {table} after {error:?}"
                );
            }
        } else if error.is_none() {
            let messages = self.client.dice().pick(REWRITES);
            self.run_beside_rival(messages, 200, &named).await?;
        }
        self.audit_storage().await;
        self.say(&named("DROP TABLE @, @_halls")).await.map(drop)
    }

    /// Returns the code of the error that `messages` met, if any, once the table has been audited.
    async fn run_beside_rival(
        &mut self,
        messages: &[&str],
        unused_number: i64,
        named: &dyn Fn(&str) -> String,
    ) -> Result<Option<types::SqlState>> {
        let named = |text: &str| named(text).replace("NEW", &unused_number.to_string());
        let (mut rival, mut dice) = (self.rival(), self.client.dice());
        let (clock, (deed, proof)) = (self.client.stage.trace.clock.clone(), dice.pick(RIVALRY));
        let (result, rivals_result) = {
            let mut working = pin!(maybe_done(async {
                for message in messages {
                    self.say(&named(message)).await?;
                }
                Ok(())
            }));
            run_until_wait(working.as_mut(), dice.between(0..=MOST_WAITS)).await;
            let (stall, has_rival) = (dice.pick(&[Duration::ZERO, LEASE / 5, 4 * LEASE]), dice.percent(50));
            let resumed = async {
                clock.sleep(stall).await;
                working.as_mut().await;
            };
            let interfering = async { if has_rival { Some(rival.say(&named(deed)).await) } else { None } };
            let ((), rivals_result) = join(resumed, interfering).await;
            let result: Result<()> = working.take_output().expect("it has been awaited");
            (result, rivals_result)
        };
        let code = result.as_ref().err().map(|error| error.code);
        if code == Some("54000".into()) && messages.contains(&"ROLLBACK TO regret") {
            self.say("ROLLBACK").await.expect("a rollback cannot fail");
        } else {
            self.recover_from(result).await;
        }
        match rivals_result {
            Some(Ok(_)) => {
                let found = self.say(&named(proof)).await?;
                assert!(!found.is_empty(), "broken books: {} has been undone", named(deed));
            }
            Some(Err(error)) => rival.recover_from(Err(error)).await,
            None => {}
        }
        self.audit(&named(AUDIT)).await.map(|()| code)
    }

    /// Checks that all storage which holds rows is in use, leased or retired, and that none is two of these.
    /// Also that an unfinished index or rewrite has a lease. Returns whether there are any leases, unless the cluster did not answer.
    pub(super) async fn audit_storage(&self) -> Option<bool> {
        let transaction = self.client.database.begin(Isolation::Snapshot);
        let catalog = context::catalog_store::load(&transaction, FIRST_DATABASE).await.ok()?;
        let (mut listed, mut filled, mut has_leases) =
            (Vec::from_iter(catalog.storages()), BTreeSet::new(), false);
        let mut rest = Some(KeyRange::all());
        while let Some(range) = rest {
            let page = transaction.scan(&[Scan::whole(range)], Reading::Untracked).await.ok()?.remove(0);
            for (key, stored) in &page.rows {
                let numbers = row::cells(stored).filter_map(|cell| match cell {
                    Ok(Cell::Number { mantissa, .. }) => Some(mantissa as u32),
                    _ => None,
                });
                match key.table()? {
                    RETIRED => listed.extend(numbers),
                    LEASES => {
                        has_leases = true;
                        // The epochs at which it began and expires come first.
                        listed.extend(numbers.skip(2));
                    }
                    table => filled.extend(Some(table.0).filter(|&id| id >= FIRST_OID)),
                }
            }
            rest = page.rest;
        }
        let known = BTreeSet::from_iter(listed.iter().copied());
        assert!(known.len() == listed.len(), "broken books: some storage is listed twice in {listed:?}");
        assert!(filled.is_subset(&known), "leaked rows: in {:?}", filled.difference(&known));
        let unready = catalog.tables().flat_map(|table| &table.indexes).find(|index| !index.ready);
        assert!(has_leases || unready.is_none(), "leaked index: nobody is building {unready:?}");
        let succeeded = catalog.tables().find(|table| table.successor.is_some());
        assert!(has_leases || succeeded.is_none(), "leaked successor: nobody is rewriting {succeeded:?}");
        Some(has_leases)
    }
}
