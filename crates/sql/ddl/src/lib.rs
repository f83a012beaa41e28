//! Changes of schema, which are ordinary transactions.
//!
//! A statement edits a copy of the catalog and publishes it to its own transaction. What it then has
//! to do to existing rows is a [`Task`]. Within a transaction a task requires the table to stay
//! unchanged until commit. A statement that stands alone instead commits first, so that every writer
//! enforces the new index or constraint, and deals with the old rows afterwards, stopping nobody.

pub mod abandoned;
mod access;
mod aim;
mod alter;
mod collation;
mod column_grants;
mod conclusion;
mod constraint;
mod database;
mod defaults;
mod doubtful_body;
mod drop;
mod exclusion;
mod extension;
mod implicit_casts;
mod key_switches;
mod like;
mod materialized;
mod namesakes;
mod object;
mod options;
mod overtaken;
mod partition;
mod policy;
mod publication;
mod reindex;
mod rename;
mod renewal;
mod rewrite;
mod role;
mod routine;
mod sequence;
mod share;
mod snapshot_index;
pub mod stage;
mod storage;
mod table;
mod task;
mod template;
mod temporary;
mod text;
mod text_search;
mod trigger;
mod user_type;
mod widening;
mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use catalog::table_event::Truncation;
use catalog::{
    Among, Catalog, Object, Oid, Privileges, TEMPORARY_SCHEMA, Table, Validity, undefined_relation,
};
use context::failure::{Failure, Outcome};
use context::services::leases::{Lease, Part};
use context::settings::READ_COMMITTED;
use context::table_locks::{self, Mode};
use context::{Context, OnCommit};
use executor::catalog_change::difference::{self, Difference};
use executor::catalog_change::unnoticed::Sparing;
use executor::catalog_change::{make_current, write_difference};
use executor::change_list;
use introspection::distinct_labels;
use parser::{Name, Syntax, ast, refuse, required, unpack, unsupported};
use planner::bind::Binder;
use planner::expression::Expr;
use protocol::{ClusterVersion, HashSet, Key, TableId};
use transaction::{LockMode, Transaction, Wait};
use types::{Error, Result, code};

pub use self::conclusion::Interruptible;
pub use self::constraint::await_namesake;
pub use self::namesakes::note_lost_names;
pub use self::share::commit_within_shares;
pub use self::table::{create_materialized_view, create_table_as};
pub use self::task::Task;
pub use self::task::check_loaded_rows;
pub use self::temporary::prepare_commit;

use self::rewrite::Rewriting;
use self::writers::Manner;

const LONGEST_NAME: usize = 63;
/// What it takes to find, copy and put back a small object, in units of [`governor::work`].
const EDIT_COST: usize = 32;

struct Editor<'a> {
    context: &'a Context,
    transaction: &'a Transaction,
    catalog: Catalog,
    /// The edits to other databases than the session's, and all else that its two catalogs do not show.
    elsewhere: Difference,
    /// What has been dropped or changed because it depended on something else. As in PostgreSQL, it may be anybody's.
    cascaded: HashSet<Oid>,
    /// The statement drops objects of schemas, which those schemas' owners may do too.
    is_dropping: bool,
    /// The new incarnations of sequences that go on from where the old ones stop.
    continued_sequences: HashSet<u64>,
    /// What must be done once the catalog is published.
    tasks: Vec<Task>,
    /// The statement may leave its tasks until after its commit.
    online: bool,
    manner: Manner,
    /// The partitioned table that the statement has named with ONLY. Its new indexes are not for its partitions.
    only: Option<Oid>,
    rewriting: Rewriting,
    /// The indexes that it has added only to rebuild others.
    stand_ins: Vec<Oid>,
    /// The tables whose new storage is meant to stay empty.
    truncated: BTreeMap<Oid, Truncation>,
    /// For each table that it has altered without a rewrite so far, what the old rows have in its added columns, by place.
    old_rows_values: BTreeMap<Oid, BTreeMap<usize, Expr>>,
    /// The routine that the statement has defined, until its body has been checked.
    unchecked_routine: Option<Oid>,
    /// The temporary table that the statement has made, if it does not simply keep its rows.
    on_commit: Option<(Oid, OnCommit)>,
    /// The enum to which the statement has added a label, and that label's rank.
    new_label: Option<(Oid, i64)>,
    /// By group and member: those that the statement gives, and those that it ends if it is a superuser's.
    changed_memberships: Vec<(Oid, Oid)>,
    /// Those that it has found given or ended already.
    missed_memberships: Vec<(Oid, Oid)>,
    /// The objects on which it grants or revokes privileges.
    grant_objects: BTreeSet<Oid>,
    /// What the statement has had to own.
    subjects: std::cell::RefCell<Vec<Oid>>,
    idle_turn: overtaken::IdleTurn,
    key_switches: key_switches::KeySwitches,
    has_published: bool,
}

/// What a statement has still to do after its commit.
pub struct Unfinished {
    task: Task,
    is_concurrent: bool,
    /// Has the task's new index or constraint removed, should the session or its gateway end first.
    _lease: Option<Rc<Lease>>,
}

