//! Replica identities, which the import itself may change in the source, and the identity columns of partitions, which
//! no dump mentions.

use anyhow::Result;

use super::Mending;
use crate::sql::{self, IS_USERS, identifier, literal, qualified};
use crate::target;

impl Mending<'_> {
    pub async fn identities(&mut self) -> Result<()> {
        self.replica_identities().await?;
        self.identity_columns().await
    }

    async fn replica_identities(&mut self) -> Result<()> {
        let query = format!(
            "SELECT n.nspname, c.relname, relreplident FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
              WHERE relkind IN ('r', 'p') AND {IS_USERS} AND relreplident <> 'd'
                AND c.oid NOT IN (SELECT indrelid FROM pg_index WHERE indisreplident AND indisprimary) ORDER BY 1, 2"
        );
        let tables = target::tables(self.target).await?;
        for [schema, name, identity] in sql::rows(self.source, &query).await? {
            let table = qualified(&schema, &name);
            if !tables.contains_key(&table) {
                continue;
            }
            if identity == "n" {
                self.remarks.push(format!("{table} gets the default replica identity, in place of NOTHING."));
                continue;
            }
            if identity == "i" {
                self.remarks.push(format!("{table} gets the replica identity FULL, in place of an index."));
            }
            self.attempt(&format!("ALTER TABLE ONLY {table} REPLICA IDENTITY FULL")).await?;
        }
        Ok(())
    }

    /// From PostgreSQL 17 on, a partition shares its table's identity. In the target it has none, so it gets a default.
    async fn identity_columns(&mut self) -> Result<()> {
        let query = format!(
            "SELECT n.nspname, c.relname, attname, root, pg_get_serial_sequence(root::text, attname)
               FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = c.relnamespace,
                    pg_partition_root(c.oid) root
              WHERE attidentity <> '' AND NOT attisdropped AND relispartition AND {IS_USERS}
                AND current_setting('server_version_num')::int >= 170000 ORDER BY 4, 3"
        );
        let tables = target::tables(self.target).await?;
        for [schema, name, column, root, sequence] in sql::rows(self.source, &query).await? {
            let (partition, column) = (qualified(&schema, &name), identifier(&column));
            if tables.contains_key(&partition) {
                let default = format!("nextval({})", literal(&sequence));
                self.attempt(&format!("ALTER TABLE ONLY {partition} ALTER {column} SET DEFAULT {default}"))
                    .await?;
                self.remarks.push(format!(
                    "The partitions of {root} get a default in place of its identity. So a statement that names a \
                     partition needs USAGE on {sequence}, and may set {column}."
                ));
                self.remarks.dedup();
            }
        }
        Ok(())
    }
}
