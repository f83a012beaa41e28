//! The types that users define.

use protocol::codec::is_default;
use serde::{Deserialize, Serialize};
use types::Type;

use super::{Check, Column, ColumnState, Object, Oid};
use crate::Catalog;

/// An enum, a composite type or a domain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UserType {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub definition: Definition,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Definition {
    /// (rank, label), by rank.
    Enum(Vec<(i64, String)>),
    Composite(Vec<Column>),
    Domain(Box<Domain>),
}

/// A type with constraints. No value has a domain as its type: it has the base type, and is tested when it is
/// cast to the domain or stored in a column of it. So a domain is unknown to every function, key and driver.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Domain {
    /// The base type, the default and NOT NULL, as those of a column called [`Domain::VALUE`].
    pub base: Column,
    /// Over that column, by name.
    #[serde(default, skip_serializing_if = "is_default")]
    pub checks: Vec<Check>,
}

impl Domain {
    pub const VALUE: &str = "value";
}

impl UserType {
    /// The type of its values.
    pub fn ty(&self) -> Type {
        match &self.definition {
            Definition::Enum(_) => Type::enumeration(self.oid),
            Definition::Composite(_) => Type::composite(self.oid),
            Definition::Domain(domain) => domain.base.ty,
        }
    }

    /// Its oid in `pg_type`.
    pub fn type_oid(&self) -> Oid {
        if self.domain().is_some() { self.oid } else { self.ty().oid() }
    }

    /// None unless it is an enum.
    pub fn labels(&self) -> &[(i64, String)] {
        if let Definition::Enum(labels) = &self.definition { labels } else { &[] }
    }

    pub fn domain(&self) -> Option<&Domain> {
        if let Definition::Domain(domain) = &self.definition { Some(domain) } else { None }
    }

    /// What it is made of: its fields, or its base.
    pub fn parts(&self) -> &[Column] {
        match &self.definition {
            Definition::Enum(_) => &[],
            Definition::Composite(fields) => fields,
            Definition::Domain(domain) => std::slice::from_ref(&domain.base),
        }
    }
}

impl Object {
    /// The fields of its rows, if it is a table, a view or a composite type.
    pub fn fields(&self) -> Option<impl Iterator<Item = &Column>> {
        Some(self.placed_fields()?.map(|(_, field)| field))
    }

    /// The same, each with the place that it keeps for life.
    pub fn placed_fields(&self) -> Option<impl Iterator<Item = (usize, &Column)>> {
        let columns = match self {
            Object::Table(table) => &table.columns,
            Object::View(view) => &view.columns,
            Object::Type(ty) if let Definition::Composite(fields) = &ty.definition => fields,
            _ => return None,
        };
        Some(columns.iter().enumerate().filter(|(_, column)| column.state == ColumnState::Visible))
    }
}

impl Catalog {
    pub fn user_types(&self) -> impl Iterator<Item = &UserType> {
        self.objects().filter_map(|object| if let Object::Type(ty) = object { Some(&**ty) } else { None })
    }

    pub fn user_type(&self, oid: Oid) -> Option<&UserType> {
        if let Object::Type(ty) = self.get(oid)? { Some(ty) } else { None }
    }

    /// The domain `first`, the one that it is based on, and so on.
    pub fn domains(&self, first: Option<Oid>) -> impl Iterator<Item = (&UserType, &Domain)> {
        let find = |oid: Option<Oid>| self.user_type(oid?).and_then(|ty| Some((ty, ty.domain()?)));
        std::iter::successors(find(first), move |(_, domain)| find(domain.base.domain))
    }

    /// Those that a value of `domain` may not pass, since they are `NOT VALID`.
    pub fn unvalidated_checks(&self, domain: Option<Oid>) -> impl Iterator<Item = &Check> {
        self.domains(domain).flat_map(|(_, domain)| &domain.checks).filter(|check| !check.validated)
    }
}
