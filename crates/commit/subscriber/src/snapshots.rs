//! Asks routers for snapshots.
//!
//! Invariant: a ticket is answered only by a request that left after the ticket was issued. That is
//! what makes a read see every commit that was acknowledged before it began.
//!
//! A gateway asks its own proxy, which is a round trip nearer. Otherwise, or beside a proxy that has
//! fallen silent, any router will do. We begin with the one that serves our stream, and send a copy of a request to
//! another now and then. A router that overtakes a request with a head start is asked from then on,
//! until there is a lull. With no requests to overtake we could not tell if it became slow itself.

use crate::Config;
use crate::routers::{Patience, Routers};
use protocol::message::stream::ToRouter;
use protocol::{Context, NodeId, Time};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::VecDeque;
use std::time::Duration;

/// Beyond this many, new tickets wait for an answer or for the next hedge.
const MOST_IN_FLIGHT: usize = 16;
/// Beyond this many the oldest request is forgotten, and a later one answers its tickets.
const MOST_REMEMBERED: usize = 64;
/// One request in this many is copied.
const TRIAL_ODDS: u32 = 32;
const LULL: Duration = Duration::from_secs(1);

struct Request {
    number: u64,
    /// The last ticket issued before it left.
    ticket: u64,
    router: NodeId,
    sent: Time,
}

pub struct Answered {
    pub ticket: u64,
    /// False if only subscriptions that start from now were waiting.
    pub for_owner: bool,
}

pub struct Snapshots {
    config: Config,
    issued: u64,
    issued_to_owner: u64,
    answered: u64,
    in_flight: VecDeque<Request>,
    pub proxy: Option<NodeId>,
    /// The proxy has not answered since a request was last hedged.
    proxy_is_silent: bool,
    /// The last to have overtaken another.
    quickest: Option<NodeId>,
    /// When a request was last copied.
    tried_at: Time,
    /// When to ask another router, if nothing is answered first.
    hedge_at: Time,
    patience: Patience,
    /// Hedges since the last answer. Each doubles the wait for the next.
    misses: u32,
    pub hedges: u64,
}

impl Snapshots {
    pub fn new(config: &Config) -> Snapshots {
        Snapshots {
            config: config.clone(),
            issued: 0,
            issued_to_owner: 0,
            answered: 0,
            in_flight: VecDeque::new(),
            proxy: None,
            proxy_is_silent: false,
            quickest: None,
            tried_at: Time::ZERO,
            hedge_at: Time::NEVER,
            patience: Patience::default(),
            misses: 0,
            hedges: 0,
        }
    }

    pub fn issue_ticket(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }

    pub fn issue_owners_ticket(&mut self) -> u64 {
        self.issued_to_owner = self.issue_ticket();
        self.issued_to_owner
    }

    pub fn answer(&mut self, from: NodeId, number: u64, now: Time) -> Option<Answered> {
        self.proxy_is_silent &= Some(from) != self.proxy;
        let &Request { ticket, sent, router, .. } =
            self.in_flight.iter().find(|request| request.number == number)?;
        if self.in_flight[0].sent + self.config.worthwhile_lead < sent {
            self.quickest = Some(router);
        }
        self.patience.observe(now - sent, &self.config);
        self.in_flight.retain(|request| request.ticket > ticket);
        self.misses = 0;
        self.hedge_at = if self.in_flight.is_empty() { Time::NEVER } else { self.next_hedge(now) };
        let for_owner = self.issued_to_owner > self.answered;
        self.answered = ticket;
        Some(Answered { ticket, for_owner })
    }

    pub fn lost(&mut self, router: NodeId, now: Time) {
        if self.misses == 0 && self.in_flight.iter().any(|request| request.router == router) {
            self.hedge_at = now;
        }
    }

    pub fn tick(&mut self, serving: Option<NodeId>, routers: &Routers, context: &mut Context) -> Time {
        let now = context.now;
        if now >= self.hedge_at {
            // Each is tried before any is tried again, for a whole machine of them may be out of reach.
            let last_tried = |router: NodeId| self.in_flight.iter().rposition(|it| it.router == router);
            let next =
                routers.all().min_by_key(|router| (last_tried(*router), context.random.random::<u32>()));
            self.hedges += 1;
            self.proxy_is_silent = true;
            self.misses += 1;
            self.hedge_at = self.next_hedge(now);
            self.send(next, context);
        }
        let last = self.in_flight.back();
        if last.map_or(self.answered, |request| request.ticket) == self.issued
            || self.in_flight.len() >= MOST_IN_FLIGHT
        {
            return self.hedge_at;
        }
        // More requests in a round trip would cost more in packets than they save in waiting.
        // Those to a proxy cost no packets.
        let proxy_alone = self.proxy.is_some() && !self.proxy_is_silent;
        let each_round_trip = if proxy_alone { MOST_IN_FLIGHT as u32 } else { 4 };
        let spacing = self.config.snapshot_spacing.max(self.patience.usual / each_round_trip);
        let due = last.map_or(now, |request| request.sent + spacing);
        if now < due {
            return due.min(self.hedge_at);
        }
        self.hedge_at = self.hedge_at.min(self.next_hedge(now));
        self.send(self.proxy, context);
        if proxy_alone {
            return self.hedge_at;
        }
        self.quickest.take_if(|_| now - self.tried_at > LULL);
        let quickest = routers.all().find(|router| Some(*router) == self.quickest);
        let router = quickest.or(serving).or_else(|| routers.all().choose(&mut context.random));
        self.send(router, context);
        if self.in_flight.len() > 1 && context.random.random_ratio(1, TRIAL_ODDS) {
            self.tried_at = now;
            let others = routers.all().filter(|other| Some(*other) != router);
            self.send(others.choose(&mut context.random), context);
        }
        self.hedge_at
    }

    fn next_hedge(&self, now: Time) -> Time {
        now + (self.patience.limit(&self.config) * (1 << self.misses.min(8))).min(self.config.most_patience)
    }

    fn send(&mut self, router: Option<NodeId>, context: &mut Context) {
        let Some(router) = router else { return };
        if self.in_flight.len() == MOST_REMEMBERED {
            self.in_flight.pop_front();
        }
        let number = Routers::fresh_number(context);
        self.in_flight.push_back(Request { number, ticket: self.issued, router, sent: context.now });
        context.send(router, ToRouter::GetSnapshot { request: number });
    }
}
