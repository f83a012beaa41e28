//! Guesses which number a sequence's owner will give this thread next, so that a key can be looked up while it is drawn.
//!
//! A guess is never handed out. A wrong one only wastes a lookup.

use protocol::message::sequence::Numbers;

/// A round trip is not worth more lookups than this.
const MOST_GUESSES: u8 = 8;
const DRAWS_REMEMBERED: usize = 8;

/// What a thread has seen of one sequence.
#[derive(Clone, Copy, Default)]
pub struct RecentDraws {
    /// The latest numbers that it was given.
    latest: Numbers,
    /// How many guesses each of the last draws would have needed, newest first. `None` if too many.
    distances: [Option<u8>; DRAWS_REMEMBERED],
}

impl RecentDraws {
    /// Adds a draw that was asked for when the thread had seen only `before`.
    pub fn with(mut self, drawn: Numbers, before: RecentDraws) -> RecentDraws {
        if drawn.count > 0 {
            let following = before.following(MOST_GUESSES);
            self.distances.rotate_right(1);
            self.distances[0] =
                (1..=MOST_GUESSES).find(|&it| following.nth(i64::from(it) - 1) == drawn.first);
            self.latest = drawn;
        }
        self
    }

    /// The numbers among which the next is likely to be. There are none while other threads draw so many in between that
    /// most guesses would fail.
    pub fn guesses(self) -> Numbers {
        let near = self.distances.into_iter().flatten();
        let is_worthwhile = near.clone().count() > DRAWS_REMEMBERED / 2;
        self.following(near.max().filter(|_| is_worthwhile).unwrap_or(0))
    }

    fn following(self, count: u8) -> Numbers {
        Numbers { first: self.latest.nth(self.latest.count.into()), count: count.into(), ..self.latest }
    }
}
