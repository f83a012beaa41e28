//! Undoes what a rush left behind, once it has been over for a while: extra replicas are dropped,
//! cool slivers move in with their neighbours, and neighbours that live together merge.

use super::draft::{Draft, buckets};
use super::{History, bulk, heat};
use protocol::{Join, NodeId, REPLICAS};

/// Only a piece under this share of a node's bulk is moved just to be merged.
const SLIVER_BULK: f64 = 1.0 / 32.0;

pub fn tidy(draft: &mut Draft, history: &mut History) {
    let order = draft.in_key_order();
    let cool = order
        .iter()
        .filter(|it| draft.is_own(**it) && is_cool(draft, **it))
        .map(|index| draft.pieces[*index].spec.id);
    let streaks =
        cool.map(|id| (id, history.cool_rounds.get(&id).map_or(1, |rounds| rounds.saturating_add(1))));
    history.cool_rounds = streaks.collect();

    // The piece before this one, and the one that the slivers since then will be merged into.
    let (mut lower, mut anchor) = (None, None);
    for index in order {
        if !draft.is_own(index) {
            (lower, anchor) = (None, None);
            continue;
        }
        if let Some(lower) = lower.filter(|lower| may_merge(draft, *lower, index)) {
            draft.merge(lower, index);
            continue;
        }
        let piece = &draft.pieces[index];
        let cool_rounds = history.cool_rounds.get(&piece.spec.id).copied().unwrap_or(0);
        let has_cooled = cool_rounds >= draft.config.rounds_until_cool;
        let may_move = cool_rounds >= history.rounds_until_tidied(draft, piece.size_bytes);
        let is_sliver = draft.bulk(index) <= draft.mean_bulk * SLIVER_BULK;
        match anchor {
            _ if has_cooled && piece.spec.replicas.len() > REPLICAS => narrow(draft, index),
            Some(anchor) if may_move && is_sliver => move_in_with(draft, index, anchor, history),
            Some(_) if has_cooled && is_sliver => {}
            _ => anchor = (!is_sliver).then_some(index),
        }
        lower = Some(index);
    }
}

/// How many replicas would carry twice its present reads.
fn ample_replicas(draft: &Draft, index: usize) -> usize {
    REPLICAS.max((2.0 * draft.pieces[index].reads / heat::sliver_reads(draft)).ceil() as usize)
}

fn is_cool(draft: &Draft, index: usize) -> bool {
    let piece = &draft.pieces[index];
    match piece.spec.replicas.len() {
        _ if piece.is_new => false,
        ..=REPLICAS => piece.reads_each() < heat::sliver_reads(draft) / 4.0,
        replicas => ample_replicas(draft, index) < replicas,
    }
}

/// Drops replicas from the most crowded zones and the busiest nodes.
fn narrow(draft: &mut Draft, index: usize) {
    while draft.pieces[index].is_steady()
        && draft.pieces[index].spec.replicas.len() > ample_replicas(draft, index)
    {
        let burden = |node: &NodeId| (draft.crowding_at(index, *node), draft.replicas[node].reads as u64);
        let leaver = draft.pieces[index].spec.replicas.iter().copied().max_by_key(burden);
        draft.edit(index, "replicas_dropped", |piece| {
            piece.spec.replicas.retain(|node| Some(*node) != leaver);
            // So it is not merged in this round. The sequencer could then not put back a replica that it still needs.
            piece.is_new = true;
        });
    }
}

/// Whether two pieces would make a range that is not split again at once.
fn fit_together(draft: &Draft, lower: usize, upper: usize) -> bool {
    let pieces = [lower, upper].map(|index| &draft.pieces[index]);
    let [lower_buckets, upper_buckets] = pieces.map(|piece| buckets(&piece.keys).len() as f64);
    let (size_bytes, all_buckets) =
        (pieces[0].size_bytes + pieces[1].size_bytes, lower_buckets + upper_buckets);
    // Balancing takes a range's buckets to be equally full. If a merger hid that they are not, it would cut the
    // range, move the wrong amount, and so on for ever.
    let hidden_bytes = (pieces[0].size_bytes - size_bytes * lower_buckets / all_buckets).abs();
    size_bytes <= draft.range_bytes / 2.0
        && (all_buckets <= 1.0 || hidden_bytes <= draft.mean_bulk * SLIVER_BULK)
}

/// No node's load changes by it, so the ranges need not be cool. They only must not have been cut
/// lately, for then they are about to be moved apart.
fn may_merge(draft: &Draft, lower: usize, upper: usize) -> bool {
    let pieces @ [one, other] = [lower, upper].map(|index| &draft.pieces[index]);
    let settled = draft.survey.epoch.before(draft.config.round * draft.config.rounds_until_cool);
    pieces.iter().all(|piece| piece.is_steady() && !piece.is_new && piece.spec.since < settled)
        && one.spec.replicas.len() == other.spec.replicas.len()
        && one.spec.replicas.iter().all(|node| other.spec.replicas.contains(node))
        && fit_together(draft, lower, upper)
}

/// Moves one replica of a sliver to a node that keeps its neighbour.
fn move_in_with(draft: &mut Draft, index: usize, neighbour: usize, history: &History) {
    let (piece, bulk) = (&draft.pieces[index], draft.bulk(index));
    let hosts: Vec<_> = draft.pieces[neighbour].future().collect();
    if !piece.is_steady() || hosts.len() != REPLICAS || !fit_together(draft, neighbour, index) {
        return;
    }
    let margin = draft.mean_bulk * bulk::TOLERANCE / 2.0;
    let can_host = |node: &&NodeId| {
        let replica = &draft.replicas[node];
        (replica.is_fit && !history.spares(**node) && draft.welcomes(**node, piece.size_bytes))
            && (replica.bulk + bulk <= draft.mean_bulk + margin || bulk < margin / 64.0)
            && replica.reads + piece.reads_each() <= heat::warm_reads(draft)
    };
    let can_spare =
        |node: &&NodeId| draft.replicas[node].bulk - bulk >= draft.mean_bulk - margin || bulk < margin / 64.0;
    let leavers = piece.spec.replicas.iter().filter(|node| !hosts.contains(node)).filter(can_spare);
    let mut moves = leavers.flat_map(|from| hosts.iter().filter(can_host).map(move |to| (*from, *to)));
    if let Some((from, node)) = moves.find(|(from, to)| draft.may_move(index, *from, *to)) {
        draft.start_copy(index, Join { node, replaces: Some(from) }, "moves_for_merging");
    }
}
