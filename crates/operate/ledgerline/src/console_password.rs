//! The console's password, which is that of the user `ledgerline` in SQL.
//!
//! Invariant: the cluster's first password opens the console only if the catalog has been seen to have no other. While
//! the catalog cannot be read, what it said last holds, since that is when the console is needed most. But a large
//! cluster is read too seldom for that, so there it holds only if the schema has not changed since.

use crate::directory::Site;
use anyhow::{Result, anyhow};
use backup::Cluster;
use catalog::{Role, Verifier};
use console::{Monitor, Passwords};
use context::catalog_store;
use futures_util::future::LocalBoxFuture;
use protocol::{Epoch, Node};
use runtime::Access;
use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant, UNIX_EPOCH};
use tokio::sync::{Mutex, oneshot};
use transaction::Isolation;

/// A login waits for the catalog if that was last asked longer ago. So an old password works for this long.
const FRESH_FOR: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// How often some console of a large cluster reads the catalog while nobody logs in.
const READ_EVERY: Duration = Duration::from_millis(60);

pub struct ConsolePassword {
    monitor: Monitor,
    access: Access,
    first: Verifier,
    /// When the catalog was last asked. Held while it is, so that a crowd asks once.
    asked: Mutex<Option<Instant>>,
    /// With the epoch at which it was read. `None` until then.
    founder: RefCell<Option<(Role, Epoch)>>,
    /// The last attempt to read it did.
    has_failed: Cell<bool>,
}

impl ConsolePassword {
    /// `None` for a site without credentials.
    pub fn of(site: &Site, monitor: &Monitor) -> Result<Option<ConsolePassword>> {
        let Some(credentials) = &site.credentials else { return Ok(None) };
        Ok(Some(ConsolePassword {
            monitor: monitor.clone(),
            access: site.access()?,
            first: Verifier::new(&credentials.password()?, rand::random::<[u8; 16]>().into()),
            asked: Mutex::default(),
            founder: RefCell::default(),
            has_failed: Cell::default(),
        }))
    }

    fn interval(&self) -> Duration {
        let topology = self.monitor.topology();
        let machines =
            std::collections::BTreeSet::from_iter(topology.nodes.values().map(|node| &node.machine));
        FRESH_FOR.max(READ_EVERY * machines.len() as u32)
    }

    async fn refresh(&self) {
        let arrived = Instant::now();
        let mut asked = self.asked.lock().await;
        // Without any answer yet, only those who have waited for the last attempt share its failure.
        if asked.is_some_and(|time| {
            time > arrived || self.founder.borrow().is_some() && time.elapsed() < FRESH_FOR
        }) {
            return;
        }
        let cluster = Cluster { topology: self.monitor.topology(), access: self.access.clone(), threads: 1 };
        let (sender, answer) = oneshot::channel();
        std::thread::spawn(move || _ = sender.send(read_founder(&cluster)));
        let answer = answer.await;
        self.has_failed.set(!matches!(answer, Ok(Ok(_))));
        if let Ok(Ok(founder)) = answer {
            self.founder.replace(Some(founder));
        }
        *asked = Some(Instant::now());
    }
}

impl Passwords for ConsolePassword {
    fn check<'a>(&'a self, password: &'a str) -> LocalBoxFuture<'a, Option<bool>> {
        Box::pin(async {
            self.refresh().await;
            let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
            let is_current =
                |read_at| self.interval() <= FRESH_FOR || self.monitor.schema_changed() <= read_at;
            let founder = self.founder.borrow();
            founder.as_ref().filter(|it| !self.has_failed.get() || is_current(it.1)).map(|(role, _)| {
                role.verifier_given(&self.first).is_some_and(|it| it.accepts(password))
                    && role.may_give_password_at(now)
            })
        })
    }

    fn keep_current(&self) -> LocalBoxFuture<'_, std::convert::Infallible> {
        Box::pin(async {
            while self.founder.borrow().is_none() {
                self.refresh().await;
                tokio::time::sleep(FRESH_FOR).await;
            }
            // Each read costs the routers a few milliseconds. Machines that started together must not read together, or
            // in a large cluster the stream would stall.
            tokio::time::sleep(self.interval().mul_f64(rand::random())).await;
            loop {
                self.refresh().await;
                tokio::time::sleep(self.interval()).await;
            }
        })
    }
}

fn read_founder(cluster: &Cluster) -> Result<(Role, Epoch)> {
    cluster.visit(async |database| {
        let transaction = database.begin(Isolation::Snapshot);
        let founder = tokio::time::timeout(READ_TIMEOUT, catalog_store::load_founder(&transaction)).await?;
        Ok((founder.map_err(|_| anyhow!("the catalog cannot be read"))?, transaction.snapshot().await?))
    })
}
