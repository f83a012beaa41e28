//! Logical replication slots, for the `publisher` and for the SQL functions that manage them.
//!
//! A logical slot is one of the topology's [`Slot`]s, whose state says how far its consumer has confirmed. So any
//! gateway can go on where another stopped. Whoever wants a slot asks all gateways whether it is in use. If one is
//! silent, the asker takes the slot over, and records that in its state.
//!
//! Invariant: a consumer is sent nothing that was committed after another took its slot over.
//!
//! Invariant: a slot keeps the log from its confirmed position on, and from the first row of every bulk load into its
//! database that was under way there, since a load's rows are committed long before the transaction that makes them visible.

pub mod past;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use catalog::{Oid, corrupt, denied};
use futures_util::future::select;
use protocol::{AttemptId, ClusterVersion, Epoch, KeyRange, Node, Slot, SlotScope};
use serde::{Deserialize, Serialize};
use transaction::{LogQuery, Tables, Transaction};
use types::{Error, Lsn, Result, code};

pub use self::past::{OpenLoad, Past};
use crate::context::Context;
use crate::failure::Outcome;
use crate::services::Services;
use crate::survey::{Answer, Question, SlotUse};

/// The low bits of an LSN number the changes within an epoch, and the rest are the epoch.
pub const LSN_BITS_WITHIN_EPOCH: u32 = 22;
/// Every node is sent all slots with each change of topology.
pub const MOST_SLOTS: usize = 64;
pub const PLUGINS: [&str; 2] = ["pgoutput", TEST_DECODING];
/// The plugin that is sent every table, whether it is published or not.
pub const TEST_DECODING: &str = "test_decoding";

/// Sets logical slots apart from the topology's others.
const PREFIX: &str = "logical:";
/// A slot remembers no more names, since every node is sent them.
const MOST_NAMES: usize = 64;
/// A consumer that reconnects at once may find its last session still saving its position.
const HANDOVER_TIME: Duration = Duration::from_secs(1);
/// A drop cannot be undone, so it waits this long for a silent gateway, which may have the slot's consumer.
const SILENCE_BEFORE_DROP: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);
/// How often an engine looks for temporary slots whose gateway has died.
const REAP_EVERY: Duration = Duration::from_secs(30);

/// The position after every change of `epoch`, and before all later ones.
pub fn lsn_after(epoch: Epoch) -> Lsn {
    Lsn(epoch.next().0 << LSN_BITS_WITHIN_EPOCH)
}

/// The last epoch that lies wholly before `lsn`.
pub fn epoch_before(lsn: Lsn) -> Epoch {
    Epoch((lsn.0 >> LSN_BITS_WITHIN_EPOCH).saturating_sub(1))
}

/// What a logical slot keeps in [`Slot::state`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotState {
    /// The names of the publications that its consumer last asked for, each ended by a zero. Until it has asked, they are
    /// those that there were when the slot was made. `has_slot_without_publication` reads this by its place.
    publications: String,
    pub database: Oid,
    pub plugin: String,
    /// It goes when no session uses it. Every slot is so until it is ready, so none is left half made.
    pub is_temporary: bool,
    /// The LSN before which the consumer has everything. `None` until the slot is ready.
    confirmed: Option<u64>,
    /// Drawn by the last session that took the slot while a gateway was silent. From version 11 on, it is stored after the rest.
    #[serde(skip)]
    takeover: Option<u64>,
}

/// A logical slot, as it was when it was looked up.
#[derive(Clone, Debug)]
pub struct LogicalSlot {
    pub name: String,
    id: AttemptId,
    /// The log is kept after this epoch.
    pub kept_after: Epoch,
    pub state: SlotState,
}

impl LogicalSlot {
    /// `None` for a slot of another kind.
    pub fn from_topology(name: &str, slot: &Slot) -> Option<LogicalSlot> {
        let (name, state) = (name.strip_prefix(PREFIX)?.into(), decode(&slot.state)?);
        Some(LogicalSlot { name, id: slot.id, kept_after: slot.after, state })
    }

    pub fn confirmed(&self) -> Option<Lsn> {
        self.state.confirmed.map(Lsn)
    }

    /// What a consumer is told once the changes that it needs have been trimmed away.
    pub fn too_far_behind(&self) -> Error {
        let message = format!("can no longer get changes from replication slot \"{}\"", self.name);
        Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_detail("Its consumer fell further behind than storage keeps changes, or the disks that had them are lost.")
            .with_hint("Drop the slot, and start again from a new snapshot.")
    }
}

