//! `pg_settings`.

use catalog::{Defaults, EVERYONE, EVERYWHERE};
use context::settings::{READ_COMMITTED, built_in_value, in_unit, is_limit};
use types::{Result, Value};

use super::built_in::SETTINGS;
use super::{CatalogView, Rows, row};

/// SHOW knows these, but the view leaves them out.
const UNLISTED: [&str; 4] = ["default_with_oids", "is_superuser", "role", "session_authorization"];
/// These belong to the transaction, each with what it is where nothing has set it.
const OF_THE_TRANSACTION: [(&str, &str); 2] =
    [("transaction_isolation", "read committed"), ("transaction_read_only", "off")];

/// The `vartype` and the `unit` of a setting that PostgreSQL 15 lacks.
fn own_kind(name: &str, built_in: &str) -> (&'static str, &'static str) {
    match built_in {
        "on" | "off" => ("bool", ""),
        _ if name.ends_with("_timeout") || name.ends_with("_time_limit") => ("integer", "ms"),
        _ if name.ends_with("_memory_limit") => ("integer", "kB"),
        _ if name == READ_COMMITTED => ("enum", ""),
        _ => ("string", ""),
    }
}

impl CatalogView<'_> {
    pub(super) fn pg_settings(&self, rows: &mut Rows) -> Result<()> {
        let settings = self.context.settings().clone();
        for (name, value) in settings.all().filter(|it| !UNLISTED.contains(&it.0)) {
            let (built_in, may_be_set) = built_in_value(name).unwrap_or((value, false));
            let initial = self.context.initial_settings.get(name)?;
            self.setting(name, [value, built_in, initial], rows);
            match may_be_set {
                false => row!(rows + context: "internal"),
                true if is_limit(name) || name == READ_COMMITTED => row!(rows + context: "superuser"),
                true => row!(rows + context: "user"),
            }
        }
        for (name, built_in) in OF_THE_TRANSACTION {
            self.setting(name, [&self.context.show(name)?, built_in, built_in], rows);
            row!(rows + source: "override");
        }
        Ok(())
    }

    fn setting(&self, name: &str, [value, built_in, initial]: [&str; 3], rows: &mut Rows) {
        let unit = match SETTINGS.named(name).next() {
            Some(entry) => {
                rows.start_with(entry);
                entry.text("unit")
            }
            None => {
                let (kind, unit) = own_kind(name, built_in);
                row!(rows; name: name, vartype: kind, unit: Some(unit).filter(|it| !it.is_empty()),
                    enumvals: (kind == "enum").then(|| Value::from_iter(["snapshot", "postgresql"])));
                unit
            }
        };
        let shown = |value: &str| if unit.is_empty() { value.to_owned() } else { in_unit(value, unit) };
        let source = match self.stored_source(name) {
            _ if value != initial => "session",
            _ if initial == built_in => "default",
            stored => stored.unwrap_or("client"),
        };
        row!(rows + setting: shown(value), boot_val: shown(built_in), reset_val: shown(initial), source: source);
    }

    /// Which `ALTER … SET` gives it to this session at its start, if any does.
    fn stored_source(&self, name: &str) -> Option<&'static str> {
        let (role, database) = (self.context.login, self.context.database);
        let of_role = |role, place| self.catalog.role(role)?.defaults.get(&place);
        let layers: [(_, Option<&Defaults>); 4] = [
            ("database user", of_role(role, database)),
            ("user", of_role(role, EVERYWHERE)),
            ("database", self.catalog.database_by_oid(database).map(|it| &it.defaults)),
            ("global", of_role(EVERYONE, EVERYWHERE)),
        ];
        let has_it = |defaults: &Defaults| defaults.iter().any(|it| it.0.eq_ignore_ascii_case(name));
        layers.into_iter().find(|layer| layer.1.is_some_and(has_it)).map(|layer| layer.0)
    }
}
