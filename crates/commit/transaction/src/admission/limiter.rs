//! A limit on concurrency that follows throughput.
//!
//! As many permits may be out as have come back in the last [`PERIOD`], and a few more. By Little's law that is in
//! nobody's way while a permit is held for less than the period on average, however fast or far away the cluster is.
//! While the resource says that it is congested, only a share of all that is allowed: it is halved each time,
//! and comes back slowly. That goes for the few more too, since a hundred threads' would be a crowd by themselves.
//!
//! A limiter also allows only so many *steps* in each turn of its thread. Getting a permit is a step. The further
//! steps of those who hold one are never held up, and leave that much less room for newcomers.
//!
//! A holder that is waiting for its own client [parks](Limiter::park) its permit. If that lasts, as for a call to a
//! payment provider, the permit counts as returned. So does that of one that [stands aside](Limiter::set_aside) while it waits
//! for a row. Each counts again once it goes on.
//!
//! Invariant: only a permit that comes back within its lifetime widens the limit. An *overdue* one goes on counting, so a
//! slow cluster is sent less. Overdue permits never take all the room, so no long work shuts others out.

use crate::oneshot::Sender;
use protocol::{Time, timing};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

pub const PERIOD: Duration = timing::REVIEW_INTERVAL;
/// Congestion never takes the share below this…
const LEAST_SHARE_PERCENT: usize = 10;
/// …and each period without it adds this much.
const RECOVERY_PERCENT: usize = 3;
/// Overdue permits leave one in so many of the least number. That is enough to start with, since those that come back widen the limit.
const LEAST_PER_SPARED: usize = 16;
/// Permits come back unseen, so a queue is looked at this often.
const POLL_INTERVAL: Duration = timing::RESOLUTION;

/// A parked permit stops counting after between one and two of these.
const PARKING_INTERVAL: Duration = Duration::from_millis(PERIOD.as_millis() as u64 / 2);

/// Counts against its limiter until it is dropped. The default one counts against none.
#[derive(Clone, Default)]
pub struct Permit(Rc<()>);

impl Permit {
    fn clones(&self) -> usize {
        Rc::strong_count(&self.0) - 1
    }

    fn is_among<'a>(&self, originals: impl IntoIterator<Item = &'a Permit>) -> bool {
        originals.into_iter().any(|original| Rc::ptr_eq(&original.0, &self.0))
    }
}

/// What a [parked](Limiter::park) permit was before, unless it was overdue.
pub struct Parked(Option<Weak<()>>);

/// A waiter is sent its permit and how long it waited, or `None` if it is turned away.
pub type Waiter = Sender<Option<(Permit, Duration)>>;

/// Hands out permits first come first served.
pub struct Limiter {
    least: usize,
    steps_per_turn: usize,
    /// The permits of one period are clones of one original. These are the originals, newest first.
    originals: VecDeque<Permit>,
    next_period: Time,
    /// The same for parked permits, with shorter periods.
    parking: [Permit; 2],
    next_parking: Time,
    /// The originals of earlier periods that still have clones, at most one for each holder. The first stays, for any to join.
    /// It is empty if permits [lapse](Self::lapsing).
    overdue: Vec<Permit>,
    /// How many clones those had when this period began.
    overdue_count: usize,
    /// Its clones are the permits that have been set aside.
    aside: Permit,
    /// So many holders are waiting for something that has failed, and take nobody's place.
    pub excused: usize,
    /// How many were out when this period began, and have been handed out since.
    issued: usize,
    /// How many of this turn's steps are spoken for.
    steps_taken: usize,
    /// How many steps the holders of permits have taken in this turn, besides their first.
    steps_of_holders: usize,
    /// How many came back in the period before.
    returned_before: usize,
    share_percent: usize,
    is_congested: bool,
    /// The resource may be congested, and has yet to say. Meanwhile only the least number of permits may be out.
    pub is_in_doubt: bool,
    /// At most one for each transaction, with the time of the first turn that saw it.
    queue: VecDeque<(Option<Time>, Waiter)>,
    pub waits: u64,
}

