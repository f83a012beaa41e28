//! Asks routers for snapshots.
//!
//! Invariant: a ticket is answered only by a request that left after the ticket was issued. That is
//! what makes a read see every commit that was acknowledged before it began.
//!
//! A gateway asks its own proxy, which is a round trip nearer. Otherwise, or beside a proxy that is overdue, any
//! router will do, and the one that serves our stream is preferred. A request that stays unanswered is hedged.

use crate::Config;
use crate::routers::Routers;
use flow::{Backoff, ReplicaSelector};
use protocol::message::stream::ToRouter;
use protocol::{Context, NodeId, Time, limits, timing};
use std::collections::VecDeque;
use std::time::Duration;

/// Beyond this many, new tickets wait for an answer or for the next hedge.
const MOST_IN_FLIGHT: usize = limits::SHORT_LIST;
/// Beyond this many the oldest request is forgotten, and a later one answers its tickets.
const MOST_REMEMBERED: usize = 2 * MOST_IN_FLIGHT;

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

#[derive(Default)]
pub struct Snapshots {
    issued: u64,
    issued_to_owner: u64,
    answered: u64,
    /// The least of the tickets in the newest request, be that sent or yet to be.
    patience: Duration,
    in_flight: VecDeque<Request>,
    /// Numbers rise from a random start, so that an answer to an earlier incarnation is not taken for ours.
    last_number: Option<u64>,
    pub proxy: Option<NodeId>,
    selector: ReplicaSelector<NodeId>,
    /// When to ask another router, if nothing is answered first.
    hedge_at: Option<Time>,
    /// Hedges since the last answer.
    misses: u32,
    pub hedges: u64,
}

impl Snapshots {
    pub fn issue_ticket(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }

    pub fn issue_owners_ticket(&mut self, patience: Duration) -> u64 {
        let is_first = self.in_flight.back().map_or(self.answered, |request| request.ticket) == self.issued;
        self.patience = if is_first { patience } else { patience.min(self.patience) };
        self.issued_to_owner = self.issue_ticket();
        self.issued_to_owner
    }

    pub fn answer(&mut self, from: NodeId, number: u64, config: &Config, now: Time) -> Option<Answered> {
        self.selector.answered(from, number, now);
        let ticket = self.in_flight.iter().find(|request| request.number == number)?.ticket;
        assert!(self.answered < ticket, "ticket {ticket} is answered after {}", self.answered);
        self.in_flight.retain(|request| request.ticket > ticket);
        self.misses = 0;
        self.hedge_at = (!self.in_flight.is_empty()).then(|| self.next_hedge(config, now));
        let for_owner = self.issued_to_owner > self.answered;
        self.answered = ticket;
        Some(Answered { ticket, for_owner })
    }

    pub fn lost(&mut self, router: NodeId, now: Time) {
        self.selector.failed(router);
        if self.misses == 0 && self.in_flight.iter().any(|request| request.router == router) {
            self.hedge_at = Some(now);
        }
    }

    pub fn tick(&mut self, serving: Option<NodeId>, routers: &Routers, context: &mut Context) -> Time {
        if self.hedge_at.is_some_and(|due| due <= context.now) {
            self.hedge(routers, context);
        }
        let next_request = self.ask(serving, routers, context);
        next_request.min(self.hedge_at.unwrap_or(Time::NEVER))
    }

