//! CREATE and DROP COLLATION.

use std::collections::BTreeMap;

use catalog::{Object, Oid, Privileges, Schema, UserCollation, denied};
use parser::{Name, Syntax, ast, refuse, required, text_option, unpack};
use types::{Collation, Error, Result, Type, code};

use super::Editor;
use super::drop::{depended_on, object_name};

impl Editor<'_> {
    pub(super) fn create_collation(&mut self, create: &ast::DefineStmt) -> Result<&'static str> {
        let (name, like) = (
            Name::from_nodes(&create.defnames)?,
            self.defined_collation(&create.definition)?.built_in().name(),
        );
        let schema = self.schema_for(name)?;
        refuse([(self.catalog.is_temporary(schema), "a collation in a temporary schema")])?;
        self.require(Privileges::CREATE, schema)?;
        let exists = format!("collation \"{name}\" already exists");
        if !self.catalog.collations().any(|(home, it)| home.oid == schema && it.name == name.name) {
            let number = self.catalog.allocate_oid();
            let new = UserCollation { number, name: name.name.into(), owner: self.context.role(), like };
            self.edit_collations(schema, |all| all.push(new));
        } else if create.if_not_exists {
            self.context.notice(format!("{exists}, skipping"));
        } else {
            return Err(Error::new(code::DUPLICATE_OBJECT, exists));
        }
        Ok("CREATE COLLATION")
    }

    fn defined_collation(&self, definition: &[ast::Node]) -> Result<Collation> {
        let invalid = |message: &str| Error::new(code::INVALID_OBJECT_DEFINITION, message);
        let mut options = BTreeMap::new();
        for option in definition {
            let option = unpack!(option, DefElem)?;
            let value = match (option.defname.as_str(), required(&required(&option.arg)?.node)?) {
                ("from", Syntax::List(name)) => {
                    return self
                        .binder()
                        .collation_named(&name.items, Type::TEXT)?
                        .ok_or_else(|| invalid("collation \"default\" cannot be copied"));
                }
                (_, Syntax::TypeName(word)) => parser::strings(&word.names)?.concat(),
                _ => text_option(option)?,
            };
            options.insert(option.defname.as_str(), value);
        }
        let [provider, locale, collate, ctype, deterministic, _] =
            ["provider", "locale", "lc_collate", "lc_ctype", "deterministic", "version"]
                .map(|name| options.remove(name));
        refuse([
            (!options.is_empty() || collate != ctype, "this option of a collation"),
            (
                deterministic.is_some_and(|it| parser::parse_boolean(&it) != Some(true)),
                "a nondeterministic collation",
            ),
        ])?;
        let locale = locale.or(collate).ok_or_else(|| invalid("parameter \"locale\" must be specified"))?;
        let suffix = match provider.as_deref() {
            Some("icu") => "-x-icu",
            None | Some("libc") => "",
            Some(other) => return Err(Error::unsupported(format_args!("the collation provider {other}"))),
        };
        Collation::named(&format!("{locale}{suffix}"))
            .map_err(|_| Error::unsupported(format_args!("the locale \"{locale}\"")))
    }

    pub(super) fn change_collation_owner(&mut self, alter: &ast::AlterOwnerStmt) -> Result<&'static str> {
        let ((schema, old), owner) =
            (self.own_collation(required(&alter.object)?)?, self.new_owner(required(&alter.newowner)?)?);
        self.edit_collations(schema, |all| {
            all.iter_mut().filter(|it| **it == old).for_each(|it| it.owner = owner)
        });
        Ok("ALTER COLLATION")
    }

    pub(super) fn drop_collations(&mut self, drop: &ast::DropStmt) -> Result<&'static str> {
        for written in &drop.objects {
            match self.own_collation(written) {
                Err(missing) if drop.missing_ok && missing.code == code::UNDEFINED_OBJECT => {
                    self.context.notice(format!("{}, skipping", missing.message))
                }
                found => {
                    let (schema, doomed) = found?;
                    self.require_unused_collation(
                        &doomed,
                        drop.behavior() == ast::DropBehavior::DropCascade,
                    )?;
                    self.edit_collations(schema, |all| all.retain(|it| *it != doomed));
                }
            }
        }
        Ok("DROP COLLATION")
    }

    pub(super) fn require_unused_collation(&self, doomed: &UserCollation, cascade: bool) -> Result<()> {
        let collation = doomed.collation();
        let Some(user) = self.catalog.objects().find(|it| it.collations().contains(&collation)) else {
            return Ok(());
        };
        depended_on(cascade, &format!("collation {}", doomed.name), &user.description())?;
        Err(Error::unsupported("dropping a collation together with the columns that have it"))
    }

    fn own_collation(&self, written: &ast::Node) -> Result<(Oid, UserCollation)> {
        let name = Name::from_parts(&object_name(written)?)?;
        let missing = || Error::new(code::UNDEFINED_OBJECT, format!("collation \"{name}\" does not exist"));
        let (schema, found) =
            self.catalog.find_collation(name, &self.context.search_path()).ok_or_else(missing)?;
        self.require(Privileges::USAGE, schema.oid)?;
        match self.catalog.acts_as(self.context.role(), found.owner) || self.drops_from_own(schema.oid) {
            true => Ok((schema.oid, found.clone())),
            false => Err(denied(format!("must be owner of collation {name}"))),
        }
    }

    fn edit_collations(&mut self, schema: Oid, edit: impl FnOnce(&mut Vec<UserCollation>)) {
        let Some(Object::Schema(schema)) = self.catalog.get(schema) else {
            unreachable!("{schema} is no schema")
        };
        let mut schema = Schema::clone(schema);
        edit(&mut schema.collations);
        // The callers have checked the rights, of which owning the schema is none.
        self.cascaded.insert(schema.oid);
        self.catalog.put(schema);
    }
}
