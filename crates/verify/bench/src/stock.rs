//! What there is to sell, and which pair of seats goes next.
//!
//! Invariant: no two uncontested checkouts of a run ask for the same seats. Each event's pairs are sold in one
//! fixed, scattered order, and part I of N takes every Nth of them. Each part goes on where it left off, if nothing
//! has been sold since. Otherwise it starts after as many pairs as the event has sold, and since the parts of the
//! last run did not all get equally far, some checkouts are refused, and count as refusals.
//!
//! If the gateways choose their pools, every part has its Nth although only some sell. A fan whose event has nothing left
//! at his part then draws another event, so the popular ones become less so as the stock runs low. The summary counts those draws.
//! Between runs the parts then [deal](deal) what is left anew, so that the same few can sell again.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::{Connection, Url};
use serde::{Deserialize, Serialize};

use crate::arguments::Client;
use crate::meeting::Meeting;
use crate::plan::Plan;
use crate::session::Session;
use crate::{load, shop};

pub const SEATS_PER_EVENT: i64 = 50_000;
const PAIRS_PER_EVENT: i64 = SEATS_PER_EVENT / 2;
/// Coprime with the number of pairs, and near its golden section, so successive sales lie far apart.
const PAIR_STRIDE: i64 = 15_451;
/// Events from here up are stadiums, each sold whole by one rush. Other traffic leaves them alone.
pub const FIRST_STADIUM: i64 = 1_000_000;
/// The parameter of pgbench's `random_exponential` in `checkout.pgbench`.
const SKEW: f64 = 2.0;

pub struct Event {
    pub id: i64,
    pub capacity: i64,
    pub remaining: i64,
}

/// In the order of their ids.
pub async fn read_events(connection: &mut Connection) -> client::Result<Vec<Event>> {
    let mut events = Vec::new();
    let rows = connection.query("SELECT event_id, capacity, remaining FROM inventory", |row| {
        let [id, capacity, remaining] = [0, 1, 2].map(|column| row.integer(column).unwrap_or(-1));
        events.push(Event { id, capacity, remaining });
    });
    rows.await?;
    events.sort_by_key(|event| event.id);
    Ok(events)
}

/// Accounts are numbered from 0 without holes, so a few dozen lookups count them.
pub async fn count_accounts(connection: &mut Connection) -> client::Result<i64> {
    let mut count = 0;
    for bit in (0..40).rev() {
        if connection.execute(shop::WALLET, &[count + (1 << bit) - 1], |_| {}).await? == 1 {
            count += 1 << bit;
        }
    }
    Ok(count)
}

pub struct Catalogue {
    pub accounts: i64,
    /// Event 0, or the stadium of a rush.
    pub event_on_sale: i64,
    pub seats_on_sale: i64,
    /// For events 1 and up, this part's next place in the order of sale.
    next_places: Vec<AtomicI64>,
    /// Those that serve buyers.
    parts: i64,
    /// See [`Client::buyers_share`].
    buyers_share: Option<f64>,
    /// How often a fan drew an event that had nothing left at this part.
    pub sold_out_draws: AtomicU64,
}

/// Where a part left off in each event.
#[derive(Serialize, Deserialize)]
struct Memo {
    parts: i64,
    own: Vec<i64>,
    /// Of all parts. A run with another number of them goes on from there.
    furthest: Vec<i64>,
}

