//! The variables of a routine, as its statements see them.
//!
//! Each variable, or field of one, becomes a parameter of the statement. So a statement in a routine is planned
//! exactly as a client's prepared statement is, with the same indexes and the same deltas.

use std::rc::Rc;

use parser::Syntax;
use parser::plpgsql::Precedence;
use types::{Collation, Error, Result, Text, Type, code};

use super::{BindContext, Binder, Output, compile_with};
use crate::plan::expression::{Expr, Op};
use crate::plan::{Node, OutputColumn, Plan, Program, SetCall};

#[derive(Clone, Debug)]
pub struct Variable {
    pub name: Text,
    /// The label of its block, or the name of its routine.
    pub qualifier: Text,
    pub ty: Type,
    pub modifier: i32,
    /// `None` is the database's. It counts only if the type has collations.
    pub collation: Option<Collation>,
    /// That of the column whose type it was declared with.
    pub domain: Option<catalog::Oid>,
    /// The shape of a record. It is known even while the value is NULL, once a row has been assigned.
    pub fields: Option<Rc<[OutputColumn]>>,
    /// The place of the variable that this is another name for.
    pub alias_of: Option<usize>,
    /// It is a row of a table, and so keeps its shape whatever is assigned to it.
    pub has_fixed_fields: bool,
    pub not_null: bool,
    /// It is `TG_ARGV`. Its value counts from 1, as all our arrays do.
    pub counts_from_zero: bool,
    /// Present if it is a trigger's transition table, which has this name. Its value is an array of records.
    pub table_name: Option<Text>,
}

impl Variable {
    pub fn new(name: &str, qualifier: &str, ty: Type) -> Variable {
        Variable {
            name: name.into(),
            qualifier: qualifier.into(),
            ty,
            modifier: types::NO_MODIFIER,
            collation: None,
            domain: None,
            fields: None,
            alias_of: None,
            has_fixed_fields: false,
            not_null: false,
            counts_from_zero: false,
            table_name: None,
        }
    }

    /// As [`Self::new`], for any type. A variable of a composite type is a record that keeps its shape.
    pub fn of_type(name: &str, qualifier: &str, ty: Type, catalog: &catalog::Catalog) -> Variable {
        match ty.composite_id().and_then(|oid| super::row_type(catalog.get(oid)?)) {
            None => Variable::new(name, qualifier, ty),
            fields => {
                Variable { fields, has_fixed_fields: true, ..Variable::new(name, qualifier, Type::RECORD) }
            }
        }
    }
}

/// The variables that a statement can see.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    /// Innermost last.
    pub variables: &'a [Variable],
    pub rules: catalog::Rules,
    /// So many of the first are also called `$1`, `$2` and so on.
    pub numbered: usize,
    pub precedence: Precedence,
    /// Present if the statement is a part of its body.
    pub routine: Option<&'a catalog::Routine>,
}

/// A variable, or one of its fields, by their places.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reference {
    pub variable: usize,
    pub field: Option<usize>,
}

/// Binds and optimizes a routine's statement. Also returns what each of its parameters stands for.
pub fn compile_in(
    scope: Scope,
    statement: &Syntax,
    context: &dyn BindContext,
) -> Result<(Program, Vec<Reference>)> {
    compile_with(statement, &[], Some(scope), None, context)
}

