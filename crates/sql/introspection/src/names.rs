//! From oids to names and back. A name carries its schema only if the search path would not find it.

use catalog::{Among, Object, Oid, Privileges};
use parser::{Name, split_identifiers};
use planner::bind::Binder;
use types::{Error, NO_MODIFIER, Result, Type, code, quote_identifier};

use super::outline::array_element;
use super::{CatalogView, PG_CATALOG, relation_oid};

/// The functions that clients look for in `pg_type`, to tell arrays and enums from other types.
pub const PROCEDURES: [(Oid, &str); 5] = [
    (750, "array_in"),
    (2400, "array_recv"),
    (3506, "enum_in"),
    (3532, "enum_recv"),
    (6179, "array_subscript_handler"),
];

impl CatalogView<'_> {
    pub(super) fn is_visible(&self, among: Among, schema: Oid, name: &str) -> bool {
        let found = self.catalog.find(among, Name::bare(name), &self.path);
        schema == PG_CATALOG || found.is_some_and(|object| object.identity().1 == schema)
    }

    /// Whether this is the temporary schema of another session.
    pub(super) fn is_hidden(&self, schema: Oid) -> bool {
        self.catalog.is_temporary(schema) && self.catalog.temporary_schema != Some(schema)
    }

    pub(super) fn full_name(&self, schema: Oid, name: &str) -> String {
        format!("{}.{}", quote_identifier(self.schema_name(schema)), quote_identifier(name))
    }

    pub(super) fn short_name(&self, among: Among, schema: Oid, name: &str) -> String {
        if self.is_visible(among, schema, name) {
            quote_identifier(name)
        } else {
            self.full_name(schema, name)
        }
    }

    pub(super) fn format_type(&self, ty: Type, modifier: i32) -> String {
        match (self.definer_of(ty).map(Object::identity), array_element(ty)) {
            (Some((_, schema, name)), _) => self.short_name(Among::Types, schema, name),
            (_, Some(element)) => self.format_type(element, modifier) + "[]",
            _ => self.catalog.extension_prefix(ty.extension(), &self.path) + &ty.format(modifier),
        }
    }

    /// `character` alone would be read back as `character(1)`.
    pub fn name_for_cast(&self, ty: Type) -> String {
        match ty.element_or_self() {
            Type::BPCHAR => self.format_type(ty, NO_MODIFIER).replace("character", "bpchar"),
            Type::BIT => self.format_type(ty, NO_MODIFIER).replace("bit", "\"bit\""),
            _ => self.format_type(ty, NO_MODIFIER),
        }
    }

    /// What a value of `regclass` or one of its kin prints as.
    pub fn object_name(&self, kind: Type, oid: Oid) -> Option<String> {
        match kind {
            Type::REGCLASS => self
                .relation(oid)
                .map(|found| found.identity())
                .map(|(_, schema, name)| self.short_name(Among::Relations, schema, name)),
            Type::REGTYPE if let Some((ty, _)) = self.domain(oid) => {
                Some(self.short_name(Among::Types, ty.schema, &ty.name))
            }
            Type::REGTYPE => Type::from_oid(oid).map(|ty| self.format_type(ty, NO_MODIFIER)),
            Type::REGNAMESPACE => {
                self.schemas().find(|schema| schema.0 == oid).map(|schema| quote_identifier(schema.1))
            }
            Type::REGCONFIG | Type::REGDICTIONARY => self.catalog.search_object_name(kind, oid, &self.path),
            Type::REGROLE => self.role_name(oid).map(|name| quote_identifier(&name)),
            _ if let Some(routine) = self.catalog.routine(oid) => {
                Some(self.routine_name(routine, kind == Type::REGPROCEDURE))
            }
            _ => PROCEDURES.iter().find(|procedure| procedure.0 == oid).map(|procedure| procedure.1.into()),
        }
    }

    /// Naming a relation takes USAGE on its schema.
    pub(super) fn relation_named(&self, text: &str) -> Result<Oid> {
        let oid = relation_oid(&self.catalog, &self.path, text)?;
        self.context.require(&self.catalog, self.context.role(), Privileges::NONE, oid).map(|()| oid)
    }

    pub fn object_oid(&self, kind: Type, text: &str) -> Result<Oid> {
        let mut parts = split_identifiers(text, '.');
        let name = parts.pop().unwrap_or_default();
        if !parts.is_empty() && matches!(kind, Type::REGNAMESPACE | Type::REGROLE) {
            return Err(Error::new(code::INVALID_NAME, "invalid name syntax"));
        }
        let binder = Binder::new(self.context, &self.catalog);
        let (found, code, what) = match kind {
            Type::REGCLASS => return self.relation_named(text),
            Type::REGCONFIG | Type::REGDICTIONARY => {
                let found = self.catalog.search_object_named(kind, text, &self.path)?;
                self.context.require(&self.catalog, self.context.role(), Privileges::USAGE, found.schema)?;
                return Ok(found.oid);
            }
            Type::REGTYPE => return binder.type_oid(text),
            Type::REGNAMESPACE => (
                self.schemas().find(|schema| schema.1 == name).map(|schema| schema.0),
                code::INVALID_SCHEMA_NAME,
                "schema",
            ),
            Type::REGROLE => (self.role_oid(&name), code::UNDEFINED_OBJECT, "role"),
            _ if let Some(oid) = binder.routine_oid(text)? => return Ok(oid),
            _ => (
                PROCEDURES.iter().find(|it| name.split('(').next() == Some(it.1)).map(|it| it.0),
                code::UNDEFINED_FUNCTION,
                "function",
            ),
        };
        let function = name.split('(').next().unwrap_or_default();
        if found.is_none() && code == code::UNDEFINED_FUNCTION && types::Function::is_built_in(function) {
            return Err(Error::unsupported("the OID of a built-in function"));
        }
        found.ok_or_else(|| Error::new(code, format!("{what} \"{name}\" does not exist")))
    }

    pub(super) fn role_name(&self, oid: Oid) -> Option<String> {
        match self.catalog.get(oid)? {
            Object::Role(role) => Some(role.name.clone()),
            _ => None,
        }
    }

    pub(super) fn role_oid(&self, name: &str) -> Option<Oid> {
        self.catalog.role_named(name).map(|role| role.oid)
    }
}
