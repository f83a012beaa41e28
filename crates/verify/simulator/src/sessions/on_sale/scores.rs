//! Scores that only rise, and crowds that watch them. A watcher must see every goal that anybody has been told of.
//!
//! A crowd's reads overlap on one thread, so each begins while others are at every stage of getting their snapshots.

use super::Buyer;
use futures_util::future::join_all;
use std::cell::Cell;
use types::Result;

pub const SCHEMA: &str = "CREATE TABLE scores (team int PRIMARY KEY, goals int NOT NULL);
    INSERT INTO scores VALUES (0, 0), (1, 0);";

/// Each is all of its transaction, and is lowered.
const LOOKS: &[&str] = &[
    "SELECT goals FROM scores WHERE team = $1",
    "SELECT goals FROM scores WHERE team IN ($1, 7)",
    "SELECT b.goals FROM scores a JOIN scores b ON b.team = a.team + 0 WHERE a.team = $1",
];

/// For each team, the highest score that a client has been shown, at any gateway.
pub type Shown = [Cell<i64>; 2];

impl Buyer {
    pub(super) async fn follow_the_match(&mut self) -> Result<()> {
        if self.client.percent(50) {
            let crowd = (0..2 + self.up_to(3)).map(|_| self.rival().watch());
            return join_all(crowd).await.into_iter().collect();
        }
        for _ in 0..self.up_to(10) {
            let team = self.up_to(1);
            let score = format!("UPDATE scores SET goals = goals + 1 WHERE team = {team} RETURNING goals");
            let goals = self.number(&score).await?.expect("each team has a row");
            self.sale.scores[team as usize].update(|shown| shown.max(goals));
        }
        Ok(())
    }

    async fn watch(mut self) -> Result<()> {
        for _ in 0..self.up_to(20) {
            self.client.stage.trace.clock.sleep(self.client.dice().millis(0..=4)).await;
            let (team, look) = (self.up_to(1), self.client.dice().pick(LOOKS));
            let known = self.sale.scores[team as usize].get();
            let rows = self.connection.execute_prepared(look, &[team]).await?;
            let [goals] = &rows[..] else { panic!("wrong read: team {team} has the rows {rows:?}") };
            let goals: i64 = goals.parse().expect("a score is a number");
            assert!(goals >= known, "stale read: team {team} has {goals} goals, after {known} were shown");
            self.sale.scores[team as usize].update(|shown| shown.max(goals));
            self.client.stage.count("scores_read_total");
        }
        Ok(())
    }
}
