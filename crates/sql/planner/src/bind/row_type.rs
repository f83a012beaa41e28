//! The row types of tables and views in stored SQL. Their fields may be renamed, added and dropped, so each is known
//! by its place.

use std::rc::Rc;

use catalog::{Catalog, Column, Meaning, Object, Reference, Results};
use parser::{Name, Syntax, ast, required, unpack};
use types::{Error, Field, Function, Result, Type, Value, code, quote_identifier};

use super::expression::star_qualifier;
use super::from::aliased;
use super::resolve::Edit;
use super::scope::{Relation, only_match};
use super::{Binder, Output};
use crate::plan::expression::{Expr, Op};

impl Binder<'_> {
    /// The field of `record` that a `step` of `path` selects by this `name`.
    pub(super) fn field(
        &mut self,
        record: &Expr,
        name: &str,
        path: &ast::AIndirection,
        step: usize,
    ) -> Result<Expr> {
        let anchor = anchor_of(path, step);
        if step == 0
            && let Some((row, column)) = self.column_of_row(path, record, name)?
        {
            self.forget_whole_row(Name::bare(row))?;
            let spelt = || format!("{}.{}", quote_identifier(row), quote_identifier(&column.name));
            let edit = || Edit::FieldAsColumn { column: spelt(), is_renamed: column.name != name };
            anchor.inspect(|&(location, _)| self.note_edit(location, edit));
            return Ok(column.value);
        }
        let relation = self.relation_of(record.ty);
        let present = match relation.filter(|_| anchor.is_some()) {
            Some(relation) => self.present_name(relation, name),
            None => Some(name),
        };
        let field =
            self.fields(record).map(|all| all.into_iter().find(|it| Some(it.name.as_str()) == present));
        if !matches!(field, Ok(Some(_))) {
            self.refuse_call_as_field(record, name)?;
        }
        let message = || format!("could not identify column \"{name}\" in record data type");
        let value = field?.ok_or_else(|| Error::new(code::UNDEFINED_COLUMN, message()))?.value;
        let Some((location, number)) = anchor.filter(|_| self.is_noting()) else { return Ok(value) };
        if let Some(relation) = relation
            && let Some((place, _)) = fields_of(relation).find(|(_, field)| field.name == name)
        {
            self.note_field(
                location,
                number,
                Meaning::Field { of: relation.oid(), place, name: name.into() },
            );
        }
        Ok(value)
    }

    /// `relation.function` is another way to write `function(relation.*)`, if that column is `missing`. A draft is made to
    /// say the latter, which no new column can hide.
    pub(super) fn call_as_column(&mut self, written: &ast::ColumnRef, missing: Error) -> Result<Expr> {
        let (names, location) = (parser::strings(&written.fields)?, written.location);
        let [qualifier @ .., name] = &names[..] else { return Err(missing) };
        let Some(relation) = Name::from_parts(qualifier).and_then(|it| self.relation(it)).ok() else {
            return Err(missing);
        };
        // The call would find a column by the name that an alias has hidden.
        if self.fields(&relation.as_record()).into_iter().flatten().any(|field| field.name == *name) {
            return Err(missing);
        }
        let mut fields = written.fields.clone();
        let funcname = fields.split_off(qualifier.len());
        fields.push(parser::node(Syntax::AStar(ast::AStar {})));
        let args = vec![parser::node(Syntax::ColumnRef(ast::ColumnRef { fields, location: -1 }))];
        let means_none = [code::UNDEFINED_FUNCTION, code::FEATURE_NOT_SUPPORTED];
        let call = self
            .call(&ast::FuncCall { funcname, args, location, ..Default::default() })
            .map_err(|error| if means_none.contains(&error.code.as_str()) { missing } else { error })?;
        self.note_qualifier(written, false);
        let row = Vec::from_iter(qualifier.iter().map(|part| quote_identifier(part))).join(".");
        self.note_edit(location, || Edit::Replace(format!("{}({row}.*)", quote_identifier(name))));
        Ok(call)
    }

    /// `(value).function` is a call too, which is refused rather than taken for a missing field.
    fn refuse_call_as_field(&self, value: &Expr, name: &str) -> Result<()> {
        let takes_it =
            |routine: &&Rc<catalog::Routine>| routine.passed().next().is_some_and(|it| it.ty == value.ty);
        let is_call = Function::resolve(name, &[value.ty]).is_ok()
            || self.catalog.overloads(Name::bare(name), &self.search_path).iter().any(takes_it);
        parser::refuse([(is_call && !self.is_resolved(), "calling a function as a field of a value")])
    }

    /// Has a draft say `(row).field` for `field(row)`, since only that can follow the field.
    pub(super) fn note_field_call(&self, call: &ast::FuncCall, name: &str, arguments: &[Expr]) {
        if let ([row], [_], true) = (arguments, &call.funcname[..], self.is_noting())
            && (self.relation_of(row.ty).is_some() || row.ty == Type::RECORD && self.row_width.is_some())
            && self.fields(row).is_ok_and(|fields| fields.iter().any(|field| field.name == name))
            && !Function::is_built_in(name)
        {
            self.note_edit(call.location, || Edit::CallAsField);
        }
    }

    /// The table or the view whose row type this is. The fields of other types never change.
    fn relation_of(&self, ty: Type) -> Option<&Object> {
        self.catalog.get(ty.composite_id()?).filter(|it| !matches!(it, Object::Type(_)))
    }

    /// What a field is called by now. `None` if it has been dropped.
    fn present_name<'n>(&self, relation: &'n Object, written: &'n str) -> Option<&'n str> {
        let noted = governor::paced(self.stored_references()).find_map(|it| match &it.meaning {
            Meaning::Field { of, place, name } if *of == relation.oid() && name == written => Some(*place),
            _ => None,
        });
        let Some(noted) = noted else { return Some(written) };
        fields_of(relation).find(|(place, _)| *place == noted).map(|(_, field)| field.name.as_str())
    }

    /// If `path` starts with the whole row of a relation that has this column: that relation's name, and the column.
    fn column_of_row<'p>(
        &self,
        path: &'p ast::AIndirection,
        record: &Expr,
        column: &str,
    ) -> Result<Option<(&'p str, Output)>> {
        let name = match &required(&path.arg)?.node {
            Some(Syntax::ColumnRef(reference)) => match &reference.fields[..] {
                [name] | [name, ast::Node { node: Some(Syntax::AStar(_)) }] => unpack!(name, String).ok(),
                _ => None,
            },
            _ => None,
        };
        let Some(name) = name.map(|name| name.sval.as_str()) else { return Ok(None) };
        let relation = self.relation(Name::bare(name)).ok().filter(|it| it.as_record() == *record);
        let Some(relation) = relation else { return Ok(None) };
        let named = |name: &str| only_match(relation.columns.iter(), name);
        let hidden = || self.fields(record).ok()?.iter().position(|field| field.name == column);
        let is_missing = !self.was_accepted_before() && named(column)?.is_none();
        if is_missing && !self.is_describing && !self.is_in_stored_text() && hidden().is_some() {
            return Err(Error::new(code::UNDEFINED_COLUMN, format!("column {name}.{column} does not exist")));
        }
        // Stored SQL may also use the table's own name for a column that has an alias.
        let aliased = || named(&relation.columns.get(hidden()?)?.name).ok()?.filter(|_| !self.is_resolved());
        Ok(named(column).ok().flatten().or_else(aliased).map(|column| (name, column.clone())))
    }

    /// Remembers where a `ROW(…)` of stored SQL is, since it may be given a row type later.
    pub(super) fn note_row(&mut self, row: &Expr, written: &ast::RowExpr) {
        let (Op::Record(names), Some(_)) = (&row.op, &self.within) else { return };
        self.rows.push((names.clone(), written.location));
        for star in written.args.iter().filter_map(|it| unpack!(it, ColumnRef).ok()) {
            if let Ok(Some(Some(name))) = star_qualifier(star)
                && let Some(list) = self.listed_columns(name).filter(|list| !list.is_empty())
            {
                self.unlisted_rows.push((names.clone(), star.location, list));
            }
        }
    }

    /// Likewise for the whole row of a relation that has no row type of its own, such as a subquery.
    pub(super) fn note_whole_row(&mut self, row: &Expr, written: &ast::ColumnRef) {
        self.casts_to_record |= row.ty == Type::RECORD && self.row_width.is_some();
        let present = if row.op == Op::Case { &row.arguments[row.arguments.len() - 1] } else { row };
        if let (Op::Record(names), Type::RECORD) = (&present.op, row.ty)
            && let Some(name) = star_qualifier(written)
                .ok()
                .flatten()
                .flatten()
                .or_else(|| Name::from_nodes(&written.fields).ok())
            && self.is_noting()
            && self.relation(name).is_ok_and(|relation| relation.as_record() == *row)
            && let Some(list) = self.listed_columns(name)
        {
            self.unlisted_rows.push((names.clone(), written.location, format!("ROW({list})")));
        }
    }

    /// How a view's draft can name each column of a relation. One that shares its name goes by its position.
    fn listed_columns(&self, name: Name) -> Option<String> {
        let name = Some(name).filter(|_| self.is_noting() && self.row_width.is_none())?;
        let (columns, name) = (&self.relation(name).ok()?.columns, quote_identifier(name.name));
        let spell = |(column, position): (&Output, usize)| match only_match(columns.iter(), &column.name) {
            Ok(_) => format!("{name}.{}", quote_identifier(&column.name)),
            Err(_) => format!("(ROW({name}.*)).f{position}"),
        };
        Some(columns.iter().zip(1..).map(spell).collect::<Vec<_>>().join(", "))
    }

    /// As in PostgreSQL, a whole row that is given a composite type is a `ROW(…)` of its columns. So those can be grouped
    /// one by one, and where an outer join has no row it is a row of NULLs. Any other `record` stays as it is.
    pub(super) fn as_row_of_columns(&mut self, mut record: Expr) -> Expr {
        let is_it = |relation: &Relation| relation.as_record() == record;
        for level in &mut self.levels {
            level.whole_rows.pop_if(|row| is_it(row));
        }
        let mut relations = governor::paced(self.levels.iter().flat_map(|level| &level.relations));
        if record.op == Op::Case && relations.any(|it| it.presence.is_some() && is_it(it)) {
            return record.arguments.pop().expect("its last branch has the columns");
        }
        record
    }

    /// As in PostgreSQL, an anonymous record can get a composite type only where it is spelt out, and an array of such
    /// never. Otherwise a view could not follow its type.
    pub(super) fn may_cast_record(&self, record: &Expr) -> bool {
        matches!(record.op, Op::Record(_)) || self.records_may_have_types() || !self.is_newly_written()
    }

    /// Whether a `record` here may have a composite type in PostgreSQL, as one from a variable or a parameter often has.
    pub(super) fn records_may_have_types(&self) -> bool {
        self.casts_to_record
            || governor::paced(&self.parameters).any(|ty| ty.element_or_self() == Type::RECORD)
    }

    /// Whether `records`, in a table's own expression, can only be whole rows of that table, and `ty` is their type or its
    /// array's. In PostgreSQL they have that type from the start, so nothing is converted.
    pub(super) fn are_own_rows(&self, records: &Expr, ty: Type) -> bool {
        let own = self.own_row_type.filter(|&own| own == ty.element_or_self());
        let Some(table) = own.and_then(|own| self.relation_of(own)) else { return false };
        // While the table is being changed, the catalog may have other fields for it.
        let fits = |row: &&Relation| {
            let columns = row.columns.iter().map(|it| (it.name.as_str(), it.value.ty));
            columns.eq(fields_of(table).map(|(_, field)| (field.name.as_str(), field.ty)))
        };
        let rows = Vec::from_iter(self.levels[0].relations.iter().filter(fits).map(Relation::as_record));
        !rows.is_empty() && (records.ty == Type::RECORD) == (Some(ty) == own) && is_made_of(records, &rows)
    }

    /// The values of a record that is given the type `ty`. If it is a `ROW(…)` of stored SQL, they are for the fields
    /// that the type has by now, and NULL for those that came later.
    pub(super) fn values_for(&self, record: Expr, ty: Type) -> Vec<Expr> {
        let is_it = |own: &Rc<_>| matches!(&record.op, Op::Record(names) if Rc::ptr_eq(own, names));
        for (_, location, text) in governor::paced(&self.unlisted_rows).filter(|row| is_it(&row.0)) {
            self.relation_of(ty).inspect(|_| self.note_edit(*location, || Edit::Replace(text.clone())));
        }
        let location = governor::paced(&self.rows).find(|row| is_it(&row.0)).map(|row| row.1);
        let values = record.arguments;
        let (Some(location), Some(relation)) = (location, self.relation_of(ty)) else { return values };
        self.note_shape(ty);
        self.note(location, || Meaning::RowOf(relation.oid()));
        let known = known_places(self.stored_references(), relation);
        if known.len() != values.len() {
            return values;
        }
        let value = |(place, field): (usize, &Column)| {
            known.binary_search(&place).map_or(Expr::null(field.ty), |position| values[position].clone())
        };
        fields_of(relation).map(value).collect()
    }

    /// Spreads out a `(record).*` in a `ROW(…)` of a draft.
    pub(super) fn note_star_in_row(&self, path: &ast::AIndirection, fields: &[Output]) {
        if let Some((location, number)) =
            anchor_of(path, path.indirection.len()).filter(|_| !fields.is_empty())
        {
            let names = || fields.iter().map(|field| field.name.to_string()).collect();
            self.note_edit(location, || Edit::SpreadFieldsInRow(number, names()));
        }
    }

    /// Gives the `relation` of some calls in FROM its aliases, or in resolved SQL the names that its columns had for
    /// the author. `widths` has the type of each call, and how many columns that gives.
    pub(super) fn name_results(
        &self,
        source: &ast::RangeFunction,
        relation: Relation,
        widths: &[(Type, usize)],
    ) -> Result<Relation> {
        let first =
            unpack!(source.functions[0], List)?.items.first().and_then(|it| unpack!(it, FuncCall).ok());
        let Some(first) = first.filter(|_| widths.iter().any(|(ty, _)| self.relation_of(*ty).is_some()))
        else {
            return aliased(relation, &source.alias);
        };
        let places = |&(ty, width): &(Type, usize)| match self.relation_of(ty) {
            Some(relation) => fields_of(relation).map(|(place, _)| place).collect(),
            None => Vec::from_iter(0..width),
        };
        let places: Vec<Vec<usize>> = widths.iter().map(places).collect();
        if let Some(known) = self.resolved_results(first.location) {
            return Ok(as_known(relation, known, &places));
        }
        let relation = aliased(relation, &source.alias)?;
        if source.alias.is_none() {
            self.note_edit(first.location, || {
                Edit::NameSource(relation.name.to_string(), source.is_rowsfrom)
            });
        }
        let mut columns = relation.columns.iter();
        for &(ty, width) in widths {
            let slots: Vec<_> = columns.by_ref().take(width).filter_map(|it| it.value.as_slot()).collect();
            let Some(of) = self.relation_of(ty) else { continue };
            for ((place, field), slot) in fields_of(of).zip(slots) {
                let field = Meaning::Field { of: of.oid(), place, name: field.name.clone() };
                self.note_result_field(first.location, slot, field);
            }
        }
        let mut columns = relation.columns.iter();
        let call = |(places, (ty, _)): (&Vec<usize>, &(Type, usize))| {
            let mut names = Vec::new();
            for (&place, column) in places.iter().zip(&mut columns) {
                names.resize(place, String::new());
                names.push(column.name.to_string());
            }
            (self.relation_of(*ty).map(Object::oid), names)
        };
        let results =
            Results { name: relation.name.to_string(), calls: places.iter().zip(widths).map(call).collect() };
        self.note_results(first.location, source.is_rowsfrom, results);
        Ok(relation)
    }

    /// Notes which fields a row type has, and the row types among those.
    pub(super) fn note_shape(&self, ty: Type) {
        let Some(object) = ty.element_or_self().composite_id().and_then(|oid| self.catalog.get(oid)) else {
            return;
        };
        if !matches!(object, Object::Type(_)) {
            let places = fields_of(object).map(|(place, _)| place).collect();
            self.note_anywhere(Meaning::Shape { of: object.oid(), places });
        }
        governor::paced(fields_of(object)).for_each(|(_, field)| self.note_shape(field.ty));
    }
}

