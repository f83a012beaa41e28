//! Which collation an expression has, by the rules of PostgreSQL's manual, and where it has to be applied.
//!
//! Invariant: a plan never compares text by anything but its bytes. Whatever orders text under another collation
//! is given sort keys instead, so no operator, pushed-down filter or index has to know of collations.

use catalog::Rules;
use parser::{Name, ast, refuse};
use types::{Cases, Collation, Error, Function, Result, Type, code};

use super::Binder;
use super::declared::{common, is_null_if};
use crate::plan::expression::{Expr, Op, Slot};

/// An expression's collation, and how strongly it has it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Derived {
    #[default]
    Default,
    /// C, from the type `name`. Unlike a column's, it gives way to any other.
    OfName,
    /// From a column.
    Implicit(Collation),
    /// From columns that disagree. That is an error only if it is needed.
    Conflicting,
    /// From `COLLATE`. `None` is the database's.
    Explicit(Option<Collation>),
}

impl Derived {
    pub(super) fn of_column(collation: Option<Collation>) -> Derived {
        collation.map_or(Derived::Default, Derived::Implicit)
    }

    /// A record's, from those of its fields that have text. All of it is ordered under one collation, so they must agree.
    fn of_record(fields: Vec<Derived>) -> Derived {
        match common(
            fields.iter().map(|&it| if it == Derived::OfName { Derived::Default } else { it.weakened() }),
        ) {
            None if !fields.is_empty() => Derived::Conflicting,
            agreed => agreed.unwrap_or_default(),
        }
    }

    /// What a column that holds the values is declared with.
    pub(super) fn declared(self) -> Option<Collation> {
        match self {
            Derived::Implicit(collation) | Derived::Explicit(Some(collation)) => Some(collation),
            _ => None,
        }
    }

    /// As it is outside the query that computed the value.
    pub(super) fn weakened(self) -> Derived {
        if let Derived::Explicit(collation) = self { Derived::of_column(collation) } else { self }
    }

    fn merge(self, other: Derived) -> Result<Derived> {
        use Derived::*;
        Ok(match (self, other) {
            _ if self == other => self,
            (Explicit(_), Explicit(_)) => {
                return Err(Error::new(
                    code::COLLATION_MISMATCH,
                    "collation mismatch between explicit collations",
                ));
            }
            (explicit @ Explicit(_), _) | (_, explicit @ Explicit(_)) => explicit,
            (Default, stronger) | (stronger, Default) => stronger,
            (OfName, stronger) | (stronger, OfName) => stronger,
            _ => Conflicting,
        })
    }
}

