//! Which tables are worth following. An index counts as a table of its own.
//!
//! Following a table costs its whole stream of changes, at the routers and here, and the rows that are brought in.
//! It saves a lookup at storage for each hit. No answer depends on this choice.
//!
//! Every gateway makes the same choice, and routers and storage pay for each one's copy. So the more gateways there
//! are, the smaller and quieter a table must be. A gateway that only reads learns how often a table changes by following
//! it, so many gateways take turns at that. Even a table that never changes costs a batch from each shard for each cut.

use crate::part::OVERHEAD_BYTES;
use crate::repeats::REMEMBERED_MISSES;
use crate::{Config, Usage, fade};
use flow::Backoff;
use protocol::{TableId, Time, limits};
use std::collections::BTreeMap;
use std::time::Duration;

/// Applying this many changes costs about as much processor time as one lookup at storage.
pub const CHANGES_PER_LOOKUP: u64 = 4;
/// A table with no more changes than this is followed however seldom it is read, for the sake of the round trips.
pub const NEGLIGIBLE_CHANGES: u64 = 2_000;
/// The most changes that the routers stream to all gateways' caches together.
const MOST_STREAMED_CHANGES: u64 = 250_000;
/// Each miss pays for bringing in this much, which costs about as much again. So rows that turn out to be of no use
/// at worst double the cost of a table's lookups.
pub const BYTES_PER_MISS: i64 = 4 << 10;
/// So many hits are taken for granted, or a table would be judged before it had a chance.
const ASSUMED_SUCCESSES: u64 = 8;
/// A table that was not worth following is left alone for this many reviews, and each further time for twice as long,
/// up to the square of it.
pub const FIRST_BAN_REVIEWS: u32 = 32;
/// Each gateway beyond the few lengthens a ban by half of that, but not beyond this.
const LONGEST_BAN: Duration = Duration::from_secs(600);
/// For each such gateway, a table that is seldom read must be read on this many more occasions in a minute.
const OCCASIONS_PER_GATEWAY: u64 = 8;

/// A table that changes too often is given up within so many reviews.
const REVIEWS_OF_A_TRIAL: u32 = 3;

#[derive(Default)]
pub struct Policy {
    /// Those that have lately been used, or are banned.
    tables: BTreeMap<TableId, Table>,
    /// Since tables that are in no hurry were last admitted.
    reviews: u32,
    /// Until the next at which any may be.
    reviews_to_wait: u32,
    /// How many gateways there are beyond the few.
    others: u32,
    /// The misses since the last review that were no repeats.
    first_misses: u64,
}

/// Its counts of lookups and changes are of about the last second: each review takes an eighth off them.
#[derive(Default)]
struct Table {
    usage: Usage,
    /// Those in the stream, while it is followed.
    changes: u64,
    /// It has been read since the last review.
    is_read: bool,
    /// Over about the last minute: at how many reviews that was so, and the changes in the stream.
    lasting_reads: f32,
    lasting_changes: f32,
    /// About how many of its keys [`Repeats`](crate::repeats::Repeats) remembers.
    remembered_keys: f32,
    /// The widest [spread](Self::spread) of the last minute or so. A pause in the traffic must not make it look small.
    lasting_spread: f32,
    /// Finished fills, and those of them that left no gap beyond their rows.
    fills: u64,
    closing_fills: u64,
    is_followed: bool,
    /// How much may still be brought in.
    credit_bytes: i64,
    bans: u32,
    banned_until: Time,
}

impl Table {
    /// Before it is followed, other gateways are taken to write it as often as this one.
    fn changes(&self, gateways: u64) -> u64 {
        if self.is_followed { self.changes } else { self.usage.writes * gateways }
    }

    fn is_read_enough(&self, gateways: u64) -> bool {
        self.changes(gateways) <= NEGLIGIBLE_CHANGES + CHANGES_PER_LOOKUP * self.usage.lookups() / gateways
    }

    /// Whether it has been read on so many `occasions` in the last minute or so, and has hardly changed. Most of an
    /// application's tables are like that, and are never read often.
    fn is_quiet_and_in_use(&self, occasions: u64, others: u32) -> bool {
        self.lasting_reads as u64 >= occasions + OCCASIONS_PER_GATEWAY * u64::from(others)
            && self.lasting_changes as u64 <= NEGLIGIBLE_CHANGES
    }

