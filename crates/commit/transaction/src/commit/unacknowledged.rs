//! Verdicts that are in the order, and that no client may be told yet.
//!
//! The sequencer's disks may go back in time while the journals' do not. From version 10 on, it then recovers an entry
//! that has committed, so as a rule its client waits for nothing here. But it would recover a void entry too, and an
//! older cluster drops both. A journal that has the cut of the verdict raises the alarm instead.
//!
//! Invariant: no verdict that a start of the whole cluster could reverse is given until a quorum of some journal has
//! synced its cut, or a later one.

use crate::commit::attempts::Fate;
use crate::commit::journals::Journals;
use crate::oneshot::Sender;
use crate::{Config, Trace};
use flow::Latency;
use protocol::message::append::KeepCut;
use protocol::{Context, CutId, Epoch, Time, Topology, timing};
use rand::seq::IteratorRandom;
use std::time::Duration;

/// Bounded by the number of transactions.
#[derive(Default)]
pub struct Unacknowledged {
    commits: Vec<Commit>,
    latency: Latency,
    hedged_at: Time,
    /// The last commit that has not waited, if no append has named its cut since, and when to send that by itself.
    unnamed: Option<(Epoch, Time)>,
}

struct Commit {
    epoch: Epoch,
    asked_at: Option<Time>,
    /// By the time that the gateway has been awake.
    give_up: Duration,
    sender: Sender<Fate>,
    trace: Trace,
}

impl Unacknowledged {
    pub fn add(&mut self, epoch: Epoch, give_up: Duration, sender: Sender<Fate>, trace: Trace) {
        self.commits.push(Commit { epoch, asked_at: None, give_up, sender, trace });
    }

    pub fn is_empty(&self) -> bool {
        self.commits.is_empty() && self.unnamed.is_none()
    }

    /// Nobody waits for the cut of `epoch`. It only exposes images in which another journal has gone back too.
    pub fn keep_soon(&mut self, epoch: Epoch, now: Time) {
        self.unnamed = Some((epoch, self.unnamed.map_or(now + timing::ROUND_TRIP, |(_, due)| due)));
    }

    /// An append names the cut of `epoch`.
    pub fn note_named(&mut self, epoch: Epoch) {
        self.unnamed.take_if(|(unnamed, _)| *unnamed <= epoch);
    }

    /// A journal has the cut of `epoch`.
    pub fn hear_kept(&mut self, epoch: Epoch, now: Time) {
        let mut first_asked_at = None;
        for commit in self.commits.extract_if(.., |commit| commit.epoch <= epoch) {
            first_asked_at = first_asked_at.or(commit.asked_at);
            commit.trace.note(format_args!("a journal has its cut"));
            commit.sender.send(Fate::Committed(commit.epoch));
        }
        first_asked_at.inspect(|asked_at| self.latency.observe(now - *asked_at));
    }

    /// Returns how many clients were told that their outcome is unknown.
    pub fn give_up_overdue(&mut self, time_awake: Duration) -> u64 {
        let overdue = self.commits.extract_if(.., |commit| commit.give_up < time_awake);
        overdue.fold(0, |count, commit| {
            commit.sender.send(Fate::Unknown);
            count + 1
        })
    }

    /// `newest` is the newest cut that the gateway knows. Returns when to call again.
    pub fn tick(
        &mut self,
        newest: CutId,
        journals: &mut Journals,
        topology: &Topology,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        let (now, mut has_news) = (context.now, false);
        if self.unnamed.take_if(|(_, due)| *due <= now).is_some() {
            journals.keep_cut(newest, context);
        }
        let next_naming = self.unnamed.map_or(Time::NEVER, |(_, due)| due);
        for commit in self.commits.iter_mut().rev().take_while(|commit| commit.asked_at.is_none()) {
            (commit.asked_at, has_news) = (Some(now), true);
        }
        let Some(asked_at) = self.commits.first().and_then(|commit| commit.asked_at) else {
            return next_naming;
        };
        let longest = config.ask_again_after.saturating_add(topology.distance);
        let timeout = self.latency.timeout().max(timing::JITTER).min(longest);
        let is_overdue = now >= asked_at.max(self.hedged_at) + timeout;
        if is_overdue {
            journals.choose(topology, config, context);
        }
        if has_news || is_overdue {
            let leader = journals.keep_cut(newest, context);
            // A journal that is full keeps cuts too, although it is never chosen.
            if is_overdue || leader.is_none() {
                let other = topology.journals.values().filter(|spec| spec.open).choose(&mut context.random);
                let replicas = other.iter().flat_map(|spec| &spec.replicas).filter(|it| Some(**it) != leader);
                replicas.for_each(|replica| context.send(*replica, KeepCut(newest)));
                self.hedged_at = now;
            }
        }
        next_naming.min(asked_at.max(self.hedged_at) + timeout)
    }
}
