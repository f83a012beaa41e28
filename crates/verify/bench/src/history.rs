//! The orders of past years, as lines for COPY.
//!
//! None is `paid`, so wallets and seats owe them nothing. Past events have negative ids, and the oldest accounts have
//! twice as many orders as the average. Their ids lie evenly among those that new orders draw.
//!
//! They come in the order of their ids and of their accounts at once, as if from an export that was sorted. That is the
//! cheapest order to load, and it does not help a fan's read: neighbouring ids lie in different buckets.

use std::fmt::Write;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::arguments::Size;
use crate::stock::SEATS_PER_EVENT;
use crate::traffic::ORDER_ID_MAX;

/// The columns of `schema.sql` take about this much of a line.
const LINE_BYTES: usize = 80;
/// Only a few large commits are under way at once, and each takes several round trips. So their size sets the pace.
const BATCH_ROWS: usize = 9000;
const MOST_BATCH_BYTES: usize = 8 << 20;
const YEARS: Range<i64> = 2018..2026;
const EVENTS_PER_MONTH: i64 = 5000;
const QUANTITIES: [i64; 9] = [1, 2, 2, 2, 2, 3, 4, 4, 6];
const VOCABULARY: usize = 5000;
/// The details begin with a ticket's barcode, which no compression can shorten by more than half.
const BARCODE_DIGITS: usize = 32;
/// Then come an address and notes, up to here. Any more is the order's tickets and their events, as JSON.
const FREE_TEXT_BYTES: usize = 150;
const DELIVERIES: [&str; 3] = ["mobile_wallet", "print_at_home", "box_office"];

/// Makes any batch of the history, always with the same rows.
pub struct History {
    pub orders: i64,
    pub accounts: i64,
    pub details_bytes: usize,
    words: Vec<String>,
}

impl History {
    pub fn new(&Size { history: orders, accounts, details: details_bytes, .. }: &Size) -> History {
        let mut random = SmallRng::seed_from_u64(0);
        let mut word = |_| (0..random.random_range(3..10)).map(|_| random.random_range('a'..='z')).collect();
        History {
            orders,
            accounts,
            details_bytes: details_bytes.into(),
            words: (0..VOCABULARY).map(&mut word).collect(),
        }
    }

    /// Whether `orders` needs a further column, `details`.
    pub fn has_details(&self) -> bool {
        self.orders > 0 && self.details_bytes > 0
    }

    /// About how long all its lines are.
    pub fn bytes(&self) -> u64 {
        self.orders as u64 * (LINE_BYTES + self.details_bytes) as u64
    }

    /// The numbers of the orders in each batch.
    pub fn batches(&self) -> impl Iterator<Item = Range<i64>> {
        let rows = BATCH_ROWS.min(MOST_BATCH_BYTES / (LINE_BYTES + self.details_bytes));
        (0..self.orders).step_by(rows).map(move |first| first..self.orders.min(first + rows as i64))
    }

    pub fn lines(&self, numbers: Range<i64>) -> String {
        let mut random = SmallRng::seed_from_u64(numbers.start as u64);
        let mut lines =
            String::with_capacity(numbers.clone().count() * (LINE_BYTES + 16 + self.details_bytes));
        for number in numbers {
            let id = self.id(number, &mut random);
            self.write_order(number, id, self.has_details(), &mut random, &mut lines)
                .expect("a string takes any text");
            lines.push('\n');
        }
        lines
    }

    /// The id of the first order of the batch that begins with `number`.
    pub fn first_id(&self, number: i64) -> i64 {
        self.id(number, &mut SmallRng::seed_from_u64(number as u64))
    }

    fn id(&self, number: i64, random: &mut SmallRng) -> i64 {
        let ids_each = ORDER_ID_MAX / self.orders;
        1 + number * ids_each + random.random_range(0..ids_each)
    }

    /// For an order that is made by itself. It leaves the lowest 16 bits of the id to the caller.
    pub fn least_id(&self, number: i64) -> i64 {
        const STEP: i64 = 1 << 16;
        let (ids_each, mut random) = (ORDER_ID_MAX / self.orders, SmallRng::seed_from_u64(!number as u64));
        (number * ids_each + random.random_range(STEP..ids_each - STEP)) / STEP * STEP
    }

    /// Adds an order that is made by itself. It is like that number's in a batch, and not the same.
    pub fn write_single(&self, number: i64, id: i64, with_details: bool, line: &mut String) {
        let (with_details, random) =
            (with_details && self.has_details(), &mut SmallRng::seed_from_u64(number as u64));
        self.write_order(number, id, with_details, random, line).expect("a string takes any text")
    }

    /// Their numbers.
    pub fn orders_of(&self, account: i64) -> Range<i64> {
        let first_of = |account: i64| {
            let mut unknown = 0..self.orders;
            while !unknown.is_empty() {
                let middle = unknown.start.midpoint(unknown.end);
                if self.account(middle) < account { unknown.start = middle + 1 } else { unknown.end = middle }
            }
            unknown.start
        };
        first_of(account)..first_of(account + 1)
    }

    fn account(&self, number: i64) -> i64 {
        let share = 1.0 - (1.0 - number as f64 / self.orders as f64).sqrt();
        (share * self.accounts as f64) as i64
    }

    fn write_order(
        &self,
        number: i64,
        id: i64,
        with_details: bool,
        random: &mut SmallRng,
        line: &mut String,
    ) -> std::fmt::Result {
        let account = self.account(number);
        let (year, month) = (random.random_range(YEARS), random.random_range(1..=12));
        let event =
            -((YEARS.end - year) * 12 - month) * EVENTS_PER_MONTH - random.random_range(1..=EVENTS_PER_MONTH);
        let quantity = QUANTITIES[random.random_range(0..QUANTITIES.len())];
        let total = quantity * (25_000 - 400 * random.random_range(0..50));
        let status = if random.random_bool(0.04) { "refunded" } else { "attended" };
        let [day, hour, minute, second] =
            [1..29, 0..24, 0..60, 0..60].map(|range| random.random_range::<u8, _>(range));
        write!(line, "{id}\t{account}\t{event}\t{quantity}\t{total}\t{status}\t")?;
        write!(line, "{year}-{month:02}-{day:02} {hour:02}:{minute:02}:{second:02}+00")?;
        if with_details {
            line.push('\t');
            let (start, end) = (line.len(), line.len() + self.details_bytes);
            write!(line, "{:0BARCODE_DIGITS$x}", random.random::<u128>())?;
            while line.len() < end.min(start + FREE_TEXT_BYTES) {
                line.push(' ');
                line.push_str(self.words.choose(random).expect("there are words"));
            }
            let mut seat = random.random_range(0..SEATS_PER_EVENT);
            while line.len() < end {
                let (barcode, price) = (random.random::<u64>(), total / quantity);
                let delivery = DELIVERIES[id as usize % DELIVERIES.len()];
                write!(line, r#" {{"barcode": "{barcode:016x}", "event": {event}, "seat": {seat}, "#)?;
                write!(line, r#""price": {price}, "currency": "EUR", "delivery": "{delivery}", "#)?;
                write!(line, r#""status": "{status}", "transferable": true, "resold": false}}"#)?;
                seat += 1;
            }
            line.truncate(end);
        }
        Ok(())
    }
}
