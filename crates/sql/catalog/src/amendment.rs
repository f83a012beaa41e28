//! Makes a catalog from an earlier one and the few objects that have changed, whatever the number of the others.
//!
//! Invariant: the result is what [`Catalog::from_stored`] would make of all rows. Any change for which that takes more
//! than to replace one object is left to it.

use std::collections::BTreeSet;
use std::rc::Rc;

use crate::{Catalog, FIRST_OID, Object, Oid, Rights};

/// What is now stored for an oid, of any database.
pub struct Amendment {
    pub oid: Oid,
    pub object: Option<Object>,
    pub rights: Option<Rights>,
}

impl Object {
    /// False for those that say which other objects a catalog has, or who can have rights to them.
    pub fn is_in_schema(&self) -> bool {
        !self.is_shared() && !matches!(self, Object::Schema(_) | Object::Publication(_))
    }
}

impl Catalog {
    /// The objects that are gone, and that some role still has a right to.
    pub fn outlived_objects(&self) -> BTreeSet<Oid> {
        let held =
            self.roles().flat_map(|it| it.owns.iter().chain(it.grants.keys()).chain(it.column_grants.keys()));
        // This has the objects of all databases.
        let weights = &self.elsewhere.weights;
        held.copied().filter(|oid| *oid >= FIRST_OID && !weights.contains_key(oid)).collect()
    }

    /// For a catalog as it was loaded. `None` if it has to be made afresh.
    pub fn amended(&self, amendments: Vec<Amendment>) -> Option<Catalog> {
        let is_plain = |Amendment { oid, object, .. }: &Amendment| {
            let is_draft = |object: &Object| object.sql().iter().any(|(_, sql)| sql.is_draft());
            *oid >= FIRST_OID
                && self.get(*oid).into_iter().chain(object).all(Object::is_in_schema)
                && !object.as_ref().is_some_and(is_draft)
                // Which object names which role is not kept.
                && (self.roles_named_elsewhere.is_empty() || self.elsewhere.weight(*oid).is_none())
        };
        if !self.converted.is_empty() || !self.unstored_owners.is_empty() || !amendments.iter().all(is_plain)
        {
            return None;
        }
        let (mut catalog, oids) = (self.clone(), BTreeSet::from_iter(amendments.iter().map(|it| it.oid)));
        // One may take another's name.
        for &oid in &oids {
            catalog.remove(oid);
            catalog.known_weights.remove(&oid);
            Rc::make_mut(&mut catalog.elsewhere.weights).remove(&oid);
        }
        catalog.remove_stored_rights(&oids);
        for Amendment { oid, object, rights } in amendments {
            rights.into_iter().for_each(|rights| catalog.add_rights(oid, rights));
            let Some(object) = object else { continue };
            let weight = object.weight_bytes();
            Rc::make_mut(&mut catalog.elsewhere.weights).insert(oid, weight);
            if matches!(catalog.get(object.identity().1), Some(Object::Schema(_))) {
                catalog.put(object);
                catalog.known_weights.insert(oid, weight);
            } else {
                Rc::make_mut(&mut catalog.roles_named_elsewhere).extend(object.named_roles());
            }
        }
        catalog.elsewhere.here = catalog.objects.keys().copied().collect();
        Some(catalog)
    }

    /// Whether two catalogs that have been loaded say the same.
    pub fn says_same_as(&self, other: &Catalog) -> bool {
        let names = |catalog: &Catalog| {
            Vec::from_iter(catalog.names.clone().into_iter().filter(|it| !it.1.is_empty()))
        };
        let Catalog { objects, known_weights, elsewhere, roles_named_elsewhere, unstored_owners, .. } = self;
        (objects, known_weights, roles_named_elsewhere, unstored_owners)
            == (&other.objects, &other.known_weights, &other.roles_named_elsewhere, &other.unstored_owners)
            && (&elsewhere.weights, &elsewhere.here) == (&other.elsewhere.weights, &other.elsewhere.here)
            && (&self.converted, self.wraparound) == (&other.converted, other.wraparound)
            && names(self) == names(other)
    }
}
