//! The expressions and queries that the catalog keeps as text.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Column, ColumnState, Generated, IndexKind, KeySource, Object, Table, ViewSource};
use parser::{Syntax, ast, parse_expression, refuse};
use protocol::TableId;
use types::{Error, Result, Type, Volatility, code, quote_literal};

use super::scope::Relation;
use super::typing::check_comparable;
use super::{Binder, Moment, Output};
use crate::plan::expression::{Effect, Expr, Op};
use crate::plan::{IndexLayout, Layout};

impl Binder<'_> {
    pub(super) fn for_stored(&self, schema: catalog::Oid) -> Self {
        let (search_path, callees) = (self.catalog.path_for_stored(schema), self.callees.clone());
        Binder {
            search_path,
            callees,
            role: self.role.map(|_| self.context.role()),
            moments: self.moments,
            stored_depth: self.stored_depth + 1,
            ..Binder::new(self.context, self.catalog)
        }
    }

    /// Binds all the text of a table or a view, and returns its literals that depend on the time or its zone.
    pub fn check_stored(&self, object: &Object) -> Result<Vec<Moment>> {
        let moments = RefCell::default();
        let mut binder =
            Binder { moments: Some(&moments), ..Binder::new(self.context, self.catalog).unrestricted() };
        binder.callees = self.callees.clone();
        match object {
            Object::Table(table) => {
                binder.over_table(table).lay_out(table)?;
                table.columns.iter().try_for_each(|column| binder.default_value(table, column).map(drop))?;
            }
            Object::View(view) => _ = binder.view(view)?,
            Object::Type(ty) if let Some(domain) = ty.domain() => {
                binder.domain_checks(ty, domain)?;
                binder.default_value(&super::domain::as_table(ty, domain), &domain.base)?;
            }
            Object::Routine(routine) => {
                routine.inputs().try_for_each(|input| binder.default_argument(routine, input).map(drop))?;
            }
            _ => {}
        }
        Ok(moments.take())
    }

    /// Replaces `'today'`, and times without a zone, with what they mean here and now. A literal that
    /// is spelled the same may be text, so the binder is asked about each.
    pub fn fix_moments(&self, mut object: Object) -> Result<Object> {
        let mut moments = self.check_stored(&object)?;
        for moment in BTreeSet::from_iter(moments.clone()).into_iter().filter(|moment| moment.0 != moment.1) {
            let count = |moments: &[Moment]| moments.iter().filter(|other| **other == moment).count();
            let (written, fixed) = (quote_literal(&moment.0), quote_literal(&moment.1));
            for (which, text) in object.clone().texts_mut().into_iter().enumerate() {
                for (start, _) in text.rmatch_indices(&written) {
                    let mut edited = object.clone();
                    edited.texts_mut()[which].replace_range(start..start + written.len(), &fixed);
                    if let Some(left) =
                        self.check_stored(&edited).ok().filter(|left| count(left) < count(&moments))
                    {
                        (object, moments) = (edited, left);
                    }
                }
            }
        }
        Ok(object)
    }

    pub fn layout(&self, table: &Rc<Table>) -> Result<Rc<Layout>> {
        if let Some(layout) =
            self.catalog.derived::<Layout>(table.oid).filter(|known| Rc::ptr_eq(&known.table, table))
        {
            return Ok(layout);
        }
        let layout = Rc::new(self.over_table(table).lay_out(table)?);
        self.catalog.keep_derived(table.oid, layout.clone());
        Ok(layout)
    }

    /// A binder that sees only the columns of `table`, each in the slot of its place.
    pub fn over_table(&self, table: &Table) -> Self {
        let mut binder = self.for_stored(table.schema);
        let columns = binder.column_slots(table, &table.name);
        binder.levels.push(Default::default());
        binder.level().relations.push(Relation {
            name: table.name.as_str().into(),
            columns,
            ..Relation::default()
        });
        binder
    }

    fn lay_out(&mut self, table: &Rc<Table>) -> Result<Layout> {
        let mut indexes = Vec::new();
        for index in &table.indexes {
            let key = |key: &catalog::IndexKey| {
                let value = match &key.source {
                    KeySource::Column(place) => Expr::slot(*place, table.columns[*place].ty),
                    KeySource::Expression(text) => self.immutable("index expression", text)?,
                };
                refuse([(value.ty.element_or_self().is_record(), "an index on a composite type")])?;
                check_comparable(value.ty)?;
                let collation = match key.collation {
                    // The operator classes for patterns order by bytes.
                    _ if key.operator_class.is_some() => None,
                    Some(collation) => collation.if_it_orders(),
                    None => self.ordering_of(std::slice::from_ref(&value))?,
                };
                Ok((value.uncollated(), collation))
            };
            let (keys, mut collations): (_, Vec<_>) = index.keys.iter().map(key).collect::<Result<_>>()?;
            if collations.iter().all(Option::is_none) {
                collations = Vec::new();
            }
            let mut predicate = Vec::new();
            if let Some(text) = &index.predicate {
                let condition = self.immutable("index predicate", text)?;
                predicate = self.coerce_argument(condition, Type::BOOL, "WHERE")?.into_conjuncts();
            }
            if index.method == catalog::IndexMethod::Gin {
                predicate.insert(0, Expr::constant(false, Type::BOOL));
            }
            indexes.push(IndexLayout { storage: TableId(index.storage), keys, collations, predicate });
        }
        let check = |check: &catalog::Check| {
            let condition = self.row_expression("check constraint", &parse_expression(&check.expression)?)?;
            self.coerce_argument(condition, Type::BOOL, "CHECK")
        };
        let checks = table.checks.iter().map(check).collect::<Result<_>>()?;
        let mut generated = Vec::new();
        for (place, column) in table.visible().filter(|(_, column)| column.generated == Generated::Stored) {
            let value =
                self.immutable("generation expression", column.default.as_deref().unwrap_or("NULL"))?;
            if value.reads(|slot| table.columns[slot].generated == Generated::Stored) {
                return Err(Error::new(
                    code::INVALID_OBJECT_DEFINITION,
                    "a generated column cannot use another",
                ));
            }
            let value = self.assign(value, column)?;
            // Every update computes the column again, perhaps in another time zone.
            refuse([(
                self.moments.is_some() && value.volatility() != Volatility::Immutable,
                "a generated column whose conversion to its type depends on the session",
            )])?;
            generated.push((place, value));
        }
        let conditions = table.triggers.iter().map(|trigger| self.trigger_condition(table, trigger));
        let trigger_conditions = conditions.collect::<Result<_>>()?;
        let key = table.indexes[0].columns().expect("a primary key is made of columns");
        let is_referenced = self.catalog.references_to(table.oid).next().is_some();
        let types = table.columns.iter().flat_map(Column::user_types);
        let definitions = [table.oid].into_iter().chain(types).map(TableId).collect();
        Ok(Layout {
            table: table.clone(),
            indexes,
            checks,
            generated,
            trigger_conditions,
            key,
            is_referenced,
            definitions,
        })
    }

    /// An expression that needs nothing but a row.
    pub fn row_expression(&mut self, clause: &'static str, node: &ast::Node) -> Result<Expr> {
        let value = self.scalar(clause, node).map_err(without_position)?;
        if value.any(&mut |part| matches!(part.op, Op::Routine(_))) {
            let error = Error::unsupported(format_args!("this function of a user's in any {clause}"));
            return Err(error.with_hint("It must be IMMUTABLE, in SQL, and a single expression."));
        }
        if value.waits() || !self.parameters.is_empty() {
            return Err(Error::unsupported(format_args!("a subquery, sequence or parameter in a {clause}")));
        }
        Ok(value)
    }

    fn immutable(&mut self, clause: &'static str, text: &str) -> Result<Expr> {
        let value = self.row_expression(clause, &parse_expression(text)?)?;
        if value.volatility() != Volatility::Immutable {
            return Err(Error::new(
                code::INVALID_OBJECT_DEFINITION,
                format!("functions in {clause} must be marked IMMUTABLE"),
            ));
        }
        Ok(value)
    }

    /// What a column gets when an INSERT leaves it out. A generated column is computed later.
    pub fn default_value(&self, table: &Table, column: &Column) -> Result<Expr> {
        let text = match (&column.default, column.state) {
            (_, ColumnState::RowId) if table.indexes[0].kind == IndexKind::RowId => {
                return Ok(Expr::new(Op::Effect(Effect::RowId), Vec::new(), column.ty));
            }
            (Some(text), ColumnState::Visible) if column.generated != Generated::Stored => text,
            (None, ColumnState::Visible)
                if let Some((ty, domain)) = self.catalog.domains(column.domain).next() =>
            {
                return self.default_value(&super::domain::as_table(ty, domain), &domain.base);
            }
            _ => return Ok(Expr::null(column.ty)),
        };
        let mut binder = self.for_stored(table.schema);
        let node = parse_expression(text)?;
        let mut value =
            binder.within_level(|binder| binder.scalar("DEFAULT", &node)).map_err(without_position)?;
        if matches!(column.generated, Generated::IdentityAlways | Generated::IdentityByDefault)
            && value.op == Op::Effect(Effect::NextValue)
        {
            value.arguments.push(Expr::constant(table.oid, Type::OID));
        }
        refuse([(
            binder.subqueries > 0 || !binder.parameters.is_empty(),
            "a subquery or parameter in DEFAULT",
        )])?;
        binder.assign(value, column)
    }

    /// The arguments of EXECUTE, as a query.
    pub fn arguments(mut self, nodes: &[ast::Node], types: &[Type]) -> Result<crate::plan::Program> {
        let mut outputs = Vec::new();
        for (node, &ty) in nodes.iter().zip(types) {
            let value = self.within_level(|binder| binder.scalar("EXECUTE", node))?;
            outputs.push(Output {
                name: Default::default(),
                value: self.coerce_argument(value, ty, "EXECUTE")?,
            });
        }
        refuse([(!self.parameters.is_empty(), "a parameter in EXECUTE")])?;
        self.finish(super::Query { plan: Default::default(), outputs }, "SELECT")
    }

    /// The columns of a view of `select`, and what it depends on.
    pub fn describe_view(mut self, select: &Syntax) -> Result<(Vec<Column>, Vec<ViewSource>)> {
        let mut query = self.within_level(|binder| binder.statement(select))?;
        if !self.parameters.is_empty() {
            return Err(Error::new(code::UNDEFINED_PARAMETER, "there is no parameter $1"));
        }
        // The view's columns would change with the table's.
        let has_rows_of_table = self.callees.borrow().iter().any(|routine| routine.row_of.is_some());
        refuse([(has_rows_of_table, "a view of a function that returns a table's rows")])?;
        self.settle_outputs(&mut query)?;
        let columns = query.outputs.iter().map(|output| self.describe(output).to_column()).collect();
        let mut outputs = query.values();
        let read = crate::optimize::looked_at(&mut query.plan, &mut outputs, &mut self.ctes);
        let used = |(source, slots): (ViewSource, Vec<(usize, usize)>)| ViewSource {
            used: slots.into_iter().filter(|(_, slot)| read.contains(slot)).map(|(place, _)| place).collect(),
            ..source
        };
        Ok((columns, self.sources.into_iter().map(used).collect()))
    }
}

/// A position in stored text would point at the wrong place in the client's statement.
fn without_position(mut error: Error) -> Error {
    error.position = None;
    error
}
