//! The primary's side of a switch to its standby.
//!
//! A switch is in four places, and every command reads them afresh before it acts, and again before it reports:
//!
//! | where | what | who changes it |
//! |---|---|---|
//! | The primary | Open or sealed | `demote`, `--follow` and a [lookout](crate::Lookout) seal it, and `--undo` opens it |
//! | The archive's stream | Open or sealed, for good | Whoever hands over, and `promote --primary-is-down` |
//! | The archive's handover | Missing or there, for good | `demote`, and whoever meets a [claim](crate::claim) |
//! | The archive's [`Heir`] | None, a standby, or nobody, for good | `promote` names its standby. `--undo` and `--stop` name nobody |
//!
//! Invariant: a standby opens only as the archive's heir. A primary leaves an archive behind, and goes on, only if the
//! heir is nobody. The heir is written once, so only one of the two happens. `--drill` and `--force` are the ways around.
//!
//! Invariant: once the handover is there, the archive has every commit, and the primary takes no more unless it leaves
//! the archive behind. A primary hands over to one archive at most.

use crate::archive::{Archive, Store};
use crate::cluster::{Cluster, persist};
use crate::format::{BEGINNING, Beginning, Heir};
use crate::stream::Stream;
use crate::take::{drop_slot, location_in, mark, slot_prefix};
use anyhow::{Context, Result, anyhow, bail, ensure};
use protocol::{Changes, ClusterVersion, Epoch, KeyRange, Node, Standing, Topology, timing};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use transaction::{Database, Error, GatherParts, LogQuery, LogReader, Tables};

/// How often `demote` looks whether the last commits have been stored.
const LOOK_INTERVAL: std::time::Duration = timing::STALL;

pub(crate) const STOPPED: &str = "this backup has been stopped; begin a new one elsewhere";

#[derive(Debug, thiserror::Error)]
#[error("a standby of {0} has been promoted")]
struct Promoted(String);

pub(crate) async fn change_topology(
    database: &Database,
    edit: impl Fn(&mut Topology),
) -> Result<Arc<Topology>> {
    persist(database, async || database.change_topology(&edit).await).await
}

pub(crate) async fn fresh_topology(database: &Database) -> Result<Arc<Topology>> {
    change_topology(database, |_| {}).await
}

/// Stops all commits for the sake of the archive that has `slot`. Fails, and changes nothing, if that has been stopped.
pub(crate) async fn seal_cluster(database: &Database, archive: &Archive, slot: &str) -> Result<()> {
    seal_if(database, archive, slot, |_| true).await
}

async fn seal_if(
    database: &Database,
    archive: &Archive,
    slot: &str,
    may: impl Fn(&Topology) -> bool,
) -> Result<()> {
    let seal = |topology: &mut Topology| {
        if topology.slots.contains_key(slot) && may(topology) {
            topology.standing = Standing::Sealed;
            topology.sealed_for.insert(slot.to_owned(), archive.to_string());
        }
    };
    let after = change_topology(database, seal).await?;
    ensure!(after.slots.contains_key(slot), STOPPED);
    Ok(())
}

/// All that a backup has to store after `epoch`.
pub(crate) fn changes_after<G>(database: &Database, epoch: Epoch) -> LogReader<G>
where
    G: GatherParts,
{
    database.read_log(LogQuery { keys: KeyRange::all(), tables: Tables::All }, epoch).without_old_rows()
}

/// Says in an operator's terms that the changes after an archive's end are gone.
pub(crate) fn explain_loss(error: anyhow::Error, archive: &Archive) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Error::HistoryLost) => anyhow!(
            "the cluster no longer has the changes that follow {archive}. It can be restored up to where it ends. \
             Release it with --stop, and begin a new backup elsewhere"
        ),
        _ => error,
    }
}

