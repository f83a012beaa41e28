//! Tells where text will be sorted, or change its case, otherwise than in the source.
//!
//! A locale's name does not settle that: each provider reads it in its own way, and the target takes every language's
//! order from ICU. So the providers are compared, and both sides are also asked about the same sample words.

use anyhow::Result;
use client::Connection;

use crate::sql::{self, IS_USERS, literal, qualified};

/// Punctuation, digits and both cases, and letters whose place or case depends on the language or the provider.
const WORDS: &str = "a A b B i I z Z ab a-c a_a _c 9 10 aa ch h é É ä å ñ ß ı İ ǆ ﬁ ΟΔΟΣ ά я Я 中 文 あ";
/// In these encodings the order of the bytes is that of Unicode's code points.
const ENCODINGS_IN_UNICODE_ORDER: [&str; 3] = ["UTF8", "LATIN1", "SQL_ASCII"];

/// Of a database or of a collation.
struct Locale {
    /// `c` for the C library, `i` for ICU, or `b` for PostgreSQL's builtin provider.
    provider: String,
    order: String,
    letters: String,
    icu_rules: String,
    encoding: String,
}

#[derive(PartialEq)]
enum Order {
    CodePoints,
    Icu(String),
    /// One that the target cannot have.
    SourcesOwn,
}

impl Locale {
    /// The columns' names depend on the version, so `row` is read as JSON. Each name begins with `prefix`.
    async fn read(connection: &mut Connection, prefix: &str, row: &str) -> Result<Locale> {
        let own = format!("it ->> '{prefix}locale', it ->> '{prefix}iculocale'");
        let query = format!(
            "SELECT coalesce(it ->> 'datlocprovider', it ->> 'collprovider', 'c'), coalesce({own}, it ->> '{prefix}collate'),
                    coalesce({own}, it ->> '{prefix}ctype'), it ->> '{prefix}icurules', current_setting('server_encoding')
               FROM (SELECT to_jsonb(r) AS it FROM {row}) s"
        );
        let [provider, order, letters, icu_rules, encoding] = sql::row(connection, &query).await?;
        Ok(Locale { provider, order, letters, icu_rules, encoding })
    }

    async fn of_database(connection: &mut Connection) -> Result<Locale> {
        Locale::read(connection, "dat", "pg_database r WHERE datname = current_database()").await
    }

    /// The order that the target gives a locale of this name.
    fn order_in_target(&self) -> Order {
        match self.order.split('.').next().unwrap_or_default() {
            "C" | "POSIX" | "PG_UNICODE_FAST" if self.provider != "i" => Order::CodePoints,
            language => Order::Icu(language.replace('_', "-").to_lowercase().replace("-true", "")),
        }
    }

    fn order_in_source(&self) -> Order {
        match self.order_in_target() {
            Order::CodePoints if !ENCODINGS_IN_UNICODE_ORDER.contains(&&*self.encoding) => Order::SourcesOwn,
            Order::Icu(_) if self.provider != "i" || !self.icu_rules.is_empty() => Order::SourcesOwn,
            order => order,
        }
    }

    fn describe(&self, name: &str) -> String {
        let provider = match self.provider.as_str() {
            "i" => "ICU's",
            "b" => "the builtin",
            _ => "the locale",
        };
        let rules = if self.icu_rules.is_empty() { "" } else { " with rules of its own" };
        let encoding = if self.encoding == "UTF8" { String::new() } else { format!(" in {}", self.encoding) };
        format!("{provider} {name}{rules}{encoding}")
    }

    /// The options of `CREATE DATABASE` that come closest to it in the target.
    fn options(&self) -> String {
        let in_utf8 = |name: &str| match name.split(['.', '@']).next() {
            Some(language) if language != name => literal(&format!("{language}.UTF-8")),
            _ => literal(name),
        };
        match (self.provider.as_str(), self.order.as_str()) {
            ("i", tag) => format!("LOCALE_PROVIDER icu ICU_LOCALE {}", literal(tag)),
            ("b", "PG_UNICODE_FAST") => "LC_COLLATE 'C.UTF-8' LC_CTYPE 'C.UTF-8'".into(),
            (_, order) => format!("LC_COLLATE {} LC_CTYPE {}", in_utf8(order), in_utf8(&self.letters)),
        }
    }
}

