//! The [options](Options) that only tune PostgreSQL, and are merely remembered.

use catalog::{IndexMethod, Options, Table};
use parser::{Syntax, ast, literal_text, strings, unpack};
use types::{Error, Result, code};

use super::Editor;

/// The `relpersistence` of a relation that is `UNLOGGED`.
pub const UNLOGGED: &str = "u";

const LONGEST_VALUE: usize = 63;
const LARGEST: f64 = i32::MAX as f64;

/// The values that PostgreSQL takes for a storage parameter. It could not restore a dump that has any other.
#[derive(Clone, Copy)]
enum Values {
    Boolean,
    Integers(f64, f64),
    Reals(f64, f64),
}

impl Values {
    /// `None` if that is no parameter of an index with this `method`, or without one, of a table.
    fn of(name: &str, method: Option<IndexMethod>) -> Option<Values> {
        use IndexMethod::{Brin, Btree, Gin, Gist, Hash};
        use Values::{Boolean, Integers, Reals};
        Some(match (method, name) {
            (None | Some(Btree | Gist | Hash), "fillfactor") => Integers(10., 100.),
            (Some(Btree), "deduplicate_items")
            | (Some(Brin), "autosummarize")
            | (Some(Gin), "fastupdate") => Boolean,
            // PostgreSQL lacks this one, which chooses the encoding of a unique index.
            (Some(Btree), catalog::Rules::SETTING) => Integers(8., 8.),
            (Some(Btree), "vacuum_cleanup_index_scale_factor") => Reals(0., 1e10),
            (Some(Brin), "pages_per_range") => Integers(1., 131_072.),
            (Some(Gin), "gin_pending_list_limit") => Integers(64., LARGEST),
            (Some(_), _) => return None,
            (None, _) => match name.strip_prefix("autovacuum_")? {
                "enabled" => Boolean,
                "vacuum_threshold" | "analyze_threshold" => Integers(0., LARGEST),
                "vacuum_insert_threshold" | "vacuum_max_threshold" => Integers(-1., LARGEST),
                "vacuum_cost_limit" => Integers(1., 1e4),
                "freeze_min_age" | "multixact_freeze_min_age" => Integers(0., 1e9),
                "freeze_max_age" => Integers(1e5, 2e9),
                "multixact_freeze_max_age" => Integers(1e4, 2e9),
                "freeze_table_age" | "multixact_freeze_table_age" => Integers(0., 2e9),
                "vacuum_cost_delay"
                | "vacuum_scale_factor"
                | "vacuum_insert_scale_factor"
                | "analyze_scale_factor" => Reals(0., 100.),
                _ => return None,
            },
        })
    }

    fn include(self, value: &str) -> bool {
        match self {
            // Any beginning of a word will do, if no other word has it.
            Values::Boolean => {
                let (words, start) =
                    (["true", "false", "yes", "no", "on", "off", "1", "0"], value.to_ascii_lowercase());
                words.iter().filter(|word| word.starts_with(&start)).count() == 1
            }
            Values::Integers(least, most) => {
                integer(value).is_some_and(|it| (least..=most).contains(&it.round_ties_even()))
            }
            Values::Reals(least, most) => real(value).is_some_and(|it| (least..=most).contains(&it)),
        }
    }
}

/// PostgreSQL reads an integer as C does, so `0x50` and `0120` are both 80, and `080` is none. If a point or an exponent
/// follows the digits, it reads all of it again as a real.
fn integer(written: &str) -> Option<f64> {
    let value = written.trim_matches(is_blank);
    let unsigned = value.strip_prefix(['+', '-']).unwrap_or(value);
    let (digits, base) = match unsigned.as_bytes() {
        [b'0', b'x' | b'X', ..] => (&unsigned[2..], 16),
        [b'0', ..] => (unsigned, 8),
        _ => (unsigned, 10),
    };
    match digits.chars().find(|it| !it.is_digit(base)) {
        // With no digits, nothing has been read: not even a blank, a sign or a prefix.
        Some('.') if digits.starts_with('.') && !written.starts_with('.') => None,
        Some('.' | 'e' | 'E') => real(value),
        Some(_) => None,
        None => {
            let size = f64::from(u32::from_str_radix(digits, base).ok()?);
            Some(if value.starts_with('-') { -size } else { size })
        }
    }
}

