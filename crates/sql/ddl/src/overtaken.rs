//! Statements that find some of their work done at the snapshot, although another session has undone it since.
//!
//! Only a difference is locked and written, so such work would meet no conflict, and be lost.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, Object, Oid, Table};
use context::catalog_store::{name_key, object_key, rights_key};
use context::failure::Outcome;
use executor::catalog_change::difference::{key_of_name, turn_key, turn_to_drop};
use parser::{Name, Syntax, required};
use protocol::Key;
use transaction::{Isolation, LockMode, Transaction};

use super::Editor;

/// What a statement locks if it changes nothing. To keep more than PostgreSQL does would deadlock migrations that pass there.
pub(super) enum IdleTurn {
    /// Its subjects, until the transaction ends.
    Kept,
    /// Its subjects, until their open changes have ended.
    Brief,
    /// Only the turn to drop what it has found under its name, shared, if that is the actor's.
    Namesake(Option<Key>),
}

impl Editor<'_> {
    /// The partitions below `table`, for a command that recurses. The commit requires all of the family to be as the
    /// command found it, since the catalogs will not show which members it had nothing to do for.
    pub(super) fn partitions_to_change(&mut self, table: Oid) -> Vec<Rc<Table>> {
        self.elsewhere.rely_on_family(&self.catalog, table);
        self.catalog.family(table).into_iter().skip(1).cloned().collect()
    }

    pub(super) fn idle_turn_of(&self, statement: &Syntax) -> types::Result<IdleTurn> {
        use Syntax::*;
        Ok(match statement {
            IndexStmt(create) => {
                let (actor, before) = self.actor();
                let table = self.find(Name::of(required(&create.relation)?));
                let namesake = table.and_then(|it| before.named(it.identity().1, &create.idxname));
                let namesake = namesake.filter(|it| before.require_ownership(actor, it).is_ok());
                IdleTurn::Namesake(namesake.and_then(|it| self.turn_of_namesake(it, &create.idxname)))
            }
            DropStmt(_) | AlterDomainStmt(_) | AlterOwnerStmt(_) | CommentStmt(_) => IdleTurn::Brief,
            _ => IdleTurn::Kept,
        })
    }

    /// `holder` has that `name` itself, or has an index of that name. `None` for an index that nobody else knows of.
    fn turn_of_namesake(&self, holder: &Object, name: &str) -> Option<Key> {
        if let Object::Table(table) = holder
            && let Some(index) = table.indexes.iter().find(|index| index.name == name)
        {
            let is_own = self.context.state.borrow().staged.own_objects.contains(&index.oid);
            return (!is_own).then(|| turn_to_drop(index.oid));
        }
        Some(turn_key(&name_key(holder.identity().1, name)))
    }

    /// If the statement changes nothing, it still waits for open changes of what it was to change.
    pub(super) async fn await_rivals(&self) -> Outcome<()> {
        let (context, transaction, catalog) = (self.context, self.transaction, &self.catalog);
        if self.has_published
            || context.state.borrow().staged.is_dry_run
            || context.catalog().objects().ne(catalog.objects())
        {
            return Ok(());
        }
        match &self.idle_turn {
            IdleTurn::Kept => self.lock_subjects().await,
            IdleTurn::Brief => transaction.with_brief_hints(self.lock_subjects()).await,
            // A table that is the transaction's own may be in a schema that gets another oid in each run.
            IdleTurn::Namesake(Some(turn)) if !self.all_subjects().is_empty() => {
                self.take_turns(&[], std::slice::from_ref(turn)).await
            }
            IdleTurn::Namesake(_) => Ok(()),
        }
    }

    async fn lock_subjects(&self) -> Outcome<()> {
        let (context, catalog, subjects) = (self.context, &self.catalog, self.all_subjects());
        if subjects.is_empty() {
            return Ok(());
        }
        let (mut exclusive, mut shared) = (BTreeSet::new(), BTreeSet::new());
        for &oid in &subjects {
            let turn = key_of_name(catalog, oid).map(|name| turn_key(&name));
            match catalog.get(oid) {
                // A later statement may well change it, and two holders of a shared turn would then deadlock.
                Some(
                    Object::Table(_)
                    | Object::View(_)
                    | Object::Sequence(_)
                    | Object::Type(_)
                    | Object::Routine(_),
                ) => exclusive.extend(turn.into_iter().chain([rights_key(oid)])),
                Some(Object::Role(_)) => {
                    exclusive.extend(catalog.is_superuser(context.role()).then(|| object_key(oid)))
                }
                _ => shared.extend(turn),
            }
        }
        self.take_turns(&Vec::from_iter(exclusive), &Vec::from_iter(shared)).await?;
        // An earlier run may have taken the turns, and its snapshot have been unable to follow.
        self.require_unchanged(|object| subjects.contains(&object.oid())).await
    }

    async fn take_turns(&self, exclusive: &[Key], shared: &[Key]) -> Outcome<()> {
        let (transaction, wait) = (self.transaction, self.context.lock_wait());
        let held = transaction.locks_held();
        transaction.hint(exclusive, LockMode::Write, wait).await?;
        transaction.hint(shared, LockMode::Share, wait).await?;
        if transaction.locks_held() > held {
            transaction.catch_up_with_schema().await?;
        }
        Ok(())
    }

    /// With their partitions, and without what nobody else knows of.
    fn all_subjects(&self) -> BTreeSet<Oid> {
        let mut all = BTreeSet::from_iter(self.subjects.borrow().iter().copied());
        for oid in
            all.clone().into_iter().filter(|&oid| matches!(self.catalog.get(oid), Some(Object::Table(_))))
        {
            all.extend(self.catalog.family(oid).iter().map(|member| member.oid));
        }
        &all - &self.context.state.borrow().staged.own_objects
    }

    /// Has a GRANT or REVOKE wait for open changes of the rights on all its objects, also those that it leaves as they are.
    ///
    /// It asks for them together. If it took those that it changes apart from the rest, two reruns could deadlock.
    pub(super) async fn await_rival_grants(&self) -> Outcome<()> {
        let objects = &self.grant_objects - &self.context.state.borrow().staged.own_objects;
        if objects.is_empty() || self.context.state.borrow().staged.is_dry_run {
            return Ok(());
        }
        let keys = Vec::from_iter(objects.into_iter().map(rights_key));
        if self.context.catalog().objects().eq(self.catalog.objects()) {
            // Two migrations that repeat old grants in another order would deadlock if they kept these.
            self.transaction.with_brief_hints(self.take_turns(&keys, &[])).await
        } else if self.grant_objects.len() > 1 {
            self.take_turns(&keys, &[]).await
        } else {
            // The change itself locks its one object.
            Ok(())
        }
    }

    /// Has a GRANT or REVOKE that finds nothing to do for a membership wait for an open change of it. One that changes
    /// it writes the member's row, and so conflicts with any rival.
    ///
    /// Superusers have queues of their own, and an admin's REVOKE of a membership that exists joins none. So an admin
    /// holds up neither a superuser nor her own removal.
    pub(super) async fn await_rival_memberships(&self) -> Outcome<()> {
        let (context, transaction) = (self.context, self.transaction);
        if context.state.borrow().staged.is_dry_run {
            return Ok(());
        }
        let (missed, changed) =
            (self.contested(&self.missed_memberships), self.contested(&self.changed_memberships));
        if !missed.is_empty() {
            // Not even a rerun keeps these, since it would then wait for a member's row while it holds them.
            let turns = self.membership_turns(&missed);
            transaction
                .with_brief_hints(transaction.hint(&turns, LockMode::Write, context.lock_wait()))
                .await?;
            let load = async |reader: &Transaction| context.services.catalog(reader, context.database).await;
            let now = transaction.delegate(context.services.database.begin_internal(), load).await?;
            if governor::paced(missed.iter()).any(|it| self.membership_differs_in(&now, it.0, it.1)) {
                transaction.catch_up_with_schema().await?;
            }
        }
        if changed.is_empty() {
            return Ok(());
        }
        if context.catalog().is_superuser(context.role()) {
            // Her change locks these anyway. They come first, since their holder may yet ask for the same turns.
            let rows = BTreeSet::from_iter(changed.iter().map(|it| object_key(it.1)));
            transaction.hint(&Vec::from_iter(rows), LockMode::Write, context.lock_wait()).await?;
        }
        self.take_turns(&self.membership_turns(&changed), &[]).await
    }

    /// Those of which others know both roles.
    fn contested(&self, memberships: &[(Oid, Oid)]) -> BTreeSet<(Oid, Oid)> {
        let before = self.context.catalog();
        let is_known =
            |role| before.exists(role) && !self.context.state.borrow().staged.own_objects.contains(&role);
        governor::paced(memberships.iter()).filter(|it| is_known(it.0) && is_known(it.1)).copied().collect()
    }

    fn membership_turns(&self, memberships: &BTreeSet<(Oid, Oid)>) -> Vec<Key> {
        let (actor, before) = self.actor();
        let queue = if before.is_superuser(actor) { "superuser's member" } else { "member" };
        // No object's name has a NUL.
        let turns = memberships
            .iter()
            .map(|&(group, member)| turn_key(&name_key(member, &format!("\0{queue} of {group}"))));
        Vec::from_iter(BTreeSet::from_iter(turns))
    }

    /// Due once `statement` has made its edits. If something that it names has changed since the snapshot, it is run
    /// again on the present catalog, or else fails.
    pub(super) async fn require_not_overtaken(&self, statement: &Syntax) -> Outcome<()> {
        let is_all_new = !may_be_partly_done(statement) && self.missed_memberships.is_empty();
        if is_all_new && self.context.catalog().objects().ne(self.catalog.objects()) {
            return Ok(());
        }
        let text = LazyCell::new(|| parser::print(statement.clone()).ok().map(|text| text.to_lowercase()));
        // Default privileges are kept with a role that need not be named.
        let implied = matches!(statement, Syntax::AlterDefaultPrivilegesStmt(_)).then(|| self.context.role());
        self.require_unchanged(|object| {
            implied == Some(object.oid()) || text.as_ref().is_none_or(|text| is_named(object, text))
        })
        .await
    }

    async fn require_unchanged(&self, is_meant: impl Fn(&Object) -> bool) -> Outcome<()> {
        let (context, transaction) = (self.context, self.transaction);
        if transaction.isolation() == Isolation::ReadCommitted || context.state.borrow().staged.is_dry_run {
            return Ok(());
        }
        let load = async |reader: &Transaction| context.services.catalog(reader, context.database).await;
        let now = transaction.delegate(context.services.database.begin_internal(), load).await?;
        let then = transaction.delegate(transaction.without_own_writes(), load).await?;
        if !differing(&then, &now).chain(differing(&now, &then)).any(is_meant) {
            return Ok(());
        }
        transaction.catch_up_with_schema().await?;
        Err(transaction::Error::SchemaChanged.into())
    }
}

