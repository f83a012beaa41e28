//! Tells the net effect of transactions on the tables that their change lists do not follow.
//!
//! The order of statements is not known. So deletes come first, then updates, then inserts, and an update whose unique
//! value another row takes over is a delete and an insert. Parents are mostly created before their children, so going
//! by oids also suits most foreign keys.

use std::rc::Rc;

use catalog::Table;
use planner::plan::Layout;
use protocol::Key;
use types::Result;

use super::events::{Arranging, Phase};
use super::gathered::held_bytes;
use crate::overflow::{Image, Overflow};
use crate::sorter::Sorter;

pub struct NetEffect<'a> {
    overflow: Rc<Overflow<'a>>,
    /// By rank and key, each row before and after. A record without either says that the row is displaced.
    rows: Sorter<'a, (usize, Key), [Option<Image>; 2]>,
}

impl<'a> NetEffect<'a> {
    pub fn new(overflow: &Rc<Overflow<'a>>) -> NetEffect<'a> {
        NetEffect { overflow: overflow.clone(), rows: Sorter::new(overflow) }
    }

    pub fn add_row(&mut self, rank: usize, key: &Key, before: Option<Image>, after: Option<Image>) {
        if before.is_some() || after.is_some() {
            let bytes = key.len() + held_bytes([&before, &after]);
            self.rows.push((rank, key.clone()), [before, after], bytes);
        }
    }

    /// For the change of an entry in a unique index.
    pub fn add_entry(&mut self, rank: usize, before: Option<Image>, after: Option<Image>) -> Result<()> {
        let Some((old, new)) = before.zip(after) else { return Ok(()) };
        let key = Layout::decode_entry(&self.overflow.read(&old)?)?;
        if key != Layout::decode_entry(&self.overflow.read(&new)?)? {
            let bytes = key.len();
            self.rows.push((rank, key), [None, None], bytes);
        }
        Ok(())
    }

    pub fn finish<'t>(
        self,
        table_at: impl Fn(&Key) -> Option<&'t Rc<Table>>,
        events: &mut Arranging,
    ) -> Result<()> {
        let mut rows = self.rows.finish()?;
        while let Some((row, [mut before, mut after])) = rows.next_if(|_| true)? {
            let mut is_displaced = false;
            while let Some((_, [old, new])) = rows.next_if(|next| *next == row)? {
                (before, after, is_displaced) = (before.or(old), after.or(new), true);
            }
            let ((rank, key), Some(table)) = (&row, table_at(&row.1)) else { continue };
            for sides in [[before.take_if(|_| is_displaced), None], [before, after]] {
                let place = match sides {
                    [_, None] => (Phase::Deleted, (!table.oid).into()),
                    [Some(_), Some(_)] => (Phase::Updated, table.oid.into()),
                    [None, Some(_)] => (Phase::Inserted, table.oid.into()),
                };
                events.add_row((*rank, place, key.clone()), table, sides);
            }
        }
        Ok(())
    }
}
