//! Values as the cells of stored rows.
//!
//! Invariant: an integer, or a numeric that fits, is a `Cell::Number`, to which storage can add a
//! delta without knowing the schema. Text is its UTF-8 bytes.

use protocol::row::Cell;

use crate::{Error, Field, Fixed, Numeric, Result, Type, Value, code, parse_binary, write_binary};

/// In the cell of an array or a record, each part starts with one of these and a length.
const NULL: u8 = 0;
const INTEGER: u8 = 1;
const BYTES: u8 = 2;
const ROW: u8 = 3;

impl Value {
    /// `scratch` is overwritten if the cell's bytes have to be built.
    #[inline]
    pub fn to_cell<'a>(&'a self, scratch: &'a mut Vec<u8>) -> Cell<'a> {
        match self {
            Value::Null => Cell::Null,
            Value::Int(number) => Cell::Number { mantissa: (*number).into(), scale: 0 },
            Value::Text(text) | Value::Char(text) | Value::Caseless(text) => Cell::Bytes(text.as_bytes()),
            Value::Bytes(bytes) => Cell::Bytes(bytes),
            Value::Numeric(number) if let Some((mantissa, scale @ ..=255)) = number.to_parts() => {
                Cell::Number { mantissa, scale: scale as u8 }
            }
            _ => {
                scratch.clear();
                self.store(scratch);
                Cell::Bytes(scratch)
            }
        }
    }

    #[inline]
    pub fn from_cell(cell: Cell, ty: Type) -> Result<Value> {
        match cell {
            Cell::Null => Ok(Value::Null),
            Cell::Number { mantissa, scale } if ty == Type::NUMERIC => {
                Ok(Numeric::from_parts(mantissa, scale.into()).into())
            }
            Cell::Number { mantissa, .. } => i64::try_from(mantissa).map(Value::Int).map_err(|_| corrupt(ty)),
            Cell::Bytes(bytes) => load(bytes, ty).ok_or_else(|| corrupt(ty)),
        }
    }

    /// The wire's binary format, except for arrays and records, whose wire formats would need the catalog.
    fn store(&self, out: &mut Vec<u8>) {
        match self {
            Value::Array(elements) => {
                governor::paced(elements.iter()).for_each(|element| element.store_part(out))
            }
            // Reading a cell needs no catalog, so each field says what it is.
            Value::Record(fields) => {
                for Field { name, ty, value } in fields.iter() {
                    Value::from(name.clone()).store_part(out);
                    out.extend(ty.oid().to_be_bytes());
                    value.store_part(out);
                }
            }
            _ => write_binary(self, Type::INT8, &Fixed::default(), out).expect("a scalar needs no catalog"),
        }
    }

    /// As an element or a field.
    fn store_part(&self, out: &mut Vec<u8>) {
        out.push(match self {
            Value::Null => NULL,
            Value::Int(_) => INTEGER,
            Value::Array(_) => ROW,
            _ => BYTES,
        });
        let store = |out: &mut Vec<u8>| {
            self.store(out);
            Ok(())
        };
        crate::write_framed(self, out, store).expect("storing cannot fail");
    }
}

fn corrupt(ty: Type) -> Error {
    Error::new(code::DATA_CORRUPTED, format!("a stored cell holds no valid {ty}"))
}

fn load(mut bytes: &[u8], ty: Type) -> Option<Value> {
    if matches!(
        ty,
        Type::TEXT
            | Type::VARCHAR
            | Type::CHAR
            | Type::JSON
            | Type::JSONPATH
            | Type::HSTORE
            | Type::BIT
            | Type::VARBIT
    ) {
        return std::str::from_utf8(bytes).ok().map(Value::from);
    }
    if ty.is_record() || ty.subtype().is_some() {
        let mut fields = Vec::new();
        while !bytes.is_empty() {
            let Value::Text(name) = load_part(&mut bytes, Type::TEXT)? else { return None };
            let ty = Type::from_oid(u32::from_be_bytes(bytes.split_off(..4)?.try_into().ok()?))?;
            fields.push(Field { name, ty, value: load_part(&mut bytes, ty)? });
        }
        return Some(Value::Record(fields.into()));
    }
    if ty.element().is_none() {
        let stored_as = match ty {
            Type::FLOAT4 => Type::FLOAT8,
            Type::INET | Type::CIDR | Type::TSVECTOR | Type::TSQUERY => Type::BYTEA,
            Type::ACLITEM => Type::TEXT,
            _ => ty,
        };
        return parse_binary(stored_as, bytes, &Fixed::default()).ok();
    }
    let mut elements = Vec::new();
    while !bytes.is_empty() {
        elements.push(load_part(&mut bytes, ty)?);
    }
    Some(elements.into())
}

/// Takes a field of this type, or else an element or a row of this type of array.
fn load_part(bytes: &mut &[u8], ty: Type) -> Option<Value> {
    let tag = *bytes.split_off_first()?;
    let length = i32::from_be_bytes(bytes.split_off(..4)?.try_into().ok()?);
    let part = bytes.split_off(..length.max(0) as usize)?;
    match tag {
        NULL => Some(Value::Null),
        INTEGER => load(part, Type::INT8),
        ROW => load(part, ty),
        _ => load(part, ty.element_or_self()),
    }
}
