//! Options, few of which change anything here. The rest are kept for the system's tables, and so for dumps.

use protocol::codec::is_default;
use serde::{Deserialize, Serialize};

/// Those of a table, an index, a check or a sequence.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Options {
    /// The storage parameters of a table or an index, with their values.
    #[serde(default, skip_serializing_if = "is_default")]
    pub parameters: Vec<(String, String)>,
    /// A table or a sequence is `UNLOGGED`. An identity's sequence goes by its table.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_unlogged: bool,
    /// An index is the one that `CLUSTER ON` has named.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_clustered: bool,
    /// A check says `NO INHERIT`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_not_inherited: bool,
    /// After `DISABLE TRIGGER ALL`, a table's changes are not checked against its foreign keys, and cause no cascade.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ignores_foreign_keys: bool,
    /// The exceptions to that, which the table has gained since. Only from cluster version 11 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub later_key_ends: Vec<super::KeyEnd>,
}
