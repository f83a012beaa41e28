//! Changes of topology: which are allowed, and what the sequencer fills in.

use protocol::message::cut::Cut;
use protocol::{Epoch, Generation, NodeId, Role, Slot, Standing, Timeline, Topology, limits};
use std::collections::{BTreeMap, VecDeque};

/// A proposal that is older than this many changes of slots is refused.
const MOST_SLOT_CHANGES: usize = 1024;

/// The slots of each version since which nothing else has changed, oldest first. Slots may move hundreds of times a
/// second, and no plan could be made between two of those.
#[derive(Default)]
pub struct SlotChanges(VecDeque<(u64, BTreeMap<String, Slot>)>);

fn changes_only_slots(old: &Topology, new: &Topology) -> bool {
    let Topology { version, since, spent, .. } = *old;
    *old == Topology { version, since, spent, slots: old.slots.clone(), ..new.clone() }
}

/// Of two proposals for the same cut the first wins, unless it is about slots and the second is about all else.
pub fn combine(first: Topology, second: Topology, current: &Topology) -> Topology {
    match second.slots == current.slots && changes_only_slots(current, &first) {
        true => Topology { slots: first.slots, ..second },
        false => first,
    }
}

impl SlotChanges {
    pub fn note(&mut self, old: &Topology, new: &Topology) {
        if changes_only_slots(old, new) {
            self.0.push_back((old.version, old.slots.clone()));
            self.0.drain(..self.0.len().saturating_sub(MOST_SLOT_CHANGES));
        } else {
            self.0.clear();
        }
    }

    /// Moves a proposal that leaves the slots alone on to `current`, if only they have changed since it was made.
    pub fn rebase(&self, proposed: &mut Topology, current: &Topology) {
        if self.0.iter().any(|(version, slots)| {
            Some(*version) == proposed.version.checked_sub(1) && *slots == proposed.slots
        }) {
            (proposed.version, proposed.slots) = (current.version + 1, current.slots.clone());
        }
    }
}

/// Puts back the closed journals whose entries may still be replayed, since only the sequencer knows which those are.
/// Returns false if their removal was all that had been proposed.
pub fn keep_journals(proposed: &mut Topology, current: &Topology, oldest: &Cut, newest: &Cut) -> bool {
    let is_needed = |id| oldest.position(id) != newest.position(id) && !proposed.journals.contains_key(&id);
    let kept = current.journals.iter().filter(|(id, spec)| !spec.open && is_needed(**id));
    let kept: Vec<_> = kept.map(|(id, spec)| (*id, spec.clone())).collect();
    if kept.is_empty() {
        return true;
    }
    proposed.journals.extend(kept);
    changes_anything(proposed, current)
}

pub fn changes_anything(proposed: &Topology, current: &Topology) -> bool {
    let Topology { version, since, spent, .. } = *current;
    *current != Topology { version, since, spent, ..proposed.clone() }
}

/// Says why `proposed` may not follow `current`. `oldest` is the oldest cut that can be replayed.
pub fn check(
    proposed: &Topology,
    current: &Topology,
    oldest: &Cut,
    newest: &Cut,
) -> Result<(), &'static str> {
    let all_are = |nodes: &[NodeId], role| {
        !nodes.is_empty()
            && nodes.iter().all(|node| proposed.nodes.get(node).is_some_and(|spec| spec.role == role))
    };
    let mut removed = current.journals.iter().filter(|(journal, _)| !proposed.journals.contains_key(journal));
    if proposed.cluster != current.cluster || proposed.version != current.version + 1 {
        Err("it does not follow the current version")
    } else if proposed.cluster_version < current.cluster_version {
        Err("it undoes an upgrade")
    } else if !proposed.awaited.is_subset(&current.awaited) {
        Err("only the sequencer decides who is awaited")
    } else if !proposed.awaited.is_empty() && proposed.awaited == current.awaited {
        Err("it could drop a node that has yet to show what it has")
    } else if !all_are(&proposed.sequencer, Role::Sequencer)
        || !proposed.shards.values().all(|routers| all_are(routers, Role::Router))
        || !proposed.journals.values().all(|spec| all_are(&spec.replicas, Role::Journal))
        || !proposed.ranges.values().all(|spec| all_are(&spec.replicas, Role::Storage))
    {
        Err("it leaves a group, shard or range without nodes of the right role")
    } else if !proposed.journals.values().any(|spec| spec.open) {
        Err("it leaves no journal open")
    } else if removed
        .any(|(journal, spec)| spec.open || oldest.position(*journal) != newest.position(*journal))
    {
        Err("it removes a journal that is open, or whose entries may still be replayed")
    } else {
        Ok(())
    }
}

pub fn begins_generation(next: &Topology, current: &Topology) -> bool {
    let has_new_slot_scope = next.slot_scopes().any(|new| current.slot_scopes().all(|old| old != new));
    // No entry or grant from before version 10 names its basis, so none of those may be recovered.
    let is_upgrade = next.cluster_version != current.cluster_version;
    // Nobody asks such a gateway about its writers any more, so what they have sent must be void.
    let drops_gateway =
        current.nodes.keys().any(|&it| current.is_present_gateway(it) && !next.is_present_gateway(it));
    next.checkers != current.checkers
        || drops_gateway
        || is_upgrade
        || has_new_slot_scope
        || unseals(next, current)
}

