//! One shard's part of a subscription.
//!
//! Invariant: the feed has every change up to `through`. Any router of the shard yields the same
//! stream, so a batch from anywhere is taken if it starts at or before `through` and ends after it.
//!
//! The main session, at the home router, is always open. When the stream falls silent it is hedged: a backup is
//! opened beside it, and closed once the main one has drawn level again. So a false alarm costs three messages.
//! But a router that loses packets draws level time and again, so after its second lapse the backup stays for a while.
//! And a router that is only slow loses the main session in a [race](crate::race).

use crate::race::Races;
use crate::restarts::Restarts;
use crate::routers::Routers;
use crate::session::Session;
use flow::Latency;
use protocol::message::stream::{Batch, Place, Stride};
use protocol::{Changes, ChangesBuilder, Context, Epoch, KeyRange, NodeId, Time, timing};
use std::collections::VecDeque;
use std::time::Duration;

/// A silence that is longer than a stall, and shorter than TCP's wait for a lost packet.
const LAPSE: Duration = timing::STALL.saturating_add(timing::HEARTBEAT);

pub struct Feed {
    /// In order, never empty, and all in one shard.
    ranges: Vec<KeyRange>,
    pub through: Epoch,
    stride: Stride,
    pub wants_outlines: bool,
    /// Waiting for the owner. Credit is withheld while these fill the window.
    epochs: VecDeque<(Epoch, Changes)>,
    buffered_bytes: u64,
    /// The beginning of the epoch after `through`. It takes no credit, or it could never be finished.
    /// Its parts are joined as they come, since to copy them all in one turn would keep the owner from its work.
    unfinished: ChangesBuilder,
    unfinished_bytes: u64,
    main: Option<Session>,
    /// During a race, it is the challenger.
    backup: Option<Session>,
    races: Races,
    /// When the main session last brought a batch.
    main_heard_at: Time,
    /// Until then, a lapse of the main session is not its first.
    distrusted_until: Time,
    keeps_backup_until: Time,
    /// The router that last moved us on.
    pub serving: Option<NodeId>,
    advanced_at: Time,
    /// When to try something else, unless the stream moves first.
    pub alarm_at: Time,
    /// The time from one batch to the next, beyond the stride.
    gaps: Latency,
    /// Alarms since the stream last moved.
    alarms: usize,
    pub restarts: Restarts,
    /// Our home router, by the topology of this version.
    home: Option<(u64, Option<NodeId>)>,
}

impl Feed {
    pub fn new(ranges: Vec<KeyRange>, after: Epoch, stride: Stride) -> Feed {
        Feed {
            ranges,
            through: after,
            stride,
            wants_outlines: false,
            epochs: VecDeque::new(),
            buffered_bytes: 0,
            unfinished: ChangesBuilder::default(),
            unfinished_bytes: 0,
            main: None,
            backup: None,
            races: Races::default(),
            main_heard_at: Time::ZERO,
            distrusted_until: Time::ZERO,
            keeps_backup_until: Time::ZERO,
            serving: None,
            advanced_at: Time::ZERO,
            alarm_at: Time::NEVER,
            gaps: Latency::default(),
            alarms: 0,
            restarts: Restarts::new(),
            home: None,
        }
    }

    pub fn is_flowing(&self) -> bool {
        self.alarms == 0
    }

    /// Whether it has one router, whose next batch it need not answer or time.
    pub fn is_steady(&self) -> bool {
        let has_credit = self
            .main
            .as_ref()
            .is_some_and(|main| main.credit.has_received() && !main.credit.sender_is_blocked);
        has_credit && self.alarms == 0 && self.backup.is_none() && self.stride == Stride::EVERY_CUT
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
        if !routers.seen.admit_checked(batch.cut) {
            return;
        }
        session.credit.note_received(batch.cost_bytes());
        session.credit.sender_is_blocked = batch.exhausted;
        routers.received_bytes += batch.cost_bytes();
        let (router, level) = (session.router, batch.end() >= place);
        let from_main = self.main.as_ref().is_some_and(|main| main.number == batch.session);
        if from_main {
            self.hear_main(router, context.now);
        }
        let is_racing = self.races.is_running();
        let lead_ms = self.races.note_batch(from_main, batch.through, context.now);
        if batch.end() > place {
            if !is_racing {
                routers.switches += u64::from(!from_main && self.serving != Some(router));
                self.serving = Some(router);
            }
            let end = batch.end();
            self.advance(batch, routers, context);
            assert_eq!(self.place(), end, "a batch from {router} did not lead from {place:?} to its end");
        }
        if let Some(lead_ms) = lead_ms {
            self.end_race(lead_ms, routers, context);
        } else if from_main
            && level
            && !is_racing
            && context.now >= self.keeps_backup_until
            && let Some(backup) = self.backup.take()
        {
            routers.close(backup.router, backup.number);
            self.serving = Some(router);
        }
    }

