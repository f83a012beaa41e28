//! A story's sessions on a real server: a cluster, or PostgreSQL.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Buf;
use client::{Connection, Url, Wire};
use futures_util::future::LocalBoxFuture;
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend;
use tokio::runtime::Runtime;
use types::Type;

use crate::configuration::{Configuration, GENERAL_SETTINGS, Target, Word};
use crate::reply::{self, Event, Refusal, Reply};
use crate::server::{Link, Request, Server};
use crate::story::{Parameter, Statement};

/// Oids from here on differ between servers.
const FIRST_UNFIXED_OID: u32 = 10_000;

/// What [`reply::type_name`] would say of such a type.
const TYPE_NAME: &str = "SELECT CASE coalesce(e.typtype, t.typtype) WHEN 'e' THEN 'enum' WHEN 'c' THEN 'record'
        ELSE coalesce(e.typname, t.typname)::pg_catalog.text END || CASE WHEN e.oid IS NULL THEN '' ELSE '[]' END
    FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_type e ON e.oid = t.typelem AND t.typcategory = 'A' WHERE t.oid =";

/// The statements that would remove each database and role, in the order in which to run them.
const REMOVALS: &str = "SELECT format('DROP DATABASE %I WITH (FORCE)', datname) FROM pg_database;
    SELECT format('DROP OWNED BY %I', rolname) FROM pg_roles; SELECT format('DROP ROLE %I', rolname) FROM pg_roles";

pub struct Remote<'a> {
    urls: &'a [Url],
    configuration: Configuration,
    runtime: &'a Runtime,
}

fn runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

async fn first_column(connection: &mut Connection, query: &str) -> client::Result<Vec<String>> {
    let mut values = Vec::new();
    connection.query(query, |row| values.extend(row.text(0).map(str::to_owned))).await?;
    Ok(values)
}

pub fn identify(url: &Url) -> Result<Target> {
    let ask = async { first_column(&mut Connection::open(url).await?, "SELECT version()").await };
    let version = runtime()?.block_on(ask).context("the server does not answer")?.concat();
    let number = version.split([' ', '.']).nth(1).and_then(|it| it.parse().ok());
    let major_version = number.with_context(|| format!("an unknown server: {version}"))?;
    Ok(if version.contains("Ledgerline") { Target::Cluster } else { Target::Postgres { major_version } })
}

impl Remote<'_> {
    /// Lends the server to `work`, and then drops the databases and roles that have been created meanwhile.
    pub fn borrow<T>(
        urls: &[Url],
        configuration: Configuration,
        work: impl FnOnce(&mut Remote) -> Result<T>,
    ) -> Result<T> {
        let runtime = &runtime()?;
        let mut keeper = runtime.block_on(Connection::open(&urls[0]))?;
        let kept = runtime.block_on(first_column(&mut keeper, REMOVALS))?;
        let outcome = work(&mut Remote { urls, configuration, runtime });
        let tidy = async {
            for removal in first_column(&mut keeper, REMOVALS).await?.iter().filter(|it| !kept.contains(it)) {
                let removed = keeper.run(removal).await;
                // Old releases lack it, and few stories grant anything outside their own databases.
                if !removal.starts_with("DROP OWNED") {
                    removed.with_context(|| format!("after the story, {removal}"))?;
                }
            }
            outcome
        };
        runtime.block_on(tidy)
    }
}

impl Server for Remote<'_> {
    fn connect(
        &mut self,
        gateway: usize,
        user: Option<&str>,
        database: Option<&str>,
    ) -> LocalBoxFuture<'static, Result<Box<dyn Link>, Refusal>> {
        let mut url = self.urls[gateway % self.urls.len()].clone();
        url = user.into_iter().fold(url, Url::with_role);
        url = database.into_iter().fold(url, Url::with_database);
        if self.configuration.has(Word::General) {
            url = GENERAL_SETTINGS.into_iter().fold(url, |url, (name, value)| url.with_setting(name, value));
        }
        Box::pin(async move { Ok(Box::new(Connection::open(&url).await?.into_wire()) as _) })
    }

    fn run_for(&mut self, limit: Duration, work: LocalBoxFuture<()>) {
        _ = self.runtime.block_on(async { tokio::time::timeout(limit, work).await });
    }
}

impl From<client::Error> for Refusal {
    fn from(error: client::Error) -> Refusal {
        match error {
            client::Error::Server { code, message } => Refusal { code, message },
            error => Refusal { code: error.code().into(), message: error.to_string() },
        }
    }
}

