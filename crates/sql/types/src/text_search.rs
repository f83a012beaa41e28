//! `tsvector` and `tsquery` as values. Each is kept in its stored form, whose bytes sort as the values do.

use search::{Alphabet, Query, Vector};

use crate::collation::Letters;
use crate::{Environment, Error, Result, Value, code};

impl Value {
    pub(crate) fn of_vector(vector: &Vector) -> Result<Value> {
        Ok(vector.encode()?.into())
    }

    pub(crate) fn of_query(query: &Query) -> Result<Value> {
        Ok(query.encode()?.into())
    }

    pub(crate) fn vector(&self) -> Result<Vector<'_>> {
        Ok(Vector::decode(self.bytes())?)
    }

    /// A `tsquery`, or an array of them, without weights and prefixes. Equal ones then have the same bytes.
    pub fn unmarked_query(&self) -> Result<Value> {
        match self {
            Value::Null => Ok(Value::Null),
            Value::Array(queries) => governor::paced(queries.iter()).map(Value::unmarked_query).collect(),
            _ => Value::of_query(&Query(self.query()?.0.map(search::Node::unmarked))),
        }
    }

    pub(crate) fn query(&self) -> Result<Query<'_>> {
        Ok(Query::decode(self.bytes())?)
    }
}

impl From<search::Error> for Error {
    fn from(error: search::Error) -> Error {
        match error {
            search::Error::Syntax(message) => Error::new(code::SYNTAX_ERROR, message),
            search::Error::InvalidParameter(message) => Error::invalid_parameter(message),
            search::Error::TooLarge(message) => Error::new(code::PROGRAM_LIMIT_EXCEEDED, message),
            search::Error::Malformed => crate::binary::malformed(),
        }
    }
}

impl Alphabet for Letters {
    fn lowercase(&self, text: &str) -> String {
        self.lower(text)
    }

    fn is_ascii_only(&self) -> bool {
        *self == Letters::Ascii
    }
}

/// Words go by the database's locale, whatever collation their text has.
pub(crate) fn alphabet(environment: &dyn Environment) -> Result<Letters> {
    Ok(environment.database_collation()?.letters())
}

pub(crate) fn setting(name: &str, environment: &dyn Environment) -> Result<Value> {
    environment.inquire("current_setting", &[name.into()])
}
