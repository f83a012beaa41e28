//! `pg_ts_config` and its kin.

use catalog::{FOUNDER, Oid, SearchObject};
use search::{Dictionary, PARSER_OID};
use types::Type;

use super::built_in::{Entry, SEARCH_TEMPLATES};
use super::{CatalogView, Rows, row};

const SIMPLE_TEMPLATE: Oid = 3727;
const SNOWBALL_TEMPLATE: Oid = 13_279;
pub const UNACCENT_TEMPLATE: Oid = 13_277;

impl CatalogView<'_> {
    pub(super) fn text_search(&self, rows: &mut Rows) {
        match rows.table.name {
            "pg_ts_template" => {
                for (oid, template, schema) in self.search_templates() {
                    rows.start_with(template);
                    row!(rows + oid: oid, tmplnamespace: schema);
                }
            }
            "pg_ts_dict" => {
                for SearchObject { oid, schema, name } in self.catalog.search_objects(Type::REGDICTIONARY) {
                    let (template, options) = match (Dictionary::from_oid(oid), name.strip_suffix("_stem")) {
                        (Some(dictionary), Some(language)) if dictionary.has_stop_words() => (
                            SNOWBALL_TEMPLATE,
                            Some(format!("language = '{language}', stopwords = '{language}'")),
                        ),
                        (_, Some(language)) => (SNOWBALL_TEMPLATE, Some(format!("language = '{language}'"))),
                        (Some(Dictionary::Unaccent), _) => {
                            (UNACCENT_TEMPLATE, Some("rules = 'unaccent'".into()))
                        }
                        _ => (SIMPLE_TEMPLATE, None),
                    };
                    row!(rows; oid: oid, dictname: name, dictnamespace: schema, dictowner: FOUNDER, dicttemplate: template,
                        dictinitoption: options);
                }
            }
            "pg_ts_config" => {
                for SearchObject { oid, schema, name } in self.catalog.search_objects(Type::REGCONFIG) {
                    let own = self.catalog.search_configurations().find(|it| it.1.oid == oid);
                    // What a role that has been dropped leaves behind is the founder's.
                    let owner = own.map(|it| it.1.owner).filter(|&owner| self.catalog.role(owner).is_some());
                    row!(rows; oid: oid, cfgname: name, cfgnamespace: schema, cfgowner: owner.unwrap_or(FOUNDER),
                        cfgparser: PARSER_OID);
                }
            }
            _ => self.pg_ts_config_map(rows),
        }
    }

    /// Each between its oid and its schema.
    pub(super) fn search_templates(&self) -> impl Iterator<Item = (Oid, Entry, Oid)> {
        self.present(&SEARCH_TEMPLATES).map(|(template, schema)| match template.text("tmplname") {
            "simple" => (SIMPLE_TEMPLATE, template, schema),
            "snowball" => (SNOWBALL_TEMPLATE, template, schema),
            _ => (UNACCENT_TEMPLATE, template, schema),
        })
    }

    pub(super) fn is_search_object_visible(&self, kind: Type, oid: Oid) -> Option<bool> {
        let object = self.catalog.search_objects(kind).into_iter().find(|it| it.oid == oid)?;
        Some(self.catalog.is_search_object_visible(kind, &object, &self.path))
    }

    fn pg_ts_config_map(&self, rows: &mut Rows) {
        for SearchObject { oid, .. } in self.catalog.search_objects(Type::REGCONFIG) {
            for (&kind, dictionaries) in &*self.catalog.search_configuration(oid).unwrap_or_default().mapping
            {
                for (number, &dictionary) in (1..).zip(dictionaries) {
                    row!(rows; mapcfg: oid, maptokentype: i32::from(kind), mapseqno: number, mapdict: dictionary);
                }
            }
        }
    }
}
