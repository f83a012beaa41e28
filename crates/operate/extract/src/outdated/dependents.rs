//! Finds the stored results that rest on a routine or a domain: checked rows, index entries, partitions and generated values.

use crate::schema::Schema;
use catalog::{Catalog, Generated, Holder, Object, Oid, Table};
use context::misread::differ;
use planner::bind::Binder;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// A part of a table.
pub type Part = (Rc<Table>, Holder);

/// For each object, the parts whose results may depend on it.
pub struct Dependents(BTreeMap<Oid, Vec<Part>>);

impl Dependents {
    pub fn of(catalog: &Catalog) -> Dependents {
        let (mut dependents, mut known) = (BTreeMap::<Oid, Vec<Part>>::new(), BTreeMap::new());
        for (table, holder) in parts_with_results(catalog) {
            let own = table.sql().filter(|it| it.0 == holder).flat_map(|it| it.1.foundations());
            let (mut next, mut found) = (Vec::from_iter(own), BTreeSet::new());
            while let Some(oid) = next.pop() {
                let Some(object) = catalog.get(oid).filter(|_| found.insert(oid)) else { continue };
                next.extend(&*known.entry(oid).or_insert_with(|| may_use(catalog, object)));
                dependents.entry(oid).or_default().push((table.clone(), holder));
            }
        }
        Dependents(dependents)
    }

    /// Those of `object` that are not known to compute the same once it has replaced its form in `older`.
    pub fn changed_by(&self, schema: &Schema, older: &Catalog, object: Object) -> Vec<Part> {
        let Some(parts) = self.0.get(&object.oid()) else { return Vec::new() };
        let mut newer = older.clone();
        newer.put(object);
        let may_change = |(table, holder): &&Part| {
            let table = Object::Table(table.clone());
            let readings = [older, &newer].map(|it| Binder::new(schema, it).reading_of(&table, *holder));
            readings[0].is_err() || differ(readings)
        };
        parts.iter().filter(may_change).cloned().collect()
    }
}

/// The parts of all tables that rows or index entries rest on.
pub fn parts_with_results(catalog: &Catalog) -> Vec<Part> {
    let mut parts = Vec::new();
    for table in catalog.tables() {
        let mut holders = Vec::from_iter(table.sql().map(|it| it.0).filter(|holder| match *holder {
            Holder::Default(place) => table.columns[place].generated == Generated::Stored,
            _ => matches!(holder, Holder::Check(_) | Holder::Index(_) | Holder::PartitionKey),
        }));
        holders.dedup();
        parts.extend(holders.into_iter().map(|holder| (table.clone(), holder)));
    }
    parts
}

/// A body in quotes counts by its mere words.
pub fn may_use(catalog: &Catalog, object: &Object) -> Vec<Oid> {
    let mut used = object.named_in_sql();
    used.extend(catalog.domains(Some(object.oid())).map(|(ty, _)| ty.oid));
    if let Object::Routine(routine) = object {
        let body = routine.source().to_lowercase();
        let is_named = |object: &&Object| match object {
            Object::Routine(it) => has_word(&body, &it.name),
            _ => matches!(object, Object::Type(it) if has_word(&body, &it.name)),
        };
        used.extend(catalog.objects().filter(is_named).map(Object::oid).chain(routine.foundations()));
    }
    used
}

fn has_word(text: &str, name: &str) -> bool {
    let (word, is_of_name) =
        (name.to_lowercase().replace('"', "\"\""), |it: char| it.is_alphanumeric() || it == '_');
    text.match_indices(&word)
        .any(|(at, _)| !text[..at].ends_with(is_of_name) && !text[at + word.len()..].starts_with(is_of_name))
}
