//! Type names and coercion.

use std::rc::Rc;

use catalog::system;
use catalog::{Column, Meaning, Object};
use parser::{Name, ast, literal_text, refuse, syntax_error};
use types::{
    Cast, Category, Coercion, Error, Function, NO_MODIFIER, Result, Type, Value, Volatility, code,
    common_type,
};

use super::Binder;
use super::letter::comes_from_letter;
use super::query::is_widening;
use super::scope::Grouping;
use crate::plan::TimeLiterals;
use crate::plan::expression::{Comparison, Expr, Op};

/// PostgreSQL has these, so they are refused rather than unknown.
const MISSING_TYPES: &str = "box circle line lseg macaddr macaddr8 money path point polygon \
    timetz xml tid refcursor anycompatiblerange anycompatiblemultirange anycompatiblenonarray \
    cstring internal event_trigger index_am_handler table_am_handler cid \
    regcollation pg_snapshot txid_snapshot sql_identifier";
const INFORMATION_DOMAINS: [&str; 4] = ["cardinal_number", "character_data", "time_stamp", "yes_or_no"];

impl Binder<'_> {
    /// The type, and its modifier.
    pub fn type_name(&self, written: &ast::TypeName) -> Result<(Type, i32)> {
        refuse([(written.setof, "SETOF")])?;
        if written.pct_type {
            return self.column_named(&parser::strings(&written.names)?).map(|it| (it.ty, it.modifier));
        }
        let name = Name::from_nodes(&written.names)?;
        let object = self.type_object(written)?;
        // Stored SQL may be older than a built-in type of the same name.
        let is_own = self.is_resolved() && object.is_some();
        let builtin = Type::from_name(name.name)
            .filter(|_| !is_own && matches!(name.schema, None | Some("pg_catalog")));
        let element = match (builtin, object) {
            (Some(ty), _)
                if ty.is_transient()
                    && (self.levels.is_empty() || self.is_noting() || self.is_describing) =>
            {
                return Err(Error::unsupported(format_args!("type {ty} in a definition")));
            }
            (Some(ty), _) if ty.category() != Category::Pseudo || matches!(ty, Type::RECORD | Type::VOID) => {
                ty
            }
            (_, Some(Object::Type(ty))) if ty.domain().is_some() => {
                return Err(Error::unsupported("a domain other than in a column or a cast"));
            }
            (_, Some(Object::Type(ty))) => ty.ty(),
            (_, Some(relation)) if relation.fields().is_some() => Type::composite(relation.oid()),
            (None, None) if let Some(ty) = self.extension_type(name, written.location) => ty,
            (None, None) if system::find(self.catalog, name, &self.search_path).is_some() => {
                return Err(Error::unsupported("a system table's row type"));
            }
            _ if builtin.is_some()
                || name.schema == Some("information_schema") && INFORMATION_DOMAINS.contains(&name.name)
                || MISSING_TYPES.split_whitespace().any(|missing| missing == name.name) =>
            {
                return Err(Error::unsupported(format_args!("type {}", name.name)));
            }
            _ => return Err(Error::new(code::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))),
        };
        element.user_id().into_iter().for_each(|oid| self.note(written.location, || Meaning::Type(oid)));
        let number = |node| literal_text(node)?.parse().map_err(|_| syntax_error("invalid type modifier"));
        let modifier =
            element.modifier(&written.typmods.iter().map(number).collect::<Result<Vec<i32>>>()?)?;
        Ok((if written.array_bounds.is_empty() { element } else { array_of(element)? }, modifier))
    }

    /// `None` if no cast is allowed here.
    pub(super) fn try_coerce(
        &mut self,
        mut expr: Expr,
        to: Type,
        modifier: i32,
        how: Coercion,
    ) -> Result<Option<Expr>> {
        if let Op::Collate(_) = expr.op {
            let Some(value) = self.try_coerce(expr.arguments.remove(0), to, modifier, how)? else {
                return Ok(None);
            };
            return Ok(Some(if to.is_collatable() { Expr::new(expr.op, vec![value], to) } else { value }));
        }
        // A name is looked up, and a field's domain is bound, when the value is made. A literal or a parameter is made beforehand.
        let is_literal_name = expr.ty == Type::UNKNOWN && to.is_object_name();
        if expr.ty != to
            && !is_literal_name
            && (to.element_or_self().is_object_name() || to.element_or_self().composite_id().is_some())
        {
            self.context.note_late_use_of_rights();
        }
        if let (Op::Parameter(place), Type::UNKNOWN) = (&expr.op, expr.ty) {
            if self.parameters[*place] == Type::UNKNOWN {
                self.parameters[*place] = to;
                self.inferred.insert(*place);
            }
            expr.ty = self.parameters[*place];
            // Another use has decided since this one was bound. Between kinds of string nothing is lost.
            let is_string = |ty: Type| ty.category() == Category::String;
            if expr.ty != to && !is_string(to) && !is_string(expr.ty) {
                let message = format!("inconsistent types deduced for parameter ${}", place + 1);
                return Err(Error::new(code::AMBIGUOUS_PARAMETER, message)
                    .with_detail(format!("{} versus {to}", expr.ty)));
            }
        }
        // A literal would be read afresh as each type that it is used as.
        self.needs_literals |= matches!(expr.op, Op::Parameter(place) if self.parameters[place] != to && self.inferred.contains(&place));
        if expr.ty == Type::RECORD && to.composite_id().is_some() {
            expr = self.as_row_of_columns(expr);
        }
        let gains_type =
            expr.ty.element_or_self() == Type::RECORD && to.element_or_self().composite_id().is_some();
        if gains_type && !self.may_cast_record(&expr) {
            // PostgreSQL finds a cast for a record, and then cannot make it.
            return if expr.ty == Type::RECORD { Err(cannot_cast(expr.ty, to)) } else { Ok(None) };
        }
        if let (Op::Record(_), Type::RECORD, Some(oid)) = (&expr.op, expr.ty, to.composite_id()) {
            let values = self.values_for(expr, to);
            return self.coerce_fields(values, oid, how).map(Some);
        }
        if gains_type && self.are_own_rows(&expr, to) {
            return Ok(Some(Expr { ty: to, ..expr }));
        }
        let Some(cast) = Cast::find(expr.ty, to, how) else { return Ok(None) };
        if modifier != NO_MODIFIER {
            // A value gets its type before its length or precision, and that first step may be a key.
            if expr.ty != to
                && matches!(
                    to,
                    Type::VARCHAR
                        | Type::BPCHAR
                        | Type::NUMERIC
                        | Type::TIMESTAMP
                        | Type::TIMESTAMPTZ
                        | Type::TIME
                )
                && expr.reads(|_| true)
                && self.respells_cast()
            {
                let Some(typed) = self.try_coerce(expr, to, NO_MODIFIER, how)? else { return Ok(None) };
                return self.try_coerce(typed, to, modifier, how);
            }
            self.note_two_casts(&expr);
        }
        let cast = cast.with_modifier(modifier).after_letter(comes_from_letter(&expr));
        if let Some(value) = expr.as_constant().filter(|_| self.collates_as(&expr, to))
            && let Some(value) = self.cast_now(&cast.admitting_empty_letter(), value)?
        {
            // What is stored has no precision of its own, so a default follows its column's.
            let whole = Cast::find(expr.ty, to, how)
                .filter(|_| modifier != NO_MODIFIER && self.is_noting() && self.has_moment(to));
            let whole =
                whole.zip(expr.as_constant()).map(|(cast, text)| self.cast_now(&cast, text)).transpose()?;
            self.note_literal(&expr, whole.flatten().as_ref().unwrap_or(&value), to, modifier);
            let constant = Expr::constant(value, to);
            // Only the cast remembers the modifier, which a column made from this should have.
            let keeps_modifier = modifier != NO_MODIFIER && how == Coercion::Explicit;
            let relabel = Cast::find(to, to, how)
                .filter(|_| keeps_modifier || cast.is_of_letter)
                .map(|it| it.after_letter(cast.is_of_letter));
            return Ok(Some(match relabel {
                Some(cast) => Expr::new(Op::Cast(Rc::new(cast.with_modifier(modifier))), vec![constant], to),
                None => constant,
            }));
        }
        let loses_declaration = how == Coercion::Explicit && !self.is_undeclared(&expr)
            || expr.as_constant().is_some() && !self.collates_as(&expr, to);
        let is_relabelled = cast.is_noop() && (expr.ty != to || loses_declaration);
        if is_relabelled {
            self.note_relabelling(&expr);
        }
        if is_relabelled && self.must_mark(&expr) {
            expr = self.mark_cast(expr, to);
        }
        Ok(Some(match cast.is_noop() && !loses_declaration {
            true => Expr { ty: to, ..expr },
            false => Expr::new(Op::Cast(Rc::new(cast)), vec![expr], to),
        }))
    }

    /// Coerces an argument of `function`, with a cast only where PostgreSQL has one if that matters to GROUP BY.
    pub(super) fn coerce_for(&mut self, function: &Function, mut expr: Expr, to: Type) -> Result<Expr> {
        if self.grouping_here() == Grouping::None || !expr.reads(|_| true) {
            return self.coerce(expr, to);
        }
        let is_arithmetic = matches!(function.name, "+" | "-" | "*" | "/");
        let takes_only = |kind: fn(Type) -> bool| function.arguments.iter().all(|&ty| kind(ty));
        let mixes_widths = (is_arithmetic || Comparison::from_symbol(function.name).is_some())
            && (is_widening(expr.ty, to) && takes_only(Type::is_integer)
                || expr.ty == Type::FLOAT4 && takes_only(Type::is_float));
        if (mixes_widths || expr.ty == to) && !function.is_polymorphic {
            self.mark_if_domain(&mut expr);
        }
        if mixes_widths && is_arithmetic {
            Ok(expr)
        } else if mixes_widths || (expr.ty, to, function.result) == (Type::NAME, Type::TEXT, Type::BOOL) {
            self.note_relabelling(&expr);
            Ok(Expr { ty: to, ..expr })
        } else {
            self.coerce(expr, to)
        }
    }

    /// `ROW(…)` as a value of a composite type, whose fields give the literals in it their types.
    fn coerce_fields(&mut self, given: Vec<Expr>, composite: catalog::Oid, how: Coercion) -> Result<Expr> {
        let unfit =
            || Error::new(code::CANNOT_COERCE, "cannot cast a record to a composite type of another shape");
        let fields = self.catalog.get(composite).and_then(super::row_type);
        let fields = fields.filter(|fields| fields.len() == given.len()).ok_or_else(unfit)?;
        let mut values = Vec::new();
        for (value, field) in given.into_iter().zip(fields.iter()) {
            let value = self.try_coerce(value, field.ty, field.modifier, how)?.ok_or_else(unfit)?;
            values.push(self.enter_domain(value, field.domain)?);
        }
        let names = fields.iter().map(|field| field.name.clone()).collect();
        Ok(Expr::new(Op::Record(names), values, Type::composite(composite)))
    }
    /// A literal is read when its statement is planned. Plans are kept for one catalog, search path
    /// and time zone, so only the words for the present have to wait.
    fn cast_now(&self, cast: &Cast, value: &Value) -> Result<Option<Value>> {
        match (cast.from, value) {
            (_, Value::Null) => Ok(Some(Value::Null)),
            (Type::UNKNOWN, Value::Text(name)) if cast.to == Type::REGCLASS => {
                let oid = system::relation_oid(self.catalog, &self.search_path, name)?;
                self.named_objects.borrow_mut().push(oid);
                self.require_nameable(oid).map(|()| Some(oid.into()))
            }
            (Type::UNKNOWN, _) if matches!(cast.to, Type::REGCONFIG | Type::REGDICTIONARY) => {
                let oid = cast.apply(value.clone(), &super::object_name::ObjectNames(self.for_stored()))?;
                self.named_objects.borrow_mut().push(oid.int() as catalog::Oid);
                if let Ok(named) = self.catalog.search_object_named(cast.to, value.text(), &self.search_path)
                {
                    self.require_to_name(catalog::Privileges::USAGE, named.schema)?;
                }
                Ok(Some(oid))
            }
            (Type::UNKNOWN, _) if cast.to.element_or_self().is_object_name() && self.is_lenient() => {
                Ok(cast.apply(value.clone(), &super::object_name::ObjectNames(self.for_stored())).ok())
            }
            (Type::UNKNOWN, _)
                if cast.to.element_or_self().enumeration_id().is_some() && self.within.is_none() =>
            {
                let earlier =
                    governor::paced(&self.earlier_labels).find(|it| it.ty == cast.to && it.written == *value);
                let meant = earlier
                    .map_or_else(|| cast.apply(value.clone(), self.context), |it| Ok(it.meant.clone()))?;
                self.labels.borrow_mut().push(crate::plan::Label {
                    ty: cast.to,
                    written: value.clone(),
                    meant: meant.clone(),
                });
                Ok(Some(meant))
            }
            (Type::UNKNOWN, Value::Text(text)) => {
                let value = cast.apply(value.clone(), self.context);
                let is_relative = || {
                    let text = text.to_ascii_lowercase();
                    ["now", "today", "tomorrow", "yesterday"].iter().any(|word| text.contains(word))
                };
                // In stored SQL they stand for the moment at which it was written.
                let is_moment = !self.is_noting() && self.has_moment(cast.to);
                let waits = is_moment && !self.is_for_this_moment && is_relative();
                if is_moment {
                    let kind = if waits { TimeLiterals::Relative } else { TimeLiterals::Absolute };
                    self.time_literals.update(|known| known.max(kind));
                }
                match value {
                    Err(error)
                        if [code::STRING_DATA_RIGHT_TRUNCATION, code::STRING_DATA_LENGTH_MISMATCH]
                            .contains(&error.code.as_str()) =>
                    {
                        Ok(None)
                    }
                    value => Ok(Some(value?).filter(|_| !waits)),
                }
            }
            _ if cast.volatility() == Volatility::Immutable => {
                Ok(cast.apply(value.clone(), self.context).ok())
            }
            _ => Ok(None),
        }
    }

    pub(super) fn cast(&mut self, expr: Expr, to: Type, modifier: i32) -> Result<Expr> {
        if self.repeats_declaration(&expr, to, modifier) && self.respells_cast() {
            return Ok(expr);
        }
        let from = expr.ty;
        self.casts_to_record |=
            to.element_or_self() == Type::RECORD && from.element_or_self().composite_id().is_some();
        self.try_coerce(expr, to, modifier, Coercion::Explicit)?.ok_or_else(|| cannot_cast(from, to))
    }

    /// An implicit cast, which resolving a call or finding a common type has said to exist.
    pub(super) fn coerce(&mut self, expr: Expr, to: Type) -> Result<Expr> {
        let from = expr.ty;
        self.try_coerce(expr, to, NO_MODIFIER, Coercion::Implicit)?
            .ok_or_else(|| Error::new(code::CANNOT_COERCE, format!("could not convert type {from} to {to}")))
    }

    pub(super) fn coerce_argument(&mut self, expr: Expr, to: Type, construct: &str) -> Result<Expr> {
        let from = expr.ty;
        self.try_coerce(expr, to, NO_MODIFIER, Coercion::Assignment)?.ok_or_else(|| {
            let message = format!("argument of {construct} must be type {to}, not type {from}");
            Error::new(code::DATATYPE_MISMATCH, message)
        })
    }

    pub fn assign(&mut self, expr: Expr, column: &Column) -> Result<Expr> {
        let from = expr.ty;
        self.try_coerce(expr, column.ty, column.modifier, Coercion::Assignment)?.ok_or_else(|| {
            let (name, ty) = (&column.name, column.ty);
            let message = format!("column \"{name}\" is of type {ty} but expression is of type {from}");
            Error::new(code::DATATYPE_MISMATCH, message)
                .with_hint("You will need to rewrite or cast the expression.")
        })
    }

    /// Makes a literal or parameter of unknown type into text.
    pub(super) fn settle(&mut self, expr: &mut Expr) -> Result<()> {
        if expr.ty == Type::UNKNOWN {
            let known =
                if let Op::Parameter(place) = expr.op { self.parameters[place] } else { Type::UNKNOWN };
            *expr = self.coerce(expr.clone(), if known == Type::UNKNOWN { Type::TEXT } else { known })?;
        }
        Ok(())
    }

    /// Coerces the branches of a `construct` to their common type, which it returns.
    pub(super) fn unify(&mut self, construct: &str, mut branches: Vec<&mut Expr>) -> Result<Type> {
        if let Some(own) = self.own_row_type.filter(|&own| branches.iter().any(|branch| branch.ty == own)) {
            for branch in branches.iter_mut() {
                if self.are_own_rows(branch, own) {
                    **branch = self.coerce(std::mem::replace(*branch, Expr::null(own)), own)?;
                }
            }
        }
        if let Some(own) = self.own_row_type.filter(|_| self.is_newly_written()) {
            let is_own = |it: &&mut Expr| it.ty == own || self.are_own_rows(it, own);
            let is_bare =
                |it: &&mut Expr| matches!(it.op, Op::Record(_)) && it.ty == Type::RECORD && !is_own(it);
            if branches.iter().any(is_own) && branches.iter().any(is_bare) {
                common_type(construct, &[own, Type::RECORD])?;
            }
        }
        let mut types: Vec<_> = branches.iter().map(|branch| branch.ty).collect();
        if types.iter().any(|ty| ty.composite_id().is_some()) && self.records_may_have_types() {
            types.retain(|&ty| ty != Type::RECORD);
        }
        let ty = common_type(construct, &types)?;
        if self.grouping_here() == Grouping::Sets
            && self.common_domain(branches.iter().map(|it| &**it)).is_none()
        {
            branches
                .iter_mut()
                .filter(|branch| branch.ty == ty)
                .for_each(|branch| self.mark_if_domain(branch));
        }
        for branch in branches.iter_mut().filter(|branch| branch.ty != ty) {
            **branch = self.coerce(std::mem::replace(*branch, Expr::null(ty)), ty)?;
        }
        Ok(ty)
    }
}

fn cannot_cast(from: Type, to: Type) -> Error {
    Error::new(code::CANNOT_COERCE, format!("cannot cast type {from} to {to}"))
}

pub fn array_of(element: Type) -> Result<Type> {
    refuse([(matches!(element, Type::INT2VECTOR | Type::OIDVECTOR), "an array of vectors")])?;
    let missing = || format!("could not find array type for data type {element}");
    element.array().ok_or_else(|| Error::new(code::UNDEFINED_OBJECT, missing()))
}

pub fn check_comparable(ty: Type) -> Result<()> {
    let message = || format!("could not identify an equality operator for type {ty}");
    if ty.is_comparable() { Ok(()) } else { Err(Error::new(code::UNDEFINED_FUNCTION, message())) }
}
