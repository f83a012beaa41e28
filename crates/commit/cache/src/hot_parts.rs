//! Which single parts are worth following, of the tables that are too large or too busy to be followed whole.
//!
//! All lookups of a part go to one range, and so to one thread of a store, however large the cluster is. So a part that a
//! crowd wants is worth a stream that costs more than its lookups did, since the gateways share that cost.
//! No answer depends on this choice.

use crate::policy::{BYTES_PER_MISS, CHANGES_PER_LOOKUP, FIRST_BAN_REVIEWS, NEGLIGIBLE_CHANGES};
use crate::{Config, PartId, Usage, fade};
use flow::Backoff;
use protocol::{TableId, Time};
use std::collections::BTreeMap;

/// Each may need a stream from another shard.
const MOST_PARTS: usize = 32;
/// A lookup is worth one change for each so many lookups that all gateways make of its part…
const LOOKUPS_PER_WORTH: u64 = 400;
/// …up to this many changes.
const MOST_CHANGES_PER_LOOKUP: u64 = 64;
/// The most changes that one feeder takes, which keeps about half of its thread busy.
const MOST_CHANGES: u64 = 200_000;
/// The most changes to one part that its shard's routers stream to all gateways together: about 200 MB a second.
const MOST_STREAMED_CHANGES: u64 = 4_000_000;

/// This gateway's place among all.
#[derive(Clone, Copy)]
pub struct Standing {
    pub gateways: u64,
    /// From 1 on. If the routers cannot afford a part for all gateways, the first ones follow it.
    pub rank: u64,
}

#[derive(Default)]
pub struct HotParts {
    /// Those that have lately been wanted, or are banned.
    parts: BTreeMap<PartId, Candidate>,
}

/// Its counts are of about the last second.
#[derive(Default)]
struct Candidate {
    usage: Usage,
    /// Those in the stream, while it is followed.
    changes: u64,
    is_followed: bool,
    /// How much may still be brought in.
    credit_bytes: i64,
    bans: u32,
    banned_until: Time,
}

impl Candidate {
    /// Whether it is wanted at least `1 / leniency` as much as it takes to be followed.
    fn is_hot(&self, leniency: u64, gateways: u64, config: &Config) -> bool {
        let wanted = self.usage.wanted() * leniency;
        wanted >= config.least_lookups && wanted * gateways >= config.hot_lookups
    }

    fn is_worth_its_changes(&self, gateways: u64) -> bool {
        let worth = self.usage.wanted() * gateways / LOOKUPS_PER_WORTH;
        self.changes
            <= NEGLIGIBLE_CHANGES
                + self.usage.wanted() * worth.clamp(CHANGES_PER_LOOKUP, MOST_CHANGES_PER_LOOKUP)
    }

    fn ban(&mut self, PartId { table, bucket }: PartId, reason: &str, config: &Config, now: Time) {
        let first = config.review_interval * FIRST_BAN_REVIEWS;
        let length = Backoff { first, longest: first * FIRST_BAN_REVIEWS }.after_tries(self.bans);
        tracing::debug!(table = table.0, bucket, ?length, "no longer caching a hot part: {reason}");
        *self = Candidate { bans: self.bans + 1, banned_until: now + length, ..Candidate::default() };
    }
}

