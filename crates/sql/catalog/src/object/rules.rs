//! Which rules stored text is read by.
//!
//! Invariant: a new binary changes the meaning of nothing that is stored, since index entries and checked rows rest on it.
//! So a fix that gives valid SQL another meaning needs a new variant here, and applies only from that one on.
//!
//! An object takes newer rules only in a transaction that makes its rows fit them, as those of `ledgerline upgrade` do.
//! Whatever keeps older rules says so when it is printed, so that a dump restores it with them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rules {
    /// `E'\v'` is a vertical tab. An extension's function ranks as a built-in one. A column in an `IN` list has each
    /// item compared by itself.
    #[default]
    OfVersion8,
    OfVersion9,
}

impl Rules {
    /// For SQL that is not stored, or is stored now. A newer variant must wait for its cluster version.
    pub const NEWEST: Rules = Rules::OfVersion9;

    /// The schema and the name of the call that marks an expression or a query as having [`Rules::OfVersion8`].
    pub const MARK: [&str; 2] = ["ledgerline", "as_in_0_4"];
    /// The setting that marks a routine so, and the storage parameter that marks a unique index. Its value is [`Self::number`].
    pub const SETTING: &str = "ledgerline.rules";

    pub fn number(self) -> &'static str {
        if self == Rules::OfVersion8 { "8" } else { "9" }
    }

    pub fn numbered(number: &str) -> Option<Rules> {
        [Rules::OfVersion8, Rules::OfVersion9].into_iter().find(|rules| rules.number() == number)
    }
}
