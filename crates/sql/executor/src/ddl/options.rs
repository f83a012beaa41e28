//! The [options](Options) that only tune PostgreSQL, and are merely remembered.

use catalog::{Options, Table};
use parser::{Syntax, ast, literal_text, strings, unpack};
use types::{Error, Result, code};

use super::Editor;

/// The `relpersistence` of a relation that is `UNLOGGED`.
pub const UNLOGGED: &str = "u";

/// Accepts the storage parameters that only tune PostgreSQL's heap.
pub fn check_storage_options(options: &[ast::Node], also_ignored: &[&str]) -> Result<()> {
    for option in options {
        let name = &unpack!(option, DefElem)?.defname;
        if name != "fillfactor" && !name.starts_with("autovacuum_") && !also_ignored.contains(&name.as_str())
        {
            return Err(Error::unsupported(format_args!("the option {name}")));
        }
    }
    Ok(())
}

/// Options with these storage parameters.
pub fn with_parameters(written: &[ast::Node]) -> Result<Options> {
    let mut options = Options::default();
    change_parameters(&mut options, written, false).map(|()| options)
}

/// Those that begin with `toast.` belong to a relation that we do not have.
pub fn change_parameters(options: &mut Options, written: &[ast::Node], is_reset: bool) -> Result<()> {
    for parameter in written {
        let ast::DefElem { defnamespace, defname, arg, .. } = &**unpack!(parameter, DefElem)?;
        if !defnamespace.is_empty() {
            continue;
        }
        governor::work(options.parameters.len());
        options.parameters.retain(|(name, _)| name != defname);
        let value = match arg.as_deref() {
            _ if is_reset => continue,
            None => "true".into(),
            // The grammar takes a bare word, such as `off`, for the name of a type.
            Some(ast::Node { node: Some(Syntax::TypeName(word)) }) => strings(&word.names)?.join("."),
            Some(value) => literal_text(value)?,
        };
        options.parameters.push((defname.clone(), value));
    }
    Ok(())
}

/// `None` is `SET WITHOUT CLUSTER`.
pub fn cluster_on(table: &mut Table, name: Option<&str>) {
    table.indexes.iter_mut().for_each(|index| index.options.is_clustered = name == Some(&index.name));
}

impl Editor<'_> {
    pub(super) fn set_unlogged(&self, table: &mut Table, is_unlogged: bool) -> Result<()> {
        table.options.is_unlogged = is_unlogged;
        for key in table.foreign_keys.iter().filter(|key| key.parent != table.oid) {
            self.check_logging(table, self.catalog.table(key.parent))?;
        }
        let mut children = self.catalog.references_to(table.oid).filter(|(child, _)| child.oid != table.oid);
        children.try_for_each(|(child, _)| self.check_logging(child, table))
    }

    /// PostgreSQL could not restore a dump in which a permanent table refers to an unlogged one.
    pub(super) fn check_logging(&self, child: &Table, parent: &Table) -> Result<()> {
        if parent.options.is_unlogged
            && !child.options.is_unlogged
            && !self.catalog.is_temporary(child.schema)
        {
            let message = "constraints on permanent tables may reference only permanent tables";
            return Err(Error::new(code::INVALID_TABLE_DEFINITION, message));
        }
        Ok(())
    }
}
