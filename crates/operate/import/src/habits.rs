//! The settings that the source's own sessions have. Its checks, indexes and materialized views may depend on them.

use anyhow::{Context, Result};
use client::{Connection, Url, within};

use crate::sql::{self, identifier, literal};
use crate::{CONNECT_LIMIT, SETTINGS};

/// These leave alone how the importer's sessions find names, and write and read the values that they copy.
const LASTING: &str = "VALUES ('TimeZone', current_setting('TimeZone')),
    ('DateStyle', 'ISO,' || split_part(current_setting('DateStyle'), ',', 2)),
    ('default_text_search_config', current_setting('default_text_search_config'))";

/// No catalog lists an application's own settings, so their names are taken from where they are set or read.
const OF_VIEWS: &str = r"SELECT name, value FROM (
        SELECT unnest('{DateStyle, IntervalStyle, bytea_output, extra_float_digits, lc_monetary, lc_numeric, lc_time,
            pg_trgm.similarity_threshold, pg_trgm.word_similarity_threshold, pg_trgm.strict_word_similarity_threshold}'::text[])
        UNION SELECT substring(it FROM '^(\w+\.[\w.]+)=') FROM pg_db_role_setting, unnest(setconfig) it
        UNION SELECT named[1]
           FROM (SELECT concat(prosrc, pg_get_function_sqlbody(oid)) FROM pg_proc WHERE oid >= 16384
                 UNION ALL SELECT pg_get_viewdef(oid) FROM pg_class WHERE relkind IN ('v', 'm') AND oid >= 16384) c (code),
                regexp_matches(code, 'current_setting\s*\(\s*''(\w+\.[\w.]+)', 'gi') named
    ) n (name), current_setting(name, true) value
    WHERE value IS NOT NULL AND name !~* '^ledgerline\.' AND NOT (name ~ '^lc_' AND value ~ '^(C|POSIX)($|\.)')
      AND EXISTS (SELECT FROM pg_class WHERE relkind = 'm') ORDER BY 1";

/// A name and its value.
type Setting = [String; 2];

#[derive(Clone, Default)]
pub struct Habits {
    lasting: Vec<Setting>,
    /// A session has these only while it fills materialized views.
    of_views: Vec<Setting>,
    /// Its transactions are at READ COMMITTED unless they ask for more.
    reads_committed: bool,
}

impl Habits {
    /// By a connection of its own, since the importer's settings would hide them.
    pub async fn of(url: &Url) -> Result<Habits> {
        let url = url.clone().with_keepalives().with_setting(SETTINGS[0].0, SETTINGS[0].1);
        let opened = within(CONNECT_LIMIT, Connection::open(&url)).await;
        let source = &mut opened.with_context(|| format!("connecting to the source at {url}"))?;
        let mut of_views = vec![["search_path".into(), sql::value(source, "SHOW search_path").await?]];
        source.run("SET search_path = pg_catalog; SET standard_conforming_strings = on; SET statement_timeout = 0").await?;
        of_views.extend(sql::rows(source, OF_VIEWS).await?);
        let reads_committed =
            sql::value(source, "SHOW default_transaction_isolation").await?.starts_with("read ");
        Ok(Habits { lasting: sql::rows(source, LASTING).await?, of_views, reads_committed })
    }

    /// Gives a new session those of the lasting ones that the target takes.
    pub async fn adopt(&self, target: &mut Connection) -> Result<()> {
        for setting in &self.lasting {
            _ = sql::unless_passing(within(CONNECT_LIMIT, target.run(&set(setting))).await)?;
        }
        Ok(())
    }

    /// For each setting of views, the statement that makes it and the one that undoes it.
    pub fn for_views(&self) -> impl Iterator<Item = [String; 2]> {
        self.of_views.iter().map(|setting @ [name, _]| {
            let undoing = match SETTINGS.iter().find(|it| it.0 == name) {
                Some((_, own)) => set(&[name.clone(), (*own).into()]),
                None => format!("RESET {}", identifier(name)),
            };
            [set(setting), undoing]
        })
    }

    /// Says how to keep the source's READ COMMITTED, if the target would run it as snapshot isolation.
    pub async fn advice_on_isolation(&self, target: &mut Connection) -> Result<Vec<String>> {
        if !self.reads_committed
            || sql::value(target, "SHOW ledgerline.read_committed").await? == "postgresql"
        {
            return Ok(Vec::new());
        }
        let database = identifier(&sql::value(target, "SELECT current_database()").await?);
        Ok(vec![format!(
            "The source runs at READ COMMITTED, which is snapshot isolation in the target, so a conflict there gives 40001. \
             Unless your application retries such transactions, run this first: \
             ALTER DATABASE {database} SET ledgerline.read_committed = 'postgresql'"
        )])
    }

    /// A sentence for each that the target refuses. It leaves the target's transaction as it was.
    pub async fn remarks(&self, target: &mut Connection) -> Result<Vec<String>> {
        let mut remarks = Vec::new();
        for (subject, settings) in [
            ("Checks, indexes and materialized views", &self.lasting),
            ("Materialized views", &self.of_views),
        ] {
            for setting @ [name, _] in settings {
                if let Err(error) = sql::try_out(target, &set(setting)).await? {
                    let manner = if name == "TimeZone" {
                        "in UTC".into()
                    } else {
                        format!("without the source's {name}")
                    };
                    remarks.push(format!("{subject} are computed {manner}, after this: {error}"));
                }
            }
        }
        Ok(remarks)
    }
}

fn set([name, value]: &Setting) -> String {
    format!("SELECT pg_catalog.set_config({}, {}, false)", literal(name), literal(value))
}
