//! From oids to names and back. A name carries its schema only if the search path would not find it.

use std::rc::Rc;

use catalog::{Among, Object, Oid, Privileges, Routine};
use parser::{Name, split_identifiers};
use planner::bind::Binder;
use types::{Error, NO_MODIFIER, Result, Type, code, quote_identifier};

use super::built_in::{Entry, FUNCTIONS, MISSING_TYPES, OPERATORS, TYPES};
use super::outline::array_element;
use super::routines::parameter_type;
use super::{CatalogView, PG_CATALOG, relation_oid};

/// A built-in type, even one that we know only by name.
pub fn listed_type(oid: Oid) -> Option<Entry> {
    TYPES.get(oid).or_else(|| MISSING_TYPES.get(oid))
}

/// The two parts of `name(types)`.
fn name_and_types(text: &str) -> (&str, Option<&str>) {
    text.split_once('(').map_or((text, None), |(name, rest)| (name, rest.trim_end().strip_suffix(')')))
}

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
            Type::REGTYPE if let Some(ty) = Type::from_oid(oid) => Some(self.format_type(ty, NO_MODIFIER)),
            Type::REGTYPE => listed_type(oid).map(|it| it.text("spelling").into()),
            Type::REGNAMESPACE => {
                self.schemas().find(|schema| schema.0 == oid).map(|schema| quote_identifier(schema.1))
            }
            Type::REGCONFIG | Type::REGDICTIONARY => self.catalog.search_object_name(kind, oid, &self.path),
            Type::REGROLE => self.role_name(oid).map(|name| quote_identifier(&name)),
            Type::REGOPER | Type::REGOPERATOR => {
                self.operator_name(OPERATORS.get(oid)?, kind == Type::REGOPERATOR)
            }
            _ => self.any_routine(oid).map(|routine| match kind {
                Type::REGPROC if self.routines_named(None, &routine.name).len() > 1 => {
                    self.full_name(routine.schema, &routine.name)
                }
                _ => self.routine_name(&routine, kind == Type::REGPROCEDURE),
            }),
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
        let (found, code, what) = match kind {
            Type::REGCLASS => return self.relation_named(text),
            Type::REGCONFIG | Type::REGDICTIONARY => {
                let found = self.catalog.search_object_named(kind, text, &self.path)?;
                self.context.require(&self.catalog, self.context.role(), Privileges::USAGE, found.schema)?;
                return Ok(found.oid);
            }
            Type::REGTYPE => return self.type_named(text),
            Type::REGOPER | Type::REGOPERATOR => return self.operator_named(text),
            Type::REGNAMESPACE => (
                self.schemas().find(|schema| schema.1 == name).map(|schema| schema.0),
                code::INVALID_SCHEMA_NAME,
                "schema",
            ),
            Type::REGROLE => (self.role_oid(&name), code::UNDEFINED_OBJECT, "role"),
            _ if let Some(oid) = Binder::new(self.context, &self.catalog).routine_oid(text)? => {
                return Ok(oid);
            }
            _ => (self.built_in_function(text)?, code::UNDEFINED_FUNCTION, "function"),
        };
        let function = name.split('(').next().unwrap_or_default();
        if found.is_none()
            && code == code::UNDEFINED_FUNCTION
            && types::Function::is_built_in(function)
            && FUNCTIONS.named(function).next().is_none()
        {
            return Err(Error::unsupported(format_args!("function {function}")));
        }
        found.ok_or_else(|| Error::new(code, format!("{what} \"{name}\" does not exist")))
    }

    fn type_named(&self, text: &str) -> Result<Oid> {
        Binder::new(self.context, &self.catalog).type_oid(text).or_else(|error| {
            let name = text.trim().trim_start_matches("pg_catalog.");
            let is_it = |it: &Entry| {
                [it.text("typname"), it.text("spelling")].iter().any(|it| it.eq_ignore_ascii_case(name))
            };
            let unusable =
                TYPES.all().filter(|it| it.text("extension").is_empty()).chain(MISSING_TYPES.all());
            unusable.filter(is_it).map(|it| it.oid("oid")).next().ok_or(error)
        })
    }

    /// A list with commas, in which `NONE` stands for an operator's missing side.
    fn types_named(&self, list: &str) -> Result<Vec<Oid>> {
        let each = list.split(',').map(str::trim).filter(|it| !it.is_empty());
        each.map(|it| if it.eq_ignore_ascii_case("none") { Ok(0) } else { self.type_named(it) }).collect()
    }

    fn operator_name(&self, operator: Entry, with_operands: bool) -> Option<String> {
        let (schema, name) = (self.home_of(operator)?, operator.text("oprname"));
        let namesakes =
            OPERATORS.named(name).filter(|&it| self.home_of(it).is_some_and(|home| self.is_on_path(home)));
        let name = match self.is_on_path(schema) && (with_operands || namesakes.count() == 1) {
            true => name.into(),
            false => format!("{}.{name}", quote_identifier(self.schema_name(schema))),
        };
        let [left, right] = ["oprleft", "oprright"]
            .map(|side| self.object_name(Type::REGTYPE, operator.oid(side)).unwrap_or("NONE".into()));
        Some(if with_operands { format!("{name}({left},{right})") } else { name })
    }

    fn operator_named(&self, text: &str) -> Result<Oid> {
        let (name, types) = name_and_types(text);
        let (schema, symbol) = name
            .trim()
            .rsplit_once('.')
            .map_or((None, name.trim()), |(schema, symbol)| (Some(schema), symbol));
        let types = types.map(|list| self.types_named(list)).transpose()?;
        let is_meant = |it: &Entry| {
            self.home_of(*it).is_some_and(|home| {
                schema.map_or(self.is_on_path(home), |name| name == self.schema_name(home))
            }) && types.as_ref().is_none_or(|types| *types == [it.oid("oprleft"), it.oid("oprright")])
        };
        match Vec::from_iter(OPERATORS.named(symbol).filter(is_meant))[..] {
            [only] => Ok(only.oid("oid")),
            [] => Err(Error::new(code::UNDEFINED_FUNCTION, format!("operator does not exist: {text}"))),
            _ => Err(Error::new(code::AMBIGUOUS_FUNCTION, format!("more than one operator named {text}"))),
        }
    }

    /// Those in this schema, or along the search path. A built-in one hides any later one with the same inputs.
    pub(super) fn routines_named(&self, schema: Option<&str>, name: &str) -> Vec<Rc<Routine>> {
        let is_reached = |routine: &Rc<Routine>| match schema {
            Some(schema) => self.schema_name(routine.schema) == schema,
            None => self.is_on_path(routine.schema),
        };
        let built_in = FUNCTIONS.named(name).filter_map(|it| self.as_routine(it)).filter(is_reached);
        let own =
            self.catalog.overloads(Name { schema, ..Name::bare(name) }, &self.path).into_iter().cloned();
        let mut signatures = std::collections::BTreeSet::new();
        built_in
            .chain(own)
            .filter(|it| signatures.insert(Vec::from_iter(it.inputs().map(parameter_type))))
            .collect()
    }

    pub(super) fn is_on_path(&self, schema: Oid) -> bool {
        schema == PG_CATALOG || self.path.iter().any(|it| it == self.schema_name(schema))
    }

    /// The one that `name` or `name(types)` means.
    fn built_in_function(&self, text: &str) -> Result<Option<Oid>> {
        let (name, types) = name_and_types(text);
        let parts = split_identifiers(name, '.');
        let name = Name::from_parts(&Vec::from_iter(parts.iter().map(String::as_str)))?;
        let mut found = self.routines_named(name.schema, name.name);
        if let Some(types) = types.filter(|_| !found.is_empty()) {
            let types = self.types_named(types)?;
            found.retain(|routine| routine.inputs().map(parameter_type).eq(types.iter().copied()));
        }
        if found.len() > 1 {
            return Err(Error::new(
                code::AMBIGUOUS_FUNCTION,
                format!("more than one function named \"{name}\""),
            ));
        }
        Ok(found.first().map(|routine| routine.oid))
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