/// As C reads it, so `0x1.8p1` is 3. One that is too small to keep all of its digits is none.
fn real(written: &str) -> Option<f64> {
    let value = written.trim_matches(is_blank).to_ascii_lowercase();
    let unsigned = value.strip_prefix(['+', '-']).unwrap_or(&value);
    let (size, digits) = match unsigned.strip_prefix("0x") {
        Some(number) => {
            let (digits, exponent) = number.split_once('p').unwrap_or((number, "0"));
            let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
            let mut values = whole.chars().chain(fraction.chars()).map(|it| it.to_digit(16).map(f64::from));
            let first = values.next()??;
            let mantissa = values.try_fold(first, |sum, digit| Some(sum * 16. + digit?))?;
            let exponent = exponent.parse::<i64>().ok()? as f64 - 4. * fraction.len() as f64;
            let size = mantissa * exponent.exp2();
            // Even a tiny multiple of a power of two has all of its digits.
            (Some(size).filter(|it| it.is_normal() || it.is_subnormal()), digits)
        }
        None if unsigned.starts_with(['+', '-']) => return None,
        None => {
            (Some(unsigned.parse::<f64>().ok()?).filter(|it| it.is_normal()), unsigned.split('e').next()?)
        }
    };
    let is_zero = digits.chars().all(|it| matches!(it, '0' | '.'));
    let size = if is_zero { 0. } else { size? };
    Some(if value.starts_with('-') { -size } else { size })
}

/// Those of C, which has none beyond ASCII.
fn is_blank(character: char) -> bool {
    character.is_ascii() && character.is_whitespace()
}

/// Options with these storage parameters, for an index with this `method` or else for a table.
pub fn with_parameters(written: &[ast::Node], method: Option<IndexMethod>) -> Result<Options> {
    let mut options = Options::default();
    change_parameters(&mut options, written, method, false).map(|()| options)
}

/// Those that begin with `toast.` belong to a relation that we do not have.
pub fn change_parameters(
    options: &mut Options,
    written: &[ast::Node],
    method: Option<IndexMethod>,
    is_reset: bool,
) -> Result<()> {
    let invalid = |message| Err(Error::new(code::INVALID_PARAMETER_VALUE, message));
    for parameter in written {
        let parameter @ ast::DefElem { defnamespace, defname, .. } = &**unpack!(parameter, DefElem)?;
        let values = Values::of(defname, method);
        if values.is_none() && defname != "fillfactor" && !defname.starts_with("autovacuum_") {
            return Err(Error::unsupported(format_args!("the option {defname}")));
        } else if !defnamespace.is_empty() {
            continue;
        }
        governor::work(options.parameters.len());
        options.parameters.retain(|(name, _)| name != defname);
        if is_reset {
            continue;
        }
        let value = parameter_value(parameter)?;
        let Some(values) = values else { return invalid(format!("unrecognized parameter \"{defname}\"")) };
        if value.len() > LONGEST_VALUE || !values.include(&value) {
            return invalid(format!("invalid value for option \"{defname}\""));
        }
        options.parameters.push((defname.clone(), value));
    }
    Ok(())
}

pub fn parameter_value(parameter: &ast::DefElem) -> Result<String> {
    match parameter.arg.as_deref() {
        None => Ok("true".into()),
        // The grammar takes a bare word, such as `off`, for the name of a type.
        Some(ast::Node { node: Some(Syntax::TypeName(word)) }) => Ok(strings(&word.names)?.join(".")),
        Some(value) => literal_text(value),
    }
}

/// `None` is `SET WITHOUT CLUSTER`.
pub fn cluster_on(table: &mut Table, name: Option<&str>) {
    table.indexes.iter_mut().for_each(|index| index.options.is_clustered = name == Some(&index.name));
}

impl Editor<'_> {
    pub(super) fn set_unlogged(&mut self, table: &mut Table, is_unlogged: bool) -> Result<()> {
        if std::mem::replace(&mut table.options.is_unlogged, is_unlogged) != is_unlogged {
            for sequence in self.owned_sequences(table.oid, None) {
                let mut sequence = catalog::Sequence::clone(&sequence);
                sequence.options.is_unlogged = is_unlogged;
                self.catalog.put(sequence);
            }
        }
        if is_unlogged && self.catalog.publications().any(|it| it.tables.contains(&table.oid)) {
            let message = format!(
                "cannot change table \"{}\" to unlogged because it is part of a publication",
                table.name
            );
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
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
