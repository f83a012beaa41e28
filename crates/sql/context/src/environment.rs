//! What the layers below may ask of a session: functions and casts through [`Environment`], and the
//! binder through [`BindContext`].

use std::rc::Rc;

use catalog::{Catalog, Column, Oid, Privileges};
use planner::bind::BindContext;
use planner::plan::{Layout, Statistics};
use types::{Attribute, Enumeration, Environment, Result, TimeZone, Type, Value};

use crate::context::Context;
use crate::settings::Settings;

/// The part of an [`Environment`] that describes the catalog. The system tables answer it, and they are built on
/// [`Context`], so the session supplies it.
pub trait Introspection {
    fn object_name(&self, context: &Context, ty: Type, oid: u32) -> Option<String>;
    fn object_oid(&self, context: &Context, ty: Type, name: &str) -> Result<u32>;
    fn inquire(&self, context: &Context, function: &str, arguments: &[Value]) -> Result<Value>;
}

impl Environment for Context {
    fn transaction_time(&self) -> i64 {
        self.transaction_time.get()
    }

    fn statement_time(&self) -> i64 {
        self.statement_time.get()
    }

    fn clock_time(&self) -> i64 {
        self.services.host.now_micros()
    }

    fn time_zone(&self) -> TimeZone {
        self.settings().time_zone.clone()
    }

    fn styles(&self) -> types::Styles {
        self.settings().styles
    }

    fn random(&self) -> u64 {
        self.services.host.random()
    }

    fn enumeration(&self, ty: Type) -> Option<Rc<Enumeration>> {
        let catalog = self.catalog();
        let found = catalog.user_type(ty.enumeration_id()?)?;
        Some(Rc::new(Enumeration { name: found.name.clone(), labels: found.labels().to_vec() }))
    }

    fn is_uncommitted_label(&self, ty: Type, rank: i64) -> bool {
        ty.enumeration_id().is_some_and(|oid| self.state.borrow().staged.new_labels.contains(&(oid, rank)))
    }

    fn attributes(&self, ty: Type) -> Option<Vec<Attribute>> {
        let attribute = |it: &Column| Attribute {
            name: it.name.as_str().into(),
            ty: it.ty,
            modifier: it.modifier,
            domain: it.domain,
        };
        Some(self.catalog().get(ty.composite_id()?)?.fields()?.map(attribute).collect())
    }

    fn database_collation(&self) -> Result<types::Collation> {
        self.catalog().default_collation()
    }

    fn search_configuration(&self, oid: Oid) -> Option<types::SearchMapping> {
        self.catalog().search_configuration(oid)
    }

    fn check_domain(&self, domain: Oid, value: &Value) -> Result<()> {
        planner::bind::Binder::new(self, &self.catalog()).check_domain(domain, value)
    }

    fn object_name(&self, ty: Type, oid: u32) -> Option<String> {
        self.introspection.object_name(self, ty, oid)
    }

    fn object_oid(&self, ty: Type, name: &str) -> Result<u32> {
        self.note_question_about_catalog();
        self.introspection.object_oid(self, ty, name)
    }

    fn inquire(&self, function: &str, arguments: &[Value]) -> Result<Value> {
        const ABOUT_OBJECTS: [&str; 8] =
            ["to_reg", "pg_get_", "pg_partition_", "has_", "pg_has_", "format_type", "obj_desc", "col_desc"];
        if ABOUT_OBJECTS.iter().any(|start| function.starts_with(start)) || function.ends_with("_is_visible")
        {
            self.note_question_about_catalog();
        }
        self.introspection.inquire(self, function, arguments)
    }

    fn with_search_path(&self, value: &str, work: &mut dyn FnMut()) -> Result<()> {
        let mut inner = Settings::clone(&self.settings());
        inner.impose("search_path", value)?;
        let outer = std::mem::replace(&mut self.state.borrow_mut().settings, Rc::new(inner));
        let _restored = Restored { context: self, outer };
        work();
        Ok(())
    }
}

/// Gives a session its settings back, even if its statement is stopped by unwinding.
struct Restored<'a> {
    context: &'a Context,
    outer: Rc<Settings>,
}

impl Drop for Restored<'_> {
    fn drop(&mut self) {
        self.context.state.borrow_mut().settings = self.outer.clone();
    }
}

impl BindContext for Context {
    fn is_upgraded(&self) -> bool {
        self.services.database.cluster_version() >= protocol::ClusterVersion::V10
    }

    fn catalog(&self) -> Rc<Catalog> {
        Context::catalog(self)
    }

    fn imposed_rules(&self) -> Option<catalog::Rules> {
        self.imposed_rules
    }

    fn search_path(&self) -> Rc<[String]> {
        Context::search_path(self)
    }

    fn role(&self) -> Oid {
        Context::role(self)
    }

    fn require(&self, catalog: &Catalog, role: Oid, wanted: Privileges, object: Oid) -> Result<()> {
        Context::require(self, catalog, role, wanted, object)
    }

    fn require_unnamed(&self, catalog: &Catalog, wanted: Privileges, object: Oid) -> Result<()> {
        Context::require_unnamed(self, catalog, wanted, object)
    }

    fn note_late_use_of_rights(&self) {
        self.rights.note_unknown_use()
    }

    fn reduction(&self) -> Option<[Rc<Catalog>; 2]> {
        self.rights_then_and_now()
    }

    fn require_not_withdrawn(&self, object: Oid) -> Result<()> {
        Context::require_not_withdrawn(self, object)
    }

    fn statistics(&self, layout: &Layout) -> Option<Rc<Statistics>> {
        self.services.samples.get(layout)
    }

    fn locks_keys(&self) -> bool {
        Context::locks_keys(self)
    }

    fn runs_under_its_calendar(&self) -> bool {
        !self.settings().is_only_for_literals
    }
}
