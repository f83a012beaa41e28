//! Compares the two catalogs, so that nothing is left out in silence, and nobody's word is taken for a change of schema.
//!
//! Invariant: a difference refuses the cut-over, unless it is as old as the import, is shown to be one of printing alone,
//! or is among the few that [`compare`] excuses by name. [`dumps`] covers whatever is not read here.

pub mod dumps;
mod reprint;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use client::Connection;

use self::dumps::{Clause, Unmatched};
use crate::fence;
use crate::schema::{checksum, momentary};
use crate::sql::{self, ARGUMENT_TYPES, IS_USERS, identifier, literal, qualified};

const RECORD: &str = "ledgerline_import.catalogs";

/// The kinds that the switch makes anew, and that are therefore not recorded.
const LATE_KINDS: [&str; 5] =
    ["foreign key", "unvalidated check", "unvalidated domain check", "trigger", "policy"];

struct Entry {
    kind: String,
    /// Its own name, if it is a part.
    part: String,
    /// The description of the relation or the domain that it is, or is a part of.
    relation: String,
    /// What both sides print alike, without the object's own name.
    properties: String,
    /// Its expressions or its query, as a statement for [`reprint`].
    code: String,
    /// A checksum of those two.
    definition: String,
    /// Its owner, unless that is a superuser or the importer's user.
    author: String,
    /// It is a partition or a part of one.
    is_of_partition: bool,
    /// It is a partition's copy of its table's part, or an extension's, and may have any name.
    is_implied: bool,
}

/// By a description, such as `the index "by_day" of "public"."orders"`.
type Catalog = BTreeMap<String, Entry>;

/// The `code` of the check in a row of `pg_constraint`. What it reads from must follow.
const CONDITION: &str = r"'SELECT ' || substring(pg_get_constraintdef(k.oid) FROM '\(.*\)') || ' AS e FROM '";

