//! The timer behind `statement_timeout` and `transaction_timeout`.
//!
//! A timer cannot be withdrawn, so one for each statement would pile up. A session has one, and sets
//! it again only when it rings too early for the statement that is then running.

use std::cell::RefCell;
use std::task::Poll;
use std::time::Duration;

use context::services::Services;
use futures_util::future::LocalBoxFuture;

/// With the time at which it rings.
#[derive(Default)]
pub struct Alarm(RefCell<Option<(i64, LocalBoxFuture<'static, ()>)>>);

impl Alarm {
    pub fn poll(&self, deadline_micros: i64, engine: &Services, task: &mut std::task::Context) -> Poll<()> {
        let mut timer = self.0.borrow_mut();
        loop {
            if let Some((_, sleep)) = timer.as_mut().filter(|(rings, _)| *rings <= deadline_micros) {
                std::task::ready!(sleep.as_mut().poll(task));
            }
            *timer = None;
            let Ok(left @ 1..) = u64::try_from(deadline_micros - engine.host.now_micros()) else {
                return Poll::Ready(());
            };
            *timer = Some((deadline_micros, Box::pin(engine.database.sleep(Duration::from_micros(left)))));
        }
    }
}
