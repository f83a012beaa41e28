//! Keeps ranges small enough to move, and nodes about equally full.
//!
//! Every move narrows the gap between two nodes by a margin, so balancing comes to an end.

use super::draft::{Draft, bucket_ends, buckets};
use super::{History, heat};
use protocol::{Join, Key, NodeId};

/// A node may differ from the mean by this share before anything is moved. Then both ends of a move
/// aim for the mean itself.
pub const TOLERANCE: f64 = 0.25;

pub fn split_large(draft: &mut Draft) {
    for index in 0..draft.pieces.len() {
        let piece = &draft.pieces[index];
        let middle = piece.middle.clone().filter(|key| piece.keys.contains(key) && *key != piece.keys.start);
        if let Some(middle) = middle.filter(|_| piece.size_bytes > draft.range_bytes) {
            draft.split(index, middle, "splits_for_size");
        }
    }
}

/// Cuts up the large pieces of a node that is leaving, so that many others can share its work.
pub fn crumble(draft: &mut Draft, leaver: NodeId) {
    let is_lump = |draft: &Draft, index: usize| {
        let piece = &draft.pieces[index];
        draft.bulk(index) > draft.mean_bulk * TOLERANCE
            && buckets(&piece.keys).len() > 1
            && !piece.safe.is_empty()
    };
    while let Some(index) =
        draft.replicas[&leaver].pieces.iter().copied().find(|index| is_lump(draft, *index))
    {
        let buckets = buckets(&draft.pieces[index].keys);
        draft.split(index, bucket_start(buckets.start.midpoint(buckets.end)), "splits_for_size");
    }
}

/// Moves a replica of each piece that is refused rows, to the emptiest node that has room for it.
pub fn leave_full_disks(draft: &mut Draft, full_disks: &[NodeId]) {
    for index in 0..draft.pieces.len() {
        let piece = &draft.pieces[index];
        let full = Vec::from_iter(piece.future().filter(|node| full_disks.contains(node)));
        if 2 * full.len() <= piece.future().count() || piece.safe.is_empty() {
            continue;
        }
        let mut takers = draft.fit_by(|replica| replica.bulk);
        takers.sort_by_key(|node| draft.replicas[node].tier != draft.tier_of(index));
        let takers = takers.into_iter().filter(|&to| draft.has_room(to, piece.size_bytes));
        let mut moves = takers.flat_map(|to| full.iter().map(move |&from| (from, to)));
        if let Some((from, to)) = moves.find(|&(from, to)| draft.may_move(index, from, to)) {
            draft.start_copy(index, Join { node: to, replaces: Some(from) }, "moves_for_size");
        }
    }
}

fn bucket_start(bucket: usize) -> Key {
    Key::from(&[bucket as u8][..])
}

pub fn even_out(draft: &mut Draft, history: &mut History) {
    // A range that no replica has reported, as just after a cut, would count as empty and attract others. Those moves
    // cut more ranges and make storage lag, so they would never end.
    if draft.pieces.iter().any(|piece| piece.safe.is_empty()) {
        return;
    }
    let (mean, margin) = (draft.mean_bulk, draft.mean_bulk * TOLERANCE);
    let deviation = |node: &NodeId| (draft.replicas[node].bulk - mean).abs();
    let mut uneven = draft.fit_by(|replica| replica.bulk);
    uneven.retain(|node| deviation(node) > margin);
    // One that has its share of the keys is then only behind with the load, and copies would keep it so.
    if history.is_being_loaded(draft) {
        let width = |index: &usize| {
            buckets(&draft.pieces[*index].keys).len() + bucket_ends(&draft.pieces[*index].keys)
        };
        let keys_of = |node: &NodeId| draft.replicas[node].pieces.iter().map(width).sum::<usize>();
        let all_keys: usize = draft.fit.iter().map(keys_of).sum();
        uneven.retain(|node| {
            draft.replicas[node].bulk > mean + 2.0 * margin || 2 * keys_of(node) * draft.fit.len() < all_keys
        });
    }
    let streak =
        |node: &NodeId| (*node, history.uneven_rounds.get(node).map_or(1, |rounds| rounds.saturating_add(1)));
    history.uneven_rounds = uneven.iter().map(streak).collect();
    // Compaction that is behind explains a modest difference for a while. It does not explain a new node.
    let has_lasted =
        |node: &NodeId| history.uneven_rounds[node] >= history.rounds_until_tidied(draft, deviation(node));
    if !uneven.iter().any(|node| deviation(node) > 2.0 * margin || has_lasted(node)) {
        return;
    }
    // They take turns, so that each gets something before any has all.
    while !uneven.is_empty() {
        uneven.retain(|node| trade(draft, *node, history));
    }
}

