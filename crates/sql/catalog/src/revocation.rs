//! What counts as a REVOKE. It follows from how two catalogs differ, so no kind of statement can be forgotten.
//!
//! A role may do what it has been granted, less what policies deny it, and also what views and definers do for it.
//! Invariant: a change of any of those three is a loss, unless it can only add.

use std::collections::{BTreeMap, BTreeSet};

use types::{Error, code};

use crate::{Catalog, Definition, Meaning, Object, Oid, Privileges, Role, Routine, Sql};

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
        self.role_loses_rights_on(role, later, |oid| self.is_lasting(oid))
    }

    /// The same, on an object that `counts`. Not on one that is dropped by then, whose rights are tidied away some time later.
    pub fn role_loses_usable_rights_in(
        &self,
        role: Oid,
        later: &Catalog,
        counts: impl Fn(Oid) -> bool,
    ) -> bool {
        let is_dropped = |oid| self.exists(oid) && !later.exists(oid);
        self.role_loses_rights_on(role, later, |oid| counts(oid) && self.is_lasting(oid) && !is_dropped(oid))
    }

    fn role_loses_rights_on(&self, role: Oid, later: &Catalog, counts: impl Fn(Oid) -> bool) -> bool {
        let mut groups = self.memberships(role).into_iter().filter_map(|group| self.role(group));
        !later.is_superuser(role) && groups.any(|group| group.loses_rights_in(later, &counts))
    }

    /// Whether anything but temporary objects differs in `later`.
    pub fn has_lasting_change_in(&self, later: &Catalog) -> bool {
        [(self, later), (later, self)].into_iter().any(|(one, other)| {
            governor::paced(one.objects())
                .any(|it| other.get(it.oid()) != Some(it) && one.is_lasting(it.oid()))
        })
    }

    /// A copy that also has the roles and rights that are new between `before` and `after`. It serves only to judge rights.
    pub fn with_rights_gained(&self, before: &Catalog, after: &Catalog) -> Catalog {
        let (mut sum, nobody) = (self.clone(), Role::default());
        for new in governor::paced(after.roles()).filter(|&new| before.role(new.oid) != Some(new)) {
            let (old, mut role) = match (before.role(new.oid), sum.role(new.oid)) {
                (None, _) => (&nobody, new.clone()),
                (Some(old), Some(role)) => (old, role.clone()),
                (Some(_), None) => continue,
            };
            role.gain(old, new);
            for object in governor::paced(new.owns.difference(&old.owns)) {
                if let Some(mut former) = sum.role(sum.owner(*object)).cloned() {
                    former.owns.remove(object);
                    sum.put(former);
                }
            }
            sum.put(role);
        }
        sum
    }

    /// Whether `role` could gain by a view or a routine as it is here, and not as it is `later`. Whoever could undo
    /// the change gains nothing. Without a role, it is being used for somebody else.
    pub fn is_withdrawn_in(&self, later: &Catalog, oid: Oid, role: Option<Oid>) -> bool {
        let owner = || if later.exists(oid) { later.owner(oid) } else { self.owner(oid) };
        let is_withdrawn = |object| {
            self.is_redefined_in(later, object) && self.decides_rights(object)
                || self.loses_deciding_name_in(later, std::iter::once(object))
                || self.may_be_misled_in(later, object, role)
        };
        self.get(oid).is_some_and(is_withdrawn) && role.is_none_or(|role| !later.acts_as(role, owner()))
    }

    pub(crate) fn is_lasting(&self, oid: Oid) -> bool {
        match self.get(oid) {
            Some(object) => !self.is_temporary(oid) && !self.is_temporary(object.identity().1),
            None => oid < crate::oids::FIRST_OID,
        }
    }

    fn may_hide_rows_in(&self, later: &Catalog) -> bool {
        // A new group may have a restrictive policy, also in a database that these catalogs do not show.
        let has_joined = |old: &Role| {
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
        let lasting = || self.objects().filter(|it| self.is_lasting(it.oid()));
        self.roles().any(has_joined)
            || lasting().any(|it| may_hide(it) || self.is_shut_away_in(later, it))
            || self.loses_deciding_name_in(later, lasting())
            || self.renames_parts_of_values_in(later)
            || lasting().any(|it| !later.exists(it.oid()))
                && governor::paced(lasting()).any(asks_for_privileges)
    }

    /// Where an object of an earlier catalog is here, if it has been moved.
    pub(crate) fn new_schema_of(&self, object: &Object) -> Option<Oid> {
        Some(self.get(object.oid())?.identity().1).filter(|&schema| schema != object.identity().1)
    }

    /// Whether `object` moves to a schema in which some role can no longer name it.
    fn is_shut_away_in(&self, later: &Catalog, object: &Object) -> bool {
        later.new_schema_of(object).is_some_and(|schema| {
            self.roles().any(|role| {
                self.privileges(role.oid, object.identity().1).contains(Privileges::USAGE)
                    && !later.privileges(role.oid, schema).contains(Privileges::USAGE)
            })
        })
    }

    /// Whether one of `objects` loses a name by which a routine that decides rights may look for it.
    /// Only a body in quotes goes by names.
    fn loses_deciding_name_in<'a>(&self, later: &Catalog, objects: impl Iterator<Item = &'a Object>) -> bool {
        let renamed = Vec::from_iter(objects.flat_map(|old| self.names_lost_in(later, old)));
        let misses_one = |user: &Object| matches!(user, Object::Routine(it) if it.standard_body.is_none() && mentions_any(it, &renamed));
        !renamed.is_empty()
            && governor::paced(self.objects()).any(|user| misses_one(user) && self.decides_rights(user))
    }

    /// Whether `user` decides rights by names that come to mean something else.
    fn may_be_misled_in(&self, later: &Catalog, user: &Object, role: Option<Oid>) -> bool {
        let seeks_lost_name = |routine: &Routine| {
            let unasked =
                governor::paced(self.objects()).filter(|it| is_unasked(it) && self.is_lasting(it.oid()));
            routine.standard_body.is_none()
                && mentions_any(
                    routine,
                    &Vec::from_iter(unasked.flat_map(|it| self.names_lost_in(later, it))),
                )
        };
        let is_misled = match user {
            Object::Table(table) => {
                table.row_security.is_enabled
                    && role.is_none_or(|role| self.policies_for(role, table).is_some())
                    && self.renames_parts_of_values_in(later)
            }
            Object::Routine(routine) => seeks_lost_name(routine) || self.renames_parts_of_values_in(later),
            _ => self.renames_parts_of_values_in(later),
        };
        is_misled && self.decides_rights(user)
    }

    /// Whether a label or a field is renamed, or a column takes another's name. Any code may go by those, through a
    /// value's text or JSON, without having them in its own text.
    fn renames_parts_of_values_in(&self, later: &Catalog) -> bool {
        let renames = |old: &Object| {
            let Some(new) = later.get(old.oid()).filter(|new| *new != old) else { return false };
            let kept = parts_of(new);
            parts_of(old).into_iter().any(|(number, name)| match kept.get(&number) {
                Some(&same) if same == name => false,
                Some(_) if matches!(old, Object::Type(_)) => true,
                _ => kept.values().any(|&taken| taken == name),
            })
        };
        governor::paced(self.objects()).filter(|it| self.is_lasting(it.oid())).any(renames)
    }

    /// Each with the name by which a body gets there: the object's own, or those of its columns.
    fn names_lost_in<'a>(&self, later: &Catalog, old: &'a Object) -> Vec<[&'a str; 2]> {
        let is_sought = matches!(
            old,
            Object::Table(_) | Object::View(_) | Object::Routine(_) | Object::Sequence(_) | Object::Type(_)
        );
        let Some(new) = later.get(old.oid()).filter(|_| is_sought) else {
            // Another may take the name of one that is dropped.
            return Vec::from_iter(is_unasked(old).then(|| [name_of(old); 2]));
        };
        if name_of(old) != name_of(new)
            || self.get(old.identity().1).map(name_of) != later.get(new.identity().1).map(name_of)
        {
            return vec![[name_of(old); 2]];
        } else if old == new {
            return Vec::new();
        }
        let kept = parts_of(new);
        let lost =
            parts_of(old).into_iter().filter(|(number, name)| kept.get(number).is_none_or(|it| it != name));
        // A body may get the row from elsewhere, and then reads whichever column has the name.
        let is_taken = |name| kept.values().any(|it| *it == name);
        lost.map(|(_, name)| [if is_taken(name) { name } else { name_of(old) }, name]).collect()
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

/// Whether it may call `has_table_privilege` or its kin, to which any object's end is a loss.
pub(crate) fn asks_for_privileges(object: &Object) -> bool {
    let asks = |text: &str| text.to_lowercase().contains("_privilege");
    object.sql().iter().any(|(_, sql)| asks(&sql.text))
        || matches!(object, Object::Routine(it) if asks(&it.body))
}

/// No statement asks whether such an object is withdrawn, so it is its user that counts as changed.
fn is_unasked(object: &Object) -> bool {
    matches!(object, Object::Sequence(_) | Object::Type(_))
}

pub(crate) fn lends_rights(object: &Object) -> bool {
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
            user.sql().iter().any(|(_, sql)| names_it(sql)) || mentions_any(routine, &[[name_of(used)]])
        }
        _ => false,
    }
}

