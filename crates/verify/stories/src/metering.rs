//! Tells for which session a simulated gateway's metrics rise, by reading them each time that one has run.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use protocol::Node;
use transaction::Database;

#[derive(Default)]
pub struct Meter {
    /// Reading takes time, so it begins only when this is set.
    pub is_on: Cell<bool>,
    /// By gateway.
    readings: RefCell<BTreeMap<usize, Vec<(String, u64)>>>,
    /// By process id.
    risen: RefCell<BTreeMap<i32, BTreeSet<String>>>,
}

impl Meter {
    /// A rise that a message has caused counts for the session that runs next, which as a rule is the one that it has woken.
    pub fn read(&self, gateway: usize, database: &Database, process_id: i32) {
        if !self.is_on.get() {
            return;
        }
        let (now, mut readings) = (database.report().metrics, self.readings.borrow_mut());
        let before = readings.get(&gateway).into_iter().flatten();
        let risen = now.iter().zip(before).filter(|(now, before)| now.0 == before.0 && now.1 > before.1);
        self.risen.borrow_mut().entry(process_id).or_default().extend(risen.map(|it| it.0.0.clone()));
        readings.insert(gateway, now);
    }

    /// The names of those that have risen for the session since the last call.
    pub fn take(&self, process_id: i32) -> BTreeSet<String> {
        self.risen.borrow_mut().remove(&process_id).unwrap_or_default()
    }
}
