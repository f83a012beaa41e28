//! About how much memory the catalog takes, and for whose sake.

use std::collections::BTreeMap;
use std::rc::Rc;

use protocol::codec;

use crate::{Catalog, Column, Object, Oid, Role};

/// What an object takes besides its fields: its entries in the catalog's maps, its rights and its indexes.
const OBJECT_BYTES: usize = 512;
/// What one role's privileges on one object or column take.
const GRANT_BYTES: usize = 32;
/// What an oid takes in a map of weights, or in a set.
const OID_BYTES: usize = 16;
/// What a role or a database takes in the maps of each database's catalog.
const ENTRY_BYTES: usize = 128;

/// The objects of other databases, in a form whose bulk is the same for all databases.
#[derive(Clone, Debug, Default)]
pub(crate) struct Elsewhere {
    pub weights: Rc<BTreeMap<Oid, usize>>,
    /// Those among `weights` that do not count, in order.
    pub here: Rc<[Oid]>,
}

impl Elsewhere {
    pub fn weight(&self, oid: Oid) -> Option<usize> {
        self.weights.get(&oid).copied().filter(|_| self.here.binary_search(&oid).is_err())
    }
}

/// About how much memory a catalog takes.
#[derive(Clone, Copy)]
pub struct Footprint {
    pub database_bytes: usize,
    /// What the catalogs of one version [have in common](Catalog::share_cluster_with).
    pub cluster_bytes: usize,
}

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
            Some(own.or_else(|| self.elsewhere.weight(*oid))? + granted.get(oid).unwrap_or(&0))
        };
        let of_role = |role: &Role| {
            (role.oid, role.owns.iter().chain([&role.oid]).chain(&role.administers).filter_map(weight).sum())
        };
        self.roles().filter(|role| !role.superuser).map(of_role).collect()
    }

    pub fn footprint(&self) -> Footprint {
        let mut database_bytes = self.known_weights.len() * OID_BYTES;
        let mut cluster_bytes = (self.elsewhere.weights.len() + self.unstored_owners.len()) * OID_BYTES;
        for (oid, object) in &self.objects {
            let weight = self.known_weights.get(oid).copied().unwrap_or_else(|| object.weight_bytes());
            if object.is_shared() {
                cluster_bytes += weight;
                database_bytes += ENTRY_BYTES;
            } else {
                database_bytes += weight;
            }
        }
        for role in self.roles() {
            cluster_bytes += role.owns.len() * OID_BYTES + role.grants.len() * GRANT_BYTES;
        }
        Footprint { database_bytes, cluster_bytes }
    }

    /// Uses the roles, the databases and the list of all objects of `other`, where they are the same as its own.
    pub fn share_cluster_with(&mut self, other: &Catalog) {
        fn share<T: Clone + PartialEq>(own: &mut T, other: &T) {
            if own == other {
                own.clone_from(other);
            }
        }
        share(&mut self.elsewhere.weights, &other.elsewhere.weights);
        share(&mut self.unstored_owners, &other.unstored_owners);
        for (oid, object) in self.objects.iter_mut().filter(|(_, object)| object.is_shared()) {
            other.get(*oid).into_iter().for_each(|other| share(object, other));
        }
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
