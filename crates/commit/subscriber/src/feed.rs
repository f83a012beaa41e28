//! One shard's part of a subscription.
//!
//! Invariant: the feed has every change up to `through`. Any router of the shard yields the same
//! stream, so a batch from anywhere is taken if it starts at or before `through` and ends after it.
//!
//! The main session is always open. When the stream falls silent, a backup is opened beside it, and
//! closed once the main one has drawn level again. So a false alarm costs three messages.
//!
//! A router that is only slow sounds no alarm. So now and then a backup is opened for a race, and
//! the winner is the main session from then on. It is streaming already, so a move costs no time.
//! The home router wins a close race, so the load goes back to where it belongs by itself.

use crate::race::{Race, Runner};
use crate::restarts::Restarts;
use crate::routers::{Patience, Routers};
use crate::session::Session;
use protocol::message::stream::{Batch, Place};
use protocol::{Changes, Context, Epoch, KeyRange, NodeId, Time};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::VecDeque;

pub struct Feed {
    /// In order, never empty, and all in one shard.
    ranges: Vec<KeyRange>,
    pub through: Epoch,
    /// Waiting for the owner. Credit is withheld while these fill the window.
    epochs: VecDeque<(Epoch, Changes)>,
    buffered_bytes: u64,
    /// The beginning of the epoch after `through`. It takes no credit, or it could never be finished.
    unfinished: Vec<Changes>,
    unfinished_bytes: u64,
    main: Option<Session>,
    backup: Option<Session>,
    /// Between these very two sessions.
    race: Option<Race>,
    cuts_until_race: u32,
    /// The router that has won us away from home.
    refuge: Option<NodeId>,
    /// The router that last moved us on.
    pub serving: Option<NodeId>,
    advanced_at: Time,
    /// When to try something else, unless the stream moves first.
    alarm_at: Time,
    patience: Patience,
    /// Alarms since the stream last moved.
    alarms: usize,
    pub restarts: Restarts,
}

impl Feed {
    pub fn new(ranges: Vec<KeyRange>, after: Epoch) -> Feed {
        Feed {
            ranges,
            through: after,
            epochs: VecDeque::new(),
            buffered_bytes: 0,
            unfinished: Vec::new(),
            unfinished_bytes: 0,
            main: None,
            backup: None,
            race: None,
            cuts_until_race: 0,
            refuge: None,
            serving: None,
            advanced_at: Time::ZERO,
            alarm_at: Time::NEVER,
            patience: Patience::default(),
            alarms: 0,
            restarts: Restarts::new(),
        }
    }

    pub fn is_flowing(&self) -> bool {
        self.alarms == 0
    }

    /// What has been received of an epoch that is arriving in parts.
    pub fn arriving_bytes(&self) -> u64 {
        self.unfinished_bytes
    }

    pub fn has_session(&self, number: u64) -> bool {
        self.main.iter().chain(&self.backup).any(|session| session.number == number)
    }

    fn place(&self) -> Place {
        Place { epoch: self.through, bytes: self.unfinished_bytes }
    }

    pub fn receive(&mut self, batch: Batch, routers: &mut Routers, context: &Context) {
        let place = self.place();
        let mut sessions = self.main.iter_mut().chain(&mut self.backup);
        let Some(session) = sessions.find(|session| session.number == batch.session) else { return };
        if batch.start() > place || batch.topology_version > routers.topology.version {
            routers.gaps += u64::from(!session.broken);
            session.broken = true;
            return;
        }
        session.received_bytes += batch.cost_bytes();
        session.exhausted = batch.exhausted;
        routers.received_bytes += batch.cost_bytes();
        let (router, level) = (session.router, batch.end() >= place);
        let from_main = self.main.as_ref().is_some_and(|main| main.number == batch.session);
        if let Some(race) = &mut self.race {
            race.note(if from_main { Runner::Main } else { Runner::Backup }, batch.through, context.now);
        }
        if batch.end() > place {
            routers.switches += u64::from(!from_main && self.race.is_none() && self.serving != Some(router));
            self.serving = Some(router);
            self.advance(batch, routers, context.now);
        }
        if self.race.is_some() {
            self.judge_race(routers, context.me);
        } else if from_main && level {
            self.close_backup(routers);
        }
    }