/// A check counts as unvalidated if it meets the condition `is_put_off`.
async fn read(connection: &mut Connection, is_put_off: &str) -> Result<Catalog> {
    let of_relations = format!(
        "SELECT 'relation', oid, '', concat_ws(' ', relkind, CASE WHEN relkind = 'v' THEN
                    (SELECT string_agg(regexp_replace(regexp_replace(it, '=(on|yes|1)$', '=true'), '=(off|no|0)$', '=false'),
                                       ' ' ORDER BY it) FROM unnest(reloptions) it) END),
                CASE WHEN relkind = 'p' THEN concat('CREATE INDEX ON ', oid::regclass::text, ' USING ', pg_get_partkeydef(oid))
                     WHEN relkind IN ('v', 'm') THEN pg_get_viewdef(oid) END, false
           FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S', 'c') AND oid >= 16384
         UNION ALL SELECT 'range', seqrelid, '', concat_ws(' ', seqincrement, seqmin, seqmax, seqcycle), '', false FROM pg_sequence
         UNION ALL SELECT 'column', attrelid, attname::text,
                          concat_ws(' ', format_type(atttypid, atttypmod), attnotnull, nullif(collname, 'default'),
                              CASE WHEN relispartition THEN NULL WHEN attgenerated <> '' THEN 'generated'
                                   ELSE nullif(attidentity::text, '') END), '', false
           FROM pg_attribute JOIN pg_class c ON c.oid = attrelid LEFT JOIN pg_collation l ON l.oid = attcollation
          WHERE attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p', 'c') AND c.oid >= 16384
         UNION ALL SELECT 'default', adrelid, attname::text, '',
                          concat('SELECT (', pg_get_expr(adbin, adrelid), ')::', format_type(atttypid, -1), ' AS e FROM ', adrelid::regclass::text),
                          relispartition AND (attgenerated <> '' OR (pg_partition_root(adrelid)::oid, attname)
                              IN (SELECT attrelid, attname FROM pg_attribute WHERE attidentity <> ''))
           FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum JOIN pg_class c ON c.oid = adrelid
          WHERE pg_get_expr(adbin, adrelid) !~ '^NULL(::[a-z0-9_. ]+)?$' OR atttypid IN (SELECT oid FROM pg_type WHERE typtype = 'd')
         UNION ALL SELECT 'index', indrelid, relname::text,
                          concat_ws(' ', indisunique, contype, condeferrable, condeferred,
                              (SELECT string_agg(it[1], ' ') FROM regexp_matches(pg_get_constraintdef(k.oid), ' WITH ([^ ,()]+)', 'g') it)),
                          concat('CREATE INDEX ON ', indrelid::regclass::text, substring(pg_get_indexdef(indexrelid) FROM ' USING .*')),
                          relispartition
           FROM pg_index JOIN pg_class c ON c.oid = indexrelid
           LEFT JOIN pg_constraint k ON conindid = indexrelid AND contype IN ('p', 'u', 'x') WHERE indisvalid AND c.oid >= 16384
         UNION ALL SELECT CASE WHEN contype = 'f' THEN 'foreign key'
                               WHEN convalidated AND NOT ({is_put_off}) THEN 'check' ELSE 'unvalidated check' END,
                          conrelid, conname::text, '', CASE WHEN contype = 'c' THEN {CONDITION} || conrelid::regclass::text END, NOT conislocal
           FROM pg_constraint k WHERE contype IN ('c', 'f')
         UNION ALL SELECT 'trigger', tgrelid, tgname::text, (tgenabled IN ('O', 'A'))::text, '', false
           FROM pg_trigger WHERE NOT tgisinternal AND tgname <> '{}'
         UNION ALL SELECT 'policy', polrelid, polname::text, concat(polcmd, polpermissive), '', false FROM pg_policy",
        fence::TRIGGER
    );
    let query = format!(
        "SELECT kind, n.nspname, name, arguments, part, properties, code, rolname, is_of_partition, is_implied
           FROM (SELECT kind, relnamespace, relname::text, '', part, properties, code, relowner, relispartition,
                        is_implied OR relkind NOT IN ('r', 'p') AND c.oid IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
                   FROM ({of_relations}) p (kind, relation, part, properties, code, is_implied) JOIN pg_class c ON c.oid = relation
                 UNION ALL SELECT 'routine', pronamespace, proname::text, {ARGUMENT_TYPES}, '',
                        concat_ws(' ', prokind, pg_get_function_result(oid), prosecdef, provolatile, proisstrict,
                            (SELECT string_agg(lower(split_part(it, '=', 1)) || substring(it FROM '=.*'), ' ') FROM unnest(proconfig) it),
                            CASE WHEN pg_get_function_sqlbody(oid) IS NULL THEN prosrc END),
                        concat('CREATE ', CASE WHEN prokind = 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END, ' pg_temp.', quote_ident(proname),
                            '(', pg_get_function_arguments(oid), ')', ' RETURNS ' || pg_get_function_result(oid), ' LANGUAGE sql ',
                            coalesce(pg_get_function_sqlbody(oid), 'AS $$$$')),
                        proowner, false, prolang IN (SELECT oid FROM pg_language WHERE lanname = 'internal')
                               OR oid IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
                   FROM pg_proc WHERE oid >= 16384
                 UNION ALL SELECT 'type', typnamespace, typname::text, '', '',
                        concat_ws(' ', typtype, typnotnull, CASE WHEN typtype = 'd' THEN format_type(typbasetype, typtypmod) END,
                            (SELECT string_agg(quote_literal(enumlabel), '' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid),
                            (SELECT nullif(collname, 'default') FROM pg_collation l WHERE l.oid = typcollation)),
                        '', typowner, false, oid IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
                   FROM pg_type t WHERE typtype IN ('d', 'e', 'r') AND oid >= 16384
                 UNION ALL SELECT kind, typnamespace, typname::text, '', part, '',
                        concat(beginning, format_type(typbasetype, -1), ending), typowner,
                        false, t.oid IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
                   FROM (SELECT CASE WHEN convalidated AND NOT ({is_put_off}) THEN '' ELSE 'unvalidated ' END || 'domain check',
                                contypid, conname::text, {CONDITION} || '(SELECT NULL::', ') d (value)'
                           FROM pg_constraint k WHERE contype = 'c' AND contypid >= 16384
                         UNION ALL SELECT 'domain default', oid, '', concat('SELECT (', pg_get_expr(typdefaultbin, 0), ')::'), ' AS e'
                           FROM pg_type WHERE typtype = 'd' AND typdefault IS NOT NULL
                        ) p (kind, owner, part, beginning, ending) JOIN pg_type t ON t.oid = owner
                 UNION ALL SELECT 'schema', oid, '', '', '', '', '', nspowner, false, false FROM pg_namespace
                ) o (kind, home, name, arguments, part, properties, code, author, is_of_partition, is_implied)
           JOIN pg_namespace n ON n.oid = home
           LEFT JOIN pg_roles r ON r.oid = author AND NOT rolsuper AND rolname <> current_user WHERE {IS_USERS}"
    );
    let entry = |row: [String; 10]| {
        let [kind, schema, name, arguments, part, properties, code, author, is_of_partition, is_implied] =
            row;
        let name = if name.is_empty() { identifier(&schema) } else { qualified(&schema, &name) + &arguments };
        let description = match kind.as_str() {
            "range" => format!("the range of {name}"),
            "domain default" => format!("the default of {name}"),
            _ if part.is_empty() => format!("the {kind} {name}"),
            _ => format!("the {kind} {} of {name}", identifier(&part)),
        };
        let entry = Entry {
            relation: format!("the {} {name}", if kind.contains("domain") { "type" } else { "relation" }),
            kind,
            part,
            definition: checksum(&format!("{properties} {code}")),
            properties,
            code,
            author,
            is_of_partition: is_of_partition == "t",
            is_implied: is_implied == "t",
        };
        (description, entry)
    };
    Ok(sql::rows_in_utc(connection, &query).await?.into_iter().map(entry).collect())
}

