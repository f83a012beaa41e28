//! Numbers from one sequence, which must rise in real time and never repeat, while its owner and its definition change.

use super::Buyer;
use std::cell::RefCell;
use std::collections::BTreeSet;
use types::Result;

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
pub struct Shown(RefCell<BTreeSet<i64>>);

impl Buyer {
    pub(super) async fn number_stubs(&mut self) -> Result<()> {
        if self.say("SELECT to_regclass('stubs') IS NULL").await? == ["t"] {
            return self.say("CREATE TABLE IF NOT EXISTS stubs (id bigserial PRIMARY KEY)").await.map(drop);
        }
        match self.up_to(19) {
            0 => {
                self.say(&format!("BEGIN; ALTER SEQUENCE stubs_id_seq INCREMENT {}", 1 + self.up_to(2)))
                    .await?;
                self.say(if self.client.percent(50) { "COMMIT" } else { "ROLLBACK" }).await.map(drop)
            }
            1 => {
                let highest = self.highest_shown();
                let last = self.number("SELECT last_value FROM stubs_id_seq").await?;
                assert!(last >= highest, "a sequence is behind: it shows {last:?} after it gave {highest:?}");
                Ok(())
            }
            2..=9 => self.draw().await,
            _ => {
                // Such a client needs no new snapshot, so it could go on beside an owner that has been replaced.
                self.begin().await?;
                for _ in 0..self.up_to(30) {
                    self.draw().await?;
                    self.client.stage.trace.clock.sleep(self.client.dice().millis(0..=60)).await;
                }
                self.say("COMMIT").await.map(drop)
            }
        }
    }

    fn highest_shown(&self) -> Option<i64> {
        self.sale.numbers.0.borrow().last().copied()
    }

    async fn draw(&mut self) -> Result<()> {
        let (highest, statement) = (self.highest_shown(), self.client.dice().pick(DRAWS));
        for row in self.send(&[(statement, &[])]).await? {
            let number: i64 = row.parse().expect("an id is a number");
            assert!(self.sale.numbers.0.borrow_mut().insert(number), "a number repeats: {number}");
            assert!(Some(number) > highest, "a number does not rise: {number} came after {highest:?}");
            self.client.stage.count("numbers_drawn_total");
        }
        Ok(())
    }
}
