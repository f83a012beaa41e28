//! What counts as a REVOKE. It follows from how two catalogs differ, so no kind of statement can be forgotten.
//!
//! A role may do what it has been granted, less what policies deny it, and also what views and definers do for it.
//! Invariant: a change of any of those three is a loss, unless it can only add.

use std::collections::BTreeSet;

use types::{Error, code};

use crate::{Catalog, Meaning, Object, Oid, Routine, Sql};

/// For an open transaction, whose own catalog would go on showing what has since been hidden.
pub fn security_has_changed(name: &str) -> Error {
    let message = format!("the security of \"{name}\" was changed during the transaction");
    Error::new(code::SERIALIZATION_FAILURE, message)
}

impl Catalog {
    /// Whether any role may have lost a right between this catalog and `later`.
    pub fn loses_rights_in(&self, later: &Catalog) -> bool {
        self.roles().any(|role| role.loses_rights_in(later, |_| true)) || self.may_hide_rows_in(later)
    }

    /// The same, but for rights on what is temporary, dropped or in another database. Those come and go with other sessions.
    pub fn loses_lasting_rights_in(&self, later: &Catalog) -> bool {
        self.roles().any(|role| role.loses_rights_in(later, |oid| self.is_lasting(oid)))
            || self.may_hide_rows_in(later)
    }

    /// Whether `role` has lost a lasting right that it was granted.
    pub fn role_loses_rights_in(&self, role: Oid, later: &Catalog) -> bool {
        let mut groups = self.memberships(role).into_iter().filter_map(|group| self.role(group));
        !later.is_superuser(role)
            && groups.any(|group| group.loses_rights_in(later, |oid| self.is_lasting(oid)))
    }

    /// Whether `role` could gain by a view or a routine as it is here, and not as it is `later`. Whoever could undo
    /// the change gains nothing. Without a role, it is being used for somebody else.
    pub fn is_withdrawn_in(&self, later: &Catalog, oid: Oid, role: Option<Oid>) -> bool {
        let owner = || if later.exists(oid) { later.owner(oid) } else { self.owner(oid) };
        self.get(oid).is_some_and(|object| self.is_redefined_in(later, object) && self.decides_rights(object))
            && role.is_none_or(|role| !later.acts_as(role, owner()))
    }

    fn is_lasting(&self, oid: Oid) -> bool {
        match self.get(oid) {
            Some(object) => !self.is_temporary(oid) && !self.is_temporary(object.identity().1),
            None => oid < crate::oids::FIRST_OID,
        }
    }

    fn may_hide_rows_in(&self, later: &Catalog) -> bool {
        // A new group may have a restrictive policy, also in a database that these catalogs do not show.
        let has_joined = |old: &crate::Role| {
            later.role(old.oid).is_some_and(|new| {
                !new.member_of.is_subset(&old.member_of) || old.inherits_nothing && !new.inherits_nothing
            })
        };
        let may_hide = |object: &Object| match (object, later.get(object.oid())) {
            (Object::Table(old), Some(Object::Table(new))) => {
                new.row_security.is_enabled && old.row_security != new.row_security
            }
            // A new owner is the old one's loss already.
            (_, new) => differs(object, new) && self.decides_rights(object),
        };
        self.roles().any(has_joined) || self.objects().any(|it| self.is_lasting(it.oid()) && may_hide(it))
    }

    fn is_redefined_in(&self, later: &Catalog, object: &Object) -> bool {
        let oid = object.oid();
        differs(object, later.get(oid)) || lends_rights(object) && self.owner(oid) != later.owner(oid)
    }

    /// Whether `object` lends its owner's rights, or is used, however indirectly, by a policy or by what does.
    fn decides_rights(&self, object: &Object) -> bool {
        let (mut unvisited, mut found) = (vec![object], BTreeSet::from([object.oid()]));
        while let Some(used) = unvisited.pop() {
            // A table is a user only by its policies.
            if lends_rights(used) || matches!(used, Object::Table(_)) {
                return true;
            }
            let users = governor::paced(self.objects()).filter(|user| may_use(user, used));
            unvisited.extend(users.filter(|user| found.insert(user.oid())));
        }
        false
    }
}

fn lends_rights(object: &Object) -> bool {
    match object {
        Object::View(_) => true,
        Object::Routine(routine) => routine.security_definer,
        _ => false,
    }
}

/// Whether a view, a materialized view or a routine is gone, or does something else.
fn differs(old: &Object, new: Option<&Object>) -> bool {
    fn essence(sql: &Sql) -> (&str, &[crate::Reference]) {
        (&sql.text, sql.references())
    }
    fn behaviour(routine: &Routine) -> impl PartialEq {
        let Routine { body, language, strict, security_definer, settings, parameters, .. } = routine;
        let defaults = Vec::from_iter(parameters.iter().map(|it| it.default.as_ref().map(essence)));
        (
            body,
            routine.stored_statements().map(essence),
            language,
            strict,
            security_definer,
            settings,
            defaults,
        )
    }
    match (old, new) {
        (Object::View(old), Some(Object::View(new))) => {
            old.security != new.security || essence(&old.query) != essence(&new.query)
        }
        (Object::Routine(old), Some(Object::Routine(new))) => behaviour(old) != behaviour(new),
        (Object::View(_) | Object::Routine(_), _) => true,
        (Object::Table(table), None) => table.materialized.is_some(),
        _ => false,
    }
}

fn may_use(user: &Object, used: &Object) -> bool {
    let names_it = |sql: &Sql| {
        sql.sources().any(|source| source.oid == used.oid())
            || sql.meanings().any(|meaning| *meaning == Meaning::Routine(used.oid()))
    };
    match user {
        Object::Table(table) => table.row_security.policies.iter().flat_map(|it| it.sql()).any(names_it),
        Object::View(view) => names_it(&view.query),
        Object::Routine(routine) => {
            let name = if let Object::Routine(used) = used { &used.name } else { used.identity().2 };
            governor::work(routine.body.len() / 64);
            user.sql().iter().any(|(_, sql)| names_it(sql))
                || routine.body.to_lowercase().contains(&name.to_lowercase())
        }
        _ => false,
    }
}
