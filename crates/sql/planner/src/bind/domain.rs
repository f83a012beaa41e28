//! Domains. A value of one has the base type, so all that is bound is the test when a value enters the domain.

use std::rc::Rc;

use catalog::{Check, Column, Domain, Meaning, Object, Oid, Rules, Sql, Table, UserType, View};
use parser::{Name, ast, refuse, syntax_error};
use types::{Collation, Function, Kind, Result, Type};

use super::Binder;
use super::collation::Derived;
use crate::plan::expression::{DomainTest, Expr, Op, Slot};

/// What a value must pass to enter a domain. All roles share it.
struct Entry {
    /// Over slot 0.
    test: Expr,
    routines: Vec<Oid>,
    homes: Vec<Oid>,
}

impl Binder<'_> {
    /// A column with the type that a declaration names, which may be a domain.
    pub fn declared_column(&self, name: &str, written: &ast::TypeName) -> Result<Column> {
        let Some((ty, domain)) = self.domain_named(written)? else {
            let (ty, modifier) = self.type_name(written)?;
            return Ok(Column::new(name, ty, modifier));
        };
        refuse([(!written.array_bounds.is_empty(), "an array of a domain")])?;
        self.note(written.location, || Meaning::Type(ty.oid));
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
        let is_builtin = !self.is_resolved() && name.schema.is_none() && Type::from_name(name.name).is_some();
        let found = self.type_object(written)?.filter(|_| !is_builtin);
        Ok(self.catalog.domains(found.map(Object::oid)).next())
    }

    /// Tests a value that has entered `domain` where no plan could see it: in a variable, or in a row that has been read.
    pub fn check_domain(&self, domain: Oid, value: &types::Value) -> Result<()> {
        let Some(entry) = self.entry_to(domain)? else { return Ok(()) };
        entry.test.compute(std::slice::from_ref(value), self.context).map(drop)
    }

    /// Fails unless the session may call what the checks of `domain` call.
    pub fn require_routines_of_domain(&self, domain: Oid) -> Result<()> {
        self.entry_to(domain).map(drop)
    }

    fn entry_to(&self, domain: Oid) -> Result<Option<Rc<Entry>>> {
        let Some(ty) = self.catalog.user_type(domain) else { return Ok(None) };
        let entry = match self.catalog.derived::<Entry>(domain) {
            Some(entry) => entry,
            None => {
                let binder = Binder::new(self.context, self.catalog).unrestricted();
                let (test, bytes) =
                    governor::measured(|| binder.enter_domain(Expr::slot(0, ty.ty()), Some(domain)));
                let routines = binder.callees.take().iter().map(|it| it.oid).collect();
                let entry = Rc::new(Entry { test: test?, routines, homes: binder.homes.take() });
                if self.catalog.make_room_for_derived(bytes, 0) {
                    self.catalog.keep_derived(domain, entry.clone());
                }
                entry
            }
        };
        self.require_homes(&entry.homes)?;
        self.require_routines(&entry.routines).map(|()| Some(entry))
    }

    /// `value`, which has the base type, as a value of `domain`.
    pub(super) fn enter_domain(&self, value: Expr, domain: Option<Oid>) -> Result<Expr> {
        self.test_domain(value, domain, |_| true)
    }

    /// The same for one that is in it already, and so may be older than a check.
    pub(super) fn stay_in_domain(&self, value: Expr, domain: Option<Oid>) -> Result<Expr> {
        self.test_domain(value, domain, |check| check.validated)
    }

    fn test_domain(&self, value: Expr, domain: Option<Oid>, applies: fn(&Check) -> bool) -> Result<Expr> {
        let Some((outermost, _)) = self.catalog.domains(domain).next() else { return Ok(value) };
        let mut test = DomainTest {
            oid: outermost.oid,
            name: outermost.name.clone(),
            not_null: false,
            checks: Vec::new(),
        };
        for (ty, domain) in self.catalog.domains(domain) {
            test.not_null |= domain.base.not_null;
            let checks = self.domain_checks(ty, domain)?.into_iter().zip(&domain.checks);
            test.checks.splice(..0, checks.filter(|it| applies(it.1)).map(|it| it.0));
        }
        let ty = value.ty;
        Ok(Expr::new(Op::Domain(Rc::new(test)), vec![value], ty))
    }

    /// As [`Self::assign`], for a value that a statement writes. One that has the column's domain already is marked,
    /// so that [`Expr::has_domain_of`] tells the executor.
    pub(super) fn assign_written(&mut self, value: Expr, column: &Column) -> Result<Expr> {
        let has_domain = column.domain.is_some() && self.domain_of(&value) == column.domain;
        let value = self.assign(value, column)?;
        Ok(if has_domain { self.marked_with_domain(value, column) } else { value })
    }

    /// What is written to `column` from a VALUES list whose `rows` have it at `index`, and put it in `slot`. A mark holds
    /// for all rows, so if any has one, the others are tested as they are computed.
    pub(super) fn written_from_list(
        &self,
        rows: &mut [Vec<Expr>],
        index: usize,
        slot: Slot,
        column: &Column,
    ) -> Result<Expr> {
        let written = Expr::slot(slot, column.ty);
        if !rows.iter().any(|row| row[index].has_domain_of(column)) {
            return Ok(written);
        }
        for row in rows.iter_mut().filter(|row| !row[index].has_domain_of(column)) {
            row[index] = self.enter_domain(row[index].clone(), column.domain)?;
        }
        Ok(self.marked_with_domain(written, column))
    }

    fn marked_with_domain(&self, value: Expr, column: &Column) -> Expr {
        let Some((domain, _)) = self.catalog.domains(column.domain).next() else { return value };
        let no_test =
            DomainTest { oid: domain.oid, name: domain.name.clone(), not_null: false, checks: Vec::new() };
        Expr::new(Op::Domain(Rc::new(no_test)), vec![value], column.ty)
    }

    /// A domain's own checks, over slot 0.
    pub(super) fn domain_checks(&self, ty: &UserType, domain: &Domain) -> Result<Vec<(String, Expr)>> {
        // A check that casts to its own domain would be bound for ever.
        refuse([(self.stored_depth > MOST_NESTED_DOMAINS, "a domain whose checks use domains so deeply")])?;
        let mut binder = self.over_table(&as_table(ty, domain));
        let bind =
            |check: &Check| Ok((check.name.clone(), binder.check_of_domain(domain, &check.expression, 0)?));
        domain.checks.iter().map(bind).collect()
    }

    /// One of the checks of the `table` that this binder is over, which may be a copy of a domain's.
    pub(super) fn check_of(&mut self, table: &Table, check: &Check) -> Result<Expr> {
        let Some(place) = check.from_domain.map(|it| it.column) else { return self.check(&check.expression) };
        let is_model = |own: &Check| check.is_copy_of(own, place);
        match self.catalog.domains(table.columns[place].domain).find(|it| it.1.checks.iter().any(is_model)) {
            Some((_, domain)) => self.check_of_domain(domain, &check.expression, place),
            None => self.check(&check.expression),
        }
    }

    /// Its `VALUE`, which is in `slot`, has the collation of the base type, whatever the domain or a column declares.
    fn check_of_domain(&mut self, domain: &Domain, sql: &Sql, slot: Slot) -> Result<Expr> {
        let declared = self.slots[slot].collation;
        if sql.resolution.as_ref().is_some_and(|it| it.rules != Rules::OfVersion8) {
            self.slots[slot].collation =
                Derived::of_column(match self.catalog.domains(domain.base.domain).next() {
                    Some((_, inner)) => inner.base.collation,
                    None => (domain.base.ty.element_or_self() == Type::NAME).then_some(Collation::C),
                });
        }
        let test = self.check(sql);
        self.slots[slot].collation = declared;
        test
    }

    /// `pg_typeof`, if the argument's type is not the one that its values have.
    pub(super) fn declared_type_of(&self, argument: &Expr) -> Result<Option<Expr>> {
        if let Some(domain) = self.domain_of(argument) {
            let arguments = vec![argument.clone(), Expr::constant(domain, Type::REGTYPE)];
            return Ok(Some(Expr::new(Op::Let, arguments, Type::REGTYPE)));
        }
        let is_variable = matches!(argument.op, Op::Parameter(_)) && self.scope.is_some();
        refuse([(is_variable && argument.ty == Type::RECORD, "pg_typeof of a variable that holds a row")])?;
        refuse([(self.may_have_lost_domain(argument), "this use of pg_typeof beside a domain")])?;
        Ok(None)
    }

    /// Whether two views have the same domain, or none, for the column at this place. In doubt they do.
    pub fn have_same_domain(&self, views: [&View; 2], place: usize) -> Result<bool> {
        let [own, other] = views.map(|view| view.columns[place].domain);
        if own.is_some() == other.is_some() {
            return Ok(own == other);
        }
        let plain = &views[usize::from(own.is_some())].query;
        let select = parser::parse(&plain.text)?.pop().ok_or_else(parser::malformed)?;
        let mut binder = self.for_stored().unrestricted();
        binder.enter(plain, 0);
        // A view that cannot be bound can still be replaced.
        let query = binder.within_level(|binder| binder.statement(&select)).unwrap_or_default();
        Ok(query.outputs.get(place).is_none_or(|output| binder.may_have_lost_domain(&output.value)))
    }

    /// Arrays, aggregates and window functions may keep a domain in PostgreSQL, and do not here.
    fn may_have_lost_domain(&self, value: &Expr) -> bool {
        let has_domains = self.casts_to_domain || self.slots.iter().any(|slot| slot.domain.is_some());
        let may_have_lost_one = &mut |part: &Expr| match part.op {
            Op::Slot(slot) => self.slots[slot].origin.0 == 0 && self.slots[slot].domain.is_none(),
            Op::Subquery(_) => true,
            _ => part.ty.element().is_some(),
        };
        has_domains && value.any(may_have_lost_one)
    }

    /// The result of `json_populate_record` and its kin is in the domain of their first argument.
    pub(super) fn populate(&mut self, function: Function, arguments: Vec<Expr>) -> Result<Expr> {
        let domain = self.domain_of(&arguments[0]);
        refuse([(domain.is_some() && function.kind == Kind::Set, "populating a set of a domain")])?;
        let call = self.apply(function, arguments)?;
        self.enter_domain(call, domain)
    }
}

const MOST_NESTED_DOMAINS: usize = 8;

/// A table whose only column is the domain's value.
pub(super) fn as_table(ty: &UserType, domain: &Domain) -> Table {
    Table { schema: ty.schema, columns: vec![domain.base.clone()], ..Table::default() }
}
