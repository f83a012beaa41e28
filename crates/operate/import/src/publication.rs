//! The publication through which the source's changes are followed.
//!
//! Invariant: it holds no table whose updates it would break. PostgreSQL refuses every UPDATE and DELETE of a published
//! table that has no replica identity, or from version 18 on one with an unpublished generated column. A change of schema
//! can bring that about at any time. The table is then *released* from the publication, and copied again at the cut-over.
//!
//! An event trigger releases it in the same transaction as the change. Only a superuser may create one, and it sees
//! most of the catalog only at its transaction's snapshot, so the running importer also polls.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use client::Connection;

use crate::Arguments;
use crate::sql::{self, literal};

/// Begins the name of an import, which is also that of its slot, its publication, its event trigger and that one's schema.
pub const PREFIX: &str = "ledgerline_import_";
/// Ends the name of a second publication, which needs no replica identity because it has only inserts.
const INSERTS: &str = "_inserts";
const NONE_LOCKED: &str = "NULL::oid[]";
const POLL: Duration = Duration::from_millis(200);
const POLL_BESIDE_TRIGGER: Duration = Duration::from_secs(2);

/// The FROM and WHERE that find each table or partition `c` whose updates `publication` breaks, by its member `m`.
/// It locks none of them. The replica identity of those in the array `locked` is taken as it is now, whatever the snapshot.
fn broken_by(publication: &str, locked: &str) -> String {
    format!(
        "FROM pg_publication p, pg_class c
         LEFT JOIN pg_index i ON i.indrelid = c.oid AND i.indimmediate AND i.indisvalid
               AND CASE c.relreplident WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END,
         LATERAL (SELECT c.oid UNION SELECT relid FROM pg_partition_ancestors(c.oid)) above (oid), pg_publication_rel m
         WHERE p.pubname = '{publication}' AND m.prpubid = p.oid AND m.prrelid = above.oid
           AND c.relkind = 'r' AND c.relpersistence = 'p'
           AND (c.relreplident <> 'f'
                AND CASE WHEN c.oid = ANY ({locked}) THEN pg_get_replica_identity_index(c.oid)::oid ELSE i.indrelid END IS NULL
                OR EXISTS (SELECT FROM pg_attribute a
                            WHERE a.attrelid = c.oid AND a.attgenerated <> '' AND NOT a.attisdropped
                              AND a.attgenerated::text <> to_jsonb(p) ->> 'pubgencols'
                              AND (c.relreplident = 'f' OR a.attnum = ANY ((i.indkey::int2[])[0:i.indnkeyatts - 1]))))"
    )
}

/// The statement of PL/pgSQL that releases them, or else runs `fallback`. It never fails, since it may be part of the application's transaction.
fn release(publication: &str, locked: &str, fallback: &str) -> String {
    format!(
        "BEGIN
           EXECUTE coalesce((SELECT 'ALTER PUBLICATION {publication} DROP TABLE '
                                    || string_agg(DISTINCT 'ONLY ' || m.prrelid::regclass::text, ', ') {}), '');
         EXCEPTION WHEN OTHERS THEN RAISE WARNING 'a table could not be taken out of {publication}: %', SQLERRM;
           {fallback}
         END;",
        broken_by(publication, locked)
    )
}

