//! The topology and the sequencer's log as format 7 stored them, by position.
//!
//! These types never change, and use no working type. Each is converted as soon as it has been read.
//! Nodes, epochs and generations are `u64`, journals and eras `u32`.

mod convert;

use bytes::Bytes;
use serde::Deserialize;
use std::time::Duration;

/// An entry of the sequencer's log.
#[derive(Deserialize)]
pub struct Cut {
    previous: u64,
    epoch: u64,
    era: u32,
    generation: u64,
    positions: Vec<JournalPosition>,
    schema_changed: u64,
    topology: Option<Difference>,
    throttled: Option<Vec<KeyRange>>,
    unwanted: u64,
}

/// What stands in for the trimmed part of the sequencer's log.
#[derive(Deserialize)]
pub struct SequencerState {
    pub cut: Cut,
    pub topology: Topology,
}

#[derive(Deserialize)]
struct JournalPosition {
    journal: u32,
    index: u64,
    term: u64,
}

#[derive(Deserialize)]
struct Difference {
    follows: u64,
    outline: Topology,
    removed_nodes: Vec<u64>,
    ranges: Vec<(KeyRange, RangeSpec)>,
}

#[derive(Deserialize)]
pub struct Topology {
    cluster: u64,
    version: u64,
    past_eras: Vec<(u32, u64)>,
    since: u64,
    generation: u64,
    succession: Succession,
    nodes: Vec<(u64, NodeSpec)>,
    sequencer: Vec<u64>,
    journals: Vec<(u32, JournalSpec)>,
    shards: Vec<(KeyRange, Vec<u64>)>,
    checkers: Vec<(KeyRange, Option<PartitionOwner>)>,
    ranges: Vec<(KeyRange, RangeSpec)>,
    ranges_since: u64,
    maintenance: Vec<(String, u64)>,
    slots: Vec<(String, Slot)>,
    spent_node: u64,
    spent_journal: u32,
}

#[derive(Deserialize)]
struct KeyRange {
    start: Bytes,
    end: Bytes,
}

#[derive(Deserialize)]
struct NodeSpec {
    role: Role,
    address: String,
    machine: String,
    zone: Option<String>,
    draining: bool,
}

#[derive(Deserialize)]
enum Role {
    Gateway,
    Checker,
    Journal,
    Sequencer,
    Router,
    Storage,
}

#[derive(Deserialize)]
struct JournalSpec {
    replicas: Vec<u64>,
    open: bool,
    founding: bool,
}

#[derive(Deserialize)]
struct PartitionOwner {
    node: u64,
    incarnation: u64,
}

#[derive(Deserialize)]
struct Succession {
    from: u64,
    well: Vec<PartitionOwner>,
    hard_to_reach: Vec<PartitionOwner>,
    grace: Duration,
}

#[derive(Deserialize)]
struct RangeSpec {
    id: u64,
    since: u64,
    replicas: Vec<u64>,
    joining: Vec<Join>,
}

#[derive(Deserialize)]
struct Join {
    node: u64,
    replaces: Option<u64>,
}

#[derive(Deserialize)]
struct Slot {
    gateway: u64,
    attempt: u64,
    after: u64,
    scope: Option<SlotScope>,
    state: Bytes,
}

#[derive(Deserialize)]
struct SlotScope {
    database: u32,
    wants_all_tables: bool,
}
