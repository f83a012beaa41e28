//! Brings one table out of a backup into a running cluster, under a new name.
//!
//! This process runs a session of its own, as a gateway would, and feeds it `CREATE TABLE` and `COPY`. So the table is
//! an ordinary bulk load.
//!
//! Invariant: that is one transaction, which commits only once the backup's last row has been read and checked. The
//! table appears whole or not at all, and nothing that was there is changed.

mod definition;

use crate::own_session::{self, Loader, Piece};
use crate::schema::{Schema, decode, living_catalog, plain, storage_of, stored_catalog};
use anyhow::{Context, Result};
use backup::{Cluster, Rows, Snapshot, TIMEOUT};
use catalog::{Catalog, Column, FOUNDER, FOUNDER_NAME, Table};
use definition::Catalogs;
use parser::split_identifiers;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use types::{Value, code, quote_identifier};

/// Pieces of `COPY` data that the reader may be ahead of the session. It waits while there are more.
const PIECES_AHEAD: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Returns the new table's name, and how many rows it has. By default it is beside the old one, as `NAME_restored`.
pub fn restore_table(
    cluster: &Cluster,
    snapshot: &Snapshot,
    database: &str,
    table: &str,
    new_name: Option<&str>,
) -> Result<(String, u64)> {
    let catalog_rows = stored_catalog(snapshot)?;
    let found = Schema::of(database, &catalog_rows).and_then(|schema| Ok((schema.table(table)?, schema)));
    let (table, schema) = found.with_context(|| format!("in {snapshot}"))?;
    let parts = match new_name {
        Some(name) => split_identifiers(name, '.'),
        None => vec![schema.catalog.schema_name(table.schema).to_owned(), format!("{}_restored", table.name)],
    };
    let name = parts.iter().map(|part| quote_identifier(part)).collect::<Vec<_>>().join(".");

    let mut give_up = None;
    loop {
        let living = Schema::of(database, &cluster.visit(living_catalog)?.1)?.catalog;
        let is_same_cluster = snapshot.cluster() == cluster.topology.cluster;
        let catalogs = Catalogs { old: &schema.catalog, living: &living, is_same_cluster };
        table.visible().try_for_each(|(_, column)| catalogs.check_type_of(column))?;
        let home = (parts.len() == 1).then(|| default_schema(&living)).flatten();
        let full_name =
            home.map_or_else(|| name.clone(), |home| format!("{}.{name}", quote_identifier(&home)));
        let script = [
            "BEGIN".to_owned(),
            catalogs.definition(&table, &full_name),
            format!("COPY {full_name} FROM STDIN"),
        ];
        let schema = catalogs.with_living_labels(&table)?;
        let error = match try_once(cluster, snapshot, database, &schema, &table, &script) {
            Ok(rows) => return Ok((name, rows)),
            Err(error) => error.downcast::<types::Error>()?,
        };
        // This code says that nothing was committed, as when the cluster is unwell.
        let may_pass = error.code == code::SERIALIZATION_FAILURE;
        if !may_pass || Instant::now() > *give_up.get_or_insert_with(|| Instant::now() + TIMEOUT) {
            return Err(plain(error));
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}

/// Where the first superuser would create a table of a bare name. Our own session has no search path.
fn default_schema(catalog: &Catalog) -> Option<String> {
    let setting = catalog.defaults(FOUNDER, catalog.database).filter(|it| it.0 == "search_path").last();
    let path = split_identifiers(setting.map_or("\"$user\", public", |it| &it.1), ',');
    let mut names = path.into_iter().map(|name| if name == "$user" { FOUNDER_NAME.to_owned() } else { name });
    names.find(|name| catalog.schema_oid(name).is_ok())
}

/// Runs `script` with the rows of `table`, and returns their number.
fn try_once(
    cluster: &Cluster,
    snapshot: &Snapshot,
    database: &str,
    schema: &Schema,
    table: &Table,
    script: &[String],
) -> Result<u64> {
    let (pieces, copy_data) = mpsc::channel(PIECES_AHEAD);
    std::thread::scope(|scope| {
        let load =
            std::thread::Builder::new().stack_size(session::STACK_BYTES).spawn_scoped(scope, || {
                load(cluster, database, script, Loader { copy_data: Some(copy_data), rows: 0 })
            })?;
        let read = runtime::block_on(send_rows(snapshot, schema, table, pieces));
        // A failure of either side fails the other, which has less to say about it.
        match (read, load.join().expect("a session does not panic")) {
            (Err(error), _) if !error.is::<mpsc::error::SendError<Piece>>() => Err(error),
            (_, rows) => rows,
        }
    })
}

async fn send_rows(
    snapshot: &Snapshot,
    schema: &Schema,
    table: &Table,
    pieces: mpsc::Sender<Piece>,
) -> Result<()> {
    for member in schema.catalog.family(table.oid).into_iter().filter(|it| it.partitioning.is_none()) {
        // A partition may have its columns in another order.
        let order = Vec::from_iter(table.visible().filter_map(|(_, column)| {
            Some((member.visible().position(|it| it.1.name == column.name)?, column))
        }));
        let send = async |rows: Rows| {
            let (mut text, mut values) = (Vec::new(), Vec::new());
            for (_, row) in rows {
                values.clear();
                decode(member, &row, |_, value| {
                    values.push(value);
                    Ok(())
                })?;
                let mut separator = None;
                for &(place, column) in &order {
                    text.extend(separator.replace(b'\t'));
                    write_field(&values[place], column, schema, &mut text)?;
                }
                text.push(b'\n');
            }
            Ok(pieces.send(Some(text.into())).await?)
        };
        snapshot.scan(storage_of(member), None, send).await?;
    }
    Ok(pieces.send(None).await?)
}

fn write_field(value: &Value, column: &Column, schema: &Schema, out: &mut Vec<u8>) -> Result<()> {
    if value.is_null() {
        out.extend(br"\N");
        return Ok(());
    }
    for byte in types::to_text(value, column.ty, schema).map_err(plain)?.into_bytes() {
        match byte {
            b'\\' => out.extend(br"\\"),
            b'\t' => out.extend(br"\t"),
            b'\n' => out.extend(br"\n"),
            b'\r' => out.extend(br"\r"),
            _ => out.push(byte),
        }
    }
    Ok(())
}

/// Runs `script` and commits it. Returns the number of rows that were copied.
fn load(cluster: &Cluster, database_name: &str, script: &[String], mut loader: Loader) -> Result<u64> {
    cluster.visit(async |database| {
        let mut session = own_session::open(database, database_name, &mut loader).await?;
        for statement in script {
            session.simple(statement, &mut loader).await?;
        }
        let rows = loader.rows;
        Ok(session.simple("COMMIT", &mut loader).await.map(|()| rows)?)
    })
}
