//! Renews a partition key, in one transaction that also moves the rows for which it then has another value.
//!
//! The table's contents stay the same, so the move fires no trigger and asks no policy. The session is that of the table's owner.

use super::{Renewal, qualified};
use crate::schema::Schema;
use anyhow::Result;
use catalog::{Generated, Holder, Object, Rules, Table};
use planner::bind::{Binder, Subject, marked};
use std::rc::Rc;
use types::{code, quote_identifier, quote_literal};

/// It loses to any write to the table, and is then made again.
const ATTEMPTS: usize = 3;

pub async fn renew(renewal: &mut Renewal<'_>) -> Result<()> {
    let schema = renewal.schema().await?;
    let catalog = &schema.catalog;
    for table in catalog.tables() {
        let Some(statements) = renewal_of(&schema, table) else { continue };
        let described = renewal.describe(qualified(catalog, table.schema, &table.name));
        let mut outcome = Ok(());
        for _ in 0..ATTEMPTS {
            outcome = renewal.run(catalog.owner(table.oid), &statements).await;
            if !outcome.as_ref().is_err_and(|error| error.is(code::SERIALIZATION_FAILURE)) {
                break;
            }
        }
        renewal.tell(match outcome {
            Ok(()) => format!("Renewed the partition key of {described}, which an older release misread."),
            Err(error) => {
                format!("The rows of {described} cannot be moved as its key would have it: {error}")
            }
        })?;
    }
    Ok(())
}

/// `None` unless the key is misread, and its values alone tell which rows must move.
fn renewal_of(schema: &Schema, table: &Rc<Table>) -> Option<String> {
    let (catalog, partitioning) = (&schema.catalog, table.partitioning.as_ref()?);
    let (binder, object) = (Binder::new(schema, catalog), Object::Table(table.clone()));
    let keys = partitioning.keys.iter().filter_map(|key| key.sql());
    let keys = Vec::from_iter(keys.filter(|sql| schema.misread().part(&object, Holder::PartitionKey, sql)));
    let mut renewed = Table::clone(table);
    renewed.sql_mut().into_iter().for_each(|sql| sql.read_by(Rules::NEWEST));
    let (was, is) = (binder.router(table).ok()??, binder.router(&renewed).ok()??);
    let is_alike = |(was, is): (&planner::expression::Expr, &planner::expression::Expr)| {
        was.ty == is.ty && !catalog.holds_text_query(was.ty)
    };
    if keys.is_empty() || was.collations != is.collations || !was.keys.iter().zip(&is.keys).all(is_alike) {
        return None;
    }
    let changes = keys.iter().map(|sql| {
        // The literals of this text mean the same to the session, whose time zone is UTC too.
        let text = binder.print(sql, Subject::Table(table));
        format!("({text}) IS DISTINCT FROM {}", marked(&text))
    });
    let (_, column) = table.visible().find(|(_, column)| column.generated == Generated::No)?;
    let (name, column) = (qualified(catalog, table.schema, &table.name), quote_identifier(&column.name));
    let rows = Vec::from_iter(changes).join(" OR ");
    let [find, update, renew] = [
        format!("SELECT count(*) FROM {name} WHERE {rows}"),
        format!("UPDATE {name} SET {column} = {column} WHERE {rows}"),
        format!("ALTER TABLE {name} SET ({} = {})", Rules::SETTING, Rules::NEWEST.number()),
    ]
    .map(|statement| quote_literal(&statement));
    let (oid, root) = (table.oid, table.ancestors.last().unwrap_or(&table.oid));
    let definition = quote_literal(&format!(
        "DECLARE k record; step text; undo text[] := '{{}}'; moving bigint;
                 family oid[] := ARRAY(WITH RECURSIVE member (id) AS (SELECT {root}::oid UNION ALL
                                       SELECT inhrelid FROM pg_inherits JOIN member ON inhparent = id) SELECT id FROM member);
         BEGIN
           IF {}::regclass <> {oid} OR EXISTS (SELECT FROM pg_class WHERE oid = ANY (family) AND pg_get_userbyid(relowner) <> session_user)
           THEN RAISE 'its partitions have different owners, or it has just been changed'; END IF;
           FOR k IN SELECT oid::regclass AS name FROM pg_class WHERE oid = ANY (family) AND relforcerowsecurity LOOP
             EXECUTE format('ALTER TABLE %s NO FORCE ROW LEVEL SECURITY', k.name);
             undo := undo || format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', k.name);
           END LOOP;
           EXECUTE {find} INTO moving;
           EXECUTE {renew};
           IF moving > 0 THEN
             IF EXISTS (SELECT FROM pg_constraint WHERE confrelid = ANY (family))
             THEN RAISE 'a foreign key refers to it'; END IF;
             IF EXISTS (SELECT FROM pg_publication p WHERE NOT (pubinsert AND pubdelete) AND EXISTS (
                          SELECT FROM pg_publication_tables t
                           WHERE t.pubname = p.pubname AND format('%I.%I', schemaname, tablename)::regclass = ANY (family)))
             THEN RAISE 'a publication would send only half of each move'; END IF;
             -- A partitioned table fires no trigger for each row itself.
             FOR k IN SELECT tgrelid::regclass AS name, tgname FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
                       WHERE tgrelid = ANY (family) AND tgenabled <> 'D' AND NOT tgisinternal AND (relkind = 'r' OR tgtype & 1 = 0) LOOP
               EXECUTE format('ALTER TABLE %s DISABLE TRIGGER %I', k.name, k.tgname);
               undo := undo || format('ALTER TABLE %s ENABLE TRIGGER %I', k.name, k.tgname);
             END LOOP;
             EXECUTE {update};
             SET CONSTRAINTS ALL IMMEDIATE;
           END IF;
           FOREACH step IN ARRAY undo LOOP EXECUTE step; END LOOP;
         END",
        quote_literal(&name)
    ));
    // At this level, no row that is written meanwhile can escape the search.
    Some(format!(
        "BEGIN ISOLATION LEVEL SERIALIZABLE; SET TimeZone = UTC; SET DateStyle = ISO; DO {definition}; COMMIT"
    ))
}