fn encode(state: &SlotState) -> bytes::Bytes {
    let mut bytes = postcard::to_stdvec(state).expect("a slot's state can be serialized");
    bytes.extend(state.takeover.into_iter().flat_map(u64::to_le_bytes));
    bytes.into()
}

fn decode(bytes: &[u8]) -> Option<SlotState> {
    let (state, rest) = postcard::take_from_bytes(bytes).ok()?;
    Some(SlotState { takeover: rest.try_into().ok().map(u64::from_le_bytes), ..state })
}

fn join_names<'a>(names: impl Iterator<Item = &'a String>) -> String {
    names.take(MOST_NAMES).flat_map(|name| [name, "\0"]).collect()
}

/// A slot that no other session may use until this is dropped.
pub struct HeldSlot<'a> {
    context: &'a Context,
    pub slot: LogicalSlot,
}

/// Tells other sessions that this one uses a slot, until it is dropped.
struct Mark<'a> {
    context: &'a Context,
    name: &'a str,
    is_kept: bool,
}

impl Drop for Mark<'_> {
    fn drop(&mut self) {
        if !self.is_kept {
            self.context.release_slot(self.name);
        }
    }
}

impl Drop for HeldSlot<'_> {
    fn drop(&mut self) {
        // A temporary slot is its creator's until that session ends.
        if !self.slot.state.is_temporary {
            self.context.release_slot(&self.slot.name);
        }
    }
}

impl HeldSlot<'_> {
    /// Shows in `pg_stat_replication` how far the stream has got.
    pub fn show_progress(&self, sent: Lsn, flushed: Lsn) {
        if let Some(used) = self.context.activity.slots.borrow_mut().get_mut(&self.slot.name) {
            *used = Some((sent.0, flushed.0));
        }
    }

    /// Fails if another session has taken the slot over by now.
    pub async fn ensure_is_held(&self) -> Outcome<()> {
        let (known, slots) = (&self.slot, self.context.services.logical_slots().await?);
        let slot = slots.iter().find(|slot| slot.id == known.id).ok_or_else(|| no_slot(&known.name))?;
        if slot.state.takeover == known.state.takeover { Ok(()) } else { Err(taken_over(&known.name).into()) }
    }

    /// Records which publications the consumer asks for.
    pub async fn note_publications(&self, names: &[String]) -> Outcome<()> {
        let names = join_names(names.iter());
        if names == self.slot.state.publications {
            return Ok(());
        }
        self.context.services.edit_slot(&self.slot, |_, state| state.publications.clone_from(&names)).await
    }

    /// Records that the consumer has everything before `confirmed`. `loads` must include those under way there.
    pub async fn confirm(&self, confirmed: Lsn, loads: impl Iterator<Item = Epoch>) -> Outcome<()> {
        let kept_after = loads.fold(epoch_before(confirmed), Epoch::min);
        let advance = |slot: &mut Slot, state: &mut SlotState| {
            (slot.after, state.confirmed) =
                (slot.after.max(kept_after), state.confirmed.max(Some(confirmed.0)));
        };
        self.context.services.edit_slot(&self.slot, advance).await
    }
}

impl Services {
    pub async fn logical_slots(&self) -> Outcome<Vec<LogicalSlot>> {
        let slots = self.database.slots().await?;
        Ok(slots.iter().filter_map(|(name, slot)| LogicalSlot::from_topology(name, slot)).collect())
    }

    async fn find_slot(&self, name: &str) -> Outcome<LogicalSlot> {
        Ok(self
            .logical_slots()
            .await?
            .into_iter()
            .find(|slot| slot.name == name)
            .ok_or_else(|| no_slot(name))?)
    }

    /// Where the log of the `known` slot begins by now.
    pub async fn log_kept_after(&self, known: &LogicalSlot) -> Outcome<Epoch> {
        let slots = self.database.slots().await?;
        Ok(slots.values().find(|slot| slot.id == known.id).ok_or_else(|| no_slot(&known.name))?.after)
    }

    async fn edit_slot(&self, known: &LogicalSlot, edit: impl Fn(&mut Slot, &mut SlotState)) -> Outcome<()> {
        let edit_own = |slots: &mut BTreeMap<String, Slot>| {
            for slot in slots.values_mut().filter(|slot| slot.id == known.id) {
                let mut state = decode(&slot.state).unwrap_or_else(|| known.state.clone());
                edit(slot, &mut state);
                slot.state = encode(&state);
            }
        };
        let slots = self.database.change_slots(edit_own).await?;
        if slots.values().any(|slot| slot.id == known.id) { Ok(()) } else { Err(no_slot(&known.name).into()) }
    }

