//! `pg_identify_object` and `pg_describe_object`, which say what an address in `pg_depend` stands for.

use catalog::{Among, ColumnState, IndexMethod, Object, Oid};
use types::{Error, Result, Type, quote_identifier};

use super::built_in::CASTS;
use super::classes::*;
use super::outline::Relation;
use super::routines::{PLPGSQL, kind_letter, language_name_of};
use super::{CatalogView, PG_CATALOG};

pub struct Identity {
    pub kind: String,
    pub schema: Option<String>,
    /// Present if it tells the object from all others in its schema.
    pub name: Option<String>,
    /// With every schema.
    pub identity: String,
    /// As a message would name it.
    pub description: String,
}

fn relation_kind(relation: Relation) -> &'static str {
    match relation.kind() {
        "r" | "p" => "table",
        "i" | "I" => "index",
        "S" => "sequence",
        "m" => "materialized view",
        "c" => "composite type",
        _ => "view",
    }
}

/// An object that is in no schema.
fn global(kind: &str, name: &str) -> Identity {
    let (identity, description) = (quote_identifier(name), format!("{kind} {name}"));
    Identity { kind: kind.into(), schema: None, name: Some(identity.clone()), identity, description }
}

/// An object that belongs to another.
fn part(kind: &str, whole: Identity, identity: String, description: String) -> Identity {
    Identity { kind: kind.into(), name: None, identity, description, ..whole }
}

