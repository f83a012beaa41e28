//! A primary's own watch on its backup, so that it meets a claim or a promotion even if no `backup --follow` is running.
//!
//! Invariant: no commit waits for it, and an archive that cannot be read says nothing. It writes only when a standby calls.

use crate::archive::Archive;
use crate::claim::Call;
use crate::cluster::Cluster;
use crate::follow::{Follower, LOOK_TIMEOUT, SEAL_INTERVAL};
use crate::format::{Beginning, Heir};
use crate::stream::Stream;
use crate::switch::{beginning_with, seal_cluster};
use crate::take::location_in;
use anyhow::{Context, Result, ensure};
use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};
use transaction::Database;

/// A `backup --follow` gets this long to store the last commits, since only it knows what time it was at them.
const FOLLOWERS_TURN: Duration = Duration::from_secs(1);
/// The log says nothing of an archive that is unreadable for less, as a new one is.
const QUIET_OUTAGE: Duration = Duration::from_secs(30);

pub struct Lookout {
    archive: Archive,
    slot: String,
    last_read: Cell<Instant>,
    /// So that the log has it only once.
    last_complaint: RefCell<String>,
}

impl Lookout {
    /// `None` unless `slot` is that of a backup. The slot's `state` says where that was last followed.
    pub fn of(slot: &str, state: &[u8]) -> Option<Lookout> {
        let followed_at = std::str::from_utf8(state).ok().filter(|place| !place.is_empty());
        let archive = Archive::at(followed_at.unwrap_or(location_in(slot)?));
        let (last_read, last_complaint) = (Instant::now().into(), RefCell::default());
        Some(Lookout { archive, slot: slot.to_owned(), last_read, last_complaint })
    }

    /// Returns when `cluster` gives `None`.
    pub fn keep(&self, cluster: impl Fn() -> Option<Cluster>) {
        let mut is_replaced = false;
        while cluster().is_some() {
            if !is_replaced {
                match self.stand_watch(&cluster) {
                    Ok(has_met_heir) => is_replaced = has_met_heir,
                    Err(error) => self.complain(&error),
                }
            }
            std::thread::sleep(SEAL_INTERVAL);
        }
    }

    fn complain(&self, error: &anyhow::Error) {
        let complaint = format!("{error:#}");
        if self.last_complaint.replace(complaint.clone()) != complaint {
            tracing::warn!("this machine could not hand over to a standby of {}: {complaint}", self.archive);
        }
    }

    /// Waits for news, and acts on it. Returns whether it has sealed the cluster for an heir.
    fn stand_watch(&self, cluster: &impl Fn() -> Option<Cluster>) -> Result<bool> {
        ensure!(
            self.archive.is_configured(),
            "it has neither AWS_REGION nor AWS_ENDPOINT in its environment. It needs one, and a key or an IAM role"
        );
        let (beginning, call) = match runtime::block_on(self.await_news(|| cluster().is_some())) {
            Ok(news) => news,
            Err(_) if self.last_read.get().elapsed() < QUIET_OUTAGE => return Ok(false),
            Err(error) => return Err(error),
        };
        let Some(cluster) = cluster() else { return Ok(false) };
        cluster.visit(async |database| {
            if let Some(call) = call {
                let stream = Stream::new(&self.archive, &beginning)?;
                // A store that takes no writes must not keep the heir from being seen.
                let heir = async {
                    while self.await_heir(&stream, || true).await.is_err() {
                        sleep(SEAL_INTERVAL).await;
                    }
                };
                tokio::select! {
                    outcome = self.respond(database, &stream, call) => return outcome.map(|()| false),
                    () = heir => {}
                }
            }
            seal_cluster(database, &self.archive, &self.slot).await?;
            tracing::warn!(
                "a standby of {} has been promoted, so this cluster takes no more commits",
                self.archive
            );
            Ok(true)
        })
    }

    /// With no call, the news is that there is an heir.
    async fn await_news(&self, is_wanted: impl Fn() -> bool) -> Result<(Beginning, Option<Call>)> {
        let beginning = self.read(async { beginning_with(&self.archive.open()?, &self.slot).await }).await?;
        let stream = Stream::new(&self.archive, &beginning)?;
        let call = tokio::select! {
            outcome = self.await_heir(&stream, is_wanted) => outcome.map(|()| None)?,
            call = Call::next(&stream) => Some(call),
        };
        Ok((beginning.clone(), call))
    }

    async fn await_heir(&self, stream: &Stream<'_>, is_wanted: impl Fn() -> bool) -> Result<()> {
        while !matches!(
            self.read(async { stream.glance()?.heir(stream.beginning).await }).await?,
            Some(Heir::Standby(_))
        ) {
            ensure!(is_wanted(), "nobody waits for the heir any more");
            sleep(SEAL_INTERVAL).await;
        }
        Ok(())
    }

    async fn read<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let found = timeout(LOOK_TIMEOUT, read).await.context("the backup cannot be reached")??;
        self.last_read.set(Instant::now());
        Ok(found)
    }

    async fn respond(&self, database: &Database, stream: &Stream<'_>, call: Call) -> Result<()> {
        if !call.is_claim {
            return call.answer(database, stream).await;
        }
        let (marks, own_turn) = (RefCell::default(), Instant::now() + FOLLOWERS_TURN);
        let follower = Follower::new(database, stream, &marks, 1)?;
        let catch_up = async || {
            if Instant::now() < own_turn {
                sleep(protocol::timing::STALL).await;
                return Ok(());
            }
            follower.catch_up().await
        };
        call.obey(database, stream, catch_up).await?;
        tracing::warn!(
            "this cluster has handed over to a standby of {}, and takes no more commits",
            self.archive
        );
        Ok(())
    }
}