impl Link for Wire {
    fn send(&mut self, request: Request) -> LocalBoxFuture<'_, Reply> {
        Box::pin(async move {
            let mut events = exchange(self, &request).await?;
            for event in &mut events {
                let Event::Columns(columns) = event else { continue };
                for (_, ty) in columns {
                    *ty = name_type(self, ty).await?;
                }
            }
            Ok(events)
        })
    }
}

/// It has to ask in the same session, because the type may be uncommitted.
async fn name_type(wire: &mut Wire, oid: &str) -> client::Result<String> {
    if let Some(ty) = oid.parse().ok().filter(|&oid| oid < FIRST_UNFIXED_OID).and_then(Type::from_oid) {
        return Ok(reply::type_name(ty));
    }
    let events = exchange(wire, &Request::simple(format!("{TYPE_NAME} {oid}"))).await?;
    Ok(reply::value(&events).unwrap_or("dropped").into())
}

/// The columns of the result have oids for their types' names.
async fn exchange(wire: &mut Wire, request: &Request) -> client::Result<Vec<Event>> {
    let statement = write(request, &mut wire.outgoing)?;
    wire.flush().await?;
    let (mut events, mut refusal) = (Vec::new(), None);
    loop {
        match wire.receive().await {
            Ok((b'T', body)) => events.push(Event::Columns(columns(body))),
            Ok((b'D', body)) => events.push(Event::Row(values(body))),
            Ok((b'd', body)) => events.push(Event::CopyData(body.into())),
            Ok((b'C', mut body)) => events.push(Event::Tag(take_text(&mut body))),
            Ok((b'E', body)) => refusal = Some(client::server_error(body)),
            Ok((b'G', _)) => {
                for data in &statement.copy_data {
                    frontend::CopyData::new(data.as_bytes())?.write(&mut wire.outgoing);
                }
                frontend::copy_done(&mut wire.outgoing);
                // The first one was ignored.
                if !matches!(request, Request::Simple(_)) {
                    frontend::sync(&mut wire.outgoing);
                }
                wire.flush().await?;
            }
            Ok((b'Z', _)) => return refusal.map_or(Ok(events), Err),
            Ok(_) => {}
            Err(error) => return Err(refusal.unwrap_or(error)),
        }
    }
}

fn write<'a>(request: &'a Request, out: &mut bytes::BytesMut) -> std::io::Result<&'a Statement> {
    let parse = |name, it: &Statement, out: &mut _| {
        frontend::parse(name, &it.text, it.parameters.iter().map(|parameter| parameter.oid), out)
    };
    let statement = match request {
        Request::Simple(statement) => return frontend::query(&statement.text, out).map(|()| statement),
        Request::Prepare(name, statement) => {
            parse(name, statement, out)?;
            frontend::describe(b'S', name, out)?;
            statement
        }
        Request::Execute(name, statement) => {
            if name.is_empty() {
                parse(name, statement, out)?;
            }
            execute(name, statement, out)?;
            statement
        }
        Request::Pipeline(statements) => {
            statements.iter().try_for_each(|(name, statement)| execute(name, statement, out))?;
            &statements.last().ok_or(std::io::ErrorKind::InvalidInput)?.1
        }
    };
    frontend::sync(out);
    Ok(statement)
}

fn execute(name: &str, statement: &Statement, out: &mut bytes::BytesMut) -> std::io::Result<()> {
    let put = |parameter: &Parameter, out: &mut bytes::BytesMut| {
        out.extend_from_slice(parameter.value.as_deref().unwrap_or_default().as_bytes());
        Ok(if parameter.value.is_some() { IsNull::No } else { IsNull::Yes })
    };
    frontend::bind("", name, [], &statement.parameters, put, [], out)
        .map_err(|_| std::io::ErrorKind::InvalidInput)?;
    frontend::describe(b'P', "", out)?;
    frontend::execute("", 0, out)
}

fn take_text(body: &mut &[u8]) -> String {
    let length = body.iter().position(|&byte| byte == 0).expect("a string ends with a zero");
    let text = String::from_utf8_lossy(&body[..length]).into();
    *body = &body[length + 1..];
    text
}

fn columns(mut body: &[u8]) -> Vec<(String, String)> {
    let count = body.get_u16();
    let column = |_| {
        let name = take_text(&mut body);
        let (_table, _attribute, oid) = (body.get_u32(), body.get_u16(), body.get_u32());
        let (_length, _modifier, _format) = (body.get_u16(), body.get_u32(), body.get_u16());
        (name, oid.to_string())
    };
    (0..count).map(column).collect()
}

fn values(mut body: &[u8]) -> Vec<Option<String>> {
    let count = body.get_u16();
    let value = |_| {
        let length = usize::try_from(body.get_i32()).ok()?;
        Some(String::from_utf8_lossy(&body.copy_to_bytes(length)).into())
    };
    (0..count).map(value).collect()
}
