//! Lines for people to read, in the form of PostgreSQL's `test_decoding`, which `pg_recvlogical` asks for by default.

use catalog::table_event::Truncation;
use catalog::{PublishedAction, Table};
use context::Context;
use types::{Environment, Lsn, Result, Type, Value, quote_identifier, to_text};

use super::{Output, Row, Truncated, invalid_option};
use crate::command::{Options, is_on};
use crate::decoder::Commit;
use crate::link::Link;

pub struct TestDecoding<'a> {
    context: &'a Context,
    shows_ids: bool,
    shows_times: bool,
}

impl<'a> TestDecoding<'a> {
    pub fn new(options: &Options, context: &'a Context) -> Result<TestDecoding<'a>> {
        let mut output = TestDecoding { context, shows_ids: true, shows_times: false };
        for (name, value) in options {
            match (name.as_str(), value.as_deref()) {
                ("include-xids", value) => output.shows_ids = is_on(name, value)?,
                ("include-timestamp", value) => output.shows_times = is_on(name, value)?,
                // Empty transactions are never sent.
                ("skip-empty-xacts", _) => {}
                (_, value) => return Err(invalid_option(name, value)),
            }
        }
        Ok(output)
    }

    fn name(&self, table: &Table) -> String {
        let schema = quote_identifier(self.context.catalog().schema_name(table.schema));
        format!("{schema}.{}", quote_identifier(&table.name))
    }

    fn with_id(&self, word: &str, commit: &Commit) -> String {
        if self.shows_ids { format!("{word} {}", commit.id) } else { word.into() }
    }

    /// Of an old row, only the columns that identify it are shown, and none that is NULL.
    fn tuple(&self, table: &Table, row: &[Value], is_old: bool) -> Result<String> {
        let mut line = String::new();
        for (place, column) in table.visible() {
            let value = &row[place];
            if is_old && (value.is_null() || !table.is_identified_by(place)) {
                continue;
            }
            let text = to_text(value, column.ty, self.context)?;
            let literal = match value {
                Value::Null => "null".into(),
                Value::Bool(truth) => truth.to_string(),
                _ if column.ty.category() == types::Category::Number && !column.ty.is_object_name() => text,
                _ => format!("'{}'", text.replace('\'', "''")),
            };
            let ty = self.context.inquire("format_type", &[column.ty.oid().into(), Value::Null])?;
            line += &format!(" {}[{}]:{literal}", quote_identifier(&column.name), ty.text());
        }
        Ok(line)
    }
}

fn send(line: String, lsn: Lsn, link: &mut Link) -> Result<()> {
    link.send(lsn, |out| {
        out.extend_from_slice(line.as_bytes());
        Ok(())
    })
}

impl Output for TestDecoding<'_> {
    fn begin(&mut self, commit: &Commit, _: i64, link: &mut Link) -> Result<()> {
        send(self.with_id("BEGIN", commit), commit.first_lsn, link)
    }

    fn truncate(&mut self, tables: &[Truncated], how: Truncation, lsn: Lsn, link: &mut Link) -> Result<()> {
        let names: Vec<_> = tables.iter().map(|(table, _)| self.name(table)).collect();
        let flags = match (how.restarts_identity, how.cascades) {
            (false, false) => "(no-flags)",
            (false, true) => "cascade",
            (true, false) => "restart_seqs",
            (true, true) => "restart_seqs cascade",
        };
        send(format!("table {}: TRUNCATE: {flags}", names.join(", ")), lsn, link)
    }

    fn row(
        &mut self,
        Row { table, lsn, old, shows_old, new, action, .. }: Row,
        link: &mut Link,
    ) -> Result<()> {
        let old = old.filter(|_| shows_old).map(|old| self.tuple(table, old, true)).transpose()?;
        let new = new.map(|new| self.tuple(table, new, false)).transpose()?.unwrap_or_default();
        let change = match (action, old) {
            (PublishedAction::Insert, _) => format!("INSERT:{new}"),
            (PublishedAction::Update, None) => format!("UPDATE:{new}"),
            (PublishedAction::Update, Some(old)) => format!("UPDATE: old-key:{old} new-tuple:{new}"),
            (_, old) => format!("DELETE:{}", old.unwrap_or_default()),
        };
        send(format!("table {}: {change}", self.name(table)), lsn, link)
    }

    fn commit(&mut self, commit: &Commit, time: i64, link: &mut Link) -> Result<()> {
        let mut line = self.with_id("COMMIT", commit);
        if self.shows_times {
            line += &format!(" (at {})", to_text(&time.into(), Type::TIMESTAMPTZ, self.context)?);
        }
        send(line, commit.end(), link)
    }
}
