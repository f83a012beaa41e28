//! Who may log in to the console: superusers and members of `pg_monitor`, each with its password in SQL.
//!
//! Invariant: the cluster's first password opens the console only if the catalog has been seen to have no other. While
//! the catalog cannot be read, what it said last holds, since that is when the console is needed most. But a large
//! cluster is read too seldom for that, so there it holds only if the schema has not changed since.

use crate::directory::Site;
use anyhow::{Result, anyhow};
use backup::Cluster;
use catalog::{FIRST_DATABASE, FOUNDER, FOUNDER_NAME, MONITOR, Oid, Role, Verifier};
use console::{Account, Accounts, Monitor};
use context::catalog_store;
use futures_util::future::LocalBoxFuture;
use protocol::{Epoch, Node};
use runtime::Access;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, UNIX_EPOCH};
use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;
use transaction::Isolation;

/// A login waits for the catalog if that was last asked longer ago. So an old password works for this long.
const FRESH_FOR: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// For the whole catalog, which is read only to find a user who is not known yet.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// How often some console of a large cluster reads the catalog while the schema changes and nobody logs in.
const READ_EVERY: Duration = Duration::from_millis(60);

pub struct ConsoleAccounts {
    monitor: Monitor,
    access: Access,
    first: Verifier,
    /// Held while the catalog is asked, so that a crowd asks once.
    asked: Mutex<Asked>,
    /// `None` until the catalog has been read.
    known: RefCell<Option<Known>>,
    /// The last attempt to read it did.
    has_failed: Cell<bool>,
}

/// When the catalog was last asked for the known roles, and when for all.
#[derive(Default)]
struct Asked {
    known: Option<Instant>,
    all: Option<Instant>,
}

/// The founder, whoever else could log in at the last search, and their groups.
struct Known {
    roles: BTreeMap<Oid, Role>,
    read_at: Epoch,
}

impl Known {
    /// The role and its groups, by way of the members that `lead_on`.
    fn groups<'a>(&'a self, role: &'a Role, leads_on: impl Fn(&Role) -> bool) -> Vec<&'a Role> {
        let (mut found, mut unvisited) = (BTreeMap::new(), vec![role]);
        while let Some(role) = unvisited.pop() {
            if found.insert(role.oid, role).is_none() && leads_on(role) {
                unvisited.extend(role.member_of.iter().filter_map(|oid| self.roles.get(oid)));
            }
        }
        found.into_values().collect()
    }

    fn operator(&self, name: &str) -> Option<&Role> {
        let role = self.roles.values().find(|role| role.name == name)?;
        let inherited = self.groups(role, |member| !member.inherits_nothing);
        (role.superuser || inherited.iter().any(|group| group.oid == MONITOR)).then_some(role)
    }
}

impl ConsoleAccounts {
    /// `None` for a site without credentials.
    pub fn of(site: &Site, monitor: &Monitor) -> Result<Option<ConsoleAccounts>> {
        let Some(credentials) = &site.credentials else { return Ok(None) };
        Ok(Some(ConsoleAccounts {
            monitor: monitor.clone(),
            access: site.access()?,
            first: Verifier::new(&credentials.password()?, rand::random::<[u8; 16]>().into()),
            asked: Mutex::default(),
            known: RefCell::default(),
            has_failed: Cell::default(),
        }))
    }

    fn interval(&self) -> Duration {
        let topology = self.monitor.topology();
        let machines = BTreeSet::from_iter(topology.nodes.values().map(|node| &node.machine));
        FRESH_FOR.max(READ_EVERY * machines.len() as u32)
    }

    fn knows(&self, user: &str) -> bool {
        user == FOUNDER_NAME || self.known.borrow().as_ref().is_some_and(|it| it.operator(user).is_some())
    }