    /// How much memory it would take for every lookup to hit, by the more hopeful of two extrapolations. Hits show
    /// whether few rows are wanted, but one statement may miss thousands of times in a small table. So it also counts
    /// how often a fill runs into the end of the table, or into rows that are cached already.
    fn working_set_bytes(&self, size_bytes: usize) -> u128 {
        let extrapolate = |successes: u64, tries: u64| {
            size_bytes as u128 * u128::from(tries) / u128::from(successes + ASSUMED_SUCCESSES)
        };
        extrapolate(self.usage.hits, self.usage.lookups()).min(extrapolate(self.closing_fills, self.fills))
    }

    /// How many keys its lookups are spread over, by how seldom its misses repeat. That shows without a trial.
    fn spread(&self) -> f32 {
        self.remembered_keys * self.usage.misses as f32 / (self.usage.repeats + ASSUMED_SUCCESSES) as f32
    }

    fn ban(&mut self, table: TableId, reason: &str, others: u32, config: &Config, now: Time) {
        let first = config.review_interval * FIRST_BAN_REVIEWS;
        let length = Backoff { first, longest: first * FIRST_BAN_REVIEWS }.after_tries(self.bans);
        let length = (length + length / 2 * others).min(LONGEST_BAN.max(length));
        tracing::debug!(table = table.0, ?length, "no longer caching a table: {reason}");
        *self = Table { bans: self.bans + 1, banned_until: now + length, ..Table::default() };
    }

    /// Other misses have left this share of its `remembered` keys in their places.
    fn fade(&mut self, remembered: f32) {
        self.lasting_spread = self.lasting_spread.max(self.spread());
        self.usage.fade();
        fade(&mut self.changes);
        self.remembered_keys *= remembered;
        self.credit_bytes -= self.credit_bytes / 8;
        self.lasting_reads += f32::from(std::mem::take(&mut self.is_read));
        for count in [&mut self.lasting_reads, &mut self.lasting_changes, &mut self.lasting_spread] {
            *count -= *count / 512.0;
        }
    }
}

/// Storage pays for each gateway's fills, and each gateway has fewer hits to make up for them.
fn fits(working_set_bytes: u128, gateways: u64, config: &Config) -> bool {
    working_set_bytes * u128::from(gateways.pow(2)) <= config.capacity_bytes as u128
}

impl Policy {
    pub fn is_among_many(&self) -> bool {
        self.others > 0
    }

    pub fn is_idle(&self) -> bool {
        self.tables.is_empty()
    }

    /// Has the gateway wait for its turn before it follows any further table. `draw` gives a number up to the one given.
    pub fn take_turns(&mut self, gateways: usize, draw: impl FnOnce(u32) -> u32) {
        self.others = gateways.saturating_sub(limits::FEW_GATEWAYS) as u32;
        self.reviews_to_wait = match self.reviews_to_wait.checked_sub(1) {
            None if self.others > 0 => draw(2 * REVIEWS_OF_A_TRIAL * self.others),
            left => left.unwrap_or(0),
        };
    }

    pub fn followed(&self) -> impl Iterator<Item = TableId> {
        self.tables.iter().filter(|(_, table)| table.is_followed).map(|(id, _)| *id)
    }

    pub fn count_usage(&mut self, table: TableId, usage: Usage) {
        let table = self.tables.entry(table).or_default();
        table.usage.add(usage);
        table.is_read |= usage.lookups() > 0;
        table.credit_bytes += usage.misses as i64 * BYTES_PER_MISS;
        table.remembered_keys += (usage.misses - usage.repeats) as f32;
        self.first_misses += usage.misses - usage.repeats;
    }

    /// Takes back the misses of a part that is now followed by itself.
    pub fn discount(&mut self, table: TableId, part: Usage) {
        if let Some(Table { usage, .. }) = self.tables.get_mut(&table) {
            usage.misses = usage.misses.saturating_sub(part.misses);
            usage.repeats = usage.repeats.saturating_sub(part.repeats);
        }
    }

