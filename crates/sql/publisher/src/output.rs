//! The output plugins, which decide what a consumer is sent of each transaction, and in which form.

mod pgoutput;
mod test_decoding;

use std::rc::Rc;

use catalog::table_event::{Definition, Truncation};
use catalog::{Catalog, IndexKind, PublishedAction, Table};
use context::Context;
use types::{Error, Lsn, Result, Value, code};

use crate::command::Options;
use crate::decoder::Commit;
use crate::link::Link;

/// An insert, an update or a delete, with a value for each of the table's columns.
pub struct Row<'a> {
    pub table: &'a Rc<Table>,
    pub lsn: Lsn,
    /// For an update, only if it changes the primary key or the table has a [full identity](has_full_identity).
    pub old: Option<&'a [Value]>,
    pub new: Option<&'a [Value]>,
    pub action: PublishedAction,
}

/// Times are in microseconds since 2000.
pub trait Output {
    /// The names of the publications that the consumer has asked for.
    fn publications(&self) -> &[String] {
        &[]
    }

    /// To be called before the first transaction, and whenever the catalog has changed. `present` is the newest.
    fn adopt(&mut self, _catalog: &Catalog, _present: &Catalog) -> Result<()> {
        Ok(())
    }

    /// `former` is the table's definition at the change, if its transaction went on to alter that.
    fn wants(&self, _table: &Table, _former: Option<&Definition>, _action: PublishedAction) -> bool {
        true
    }

    /// For a wanted change of which only the net effect is known. Fails if nobody could know that it would be wanted.
    fn require_foreseen(&self, _table: &Table, _action: PublishedAction) -> Result<()> {
        Ok(())
    }

    /// For a table of which some updates come as a delete and an insert. Fails if the consumer cannot take them so.
    fn accept_split(&self, _table: &Table, _former: Option<&Definition>) -> Result<()> {
        Ok(())
    }

    /// Only for a transaction of which something is wanted.
    fn begin(&mut self, commit: &Commit, time: i64, link: &mut Link) -> Result<()>;

    fn truncate(&mut self, tables: &[Rc<Table>], how: Truncation, lsn: Lsn, link: &mut Link) -> Result<()>;

    fn row(&mut self, row: Row, link: &mut Link) -> Result<()>;

    fn commit(&mut self, commit: &Commit, time: i64, link: &mut Link) -> Result<()>;
}

/// `present` is the catalog against which the options are checked.
pub fn open<'a>(
    plugin: &str,
    options: &Options,
    context: &'a Context,
    present: &Catalog,
) -> Result<Box<dyn Output + 'a>> {
    Ok(match plugin {
        "pgoutput" => Box::new(pgoutput::PgOutput::new(options, context, present)?),
        _ => Box::new(test_decoding::TestDecoding::new(options, context)?),
    })
}

/// Whether a row is identified by all its columns. PostgreSQL would refuse to update a published table that has no
/// primary key, but the log has every old row anyway.
pub fn has_full_identity(table: &Table) -> bool {
    table.has_full_identity || table.indexes[0].kind == IndexKind::RowId
}

/// Whether the column at `place` is among those that identify a row.
pub fn is_identifying(table: &Table, place: usize) -> bool {
    let is_in_key = |key: &catalog::IndexKey| key.source == catalog::KeySource::Column(place);
    has_full_identity(table) || table.indexes[0].keys.iter().any(is_in_key)
}

fn invalid_option(name: &str, value: Option<&str>) -> Error {
    let message = format!("option \"{name}\" = \"{}\" is unknown", value.unwrap_or("(null)"));
    Error::new(code::INVALID_PARAMETER_VALUE, message)
}