impl CatalogView<'_> {
    /// `None` if there is no such object.
    pub(super) fn identify(&self, class: Oid, oid: Oid, column: i64) -> Result<Option<Identity>> {
        Ok(match class {
            PG_CLASS => self.identify_relation(oid, column),
            PG_TYPE => self.identify_type(oid),
            PG_PROC => self.identify_routine(oid),
            PG_NAMESPACE => self.schemas().find(|it| it.0 == oid).map(|it| global("schema", it.1)),
            PG_AUTHID => self.role_name(oid).map(|name| global("role", &name)),
            PG_DATABASE => self.database_name(oid).map(|name| global("database", name)),
            PG_LANGUAGE => language_name_of(oid).map(|name| global("language", name)),
            PG_EXTENSION if oid == PLPGSQL => Some(global("extension", "plpgsql")),
            PG_EXTENSION => {
                self.catalog.extensions().find(|it| it.1.oid == oid).map(|it| global("extension", &it.1.name))
            }
            PG_PUBLICATION => {
                self.catalog.publications().find(|it| it.oid == oid).map(|it| global("publication", &it.name))
            }
            PG_CONSTRAINT | PG_TRIGGER | PG_POLICY | PG_REWRITE | PG_ATTRDEF => {
                self.identify_part(class, oid)
            }
            PG_PUBLICATION_REL | PG_PUBLICATION_NAMESPACE => self.identify_published(oid),
            PG_DEFAULT_ACL => self.identify_default_access(oid),
            PG_OPERATOR | PG_CAST | PG_OPCLASS | PG_OPFAMILY => self.identify_operation(class, oid),
            PG_COLLATION => {
                self.collation_by_oid(oid).map(|(schema, name)| self.in_schema("collation", schema, &name))
            }
            PG_TS_CONFIG | PG_TS_DICT => {
                let (kind, ty) = match class {
                    PG_TS_CONFIG => ("text search configuration", Type::REGCONFIG),
                    _ => ("text search dictionary", Type::REGDICTIONARY),
                };
                let found = self.catalog.search_objects(ty).into_iter().find(|it| it.oid == oid);
                found.map(|it| self.in_schema(kind, it.schema, &it.name))
            }
            PG_TS_TEMPLATE => self.search_templates().find(|it| it.0 == oid).map(|(_, template, schema)| {
                self.in_schema("text search template", schema, template.text("tmplname"))
            }),
            _ => return Err(Error::unsupported(format_args!("identifying an object of the class {class}"))),
        })
    }

    fn in_schema(&self, kind: &str, schema: Oid, name: &str) -> Identity {
        let (identity, name) = (self.full_name(schema, name), quote_identifier(name));
        let description = format!("{kind} {}", if self.is_on_path(schema) { &name } else { &identity });
        let schema = Some(quote_identifier(self.schema_name(schema)));
        Identity { kind: kind.into(), schema, name: Some(name), identity, description }
    }

    /// It gives every name that is not built in with its schema.
    fn without_path(&self) -> CatalogView<'_> {
        CatalogView { context: self.context, catalog: self.catalog.clone(), path: [].into() }
    }

    fn identify_relation(&self, oid: Oid, number: i64) -> Option<Identity> {
        let relation = self.relation(oid)?;
        let ((_, schema, name), kind) = (relation.identity(), relation_kind(relation));
        let description = format!("{kind} {}", self.short_name(Among::Relations, schema, name));
        let whole = Identity { description, ..self.in_schema(kind, schema, name) };
        if number == 0 {
            return Some(whole);
        }
        let is_it = |it: &(i16, std::borrow::Cow<catalog::Column>)| {
            i64::from(it.0) == number && it.1.state == ColumnState::Visible
        };
        let column = &self.attributes(relation).into_iter().find(is_it)?.1.name;
        Some(Identity {
            kind: format!("{kind} column"),
            identity: format!("{}.{}", whole.identity, quote_identifier(column)),
            description: format!("column {column} of {}", whole.description),
            ..whole
        })
    }

    fn identify_type(&self, oid: Oid) -> Option<Identity> {
        let description = format!("type {}", self.object_name(Type::REGTYPE, oid)?);
        let ((schema, name), spelt) =
            (self.type_identity_of(oid), self.without_path().object_name(Type::REGTYPE, oid)?);
        // A name that the SQL standard gives takes no schema.
        let is_keyword = matches!(name.trim_start_matches('_'), "numeric" | "interval" | "bit");
        let identity = if schema == PG_CATALOG
            && !is_keyword
            && spelt.trim_end_matches("[]") == name.trim_start_matches('_')
        {
            format!("pg_catalog.{spelt}")
        } else {
            spelt
        };
        Some(Identity { identity, description, ..self.in_schema("type", schema, &name) })
    }

    fn identify_routine(&self, oid: Oid) -> Option<Identity> {
        let routine = self.any_routine(oid)?;
        let kind = if kind_letter(&routine) == "a" { "aggregate" } else { routine.kind() };
        let input = |it| Some(self.identify_type(super::routines::parameter_type(it))?.identity);
        let inputs = routine.inputs().map(input).collect::<Option<Vec<_>>>()?.join(",");
        let named = self.in_schema(kind, routine.schema, &routine.name);
        let identity = format!("{}({inputs})", named.identity);
        Some(part(kind, named, identity, format!("function {}", self.routine_name(&routine, true))))
    }

    fn identify_part(&self, class: Oid, oid: Oid) -> Option<Identity> {
        let on = |kind: &str, name: &str, table: Oid| {
            let whole = self.identify_relation(table, 0)?;
            let identity = format!("{} on {}", quote_identifier(name), whole.identity);
            let description =
                format!("{} {name} on {}", kind.trim_start_matches("table "), whole.description);
            Some(part(
                kind,
                Identity { schema: whole.schema.filter(|_| class == PG_CONSTRAINT), ..whole },
                identity,
                description,
            ))
        };
        match class {
            PG_TRIGGER => self
                .triggers()
                .find(|it| it.1.oid == oid)
                .and_then(|(table, it)| on("trigger", &it.name, table.oid)),
            PG_POLICY => self
                .policies()
                .find(|it| it.1.oid == oid)
                .and_then(|(table, it)| on("policy", &it.name, table.oid)),
            PG_REWRITE => self
                .catalog
                .get(oid)
                .filter(|it| it.kind().ends_with("view"))
                .and_then(|_| on("rule", "_RETURN", oid)),
            PG_ATTRDEF => {
                let (_, table, place) = self.defaults().find(|it| it.0 == oid)?;
                let column = self.identify_relation(table.oid, table.attribute_number(place).into())?;
                let (identity, description) =
                    (format!("for {}", column.identity), format!("default value for {}", column.description));
                Some(part("default value", Identity { schema: None, ..column }, identity, description))
            }
            _ if let Some((ty, check)) = self.domain_checks().find(|it| it.1.oid == oid) => {
                let domain = self.identify_type(ty.oid)?;
                let identity = format!("{} on {}", quote_identifier(&check.name), domain.identity);
                Some(part("domain constraint", domain, identity, format!("constraint {}", check.name)))
            }
            _ => self
                .constraints()
                .find(|it| it.oid == oid)
                .and_then(|it| on("table constraint", it.name, it.table.oid)),
        }
    }

    fn identify_published(&self, oid: Oid) -> Option<Identity> {
        let (_, publication, member) = self.published_members().find(|it| it.0 == oid)?;
        let (kind, member) = match member {
            Object::Schema(schema) => ("publication namespace", global("schema", &schema.name)),
            _ => ("publication relation", self.identify_relation(member.oid(), 0)?),
        };
        let identity = format!("{} in publication {}", member.identity, publication.name);
        let description =
            format!("publication of {} in publication {}", member.description, publication.name);
        Some(Identity { kind: kind.into(), schema: None, name: None, identity, description })
    }

    fn identify_default_access(&self, oid: Oid) -> Option<Identity> {
        let (_, ((role, schema, class), _)) = self.default_access_lists().find(|it| it.0 == oid)?;
        let (role, within) = (self.role_name(role)?, self.schemas().find(|it| it.0 == schema));
        let within = within.map(|it| format!(" in schema {}", it.1)).unwrap_or_default();
        let (kinds, described) = match class {
            catalog::Class::TablesAndViews => ("tables", "relations"),
            catalog::Class::Sequences => ("sequences", "sequences"),
            catalog::Class::Schemas => ("schemas", "schemas"),
        };
        let identity = format!("for role {}{within} on {kinds}", quote_identifier(&role));
        let description = format!("default privileges on new {described} belonging to role {role}{within}");
        Some(Identity { kind: "default acl".into(), schema: None, name: None, identity, description })
    }

    fn identify_operation(&self, class: Oid, oid: Oid) -> Option<Identity> {
        let spelt = |oid| self.identify_type(oid).map_or("NONE".into(), |it| it.identity);
        if class == PG_CAST {
            let cast = CASTS.get(oid).filter(|&it| self.home_of(it).is_some())?;
            let [from, to] = ["castsource", "casttarget"].map(|end| cast.oid(end));
            let identity = format!("({} AS {})", spelt(from), spelt(to));
            let [from, to] = [from, to].map(|oid| self.object_name(Type::REGTYPE, oid).unwrap_or_default());
            let description = format!("cast from {from} to {to}");
            return Some(Identity { kind: "cast".into(), schema: None, name: None, identity, description });
        } else if class == PG_OPERATOR {
            let operator = super::built_in::OPERATORS.get(oid)?;
            let named = self.in_schema("operator", self.home_of(operator)?, "");
            let [left, right] = ["oprleft", "oprright"].map(|side| spelt(operator.oid(side)));
            let identity = format!("{}.{}({left},{right})", named.schema.as_ref()?, operator.text("oprname"));
            return Some(part(
                "operator",
                named,
                identity,
                format!("operator {}", self.object_name(Type::REGOPERATOR, oid)?),
            ));
        }
        let (kind, mut all) = (
            if class == PG_OPCLASS { "operator class" } else { "operator family" },
            self.catalog.operator_classes(),
        );
        let key =
            |it: &catalog::OperatorClass| if class == PG_OPCLASS { (it.oid, it.name) } else { it.family };
        let (found, schema) = all.find(|it| key(it.0).0 == oid)?;
        let (named, method) = (self.in_schema(kind, schema, key(found).1), IndexMethod::name(found.method));
        let (identity, description) = (
            format!("{} USING {method}", named.identity),
            format!("{} for access method {method}", named.description),
        );
        Some(Identity { identity, description, ..named })
    }
}
