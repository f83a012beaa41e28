//! `has_table_privilege` and its kin.
//!
//! An object that is given by name must exist. One that is given by oid may have been dropped since
//! the query read the oid, and then the answer is NULL.

use catalog::{Catalog, EVERYONE, FOUNDER, Oid, Privileges, undefined_relation};
use types::{Error, Result, Type, Value, code};

use super::outline::Relation;
use super::routines::{is_built_in, language_name_of, language_oid};
use super::{CatalogView, SYSTEM_SCHEMAS, TABLESPACE};

const OF_TABLES: &[&str] = &["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER"];
const OF_COLUMNS: &[&str] = &["SELECT", "INSERT", "UPDATE", "REFERENCES"];
const OF_SEQUENCES: &[&str] = &["USAGE", "SELECT", "UPDATE"];
const OF_SCHEMAS: &[&str] = &["USAGE", "CREATE"];
const OF_DATABASES: &[&str] = &["CONNECT", "CREATE", "TEMPORARY", "TEMP"];
const OF_ROLES: &[&str] = &["USAGE", "MEMBER"];

/// One of the privileges that a question lists.
struct Wanted {
    word: &'static str,
    /// The question is whether the role may pass it on.
    is_to_grant: bool,
}

fn undefined(kind: &str, name: &Value) -> Error {
    Error::new(code::UNDEFINED_OBJECT, format!("{kind} \"{}\" does not exist", name.text()))
}

