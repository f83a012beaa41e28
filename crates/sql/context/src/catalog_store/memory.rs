//! What a thread remembers of the catalog's rows, so that a new version costs it the reading and decoding of only those that changed.

use std::collections::{BTreeMap, BTreeSet};

use std::hash::{BuildHasher, RandomState};
use std::rc::Rc;

use catalog::{Object, Oid};
use protocol::{Epoch, HashMap};
use types::Result;

use super::Rows;

#[derive(Default)]
pub struct Memory {
    /// Keeps anybody from making two rows with one digest.
    hasher: RandomState,
    rows: HashMap<Oid, Known>,
    /// All rows of the newest version that has been read, unless they are too many.
    newest: Option<(Epoch, Rc<Rows>)>,
}

struct Known {
    digest: u64,
    /// `None` for what is in no schema. Such an object is needed for every database's catalog.
    schema: Option<Oid>,
    weight: usize,
    roles: Vec<Oid>,
    /// Absent if the last catalog that was made was another database's, and no catalog has the object any more.
    object: Option<Object>,
}

/// The stored objects, as one database sees them.
#[derive(Default)]
pub(super) struct Sorted {
    pub objects: Vec<Object>,
    pub weights: BTreeMap<Oid, usize>,
    /// The weights of those in other databases' schemas, and the roles that they name.
    pub elsewhere: BTreeMap<Oid, usize>,
    pub roles: BTreeSet<Oid>,
}

impl Memory {
    pub(crate) fn newest(&self) -> Option<(Epoch, Rc<Rows>)> {
        self.newest.clone()
    }

    pub(crate) fn keep(&mut self, version: Epoch, rows: Option<Rc<Rows>>) {
        if self.newest.as_ref().is_none_or(|(newest, _)| *newest <= version) {
            self.newest = rows.map(|rows| (version, rows));
        }
    }

    /// Spares whoever is about to amend `rows`, and then to keep them, a copy of them all.
    pub(super) fn release(&mut self, rows: &Rc<Rows>) {
        self.newest.take_if(|(_, own)| Rc::ptr_eq(own, rows));
    }

    /// `decode` gives `None` for a tombstone.
    pub(super) fn sort(
        &mut self,
        rows: &[(Oid, &[u8])],
        database: Oid,
        decode: impl Fn(Oid, &[u8]) -> Result<Option<Object>>,
    ) -> Result<Sorted> {
        let mut schemas = BTreeSet::new();
        for &(oid, row) in rows {
            let digest = self.hasher.hash_one(row);
            if self.rows.get(&oid).is_none_or(|known| known.digest != digest) {
                self.rows.remove(&oid);
                self.rows.extend(decode(oid, row)?.map(|object| (oid, Known::of(object, digest))));
            }
            if let Some(Known { object: Some(Object::Schema(schema)), .. }) = self.rows.get(&oid) {
                schemas.extend((schema.database == database).then_some(oid));
            }
        }

        let (mut sorted, mut weights, mut elsewhere) = (Sorted::default(), Vec::new(), Vec::new());
        for &(oid, row) in rows {
            let Some(known) = self.rows.get_mut(&oid) else { continue };
            if known.schema.is_some_and(|schema| !schemas.contains(&schema)) {
                known.object.take_if(|object| !object.has_other_handles());
                elsewhere.push((oid, known.weight));
                sorted.roles.extend(&known.roles);
                continue;
            } else if known.object.is_none() {
                known.object = decode(oid, row)?;
            }
            sorted.objects.extend(known.object.clone());
            weights.push((oid, known.weight));
        }
        if self.rows.len() > weights.len() + elsewhere.len() {
            self.rows.retain(|oid, _| rows.binary_search_by_key(oid, |row| row.0).is_ok());
        }
        Ok(Sorted {
            weights: BTreeMap::from_iter(weights),
            elsewhere: BTreeMap::from_iter(elsewhere),
            ..sorted
        })
    }
}

impl Known {
    fn of(object: Object, digest: u64) -> Known {
        let schema = object.is_in_schema().then(|| object.identity().1);
        Known {
            digest,
            schema,
            weight: object.weight_bytes(),
            roles: object.named_roles(),
            object: Some(object),
        }
    }
}
