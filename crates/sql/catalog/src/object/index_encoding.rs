//! How an index is stored, which may be less than it declares.
//!
//! Invariant: whoever reads or writes entries goes by the encoding, never by the access method, a key's direction or the
//! included columns. Storage keeps its encoding for life. So a better way to store an index is a new variant, which an
//! existing index gets only by being rebuilt.

use serde::{Deserialize, Serialize};
use types::key::Order;

use super::{Index, IndexKind, IndexMethod};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexEncoding {
    /// One entry for each row, with every key ascending and nulls last. It leads to its row, and has no included column.
    /// This also answers what a hash or a BRIN index can.
    AscendingKeys,
    /// Writers add nothing, so no query may use it. Format 7 stored its GIN indexes so.
    NoEntries,
    /// One entry for each [term](types::Terms) of each key of each row.
    Inverted,
    /// As `AscendingKeys`, but with each key in its [declared order](Index::stored_order), and with the
    /// [included columns](Index::stored_columns).
    DeclaredOrder,
}

impl IndexEncoding {
    /// That of an index which is built now.
    pub fn for_new(method: IndexMethod) -> IndexEncoding {
        match method {
            IndexMethod::Btree => IndexEncoding::DeclaredOrder,
            IndexMethod::Hash | IndexMethod::Brin => IndexEncoding::AscendingKeys,
            IndexMethod::Gin | IndexMethod::Gist => IndexEncoding::Inverted,
        }
    }
}

impl Index {
    pub fn has_entries(&self) -> bool {
        self.encoding != IndexEncoding::NoEntries
    }

    /// How the key at `place` is stored. An index is read as easily backwards, so one whose first key is descending is
    /// stored with every direction reversed.
    pub fn stored_order(&self, place: usize) -> Order {
        if self.encoding != IndexEncoding::DeclaredOrder {
            return Order::default();
        }
        let declared = Order::new(self.keys[place].descending, self.keys[place].nulls_first);
        Order { descending: declared.descending != self.keys[0].descending, ..declared }
    }

    /// The places of the included columns that each entry holds. A primary key's entries are the rows themselves.
    #[inline]
    pub fn stored_columns(&self) -> &[usize] {
        let stores_them = self.encoding == IndexEncoding::DeclaredOrder && self.kind != IndexKind::PrimaryKey;
        if stores_them { &self.included } else { &[] }
    }

    /// Whether its entries have the order and the columns that its declaration promises.
    pub fn is_stored_as_declared(&self) -> bool {
        match self.encoding {
            IndexEncoding::AscendingKeys => {
                // The entries of a primary key are the rows themselves.
                (self.included.is_empty() || self.kind == IndexKind::PrimaryKey)
                    && self.keys.iter().all(|key| !key.descending && !key.nulls_first)
            }
            IndexEncoding::NoEntries => false,
            IndexEncoding::DeclaredOrder | IndexEncoding::Inverted => true,
        }
    }
}
