//! CREATE, ALTER and DROP TEXT SEARCH CONFIGURATION. Parsers, templates and dictionaries are only those built in.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use catalog::{Holder, Lookup, Object, Oid, Privileges, Schema, SearchConfiguration, denied};
use parser::{Name, ast, refuse, required, strings, unpack};
use planner::bind::Tracer;
use search::{Dictionary, TokenKind};
use types::{Error, Result, Type, code};

use super::Editor;
use super::drop::{depended_on, object_name};

pub const ALTER_TAG: &str = "ALTER TEXT SEARCH CONFIGURATION";

impl Editor<'_> {
    pub(super) fn create_search_configuration(&mut self, create: &ast::DefineStmt) -> Result<&'static str> {
        let [option] = &create.definition[..] else {
            return Err(parser::syntax_error("specify either PARSER or COPY"));
        };
        let option = unpack!(option, DefElem)?;
        let source = Name::from_parts(&object_name(required(&option.arg)?)?)?;
        let mapping = match option.defname.as_str() {
            "copy" => {
                self.catalog
                    .search_configuration(self.search_oid(Type::REGCONFIG, source)?)
                    .unwrap_or_default()
                    .mapping
            }
            "parser" => refuse([(source.name != "default", "a text search parser of one's own")])
                .map(|()| Arc::default())?,
            other => {
                return Err(parser::syntax_error(format!(
                    "text search configuration parameter \"{other}\" not recognized"
                )));
            }
        };
        let name = Name::from_nodes(&create.defnames)?;
        let schema = self.schema_for(name)?;
        refuse([(self.catalog.is_temporary(schema), "a text search configuration in a temporary schema")])?;
        self.require(Privileges::CREATE, schema)?;
        if self.catalog.search_configurations().any(|(home, it)| home.oid == schema && it.name == name.name) {
            return Err(Error::new(
                code::UNIQUE_VIOLATION,
                format!("text search configuration \"{name}\" already exists"),
            ));
        }
        let (oid, owner) = (self.catalog.allocate_oid(), self.context.role());
        let new = SearchConfiguration { oid, name: name.name.into(), owner, mapping, comment: None };
        self.edit_configurations(schema, |all| all.push(new));
        Ok("CREATE TEXT SEARCH CONFIGURATION")
    }

    pub(super) fn alter_search_mapping(
        &mut self,
        alter: &ast::AlterTsConfigurationStmt,
    ) -> Result<&'static str> {
        let (schema, mut configuration) = self.own_configuration(Name::from_nodes(&alter.cfgname)?)?;
        let dictionary = |node| self.search_oid(Type::REGDICTIONARY, Name::from_parts(&object_name(node)?)?);
        let dictionaries = alter.dicts.iter().map(dictionary).collect::<Result<Vec<_>>>()?;
        change_mapping(Arc::make_mut(&mut configuration.mapping), alter, &dictionaries)?;
        let oid = configuration.oid;
        self.put_configuration(schema, configuration);
        self.refill_users_of(oid).map(|()| ALTER_TAG)
    }

    /// PostgreSQL would leave such an index with entries that its rows no longer give.
    fn refill_users_of(&mut self, configuration: Oid) -> Result<()> {
        let tracer = Tracer::new(&self.catalog);
        for table in Vec::from_iter(self.catalog.tables().cloned()) {
            let object = Object::Table(table.clone());
            let is_user = |&index: &Oid| {
                let lookups = tracer.lookups(&object, Holder::Index(index));
                [Lookup::Configuration(configuration), Lookup::AnyConfiguration]
                    .iter()
                    .any(|it| lookups.contains(it))
            };
            let computed = table.indexes.iter().filter(|index| index.sql().next().is_some());
            let users = Vec::from_iter(computed.map(|index| index.oid).filter(is_user));
            self.cascaded.extend(users.first().map(|_| table.oid));
            self.refill(table.oid, &users)?;
        }
        Ok(())
    }

    pub(super) fn change_configuration_owner(&mut self, alter: &ast::AlterOwnerStmt) -> Result<&'static str> {
        let (schema, old) =
            self.own_configuration(Name::from_parts(&object_name(required(&alter.object)?)?)?)?;
        let owner = self.new_owner(required(&alter.newowner)?)?;
        self.put_configuration(schema, SearchConfiguration { owner, ..old });
        Ok(ALTER_TAG)
    }

    pub(super) fn comment_on_configuration(&mut self, name: Name, comment: Option<String>) -> Result<()> {
        let (schema, old) = self.own_configuration(name)?;
        self.put_configuration(schema, SearchConfiguration { comment, ..old });
        Ok(())
    }

    pub(super) fn drop_search_configurations(&mut self, drop: &ast::DropStmt) -> Result<&'static str> {
        for object in &drop.objects {
            match self.own_configuration(Name::from_parts(&object_name(object)?)?) {
                Ok((schema, it)) => {
                    self.drop_configuration(schema, &it, drop.behavior() == ast::DropBehavior::DropCascade)?
                }
                Err(missing) if drop.missing_ok && missing.code == code::UNDEFINED_OBJECT => {
                    self.context.notice(format!("{}, skipping", missing.message))
                }
                Err(error) => return Err(error),
            }
        }
        Ok("DROP TEXT SEARCH CONFIGURATION")
    }

    /// Drops the configurations that consult the dictionary `unaccent`, which goes with `what`.
    pub(super) fn drop_users_of_unaccent(&mut self, what: &str, cascade: bool) -> Result<()> {
        let uses_it = |it: &SearchConfiguration| {
            it.mapping.values().flatten().any(|&it| it == Dictionary::Unaccent.oid())
        };
        let users = self.catalog.search_configurations().filter(|it| uses_it(it.1));
        for (schema, user) in Vec::from_iter(users.map(|(schema, it)| (schema.oid, it.clone()))) {
            depended_on(cascade, what, &description(&user))?;
            self.drop_configuration(schema, &user, cascade)?;
        }
        Ok(())
    }

    fn drop_configuration(&mut self, schema: Oid, doomed: &SearchConfiguration, cascade: bool) -> Result<()> {
        self.edit_configurations(schema, |all| all.retain(|it| it.oid != doomed.oid));
        self.drop_uses(&description(doomed), &|sql| sql.foundations().contains(&doomed.oid), cascade, &[])
    }

    fn search_oid(&self, kind: Type, name: Name) -> Result<Oid> {
        let found = self.catalog.find_search_object(kind, name, &self.context.search_path())?;
        self.require(Privileges::USAGE, found.schema).map(|()| found.oid)
    }

    /// Its schema, and a copy to edit. Only its owner may.
    fn own_configuration(&self, name: Name) -> Result<(Oid, SearchConfiguration)> {
        let oid = self.search_oid(Type::REGCONFIG, name)?;
        let is_superuser = self.require_superuser("alter it").is_ok();
        let may = |owner| is_superuser || self.catalog.memberships(self.context.role()).contains(&owner);
        let found = self
            .catalog
            .search_configurations()
            .find(|(schema, it)| it.oid == oid && (may(it.owner) || self.drops_from_own(schema.oid)));
        let found = found
            .ok_or_else(|| denied(format!("must be owner of text search configuration {}", name.name)))?;
        Ok((found.0.oid, found.1.clone()))
    }

    fn put_configuration(&mut self, schema: Oid, new: SearchConfiguration) {
        self.edit_configurations(schema, |all| {
            all.retain(|it| it.oid != new.oid);
            all.push(new);
        });
    }

    fn edit_configurations(&mut self, schema: Oid, edit: impl FnOnce(&mut Vec<SearchConfiguration>)) {
        let Some(Object::Schema(schema)) = self.catalog.get(schema) else {
            unreachable!("{schema} is no schema")
        };
        let mut schema = Schema::clone(schema);
        edit(&mut schema.search_configurations);
        // The callers have checked the rights, of which owning the schema is none.
        self.cascaded.insert(schema.oid);
        self.catalog.put(schema);
    }
}

