//! The bodies that are written as `BEGIN ATOMIC` or `RETURN`. They are [stored SQL](super::reference), and have two
//! things that a view lacks: parameters, and the targets of writes.

use catalog::{Catalog, Meaning, Object, Oid, Routine, Source};
use parser::plpgsql::Precedence;
use parser::{ast, parse, strings};
use types::{Error, Result, Text, code, quote_identifier};

use super::resolve::{Edit, Part};
use super::row_type::fields_of;
use super::scope::Relation;
use super::{Binder, Output, Scope, Variable};
use crate::plan::expression::{Expr, Op};

/// How far the name is from the start of an upsert's `ON CONSTRAINT name`.
const CONSTRAINT_SHIFT: i32 = "ON CONSTRAINT ".len() as i32;

/// The table or the view that a body writes to.
#[derive(Clone)]
pub struct Target {
    oid: Oid,
    /// Those that the body knows, in order.
    columns: Vec<KnownColumn>,
}

#[derive(Clone)]
struct KnownColumn {
    place: usize,
    known_as: Text,
    name: Text,
}

impl Target {
    fn column(&self, known_as: &str) -> Option<&KnownColumn> {
        governor::paced(&self.columns).find(|column| column.known_as == known_as)
    }

    fn meaning(&self, column: &KnownColumn, row: &str) -> Meaning {
        Meaning::TargetColumn { of: self.oid, place: column.place, row: row.into() }
    }
}

/// The variables of a routine in SQL.
pub fn input_variables(routine: &Routine, catalog: &Catalog) -> Vec<Variable> {
    routine.inputs().map(|it| Variable::of_type(&it.name, &routine.name, it.ty, catalog)).collect()
}

/// The text of a routine's body, as the parser is to get it.
pub fn source_of(routine: &Routine) -> std::borrow::Cow<'_, str> {
    let text = Some(routine.source()).filter(|_| routine.rules == catalog::Rules::OfVersion8);
    text.and_then(parser::with_vertical_tabs).map_or(routine.source().into(), Into::into)
}

/// The body in quotes of a routine, spelled so that it means the same if it is defined again.
pub fn shown_body(routine: &Routine) -> std::borrow::Cow<'_, str> {
    let text = Some(&*routine.body).filter(|_| routine.rules == catalog::Rules::OfVersion8);
    text.and_then(parser::with_octal_vertical_tabs).map_or((&routine.body).into(), Into::into)
}

impl<'a> Scope<'a> {
    /// That of the statements of a routine in SQL.
    pub fn of_body(routine: &'a Routine, variables: &'a [Variable]) -> Scope<'a> {
        Scope {
            variables,
            rules: routine.rules,
            numbered: variables.len(),
            precedence: Precedence::Column,
            routine: Some(routine),
        }
    }
}