    async fn remove_slot(&self, doomed: &LogicalSlot) -> Outcome<()> {
        self.database.change_slots(|slots| slots.retain(|_, slot| slot.id != doomed.id)).await?;
        Ok(())
    }

    /// The slots that sessions are using, and whether every gateway answered.
    pub async fn slots_in_use(&self) -> (Vec<SlotUse>, bool) {
        let survey = self.host.survey(&Question::Slots).await;
        let is_complete = survey.is_complete();
        let uses = |answer| if let Answer::Slots(uses) = answer { uses } else { Vec::new() };
        (survey.answers.into_iter().flat_map(uses).collect(), is_complete)
    }

    /// Whether the log has been trimmed past `epoch`.
    pub async fn has_lost_log_after(&self, epoch: Epoch) -> bool {
        let nothing = LogQuery { keys: KeyRange::all(), tables: Tables::Only(Vec::new()) };
        let first = self.database.read_log(nothing, epoch).next(epoch.next()).await;
        matches!(first, Err(transaction::Error::HistoryLost))
    }

    /// Never returns. Drops the temporary slots of sessions that have ended, at any gateway.
    pub async fn reap_slots(&self) {
        loop {
            select(pin!(self.database.sleep(REAP_EVERY)), poll_fn(|task| self.slot_released.poll(task)))
                .await;
            self.slot_released.lower();
            // A session marks a slot before creating it, so the survey must come after this look.
            let topology = self.database.topology();
            let slots =
                topology.slots.iter().filter_map(|(name, slot)| LogicalSlot::from_topology(name, slot));
            let temporary: Vec<_> = slots.filter(|slot| slot.state.is_temporary).collect();
            if temporary.is_empty() {
                continue;
            }
            let (uses, true) = self.slots_in_use().await else { continue };
            let is_abandoned = |slot: &&LogicalSlot| uses.iter().all(|used| used.slot != slot.name);
            let abandoned: Vec<_> = temporary.iter().filter(is_abandoned).map(|slot| slot.id).collect();
            _ = self.drop_abandoned(&abandoned).await;
        }
    }

    /// Returns the slots that are left.
    async fn drop_abandoned(&self, abandoned: &[AttemptId]) -> Outcome<BTreeMap<String, Slot>> {
        // One that was being created may have become permanent meanwhile.
        let stays = |name: &String, slot: &mut Slot| {
            !abandoned.contains(&slot.id)
                || LogicalSlot::from_topology(name, slot).is_none_or(|slot| !slot.state.is_temporary)
        };
        Ok(self.database.change_slots(|slots| slots.retain(stays)).await?)
    }
}

impl Context {
    /// A consumer can read every table of its database, so it takes a role that was made for that.
    pub fn require_replication(&self, catalog: &catalog::Catalog, action: &str) -> Result<()> {
        let may = self.is_true(catalog, |roles| {
            roles.role(self.role()).is_some_and(|it| it.superuser || it.replication)
        });
        may.then_some(()).ok_or_else(|| denied(format!("must be superuser or replication role to {action}")))
    }

    /// Whether the database has such a logical slot, as far as this gateway has heard. Every transaction that writes
    /// asks this, so it copies nothing.
    pub fn has_slot(&self, is_such: impl Fn(&Slot, SlotScope) -> bool) -> bool {
        let is_own =
            |slot: &Slot| slot.scope.is_some_and(|it| it.database == self.database && is_such(slot, it));
        self.services.database.topology().slots.values().any(is_own)
    }

    pub fn has_slot_without_publication(&self, is_publication: impl Fn(&str) -> bool) -> bool {
        self.has_slot(|slot, _| {
            let names = postcard::from_bytes::<&str>(&slot.state).unwrap_or_default();
            !names.split_terminator('\0').all(&is_publication)
        })
    }

    pub fn uses_slots(&self) -> bool {
        !self.activity.slots.borrow().is_empty()
    }

