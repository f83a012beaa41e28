//! Compares the two catalogs, so that nothing is left out in silence, and nobody's word is taken for a change of schema.
//!
//! The two sides need not print a definition alike. So both catalogs are recorded when the import begins, and an object
//! that has changed in the source since then must have changed in the target too.

mod casts;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use client::Connection;

use crate::fence;
use crate::schema::checksum;
use crate::sql::{self, ARGUMENT_TYPES, IS_USERS, identifier, literal, qualified};

const RECORD: &str = "ledgerline_import.catalogs";

/// The kinds that the switch makes anew, and that are therefore not recorded.
const LATE_KINDS: [&str; 4] = ["foreign key", "unvalidated check", "trigger", "policy"];

struct Entry {
    kind: String,
    /// The description of the relation or the domain that it is, or is a part of.
    relation: String,
    /// A checksum, without the object's own name.
    definition: String,
    /// For a view, a check or an index, a checksum that stays when PostgreSQL only prints it otherwise.
    essence: String,
    /// For a check or an index, the descriptions of the columns that it may read.
    columns: Vec<String>,
    /// It is a partition or a part of one.
    is_of_partition: bool,
    /// It is a partition's copy of its table's part, or an extension's, and may have any name.
    is_implied: bool,
}

/// By a description, such as `the index "by_day" of "public"."orders"`.
type Catalog = BTreeMap<String, Entry>;

async fn read(connection: &mut Connection) -> Result<Catalog> {
    let of_relations = format!(
        "SELECT 'relation', oid, '', concat_ws(' ', relkind, CASE WHEN relkind = 'p' THEN pg_get_partkeydef(oid) END,
                    CASE WHEN relkind IN ('v', 'm') THEN pg_get_viewdef(oid) END, CASE WHEN relkind = 'v' THEN reloptions END), false
           FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S', 'c') AND oid >= 16384
         UNION ALL SELECT 'range', seqrelid, '', concat_ws(' ', seqincrement, seqmin, seqmax, seqcycle), false FROM pg_sequence
         UNION ALL SELECT 'column', attrelid, attname::text,
                          concat_ws(' ', format_type(atttypid, atttypmod), attnotnull, nullif(collname, 'default'),
                              CASE WHEN NOT relispartition THEN nullif(concat(attidentity, attgenerated), '') END), false
           FROM pg_attribute JOIN pg_class c ON c.oid = attrelid LEFT JOIN pg_collation l ON l.oid = attcollation
          WHERE attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p', 'c') AND c.oid >= 16384
         UNION ALL SELECT 'default', adrelid, attname::text, pg_get_expr(adbin, adrelid),
                          relispartition AND (attgenerated <> '' OR (pg_partition_root(adrelid)::oid, attname)
                              IN (SELECT attrelid, attname FROM pg_attribute WHERE attidentity <> ''))
           FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum JOIN pg_class c ON c.oid = adrelid
         UNION ALL SELECT 'index', indrelid, relname::text,
                          concat(indisunique, substring(pg_get_indexdef(indexrelid) FROM ' USING .*'),
                              CASE WHEN contype = 'x' THEN ' ' || pg_get_constraintdef(k.oid)
                                   WHEN condeferred THEN ' deferred' WHEN condeferrable THEN ' deferrable' END), relispartition
           FROM pg_index JOIN pg_class c ON c.oid = indexrelid
           LEFT JOIN pg_constraint k ON conindid = indexrelid AND contype IN ('p', 'u', 'x') WHERE indisvalid AND c.oid >= 16384
         UNION ALL SELECT CASE WHEN contype = 'f' THEN 'foreign key' WHEN convalidated THEN 'check' ELSE 'unvalidated check' END,
                          conrelid, conname::text, CASE WHEN contype = 'c' THEN pg_get_constraintdef(oid) END, NOT conislocal
           FROM pg_constraint WHERE contype IN ('c', 'f')
         UNION ALL SELECT 'trigger', tgrelid, tgname::text, (tgenabled IN ('O', 'A'))::text, false
           FROM pg_trigger WHERE NOT tgisinternal AND tgname <> '{}'
         UNION ALL SELECT 'policy', polrelid, polname::text, concat(polcmd, polpermissive), false FROM pg_policy",
        fence::TRIGGER
    );
    let query = format!(
        "SELECT kind, n.nspname, name, arguments, part, definition, is_of_partition, is_implied
           FROM (SELECT kind, relnamespace, relname::text, '', part, definition, relispartition,
                        is_implied OR relkind NOT IN ('r', 'p') AND c.oid IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
                   FROM ({of_relations}) p (kind, relation, part, definition, is_implied) JOIN pg_class c ON c.oid = relation
                 UNION ALL SELECT 'routine', pronamespace, proname::text, {ARGUMENT_TYPES}, '',
                        concat_ws(' ', prokind, pg_get_function_arguments(oid), pg_get_function_result(oid),
                            prosecdef, provolatile, proisstrict, proconfig, prosrc, pg_get_function_sqlbody(oid)),
                        false, prolang IN (SELECT oid FROM pg_language WHERE lanname = 'internal')
                               OR oid IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
                   FROM pg_proc WHERE oid >= 16384
                 UNION ALL SELECT 'type', typnamespace, typname::text, '', '',
                        concat_ws(' ', typtype, typnotnull, CASE WHEN typtype = 'd' THEN format_type(typbasetype, typtypmod) END,
                            (SELECT string_agg(quote_literal(enumlabel), '' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid),
                            (SELECT nullif(collname, 'default') FROM pg_collation l WHERE l.oid = typcollation)),
                        false, oid IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
                   FROM pg_type t WHERE typtype IN ('d', 'e', 'r') AND oid >= 16384
                 UNION ALL SELECT kind, typnamespace, typname::text, '', part, definition,
                        false, t.oid IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
                   FROM (SELECT 'domain check', contypid, conname::text, pg_get_constraintdef(oid) FROM pg_constraint
                          WHERE contype = 'c' AND contypid >= 16384
                         UNION ALL SELECT 'domain default', oid, '', typdefault FROM pg_type WHERE typtype = 'd' AND typdefault IS NOT NULL
                        ) p (kind, owner, part, definition) JOIN pg_type t ON t.oid = owner
                 UNION ALL SELECT 'schema', oid, '', '', '', '', false, false FROM pg_namespace
                ) o (kind, home, name, arguments, part, definition, is_of_partition, is_implied)
           JOIN pg_namespace n ON n.oid = home WHERE {IS_USERS}"
    );
    let entry = |[kind, schema, name, arguments, part, definition, is_of_partition, is_implied]: [String;
                     8]| {
        let name = if name.is_empty() { identifier(&schema) } else { qualified(&schema, &name) + &arguments };
        let description = match kind.as_str() {
            "range" => format!("the range of {name}"),
            "domain default" => format!("the default of {name}"),
            _ if part.is_empty() => format!("the {kind} {name}"),
            _ => format!("the {kind} {} of {name}", identifier(&part)),
        };
        let words = if matches!(kind.as_str(), "index" | "check") {
            casts::words_without(&definition)?
        } else {
            Vec::new()
        };
        let column = |word: &&str| {
            format!(
                "the column {} of {name}",
                if word.starts_with('"') { (*word).into() } else { identifier(word) }
            )
        };
        let entry = Entry {
            relation: format!("the {} {name}", if kind.starts_with("domain") { "type" } else { "relation" }),
            kind,
            essence: if words.is_empty() { String::new() } else { checksum(&words.join(" ")) },
            columns: words.iter().map(column).collect(),
            definition: checksum(&definition),
            is_of_partition: is_of_partition == "t",
            is_implied: is_implied == "t",
        };
        Ok((description, entry))
    };
    sql::rows_in_utc(connection, &query).await?.into_iter().map(entry).collect()
}

