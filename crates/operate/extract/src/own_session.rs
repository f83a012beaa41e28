//! A session that a command runs in its own process, as a gateway would.

use crate::schema::{Schema, living_catalog, plain};
use anyhow::{Context, Result};
use backup::Cluster;
use bytes::Bytes;
use catalog::{FOUNDER, FOUNDER_NAME, Oid, Rules};
use futures_util::future::LocalBoxFuture;
use session::{Client, Completion, Engine, Formats, Host, OutputColumn, Session};
use std::rc::Rc;
use std::time::SystemTime;
use tokio::sync::mpsc;
use transaction::Database;
use types::{Environment, Value, code};

/// Does `work` on a thread with the stack that a session needs.
pub fn visit<T: Send>(cluster: &Cluster, work: impl AsyncFnOnce(&Database) -> Result<T> + Send) -> Result<T> {
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().stack_size(session::STACK_BYTES);
        builder.spawn_scoped(scope, || cluster.visit(work))?.join().expect("a session does not panic")
    })
}

/// It is the first superuser's. Its thread needs a stack of [`session::STACK_BYTES`].
pub async fn open(database: &Database, database_name: &str, client: &mut Loader) -> Result<Session> {
    open_as(database, database_name, FOUNDER, None, client).await
}

/// Likewise for any `role`. That logs in, so no code that the session runs can get back to a superuser's rights.
pub async fn open_as(
    database: &Database,
    database_name: &str,
    role: Oid,
    imposed_rules: Option<Rules>,
    client: &mut Loader,
) -> Result<Session> {
    let user = match role {
        FOUNDER => FOUNDER_NAME.to_owned(),
        _ => {
            let schema = Schema::of(database_name, &living_catalog(database).await?.1)?;
            schema.catalog.role(role).context("its owner has been dropped")?.name.clone()
        }
    };
    let engine = Engine::new(database.clone(), Rc::new(Machine));
    // It renews the leases on what the session stages or builds.
    tokio::task::spawn_local(engine.clone().tidy());
    let startup =
        [("user", &*user), ("database", database_name)].map(|(key, value)| (key.into(), value.into()));
    let mut session = Session::new(engine, 1, &startup).map_err(plain)?;
    session.serve_command(imposed_rules);
    session.enter_database(&startup, None).await?;
    // Whatever defaults the database has are meant for applications. By a path, its owner could hide a built-in name.
    let settings = "SET ROLE NONE; SET statement_timeout = 0; SET default_transaction_read_only = off; SET search_path = ''";
    session.simple(settings, client).await?;
    Ok(session)
}

struct Machine;

impl Host for Machine {
    fn now_micros(&self) -> i64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn is_surveyed(&self) -> bool {
        false
    }
}

/// Some rows in `COPY`'s text format, or `None` after the last.
pub type Piece = Option<Bytes>;

/// The session's client. It may have data for `COPY`, and asks for no rows.
pub struct Loader {
    pub copy_data: Option<mpsc::Receiver<Piece>>,
    /// The count in the last command tag.
    pub rows: u64,
}

impl Client for Loader {
    fn read_copy_data(&mut self) -> LocalBoxFuture<'_, types::Result<Option<Bytes>>> {
        let given_up = || types::Error::new(code::QUERY_CANCELED, "the backup could not be read");
        Box::pin(
            async move { self.copy_data.as_mut().ok_or_else(given_up)?.recv().await.ok_or_else(given_up) },
        )
    }

    fn complete(&mut self, completion: Completion) {
        self.rows = completion.rows.unwrap_or(0);
    }

    fn sent_position(&self) -> u64 {
        self.position()
    }

    /// Data that has been read is gone, so no statement of a load may be run again.
    fn rewind(&mut self, _: u64) -> bool {
        self.copy_data.is_none()
    }

    fn position(&self) -> u64 {
        0
    }

    fn is_full(&self) -> bool {
        false
    }

    fn flush(&mut self) -> LocalBoxFuture<'_, types::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn row(
        &mut self,
        _: &[Value],
        _: &[OutputColumn],
        _: &Formats,
        _: &dyn Environment,
    ) -> types::Result<()> {
        Ok(())
    }

    fn columns(&mut self, _: &[OutputColumn], _: &Formats) {}
    fn empty(&mut self) {}
    fn suspended(&mut self) {}
    fn notice(&mut self, _: &'static str, _: &types::Error) {}
    fn begin_copy_in(&mut self, _: usize, _: bool) {}
    fn begin_copy_out(&mut self, _: usize, _: bool) {}
    fn write_copy_data(&mut self, _: &[u8]) {}
    fn end_copy_out(&mut self) {}
}
