//! Copies from sister replicas what this node is assigned and does not hold.
//!
//! The node follows the live stream for all its assigned keys, held or not. The copier asks for one
//! page at a time, with an ordinary read at the epoch that the node has just applied, and keeps the
//! epochs that go by until the answer comes. Page plus epochs is the present state of those keys,
//! and from then on the stream keeps them current.
//!
//! So a copy pins nothing at the sister and holds no journal back, however long it takes. Each page
//! may come from another sister, and a crash loses only the pages that were not flushed.

use crate::Config;
use crate::engine::{Engine, Result};
use crate::scan;
use crate::store::Store;
use protocol::message::probe::{Finding, Probe, Question};
use protocol::message::read::{Lookup, Page, Read, Scan};
use protocol::{Changes, Context, Epoch, KeyRange, Message, NodeId, Time, Topology};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;
use std::time::Duration;

/// After a refusal, so that sisters who cannot help yet are not asked in a tight loop.
const PAUSE: Duration = Duration::from_millis(20);
const SHUNNED_FOR_REFUSING: Duration = Duration::from_millis(200);
const SHUNNED_FOR_SILENCE: Duration = Duration::from_secs(10);
/// A page is installed in one go, and reads wait meanwhile.
const PAGE_ROWS: u32 = 512;
/// Small rows cost more processor than disk, so the throttle takes each to be at least this large.
const LEAST_ROW_BYTES: u64 = 512;

pub enum Delivery {
    Rows(Page),
    Digest(u64),
}

impl Delivery {
    pub fn from_finding(finding: Finding) -> Option<Delivery> {
        match finding {
            Finding::Digest(digest) => Some(Delivery::Digest(digest)),
            Finding::Contents { .. } => None,
        }
    }
}

struct Request {
    id: u64,
    sister: NodeId,
    keys: KeyRange,
    sent: Time,
    /// Every epoch applied since the one that was asked for. If they grow too many, it is given up.
    missed: Vec<(Epoch, Changes)>,
    missed_bytes: usize,
    delivery: Option<Delivery>,
}

pub struct Copier {
    config: Config,
    request: Option<Request>,
    /// Sisters that have failed us, each with the time until which others are asked first.
    shunned: BTreeMap<NodeId, Time>,
    /// `NEVER` while nothing is missing.
    next_request: Time,
    pub copied_bytes: u64,
    pub copied_pages: u64,
}

impl Copier {
    pub fn new(config: Config) -> Copier {
        let (request, shunned, next_request) = Default::default();
        Copier { config, request, shunned, next_request, copied_bytes: 0, copied_pages: 0 }
    }

    /// To be called when the store is erased or its assignment changes.
    pub fn reconsider(&mut self) {
        (self.request, self.next_request) = Default::default();
    }

    pub fn note_applied(&mut self, epoch: Epoch, changes: Changes) {
        let Some(request) = &mut self.request else { return };
        request.missed_bytes += changes.as_bytes().len();
        request.missed.push((epoch, changes));
    }

    /// `None` is a refusal.
    pub fn receive(&mut self, id: u64, delivery: Option<Delivery>, now: Time) {
        let Some(request) = self.request.as_mut().filter(|request| request.id == id) else { return };
        match delivery {
            Some(_) => request.delivery = delivery,
            None => self.give_up(SHUNNED_FOR_REFUSING, now),
        }
    }

    pub fn disconnected(&mut self, peer: NodeId, now: Time) {
        if self.request.as_ref().is_some_and(|request| request.sister == peer) {
            self.give_up(SHUNNED_FOR_SILENCE, now);
        }
    }

    fn give_up(&mut self, shun_for: Duration, now: Time) {
        self.shunned.retain(|_, until| now < *until);
        self.shunned.extend(self.request.take().map(|request| (request.sister, now + shun_for)));
        self.next_request = now + PAUSE;
    }

    pub fn tick<E: Engine>(
        &mut self,
        store: &mut Store<E>,
        topology: &Topology,
        context: &mut Context,
    ) -> Result<Time> {
        if let Some(request) = self.request.take_if(|request| request.delivery.is_some()) {
            self.install(request, store)?;
        }
        let Config { copy_patience, copy_buffer_bytes, .. } = self.config;
        let is_late =
            |it: &Request| context.now >= it.sent + copy_patience || it.missed_bytes > copy_buffer_bytes;
        if self.request.as_ref().is_some_and(is_late) {
            self.give_up(SHUNNED_FOR_SILENCE, context.now);
        }
        if self.request.is_none() && context.now >= self.next_request {
            self.ask(store, topology, context);
        }
        Ok(self.request.as_ref().map_or(self.next_request, |request| request.sent + copy_patience))
    }

    fn install<E: Engine>(&mut self, request: Request, store: &mut Store<E>) -> Result<()> {
        match request.delivery {
            Some(Delivery::Rows(page)) => {
                let bytes: u64 = page.rows.iter().map(|(key, row)| (key.len() + row.len()) as u64).sum();
                let cost = bytes.max(LEAST_ROW_BYTES * page.rows.len() as u64);
                let allowance = Duration::from_micros(cost * 1_000_000 / self.config.copy_bytes_per_second);
                self.next_request = request.sent + allowance;
                self.copied_bytes += bytes;
                self.copied_pages += 1;
                store.install_rows(scan::covered(request.keys, &page), page.rows, &request.missed)
            }
            Some(Delivery::Digest(digest)) => store.install_digest(&request.keys, digest, &request.missed),
            None => Ok(()),
        }
    }

    fn ask<E: Engine>(&mut self, store: &Store<E>, topology: &Topology, context: &mut Context) {
        let (id, snapshot) = (context.random.random(), store.applied());
        let Some((keys, message)) = next_want(store, id, snapshot, context) else {
            self.next_request = Time::NEVER;
            return;
        };
        let (me, spec) = (context.me, &topology.ranges.get(&keys.start).1);
        let sisters = spec.replicas.iter().copied().filter(move |node| *node != me);
        let turn = |sister: &NodeId| {
            let until = self.shunned.get(sister).copied().unwrap_or_default().max(context.now);
            (until, context.random.random::<u32>())
        };
        let Some(sister) = sisters.min_by_key(turn) else {
            self.next_request = context.now + self.config.copy_patience;
            return;
        };
        context.send(sister, message);
        let (missed, missed_bytes, delivery) = Default::default();
        self.request = Some(Request { id, sister, keys, sent: context.now, missed, missed_bytes, delivery });
    }
}

/// The next thing to ask for. Half of the pages are of the first range, so that ranges are finished one
/// after another. The rest are of any, so that none waits long for a large one or a stuck one.
fn next_want<E: Engine>(
    store: &Store<E>,
    id: u64,
    snapshot: Epoch,
    context: &mut Context,
) -> Option<(KeyRange, Message)> {
    let mut incomplete = store.replicas().iter().filter(|replica| !store.is_whole(replica));
    let replica =
        if context.random.random() { incomplete.next() } else { incomplete.choose(&mut context.random) }?;
    Some(match store.held().first_gap(&replica.keys) {
        Some(keys) => {
            let lookup = Lookup::Scan(Scan { limit: PAGE_ROWS, ..Scan::whole(keys.clone()) });
            (keys, Read { id, snapshot, lookup }.into())
        }
        None => {
            let question = Question::Digest { keys: replica.keys.clone(), since: replica.since };
            (replica.keys.clone(), Probe { id, snapshot, question }.into())
        }
    })
}
