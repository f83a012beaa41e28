//! What a change of schema writes, and what keeps it apart from the changes that it must not overlap.
//!
//! Two changes that edit the same object write the same row. Every other way in which they can clash goes
//! through a *name*: both create it, or one drops, renames or reshapes what it stands for while the other
//! builds on that. So a change *alters* some names and *relies on* others.
//!
//! | | locks the name's turn | touches | requires unchanged |
//! |---|---|---|---|
//! | to alter a name | exclusively | the name's key | every key under it |
//! | to rely on a name | shared | a key of its own under the name's | the name's key |
//!
//! Invariant: of two changes that overlap, where one alters a name that the other alters or relies on, at
//! most one commits. Those that only rely on a name pass each other. The locks merely turn that failure
//! into a wait. All of this is derived from the catalogs before and after, so no statement can forget it.
//!
//! The exception is what the SQL of a temporary object mentions. A change of that name may commit
//! after it, since any role could otherwise fail every migration.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use catalog::{Catalog, Column, FIRST_OID, Holder, Index, Lookup, Object, Oid, Rights, Sql, Table};
use context::catalog_store::{
    self, name_key, object_key, retire, retire_position, retire_rights, rights_key,
};
use context::failure::Outcome;
use planner::bind::Tracer;
use protocol::row::Columns;
use protocol::{HashSet, Key, KeyRange, TableId};
use transaction::{LockMode, Transaction, Wait};

use super::unnoticed::Sparing;

/// How some catalogs differ from what they were.
#[derive(Default)]
pub struct Difference {
    /// `None` for a row to delete.
    rows: BTreeMap<Key, Option<Bytes>>,
    /// Those of `rows` that others may be changing too, since their objects are not new. Roles are kept apart.
    contested_rows: BTreeSet<Key>,
    role_rows: BTreeSet<Key>,
    /// Rows that must stay as they are, but are not written.
    required_rows: BTreeSet<Key>,
    altered: BTreeSet<Key>,
    /// Those of them whose objects have changed only in ways that nobody can notice.
    relabelled: BTreeSet<Key>,
    relied_on: BTreeSet<Key>,
    /// Relied on by stored SQL and default privileges. These are not locked, since anybody may mention a name.
    mentioned: BTreeSet<Key>,
    /// Mentioned by the SQL of a temporary object. These are required but not touched, so no other change fails for them.
    glanced_at: BTreeSet<Key>,
    /// The tables, views, enums, sequences and routines whose users must notice.
    pub redefined: BTreeSet<Oid>,
    /// Which changes that are added from now on may pass unnoticed.
    pub sparing: Sparing,
    /// The tables that have such a change.
    pub amended: BTreeSet<Oid>,
    /// By each table whose row is replaced, a guard that only the changes of that table validate. It has the oid of the
    /// first index. With it, a change that has been made to an older catalog cannot undo an amendment.
    row_guards: BTreeMap<Oid, TableId>,
    /// See [`turn_to_drop`].
    dropped_indexes: BTreeSet<Oid>,
    retired: Vec<Oid>,
    /// The incarnations of sequences that have been dropped or replaced.
    ended: Vec<u64>,
    /// The dropped objects whose rights stay for now, since older snapshots are judged by them.
    outlived: Vec<Oid>,
}

impl Difference {
    /// Adds how `after` differs from `before`, a catalog of the same database.
    pub fn add(&mut self, before: &Catalog, after: &Catalog) {
        let dropped = before.objects().filter(|old| after.get(old.oid()).is_none());
        let written = after.objects().filter(|&new| before.get(new.oid()) != Some(new));
        let changed: BTreeSet<Oid> = dropped.chain(written).map(Object::oid).collect();
        for &oid in &changed {
            let [old, new] = [before, after].map(|catalog| catalog.get(oid).map(Object::to_row));
            // A role may differ only in its rights, which have rows of their own.
            if old != new {
                self.rows.insert(object_key(oid), new);
                self.note_alterations(oid, before, after);
                if let Some(object) = after.get(oid) {
                    self.note_reliance(object, before, after);
                    self.note_mentions(object, after);
                    self.note_family(object, before, after);
                }
            }
        }
        self.note_bound_expressions(&changed, before, after);
        self.add_rights(before, after, changed);
        let kept: HashSet<Oid> = after.storages().collect();
        self.retired.extend(before.storages().filter(|storage| !kept.contains(storage)));
        let living: HashSet<u64> = after.sequences().map(|sequence| sequence.incarnation).collect();
        self.ended.extend(before.sequences().map(|it| it.incarnation).filter(|it| !living.contains(it)));
    }

