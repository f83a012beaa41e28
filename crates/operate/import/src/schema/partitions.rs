//! Gives a table of the target the partitions that it has in the source now.
//!
//! Rows are copied, followed and compared through their partitioned table. So the partitions need agree only when a row
//! finds none, and at the cut-over.

use std::collections::BTreeMap;

use anyhow::Result;
use client::{Connection, Url};

use super::{Stage, begin, dump_of};
use crate::source::Table;
use crate::sql::{self, qualified};

/// What would make the two sides agree, were it not for the rows.
#[derive(Default)]
pub struct Rearrangement {
    dropped: Vec<String>,
    missing: Vec<String>,
    creations: Vec<String>,
}

#[derive(PartialEq)]
struct Partition {
    parent: String,
    bound: String,
    key: String,
}

/// All below `root`, by name.
async fn tree(connection: &mut Connection, root: &str) -> Result<BTreeMap<String, Partition>> {
    let query = format!(
        "SELECT n.nspname, c.relname, pn.nspname, p.relname, pg_get_expr(c.relpartbound, c.oid), pg_get_partkeydef(c.oid)
         FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_inherits i ON i.inhrelid = c.oid
         JOIN pg_class p ON p.oid = i.inhparent JOIN pg_namespace pn ON pn.oid = p.relnamespace
         WHERE c.relkind IN ('r', 'p') AND pg_partition_root(c.oid) = to_regclass({})",
        sql::literal(root)
    );
    let partition = |[schema, name, parent_schema, parent, bound, key]: [String; 6]| {
        (qualified(&schema, &name), Partition { parent: qualified(&parent_schema, &parent), bound, key })
    };
    Ok(sql::rows(connection, &query).await?.into_iter().map(partition).collect())
}

impl Rearrangement {
    /// A default partition may hold rows that belong in a new one. Then it has to be among those that are made anew.
    pub async fn of(
        source: &mut Connection,
        target: &mut Connection,
        url: &Url,
        table: &Table,
        renews_defaults: bool,
    ) -> Result<Self> {
        if !table.is_partitioned
            || !sql::is_true(
                target,
                &format!("pg_get_partkeydef(to_regclass({})) IS NOT NULL", sql::literal(&table.name)),
            )
            .await?
        {
            return Ok(Self::default());
        }
        let (wanted, present) = (tree(source, &table.name).await?, tree(target, &table.name).await?);
        let stays = |name: &String| {
            let lineage =
                std::iter::successors(present.get_key_value(name), |it| present.get_key_value(&it.1.parent));
            { lineage }.all(|(name, it)| {
                wanted.get(name) == Some(it)
                    && !(renews_defaults && it.bound == "DEFAULT" && wanted != present)
            })
        };
        let dropped = present
            .iter()
            .filter(|(name, it)| !stays(name) && stays(&it.parent))
            .map(|it| it.0.clone())
            .collect();
        let missing =
            Vec::from_iter(wanted.keys().filter(|name| !present.contains_key(*name) || !stays(name)));
        let mut creations = Vec::new();
        if !missing.is_empty() {
            let has_rights = super::has_rights(&crate::state::load_outline(target).await?);
            let options = missing.iter().map(|name| format!("--table={name}")).collect();
            let statements = dump_of(source, url, &[], options, has_rights).await?;
            creations
                .extend(statements.into_iter().filter(|it| it.stage == Stage::BeforeCopy).map(|it| it.text));
            // The parent has its indexes already. A table that is attached with the like of them keeps those, and else gets new ones.
            creations.retain(|text| !text.starts_with("ALTER INDEX"));
            creations
                .sort_by_key(|text| text.starts_with("ALTER TABLE") && text.contains(" ATTACH PARTITION "));
        }
        Ok(Rearrangement { dropped, missing: missing.into_iter().cloned().collect(), creations })
    }

    /// Within a transaction. The rows of the partitions that go are lost.
    pub async fn make(&self, target: &mut Connection) -> Result<()> {
        for statement in self
            .dropped
            .iter()
            .map(|name| format!("DROP TABLE IF EXISTS {name}"))
            .chain(self.creations.clone())
        {
            target.run(&statement).await?;
        }
        Ok(())
    }

    /// Within a transaction that is rolled back. The importer that follows may have made the change meanwhile.
    pub async fn try_out(&self, target: &mut Connection) -> Result<()> {
        for name in &self.missing {
            target.run(&format!("DROP TABLE IF EXISTS {name}")).await?;
        }
        self.make(target).await
    }

    /// In one commit that leaves `table` with the rows that it has.
    async fn make_around_rows(&self, target: &mut Connection, table: &Table) -> Result<()> {
        const ASIDE: &str = "ledgerline_import.moved_rows";
        let (columns, name) = (sql::list(&table.columns), &table.name);
        begin(target).await?;
        target.run(&format!("CREATE TABLE {ASIDE} AS SELECT {columns} FROM {name} WITH NO DATA")).await?;
        for partition in &self.dropped {
            target.run(&format!("INSERT INTO {ASIDE} SELECT {columns} FROM {partition}")).await?;
        }
        self.make(target).await?;
        target
            .run(&format!("INSERT INTO {name} ({columns}) OVERRIDING SYSTEM VALUE SELECT * FROM {ASIDE}"))
            .await?;
        target.run(&format!("DROP TABLE {ASIDE}; COMMIT")).await?;
        Ok(())
    }
}

#[derive(PartialEq)]
pub enum Outcome {
    Unchanged,
    Rearranged,
    /// As when the target has rows of a partition that the source has dropped.
    Impossible,
}

/// Makes the partitions agree, if the table can keep its rows.
pub async fn rearrange(
    source: &mut Connection,
    target: &mut Connection,
    url: &Url,
    table: &Table,
) -> Result<Outcome> {
    for renews_defaults in [false, true] {
        let change = Rearrangement::of(source, target, url, table, renews_defaults).await?;
        if change.dropped.is_empty() && change.creations.is_empty() {
            return Ok(Outcome::Unchanged);
        }
        match change.make_around_rows(target, table).await {
            Ok(()) => return Ok(Outcome::Rearranged),
            Err(error) if crate::is_passing(&error) => return Err(error),
            Err(_) => target.roll_back().await?,
        }
    }
    Ok(Outcome::Impossible)
}
