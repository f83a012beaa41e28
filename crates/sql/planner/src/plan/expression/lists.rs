//! Tests whether a value is in a long list by bisection, also if the list was not known when the statement was planned.

use std::sync::Arc;

use protocol::HashMap;
use types::Value;

/// A shorter list is walked.
pub const SHORTEST_SORTED: usize = 12;
/// A list is sorted once it has been walked so often, so one that differs for each row never is.
const MOST_WALKS: u32 = 3;
/// Beyond this, the lists that are not sorted are forgotten, or all of them if most are.
const MOST_LISTS: usize = 64;

/// The lists that one run of a statement has met, by their addresses.
#[derive(Default)]
pub struct Lists(HashMap<usize, Met>);

struct Met {
    /// While it is kept, no other list gets its address.
    given: Arc<[Value]>,
    walks: u32,
    sorted: Option<Arc<Sorted>>,
}

pub struct Sorted {
    /// NULLs are last.
    pub items: Arc<[Value]>,
    /// Those that are rows with a NULL field. Their comparison with another row may be unknown.
    pub partial_rows: Vec<Value>,
}

impl Lists {
    /// Present if `items` have been searched often enough to be worth sorting. Unless it `is_sorted`, that takes time.
    pub fn sorted(&mut self, items: &Arc<[Value]>, is_sorted: bool) -> Option<Arc<Sorted>> {
        let address = items.as_ptr().addr();
        if self.0.len() >= MOST_LISTS && !self.0.contains_key(&address) {
            self.0.retain(|_, list| list.sorted.is_some());
            if self.0.len() >= MOST_LISTS / 2 {
                self.0.clear();
            }
        }
        let list =
            self.0.entry(address).or_insert_with(|| Met { given: items.clone(), walks: 0, sorted: None });
        if list.walks < MOST_WALKS {
            list.walks += 1;
            return None;
        }
        let sorted = list.sorted.get_or_insert_with(|| {
            let mut items = list.given.clone();
            if !is_sorted {
                Arc::make_mut(&mut items).sort_unstable();
            }
            let partial_rows = governor::paced(&*items).filter(|it| is_partial_row(it)).cloned().collect();
            Arc::new(Sorted { items, partial_rows })
        });
        Some(sorted.clone())
    }
}

pub fn is_partial_row(value: &Value) -> bool {
    matches!(value, Value::Record(fields) if fields.iter().any(|field| field.value.is_null()))
}
