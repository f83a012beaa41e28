//! `pg_indexam_has_property` and its kin, which answer as PostgreSQL does for the method that an index was declared with.

use catalog::{IndexMethod, Oid};
use types::Value;

use super::CatalogView;

const OF_METHODS: [&str; 5] = ["can_order", "can_unique", "can_multi_col", "can_exclude", "can_include"];
const OF_INDEXES: [&str; 4] = ["clusterable", "index_scan", "bitmap_scan", "backward_scan"];
const OF_COLUMNS: [&str; 9] = [
    "asc",
    "desc",
    "nulls_first",
    "nulls_last",
    "orderable",
    "distance_orderable",
    "returnable",
    "search_array",
    "search_nulls",
];

/// The properties that are true of every index of this method, and of all their keys.
fn properties(method: IndexMethod) -> &'static str {
    match method {
        IndexMethod::Btree => {
            "can_order can_unique can_multi_col can_exclude can_include clusterable index_scan bitmap_scan backward_scan \
             orderable returnable search_array search_nulls"
        }
        IndexMethod::Hash => "can_exclude index_scan bitmap_scan backward_scan",
        IndexMethod::Brin => "can_multi_col bitmap_scan search_nulls",
        IndexMethod::Gin => "can_multi_col bitmap_scan",
        IndexMethod::Gist => {
            "can_multi_col can_exclude can_include clusterable index_scan bitmap_scan search_nulls"
        }
    }
}

impl CatalogView<'_> {
    /// `None` if there is no such object, or the property is not one of that kind of object.
    pub(super) fn has_property(&self, function: &str, arguments: &[Value]) -> Option<bool> {
        let (oid, property) = (arguments[0].int() as Oid, arguments.last()?.text().to_ascii_lowercase());
        let of_method = |method, known: &[&str]| {
            known.contains(&property.as_str()).then(|| properties(method).split(' ').any(|it| it == property))
        };
        if function == "pg_indexam_has_property" {
            return of_method(IndexMethod::ALL.iter().find(|it| it.2 == oid)?.0, &OF_METHODS);
        }
        let (table, index) = self.indexes().find(|it| it.1.oid == oid)?;
        if function == "pg_index_has_property" {
            return of_method(index.method, &OF_INDEXES);
        }
        let (index, place) = (index.as_declared(), usize::try_from(arguments[1].int() - 1).ok()?);
        let Some(key) = index.keys.get(place) else {
            index.included.get(place - index.keys.len())?;
            return ["returnable", "orderable", "distance_orderable"]
                .contains(&property.as_str())
                .then(|| property == "returnable");
        };
        let is_ordered = index.method == IndexMethod::Btree;
        match property.as_str() {
            "asc" | "desc" => Some(is_ordered && key.descending == (property == "desc")),
            "nulls_first" | "nulls_last" => {
                Some(is_ordered && key.nulls_first == (property == "nulls_first"))
            }
            // The other classes keep only a signature of each value.
            "returnable" if index.method == IndexMethod::Gist => {
                let class = self.operator_class(table, &index, key)?;
                Some(!matches!(
                    class.name,
                    "tsvector_ops" | "gist_trgm_ops" | "gist_text_ops" | "multirange_ops"
                ))
            }
            _ => of_method(index.method, &OF_COLUMNS),
        }
    }
}
