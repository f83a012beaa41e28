//! True time, which only the simulator knows, and the clocks that nodes see.

use protocol::Time;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

/// True time. It moves only when the world has nothing left to do at the present moment.
#[derive(Clone, Default)]
pub struct Clock(Rc<Shared>);

#[derive(Default)]
struct Shared {
    now: Cell<Time>,
    alarms_made: Cell<u64>,
    alarms: RefCell<BTreeMap<(Time, u64), Waker>>,
}

impl Clock {
    pub fn now(&self) -> Time {
        self.0.now.get()
    }

    /// Always yields, even for a duration of zero.
    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        let (clock, until) = (self.clone(), self.now() + duration.max(Duration::from_micros(1)));
        let number = self.0.alarms_made.replace(self.0.alarms_made.get() + 1);
        std::future::poll_fn(move |context| {
            if clock.now() >= until {
                return Poll::Ready(());
            }
            clock.0.alarms.borrow_mut().insert((until, number), context.waker().clone());
            Poll::Pending
        })
    }

    pub(crate) fn next_alarm(&self) -> Time {
        self.0.alarms.borrow().first_key_value().map_or(Time::NEVER, |((time, _), _)| *time)
    }

    pub(crate) fn advance(&self, now: Time) {
        self.0.now.set(now.max(self.now()));
        while self.next_alarm() <= now {
            let Some((_, waker)) = self.0.alarms.borrow_mut().pop_first() else { return };
            waker.wake();
        }
    }
}

/// One process's view of time. Like a monotonic clock it never runs backwards, so a wall clock that
/// is set back shows up here as a stall.
#[derive(Clone, Copy)]
pub(crate) struct LocalClock {
    set_at: Time,
    set_to: Time,
    rate_percent: u64,
}

impl LocalClock {
    pub fn new(now: Time, reading: Time) -> LocalClock {
        LocalClock { set_at: now, set_to: reading, rate_percent: 100 }
    }

    pub fn read(&self, now: Time) -> Time {
        Time { micros: self.set_to.micros + (now.micros - self.set_at.micros) * self.rate_percent / 100 }
    }

    /// The true time at which this clock will show `reading`.
    pub fn when(&self, reading: Time) -> Time {
        let ahead = reading.micros.saturating_sub(self.set_to.micros);
        match ahead.checked_mul(100) {
            Some(scaled) if self.rate_percent > 0 => {
                self.set_at + Duration::from_micros(scaled.div_ceil(self.rate_percent))
            }
            _ if ahead == 0 => self.set_at,
            _ => Time::NEVER,
        }
    }

    pub fn adjust(&mut self, now: Time, leap: Duration, rate_percent: u64) {
        *self = LocalClock { set_at: now, set_to: self.read(now) + leap, rate_percent };
    }
}