/// Reads a list such as `select, insert with grant option`.
fn wanted(list: &Value, known: &[&'static str]) -> Result<Vec<Wanted>> {
    let read = |item: &str| {
        let upper = item.trim().to_ascii_uppercase();
        let to_administer = upper.strip_suffix(" WITH ADMIN OPTION").filter(|_| known == OF_ROLES);
        let to_grant = upper.strip_suffix(" WITH GRANT OPTION").or(to_administer);
        let word = known.iter().find(|word| **word == to_grant.unwrap_or(&upper)).ok_or_else(|| {
            Error::new(
                code::INVALID_PARAMETER_VALUE,
                format!("unrecognized privilege type: \"{}\"", item.trim()),
            )
        })?;
        Ok(Wanted { word, is_to_grant: to_grant.is_some() })
    };
    list.text().split(',').map(read).collect()
}

impl CatalogView<'_> {
    /// Whether a role, which is the session's unless it is the first argument, has any of the listed privileges.
    pub(super) fn has_privilege(&self, function: &str, arguments: &[Value]) -> Result<Option<bool>> {
        let length = if function == "has_column_privilege" { 3 } else { 2 };
        let (role, question) = arguments.split_at(arguments.len() - length);
        let role = match role {
            [] => self.context.role(),
            [Value::Text(name)] if name == "public" && function != "pg_has_role" => EVERYONE,
            _ => self.oid_of_exact_name(Type::REGROLE, &role[0])?,
        };
        let (object, list) = (&question[0], &question[length - 1]);
        match function {
            "pg_has_role" => {
                let group = self.oid_of_exact_name(Type::REGROLE, object)?;
                let has = |wanted: &Wanted| {
                    self.at_present(|catalog| match wanted.is_to_grant {
                        true => catalog.administers(role, group),
                        false if wanted.word == "MEMBER" => catalog.may_become(role, group),
                        false => catalog.acts_as(role, group),
                    })
                };
                Ok(Some(wanted(list, OF_ROLES)?.iter().any(has)))
            }
            "has_database_privilege" => self.has_on_database(role, object, list),
            "has_function_privilege" => {
                let (oid, wanted) = (self.oid_of(Type::REGPROCEDURE, object)?, wanted(list, &["EXECUTE"])?);
                let held_by_all = |it: &catalog::Routine| {
                    if is_built_in(it) { Privileges::EXECUTE } else { Privileges::NONE }
                };
                self.any_routine(oid)
                    .map(|it| self.holds_any(role, oid, held_by_all(&it), &wanted))
                    .transpose()
            }
            "has_type_privilege" => {
                let oid = self.oid_of(Type::REGTYPE, object)?;
                let owner = self.owner(Type::from_oid(oid).and_then(Type::user_id).unwrap_or(oid));
                let has_any = self.has_fixed(role, owner, true, &wanted(list, &["USAGE"])?);
                Ok(self.object_name(Type::REGTYPE, oid).map(|_| has_any))
            }
            "has_language_privilege" => {
                let name = match object {
                    Value::Int(oid) => language_name_of(*oid as Oid),
                    name => Some(
                        language_oid(name.text())
                            .map(|_| name.text())
                            .ok_or_else(|| undefined("language", name))?,
                    ),
                };
                let wanted = wanted(list, &["USAGE"])?;
                Ok(name.map(|_| self.has_fixed(role, FOUNDER, true, &wanted)))
            }
            "has_tablespace_privilege" => {
                let has_any = self.has_fixed(role, FOUNDER, false, &wanted(list, &["CREATE"])?);
                match object {
                    Value::Int(oid) => Ok((*oid == i64::from(TABLESPACE.0)).then_some(has_any)),
                    name if name.text() == TABLESPACE.1 => Ok(Some(has_any)),
                    name => Err(undefined("tablespace", name)),
                }
            }
            "has_server_privilege" | "has_foreign_data_wrapper_privilege" => match object {
                Value::Int(_) => Ok(None),
                name => Err(undefined(
                    if function == "has_server_privilege" { "server" } else { "foreign-data wrapper" },
                    name,
                )),
            },
            "has_schema_privilege" => {
                let (schema, wanted) =
                    (self.oid_of_exact_name(Type::REGNAMESPACE, object)?, wanted(list, OF_SCHEMAS)?);
                let is_system = SYSTEM_SCHEMAS.iter().any(|system| system.0 == schema);
                let held_by_all = if is_system { Privileges::USAGE } else { Privileges::NONE };
                let exists = self.schemas().any(|known| known.0 == schema);
                exists.then(|| self.holds_any(role, schema, held_by_all, &wanted)).transpose()
            }
            _ => self.has_on_relation(role, function, question),
        }
    }

    /// Policies and views decide by these answers, so a change of rights since the snapshot counts.
    /// The newest catalog lacks the transaction's own objects and its REVOKEs.
    pub(super) fn at_present<T: PartialEq>(&self, ask: impl Fn(&Catalog) -> T) -> T {
        match self.context.rights_then_and_now().map(|catalogs| catalogs.map(|it| ask(&it))) {
            Some([then, now]) if then != now => now,
            _ => ask(&self.catalog),
        }
    }

    /// A role goes on listing its grants on what has been dropped.
    fn held_at_present(&self, object: Oid, ask: impl Fn(&Catalog) -> Privileges) -> Privileges {
        self.at_present(|it| {
            if self.catalog.exists(object) && !it.exists(object) { Privileges::NONE } else { ask(it) }
        })
    }

    fn has_on_relation(&self, role: Oid, function: &str, question: &[Value]) -> Result<Option<bool>> {
        let oid = match &question[0] {
            // Unlike in a `regclass`, digits are a name here.
            Value::Text(name) if name.parse::<Oid>().is_ok() => return Err(undefined_relation(name)),
            relation => self.oid_of(Type::REGCLASS, relation)?,
        };
        let known = match function {
            "has_table_privilege" => OF_TABLES,
            "has_sequence_privilege" => OF_SEQUENCES,
            _ => OF_COLUMNS,
        };
        let wanted = wanted(&question[question.len() - 1], known)?;
        let Some(relation) = self.relation(oid) else { return Ok(None) };
        if known == OF_SEQUENCES && !matches!(relation, Relation::Sequence(_)) {
            let message = format!("\"{}\" is not a sequence", relation.identity().2);
            return Err(Error::new(code::WRONG_OBJECT_TYPE, message));
        }
        let mut also_held = if relation.is_public() { Privileges::SELECT } else { Privileges::NONE };
        if let [_, column, _] = question {
            let Some(place) = place_of(relation, column)? else { return Ok(None) };
            also_held =
                also_held | self.held_at_present(oid, |it| it.column_privileges(role, oid, Some(place)));
        } else if known == OF_COLUMNS {
            also_held = also_held | self.held_at_present(oid, |it| it.column_privileges(role, oid, None));
        }
        self.holds_any(role, oid, also_held, &wanted).map(Some)
    }

    fn has_on_database(&self, role: Oid, database: &Value, list: &Value) -> Result<Option<bool>> {
        let oid = match database {
            Value::Int(oid) => *oid as Oid,
            name => self.catalog.database_oid(name.text())?,
        };
        let has_any = self.holds_any(role, oid, Privileges::NONE, &wanted(list, OF_DATABASES)?)?;
        Ok(self.catalog.exists(oid).then_some(has_any))
    }

    /// For a kind of object on which nothing can be granted or revoked. Everybody has its privilege, or only its owner does.
    fn has_fixed(&self, role: Oid, owner: Oid, is_open: bool, wanted: &[Wanted]) -> bool {
        is_open && wanted.iter().any(|it| !it.is_to_grant) || self.at_present(|it| it.acts_as(role, owner))
    }

    /// Only an owner may pass a privilege on.
    fn holds_any(&self, role: Oid, object: Oid, also_held: Privileges, wanted: &[Wanted]) -> Result<bool> {
        let held = self.held_at_present(object, |it| it.privileges(role, object)) | also_held;
        let is_owner = self.at_present(|it| {
            it.acts_as(role, if it.exists(object) { it.owner(object) } else { self.owner(object) })
        });
        wanted.iter().try_fold(false, |found, wanted| {
            Ok(found || held.contains(Privileges::named(wanted.word)?) && (is_owner || !wanted.is_to_grant))
        })
    }

    /// The name is not SQL, so its case counts and it has no quotes.
    fn oid_of_exact_name(&self, kind: Type, name_or_oid: &Value) -> Result<Oid> {
        match name_or_oid {
            Value::Int(oid) => Ok(*oid as Oid),
            name => self.object_oid(kind, &types::quote_identifier(name.text())),
        }
    }
}

fn place_of(relation: Relation, name_or_number: &Value) -> Result<Option<usize>> {
    let number_of = |place: usize| match relation {
        Relation::Table(table) => table.attribute_number(place).into(),
        _ => place as i64 + 1,
    };
    let columns: Vec<(usize, &str)> = match relation {
        Relation::Table(table) => table.visible().map(|(place, column)| (place, &*column.name)).collect(),
        Relation::View(view) => view.columns.iter().map(|column| &*column.name).enumerate().collect(),
        Relation::System(table) => table.columns.iter().map(|column| column.0).enumerate().collect(),
        Relation::Index(..) | Relation::Sequence(_) | Relation::Composite(_) => {
            return Err(Error::unsupported("asking about a column of an index, a sequence or a type"));
        }
    };
    match name_or_number {
        Value::Int(..0) => Err(Error::unsupported("a system column")),
        Value::Int(number) => {
            Ok(columns.iter().map(|column| column.0).find(|&place| number_of(place) == *number))
        }
        name if let Some(column) = columns.iter().find(|column| column.1 == name.text()) => {
            Ok(Some(column.0))
        }
        name => {
            let (name, relation) = (name.text(), relation.identity().2);
            let message = format!("column \"{name}\" of relation \"{relation}\" does not exist");
            Err(Error::new(code::UNDEFINED_COLUMN, message))
        }
    }
}
