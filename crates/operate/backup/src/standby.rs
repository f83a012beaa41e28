//! A standby: an ordinary cluster whose restore goes on with each new segment of a continuous backup.
//!
//! Invariant: it lets clients in only once it has a whole segment, and nothing of the next. So they see one epoch of its source.
//!
//! The two clusters never speak to each other. To promote the standby is to seal the archive, and the old primary stops
//! taking commits when its backup meets that seal.

mod applier;
mod writes;

use crate::archive::{Archive, Store};
use crate::cluster::{Cluster, persist};
use crate::format::{Beginning, Manifest};
use crate::restore::{Marker, is_loaded, load};
use crate::take::{POLL_INTERVAL, mark};
use crate::{Share, Snapshot, Until};
use anyhow::{Context, Result, bail, ensure};
use applier::{Applier, Deposed, Next};
use protocol::{Epoch, Standing, Topology, timing};
use std::hash::{BuildHasher, RandomState};
use transaction::{Database, Isolation};

/// How often a standby that has caught up looks for the next segment.
const LOOK_INTERVAL: std::time::Duration = timing::STALL;

/// Unlike a plain restore's, which would otherwise open a standby in the middle of a segment.
fn identity(manifest: &Manifest) -> u64 {
    !manifest.identity()
}

pub(crate) async fn set_standing(database: &Database, standing: Standing) -> Result<()> {
    persist(database, async || database.change_topology(|it| it.standing = standing).await).await.map(drop)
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
    let manifest = runtime::block_on(await_manifest(archive))?;
    let beginning = &manifest.beginning;
    ensure!(beginning.slot.is_some(), "{archive} is not a continuous backup");
    ensure!(beginning.cluster != cluster.topology.cluster, "{archive} is a backup of this very cluster");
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
        let store = archive.open()?;
        let outcome = tokio::select! {
            error = interruption => Err(error),
            outcome = keep_up(database, &store, beginning, marker, cluster.threads) => outcome,
        };
        match outcome {
            Err(error) if error.is::<Deposed>() && store.end(beginning).await?.1 => Ok(()),
            outcome => outcome,
        }
    })
}

async fn await_manifest(archive: &Archive) -> Result<Manifest> {
    let mut has_waited = false;
    loop {
        if archive.may_exist()
            && let Some(manifest) = archive.open()?.manifest_if_whole().await?
        {
            return Ok(manifest);
        }
        if !std::mem::replace(&mut has_waited, true) {
            tracing::warn!("waiting for {archive} to hold a whole backup");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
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

async fn keep_up(
    database: &Database,
    store: &Store<'_>,
    beginning: &Beginning,
    marker: Marker,
    threads: usize,
) -> Result<()> {
    // A command that is started again and again must not keep deposing the promotion.
    if store.end(beginning).await?.1 {
        return Ok(());
    }
    let (mut applier, mut idle_since) = (take_over(database, marker).await?, database.now());
    loop {
        match applier.apply_next(store, beginning, threads).await? {
            Next::Seal => return Ok(()),
            Next::Segment(None) => {}
            Next::Segment(Some(mark)) => show_time(database, mark.asked).await?,
            Next::Nothing if database.now() - idle_since < timing::LEASE => {
                database.sleep(LOOK_INTERVAL).await;
                continue;
            }
            Next::Nothing => ensure_none_is_lost(store, beginning, applier.epoch()).await?,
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
    persist(database, async || database.change_topology(edit).await).await.map(drop)
}

/// Brings a standby to the end of `archive`, and opens it. Unless it is a drill, the archive is sealed first. Returns the
/// source's epoch that the cluster then has, or `None` if it had been promoted already.
pub fn promote(cluster: &Cluster, archive: &Archive, is_drill: bool) -> Result<Option<Epoch>> {
    let manifest = runtime::block_on(async { archive.open()?.manifest().await })?;
    let (beginning, promoted) = (&manifest.beginning, Standing::Promoted { backup: identity(&manifest) });
    // This comes first, because the seal stops the primary.
    let Some(marker) = cluster.visit(async |database| find_marker(database, &manifest).await)? else {
        ensure!(
            cluster.topology.standing == promoted,
            "this cluster is no standby of {archive}, so nothing was done"
        );
        return Ok(None);
    };
    finish_loading(cluster, archive, marker)?;
    cluster.visit(async |database| {
        let store = archive.open()?;
        let end = if is_drill { store.end(beginning).await?.0 } else { store.put_seal(beginning).await? };
        let open = async || {
            let mut applier = take_over(database, marker).await?;
            // In a drill, the last applier may have begun a segment beyond the end.
            while matches!(applier.apply_next(&store, beginning, cluster.threads).await?, Next::Segment(_))
                && applier.epoch() < end
            {}
            let epoch = applier.epoch();
            ensure!(epoch >= end, store.missing(&beginning.segment_name(epoch)));
            set_standing(database, promoted).await?;
            applier.open_cluster().await.map(|()| Some(epoch))
        };
        loop {
            match open().await {
                Err(error) if error.is::<Deposed>() && find_marker(database, &manifest).await?.is_some() => {}
                outcome => return outcome,
            }
        }
    })
}

/// Seals a primary, waits until `archive` has all of its commits, and seals that too. Returns the archive's last epoch.
pub fn demote(cluster: &Cluster, archive: &Archive) -> Result<Epoch> {
    cluster.visit(async |database| {
        let store = archive.open()?;
        let beginning = store.manifest().await?.beginning;
        ensure!(beginning.cluster == cluster.topology.cluster, "{archive} is a backup of another cluster");
        let slot =
            beginning.slot.as_ref().with_context(|| format!("{archive} is not a continuous backup"))?;
        let slots = persist(database, async || database.slots().await).await?;
        ensure!(slots.contains_key(slot), "the backup to {archive} has been stopped");
        set_standing(database, Standing::Sealed).await?;
        let last = persist(database, async || mark(database).await).await?.epoch;
        let mut warn_at = Some(database.now() + timing::IDLE_TIMEOUT);
        loop {
            match store.end(&beginning).await? {
                (end, false) if end >= last => return store.put_seal(&beginning).await,
                (end, true) => bail!(
                    "this cluster takes no more commits, but {archive} had been sealed before, at {end}"
                ),
                _ => database.sleep(LOOK_INTERVAL).await,
            }
            if warn_at.take_if(|at| database.now() >= *at).is_some() {
                tracing::warn!(
                    "commits have stopped; waiting for `backup --follow` to store the last of them"
                );
            }
        }
    })
}

/// Lets a sealed cluster take commits again.
pub fn undo_demotion(cluster: &Cluster) -> Result<()> {
    ensure!(cluster.topology.standing == Standing::Sealed, "this cluster is not sealed");
    cluster.visit(async |database| set_standing(database, Standing::Primary).await)
}
