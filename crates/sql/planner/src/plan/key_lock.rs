//! Which writes PostgreSQL locks `FOR UPDATE`, whatever then becomes of the row's key.

use catalog::{Event, Timing};

use super::{Action, Layout, Write};

impl Layout {
    /// Whether a foreign key could name one of the columns at these places.
    pub fn has_key_among(&self, places: &[usize]) -> bool {
        let keys = self.table.indexes.iter().filter(|index| index.could_be_referenced());
        keys.filter_map(catalog::Index::columns).flatten().any(|place| places.contains(&place))
    }

    fn fires_under_key_lock(&self, event: Event, assigned: &[usize]) -> bool {
        let mut triggers = self.table.triggers.iter();
        // The lock comes before any trigger's columns and condition are looked at.
        triggers.any(|it| it.timing == Timing::Before && it.for_each_row && it.events.contains(&event))
            && (event == Event::Delete || self.has_key_among(assigned))
    }
}

impl Write {
    /// Whether a BEFORE trigger gets the rows with new children kept out. It may count those, and then keep the row or its key.
    pub fn fires_under_key_lock(&self) -> bool {
        let layout = &self.layout;
        let event = match self.action {
            _ if layout.table.triggers.is_empty() && layout.family.is_none() => return false,
            Action::Update(_) => Event::Update,
            Action::Delete => Event::Delete,
            Action::Insert { .. } | Action::Merge(_) => return false,
        };
        let assigned = self.assigned();
        let Some(family) = &layout.family else {
            return layout.is_referenced && layout.fires_under_key_lock(event, &assigned);
        };
        family.leaves.iter().filter(|leaf| layout.is_referenced || leaf.layout.is_referenced).any(|leaf| {
            let own = Vec::from_iter(assigned.iter().filter_map(|&place| leaf.own_place(place)));
            leaf.layout.fires_under_key_lock(event, &own)
        })
    }
}