    /// Stores the [converted](Catalog::converted) objects too, if the change could alter what their old text means.
    pub fn add_converted(&mut self, before: &Catalog, after: &mut Catalog) {
        let is_lasting_change = |object: &Object| {
            let (oid, schema, _) = object.identity();
            let is_temporary =
                [before, after].iter().any(|it| it.is_temporary(oid) || it.is_temporary(schema));
            (!object.is_shared() || oid == before.database)
                && !is_temporary
                && before.get(oid) != after.get(oid)
        };
        if after.converted.is_empty() || !before.objects().chain(after.objects()).any(is_lasting_change) {
            return;
        }
        let rights = after.rights();
        for object in std::mem::take(&mut after.converted).iter().filter_map(|&oid| after.get(oid)) {
            let oid = object.oid();
            // Only the old form of its row has said that it is the founder's.
            let owner = rights.get(&oid).filter(|_| !before.is_owner_stored(oid));
            let owner = owner.map(|rights| (rights_key(oid), rights.to_row()));
            for (key, row) in [(object_key(oid), object.to_row())].into_iter().chain(owner) {
                self.rows.insert(key.clone(), Some(row));
                self.contested_rows.insert(key.clone());
                self.required_rows.insert(key);
            }
        }
    }

    fn note_alterations(&mut self, oid: Oid, before: &Catalog, after: &Catalog) {
        let [old_names, new_names] = [before, after].map(|catalog| all_name_keys(catalog, oid));
        self.altered.extend(old_names.symmetric_difference(&new_names).cloned());
        match before.get(oid) {
            None => {}
            // Others rely only on these being there under their names.
            Some(Object::Role(_)) => _ = self.role_rows.insert(object_key(oid)),
            Some(Object::Schema(old)) => {
                self.contested_rows.insert(object_key(oid));
                let changed = old
                    .search_configurations
                    .iter()
                    .filter(|old| after.search_configurations().all(|new| new.1 != *old));
                for configuration in changed {
                    self.altered.extend([configuration.oid, after.database].map(configuration_key));
                }
                let dropped = old
                    .collations
                    .iter()
                    .filter(|old| after.collations().all(|new| new.1.number != old.number));
                self.altered.extend(dropped.map(|it| collation_key(it.number)));
            }
            Some(Object::Database(_)) => {
                self.contested_rows.insert(object_key(oid));
                if context::locks_keys(before, oid) != context::locks_keys(after, oid) {
                    self.altered.insert(locking_key(oid));
                }
            }
            Some(old) => {
                let mut names = Vec::from_iter(key_of_name(before, oid));
                if let Object::Routine(routine) = old {
                    names.push(name_key(routine.schema, &routine.name));
                }
                self.altered.extend(names.iter().cloned());
                if let Object::Table(table) = old {
                    self.note_dropped_indexes(table, after);
                    self.row_guards.insert(oid, TableId(table.indexes[0].oid));
                }
                let is_unnoticed = after.get(oid).is_some_and(|new| self.sparing.covers(old, new));
                self.relabelled.extend(names.into_iter().filter(|_| is_unnoticed));
                match old {
                    Object::Publication(_) => {}
                    _ if !is_unnoticed => _ = self.redefined.insert(oid),
                    Object::Table(_) => _ = self.amended.insert(oid),
                    _ => {}
                }
            }
        }
    }