impl Limiter {
    /// Without congestion it always allows the `least` number of permits to be out. One is overdue within its `lifetime`.
    pub fn new(least: usize, steps_per_turn: usize, lifetime: Duration) -> Limiter {
        let periods = lifetime.div_duration_f64(PERIOD).ceil().max(1.0) as usize;
        Limiter {
            least,
            steps_per_turn,
            originals: (0..periods).map(|_| Permit::default()).collect(),
            next_period: Time::ZERO,
            parking: Default::default(),
            next_parking: Time::ZERO,
            overdue: vec![Permit::default()],
            overdue_count: 0,
            aside: Permit::default(),
            excused: 0,
            issued: 0,
            steps_taken: 0,
            steps_of_holders: 0,
            returned_before: 0,
            share_percent: 100,
            is_congested: false,
            is_in_doubt: false,
            queue: VecDeque::new(),
            waits: 0,
        }
    }

    /// Has an overdue permit count as returned, where a holder that takes long is most likely waiting for something else.
    pub fn lapsing(self) -> Limiter {
        Limiter { overdue: Vec::new(), ..self }
    }

    /// `None` means that the caller must [`Self::wait`].
    pub fn try_acquire(&mut self) -> Option<Permit> {
        if self.has_waiters() { None } else { self.issue() }
    }

    pub fn wait(&mut self, waiter: Waiter) {
        self.waits += 1;
        self.queue.push_back((None, waiter));
    }