impl Binder<'_> {
    /// Binds every statement of a body, to resolve it or to see that it is sound.
    pub(super) fn bind_body(self, routine: &Routine) -> Result<()> {
        let variables = input_variables(routine, self.catalog);
        let binder: Binder = self;
        let mut binder = binder.in_scope(Some(Scope::of_body(routine, &variables)));
        parse(&source_of(routine))?.iter().try_for_each(|statement| binder.statement(statement).map(drop))
    }

    /// Makes `object` the [`Target`] of this level, if that is in a body.
    pub(super) fn enter_target(&mut self, written: &ast::RangeVar, object: &Object) {
        if self.within.is_none() {
            return;
        }
        let (oid, resolved) = (object.oid(), self.resolved_source(written));
        let known = |(place, column): (usize, &catalog::Column)| {
            let known_as = resolved.as_ref().map_or(Some(&column.name), |it| it.columns.get(place))?;
            Some(KnownColumn { place, known_as: known_as.as_str().into(), name: column.name.as_str().into() })
        };
        let columns: Vec<_> = fields_of(object).filter_map(known).collect();
        self.note(written.location, || {
            let mut names = Vec::new();
            for column in &columns {
                names.resize(column.place, String::new());
                names.push(column.known_as.to_string());
            }
            Meaning::Source(Source {
                oid,
                name: written.alias.as_ref().map_or(&written.relname, |alias| &alias.aliasname).clone(),
                has_alias: written.alias.is_some(),
                columns: names,
                used: Vec::new(),
                is_target: true,
            })
        });
        self.level().target = Some(Target { oid, columns });
    }

    /// A row of this level's target, with only the columns that the body knows, by the names that it knows.
    pub(super) fn as_known_to_body(&mut self, mut row: Relation) -> Relation {
        if let Some(target) = &self.level().target {
            row.field_names = Some(row.columns.iter().map(|column| column.name.clone()).collect());
            row.later_columns = row.columns.split_off(target.columns.len());
            row.columns.iter_mut().zip(&target.columns).for_each(|(own, it)| own.name = it.known_as.clone());
        }
        row
    }

    /// The present name of the target's column that is assigned to, or listed, here.
    pub(super) fn target_column(&mut self, known_as: &str, location: i32, part: Part) -> Result<Text> {
        let Some(target) = self.levels.last().and_then(|level| level.target.as_ref()) else {
            return Ok(known_as.into());
        };
        let missing = || Error::new(code::UNDEFINED_COLUMN, format!("column \"{known_as}\" does not exist"));
        let column = target.column(known_as).ok_or_else(missing)?;
        self.note_part(location, part, target.meaning(column, ""));
        Ok(column.name.clone())
    }

    /// For an INSERT that lists no columns, and fills so many.
    pub(super) fn note_first_columns(&self, count: usize) {
        for target in self.levels.last().iter().flat_map(|level| &level.target) {
            for column in target.columns.iter().take(count) {
                self.note_part(0, Part::Words(0), target.meaning(column, ""));
            }
        }
    }

    /// The constraint that an upsert names. `named` is the one that has that name now.
    pub(super) fn arbiter(&self, infer: &ast::InferClause, named: Option<Oid>) -> Option<Oid> {
        let location = infer.location + CONSTRAINT_SHIFT;
        if self.is_resolved() {
            return self
                .meaning_at(location, |it| if let Meaning::Key(oid) = it { Some(*oid) } else { None });
        }
        named.inspect(|&oid| self.note_part(location, Part::Words(1), Meaning::Key(oid)))
    }

    pub(super) fn resolved_parameter(&mut self, reference: &ast::ColumnRef) -> Result<Option<Expr>> {
        let noted = self.meaning_at(reference.location, |meaning| match *meaning {
            Meaning::Parameter { place, is_qualified } => Some((format!("${}", place + 1), is_qualified)),
            _ => None,
        });
        let (Some((number, is_qualified)), Some(scope)) = (noted, self.variables()) else { return Ok(None) };
        let mut names = strings(&reference.fields[usize::from(is_qualified)..])?;
        names[0] = &number;
        Ok(scope.resolve(&names)?.map(|parameter| self.refer_to(parameter)))
    }

    /// Notes a name that has meant a parameter or a column of a target. Returns whether it is a parameter.
    pub(super) fn note_name_in_body(&self, reference: &ast::ColumnRef, value: &Expr) -> bool {
        let is_in_draft = self.is_noting() && self.variables().is_some();
        let Some(names) = is_in_draft.then(|| strings(&reference.fields).ok()).flatten() else {
            return false;
        };
        if let Op::Parameter(number) = value.op {
            let super::Reference { variable: place, field } = self.references[number];
            let words = names.len() - usize::from(field.is_some());
            let meaning = Meaning::Parameter { place, is_qualified: words > 1 };
            self.note_part(reference.location, Part::Words(words), meaning);
            return true;
        }
        let name = names[names.len() - 1];
        let is_it = |column: &Output| column.name == name && column.value == *value;
        for (level, target) in self.levels.iter().filter_map(|it| Some((it, it.target.as_ref()?))) {
            let Some(row) = level.relations.iter().find(|it| it.columns.iter().any(is_it)) else { continue };
            let is_target = row.is_read.is_some() || row.name == "excluded";
            if let Some(column) = target.column(name).filter(|_| is_target) {
                self.note(reference.location, || target.meaning(column, &row.name));
            } else if names.len() == 1 && !row.name.is_empty() {
                // The target may come to have a column of this name, which a dump could not hide.
                let qualified = || format!("{}.{}", quote_identifier(&row.name), quote_identifier(name));
                self.note_edit(reference.location, || Edit::Replace(qualified()));
            }
        }
        false
    }
}
