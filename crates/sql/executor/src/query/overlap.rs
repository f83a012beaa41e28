//! Ends a search for [overlapping ranges](KeyBounds::overlapped) in an exclusion constraint's index.
//!
//! The scan runs backwards, from the last entry that could overlap. The ranges of a group do not overlap each other, so
//! once one lies wholly before what is sought, all earlier ones do.
//!
//! Invariant: the entry that ends a group's scan counts as read. An earlier range can only come to overlap what is sought
//! by taking that one's place, so the transaction depends on nothing before it.

use std::rc::Rc;

use context::failure::Outcome;
#[cfg(doc)]
use planner::plan::KeyBounds;
use planner::plan::{Access, Layout, Scan};
use protocol::Key;
use protocol::message::read::Page;
use types::{Hull, Result};

use crate::Execution;

/// As a rule a search meets a range or two, and then the one that ends it.
pub(super) const FIRST_PAGE: usize = 4;

pub(super) struct Overlap {
    layout: Rc<Layout>,
    index: usize,
    sought: Hull,
}

impl Execution<'_> {
    /// For the values that are now in the frame. `None` unless all of the ranges of `access` seek the same.
    pub(super) async fn overlap(&self, scan: &Scan, access: &Access) -> Outcome<Option<Box<Overlap>>> {
        let Some(given) = access.overlapped() else { return Ok(None) };
        let sought = Hull::of(&self.evaluate(given).await?, given.ty);
        Ok(sought
            .map(|sought| Box::new(Overlap { layout: scan.layout.clone(), index: access.index, sought })))
    }
}

impl Overlap {
    /// For a page that was read backwards. Removes the entries that lie before what is sought, and from the rest of the
    /// scan the group in which the page ends, if it ends with such an entry.
    pub(super) fn apply(&self, page: &mut Page) -> Result<()> {
        if let (Some((last, _)), Some(rest)) = (page.rows.last(), &mut page.rest)
            && let Some(group) = self.group_if_before(last)?
        {
            rest.end = rest.end.clone().min(Key::from(group));
            page.rest.take_if(|rest| rest.is_empty());
        }
        // People like a few bookings to come in their order.
        for entry in governor::paced(std::mem::take(&mut page.rows).into_iter().rev()) {
            if self.group_if_before(&entry.0)?.is_none() {
                page.rows.push(entry);
            }
        }
        Ok(())
    }

    /// All of an entry's `key` before its range, if that lies wholly before what is sought.
    fn group_if_before<'k>(&self, key: &'k Key) -> Result<Option<&'k [u8]>> {
        let (index, mut rest) = (&self.layout.indexes[self.index], key.columns());
        let last = index.keys.len() - 1;
        (0..last).try_for_each(|place| index.decode(place, &mut rest).map(drop))?;
        let group = &key[..key.len() - rest.len()];
        Ok(self.sought.comes_after(&index.decode(last, &mut rest)?).then_some(group))
    }
}
