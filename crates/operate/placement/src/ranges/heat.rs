//! Spreads the reads of hot nodes.
//!
//! A hot range is cut into slivers, which are then moved to cool nodes. That is better than more
//! replicas of the whole, each of which would have to apply all its writes. Only what cannot be cut,
//! such as one row or what one scan covers, gets more replicas.
//!
//! While a slot is behind, a replica also has to copy its range's row log, which may take minutes. So the joiner of a hot
//! range begins as one more replica, and the hot one leaves only once the log has been copied.
//!
//! Invariant: no more bytes are moved off a node than its heat has earned, which is one range of the largest size
//! for each cooling time that it has lasted. Nor may the copies cost more than the reads that made it hot. So the slivers
//! of a rush move at once, and neither a burst of reads nor a node that is only a little busier moves anything large.

use super::draft::{Draft, Piece};
use super::{History, HotSpell};
use protocol::{Join, Key, NodeId, REPLICAS};

/// A node is hot above this many times the mean, and is then relieved until it is below…
const HOT: f64 = 1.5;
/// …this many. The gap keeps noise from moving anything.
const RELIEVED: f64 = 1.15;
/// A sliver gives each of its replicas about this share of the mean.
const SLIVER: f64 = 0.25;

/// To copy so many bytes and to cache them again takes about as long as to serve one read.
const BYTES_OF_A_READ: f64 = 512.0;

pub fn hot_reads(draft: &Draft) -> f64 {
    (draft.mean_reads * HOT).max(draft.mean_reads + draft.config.least_excess_reads as f64)
}

/// Nothing that is done for another reason may raise a node's reads above this.
pub fn warm_reads(draft: &Draft) -> f64 {
    (draft.mean_reads + hot_reads(draft)) / 2.0
}

pub fn sliver_reads(draft: &Draft) -> f64 {
    SLIVER * draft.mean_reads.max(draft.config.least_excess_reads as f64)
}

/// A cooler piece is not worth a move.
fn is_worth_moving(draft: &Draft, piece: &Piece) -> bool {
    piece.reads_each() >= sliver_reads(draft) / 8.0
}

/// Lets the joiners of busy pieces serve reads as soon as they have the rows. The replicas that have the log all stay.
pub fn admit_unlogged(draft: &mut Draft) {
    for index in 0..draft.pieces.len() {
        for join in draft.pieces[index].spec.joining.clone() {
            let (piece, machine) = (&draft.pieces[index], |node| draft.replicas[&node].machine);
            // A repair or a drain has to take its leaver's place.
            let may_stay =
                |leaver| !draft.replicas[&leaver].is_leaving && machine(leaver) != machine(join.node);
            if piece.unlogged.contains(&join.node)
                && is_worth_moving(draft, piece)
                && join.replaces.is_none_or(may_stay)
            {
                draft.edit(index, "replicas_added", |piece| {
                    piece.spec.joining.retain(|other| *other != join);
                    piece.spec.replicas.push(join.node);
                });
            }
        }
    }
}

pub fn spread(draft: &mut Draft, history: &mut History) {
    // Gateways hold back what most stores cannot take, so the counts no longer show the demand, and no node has time to spare.
    let threshold = hot_reads(draft) * if draft.is_overloaded() { 2.0 } else { 1.0 };
    let hot: Vec<_> =
        draft.fit_by(|it| -it.reads).into_iter().filter(|it| draft.replicas[it].reads > threshold).collect();
    let spell = |node: &NodeId| {
        let before = history.hot_spells.get(node).copied().unwrap_or_default();
        let excess = (draft.replicas[node].reads - threshold) * draft.config.round.as_secs_f64();
        let (rounds, excess_reads) = (before.rounds.saturating_add(1), before.excess_reads + excess);
        (*node, HotSpell { rounds, excess_reads, ..before })
    };
    history.hot_spells = hot.iter().map(spell).collect();
    history.spared_rounds.retain(|_, rounds| {
        *rounds = rounds.saturating_sub(1);
        *rounds > 0
    });
    for node in hot {
        let mut spell = history.hot_spells[&node];
        if spell.rounds >= draft.config.rounds_until_hot {
            history.spared_rounds.insert(node, draft.config.rounds_until_cool);
            relieve(draft, node, &mut spell, history);
            history.hot_spells.insert(node, spell);
        }
    }
    let busy = draft.pieces.iter().filter(|piece| piece.reads_each() > sliver_reads(draft));
    history.hot_spots =
        busy.map(|piece| (piece.spec.id, quantile(piece, 0.25)..=quantile(piece, 0.75))).collect();
}

/// The key below which this share of a busy piece's reads fall.
fn quantile(piece: &Piece, share: f64) -> Key {
    let mut below = 0.0;
    let found = piece.samples.iter().find(|(_, reads)| {
        below += reads;
        below >= share * piece.reads
    });
    found.map_or(&piece.keys.start, |(asked, _)| &asked.start).clone()
}