/// Each in a sentence, for the report.
pub async fn remarks(source: &mut Connection, target: &mut Connection) -> Result<Vec<String>> {
    let (words, mut remarks) = (words_known_to(source).await?, Vec::new());
    let (old, new) = (Locale::of_database(source).await?, Locale::of_database(target).await?);
    let [order_differs, case_differs] = differences(source, target, &words, "\"default\"").await?;
    if order_differs || old.order_in_source() != new.order_in_target() {
        let new = match new.order_in_target() {
            Order::Icu(_) => format!("ICU's order for {}", new.order),
            _ => format!("its code points ({})", new.order),
        };
        let old = old.describe(&old.order);
        remarks.push(format!("Text is sorted by {old} in the source, and by {new} in the target."));
    }
    if case_differs {
        let (old, new) = (old.describe(&old.letters), new.describe(&new.letters));
        let new = if new == old { "not quite so".into() } else { format!("by {new}") };
        remarks.push(format!("lower() and upper() go by {old} in the source, and {new} in the target."));
    }
    if !remarks.is_empty() && old.options() != new.options() {
        remarks.push(format!("The closest target is one made by CREATE DATABASE … {}.", old.options()));
    }
    for [oid, schema, name, users] in sql::rows(source, &collations_in_use()).await? {
        let collation = qualified(&schema, &name);
        // What has a collation that the target lacks is listed as refused.
        if sql::attempt(target, &format!("SELECT '' COLLATE {collation}")).await?.is_err() {
            continue;
        }
        let old = Locale::read(source, "coll", &format!("pg_collation r WHERE oid = {oid}")).await?;
        let [order_differs, case_differs] = differences(source, target, &words, &collation).await?;
        if order_differs || old.order_in_source() != old.order_in_target() {
            let old = old.describe(&old.order);
            remarks.push(format!(
                "Text with the collation \"{name}\" is sorted by {old} in the source, and not quite so in the target: {users}."
            ));
        }
        if case_differs {
            remarks.push(format!(
                "lower() and upper() give other answers in the target under the collation \"{name}\": {users}."
            ));
        }
    }
    Ok(remarks)
}

/// A query for the collations that columns, domains, indexes, views, constraints or routines name, each with a list of those.
/// PostgreSQL records no dependency on `C` and its like, which are the same in the target or refused by it.
fn collations_in_use() -> String {
    format!(
        "SELECT c.oid, nspname, collname, string_agg(DISTINCT pg_describe_object(class, object, part), ', ')
           FROM (SELECT refobjid, classid, objid, objsubid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass
                 UNION SELECT c.oid, p.tableoid, p.oid, 0 FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace,
                              regexp_matches(prosrc, 'collate\\s+(?:\\w+\\.)?\"([^\"]+)\"', 'gi') named, pg_collation c
                        WHERE {IS_USERS} AND c.oid = to_regcollation(quote_ident(named[1]))) u (oid, class, object, part)
           JOIN pg_collation c USING (oid) JOIN pg_namespace n ON n.oid = collnamespace
          WHERE collprovider <> 'd' GROUP BY 1, 2, 3 ORDER BY 2, 3"
    )
}

/// An array of those [`WORDS`] that the source's encoding has.
async fn words_known_to(source: &mut Connection) -> Result<String> {
    const UNTRANSLATABLE: &str = "22P05";
    let mut known = Vec::new();
    for word in WORDS.split(' ').map(literal) {
        match source.run(&format!("SELECT {word}")).await {
            Ok(_) => known.push(word),
            Err(error) if error.code() == UNTRANSLATABLE => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(format!("ARRAY[{}]", sql::list(known)))
}

/// Whether the two sides sort `words` differently under `collation`, and whether they change their case differently.
async fn differences(
    source: &mut Connection,
    target: &mut Connection,
    words: &str,
    collation: &str,
) -> Result<[bool; 2]> {
    let word = format!("word COLLATE {collation}");
    let query = format!(
        "SELECT string_agg(word, ' ' ORDER BY {word}), string_agg(lower({word}) || upper({word}), ' ' ORDER BY number)
           FROM unnest({words}) WITH ORDINALITY w (word, number)"
    );
    let (old, new): ([String; 2], [String; 2]) =
        (sql::row(source, &query).await?, sql::row(target, &query).await?);
    Ok([old[0] != new[0], old[1] != new[1]])
}
