//! What fans ask for: the random choices of the pgbench scripts, and those of the rush.

use rand::Rng;
use rand::rngs::SmallRng;

use crate::plan::Mix;
use crate::shop::{Purchase, Request};
use crate::stock::{Catalogue, SEATS_PER_EVENT};

/// Order ids are spread evenly from 1 to this.
pub const ORDER_ID_MAX: i64 = 9_000_000_000_000_000_000;

pub struct Traffic<'a> {
    catalogue: &'a Catalogue,
    mix: Mix,
    /// Running sums of Zipf's weights over the best pairs: 4,000 seats in a stadium of 50,000.
    best_pairs: Vec<f64>,
    pub random: SmallRng,
    /// A fan who lists her orders opens one.
    pub opens_orders: bool,
}

impl<'a> Traffic<'a> {
    pub fn new(catalogue: &'a Catalogue, mix: Mix, random: SmallRng) -> Traffic<'a> {
        let best_pairs = (1..=(catalogue.seats_on_sale / 25).max(5)).scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        });
        Traffic { catalogue, mix, best_pairs: best_pairs.collect(), random, opens_orders: false }
    }

    /// Whether a closed loop's next request is a read.
    pub fn reads_next(&mut self) -> bool {
        self.random.random_bool(self.mix.reads / (self.mix.reads + self.mix.checkouts + self.mix.refunds))
    }

    pub fn read(&mut self) -> Request {
        let (kind, account) = (self.random.random_range(0..10), self.account());
        if self.random.random_bool(self.mix.hot_share) {
            self.browse(kind, account, 0, 2 * self.best_pairs.len() as i64)
        } else {
            let event = self.random.random_range(1..=self.catalogue.other_events());
            self.browse(kind, account, event, SEATS_PER_EVENT)
        }
    }

    /// A checkout or a refund. `None` once the stock is exhausted.
    pub fn write(&mut self) -> Option<Request> {
        let best_seat = 2 * self.random.random_range(0..self.best_pairs.len() as i64);
        if self.random.random_bool(self.mix.refunds / (self.mix.checkouts + self.mix.refunds)) {
            return Some(Request::Refund { first_seat: best_seat });
        }
        let (event, first_seat) = match self.random.random_bool(self.mix.hot_share) {
            true => (0, best_seat),
            false => (0..self.catalogue.events_tried())
                .find_map(|_| self.catalogue.unsold_pair(self.random.random()))?,
        };
        Some(Request::Checkout { purchase: self.purchase(event), first_seat })
    }

    pub fn best_available(&mut self) -> Request {
        Request::BestAvailable { purchase: self.purchase(self.catalogue.event_on_sale) }
    }

    /// A fan of the rush: ten reads, of which the last asks for the tickets left, and three pairs to try.
    pub fn fan(&mut self) -> ([Request; 10], [Request; 3]) {
        let Catalogue { event_on_sale, seats_on_sale, .. } = *self.catalogue;
        let purchase = self.purchase(event_on_sale);
        let best_seats = 2 * self.best_pairs.len() as i64;
        let reads =
            std::array::from_fn(|kind| self.browse(kind, purchase.account, event_on_sale, best_seats));
        let point = self.random.random::<f64>() * self.best_pairs[self.best_pairs.len() - 1];
        let favourite = self.best_pairs.partition_point(|sum| *sum < point) as i64;
        let mut any = || self.random.random_range(0..seats_on_sale / 2);
        (reads, [favourite, any(), any()].map(|pair| Request::Checkout { purchase, first_seat: 2 * pair }))
    }

    fn browse(&mut self, kind: usize, account: i64, event: i64, seats: i64) -> Request {
        match kind {
            0..4 => Request::SeatMap { event, first_seat: 10 * self.random.random_range(0..seats / 10) },
            4..8 => Request::Wallet { account },
            8 => Request::Orders { account, opens: self.opens_orders.then(|| self.random.random()) },
            _ => Request::TicketsLeft { event },
        }
    }

    fn purchase(&mut self, event: i64) -> Purchase {
        Purchase { order: self.random.random_range(1..=ORDER_ID_MAX), account: self.account(), event }
    }

    fn account(&mut self) -> i64 {
        self.random.random_range(0..self.catalogue.accounts)
    }
}