/// A view's text may change when a table gets a column. Its stored tree, and the names of what it reads, do not.
async fn read_source(source: &mut Connection) -> Result<Catalog> {
    let mut catalog = read(source).await?;
    let query = format!(
        "SELECT n.nspname, relname, concat(relkind, sha256(convert_to(ev_action::text, 'UTF8')), reloptions,
                    ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum),
                    ARRAY(SELECT pg_describe_object(refclassid, refobjid, refobjsubid) FROM pg_depend
                           WHERE classid = r.tableoid AND objid = r.oid ORDER BY 1))
           FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class JOIN pg_namespace n ON n.oid = relnamespace
          WHERE rulename = '_RETURN' AND {IS_USERS}"
    );
    for [schema, name, tree] in sql::rows(source, &query).await? {
        if let Some(view) = catalog.get_mut(&format!("the relation {}", qualified(&schema, &name))) {
            view.essence = checksum(&tree);
        }
    }
    Ok(catalog)
}

/// The source's catalog, and the target's.
struct Both([Catalog; 2]);

impl Both {
    async fn read(source: &mut Connection, target: &mut Connection) -> Result<Both> {
        Ok(Both([read_source(source).await?, read(target).await?]))
    }

    /// What either side has in its own right, with an entry of it.
    fn objects(&self) -> impl Iterator<Item = (&String, &Entry)> {
        let descriptions = BTreeSet::from_iter(self.0.iter().flat_map(Catalog::keys));
        descriptions.into_iter().filter_map(|it| {
            let entry = self.0.iter().find_map(|side| side.get(it))?;
            (!entry.is_implied).then_some((it, entry))
        })
    }