/// A new partition does not inherit `REPLICA IDENTITY FULL`. The trigger passes that on, so the table can still be followed.
///
/// A release locks the publication until its transaction ends. To wait for that lock could time out or deadlock another
/// of the application's migrations. So a table that cannot be released at once is given `REPLICA IDENTITY FULL` instead.
fn event_trigger(name: &str) -> String {
    let broken = broken_by(name, "locked");
    let make_full = |condition: &str| {
        format!(
            "FOR part IN SELECT DISTINCT c.oid {broken} AND {condition} LOOP
               BEGIN EXECUTE 'ALTER TABLE ' || part::text || ' REPLICA IDENTITY FULL'; EXCEPTION WHEN OTHERS THEN END;
             END LOOP;"
        )
    };
    let inherit = make_full(
        "c.relreplident = 'd' AND (SELECT relreplident FROM pg_class WHERE oid = pg_partition_root(c.oid)) = 'f'",
    );
    let release = release(name, "locked", &make_full("c.relreplident <> 'f'"));
    format!(
        "CREATE SCHEMA {name};
         CREATE FUNCTION {name}.keep_updatable() RETURNS event_trigger LANGUAGE plpgsql
           SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET lock_timeout = '100ms' AS $$
         DECLARE part regclass; changed oid[]; locked oid[];
         BEGIN
           IF tg_tag !~ '^(ALTER|DROP|CREATE (TABLE|SCHEMA)$)' OR tg_tag = 'ALTER PUBLICATION' THEN RETURN; END IF;
           -- The snapshot may still show a key that another transaction replaced, and this one has dropped.
           IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
             SELECT array_agg(relation) INTO locked FROM pg_locks
              WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock'
                AND pg_relation_filenode(relation) IS NOT NULL;
           END IF;
           -- Most commands name their tables, which spares a look at all the others.
           IF (SELECT bool_and(classid = 'pg_class'::regclass) FROM pg_event_trigger_ddl_commands()) THEN
             WITH RECURSIVE tree (oid) AS (SELECT objid FROM pg_event_trigger_ddl_commands()
                                           UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = oid)
             SELECT array_agg(oid) INTO changed FROM tree;
             IF NOT EXISTS (SELECT {broken} AND c.oid = ANY (changed)) THEN RETURN; END IF;
           END IF;
           {inherit}
           {release}
         END $$;
         CREATE EVENT TRIGGER {name} ON ddl_command_end EXECUTE FUNCTION {name}.keep_updatable();
         ALTER EVENT TRIGGER {name} ENABLE ALWAYS"
    )
}

async fn is_superuser(source: &mut Connection) -> Result<bool> {
    sql::is_true(source, "current_setting('is_superuser') = 'on'").await
}

/// For the report.
pub async fn remarks(source: &mut Connection) -> Result<Vec<String>> {
    let remark = "The user of --from is no superuser. So if a table loses its primary key or replica identity while no \
                  importer runs, its updates and deletes fail in the source until one does.";
    Ok(Vec::from_iter((!is_superuser(source).await?).then(|| remark.into())))
}

/// Each partition is published under its own name, also one that is added later.
///
/// The exception is a partitioned table without a primary key, if there is no event trigger: a new partition would have
/// no replica identity. So only its present partitions are published in full, and later ones only for their inserts.
pub async fn create(source: &mut Connection, name: &str, tables: &[&String]) -> Result<()> {
    let has_trigger = is_superuser(source).await?;
    let query = format!(
        "SELECT name, (SELECT string_agg('ONLY ' || relid::text, ', ') FROM pg_partition_tree(c.oid)
                         JOIN pg_class ON oid = relid WHERE relkind = 'r' AND relpersistence = 'p')
           FROM unnest(ARRAY[{}]::text[]) name JOIN pg_class c ON c.oid = name::regclass
          WHERE c.relkind = 'p' AND NOT {has_trigger}
            AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate AND indisvalid)",
        sql::list(tables.iter().map(|table| literal(table)))
    );
    let keyless: Vec<[String; 2]> = sql::rows(source, &query).await?;
    let whole = tables.iter().filter(|table| keyless.iter().all(|[name, _]| name != **table));
    let partitions = keyless.iter().map(|[_, partitions]| partitions.clone()).filter(|it| !it.is_empty());
    let members = sql::list(whole.map(|table| format!("ONLY {table}")).chain(partitions));

    let has_option = sql::is_true(source, "current_setting('server_version_num')::int >= 180000").await?;
    let generated = if has_option { ", publish_generated_columns = stored" } else { "" };
    let publication = |suffix: &str, members: &str, actions: &str| {
        let members = if members.is_empty() { String::new() } else { format!("FOR TABLE {members}") };
        format!("CREATE PUBLICATION {name}{suffix} {members} WITH (publish = '{actions}'{generated})")
    };
    let mut statements = vec![publication("", &members, "insert, update, delete, truncate")];
    if !keyless.is_empty() {
        let roots = sql::list(keyless.iter().map(|[table, _]| format!("ONLY {table}")));
        statements.push(publication(INSERTS, &roots, "insert"));
    }
    statements.extend(has_trigger.then(|| event_trigger(name)));
    // A table may have changed since the check, above all if the copy is starting again.
    statements.push(format!("DO $$ {} $$", release(name, NONE_LOCKED, "")));
    source.run(&statements.join("; ")).await?;
    Ok(())
}