    fn end_race(&mut self, lead_ms: f64, routers: &mut Routers, context: &Context) {
        let (Some(main), Some(mut other)) = (&mut self.main, self.backup.take()) else { return };
        let is_home = routers.home(&self.ranges[0].start, context.me) == Some(other.router);
        if self.races.judge(other.router, is_home, lead_ms) {
            std::mem::swap(main, &mut other);
            (main.may_replay, main.credit.renew_at) = (true, Time::ZERO);
            (self.serving, self.main_heard_at) = (Some(main.router), context.now);
            routers.switches += 1;
        }
        routers.close(other.router, other.number);
    }

    /// Home challenges any other router.
    fn start_race(&mut self, home: Option<NodeId>, routers: &Routers, context: &mut Context) {
        let mut others = routers.staying(&self.ranges[0].start).filter(|router| Some(*router) != home);
        if let Some(challenger) = if self.races.winner.is_some() { home } else { others.next() } {
            self.backup = Some(Session { may_replay: false, ..Session::open(challenger, context) });
            self.races.start(self.through);
        }
    }

    fn hear_main(&mut self, router: NodeId, now: Time) {
        let silence = now - std::mem::replace(&mut self.main_heard_at, now);
        let was_overtaken = self.backup.is_some() && self.serving.is_some_and(|serving| serving != router);
        if was_overtaken && silence >= LAPSE {
            let is_repeated = now < std::mem::replace(&mut self.distrusted_until, now + timing::MAX_DELAY);
            self.keeps_backup_until = if is_repeated { self.distrusted_until } else { now };
        }
    }

    fn advance(&mut self, batch: Batch, routers: &Routers, context: &Context) {
        let now = context.now;
        let mut skipped_bytes = if batch.after == self.through { batch.skipped_bytes } else { 0 };
        for (epoch, changes) in batch.epochs.into_iter().filter(|(epoch, _)| *epoch > self.through) {
            let length = changes.as_bytes().len();
            let repeated = (self.unfinished_bytes - std::mem::take(&mut skipped_bytes)) as usize;
            let mut changes = changes.between(repeated.min(length)..length);
            if epoch > batch.through {
                self.unfinished_bytes += changes.as_bytes().len() as u64;
                self.unfinished.append(&changes);
            } else {
                if std::mem::take(&mut self.unfinished_bytes) > 0 {
                    self.unfinished.append(&changes);
                    changes = std::mem::take(&mut self.unfinished).finish();
                }
                let last = self.epochs.back().map_or(self.through, |(last, _)| *last);
                assert!(last < epoch, "{epoch} came after {last}");
                self.buffered_bytes += changes.cost_bytes();
                self.epochs.push_back((epoch, changes));
            }
        }
        let epochs = batch.through.since(self.through);
        // A batch that nobody was waiting for is taken to have been on time.
        let gap = if context.was_deferring { epochs.min(timing::STALL) } else { now - self.advanced_at };
        self.races.note_advance(epochs, gap);
        self.through = batch.through;
        // A longer stride hides how far apart the cuts are.
        if self.stride.duration() < timing::STALL {
            self.gaps.observe(gap.saturating_sub(self.stride.duration()));
        }
        self.advanced_at = now;
        self.alarm_at = now + self.stride.duration() + routers.config.timeout(&self.gaps);
        self.alarms = 0;
        self.restarts.note_progress();
    }

    /// Hands over the changes up to `through`.
    pub fn take(&mut self, through: Epoch, into: &mut Vec<(Epoch, Changes)>) {
        assert!(through <= self.through, "{through} is taken from a feed that has only {}", self.through);
        while let Some((epoch, changes)) = self.epochs.pop_front_if(|(epoch, _)| *epoch <= through) {
            self.buffered_bytes -= changes.cost_bytes();
            into.push((epoch, changes));
        }
        assert!(
            !self.epochs.is_empty() || self.buffered_bytes == 0,
            "an empty feed has {} bytes",
            self.buffered_bytes
        );
    }

    /// A cut of `epoch` exists, so even a stream that is usually quiet should move soon.
    pub fn expect(&mut self, epoch: Epoch, by: Time) {
        if self.stride.is_due(self.through, epoch) {
            self.expect_batch_by(by);
        }
    }

    /// Gives the next batch no longer than it usually takes without a stride.
    pub fn expect_batch(&mut self, config: &crate::Config, now: Time) {
        self.expect_batch_by(now + config.timeout(&self.gaps));
    }

