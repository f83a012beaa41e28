//! Row security: which rows of a table a role may see and write.

use protocol::codec::is_default;
use serde::{Deserialize, Serialize};

use super::{Oid, Sql, Table};
use crate::Catalog;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowSecurity {
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_enabled: bool,
    /// It binds the table's owner too.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_forced: bool,
    /// By name.
    #[serde(default, skip_serializing_if = "is_default")]
    pub policies: Vec<Policy>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    pub oid: Oid,
    pub name: String,
    pub command: PolicyCommand,
    /// A row must pass every restrictive policy, and one of the others.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_restrictive: bool,
    pub roles: Vec<Oid>,
    /// For the rows that are there, and without a `check` for new ones too.
    #[serde(default, skip_serializing_if = "is_default")]
    pub using: Option<Sql>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub check: Option<Sql>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyCommand {
    All,
    Select,
    Insert,
    Update,
    Delete,
}

impl PolicyCommand {
    /// Each with its word and its letter in `pg_policy`.
    pub const ALL: [(PolicyCommand, &str, &str); 5] = [
        (Self::All, "ALL", "*"),
        (Self::Select, "SELECT", "r"),
        (Self::Insert, "INSERT", "a"),
        (Self::Update, "UPDATE", "w"),
        (Self::Delete, "DELETE", "d"),
    ];
}

impl Policy {
    pub fn sql(&self) -> impl Iterator<Item = &Sql> {
        self.using.iter().chain(&self.check)
    }

    /// Whether it names this column of its own `table`, in the row that it judges or in a subquery.
    pub fn names_column(&self, table: Oid, place: usize) -> bool {
        self.sql().any(|sql| sql.names_column(place) || sql.selects_column(table, place))
    }
}

impl Catalog {
    /// The policies of `table` that apply to `role`. `None` if it is not bound by any, and so has all rows.
    pub fn policies_for<'a>(&self, role: Oid, table: &'a Table) -> Option<Vec<&'a Policy>> {
        let security = &table.row_security;
        if !security.is_enabled
            || self.role(role).is_some_and(|it| it.superuser || it.bypasses_row_security)
            || !security.is_forced && self.acts_as(role, self.owner(table.oid))
        {
            return None;
        }
        let groups = self.memberships(role);
        Some(
            security.policies.iter().filter(|it| it.roles.iter().any(|role| groups.contains(role))).collect(),
        )
    }
}

/// The options of a view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewSecurity {
    /// `security_barrier`: no function of a reader's is shown a row that the view leaves out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_barrier: bool,
    /// `security_invoker`: its sources are read with the reader's rights, and not with its owner's.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_invoker: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub check: Option<CheckOption>,
}

/// A row that is written through the view must be in it, and if `Cascaded` in all the views below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckOption {
    Local,
    Cascaded,
}

impl CheckOption {
    pub fn word(self) -> &'static str {
        if self == CheckOption::Local { "local" } else { "cascaded" }
    }
}