async fn has_commit_after(database: &Database, epoch: Epoch) -> Result<bool> {
    struct Unread;
    impl GatherParts for Unread {
        fn add_part(&mut self, _: Changes) {}
    }
    let now = persist(database, async || mark(database).await).await?.epoch;
    let mut log = changes_after(database, epoch);
    while log.position() < now {
        if !persist(database, async || log.next_into(now, |_| Unread).await).await?.epochs.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// How an archive stands beside its cluster.
struct Look {
    end: Epoch,
    is_sealed: bool,
    lacks_commits: bool,
}

/// Fails if the archive can never have all of the cluster's commits, or no standby may take it over.
async fn look(database: &Database, stream: &Stream<'_>, slot: &str) -> Result<Look> {
    let Stream { archive, beginning, .. } = stream;
    loop {
        let store = stream.open().await?;
        let topology = fresh_topology(database).await?;
        let released = topology.slots.get(slot).map(|slot| slot.after);
        let has_no_heir = store.heir(beginning).await? == Some(Heir::Nobody);
        let Some(released) = released.filter(|_| !has_no_heir) else {
            bail!("the backup to {archive} has been stopped")
        };
        ensure_has_no_rival(&topology, slot)?;
        let (end, is_sealed) = store.end(beginning).await?;
        store.keep_to_history(beginning, &database.topology(), end, end).await?;
        store.ensure_unbroken(beginning, released.max(beginning.epoch())..end).await?;
        match has_commit_after(database, end).await {
            Ok(lacks_commits) => return Ok(Look { end, is_sealed, lacks_commits }),
            // The backup has gone on meanwhile, and the cluster has let go of what it stored.
            Err(_) if store.end(beginning).await?.0 > end => {}
            Err(error) => return Err(explain_loss(error, archive)),
        }
    }
}

/// The standbys of two backups know nothing of each other, so only the primary can keep both from opening.
fn ensure_has_no_rival(topology: &Topology, slot: &str) -> Result<()> {
    let rival = topology.sealed_for.iter().find(|(other, _)| *other != slot);
    rival.map_or(Ok(()), |(_, other)| {
        bail!("the primary has stopped for the standby of another backup, {other}")
    })
}

impl Look {
    fn ensure_can_catch_up(&self, archive: &Archive) -> Result<()> {
        ensure!(
            !(self.is_sealed && self.lacks_commits),
            "{archive} was sealed at {}, and lacks later commits",
            self.end
        );
        Ok(())
    }
}

/// Changes nothing.
pub(crate) async fn ensure_can_hand_over(database: &Database, stream: &Stream<'_>) -> Result<()> {
    look(database, stream, stream.slot()?).await?.ensure_can_catch_up(stream.archive)
}

/// Seals a primary, waits until `archive` has all of its commits, and seals that too. Returns the archive's last epoch.
pub fn demote(cluster: &Cluster, archive: &Archive) -> Result<Epoch> {
    cluster.visit(async |database| {
        let store = archive.open()?;
        let beginning = store.manifest().await?.beginning;
        ensure!(beginning.cluster == cluster.topology.cluster, "{archive} is a backup of another cluster");
        store.ensure_writes_once(BEGINNING).await?;
        store.ensure_has_room().await.context("the backup cannot catch up, so nothing has been stopped")?;
        let warn_at = Cell::new(Some(database.now() + timing::IDLE_TIMEOUT));
        let wait_for_follower = async || {
            database.sleep(LOOK_INTERVAL).await;
            if warn_at.get().is_some_and(|at| database.now() >= at) {
                warn_at.set(None);
                tracing::warn!(
                    "commits have stopped; waiting for `backup --follow` to store the last of them"
                );
            }
            Ok(())
        };
        let outcome = step_down(database, &Stream::new(archive, &beginning)?, wait_for_follower).await;
        if database.topology().standing == Standing::Sealed {
            return outcome.context("this cluster takes no more commits, but the switch is not made");
        }
        outcome
    })
}

/// Stops all commits, and hands over. `catch_up` is called while the archive lacks some. Any number may do this at once.
pub(crate) async fn step_down(
    database: &Database,
    stream: &Stream<'_>,
    catch_up: impl AsyncFn() -> Result<()>,
) -> Result<Epoch> {
    let slot = stream.slot()?;
    look(database, stream, slot).await?;
    seal_if(database, stream.archive, slot, |topology| !is_sealed_for_another(topology, slot)).await?;
    hand_over(database, stream, slot, catch_up).await
}

async fn hand_over(
    database: &Database,
    stream: &Stream<'_>,
    slot: &str,
    catch_up: impl AsyncFn() -> Result<()>,
) -> Result<Epoch> {
    let mut has_seen_seal = false;
    loop {
        // An undo that has found the archive open may still be under way. After this change it can no longer succeed.
        let note_seal = |topology: &mut Topology| {
            topology.is_handed_over |= has_seen_seal
                && topology.sealed_for.contains_key(slot)
                && topology.cluster_version >= ClusterVersion::V10;
        };
        // This comes before the look, so that the archive has all of a moment at which the cluster was sealed.
        let topology = change_topology(database, note_seal).await?;
        ensure!(
            topology.standing == Standing::Sealed,
            "the switch has been undone meanwhile, and the cluster takes commits"
        );
        ensure_has_no_rival(&topology, slot)?;
        let look = look(database, stream, slot).await?;
        look.ensure_can_catch_up(stream.archive)?;
        match look {
            Look { lacks_commits: true, .. } => catch_up().await?,
            Look { end, is_sealed: false, .. } => {
                has_seen_seal = stream.open().await?.put_seal_at(stream.beginning, end).await?;
            }
            Look { .. } if !has_seen_seal => has_seen_seal = true,
            Look { end, .. } => {
                return stream.open().await?.put_handover(stream.beginning, end).await.map(|()| end);
            }
        }
    }
}

/// Lets a sealed cluster take commits again, unless a standby has taken over. If it `is_forced`, that is not asked.
pub fn undo_demotion(cluster: &Cluster, is_forced: bool) -> Result<()> {
    cluster.visit(async |database| undo(database, is_forced).await)
}

async fn undo(database: &Database, is_forced: bool) -> Result<()> {
    meet_claims(database).await?;
    let mut topology = fresh_topology(database).await?;
    ensure!(topology.standing == Standing::Sealed, "this cluster is not sealed");
    while topology.standing == Standing::Sealed {
        let ended = call_all_off(&topology, is_forced).await?;
        topology = open_if_unchanged(database, &topology, &ended).await?;
    }
    Ok(())
}

/// A claim that nobody has met yet would stop the cluster later. Once it has been met, it can be undone like any other.
async fn meet_claims(database: &Database) -> Result<()> {
    let topology = fresh_topology(database).await?;
    for (slot, location) in backups(&topology).into_iter().filter(|_| topology.standing != Standing::Sealed) {
        let archive = Archive::at(location);
        let is_claimed = async {
            let store = archive.open()?;
            store.is_claimed(&beginning_with(&store, slot).await?).await
        };
        match is_claimed.await {
            Ok(true) => seal_cluster(database, &archive, slot).await?,
            Ok(false) => {}
            Err(error) => tracing::warn!("{error:#}"),
        }
    }
    Ok(())
}

/// Returns the slots of the backups that have ended.
async fn call_all_off(topology: &Topology, is_forced: bool) -> Result<Vec<&str>> {
    let mut ended = Vec::new();
    for (slot, location) in backups(topology) {
        let archive = Archive::at(location);
        // Before version 10, only the heir can keep a handover that is under way from counting.
        let is_guarded =
            topology.cluster_version >= ClusterVersion::V10 || is_sealed_for_another(topology, slot);
        match call_off(&archive, slot, is_guarded && topology.slots.contains_key(slot)).await {
            Ok(has_ended) => ended.extend(has_ended.then_some(slot)),
            // It may be on another machine's disk.
            Err(error) if !error.is::<Promoted>() && is_sealed_for_another(topology, slot) => {
                tracing::warn!("{error:#}")
            }
            Err(error) if is_forced => {
                tracing::warn!("{error:#}");
                ended.push(slot);
            }
            Err(error) => bail!("{error:#}. If you are sure that no standby takes commits, say --force"),
        }
    }
    Ok(ended)
}

/// The slots go in the same change, so that nobody can seal the cluster again for a switch that is off.
async fn open_if_unchanged(database: &Database, seen: &Topology, ended: &[&str]) -> Result<Arc<Topology>> {
    let open = |now: &mut Topology| {
        if now.is_handed_over == seen.is_handed_over
            && now.sealed_for == seen.sealed_for
            && now.slots.keys().eq(seen.slots.keys())
        {
            (now.standing, now.is_handed_over) = (Standing::Primary, false);
            now.sealed_for.clear();
            now.slots.retain(|name, _| !ended.contains(&name.as_str()));
        }
    };
    change_topology(database, open).await
}

/// The slots and the archives whose standbys may have been promoted.
fn backups(topology: &Topology) -> BTreeMap<&str, &str> {
    let followed = topology.slots.keys().filter_map(|slot| Some((slot.as_str(), location_in(slot)?)));
    followed
        .chain(topology.sealed_for.iter().map(|(slot, location)| (slot.as_str(), location.as_str())))
        .collect()
}

/// A seal of version 8 has no note of its backup, so it may be for any.
fn is_sealed_for_another(topology: &Topology, slot: &str) -> bool {
    !topology.sealed_for.is_empty() && !topology.sealed_for.contains_key(slot)
}

/// Fails unless `store` holds the backup that has `slot`.
pub(crate) async fn beginning_with(store: &Store<'_>, slot: &str) -> Result<Beginning> {
    let own = store.beginning().await?.filter(|(beginning, _)| beginning.slot.as_deref() == Some(slot));
    Ok(own.with_context(|| format!("{} no longer holds this cluster's backup", store.archive))?.0)
}

/// Returns whether the backup has ended. No standby can take it over then.
async fn call_off(archive: &Archive, slot: &str, may_go_on: bool) -> Result<bool> {
    let store = archive.open()?;
    let beginning = beginning_with(&store, slot).await?;
    // A claim would stop the cluster again.
    if may_go_on && !store.end(&beginning).await?.1 && !store.is_claimed(&beginning).await? {
        return Ok(false);
    }
    let heir = store.settle_heir(&beginning, Heir::Nobody).await?;
    ensure!(heir == Heir::Nobody, Promoted(archive.to_string()));
    Ok(true)
}

/// Tells the cluster to keep no more changes for this archive. Returns false if there is no such backup to stop.
pub fn stop_following(cluster: &Cluster, archive: &Archive) -> Result<bool> {
    cluster.visit(async |database| {
        let found = async {
            let store = archive.open()?;
            let beginning = store.beginning().await?.with_context(|| format!("{archive} holds no backup"))?.0;
            anyhow::Ok((store, beginning))
        };
        let unread = match found.await {
            Ok((store, beginning)) => return stop(database, archive, &store, &beginning).await,
            Err(error) => error,
        };
        // The archive has been deleted or moved, or its store is lost. Its path may be given with the end of its slot's name.
        let (exact, prefix) = (format!("backup:{archive}"), slot_prefix(archive));
        let slots = persist(database, async || database.slots().await).await?.into_keys();
        let mut slots: Vec<_> = slots.filter(|slot| *slot == exact || slot.starts_with(&prefix)).collect();
        let names = Vec::from_iter(slots.iter().map(|slot| slot.trim_start_matches("backup:"))).join(", ");
        ensure!(slots.len() < 2, "several backups were begun at {archive}; give --to one of {names}");
        if !slots.is_empty() {
            warn_of_standbys(&unread);
        }
        drop_slot(database, slots.pop()).await
    })
}

fn warn_of_standbys(cause: &anyhow::Error) {
    tracing::warn!("{cause:#}; so a standby of this backup would not learn that it has been stopped");
}

async fn stop(
    database: &Database,
    archive: &Archive,
    store: &Store<'_>,
    beginning: &Beginning,
) -> Result<bool> {
    let topology = fresh_topology(database).await?;
    let Some(slot) = beginning.slot.as_ref().filter(|slot| topology.slots.contains_key(*slot)) else {
        // An undo has dropped the slot of a sealed archive already.
        return Ok(beginning.cluster == topology.cluster && store.end(beginning).await?.1);
    };
    // A cluster that has noted its seal for this archive leaves it to `promote` or to an undo to name the heir.
    let leave_behind = async || {
        let topology = fresh_topology(database).await?;
        if topology.standing == Standing::Sealed && topology.sealed_for.contains_key(slot) {
            return Ok(());
        }
        match store.settle_heir(beginning, Heir::Nobody).await {
            Ok(Heir::Standby(_)) if topology.slots.contains_key(slot) => {
                seal_cluster(database, archive, slot).await?;
                tracing::warn!(
                    "a standby of {archive} has been promoted, so this cluster takes no more commits"
                );
            }
            Ok(_) => {}
            // A store that is full must not make the cluster keep its changes.
            Err(error) => warn_of_standbys(&error),
        }
        anyhow::Ok(())
    };
    leave_behind().await?;
    drop_slot(database, Some(slot.clone())).await?;
    // An undo that still saw the slot has named no heir.
    leave_behind().await.map(|()| true)
}

#[cfg(test)]
mod tests;
