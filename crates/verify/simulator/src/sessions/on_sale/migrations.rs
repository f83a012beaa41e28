//! Changes of schema that race with each other.
//!
//! Everybody creates and drops a few shared objects, and builds tables and views of their own on them. No
//! drop cascades. So whoever is told that their object is built must find it whole, with its foundation.
//!
//! Some also move the rows of a table to another, while a rival adds one.

use super::Buyer;
use futures_util::future::join;
use types::Result;

/// A shared object, and something that can be built on it. `OWN` stands for a name that nobody else uses.
#[derive(Clone, Copy)]
struct Foundation {
    create: &'static str,
    drop: &'static str,
    build: &'static str,
    /// Fails unless both are there.
    probe: &'static str,
    demolish: &'static str,
}

const FOUNDATIONS: &[Foundation] = &[
    Foundation {
        create: "CREATE SCHEMA shared",
        drop: "DROP SCHEMA shared",
        build: "CREATE TABLE shared.OWN ()",
        probe: "SELECT 'shared.OWN'::regclass",
        demolish: "DROP TABLE IF EXISTS shared.OWN",
    },
    Foundation {
        create: "CREATE TABLE parent (id int PRIMARY KEY)",
        drop: "DROP TABLE parent",
        build: "CREATE TABLE OWN (id int REFERENCES parent)",
        probe: "SELECT 'parent'::regclass, 'OWN'::regclass",
        demolish: "DROP TABLE IF EXISTS OWN",
    },
    Foundation {
        create: "CREATE VIEW source AS SELECT 1 AS i",
        drop: "DROP VIEW source",
        build: "CREATE VIEW OWN AS TABLE source",
        probe: "TABLE OWN",
        demolish: "DROP VIEW IF EXISTS OWN",
    },
    Foundation {
        create: "CREATE SEQUENCE numbers",
        drop: "DROP SEQUENCE numbers",
        build: "CREATE TABLE OWN (n int DEFAULT nextval('numbers'))",
        probe: "EXPLAIN INSERT INTO OWN DEFAULT VALUES",
        demolish: "DROP TABLE IF EXISTS OWN",
    },
    Foundation {
        create: "CREATE ROLE reader",
        drop: "DROP ROLE reader",
        build: "CREATE SEQUENCE OWN; GRANT SELECT ON OWN TO reader",
        probe: "SELECT 'reader'::regrole, 'OWN'::regclass",
        demolish: "DROP SEQUENCE IF EXISTS OWN",
    },
];

const AUDITS: &[&str] = &[
    "SELECT 'name twice', relname FROM pg_class GROUP BY relnamespace, relname HAVING count(*) > 1",
    "SELECT 'schema twice', nspname FROM pg_namespace GROUP BY nspname HAVING count(*) > 1",
];

/// In either order, these move the rows of `OWN` to `OWN_new`, and leave no way to add more.
const MOVE: [&str; 2] =
    ["ALTER TABLE OWN ADD CHECK (false) NOT VALID", "INSERT INTO OWN_new SELECT id FROM OWN WHERE block = 0"];

/// The object is there already, is not there, or is built upon.
const REFUSALS: &[&str] = &["42P06", "42P07", "42710", "3F000", "42P01", "42704", "2BP01"];

impl Buyer {
    pub(super) async fn migrate(&mut self) -> Result<()> {
        let foundation = self.client.dice().pick(FOUNDATIONS);
        match self.up_to(6) {
            0 | 1 => self.change(foundation.create).await.map(drop),
            2 => self.change(foundation.drop).await.map(drop),
            3 => self.audit(self.client.dice().pick(AUDITS)).await,
            6 => self.move_rows().await,
            _ => self.build_on(foundation).await,
        }
    }

    async fn build_on(&mut self, foundation: Foundation) -> Result<()> {
        let name = format!("own_{}", self.client.dice().number());
        let own = |text: &str| text.replace("OWN", &name);
        if self.change(&own(foundation.build)).await? {
            if let Err(error) = self.say(&own(foundation.probe)).await {
                assert!(error.code == "40001", "broken catalog: {} gave {error:?}", own(foundation.probe));
            }
            self.say(&own(foundation.demolish)).await?;
        }
        Ok(())
    }

    async fn move_rows(&mut self) -> Result<()> {
        let name = format!("own_{}", self.client.dice().number());
        let own = |text: &str| text.replace("OWN", &name);
        self.say(&own(
            "CREATE TABLE OWN (block int, id int, PRIMARY KEY (block, id)); CREATE TABLE OWN_new (id int)",
        ))
        .await?;
        self.begin().await?;
        let first = self.client.dice().between(0..=1);
        self.say(&own(&[MOVE[first], MOVE[1 - first]].join("; "))).await?;
        let (mut rival, insert) = (self.rival(), own("INSERT INTO OWN VALUES (0, 1)"));
        let (clock, pause) = (self.client.stage.trace.clock.clone(), self.client.dice().millis(0..=30));
        let committing = async {
            clock.sleep(pause).await;
            self.say("COMMIT").await
        };
        let (committed, inserted) = join(committing, rival.say(&insert)).await;
        if committed.is_ok() && inserted.is_ok() {
            let moved = self.say(&own("TABLE OWN_new")).await?;
            assert!(!moved.is_empty(), "broken books: the row of {name} has been left behind");
        }
        self.recover_from(committed.map(drop)).await;
        rival.recover_from(inserted.map(drop)).await;
        self.say(&own("DROP TABLE OWN, OWN_new")).await.map(drop)
    }

    /// Returns whether the change was made.
    async fn change(&mut self, statement: &str) -> Result<bool> {
        self.begin().await?;
        // An exported snapshot cannot move, so waiting for a rival does not help and the checkers must decide.
        if self.client.percent(40) {
            self.say("SELECT pg_export_snapshot()").await?;
        }
        match self.say(statement).await {
            Err(error) if REFUSALS.contains(&error.code.as_str()) => {
                self.say("ROLLBACK").await.map(|_| false)
            }
            Err(error) => Err(error),
            Ok(_) => self.say("COMMIT").await.map(|_| true),
        }
    }
}
