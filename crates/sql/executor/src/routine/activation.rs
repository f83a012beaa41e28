//! One call of a routine: its variables, and the results that it has given so far.
//!
//! Invariant: the variables are a stack that grows and shrinks with the blocks. So whenever a statement runs, each
//! variable that it can see is at the same place, and its plan can refer to that place.

use std::cell::Cell;
use std::rc::Rc;

use catalog::{Language, Object, undefined_relation};
use parser::Name;
use parser::plpgsql::{DeclaredType, Precedence, Target};
use planner::bind::{Binder, Reference, Scope, Variable, row_type};
use planner::plan::OutputColumn;
use types::{
    Cast, Coercion, Collation, Environment, Error, Field, NO_MODIFIER, Result, Text, Type, Value, code,
};

use super::code::{Code, Source};
use super::query::Answer;
use crate::{Execution, Reservation};

pub struct Activation<'a> {
    /// The statement that made the call.
    pub caller: &'a Execution<'a>,
    pub code: &'a Code,
    pub variables: Vec<Variable>,
    /// One for each variable. Read them by [`Self::value_of`].
    pub values: Vec<Value>,
    pub filled: super::arrays::Filled,
    /// What the next variables are qualified by.
    pub label: Text,
    /// That of the call's arguments. `None` is the database's.
    pub collation: Option<Collation>,
    /// How many of the variables are parameters.
    parameters: usize,
    /// The shape that a result must have, if it is a record of a known shape.
    pub result_fields: Option<Rc<[OutputColumn]>>,
    pub results: Vec<Value>,
    /// The value of `RETURN`. It is converted once the body has ended, where no handler can catch a failure.
    pub returned: Option<(Typed, Origin)>,
    /// The rows of a `RETURN QUERY` that has just failed. They are returned if a handler catches its error.
    pub made_before_failure: Cell<Option<Box<Answer>>>,
    memory: Reservation<'a>,
    /// Of the last statement of SQL.
    pub row_count: Cell<u64>,
    /// The errors whose handlers are running, innermost last.
    pub caught: Vec<Error>,
    /// How many blocks with handlers, and `EXECUTE`s, it is within. None of those can outlast its transaction.
    pub atomic_depth: Cell<usize>,
}

/// A value that has been computed, with its type.
pub struct Typed {
    pub value: Value,
    pub ty: Type,
}

/// How a value was declared where it comes from. One that is in a domain already is not tested again, and may be older than a check.
#[derive(Default)]
pub struct Origin {
    pub domain: Option<catalog::Oid>,
    pub fields: Option<Rc<[OutputColumn]>>,
}

impl Origin {
    fn of_row(columns: &Rc<[OutputColumn]>) -> Origin {
        Origin { domain: None, fields: Some(columns.clone()) }
    }
}

impl<'a> Activation<'a> {
    pub fn new(caller: &'a Execution<'a>, code: &'a Code, result_fields: Option<Rc<[OutputColumn]>>) -> Self {
        Activation {
            caller,
            code,
            variables: Vec::new(),
            values: Vec::new(),
            filled: Default::default(),
            label: code.routine.name.as_str().into(),
            collation: None,
            parameters: 0,
            result_fields,
            results: Vec::new(),
            returned: None,
            made_before_failure: Cell::new(None),
            memory: caller.reservation(),
            row_count: Cell::new(0),
            caught: Vec::new(),
            atomic_depth: Default::default(),
        }
    }

    /// `arguments` are those of [`catalog::Routine::passed`]. In SQL, an output is not a variable.
    pub fn declare_parameters(&mut self, arguments: &[Value]) {
        let (routine, mut arguments) = (&self.code.routine, arguments.iter());
        for parameter in &routine.parameters {
            let argument = (parameter.is_input() || routine.is_procedure).then(|| arguments.next()).flatten();
            if parameter.is_input() || routine.language == Language::PlPgSql {
                let value = argument.filter(|_| parameter.is_input()).cloned();
                self.declare(&parameter.name, parameter.ty, value.into()).domain = parameter.domain;
            }
        }
        self.parameters = self.variables.len();
    }

    pub fn declare(&mut self, name: &str, ty: Type, value: Value) -> &mut Variable {
        let variable = match ty.composite_id() {
            None => Variable { collation: self.collation, ..Variable::new(name, &self.label, ty) },
            Some(_) => Variable::of_type(name, &self.label, ty, &self.caller.context.catalog()),
        };
        self.push(variable, value)
    }

    pub fn push(&mut self, variable: Variable, value: Value) -> &mut Variable {
        self.values.push(value);
        self.variables.push(variable);
        self.variables.last_mut().expect("one has just been added")
    }

