//! One SQL value.
//!
//! Invariant: among values of one type, `Ord`, `Eq`, `Hash` and [`crate::key`] agree with one another
//! and with ORDER BY. As in GROUP BY, NULL equals NULL; it sorts last.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use governor::paced;

use crate::numeric::float_order;
use crate::{Category, Error, Interval, Json, Numeric, Result, Text, Type, code};

/// Bounds the recursion of everything that walks a record, dropping it included.
const MAX_RECORD_DEPTH: usize = 500;

#[derive(Clone, Debug, Default)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    /// Integers, OIDs and transaction ids; an enum's rank; a date in days since 2000; a time or a
    /// timestamp in microseconds since midnight or 2000.
    Int(i64),
    /// `double precision`, or `real` widened.
    Float(f64),
    Numeric(Numeric),
    /// `text`, `varchar`, `name`, `"char"`, `json` and a literal of unknown type. Also a bit string, as its digits.
    Text(Text),
    /// `char(n)`, whose trailing spaces do not count.
    Char(Text),
    /// `citext`, whose case does not count.
    Caseless(Text),
    /// `bytea`, `uuid`, `inet`, `pg_lsn`, `tsvector` and `tsquery`.
    Bytes(Arc<[u8]>),
    Interval(Interval),
    /// `jsonb`.
    Json(Arc<Json>),
    /// Elements, or rows of equal shape if there are more dimensions.
    Array(Arc<[Value]>),
    /// A row. Also a range or a multirange, in a form of its own.
    Record(Arc<[Field]>),
}

/// Records all have one type, so each says what its fields are.
#[derive(Clone, Debug)]
pub struct Field {
    pub name: Text,
    pub ty: Type,
    pub value: Value,
}

impl Field {
    /// Numbers, dates and labels are all kept as integers, also in arrays, and several types as bytes. Records of unlike
    /// shapes must not be equal by that accident.
    fn comparand(&self) -> (&Value, Option<(u8, Option<Type>)>) {
        if !matches!(self.value, Value::Int(_) | Value::Bytes(_) | Value::Array(_)) {
            return (&self.value, None);
        }
        let ty = self.ty.element_or_self();
        let unit = match ty.category() {
            // Their own fields tell.
            _ if ty.is_record() => None,
            category @ (Category::DateTime | Category::Enumeration | Category::Other) => {
                Some((category as u8, Some(ty)))
            }
            category => Some((category as u8, None)),
        };
        (&self.value, unit)
    }
}

/// The binder has checked the types, so the wrong variant is a bug.
macro_rules! accessors {
    ($($name:ident -> $result:ty { $pattern:pat => $value:expr })*) => {$(
        #[inline]
        #[track_caller]
        pub fn $name(&self) -> $result {
            match self {
                $pattern => $value,
                other => panic!("{}() of {other:?}", stringify!($name)),
            }
        }
    )*};
}

