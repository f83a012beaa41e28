//! The output plugins, which decide what a consumer is sent of each transaction, and in which form.

mod excerpt;
mod pgoutput;
mod test_decoding;

use std::rc::Rc;

use catalog::table_event::{Definition, Truncation};
use catalog::{Catalog, PublishedAction, Table};
use context::Context;
use types::{Error, Lsn, Result, Value, code};

use crate::command::Options;
use crate::decoder::Commit;
use crate::link::Link;

/// An insert, an update or a delete, with a value for each of the table's columns.
pub struct Row<'a> {
    pub table: &'a Rc<Table>,
    /// See [`Output::wants`].
    pub former: Option<&'a Definition>,
    pub lsn: Lsn,
    /// An update may lack it, unless it `shows_old` or the output [looks at old rows](Output::looks_at_old_rows).
    pub old: Option<&'a [Value]>,
    /// Whether the consumer is sent the old row. For an update, only if it changes the primary key or the table has a
    /// [full identity](Table::is_identified_by_all).
    pub shows_old: bool,
    pub new: Option<&'a [Value]>,
    pub action: PublishedAction,
}

/// A table that was truncated, and its [former definition](Output::wants).
pub type Truncated<'a> = (&'a Rc<Table>, Option<&'a Definition>);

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
    fn wants(&self, table: &Table, _former: Option<&Definition>, _action: PublishedAction) -> bool {
        table.is_sent()
    }

    /// Whether it needs the old row of every update of `table`.
    fn looks_at_old_rows(&self, _table: &Table, _former: Option<&Definition>) -> bool {
        false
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

    fn truncate(&mut self, tables: &[Truncated], how: Truncation, lsn: Lsn, link: &mut Link) -> Result<()>;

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

fn invalid_option(name: &str, value: Option<&str>) -> Error {
    let message = format!("option \"{name}\" = \"{}\" is unknown", value.unwrap_or("(null)"));
    Error::new(code::INVALID_PARAMETER_VALUE, message)
}
