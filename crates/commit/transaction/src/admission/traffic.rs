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
/// Clients are few while each of the gateway's threads answers no more than this in a second, which is about a
/// twentieth of what it could…
const FEW_ANSWERS: f32 = 800.0;
/// …or while there are this many threads for each statement that is usually under way, or only one is.
const THREADS_FOR_A_STATEMENT: f32 = 2.0;
/// The usual time of few clients is that of idle machines, and their mean swings with what they happen to ask. So their
/// margin is as much as keeps this many more of them waiting on average. That falls to one as they become a crowd.
const MOST_KEPT_WAITING: f32 = 8.0;
const WIDEST_MARGIN_MICROS: f32 = 20_000.0;
/// Most of the highest rate is forgotten in this time. Clients that are held up ask less, and must not pass for few.
const RATE_MEMORY: Duration = Duration::from_secs(3);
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

    fn mean_micros(&self) -> f32 {
        self.micros as f32 / self.count.max(1) as f32
    }
}

/// Clones share it, as a gateway's threads do.
#[derive(Clone, Debug, Default)]
pub struct Traffic(Arc<Mutex<Windows>>);

#[derive(Debug, Default)]
struct Windows {
    threads: usize,
    opened: Time,
    answers: Answers,
    verdict: Clients,
    /// The most answers in a second of late.
    highest_rate: f32,
    usual_micros: Option<f32>,
    /// The beginning and the end of the latest run of windows with enough answers.
    busy: (Time, Time),
    /// Whether its last window had few clients.
    were_few: bool,
    disturbed_until: Time,
}

impl Traffic {
    /// The default is for one.
    pub fn of_threads(threads: usize) -> Traffic {
        Traffic(Arc::new(Mutex::new(Windows { threads, ..Windows::default() })))
    }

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
            let rate = windows.answers.count as f32 / (end - windows.opened).as_secs_f32();
            windows.highest_rate = rate.max(windows.highest_rate / (1.0 + age.div_duration_f32(RATE_MEMORY)));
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
        let (mean, is_late) = (self.answers.mean_micros(), self.is_late());
        let usual = self.usual_micros.get_or_insert(mean);
        if mean < *usual {
            *usual += FALL * (mean - *usual);
        } else if end >= self.disturbed_until {
            *usual += RISE * (mean.min(2.0 * *usual + LATE_MARGIN_MICROS) - *usual);
        }
        self.were_few = self.crowding() <= 1.0;
        match is_late {
            are_late if self.were_few => Clients::Few { are_late },
            true => Clients::Late,
            false => Clients::Prompt,
        }
    }

    /// How many times as many clients there are as would be few.
    fn crowding(&self) -> f32 {
        let threads = self.threads.max(1) as f32;
        let under_way = self.highest_rate * self.usual_micros.unwrap_or(0.0) / 1e6;
        (self.highest_rate / (FEW_ANSWERS * threads))
            .min(under_way / (threads / THREADS_FOR_A_STATEMENT).max(1.0))
    }

    fn is_late(&self) -> bool {
        let kept_waiting = (MOST_KEPT_WAITING / self.crowding()).clamp(1.0, MOST_KEPT_WAITING);
        let margin = (1e6 * kept_waiting / self.highest_rate).clamp(LATE_MARGIN_MICROS, WIDEST_MARGIN_MICROS);
        self.usual_micros.is_some_and(|usual| self.answers.mean_micros() > LATE_FACTOR * usual + margin)
    }

    fn judge_silence(&self, now: Time) -> Clients {
        let (since, until) = self.busy;
        if now >= until + (until - since).min(LONGEST_LINGER) {
            Clients::Absent
        } else if self.were_few {
            Clients::Few { are_late: self.is_late() }
        } else {
            Clients::Late
        }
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
        assert_eq!(gateway.after(10, 1000, 30, false), Clients::Prompt);
        assert_eq!(gateway.after(30, 1000, 4, false), Clients::Prompt);
        assert_eq!(gateway.after(1_000, 1000, 7, true), Clients::Late);
        assert_eq!(gateway.after(50, 1000, 7, false), Clients::Prompt);
    }

    #[test]
    fn a_few_clients_bear_a_delay_that_a_crowd_does_not() {
        for (answers, millis, verdict) in [
            (30, 20, Clients::Few { are_late: false }),
            (30, 22, Clients::Few { are_late: true }),
            (200, 3, Clients::Prompt),
            (200, 4, Clients::Late),
            (3000, 2, Clients::Late),
        ] {
            let mut gateway = Gateway::default();
            gateway.after(10, answers, 1, false);
            assert_eq!(gateway.after(10, answers, millis, true), verdict, "{answers} of {millis} ms");
        }
    }

    #[test]
    fn few_is_by_the_threads_and_a_crowd_that_is_held_up_is_not_few() {
        let mut gateway = Gateway { traffic: Traffic::of_threads(8), ..Gateway::default() };
        assert_eq!(gateway.after(10, 600, 5, false), Clients::Few { are_late: false });
        assert_eq!(gateway.after(10, 3000, 5, false), Clients::Prompt);
        assert_eq!(gateway.after(20, 600, 25, true), Clients::Late);
    }

    #[test]
    fn one_client_is_few_however_fast_it_asks() {
        let (traffic, answers) = (Traffic::default(), Answers { count: 500, micros: 90_000 });
        traffic.add(answers, Time::ZERO);
        assert_eq!(traffic.clients(false, Time::ZERO + SHORTEST_WINDOW), Clients::Few { are_late: false });
    }

    #[test]
    fn a_few_clients_that_pause_are_not_late() {
        let mut gateway = Gateway::default();
        gateway.after(100, 30, 1, false);
        assert_eq!(gateway.after(10, 1, 1, true), Clients::Few { are_late: false });
        assert_eq!(gateway.after(5, 1, 100, true), Clients::Few { are_late: true });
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