    async fn refresh(&self, user: &str) {
        let arrived = Instant::now();
        let mut asked = self.asked.lock().await;
        let searches = !self.knows(user);
        let last_asked = if searches { asked.all } else { asked.known };
        // Without any answer yet, only those who have waited for the last attempt share its failure.
        if last_asked
            .is_some_and(|time| time > arrived || self.known.borrow().is_some() && time.elapsed() < FRESH_FOR)
        {
            return;
        }
        let cluster = Cluster { topology: self.monitor.topology(), access: self.access.clone(), threads: 1 };
        let roles =
            self.known.borrow().iter().flat_map(|it| it.roles.keys().copied()).chain([FOUNDER]).collect();
        let (sender, answer) = oneshot::channel();
        std::thread::spawn(move || _ = sender.send(read(&cluster, roles, searches)));
        let answer = answer.await;
        self.has_failed.set(!matches!(answer, Ok(Ok(_))));
        if let Ok(Ok(known)) = answer {
            self.known.replace(Some(known));
        }
        asked.known = Some(Instant::now());
        asked.all = asked.known.filter(|_| searches).or(asked.all);
    }
}

impl Accounts for ConsoleAccounts {
    fn find<'a>(&'a self, user: &'a str) -> LocalBoxFuture<'a, Option<Account>> {
        Box::pin(async {
            self.refresh(user).await;
            let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
            let is_current = |known: &Known| {
                self.knows(user)
                    && (self.interval() <= FRESH_FOR || self.monitor.schema_changed() <= known.read_at)
            };
            let known = self.known.borrow();
            let known = known.as_ref().filter(|known| !self.has_failed.get() || is_current(known))?;
            let role = known.operator(user).filter(|role| role.may_give_password_at(now));
            let groups = role.into_iter().flat_map(|role| known.groups(role, |_| true));
            let verifier = role.and_then(|role| role.verifier_given(&self.first));
            let verifier = verifier.unwrap_or_else(|| self.first.decoy(user));
            Some(Account {
                groups: groups.map(|group| group.name.clone()).collect(),
                is_superuser: role.is_some_and(|role| role.superuser),
                accepts: Box::new(move |password| verifier.accepts(password)),
            })
        })
    }

    fn keep_current(&self) -> LocalBoxFuture<'_, std::convert::Infallible> {
        Box::pin(async {
            while self.known.borrow().is_none() {
                self.refresh(FOUNDER_NAME).await;
                tokio::time::sleep(FRESH_FOR).await;
            }
            // Each read costs the routers a few milliseconds. Machines that started together must not read together, or
            // in a large cluster the stream would stall.
            tokio::time::sleep(self.interval().mul_f64(rand::random())).await;
            loop {
                // A change of a role is one of the schema.
                let read_at = self.known.borrow().as_ref().map(|known| known.read_at);
                if self.has_failed.get() || read_at < Some(self.monitor.schema_changed()) {
                    self.refresh(FOUNDER_NAME).await;
                }
                tokio::time::sleep(self.interval()).await;
            }
        })
    }
}

/// Reads these roles, or if it `searches`, all that may log in.
fn read(cluster: &Cluster, roles: BTreeSet<Oid>, searches: bool) -> Result<Known> {
    let unreadable = |_| anyhow!("the catalog cannot be read");
    cluster.visit(async |database| {
        let transaction = database.begin(Isolation::Snapshot);
        let load = |roles| timeout(READ_TIMEOUT, catalog_store::load_roles(&transaction, roles));
        // Also before a search, which would take longer to find that the cluster does not answer.
        let mut roles = load(roles).await?.map_err(unreadable)?;
        // A search that fails must not keep a changed password from being seen.
        if searches
            && let Ok(Ok(catalog)) =
                timeout(SEARCH_TIMEOUT, catalog_store::load(&transaction, FIRST_DATABASE)).await
        {
            let operators = catalog.roles().filter(|role| role.login && catalog.acts_as(role.oid, MONITOR));
            roles =
                load(operators.map(|role| role.oid).chain([FOUNDER]).collect()).await?.map_err(unreadable)?;
        }
        Ok(Known { roles, read_at: transaction.snapshot().await? })
    })
}
