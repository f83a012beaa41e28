//! The long answers that are reaching one transaction, piece by piece.
//!
//! A lookup whose answer is arriving is not unanswered, and nor are those that queue behind it. So that time is not held
//! against them. Asking a second replica helps only if the bottleneck is the first one's own. On a link that they share,
//! each copy slows the others. So the second replica first gets a *trial*, which is a question with a short answer. It
//! passes if little has arrived by the time that it answers. A sender that has died or frozen loses every trial.

use protocol::{NodeId, Time, limits, timing};
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

/// A replica sends about twice this much in each round trip, at most. If others have sent this much during its
/// trial, it would not be much faster than they are.
const BYTES_TO_BEAT: usize = 2 * limits::FULL_BUFFER_BYTES;
/// A failed trial is repeated once pieces come this many times more slowly.
const MOST_SLOWDOWN: f64 = 4.0;
/// A slower trickle counts in part as silence, so no lookup waits for longer than the size of the answers explains.
const SLOWEST_BYTES_PER_SECOND: f64 = (128 << 10) as f64;

/// Between a transaction and its lookups, which may outlive it.
pub type SharedInflow = Rc<RefCell<Inflow>>;

#[derive(Default)]
pub struct Inflow {
    bytes: usize,
    /// When the latest piece came.
    heard: Option<Time>,
    /// For how long, in all, answers have been arriving.
    pub time: Duration,
    /// The part of the latest gaps that too few bytes have followed so far. What arrives at once may be read in several pieces.
    unexplained: Duration,
    /// The size of the answers that have come since the transaction last asked for anything.
    pub unclaimed_bytes: usize,
    /// The latest of each replica.
    trials: Vec<Trial>,
}

struct Trial {
    node: NodeId,
    id: u64,
    sent: Time,
    bytes_before: usize,
    verdict: Option<Verdict>,
}

enum Verdict {
    Passed {
        at: Time,
    },
    /// Even a full link has moments without a queue, so sooner or later a trial would be passed by luck. A failure
    /// therefore stands for a while, as long as pieces keep coming at about the pace that they had during the trial.
    Failed {
        bytes_per_second: f64,
        stands_until: Time,
    },
}

/// Whether a replica may be asked for what another still owes.
#[derive(Debug, PartialEq)]
pub enum Standing {
    Fit,
    /// It is on trial, or has failed.
    Unfit,
    Untried,
}

impl Inflow {
    /// Notes a piece of an answer. The wait for it counts as no silence, if all of that was after `excuses_since`.
    pub fn note_piece(&mut self, bytes: usize, excuses_since: Option<Time>, now: Time) {
        self.bytes += bytes;
        for trial in &mut self.trials {
            if let Some(Verdict::Failed { bytes_per_second, stands_until }) = &mut trial.verdict {
                let earned = Duration::from_secs_f64(MOST_SLOWDOWN * bytes as f64 / *bytes_per_second);
                *stands_until = (now.max(*stands_until) + earned).min(now + timing::STALL);
            }
        }
        let unexplained = std::mem::take(&mut self.unexplained);
        if let Some(heard) = self.heard.replace(now)
            && excuses_since.is_some_and(|since| since <= heard)
        {
            let most = Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
            // The rest of a longer gap is a stall.
            let gap = (unexplained + (now - heard)).min(timing::FAILURE_TIMEOUT);
            self.time += gap.min(most);
            self.unexplained = gap.saturating_sub(most);
        }
    }

    pub fn is_flowing(&self, now: Time) -> bool {
        self.heard.is_some_and(|heard| now - heard < timing::FAILURE_TIMEOUT)
    }

    pub fn standing(&self, node: NodeId, now: Time) -> Standing {
        if !self.is_flowing(now) {
            return Standing::Fit;
        }
        let Some(trial) = self.trials.iter().find(|trial| trial.node == node) else {
            return Standing::Untried;
        };
        let age = now - trial.sent;
        match trial.verdict {
            None if age < timing::FAILURE_TIMEOUT => Standing::Unfit,
            Some(Verdict::Passed { at }) if now - at < timing::STALL => Standing::Fit,
            Some(Verdict::Failed { stands_until, .. })
                if now < stands_until && age < timing::STEP_TIMEOUT =>
            {
                Standing::Unfit
            }
            _ => Standing::Untried,
        }
    }

    pub fn begin_trial(&mut self, node: NodeId, id: u64, now: Time) {
        self.trials.retain(|trial| trial.node != node);
        self.trials.push(Trial { node, id, sent: now, bytes_before: self.bytes, verdict: None });
    }

    /// Returns whether the replica has passed.
    pub fn end_trial(&mut self, id: u64, now: Time) -> bool {
        let Some(trial) = self.trials.iter_mut().find(|trial| trial.id == id) else { return false };
        let bytes = self.bytes - trial.bytes_before;
        let has_passed = bytes < BYTES_TO_BEAT;
        let took = (now - trial.sent).max(timing::RESOLUTION);
        trial.verdict = Some(match has_passed {
            true => Verdict::Passed { at: now },
            false => Verdict::Failed {
                bytes_per_second: bytes as f64 / took.as_secs_f64(),
                stands_until: now + took.min(timing::STALL),
            },
        });
        has_passed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OTHER: NodeId = NodeId(2);
    const PIECE: usize = limits::FULL_BUFFER_BYTES;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    #[test]
    fn a_replica_is_asked_only_if_it_outruns_what_is_arriving() {
        let mut inflow = Inflow::default();
        assert_eq!(inflow.standing(OTHER, at(0)), Standing::Fit);
        inflow.note_piece(PIECE, Some(at(0)), at(10));
        assert_eq!(inflow.standing(OTHER, at(10)), Standing::Untried);

        inflow.begin_trial(OTHER, 1, at(10));
        inflow.note_piece(4 * PIECE, Some(at(0)), at(100));
        assert_eq!(inflow.standing(OTHER, at(100)), Standing::Unfit);
        assert!(!inflow.end_trial(1, at(110)));
        inflow.note_piece(PIECE, Some(at(0)), at(150));
        assert_eq!(inflow.standing(OTHER, at(240)), Standing::Unfit);
        assert_eq!(inflow.standing(OTHER, at(250)), Standing::Untried);

        inflow.begin_trial(OTHER, 2, at(250));
        assert!(inflow.end_trial(2, at(251)));
        assert_eq!(inflow.standing(OTHER, at(251)), Standing::Fit);
    }

    #[test]
    fn a_gap_is_explained_by_all_the_pieces_that_follow_it() {
        let mut inflow = Inflow::default();
        for (bytes, millis) in [(PIECE, 0), (1024, 200), (PIECE, 200), (PIECE, 200)] {
            inflow.note_piece(bytes, Some(at(0)), at(millis));
        }
        assert_eq!(inflow.time, Duration::from_millis(200));
    }

    #[test]
    fn stalls_trickles_and_old_copies_earn_little_or_no_time() {
        let time_of = |bytes, excuses_since, gap: u64| {
            let mut inflow = Inflow::default();
            inflow.note_piece(bytes, excuses_since, at(1000));
            inflow.note_piece(bytes, excuses_since, at(1000 + gap));
            inflow.time.as_millis()
        };
        assert_eq!(time_of(PIECE, Some(at(0)), 30), 30);
        assert_eq!(time_of(PIECE, Some(at(0)), 1500), 250);
        assert_eq!(time_of(1024, Some(at(0)), 200), 7);
        assert_eq!(time_of(PIECE, None, 30), 0);
        assert_eq!(time_of(PIECE, Some(at(1010)), 30), 0);
    }
}