/// Whether `records` gives no record but one of `rows`, alone or in an array.
fn is_made_of(records: &Expr, rows: &[Expr]) -> bool {
    governor::work(1);
    let mut sources = records.arguments.iter().filter(|it| it.ty.element_or_self().is_record()).peekable();
    records.ty.element_or_self() == Type::RECORD
        && match &records.op {
            Op::Record(_) => rows.contains(records),
            Op::Constant(Value::Null) | Op::Operand => true,
            _ => sources.peek().is_some() && sources.all(|source| is_made_of(source, rows)),
        }
}

/// `places` are those of the columns that each call gives by now.
fn as_known(mut relation: Relation, known: &Results, places: &[Vec<usize>]) -> Relation {
    let calls = known.calls.iter().zip(places);
    let names = calls.flat_map(|((_, names), places)| places.iter().map(|&place| names.get(place)));
    for (name, column) in names.zip(std::mem::take(&mut relation.columns)) {
        match name {
            Some(name) => relation.columns.push(Output { name: name.as_str().into(), ..column }),
            None => relation.later_columns.push(column),
        }
    }
    Relation { name: known.name.as_str().into(), ..relation }
}

pub(super) fn fields_of(object: &Object) -> impl Iterator<Item = (usize, &Column)> {
    object.placed_fields().into_iter().flatten()
}