/// The entries that the seal has held up must then be void, since their clients may have been told that they failed.
fn unseals(next: &Topology, current: &Topology) -> bool {
    current.standing == Standing::Sealed && next.standing != Standing::Sealed
}

/// Brings [`Topology::cold_starts`] up to date, once `next` has been stamped.
pub fn list_starts(next: &mut Topology, current: &Topology, is_cold: bool) {
    next.cold_starts = current.cold_starts.iter().copied().chain(is_cold.then_some(next.timeline)).collect();
    next.cold_starts.drain(..next.cold_starts.len().saturating_sub(limits::SHORT_LIST));
}

/// Makes `next` the version that follows `current` from `epoch` on. If it `voids_entries`, it begins a generation in any case.
pub fn stamp(next: &mut Topology, current: &Topology, timeline: Timeline, epoch: Epoch, voids_entries: bool) {
    assert!(current.since < epoch, "a topology of {epoch} would follow one of {}", current.since);
    next.version = (current.version + 1).max(timeline.era().first_number());
    next.past_eras.extend(&current.past_eras);
    (next.timeline, next.since) = (timeline, epoch);
    next.spent = current.highest_ids();
    next.unsealed = if unseals(next, current) { epoch } else { current.unsealed };
    next.absent_gateways.retain(|gateway| next.nodes.contains_key(gateway));
    let returned = current.absent_gateways.difference(&next.absent_gateways).map(|&gateway| (gateway, epoch));
    let returns = current.returns.clone().into_iter().chain(returned);
    next.returns = returns.filter(|(gateway, _)| next.nodes.contains_key(gateway)).collect();
    next.generation = match voids_entries || begins_generation(next, current) {
        true => Generation::new(epoch, timeline.nonce),
        false => current.generation,
    };
    for (name, slot) in &mut next.slots {
        if current.slots.get(name).is_none_or(|old| old.id != slot.id) {
            slot.after = epoch;
        }
    }
    let since = |keys: &protocol::KeyRange| {
        let (old_keys, old) = current.ranges.get(&keys.start);
        if old_keys == keys { old.since } else { epoch }
    };
    let stamps: Vec<_> = next.ranges.pieces().iter().map(|(keys, _)| since(keys)).collect();
    next.ranges.values_mut().zip(stamps).for_each(|(spec, since)| spec.since = since);
    next.ranges_since = if next.ranges == current.ranges { current.ranges_since } else { epoch };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_starts_from_one_image_share_no_generation() {
        let image = Topology { generation: Generation(70), ..Topology::empty(1) };
        let start = |nonce, epoch| {
            let mut next = image.clone();
            stamp(&mut next, &image, Timeline { term: 3, since: Epoch(99), nonce }, Epoch(epoch), true);
            assert_eq!(next.generation.first_epoch(), Epoch(epoch));
            next.generation
        };
        assert_ne!(start(1, 100), start(2, 100));
        assert!(image.generation < start(u32::MAX, 100) && start(u32::MAX, 100) < start(0, 101));
    }

    #[test]
    fn an_upgrade_begins_a_generation() {
        let old = Topology::empty(1);
        let new = Topology { cluster_version: protocol::ClusterVersion::NEWEST, ..old.clone() };
        assert!(begins_generation(&new, &old) && !begins_generation(&new, &new));
    }

    #[test]
    fn a_plan_passes_changes_of_slots_and_no_others() {
        let with_slot = |version| {
            let slot = Slot {
                id: Default::default(),
                after: Epoch(version),
                scope: None,
                state: Default::default(),
            };
            Topology { version, slots: [("feed".to_owned(), slot)].into(), ..Topology::empty(1) }
        };
        let (mut changes, current) = (SlotChanges::default(), with_slot(3));
        (1..3).for_each(|version| changes.note(&with_slot(version), &with_slot(version + 1)));
        let maintenance = BTreeMap::from([("db1".to_owned(), Epoch(9))]);
        let plan = Topology { version: 2, maintenance: maintenance.clone(), ..with_slot(1) };
        let rebased = |changes: &SlotChanges, mut proposed: Topology| {
            changes.rebase(&mut proposed, &current);
            proposed
        };
        let next = Topology { version: 4, maintenance, ..current.clone() };
        assert_eq!(rebased(&changes, plan.clone()), next);
        let drops_the_slot = Topology { slots: BTreeMap::new(), ..plan.clone() };
        assert_eq!(rebased(&changes, drops_the_slot.clone()), drops_the_slot);
        let slots = with_slot(4).slots;
        assert_eq!(combine(with_slot(4), next.clone(), &current), Topology { slots, ..next.clone() });
        changes.note(&current, &next);
        assert_eq!(rebased(&changes, plan.clone()), plan);
    }
}