impl Scope<'_> {
    /// What a dotted name means, if it starts with that of a variable.
    pub fn resolve(&self, names: &[&str]) -> Result<Option<Reference>> {
        let number = names[0].strip_prefix('$').and_then(|digits| digits.parse::<usize>().ok());
        let meaning = |(place, variable): (usize, &Variable)| {
            let meant = variable.alias_of.unwrap_or(place);
            let is_named = variable.name == names[0] || number == Some(place + 1) && place < self.numbered;
            match *names {
                [_] if is_named => Some((meant, None)),
                [_, field] if is_named && self.variables[meant].ty.is_record() => Some((meant, Some(field))),
                [label, name] if variable.qualifier == label && variable.name == name => Some((meant, None)),
                [label, name, field] if variable.qualifier == label && variable.name == name => {
                    Some((meant, Some(field)))
                }
                _ => None,
            }
        };
        match governor::paced(self.variables.iter().enumerate().rev()).find_map(meaning) {
            Some((variable, Some(name))) => {
                let field = self.fields(variable)?.iter().position(|field| field.name == name);
                let missing =
                    || format!("record \"{}\" has no field \"{name}\"", self.variables[variable].name);
                let field = field.ok_or_else(|| Error::new(code::UNDEFINED_COLUMN, missing()))?;
                Ok(Some(Reference { variable, field: Some(field) }))
            }
            found => Ok(found.map(|(variable, _)| Reference { variable, field: None })),
        }
    }

    fn fields(&self, variable: usize) -> Result<&[OutputColumn]> {
        let Variable { name, fields, .. } = &self.variables[variable];
        fields.as_deref().ok_or_else(|| {
            Error::new(
                code::OBJECT_NOT_IN_PREREQUISITE_STATE,
                format!("record \"{name}\" is not assigned yet"),
            )
        })
    }

    /// The type, and its modifier.
    pub fn type_of(&self, reference: Reference) -> (Type, i32) {
        let variable = &self.variables[reference.variable];
        match (reference.field, &variable.fields) {
            (Some(field), Some(fields)) => (fields[field].ty, fields[field].modifier),
            _ => (variable.ty, variable.modifier),
        }
    }

    /// All that is known of a variable's or a field's values.
    pub fn declaration(&self, reference: Reference) -> OutputColumn {
        match (reference.field, &self.variables[reference.variable]) {
            (Some(field), Variable { fields: Some(fields), .. }) => fields[field].clone(),
            (_, &Variable { ref name, ty, modifier, collation, domain, .. }) => {
                OutputColumn { collation, domain, ..OutputColumn::new(name.clone(), ty, modifier) }
            }
        }
    }
}

impl<'a> Binder<'a> {
    pub(super) fn in_scope(mut self, scope: Option<Scope<'a>>) -> Self {
        if let Some(sql) = scope.and_then(|scope| scope.routine?.stored_statements()) {
            self.enter_body(sql);
        }
        Binder { scope, ..self }
    }

