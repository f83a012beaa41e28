//! Domains. A value of one has the base type, so all that is bound is the test when a value enters the domain.

use std::rc::Rc;

use catalog::{Column, Domain, Object, Oid, Table, UserType};
use parser::{Name, ast, parse_expression, refuse, syntax_error};
use types::{Result, Type};

use super::Binder;
use crate::plan::expression::{DomainTest, Expr, Op};

impl Binder<'_> {
    /// A column with the type that a declaration names, which may be a domain.
    pub fn declared_column(&self, name: &str, written: &ast::TypeName) -> Result<Column> {
        let Some((ty, domain)) = self.domain_named(written)? else {
            let (ty, modifier) = self.type_name(written)?;
            return Ok(Column::new(name, ty, modifier));
        };
        refuse([(!written.array_bounds.is_empty(), "an array of a domain")])?;
        if !written.typmods.is_empty() {
            return Err(syntax_error(format!("type modifier is not allowed for type \"{}\"", ty.name)));
        }
        Ok(Column {
            domain: Some(ty.oid),
            collation: domain.base.collation,
            ..Column::new(name, domain.base.ty, domain.base.modifier)
        })
    }

    fn domain_named(&self, written: &ast::TypeName) -> Result<Option<(&UserType, &Domain)>> {
        if written.pct_type || written.setof {
            return Ok(None);
        }
        let name = Name::from_nodes(&written.names)?;
        let is_builtin = name.schema.is_none() && Type::from_name(name.name).is_some();
        let found = self.catalog.find(name, &self.search_path).filter(|_| !is_builtin);
        Ok(self.catalog.domains(found.map(Object::oid)).next())
    }

    /// `value`, which has the base type, as a value of `domain`.
    pub(super) fn enter_domain(&self, value: Expr, domain: Option<Oid>) -> Result<Expr> {
        let Some((outermost, _)) = self.catalog.domains(domain).next() else { return Ok(value) };
        let mut test = DomainTest {
            oid: outermost.oid,
            name: outermost.name.clone(),
            not_null: false,
            checks: Vec::new(),
        };
        for (ty, domain) in self.catalog.domains(domain) {
            test.not_null |= domain.base.not_null;
            test.checks.splice(..0, self.domain_checks(ty, domain)?);
        }
        let ty = value.ty;
        Ok(Expr::new(Op::Domain(Rc::new(test)), vec![value], ty))
    }

    /// A domain's own checks, over slot 0.
    pub(super) fn domain_checks(&self, ty: &UserType, domain: &Domain) -> Result<Vec<(String, Expr)>> {
        // A check that casts to its own domain would be bound for ever.
        refuse([(self.stored_depth > MOST_NESTED_DOMAINS, "a domain whose checks use domains so deeply")])?;
        let mut binder = self.over_table(&as_table(ty, domain));
        let bind = |check: &catalog::Check| {
            let condition =
                binder.row_expression("check constraint", &parse_expression(&check.expression)?)?;
            Ok((check.name.clone(), binder.coerce_argument(condition, Type::BOOL, "CHECK")?))
        };
        domain.checks.iter().map(bind).collect()
    }

    /// The domain that an expression would have as its type in PostgreSQL.
    pub(super) fn domain_of(&self, expr: &Expr) -> Option<Oid> {
        let domain = match &expr.op {
            Op::Slot(slot) => self.slots[*slot].domain,
            Op::Domain(test) => Some(test.oid),
            Op::Subquery(subquery) => self.domain_of(&subquery.output),
            _ => None,
        };
        domain.filter(|&oid| self.catalog.user_type(oid).is_some_and(|domain| domain.ty() == expr.ty))
    }
}

const MOST_NESTED_DOMAINS: usize = 8;

/// A table whose only column is the domain's value.
pub(super) fn as_table(ty: &UserType, domain: &Domain) -> Table {
    Table { schema: ty.schema, columns: vec![domain.base.clone()], ..Table::default() }
}
