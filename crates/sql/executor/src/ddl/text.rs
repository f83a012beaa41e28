//! The SQL that the catalog keeps as text, and that is bound afresh at every use.
//!
//! Invariant: a name in it goes on meaning what it meant to its author. Whenever a search path, a
//! rename or a newcomer would change that, the name is respelled. A view's relations are kept by oid.

use std::collections::BTreeSet;

use catalog::{Catalog, Object, Oid};
use parser::{ast, expression_text};
use types::{Error, Result};

use super::Editor;
use crate::system::keep_meaning;

impl Editor<'_> {
    /// What the session wrote, as text for an object in `schema`.
    pub(super) fn store(&self, text: &str, schema: Oid) -> Result<String> {
        let (written, stored) = (self.context.search_path(), self.catalog.path_for_stored(schema));
        keep_meaning(text, (&self.catalog, &written), (&self.catalog, &stored))
    }

    pub(super) fn store_expression(&self, expression: &ast::Node, schema: Oid) -> Result<String> {
        self.store(&expression_text(expression)?, schema)
    }

    /// Makes the text that was there `before` fit the edits so far, and binds all that they may have broken.
    pub(super) fn settle_texts(&mut self, before: &Catalog) -> Result<()> {
        let (old_names, new_names) = (full_names(before), full_names(&self.catalog));
        let moved: Vec<_> = old_names.symmetric_difference(&new_names).cloned().collect();
        for old in before.objects().filter(|_| !moved.is_empty()) {
            let Some(mut new) = self.catalog.get(old.oid()).cloned() else { continue };
            let paths =
                [before.path_for_stored(old.identity().1), self.catalog.path_for_stored(new.identity().1)];
            let is_at_risk = |text: &str| {
                moved
                    .iter()
                    .any(|(oid, _, name)| *oid == old.oid() || text.to_ascii_lowercase().contains(name))
            };
            let (mut old, mut has_changed) = (old.clone(), false);
            let known = old.texts_mut();
            for text in new.texts_mut().into_iter().filter(|text| is_at_risk(text) && known.contains(text)) {
                let kept = keep_meaning(text, (before, &paths[0]), (&self.catalog, &paths[1]))?;
                has_changed |= std::mem::replace(text, kept) != *text;
            }
            if has_changed {
                self.catalog.put(new);
            }
        }
        let is_changed = |oid| before.get(oid) != self.catalog.get(oid);
        for view in
            self.catalog.views().filter(|view| view.sources.iter().any(|source| is_changed(source.oid)))
        {
            let broken =
                |why: Error| Error::unsupported("a change that breaks a view").with_detail(&why.message);
            self.binder().check_stored(&Object::View(view.clone())).map_err(broken)?;
        }
        let changed: Vec<_> =
            self.catalog.objects().filter(|object| is_changed(object.oid())).cloned().collect();
        for object in changed {
            self.catalog.put(self.binder().fix_moments(object)?);
        }
        Ok(())
    }
}

/// Each object's oid, schema, and name in lower case.
fn full_names(catalog: &Catalog) -> BTreeSet<(Oid, String, String)> {
    let identities = catalog.objects().map(Object::identity);
    identities
        .map(|(oid, schema, name)| (oid, catalog.schema_name(schema).into(), name.to_ascii_lowercase()))
        .collect()
}
