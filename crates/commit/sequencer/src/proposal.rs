//! Changes of topology: which are allowed, and what the sequencer fills in.

use protocol::message::cut::Cut;
use protocol::{Epoch, Generation, NodeId, Role, Topology};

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

/// Makes `next` the version that follows `current` from `epoch` on.
pub fn stamp(next: &mut Topology, current: &Topology, epoch: Epoch) {
    assert!(current.since < epoch, "a topology of {epoch} would follow one of {}", current.since);
    next.version = current.version + 1;
    next.since = epoch;
    next.spent = current.highest_ids();
    next.generation =
        if next.checkers == current.checkers { current.generation } else { Generation(epoch.0) };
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
}
