//! CREATE EXTENSION and DROP EXTENSION, for those that are built in.

use catalog::{Holder, InstalledExtension, Object, Oid, Schema, Table};
use parser::{Name, ast, refuse, text_option, unpack};
use types::{Error, Extension, Result, code};

use super::Editor;
use super::drop::object_name;

/// Every database has it.
pub const PLPGSQL: &str = "plpgsql";

impl Editor<'_> {
    pub(super) fn create_extension(&mut self, create: &ast::CreateExtensionStmt) -> Result<&'static str> {
        let name = &create.extname;
        if name == PLPGSQL || self.catalog.extension(name).is_some() {
            let message = format!("extension \"{name}\" already exists");
            if !create.if_not_exists {
                return Err(Error::new(code::DUPLICATE_OBJECT, message));
            }
            self.context.notice(format!("{message}, skipping"));
            return Ok("CREATE EXTENSION");
        }
        let known = Extension::ALL.iter().find(|known| known.name == name);
        let known = known.ok_or_else(|| Error::unsupported(format_args!("the extension \"{name}\"")))?;
        self.require(catalog::Privileges::CREATE, self.catalog.database)?;
        let mut schema = None;
        for option in &create.options {
            let option = unpack!(option, DefElem)?;
            match option.defname.as_str() {
                // Its functions can be called as those of `pg_catalog` wherever it is.
                "schema" => schema = Some(text_option(option)?).filter(|schema| schema != "pg_catalog"),
                "new_version" => {
                    refuse([(text_option(option)? != known.version, "this version of an extension")])?
                }
                _ => {}
            }
        }
        let schema = self.schema_for(Name { schema: schema.as_deref(), ..Name::bare(name) })?;
        refuse([(self.catalog.is_temporary(schema), "an extension in a temporary schema")])?;
        let Some(Object::Schema(schema)) = self.catalog.get(schema) else {
            unreachable!("it was found as a schema")
        };
        let mut schema = Schema::clone(schema);
        schema.extensions.push(InstalledExtension {
            oid: self.catalog.allocate_oid(),
            name: name.clone(),
            comment: None,
        });
        self.catalog.put(schema);
        Ok("CREATE EXTENSION")
    }

    /// The schema that has this extension, to edit and then to put back.
    fn home_of_extension(&self, name: &str) -> Result<Schema> {
        let missing = || Error::new(code::UNDEFINED_OBJECT, format!("extension \"{name}\" does not exist"));
        Ok(self.catalog.extension(name).ok_or_else(missing)?.0.clone())
    }

    pub(super) fn drop_extensions(&mut self, drop: &ast::DropStmt) -> Result<&'static str> {
        for object in &drop.objects {
            let name = object_name(object)?.concat();
            refuse([(name == PLPGSQL, "dropping the language plpgsql")])?;
            match self.home_of_extension(&name) {
                Ok(mut schema) => {
                    schema.extensions.retain(|extension| extension.name != name);
                    self.catalog.put(schema);
                }
                Err(missing) if drop.missing_ok => {
                    // Only its removal from a schema shows that the role may cascade to what is not its own.
                    self.context.notice(format!("{}, skipping", missing.message));
                    continue;
                }
                Err(missing) => return Err(missing),
            }
            self.drop_users_of_extension(&name, drop.behavior() == ast::DropBehavior::DropCascade, &[])?;
        }
        Ok("DROP EXTENSION")
    }

    /// What is `doomed` anyway is no obstacle.
    pub(super) fn drop_users_of_extension(
        &mut self,
        name: &str,
        cascade: bool,
        doomed: &[Oid],
    ) -> Result<()> {
        let what = format!("extension {name}");
        let users = self
            .catalog
            .objects()
            .filter(|it| !matches!(it, Object::Table(_)) && it.extensions().contains(&name));
        let users = Vec::from_iter(users.map(Object::oid));
        let has_field =
            users.iter().filter_map(|&oid| self.catalog.user_type(oid)).any(|it| it.domain().is_none());
        refuse([(cascade && has_field, "dropping a field's type")])?;
        self.drop_dependants(&what, users, cascade, doomed)?;
        self.drop_columns(&what, |column| column.ty.extension() == Some(name), cascade)?;
        let indexes =
            self.catalog.tables().flat_map(|table| table.indexes.iter().map(|index| (table.oid, index)));
        let indexes = indexes.filter(|(_, index)| index.extensions().any(|it| it == name));
        for (table, index) in Vec::from_iter(indexes.map(|(table, index)| (table, index.oid))) {
            self.drop_holder(&what, Table::clone(self.catalog.table(table)), Holder::Index(index), cascade)?;
        }
        if name == "unaccent" {
            self.drop_users_of_unaccent(&what, cascade)?;
        }
        self.drop_uses(&what, &|sql| sql.extensions().any(|used| used == name), cascade, doomed)
    }

    pub(super) fn comment_on_extension(&mut self, name: &str, text: Option<String>) -> Result<()> {
        // Old dumps repeat the comment that it has anyway.
        if name != PLPGSQL {
            let mut schema = self.home_of_extension(name)?;
            schema
                .extensions
                .iter_mut()
                .filter(|it| it.name == name)
                .for_each(|it| it.comment = text.clone());
            self.catalog.put(schema);
        }
        Ok(())
    }
}
