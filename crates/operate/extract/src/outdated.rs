//! Renews the stored SQL whose text means something else by the cluster's newest [`catalog::Rules`].
//!
//! Invariant: an object takes those rules only in a transaction that makes its rows fit them, or that ends its claim to be
//! valid. Whatever keeps the older rules is [printed with a mark](context::misread). So at any moment, also after a failure,
//! a dump restores with the same rows.
//!
//! Whatever computes an object's SQL does so in a session of the object's owner, which cannot become anybody else's.

mod dependents;
mod fit;
mod in_place;
mod materialized;
mod partition_key;
mod stored_values;
mod unnoticed;
mod validated;

use crate::own_session::{self, Loader};
use crate::schema::{Schema, described, living_catalog, qualified};
use anyhow::{Result, anyhow, ensure};
use backup::Cluster;
use catalog::{Object, Oid, Rules};
use std::fmt::{self, Display};
use transaction::Database;

/// Tells what it does. What cannot be renewed stays as it is, and holds up nothing else.
pub fn renew_outdated(cluster: &Cluster, tell: impl Fn(String) -> Result<()> + Sync) -> Result<()> {
    own_session::visit(cluster, async |database| {
        let mut failures = Vec::new();
        for (name, schema) in Schema::all(&living_catalog(database).await?.1)? {
            let mut renewal = Renewal { database, oid: schema.catalog.database, name, tell: &tell, failures };
            renewal.renew_all().await?;
            failures = renewal.failures;
        }
        ensure!(failures.is_empty(), "mend the rows, and run `ledgerline upgrade`:\n{}", failures.join("\n"));
        Ok(())
    })
}

/// The work on one of SQL's databases.
struct Renewal<'a> {
    database: &'a Database,
    oid: Oid,
    name: String,
    tell: &'a dyn Fn(String) -> Result<()>,
    /// What only the operator can mend.
    failures: Vec<String>,
}

/// Why some statements have failed.
struct Refusal(anyhow::Error, Option<types::Error>);

impl Refusal {
    fn is(&self, code: &str) -> bool {
        self.1.as_ref().is_some_and(|error| error.code == code)
    }
}

impl Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Renewal<'_> {
    async fn renew_all(&mut self) -> Result<()> {
        validated::renew(self).await?;
        let renewed = in_place::renew(self.database, self.oid).await?;
        if let Err(error) = unnoticed::renew(self.database, self.oid).await {
            let described = self.describe("the routines and domains");
            self.tell(format!("Note that {described} keep an older release's rules: {error:#}"))?;
        }
        let schema = self.schema().await?;
        let is_filled =
            |oid| matches!(schema.catalog.get(oid), Some(Object::Table(it)) if materialized::is_filled(it));
        for (_, object) in renewed.iter().filter(|it| !is_filled(*it.0)) {
            self.tell(format!("Renewed SQL of {}, which an older release misread.", self.describe(object)))?;
        }
        stored_values::renew(self).await?;
        partition_key::renew(self).await?;
        materialized::refresh(self, &renewed.into_keys().collect()).await?;
        self.name_what_is_left().await
    }

    async fn name_what_is_left(&self) -> Result<()> {
        let schema = self.schema().await?;
        let (catalog, misread) = (&schema.catalog, schema.misread());
        for object in catalog.objects().filter(|it| !catalog.is_temporary(it.identity().1)) {
            let has_misread_body = matches!(object, Object::Routine(it) if misread.routine(it));
            if has_misread_body || object.sql().iter().any(|(holder, sql)| misread.part(object, *holder, sql))
            {
                let described = self.describe(described(catalog, object));
                self.tell(format!(
                    "Note that {described} keeps the meaning that 0.4.0 gave it. Its definition says so, also in a dump."
                ))?;
            }
        }
        Ok(())
    }

    async fn schema(&self) -> Result<Schema> {
        Schema::of(&self.name, &living_catalog(self.database).await?.1)
    }

    fn tell(&self, line: String) -> Result<()> {
        (self.tell)(line)
    }

    fn describe(&self, what: impl Display) -> String {
        format!("{what} in the database {}", self.name)
    }

    /// In a new session of `role`, with an empty search path.
    async fn run(&self, role: Oid, statements: &str) -> Result<(), Refusal> {
        self.run_by(None, role, statements).await
    }

    async fn run_by(&self, rules: Option<Rules>, role: Oid, statements: &str) -> Result<(), Refusal> {
        let mut client = Loader { copy_data: None, rows: 0 };
        let session = own_session::open_as(self.database, &self.name, role, rules, &mut client).await;
        let outcome = session.map_err(|error| Refusal(error, None))?.simple(statements, &mut client).await;
        outcome.map_err(|error| {
            Refusal(anyhow!("{error}. {}", error.detail.as_deref().unwrap_or_default()), Some(error))
        })
    }
}