fn relieve(draft: &mut Draft, node: NodeId, spell: &mut HotSpell, history: &History) {
    let cooling_times = f64::from(spell.rounds) / f64::from(draft.config.rounds_until_cool);
    let earned_bytes = (draft.range_bytes * cooling_times).min(BYTES_OF_A_READ * spell.excess_reads);
    // The most reads for the fewest bytes come first.
    let mut pieces = draft.replicas[&node].pieces.clone();
    pieces.retain(|index| draft.is_own(*index));
    let density = |index: usize| draft.pieces[index].reads_each() / (1e6 + draft.bulk(index));
    pieces.sort_by(|left, right| density(*right).total_cmp(&density(*left)));
    // What has been cut is moved in the next round, when its size is known.
    let mut deferred = 0.0;
    // A bulk load or an audit is hot too, but would be gone before it could be spread.
    let has_stayed = |piece: &Piece| {
        history.hot_spots.get(&piece.spec.id).is_some_and(|spot| spot.contains(&quantile(piece, 0.5)))
    };
    for index in pieces {
        let (piece, sliver) = (&draft.pieces[index], sliver_reads(draft));
        let reads = piece.reads_each();
        if draft.replicas[&node].reads - deferred <= draft.mean_reads * RELIEVED {
            return;
        } else if piece.is_new || piece.spec.replicas.iter().any(|node| piece.unlogged.contains(node)) {
            deferred += reads;
        } else if !is_worth_moving(draft, piece) || piece.safe.is_empty() {
            continue;
        } else if can_do_without_one(piece, sliver) {
            draft.edit(index, "replicas_dropped", |piece| {
                piece.spec.replicas.retain(|replica| *replica != node);
                piece.is_new = true;
            });
        } else if reads <= 2.0 * sliver {
            let moved_bytes = spell.moved_bytes + piece.size_bytes;
            if moved_bytes <= earned_bytes && move_to_coolest(draft, index, node) {
                spell.moved_bytes = moved_bytes;
            }
        } else if has_stayed(piece) && coolest_for(draft, index, node, sliver).is_some() && !cut(draft, index)
        {
            widen(draft, index);
        } else {
            deferred += reads;
        }
    }
}

fn can_do_without_one(piece: &Piece, sliver: f64) -> bool {
    let others = piece.spec.replicas.len() - 1;
    piece.is_steady() && others >= REPLICAS && piece.reads <= sliver * others as f64
}

/// The coolest node that could take this many reads of a piece from `from`, and stay cooler.
fn coolest_for(draft: &Draft, index: usize, from: NodeId, reads: f64) -> Option<NodeId> {
    let limit = draft.replicas[&from].reads - 1.5 * reads;
    let cooler = draft.fit.iter().filter(|node| draft.replicas[node].reads < limit);
    let welcomes = |node: NodeId| draft.welcomes(node, draft.pieces[index].size_bytes);
    let able = cooler.filter(|node| welcomes(**node) && draft.may_move(index, from, **node));
    able.min_by_key(|node| draft.replicas[node].reads as u64).copied()
}

/// Returns false if no node could take it.
fn move_to_coolest(draft: &mut Draft, index: usize, from: NodeId) -> bool {
    let reads = draft.pieces[index].reads_each();
    let Some(coolest) = coolest_for(draft, index, from, reads) else { return false };
    let mirrors = draft.mirrors(coolest);
    draft.start_copy(index, Join { node: coolest, replaces: Some(from) }, "moves_for_load");
    // The other replicas are about as hot. If they go along, the machines still mirror each other.
    for node in mirrors {
        let (piece, replica) = (&draft.pieces[index], &draft.replicas[&node]);
        let gains = |from: &NodeId| replica.reads < draft.replicas[from].reads - 1.5 * reads;
        let leaver = piece.future().filter(gains).find(|from| draft.may_move(index, *from, node));
        let is_able = replica.is_fit && draft.welcomes(node, piece.size_bytes);
        if leaver.is_some() && is_able && replica.reads + reads <= warm_reads(draft) {
            draft.start_copy(index, Join { node, replaces: leaver }, "moves_for_load");
        }
    }
    true
}

/// Returns false if cutting would not help.
fn cut(draft: &mut Draft, index: usize) -> bool {
    let cuts = cuts(&draft.pieces[index], sliver_reads(draft) * REPLICAS as f64);
    let is_cut = !cuts.is_empty();
    cuts.into_iter().fold(index, |rest, at| draft.split(rest, at, "splits_for_load"));
    is_cut
}

/// Keys inside a piece that divide it into parts of about `reads` each. A read that is that popular
/// by itself gets a part of its own, uncut, since every cut would cost it another request.
fn cuts(piece: &Piece, reads: f64) -> Vec<Key> {
    let (mut cuts, mut gathered) = (Vec::<Key>::new(), 0.0);
    for alike in piece.samples.chunk_by(|left, right| left.0.start == right.0.start) {
        let (asked, weight) = (&alike[alike.len() / 2].0, alike.iter().map(|sample| sample.1).sum::<f64>());
        if cuts.last().is_some_and(|last| asked.start < *last) {
            continue;
        } else if gathered + weight > reads {
            cuts.push(asked.start.clone());
            gathered = 0.0;
        }
        if weight > reads { cuts.push(asked.end.clone()) } else { gathered += weight }
    }
    cuts.retain(|key| piece.keys.contains(key) && *key != piece.keys.start);
    cuts.sort();
    cuts.dedup();
    cuts
}

fn widen(draft: &mut Draft, index: usize) {
    let wanted = (draft.pieces[index].reads / sliver_reads(draft)).ceil() as usize;
    for node in draft.fit_by(|replica| replica.reads) {
        let (piece, join) = (&draft.pieces[index], Join { node, replaces: None });
        if piece.future().count() >= wanted || draft.replicas[&node].reads > warm_reads(draft) {
            return;
        }
        if draft.welcomes(node, piece.size_bytes) && draft.crowding(index, join).is_some() {
            draft.start_copy(index, join, "replicas_added");
        }
    }
}
