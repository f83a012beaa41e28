//! The last step in converting formats 6 and earlier, which needs the whole catalog and the binder. They kept only the
//! text of their SQL, whose names they looked up in the object's own schema and then in `public`.

use std::rc::Rc;

use catalog::{Catalog, Conditions, FOUNDER, Object, Oid, Privileges, Sql, Table};
use planner::bind::{BindContext, Binder, Resolver};
use planner::plan::{Layout, Pinned, PinnedSettings, Statistics};
use types::{Environment, Result};

/// Resolves every draft in a catalog that has just been read, and lists their objects in [`Catalog::converted`].
/// What could not be bound in that release either is left with no references, and so stays broken.
pub fn resolve_text_only_sql(catalog: &mut Catalog) -> Result<()> {
    let has_draft = |object: &Object| object.sql().iter().any(|(_, sql)| sql.is_draft());
    let mut waiting: Vec<_> = catalog.objects().filter(|it| has_draft(it)).cloned().collect();
    // Tables and views are bound with the checks of domains and the defaults of parameters.
    waiting.sort_by_key(|object| (matches!(object, Object::Table(_) | Object::View(_)), object.oid()));
    catalog.converted = waiting.iter().map(Object::oid).collect();
    while !waiting.is_empty() {
        let is_ready = |object: &Object| {
            let mut sources = object.sql().into_iter().flat_map(|(_, sql)| &sql.known_sources);
            !sources.any(|source| catalog.get(source.oid).is_some_and(has_draft))
        };
        let next = governor::paced(&waiting).position(is_ready).unwrap_or(0);
        let mut object = waiting.remove(next);
        resolve(catalog, &mut object)?;
        // A table would otherwise lose its successor.
        catalog.remove(object.oid());
        catalog.put(object);
    }
    Ok(())
}

fn resolve(catalog: &Catalog, object: &mut Object) -> Result<()> {
    let conditions = Conditions {
        search_path: [object.identity().1].into_iter().chain(catalog.schema_oid("public")).collect(),
        settings: None,
    };
    let (session, settings): (&dyn BindContext, _) = (&Nobody, &PinnedSettings::of_session(&Nobody));
    let context = Pinned { session, settings, catalog: Some(catalog) };
    let path = catalog.path_of(conditions.search_path.iter().copied());
    let resolver = Binder::new(&context, catalog)
        .unrestricted()
        .along(path)
        .resolver(conditions, catalog::Rules::OfVersion8)
        .lenient();
    for holder in object.sql().into_iter().map(|(holder, _)| holder).collect::<Vec<_>>() {
        unless_stopped(resolver.part(object, holder))?;
    }
    for sql in object.sql_mut().into_iter().filter(|sql| sql.is_draft()) {
        *sql = Sql { resolution: Some(Rc::default()), ..Sql::draft(&sql.text) };
    }
    match object {
        Object::Table(table) => unless_stopped(resolve_successor(&resolver, Rc::make_mut(table))),
        _ => Ok(()),
    }
}

fn resolve_successor(resolver: &Resolver, table: &mut Table) -> Result<()> {
    let present = table.clone();
    let Some(successor) = table.successor.as_mut().map(Rc::make_mut) else { return Ok(()) };
    resolver.table(Rc::make_mut(&mut successor.table))?;
    let Some((place, Some(using))) = &mut successor.retyped else { return Ok(()) };
    resolver.row_expression(&present, "transform expression", using, &successor.table.columns[*place])
}

/// Keeps only an error that is about the statement which is reading the catalog: it was stopped, or lacks memory.
fn unless_stopped(outcome: Result<()>) -> Result<()> {
    outcome
        .or_else(|error| if ["53", "57"].contains(&&error.code.as_str()[..2]) { Err(error) } else { Ok(()) })
}

/// No session is there to ask.
struct Nobody;

impl Environment for Nobody {
    fn transaction_time(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        0
    }
}

impl BindContext for Nobody {
    fn catalog(&self) -> Rc<Catalog> {
        unreachable!("the binder has been given its catalog")
    }

    fn search_path(&self) -> Rc<[String]> {
        Rc::new([])
    }

    fn role(&self) -> Oid {
        FOUNDER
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