    /// One that is renamed, or rebuilt under its name, is not dropped. All go with a table that gives up its name,
    /// or that of a column.
    fn note_dropped_indexes(&mut self, old: &Table, after: &Catalog) {
        let keeps_names = |new: &Table| {
            (new.schema, &new.name) == (old.schema, &old.name)
                && new
                    .visible()
                    .all(|(place, it)| old.columns.get(place).is_none_or(|old| old.name == it.name))
        };
        let left = match after.get(old.oid) {
            Some(Object::Table(new)) if keeps_names(new) => &new.indexes[..],
            _ => &[],
        };
        let is_gone = |index: &&Index| left.iter().all(|it| it.oid != index.oid && it.name != index.name);
        self.dropped_indexes.extend(old.indexes.iter().filter(is_gone).map(|index| index.oid));
    }

    /// Redefines the relatives of a changed table whose writers must notice, although their own definitions stay.
    fn note_family(&mut self, object: &Object, before: &Catalog, after: &Catalog) {
        let (Object::Table(table), Some(Object::Table(old))) = (object, before.get(object.oid())) else {
            return;
        };
        // Whoever adds a child looks for its parent in the partition's storage.
        let mut relatives = Vec::from_iter(
            after.references_to(table.oid).map(|it| it.1.parent).filter(|&it| it != table.oid),
        );
        if table.partitioning != old.partitioning {
            // The default partition admits other rows now.
            let all = table.partitioning.iter().flat_map(|it| &it.partitions);
            let default = all.filter(|it| it.1 == catalog::PartitionBound::Default);
            relatives.extend(default.flat_map(|it| after.family(it.0)).map(|it| it.oid));
        }
        if !table.asks_same_of_partitions(old) {
            self.rely_on_family(after, table.oid);
        }
        relatives.retain(|&oid| before.get(oid).is_some());
        self.altered.extend(relatives.iter().filter_map(|&oid| key_of_name(after, oid)));
        if !self.amended.contains(&table.oid) {
            self.redefined.extend(relatives);
        }
    }

    /// For a change of `table` and its partitions. One that complies already, and so is left as it is, must not cease to meanwhile.
    pub fn rely_on_family(&mut self, catalog: &Catalog, table: Oid) {
        self.relied_on.extend(catalog.family(table).iter().filter_map(|it| key_of_name(catalog, it.oid)));
    }

