//! Text search configurations and dictionaries: those that are built in, and the configurations that users make.

use std::collections::BTreeMap;
use std::sync::Arc;

use parser::{Name, split_identifiers};
use protocol::codec::is_default;
use search::{Configuration, Dictionary};
use serde::{Deserialize, Serialize};
use types::{Error, Result, Type, code, quote_identifier};

use crate::system::PG_CATALOG;
use crate::{Catalog, Lookup, Oid, Schema};

/// A user's configuration. It is stored with its schema.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchConfiguration {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    /// See [`Configuration::mapping`].
    pub mapping: Arc<BTreeMap<u8, Vec<Oid>>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
}

/// A configuration or a dictionary.
pub struct SearchObject {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
}

impl Catalog {
    /// Those that users have made in this database.
    pub fn search_configurations(&self) -> impl Iterator<Item = (&Schema, &SearchConfiguration)> {
        self.own_schemas().flat_map(|schema| schema.search_configurations.iter().map(move |it| (schema, it)))
    }

    /// Whether built in or a user's.
    pub fn search_configuration(&self, oid: Oid) -> Option<Configuration> {
        self.note(|| Lookup::Configuration(oid));
        match self.search_configurations().find(|it| it.1.oid == oid) {
            Some((_, own)) => Some(Configuration { mapping: own.mapping.clone() }),
            None => Configuration::built_in().iter().find(|it| it.0 == oid).map(|it| it.2.clone()),
        }
    }

    /// All that a value of `kind`, which is `regconfig` or `regdictionary`, can name.
    pub fn search_objects(&self, kind: Type) -> Vec<SearchObject> {
        if kind == Type::REGDICTIONARY {
            let home = |it| {
                if it == Dictionary::Unaccent {
                    Some(self.extension("unaccent")?.0.oid)
                } else {
                    Some(PG_CATALOG)
                }
            };
            let object =
                |it: Dictionary| Some(SearchObject { oid: it.oid(), schema: home(it)?, name: it.name() });
            return Dictionary::all().filter_map(object).collect();
        }
        let built_in = Configuration::built_in().iter().map(|it| (it.0, PG_CATALOG, it.1));
        let own = self.search_configurations().map(|(schema, it)| (it.oid, schema.oid, it.name.as_str()));
        built_in
            .chain(own)
            .map(|(oid, schema, name)| SearchObject { oid, schema, name: name.into() })
            .collect()
    }

    fn name_of_home(&self, object: &SearchObject) -> &str {
        if object.schema == PG_CATALOG { "pg_catalog" } else { self.schema_name(object.schema) }
    }

    pub fn find_search_object(&self, kind: Type, name: Name, path: &[String]) -> Result<SearchObject> {
        self.note(|| Lookup::ConfigurationName(name.name.into()));
        let place_in_path = |object: &SearchObject| match (name.schema, self.name_of_home(object)) {
            (Some(schema), home) => (schema == home).then_some(0),
            // Unless the path names `pg_catalog`, that comes first.
            (None, home) => (path.iter().position(|it| it == home).map(|place| place + 1))
                .or((object.schema == PG_CATALOG).then_some(0)),
        };
        let namesakes = self.search_objects(kind).into_iter().filter(|it| it.name == name.name);
        namesakes.filter(|it| place_in_path(it).is_some()).min_by_key(place_in_path).ok_or_else(|| {
            let what = if kind == Type::REGCONFIG { "configuration" } else { "dictionary" };
            Error::new(code::UNDEFINED_OBJECT, format!("text search {what} \"{name}\" does not exist"))
        })
    }

    pub fn is_search_object_visible(&self, kind: Type, object: &SearchObject, path: &[String]) -> bool {
        self.find_search_object(kind, Name::bare(&object.name), path).is_ok_and(|it| it.oid == object.oid)
    }

    pub fn full_name_of_configuration(&self, text: &str, path: &[String]) -> Option<String> {
        let object = self.search_object_named(Type::REGCONFIG, text, path).ok()?;
        Some([self.name_of_home(&object), &object.name].map(quote_identifier).join("."))
    }

    /// What a value of `kind` that is written as `text` refers to.
    pub fn search_object_named(&self, kind: Type, text: &str, path: &[String]) -> Result<SearchObject> {
        let parts = split_identifiers(text, '.');
        let name = Name::from_parts(&Vec::from_iter(parts.iter().map(String::as_str)))?;
        self.find_search_object(kind, name, path)
    }

    /// The inverse of that.
    pub fn search_object_name(&self, kind: Type, oid: Oid, path: &[String]) -> Option<String> {
        let object = self.search_objects(kind).into_iter().find(|it| it.oid == oid)?;
        let is_visible = self.is_search_object_visible(kind, &object, path);
        let schema =
            if is_visible { String::new() } else { quote_identifier(self.name_of_home(&object)) + "." };
        Some(schema + &quote_identifier(&object.name))
    }
}
