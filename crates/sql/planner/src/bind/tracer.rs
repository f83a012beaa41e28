//! What the expressions of a table or a domain depend on, with the bodies of the functions that they call.
//!
//! It binds them on a catalog that [records](Catalog::recording) what it is asked. No text is searched for names, so
//! whatever the binder comes to understand is followed too.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, Generated, Holder, Lookup, Object, Oid, Privileges};
use types::{Environment, Result, Type};

use super::{BindContext, Binder};
use crate::plan::expression::{Expr, Op};
use crate::plan::{Layout, Pinned, PinnedSettings, Statistics};

/// It binds as nobody in particular, since these expressions are the same for all.
pub struct Tracer(Rc<Catalog>);

impl Tracer {
    pub fn new(catalog: &Catalog) -> Tracer {
        Tracer(Rc::new(catalog.recording()))
    }

    /// The parts of `object` that name other objects, and are bound once for all statements.
    pub fn parts_of(object: &Object) -> Vec<Holder> {
        let is_bound_once = |holder: Holder| match (object, holder) {
            (Object::Table(table), Holder::Default(place)) => {
                table.columns[place].generated == Generated::Stored
            }
            _ => matches!(holder, Holder::Check(_) | Holder::Index(_) | Holder::Trigger(_)),
        };
        let has_configuration = object.fields().into_iter().flatten().any(|it| is_configuration(it.ty));
        let traced = object.sql().into_iter().filter(|(holder, sql)| {
            is_bound_once(*holder) && (has_configuration || !sql.foundations().is_empty())
        });
        let mut holders = Vec::from_iter(traced.map(|it| it.0));
        holders.dedup();
        holders
    }

    /// For one of those parts. If it cannot be bound, these are what could mend it.
    pub fn lookups(&self, object: &Object, holder: Holder) -> BTreeSet<Lookup> {
        let [settings, ..] = &PinnedSettings::far_apart();
        let context = Pinned { session: self as &dyn BindContext, settings, catalog: Some(&self.0) };
        let binder = Binder { is_checking: true, ..Binder::new(&context, &self.0).unrestricted() };
        let bound = binder.expressions_of(object, holder).unwrap_or_default();
        let mut lookups = self.0.take_lookups();
        // A configuration is consulted only when the expression is computed.
        for expr in &bound {
            if expr.any(&mut |part: &Expr| part.as_slot().is_some() && is_configuration(part.ty)) {
                lookups.insert(Lookup::AnyConfiguration);
            }
            expr.any_within(&mut |part| {
                lookups.extend(match &part.op {
                    _ if !is_configuration(part.ty) => None,
                    Op::Slot(_) => None,
                    Op::Constant(oid) if part.ty == Type::REGCONFIG => {
                        oid.non_null().map(|oid| Lookup::Configuration(oid.int() as Oid))
                    }
                    _ => Some(Lookup::AnyConfiguration),
                });
                false
            });
        }
        lookups
    }
}

fn is_configuration(ty: Type) -> bool {
    ty.element_or_self() == Type::REGCONFIG
}

impl Environment for Tracer {
    fn transaction_time(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        0
    }

    fn database_collation(&self) -> Result<types::Collation> {
        self.0.default_collation()
    }

    fn search_configuration(&self, oid: Oid) -> Option<types::SearchMapping> {
        self.0.search_configuration(oid)
    }
}

impl BindContext for Tracer {
    fn catalog(&self) -> Rc<Catalog> {
        self.0.clone()
    }

    fn search_path(&self) -> Rc<[String]> {
        Rc::new([])
    }

    fn role(&self) -> Oid {
        catalog::FOUNDER
    }

    fn require(&self, _: &Catalog, _: Oid, _: Privileges, _: Oid) -> Result<()> {
        Ok(())
    }

    fn require_unnamed(&self, _: &Catalog, _: Privileges, _: Oid) -> Result<()> {
        Ok(())
    }

    fn statistics(&self, _: &Layout) -> Option<Rc<Statistics>> {
        None
    }
}