    /// Notes what an object that is new or has changed is built on.
    fn note_reliance(&mut self, object: &Object, before: &Catalog, after: &Catalog) {
        let mut foundations = BTreeSet::from([object.identity().1]);
        let collations = object.collations().into_iter().filter_map(|it| after.definition_of(it));
        self.mentioned.extend(collations.map(|it| collation_key(it.1.number)));
        let roles = object.named_roles().into_iter().filter(|&role| role >= FIRST_OID);
        self.mentioned.extend(roles.filter_map(|role| key_of_name(after, role)));
        match object {
            Object::Schema(schema) => foundations.extend([schema.database]),
            Object::Table(table) => {
                if before.get(table.oid).is_none() && !after.is_temporary(table.schema) {
                    self.mentioned.insert(locking_key(after.database));
                }
                foundations.extend(table.columns.iter().flat_map(Column::user_types));
                // It has copies of the checks of the domains that its own are based on, too.
                let domains = table.columns.iter().flat_map(|column| after.domains(column.domain));
                foundations.extend(domains.map(|(ty, _)| ty.oid));
                foundations.extend(table.triggers.iter().map(|trigger| trigger.function));
                for key in &table.foreign_keys {
                    foundations.insert(key.parent);
                    // Those who write a parent, or a partition of it, must know of every key that refers to it.
                    if before.references_to(key.parent).all(|(_, old)| old.oid != key.oid) {
                        for member in after.family(key.parent) {
                            self.redefined.insert(member.oid);
                            self.altered.extend(key_of_name(after, member.oid));
                        }
                    }
                }
            }
            Object::View(view) => {
                foundations.extend(view.columns.iter().flat_map(Column::user_types));
                // Indirect sources count too, or two changes could close a cycle of views between them.
                foundations.extend(all_sources(after, view.oid));
            }
            Object::Routine(routine) => foundations.extend(routine.foundations()),
            Object::Type(ty) => foundations.extend(ty.parts().iter().flat_map(Column::user_types)),
            Object::Sequence(sequence) => foundations.extend(sequence.owned_by.map(|(table, _)| table)),
            Object::Publication(publication) => {
                foundations.extend(publication.excerpts.keys());
                let known = before.get(object.oid()).map(members).unwrap_or_default();
                self.mentioned.extend(members(object).difference(&known).copied().map(publishing_key));
            }
            Object::Role(role) => {
                let grantees = role.default_grants.keys().map(|grant| grant.grantee);
                let administered = role.administers.iter().copied();
                self.mentioned
                    .extend(grantees.chain(administered).filter_map(|grantee| key_of_name(after, grantee)));
                let is_new =
                    |group: &&Oid| before.role(role.oid).is_none_or(|old| !old.member_of.contains(group));
                for &group in role.member_of.iter().filter(is_new) {
                    foundations.insert(group);
                    // Likewise for a cycle of memberships.
                    self.required_rows.extend(after.all_memberships(group).into_iter().map(object_key));
                }
            }
            _ => {}
        }
        self.relied_on.extend(foundations.into_iter().filter_map(|oid| key_of_name(after, oid)));
    }

    /// Notes what the object's SQL names.
    fn note_mentions(&mut self, object: &Object, catalog: &Catalog) {
        let is_temporary = catalog.is_temporary(object.identity().1);
        let extensions = object.extensions().into_iter().map(|name| extension_key(catalog, name));
        if is_temporary { &mut self.glanced_at } else { &mut self.mentioned }.extend(extensions);
        for (_, sql) in object.sql() {
            let mut names = BTreeSet::new();
            for oid in sql.foundations() {
                let has_index = |table: &&Rc<Table>| table.indexes.iter().any(|index| index.oid == oid);
                let table = || key_of_name(catalog, catalog.tables().find(has_index)?.oid);
                names.extend(key_of_name(catalog, oid).or_else(table));
                names.extend(
                    catalog
                        .search_configurations()
                        .find(|it| it.1.oid == oid)
                        .map(|_| configuration_key(oid)),
                );
            }
            names.extend(sql.extensions().map(|name| extension_key(catalog, name)));
            Self::note_calls(&mut names, sql.routines().collect(), catalog);
            // It is bound anew when it is next used. It fails then, or its index is found to be stale.
            if is_temporary { &mut self.glanced_at } else { &mut self.mentioned }.extend(names);
        }
    }

    /// Notes these routines, and any that could come to rival them.
    fn note_calls(names: &mut BTreeSet<Key>, mut routines: Vec<Oid>, catalog: &Catalog) {
        let mut seen = BTreeSet::new();
        while let Some(oid) = routines.pop() {
            let Some(routine) = catalog.routine(oid).filter(|_| seen.insert(oid)) else { continue };
            names.insert(name_key(routine.schema, &routine.name));
            names.extend(routine.foundations().filter_map(|oid| key_of_name(catalog, oid)));
            routines.extend(routine.parameters.iter().flat_map(|it| &it.default).flat_map(Sql::routines));
        }
    }