impl Catalogue {
    pub async fn discover(client: &Client, plan: &Plan, meeting: &mut Meeting<'_>) -> Result<Catalogue> {
        let mut session = Session::open(&client.urls, 0, &[]).await?;
        let events = session.persist(read_events).await.context("has `bench load` been run?")?;
        let accounts = session.persist(count_accounts).await?;
        ensure!(accounts > 0, "there are no wallets: run `bench load`");
        let part = i64::from(client.company.part.index);
        let guess: Vec<_> = pairs_sold(&events).map(|sold| sold + part).collect();
        let parts = client.parts_for(false).len() as i64;
        let known: Option<Memo> = meeting.recall(pairs_sold(&events).sum()).await?;
        let places = match known.filter(|memo| memo.own.len() == guess.len()) {
            Some(memo) if memo.parts == parts => memo.own,
            Some(memo) => memo.furthest.iter().map(|place| place + part).collect(),
            None => guess,
        };
        let mut catalogue = Catalogue {
            accounts,
            event_on_sale: 0,
            seats_on_sale: plan.seats.unwrap_or(SEATS_PER_EVENT),
            next_places: places.into_iter().map(AtomicI64::new).collect(),
            parts,
            buyers_share: client.buyers_share(),
            sold_out_draws: AtomicU64::new(0),
        };
        if let Some(seats) = plan.seats {
            catalogue.event_on_sale = unsold_stadium(&mut session, &events, seats).await?;
        }
        catalogue.check_stock(plan)?;
        Ok(catalogue)
    }

    /// Once every part has stopped selling.
    pub async fn leave_off(&self, client: &Client, meeting: &mut Meeting<'_>) -> Result<()> {
        let events = Session::new(&client.urls, 0, &[]).persist(read_events).await?;
        let mut own: Vec<_> = self.next_places.iter().map(|place| place.load(Ordering::Relaxed)).collect();
        let all = meeting.report(own.clone(), Duration::ZERO).await?;
        let furthest = (0..own.len())
            .map(|event| all.iter().filter_map(|places| places.get(event)).fold(0, |a, b| a.max(*b)));
        let furthest = meeting.announce(furthest.collect()).await?;
        if self.buyers_share.is_some() {
            let all = meeting.announce(all).await?;
            if all.len() as i64 == self.parts && all.iter().all(|places| places.len() == own.len()) {
                own = deal(&all, client.company.part.index as usize);
            }
        }
        meeting.remember(pairs_sold(&events).sum(), &Memo { parts: self.parts, own, furthest }).await
    }

    /// Those besides the one on sale. Their ids start at 1.
    pub fn other_events(&self) -> i64 {
        self.next_places.len() as i64
    }

    /// How many events a fan tries before the stock counts as exhausted.
    pub fn events_tried(&self) -> usize {
        if self.buyers_share.is_some() { 1000 } else { 1 }
    }

    /// An event, the earlier ones more often, and the first seat of a pair not yet sold. `None` if it has none.
    pub fn unsold_pair(&self, uniform: f64) -> Option<(i64, i64)> {
        let cut = (-SKEW).exp();
        let fraction = -(cut + (1.0 - cut) * (1.0 - uniform)).ln() / SKEW;
        let index = ((fraction * self.next_places.len() as f64) as usize).min(self.next_places.len() - 1);
        let place = self.next_places[index].fetch_add(self.parts, Ordering::Relaxed);
        if place >= PAIRS_PER_EVENT {
            self.sold_out_draws.fetch_add(1, Ordering::Relaxed);
            return None;
        }
        Some((index as i64 + 1, 2 * (place * PAIR_STRIDE % PAIRS_PER_EVENT)))
    }

    pub async fn seats_sold(&self, urls: &[Url]) -> Result<i64> {
        let events = Session::new(urls, 0, &[]).persist(read_events).await?;
        let event = events.iter().find(|event| event.id == self.event_on_sale);
        event.map(|event| event.capacity - event.remaining).context("the stadium has vanished")
    }

