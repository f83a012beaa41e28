//! How an index is stored, which may be less than it declares.
//!
//! Invariant: whoever reads or writes entries goes by the encoding, never by the access method, a key's direction or the
//! included columns. Storage keeps its encoding for life. So a better way to store an index is a new variant, which an
//! existing index gets only by being rebuilt.

use protocol::{Key, Spread};
use serde::{Deserialize, Serialize};
use types::Type;
use types::key::Order;

use super::{Index, IndexKind, IndexMethod, KeySource, Table};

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
    /// [included columns](Index::stored_columns). Only an index that need not be unique may be striped.
    DeclaredOrder(Spread),
    /// As `DeclaredOrder` without stripes, but each `tsquery` in a key is stored without its weights and prefixes, as `=` sees it.
    UnmarkedQueries,
}

impl IndexEncoding {
    #[inline]
    fn follows_declaration(self) -> bool {
        matches!(self, IndexEncoding::DeclaredOrder(_) | IndexEncoding::UnmarkedQueries)
    }

    /// That of an index which is built now, unless [its columns call for another](Index::best_encoding).
    pub fn for_new(method: IndexMethod) -> IndexEncoding {
        match method {
            IndexMethod::Btree => IndexEncoding::DeclaredOrder(Spread::ByFirstColumn),
            IndexMethod::Hash | IndexMethod::Brin => IndexEncoding::AscendingKeys,
            IndexMethod::Gin | IndexMethod::Gist => IndexEncoding::Inverted,
        }
    }
}

impl Index {
    /// The encoding with which it would be built now, as an index of `table`.
    ///
    /// Times are read by ranges. A flag has few values, and so as a rule has a word that comes before a time.
    pub fn best_encoding(&self, table: &Table) -> IndexEncoding {
        let type_at = |place: usize| match self.keys.get(place)?.source {
            KeySource::Column(column) => Some(table.columns[column].ty),
            KeySource::Expression(_) => None,
        };
        let is_time =
            |place| matches!(type_at(place), Some(Type::TIMESTAMPTZ | Type::TIMESTAMP | Type::DATE));
        let has_few_values = |ty: Type| {
            ty == Type::BOOL
                || ty.enumeration_id().is_some()
                || matches!(ty, Type::TEXT | Type::VARCHAR | Type::INT2) && is_time(1)
        };
        let compared = self.exclusion.as_ref().map_or(self.keys.len(), |it| it.equalities());
        let may_compare_queries = self.kind != IndexKind::Plain
            && (0..compared).any(|place| type_at(place).is_none_or(Type::may_hold_text_query));
        if may_compare_queries && !self.asks_for_older_rules() {
            IndexEncoding::UnmarkedQueries
        } else if let Some(exclusion) = &self.exclusion {
            IndexEncoding::DeclaredOrder(match exclusion.equalities() {
                0 => Spread::StripedFrom(Key::bucket_for(self.name.as_bytes())),
                _ => Spread::ByFirstColumn,
            })
        } else if (self.kind, self.method) != (IndexKind::Plain, IndexMethod::Btree) {
            IndexEncoding::for_new(self.method)
        } else if is_time(0) {
            IndexEncoding::DeclaredOrder(Spread::StripedFrom(Key::bucket_for(self.name.as_bytes())))
        } else if type_at(0).is_some_and(has_few_values) {
            IndexEncoding::DeclaredOrder(Spread::Striped)
        } else {
            IndexEncoding::DeclaredOrder(Spread::ByFirstColumn)
        }
    }

    /// Whether it is to tell apart two `tsquery` values that differ only in weights or prefixes, as 0.4.0 did.
    pub fn asks_for_older_rules(&self) -> bool {
        self.options.parameters.iter().any(|(name, _)| name == super::Rules::SETTING)
    }

    pub fn spread(&self) -> Spread {
        if let IndexEncoding::DeclaredOrder(spread) = self.encoding { spread } else { Spread::ByFirstColumn }
    }

    pub fn has_entries(&self) -> bool {
        self.encoding != IndexEncoding::NoEntries
    }

    /// How the key at `place` is stored. An index is read as easily backwards, so one whose first key is descending is
    /// stored with every direction reversed.
    pub fn stored_order(&self, place: usize) -> Order {
        if !self.encoding.follows_declaration() {
            return Order::default();
        }
        let declared = Order::new(self.keys[place].descending, self.keys[place].nulls_first);
        Order { descending: declared.descending != self.keys[0].descending, ..declared }
    }

    /// The places of the included columns that each entry holds. A primary key's entries are the rows themselves.
    #[inline]
    pub fn stored_columns(&self) -> &[usize] {
        let stores_them = self.encoding.follows_declaration() && self.kind != IndexKind::PrimaryKey;
        if stores_them { &self.included } else { &[] }
    }

    /// Whether its entries have the order and the columns that its declaration promises.
    pub fn is_stored_as_declared(&self) -> bool {
        match self.encoding {
            // The entries of a primary key are the rows themselves.
            IndexEncoding::AscendingKeys if self.kind == IndexKind::PrimaryKey => true,
            IndexEncoding::AscendingKeys => {
                self.included.is_empty() && self.keys.iter().all(|key| !key.descending && !key.nulls_first)
            }
            IndexEncoding::NoEntries => false,
            IndexEncoding::DeclaredOrder(_) | IndexEncoding::UnmarkedQueries | IndexEncoding::Inverted => {
                true
            }
        }
    }
}