/// How a statement stands to its transaction.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    AmongOthers,
    Alone,
    /// Also, it is a rewrite or a REINDEX that has lost to a writer of its table.
    AloneAgain,
}

/// Whether all that has been written to a table is still found where it was, and its writers still set off the same
/// triggers. Such a change cannot be the step by which a migration turns to a copy of the rows.
fn keeps_all_of(old: &Table, new: &Table) -> bool {
    let is_kept = |(place, column): (usize, &catalog::Column)| {
        new.columns.get(place).is_some_and(|it| it.state == column.state && it.name == column.name)
    };
    (old.schema, &old.name, old.indexes[0].storage) == (new.schema, &new.name, new.indexes[0].storage)
        && new.ancestors.starts_with(&old.ancestors)
        && old.triggers == new.triggers
        && old.visible().all(is_kept)
}

/// Returns the command's tag, and the tasks to finish after committing if the statement is alone.
pub async fn run(
    context: &Context,
    transaction: &Transaction,
    statement: &Syntax,
    occasion: Occasion,
) -> Outcome<(&'static str, Vec<Unfinished>)> {
    if context.has_obligations() {
        Box::pin(executor::discharge_rows_without_rivals(context, transaction)).await?;
    }
    let (mut editor, is_alone) = (Editor::new(context, transaction), occasion != Occasion::AmongOthers);
    if occasion == Occasion::AloneAgain {
        editor.rewriting = Rewriting::Beginning;
    }
    let is_concurrent = is_alone && writers::is_concurrent(statement);
    editor.manner = if is_concurrent { Manner::Concurrent } else { Manner::Queueing };
    let aim = editor.aim_of(statement);
    let tag = match statement {
        Syntax::VacuumStmt(vacuum) => {
            require_alone(is_alone || !vacuum.is_vacuumcmd, "VACUUM")?;
            return Ok((editor.vacuum(vacuum)?, Vec::new()));
        }
        Syntax::ReindexStmt(reindex) => {
            require_alone(is_alone || !reindex_must_be_alone(reindex), "this form of REINDEX")?;
            editor.online = occasion == Occasion::AloneAgain || is_concurrent;
            editor.reindex(reindex)?;
            if editor.tasks.is_empty() {
                return Ok(("REINDEX", Vec::new()));
            }
            context.could_rewrite_online.set(is_alone && !editor.online);
            "REINDEX"
        }
        // Every commit is durable already.
        Syntax::CheckPointStmt(_) => {
            return Ok((editor.require_superuser("do CHECKPOINT").map(|()| "CHECKPOINT")?, Vec::new()));
        }
        Syntax::LockStmt(lock) => return Ok((editor.lock(lock).await?, Vec::new())),
        Syntax::RefreshMatViewStmt(refresh) => {
            return Ok((Box::pin(editor.refresh(refresh)).await?, Vec::new()));
        }
        Syntax::CreateStmt(create) => editor.create_table(create)?,
        Syntax::IndexStmt(index) => {
            require_alone(is_alone || !index.concurrent, "CREATE INDEX CONCURRENTLY")?;
            if index.if_not_exists {
                editor.require_namesake_finished(index)?;
            }
            editor.online = is_alone;
            editor.create_index(index)?
        }
        Syntax::AlterTableStmt(alter) => Box::pin(editor.alter_table(alter, is_alone)).await?,
        Syntax::DropStmt(drop) => {
            require_alone(is_alone || !drop.concurrent, "DROP INDEX CONCURRENTLY")?;
            editor.drop_objects(drop)?
        }
        Syntax::TruncateStmt(truncate) => {
            let tag = Box::pin(editor.truncate_with_triggers(truncate)).await?;
            context.audit_change(tag, || statement.clone());
            return Ok((tag, Vec::new()));
        }
        Syntax::RenameStmt(rename) => editor.rename(rename, is_alone)?,
        Syntax::AlterObjectSchemaStmt(alter) => editor.set_schema(alter)?,
        Syntax::CreateSeqStmt(create) => editor.create_sequence(create)?,
        Syntax::AlterSeqStmt(alter) => editor.alter_sequence(alter)?,
        Syntax::ViewStmt(view) => editor.create_view(view)?,
        Syntax::CreateSchemaStmt(create) => editor.create_schema(create)?,
        Syntax::CreateEnumStmt(create) => editor.create_enum(create)?,
        Syntax::AlterEnumStmt(alter) => editor.alter_enum(alter)?,
        Syntax::CompositeTypeStmt(create) => editor.create_composite(create)?,
        Syntax::CreateDomainStmt(create) => editor.create_domain(create)?,
        Syntax::AlterDomainStmt(alter) => editor.alter_domain(alter)?,
        Syntax::CreateFunctionStmt(create) => editor.create_routine(create)?,
        Syntax::AlterFunctionStmt(alter) => editor.alter_routine(alter)?,
        Syntax::CreateTrigStmt(create) => editor.create_trigger(create)?,
        Syntax::CreatePolicyStmt(create) => editor.create_policy(create)?,
        Syntax::AlterPolicyStmt(alter) => editor.alter_policy(alter)?,
        Syntax::CreatePublicationStmt(create) => editor.create_publication(create)?,
        Syntax::AlterPublicationStmt(alter) => editor.alter_publication(alter)?,
        Syntax::CommentStmt(comment) => editor.comment(comment)?,
        Syntax::CreatedbStmt(create) => Box::pin(editor.create_database(create, is_alone)).await?,
        Syntax::DropdbStmt(drop) => Box::pin(editor.drop_database(drop, is_alone)).await?,
        Syntax::CreateExtensionStmt(create) => editor.create_extension(create)?,
        Syntax::DefineStmt(create) if create.kind() == ast::ObjectType::ObjectTsconfiguration => {
            editor.create_search_configuration(create)?
        }
        Syntax::DefineStmt(create) if create.kind() == ast::ObjectType::ObjectCollation => {
            editor.create_collation(create)?
        }
        Syntax::CreateStatsStmt(create) => editor.create_statistics(create)?,
        Syntax::DefineStmt(create) => {
            return Err(Error::unsupported(format_args!(
                "CREATE {}",
                drop::kind_name(create.kind()).to_uppercase()
            ))
            .into());
        }
        Syntax::AlterTsconfigurationStmt(alter) => editor.alter_search_mapping(alter)?,
        Syntax::CreateRoleStmt(create) => Box::pin(editor.create_role(create)).await?,
        Syntax::AlterRoleStmt(alter) => editor.alter_role(alter)?,
        Syntax::AlterRoleSetStmt(alter) => editor.set_role_default(alter)?,
        Syntax::AlterDatabaseSetStmt(alter) => editor.set_database_default(alter)?,
        Syntax::AlterDatabaseStmt(alter) => editor.alter_database(alter)?,
        Syntax::AlterDefaultPrivilegesStmt(alter) => editor.alter_default_privileges(alter)?,
        Syntax::DropRoleStmt(drop) => editor.drop_roles(drop)?,
        Syntax::DropOwnedStmt(drop) => editor.drop_owned(drop)?,
        Syntax::ReassignOwnedStmt(reassign) => editor.reassign_owned(reassign)?,
        Syntax::GrantRoleStmt(grant) => editor.grant_roles(grant)?,
        Syntax::GrantStmt(grant) => editor.grant(grant)?,
        Syntax::AlterOwnerStmt(alter) if alter.object_type() == parser::ast::ObjectType::ObjectDatabase => {
            editor.change_database_owner(alter).await?
        }
        Syntax::AlterOwnerStmt(alter) => editor.alter_owner(alter)?,
        other => return Err(unsupported(other).into()),
    };
    context.check_writable(tag)?;
    editor.idle_turn = editor.idle_turn_of(statement)?;
    Box::pin(editor.await_rival_memberships()).await?;
    Box::pin(editor.await_rival_grants()).await?;
    Box::pin(editor.await_rivals()).await?;
    if !is_alone {
        Box::pin(editor.require_not_overtaken(statement)).await?;
    }
    let later = match statement {
        _ if !editor.online => Vec::new(),
        Syntax::ReindexStmt(_) => std::mem::take(&mut editor.tasks),
        _ => Vec::from_iter(editor.tasks.pop()),
    };
    let before = context.catalog();
    editor.publish().await?;
    aim.into_iter().for_each(|aim| context.rights.note_aim(aim));
    context.audit_change(tag, || statement.clone());
    context.state.borrow_mut().staged.new_labels.extend(editor.new_label);
    editor.check_new_body()?;
    later.iter().try_for_each(|task| editor.require_homes_for(task, &before))?;
    let mut unfinished = Vec::new();
    for task in later {
        let lease = match task.lease_purpose(&before, &editor.catalog) {
            Some(purpose) => Some(context.services.lease_part(transaction, purpose).await?),
            None => None,
        };
        unfinished.push(Unfinished { task, is_concurrent, _lease: lease });
    }
    Ok((tag, unfinished))
}

