//! Numbers from sequences whose owners and definitions change. None may repeat, and without a `CACHE` they must rise in real time.

use super::Buyer;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use types::Result;

const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS stubs (id bigserial PRIMARY KEY);
    CREATE SEQUENCE IF NOT EXISTS cached CACHE 32";

const DRAWS: &[&str] = &[
    "SELECT nextval('stubs_id_seq')",
    "SELECT nextval('stubs_id_seq')",
    "SELECT nextval('stubs_id_seq') FROM generate_series(1, 2)",
    "SELECT nextval('stubs_id_seq') FROM generate_series(1, 20)",
    "INSERT INTO stubs DEFAULT VALUES RETURNING id",
    "INSERT INTO stubs VALUES (DEFAULT), (DEFAULT), (DEFAULT) RETURNING id",
];

/// Every number that a client has been shown, at any gateway.
#[derive(Default)]
pub struct Shown {
    stubs: RefCell<BTreeSet<i64>>,
    last_value: Cell<Option<i64>>,
    from_blocks: RefCell<BTreeSet<String>>,
}

impl Buyer {
    pub(super) async fn number_stubs(&mut self) -> Result<()> {
        if self.say("SELECT to_regclass('stubs') IS NULL").await? == ["t"] {
            return self.say(SCHEMA).await.map(drop);
        }
        let statement = self.client.dice().pick(DRAWS);
        match self.up_to(19) {
            0 => {
                self.say(&format!("BEGIN; ALTER SEQUENCE stubs_id_seq INCREMENT {}", 1 + self.up_to(2)))
                    .await?;
                self.say(if self.client.percent(50) { "COMMIT" } else { "ROLLBACK" }).await.map(drop)
            }
            1 => {
                let highest = self.highest_shown();
                let last = self.number("SELECT last_value FROM stubs_id_seq WHERE is_called").await?;
                assert!(last >= highest, "a sequence is behind: it shows {last:?} after it gave {highest:?}");
                self.sale.numbers.last_value.update(|known| known.max(last));
                Ok(())
            }
            2 => self.set_own_sequence().await,
            3..=5 => self.draw_from_blocks().await,
            6..=10 => self.draw(statement).await,
            _ => {
                // Such a client needs no new snapshot, so it could go on beside an owner that has been replaced.
                self.begin().await?;
                for _ in 0..self.up_to(30) {
                    self.draw(statement).await?;
                    self.client.stage.trace.clock.sleep(self.client.dice().millis(0..=60)).await;
                }
                self.say("COMMIT").await.map(drop)
            }
        }
    }

    fn highest_shown(&self) -> Option<i64> {
        self.sale.numbers.stubs.borrow().last().copied().max(self.sale.numbers.last_value.get())
    }

    /// It is nobody else's, and is left after any error, so no `setval` that is in doubt can land later.
    async fn set_own_sequence(&mut self) -> Result<()> {
        let name = format!("own_{}", self.up_to(i64::MAX));
        self.say(&format!("CREATE SEQUENCE {name}")).await?;
        for _ in 0..4 {
            let start = 1 + 1_000_000 * self.up_to(3);
            self.say(&format!("SELECT setval('{name}', {start})")).await?;
            let number = self.number(&format!("SELECT nextval('{name}')")).await?.expect("it has a row");
            assert!(
                (start + 1..start + 1_000_000).contains(&number),
                "setval is ignored: {number} follows {start}"
            );
        }
        self.say(&format!("DROP SEQUENCE {name}")).await.map(drop)
    }

    async fn draw_from_blocks(&mut self) -> Result<()> {
        for number in self.say("SELECT nextval('cached') FROM generate_series(1, 20)").await? {
            assert!(
                self.sale.numbers.from_blocks.borrow_mut().insert(number.clone()),
                "a number repeats: {number}"
            );
        }
        Ok(())
    }

    async fn draw(&mut self, statement: &str) -> Result<()> {
        let highest = self.highest_shown();
        for row in self.send(&[(statement, &[])]).await? {
            let number: i64 = row.parse().expect("an id is a number");
            assert!(self.sale.numbers.stubs.borrow_mut().insert(number), "a number repeats: {number}");
            assert!(Some(number) > highest, "a number does not rise: {number} came after {highest:?}");
            self.client.stage.count("numbers_drawn_total");
        }
        Ok(())
    }
}