/// Releases the tables that no event trigger has. It has its own connection, so it also works during a long copy.
pub async fn keep_updatable(arguments: &Arguments, name: &str) -> Infallible {
    let statement = format!(
        "SET LOCAL synchronous_commit = local; SET LOCAL jit = off; DO $$ {} $$;
         SELECT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '{name}' AND evtenabled = 'A')",
        release(name, NONE_LOCKED, "")
    );
    loop {
        // The import's own connection reports an outage of the source.
        if let Ok(mut source) = arguments.connect_to_source().await {
            while let Ok(has_trigger) = sql::value(&mut source, &statement).await {
                tokio::time::sleep(if has_trigger == "t" { POLL_BESIDE_TRIGGER } else { POLL }).await;
            }
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Those of `tables` whose updates are not published, or not for every partition.
pub async fn missing_from(
    source: &mut Connection,
    publication: &str,
    tables: impl Iterator<Item = u32>,
) -> Result<Vec<u32>> {
    let query = format!(
        "WITH RECURSIVE member AS (
             SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '{publication}'),
         part (oid, root) AS (
             SELECT oid, oid FROM unnest('{{{}}}'::oid[]) oid WHERE oid NOT IN (TABLE member)
             UNION ALL SELECT inhrelid, root FROM part JOIN pg_inherits ON inhparent = oid WHERE inhrelid NOT IN (TABLE member))
         SELECT DISTINCT root FROM part JOIN pg_class USING (oid) WHERE relkind = 'r'",
        sql::list(tables.map(|oid| oid.to_string()))
    );
    sql::rows(source, &query).await?.into_iter().map(|[oid]| Ok(oid.parse()?)).collect()
}

/// Those of the import `name`, parted by commas. It is empty if there is none.
pub async fn names(source: &mut Connection, name: &str) -> Result<String> {
    let own = format!("FROM pg_publication WHERE pubname IN ('{name}', '{name}{INSERTS}')");
    sql::value(source, &format!("SELECT string_agg(pubname, ',') {own}")).await
}

/// Removes what [`create`] has made, if anything.
pub async fn remove(source: &mut Connection, name: &str) -> Result<()> {
    let publications = names(source, name).await?;
    if !publications.is_empty() {
        source.run(&format!("DROP PUBLICATION {publications}")).await?;
    }
    if sql::is_true(source, &format!("to_regnamespace('{name}') IS NOT NULL")).await? {
        source.run(&format!("DROP SCHEMA {name} CASCADE")).await?;
    }
    Ok(())
}

/// Lists `partitions` in the publication, so that PostgreSQL refuses to make them unlogged. To have
/// been so for a while looks just like `VACUUM FULL`. One that is locked is left out, and then trusted in no other file.
pub async fn keep_logged(
    source: &mut Connection,
    publication: &str,
    partitions: impl Iterator<Item = u32>,
) -> Result<()> {
    for oid in partitions {
        let add = format!(
            "SET LOCAL synchronous_commit = local; SET LOCAL lock_timeout = '100ms';
             DO $$ BEGIN EXECUTE 'ALTER PUBLICATION {publication} ADD TABLE ONLY ' || {oid}::oid::regclass;
             EXCEPTION WHEN OTHERS THEN END $$"
        );
        source.run(&add).await?;
    }
    Ok(())
}

/// Whether an earlier release has published partitions under the names of their tables, and so without their truncations.
pub async fn hides_partitions(source: &mut Connection, publication: &str) -> Result<bool> {
    let condition = format!(
        "EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
                   JOIN pg_partitioned_table ON partrelid = prrelid WHERE pubname = {} AND pubviaroot)",
        literal(publication)
    );
    sql::is_true(source, &condition).await
}