fn name_of(object: &Object) -> &str {
    if let Object::Routine(routine) = object { &routine.name } else { object.identity().2 }
}

/// Its columns, fields or labels, by their numbers.
pub(crate) fn parts_of(object: &Object) -> BTreeMap<i64, &str> {
    match object {
        Object::Table(table) => {
            table.visible().map(|(place, it)| (table.attribute_number(place).into(), &*it.name)).collect()
        }
        Object::View(view) => (1..).zip(view.columns.iter().map(|it| &*it.name)).collect(),
        Object::Type(ty) => match &ty.definition {
            Definition::Enum(members) => members.iter().map(|(rank, label)| (*rank, &**label)).collect(),
            Definition::Composite(fields) => (1..).zip(fields.iter().map(|it| &*it.name)).collect(),
            Definition::Domain(_) => BTreeMap::new(),
        },
        _ => BTreeMap::new(),
    }
}

/// Whether the body has all names of one of `groups` as whole words. Its strings count, since it may execute them.
fn mentions_any<const N: usize>(routine: &Routine, groups: &[[&str; N]]) -> bool {
    let body = routine.body.to_lowercase();
    let is_of_word = |it: char| it.is_alphanumeric() || it == '_';
    let mentions = |name: &&str| {
        governor::work(body.len() / 64);
        body.match_indices(&name.to_lowercase()).any(|(start, name)| {
            let (before, after) = (&body[..start], &body[start + name.len()..]);
            // An escape such as `\n` may stand for a space.
            !after.starts_with(is_of_word)
                && (!before.ends_with(is_of_word) || before.trim_end_matches(is_of_word).ends_with('\\'))
        })
    };
    groups.iter().any(|names| names.iter().all(mentions))
}
