//! Values as bytes that need no type to be read back, for rows that a statement sets aside on disk.
//!
//! Invariant: a value comes back identical, and not merely equal.

use protocol::row::Cell;

use crate::{Error, Field, Result, Type, Value, code};

/// A scalar starts with its place in this list, and is then stored as a column of that type would be.
const SCALARS: [Type; 10] = [
    Type::INT8,
    Type::BOOL,
    Type::FLOAT8,
    Type::NUMERIC,
    Type::TEXT,
    Type::BPCHAR,
    Type::BYTEA,
    Type::INTERVAL,
    Type::JSONB,
    Type::CITEXT,
];
const ARRAY: u8 = SCALARS.len() as u8;
const RECORD: u8 = ARRAY + 1;

impl Value {
    /// Appends this value to `out`.
    pub fn pack(&self, out: &mut Vec<u8>) {
        governor::work(1);
        let ty = match self {
            Value::Null | Value::Int(_) => Type::INT8,
            Value::Bool(_) => Type::BOOL,
            Value::Float(_) => Type::FLOAT8,
            Value::Numeric(_) => Type::NUMERIC,
            Value::Text(_) => Type::TEXT,
            Value::Char(_) => Type::BPCHAR,
            Value::Caseless(_) => Type::CITEXT,
            Value::Bytes(_) => Type::BYTEA,
            Value::Interval(_) => Type::INTERVAL,
            Value::Json(_) => Type::JSONB,
            Value::Array(elements) => {
                out.push(ARRAY);
                Value::Int(elements.len() as i64).pack(out);
                return elements.iter().for_each(|element| element.pack(out));
            }
            Value::Record(fields) => {
                out.push(RECORD);
                Value::Int(fields.len() as i64).pack(out);
                for field in fields.iter() {
                    Value::Text(field.name.clone()).pack(out);
                    Value::Int(field.ty.oid().into()).pack(out);
                    field.value.pack(out);
                }
                return;
            }
        };
        out.push(SCALARS.iter().take_while(|&&other| other != ty).count() as u8);
        self.to_cell(&mut Vec::new()).write(out);
    }

    /// Takes a value that was [packed](Self::pack) from the front of `input`.
    pub fn unpack(input: &mut &[u8]) -> Result<Value> {
        governor::work(1);
        let field = |input: &mut &[u8]| {
            let (name, oid) = (Value::unpack(input)?.text().into(), Value::unpack(input)?.int());
            Ok(Field {
                name,
                ty: Type::from_oid(oid as u32).ok_or_else(damaged)?,
                value: Value::unpack(input)?,
            })
        };
        match *input.split_off_first().ok_or_else(damaged)? {
            ARRAY => (0..Value::unpack(input)?.int()).map(|_| Value::unpack(input)).collect(),
            RECORD => (0..Value::unpack(input)?.int())
                .map(|_| field(input))
                .collect::<Result<_>>()
                .map(Value::Record),
            tag => {
                let ty = SCALARS.get(usize::from(tag)).ok_or_else(damaged)?;
                Value::from_cell(Cell::take(input).map_err(|_| damaged())?, *ty)
            }
        }
    }
}

fn damaged() -> Error {
    Error::new(code::DATA_CORRUPTED, "a temporary file cannot be read")
}