    fn close_backup(&mut self, routers: &mut Routers) {
        if let Some(backup) = self.backup.take() {
            routers.close(backup.router, backup.number);
            self.serving = self.main.as_ref().map(|main| main.router);
        }
        self.race = None;
    }

    /// A rival that never speaks costs nothing, and is left until the next race.
    fn start_race(&mut self, routers: &mut Routers, context: &mut Context) {
        let main = self.main.as_ref().map(|main| main.router);
        // A backup that carries the stream is not to be disturbed.
        if self.backup.as_ref().is_none_or(|backup| self.serving != Some(backup.router)) {
            let rivals = routers.staying(&self.ranges[0].start).filter(|router| Some(*router) != main);
            let rival = rivals.choose(&mut context.random);
            replace(&mut self.backup, rival, routers, context);
            self.backup.iter_mut().for_each(|backup| backup.may_replay = false);
        }
        self.race = self.backup.as_ref().map(|_| Race::default());
        self.schedule_race(routers, context);
    }

    /// Everybody counts the same cuts, and must not all race at once.
    fn schedule_race(&mut self, routers: &Routers, context: &mut Context) {
        let cuts = routers.config.cuts_between_races;
        self.cuts_until_race = cuts / 2 + context.random.random_range(1..=cuts);
    }

    fn judge_race(&mut self, routers: &mut Routers, me: NodeId) {
        let (Some(race), Some(backup)) = (&self.race, &mut self.backup) else { return };
        let is_home = routers.home(&self.ranges[0].start, me) == Some(backup.router);
        let backup_wins = match is_home {
            true => race.is_won_by(Runner::Main, routers.config.worthwhile_lead / 2).map(|won| !won),
            false => race.is_won_by(Runner::Backup, routers.config.worthwhile_lead),
        };
        let Some(backup_wins) = backup_wins else { return };
        if backup_wins {
            backup.allow_replay();
            self.refuge = (!is_home).then_some(backup.router);
            std::mem::swap(&mut self.main, &mut self.backup);
            routers.moves += 1;
        }
        self.close_backup(routers);
    }

    fn advance(&mut self, batch: Batch, routers: &Routers, now: Time) {
        let mut skipped_bytes = if batch.after == self.through { batch.skipped_bytes } else { 0 };
        for (epoch, changes) in batch.epochs.into_iter().filter(|(epoch, _)| *epoch > self.through) {
            let length = changes.as_bytes().len();
            let repeated = (self.unfinished_bytes - std::mem::take(&mut skipped_bytes)) as usize;
            let mut changes = changes.between(repeated.min(length)..length);
            if epoch > batch.through {
                self.unfinished_bytes += changes.as_bytes().len() as u64;
                self.unfinished.push(changes);
            } else {
                if std::mem::take(&mut self.unfinished_bytes) > 0 {
                    changes = Changes::concatenate(self.unfinished.drain(..).chain([changes]));
                }
                self.buffered_bytes += changes.cost_bytes();
                self.epochs.push_back((epoch, changes));
            }
        }
        self.through = batch.through;
        self.patience.observe(now - self.advanced_at, &routers.config);
        self.advanced_at = now;
        self.alarm_at = now + self.patience.limit(&routers.config);
        self.alarms = 0;
        self.cuts_until_race = self.cuts_until_race.saturating_sub(1);
    }

    /// Hands over the changes up to `through`.
    pub fn take(&mut self, through: Epoch, into: &mut Vec<(Epoch, Changes)>) {
        while let Some((epoch, changes)) = self.epochs.pop_front_if(|(epoch, _)| *epoch <= through) {
            self.buffered_bytes -= changes.cost_bytes();
            into.push((epoch, changes));
        }
    }

    /// A cut of `epoch` exists, so even a stream that is usually quiet should move soon.
    pub fn expect(&mut self, epoch: Epoch, by: Time) {
        if self.alarms == 0 && epoch > self.through {
            self.alarm_at = self.alarm_at.min(by);
        }
    }