    /// Forgets all but the first `count` variables.
    pub fn forget_beyond(&mut self, count: usize) {
        self.variables.truncate(count);
        self.values.truncate(count);
        self.filled.forget(|variable| variable >= count);
    }

    pub fn scope(&self) -> Scope<'_> {
        let precedence = match &self.code.source {
            Source::Sql(_) => Precedence::Column,
            Source::PlPgSql(body) => body.precedence,
        };
        Scope {
            variables: &self.variables,
            rules: self.code.routine.rules,
            numbered: self.parameters,
            precedence,
            routine: Some(&self.code.routine),
        }
    }

    pub fn find(&self, name: &Target) -> Result<Reference> {
        let found = self.scope().resolve(&name.iter().map(String::as_str).collect::<Vec<_>>())?;
        found.ok_or_else(|| parser::syntax_error(format!("\"{}\" is not a known variable", name.join("."))))
    }

    /// A variable of the type that a declaration names.
    pub fn variable_of_type(&self, name: &str, declared: &DeclaredType) -> Result<Variable> {
        let (context, plain) = (self.caller.context, Variable::new(name, &self.label, Type::RECORD));
        let catalog = context.catalog();
        let binder = Binder::new(context, &catalog);
        let OutputColumn { ty, modifier, collation, domain, .. } = match declared {
            DeclaredType::Named(written) => match binder.relation_as_type(written)?.and_then(row_type) {
                None => {
                    let (ty, modifier) = binder.type_name(written)?;
                    OutputColumn { collation: self.collation, ..OutputColumn::new(name, ty, modifier) }
                }
                fields => return Ok(Variable { fields, has_fixed_fields: true, ..plain }),
            },
            DeclaredType::RowOf(parts) => {
                let name = Name::from_parts(&parts.iter().map(String::as_str).collect::<Vec<_>>())?;
                let relation: Option<&Object> = binder.find_type(name)?;
                let fields = Some(relation.and_then(row_type).ok_or_else(|| undefined_relation(name))?);
                return Ok(Variable { fields, has_fixed_fields: true, ..plain });
            }
            DeclaredType::TypeOf(parts) => match self.find(parts) {
                Ok(Reference { variable, field: None }) => {
                    let Variable { name, qualifier, .. } = plain;
                    return Ok(Variable {
                        name,
                        qualifier,
                        not_null: false,
                        ..self.variables[variable].clone()
                    });
                }
                Ok(field) => self.scope().declaration(field),
                Err(_) => binder.column_named(&parts.iter().map(String::as_str).collect::<Vec<_>>())?,
            },
        };
        let fields = ty.composite_id().and_then(|oid| row_type(catalog.get(oid)?));
        Ok(Variable { ty, modifier, collation, domain, fields, ..plain })
    }

    pub fn get(&self, reference: Reference) -> Value {
        match (&self.values[reference.variable], reference.field) {
            (Value::Record(fields), Some(field)) => fields[field].value.clone(),
            _ => self.value_of(reference.variable),
        }
    }

    pub fn assign(&mut self, reference: Reference, given: Typed) -> Result<()> {
        self.assign_from(reference, given, &Origin::default())
    }

    /// That of the values in a query's `column`.
    pub fn origin_of(&self, column: &OutputColumn) -> Origin {
        let fields =
            column.ty.composite_id().and_then(|oid| row_type(self.caller.context.catalog().get(oid)?));
        Origin { domain: column.domain, fields }
    }

    pub fn assign_from(&mut self, reference: Reference, mut given: Typed, origin: &Origin) -> Result<()> {
        let ((ty, modifier), context) = (self.scope().type_of(reference), self.caller.context);
        let domain = self.scope().declaration(reference).domain.filter(|&it| origin.domain != Some(it));
        let (variable, old) = (&mut self.variables[reference.variable], &self.values[reference.variable]);
        if let (None, Some(fields), Value::Record(row)) = (reference.field, &variable.fields, &given.value)
            && ty.composite_id().is_some()
            && given.ty.is_record()
        {
            given = Typed { value: reshape(row, origin, fields, context)?, ty };
        }
        let composite = ty.composite_id().or(given.ty.composite_id());
        let value = in_domain(convert(given, ty, modifier, context)?, domain, context)?;
        let value = match (reference.field, &variable.fields, value) {
            (Some(place), Some(fields), value) => {
                let mut row = if old.is_null() { vec![Value::Null; fields.len()] } else { values_of(old) };
                row[place] = value;
                in_domain(Value::new_record(record(fields, row).record().into())?, variable.domain, context)?
            }
            (None, Some(fields), Value::Record(given)) if variable.has_fixed_fields => {
                reshape(&given, origin, fields, context)?
            }
            (None, known, Value::Record(given)) if ty.subtype().is_none() => {
                let is_same = |known: &[OutputColumn]| {
                    known.iter().map(|it| (&it.name, it.ty)).eq(given.iter().map(|it| (&it.name, it.ty)))
                        && (origin.fields.is_some() || known.iter().all(|it| it.domain.is_none()))
                };
                if let Some(oid) = composite {
                    variable.fields = context.catalog().get(oid).and_then(row_type);
                } else if !known.as_deref().is_some_and(is_same) {
                    let column = |field: &Field| OutputColumn::new(field.name.clone(), field.ty, NO_MODIFIER);
                    variable.fields = Some(given.iter().map(column).collect());
                }
                Value::Record(given)
            }
            (.., value) => value,
        };
        if variable.not_null && value.is_null() {
            let message =
                format!("null value cannot be assigned to variable \"{}\" declared NOT NULL", variable.name);
            return Err(Error::new(code::NULL_VALUE_NOT_ALLOWED, message));
        }
        self.values[reference.variable] = value;
        self.filled.forget(|variable| variable == reference.variable);
        Ok(())
    }

    /// Prepares a variable of the type `record` for a row with these columns. Their values do not tell of their
    /// modifiers and collations.
    pub fn adopt_fields(&mut self, reference: Reference, columns: &Rc<[OutputColumn]>) {
        let variable = &mut self.variables[reference.variable];
        if variable.ty == Type::RECORD && reference.field.is_none() && !variable.has_fixed_fields {
            variable.fields = Some(columns.clone());
        }
    }

    /// Gives a row to one record, or its columns to several targets. Those left over become NULL.
    pub fn assign_row(
        &mut self,
        targets: &[Target],
        columns: &Rc<[OutputColumn]>,
        row: Vec<Value>,
    ) -> Result<()> {
        // No column has given the NULL of a missing row, so it is in no domain yet.
        let sources = if row.is_empty() { &[] } else { &columns[..] };
        let mut values = row.into_iter().chain(std::iter::repeat(Value::Null));
        for (place, target) in targets.iter().enumerate() {
            let reference = self.find(target)?;
            let (ty, context) = (self.scope().type_of(reference).0, self.caller.context);
            // A variable that is declared like a column keeps that column's composite type.
            let composite = ty.composite_id().filter(|_| targets.len() == 1 && reference.field.is_none());
            let mut origin = Origin::of_row(columns);
            let given = if let Some(fields) = composite.and_then(|oid| row_type(context.catalog().get(oid)?))
            {
                Typed {
                    value: reshape(record(columns, values.by_ref()).record(), &origin, &fields, context)?,
                    ty,
                }
            } else if targets.len() == 1 && ty == Type::RECORD {
                self.adopt_fields(reference, columns);
                Typed { value: record(columns, values.by_ref()), ty: Type::RECORD }
            } else {
                origin = sources.get(place).map(|column| self.origin_of(column)).unwrap_or_default();
                let ty = columns.get(place).map_or(Type::UNKNOWN, |column| column.ty);
                Typed { value: values.next().unwrap_or_default(), ty }
            };
            self.assign_from(reference, given, &origin)?;
        }
        Ok(())
    }

    /// Adds to what the routine returns.
    pub fn give(&mut self, given: Typed, origin: &Origin) -> Result<()> {
        self.check_composite(&given.value)?;
        let (context, result) = (self.caller.context, self.code.routine.result);
        let value = match (result, &self.result_fields, given.value) {
            (Type::VOID, ..) => "".into(),
            (.., Value::Null) => Value::Null,
            (_, Some(fields), Value::Record(row)) => reshape(&row, origin, fields, context)?,
            (Type::RECORD | Type::TRIGGER, None, row @ Value::Record(_)) => row,
            (.., value) => convert(Typed { value, ty: given.ty }, result, NO_MODIFIER, context)?,
        };
        let value = in_domain(
            value,
            self.code.routine.result_domain.filter(|&it| origin.domain != Some(it)),
            context,
        )?;
        self.memory.add(value.size_bytes())?;
        self.results.push(value);
        Ok(())
    }

    pub fn check_composite(&self, given: &Value) -> Result<()> {
        if matches!(self.code.routine.result, Type::RECORD | Type::TRIGGER)
            && !matches!(given, Value::Null | Value::Record(_))
        {
            let message = "cannot return non-composite value from function returning composite type";
            return Err(Error::new(code::DATATYPE_MISMATCH, message));
        }
        Ok(())
    }

    /// A record that is returned whole is not converted, so it must have the types of the result's fields.
    pub fn check_shape(&self, given: &Value) -> Result<()> {
        if let (Value::Record(row), Some(fields)) = (given, &self.result_fields)
            && !row.iter().map(|field| field.ty).eq(fields.iter().map(|field| field.ty))
        {
            let message = "returned record type does not match expected record type";
            return Err(Error::new(code::DATATYPE_MISMATCH, message));
        }
        Ok(())
    }

    /// Adds a row of a query to what the routine returns.
    pub fn give_row(&mut self, columns: &Rc<[OutputColumn]>, mut row: Vec<Value>) -> Result<()> {
        let is_only_field = |ty| matches!(self.result_fields.as_deref(), Some([field]) if field.ty == ty);
        match &columns[..] {
            [only]
                if !self.code.routine.result.is_record()
                    || only.ty.is_record() && !is_only_field(only.ty) =>
            {
                // ROW(…) is converted field by field if the result has a composite type.
                if self.code.routine.row_type().is_none() && only.ty.is_record() {
                    self.check_shape(&row[0])?;
                }
                self.give(Typed { value: row.remove(0), ty: only.ty }, &self.origin_of(only))
            }
            _ => self.give(Typed { value: record(columns, row), ty: Type::RECORD }, &Origin::of_row(columns)),
        }
    }

    /// In PL/pgSQL a set of rows cannot hold a NULL, so that becomes a row of NULLs.
    pub fn as_member_of_set(&self, value: Value) -> Value {
        match (self.code.routine.returns_set, value, &self.result_fields) {
            (true, Value::Null, Some(fields)) => record(fields, std::iter::repeat(Value::Null)),
            (_, value, _) => value,
        }
    }

    /// Adds the present values of the output parameters to what the routine returns.
    pub fn give_outputs(&mut self) -> Result<()> {
        let parameters = self.code.routine.parameters.iter().zip(0..self.values.len());
        let mut outputs =
            parameters.filter(|it| it.0.mode != catalog::Mode::In).map(|it| self.value_of(it.1));
        let value = match &self.result_fields {
            Some(fields) if self.code.routine.result == Type::RECORD => record(fields, outputs),
            _ => self.as_member_of_set(outputs.next().unwrap_or_default()),
        };
        // Each was tested as it was assigned, unless it never was.
        let is_set = |value: &Value| !value.is_null();
        let has_all = if let Value::Record(row) = &value {
            row.iter().all(|it| is_set(&it.value))
        } else {
            is_set(&value)
        };
        let origin = has_all
            .then(|| Origin { domain: self.code.routine.result_domain, fields: self.result_fields.clone() });
        self.give(Typed { value, ty: self.code.routine.result }, &origin.unwrap_or_default())
    }
}