    /// A view's query sees no variables, wherever the view is used.
    pub(super) fn variables(&self) -> Option<Scope<'a>> {
        self.scope.filter(|_| self.within.as_ref().is_none_or(|within| within.is_body))
    }

    /// What a name in an expression means: a column or a variable.
    pub(super) fn column_or_variable(&mut self, names: &[&str]) -> Result<Expr> {
        let Some(scope) = self.variables() else { return self.column(names) };
        let (precedence, variable) = (scope.precedence, scope.resolve(names));
        if let (Precedence::Variable, Ok(Some(reference))) = (precedence, &variable) {
            return Ok(self.refer_to(*reference));
        }
        match (self.column(names), variable) {
            (Ok(_), Ok(Some(_))) if precedence == Precedence::Neither => {
                let message = format!("column reference \"{}\" is ambiguous", names.join("."));
                Err(Error::new(code::AMBIGUOUS_COLUMN, message)
                    .with_detail("It could refer to either a PL/pgSQL variable or a table column."))
            }
            (Err(error), variable) if error.code != code::AMBIGUOUS_COLUMN => {
                Ok(self.refer_to(variable?.ok_or(error)?))
            }
            (column, _) => column,
        }
    }

    /// The record variable that `name.*` stands for, unless a relation has that name.
    pub(super) fn record_variable(&mut self, name: parser::Name) -> Option<Expr> {
        let scope = self.variables().filter(|_| self.relation(name).is_err())?;
        // What stands where a schema would is the label of a block.
        let parts: Vec<_> = name.schema.into_iter().chain([name.name]).collect();
        let reference = scope.resolve(&parts).ok()?.filter(|it| scope.type_of(*it).0.is_record())?;
        Some(self.refer_to(reference))
    }

    /// The variable that holds the transition table of this name, if there is one, after its place.
    pub(super) fn transition_variable(&self, name: parser::Name) -> Option<(usize, &'a Variable)> {
        let variables = self.variables().filter(|_| name.schema.is_none())?.variables;
        variables.iter().enumerate().find(|(_, it)| it.table_name.as_deref() == Some(name.name))
    }

    /// The rows of the transition table that has this name, if one does.
    pub(super) fn transition_table(&mut self, name: parser::Name) -> Result<Option<super::Query>> {
        let Some((variable, table)) = self.transition_variable(name) else { return Ok(None) };
        let rows = self.refer_to(Reference { variable, field: None });
        let (call, mut slots, mut outputs) = (self.function("unnest", vec![rows])?, Vec::new(), Vec::new());
        for field in table.fields.as_deref().unwrap_or_default() {
            let slot = self.new_slot(field.name.clone());
            self.declare_as(slot, field);
            slots.push(slot);
            outputs.push(Output { name: field.name.clone(), value: Expr::slot(slot, field.ty) });
        }
        let calls = vec![SetCall { call, slots, spread: true, is_in_select_list: false }];
        Ok(Some(super::Query { plan: Plan::leaf(Node::Functions { calls, ordinality: None }), outputs }))
    }

    pub(super) fn numbered_variable(&mut self, number: i32) -> Result<Expr> {
        let name = format!("${number}");
        let reference = self.variables().and_then(|scope| scope.resolve(&[&name]).ok()?);
        let missing = || Error::new(code::UNDEFINED_PARAMETER, format!("there is no parameter {name}"));
        Ok(self.refer_to(reference.ok_or_else(missing)?))
    }

    /// The fields of `record`, if it is a variable whose shape is known.
    pub(super) fn variable_fields(&self, record: &Expr) -> Result<Option<Vec<Output>>> {
        let (Op::Parameter(place), Some(scope)) = (&record.op, self.variables()) else { return Ok(None) };
        let Reference { variable, field: None } = self.references[*place] else { return Ok(None) };
        (record.ty == Type::RECORD).then(|| Ok(spread(record, scope.fields(variable)?))).transpose()
    }

    /// Whether `array` is a variable that counts from 0. The caller must then allow for that.
    pub(super) fn settle_first_subscript(&mut self, array: &Expr) -> bool {
        let counts_from_zero = self.counts_from_zero(array);
        self.unsettled_arrays = self.unsettled_arrays.saturating_sub(counts_from_zero.into());
        counts_from_zero
    }

    fn counts_from_zero(&self, array: &Expr) -> bool {
        let (Op::Parameter(place), Some(scope)) = (&array.op, self.scope) else { return false };
        scope.variables[self.references[*place].variable].counts_from_zero
    }

    pub(super) fn refer_to(&mut self, reference: Reference) -> Expr {
        if let Some(argument) = self.inlined_argument(reference) {
            return argument;
        }
        let (ty, _) = self.scope.expect("a variable has been found").type_of(reference);
        let known = governor::paced(&self.references).position(|known| *known == reference);
        let place = known.unwrap_or(self.references.len());
        if known.is_none() {
            self.references.push(reference);
            self.parameters.push(ty);
        }
        let parameter = Expr::new(Op::Parameter(place), Vec::new(), ty);
        self.unsettled_arrays += usize::from(self.counts_from_zero(&parameter));
        parameter
    }
}

/// Each of the fields of a record.
pub fn spread(record: &Expr, fields: &[OutputColumn]) -> Vec<Output> {
    let output = |(place, field): (usize, &OutputColumn)| Output {
        name: field.name.clone(),
        value: Expr::new(Op::Field(place), vec![record.clone()], field.ty),
    };
    fields.iter().enumerate().map(output).collect()
}