/// Makes one move that brings `node` nearer to the mean. Returns false if there is none.
fn trade(draft: &mut Draft, node: NodeId, history: &History) -> bool {
    let surplus = draft.replicas[&node].bulk - draft.mean_bulk;
    if surplus.abs() < draft.mean_bulk * TOLERANCE / 2.0 || (surplus < 0.0 && !draft.welcomes(node, 0.0)) {
        return false;
    }
    // The most opposite partner comes first.
    for partner in draft.fit_by(|replica| replica.bulk * surplus.signum()) {
        let (from, to) = if surplus > 0.0 { (node, partner) } else { (partner, node) };
        if draft.replicas[&from].bulk - draft.replicas[&to].bulk < draft.mean_bulk * TOLERANCE {
            return false;
        } else if !history.spares(to) && give(draft, from, to) {
            return true;
        }
    }
    false
}

/// A piece, or its first so many buckets.
struct Portion {
    index: usize,
    first_buckets: Option<usize>,
    bulk: f64,
}

fn give(draft: &mut Draft, from: NodeId, to: NodeId) -> bool {
    let (giver, taker) = (&draft.replicas[&from], &draft.replicas[&to]);
    let gap = giver.bulk - taker.bulk;
    let ideal = (giver.bulk - draft.mean_bulk).min(draft.mean_bulk - taker.bulk).clamp(gap / 4.0, gap / 2.0);
    let is_allowed = |portion: &Portion| {
        let (piece, share) = (&draft.pieces[portion.index], portion.bulk / draft.bulk(portion.index));
        let reads = taker.reads + piece.reads_each() * share;
        (portion.bulk > 0.0 && portion.bulk <= gap * 0.7)
            && (reads <= heat::warm_reads(draft) || piece.reads_each() * share <= giver.reads - taker.reads)
            && draft.welcomes(to, piece.size_bytes * share)
            && !piece.safe.is_empty()
            && draft.may_move(portion.index, from, to)
    };
    // A piece as it is beats a slightly better one that has to be cut out.
    let miss =
        |it: &Portion| (it.bulk - ideal).abs() + if it.first_buckets.is_some() { ideal * 0.6 } else { 0.0 };
    let own = giver.pieces.iter().filter(|index| draft.is_own(**index));
    let portions = own.flat_map(|index| portions(draft, *index, ideal)).filter(is_allowed);
    let Some(best) = portions.filter(|it| it.bulk >= gap / 256.0).min_by_key(|it| miss(it) as u64) else {
        return false;
    };
    if let Some(count) = best.first_buckets {
        let bucket = buckets(&draft.pieces[best.index].keys).start + count;
        draft.split(best.index, bucket_start(bucket), "splits_for_size");
    }
    draft.start_copy(best.index, Join { node: to, replaces: Some(from) }, "moves_for_size");
    true
}

/// The whole piece, and the part of it that comes closest to `ideal`. Keys are hashed into buckets,
/// so those are taken to be equally full.
fn portions(draft: &Draft, index: usize, ideal: f64) -> impl Iterator<Item = Portion> {
    let (bulk, width) = (draft.bulk(index), buckets(&draft.pieces[index].keys).len());
    let count = ((ideal / bulk * width as f64).round() as usize).max(1);
    let part = Portion { index, first_buckets: Some(count), bulk: bulk * count as f64 / width as f64 };
    [Portion { index, first_buckets: None, bulk }].into_iter().chain((count < width).then_some(part))
}