    /// Notes all that is [looked up](Tracer) to bind the expressions of the `changed` tables and domains. It does the same
    /// for any other expression that looks up an altered name, since two changes could alter its meaning between them.
    fn note_bound_expressions(&mut self, changed: &BTreeSet<Oid>, before: &Catalog, after: &Catalog) {
        let is_temporary = |catalog: &Catalog, object: &Object| {
            catalog.is_temporary(object.oid()) || catalog.is_temporary(object.identity().1)
        };
        let is_lasting = |&oid: &Oid| {
            [before, after]
                .iter()
                .any(|it| it.get(oid).is_some_and(|object| !object.is_shared() && !is_temporary(it, object)))
        };
        let (may_reach_others, tracer) =
            (changed.iter().any(is_lasting), LazyCell::new(|| Tracer::new(after)));
        for object in governor::paced(after.objects()) {
            let (is_changed, is_temporary) = (changed.contains(&object.oid()), is_temporary(after, object));
            if !is_changed && (is_temporary || !may_reach_others) {
                continue;
            }
            for holder in Tracer::parts_of(object) {
                let lookups = tracer.lookups(object, holder);
                let names = BTreeSet::from_iter(lookups.iter().filter_map(|it| key_of_lookup(after, it)));
                // Its validation disturbs no writer, since it takes them all to compute the check as it does.
                if let Some(Object::Table(old)) = before.get(object.oid())
                    && old.checks.iter().any(|it| holder == Holder::Check(it.oid) && !it.validated)
                    && names.intersection(&self.altered).any(|it| !self.relabelled.contains(it))
                {
                    self.redefined.insert(old.oid);
                }
                if is_changed || !names.is_disjoint(&self.altered) {
                    if is_temporary { &mut self.glanced_at } else { &mut self.mentioned }.extend(names);
                }
            }
        }
    }

    fn add_rights(&mut self, before: &Catalog, after: &Catalog, mut changed: BTreeSet<Oid>) {
        changed.extend(before.objects_with_rights_beyond(after));
        changed.extend(after.objects_with_rights_beyond(before));
        let [old, new] = [before, after].map(|catalog| catalog.rights_where(|oid| changed.contains(oid)));
        let is_due = |oid: Oid| !before.is_owner_stored(oid) && before.get(oid) != after.get(oid);
        let is_dropped =
            |&oid: &Oid| oid >= FIRST_OID && before.get(oid).is_some() && after.get(oid).is_none();
        self.outlived.extend(new.keys().copied().filter(is_dropped));
        // Such a row is deleted in the background, and gives nothing to a role that is dropped meanwhile.
        let drops_role = before.roles().any(|role| after.role(role.oid).is_none());
        let is_left_over =
            |oid: Oid| drops_role && oid >= FIRST_OID && !before.exists(oid) && !after.exists(oid);
        for &oid in old.keys().chain(new.keys()).filter(|&&oid| old.get(&oid) != new.get(&oid) || is_due(oid))
        {
            if is_left_over(oid) {
                continue;
            }
            self.rows.insert(rights_key(oid), new.get(&oid).map(Rights::to_row));
            self.contested_rows.extend(before.exists(oid).then(|| rights_key(oid)));
            if let Some(Rights { owner, grants, column_grants }) = new.get(&oid) {
                // The founder cannot be dropped.
                let owner = owner.iter().filter(|&&owner| owner != catalog::FOUNDER);
                let foundations = owner.chain(grants.keys()).chain(column_grants.keys()).chain([&oid]);
                self.relied_on.extend(foundations.filter_map(|&oid| key_of_name(after, oid)));
            }
        }
    }