/// The source's catalog, and the target's.
struct Both([Catalog; 2]);

impl Both {
    async fn read(source: &mut Connection, target: &mut Connection) -> Result<Both> {
        Ok(Both([read(source, momentary::CONDITION).await?, read(target, "false").await?]))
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

    /// Whether the target has the like of an index of the source, and has its name on another table.
    fn have_swapped(&self, index: &Entry) -> bool {
        let ours = || self.0[1].values().filter(|it| it.kind == "index" && it.kind == index.kind);
        ours().any(|it| it.definition == index.definition)
            && ours().any(|it| it.part == index.part && it.relation != index.relation)
    }

    /// Whether its relation, if it has one, is on both sides and no partition. Any other is judged as a whole.
    fn have_subject_of(&self, clause: &Clause) -> bool {
        clause.relation.as_ref().is_none_or(|name| {
            let description = format!("the relation {name}");
            self.0.iter().all(|side| side.get(&description).is_some_and(|it| !it.is_of_partition))
        })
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
        read(source, momentary::CONDITION).await.map(Beginning)
    }

    /// Within the transaction that creates the schema.
    pub async fn record(self, target: &mut Connection) -> Result<()> {
        let both = Both([self.0, read(target, "false").await?]);
        target
            .run(&format!("CREATE TABLE {RECORD} (object text PRIMARY KEY, source text, target text)"))
            .await?;
        let row = |(description, _): (&String, &Entry)| {
            let [source, target] = both.definitions(description);
            format!("({})", sql::list([checksum(description), source, target].map(|it| literal(&it))))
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
    /// The target lacks these, or has them in a way that its operator may have chosen.
    pub missing: Vec<String>,
    pub others: Vec<String>,
}

/// Within a transaction in which the target has all that the switch gives it.
pub async fn compare(
    source: &mut Connection,
    target: &mut Connection,
    unmatched: &Unmatched,
) -> Result<Differences> {
    let (both, mut recorded) = (Both::read(source, target).await?, BTreeMap::new());
    let has_record = are_recorded(target).await?;
    if has_record {
        let rows = sql::rows(target, &format!("SELECT * FROM {RECORD}")).await?;
        recorded.extend(rows.into_iter().map(|[object, source, target]| (object, [source, target])));
    }
    let first = |description: &str| recorded.get(&checksum(description)).cloned().unwrap_or_default();
    let mut differences = Differences::default();
    for (description, entry) in both.objects() {
        let ([theirs, ours], [their_first, our_first]) = (both.definitions(description), first(description));
        let is_as_it_began = (&theirs, &ours) == (&their_first, &our_first);
        let [has_theirs, has_ours] = both.0.each_ref().map(|side| side.contains_key(&entry.relation));
        let is_part = *description != entry.relation && (has_theirs || has_ours);
        if theirs == ours || is_as_it_began && !ours.is_empty() || is_part && has_theirs != has_ours {
            continue;
        }
        let sentence = match both.0.each_ref().map(|side| side.get(description)) {
            [None, _] => format!("Only the target has {description}."),
            [_, None] => format!("The target lacks {description}."),
            [Some(their_entry), Some(our_entry)] => {
                match reprint::are_alike(source, their_entry, our_entry).await? {
                    Ok(true) => continue,
                    _ if ours == our_first => format!("The target has an old definition of {description}."),
                    Ok(false) => format!("The target has another definition of {description}."),
                    Err(error) => {
                        format!("The source cannot compare the two definitions of {description}: {error:#}.")
                    }
                }
            }
        };
        let was_skipped = !their_first.is_empty() && our_first.is_empty();
        let is_excused = !has_record
            || is_as_it_began
            || was_skipped && theirs == their_first
            // The importer makes these from the source's latest dump, and has named those that were refused.
            || LATE_KINDS.contains(&entry.kind.as_str())
            || entry.is_of_partition && entry.kind == "relation"
            // Neither an index nor an object of the operator's own changes what the source's objects answer.
            || theirs.is_empty() && (entry.kind == "index" || their_first.is_empty() && !is_part)
            // Tables that swap their names in the source are copied again, and need nothing from the operator.
            || ours.is_empty() && both.have_swapped(entry);
        let list = if is_excused {
            &mut differences.others
        } else if ours.is_empty() || was_skipped || theirs == their_first {
            &mut differences.missing
        } else {
            &mut differences.outdated
        };
        list.push(sentence);
    }
    for (clauses, list, opening) in [
        (&unmatched.lost, &mut differences.outdated, "Only the target still has"),
        (&unmatched.gained, &mut differences.missing, "Only the source has"),
    ] {
        let shared = clauses.iter().filter(|it| both.have_subject_of(it));
        list.extend(BTreeSet::from_iter(
            shared.map(|it| format!("{opening}: {}", Vec::from_iter(it.text.split_whitespace()).join(" "))),
        ));
    }
    Ok(differences)
}