    /// Returns the slot's first position, and a transaction whose snapshot has exactly what lies before that.
    pub async fn create_slot(
        &self,
        name: &str,
        plugin: &str,
        is_temporary: bool,
    ) -> Outcome<(Lsn, Transaction)> {
        check_slot_name(name)?;
        if !PLUGINS.contains(&plugin) {
            let hint = format!("The output plugins are {}.", PLUGINS.join(" and "));
            return Err(Error::unsupported(format_args!("the output plugin \"{plugin}\""))
                .with_hint(hint)
                .into());
        }
        let services = &self.services;
        let mut existing = services.logical_slots().await?;
        if let Some(place) = existing.iter().position(|slot| slot.name == name && slot.state.is_temporary)
            && self.reap_namesake(&existing[place]).await?
        {
            existing.remove(place);
        }
        let exists =
            || Error::new(code::DUPLICATE_OBJECT, format!("replication slot \"{name}\" already exists"));
        if existing.iter().any(|slot| slot.name == name) {
            return Err(exists().into());
        } else if existing.len() >= MOST_SLOTS {
            let full = Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, "all replication slots are in use");
            return Err(full.with_hint("Drop one.").into());
        }
        self.audit_slot("create", name);
        let mut mark = self.mark_slot(name);
        let (database, catalog) =
            (self.database, services.catalog(&services.database.begin_internal(), self.database).await?);
        let publications = join_names(catalog.publications().map(|it| &it.name));
        let (confirmed, takeover) = (None, None);
        let state = SlotState {
            publications,
            database,
            plugin: plugin.into(),
            is_temporary: true,
            confirmed,
            takeover,
        };
        let scope = SlotScope { database, wants_all_tables: plugin == TEST_DECODING };
        services
            .database
            .create_slot_for(Some(scope), &format!("{PREFIX}{name}"), encode(&state))
            .await?
            .ok_or_else(exists)?;
        let slot = services.find_slot(name).await?;
        let snapshot = services.snapshot_after_older_loads(self.database, slot.kept_after).await?;
        let start = lsn_after(snapshot.export_snapshot().await?);
        let finish = |_: &mut Slot, state: &mut SlotState| {
            (state.is_temporary, state.confirmed) = (is_temporary, Some(start.0));
        };
        services.edit_slot(&slot, finish).await?;
        mark.is_kept |= is_temporary;
        Ok((start, snapshot))
    }

    /// Drops a temporary slot that no session uses, such as a failed creation leaves. Returns whether it is gone.
    async fn reap_namesake(&self, slot: &LogicalSlot) -> Outcome<bool> {
        let (uses, is_complete) = self.services.slots_in_use().await;
        if !is_complete || uses.iter().any(|used| used.slot == slot.name) {
            return Ok(false);
        }
        Ok(self.services.drop_abandoned(&[slot.id]).await?.values().all(|it| it.id != slot.id))
    }

    /// Takes a slot of this session's database, in order to read or advance it.
    pub async fn hold_slot(&self, name: &str) -> Outcome<HeldSlot<'_>> {
        let mut mark = self.mark_slot(name);
        // Whoever has taken it over before this look has its mark by the time of the survey.
        let last_takeover = self.services.find_slot(name).await?.state.takeover;
        let have_all_answered = self.await_other_users(name, false).await?;
        let mut slot = self.services.find_slot(name).await?;
        if slot.state.takeover != last_takeover {
            return Err(taken_over(name).into());
        } else if slot.state.database != self.database {
            let message = format!("replication slot \"{name}\" was not created in this database");
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
        }
        // If it was not ours already, its session has ended and it is about to be reaped.
        if slot.state.is_temporary && !mark.is_kept {
            return Err(no_slot(name).into());
        }
        if !have_all_answered && self.services.database.cluster_version() >= ClusterVersion::V11 {
            let takeover = Some(self.services.host.random());
            self.services.edit_slot(&slot, |_, state| state.takeover = takeover).await?;
            slot.state.takeover = takeover;
        }
        mark.is_kept = true;
        self.audit_slot("consume", name);
        Ok(HeldSlot { context: self, slot })
    }

    /// If another session uses the slot, it `waits` for that to end, or else fails.
    pub async fn drop_slot(&self, name: &str, waits: bool) -> Outcome<()> {
        let slot = self.services.find_slot(name).await?;
        let (database, began) = (&self.services.database, self.services.database.now());
        while !self.await_other_users(name, waits).await? && database.now() < began + SILENCE_BEFORE_DROP {
            self.sleep_aside(POLL).await;
        }
        self.audit_slot("drop", name);
        self.services.remove_slot(&slot).await?;
        self.release_slot(name);
        Ok(())
    }

    /// Skips a slot to `target`, or to the present if that is earlier. Returns where it then is.
    pub async fn advance_slot(&self, name: &str, target: Lsn) -> Outcome<Lsn> {
        let held = self.hold_slot(name).await?;
        let confirmed = held.slot.confirmed().ok_or_else(|| corrupt("a permanent slot has no position"))?;
        if target < confirmed {
            let message = format!("cannot advance replication slot to {target}, minimum is {confirmed}");
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
        }
        let target = target.min(self.services.current_lsn().await?);
        let past = Past::at(&self.services, epoch_before(target)).await?;
        held.confirm(target, past.loads(self.database)?.iter().map(|load| load.began)).await.map(|()| target)
    }

    /// At READ COMMITTED, clients count on their next statement to see all that came before it.
    pub async fn current_lsn(&self, transaction: &Transaction) -> Outcome<Lsn> {
        if !self.is_stricter_than_named() {
            return self.services.within(transaction.time_left(), self.services.current_lsn()).await;
        }
        let catalog = self.catalog();
        let is_routine = |oid| matches!(catalog.get(oid), Some(catalog::Object::Routine(_)));
        let position = Box::pin(transaction.tell_position()).await?;
        // Otherwise a cursor or a loop may have rows yet to make, and the snapshot moves with the next statement.
        if !self.has_cursors.get() && transaction.used_tables().iter().all(|(table, _)| is_routine(table.0)) {
            Box::pin(transaction.try_to_reach_told_position()).await?;
        }
        Ok(lsn_after(position))
    }

    /// Of two sessions that mark a slot and then ask, at least one sees the other.
    fn mark_slot<'a>(&'a self, name: &'a str) -> Mark<'a> {
        let was_ours = self.activity.slots.borrow_mut().insert(name.into(), None).is_some();
        Mark { context: self, name, is_kept: was_ours }
    }

    fn release_slot(&self, name: &str) {
        self.activity.slots.borrow_mut().remove(name);
        self.services.slot_released.raise();
    }

    /// Returns whether every gateway has answered.
    async fn await_other_users(&self, name: &str, waits: bool) -> Result<bool> {
        let database = &self.services.database;
        let mut give_up_at = None;
        loop {
            let (uses, is_complete) = self.services.slots_in_use().await;
            let is_rival = |used: &SlotUse| used.slot == name && used.process_id != self.process_id;
            let Some(rival) = uses.into_iter().find(is_rival) else { return Ok(is_complete) };
            if !waits && database.now() >= *give_up_at.get_or_insert(database.now() + HANDOVER_TIME) {
                let message = format!("replication slot \"{name}\" is active for PID {}", rival.process_id);
                return Err(Error::new(code::OBJECT_IN_USE, message));
            }
            self.sleep_aside(POLL).await;
        }
    }
}

