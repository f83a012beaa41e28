//! Views, schemas, enums and comments.

use std::rc::Rc;

use catalog::{CheckOption, Definition, Object, Routine, Schema, Sql, UserType, View, ViewSecurity};
use parser::{Name, ast, refuse, required, statement_text, strings, syntax_error};
use types::{Error, Result, code};

use super::Editor;
use super::drop::{missing, object_name};
use super::routine::is_routine_kind;
use super::temporary::TEMPORARY;

/// The ranks of an enum's labels start this far apart, so that labels can be added between them.
const RANK_GAP: i64 = 1 << 32;

impl Editor<'_> {
    pub(super) fn create_view(&mut self, create: &ast::ViewStmt) -> Result<&'static str> {
        let check = match create.with_check_option() {
            ast::ViewCheckOption::LocalCheckOption => Some(CheckOption::Local),
            ast::ViewCheckOption::CascadedCheckOption => Some(CheckOption::Cascaded),
            _ => None,
        };
        let mut security = ViewSecurity { check, ..ViewSecurity::default() };
        super::policy::change_view_options(&mut security, &create.options, false)?;
        let view = self.resolved_view(required(&create.view)?, required(&create.query)?, &create.aliases)?;
        self.place_view(View { security, ..view }, create).map(|()| "CREATE VIEW")
    }

    /// It has no oid and no schema yet.
    pub(super) fn resolved_view(
        &self,
        relation: &ast::RangeVar,
        query: &ast::Node,
        aliases: &[ast::Node],
    ) -> Result<View> {
        let (query, asked_rules) = planner::bind::unmarked_query(required(&query.node)?);
        let mut columns = self.binder().by_rules(asked_rules).describe_view(query)?;
        let aliases = strings(aliases)?;
        if aliases.len() > columns.len() {
            return Err(syntax_error("CREATE VIEW specifies more column names than columns"));
        }
        columns.iter_mut().zip(aliases).for_each(|(column, name)| column.name = name.into());
        if let Some(place) = (0..columns.len())
            .find(|&place| columns[..place].iter().any(|other| other.name == columns[place].name))
        {
            return Err(Error::new(
                code::DUPLICATE_COLUMN,
                format!("column \"{}\" specified more than once", columns[place].name),
            ));
        }
        let (name, query) =
            (relation.relname.clone(), Sql { asked_rules, ..Sql::draft(&statement_text(query)?) });
        let mut view = Object::from(View {
            oid: 0,
            schema: 0,
            name,
            query,
            columns,
            comment: None,
            security: Default::default(),
        });
        self.resolver()?.object(&mut view)?;
        let Object::View(view) = view else { unreachable!("it was made as a view") };
        Ok(Rc::unwrap_or_clone(view))
    }

    fn place_view(&mut self, mut view: View, create: &ast::ViewStmt) -> Result<()> {
        let mut relation = required(&create.view)?.clone();
        let is_temporary =
            |oid| self.catalog.get(oid).is_some_and(|it| self.catalog.is_temporary(it.identity().1));
        if relation.relpersistence != TEMPORARY && view.sources().any(|source| is_temporary(source.oid)) {
            self.context.notice(format!("view \"{}\" will be a temporary view", relation.relname));
            relation.relpersistence = TEMPORARY.into();
        }
        let schema = self.schema_for_relation(&relation)?;
        let oid = match self.catalog.named(schema, &relation.relname) {
            Some(Object::View(old)) if create.replace => {
                self.require_own(old.oid)?;
                self.require(catalog::Privileges::CREATE, schema)?;
                let kept = old.columns.iter().zip(&view.columns).filter(|(old, new)| {
                    old.name == new.name
                        && (old.ty, old.modifier, old.collation) == (new.ty, new.modifier, new.collation)
                });
                let mut is_alike = kept.count() == old.columns.len();
                for place in 0..old.columns.len() {
                    is_alike = is_alike && self.binder().have_same_domain([old, &view], place)?;
                }
                if !is_alike {
                    return Err(Error::new(
                        code::INVALID_TABLE_DEFINITION,
                        "cannot drop, rename or retype columns of a view",
                    ));
                }
                if view.sources().any(|source| self.reads_view(source.oid, old.oid)) {
                    return Err(Error::new(
                        code::INVALID_OBJECT_DEFINITION,
                        format!("view \"{}\" would read itself", old.name),
                    ));
                }
                // A dump may comment on a view before it gives the view its query.
                view.comment.clone_from(&old.comment);
                view.columns
                    .iter_mut()
                    .zip(&old.columns)
                    .for_each(|(new, old)| new.comment = old.comment.clone());
                old.oid
            }
            _ => self.place_for(&relation, false).map(|_| self.catalog.allocate_oid())?,
        };
        self.put_view(View { oid, schema, ..view })
    }

    fn reads_view(&self, relation: u32, view: u32) -> bool {
        relation == view
            || matches!(self.catalog.get(relation), Some(Object::View(own)) if own.sources().any(|source| self.reads_view(source.oid, view)))
    }

    pub(super) fn create_schema(&mut self, create: &ast::CreateSchemaStmt) -> Result<&'static str> {
        refuse([(!create.schema_elts.is_empty(), "CREATE SCHEMA with statements within it")])?;
        let name = match &create.authrole {
            Some(owner) if create.schemaname.is_empty() => &owner.rolename,
            _ => &create.schemaname,
        };
        refuse([(name.is_empty(), "naming a schema by CURRENT_ROLE and the like")])?;
        check_schema_name(name)?;
        if self.is_free(0, name, create.if_not_exists)? {
            let oid = self.catalog.allocate_oid();
            self.catalog.put(Schema::new(oid, self.catalog.database, name));
            if let Some(owner) = &create.authrole {
                self.give(oid, self.new_owner(owner)?)?;
            }
        }
        Ok("CREATE SCHEMA")
    }

    pub(super) fn create_enum(&mut self, create: &ast::CreateEnumStmt) -> Result<&'static str> {
        let mut labels = Vec::new();
        for label in strings(&create.vals)? {
            let end = labels.len();
            insert_label(&mut labels, end, label)?;
        }
        let ty = self.new_type(Name::from_nodes(&create.type_name)?, Definition::Enum(labels))?;
        self.catalog.put(ty);
        Ok("CREATE TYPE")
    }

    pub(super) fn alter_enum(&mut self, alter: &ast::AlterEnumStmt) -> Result<&'static str> {
        let name = Name::from_nodes(&alter.type_name)?;
        let ty = self.own_type(ast::ObjectType::ObjectType, name)?;
        let Definition::Enum(mut labels) = ty.definition else { return Err(super::wrong_kind(name, "enum")) };
        let place_of = |label: &str| {
            let place = labels.iter().position(|known| known.1 == label);
            place.ok_or_else(|| {
                Error::new(
                    code::INVALID_PARAMETER_VALUE,
                    format!("\"{label}\" is not an existing enum label"),
                )
            })
        };
        if !alter.old_val.is_empty() {
            let place = place_of(&alter.old_val)?;
            check_label_is_new(&labels, &alter.new_val)?;
            labels[place].1.clone_from(&alter.new_val);
        } else if !(alter.skip_if_new_val_exists && place_of(&alter.new_val).is_ok()) {
            let place = match alter.new_val_neighbor.as_str() {
                "" => labels.len(),
                neighbour => place_of(neighbour)? + usize::from(alter.new_val_is_after),
            };
            insert_label(&mut labels, place, &alter.new_val)?;
            self.new_label = Some((ty.oid, labels[place].0));
        }
        self.catalog.put(UserType { definition: Definition::Enum(labels), ..ty });
        Ok("ALTER TYPE")
    }

    pub(super) fn comment(&mut self, statement: &ast::CommentStmt) -> Result<&'static str> {
        let (subject, text) =
            (required(&statement.object)?, Some(statement.comment.clone()).filter(|it| !it.is_empty()));
        if statement.objtype() == ast::ObjectType::ObjectTrigger {
            return self.comment_on_trigger(subject, text).map(|()| "COMMENT");
        } else if statement.objtype() == ast::ObjectType::ObjectPolicy {
            return self.comment_on_policy(subject, text).map(|()| "COMMENT");
        } else if is_routine_kind(statement.objtype()) {
            self.catalog.put(Routine { comment: text, ..self.own_routine(statement.objtype(), subject)? });
            return Ok("COMMENT");
        }
        let mut parts = object_name(subject)?;
        if statement.objtype() == ast::ObjectType::ObjectExtension {
            return self.comment_on_extension(&parts.concat(), text).map(|()| "COMMENT");
        } else if statement.objtype() == ast::ObjectType::ObjectTsconfiguration {
            return self.comment_on_configuration(Name::from_parts(&parts)?, text).map(|()| "COMMENT");
        }
        let (kind, part) = match statement.objtype() {
            ast::ObjectType::ObjectColumn | ast::ObjectType::ObjectTabconstraint => {
                (ast::ObjectType::ObjectTable, parts.pop())
            }
            kind => (kind, None),
        };
        let name = Name::from_parts(&parts)?;
        let view =
            self.find(name).filter(|object| part.is_some() && object.kind().ends_with("view")).cloned();
        let mut object =
            view.map_or_else(|| self.object(kind, name)?.ok_or_else(|| missing(kind, name)), Ok)?;
        let comment = match &mut object {
            Object::Table(table) if statement.objtype() == ast::ObjectType::ObjectTabconstraint => {
                let oid = super::alter::constraint_oid(table, part.unwrap_or_default())?;
                Rc::make_mut(table).constraint_comments.entry(oid).or_default()
            }
            Object::View(view) if let Some(part) = part => {
                let column = Rc::make_mut(view).columns.iter_mut().find(|column| column.name == part);
                &mut column
                    .ok_or_else(|| {
                        Error::new(code::UNDEFINED_COLUMN, format!("column \"{part}\" does not exist"))
                    })?
                    .comment
            }
            Object::Table(table) => {
                let (place, table) =
                    (part.map(|name| table.place_of(name)).transpose()?, Rc::make_mut(table));
                match (place, table.indexes.iter_mut().find(|index| index.name == name.name)) {
                    (Some(place), _) => &mut table.columns[place].comment,
                    (_, Some(index)) => &mut index.comment,
                    _ => &mut table.comment,
                }
            }
            Object::Schema(schema) => &mut Rc::make_mut(schema).comment,
            Object::View(view) => &mut Rc::make_mut(view).comment,
            Object::Sequence(sequence) => &mut Rc::make_mut(sequence).comment,
            Object::Type(ty) => &mut Rc::make_mut(ty).comment,
            Object::Role(_) | Object::Database(_) | Object::Routine(_) | Object::Publication(_) => {
                return Err(Error::unsupported("a comment on this"));
            }
        };
        *comment = text;
        self.catalog.put(object);
        Ok("COMMENT")
    }
}