impl HotParts {
    pub fn is_idle(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn followed(&self) -> impl Iterator<Item = PartId> {
        self.parts.iter().filter(|(_, part)| part.is_followed).map(|(id, _)| *id)
    }

    pub fn count_usage(&mut self, id: PartId, usage: Usage) {
        let part = self.parts.entry(id).or_default();
        part.usage.add(usage);
        part.credit_bytes += usage.repeats as i64 * BYTES_PER_MISS;
    }

    pub fn count_changes(&mut self, id: PartId, count: u64) {
        self.parts.get_mut(&id).into_iter().for_each(|part| part.changes += count);
    }

    pub fn may_fill(&self, id: PartId) -> bool {
        self.parts.get(&id).is_some_and(|part| part.is_followed && part.credit_bytes > 0)
    }

    pub fn charge(&mut self, id: PartId, cost_bytes: i64) {
        self.parts.get_mut(&id).into_iter().for_each(|part| part.credit_bytes -= cost_bytes);
    }

    /// Gives up the parts that are no longer worth it. Returns how much memory the others take.
    pub fn shed(
        &mut self,
        size_of: impl Fn(PartId) -> usize,
        Standing { gateways, rank }: Standing,
        config: &Config,
        now: Time,
    ) -> usize {
        let mut followed: Vec<_> = self.parts.iter_mut().filter(|(_, part)| part.is_followed).collect();
        followed.sort_by_key(|(_, part)| std::cmp::Reverse(part.usage.wanted()));
        let (mut changes, mut size_bytes) = (0, 0);
        for (id, part) in followed {
            if !part.is_worth_its_changes(gateways) {
                part.ban(*id, "it changes much more often than it is read", config, now);
            } else if changes + part.changes > MOST_CHANGES.min(MOST_STREAMED_CHANGES / rank) {
                part.ban(*id, "the stream is too wide", config, now);
            } else if size_bytes + size_of(*id) > config.capacity_bytes / 2 {
                part.ban(*id, "memory is short", config, now);
            } else if !part.is_hot(4, gateways, config) {
                *part = Candidate::default();
            } else {
                (changes, size_bytes) = (changes + part.changes, size_bytes + size_of(*id));
            }
        }
        size_bytes
    }

    /// Follows further parts, the most wanted first. Returns them, each with its usage so far.
    pub fn admit(
        &mut self,
        is_followed_whole: impl Fn(TableId) -> bool,
        gateways: u64,
        config: &Config,
        now: Time,
    ) -> Vec<(PartId, Usage)> {
        let vacancies = MOST_PARTS - self.followed().count();
        let is_candidate = |(id, part): &(&PartId, &mut Candidate)| {
            !part.is_followed
                && now >= part.banned_until
                && part.is_hot(1, gateways, config)
                && !is_followed_whole(id.table)
        };
        let mut candidates: Vec<_> = self.parts.iter_mut().filter(is_candidate).collect();
        candidates.sort_by_key(|(_, part)| std::cmp::Reverse(part.usage.wanted()));
        let follow = |(id, part): (&PartId, &mut Candidate)| {
            part.is_followed = true;
            (*id, part.usage)
        };
        candidates.into_iter().take(vacancies).map(follow).collect()
    }

    /// Ends a review.
    pub fn fade(&mut self, now: Time) {
        self.parts.retain(|_, part| {
            part.usage.fade();
            fade(&mut part.changes);
            part.credit_bytes -= part.credit_bytes / 8;
            part.is_followed || part.usage.wanted() > 0 || now < part.banned_until
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PART: PartId = PartId { table: TableId(100), bucket: 7 };

    /// For how many of a hundred reviews a part is followed, if it has this `usage` and so many `changes` before each.
    fn reviews_followed(usage: Usage, changes: u64, size_bytes: usize, standing: Standing) -> usize {
        let (mut parts, config, mut now) = (HotParts::default(), Config::default(), Time::ZERO);
        let is_followed = |_: &_| {
            now = now + config.review_interval;
            parts.count_usage(PART, usage);
            parts.count_changes(PART, changes * parts.followed().count() as u64);
            parts.shed(|_| size_bytes, standing, &config, now);
            parts.admit(|_| false, standing.gateways, &config, now);
            parts.fade(now);
            parts.followed().count() == 1
        };
        (0..100).filter(is_followed).count()
    }

    fn hits(hits: u64) -> Usage {
        Usage { hits, ..Usage::default() }
    }

    #[test]
    fn a_part_that_a_crowd_reads_is_followed_although_it_changes_more_often() {
        let standing = Standing { gateways: 72, rank: 1 };
        assert_eq!(reviews_followed(hits(350), 7_500, 0, standing), 100);
        assert_eq!(reviews_followed(hits(35), 7_500, 0, standing), 4);
    }

    #[test]
    fn a_part_whose_misses_do_not_repeat_is_never_followed() {
        let usage = Usage { misses: 3_000, repeats: 2, ..Usage::default() };
        assert_eq!(reviews_followed(usage, 0, 0, Standing { gateways: 72, rank: 1 }), 0);
    }

    #[test]
    fn only_as_many_gateways_follow_a_part_as_the_routers_can_afford() {
        let follows = |rank: &u64| {
            reviews_followed(hits(1_000), 20_000, 0, Standing { gateways: 72, rank: *rank }) == 100
        };
        assert_eq!((1..=72).filter(follows).count() as u64, MOST_STREAMED_CHANGES / (8 * 20_000));
    }

    #[test]
    fn a_part_that_outgrows_half_of_the_memory_is_given_up() {
        let size_bytes = Config::default().capacity_bytes / 2 + 1;
        assert_eq!(reviews_followed(hits(1_000), 0, size_bytes, Standing { gateways: 4, rank: 1 }), 3);
    }
}
