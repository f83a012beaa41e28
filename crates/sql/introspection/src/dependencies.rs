//! The rows of `pg_depend` by which pg_dump puts each object after those that its definition names.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Column, Holder, Meaning, Object, Oid};
use planner::bind::Binder;

use super::pg_catalog::{PG_ATTRDEF, PG_CLASS, PG_CONSTRAINT, PG_EXTENSION, PG_REWRITE, PG_TYPE};
use super::routines::{PG_PROC, PG_TRIGGER};
use super::text_search::PG_TS_CONFIG;
use super::{CatalogView, Rows, row};

/// A system table, and the oid of a row in it.
type Address = (Oid, Oid);

fn depend(rows: &mut Rows, (class, oid): Address, on: BTreeSet<Address>) {
    for (on_class, on) in on.into_iter().filter(|on| *on != (class, oid)) {
        row!(rows; classid: class, objid: oid, refclassid: on_class, refobjid: on, deptype: "n");
    }
}

impl CatalogView<'_> {
    /// `None` for what every database has, and for roles.
    fn address(&self, oid: Oid) -> Option<Address> {
        match self.catalog.get(oid) {
            Some(Object::Table(_) | Object::View(_) | Object::Sequence(_)) => Some((PG_CLASS, oid)),
            Some(Object::Type(ty)) => Some((PG_TYPE, ty.type_oid())),
            Some(Object::Routine(_)) => Some((PG_PROC, oid)),
            Some(_) => None,
            None if self.catalog.search_configurations().any(|it| it.1.oid == oid) => {
                Some((PG_TS_CONFIG, oid))
            }
            None => self.indexes().any(|(_, index)| index.oid == oid).then_some((PG_CLASS, oid)),
        }
    }

    /// What columns, fields and parameters are made of.
    pub(super) fn pg_depend_on_types(&self, rows: &mut Rows) {
        for ty in self.types() {
            let Some((_, extension)) = ty.extension().and_then(|it| self.catalog.extension(it)) else {
                continue;
            };
            row!(rows; classid: PG_TYPE, objid: ty.oid(), refclassid: PG_EXTENSION, refobjid: extension.oid, deptype: "e");
        }
        let types = |columns: &[Column]| columns.iter().flat_map(Column::user_types).collect::<Vec<_>>();
        for object in self.catalog.objects() {
            let (own, foundations) = match object {
                Object::Table(table) => ((PG_CLASS, table.oid), types(&table.columns)),
                Object::View(view) => ((PG_CLASS, view.oid), types(&view.columns)),
                Object::Type(ty) => ((PG_TYPE, ty.type_oid()), types(ty.parts())),
                Object::Routine(routine) => ((PG_PROC, routine.oid), routine.foundations().collect()),
                _ => continue,
            };
            depend(rows, own, foundations.into_iter().filter_map(|oid| self.address(oid)).collect());
        }
    }

    pub(super) fn pg_depend_of_sql(&self, rows: &mut Rows) {
        let defaults: BTreeMap<_, _> =
            self.defaults().map(|(oid, table, place)| ((table.oid, place), oid)).collect();
        for object in self.catalog.objects() {
            for (holder, sql) in object.sql() {
                let own = match (object, holder) {
                    (Object::Table(table), Holder::Default(place)) => {
                        defaults.get(&(table.oid, place)).map(|&oid| (PG_ATTRDEF, oid))
                    }
                    (Object::Table(table), Holder::Check(oid)) => {
                        table.own_checks().any(|check| check.oid == oid).then_some((PG_CONSTRAINT, oid))
                    }
                    (_, Holder::Index(oid)) => Some((PG_CLASS, oid)),
                    (_, Holder::Trigger(oid)) => Some((PG_TRIGGER, oid)),
                    (_, Holder::Policy(oid)) => Some((super::policies::PG_POLICY, oid)),
                    (_, Holder::Query) => Some((PG_REWRITE, object.oid())),
                    _ => self.address(object.oid()),
                };
                let address = |oid| match sql.meanings().any(|meaning| *meaning == Meaning::Key(oid)) {
                    true => Some((PG_CONSTRAINT, oid)),
                    false => self.address(oid),
                };
                let extensions =
                    sql.extensions().filter_map(|it| Some((PG_EXTENSION, self.catalog.extension(it)?.1.oid)));
                // The checks of a table or a domain are bound with the bodies of their functions when they are restored.
                let has_bodies =
                    matches!(object, Object::Table(_) | Object::Type(_)) && sql.routines().next().is_some();
                let bound = has_bodies
                    .then(|| Binder::new(self.context, &self.catalog).objects_bound_with(object, holder));
                let on = sql
                    .foundations()
                    .into_iter()
                    .chain(bound.into_iter().flatten())
                    .filter_map(address)
                    .chain(extensions)
                    .collect();
                own.into_iter().zip([on]).for_each(|(own, on)| depend(rows, own, on));
            }
        }
    }
}