pub fn check_schema_name(name: &str) -> Result<()> {
    let is_reserved = name.starts_with("pg_") || name == "information_schema";
    if is_reserved {
        Err(Error::new(code::RESERVED_NAME, format!("unacceptable schema name \"{name}\"")))
    } else {
        Ok(())
    }
}

fn check_label_is_new(labels: &[(i64, String)], label: &str) -> Result<()> {
    const LONGEST_LABEL_BYTES: usize = 63;
    if label.len() > LONGEST_LABEL_BYTES {
        return Err(Error::new(code::INVALID_NAME, format!("invalid enum label \"{label}\"")));
    }
    governor::work(labels.len());
    let exists = labels.iter().any(|known| known.1 == label);
    if exists {
        Err(Error::new(code::DUPLICATE_OBJECT, format!("enum label \"{label}\" already exists")))
    } else {
        Ok(())
    }
}

fn insert_label(labels: &mut Vec<(i64, String)>, place: usize, label: &str) -> Result<()> {
    check_label_is_new(labels, label)?;
    let rank_at = |place: Option<usize>| labels.get(place?).map(|label| label.0);
    let rank = match (rank_at(place.checked_sub(1)), rank_at(Some(place))) {
        (Some(before), Some(after)) if after - before < 2 => {
            return Err(Error::unsupported("adding yet another label between these two"));
        }
        (Some(before), Some(after)) => before.midpoint(after),
        (None, Some(after)) => after - RANK_GAP,
        (before, None) => before.unwrap_or(0) + RANK_GAP,
    };
    labels.insert(place, (rank, label.into()));
    Ok(())
}