    /// Refuses a round that is likely to sell out the most popular event. A trial may well stop before it does.
    pub fn check_stock(&self, plan: &Plan) -> Result<()> {
        if plan.seats.is_some() {
            return Ok(());
        }
        let first =
            self.next_places.first().context("the sale takes at least two events: run `bench load`")?;
        let checkouts = plan.offered() as f64 * (1.0 - plan.scenario.mix().hot_share);
        if let Some(share) = self.buyers_share {
            let left = |place: &AtomicI64| (PAIRS_PER_EVENT - place.load(Ordering::Relaxed)).max(0);
            let wanted = 1.2 * checkouts / share;
            ensure!(
                plan.is_trial || wanted <= self.next_places.iter().map(left).sum::<i64>() as f64,
                "this run would exhaust its stock: load afresh, with at least {:.0} events",
                2.0 + wanted / PAIRS_PER_EVENT as f64,
            );
            return Ok(());
        }
        let share_of_first = (1.0 - (-SKEW / self.other_events() as f64).exp()) / (1.0 - (-SKEW).exp());
        let (wanted, left) = (checkouts * share_of_first, PAIRS_PER_EVENT - first.load(Ordering::Relaxed));
        // The part that happens to sell most runs out first.
        let margin = 3.0 * (wanted * (self.parts - 1) as f64).sqrt();
        ensure!(
            plan.is_trial || wanted + margin <= left.max(0) as f64,
            "this run would exhaust its stock: load afresh, with at least {:.0} events",
            2.0 + (1.05 + 3.0 * ((self.parts - 1) as f64 / PAIRS_PER_EVENT as f64).sqrt()) * checkouts * SKEW
                / (1.0 - (-SKEW).exp())
                / PAIRS_PER_EVENT as f64,
        );
        Ok(())
    }
}

/// The places at which this `part` goes on, given `all` parts' places. It takes each event's from another part.
fn deal(all: &[Vec<i64>], part: usize) -> Vec<i64> {
    (0..all[part].len()).map(|event| all[(part + event) % all.len()][event]).collect()
}

/// For events 1 and up, without the stadiums.
fn pairs_sold(events: &[Event]) -> impl Iterator<Item = i64> {
    let others = events.iter().filter(|event| (1..FIRST_STADIUM).contains(&event.id));
    others.map(|event| (event.capacity - event.remaining) / 2)
}

async fn unsold_stadium(session: &mut Session<'_>, events: &[Event], seats: i64) -> Result<i64> {
    let mut stadiums = events.iter().filter(|event| event.id >= FIRST_STADIUM);
    if let Some(unsold) = stadiums.find(|event| event.capacity == seats && event.remaining == seats) {
        return Ok(unsold.id);
    }
    let id = events.last().map_or(0, |event| event.id + 1).max(FIRST_STADIUM);
    load::insert(session, &load::event(id, seats)).await?;
    Ok(id)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Of one event, at this one of three parts.
    fn catalogue(part: i64) -> Catalogue {
        Catalogue {
            accounts: 1,
            event_on_sale: 0,
            seats_on_sale: 0,
            next_places: vec![AtomicI64::new(part)],
            parts: 3,
            buyers_share: None,
            sold_out_draws: AtomicU64::new(0),
        }
    }

    #[test]
    fn only_draws_that_find_nothing_count_as_sold_out() {
        let catalogue = catalogue(1);
        let sold = (0..8_340).filter_map(|_| catalogue.unsold_pair(0.5)).count();
        assert_eq!((sold, catalogue.sold_out_draws.into_inner()), (8_333, 7));
    }

    #[test]
    fn a_deal_gives_each_place_to_one_part_and_each_part_as_much() {
        let all = [vec![900; 3], vec![1; 3], vec![2; 3]];
        assert_eq!([0, 1, 2].map(|part| deal(&all, part)), [[900, 1, 2], [1, 2, 900], [2, 900, 1]]);
    }

    #[test]
    fn three_parts_sell_each_pair_exactly_once() {
        let sales = (0..3).flat_map(|part| {
            let catalogue = catalogue(part);
            std::iter::from_fn(move || catalogue.unsold_pair(0.5))
        });
        let sales: Vec<_> = sales.collect();
        assert_eq!((sales.len(), BTreeSet::from_iter(&sales).len()), (25_000, 25_000));
    }
}
