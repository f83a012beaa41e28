//! Composite types and domains.

use catalog::{
    Check, Column, Definition, Domain, DomainConstraint, Meaning, Object, Oid, Sql, Table, UserType,
};
use parser::{Name, ast, refuse, required, syntax_error, unpack};
use types::{Error, Result, code};

use super::constraint::add_check;
use super::drop::missing;
use super::table::check_column_type;
use super::text::draft;
use super::{Editor, Task};

impl Editor<'_> {
    pub(super) fn new_type(&mut self, name: Name, definition: Definition) -> Result<UserType> {
        let schema = self.schema_for(name)?;
        self.is_free(schema, name.name, false)
            .map_err(|_| Error::new(code::DUPLICATE_OBJECT, format!("type \"{name}\" already exists")))?;
        Ok(UserType {
            oid: self.catalog.allocate_oid(),
            schema,
            name: name.name.into(),
            definition,
            comment: None,
        })
    }

    pub(super) fn own_type(&self, kind: ast::ObjectType, name: Name) -> Result<UserType> {
        match self.object(kind, name)? {
            Some(Object::Type(ty)) => Ok(UserType::clone(&ty)),
            _ => Err(missing(kind, name)),
        }
    }

    /// A column, a field or the base of a domain, as far as its type and collation go.
    pub(super) fn declared_column(
        &self,
        name: &str,
        ty: &Option<ast::TypeName>,
        collation: &Option<Box<ast::CollateClause>>,
    ) -> Result<Column> {
        let mut column = self.binder().declared_column(name, required(ty)?)?;
        if let Some(clause) = collation {
            column.collation = self.binder().collation_named(&clause.collname, column.ty)?;
        }
        self.check_storable(&column).map(|()| column)
    }

    /// Stored values keep the shape that they had, so their type must be one whose shape cannot change.
    pub(super) fn check_storable(&self, column: &Column) -> Result<()> {
        check_column_type(&column.name, column.ty)?;
        let is_of_relation = column.ty.user_id().is_some_and(|oid| self.catalog.user_type(oid).is_none());
        refuse([(is_of_relation, "storing a table's row type")])
    }

    pub(super) fn create_composite(&mut self, create: &ast::CompositeTypeStmt) -> Result<&'static str> {
        let mut fields = Table::default();
        for definition in &create.coldeflist {
            super::table::push_column(&mut fields, self.declared_field(definition)?)?;
        }
        let ty =
            self.new_type(Name::of(required(&create.typevar)?), Definition::Composite(fields.columns))?;
        self.catalog.put(ty);
        Ok("CREATE TYPE")
    }

    fn declared_field(&self, definition: &ast::Node) -> Result<Column> {
        let definition = unpack!(definition, ColumnDef)?;
        let field =
            self.declared_column(&definition.colname, &definition.type_name, &definition.coll_clause)?;
        refuse([(
            field.domain.is_some() || definition.coll_clause.is_some(),
            "a domain or a collation in a composite type",
        )])?;
        Ok(field)
    }

    /// Stored values keep their shape, so only routines may have the type.
    pub(super) fn alter_attributes(&mut self, name: Name, commands: &[&ast::AlterTableCmd]) -> Result<()> {
        let mut ty = self.own_type(ast::ObjectType::ObjectType, name)?;
        let Definition::Composite(columns) = ty.definition else {
            return Err(super::wrong_kind(name, "composite type"));
        };
        let has_it = |column: &Column| column.user_types().any(|it| it == ty.oid);
        let leads_to_it = |&oid: &Oid| {
            oid == ty.oid
                || self.catalog.routine(oid).is_some_and(|it| it.foundations().any(|it| it == ty.oid))
        };
        let is_stored = self.catalog.objects().any(|object| {
            object.fields().into_iter().flatten().any(has_it) || object.named_in_sql().iter().any(leads_to_it)
        }) || self.catalog.user_types().flat_map(UserType::parts).any(has_it);
        refuse([(is_stored, "changing the attributes of a type that a column or a stored expression has")])?;

        let mut fields = Table { name: ty.name.clone(), columns, ..Table::default() };
        for command in commands {
            match (command.subtype(), fields.place_of(&command.name)) {
                (ast::AlterTableType::AtAddColumn, _) => {
                    super::table::push_column(&mut fields, self.declared_field(required(&command.def)?)?)
                        .map(drop)?
                }
                (_, Err(missing)) if command.missing_ok => {
                    self.context.notice(format!("{}, skipping", missing.message))
                }
                (ast::AlterTableType::AtDropColumn, place) => _ = fields.columns.remove(place?),
                (_, place) => {
                    fields.columns[place?] =
                        Column { name: command.name.clone(), ..self.declared_field(required(&command.def)?)? }
                }
            }
        }
        if fields.columns.iter().any(has_it) {
            return Err(Error::new(
                code::INVALID_TABLE_DEFINITION,
                format!("composite type {name} cannot be made a member of itself"),
            ));
        }
        ty.definition = Definition::Composite(fields.columns);
        self.catalog.put(ty);
        Ok(())
    }

    pub(super) fn create_domain(&mut self, create: &ast::CreateDomainStmt) -> Result<&'static str> {
        use ast::ConstrType::*;
        let base = self.declared_column(Domain::VALUE, &create.type_name, &create.coll_clause)?;
        let mut domain = Domain { base, checks: Vec::new() };
        let ty = self.new_type(Name::from_nodes(&create.domainname)?, Definition::Enum(Vec::new()))?;
        for constraint in &create.constraints {
            let constraint = unpack!(constraint, Constraint)?;
            match constraint.contype() {
                ConstrNull => {}
                ConstrNotnull => domain.base.not_null = true,
                ConstrDefault if domain.base.default.is_some() => {
                    return Err(syntax_error("multiple default expressions"));
                }
                ConstrDefault => domain.base.default = Some(draft(required(&constraint.raw_expr)?)?),
                _ => self.add_domain_check(&ty, &mut domain, constraint)?,
            }
        }
        self.catalog.put(UserType { definition: Definition::Domain(Box::new(domain)), ..ty });
        Ok("CREATE DOMAIN")
    }

    fn add_domain_check(
        &mut self,
        ty: &UserType,
        domain: &mut Domain,
        constraint: &ast::Constraint,
    ) -> Result<()> {
        if constraint.contype() != ast::ConstrType::ConstrCheck {
            return Err(syntax_error("this kind of constraint is not possible for domains"));
        }
        let mut table =
            Table { name: ty.name.clone(), checks: std::mem::take(&mut domain.checks), ..Table::default() };
        super::constraint::check_constraint_is_new(&table, &constraint.conname)?;
        let name = if constraint.conname.is_empty() {
            self.invent_name(&table, &[], "check")
        } else {
            constraint.conname.clone()
        };
        let expression = draft(required(&constraint.raw_expr)?)?;
        add_check(
            &mut table,
            Check {
                oid: self.catalog.allocate_oid(),
                name,
                expression,
                validated: !constraint.skip_validation,
                is_tentative: false,
                from_domain: None,
                options: Default::default(),
            },
        );
        domain.checks = table.checks;
        Ok(())
    }

    pub(super) fn alter_domain(&mut self, alter: &ast::AlterDomainStmt) -> Result<&'static str> {
        let ty = self.own_type(ast::ObjectType::ObjectDomain, Name::from_nodes(&alter.type_name)?)?;
        let mut domain = ty.domain().expect("it was found as a domain").clone();
        let validates =
            alter.subtype == "V" && domain.checks.iter().any(|it| it.name == alter.name && !it.validated);
        // The grammar names each form by a letter.
        match alter.subtype.as_str() {
            "T" => domain.base.default = alter.def.as_deref().map(draft).transpose()?,
            "N" | "O" => domain.base.not_null = alter.subtype == "O",
            "C" => self.add_domain_check(&ty, &mut domain, unpack!(required(&alter.def)?, Constraint)?)?,
            _ if !domain.checks.iter().any(|check| check.name == alter.name) => {
                let message =
                    format!("constraint \"{}\" of domain \"{}\" does not exist", alter.name, ty.name);
                if !alter.missing_ok {
                    return Err(Error::new(code::UNDEFINED_OBJECT, message));
                }
                self.context.notice(format!("{message}, skipping"));
            }
            "X" => domain.checks.retain(|check| check.name != alter.name),
            _ => domain.checks.iter_mut().for_each(|check| check.validated |= check.name == alter.name),
        }
        let (oid, mut altered) =
            (ty.oid, Object::from(UserType { definition: Definition::Domain(Box::new(domain)), ..ty }));
        self.catalog.put(altered.clone());
        self.resolver()?.object(&mut altered)?;
        self.catalog.put(altered);
        for mut table in self.catalog.tables().map(|table| Table::clone(table)).collect::<Vec<_>>() {
            let uses_it = |column: &Column| self.catalog.domains(column.domain).any(|(ty, _)| ty.oid == oid);
            let places: Vec<_> =
                table.visible().filter(|(_, column)| uses_it(column)).map(|(place, _)| place).collect();
            // Old values may have been copied even to a column that is newer than the check.
            for check in table.checks.iter_mut().filter(|it| validates && it.name == alter.name) {
                check.validated &= check.from_domain.is_none_or(|it| !places.contains(&it.column));
            }
            places.iter().try_for_each(|&place| self.copy_checks(&mut table, place, false))?;
            if !places.is_empty() {
                // Its writers spare old values by the domain's word, so they must notice even if the table stays as it is.
                self.elsewhere.redefined.extend(validates.then_some(table.oid));
                self.cascade_to(table);
            }
        }
        Ok("ALTER DOMAIN")
    }

    /// Gives a table the constraints that the domain of one of its columns now has, and has the new ones validated.
    pub(super) fn copy_domain_checks(&mut self, table: &mut Table, place: usize) -> Result<()> {
        self.copy_checks(table, place, true)
    }

    /// Only values that `enter` the domain now must pass its checks that are `NOT VALID`.
    fn copy_checks(&mut self, table: &mut Table, place: usize, enter: bool) -> Result<()> {
        let old: Vec<_> = table
            .checks
            .extract_if(.., |check| check.from_domain.is_some_and(|it| it.column == place))
            .collect();
        let (column, mut wanted) = (&table.columns[place], Vec::new());
        for (_, domain) in self.catalog.domains(column.domain) {
            if domain.base.not_null {
                // Unlike IS NOT NULL, this does not look into the fields of a record.
                wanted.push((
                    String::new(),
                    Sql::around("num_nulls(", Meaning::Column(place), ") = 0"),
                    true,
                ));
            }
            wanted.extend(
                domain
                    .checks
                    .iter()
                    .map(|it| (it.name.clone(), it.expression.moved(|_| place), it.validated || enter)),
            );
        }
        for (name, expression, is_valid) in wanted {
            let known = old.iter().find(|check| check.name == name && check.expression == expression);
            let oid: Oid = known.map_or_else(|| self.catalog.allocate_oid(), |check| check.oid);
            let was_valid = known.is_some_and(|check| check.validated);
            self.tasks.extend((is_valid && !was_valid).then_some(match name.is_empty() {
                true => Task::NotNull { table: table.oid, column: place, stand_in: None },
                false => Task::Validate { table: table.oid, constraint: oid, is_new: known.is_none() },
            }));
            let copied = Some(DomainConstraint { column: place, is_not_null: name.is_empty() });
            add_check(
                table,
                Check {
                    oid,
                    name,
                    expression,
                    validated: is_valid || was_valid,
                    is_tentative: false,
                    from_domain: copied,
                    options: Default::default(),
                },
            );
        }
        Ok(())
    }
}
