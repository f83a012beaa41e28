//! Tells long work how much room to leave to the clients that are waiting beside it.
//!
//! While other clients are answered promptly, long work goes at full speed. Their waits show a shortage at any stage,
//! on any machine. Once they are late, long work goes in small steps, and rests after each in proportion to the time
//! that the step took. A step is a slice of the thread, a batch of a load or a batch of an index build. Small steps
//! keep every queue short that they pass, and storage applies each commit whole. The rests keep the processors from
//! filling up, and grow by themselves when any stage is slow.
//!
//! The sessions of this one thread stand in for all clients, since connections are spread evenly over gateways and
//! their threads.

use std::cell::Cell;
use std::time::Duration;

use protocol::{Time, timing};

const WINDOW: Duration = Duration::from_millis(250);
/// An answer that takes longer is late.
const PROMPT: Duration = timing::JITTER;
/// Between regions it has this many round trips more, which a commit needs however idle the cluster is.
const PROMPT_ROUND_TRIPS: u32 = 5;
/// A window with no more than these is late. So is one in which transactions begin and nothing is answered.
const PROMPT_ANSWERS_PER_LATE_ONE: u64 = 20;
/// Each return to full speed that makes answers late doubles the time until the next, up to this. Such tries then
/// take under a hundredth of the time.
const LONGEST_HOLD: Duration = Duration::from_secs(32);
/// Each window in which full speed has done no harm takes this fraction off that time.
const HOLD_DECAY: u32 = 8;
/// Fewer than this are an operator's, or the bulk work's own.
const BUSY_TRANSACTIONS_PER_SECOND: f64 = 10.0;
/// Beside so many, a rest is as long as its step.
const TRANSACTIONS_PER_SECOND_FOR_EQUAL_REST: f64 = 200.0;
/// A rest is at most this many times as long as its step, so long work always goes on.
const LONGEST_REST: f64 = 5.0;

/// Counts the transactions that a thread's sessions begin, and how promptly they are answered.
#[derive(Default)]
pub struct Traffic {
    begun: Cell<u64>,
    /// When the present window opened, and how many had begun by then.
    window: Cell<(Time, u64)>,
    /// In the present window.
    prompt_answers: Cell<u64>,
    late_answers: Cell<u64>,
    /// In the last whole window.
    per_second: Cell<f64>,
    /// Long work stays gentle until then, although answers may have become prompt.
    gentle_until: Cell<Time>,
    /// How far beyond a late window that time was last put.
    hold: Cell<Duration>,
    /// The round trip between zones.
    pub distance: Cell<Duration>,
}

impl Traffic {
    #[inline]
    pub fn count_transaction(&self) {
        self.begun.update(|begun| begun + 1);
    }

    /// Notes that a client's statement has been answered after `time`.
    #[inline]
    pub fn count_answer(&self, time: Duration) {
        let is_prompt = time <= PROMPT || time <= PROMPT + PROMPT_ROUND_TRIPS * self.distance.get();
        let answers = if is_prompt { &self.prompt_answers } else { &self.late_answers };
        answers.update(|count| count + 1);
    }

    #[inline]
    pub fn transactions_begun(&self) -> u64 {
        self.begun.get()
    }

    /// Whether clients are being kept waiting, or lately were.
    pub fn is_busy(&self, now: Time) -> bool {
        if now - self.window.get().0 >= WINDOW {
            self.close_window(now);
        }
        self.has_clients() && now < self.gentle_until.get()
    }

    /// Whether other clients are at work, however promptly they are answered. [`Self::is_busy`] keeps it current.
    pub fn has_clients(&self) -> bool {
        self.per_second.get() >= BUSY_TRANSACTIONS_PER_SECOND
    }

    fn close_window(&self, now: Time) {
        let (opened, begun_before) = self.window.replace((now, self.begun.get()));
        self.per_second.set((self.begun.get() - begun_before) as f64 / (now - opened).as_secs_f64());
        let is_late = self.prompt_answers.take() <= self.late_answers.take() * PROMPT_ANSWERS_PER_LATE_ONE;
        let (ended, hold) = (self.gentle_until.get(), self.hold.get());
        if !is_late || !self.has_clients() {
            if opened >= ended {
                self.hold.set(hold - hold / HOLD_DECAY);
            }
            return;
        }
        if now >= ended {
            let hold = if now - ended < LONGEST_HOLD { 2 * hold } else { Duration::ZERO };
            self.hold.set(hold.clamp(2 * WINDOW, LONGEST_HOLD));
        }
        self.gentle_until.set(now + self.hold.get());
    }

    /// How long to rest after a step that took `step`. One that took very long was waiting, and not working.
    pub fn rest_after(&self, step: Duration, now: Time) -> Duration {
        if !self.is_busy(now) {
            return Duration::ZERO;
        }
        let ratio = self.per_second.get() / TRANSACTIONS_PER_SECOND_FOR_EQUAL_REST;
        step.min(timing::STALL).mul_f64(ratio.min(LONGEST_REST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rests_grow_with_the_traffic_up_to_a_limit_and_end_with_it() {
        let (traffic, mut now) = (Traffic::default(), Time::ZERO);
        for (per_second, rest_millis) in [(5, 0), (100, 5), (400, 20), (100_000, 50), (0, 0)] {
            (0..per_second).for_each(|_| traffic.count_transaction());
            now = now + Duration::from_secs(1);
            assert_eq!(
                traffic.rest_after(Duration::from_millis(10), now),
                Duration::from_millis(rest_millis)
            );
        }
    }

    /// In how many of so many windows long work goes at full speed. `late` gives the late answers among a window's 200,
    /// from whether it does.
    fn windows_at_full_speed(traffic: &Traffic, windows: usize, late: impl Fn(bool) -> u32) -> usize {
        let mut now = traffic.window.get().0;
        let run_window = |_: &usize| {
            let is_full_speed = !traffic.is_busy(now);
            for answer in 0..200 {
                traffic.count_transaction();
                traffic.count_answer(if answer < late(is_full_speed) { 2 * PROMPT } else { PROMPT / 2 });
            }
            now = now + WINDOW;
            traffic.is_busy(now);
            is_full_speed
        };
        (0..windows).filter(run_window).count()
    }

    #[test]
    fn long_work_is_gentle_only_while_answers_are_late() {
        let traffic = Traffic::default();
        assert_eq!(windows_at_full_speed(&traffic, 100, |_| 2), 100);
        assert!(windows_at_full_speed(&traffic, 100, |_| 50) <= 1);
        assert!(windows_at_full_speed(&traffic, 100, |_| 0) >= 98);
    }

    #[test]
    fn a_late_window_now_and_then_does_not_keep_long_work_gentle() {
        let windows = Cell::new(0);
        let late = |_| if windows.replace(windows.get() + 1) % 12 == 0 { 50 } else { 0 };
        assert!(windows_at_full_speed(&Traffic::default(), 1200, late) >= 1000);
    }

    #[test]
    fn full_speed_is_seldom_tried_if_it_makes_answers_late() {
        let (traffic, late) = (Traffic::default(), |is_full_speed| if is_full_speed { 100 } else { 0 });
        windows_at_full_speed(&traffic, 300, late);
        assert!((1..10).contains(&windows_at_full_speed(&traffic, 1000, late)));
    }
}
