//! What the cache follows: [whole tables](crate::policy), and [hot parts](crate::hot_parts) of others.
//!
//! A hot part has accounts of its own, so to the choice of tables it is as if its table lacked it.

use crate::hot_parts::{HotParts, Standing};
use crate::policy::{BYTES_PER_MISS, Policy};
use crate::{Config, Miss, PartId, Usage, every_bucket};
use protocol::{KeyRange, TableId, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default, PartialEq)]
pub struct Followed {
    pub tables: BTreeSet<TableId>,
    pub hot_parts: BTreeSet<PartId>,
}

impl Followed {
    pub fn contains(&self, part: PartId) -> bool {
        self.tables.contains(&part.table) || self.hot_parts.contains(&part)
    }

    pub fn has_hot_part(&self, bucket: u8) -> bool {
        self.hot_parts.iter().any(|part| part.bucket == bucket)
    }

    /// The tables that have a part in `bucket`.
    pub fn in_bucket(&self, bucket: u8) -> BTreeSet<TableId> {
        let hot = self.hot_parts.iter().filter(|part| part.bucket == bucket).map(|part| part.table);
        self.tables.iter().copied().chain(hot).collect()
    }

    /// The keys of all parts, and those that say when a part has been emptied or replaced by a file.
    pub fn ranges(&self) -> Vec<KeyRange> {
        let of_bucket = |bucket| {
            let tables = self.in_bucket(bucket).into_iter().chain([TableId::EMPTIED]);
            tables.map(move |table| PartId { table, bucket }.keys())
        };
        self.buckets().flat_map(of_bucket).collect()
    }

    /// Those that have any part.
    pub fn buckets(&self) -> impl Iterator<Item = u8> {
        every_bucket().filter(|bucket| !self.tables.is_empty() || self.has_hot_part(*bucket))
    }
}

/// The memory that each hot part takes, and the rest of each table.
#[derive(Default)]
pub struct Sizes {
    tables: BTreeMap<TableId, usize>,
    hot_parts: BTreeMap<PartId, usize>,
}

impl Sizes {
    pub fn add(&mut self, part: PartId, size_bytes: usize, followed: &Followed) {
        *match followed.hot_parts.contains(&part) {
            true => self.hot_parts.entry(part).or_default(),
            false => self.tables.entry(part.table).or_default(),
        } += size_bytes;
    }

    pub fn total(&self) -> usize {
        self.tables.values().chain(self.hot_parts.values()).sum()
    }
}

#[derive(Default)]
pub struct Choice {
    tables: Policy,
    hot_parts: HotParts,
    /// As of the last review.
    pub followed: Followed,
}

impl Choice {
    pub fn is_idle(&self) -> bool {
        self.tables.is_idle() && self.hot_parts.is_idle()
    }

    fn is_hot(&self, part: PartId) -> bool {
        self.followed.hot_parts.contains(&part)
    }

    pub fn count_usage(&mut self, table: TableId, bucket: Option<u8>, usage: Usage) {
        let part = bucket.map(|bucket| PartId { table, bucket });
        part.into_iter().for_each(|part| self.hot_parts.count_usage(part, usage));
        if !part.is_some_and(|part| self.is_hot(part)) {
            self.tables.count_usage(table, usage);
        }
    }

    pub fn count_changes(&mut self, part: PartId, count: u64) {
        match self.is_hot(part) {
            true => self.hot_parts.count_changes(part, count),
            false => self.tables.count_changes(part.table, count),
        }
    }

    /// Most of a hot part is as cold as the rest of its table, so there a key has to be missed twice.
    pub fn may_fill(&self, miss: &Miss) -> bool {
        match self.is_hot(miss.part) {
            true => miss.is_repeat && self.hot_parts.may_fill(miss.part),
            false => self.tables.may_fill(miss.part.table),
        }
    }

    /// Counts what has been brought in. A request costs as much as a miss, even if it brings nothing.
    pub fn charge_for_fill(&mut self, part: PartId, size_bytes: usize) {
        let cost_bytes = size_bytes as i64 + BYTES_PER_MISS / 2;
        match self.is_hot(part) {
            true => self.hot_parts.charge(part, cost_bytes),
            false => self.tables.charge(part.table, cost_bytes),
        }
    }

    /// Counts a fill that has finished, and whether it `has_closed` its gap.
    pub fn count_fill(&mut self, part: PartId, has_closed: bool) {
        if !self.is_hot(part) {
            self.tables.count_fill(part.table, has_closed);
        }
    }

    /// `draw` gives a number up to the one given.
    pub fn review(
        &mut self,
        sizes: &Sizes,
        (standing, draw): (Standing, impl FnOnce(u32) -> u32),
        config: &Config,
        now: Time,
    ) {
        let size_of = |part| sizes.hot_parts.get(&part).copied().unwrap_or(0);
        let hot_bytes = self.hot_parts.shed(size_of, standing, config, now);
        self.tables.take_turns(standing.gateways as usize, draw);
        // Among few gateways a table is tried at once. Among many, its hot parts must not make it look worth a trial.
        let is_followed_whole = |table| self.followed.tables.contains(&table);
        if self.tables.is_among_many() {
            let admitted = self.hot_parts.admit(is_followed_whole, standing.gateways, config, now);
            admitted.into_iter().for_each(|(part, usage)| self.tables.discount(part.table, usage));
        }
        let rest = Config { capacity_bytes: config.capacity_bytes - hot_bytes, ..config.clone() };
        self.tables.review(&sizes.tables, standing.gateways, &rest, now);
        let tables: BTreeSet<_> = self.tables.followed().collect();
        self.hot_parts.admit(|table| tables.contains(&table), standing.gateways, config, now);
        self.hot_parts.fade(now);
        self.followed = Followed { tables, hot_parts: self.hot_parts.followed().collect() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::Key;

    #[test]
    fn the_stream_of_a_hot_part_has_its_rows_and_their_emptying_and_no_other_bucket() {
        let table = TableId(100);
        let followed = Followed { hot_parts: [PartId { table, bucket: 7 }].into(), ..Followed::default() };
        let is_streamed = |key: Key| followed.ranges().iter().any(|range| range.contains(&key));
        let keys = |bucket| [Key::new(bucket, table, b"row"), Key::to_empty(bucket, table)];
        assert_eq!([7, 8].map(|bucket| keys(bucket).map(is_streamed)), [[true; 2], [false; 2]]);
    }

    #[test]
    fn among_many_gateways_a_huge_table_gives_its_hot_part_at_once_and_is_never_tried_whole() {
        let (mut choice, config, mut now) = (Choice::default(), Config::default(), Time::ZERO);
        let table = TableId(100);
        for review in 0..100 {
            now = now + config.review_interval;
            choice.count_usage(table, None, Usage { misses: 2_300, ..Usage::default() });
            let hot = match review {
                0 => Usage { misses: 400, repeats: 400, ..Usage::default() },
                _ => Usage { hits: 700, ..Usage::default() },
            };
            choice.count_usage(table, Some(7), hot);
            choice.review(&Sizes::default(), (Standing { gateways: 11, rank: 1 }, |_| 0), &config, now);
            assert!(choice.followed.tables.is_empty(), "the table is tried at review {review}");
            assert_eq!(choice.followed.hot_parts, [PartId { table, bucket: 7 }].into());
        }
    }
}
