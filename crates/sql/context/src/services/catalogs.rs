//! The catalogs that a thread has loaded lately.

use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{Catalog, Footprint, Oid};
use protocol::Epoch;

/// For each database, and for all together. The oldest makes way.
const CACHED_VERSIONS: usize = 4;
const CACHED_CATALOGS: usize = 256;
/// All together weigh no more than so many roles' shares, unless they are no more than one database may have.
const CACHED_SHARES: usize = 4;

/// Most recently loaded last.
#[derive(Default)]
pub(super) struct Catalogs(Vec<Cached>);

struct Cached {
    version: Epoch,
    catalog: Rc<Catalog>,
    /// The weight of what it did not share with the one before it.
    own_bytes: usize,
    footprint: Footprint,
}

impl Catalogs {
    pub fn newest_first(&self) -> impl Iterator<Item = &Rc<Catalog>> {
        self.0.iter().rev().map(|cached| &cached.catalog)
    }

    pub fn get(&self, version: Epoch, database: Oid) -> Option<Rc<Catalog>> {
        let is_it = |cached: &&Cached| cached.version == version && cached.catalog.database == database;
        self.0.iter().rfind(is_it).map(|cached| cached.catalog.clone())
    }

    /// The newest of this database that is no later than `version`, with its own version.
    pub fn latest_until(&self, version: Epoch, database: Oid) -> Option<(Epoch, Rc<Catalog>)> {
        let earlier = self.0.iter().filter(|it| it.version <= version && it.catalog.database == database);
        earlier.max_by_key(|it| it.version).map(|it| (it.version, it.catalog.clone()))
    }

    /// A database's earlier versions are all dropped if what has changed in them weighs more than half a role's share.
    pub fn insert(&mut self, version: Epoch, mut catalog: Catalog, share_bytes: usize) -> Rc<Catalog> {
        let database = catalog.database;
        let is_sibling = |cached: &Cached| cached.catalog.database == database;
        // All databases have the roles in common.
        let likest = self.0.iter().rfind(|it| is_sibling(it)).or(self.0.last());
        let own_bytes = catalog.share_objects_with(likest.map(|cached| &*cached.catalog));
        if let Some(peer) = self.0.iter().rfind(|cached| cached.version == version) {
            catalog.share_cluster_with(&peer.catalog);
        }
        let versions: Vec<_> = (0..self.0.len()).filter(|&place| is_sibling(&self.0[place])).collect();
        let changed_bytes: usize = versions.iter().skip(1).map(|&place| self.0[place].own_bytes).sum();
        if changed_bytes + own_bytes > share_bytes / 2 {
            self.0.retain(|cached| !is_sibling(cached));
        } else if versions.len() == CACHED_VERSIONS {
            self.0.remove(versions[0]);
        }
        let catalog = Rc::new(catalog);
        self.0.push(Cached { version, catalog: catalog.clone(), own_bytes, footprint: catalog.footprint() });
        while self.0.len() > CACHED_CATALOGS
            || self.0.len() > CACHED_VERSIONS && self.bytes() / CACHED_SHARES > share_bytes
        {
            let oldest = (0..self.0.len() - 1).min_by_key(|&place| self.0[place].version);
            self.0.remove(oldest.expect("there are several"));
        }
        catalog
    }

    fn bytes(&self) -> usize {
        let by_version =
            BTreeMap::from_iter(self.0.iter().map(|it| (it.version, it.footprint.cluster_bytes)));
        self.0.iter().map(|it| it.footprint.database_bytes).chain(by_version.into_values()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_catalogs_of_many_databases_are_bounded_by_their_weight() {
        let mut catalogs = Catalogs::default();
        for database in 1..=100 {
            let mut catalog = Catalog::empty(database);
            catalog.add_elsewhere((0..10_000).map(|oid| (oid, 1)).collect(), Default::default());
            catalogs.insert(Epoch(database.into()), catalog, 1 << 20);
        }
        assert!((10..30).contains(&catalogs.newest_first().count()));
        assert!(catalogs.get(Epoch(100), 100).is_some());
    }
}