    pub fn count_changes(&mut self, table: TableId, count: u64) {
        self.tables.get_mut(&table).into_iter().for_each(|table| {
            table.changes += count;
            table.lasting_changes += count as f32;
        });
    }

    pub fn may_fill(&self, table: TableId) -> bool {
        let has_credit = |table: &Table| table.is_followed && table.credit_bytes > 0;
        self.tables.get(&table).is_some_and(has_credit)
    }

    pub fn charge(&mut self, table: TableId, cost_bytes: i64) {
        self.tables.get_mut(&table).into_iter().for_each(|table| table.credit_bytes -= cost_bytes);
    }

    /// Counts a fill that has finished, and whether it `has_closed` its gap.
    pub fn count_fill(&mut self, table: TableId, has_closed: bool) {
        if let Some(table) = self.tables.get_mut(&table) {
            table.fills += 1;
            table.closing_fills += u64::from(has_closed);
        }
    }

    pub fn review(&mut self, sizes: &BTreeMap<TableId, usize>, gateways: u64, config: &Config, now: Time) {
        let size_of = |table: &TableId| sizes.get(table).copied().unwrap_or(0);
        for (id, table) in self.tables.iter_mut().filter(|(_, table)| table.is_followed) {
            if table.usage.lookups() == 0 && !table.is_quiet_and_in_use(2, self.others) {
                *table = Table::default();
            } else if !table.is_read_enough(gateways) {
                table.ban(*id, "it changes much more often than it is read", self.others, config, now);
            } else if !fits(table.working_set_bytes(size_of(id)), gateways, config) {
                table.ban(*id, "its lookups are too scattered", self.others, config, now);
            }
        }
        let most_changes = MOST_STREAMED_CHANGES / gateways;
        self.shed(config.capacity_bytes as u64, |id, _| size_of(id) as u64, "memory is short", config, now);
        let changes =
            self.shed(most_changes, |_, table| table.changes, "the stream is too wide", config, now);
        self.admit(most_changes - changes, gateways, config, now);

        let slots = REMEMBERED_MISSES as f32;
        let remembered = slots / (slots + std::mem::take(&mut self.first_misses) as f32);
        self.tables.values_mut().for_each(|table| table.fade(remembered));
        self.tables.retain(|_, table| {
            table.is_followed
                || table.usage.lookups() + table.usage.writes > 0
                || table.lasting_reads >= 0.5
                || now < table.banned_until
        });
    }

    /// Bans the tables that cost most for each hit, until all together cost no more than `limit`. Returns what they cost then.
    fn shed(
        &mut self,
        limit: u64,
        cost: impl Fn(&TableId, &Table) -> u64,
        reason: &str,
        config: &Config,
        now: Time,
    ) -> u64 {
        let mut followed: Vec<_> = self.tables.iter_mut().filter(|(_, table)| table.is_followed).collect();
        let mut total: u64 = followed.iter().map(|(id, table)| cost(id, table)).sum();
        followed.sort_by_key(|(id, table)| {
            (u128::from(cost(id, table)) << 32) / u128::from(table.usage.hits + 1)
        });
        while total > limit
            && let Some((id, table)) = followed.pop()
        {
            total -= cost(id, table);
            table.ban(*id, reason, self.others, config, now);
        }
        total
    }

    /// Stops following up to `count` tables that have not been read in the last second, the least used first.
    fn drop_idle(&mut self, count: usize) {
        let is_idle = |table: &&mut Table| table.is_followed && table.usage.lookups() == 0;
        let mut idle: Vec<_> = self.tables.values_mut().filter(is_idle).collect();
        idle.sort_by_key(|table| table.lasting_reads as u64);
        idle.into_iter().take(count).for_each(|table| *table = Table::default());
    }

