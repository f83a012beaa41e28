//! What requests wait for at a checker. A gateway sees only the sum, which cannot tell a busy thread from a contested row.

use protocol::{Context, Time};

#[derive(Clone, Copy)]
pub enum Stage {
    /// From a request's arrival to the end of the turn that reads it.
    Thread,
    /// In the queue of a row that another transaction holds.
    Row,
    /// For the stream to reach a check's snapshot, or to bring a rival's verdict.
    Stream,
}

/// Arrays are indexed by [`Stage`].
#[derive(Default)]
pub struct Waits {
    counts: [u64; 3],
    micros: [u64; 3],
    last_turn_began: Time,
    /// How many requests the last turn read, and this one.
    requests: [u64; 2],
    /// How many the last turn left waiting for rows, and for the stream.
    pub left_waiting: [usize; 2],
}

impl Waits {
    pub fn count(&mut self, stage: Stage) {
        self.counts[stage as usize] += 1;
        self.requests[1] += u64::from(matches!(stage, Stage::Thread));
    }

    /// Called once in each turn, after its messages.
    pub fn observe(&mut self, context: &Context) {
        let gap =
            (context.now - std::mem::replace(&mut self.last_turn_began, context.now)).as_micros() as u64;
        let (turn, [earlier, own]) = (context.last_turn.as_micros() as u64, self.requests);
        self.requests = [own, 0];
        // Requests come evenly, and those that came during the last turn waited for half of it.
        let queued = (turn.min(gap).saturating_mul(turn)).checked_div(2 * gap).unwrap_or(0);
        let [rows, stream] = self.left_waiting.map(|count| gap.wrapping_mul(count as u64));
        for (sum, more) in self.micros.iter_mut().zip([earlier * turn + own * queued, rows, stream]) {
            *sum = sum.wrapping_add(more);
        }
    }

    /// `for_rows` is how many lock requests have had to queue.
    pub fn metrics(&self, for_rows: u64) -> impl Iterator<Item = (String, u64)> {
        let mut counts = self.counts;
        counts[Stage::Row as usize] = for_rows;
        ["thread", "row", "stream"].into_iter().zip(counts).zip(self.micros).flat_map(
            |((stage, count), micros)| {
                [
                    (format!(r#"checker_waits_total{{stage="{stage}"}}"#), count),
                    (format!(r#"checker_wait_microseconds_total{{stage="{stage}"}}"#), micros),
                ]
            },
        )
    }
}