/// Publishes a `catalog` in which a table has the storage that a statement has just filled. That takes no privilege
/// beyond the statement's. Nor does it lock, since a COPY could not be run again after waiting.
pub fn adopt_new_storage(
    context: &Context,
    transaction: &Transaction,
    catalog: Catalog,
    are_new_rows_known: bool,
) -> Outcome<()> {
    write_difference(context, transaction, &catalog)?;
    change_list::note_new_storage(context, transaction, &catalog, are_new_rows_known);
    make_current(context, catalog);
    Ok(())
}

/// Removes an index, a constraint or a successor from the `catalog` of the transaction's snapshot, if its build did not finish.
/// A temporary schema is never finished. The part may also be a spell of validation, which is then ended.
/// Where keys are locked, it fails rather than fail a writer that stays open.
pub(crate) async fn remove_if_unfinished(
    transaction: &Transaction,
    catalog: &Catalog,
    part: Part,
    version: ClusterVersion,
) -> Outcome<()> {
    if catalog.is_temporary(part.oid) {
        return temporary::remove_schema(transaction, catalog, part.oid);
    }
    let Some(Object::Table(table)) = catalog.get(part.table) else { return Ok(()) };
    let mut table = Table::clone(table);
    task::mark_done(&mut table, part.oid);
    task::stop_validating(&mut table, |key| key.validity == Validity::Validating(part.oid));
    table.successor.take_if(|successor| successor.oid == part.oid);
    if table == **catalog.table(part.table) {
        return Ok(());
    }
    drop::remove_part(&mut table, part.oid);
    let (mut after, mut difference) = (catalog.clone(), Difference::default());
    after.put(table);
    if version >= ClusterVersion::V10 {
        difference.sparing = Sparing::Findings;
    }
    difference.add(catalog, &after);
    if context::locks_keys(catalog, catalog.database) && !difference.redefined.is_empty() {
        table_locks::lock_for_upkeep(transaction, part.table, Wait::For(protocol::timing::STALL)).await?;
    }
    difference.write(transaction)
}

