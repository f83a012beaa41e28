//! `tsvector` and `tsquery` as values. Each is kept in its stored form, whose bytes sort as the values do.

use search::{Alphabet, Query, Vector};

use crate::collation::Letters;
use crate::{Environment, Error, Field, Result, Type, Value, code};

impl Type {
    /// As far as can be told without knowing the fields of a record.
    pub fn may_hold_text_query(self) -> bool {
        self.element_or_self() == Type::TSQUERY || self.element_or_self().is_record()
    }
}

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

    /// This value of type `ty`, without the weights and prefixes of any `tsquery` in it. Equal ones then have the same bytes.
    pub fn unmarked(&self, ty: Type) -> Result<Value> {
        let ty = ty.element_or_self();
        match self {
            Value::Bytes(_) if ty == Type::TSQUERY => {
                Value::of_query(&Query(self.query()?.0.map(search::Node::unmarked)))
            }
            Value::Array(elements) if ty.may_hold_text_query() => {
                governor::paced(elements.iter()).map(|element| element.unmarked(ty)).collect()
            }
            Value::Record(fields) if ty.is_record() => {
                let unmarked = |it: &Field| Ok(Field { value: it.value.unmarked(it.ty)?, ..it.clone() });
                governor::paced(fields.iter()).map(unmarked).collect::<Result<_>>().map(Value::Record)
            }
            _ => Ok(self.clone()),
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
