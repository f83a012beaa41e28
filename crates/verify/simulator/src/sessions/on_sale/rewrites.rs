//! A table is rewritten while two rivals keep writing it. They do the same to its twin, which nobody alters.
//!
//! The table may start with two rows that are alike in every column. Unless a rival has mended that, it can get no key.

use super::Buyer;
use futures_util::future::join3;
use std::cell::Cell;
use types::Result;

/// `@` stands for the name of the table, or of its twin. The first column puts all rows in two buckets.
const TABLE: &str = "CREATE TABLE @ (block int, id int, code int, n int DEFAULT 0 KEY);
    CREATE INDEX ON @ (code);
    INSERT INTO @ (block, id, code) SELECT n % 2, n, n FROM generate_series(1, 6) n";
/// Each with what stands for `KEY`.
const REWRITES: &[(&str, &str)] = &[
    ("", "ALTER TABLE @ ADD PRIMARY KEY (block, id)"),
    (", PRIMARY KEY (block, id)", "ALTER TABLE @ ALTER id TYPE numeric"),
    (", PRIMARY KEY (block, id)", "ALTER TABLE @ ALTER code TYPE numeric(9, 1)"),
    ("", "ALTER TABLE @ ADD twice int GENERATED ALWAYS AS (2 * n) STORED"),
];
const DUPLICATE: &str = "INSERT INTO @ (block, id, code) VALUES (1, 1, 1)";
/// `#` stands for a small number.
const WRITES: &[&str] = &[
    "UPDATE @ SET n = n + 1 WHERE id = #",
    "UPDATE @ SET n = n + 1 WHERE id = #",
    "UPDATE @ SET code = code + 10 WHERE id = #",
    "UPDATE @ SET id = -id WHERE id IN (#, -#)",
    "DELETE FROM @ WHERE id = #",
    "INSERT INTO @ (block, id, code) VALUES (0, 10 + #, #)",
];
const TRUNCATION: &str = "TRUNCATE @";
/// A rival stops after so many, even if the rewrite has not ended.
const MOST_WRITES: usize = 12;

const AUDIT: &str = "
    SELECT 'not in the twin', * FROM (SELECT id, code, n FROM @ EXCEPT ALL SELECT id, code, n FROM @_twin) rest UNION ALL
    SELECT 'only in the twin', * FROM (SELECT id, code, n FROM @_twin EXCEPT ALL SELECT id, code, n FROM @) rest UNION ALL
    SELECT 'index', 0, 0, 0 WHERE (SELECT count(*) FROM @ WHERE code IN (1, 2, 3, 11, 12, 13))
        <> (SELECT count(*) FROM @_twin WHERE code + 0 IN (1, 2, 3, 11, 12, 13))";

/// One transaction that does the same to `table` and to its twin.
fn for_both(statement: &str, table: &str) -> String {
    [table, &format!("{table}_twin")].map(|name| statement.replace('@', name)).join("; ")
}

impl Buyer {
    pub(super) async fn rewrite_beside_writers(&mut self) -> Result<()> {
        let table = format!("rewrite_{}", self.client.dice().number());
        let (key, rewrite) = self.client.dice().pick(REWRITES);
        self.say(&for_both(&TABLE.replace(" KEY)", &format!("{key})")), &table)).await?;
        if key.is_empty() && self.client.percent(25) {
            self.say(&for_both(DUPLICATE, &table)).await?;
        }
        let (mut first, mut second, has_ended) = (self.rival(), self.rival(), Cell::new(false));
        let rewriting = async {
            let rewritten = self.say(&rewrite.replace('@', &table)).await;
            has_ended.set(true);
            rewritten
        };
        let (rewritten, (), ()) =
            join3(rewriting, first.keep_writing(&table, &has_ended), second.keep_writing(&table, &has_ended))
                .await;
        self.client.stage.count(if rewritten.is_ok() {
            "sql_rewrites_total"
        } else {
            "sql_rewrites_refused_total"
        });
        self.recover_from(rewritten.map(drop)).await;
        self.audit(&AUDIT.replace('@', &table)).await?;
        self.audit_storage().await;
        self.say(&for_both("DROP TABLE @", &table)).await.map(drop)
    }

    async fn keep_writing(&mut self, table: &str, has_ended: &Cell<bool>) {
        for _ in (0..MOST_WRITES).take_while(|_| !has_ended.get()) {
            let mut dice = self.client.dice();
            self.client.stage.trace.clock.sleep(dice.millis(0..=10)).await;
            let write = if dice.percent(4) { TRUNCATION } else { dice.pick(WRITES) };
            let write = write.replace('#', &dice.between(1..=6).to_string());
            let written = self.say(&for_both(&write, table)).await;
            self.recover_from(written.map(drop)).await;
        }
    }
}
