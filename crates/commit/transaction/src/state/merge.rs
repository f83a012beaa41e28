//! The first rows in order of all buckets, by one [request](Merge) for each group of replicas.

use super::buffer::{Target, Writes};
use super::past::Past;
use super::precision::Selection;
use super::{covered, earlier_snapshot};
use crate::{Reading, Result, Transaction};
use protocol::message::read::{Answer, Lookup, Merge, Page, Scan};
use protocol::{Node, Topology};

impl Transaction {
    /// The first page of `scan` as if it were made in every bucket, in the order of the keys' columns. The scan and the
    /// page's rest are given in bucket 0. That rest is the whole range if plain scans have to do the work.
    pub async fn merge_as_of(&self, past: Option<&Past>, scan: &Scan, reading: Reading) -> Result<Page> {
        let in_each_bucket = || (0..=u8::MAX).map(|bucket| scan.range.in_bucket(bucket));
        let has_own_writes = |writes: &Writes| {
            let visible = writes.visible(past, &scan.range.start);
            (writes.mark() > 0 || past.is_some()) && in_each_bucket().any(|range| visible.any_within(&range))
        };
        let untouched = || Page { rest: Some(scan.range.clone()), ..Page::default() };
        if has_own_writes(&self.state().writes) {
            return Ok(untouched());
        }
        let (parts, mark) = (divide(scan, &self.database.topology()), self.state().writes.mark());
        let lookup = |_: &super::State, part: &Merge| Some(Lookup::Merge(Box::new(part.clone())));
        let mut page = Page::default();
        for answer in self.look_up(&parts, lookup, earlier_snapshot(reading)).await? {
            let Some(Answer::Page(mut part)) = answer else { return Ok(untouched()) };
            page.rows.append(&mut part.rows);
            part.rest.inspect(|rest| page.leave(rest, scan));
        }
        page.settle(scan);
        let state = &mut *self.state();
        // A cursor may have been left waiting while later statements wrote.
        if state.writes.mark() != mark || page.rest.as_ref() == Some(&scan.range) {
            return Ok(untouched());
        }
        let covered = covered(scan, &page);
        for bucket in 0..=if state.tracking_stopped
            && !matches!(reading, Reading::Required(_) | Reading::RequiredMatches(_))
        {
            0
        } else {
            u8::MAX
        } {
            let own = page.rows.iter().filter(|(key, _)| !scan.filters.is_empty() && key.bucket() == bucket);
            let selection = Selection::of(&scan.filters, &Vec::from_iter(own.cloned()));
            state.note_filtered(reading, &scan.filters, selection, || {
                Target::Range(covered.in_bucket(bucket))
            });
        }
        Ok(page)
    }
}

/// One request for each run of buckets in which the scan begins at the same replicas.
fn divide(scan: &Scan, topology: &Topology) -> Vec<Merge> {
    let (mut parts, mut replicas) = (Vec::<Merge>::new(), None);
    let edge = if scan.reverse { &scan.range.end } else { &scan.range.start };
    let mut piece = topology.ranges.get(edge);
    for bucket in 0..=u8::MAX {
        if piece.0.end.first().is_some_and(|last| *last <= bucket) {
            piece = topology.ranges.get(&edge.in_bucket(bucket));
        }
        match parts.last_mut().filter(|_| replicas == Some(&piece.1.replicas)) {
            Some(part) => part.last_bucket = bucket,
            None => parts.push(Merge {
                scan: Scan { range: scan.range.in_bucket(bucket), ..scan.clone() },
                last_bucket: bucket,
            }),
        }
        replicas = Some(&piece.1.replicas);
    }
    parts
}
