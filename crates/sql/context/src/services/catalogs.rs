//! The catalogs that a thread has loaded lately.

use std::rc::Rc;

use catalog::{Catalog, Oid};
use protocol::Epoch;

/// For each database, and for all together. The one that was loaded first makes way.
const CACHED_VERSIONS: usize = 4;
const CACHED_CATALOGS: usize = 256;

/// Most recently loaded last.
#[derive(Default)]
pub(super) struct Catalogs(Vec<Cached>);

struct Cached {
    version: Epoch,
    catalog: Rc<Catalog>,
    /// The weight of what it did not share with the one before it.
    own_bytes: usize,
}

impl Catalogs {
    pub fn newest_first(&self) -> impl Iterator<Item = &Rc<Catalog>> {
        self.0.iter().rev().map(|cached| &cached.catalog)
    }

    pub fn get(&self, version: Epoch, database: Oid) -> Option<Rc<Catalog>> {
        let is_it = |cached: &&Cached| cached.version == version && cached.catalog.database == database;
        self.0.iter().rfind(is_it).map(|cached| cached.catalog.clone())
    }

    /// A database's earlier versions are all dropped if what has changed in them weighs more than `most_old_bytes`.
    pub fn insert(&mut self, version: Epoch, mut catalog: Catalog, most_old_bytes: usize) -> Rc<Catalog> {
        let database = catalog.database;
        let is_sibling = |cached: &Cached| cached.catalog.database == database;
        // All databases have the roles in common.
        let likest = self.0.iter().rfind(|it| is_sibling(it)).or(self.0.last());
        let own_bytes = catalog.share_objects_with(likest.map(|cached| &*cached.catalog));
        let versions: Vec<_> = (0..self.0.len()).filter(|&place| is_sibling(&self.0[place])).collect();
        let changed_bytes: usize = versions.iter().skip(1).map(|&place| self.0[place].own_bytes).sum();
        if changed_bytes + own_bytes > most_old_bytes {
            self.0.retain(|cached| !is_sibling(cached));
        } else if versions.len() == CACHED_VERSIONS {
            self.0.remove(versions[0]);
        }
        if self.0.len() == CACHED_CATALOGS {
            self.0.remove(0);
        }
        let catalog = Rc::new(catalog);
        self.0.push(Cached { version, catalog: catalog.clone(), own_bytes });
        catalog
    }
}
