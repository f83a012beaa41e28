//! The driver's timer. Tokio's own rounds up to the next millisecond, twice, which would double the
//! time between cuts.

use protocol::{Time, timing};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_for: Time,
    set_at: Time,
    last_turn: Time,
}

impl Alarm {
    #[allow(deprecated, reason = "it is unsound only for types that do not own their descriptor")]
    pub fn new() -> io::Result<Alarm> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        Ok(Alarm {
            timer: AsyncFd::with_interest(timer, Interest::READABLE)?,
            set_for: Time::NEVER,
            set_at: Time::ZERO,
            last_turn: Time::ZERO,
        })
    }

    /// Wakes the task at `wanted`, or sooner: while turns are frequent, one idle turn costs less than a system call in each.
    pub fn wake_by(&mut self, wanted: Time, now: Time, task: &mut Context) -> io::Result<()> {
        // Setting the timer clears it, so it is never read.
        while let Poll::Ready(ring) = self.timer.poll_read_ready(task) {
            ring?.clear_ready();
            self.set_for = Time::NEVER;
        }
        let pause = now - std::mem::replace(&mut self.last_turn, now);
        let would_soon_ring_in_vain = wanted > self.set_for && self.set_for < now + 2 * pause;
        // Where turns are far apart, their pauses say nothing about the next.
        let is_stale = wanted > self.set_for && now - self.set_at >= timing::JITTER;
        if wanted < self.set_for || would_soon_ring_in_vain || is_stale {
            // Zero would switch it off.
            let wait = (wanted - now).max(Duration::from_nanos(1)).try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Default::default(), it_value: wait };
            timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::empty(), &once)?;
            (self.set_for, self.set_at) = (wanted, now);
        }
        Ok(())
    }
}