impl Binder<'_> {
    /// What a COLLATE clause names for a value of this type. `None` is the database's.
    pub fn collation_named(&self, name: &[ast::Node], ty: Type) -> Result<Option<Collation>> {
        if !ty.is_collatable() && ty != Type::UNKNOWN {
            return Err(Error::new(
                code::DATATYPE_MISMATCH,
                format!("collations are not supported by type {ty}"),
            ));
        }
        let name = Name::from_nodes(name)?;
        if let Some((schema, own)) = self.catalog.find_collation(name, &self.search_path) {
            refuse([(
                self.is_in_stored_text(),
                "a collation of one's own in a view or a stored expression",
            )])?;
            self.context.require(
                self.catalog,
                self.context.role(),
                catalog::Privileges::USAGE,
                schema.oid,
            )?;
            return Ok(Some(own.collation()));
        }
        match name.name {
            "default" => Ok(None),
            name => Collation::named(name).map(Some),
        }
    }

    pub(super) fn derive(&self, expr: &Expr) -> Result<Derived> {
        governor::work(1);
        match &expr.op {
            _ if !has_text(expr.ty) && expr.ty != Type::UNKNOWN => Ok(Derived::Default),
            _ if has_fields(expr.ty)
                && let Some(fields) = self.declared_fields(expr) =>
            {
                let texts = fields.iter().filter(|field| field.ty.is_collatable());
                Ok(Derived::of_record(texts.map(|field| Derived::of_column(field.collation)).collect()))
            }
            Op::Record(_) => {
                let texts = expr.arguments.iter().filter(|field| has_text(field.ty));
                Ok(Derived::of_record(texts.map(|field| self.derive(field)).collect::<Result<_>>()?))
            }
            Op::Field(_) if let Some(field) = self.selected_field(expr) => {
                Ok(Derived::of_column(field.collation))
            }
            Op::Parameter(place) if let Some(scope) = self.scope => {
                Ok(Derived::of_column(scope.declaration(self.references[*place]).collation))
            }
            Op::Collate(collation) => Ok(Derived::Explicit(*collation)),
            Op::Slot(slot) => Ok(self.slots[*slot].collation),
            Op::Subquery(subquery) => Ok(self.derive(&subquery.output)?.weakened()),
            Op::Domain(test) if let Some(own) = self.collation_of_domain(test.oid) => {
                Ok(Derived::Implicit(own))
            }
            Op::Let if !is_null_if(expr) => self.derive(&expr.arguments[1]),
            Op::Field(_) => self.derive_from(&expr.arguments),
            op if (expr.ty.element_or_self() == Type::NAME
                || matches!(op, Op::Call(it) if it.result == Type::NAME))
                && !expr.arguments.iter().any(|it| it.ty.is_collatable())
                && self.rules() != Rules::OfVersion8 =>
            {
                Ok(Derived::OfName)
            }
            // Text that is made from a record has nothing of the collations of its fields.
            _ => {
                self.derive_from(expr.arguments.iter().filter(|it| has_fields(expr.ty) || !has_fields(it.ty)))
            }
        }
    }

    /// Whether a constant keeps its collation if it is folded into one of another type.
    pub(super) fn collates_as(&self, constant: &Expr, to: Type) -> bool {
        !constant.ty.is_collatable()
            || !to.is_collatable()
            || matches!(self.derive(constant), Ok(Derived::OfName)) == (to.element_or_self() == Type::NAME)
            || self.rules() == Rules::OfVersion8
    }

    fn collation_of_domain(&self, domain: catalog::Oid) -> Option<Collation> {
        self.catalog.user_type(domain)?.parts()[0].collation
    }

    /// The collation that a routine's parameters and variables have in a call with these arguments.
    pub(super) fn input_collation(&self, arguments: &[Expr]) -> Result<Option<Collation>> {
        Ok(self.derive_from(arguments.iter().filter(|argument| argument.ty.is_collatable()))?.declared())
    }

    pub(super) fn derive_from<'e>(&self, inputs: impl IntoIterator<Item = &'e Expr>) -> Result<Derived> {
        inputs.into_iter().try_fold(Derived::Default, |known, input| known.merge(self.derive(input)?))
    }

    /// Gives a slot the collation of the expressions whose values it will hold.
    pub(super) fn derive_slot<'e>(
        &mut self,
        slot: Slot,
        inputs: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<()> {
        self.slots[slot].collation = self.derive_from(inputs)?.weakened();
        Ok(())
    }

    /// The collation under which an operation on these inputs is done.
    pub(super) fn collation_of<'e>(&self, inputs: impl IntoIterator<Item = &'e Expr>) -> Result<Collation> {
        match self.derive_from(inputs)? {
            Derived::Conflicting => {
                Err(Error::new(code::INDETERMINATE_COLLATION, "could not determine which collation to use")
                    .with_hint("Use the COLLATE clause to set the collation explicitly."))
            }
            Derived::OfName => Ok(Collation::C),
            derived => derived.declared().map_or_else(|| self.catalog.default_collation(), Ok),
        }
    }

    /// Tells a function what the letters of these arguments are, and what their cases.
    pub(super) fn choose_letters(&self, function: &mut Function, arguments: &[Expr]) -> Result<()> {
        if function.collation.is_some() {
            function.collation = Some(self.collation_of(arguments)?);
        }
        if self.rules() == Rules::OfVersion8 && may_have_caseless_pattern(function, arguments) {
            function.cases = Cases::Folded;
        }
        Ok(())
    }

    /// The collation by which these values are ordered, unless their bytes give the same order.
    pub(super) fn ordering_of(&self, values: &[Expr]) -> Result<Option<Collation>> {
        if values.iter().any(|value| is_jsonb(value.ty)) {
            return Ok(self.catalog.default_collation()?.if_it_orders());
        }
        if !values.iter().any(|value| has_text(value.ty)) {
            return Ok(None);
        }
        let is_mixed = has_fields(values[0].ty) && self.derive_from(values)? == Derived::Conflicting;
        refuse([(is_mixed, "ordering records whose fields have different collations")])?;
        Ok(self.collation_of(values)?.if_it_orders())
    }

    /// Values that are ordered among each other as these are under their collation.
    pub(super) fn sort_keys(&self, values: Vec<Expr>) -> Result<Vec<Expr>> {
        let collation = self.ordering_of(&values)?;
        Ok(values.into_iter().map(|value| self.fold(value.sort_key(collation))).collect())
    }

    pub(super) fn sort_key_of(&self, value: Expr) -> Result<Expr> {
        Ok(self.unmarked(self.sort_keys(vec![value])?.remove(0)))
    }
}

/// It may say so wrongly. An upgrade then rebuilds an index for nothing.
fn may_have_caseless_pattern(function: &Function, arguments: &[Expr]) -> bool {
    let may_hold = |argument: &Expr, part: &str| match argument.as_constant() {
        _ if !argument.ty.is_collatable() && argument.ty.element_or_self() != Type::JSONPATH => false,
        Some(value) if argument.ty.element().is_none() => !value.is_null() && value.text().contains(part),
        _ => true,
    };
    match function.name {
        "~*" | "!~*" => true,
        "replace" | "split_part" => function.arguments[0] == Type::CITEXT,
        name if name.starts_with("regexp_") || matches!(name, "~" | "!~" | "substring") => {
            function.arguments[0] == Type::CITEXT
                || arguments.get(1).is_some_and(|pattern| may_hold(pattern, "(?"))
                || arguments.iter().skip(2).any(|flags| may_hold(flags, "i"))
        }
        _ => function.arguments.get(1) == Some(&Type::JSONPATH) && may_hold(&arguments[1], "like_regex"),
    }
}

fn has_text(ty: Type) -> bool {
    ty.is_collatable() || has_fields(ty)
}

/// Its strings are always ordered by the database's collation.
pub(super) fn is_jsonb(ty: Type) -> bool {
    ty.element_or_self() == Type::JSONB
}

fn has_fields(ty: Type) -> bool {
    ty.element_or_self().is_record()
}