    /// Waits for the open transactions whose changes clash with this one. If one of them commits, this
    /// fails with [`transaction::Error::Rerun`], and the edit must be made again on the newer catalog.
    ///
    /// Anybody may change her own password. If she could hold her role's row by that, she could keep
    /// a superuser from locking her out. So only a superuser's change locks the rows of roles.
    ///
    /// Nobody else knows of an object that `is_own`, so neither its rows nor the names within it are locked. If its
    /// statement is run again it gets another oid, and each run would have new locks to take.
    pub async fn lock(
        &self,
        transaction: &Transaction,
        is_superuser: bool,
        is_own: impl Fn(Oid) -> bool,
        wait: Wait,
    ) -> Outcome<()> {
        let is_open =
            |key: &&Key| key.columns().first_chunk().is_none_or(|oid| !is_own(Oid::from_be_bytes(*oid)));
        let role_rows = self.role_rows.iter().filter(|_| is_superuser);
        let rows = self.contested_rows.iter().chain(role_rows).filter(is_open).cloned();
        let drops = self.dropped_indexes.iter().copied().filter(|&it| !is_own(it)).map(turn_to_drop);
        let exclusive: Vec<_> =
            self.altered.iter().filter(is_open).map(turn_key).chain(rows).chain(drops).collect();
        let shared: Vec<_> = self.relied_on.difference(&self.altered).filter(is_open).map(turn_key).collect();
        let held = transaction.locks_held();
        transaction.hint(&exclusive, LockMode::Write, wait).await?;
        transaction.hint(&shared, LockMode::Share, wait).await?;
        // No change writes the key of a turn, so the lock did not tell of those that we have waited for.
        // The next run asks for the same locks, none being named after a new oid, and so gets past here.
        if transaction.locks_held() > held {
            transaction.catch_up_with_schema().await?;
        }
        Ok(())
    }

    /// The rows and names that the changes behind this difference have written or touched.
    pub fn into_changed_keys(self, before: &Catalog) -> BTreeSet<Key> {
        // Changes in other databases do not show here, and may have come to rely on any role.
        let roles = before.objects().filter(|object| matches!(object, Object::Role(_)));
        let roles = roles.filter_map(|role| key_of_name(before, role.oid()));
        // They may have made tables too.
        let others =
            before.objects().filter(|it| matches!(it, Object::Database(it) if it.oid != before.database));
        let elsewhere = roles.chain(others.map(|database| locking_key(database.oid())));
        let relied_on = self.relied_on.into_iter().chain(self.mentioned).chain(elsewhere);
        self.rows.into_keys().chain(self.altered).chain(relied_on.map(|name| name.successor())).collect()
    }

    pub fn write(self, transaction: &Transaction) -> Outcome<()> {
        if self.rows.is_empty() {
            return Ok(());
        }
        for name in &self.altered {
            transaction.touch(name);
            transaction.require_range(KeyRange::with_prefix(name.clone()));
        }
        let own_suffix = protocol::codec::encode(&transaction.id());
        for name in self.relied_on.union(&self.mentioned).filter(|name| !self.altered.contains(*name)) {
            transaction.require(name.clone(), Columns::ALL);
            let mut own_key = name.clone();
            own_key.extend(&own_suffix);
            transaction.touch(&own_key);
        }
        self.required_rows
            .into_iter()
            .chain(self.glanced_at)
            .for_each(|key| transaction.require(key, Columns::ALL));
        self.redefined.iter().for_each(|&oid| transaction.change_schema(TableId(oid)));
        self.row_guards.values().for_each(|&guard| transaction.guard_schema(guard));
        for &oid in &self.amended {
            transaction.guard_schema(TableId(oid));
            transaction.change_schema(self.row_guards[&oid]);
        }
        transaction.announce_schema();
        self.retired.into_iter().try_for_each(|storage| retire(transaction, storage))?;
        self.ended.into_iter().try_for_each(|incarnation| retire_position(transaction, incarnation))?;
        self.outlived.into_iter().try_for_each(|oid| retire_rights(transaction, oid))?;
        catalog_store::write(transaction, self.rows)
    }
}

/// Where changes queue for a name. No commit writes it, so a change whose turn has lapsed can still commit. Were it held
/// up by the next in line, whose turn may lapse as well, a queue of long changes could go on with none ever finishing.
pub fn turn_key(name: &Key) -> Key {
    let mut key = name.clone();
    key.extend(b"turn");
    key
}

/// Shared by whoever has found `index` there instead of creating it. Unlike its name's turn, this holds up no rename.
pub fn turn_to_drop(index: Oid) -> Key {
    turn_key(&name_key(index, "\0index"))
}