fn may_be_partly_done(statement: &Syntax) -> bool {
    use Syntax::*;
    match statement {
        GrantStmt(grant) => !grant.is_grant,
        GrantRoleStmt(grant) => !grant.is_grant,
        DropStmt(drop) => drop.missing_ok && drop.objects.len() > 1,
        AlterRoleStmt(_) | AlterDefaultPrivilegesStmt(_) | DropOwnedStmt(_) | ReassignOwnedStmt(_) => true,
        _ => false,
    }
}

fn differing<'a>(one: &'a Catalog, other: &'a Catalog) -> impl Iterator<Item = &'a Object> {
    governor::paced(one.objects()).filter(|&it| other.get(it.oid()) != Some(it))
}

/// `text` is in lower case.
fn is_named(object: &Object, text: &str) -> bool {
    let is_of_word = |it: char| it.is_alphanumeric() || it == '_';
    let has = |name: &str| {
        text.match_indices(&name.to_lowercase().replace('"', "\"\"")).any(|(start, name)| {
            !text[..start].ends_with(is_of_word) && !text[start + name.len()..].starts_with(is_of_word)
        })
    };
    match object {
        Object::Routine(routine) => has(&routine.name),
        Object::Table(table) => has(&table.name) || table.indexes.iter().any(|index| has(&index.name)),
        Object::Role(role) => {
            has(&role.name) || ["current_user", "current_role", "session_user"].into_iter().any(has)
        }
        _ => has(object.identity().2),
    }
}
