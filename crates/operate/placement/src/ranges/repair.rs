//! Keeps every range on three sound machines.

use super::bulk;
use super::draft::Draft;
use crate::node::Steps;
use crate::survey::Survey;
use crate::{sites, stand_ins};
use protocol::{Join, NodeId, REPLICAS, Topology};

/// Promotes the joiners that are safe, and gives up on those that never will be.
pub fn finish_copies(draft: &mut Draft, topology: &Topology, survey: &Survey) {
    for index in 0..draft.pieces.len() {
        for join in draft.pieces[index].spec.joining.clone() {
            let piece = &draft.pieces[index];
            let is_safe = |node: &NodeId| piece.safe.contains(node);
            // While one replica is in trouble, a healthy one is not let go.
            let may_replace = |leaver| !is_safe(&leaver) || piece.spec.replicas.iter().all(is_safe);
            // Writes are paced by a range's two best replicas, so a third that is behind may stay so while they are saturated.
            // It is still better than a dead one, provided that all the others keep up.
            let beats_the_dead = |leaver| {
                let mut others = piece.spec.replicas.iter().filter(|node| **node != leaver);
                survey.is_dead(leaver)
                    && piece.spec.replicas.len() >= REPLICAS
                    && others.all(is_safe)
                    && survey.has_copied(join.node, &piece.keys, topology)
            };
            // One under maintenance never counts as dead, and a repair cannot wait for as long as that may last.
            let holds_up_repair =
                survey.is_away(join.node) && piece.spec.replicas.iter().any(|node| survey.is_dead(*node));
            let keeper = join.replaces.filter(|leaver| piece.may_need_log_of(*leaver));
            // A joiner that has been promoted beside the keepers may fall silent too, and come back.
            let may_be_served = piece.spec.replicas.len() > REPLICAS
                || piece.spec.replicas.iter().any(|node| !survey.is_dead(*node));
            if draft.replicas[&join.node].is_leaving || holds_up_repair {
                draft.edit(index, "copies_abandoned", |piece| {
                    piece.spec.joining.retain(|other| *other != join)
                });
            } else if keeper.is_some() && may_be_served {
                // The journals keep what a range's second best replica has yet to replay. So while only keepers have the
                // end of the row log, one joiner serves the rows, and the others only have them.
            } else if is_safe(&join.node) && join.replaces.is_none_or(may_replace)
                || join.replaces.is_some_and(beats_the_dead)
            {
                // The rows' repair waits no longer for a dead keeper, which stays as one more replica.
                let machine = |node| draft.replicas[&node].machine;
                let stays = keeper.is_some_and(|keeper| machine(keeper) != machine(join.node));
                draft.edit(index, "copies_finished", |piece| {
                    piece.spec.joining.retain(|other| *other != join);
                    piece.spec.replicas.retain(|node| Some(*node) != join.replaces || stays);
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
    let leavers = draft.replicas.iter().filter(|(_, replica)| replica.is_leaving);
    let mut leavers: Vec<_> = leavers.map(|(node, _)| *node).collect();
    leavers.sort();
    leavers.iter().for_each(|leaver| bulk::crumble(draft, *leaver));
    let pieces = |leaver: &NodeId| {
        draft.replicas[leaver].pieces.iter().map(|index| (*index, *leaver)).collect::<Vec<_>>()
    };
    let mut work: Vec<_> = leavers.iter().flat_map(pieces).collect();
    // With nothing to copy from, any of the silent replicas may be the last.
    work.retain(|(index, _)| !draft.pieces[*index].safe.is_empty());
    work.sort_by_key(|&(index, leaver)| (draft.pieces[index].safe.len(), index, leaver));
    work.into_iter().filter_map(|(index, leaver)| replace(draft, index, leaver).err()).last()
}

fn replace(draft: &mut Draft, index: usize, leaver: NodeId) -> Result<(), Stranded> {
    let (piece, heir) = (&draft.pieces[index], |node| Join { node, replaces: Some(leaver) });
    let stays = |node: &NodeId| !draft.replicas[node].is_leaving;
    let sound = piece.spec.replicas.iter().filter(|node| piece.safe.contains(node) && stays(node));
    // A copy that was only for balance is the quickest repair, and may be in the way of any other.
    // So is one for a drain, which cannot end while another replica is dead.
    let can_wait = |join: &Join, drained: NodeId| {
        (draft.survey.is_dead(leaver) && !draft.survey.is_dead(drained))
            && draft.replicas[&join.node].machine != draft.replicas[&drained].machine
    };
    let is_optional = |join: &Join| join.replaces.is_none_or(|node| stays(&node) || can_wait(join, node));
    let has_enough = sound.count() >= REPLICAS;
    if piece.safe.iter().filter(|node| stays(node)).count() >= REPLICAS && piece.may_need_log_of(leaver) {
        return Ok(());
    } else if piece.spec.joining.is_empty() && has_enough {
        draft.edit(index, "replicas_dropped", |piece| piece.spec.replicas.retain(|node| *node != leaver));
    } else if let Some(optional) = piece.spec.joining.iter().copied().find(is_optional) {
        draft.edit(index, "copies_abandoned", |piece| piece.spec.joining.retain(|join| *join != optional));
        if draft.crowding(index, heir(optional.node)).is_none() {
            return replace(draft, index, leaver);
        }
        draft.start_copy(index, heir(optional.node), "repairs");
    } else if let Some(node) = best_join(draft, index, leaver) {
        draft.start_copy(index, heir(node), "repairs");
    } else if !draft.replicas.keys().any(|node| stays(node) && draft.crowding(index, heir(*node)).is_some()) {
        return Err(Stranded {
            leaver,
            others: piece.spec.all_replicas().filter(|node| *node != leaver).collect(),
        });
    }
    Ok(())
}

/// Whether some replica is being rebuilt. Copies for the sake of evenness would slow that down.
pub fn is_under_way(draft: &Draft) -> bool {
    let mut replaced =
        draft.pieces.iter().flat_map(|piece| &piece.spec.joining).filter_map(|join| join.replaces);
    replaced.any(|node| draft.replicas[&node].is_leaving)
}

/// The emptiest of the nodes that could start soonest, in the best zone that there is, and there in the
/// piece's own tier.
fn best_join(draft: &Draft, index: usize, leaver: NodeId) -> Option<NodeId> {
    let tier = draft.tier_of(index);
    let crowding = |node: NodeId| {
        Some((
            draft.crowding(index, Join { node, replaces: Some(leaver) })?,
            draft.replicas[&node].tier != tier,
        ))
    };
    let others = draft.fit.iter().filter(|node| **node != leaver && !draft.is_full(**node));
    let candidates: Vec<_> = others.filter_map(|node| Some((crowding(*node)?, *node))).collect();
    let least = candidates.iter().min()?.0;
    let has_room = |node: NodeId| draft.has_room(node, draft.pieces[index].size_bytes);
    let best = candidates.into_iter().filter(|(crowding, node)| *crowding == least && has_room(*node));
    best.map(|(_, node)| node).min_by_key(|node| (draft.backlog(*node), draft.replicas[node].bulk as u64))
}

/// Starts a storage node on another machine, to take the place of one that is leaving.
pub fn recruit_for(stranded: Stranded, topology: &mut Topology, survey: &Survey, steps: &mut Steps) {
    if let Some(successor) = sites::recruit(topology, survey, stranded.leaver, &stranded.others) {
        stand_ins::note_succession(topology, survey, stranded.leaver, successor);
        topology.drain(stranded.leaver);
        steps.count("members_replaced");
    }
}

/// Parts replicas that had to share a zone, once there is a better place.
pub fn spread_over_zones(draft: &mut Draft) {
    for index in 0..draft.pieces.len() {
        let piece = &draft.pieces[index];
        if !piece.is_steady() {
            continue;
        }
        // A hot range may have more replicas than there are zones, and moves only into a zone that it lacks.
        let is_wide = piece.spec.replicas.len() > REPLICAS;
        let crowded = piece.spec.replicas.iter().map(|node| (draft.crowding_at(index, *node), *node)).max();
        if let Some((crowding @ 1.., leaver)) = crowded
            && let Some(join) =
                best_join(draft, index, leaver).map(|node| Join { node, replaces: Some(leaver) })
            && draft.crowding(index, join) < Some(if is_wide { 1 } else { crowding })
        {
            draft.start_copy(index, join, "moves_for_zones");
        }
    }
}
