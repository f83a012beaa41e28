//! Cuts ranges where the [tier](protocol::Tier) changes, and moves each to the machines of its own.
//!
//! A range goes to the nodes that have the rest of its bucket in that tier. So machines go on mirroring each other, and each
//! keeps to the buckets of few shards.

use super::draft::Draft;
use protocol::{BUCKETS, Join, NodeId, Tier, TierEdges};

/// Returns whether any range is on its way to the other tier.
pub fn sort(draft: &mut Draft, edges: &TierEdges) -> bool {
    for index in 0..draft.pieces.len() {
        let cuts = Vec::from_iter(edges.cuts_in(&draft.pieces[index].keys));
        cuts.into_iter().fold(index, |rest, at| draft.split(rest, at, "splits_for_tiers"));
    }
    let order = draft.in_key_order();
    let place = |draft: &Draft, index: usize| {
        let start = &draft.pieces[index].keys.start;
        (usize::from(start.bucket()), edges.tier_at(start))
    };
    // The largest piece that each bucket already has in each tier.
    let mut anchors = [[None::<usize>; 2]; BUCKETS];
    for &index in &order {
        let (bucket, tier) = place(draft, index);
        let anchor = &mut anchors[bucket][tier as usize];
        if draft.tier_of(index) == tier && anchor.is_none_or(|it| draft.bulk(it) < draft.bulk(index)) {
            *anchor = Some(index);
        }
    }
    let mut is_moving = false;
    for index in order {
        let ((bucket, tier), piece) = (place(draft, index), &draft.pieces[index]);
        if piece.spec.replicas.iter().all(|node| draft.replicas[node].tier == tier) {
            continue;
        }
        // What has just been cut is moved in the next round, when its size is known.
        if !piece.is_new && piece.is_steady() {
            move_to(draft, index, tier, anchors[bucket][tier as usize]);
        }
        is_moving |= draft.pieces[index].is_new || !draft.pieces[index].spec.joining.is_empty();
    }
    is_moving
}

fn move_to(draft: &mut Draft, index: usize, tier: Tier, anchor: Option<usize>) {
    let size_bytes = draft.pieces[index].size_bytes;
    let is_able = |node: &NodeId| {
        let replica = &draft.replicas[node];
        replica.tier == tier && replica.is_fit && !draft.is_full(*node)
    };
    let mut others = draft.fit_by(|replica| replica.bulk);
    others.retain(is_able);
    let mut hosts = match (anchor, others.first()) {
        (Some(anchor), _) => Vec::from_iter(draft.pieces[anchor].future()),
        (None, Some(&emptiest)) => [vec![emptiest], draft.mirrors(emptiest)].concat(),
        (None, None) => return,
    };
    hosts.retain(is_able);
    // One that is only busy with other copies is worth waiting for.
    if hosts.iter().any(|node| draft.is_copying(*node) && !draft.has_room(*node, size_bytes)) {
        return;
    }
    for node in hosts.into_iter().chain(others) {
        let strays = || draft.pieces[index].future().filter(|it| draft.replicas[it].tier != tier);
        if strays().next().is_none() {
            return;
        }
        let leaver = strays().find(|from| draft.may_move(index, *from, node));
        if leaver.is_some() && draft.welcomes(node, size_bytes) {
            draft.start_copy(index, Join { node, replaces: leaver }, "moves_for_tiers");
        }
    }
}