    /// Follows further tables, the most read first, as long as their changes fit in `room`. Half of it is kept
    /// back, since they are only guessed.
    fn admit(&mut self, room: u64, gateways: u64, config: &Config, now: Time) {
        let mut room = room / 2;
        // Each change of the choice starts the subscription anew, so tables that are in no hurry come in batches.
        self.reviews += 1;
        if self.reviews_to_wait > 0 {
            return;
        }
        let admits_slow = self.reviews >= FIRST_BAN_REVIEWS;
        self.reviews *= u32::from(!admits_slow);
        let others = self.others;
        // Among many gateways a trial is dear, so a table has to show first that its keys are wanted again.
        // Among few, only its first trial is free of that.
        let is_busy = |table: &Table| {
            (if others == 0 { table.usage.lookups() } else { table.usage.wanted() }) >= config.least_lookups
        };
        let may_fit = |table: &Table| {
            let keys = if table.usage.wanted() >= config.least_lookups {
                table.spread()
            } else {
                table.spread().max(table.lasting_spread)
            };
            others == 0 && table.bans == 0 || fits(keys as u128 * OVERHEAD_BYTES as u128, gateways, config)
        };
        let is_candidate = |table: &Table| {
            !table.is_followed
                && now >= table.banned_until
                && (is_busy(table)
                    || admits_slow
                        && table.is_quiet_and_in_use(config.least_lookups.div_ceil(4).max(2), others))
                && table.is_read_enough(gateways)
                && may_fit(table)
        };
        let is_urgent = |table: &&Table| is_candidate(table) && is_busy(table);
        let wanted = self.followed().count() + self.tables.values().filter(is_urgent).count();
        self.drop_idle(wanted.saturating_sub(config.most_tables));
        let vacancies = config.most_tables - self.followed().count();
        let mut candidates: Vec<_> = self.tables.values_mut().filter(|table| is_candidate(table)).collect();
        candidates
            .sort_by_key(|table| std::cmp::Reverse((table.usage.lookups(), table.lasting_reads as u64)));
        for table in candidates.into_iter().take(vacancies) {
            let changes = table.changes(gateways);
            if changes <= room {
                room -= changes;
                (table.is_followed, table.changes) = (true, changes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: TableId = TableId(100);

    /// For how many of a hundred reviews a table is followed, if each review finds it like this.
    fn reviews_followed(usage: Usage, size_bytes: usize, gateways: u64) -> usize {
        reviews_followed_with_fills(usage, size_bytes, gateways, 0)
    }

    /// Each miss leads to a fill, of which `closing` close their gaps.
    fn reviews_followed_with_fills(usage: Usage, size_bytes: usize, gateways: u64, closing: u64) -> usize {
        let (mut policy, config, mut now) = (Policy::default(), Config::default(), Time::ZERO);
        let is_followed = |_: &_| {
            now = now + config.review_interval;
            policy.count_usage(TABLE, usage);
            (0..usage.misses).for_each(|fill| policy.count_fill(TABLE, fill < closing));
            policy.count_changes(TABLE, usage.writes * gateways);
            policy.review(&[(TABLE, size_bytes)].into(), gateways, &config, now);
            policy.followed().count() == 1
        };
        (0..100).filter(is_followed).count()
    }

    #[test]
    fn a_small_table_that_is_read_often_is_followed() {
        assert_eq!(
            reviews_followed(Usage { hits: 1000, misses: 10, repeats: 0, writes: 500 }, 1 << 20, 1),
            100
        );
    }

    #[test]
    fn many_gateways_do_not_try_a_busy_table_all_at_once() {
        use rand::{Rng, SeedableRng};
        let (config, mut random) = (Config::default(), rand::rngs::SmallRng::seed_from_u64(0));
        let (mut policies, mut now) = (Vec::from_iter((0..56).map(|_| Policy::default())), Time::ZERO);
        let mut most = 0;
        for _ in 0..1000 {
            now = now + config.review_interval;
            for policy in &mut policies {
                policy.count_usage(TABLE, Usage { hits: 0, misses: 1000, repeats: 1000, writes: 0 });
                policy.count_changes(TABLE, 5_000 * policy.followed().count() as u64);
                policy.take_turns(56, |most| random.random_range(0..=most));
                policy.review(&BTreeMap::new(), 56, &config, now);
            }
            most = most.max(policies.iter().flat_map(Policy::followed).count());
        }
        assert!((1..=4).contains(&most), "{most} at once");
    }

    #[test]
    fn a_quiet_table_that_is_read_once_a_second_comes_to_be_followed() {
        let (mut policy, config, mut now) = (Policy::default(), Config::default(), Time::ZERO);
        for review in 0..2000 {
            now = now + config.review_interval;
            policy.count_usage(
                TABLE,
                Usage { hits: u64::from(review % 10 == 0), misses: 0, repeats: 0, writes: 0 },
            );
            policy.review(&BTreeMap::new(), 2, &config, now);
            assert!(review < 1000 || policy.followed().count() == 1, "it is not followed at review {review}");
        }
    }

    #[test]
    fn among_many_gateways_a_table_is_given_up_soon_after_its_last_read() {
        let is_followed = |gateways: usize| {
            let (mut policy, config, mut now) = (Policy::default(), Config::default(), Time::ZERO);
            for review in 0..150 {
                now = now + config.review_interval;
                policy.count_usage(
                    TABLE,
                    Usage { hits: if review < 100 { 8 } else { 0 }, misses: 0, repeats: 0, writes: 0 },
                );
                policy.take_turns(gateways, |_| 0);
                policy.review(&BTreeMap::new(), gateways as u64, &config, now);
                assert!(review != 99 || policy.followed().count() == 1);
            }
            policy.followed().count() == 1
        };
        assert_eq!([4, 8, 58].map(is_followed), [true, true, false]);
    }

    #[test]
    fn tables_that_are_seldom_read_make_way_for_one_that_is_read_often() {
        let (mut policy, config, mut now) = (Policy::default(), Config::default(), Time::ZERO);
        let lookups = |misses| Usage { hits: 0, misses, repeats: 0, writes: 0 };
        for review in 0..1002 {
            now = now + config.review_interval;
            for other in (1..=config.most_tables as u32).filter(|_| review % 10 == 5) {
                policy.count_usage(TableId(TABLE.0 + other), lookups(1));
            }
            policy.count_usage(TABLE, lookups(if review >= 1000 { 100 } else { 0 }));
            policy.review(&BTreeMap::new(), 2, &config, now);
        }
        assert_eq!((policy.followed().next(), policy.followed().count()), (Some(TABLE), config.most_tables));
    }

    #[test]
    fn a_table_that_many_gateways_write_is_never_followed() {
        assert_eq!(reviews_followed(Usage { hits: 0, misses: 3000, repeats: 0, writes: 300 }, 0, 45), 0);
    }

    #[test]
    fn a_large_or_busy_table_is_followed_only_where_gateways_are_few() {
        let (quiet, busy) = (
            Usage { hits: 500, misses: 500, repeats: 500, writes: 0 },
            Usage { hits: 1000, misses: 0, repeats: 0, writes: 150 },
        );
        assert_eq!([1, 13].map(|gateways| reviews_followed(quiet, 4 << 20, gateways)), [100, 3]);
        assert!(reviews_followed(busy, 1 << 10, 13) < 5 && reviews_followed(busy, 1 << 10, 2) == 100);
    }

    #[test]
    fn a_small_table_is_not_given_up_for_a_burst_of_misses() {
        let usage = Usage { hits: 1, misses: 3000, repeats: 0, writes: 0 };
        assert_eq!(reviews_followed_with_fills(usage, 4 << 20, 1, 1000), 100);
    }

    #[test]
    fn a_huge_table_that_is_read_at_random_is_tried_once() {
        assert_eq!(reviews_followed(Usage { hits: 1, misses: 3000, repeats: 0, writes: 0 }, 4 << 20, 1), 1);
    }

    #[test]
    fn a_table_whose_misses_repeat_but_whose_rows_do_not_fit_is_tried_ever_more_seldom() {
        assert_eq!(
            reviews_followed(Usage { hits: 1, misses: 3000, repeats: 2000, writes: 0 }, 4 << 20, 1),
            3
        );
    }

    #[test]
    fn a_huge_table_is_not_taken_for_a_quiet_one_when_its_traffic_pauses() {
        let (mut policy, config, mut now) = (Policy::default(), Config::default(), Time::ZERO);
        for review in 0..900 {
            now = now + config.review_interval;
            policy.count_usage(
                TABLE,
                Usage { misses: if review < 300 { 3_000 } else { 0 }, ..Usage::default() },
            );
            policy.take_turns(13, |_| 0);
            policy.review(&BTreeMap::new(), 13, &config, now);
            assert_eq!(policy.followed().count(), 0, "it is followed at review {review}");
        }
    }
}
