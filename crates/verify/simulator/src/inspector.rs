//! A visitor that reads from particular replicas. It ignores what they say: the oracle hears it too.

use crate::dice::Dice;
use crate::oracle::Oracle;
use protocol::message::read::{Answer, Hold, Lookup, Read, ReadReply, Scan};
use protocol::{Context, Epoch, Fatal, KeyRange, Message, Node, NodeId, Report, Role, Time, Topology};
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

const QUESTIONS_PER_HOLD: u64 = 5;

pub struct Inspector {
    oracle: Rc<RefCell<Oracle>>,
    dice: Dice,
    /// What is still to be read of each replica. `None` for one that asks at random, for ever.
    unread: Option<Vec<(NodeId, KeyRange)>>,
    /// A question about `unread` that has no answer yet. It is repeated as it is, so a slow answer counts.
    open: Option<(NodeId, Read)>,
    /// A snapshot that it has every storage node hold, and often asks about.
    held: Option<Epoch>,
    asked: u64,
    ask_at: Time,
}

impl Inspector {
    /// Asks any storage node about any keys at any epoch, kept or not, cut or not.
    pub fn idle(oracle: Rc<RefCell<Oracle>>, dice: Dice) -> Inspector {
        Inspector { oracle, dice, unread: None, open: None, held: None, asked: 0, ask_at: Time::ZERO }
    }

    /// Reads all of every replica, and is then ready.
    pub fn thorough(oracle: Rc<RefCell<Oracle>>, dice: Dice) -> Inspector {
        let topology = oracle.borrow().topology().clone();
        let ranges = topology.ranges.pieces().iter();
        let unread = ranges.flat_map(|(keys, spec)| spec.replicas.iter().map(|node| (*node, keys.clone())));
        Inspector { unread: Some(unread.collect()), ..Inspector::idle(oracle, dice) }
    }

    fn question(&mut self) -> Option<(NodeId, Epoch, Scan)> {
        let (topology, newest) = (self.topology(), self.oracle.borrow().newest_epoch());
        let scan = |range, reverse, limit| Scan { reverse, limit, ..Scan::whole(range) };
        if let Some(unread) = &self.unread {
            return unread.last().map(|(node, range)| (*node, newest, scan(range.clone(), false, u32::MAX)));
        }
        let dice = &mut self.dice;
        let node = dice.pick(&topology.nodes_in(Role::Storage).collect::<Vec<_>>());
        let range = if dice.percent(20) { KeyRange::all() } else { dice.pick(topology.ranges.pieces()).0 };
        let epoch = Epoch((newest.0 + 8).saturating_sub(dice.spread(1..=4_000)));
        let epoch = self.held.filter(|_| dice.percent(50)).unwrap_or(epoch);
        Some((node, epoch, scan(range, dice.percent(50), dice.between(1..=20))))
    }

    /// Keeps one snapshot for a few seconds, and then takes a recent one.
    fn renew_hold(&mut self, context: &mut Context) {
        if self.held.is_none() || self.dice.percent(10) {
            let newest = self.oracle.borrow().newest_epoch();
            self.held = Some(newest.before(self.dice.millis(0..=1_000)));
        }
        for (node, snapshot) in self.topology().nodes_in(Role::Storage).zip(self.held.into_iter().cycle()) {
            context.send(node, Hold { snapshot });
        }
    }
}

impl Node for Inspector {
    fn receive(&mut self, _: NodeId, message: Message, _: &mut Context) {
        if let Message::ReadReply(ReadReply { id, answer }) = message
            && self.open.take_if(|(_, read)| read.id == id).is_some()
            && let Answer::Page(page) = answer
            && let Some(unread) = &mut self.unread
            && let Some((node, _)) = unread.pop()
        {
            unread.extend(page.rest.map(|rest| (node, rest)));
            self.ask_at = Time::ZERO;
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        if context.now >= self.ask_at {
            if self.unread.is_none() && self.asked.is_multiple_of(QUESTIONS_PER_HOLD) {
                self.renew_hold(context);
            }
            let question = self.open.take().or_else(|| {
                let (node, snapshot, scan) = self.question()?;
                self.asked += 1;
                Some((
                    node,
                    Read {
                        id: self.asked,
                        era: Default::default(),
                        timeline: self.oracle.borrow().newest_timeline(),
                        snapshot,
                        lookup: Lookup::Scan(scan),
                    },
                ))
            });
            let Some((node, read)) = question else { return Ok(Time::NEVER) };
            self.open = self.unread.is_some().then(|| (node, read.clone()));
            self.ask_at = context.now + Duration::from_millis(50);
            context.send(node, read);
        }
        Ok(self.ask_at)
    }

    fn topology(&self) -> Arc<Topology> {
        self.oracle.borrow().topology().clone()
    }

    fn report(&self) -> Report {
        Report { ready: self.unread.as_ref().is_some_and(Vec::is_empty), ..Report::default() }
    }
}