impl Services {
    /// A position after every commit that has been acknowledged.
    pub async fn current_lsn(&self) -> Outcome<Lsn> {
        Ok(lsn_after(self.database.begin_internal().snapshot().await?))
    }

    /// The log lacks the first rows of a load that began before it did. So a slot starts once those have ended, as in
    /// PostgreSQL it waits for the transactions that are open.
    async fn snapshot_after_older_loads(&self, database: Oid, logged_after: Epoch) -> Outcome<Transaction> {
        loop {
            let transaction = self.database.begin_internal();
            if past::open_loads(&transaction, database).await?.iter().all(|load| load.began >= logged_after) {
                return Ok(transaction);
            }
            self.database.sleep(POLL).await;
        }
    }
}

fn taken_over(name: &str) -> Error {
    Error::new(
        code::OBJECT_IN_USE,
        format!("replication slot \"{name}\" has been taken over by another session"),
    )
}

fn no_slot(name: &str) -> Error {
    Error::new(code::UNDEFINED_OBJECT, format!("replication slot \"{name}\" does not exist"))
}

fn check_slot_name(name: &str) -> Result<()> {
    let is_allowed = |letter: u8| letter.is_ascii_lowercase() || letter.is_ascii_digit() || letter == b'_';
    if (1..=63).contains(&name.len()) && name.bytes().all(is_allowed) {
        return Ok(());
    }
    let hint = "A name has up to 63 lower case letters, digits and underscores.";
    Err(Error::new(code::INVALID_NAME, format!("replication slot name \"{name}\" is not valid"))
        .with_hint(hint))
}
