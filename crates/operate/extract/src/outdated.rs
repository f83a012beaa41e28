//! Rebuilds the indexes whose text means something else by the cluster's newest [`Rules`].
//!
//! Until then such an index serves no query that reads its text the new way, and its uniqueness holds for the wrong rows.

use crate::own_session::{self, Loader};
use crate::schema::{Schema, living_catalog, plain};
use anyhow::{Result, ensure};
use backup::Cluster;
use catalog::{Rules, Table};
use context::stale::are_alike;
use planner::bind::Binder;
use std::rc::Rc;
use tokio::sync::mpsc;
use transaction::Database;
use types::quote_identifier;

/// Tells of each index before it begins. One that cannot be rebuilt stays as it is, and holds up no other.
pub fn rebuild_outdated_indexes(cluster: &Cluster, tell: impl Fn(&str) -> Result<()> + Sync) -> Result<()> {
    std::thread::scope(|scope| {
        let work = || cluster.visit(async |database| rebuild(database, &tell).await);
        let thread =
            std::thread::Builder::new().stack_size(session::STACK_BYTES).spawn_scoped(scope, work)?;
        thread.join().expect("a session does not panic")
    })
}

async fn rebuild(database: &Database, tell: impl Fn(&str) -> Result<()>) -> Result<()> {
    let mut failures = Vec::new();
    for (database_name, schema) in Schema::all(&living_catalog(database).await?.1)? {
        for index in outdated(&schema)? {
            let described = format!("the index {index} in the database {database_name}");
            tell(&described)?;
            let mut client = Loader { copy_data: mpsc::channel(1).1, rows: 0 };
            let reindex = async {
                let mut session = own_session::open(database, &database_name, &mut client).await?;
                anyhow::Ok(session.simple(&format!("REINDEX INDEX {index}"), &mut client).await?)
            };
            if let Err(error) = reindex.await {
                let detail = error.downcast_ref::<types::Error>().and_then(|it| it.detail.clone());
                failures.push(format!("{described}: {error}. {}", detail.unwrap_or_default()));
            }
        }
    }
    ensure!(failures.is_empty(), "mend the rows, and run this again:\n{}", failures.join("\n"));
    Ok(())
}

fn outdated(schema: &Schema) -> Result<Vec<String>> {
    let (catalog, mut names) = (&schema.catalog, Vec::new());
    let layout_of = |table: &Rc<Table>| Binder::new(schema, catalog).layout(table).map_err(plain);
    for table in catalog.tables().filter(|it| it.partitioning.is_none() && !catalog.is_temporary(it.schema)) {
        let mut renewed = Table::clone(table);
        renewed.indexes.iter_mut().for_each(|index| index.read_by(Rules::NEWEST));
        if renewed.indexes == table.indexes {
            continue;
        }
        let (was, is) = (layout_of(table)?, layout_of(&Rc::new(renewed))?);
        for (index, (was, is)) in table.indexes.iter().zip(was.indexes.iter().zip(&is.indexes)) {
            if !are_alike(was, is, &|_, _| false) {
                names.push([catalog.schema_name(table.schema), &index.name].map(quote_identifier).join("."));
            }
        }
    }
    Ok(names)
}