    pub fn lost(&mut self, router: NodeId) {
        if self.main.iter().chain(&self.backup).any(|session| session.router == router) {
            self.restarts.forget_delays();
        }
        // Later alarms keep their pace, or a dead router would be dialled in a tight loop.
        if self.alarms == 0 && self.serving.is_none_or(|serving| serving == router) {
            self.alarm_at = Time::ZERO;
        }
    }

    pub fn close(&mut self, routers: &mut Routers) {
        for session in self.main.take().into_iter().chain(self.backup.take()) {
            routers.close(session.router, session.number);
        }
    }

    pub fn tick(&mut self, routers: &mut Routers, context: &mut Context) -> Time {
        let key = &self.ranges[0].start;
        self.refuge = self.refuge.filter(|refuge| routers.staying(key).any(|router| router == *refuge));
        let wanted = self.refuge.or_else(|| routers.home(key, context.me));
        if self.main.as_ref().map(|session| session.router) != wanted {
            replace(&mut self.main, wanted, routers, context);
            self.alarm_at = context.now + self.patience.limit(&routers.config);
            self.race = None;
            self.schedule_race(routers, context);
        } else if self.cuts_until_race == 0 {
            self.restarts.forget_delays();
            self.start_race(routers, context);
        }
        let is_exhausted = self.main.iter().chain(&self.backup).any(|session| session.exhausted);
        if self.buffered_bytes >= routers.config.window_bytes / 2 || (is_exhausted && self.buffered_bytes > 0)
        {
            // The silence is of our own making.
            self.alarm_at = context.now + routers.config.most_patience;
        } else if context.now >= self.alarm_at {
            self.sound_alarm(routers, context);
        }
        self.alarm_at.min(self.renew_sessions(routers, context))
    }

    fn renew_sessions(&mut self, routers: &mut Routers, context: &mut Context) -> Time {
        let (mut wake, place) = (Time::NEVER, self.place());
        for slot in [&mut self.main, &mut self.backup] {
            if let Some(Session { router, broken: true, .. }) = *slot {
                replace(slot, Some(router), routers, context);
                self.race = None;
            }
            if let Some(session) = slot {
                wake = wake.min(session.renew(&self.ranges, place, self.buffered_bytes, routers, context));
            }
        }
        wake
    }

    /// The first alarm only adds a backup. If that does not help, perhaps both sessions have lost
    /// messages, so both start afresh.
    fn sound_alarm(&mut self, routers: &mut Routers, context: &mut Context) {
        let main = self.main.as_ref().map(|session| session.router);
        let shard = routers.of_shard(&self.ranges[0].start);
        let last = self.backup.as_ref().map(|session| session.router).or(main);
        let start = shard.iter().position(|router| Some(*router) == last).map_or(0, |index| index + 1);
        let next = shard.iter().cycle().skip(start).take(shard.len()).find(|router| Some(**router) != main);
        let next = next.copied();
        let was_racing = self.race.take().is_some() && self.serving == main;
        let is_first = self.alarms == 0 && (self.backup.is_none() || was_racing);
        self.alarms += 1;
        self.alarm_at = context.now + routers.config.most_patience;
        if !is_first || next.is_none() {
            if !self.restarts.is_due(self.advanced_at, context.now) {
                return;
            }
            let sessions = self.main.iter().chain(&self.backup);
            self.restarts.give_up(sessions.map(|session| session.number), context.now);
            replace(&mut self.main, main, routers, context);
        }
        replace(&mut self.backup, next, routers, context);
        // A router that has been delivering is more likely to be between two chunks of a replay than dead.
        let trusts_main = is_first && self.main.as_ref().is_some_and(|main| main.received_bytes > 0);
        self.backup.iter_mut().for_each(|backup| backup.may_replay = !trusts_main);
    }
}

fn replace(slot: &mut Option<Session>, router: Option<NodeId>, routers: &mut Routers, context: &mut Context) {
    if let Some(old) = std::mem::replace(slot, router.map(|router| Session::open(router, context))) {
        routers.close(old.router, old.number);
    }
}