    /// Sends a request for the newest tickets. Returns when to call again, if they must first wait for company.
    fn ask(&mut self, serving: Option<NodeId>, routers: &Routers, context: &mut Context) -> Time {
        let (now, last) = (context.now, self.in_flight.back());
        if last.map_or(self.answered, |request| request.ticket) == self.issued
            || self.in_flight.len() >= MOST_IN_FLIGHT
        {
            return Time::NEVER;
        }
        let is_healthy = |proxy| self.selector.silence(proxy, now) < self.timeout(&routers.config);
        let proxy_alone = self.proxy.is_some_and(is_healthy);
        let usual = self.selector.usual();
        let spacing = match proxy_alone {
            // Requests to a proxy cost no packets, and it spaces its own.
            true if self.in_flight.len() < MOST_IN_FLIGHT / 2 => Duration::ZERO,
            true => 2 * usual.mean() / MOST_IN_FLIGHT as u32,
            false => usual.request_spacing(routers.config.snapshot_spacing),
        };
        if let Some(due) = last.map(|request| request.sent + spacing).filter(|due| now < *due) {
            return due;
        }
        self.hedge_at = self.hedge_at.or(Some(self.next_hedge(&routers.config, now)));
        if let Some(proxy) = self.proxy {
            self.send(proxy, context);
        }
        if !proxy_alone {
            self.ask_router(&by_preference(serving, routers, context.me), context);
        }
        Time::NEVER
    }

    fn ask_router(&mut self, candidates: &[NodeId], context: &mut Context) {
        let Some(router) = self.selector.choose(candidates, context.now) else { return };
        self.send(router, context);
        if let Some(other) = self.selector.choose_probe(candidates, router, context.now) {
            let request = self.next_number(context);
            self.selector.probed(other, request, context.now);
            context.send(other, ToRouter::GetSnapshot { request, patience: self.patience });
        }
    }

    /// Each router is tried before any is tried again, and each machine too, for a whole one may be out of reach.
    fn hedge(&mut self, routers: &Routers, context: &mut Context) {
        let machine = |node: NodeId| routers.topology.nodes.get(&node).map(|spec| &spec.machine);
        let last_tried = |router: &NodeId| {
            // A proxy that is silent says nothing against the routers beside it.
            let is_beside =
                |it: &Request| Some(it.router) != self.proxy && machine(it.router) == machine(*router);
            (
                self.in_flight.iter().rposition(|it| it.router == *router),
                self.in_flight.iter().rposition(is_beside),
            )
        };
        let mut candidates = by_preference(None, routers, context.me);
        let longest_ago = candidates.iter().map(last_tried).min();
        candidates.retain(|router| Some(last_tried(router)) == longest_ago);
        self.hedges += 1;
        self.misses += 1;
        self.hedge_at = Some(self.next_hedge(&routers.config, context.now));
        if let Some(router) = self.selector.choose(&candidates, context.now) {
            self.send(router, context);
        }
    }

    fn timeout(&self, config: &Config) -> Duration {
        config.timeout(self.selector.usual())
    }

    /// The first router that is tried may be gone too, so it is tried after a stall at the latest.
    fn next_hedge(&self, config: &Config, now: Time) -> Time {
        let first = self.timeout(config).min(timing::STALL);
        now + Backoff { first, longest: config.max_timeout }.after_tries(self.misses)
    }

    fn next_number(&mut self, context: &mut Context) -> u64 {
        *self.last_number.insert(self.last_number.unwrap_or_else(|| Routers::fresh_number(context)) + 1)
    }

    fn send(&mut self, router: NodeId, context: &mut Context) {
        if self.in_flight.len() == MOST_REMEMBERED {
            self.in_flight.pop_front();
        }
        let number = self.next_number(context);
        self.selector.sent(router, number, context.now);
        self.in_flight.push_back(Request { number, ticket: self.issued, router, sent: context.now });
        context.send(router, ToRouter::GetSnapshot { request: number, patience: self.patience });
    }
}

/// Every router, beginning with the one that is `serving`. Askers that leave it go to different ones.
fn by_preference(serving: Option<NodeId>, routers: &Routers, me: NodeId) -> Vec<NodeId> {
    let mut all: Vec<NodeId> = routers.all().collect();
    let own_start = me.0 as usize % all.len().max(1);
    all.rotate_left(own_start);
    all.sort_by_key(|router| Some(*router) != serving);
    all
}
