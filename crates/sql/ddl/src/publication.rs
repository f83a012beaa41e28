//! CREATE, ALTER and DROP PUBLICATION.

use std::collections::BTreeSet;

use catalog::{Oid, Publication, PublishedAction};
use parser::{ast, boolean_option, refuse, required, split_identifiers, syntax_error, text_option, unpack};
use types::{Error, Result, code};

use super::Editor;

/// What a statement lists.
#[derive(Default)]
struct Members {
    tables: BTreeSet<Oid>,
    schemas: BTreeSet<Oid>,
}

impl Editor<'_> {
    pub(super) fn create_publication(&mut self, create: &ast::CreatePublicationStmt) -> Result<&'static str> {
        if create.for_all_tables {
            self.require_superuser("create FOR ALL TABLES publication")?;
        }
        self.check_publication_is_new(&create.pubname)?;
        let Members { tables, schemas } = self.members(&create.pubobjects, false)?;
        let mut publication = Publication {
            oid: self.catalog.allocate_oid(),
            database: self.catalog.database,
            name: create.pubname.clone(),
            has_all_tables: create.for_all_tables,
            tables,
            schemas,
            actions: PublishedAction::ALL.map(|(action, _)| action).into(),
            is_via_root: false,
        };
        configure(&mut publication, &create.options)?;
        self.catalog.put(publication);
        Ok("CREATE PUBLICATION")
    }

    pub(super) fn alter_publication(&mut self, alter: &ast::AlterPublicationStmt) -> Result<&'static str> {
        let mut publication = self.own_publication(&alter.pubname)?;
        configure(&mut publication, &alter.options)?;
        if !alter.pubobjects.is_empty() {
            self.change_members(&mut publication, alter)?;
        }
        self.catalog.put(publication);
        Ok("ALTER PUBLICATION")
    }

    fn change_members(&self, publication: &mut Publication, alter: &ast::AlterPublicationStmt) -> Result<()> {
        let name = &publication.name;
        if publication.has_all_tables {
            let message = format!("publication \"{name}\" is defined as FOR ALL TABLES");
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        let is_dropping = alter.action() == ast::AlterPublicationAction::ApDropObjects;
        let listed = self.members(&alter.pubobjects, is_dropping)?;
        for (kind, members, listed) in [
            ("relation", &mut publication.tables, listed.tables),
            ("schema", &mut publication.schemas, listed.schemas),
        ] {
            if alter.action() == ast::AlterPublicationAction::ApSetObjects {
                members.clear();
            }
            for oid in listed {
                let (code, complaint) = match is_dropping {
                    true if !members.remove(&oid) => (code::UNDEFINED_OBJECT, "is not part of"),
                    false if !members.insert(oid) => (code::DUPLICATE_OBJECT, "is already member of"),
                    _ => continue,
                };
                let member = self.catalog.get(oid).map_or("", |object| object.identity().2);
                return Err(Error::new(
                    code,
                    format!("{kind} \"{member}\" {complaint} publication \"{name}\""),
                ));
            }
        }
        Ok(())
    }

    pub(super) fn rename_publication(&mut self, rename: &ast::RenameStmt) -> Result<&'static str> {
        let publication = self.own_publication(&unpack!(required(&rename.object)?, String)?.sval)?;
        self.check_publication_is_new(&rename.newname)?;
        self.catalog.put(Publication { name: rename.newname.clone(), ..publication });
        Ok("ALTER PUBLICATION")
    }

    pub(super) fn change_publication_owner(&mut self, alter: &ast::AlterOwnerStmt) -> Result<&'static str> {
        let publication = self.own_publication(&unpack!(required(&alter.object)?, String)?.sval)?;
        let owner = self.new_owner(required(&alter.newowner)?)?;
        // As in PostgreSQL, what only a superuser may publish only a superuser may own.
        let is_broad = publication.has_all_tables || !publication.schemas.is_empty();
        if is_broad && !self.catalog.is_superuser(owner) {
            return Err(catalog::denied("the owner of such a publication must be a superuser"));
        }
        if self.require_superuser("give it away").is_err() {
            self.catalog.require(owner, catalog::Privileges::CREATE, self.catalog.database)?;
        }
        self.give(publication.oid, owner)?;
        Ok("ALTER PUBLICATION")
    }

    pub(super) fn drop_publications(&mut self, drop: &ast::DropStmt) -> Result<&'static str> {
        for name in parser::strings(&drop.objects)? {
            match self.catalog.publication(name) {
                Err(missing) if drop.missing_ok => {
                    self.context.notice(format!("{}, skipping", missing.message))
                }
                _ => self.catalog.remove(self.own_publication(name)?.oid),
            }
        }
        Ok("DROP PUBLICATION")
    }

    /// A copy to edit, and then to put back. Only its owner may.
    fn own_publication(&self, name: &str) -> Result<Publication> {
        let ((actor, before), publication) = (self.actor(), self.catalog.publication(name)?.clone());
        before.require_ownership(actor, &publication.clone().into()).map(|()| publication)
    }

    fn check_publication_is_new(&self, name: &str) -> Result<()> {
        match self.catalog.publication(name) {
            Ok(_) => {
                Err(Error::new(code::DUPLICATE_OBJECT, format!("publication \"{name}\" already exists")))
            }
            Err(_) => Ok(()),
        }
    }

    /// A table may be published only by its owner, and a whole schema only by a superuser.
    fn members(&self, listed: &[ast::Node], is_dropping: bool) -> Result<Members> {
        let mut members = Members::default();
        for member in listed {
            let member = unpack!(member, PublicationObjSpec)?;
            if let Some(table) = &member.pubtable {
                refuse([
                    (table.where_clause.is_some(), "a row filter in a publication"),
                    (!table.columns.is_empty(), "a column list in a publication"),
                ])?;
                let table = self.own_table(required(&table.relation)?)?;
                // PostgreSQL could not restore a dump in which a publication names an unlogged table.
                if !is_dropping && (self.catalog.is_temporary(table.schema) || table.options.is_unlogged) {
                    let kind = if table.options.is_unlogged { "unlogged" } else { "temporary" };
                    let message = format!("cannot add {kind} table \"{}\" to a publication", table.name);
                    return Err(Error::new(code::INVALID_PARAMETER_VALUE, message));
                }
                members.tables.insert(table.oid);
                continue;
            }
            self.require_superuser("publish the tables of a schema")?;
            members.schemas.insert(match member.pubobjtype() {
                ast::PublicationObjSpecType::PublicationobjTablesInCurSchema => {
                    self.catalog.schema_oid(&self.current_schema()?)?
                }
                _ => self.catalog.schema_oid(&member.name)?,
            });
        }
        Ok(members)
    }
}

fn configure(publication: &mut Publication, options: &[ast::Node]) -> Result<()> {
    for option in options {
        let option = unpack!(option, DefElem)?;
        match option.defname.as_str() {
            "publish" => {
                let names = split_identifiers(&text_option(option)?, ',');
                let names = names.iter().filter(|name| !name.is_empty());
                publication.actions = names.map(|name| action_named(name)).collect::<Result<_>>()?;
            }
            "publish_via_partition_root" => publication.is_via_root = boolean_option(option)?,
            other => return Err(syntax_error(format!("unrecognized publication parameter: \"{other}\""))),
        }
    }
    Ok(())
}

fn action_named(name: &str) -> Result<PublishedAction> {
    let known = PublishedAction::ALL.into_iter().find(|(_, known)| *known == name);
    let unknown =
        || syntax_error(format!("unrecognized value for publication option \"publish\": \"{name}\""));
    known.map(|(action, _)| action).ok_or_else(unknown)
}
