//! A standby: an ordinary cluster whose restore goes on with each new segment of a continuous backup.
//!
//! Invariant: it lets clients in only once it has a whole segment, and nothing of the next. So they see one epoch of its source.
//!
//! The two clusters never speak to each other. A standby that is to be promoted makes a [claim](crate::claim), and opens
//! only once the primary has handed over, or on the operator's word. [`crate::switch`] has the states of the two.

mod applier;
mod writes;

use crate::archive::{Archive, Store};
use crate::claim::{ANSWER_WAIT, MAY_HAVE_STOPPED, claim};
use crate::cluster::{Cluster, may_pass, persist};
use crate::format::{BEGINNING, Beginning, Heir, Manifest};
use crate::restore::{Marker, ensure_is_new_enough, is_loaded, load};
use crate::stream::Stream;
use crate::switch::{change_topology, fresh_topology};
use crate::take::POLL_INTERVAL;
use crate::{Share, Snapshot, Until};
use anyhow::{Context, Result, bail, ensure};
use applier::{Applier, Deposed, Next, last_whole_epoch};
use protocol::{Epoch, Standing, Topology, timing};
use std::hash::{BuildHasher, RandomState};
use transaction::{Database, Isolation};

/// How often a standby that has caught up looks for the next segment.
const LOOK_INTERVAL: std::time::Duration = timing::STALL;

/// Unlike a plain restore's, which would otherwise open a standby in the middle of a segment.
fn identity(manifest: &Manifest) -> u64 {
    !manifest.identity()
}

async fn set_standing(database: &Database, standing: Standing) -> Result<()> {
    change_topology(database, |it| it.standing = standing).await.map(drop)
}

pub(crate) async fn replace_standing(database: &Database, old: Standing, new: Standing) -> Result<()> {
    let edit = |topology: &mut Topology| {
        if topology.standing == old {
            topology.standing = new;
        }
    };
    change_topology(database, edit).await.map(drop)
}

async fn find_marker(database: &Database, manifest: &Manifest) -> Result<Option<Marker>> {
    let marker = persist(database, async || Marker::read(&database.begin(Isolation::Snapshot)).await).await?;
    Ok(marker.filter(|marker| marker.backup == identity(manifest)))
}

/// Keeps a new cluster up with `archive`, until that is sealed, something fails, or `interruption` ends.
pub fn stand_by(
    cluster: &Cluster,
    archive: &Archive,
    interruption: impl Future<Output = anyhow::Error>,
) -> Result<()> {
    let manifest = await_manifest(cluster, archive)?;
    let beginning = &manifest.beginning;
    ensure!(beginning.slot.is_some(), "{archive} is not a continuous backup");
    ensure!(beginning.cluster != cluster.topology.cluster, "{archive} is a backup of this very cluster");
    ensure_is_new_enough(cluster, archive)?;
    let marker = match cluster.visit(async |database| find_marker(database, &manifest).await)? {
        Some(marker) => marker,
        None => {
            let marker = Marker { backup: identity(&manifest), epoch: Snapshot::open(archive, None)?.epoch };
            cluster.visit(async |database| {
                marker.close_cluster(database).await?;
                show_time(database, beginning.snapshot.asked).await.map(|()| marker)
            })?
        }
    };
    finish_loading(cluster, archive, marker)?;
    cluster.visit(async |database| {
        let stream = Stream::new(archive, beginning)?;
        let outcome = tokio::select! {
            error = interruption => Err(error),
            outcome = keep_up(database, &stream, marker, cluster.threads) => outcome,
        };
        match outcome {
            Err(error) if error.is::<Deposed>() && stream.open().await?.end(beginning).await?.1 => Ok(()),
            outcome => outcome,
        }
    })
}

