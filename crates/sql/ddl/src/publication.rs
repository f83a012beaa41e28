//! CREATE, ALTER and DROP PUBLICATION.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Column, Excerpt, Generated, Oid, Publication, PublishedAction, Table};
use parser::{ast, boolean_option, refuse, required, split_identifiers, syntax_error, text_option, unpack};
use types::{Error, Result, code};

use super::Editor;

/// What a statement lists.
#[derive(Default)]
struct Members {
    tables: BTreeSet<Oid>,
    schemas: BTreeSet<Oid>,
    excerpts: BTreeMap<Oid, Excerpt>,
}

impl Editor<'_> {
    pub(super) fn create_publication(&mut self, create: &ast::CreatePublicationStmt) -> Result<&'static str> {
        if create.for_all_tables {
            self.require_superuser("create FOR ALL TABLES publication")?;
        }
        self.check_publication_is_new(&create.pubname)?;
        let Members { tables, schemas, excerpts } = self.members(&create.pubobjects, false)?;
        let mut publication = Publication {
            oid: self.catalog.allocate_oid(),
            database: self.catalog.database,
            name: create.pubname.clone(),
            has_all_tables: create.for_all_tables,
            tables,
            schemas,
            actions: PublishedAction::ALL.map(|(action, _)| action).into(),
            is_via_root: false,
            excerpts,
        };
        configure(&mut publication, &create.options)?;
        self.put_publication(publication)?;
        Ok("CREATE PUBLICATION")
    }

    pub(super) fn alter_publication(&mut self, alter: &ast::AlterPublicationStmt) -> Result<&'static str> {
        let mut publication = self.own_publication(&alter.pubname)?;
        configure(&mut publication, &alter.options)?;
        if !alter.pubobjects.is_empty() {
            self.change_members(&mut publication, alter)?;
        }
        self.put_publication(publication)?;
        Ok("ALTER PUBLICATION")
    }

    fn put_publication(&mut self, publication: Publication) -> Result<()> {
        let is_partitioned = |oid: &Oid| matches!(self.catalog.get(*oid), Some(catalog::Object::Table(it)) if it.partitioning.is_some());
        let invalid = |message| Err(Error::new(code::INVALID_PARAMETER_VALUE, message));
        if !publication.is_via_root && publication.excerpts.keys().any(is_partitioned) {
            return invalid("a partitioned table's filter or column list needs publish_via_partition_root");
        } else if !publication.schemas.is_empty()
            && publication.excerpts.values().any(|it| !it.columns.is_empty())
        {
            return invalid("cannot use a column list in a publication of schemas");
        }
        self.catalog.put(publication);
        Ok(())
    }

    /// Whether a partition is published, and under which name, is told from its own schema alone.
    pub(super) fn require_whole_families_published(&self) -> Result<()> {
        let is_divided = |publication: &Publication| {
            let has = |table: &Table| publication.schemas.contains(&table.schema);
            governor::paced(self.catalog.tables()).any(|table| {
                table.ancestors.first().is_some_and(|&parent| has(self.catalog.table(parent)) != has(table))
                    && (publication.is_via_root || !publication.includes(table))
            })
        };
        refuse([(
            self.catalog.publications().filter(|it| !it.schemas.is_empty()).any(is_divided),
            "publishing only some of the schemas that a table and its partitions are in",
        )])
    }

    /// A change of a publication of schemas, and one that puts a partition in another schema than its parent's, must each
    /// see the other to be [refused](Self::require_whole_families_published). So if they overlap, only one commits.
    pub(super) fn order_publications_and_partitions(&self, before: &catalog::Catalog) {
        let strays = |catalog: &catalog::Catalog| {
            let homes = governor::paced(catalog.tables())
                .filter_map(|it| Some((it.oid, it.schema, catalog.table(*it.ancestors.first()?).schema)));
            BTreeSet::from_iter(homes.filter(|(_, own, parents)| own != parents))
        };
        let divides = !strays(&self.catalog).is_subset(&strays(before));
        let is_changed = |it: &Publication| before.get(it.oid) != self.catalog.get(it.oid);
        let publishes = self.catalog.publications().any(|it| !it.schemas.is_empty() && is_changed(it));
        let key = |name| context::catalog_store::name_key(self.context.database, name);
        let (dividing, publishing) = ("\0divided partitions", "\0published schemas");
        for (applies, ours, theirs) in [(divides, dividing, publishing), (publishes, publishing, dividing)] {
            if applies {
                let mut own_key = key(ours);
                own_key.extend(&protocol::codec::encode(&self.transaction.id()));
                self.transaction.touch(&own_key);
                self.transaction.require_range(protocol::KeyRange::with_prefix(key(theirs)));
            }
        }
    }

    fn excerpt(&self, table: &Table, written: &ast::PublicationTable) -> Result<Excerpt> {
        let mut excerpt = Excerpt {
            columns: BTreeSet::new(),
            filter: written.where_clause.as_deref().map(super::text::draft).transpose()?,
        };
        for name in parser::strings(&written.columns)? {
            let place = table.place_of(name)?;
            refuse([(
                table.columns[place].generated == Generated::Stored,
                "a generated column in a publication's list",
            )])?;
            if !excerpt.columns.insert(place) {
                return Err(Error::new(
                    code::DUPLICATE_OBJECT,
                    format!("duplicate column \"{name}\" in publication column list"),
                ));
            }
        }
        if let Some(sql) = &mut excerpt.filter {
            self.resolver()?.row_expression(
                table,
                "publication's filter",
                sql,
                &Column::new("", types::Type::BOOL, types::NO_MODIFIER),
            )?;
            let is_steady =
                self.binder().publication_filter(table, sql)?.volatility() == types::Volatility::Immutable;
            let has_own_type = table
                .visible()
                .any(|(place, it)| sql.names_column(place) && it.user_types().next().is_some());
            refuse([(
                !is_steady
                    || has_own_type
                    || sql.names_row()
                    || !sql.foundations().is_empty()
                    || sql.extensions().next().is_some(),
                "a publication's filter with more than columns, constants and built-in immutable functions",
            )])?;
        }
        Ok(excerpt)
    }

    /// Takes a table out of the publications that name its column `what`, which is being dropped.
    pub(super) fn unpublish_for_column(
        &mut self,
        table: Oid,
        place: usize,
        what: &str,
        cascade: bool,
    ) -> Result<()> {
        let names_it = |it: &&Publication| {
            it.excerpts.get(&table).is_some_and(|it| it.columns.contains(&place) || it.filters_by(place))
        };
        for mut publication in Vec::from_iter(self.catalog.publications().filter(names_it).cloned()) {
            super::drop::depended_on(cascade, what, &format!("publication {}", publication.name))?;
            publication.tables.remove(&table);
            publication.excerpts.remove(&table);
            self.cascaded.insert(publication.oid);
            self.catalog.put(publication);
        }
        Ok(())
    }

    fn change_members(&self, publication: &mut Publication, alter: &ast::AlterPublicationStmt) -> Result<()> {
        let name = &publication.name;
        if publication.has_all_tables {
            let message = format!("publication \"{name}\" is defined as FOR ALL TABLES");
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        let is_dropping = alter.action() == ast::AlterPublicationAction::ApDropObjects;
        let listed = self.members(&alter.pubobjects, is_dropping)?;
        if is_dropping && !listed.excerpts.is_empty() {
            return Err(syntax_error(
                "a table is removed from a publication without a filter or a column list",
            ));
        }
        publication.excerpts.retain(|table, _| {
            alter.action() != ast::AlterPublicationAction::ApSetObjects && !listed.tables.contains(table)
        });
        publication.excerpts.extend(listed.excerpts);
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
            if let Some(written) = &member.pubtable {
                let table = self.own_table(required(&written.relation)?)?;
                let excerpt = Some(self.excerpt(&table, written)?).filter(|it| *it != Excerpt::default());
                members.excerpts.extend(excerpt.map(|excerpt| (table.oid, excerpt)));
                // PostgreSQL could not restore a dump in which a publication names an unlogged table.
                if !is_dropping && (self.catalog.is_temporary(table.schema) || table.options.is_unlogged) {
                    let kind = if table.options.is_unlogged { "unlogged" } else { "temporary" };
                    let message = format!("cannot add {kind} table \"{}\" to a publication", table.name);
                    return Err(Error::new(code::INVALID_PARAMETER_VALUE, message));
                }
                if !members.tables.insert(table.oid) && members.excerpts.contains_key(&table.oid) {
                    return Err(Error::new(
                        code::DUPLICATE_OBJECT,
                        format!(
                            "conflicting or redundant filters or column lists for table \"{}\"",
                            table.name
                        ),
                    ));
                }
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