pub fn description(configuration: &SearchConfiguration) -> String {
    format!("text search configuration {}", configuration.name)
}

fn change_mapping(
    mapping: &mut BTreeMap<u8, Vec<Oid>>,
    alter: &ast::AlterTsConfigurationStmt,
    dictionaries: &[Oid],
) -> Result<()> {
    let all = || TokenKind::ALL.iter().map(|it| it.1).collect();
    for alias in
        BTreeSet::from_iter(if alter.tokentype.is_empty() { all() } else { strings(&alter.tokentype)? })
    {
        let unknown =
            || Error::new(code::INVALID_PARAMETER_VALUE, format!("token type \"{alias}\" does not exist"));
        let kind = TokenKind::ALL.iter().find(|it| it.1 == alias).ok_or_else(unknown)?.0 as u8;
        let fault =
            |code, fault| Err(Error::new(code, format!("mapping for token type \"{alias}\" {fault}")));
        match *dictionaries {
            [old, new] if alter.replace => {
                mapping.get_mut(&kind).into_iter().flatten().filter(|it| **it == old).for_each(|it| *it = new)
            }
            [] if !mapping.contains_key(&kind) && !alter.missing_ok => {
                return fault(code::UNDEFINED_OBJECT, "does not exist");
            }
            [] => _ = mapping.remove(&kind),
            _ if mapping.contains_key(&kind) && !alter.r#override => {
                return fault(code::UNIQUE_VIOLATION, "already exists");
            }
            _ => _ = mapping.insert(kind, dictionaries.to_vec()),
        }
    }
    Ok(())
}
