//! `pg_ts_config` and its kin.

use catalog::{FOUNDER, Oid, SearchObject};
use search::{Dictionary, PARSER_OID};
use types::Type;

use super::pg_catalog::{PG_EXTENSION, PG_NAMESPACE};
use super::{CatalogView, PG_CATALOG, Rows, row};

pub const PG_TS_CONFIG: Oid = 3602;
const PG_TS_DICT: Oid = 3600;
const SIMPLE_TEMPLATE: Oid = 3727;
const SNOWBALL_TEMPLATE: Oid = 13_279;

impl CatalogView<'_> {
    pub(super) fn text_search(&self, rows: &mut Rows) {
        match rows.table.name {
            "pg_ts_parser" => row!(rows; oid: PARSER_OID, prsname: "default", prsnamespace: PG_CATALOG),
            "pg_ts_template" => {
                for (oid, name) in [(SIMPLE_TEMPLATE, "simple"), (SNOWBALL_TEMPLATE, "snowball")] {
                    row!(rows; oid: oid, tmplname: name, tmplnamespace: PG_CATALOG);
                }
            }
            "pg_ts_dict" => {
                for SearchObject { oid, schema, name } in self.catalog.search_objects(Type::REGDICTIONARY) {
                    let stems = matches!(Dictionary::from_oid(oid), Some(Dictionary::Snowball(_)));
                    row!(rows; oid: oid, dictname: name, dictnamespace: schema, dictowner: FOUNDER,
                        dicttemplate: if stems { SNOWBALL_TEMPLATE } else { SIMPLE_TEMPLATE });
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

    /// By these pg_dump leaves out the extension's dictionary, and puts a configuration after its schema.
    pub(super) fn pg_depend_of_text_search(&self, rows: &mut Rows) {
        if let Some((_, extension)) = self.catalog.extension("unaccent") {
            row!(rows; classid: PG_TS_DICT, objid: Dictionary::Unaccent.oid(), refclassid: PG_EXTENSION,
                refobjid: extension.oid, deptype: "e");
        }
        for (schema, it) in self.catalog.search_configurations() {
            row!(rows; classid: PG_TS_CONFIG, objid: it.oid, refclassid: PG_NAMESPACE, refobjid: schema.oid, deptype: "n");
        }
    }
}