impl Value {
    accessors! {
        bool -> bool { Value::Bool(value) => *value }
        int -> i64 { Value::Int(value) => *value }
        float -> f64 { Value::Float(value) => *value }
        numeric -> &Numeric { Value::Numeric(value) => value }
        text -> &str { Value::Text(value) | Value::Char(value) | Value::Caseless(value) => value }
        bytes -> &[u8] { Value::Bytes(value) => value }
        interval -> Interval { Value::Interval(value) => *value }
        json -> &Json { Value::Json(value) => value }
        array -> &[Value] { Value::Array(value) => value }
        record -> &[Field] { Value::Record(value) => value }
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    #[inline]
    pub fn non_null(&self) -> Option<&Value> {
        (!self.is_null()).then_some(self)
    }

    /// Values that are equal may yet be written differently, as 1.0 and 1.00 are.
    pub fn is_identical(&self, other: &Value) -> bool {
        match (self, other) {
            _ if self != other => false,
            (Value::Int(_) | Value::Text(_) | Value::Bytes(_), _) => true,
            (Value::Array(own), Value::Array(other)) => {
                own.iter().zip(other.iter()).all(|(own, other)| own.is_identical(other))
            }
            (Value::Record(own), Value::Record(other)) => own.iter().zip(other.iter()).all(|(own, other)| {
                own.name == other.name && own.ty == other.ty && own.value.is_identical(&other.value)
            }),
            (Value::Json(own), Value::Json(other)) => own.to_string() == other.to_string(),
            _ => format!("{self:?}") == format!("{other:?}"),
        }
    }

    /// `ROW(…)`. A recursive query could otherwise nest records without end.
    pub fn new_record(fields: Arc<[Field]>) -> Result<Value> {
        let record = Value::Record(fields);
        if record.record_depth() > MAX_RECORD_DEPTH {
            let message = format!("a record is nested more than {MAX_RECORD_DEPTH} levels deep");
            return Err(Error::new(code::STATEMENT_TOO_COMPLEX, message));
        }
        Ok(record)
    }

    fn record_depth(&self) -> usize {
        match self {
            Value::Array(elements) => paced(elements.iter()).map(Value::record_depth).max().unwrap_or(0),
            Value::Record(fields) => {
                1 + paced(fields.iter()).map(|field| field.value.record_depth()).max().unwrap_or(0)
            }
            _ => 0,
        }
    }

    /// Roughly how much memory this value keeps alive, for memory limits.
    pub fn size_bytes(&self) -> usize {
        size_of::<Value>()
            + match self {
                Value::Text(text) | Value::Char(text) | Value::Caseless(text) => text.len(),
                Value::Bytes(bytes) => bytes.len(),
                Value::Json(json) => json.size_bytes(),
                Value::Array(elements) => paced(elements.iter()).map(Value::size_bytes).sum(),
                Value::Record(fields) => {
                    let label_bytes = size_of::<Field>() - size_of::<Value>();
                    paced(fields.iter()).map(|field| label_bytes + field.value.size_bytes()).sum()
                }
                _ => 0,
            }
    }

    /// Orders values of different representations: NULL, and the fields of unlike records.
    fn rank(&self) -> u8 {
        match self {
            Value::Bool(_) => 0,
            Value::Int(_) => 1,
            Value::Float(_) => 2,
            Value::Numeric(_) => 3,
            Value::Text(_) => 4,
            Value::Char(_) => 5,
            Value::Bytes(_) => 6,
            Value::Interval(_) => 7,
            Value::Json(_) => 8,
            Value::Array(_) => 9,
            Value::Record(_) => 10,
            Value::Caseless(_) => 11,
            Value::Null => 12,
        }
    }
}

/// The length of each dimension; none for an empty array.
pub(crate) fn dimensions(mut array: &Value) -> Vec<usize> {
    let mut lengths = Vec::new();
    while let Value::Array(elements) = array {
        let Some(first) = elements.first() else { return Vec::new() };
        lengths.push(elements.len());
        array = first;
    }
    lengths
}

/// Checks that the result of integer arithmetic, None if it overflowed, fits its type.
#[inline]
pub(crate) fn integer(value: Option<i64>, ty: Type) -> Result<Value> {
    let fits = |value: &i64| match ty {
        Type::INT2 => i16::try_from(*value).is_ok(),
        Type::INT4 => i32::try_from(*value).is_ok(),
        _ => true,
    };
    value.filter(fits).map(Value::Int).ok_or_else(|| Error::out_of_range(ty))
}

pub(crate) fn unpadded(text: &str) -> &str {
    text.trim_end_matches(' ')
}

/// What a `citext` is compared as.
pub(crate) fn folded(text: &str) -> String {
    crate::collation::Letters::Unicode.lower(text)
}

#[inline(never)]
fn cmp_folded(left: &str, right: &str) -> Ordering {
    if left.is_ascii() && right.is_ascii() {
        let [left, right] = [left, right].map(|side| side.as_bytes().iter().map(u8::to_ascii_lowercase));
        return left.cmp(right);
    }
    folded(left).cmp(&folded(right))
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        governor::work_on_bytes(self.string_bytes());
        match (self, other) {
            (Value::Int(left), Value::Int(right)) => left.cmp(right),
            (Value::Text(left), Value::Text(right)) => left.cmp(right),
            (Value::Bool(left), Value::Bool(right)) => left.cmp(right),
            (Value::Float(left), Value::Float(right)) => float_order(*left).cmp(&float_order(*right)),
            (Value::Numeric(left), Value::Numeric(right)) => left.cmp(right),
            (Value::Char(left), Value::Char(right)) => unpadded(left).cmp(unpadded(right)),
            (Value::Caseless(left), Value::Caseless(right)) => cmp_folded(left, right),
            (Value::Bytes(left), Value::Bytes(right)) => left.cmp(right),
            (Value::Interval(left), Value::Interval(right)) => left.span().cmp(&right.span()),
            (Value::Json(left), Value::Json(right)) => left.cmp_documents(right),
            (Value::Array(_), Value::Array(_)) => {
                let shape = |array| Some(dimensions(array)).map(|lengths| (lengths.len(), lengths));
                paced(self.elements()).cmp(other.elements()).then_with(|| shape(self).cmp(&shape(other)))
            }
            (Value::Record(left), Value::Record(right)) => {
                left.iter().map(Field::comparand).cmp(right.iter().map(Field::comparand))
            }
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        governor::work_on_bytes(self.string_bytes());
        match self {
            Value::Null => state.write_u8(u8::MAX),
            Value::Bool(value) => value.hash(state),
            Value::Int(value) => value.hash(state),
            Value::Float(value) => float_order(*value).hash(state),
            Value::Numeric(value) => value.hash(state),
            Value::Text(value) => value.hash(state),
            Value::Char(value) => unpadded(value).hash(state),
            Value::Caseless(value) => folded(value).hash(state),
            Value::Bytes(value) => value.hash(state),
            Value::Interval(value) => value.span().hash(state),
            Value::Json(value) => value.hash(state),
            Value::Array(elements) => elements.hash(state),
            Value::Record(fields) => fields.iter().for_each(|field| field.value.hash(state)),
        }
    }
}

macro_rules! conversions {
    ($($from:ty => $variant:ident),*) => {$(
        impl From<$from> for Value {
            #[inline]
            fn from(value: $from) -> Value {
                Value::$variant(value.into())
            }
        }
    )*};
}

conversions!(bool => Bool, i16 => Int, i32 => Int, u32 => Int, i64 => Int, f64 => Float, Numeric => Numeric);
conversions!(&str => Text, String => Text, Text => Text, &[u8] => Bytes, Vec<u8> => Bytes);
conversions!(Interval => Interval, Json => Json, Vec<Value> => Array);

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        value.map_or(Value::Null, Into::into)
    }
}

/// Collects a one-dimensional array.
impl<T: Into<Value>> FromIterator<T> for Value {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Value {
        Value::Array(paced(elements).map(Into::into).collect())
    }
}
