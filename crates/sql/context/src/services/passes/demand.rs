//! Which roles are busy enough for passes. All threads of a gateway count together, so their number does not matter.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use super::{MOST_USERS, PERIOD, User};

const PERIOD_MICROS: u64 = PERIOD.as_micros() as u64;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Demand(Arc<Mutex<BTreeMap<User, Count>>>);

#[derive(Default)]
struct Count {
    period_began: i64,
    /// In this period, and in the one just before it.
    statements: [u32; 2],
}

impl Demand {
    fn counts(&self) -> MutexGuard<'_, BTreeMap<User, Count>> {
        self.0.lock().expect("nothing panics while it counts")
    }

    /// Counts statements that have asked or have gone by a pass. Returns the most that a recent period has had.
    pub(super) fn add(&self, user: User, statements: u32, now_micros: i64) -> u32 {
        let (counts, age) = (&mut *self.counts(), |it: &Count| it.period_began.abs_diff(now_micros));
        if counts.len() >= MOST_USERS && !counts.contains_key(&user) {
            counts.retain(|_, count| age(count) < PERIOD_MICROS);
            if counts.len() >= MOST_USERS {
                return 0;
            }
        }
        let count = counts.entry(user).or_default();
        if age(count) >= PERIOD_MICROS {
            let last = if age(count) < 2 * PERIOD_MICROS { count.statements[0] } else { 0 };
            *count = Count { period_began: now_micros, statements: [0, last] };
        }
        count.statements[0] = count.statements[0].saturating_add(statements);
        count.statements[0].max(count.statements[1])
    }

    pub(super) fn forget(&self, user: &User) {
        self.counts().remove(user);
    }
}
