//! Deltas that set times or come before locks, and decisions that rest on a query with a choice of indexes.

use super::Buyer;
use types::Result;

pub const SCHEMA: &str = "
    CREATE TABLE gates (gate int PRIMARY KEY, days int, today date, edits int, opens date, closes date, CHECK (opens < closes));
    INSERT INTO gates SELECT n, 0, '2027-01-01', 0, '2027-01-01', '2027-01-09' FROM generate_series(0, 1) n;
    CREATE TABLE guards (guard int PRIMARY KEY, gate int, shift int);
    CREATE INDEX ON guards (gate);
    CREATE INDEX ON guards (shift);
    CREATE TABLE passes (number int);
    CREATE INDEX ON passes (number);";

const AUDIT: &str = "
    SELECT 'a lost day', gate FROM gates WHERE gate IN (0, 1) AND today - days <> '2027-01-01'
    UNION ALL SELECT 'closed before it opens', gate FROM gates WHERE gate IN (0, 1) AND opens >= closes
    UNION ALL SELECT 'two guards', min(gate) FROM guards WHERE gate = 0 AND shift = 0 HAVING count(*) > 1
    UNION ALL SELECT 'a number twice', number FROM passes GROUP BY number HAVING count(*) > 1";

impl Buyer {
    pub(super) async fn tend_gates(&mut self) -> Result<()> {
        let gate = self.up_to(1);
        let update = |assignments: &str| format!("UPDATE gates SET {assignments} WHERE gate = {gate}");
        let last = match self.up_to(5) {
            0 => {
                self.begin().await?;
                let today = self
                    .number(&format!("SELECT today - '2027-01-01' FROM gates WHERE gate = {gate}"))
                    .await?;
                update(&format!(
                    "days = days + 1, today = date '2027-01-02' + {}",
                    today.expect("gates stay")
                ))
            }
            1 => {
                self.begin().await?;
                let end = self.client.dice().pick(&["opens", "closes"]);
                update(&format!("edits = edits + 1, {end} = date '2027-01-01' + {}", self.up_to(8)))
            }
            2 => {
                self.begin().await?;
                self.say(&update("edits = edits + 1")).await?;
                format!("UPDATE gates SET edits = 0 WHERE gate = {}", 1 - gate)
            }
            3 => {
                self.say("BEGIN ISOLATION LEVEL SERIALIZABLE").await?;
                match self.number("SELECT guard FROM guards WHERE gate = 0 AND shift = 0").await? {
                    Some(guard) => format!("DELETE FROM guards WHERE guard = {guard}"),
                    None => format!("INSERT INTO guards VALUES ({}, 0, 0)", self.up_to(99)),
                }
            }
            4 => {
                self.say("BEGIN ISOLATION LEVEL SERIALIZABLE").await?;
                let last = self.number("SELECT number FROM passes ORDER BY number DESC LIMIT 1").await?;
                format!("INSERT INTO passes VALUES ({})", last.unwrap_or(0) + 1)
            }
            _ => return self.audit(AUDIT).await,
        };
        self.say(&last).await?;
        self.say("COMMIT").await.map(drop)
    }
}