    /// Each is empty if its side lacks the object.
    fn definitions(&self, description: &str) -> [String; 2] {
        self.0
            .each_ref()
            .map(|side| side.get(description).map(|it| it.definition.clone()).unwrap_or_default())
    }

    /// Whether both sides have an index or a check like `entry`, under whatever name.
    fn have_the_like_of(&self, entry: &Entry) -> bool {
        let is_alike = |it: &Entry| it.relation == entry.relation && it.definition == entry.definition;
        matches!(entry.kind.as_str(), "index" | "check" | "domain check")
            && self.0.iter().all(|side| side.values().any(is_alike))
    }
}

/// An import that 0.4.0 began has no record.
pub async fn are_recorded(target: &mut Connection) -> Result<bool> {
    sql::has_relation(target, RECORD).await
}

/// The source's catalog. It is read before the dump, so that a change between the two counts as a later one.
pub struct Beginning(Catalog);

impl Beginning {
    pub async fn read(source: &mut Connection) -> Result<Beginning> {
        read_source(source).await.map(Beginning)
    }

    /// Within the transaction that creates the schema.
    pub async fn record(self, target: &mut Connection) -> Result<()> {
        let both = Both([self.0, read(target).await?]);
        target
            .run(&format!(
                "CREATE TABLE {RECORD} (object text PRIMARY KEY, source text, target text, essence text)"
            ))
            .await?;
        let row = |(description, entry): (&String, &Entry)| {
            let [source, target] = both.definitions(description);
            format!(
                "({})",
                sql::list(
                    [checksum(description), source, target, entry.essence.clone()].map(|it| literal(&it))
                )
            )
        };
        let early = both.objects().filter(|(_, entry)| !LATE_KINDS.contains(&entry.kind.as_str()));
        for rows in Vec::from_iter(early.map(row)).chunks(1000) {
            target.run(&format!("INSERT INTO {RECORD} VALUES {}", sql::list(rows))).await?;
        }
        Ok(())
    }
}

/// Each is a list of sentences.
#[derive(Default)]
pub struct Differences {
    /// The source has changed or dropped these, and the target has not. A dropped index is among the others.
    pub outdated: Vec<String>,
    /// The source has created these, and the target has not.
    pub missing: Vec<String>,
    pub others: Vec<String>,
}

/// Within a transaction in which the target has all that the switch gives it.
pub async fn compare(source: &mut Connection, target: &mut Connection) -> Result<Differences> {
    let (both, mut recorded) = (Both::read(source, target).await?, BTreeMap::new());
    let has_record = are_recorded(target).await?;
    if has_record {
        let rows = sql::rows(target, &format!("SELECT * FROM {RECORD}")).await?;
        recorded.extend(
            rows.into_iter().map(|[object, source, target, essence]| (object, [source, target, essence])),
        );
    }
    let first = |description: &str| recorded.get(&checksum(description)).cloned().unwrap_or_default();
    let has_changed_in_both = |description: &String| {
        let ([theirs, ours], [their_first, our_first, _]) =
            (both.definitions(description), first(description));
        theirs != their_first && ours != our_first
    };
    let mut differences = Differences::default();
    for (description, entry) in both.objects() {
        let [theirs, ours] = both.definitions(description);
        let [their_first, our_first, first_essence] = first(description);
        let is_as_it_began = (&theirs, &ours) == (&their_first, &our_first);
        let [has_theirs, has_ours] = both.0.each_ref().map(|side| side.contains_key(&entry.relation));
        let is_part_of_lone_relation = *description != entry.relation && has_theirs != has_ours;
        if theirs == ours || is_as_it_began && !ours.is_empty() || is_part_of_lone_relation {
            continue;
        }
        let is_reprinted = !first_essence.is_empty()
            && !theirs.is_empty()
            && entry.essence == first_essence
            && (entry.kind == "relation" || entry.columns.iter().any(has_changed_in_both));
        let is_behind = has_record
            && !is_reprinted
            && theirs != their_first
            && ours == our_first
            // The importer makes and drops partitions, but alters none that stays.
            && !(entry.is_of_partition && entry.kind == "relation")
            && !(theirs.is_empty() && entry.kind == "index")
            && !LATE_KINDS.contains(&entry.kind.as_str())
            && !both.have_the_like_of(entry);
        let list = match is_behind {
            true if !ours.is_empty() => &mut differences.outdated,
            true if their_first.is_empty() => &mut differences.missing,
            _ => &mut differences.others,
        };
        list.push(match (theirs.is_empty(), ours.is_empty()) {
            (true, _) => format!("Only the target has {description}."),
            (_, true) => format!("The target lacks {description}."),
            _ if ours == our_first && !is_reprinted => {
                format!("The target has an old definition of {description}.")
            }
            _ => format!("The two sides print {description} differently. Check that it means the same."),
        });
    }
    Ok(differences)
}