pub fn record(fields: &[OutputColumn], values: impl IntoIterator<Item = Value>) -> Value {
    let field =
        |(field, value): (&OutputColumn, Value)| Field { name: field.name.clone(), ty: field.ty, value };
    Value::Record(fields.iter().zip(values).map(field).collect())
}

fn values_of(record: &Value) -> Vec<Value> {
    record.record().iter().map(|field| field.value.clone()).collect()
}

fn in_domain(value: Value, domain: Option<catalog::Oid>, environment: &dyn Environment) -> Result<Value> {
    domain.map_or(Ok(()), |domain| environment.check_domain(domain, &value)).map(|()| value)
}

/// Converts a record's fields, by position, to those that are `wanted`. Those left over become NULL.
fn reshape(
    given: &[Field],
    origin: &Origin,
    wanted: &[OutputColumn],
    environment: &dyn Environment,
) -> Result<Value> {
    let value = |(place, field): (usize, &OutputColumn)| match given.get(place) {
        Some(Field { value, ty, .. }) => {
            let value =
                convert(Typed { value: value.clone(), ty: *ty }, field.ty, field.modifier, environment)?;
            let known = origin.fields.as_ref().and_then(|fields| fields.get(place)?.domain);
            in_domain(value, field.domain.filter(|&it| known != Some(it)), environment)
        }
        None => Ok(Value::Null),
    };
    Ok(record(wanted, wanted.iter().enumerate().map(value).collect::<Result<Vec<_>>>()?))
}

/// Converts as an assignment would, or where none could, by writing the value out and reading it back.
pub fn convert(given: Typed, to: Type, modifier: i32, environment: &dyn Environment) -> Result<Value> {
    if given.value.is_null() || given.ty == to && modifier == NO_MODIFIER {
        return Ok(given.value);
    }
    match Cast::find(given.ty, to, Coercion::Assignment) {
        Some(cast) => cast.with_modifier(modifier).apply(given.value, environment),
        None => {
            let value =
                types::parse_text(to, &types::to_text(&given.value, given.ty, environment)?, environment)?;
            convert(Typed { value, ty: to }, to, modifier, environment)
        }
    }
}
