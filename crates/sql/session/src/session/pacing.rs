//! Keeps transactions that lose conflicts from taking over their thread.
//!
//! A loser is tried again at once. The more transactions are under way, the longer each takes and the likelier it is
//! to lose, so a crowd of clients ends up doing little but work in vain. Each loss is therefore charged with the
//! processor time that it has wasted, and losers go on, in order, only as fast as that fits a share of the thread.
//! The excess of the crowd then waits here, where it holds nothing. Whoever has not lost never waits here.

use std::cell::Cell;
use std::time::Duration;

use context::failure::{Failure, Outcome};
use flow::TokenBucket;
use protocol::{Time, rarely, timing};
use types::Result;

use super::{Session, Status};

/// The share of a thread's time that may go to transactions that lose. With less, too few would be under way to
/// keep it busy.
const WASTED_MICROS_PER_SECOND: u64 = 100_000;
/// A long transaction, or a stall of the machine, is no sign of a crowd.
const LARGEST_CHARGE: Duration = timing::JITTER;
/// Beyond this, losers are let through faster than the share allows.
const LONGEST_WAIT: Duration = timing::MAX_DELAY;

/// One thread's budget for lost work.
pub struct Pacer(Cell<TokenBucket>);

impl Default for Pacer {
    fn default() -> Pacer {
        Pacer(Cell::new(TokenBucket::new(WASTED_MICROS_PER_SECOND)))
    }
}

impl Pacer {
    /// How long a transaction must wait that has just lost, after `wasted` of the thread's time.
    fn charge(&self, wasted: Duration, now: Time) -> Duration {
        let mut bucket = self.0.get();
        let wait = bucket.ready_at().max(now) - now;
        if wait < LONGEST_WAIT {
            bucket.spend(wasted.min(LARGEST_CHARGE).as_micros() as u64, now);
            self.0.set(bucket);
        }
        wait
    }
}

impl Session {
    /// As [`Self::conclude`]. The news of a conflict is held back, and not the retry, which a pool may send on another
    /// connection.
    pub(super) async fn conclude_at_pace(&mut self, done: Outcome<()>) -> Result<()> {
        let has_lost = done.as_ref().is_err_and(Failure::is_conflict);
        let is_undone = !self.has_committed
            && done.as_ref().is_err_and(|it| (it.is_conflict() || it.is_timeout()) && !it.is_deadlock());
        let _concluding =
            self.context.activity.owes_news_of_commit.get().then(|| self.context.defer_termination());
        let is_unavailable = |error: &transaction::Error| matches!(error, transaction::Error::Unavailable(_));
        let is_late = matches!(&done, Err(Failure::Transaction(error)) if is_unavailable(error));
        let done = self.conclude(done);
        let patience = if is_late { timing::JITTER } else { timing::FAILURE_TIMEOUT };
        if !self.context.locks.are_none() {
            let patience = done.is_err().then_some(patience);
            rarely(|| self.settle_advisory_locks(is_undone, patience)).await;
        }
        // Such an error has used up its statement's time. The end of its block can wait in its place.
        self.has_failed_late = (self.has_failed_late || is_late) && self.status == Status::Failed;
        if !self.has_failed_late && std::mem::take(&mut self.has_released_locks) {
            rarely(|| self.context.services.database.await_releases(patience)).await;
        }
        if has_lost {
            rarely(|| self.pace_loser()).await;
        }
        done
    }

    /// To be called once a transaction that lost has failed.
    pub(super) async fn pace_loser(&self) {
        // With a savepoint it may still hold its locks.
        if self.savepoints() > 0 {
            return;
        }
        let (database, running_time) = (&self.context.services.database, self.governor.running_time());
        let wasted = running_time - self.running_time_before.replace(running_time);
        let wait = self.engine.pacer.charge(wasted, database.now());
        if !wait.is_zero() {
            let sleep = async {
                database.sleep(wait).await;
                Ok(())
            };
            // A cancel or a time limit only ends the wait.
            _ = self.interruptible(sleep).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// The wait of the last of a second's losses, which are evenly spread.
    fn last_wait(losses: u32, wasted: Duration) -> Duration {
        let (pacer, start) = (Pacer::default(), Time::ZERO + Duration::from_secs(60));
        let waits =
            (0..losses).map(|loss| pacer.charge(wasted, start + Duration::from_secs(1) * loss / losses));
        waits.fold(Duration::ZERO, |_, wait| wait)
    }

    #[test]
    fn losers_wait_only_for_waste_beyond_the_share_and_never_for_long() {
        assert_eq!(last_wait(100, MILLISECOND), Duration::ZERO);
        assert_eq!(last_wait(5, 5_000 * MILLISECOND), Duration::ZERO);
        assert!((950..1000).contains(&last_wait(200, MILLISECOND).as_millis()));
        assert!(last_wait(10_000, MILLISECOND) < LONGEST_WAIT + 20 * MILLISECOND);
    }
}
