//! The row types of tables and views in stored SQL. Their fields may be renamed, added and dropped, so each is known
//! by its place.

use std::rc::Rc;

use catalog::{Catalog, Column, Meaning, Object, Reference};
use parser::{Name, Syntax, ast, unpack};
use types::{Error, Field, Result, Type, Value, code, quote_identifier};

use super::Binder;
use super::resolve::Edit;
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
        let (relation, anchor) = (self.relation_of(record.ty), anchor_of(path, step));
        let present = match relation.filter(|_| anchor.is_some()) {
            Some(relation) => self.present_name(relation, name),
            None => Some(name),
        };
        let field = self.fields(record)?.into_iter().find(|field| Some(field.name.as_str()) == present);
        let message = || format!("could not identify column \"{name}\" in record data type");
        let value = field.ok_or_else(|| Error::new(code::UNDEFINED_COLUMN, message()))?.value;
        let Some((location, number)) = anchor.filter(|_| self.is_noting()) else { return Ok(value) };
        if let Some(row) = self.row_with_column(path, record, name).filter(|_| step == 0) {
            let column = format!("{}.{}", quote_identifier(row), quote_identifier(name));
            self.note_edit(location, || Edit::FieldAsColumn(column));
        } else if let Some(relation) = relation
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

    /// The name of the relation whose whole row `path` starts with, if it has this column.
    fn row_with_column<'p>(
        &self,
        path: &'p ast::AIndirection,
        record: &Expr,
        column: &str,
    ) -> Option<&'p str> {
        let name = match &unpack!(path.arg.as_ref()?, ColumnRef).ok()?.fields[..] {
            [name] | [name, ast::Node { node: Some(Syntax::AStar(_)) }] => &unpack!(name, String).ok()?.sval,
            _ => return None,
        };
        let relation = self.relation(Name::bare(name)).ok()?;
        let has_column = relation.columns.iter().filter(|it| it.name == column).count() == 1;
        (has_column && relation.as_record() == *record).then_some(name)
    }

    /// Remembers where a `ROW(…)` of stored SQL is, since it may be given a row type later.
    pub(super) fn note_row(&mut self, row: &Expr, location: i32) {
        if let (Op::Record(names), Some(_)) = (&row.op, &self.within) {
            self.rows.push((names.clone(), location));
        }
    }

    /// The values of a record that is given the type `ty`. If it is a `ROW(…)` of stored SQL, there is a NULL for
    /// each field that came later.
    pub(super) fn values_for(&self, record: Expr, ty: Type) -> Result<Vec<Expr>> {
        let is_it =
            |(own, _): &&(Rc<_>, i32)| matches!(&record.op, Op::Record(names) if Rc::ptr_eq(own, names));
        let location = governor::paced(&self.rows).find(is_it).map(|row| row.1);
        let mut values = record.arguments;
        let (Some(location), Some(relation)) = (location, self.relation_of(ty)) else { return Ok(values) };
        self.note_shape(ty);
        self.note(location, || Meaning::EndOfRow(relation.oid()));
        let later = later_fields(self.stored_references(), relation)?;
        values.extend(later.map(|field| Expr::null(field.ty)));
        Ok(values)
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

fn fields_of(object: &Object) -> impl Iterator<Item = (usize, &Column)> {
    object.placed_fields().into_iter().flatten()
}

/// The places of the fields that a row type had for the author of some SQL.
fn known_places(references: &[Reference], object: &Object) -> Vec<usize> {
    let noted = governor::paced(references).find_map(|it| match &it.meaning {
        Meaning::Shape { of, places } if *of == object.oid() => Some(places.clone()),
        _ => None,
    });
    noted.unwrap_or_else(|| fields_of(object).map(|(place, _)| place).collect())
}

/// The fields that a row type has gained since some SQL was written. Fails if it has lost any.
pub(super) fn later_fields<'a>(
    references: &[Reference],
    relation: &'a Object,
) -> Result<impl Iterator<Item = &'a Column> + use<'a>> {
    let known = known_places(references, relation);
    let has_all = fields_of(relation).map(|(place, _)| place).take(known.len()).eq(known.iter().copied());
    parser::refuse([(!has_all, "a ROW of a row type that has lost a field")])?;
    Ok(fields_of(relation).skip(known.len()).map(|(_, field)| field))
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
        Syntax::AExpr(it) if it.kind() == ast::AExprKind::AexprNullif => it.location,
        _ => return None,
    };
    (location >= 0).then_some((location, before))
}