/// The places of the fields that a row type had for the author of some SQL.
pub(super) fn known_places(references: &[Reference], object: &Object) -> Vec<usize> {
    let noted = governor::paced(references).find_map(|it| match &it.meaning {
        Meaning::Shape { of, places } if *of == object.oid() => Some(places.clone()),
        _ => None,
    });
    noted.unwrap_or_else(|| fields_of(object).map(|(place, _)| place).collect())
}

/// A stored literal with the fields that its type has by now. As in PostgreSQL, it is read like an old row of the table.
pub(super) fn reshaped(
    catalog: &Catalog,
    references: &[Reference],
    value: &Value,
    ty: Type,
) -> Result<Value> {
    let Some(object) = ty.element_or_self().composite_id().and_then(|oid| catalog.get(oid)) else {
        return Ok(value.clone());
    };
    match value {
        Value::Array(items) => Ok(Value::Array(
            items.iter().map(|it| reshaped(catalog, references, it, ty)).collect::<Result<_>>()?,
        )),
        Value::Record(stored) => {
            let known = known_places(references, object);
            let field = |(place, column): (usize, &Column)| {
                let old = known.binary_search(&place).ok().and_then(|position| stored.get(position));
                let is_retyped = old.is_some_and(|old| old.ty != column.ty);
                parser::refuse([(is_retyped, "a literal of a row type whose field has another type")])?;
                let value = old.map_or_else(
                    || Value::from_cell(column.take_cell(&mut &[][..])?, column.ty),
                    |old| reshaped(catalog, references, &old.value, old.ty),
                )?;
                Ok(Field { name: column.name.as_str().into(), ty: column.ty, value })
            };
            Ok(Value::Record(fields_of(object).map(field).collect::<Result<_>>()?))
        }
        other => Ok(other.clone()),
    }
}

/// A tree does not say where the name of a field is. This gives the location of the value that `path` starts with,
/// and how many fields are selected from that before this `step`.
fn anchor_of(path: &ast::AIndirection, step: usize) -> Option<(i32, usize)> {
    let before = path.indirection[..step].iter().filter(|it| unpack!(it, String).is_ok()).count();
    let location = match path.arg.as_ref()?.node.as_ref()? {
        Syntax::AIndirection(inner) => {
            return anchor_of(inner, inner.indirection.len())
                .map(|(location, more)| (location, more + before));
        }
        Syntax::ColumnRef(it) => it.location,
        Syntax::TypeCast(it) => it.location,
        Syntax::FuncCall(it) => it.location,
        Syntax::SubLink(it) => it.location,
        Syntax::CaseExpr(it) => it.location,
        Syntax::CoalesceExpr(it) => it.location,
        Syntax::MinMaxExpr(it) => it.location,
        Syntax::AArrayExpr(it) => it.location,
        Syntax::RowExpr(it) => it.location,
        Syntax::AExpr(it) if it.kind() == ast::AExprKind::AexprNullif => it.location,
        _ => return None,
    };
    (location >= 0).then_some((location, before))
}
