//! How the parts of a run agree: through a table in the database under test.
//!
//! Invariant: no part goes missing unnoticed. Every wait has a time limit, and whoever misses it is named in
//! `absences` and is not waited for again.
//!
//! All parts make the same calls in the same order. Part 0 is the chair: it hears what the others `report`, and
//! they hear what it `announce`s. A run of one part has nobody to meet, and leaves the database alone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use client::{Connection, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::arguments::{Company, Part};
use crate::session::Session;

const TABLE: &str = "CREATE TABLE IF NOT EXISTS bench_meeting (place text PRIMARY KEY, note text NOT NULL)";
/// Holds the id of the newest meeting, with which all its other places begin.
const CALL: &str = "call";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Meeting<'a> {
    session: Session<'a>,
    part: Part,
    timeout: Duration,
    id: u64,
    turn: u32,
    /// How long the chair may have to wait for the last reports.
    slack: Duration,
    /// The parts that still take part, each with a random number by which it knows that it is meant.
    present: BTreeMap<u32, u64>,
    pub absences: Vec<String>,
}

impl<'a> Meeting<'a> {
    /// Calls the roll, does `work`, and tells the others if that fails.
    pub async fn hold<T>(
        urls: &'a [Url],
        company: Company,
        work: impl AsyncFnOnce(&mut Meeting<'a>) -> Result<T>,
    ) -> Result<T> {
        let mut meeting = Meeting {
            session: Session::open(urls, 0, &[]).await?,
            part: company.part,
            timeout: Duration::from_secs(company.patience.into()),
            id: rand::random(),
            turn: 0,
            slack: Duration::ZERO,
            present: (0..company.part.count).map(|part| (part, 0)).collect(),
            absences: Vec::new(),
        };
        if company.part.count == 1 {
            return work(&mut meeting).await;
        }
        if meeting.is_chair() { meeting.call_roll().await } else { meeting.answer_roll().await }?;
        let outcome = work(&mut meeting).await;
        if let Err(error) = &outcome {
            let (place, reason) = (meeting.farewell(meeting.part.index), format!("{error:#}"));
            let _ = tokio::time::timeout(meeting.timeout, meeting.write(&place, &reason)).await;
        }
        outcome
    }

    pub fn is_chair(&self) -> bool {
        self.part.index == 0
    }

    /// This part's place among those that are still present.
    pub fn share(&self) -> Part {
        Part { index: self.present.range(..self.part.index).count() as u32, count: self.present.len() as u32 }
    }

    /// The chair gets everyone's report, its own first. The others get only their own. `slack` is how much longer
    /// than this part another may need to be ready.
    pub async fn report<T: Serialize + DeserializeOwned>(
        &mut self,
        own: T,
        slack: Duration,
    ) -> Result<Vec<T>> {
        (self.turn, self.slack) = (self.turn + 1, slack);
        if !self.is_chair() {
            self.write(&self.place(self.part.index), &own).await?;
            return Ok(vec![own]);
        }
        let (mut reports, deadline) = (vec![own], Instant::now() + slack + self.timeout);
        for part in self.present.clone().into_keys().skip(1) {
            match self.hear(part, deadline).await {
                Ok(report) => reports.push(report),
                Err(error) => {
                    eprintln!("{error:#}");
                    self.present.remove(&part);
                    self.absences.push(format!("{error:#}"));
                }
            }
        }
        Ok(reports)
    }

    /// Everyone gets the chair's `proposal`.
    pub async fn announce<T: Serialize + DeserializeOwned>(&mut self, proposal: T) -> Result<T> {
        self.turn += 1;
        if self.is_chair() {
            if self.part.count > 1 {
                self.write(&self.place(0), &(self.present.clone(), &proposal)).await?;
            }
            return Ok(proposal);
        }
        let decision;
        (self.present, decision) = self.hear(0, Instant::now() + 3 * (self.slack + self.timeout)).await?;
        ensure!(
            self.present.contains_key(&self.part.index),
            "this part was late, and the run went on without it"
        );
        Ok(decision)
    }

    /// Leaves a note for the same part of a later meeting.
    pub async fn remember(&mut self, subject: i64, note: &impl Serialize) -> Result<()> {
        if self.part.count > 1 { self.write(&self.memo(subject), note).await } else { Ok(()) }
    }

    pub async fn recall<T: DeserializeOwned>(&mut self, subject: i64) -> Result<Option<T>> {
        if self.part.count > 1 { self.read(&self.memo(subject)).await } else { Ok(None) }
    }

    pub fn ensure_nobody_is_absent(&self) -> Result<()> {
        ensure!(self.absences.is_empty(), "{}", self.absences.join("; "));
        Ok(())
    }

    async fn call_roll(&mut self) -> Result<()> {
        for statement in [TABLE, "DELETE FROM bench_meeting WHERE place NOT LIKE 'memo/%'"] {
            self.session.persist(async |connection| connection.run(statement).await).await?;
        }
        self.write(CALL, &self.id.clone()).await?;
        self.present = self.report((0, 0), Duration::ZERO).await?.into_iter().collect();
        self.announce(()).await
    }

    /// The table may still hold an earlier meeting, so a part answers every call until a roll has its number.
    async fn answer_roll(&mut self) -> Result<()> {
        let (own, deadline) = (self.id, Instant::now() + 3 * self.timeout);
        while Instant::now() < deadline {
            if let Some(id) = self.read(CALL).await? {
                if id != self.id {
                    (self.id, self.turn) = (id, 0);
                    self.report((self.part.index, own), Duration::ZERO).await?;
                    self.turn += 1;
                }
                if let Some((roll, ())) = self.read::<(BTreeMap<u32, u64>, ())>(&self.place(0)).await?
                    && roll.get(&self.part.index) == Some(&own)
                {
                    self.present = roll;
                    return Ok(());
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!("part 0 has not called, or has begun without this part")
    }

    async fn hear<T: DeserializeOwned>(&mut self, part: u32, deadline: Instant) -> Result<T> {
        loop {
            if let Some(note) = self.read(&self.place(part)).await? {
                return Ok(note);
            }
            if let Some(reason) = self.read::<String>(&self.farewell(part)).await? {
                bail!("part {part} gave up: {reason}");
            }
            ensure!(Instant::now() < deadline, "part {part} is MISSING: it was not heard from in time");
            // The chair may wait for minutes. If it asked more often, audits and `verify` would yield to it as to a sale.
            tokio::time::sleep(POLL_INTERVAL * if self.is_chair() { 4 } else { 1 }).await;
        }
    }

    fn place(&self, part: u32) -> String {
        format!("{}/{}/{part}", self.id, self.turn)
    }

    fn memo(&self, subject: i64) -> String {
        format!("memo/{subject}/{}/{}", self.part.index, self.part.count)
    }

    fn farewell(&self, part: u32) -> String {
        format!("{}/farewell/{part}", self.id)
    }

    async fn write(&mut self, place: &str, note: &impl Serialize) -> Result<()> {
        let note = serde_json::to_string(note)?.replace('\'', "''");
        let insert = format!("INSERT INTO bench_meeting VALUES ('{place}', '{note}') ON CONFLICT DO NOTHING");
        let written = self.session.persist(async |connection| connection.run(&insert).await).await;
        written.map(drop).context("writing to the other parts")
    }

    async fn read<T: DeserializeOwned>(&mut self, place: &str) -> Result<Option<T>> {
        let select = format!("SELECT note FROM bench_meeting WHERE place = '{place}'");
        let look = async |connection: &mut Connection| {
            let mut note = None;
            connection.query(&select, |row| note = row.text(0).map(serde_json::from_str)).await.map(|_| note)
        };
        match self.session.persist(look).await {
            Ok(note) => Ok(note.transpose()?),
            // The chair has yet to create the table.
            Err(error) if error.code() == "42P01" => Ok(None),
            Err(error) => Err(anyhow!(error).context("reading from the other parts")),
        }
    }
}