/// The cluster is closed while this waits, so that no client takes it for an empty primary.
fn await_manifest(cluster: &Cluster, archive: &Archive) -> Result<Manifest> {
    let look = || match archive.may_exist() {
        true => runtime::block_on(async { archive.open()?.manifest_if_whole().await }),
        false => Ok(None),
    };
    let mut found = look();
    if found.as_ref().map_or_else(may_pass, Option::is_none) {
        cluster.visit(async |database| {
            Marker::WAITING.close_cluster(database).await?;
            replace_standing(database, Standing::Primary, Standing::WAITING).await
        })?;
        tracing::warn!("waiting for {archive} to hold a whole backup");
    }
    loop {
        if let Some(manifest) = found? {
            return Ok(manifest);
        }
        std::thread::sleep(POLL_INTERVAL);
        found = look();
    }
}

fn finish_loading(cluster: &Cluster, archive: &Archive, marker: Marker) -> Result<()> {
    let is_done = async |database: &Database| {
        persist(database, async || is_loaded(&database.begin(Isolation::Snapshot)).await).await
    };
    if cluster.visit(is_done)? {
        return Ok(());
    }
    load(cluster, &Snapshot::open(archive, Some(Until::Epoch(marker.epoch)))?, Share::ALL)
}

async fn take_over(database: &Database, marker: Marker) -> Result<Applier<'_>> {
    Applier::take_over(database, marker, RandomState::new().hash_one(0)).await
}

async fn keep_up(database: &Database, stream: &Stream<'_>, marker: Marker, threads: usize) -> Result<()> {
    let beginning = stream.beginning;
    // A command that is started again and again must not keep deposing the promotion.
    if stream.open().await?.end(beginning).await?.1 {
        return Ok(());
    }
    let (mut applier, mut idle_since) = (take_over(database, marker).await?, database.now());
    loop {
        let next = applier.apply_next(&stream.glance()?, beginning, threads).await?;
        match next {
            Next::Seal => return Ok(()),
            Next::Segment(None) => {}
            Next::Segment(Some(mark)) => show_time(database, mark.asked).await?,
            Next::Nothing if database.now() - idle_since < timing::LEASE => {
                database.sleep(LOOK_INTERVAL).await;
                continue;
            }
            Next::Nothing => ensure_none_is_lost(&stream.open().await?, beginning, applier.epoch()).await?,
        }
        idle_since = database.now();
    }
}

/// Fails if the segment after `epoch` has been written, and is gone.
async fn ensure_none_is_lost(store: &Store<'_>, beginning: &Beginning, epoch: Epoch) -> Result<()> {
    let is_due = store.end(beginning).await?.0 > epoch;
    ensure!(
        !is_due || store.segment_after(beginning, epoch).await?.is_some(),
        store.missing(&beginning.segment_name(epoch))
    );
    Ok(())
}

async fn show_time(database: &Database, as_of: i64) -> Result<()> {
    let edit = |topology: &mut Topology| {
        if matches!(topology.standing, Standing::Primary | Standing::Standby { .. }) {
            topology.standing = Standing::Standby { as_of };
        }
    };
    change_topology(database, edit).await.map(drop)
}

/// What a promotion does about the primary.
#[derive(Clone, Copy, PartialEq)]
pub enum Promotion {
    /// It has the primary stop, and hand over all of its commits.
    Proven,
    /// It seals the archive where that ends. A primary that comes back stops when it meets the seal.
    PrimaryIsDown,
    /// It leaves the primary and the archive alone.
    Drill,
}

