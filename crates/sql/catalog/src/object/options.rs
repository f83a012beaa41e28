//! Options that change nothing here. They are kept for the system's tables, and so for dumps.

use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::Table;

/// Those of a table, an index, a check or a sequence. They are no part of its encoding, which is older: see [`Table::all_options`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Options {
    /// The storage parameters of a table or an index, with their values.
    pub parameters: Vec<(String, String)>,
    /// A table or a sequence is `UNLOGGED`. An identity's sequence goes by its table.
    pub is_unlogged: bool,
    /// An index is the one that `CLUSTER ON` has named.
    pub is_clustered: bool,
    /// A check says `NO INHERIT`.
    pub is_not_inherited: bool,
}

impl Table {
    /// Its own, then those of its indexes, its checks and its successor.
    pub fn all_options(&self) -> Vec<&Options> {
        let mut all = vec![&self.options];
        all.extend(self.indexes.iter().map(|index| &index.options));
        all.extend(self.checks.iter().map(|check| &check.options));
        all.extend(self.successor.iter().flat_map(|successor| successor.table.all_options()));
        all
    }

    /// Takes back what [`Self::all_options`] gave.
    pub fn restore_options(&mut self, all: &mut dyn Iterator<Item = Options>) {
        let indexes = self.indexes.iter_mut().map(|index| &mut index.options);
        let checks = self.checks.iter_mut().map(|check| &mut check.options);
        for options in [&mut self.options].into_iter().chain(indexes).chain(checks) {
            *options = all.next().unwrap_or_default();
        }
        if let Some(successor) = &mut self.successor {
            Rc::make_mut(&mut Rc::make_mut(successor).table).restore_options(all);
        }
    }
}
