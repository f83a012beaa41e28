//! Tells whether stored SQL is *misread*: it has older [`Rules`], and would compute something else by the newest.
//!
//! Such SQL is printed with a mark that asks for its rules. So a dump restores it with the meaning on which its rows rest.

use std::rc::Rc;

use catalog::{Catalog, Column, Holder, Object, Routine, Rules, Sql, Table, View};
use planner::bind::{BindContext, Binder, Subject};
use planner::expression::Expr;
use types::{NO_MODIFIER, Result, Type};

use crate::stale::compute_alike;

/// Whether SQL that works by its first reading computes something else by the second, or is refused.
pub fn differ(readings: [Result<Vec<Expr>>; 2]) -> bool {
    match readings {
        [Ok(was), Ok(is)] => !compute_alike(&was, &is, &|_, _| false),
        [was, _] => was.is_ok(),
    }
}

#[derive(Clone, Copy)]
pub struct Misread<'a> {
    pub context: &'a dyn BindContext,
    pub catalog: &'a Catalog,
}

impl Misread<'_> {
    /// For an expression as it is printed. With no `subject`, it is a default.
    pub fn expression(self, sql: &Sql, subject: Subject) -> bool {
        if !sql.has_older_rules() {
            return false;
        }
        let is_in = |object: Object| {
            let holder = object.sql().into_iter().find(|it| it.1 == sql)?.0;
            Some(self.part(&object, holder, sql))
        };
        match subject {
            Subject::Table(table) | Subject::Trigger(table) => {
                is_in(table.clone().into()).unwrap_or_else(|| self.row_filter(table, sql))
            }
            Subject::Domain => {
                let has_it = |object: &&Object| {
                    matches!(object, Object::Type(_)) && object.sql().iter().any(|it| it.1 == sql)
                };
                self.catalog.objects().filter(has_it).any(|domain| is_in(domain.clone()) == Some(true))
            }
            Subject::Nothing | Subject::Routine(_) => {
                let column =
                    Column { default: Some(sql.clone()), ..Column::new("", Type::TEXT, NO_MODIFIER) };
                is_in(Table { columns: vec![column], ..Table::default() }.into()) == Some(true)
            }
        }
    }

    pub fn view(self, view: &View) -> bool {
        view.query.has_older_rules() && self.part(&view.clone().into(), Holder::Query, &view.query)
    }

    /// For the `sql` that `holder` has.
    pub fn part(self, old: &Object, holder: Holder, sql: &Sql) -> bool {
        if !sql.has_older_rules() {
            return false;
        }
        let new = renewed(old, sql);
        differ([old, &new].map(|object| self.binder().reading_of(object, holder)))
            || self.has_misread_copy(old, new, holder)
    }

    /// The check of a domain may be misread only for a column with another collation.
    fn has_misread_copy(self, old: &Object, new: Object, holder: Holder) -> bool {
        let Object::Type(ty) = old else { return false };
        let mut checks = ty.domain().into_iter().flat_map(|domain| &domain.checks);
        let Some(own) = checks.find(|check| holder == Holder::Check(check.oid)) else { return false };
        let mut newer = None;
        self.catalog.tables().any(|table| {
            let mut copies = table.checks.iter().filter(|check| {
                let place = check.from_domain.map(|it| it.column);
                place.is_some_and(|it| table.columns[it].collation.is_some() && check.is_copy_of(own, it))
            });
            copies.any(|copy| {
                let newer = newer.get_or_insert_with(|| {
                    let mut catalog = self.catalog.clone();
                    catalog.put(new.clone());
                    catalog
                });
                let (table, holder) = (Object::Table(table.clone()), Holder::Check(copy.oid));
                let binder = Misread { catalog: newer, ..self }.binder();
                let is = binder.reading_of(&renewed(&table, &copy.expression), holder);
                differ([self.binder().reading_of(&table, holder), is])
            })
        })
    }

    pub fn row_filter(self, table: &Table, sql: &Sql) -> bool {
        let mut new = sql.clone();
        new.read_by(Rules::NEWEST);
        differ([sql, &new].map(|sql| Ok(vec![self.binder().publication_filter(table, sql)?])))
    }

    /// True unless its body is known to read alike. One in PL/pgSQL is bound only as it runs, so that is never known.
    pub fn routine(self, old: &Routine) -> bool {
        if old.rules == Rules::NEWEST {
            return false;
        }
        let path = match old.settings.iter().find(|setting| setting.0 == "search_path") {
            Some((_, path)) => Rc::from(parser::split_identifiers(path, ',')),
            None => self.binder().usual_path_of(old),
        };
        let readings =
            [old, &renewed_routine(old)].map(|it| self.binder().along(path.clone()).reading_of_body(it));
        readings[0].is_err() || differ(readings)
    }
}

impl<'a> Misread<'a> {
    fn binder(self) -> Binder<'a> {
        Binder::new(self.context, self.catalog).unrestricted()
    }
}

/// `object`, with the newest rules for its `sql`.
fn renewed(object: &Object, sql: &Sql) -> Object {
    let mut object = object.clone();
    object.sql_mut().into_iter().filter(|it| *it == sql).for_each(|it| it.read_by(Rules::NEWEST));
    object
}

/// As it would be if it were defined again without a mark.
pub fn renewed_routine(old: &Routine) -> Routine {
    Routine { body: planner::bind::shown_body(old).into_owned(), rules: Rules::NEWEST, ..old.clone() }
}