/// Brings a standby to the end of `archive`, and opens it. Returns the source's epoch that the cluster then has, or
/// `None` if it had been promoted already.
pub fn promote(cluster: &Cluster, archive: &Archive, promotion: Promotion) -> Result<Option<Epoch>> {
    let is_drill = promotion == Promotion::Drill;
    let manifest = runtime::block_on(async { archive.open()?.manifest().await })?;
    let (beginning, promoted) = (&manifest.beginning, Standing::Promoted { backup: identity(&manifest) });
    let ourselves = Heir::Standby(cluster.topology.cluster);
    let heir = || runtime::block_on(async { archive.open()?.heir(beginning).await });
    // All that can fail comes before the claim or the seal, because either stops the primary.
    let Some(marker) = cluster.visit(async |database| find_marker(database, &manifest).await)? else {
        let standing = cluster.visit(async |database| Ok(fresh_topology(database).await?.standing))?;
        ensure!(standing == promoted, "this cluster is no standby of {archive}, so nothing was done");
        ensure!(
            is_drill || heir()? == Some(ourselves),
            "this cluster is open already, but {archive} has not been handed over to it, so nothing was done. \
             After a drill a cluster follows its backup no more: promote another standby"
        );
        return Ok(None);
    };
    if !is_drill {
        ensure_is_heir(archive, heir()?.unwrap_or(ourselves), ourselves)?;
    }
    ensure_is_new_enough(cluster, archive)?;
    finish_loading(cluster, archive, marker)?;
    cluster.visit(async |database| {
        let store = Stream::new(archive, beginning)?.open().await?;
        let (mut end, is_sealed) = store.end(beginning).await?;
        if !is_drill {
            store.ensure_writes_once(BEGINNING).await?;
            if !is_sealed {
                let rest = last_whole_epoch(database, marker).await?..end;
                let check =
                    async { store.check_files(&store.files_of(beginning, rest).await?, Share::ALL).await };
                check.await.context("the backup has not been sealed")?;
                let commit = marker.write_again(database).await;
                commit.context("this cluster cannot commit, so the backup has not been sealed")?;
            }
            if promotion == Promotion::Proven {
                claim(&store, beginning, cluster.topology.cluster, ANSWER_WAIT).await?;
            }
            ensure_is_heir(archive, store.heir(beginning).await?.unwrap_or(ourselves), ourselves)?;
            end = store.put_seal(beginning).await?;
        }
        let open = async || {
            let mut applier = take_over(database, marker).await?;
            // In a drill, the last applier may have begun a segment beyond the end.
            while matches!(applier.apply_next(&store, beginning, cluster.threads).await?, Next::Segment(_))
                && applier.epoch() < end
            {}
            let epoch = applier.epoch();
            ensure!(epoch >= end, store.missing(&beginning.segment_name(epoch)));
            // Only now, so that an heir has all of the archive, whichever command opens it.
            if !is_drill {
                ensure_is_heir(archive, store.settle_heir(beginning, ourselves).await?, ourselves)?;
            }
            set_standing(database, promoted).await?;
            applier.open_cluster().await.map(|()| Some(epoch))
        };
        loop {
            match open().await {
                Err(error) if error.is::<Deposed>() => match find_marker(database, &manifest).await? {
                    // Two commands that depose each other at once would never finish.
                    Some(_) => {
                        database
                            .sleep(
                                LOOK_INTERVAL.mul_f64((RandomState::new().hash_one(0) % 100) as f64 / 10.0),
                            )
                            .await
                    }
                    None if is_drill || store.heir(beginning).await? == Some(ourselves) => return Ok(None),
                    None => return Err(error),
                },
                Err(error) if !is_drill && !error.is::<NotHeir>() => bail!("{error:#}. {MAY_HAVE_STOPPED}"),
                outcome => return outcome,
            }
        }
    })
}

#[derive(Debug, thiserror::Error)]
#[error("{0}. To open this cluster all the same, with what the backup has, say --drill")]
struct NotHeir(String);

fn ensure_is_heir(archive: &Archive, heir: Heir, ourselves: Heir) -> Result<()> {
    let obstacle = match heir {
        _ if heir == ourselves => return Ok(()),
        Heir::Standby(_) => format!("another standby of {archive} has been promoted"),
        Heir::Nobody => format!("{archive} has been stopped, and its cluster has gone on without it"),
    };
    bail!(NotHeir(obstacle))
}
