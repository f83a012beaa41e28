//! Deltas that set times or come before locks, decisions that rest on a query with a choice of indexes, and writes
//! that wait while a rival adds rows.

use super::Buyer;
use futures_util::future::join;
use types::Result;

pub const SCHEMA: &str = "
    CREATE TABLE gates (gate int PRIMARY KEY, days int, today date, edits int, opens date, closes date, CHECK (opens < closes));
    INSERT INTO gates SELECT n, 0, '2027-01-01', 0, '2027-01-01', '2027-01-09' FROM generate_series(0, 1) n;
    CREATE TABLE guards (guard int PRIMARY KEY, gate int, shift int);
    CREATE INDEX ON guards (gate);
    CREATE INDEX ON guards (shift);
    CREATE TABLE passes (number int);
    CREATE INDEX ON passes (number);
    CREATE TABLE lamps (stand int, lamp int, colour int, PRIMARY KEY (stand, lamp));
    INSERT INTO lamps SELECT n, 0, 0 FROM generate_series(0, 3) n;";

const AUDIT: &str = "
    SELECT 'a lost day', gate FROM gates WHERE gate IN (0, 1) AND today - days <> '2027-01-01'
    UNION ALL SELECT 'closed before it opens', gate FROM gates WHERE gate IN (0, 1) AND opens >= closes
    UNION ALL SELECT 'two guards', min(gate) FROM guards WHERE gate = 0 AND shift = 0 HAVING count(*) > 1
    UNION ALL SELECT 'a number twice', number FROM passes GROUP BY number HAVING count(*) > 1";

impl Buyer {
    pub(super) async fn tend_gates(&mut self) -> Result<()> {
        let gate = self.up_to(1);
        let update = |assignments: &str| format!("UPDATE gates SET {assignments} WHERE gate = {gate}");
        let last = match self.up_to(6) {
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
            5 => return self.write_behind_a_rival().await,
            _ => return self.audit(AUDIT).await,
        };
        self.say(&last).await?;
        self.say("COMMIT").await.map(drop)
    }

    /// Changes or removes all of a stand's lamps, while a rival holds one of them and adds another. The wait moves the
    /// snapshot past the rival's commit, so the statement must take the new lamp too.
    async fn write_behind_a_rival(&mut self) -> Result<()> {
        let (stand, new_lamp, colour) = (self.up_to(3), 1 + self.up_to(1 << 30), 1 + self.up_to(1 << 30));
        let write = if self.client.percent(50) {
            format!("UPDATE lamps SET colour = {colour} WHERE stand = {stand}")
        } else {
            format!(
                "DELETE FROM lamps WHERE stand = {stand}; INSERT INTO lamps VALUES ({stand}, 0, {colour})"
            )
        };
        self.begin().await?;
        let mut rival = self.rival();
        let hold_and_add = format!(
            "BEGIN; UPDATE lamps SET colour = 0 WHERE stand = {stand} AND lamp = 0;
             INSERT INTO lamps VALUES ({stand}, {new_lamp}, 0)"
        );
        rival.say(&hold_and_add).await?;
        let commit_soon = async {
            rival.client.stage.trace.clock.sleep(rival.client.dice().millis(0..=30)).await;
            let committed = rival.say("COMMIT").await;
            rival.recover_from(committed.map(drop)).await;
        };
        join(self.say(&write), commit_soon).await.0?;
        self.audit(&format!(
            "SELECT 'a lamp left out', lamp FROM lamps WHERE stand = {stand} AND colour <> {colour}"
        ))
        .await?;
        self.say("COMMIT").await.map(drop)
    }
}