/// Every key of the catalog's rows and names that was written or touched on the way from `before` to `after`,
/// but for changes that have been undone since.
pub fn keys_changed_between(before: &Catalog, after: &Catalog) -> BTreeSet<Key> {
    let mut difference = Difference::default();
    difference.add(before, after);
    difference.into_changed_keys(before)
}

impl Drop for Editor<'_> {
    fn drop(&mut self) {
        self.context.services.return_oids(std::mem::take(&mut self.catalog.oids));
    }
}

impl<'a> Editor<'a> {
    fn new(context: &'a Context, transaction: &'a Transaction) -> Editor<'a> {
        let mut catalog = Catalog::clone(&context.catalog());
        catalog.oids = context.services.borrow_oids(catalog.wraparound);
        catalog.is_private = true;
        Editor {
            context,
            transaction,
            catalog,
            elsewhere: Difference::default(),
            cascaded: HashSet::default(),
            is_dropping: false,
            continued_sequences: HashSet::default(),
            tasks: Vec::new(),
            online: false,
            manner: Manner::Queueing,
            only: None,
            truncated: BTreeMap::new(),
            old_rows_values: BTreeMap::new(),
            rewriting: Rewriting::Offline,
            stand_ins: Vec::new(),
            unchecked_routine: None,
            on_commit: None,
            new_label: None,
            changed_memberships: Vec::new(),
            missed_memberships: Vec::new(),
            grant_objects: BTreeSet::new(),
            subjects: Default::default(),
            idle_turn: overtaken::IdleTurn::Kept,
            key_switches: Default::default(),
            has_published: false,
        }
    }

    /// One that no role has ever had.
    async fn allocate_role_oid(&mut self) -> Outcome<Oid> {
        match self.catalog.wraparound {
            0 => Ok(self.catalog.allocate_oid()),
            _ => self.context.services.draw_late_role_oid().await,
        }
    }

    fn binder(&self) -> Binder<'_> {
        Binder::new(self.context, &self.catalog)
    }

    /// Writes the edits so far, makes them the transaction's catalog, and does their tasks.
    ///
    /// It may ask for the statement to be run again, after waiting for oids or for a rival change.
    /// Rights are checked first, so a statement that is refused holds up nobody.
    async fn publish(&mut self) -> Outcome<()> {
        let (context, transaction) = (self.context, self.transaction);
        if !transaction.is_internal() || context.locks.are_none() {
            return self.publish_edits().await;
        }
        // It waits on behalf of a session that has advisory locks. Those stay, so another try would be in the same deadlock.
        transaction.set_presence(context.locks.presence());
        let published = Box::pin(self.publish_edits()).await;
        published.map_err(
            |failure| if failure.is_deadlock() { failure.into_error(context).into() } else { failure },
        )
    }

    async fn publish_edits(&mut self) -> Outcome<()> {
        let before = self.context.catalog();
        if before.objects().eq(self.catalog.objects()) && self.tasks.is_empty() && !self.may_turn_keys_on() {
            return Ok(());
        }
        self.keep_template_empty(&before)?;
        self.authorize()?;
        for table in before.tables() {
            if !self.catalog.exists(table.oid) {
                self.require_idle(table, "DROP TABLE")?;
            } else if self.truncated.contains_key(&table.oid) {
                self.require_idle(table, "TRUNCATE")?;
                self.context.state.borrow_mut().staged.renewed_tables.insert(table.oid);
            }
        }
        self.conform_partitions(&before)?;
        self.authorize_partitions()?;
        self.enforce_later_keys(&before)?;
        self.require_whole_families_published()?;
        self.carry_rows_over(&before)?;
        self.tasks.retain(|task| !task.is_needless(&before, &self.catalog));
        self.settle_sql(&before)?;
        self.keep_doubtful_bodies(&before)?;
        self.check_families(&before)?;
        self.keep_temporary_objects_apart(&before)?;
        // A draft may have turned out to be what was there.
        Box::pin(self.await_rivals()).await?;
        self.has_published = true;
        if let Some(needed) = self.catalog.oids.shortage() {
            self.context.services.reserve_oids(needed, self.catalog.wraparound).await?;
            // To start the whole of a routine again would use the new oids up before it came back to here.
            if self.context.routines_may_change_schema.get() {
                return Err(Failure::OidsReserved);
            }
            return Err(self.transaction.restart_statement().into());
        }
        let mut upheld = BTreeSet::new();
        if self.context.state.borrow().staged.is_dry_run {
            self.tasks.clear();
        } else {
            upheld = self.save(&before).await?;
            self.hand_sequences_over(&before).await?;
            let (catalogs, truncated) = ([&*before, &self.catalog], std::mem::take(&mut self.truncated));
            change_list::note_schema_change(self.context, self.transaction, catalogs, &truncated);
        }
        self.keep_temporary_schema(&before).await?;
        let closed =
            Vec::from_iter(self.tasks.iter().map(Task::table).filter(|&it| !self.may_see_rows_of(it)));
        make_current(self.context, self.catalog.clone());
        for task in std::mem::take(&mut self.tasks) {
            let table = task.table();
            let is_closed = closed.contains(&table);
            task.run(self.context, self.transaction, upheld.contains(&table)).await.map_err(|failure| {
                match is_closed {
                    true => access::without_values(failure, before.table(table)),
                    false => failure,
                }
            })?;
        }
        Ok(())
    }

    fn sparing(&self) -> Sparing {
        if self.context.services.database.cluster_version() < ClusterVersion::V10 {
            Sparing::Views
        } else if self.context.state.borrow().staged.has_redefined {
            // Other writers know nothing of its own constraints, and go by the old parents of its foreign keys.
            Sparing::Labels
        } else {
            Sparing::Findings
        }
    }

    /// Returns the changed tables whose writers go on, and uphold all of their constraints.
    async fn save(&mut self, before: &Catalog) -> Outcome<BTreeSet<Oid>> {
        self.fail_unlocked_writers(before).await?;
        let mut difference = std::mem::take(&mut self.elsewhere);
        difference.sparing = self.sparing();
        difference.add(before, &self.catalog);
        if difference.sparing == Sparing::Findings
            && !difference.redefined.is_empty()
            && !self.tasks.is_empty()
        {
            // Its tasks require these tables to stay unchanged, so their writers had better wait.
            let checked = self.tasks.iter().map(Task::table).filter(|it| difference.amended.contains(it));
            difference.redefined.extend(Vec::from_iter(checked));
        }
        difference.add_converted(before, &mut self.catalog);
        let is_superuser = before.is_superuser(self.context.role());
        let wait = self.context.lock_wait();
        let is_table = |&&oid: &&Oid| matches!(before.get(oid), Some(Object::Table(_)));
        let is_locked = |&&oid: &&Oid| self.context.locks_keys() || self.rewrites_table_of_another(oid);
        let views = Vec::from_iter(difference.redefined.iter().filter_map(|&oid| match before.get(oid) {
            Some(Object::View(view)) if !before.is_temporary(view.schema) => Some(view),
            _ => None,
        }));
        let locked_views = views.iter().filter(|_| self.context.locks_keys()).map(|view| view.oid);
        let locked_tables = difference.redefined.iter().filter(is_table).filter(is_locked).copied();
        let locked = Vec::from_iter(locked_views.chain(locked_tables));
        let tables = Vec::from_iter(difference.redefined.iter().filter(is_table).copied());
        Box::pin(self.keep_writers_out(&tables, &locked)).await?;
        let amended =
            Vec::from_iter(difference.amended.iter().filter(|_| self.context.locks_keys()).copied());
        table_locks::lock_all(self.context, self.transaction, &amended, Mode::ShareUpdateExclusiveLock, wait)
            .await?;
        let is_own = |oid: Oid| {
            self.catalog.exists(oid) && !before.exists(oid)
                || self.context.state.borrow().staged.own_objects.contains(&oid)
        };
        difference.lock(self.transaction, is_superuser, is_own, wait).await?;
        difference
            .redefined
            .iter()
            .filter(is_table)
            .for_each(|&oid| self.require_reads_of(before, before.table(oid), oid));
        for &oid in difference.redefined.iter().filter(is_table) {
            let old = before.table(oid);
            let is_schema_renamed = || before.schema_name(old.schema) != self.catalog.schema_name(old.schema);
            match self.catalog.get(oid) {
                Some(Object::Table(new)) if keeps_all_of(old, new) && !is_schema_renamed() => {
                    self.note_former_storage(old, new);
                }
                _ => {
                    self.guard_family(before, old, &difference);
                    self.require_reads_left_behind(before, old)?;
                }
            }
        }
        for view in views {
            self.require_no_namesake_read(before, view.oid)?;
            if let Some((table, way)) = Binder::new(self.context, before).table_written_through(view) {
                // There, later reads show all that was written through the view, whose lock keeps further writers out.
                if self.transaction.isolation() != transaction::Isolation::ReadCommitted {
                    self.require_reads_of(before, &table, view.oid);
                }
                self.guard_way_once_read(before, &table, &way, &difference);
                self.require_reads_left_behind(before, &table)?;
                for oid in way {
                    self.transaction.require_reads_left_behind(TableId(oid), std::iter::empty(), &[])?;
                }
            }
        }
        share::charge(self.context, before, &self.catalog)?;
        self.order_publications_and_partitions(before);
        self.context.state.borrow_mut().staged.has_redefined |= !difference.redefined.is_empty();
        let upheld = match self.sparing() {
            Sparing::Findings => difference.amended.clone(),
            _ => BTreeSet::new(),
        };
        // Nobody else can have used what this transaction has created, and to tell them takes a key in every bucket.
        difference.redefined.retain(|oid| !self.context.state.borrow().staged.own_objects.contains(oid));
        difference.write(self.transaction).map(|()| upheld)
    }

    /// Keeps a write of `table` from falling between what the transaction reads there and its change of `changed`,
    /// which is that table or a view of it. The rows of a partitioned table are those of its partitions.
    fn require_reads_of(&self, before: &Catalog, table: &Table, changed: Oid) {
        let own_storage = &self.context.state.borrow().staged.own_storage;
        let indexes = before.family(table.oid).into_iter().flat_map(|member| &member.indexes);
        let storages = indexes.map(|index| index.storage);
        let shared: Vec<_> = storages.filter(|it| !own_storage.contains(it)).map(TableId).collect();
        if !shared.is_empty() && !self.catalog.is_temporary(table.schema) {
            self.transaction.require_reads_of(TableId(changed), &shared);
        }
    }

    /// The same for what was read at earlier snapshots, under READ COMMITTED.
    fn require_reads_left_behind(&self, before: &Catalog, table: &Table) -> Outcome<()> {
        let staged = &self.context.state.borrow().staged;
        let own_storage = &staged.own_storage;
        for member in governor::paced(before.family(table.oid)).filter(|it| !before.is_temporary(it.schema)) {
            for &oid in member.ancestors.iter().chain([&member.oid]) {
                self.require_no_namesake_read(before, oid)?;
            }
            let former = staged.former_storage.range((member.oid, 0)..=(member.oid, Oid::MAX)).map(|it| it.1);
            let storages = member.indexes.iter().map(|index| index.storage).chain(former);
            let of_others = Vec::from_iter(storages.filter(|it| !own_storage.contains(it)).map(TableId));
            let ancestors = member.ancestors.iter().copied().map(TableId);
            self.transaction.require_reads_left_behind(TableId(member.oid), ancestors, &of_others)?;
        }
        Ok(())
    }

    /// For a change by which a migration may turn to a copy of `table`. A rival's change of any member can bring new
    /// storage, whose rows no required read covers. Under READ COMMITTED, the reads left behind and the lock see to that.
    fn guard_family(&self, before: &Catalog, table: &Table, difference: &Difference) {
        for member in governor::paced(before.family(table.oid)).filter(|it| !before.is_temporary(it.schema)) {
            if self.needs_guard(member.oid, difference) {
                self.transaction.guard_schema(TableId(member.oid));
            }
        }
    }

    /// The same for a change of a view, whose writes go by `way` of views to `table`. A rival may also point any of those
    /// at another table. A transaction that reads none of all this has no copy to turn to.
    fn guard_way_once_read(&self, before: &Catalog, table: &Table, way: &[Oid], difference: &Difference) {
        let family = before.family(table.oid).into_iter().filter(|it| !before.is_temporary(it.schema));
        let all = Vec::from_iter(family.map(|it| it.oid).chain(way.iter().copied()));
        let guarded = governor::paced(&all).filter(|&&oid| self.needs_guard(oid, difference));
        let guarded = Vec::from_iter(guarded.copied().map(TableId));
        let readable = all.iter().chain(&table.ancestors).copied().map(TableId);
        self.transaction.guard_schemas_once_used(guarded, readable.collect());
    }

    fn needs_guard(&self, oid: Oid, difference: &Difference) -> bool {
        self.transaction.isolation() != transaction::Isolation::ReadCommitted
            && !self.context.state.borrow().staged.own_objects.contains(&oid)
            && !difference.redefined.contains(&oid)
    }

    /// Lets a later change of the table require what was read by an index that this one drops or rebuilds.
    fn note_former_storage(&self, old: &Table, new: &Table) {
        let kept: HashSet<Oid> = new.indexes.iter().map(|index| index.storage).collect();
        let gone = old.indexes.iter().map(|index| index.storage).filter(|it| !kept.contains(it));
        self.context.state.borrow_mut().staged.former_storage.extend(gone.map(|it| (old.oid, it)));
    }

    fn find(&self, name: Name) -> Option<&Object> {
        self.find_among(Among::Relations, name)
    }

    fn find_among(&self, among: Among, name: Name) -> Option<&Object> {
        let path = self.context.search_path();
        governor::work(EDIT_COST + path.len());
        self.catalog.find(among, name, &path)
    }

    /// A copy to edit, and then to put back.
    fn table(&self, relation: &ast::RangeVar) -> Result<Table> {
        Some(self.stored_relation(relation)?)
            .filter(|it| it.materialized.is_none())
            .ok_or_else(|| wrong_kind(Name::of(relation), "table"))
    }

    /// The same, or a materialized view.
    fn stored_relation(&self, relation: &ast::RangeVar) -> Result<Table> {
        let name = Name::of(relation);
        match self.find(name).ok_or_else(|| undefined_relation(name))? {
            Object::Table(table) if table.name == name.name => Ok(Table::clone(table)),
            Object::View(_) => Err(Error::unsupported(format_args!("this statement on the view \"{name}\""))),
            _ => Err(wrong_kind(name, "table")),
        }
    }

    /// As [`Self::table`], for a statement that only the owner may make, even if it would change nothing.
    fn own_table(&self, relation: &ast::RangeVar) -> Result<Table> {
        let table = self.table(relation)?;
        self.require_own(table.oid).map(|()| table)
    }

    fn own_stored_relation(&self, relation: &ast::RangeVar) -> Result<Table> {
        let table = self.stored_relation(relation)?;
        self.require_own(table.oid).map(|()| table)
    }

    /// Keeps a `command` from changing a table under a loop or a cursor that reads it, or under a check that has been
    /// put off. That check knows rows only by the values that they had, and would miss them.
    fn require_idle(&self, table: &Table, command: &str) -> Result<()> {
        let read = [&self.context.looped_tables, &self.context.cursors_tables];
        let why = if read.iter().any(|tables| tables.borrow().contains(&table.oid)) {
            "it is being used by active queries in this session"
        } else if self.context.pending::<_, BTreeSet<_>>(|it| it.busy_table).contains(&table.oid) {
            "it has pending trigger events"
        } else {
            return Ok(());
        };
        Err(Error::new(code::OBJECT_IN_USE, format!("cannot {command} \"{}\" because {why}", table.name)))
    }

    /// Whether to skip a statement that says IF EXISTS.
    fn is_absent(&self, name: Name, if_exists: bool) -> bool {
        let absent = if_exists && self.find(name).is_none();
        absent.then(|| self.context.notice(format!("\"{name}\" does not exist, skipping")));
        absent
    }

    /// The schema in which to create an object. The temporary one is made when it is first needed.
    fn schema_for(&mut self, name: Name) -> Result<Oid> {
        refuse([(!self.catalog.is_home_of(name), "a reference to another database")])?;
        match name.schema.map_or_else(|| self.current_schema(), |schema| Ok(schema.to_owned()))?.as_str() {
            TEMPORARY_SCHEMA => Ok(self.temporary_schema()),
            schema => self.catalog.schema_oid(schema),
        }
    }

    /// The first of the search path in which something could be created.
    fn current_schema(&self) -> Result<String> {
        let is_there =
            |schema: &&String| *schema == TEMPORARY_SCHEMA || self.catalog.schema_oid(schema).is_ok();
        let first = self.context.search_path().iter().find(is_there).cloned();
        first.ok_or_else(|| Error::new(code::INVALID_SCHEMA_NAME, "no schema has been selected to create in"))
    }

    /// The schema to create a relation in, or `None` if it is there and the statement allows that.
    fn place_for(&mut self, relation: &ast::RangeVar, if_not_exists: bool) -> Result<Option<Oid>> {
        let schema = self.schema_for_relation(relation)?;
        self.require(Privileges::CREATE, schema)?;
        Ok(self.is_free(schema, &relation.relname, if_not_exists)?.then_some(schema))
    }

    fn is_free(&self, schema: Oid, name: &str, if_not_exists: bool) -> Result<bool> {
        let (code, kind) = match self.catalog.named(schema, name) {
            None => return Ok(true),
            Some(Object::Schema(_)) => (code::DUPLICATE_SCHEMA, "schema"),
            Some(Object::Type(_)) => (code::DUPLICATE_OBJECT, "type"),
            Some(_) => (code::DUPLICATE_TABLE, "relation"),
        };
        if !if_not_exists {
            return Err(Error::new(code, format!("{kind} \"{name}\" already exists")));
        }
        self.context.notice(format!("{kind} \"{name}\" already exists, skipping"));
        Ok(false)
    }

    /// A name such as `orders_account_id_key`, shortened and numbered as PostgreSQL would.
    fn invent_name(&self, table: &Table, columns: &[&str], label: &str) -> String {
        let is_taken = |name: &String| {
            self.catalog.named(table.schema, name).is_some()
                || table
                    .indexes
                    .iter()
                    .map(|index| &index.name)
                    .chain(table.constraint_names())
                    .any(|known| known == name)
        };
        let columns = distinct_labels(columns);
        let numbered = |number: usize| {
            governor::work(1 + table.indexes.len() + table.checks.len() + table.foreign_keys.len());
            let label = if number == 0 { label.to_owned() } else { format!("{label}{number}") };
            let (mut first, mut second) = (table.name.clone(), columns.join("_"));
            while first.len() + second.len() + label.len() + 1 + usize::from(!second.is_empty())
                > LONGEST_NAME
            {
                if first.len() > second.len() {
                    first.pop()
                } else {
                    second.pop()
                };
            }
            if second.is_empty() { format!("{first}_{label}") } else { format!("{first}_{second}_{label}") }
        };
        (0..).map(numbered).find(|name| !is_taken(name)).expect("some number is free")
    }

    /// Storage tidies itself, and tables are sampled when a plan needs it, so it is enough to forget the samples.
    fn vacuum(&self, vacuum: &ast::VacuumStmt) -> Result<&'static str> {
        for relation in &vacuum.rels {
            let relation = unpack!(relation, VacuumRelation)?;
            let table = self.stored_relation(required(&relation.relation)?)?;
            parser::strings(&relation.va_cols)?.iter().try_for_each(|name| table.place_of(name).map(drop))?;
        }
        self.context.services.samples.forget();
        Ok(if vacuum.is_vacuumcmd { "VACUUM" } else { "ANALYZE" })
    }

    /// A sample has whole rows, and so tells already how columns go together.
    fn create_statistics(&self, create: &ast::CreateStatsStmt) -> Result<&'static str> {
        for relation in &create.relations {
            let table = self.own_stored_relation(unpack!(relation, RangeVar)?)?;
            for part in &create.exprs {
                Some(unpack!(part, StatsElem)?)
                    .filter(|it| it.expr.is_none())
                    .map(|it| table.place_of(&it.name))
                    .transpose()?;
            }
        }
        self.context
            .notice("extended statistics are not kept, since plans go by samples of whole rows".into());
        Ok("CREATE STATISTICS")
    }

    async fn lock(&self, lock: &ast::LockStmt) -> Outcome<&'static str> {
        let mode = Mode::try_from(lock.mode).map_err(|_| parser::malformed())?;
        if mode != Mode::AccessShareLock && !self.context.database_locks_keys() {
            let error = Error::unsupported("LOCK TABLE other than IN ACCESS SHARE MODE");
            return Err(error
                .with_hint(format!("It needs a database whose {READ_COMMITTED} is 'postgresql'."))
                .into());
        }
        for relation in &lock.relations {
            let relation = unpack!(relation, RangeVar)?;
            let name = Name::of(relation);
            let object = self.find(name).ok_or_else(|| undefined_relation(name))?;
            let wait = if lock.nowait { Wait::No } else { self.context.lock_wait() };
            // Whoever drops a table or changes it needs its name.
            let lock_names = async |mut oids: BTreeSet<Oid>, mode| {
                for oid in oids.clone().into_iter().filter(|&oid| relation.inh || oid != object.oid()) {
                    if let Some(Object::Table(_)) = self.catalog.get(oid) {
                        oids.extend(self.catalog.family(oid).iter().map(|member| member.oid));
                    }
                }
                let names = Vec::from_iter(
                    oids.iter().filter_map(|&oid| difference::key_of_name(&self.catalog, oid)),
                );
                let turns = Vec::from_iter(names.iter().map(difference::turn_key));
                self.transaction.hint(&turns, mode, wait).await?;
                self.transaction.lock(&names, mode, wait).await
            };
            if mode == Mode::AccessShareLock {
                self.require(Privileges::SELECT, object.oid())?;
                let with_sources = self.require_sources_of(object)?;
                if self.context.must_lock_to_keep_tables() {
                    lock_names(with_sources, LockMode::Share).await?;
                    self.transaction.note_lock_is_asked_for();
                }
                continue;
            }
            refuse([(!matches!(object, Object::Table(_)), "LOCK TABLE of anything but a table")])?;
            let may = |privilege| self.context.may(privilege, object.oid());
            let may_insert = mode == Mode::RowExclusiveLock && may(Privileges::INSERT);
            if !(may_insert || may(Privileges::DELETE) || may(Privileges::TRUNCATE)) {
                self.require(Privileges::UPDATE, object.oid())?;
            }
            for member in self.catalog.family(object.oid()) {
                table_locks::lock(self.context, self.transaction, member.oid, mode, wait).await?;
            }
            if mode == Mode::AccessExclusiveLock {
                lock_names([object.oid()].into(), LockMode::Write).await?;
            }
            for member in self.catalog.family(object.oid()) {
                table_locks::leave_trace(self.context, member.oid, mode).await?;
            }
            self.transaction.note_lock_is_asked_for();
        }
        Ok("LOCK TABLE")
    }
}

/// Whether PostgreSQL would do it in several transactions, and so not within one.
pub fn reindex_must_be_alone(reindex: &ast::ReindexStmt) -> bool {
    reindex.relation.is_none() || writers::reindexes_concurrently(reindex)
}

fn require_alone(is_alone: bool, what: &str) -> Result<()> {
    let message = || format!("{what} cannot run inside a transaction block");
    is_alone.then_some(()).ok_or_else(|| Error::new(code::ACTIVE_SQL_TRANSACTION, message()))
}

fn wrong_kind(name: Name, kind: &str) -> Error {
    Error::new(code::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a {kind}"))
}