    fn expect_batch_by(&mut self, by: Time) {
        if self.alarms == 0 {
            self.alarm_at = self.alarm_at.min(by);
        }
    }

    /// Tells the routers in this very turn.
    pub fn set_stride(&mut self, stride: Stride) {
        if stride.0 > self.stride.0 && self.alarms == 0 {
            // It counts from the last batch, or changing the stride back and forth would put the alarm off for ever.
            let timeout = self.gaps.timeout().clamp(timing::JITTER, timing::FAILURE_TIMEOUT);
            self.alarm_at = self.alarm_at.max(self.advanced_at + stride.duration() + timeout);
        }
        self.stride = stride;
        self.main.iter_mut().chain(&mut self.backup).for_each(|session| session.credit.renew_at = Time::ZERO);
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
        let version = routers.topology.version;
        self.home.take_if(|(known, _)| *known != version);
        let (_, home) =
            *self.home.get_or_insert_with(|| (version, routers.home(&self.ranges[0].start, context.me)));
        let stays = |winner| routers.staying(&self.ranges[0].start).any(|router| router == winner);
        self.races.winner.take_if(|winner| Some(*winner) == home || !stays(*winner));
        let wanted = self.races.winner.or(home);
        if self.main.as_ref().map(|session| session.router) != wanted {
            self.abandon_race(routers, context);
            replace(&mut self.main, wanted, routers, context);
            self.alarm_at = context.now + self.stride.duration() + routers.config.timeout(&self.gaps);
        }
        let is_exhausted =
            self.main.iter().chain(&self.backup).any(|session| session.credit.sender_is_blocked);
        if self.buffered_bytes >= routers.config.window_bytes / 2 || (is_exhausted && self.buffered_bytes > 0)
        {
            // The silence is of our own making.
            self.alarm_at = context.now + routers.config.max_timeout;
        } else if context.now >= self.alarm_at {
            self.abandon_race(routers, context);
            self.sound_alarm(routers, context);
        } else if self.races.is_due()
            && self.backup.is_none()
            && self.stride == Stride::EVERY_CUT
            && !is_exhausted
        {
            self.start_race(home, routers, context);
        }
        self.alarm_at.min(self.renew_sessions(routers, context))
    }

    fn abandon_race(&mut self, routers: &mut Routers, context: &mut Context) {
        if self.races.note_silence() {
            replace(&mut self.backup, None, routers, context);
        }
    }

    fn renew_sessions(&mut self, routers: &mut Routers, context: &mut Context) -> Time {
        let (mut wake, place) = (Time::NEVER, self.place());
        for slot in [&mut self.main, &mut self.backup] {
            if let Some(Session { router, broken: true, .. }) = *slot {
                replace(slot, Some(router), routers, context);
            }
            if let Some(session) = slot {
                wake = wake.min(session.renew(
                    &self.ranges,
                    place,
                    (self.stride, self.wants_outlines),
                    self.buffered_bytes,
                    routers,
                    context,
                ));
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
        let is_first = self.alarms == 0 && self.backup.is_none();
        self.alarms += 1;
        self.alarm_at = context.now + routers.config.max_timeout;
        if !is_first || next.is_none() {
            if !self.restarts.is_due(self.advanced_at, routers.topology.distance, context.now) {
                return;
            }
            let sessions = self.main.iter().chain(&self.backup);
            self.restarts.give_up(sessions.map(|session| session.number), context.now);
            replace(&mut self.main, main, routers, context);
        }
        replace(&mut self.backup, next, routers, context);
        // A router that has been delivering is more likely to be between two chunks of a replay than dead.
        let trusts_main = is_first && self.main.as_ref().is_some_and(|main| main.credit.has_received());
        self.backup.iter_mut().for_each(|backup| backup.may_replay = !trusts_main);
    }
}

fn replace(slot: &mut Option<Session>, router: Option<NodeId>, routers: &mut Routers, context: &mut Context) {
    if let Some(old) = std::mem::replace(slot, router.map(|router| Session::open(router, context))) {
        routers.close(old.router, old.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_of_stride_do_not_keep_putting_the_alarm_off() {
        let mut feed = Feed::new(vec![KeyRange::all()], Epoch(0), Stride::EVERY_CUT);
        feed.alarm_at = Time::ZERO + timing::JITTER;
        [Stride(300), Stride::EVERY_CUT].repeat(10).into_iter().for_each(|stride| feed.set_stride(stride));
        assert_eq!(feed.alarm_at, Time::ZERO + Stride(300).duration() + timing::JITTER);
    }
}
