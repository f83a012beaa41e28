//! The oids that new objects get.

use std::ops::Range;

use super::Oid;

/// As in PostgreSQL, where tools take smaller oids to be built in.
pub const FIRST_OID: Oid = protocol::TableId::FIRST_FOR_USERS.0;
/// Each object may define types, whose oids are derived from its own. Those of larger oids would not fit.
pub const END_OF_OIDS: Oid = 1 << 29;
/// Sessions and slots outlast their roles and databases, and must not come to name others. After the first
/// [`OidWraparound`] those take these oids, each only once. Databases get no more than half, and then ordinary ones
/// that nobody names.
pub const LATE_SHARED_OIDS: Range<Oid> = 3 << 28..1 << 30;

/// How often the counter of oids has reached the end, and begun again with those that are free.
pub type OidWraparound = u32;

/// The oids that an edit of the catalog may give out.
///
/// An edit cannot wait for more, and does not know beforehand how many it needs. So it may overdraw: it
/// then gets placeholders, and is made again once enough are reserved. A statement that is refused
/// therefore reserves nothing.
#[derive(Clone, Debug, Default)]
pub struct Oids {
    pub wraparound: OidWraparound,
    pub unused: Range<Oid>,
    drawn: Oid,
    is_overdrawn: bool,
}

impl Oids {
    pub fn new(wraparound: OidWraparound, unused: Range<Oid>) -> Oids {
        Oids { wraparound, unused, ..Oids::default() }
    }

    pub(super) fn draw(&mut self) -> Oid {
        self.drawn += 1;
        self.unused.next().unwrap_or_else(|| {
            self.is_overdrawn = true;
            END_OF_OIDS + self.drawn
        })
    }

    /// How many the edit needs in all, if it has been given placeholders.
    pub fn shortage(&self) -> Option<Oid> {
        self.is_overdrawn.then_some(self.drawn)
    }
}