    pub fn has_waiters(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The holder of a permit takes a further step.
    pub fn note_step(&mut self) {
        self.steps_of_holders += 1;
    }

    /// Has `permit` stop counting soon, unless it is [taken up again](Self::unpark). `None` if it is not one of ours.
    pub fn park(&self, permit: &mut Permit) -> Option<Parked> {
        if permit.is_among(&self.originals) {
            Some(Parked(Some(Rc::downgrade(&std::mem::replace(permit, self.parking[0].clone()).0))))
        } else if permit.is_among(self.overdue.iter().chain([&self.aside])) {
            *permit = self.aside.clone();
            Some(Parked(None))
        } else {
            None
        }
    }

    /// It never waits.
    pub fn unpark(&mut self, permit: &mut Permit, Parked(original): Parked) {
        if original.is_none() || permit.is_among(&self.parking) {
            let original = original.and_then(|it| it.upgrade()).map(Permit);
            *permit = original.or_else(|| self.overdue.first().cloned()).unwrap_or_default();
        } else {
            *permit = self.reissue();
        }
    }

    /// Has `permit` stop counting at once, until it is [taken back](Self::take_back).
    pub fn set_aside(&mut self, permit: &mut Permit) {
        if permit.is_among(self.originals.iter().chain(&self.overdue)) {
            *permit = self.aside.clone();
        }
    }

    /// It never waits.
    pub fn take_back(&mut self, permit: &mut Permit) {
        if permit.is_among([&self.aside]) {
            *permit = self.reissue();
        }
    }

    /// The resource is behind with its work.
    pub fn note_congestion(&mut self) {
        self.is_congested = true;
    }

    /// The resource is a whole period behind. Halving would take several more, and admit a crowd in each.
    pub fn note_overload(&mut self) {
        self.share_percent = LEAST_SHARE_PERCENT;
    }

    /// Whether it is holding anybody back, or has lately been told of congestion.
    pub fn is_crowded(&self) -> bool {
        self.has_waiters() || self.share_percent < 100
    }

    /// Whether it has lately been told of congestion.
    pub fn is_cut_back(&self) -> bool {
        self.is_congested || self.share_percent < 100
    }

    pub fn in_use(&self) -> usize {
        self.in_time() + self.overdue_count
    }

    /// Those in use that are not overdue.
    fn in_time(&self) -> usize {
        self.originals.iter().chain(&self.parking).map(Permit::clones).sum()
    }

    /// Of those that are not overdue.
    fn limit(&self) -> usize {
        let returned = self.issued.saturating_sub(self.in_time()).max(self.returned_before);
        // The halving that congestion will bring at the period's end counts at once, or the limit would go on doubling.
        let share_percent = self.share_percent >> u32::from(self.is_congested);
        let least = self.least.saturating_sub(self.overdue_count).max(self.least.div_ceil(LEAST_PER_SPARED));
        let whole = least + if self.is_in_doubt { 0 } else { returned };
        (whole * share_percent / 100).max(whole.min(1)) + self.excused
    }

    fn issue(&mut self) -> Option<Permit> {
        if self.steps_taken >= self.steps_per_turn || self.in_time() >= self.limit() {
            return None;
        }
        self.steps_taken += 1;
        Some(self.reissue())
    }

    fn reissue(&mut self) -> Permit {
        self.issued += 1;
        self.originals[0].clone()
    }

    /// Turns away those who have waited `too_long`, and returns how many.
    pub fn turn_away(&mut self, too_long: impl Fn(Duration) -> bool, now: Time) -> u64 {
        let is_due = |(since, _): &mut (Option<Time>, _)| too_long(now - since.unwrap_or(now));
        let mut count = 0;
        while let Some((_, waiter)) = self.queue.pop_front_if(is_due) {
            waiter.send(None);
            count += 1;
        }
        count
    }

    /// Lets in as many waiters as there is room for, and returns when to call again.
    pub fn tick(&mut self, now: Time) -> Time {
        if now >= self.next_parking {
            self.next_parking = now + PARKING_INTERVAL;
            self.parking = [Permit::default(), self.parking[0].clone()];
        }
        if now >= self.next_period {
            self.begin_period(now);
        }
        for (since, _) in self.queue.iter_mut().rev().take_while(|(since, _)| since.is_none()) {
            *since = Some(now);
        }
        // Those under way are taken to need as much of this turn as of the last. They never shut everybody out.
        self.steps_taken = std::mem::take(&mut self.steps_of_holders).min(self.steps_per_turn - 1);
        while self.has_waiters() {
            if self.queue.pop_front_if(|(_, waiter)| waiter.is_abandoned()).is_some() {
                continue;
            }
            let Some(permit) = self.issue() else { return now + POLL_INTERVAL };
            let (since, waiter) = self.queue.pop_front().expect("there is a waiter");
            waiter.send(Some((permit, now - since.unwrap_or(now))));
        }
        Time::NEVER
    }

    fn begin_period(&mut self, now: Time) {
        self.next_period = now + PERIOD;
        self.returned_before = self.issued.saturating_sub(self.in_time());
        let is_stuck = self.returned_before == 0 && self.in_time() > 0;
        let oldest = self.originals.pop_back();
        self.originals.push_front(Permit::default());
        if !self.overdue.is_empty() {
            self.overdue.extend(oldest);
            self.overdue.extract_if(1.., |original| original.clones() == 0).for_each(drop);
            self.overdue_count = self.overdue.iter().map(Permit::clones).sum();
        }
        self.issued = self.in_time();
        self.share_percent = match std::mem::take(&mut self.is_congested) {
            true => (self.share_percent / 2).max(LEAST_SHARE_PERCENT),
            false if is_stuck => self.share_percent,
            false => (self.share_percent + RECOVERY_PERCENT).min(100),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit in the period after one in which a thousand permits came back.
    fn limit_after_a_busy_period(is_congested: bool) -> usize {
        let mut limiter = Limiter::new(8, usize::MAX, 10 * PERIOD);
        (0..1000).for_each(|_| drop(limiter.try_acquire().unwrap()));
        if is_congested {
            limiter.note_congestion();
        }
        limiter.tick(Time::ZERO + PERIOD);
        std::iter::from_fn(|| limiter.try_acquire()).collect::<Vec<_>>().len()
    }

    #[test]
    fn a_permit_counts_through_a_short_wait_for_its_client_but_not_through_a_long_one() {
        for (intervals, counted) in [(0, 1), (1, 1), (2, 0)] {
            let mut limiter = Limiter::new(8, usize::MAX, 10 * PERIOD);
            limiter.tick(Time::ZERO);
            let mut permit = limiter.try_acquire().unwrap();
            let parked = limiter.park(&mut permit).unwrap();
            (0..=intervals).for_each(|it| _ = limiter.tick(Time::ZERO + PARKING_INTERVAL * it));
            assert_eq!(limiter.in_use(), counted);
            limiter.unpark(&mut permit, parked);
            (3..9).for_each(|it| _ = limiter.tick(Time::ZERO + PARKING_INTERVAL * it));
            assert_eq!(limiter.in_use(), 1, "it counts again once it goes on");
        }
    }

    #[test]
    fn slow_holders_go_on_counting_and_leave_a_little_room() {
        let (mut limiter, mut held) = (Limiter::new(256, usize::MAX, 10 * PERIOD), Vec::new());
        for period in 0..50 {
            limiter.tick(Time::ZERO + PERIOD * period);
            held.extend(std::iter::from_fn(|| limiter.try_acquire()));
        }
        assert_eq!(held.len(), 256 + 4 * 16);
        limiter.tick(Time::ZERO + PERIOD * 50);
        (0..1000).for_each(|_| drop(limiter.try_acquire().unwrap()));
    }

    #[test]
    fn the_limit_follows_throughput_and_congestion_halves_it() {
        assert_eq!(limit_after_a_busy_period(false), 1008);
        assert_eq!(limit_after_a_busy_period(true), 504);
    }
}
