//! Keeps every range on three sound machines.

use super::draft::Draft;
use crate::node::Steps;
use crate::survey::Survey;
use crate::{REPLICAS, sites};
use protocol::{Join, NodeId, Role, Topology};

/// Promotes the joiners that are safe, and gives up on those that never will be.
pub fn finish_copies(draft: &mut Draft) {
    for index in 0..draft.pieces.len() {
        for join in draft.pieces[index].spec.joining.clone() {
            let piece = &draft.pieces[index];
            let is_safe = |node: &NodeId| piece.safe.contains(node);
            // While one replica is in trouble, a healthy one is not let go.
            let may_replace = |leaver| !is_safe(&leaver) || piece.spec.replicas.iter().all(is_safe);
            if draft.keepers[&join.node].is_leaving {
                draft.edit(index, "copies_abandoned", |piece| {
                    piece.spec.joining.retain(|other| *other != join)
                });
            } else if is_safe(&join.node) && join.replaces.is_none_or(may_replace) {
                draft.edit(index, "copies_finished", |piece| {
                    piece.spec.joining.retain(|other| *other != join);
                    piece.spec.replicas.retain(|node| Some(*node) != join.replaces);
                    piece.spec.replicas.push(join.node);
                });
            }
        }
    }
}

/// A replica that has to go, and the others of its range.
pub struct Stranded {
    leaver: NodeId,
    others: Vec<NodeId>,
}

/// Replaces the replicas on dead and draining nodes, starting with the ranges that are worst off.
/// Returns one for which no storage node anywhere is suitable.
pub fn relieve(draft: &mut Draft) -> Option<Stranded> {
    let leavers = draft.keepers.iter().filter(|(_, keeper)| keeper.is_leaving);
    let mut work: Vec<_> =
        leavers.flat_map(|(node, keeper)| keeper.pieces.iter().map(|it| (*it, *node))).collect();
    work.sort_by_key(|&(index, node)| (draft.pieces[index].safe.len(), index, node));
    let mut stranded = None;
    for (index, leaver) in work {
        let piece = &draft.pieces[index];
        if piece.safe.is_empty() {
            // There is nothing to copy from, and any of the silent replicas may be the last.
            continue;
        }
        let staying = |node: &&NodeId| piece.safe.contains(node) && !draft.keepers[node].is_leaving;
        if piece.spec.joining.is_empty() && piece.spec.replicas.iter().filter(staying).count() >= REPLICAS {
            draft.edit(index, "replicas_dropped", |piece| piece.spec.replicas.retain(|node| *node != leaver));
            continue;
        }
        let join = |node| Join { node, replaces: Some(leaver) };
        match best_join(draft, index, leaver) {
            Some(node) => draft.start_copy(index, join(node), "repairs"),
            None if draft
                .keepers
                .iter()
                .any(|(node, it)| !it.is_leaving && draft.crowding(index, join(*node)).is_some()) => {}
            None => {
                let others = piece.spec.keepers().filter(|node| *node != leaver).collect();
                stranded = stranded.or(Some(Stranded { leaver, others }));
            }
        }
    }
    stranded
}

/// The emptiest node that has room now, in the best zone that there is.
fn best_join(draft: &Draft, index: usize, leaver: NodeId) -> Option<NodeId> {
    let crowding = |node: NodeId| draft.crowding(index, Join { node, replaces: Some(leaver) });
    let others = draft.fit.iter().filter(|node| **node != leaver);
    let candidates: Vec<_> = others.filter_map(|node| Some((crowding(*node)?, *node))).collect();
    let least = candidates.iter().min()?.0;
    let has_room = |node: NodeId| draft.has_room(node, draft.pieces[index].size_bytes);
    let best = candidates.into_iter().filter(|(crowding, node)| *crowding == least && has_room(*node));
    best.map(|(_, node)| node).min_by_key(|node| draft.keepers[node].bulk as u64)
}

/// Starts a storage node on another machine, to take the place of one that is leaving.
pub fn recruit_for(stranded: Stranded, topology: &mut Topology, survey: &Survey, steps: &mut Steps) {
    if sites::recruit(topology, survey, Role::Storage, &stranded.others).is_some() {
        topology.nodes.entry(stranded.leaver).and_modify(|spec| spec.draining = true);
        steps.count("members_replaced");
    }
}

/// Parts replicas that had to share a zone, once there is a better place.
pub fn spread_over_zones(draft: &mut Draft) {
    for index in 0..draft.pieces.len() {
        let piece = &draft.pieces[index];
        if !piece.is_steady() || piece.spec.replicas.len() > REPLICAS {
            continue;
        }
        let crowded = piece.spec.replicas.iter().map(|node| (draft.crowding_at(index, *node), *node)).max();
        if let Some((crowding @ 1.., leaver)) = crowded
            && let Some(join) =
                best_join(draft, index, leaver).map(|node| Join { node, replaces: Some(leaver) })
            && draft.crowding(index, join) < Some(crowding)
        {
            draft.start_copy(index, join, "moves_for_zones");
        }
    }
}
