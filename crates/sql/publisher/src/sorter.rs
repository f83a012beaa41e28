//! An external merge sort of an epoch's records, which are no SQL values and belong to no statement.
//!
//! Invariant: while the disk takes its runs, it holds its budget of records, and one small block of each run.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::rc::Rc;

use protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use types::Result;

use crate::overflow::{Extent, Overflow, unreadable};

/// A run is cut into so many blocks, so a merge holds this part of what was sorted.
const BLOCKS_PER_RUN: usize = 1024;
/// So many runs that the disk has refused may wait in memory before some [are given up](Sorter::give_up_greatest).
const MOST_REFUSED_RUNS: usize = 8;

/// Takes values, each with the key that it is sorted by. Those that tie come out in any order.
pub struct Sorter<'a, K, V> {
    overflow: Rc<Overflow<'a>>,
    records: Vec<(K, V)>,
    /// What has been added since the last try to write a run.
    bytes: usize,
    budget_bytes: usize,
    runs: Vec<Run<K, V>>,
    /// How many budgets of records the disk has left in memory.
    refused_runs: usize,
}

struct Run<K, V> {
    /// What is left of the block that was read last.
    records: std::vec::IntoIter<(K, V)>,
    blocks: VecDeque<Extent>,
    /// The value of its key that is among the heads.
    head: Option<V>,
}

pub struct Sorted<'a, K, V> {
    overflow: Rc<Overflow<'a>>,
    runs: Vec<Run<K, V>>,
    /// The least key of each run that has any left.
    heads: BinaryHeap<Reverse<(K, usize)>>,
}

impl<'a, K: Ord + Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Sorter<'a, K, V> {
    pub fn new(overflow: &Rc<Overflow<'a>>) -> Self {
        let (budget_bytes, overflow) = (overflow.sort_bytes(), overflow.clone());
        Sorter { overflow, records: Vec::new(), bytes: 0, budget_bytes, runs: Vec::new(), refused_runs: 0 }
    }

    /// `heap_bytes` is what the two refer to.
    pub fn push(&mut self, key: K, value: V, heap_bytes: usize) {
        self.records.push((key, value));
        self.bytes += size_of::<(K, V)>() + heap_bytes;
        if self.bytes > self.budget_bytes {
            self.write_run();
        }
    }

    fn sort(&mut self) {
        self.records.sort_unstable_by(|left, right| {
            governor::work(1);
            left.0.cmp(&right.0)
        });
    }

    fn write_run(&mut self) {
        self.sort();
        self.bytes = 0;
        let blocks = self.records.chunks(self.records.len().div_ceil(BLOCKS_PER_RUN));
        let written = governor::paced(blocks).map(|block| self.overflow.put(&codec::encode(&block)));
        if let Some(blocks) = written.collect() {
            self.runs.push(Run { records: Default::default(), blocks, head: None });
            self.records.clear();
            self.refused_runs = 0;
        } else {
            self.refused_runs += 1;
        }
    }

    /// If the disk has left too much in memory, drops the greatest records there, and returns the least of their keys.
    /// It is for a caller that can read them again. `heap_bytes` is what a value refers to.
    pub fn give_up_greatest(&mut self, heap_bytes: impl Fn(&V) -> usize) -> Option<K> {
        if self.refused_runs <= MOST_REFUSED_RUNS {
            return None;
        }
        self.sort();
        self.refused_runs = MOST_REFUSED_RUNS - 2;
        let (room, mut bytes) = (self.refused_runs * self.budget_bytes, 0);
        let last_kept = self.records.iter().position(|(_, value)| {
            bytes += size_of::<(K, V)>() + heap_bytes(value);
            bytes > room
        })?;
        self.records.drain(last_kept + 1..).next().map(|(key, _)| key)
    }

    pub fn finish(mut self) -> Result<Sorted<'a, K, V>> {
        self.sort();
        let Sorter { overflow, records, mut runs, .. } = self;
        runs.push(Run { records: records.into_iter(), blocks: VecDeque::new(), head: None });
        let mut sorted = Sorted { overflow, runs, heads: BinaryHeap::new() };
        (0..sorted.runs.len()).try_for_each(|run| sorted.step(run))?;
        Ok(sorted)
    }
}

impl<K: Ord + DeserializeOwned, V: DeserializeOwned> Sorted<'_, K, V> {
    pub fn peek(&self) -> Option<&K> {
        self.heads.peek().map(|Reverse((key, _))| key)
    }

    /// Takes the least record, if there is one and its key `is_wanted`.
    pub fn next_if(&mut self, is_wanted: impl FnOnce(&K) -> bool) -> Result<Option<(K, V)>> {
        if !self.peek().is_some_and(is_wanted) {
            return Ok(None);
        }
        governor::work(1);
        let Reverse((key, run)) = self.heads.pop().expect("it has just been seen");
        let value = self.runs[run].head.take().expect("each head has its value");
        self.step(run).map(|()| Some((key, value)))
    }

    /// Puts the next record of a run among the heads.
    fn step(&mut self, place: usize) -> Result<()> {
        let run = &mut self.runs[place];
        if run.records.len() == 0
            && let Some(block) = run.blocks.pop_front()
        {
            run.records =
                codec::decode::<Vec<_>>(&self.overflow.get(block)?).map_err(unreadable)?.into_iter();
        }
        if let Some((key, value)) = run.records.next() {
            run.head = Some(value);
            self.heads.push(Reverse((key, place)));
        }
        Ok(())
    }
}
