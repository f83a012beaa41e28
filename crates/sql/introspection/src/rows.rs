//! A system table being filled.
//!
//! Invariant: a column is NULL only where the code or `tables.txt` says so. Any other without a value fails the query.

use catalog::system::SystemTable;
use types::{Category, Error, Fixed, Result, Value, code};

use super::built_in::Entry;

/// Rows that are made once in the life of the process.
pub type SharedRows = std::sync::OnceLock<Vec<Vec<Option<Value>>>>;

pub struct Rows<'a> {
    pub table: &'a SystemTable,
    /// A column, and the only value in it whose rows are needed.
    pub sought: Option<(&'static str, Value)>,
    blank: Vec<Option<Value>>,
    rows: Vec<Vec<Option<Value>>>,
}

impl<'a> Rows<'a> {
    pub fn new(table: &'a SystemTable) -> Result<Rows<'a>> {
        Ok(Rows { table, sought: None, blank: table.blank_row()?, rows: Vec::new() })
    }

    /// Whether a row is needed that has this `oid` in `column`.
    pub fn wants_oid(&self, column: &str, oid: catalog::Oid) -> bool {
        !matches!(&self.sought, Some((sought, Value::Int(value))) if *value != i64::from(oid) && *sought == column)
    }

    /// Whether a row is needed that has this `name` in `column`.
    pub fn wants_name(&self, column: &str, name: &str) -> bool {
        !matches!(&self.sought, Some((sought, Value::Text(value))) if *sought == column && value.as_str() != name)
    }

    pub fn start(&mut self) {
        self.rows.push(self.blank.clone());
    }

    fn place(&self, column: &str) -> Option<usize> {
        self.table.columns.iter().position(|known| known.0 == column)
    }

    fn put(&mut self, place: usize, value: Value) {
        self.rows.last_mut().expect("a row has been started")[place] = Some(value);
    }

    pub fn has(&self, column: &str) -> bool {
        self.place(column).is_some()
    }

    pub fn set(&mut self, column: &str, value: Value) {
        let place =
            self.place(column).unwrap_or_else(|| panic!("{} has no column {column}", self.table.name));
        self.put(place, value);
    }

    /// Adds a row with those of a built-in object's fields that the table has. An empty one is NULL.
    pub fn start_with(&mut self, entry: Entry) {
        self.start();
        for (column, text) in entry.fields() {
            let Some(place) = self.place(column) else { continue };
            let ty = self.table.columns[place].1;
            let value = match text.parse() {
                _ if text.is_empty() => Value::Null,
                Ok(number) if ty.category() == Category::Number => Value::Int(number),
                _ => types::parse_text(ty, text, &Fixed::default())
                    .unwrap_or_else(|_| panic!("{text:?} does not fit {}.{column}", self.table.name)),
            };
            self.put(place, value);
        }
    }

    /// `make` adds the rows the first time. It may be preempted, so no lock is held while it runs.
    pub fn add_shared(&mut self, shared: &SharedRows, make: impl FnOnce(&mut Self)) {
        if let Some(known) = shared.get() {
            return self.rows.extend(governor::paced(known).cloned());
        }
        let first = self.rows.len();
        make(self);
        _ = shared.set(self.rows[first..].to_vec());
    }

    pub fn remove_duplicates(&mut self) {
        self.rows.sort();
        self.rows.dedup();
    }

    pub fn finish(self) -> Result<Vec<Vec<Value>>> {
        let Rows { table, rows, .. } = self;
        let complete = |row: Vec<Option<Value>>| match row.iter().position(Option::is_none) {
            Some(place) => {
                let message = format!("{}.{} has been given no value", table.name, table.columns[place].0);
                Err(Error::new(code::INTERNAL_ERROR, message))
            }
            None => Ok(row.into_iter().map(Option::unwrap_or_default).collect()),
        };
        governor::paced(rows).map(complete).collect()
    }
}

/// `row!(rows; a: 1, b: "x")` adds a row, and `row!(rows + c: 2)` sets more of its columns.
macro_rules! row {
    ($rows:ident; $($column:ident: $value:expr),* $(,)?) => {{
        $rows.start();
        row!($rows + $($column: $value),*);
    }};
    ($rows:ident + $($column:ident: $value:expr),* $(,)?) => {{
        $($rows.set(stringify!($column), $value.into());)*
    }};
}
pub(crate) use row;

#[cfg(test)]
mod tests {
    use catalog::system::TABLES;

    use super::Rows;

    #[test]
    fn a_column_without_a_value_fails_the_query() {
        let mut rows = Rows::new(TABLES.iter().find(|it| it.name == "pg_enum").unwrap()).unwrap();
        row!(rows; oid: 1, enumtypid: 2, enumlabel: "sad");
        assert_eq!(rows.finish().unwrap_err().message, "pg_enum.enumsortorder has been given no value");
    }
}
