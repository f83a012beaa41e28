//! About how much memory the catalog takes, and for whose sake.

use std::collections::BTreeMap;

use protocol::codec;

use crate::{Catalog, Column, Object, Oid, Role};

/// What an object takes besides its fields: its entries in the catalog's maps, its rights and its indexes.
const OBJECT_BYTES: usize = 512;
/// What one role's privileges on one object or column take.
const GRANT_BYTES: usize = 32;

impl Object {
    pub fn weight_bytes(&self) -> usize {
        // A column is stored in a few bytes. A dropped one keeps its place.
        let columns = match self {
            Object::Table(table) => table.columns.len(),
            _ => self.fields().map_or(0, Iterator::count),
        };
        // Encoded by position, since the names of fields take no memory.
        OBJECT_BYTES + codec::encode(self).len() + columns * size_of::<Column>()
    }
}

impl Role {
    /// Of what it has been granted, by object.
    fn weights_of_grants(&self) -> impl Iterator<Item = (Oid, usize)> {
        let of_columns =
            self.column_grants.iter().map(|(&object, columns)| (object, columns.len() * GRANT_BYTES));
        self.grants.keys().map(|&object| (object, GRANT_BYTES)).chain(of_columns)
    }
}

impl Catalog {
    /// Spares it the weighing of these objects, until they are replaced.
    pub fn set_known_weights(&mut self, weights: BTreeMap<Oid, usize>) {
        self.known_weights = weights;
    }

    /// For each role but the superusers: the weight of the role itself, of those that it administers, and of what it owns
    /// in all databases, with the grants on that.
    pub fn weights_by_role(&self) -> BTreeMap<Oid, usize> {
        let mut granted = BTreeMap::<Oid, usize>::new();
        for (object, bytes) in self.roles().flat_map(Role::weights_of_grants) {
            *granted.entry(object).or_default() += bytes;
        }
        let weight = |oid: &Oid| {
            let own =
                self.known_weights.get(oid).copied().or_else(|| self.get(*oid).map(Object::weight_bytes));
            Some(own.or_else(|| self.elsewhere.get(oid).copied())? + granted.get(oid).unwrap_or(&0))
        };
        let of_role = |role: &Role| {
            (role.oid, role.owns.iter().chain([&role.oid]).chain(&role.administers).filter_map(weight).sum())
        };
        self.roles().filter(|role| !role.superuser).map(of_role).collect()
    }

    /// Uses the objects of `other` in place of its own, where they are the same. Returns the weight of the rest.
    pub fn share_objects_with(&mut self, other: Option<&Catalog>) -> usize {
        let mut own_bytes = 0;
        for (oid, object) in &mut self.objects {
            match other.and_then(|other| other.get(*oid)) {
                Some(same) if same == object => *object = same.clone(),
                _ if let Object::Role(role) = &*object => {
                    own_bytes +=
                        object.weight_bytes() + role.weights_of_grants().map(|it| it.1).sum::<usize>()
                }
                _ => own_bytes += object.weight_bytes(),
            }
        }
        own_bytes
    }
}
