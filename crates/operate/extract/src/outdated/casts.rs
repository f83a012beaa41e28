//! Finds what rests on casts to a domain, which no statement on the domain itself looks at.

use super::{Constraint, origin, qualified};
use catalog::{Catalog, Generated, Holder, Object, Oid, Sql};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Casts {
    /// The valid checks that have one. Their rows must be validated again.
    pub checks: Vec<(Oid, Constraint)>,
    /// Something else that has one. If the domain were renewed, an old row might then be impossible even to delete.
    pub obstacle: Option<String>,
}

pub fn to(catalog: &Catalog, domain: Oid) -> Casts {
    let (domains, mut casts) = (with_dependents(catalog, domain), Casts::default());
    let has_cast = |sql: &Sql| sql.foundations().iter().any(|it| domains.contains(it));
    for table in catalog.tables().filter(|it| !catalog.is_temporary(it.schema)) {
        let checks = table.checks.iter().filter(|it| it.validated && has_cast(&it.expression));
        casts.checks.extend(checks.filter_map(|check| origin(catalog, table, check)));
        for (holder, _) in table.sql().filter(|it| has_cast(it.1)) {
            let part = match holder {
                Holder::Index(_) => "an index",
                Holder::PartitionKey => "the partition key",
                Holder::Default(place) if table.columns[place].generated == Generated::Stored => "a column",
                _ => continue,
            };
            casts.obstacle = Some(format!("{part} of {}", qualified(catalog, table.schema, &table.name)));
        }
    }
    let names =
        Vec::from_iter(domains.iter().filter_map(|&it| Some(catalog.user_type(it)?.name.to_lowercase())));
    let relied_on = super::unnoticed::relied_on(catalog);
    for routine in catalog.routines().filter(|it| relied_on.contains(&it.oid)) {
        let body = routine.source().to_lowercase();
        if names.iter().any(|name| has_word(&body, name)) {
            casts.obstacle =
                Some(format!("the function {}", qualified(catalog, routine.schema, &routine.name)));
        }
    }
    casts
}

fn has_word(text: &str, word: &str) -> bool {
    let is_of_name = |it: char| it.is_alphanumeric() || it == '_';
    text.match_indices(word)
        .any(|(at, _)| !text[..at].ends_with(is_of_name) && !text[at + word.len()..].starts_with(is_of_name))
}

/// `domain`, and all that are based on it or cast to it.
fn with_dependents(catalog: &Catalog, domain: Oid) -> BTreeSet<Oid> {
    let mut all = BTreeSet::from([domain]);
    let is_next = |object: &Object, all: &BTreeSet<Oid>| {
        let bases = catalog.domains(Some(object.oid())).map(|(ty, _)| ty.oid);
        matches!(object, Object::Type(_))
            && !all.contains(&object.oid())
            && bases.chain(object.named_in_sql()).any(|it| all.contains(&it))
    };
    while let Some(next) = catalog.objects().find(|it| is_next(it, &all)) {
        all.insert(next.oid());
    }
    all
}