/// Mentioned by whoever adds a table, a schema or a whole database to a publication. No object's name has a NUL.
pub(crate) fn publishing_key(member: Oid) -> Key {
    name_key(member, "\0publication member")
}

/// The tables, schemas and databases that `object` publishes.
fn members(object: &Object) -> BTreeSet<Oid> {
    let Object::Publication(it) = object else { return BTreeSet::new() };
    it.tables.iter().chain(&it.schemas).copied().chain(it.has_all_tables.then_some(it.database)).collect()
}

fn collation_key(number: u32) -> Key {
    name_key(number, "\0collation")
}

/// With the oid of a database, it stands for all of that one's.
fn configuration_key(configuration: Oid) -> Key {
    name_key(configuration, "\0text search configuration")
}

fn configuration_name_key(catalog: &Catalog, name: &str) -> Key {
    name_key(catalog.database, &format!("pg_ts_config {name}"))
}

/// Altered when a database begins or ceases to lock keys, which fails the writers of all the tables that it knows of. So
/// each new table mentions this.
fn locking_key(database: Oid) -> Key {
    name_key(database, "\0read committed")
}

/// The name that a change must alter to give `lookup` another answer.
fn key_of_lookup(catalog: &Catalog, lookup: &Lookup) -> Option<Key> {
    Some(match lookup {
        Lookup::Name(0, schema) => name_key(catalog.database, schema),
        Lookup::Name(schema, name) => name_key(*schema, name),
        // A schema counts only where it has been asked for by name.
        Lookup::Object(oid) => match catalog.get(*oid)? {
            Object::Schema(_) | Object::Role(_) | Object::Database(_) => return None,
            _ => key_of_name(catalog, *oid)?,
        },
        Lookup::Extension(name) => extension_key(catalog, name),
        Lookup::Collation(number) => collation_key(*number),
        Lookup::ConfigurationName(name) => configuration_name_key(catalog, name),
        Lookup::Configuration(oid) => configuration_key(*oid),
        Lookup::AnyConfiguration => configuration_key(catalog.database),
    })
}

/// No schema can have a name that starts so.
fn extension_key(catalog: &Catalog, extension: &str) -> Key {
    name_key(catalog.database, &format!("pg_extension {extension}"))
}

/// The key for the name that an object has.
pub fn key_of_name(catalog: &Catalog, oid: Oid) -> Option<Key> {
    Some(match catalog.get(oid)? {
        Object::Schema(schema) => name_key(schema.database, &schema.name),
        // Its name is free of those of the database's schemas and extensions.
        Object::Publication(it) => name_key(it.database, &format!("pg_publication {}", it.name)),
        object => name_key(object.identity().1, object.identity().2),
    })
}

/// The keys for an object's own name, for those of its indexes, extensions or configurations, and for the bare name that SQL calls a routine by.
fn all_name_keys(catalog: &Catalog, oid: Oid) -> BTreeSet<Key> {
    let mut keys = BTreeSet::from_iter(key_of_name(catalog, oid));
    match catalog.get(oid) {
        Some(Object::Table(table)) => {
            keys.extend(table.index_names().map(|name| name_key(table.schema, name)))
        }
        Some(Object::Routine(routine)) => keys.extend([name_key(routine.schema, &routine.name)]),
        Some(Object::Schema(schema)) => {
            keys.extend(schema.extensions.iter().map(|it| extension_key(catalog, &it.name)));
            keys.extend(
                schema.search_configurations.iter().map(|it| configuration_name_key(catalog, &it.name)),
            )
        }
        _ => {}
    }
    keys
}

/// Every relation that a view reads, directly or through other views.
fn all_sources(catalog: &Catalog, view: Oid) -> BTreeSet<Oid> {
    let (mut found, mut unvisited) = (BTreeSet::new(), vec![view]);
    while let Some(next) = unvisited.pop() {
        if let Some(Object::View(view)) = catalog.get(next) {
            unvisited.extend(view.sources().map(|source| source.oid).filter(|&oid| found.insert(oid)));
        }
    }
    found
}
