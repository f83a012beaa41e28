//! The collations that users have named.

use parser::Name;
use serde::{Deserialize, Serialize};
use types::Collation;

use super::{Object, Schema};
use crate::{Catalog, Oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UserCollation {
    /// See [`Collation::numbered`]. A copy of the database keeps it.
    pub number: u32,
    pub name: String,
    pub owner: Oid,
    /// The name of the built-in collation that it behaves like.
    pub like: String,
}

impl UserCollation {
    pub fn collation(&self) -> Collation {
        Collation::named(&self.like).expect("it was made from one").numbered(self.number)
    }
}

impl Object {
    /// Those that its columns and the keys of its indexes are declared with.
    pub fn collations(&self) -> Vec<Collation> {
        let mut all = Vec::from_iter(self.fields().into_iter().flatten().filter_map(|it| it.collation));
        match self {
            Object::Table(table) => {
                all.extend(table.indexes.iter().flat_map(|it| &it.keys).filter_map(|key| key.collation))
            }
            Object::Type(ty) => all.extend(ty.parts().iter().filter_map(|it| it.collation)),
            _ => {}
        }
        all
    }
}

impl Catalog {
    pub fn collations(&self) -> impl Iterator<Item = (&Schema, &UserCollation)> {
        self.own_schemas().flat_map(|schema| schema.collations.iter().map(move |it| (schema, it)))
    }

    /// `None` if it is built in.
    pub fn definition_of(&self, collation: Collation) -> Option<(&Schema, &UserCollation)> {
        self.collations().find(|it| it.1.collation() == collation)
    }

    /// A built-in collation hides those of its name.
    pub fn find_collation(&self, name: Name, path: &[String]) -> Option<(&Schema, &UserCollation)> {
        let within =
            |schema: &str| self.collations().find(|(home, it)| home.name == schema && it.name == name.name);
        let found = match name.schema {
            Some(schema) => within(schema),
            None => {
                path.iter().find_map(|schema| within(schema)).filter(|_| Collation::named(name.name).is_err())
            }
        };
        found.inspect(|it| self.note(|| crate::Lookup::Collation(it.1.number)))
    }
}
