//! A transaction's read and write set, divided among the checkers that must confirm it.

use crate::Config;
use crate::commit::outcome;
use crate::state::State;
use crate::state::buffer::{Target, Write};
use crate::state::schema::{Guard, guard_key};
use protocol::message::check::{Access, Footprint};
use protocol::row::Columns;
use protocol::{Key, NodeId, Topology};
use std::collections::BTreeMap;

impl State {
    /// What each checker must confirm: writes and required reads, and if `validated` every read.
    pub(crate) fn footprints(
        &self,
        topology: &Topology,
        validated: bool,
        config: &Config,
    ) -> BTreeMap<NodeId, Footprint> {
        let snapshot = self.snapshot.expect("a snapshot is taken before any check");
        let blank = || Footprint { generation: topology.generation, snapshot, ..Footprint::default() };
        let checker = |seat: &Option<protocol::CheckerSeat>| seat.expect("every seat is filled").node;
        let mut footprints = BTreeMap::<NodeId, Footprint>::new();
        let mut keys: Vec<(Key, Access)> = Vec::with_capacity(16);
        for (key, write) in self.writes.iter() {
            keys.push((key.clone(), write.access(validated)));
            if let Write::Add { counters, .. } = write {
                let footprint =
                    footprints.entry(checker(&topology.checkers.get(key).1)).or_insert_with(blank);
                footprint.counters.extend(counters.iter().map(|counter| (key.clone(), *counter)));
            }
        }
        // The id outlives the statement that asked for it, so no refresh may pass over its outcome.
        keys.extend(self.public_id.map(|id| (outcome::key_of(id), Access::reading(Columns::ALL))));
        for &Guard { table, .. } in self.schema.guards.iter().filter(|guard| validated || guard.required) {
            // Any bucket will do, so take one whose checker is asked anyway.
            let written = keys.iter().find(|(key, _)| key.table() == Some(table)).or(keys.first());
            if let Some(bucket) = written.map(|(key, _)| key.bucket()) {
                keys.push((guard_key(bucket, table), Access::reading(Columns::NONE)));
            }
        }
        let reads = self.summarised_reads(if validated { config.most_exact_reads } else { usize::MAX });
        for read in reads.iter().filter(|read| validated || read.required) {
            match &read.target {
                Target::Key(key) => keys.push((key.clone(), Access::reading(read.columns))),
                Target::Range(range) => {
                    for (part, seat) in topology.checkers.divide(range) {
                        footprints
                            .entry(checker(seat))
                            .or_insert_with(blank)
                            .ranges
                            .push((part, read.columns));
                    }
                }
            }
        }
        keys.sort_by(|a, b| a.0.cmp(&b.0));
        keys.dedup_by(|later, first| {
            let same = later.0 == first.0;
            if same {
                first.1 = first.1.union(later.1);
            }
            same
        });
        for (key, access) in keys {
            footprints
                .entry(checker(&topology.checkers.get(&key).1))
                .or_insert_with(blank)
                .keys
                .push((key, access));
        }
        footprints
    }
}
