//! Strings that name objects, such as `'mood'::regtype`.

use catalog::{Oid, system};
use parser::{Name, Syntax, parse, parse_expression, required, split_identifiers, syntax_error, unpack};
use types::{Environment, Error, Result, Type, code};

use super::Binder;

/// Reads such strings by a binder's catalog and search path, where there is no session to ask.
pub(super) struct ObjectNames<'a>(pub Binder<'a>);

impl Binder<'_> {
    /// Of a type or a domain.
    pub fn type_oid(&self, text: &str) -> Result<Oid> {
        let Some(Syntax::TypeCast(cast)) = parse_expression(&format!("NULL::{text}"))?.node else {
            return Err(syntax_error(format!("invalid type name \"{text}\"")));
        };
        let name = Name::from_nodes(&required(&cast.type_name)?.names)?;
        let pseudo = Type::from_name(name.name).filter(|ty| ty.array().is_none());
        if let (Some(ty), None | Some("pg_catalog")) = (pseudo, name.schema) {
            return Ok(ty.oid());
        }
        let declared = self.declared_column("", required(&cast.type_name)?)?;
        Ok(declared.domain.unwrap_or(declared.ty.oid()))
    }

    /// Of the user's routine that `name` or `name(types)` means.
    pub fn routine_oid(&self, text: &str) -> Result<Option<Oid>> {
        let parts = split_identifiers(text.split('(').next().unwrap_or_default(), '.');
        let name = Name::from_parts(&parts.iter().map(String::as_str).collect::<Vec<_>>())?;
        let mut found = self.catalog.overloads(name, &self.search_path);
        if !found.is_empty()
            && let [Syntax::DropStmt(statement)] = &parse(&format!("DROP FUNCTION {text}"))?[..]
            && let written = unpack!(statement.objects[0], ObjectWithArgs)?
            && !written.args_unspecified
        {
            let types = written.objargs.iter().map(|node| Ok(self.type_name(unpack!(node, TypeName)?)?.0));
            let types = types.collect::<Result<Vec<Type>>>()?;
            found.retain(|routine| routine.inputs().map(|it| it.ty).eq(types.iter().copied()));
        }
        let ambiguous =
            || Error::new(code::AMBIGUOUS_FUNCTION, format!("more than one function named \"{name}\""));
        if found.len() > 1 { Err(ambiguous()) } else { Ok(found.first().map(|routine| routine.oid)) }
    }
}

impl Environment for ObjectNames<'_> {
    fn transaction_time(&self) -> i64 {
        self.0.context.transaction_time()
    }

    fn random(&self) -> u64 {
        self.0.context.random()
    }

    fn object_oid(&self, kind: Type, text: &str) -> Result<Oid> {
        let (binder, name) = (&self.0, split_identifiers(text, '.').join("."));
        let found = match kind {
            Type::REGCLASS => return system::relation_oid(binder.catalog, &binder.search_path, text),
            Type::REGTYPE => return binder.type_oid(text),
            Type::REGNAMESPACE => return binder.catalog.schema_oid(&name),
            Type::REGCONFIG | Type::REGDICTIONARY => {
                return Ok(binder.catalog.search_object_named(kind, text, &binder.search_path)?.oid);
            }
            Type::REGROLE => binder.catalog.role_named(&name).map(|role| role.oid),
            _ => binder.routine_oid(text)?,
        };
        found.ok_or_else(|| Error::new(code::UNDEFINED_OBJECT, format!("\"{name}\" does not exist")))
    }
}
