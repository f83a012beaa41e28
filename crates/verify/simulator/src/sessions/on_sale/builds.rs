//! An index or a constraint is built online, while two rivals move the rows and change the table.
//!
//! The table starts with a duplicate and an orphan. Unless a rival has mended those, the build must fail.

use super::{Buyer, Connection, Rows};
use futures_util::future::{Either, join, join3, maybe_done, select};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;
use types::Result;

/// The rows share a bucket, so a build takes two batches. The last row is the flawed one.
const TABLE: &str = "
    CREATE TABLE @ (block int, id int, code int, event int, PRIMARY KEY (block, id));
    INSERT INTO @ SELECT 0, n, n, 0 FROM generate_series(1, 39) n;
    INSERT INTO @ VALUES (0, 40, 1, 9)";
const MOVE: &str = "UPDATE @ SET id = -id WHERE block = 0 AND id IN (40, -40)";
const REWRITE: &str = "ALTER TABLE @ ALTER id TYPE bigint USING -id";
const VALIDATE: &str = "ALTER TABLE @ VALIDATE CONSTRAINT known";
const ORPHANS: &str = "SELECT 'orphan', id FROM @ WHERE block = 0 AND event <> 0";

/// A build waits for the cluster about this many times.
const MOST_WAITS: usize = 16;
/// Rivals that have taken this long may be waiting for the build, or for each other, and hang up.
const LONGEST_STALL: Duration = Duration::from_millis(500);

/// `@` stands for the table's name.
struct Build {
    setup: &'static str,
    statement: &'static str,
    /// What the rivals choose from. Each is a list of messages, and may leave a transaction open.
    rivalry: &'static [&'static [&'static str]],
    /// Finds what must never be, once the build has succeeded.
    audit: &'static str,
}

const BUILDS: &[Build] = &[
    Build {
        setup: "",
        statement: "CREATE UNIQUE INDEX ON @ (code)",
        rivalry: &[
            &[MOVE],
            &["BEGIN; UPDATE @ SET code = 40 WHERE block = 0 AND id = 40"],
            &["DELETE FROM @ WHERE block = 0 AND id = 1"],
        ],
        audit: "SELECT 'twice', code FROM @ WHERE block = 0 GROUP BY code HAVING count(*) > 1 UNION ALL
            SELECT 'index', 0 WHERE (SELECT count(*) FROM @ WHERE code IN (1, 40))
                <> (SELECT count(*) FROM @ WHERE block = 0 AND code + 0 IN (1, 40))",
    },
    Build {
        setup: "",
        statement: "CREATE INDEX ON @ (code)",
        rivalry: &[
            &[MOVE],
            &["UPDATE @ SET code = 41 WHERE block = 0 AND id IN (1, 40)"],
            &["BEGIN; UPDATE @ SET code = 42 WHERE block = 0 AND id IN (1, 40)"],
            &["DELETE FROM @ WHERE block = 0 AND id IN (1, 40)"],
            &["DROP INDEX IF EXISTS @_code_idx"],
        ],
        audit: "SELECT 'index', 0 WHERE (SELECT count(*) FROM @ WHERE code IN (1, 41, 42))
            <> (SELECT count(*) FROM @ WHERE block = 0 AND code + 0 IN (1, 41, 42))",
    },
    Build {
        setup: "",
        statement: "ALTER TABLE @ ADD FOREIGN KEY (event) REFERENCES venues",
        rivalry: &[&[MOVE], &[REWRITE]],
        audit: ORPHANS,
    },
    Build {
        setup: "ALTER TABLE @ ADD CONSTRAINT known FOREIGN KEY (event) REFERENCES venues NOT VALID",
        statement: VALIDATE,
        rivalry: &[&[MOVE], &[VALIDATE, MOVE]],
        audit: ORPHANS,
    },
];

/// Runs `work` until it has waited for the cluster this many times, or is done.
pub async fn run_until_wait(mut work: Pin<&mut impl Future>, mut waits: usize) {
    poll_fn(|task| {
        if work.as_mut().poll(task).is_ready() || waits == 0 {
            return Poll::Ready(());
        }
        waits -= 1;
        Poll::Pending
    })
    .await
}

impl Buyer {
    pub(super) async fn build_online(&mut self) -> Result<()> {
        let table = format!("build_{}", self.client.dice().number());
        let build = &BUILDS[self.client.dice().between(0..=BUILDS.len() - 1)];
        let named = |text: &str| text.replace('@', &table);
        self.say(&named(&format!("{TABLE}; {}", build.setup))).await?;

        let built = self.race(build, &table).await;
        if built.is_ok() {
            self.audit(&named(build.audit)).await?;
        }
        self.recover_from(built.map(drop)).await;
        self.say(&named("DROP TABLE @")).await.map(drop)
    }

    /// Stalls the build at one of its waits while the rivals work. They commit as it goes on.
    async fn race(&mut self, build: &Build, table: &str) -> Result<Rows> {
        let (mut first, mut second) = (self.rival(), self.rival());
        let waits = self.client.dice().between(0..=MOST_WAITS);
        let clock = self.client.stage.trace.clock.clone();
        let statement = build.statement.replace('@', table);
        let mut building = pin!(maybe_done(self.say(&statement)));
        run_until_wait(building.as_mut(), waits).await;
        let is_interference_over = {
            let interfering = pin!(join(first.interfere(build, table), second.interfere(build, table)));
            matches!(select(interfering, pin!(clock.sleep(LONGEST_STALL))).await, Either::Left(_))
        };
        if is_interference_over {
            join3(building.as_mut(), first.commit_soon(), second.commit_soon()).await;
        } else {
            drop((first, second));
            building.as_mut().await;
        }
        building.take_output().expect("it has been awaited")
    }

    pub(super) fn rival(&self) -> Buyer {
        let connection = Connection::open(self.engine.clone());
        Buyer {
            client: self.client.clone(),
            engine: self.engine.clone(),
            connection,
            sale: self.sale.clone(),
        }
    }

    async fn interfere(&mut self, build: &Build, table: &str) {
        let messages = self.client.dice().pick(build.rivalry);
        for message in messages {
            let result = self.say(&message.replace('@', table)).await;
            self.recover_from(result.map(drop)).await;
        }
    }

    async fn commit_soon(&mut self) {
        let pause = self.client.dice().millis(0..=10);
        self.client.stage.trace.clock.sleep(pause).await;
        let result = self.say("COMMIT").await;
        self.recover_from(result.map(drop)).await;
    }
}
