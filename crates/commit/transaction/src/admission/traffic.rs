//! How promptly a gateway's short statements are answered. Their waits show a shortage at any stage, on any machine.
//!
//! No fixed time suits both one machine and three regions, so answers are judged against what is usual here. That is
//! learned only while no background work takes more than its least share, or it would creep up with that work.
//! The measure is the mean, in which a stall counts by its square: a longer one holds up more clients, each for longer.

use protocol::message::traffic::Clients;
use protocol::{Time, timing};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A window lasts this long at least, and until it has enough answers for a mean…
const SHORTEST_WINDOW: Duration = timing::REVIEW_INTERVAL;
const ENOUGH_ANSWERS: u64 = 20;
/// …unless it has lasted this long. So few statements are an operator's, or the background work's own.
const LONGEST_WINDOW: Duration = Duration::from_millis(500);
/// One client that has waited long for a lock says little about the others.
const LONGEST_COUNTED: Duration = timing::STALL;
/// A mean is late if it is above the usual one by this factor, and by this much more.
const LATE_FACTOR: f32 = 1.2;
const LATE_MARGIN_MICROS: f32 = 150.0;
/// Where statements are few, the margin is as much as keeps one more client waiting on average, up to this. Their usual
/// time is that of idle machines, and any other work at all would make them late by the factor.
const WIDEST_MARGIN: Duration = timing::ROUND_TRIP;
/// The part of the way to a window's mean that the usual one goes. It falls faster, so that it is that of calm windows.
const FALL: f32 = 0.2;
const RISE: f32 = 0.05;
/// Clients that fall silent may all be waiting. They are taken to be there for as long as they had been, up to this.
const LONGEST_LINGER: Duration = timing::MAX_DELAY;

/// Some answers, and how long they took together.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Answers {
    count: u64,
    micros: u64,
}

impl Answers {
    pub fn add(&mut self, time: Duration) {
        self.count += 1;
        self.micros += time.min(LONGEST_COUNTED).as_micros() as u64;
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }
}

/// Clones share it, as a gateway's threads do.
#[derive(Clone, Debug, Default)]
pub struct Traffic(Arc<Mutex<Windows>>);

#[derive(Debug, Default)]
struct Windows {
    opened: Time,
    answers: Answers,
    verdict: Clients,
    usual_micros: Option<f32>,
    /// The beginning and the end of the latest run of windows with enough answers.
    busy: (Time, Time),
    disturbed_until: Time,
}

impl Traffic {
    pub(crate) fn add(&self, answers: Answers, now: Time) {
        let windows = &mut *self.windows(now);
        windows.answers.count += answers.count;
        windows.answers.micros += answers.micros;
    }

    /// For background work, which says whether it `takes_more` than its least share.
    pub fn clients(&self, takes_more: bool, now: Time) -> Clients {
        let windows = &mut *self.windows(now);
        if takes_more {
            windows.disturbed_until = now + LONGEST_WINDOW;
        }
        windows.verdict
    }

    fn windows(&self, now: Time) -> MutexGuard<'_, Windows> {
        let mut windows = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        // Threads read the clock at different moments.
        let now = now.max(windows.opened);
        let (age, has_enough) = (now - windows.opened, windows.answers.count >= ENOUGH_ANSWERS);
        if age >= LONGEST_WINDOW || has_enough && age >= SHORTEST_WINDOW {
            let end = now.min(windows.opened + LONGEST_WINDOW);
            windows.verdict = if has_enough { windows.judge(end) } else { Clients::Absent };
            if !has_enough || now - end >= LONGEST_WINDOW {
                windows.verdict = windows.judge_silence(now);
            }
            (windows.opened, windows.answers) = (now, Answers::default());
        }
        windows
    }
}

impl Windows {
    fn judge(&mut self, end: Time) -> Clients {
        let is_new_run = self.verdict == Clients::Absent;
        self.busy = (if is_new_run { self.opened } else { self.busy.0 }, end);
        let mean = self.answers.micros as f32 / self.answers.count as f32;
        let usual = self.usual_micros.get_or_insert(mean);
        let between_answers = (end - self.opened).div_f32(self.answers.count as f32).min(WIDEST_MARGIN);
        let is_late =
            mean > LATE_FACTOR * *usual + LATE_MARGIN_MICROS.max(between_answers.as_micros() as f32);
        if mean < *usual {
            *usual += FALL * (mean - *usual);
        } else if end >= self.disturbed_until {
            *usual += RISE * (mean.min(2.0 * *usual + LATE_MARGIN_MICROS) - *usual);
        }
        if is_late { Clients::Late } else { Clients::Prompt }
    }

    fn judge_silence(&self, now: Time) -> Clients {
        let (since, until) = self.busy;
        if now < until + (until - since).min(LONGEST_LINGER) { Clients::Late } else { Clients::Absent }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Gateway {
        traffic: Traffic,
        now: Time,
    }

    impl Gateway {
        /// The verdict after so many windows, each with `count` answers that take `millis`.
        fn after(&mut self, windows: u32, count: u32, millis: u64, takes_more: bool) -> Clients {
            let mut verdict = Clients::Absent;
            for _ in 0..windows {
                let mut answers = Answers::default();
                (0..count).for_each(|_| answers.add(Duration::from_millis(millis)));
                self.traffic.add(answers, self.now);
                self.now = self.now + SHORTEST_WINDOW;
                verdict = self.traffic.clients(takes_more, self.now);
            }
            verdict
        }
    }

    #[test]
    fn answers_are_late_by_what_is_usual_without_background_work() {
        let mut gateway = Gateway::default();
        assert_eq!(gateway.after(10, 100, 30, false), Clients::Prompt);
        assert_eq!(gateway.after(30, 100, 4, false), Clients::Prompt);
        assert_eq!(gateway.after(1_000, 100, 7, true), Clients::Late);
        assert_eq!(gateway.after(50, 100, 7, false), Clients::Prompt);
    }

    #[test]
    fn a_few_clients_bear_a_delay_that_a_crowd_does_not() {
        for (answers, millis, verdict) in
            [(30, 3, Clients::Prompt), (30, 6, Clients::Late), (3000, 3, Clients::Late)]
        {
            let mut gateway = Gateway::default();
            gateway.after(10, answers, 1, false);
            assert_eq!(gateway.after(10, answers, millis, true), verdict, "{answers} of {millis} ms");
        }
    }

    #[test]
    fn a_sale_that_falls_silent_is_late_but_a_short_script_is_soon_forgotten() {
        let mut gateway = Gateway::default();
        assert_eq!(gateway.after(50, 2, 4, false), Clients::Absent);
        gateway.after(1, 100, 4, false);
        assert_eq!(gateway.after(5, 0, 0, false), Clients::Absent);
        gateway.after(100, 100, 4, false);
        assert_eq!(gateway.after(15, 0, 0, false), Clients::Late);
        assert_eq!(gateway.after(10, 0, 0, false), Clients::Absent);
    }
}
