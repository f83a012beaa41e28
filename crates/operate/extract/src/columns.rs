//! Rows gathered column by column, and written as one Parquet file.
//!
//! Invariant: no value is rounded or dropped. A type that Parquet lacks is written as PostgreSQL's text for it, and a
//! value that does not fit its column's Parquet type is an error.

use crate::schema::{Schema, decode, plain};
use anyhow::{Context, Result};
use catalog::{Column, Table};
use parquet::basic::{Compression, LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::data_type::{
    BoolType, ByteArray, ByteArrayType, DoubleType, FixedLenByteArray, FixedLenByteArrayType, FloatType,
    Int32Type, Int64Type,
};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type as Field;
use std::sync::Arc;
use types::calendar::{DAY, UNIX_EPOCH};
use types::{Type, Value};

/// The most digits that engines read in a decimal, which then has 16 bytes, as a UUID has.
const DECIMAL_DIGITS: i32 = 38;
const FIXED_BYTES: i32 = 16;

/// How a column's values are written.
#[derive(Clone, Copy)]
enum Form {
    Boolean,
    Integer { bits: i8 },
    Float,
    Double,
    Decimal { precision: i32, scale: i32 },
    Date,
    Time,
    Timestamp { is_utc: bool },
    Uuid,
    Bytes,
    Json,
    Text,
}

enum Values {
    Boolean(Vec<bool>),
    Int32(Vec<i32>),
    Int64(Vec<i64>),
    Float(Vec<f32>),
    Double(Vec<f64>),
    Fixed(Vec<FixedLenByteArray>),
    Bytes(Vec<ByteArray>),
}

struct Gathered {
    form: Form,
    /// Those that are not null.
    values: Values,
    /// For each row, 1 if it has a value: Parquet's definition level.
    is_present: Vec<i16>,
}

/// The rows of one file.
pub struct Columns<'a> {
    schema: &'a Schema,
    table: &'a Table,
    columns: Vec<Gathered>,
    pub rows: u64,
    /// About how much memory they take.
    pub bytes: usize,
}

impl Form {
    fn of(column: &Column) -> Form {
        match column.ty {
            Type::BOOL => Form::Boolean,
            Type::INT2 => Form::Integer { bits: 16 },
            Type::INT4 => Form::Integer { bits: 32 },
            Type::INT8 | Type::OID => Form::Integer { bits: 64 },
            Type::FLOAT4 => Form::Float,
            Type::FLOAT8 => Form::Double,
            Type::NUMERIC => match column.ty.unpack(column.modifier) {
                (Some(precision @ ..=DECIMAL_DIGITS), Some(scale)) if (0..=precision).contains(&scale) => {
                    Form::Decimal { precision, scale }
                }
                _ => Form::Text,
            },
            Type::DATE => Form::Date,
            Type::TIME => Form::Time,
            Type::TIMESTAMP => Form::Timestamp { is_utc: false },
            Type::TIMESTAMPTZ => Form::Timestamp { is_utc: true },
            Type::UUID => Form::Uuid,
            Type::BYTEA => Form::Bytes,
            Type::JSON | Type::JSONB => Form::Json,
            _ => Form::Text,
        }
    }

    fn types(self) -> (Physical, Option<LogicalType>) {
        match self {
            Form::Boolean => (Physical::BOOLEAN, None),
            Form::Integer { bits: 64 } => (Physical::INT64, None),
            Form::Integer { bits } => (Physical::INT32, Some(LogicalType::integer(bits, true))),
            Form::Float => (Physical::FLOAT, None),
            Form::Double => (Physical::DOUBLE, None),
            Form::Decimal { precision, scale } => {
                (Physical::FIXED_LEN_BYTE_ARRAY, Some(LogicalType::decimal(scale, precision)))
            }
            Form::Date => (Physical::INT32, Some(LogicalType::Date)),
            Form::Time => (Physical::INT64, Some(LogicalType::time(false, TimeUnit::MICROS))),
            Form::Timestamp { is_utc } => {
                (Physical::INT64, Some(LogicalType::timestamp(is_utc, TimeUnit::MICROS)))
            }
            Form::Uuid => (Physical::FIXED_LEN_BYTE_ARRAY, Some(LogicalType::Uuid)),
            Form::Bytes => (Physical::BYTE_ARRAY, None),
            Form::Json => (Physical::BYTE_ARRAY, Some(LogicalType::Json)),
            Form::Text => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
        }
    }

    fn field(self, name: &str) -> Result<Arc<Field>> {
        let (physical, logical) = self.types();
        let mut field = Field::primitive_type_builder(name, physical).with_logical_type(logical);
        if physical == Physical::FIXED_LEN_BYTE_ARRAY {
            field = field.with_length(FIXED_BYTES);
        }
        if let Form::Decimal { precision, scale } = self {
            field = field.with_precision(precision).with_scale(scale);
        }
        Ok(Arc::new(field.with_repetition(Repetition::OPTIONAL).build()?))
    }
}

/// Moves a date or a timestamp from 2000, where ours count from, to 1970. Parquet has no infinity, so that becomes
/// plus or minus `largest`, which DuckDB reads as infinity again. `None` if a finite value does not fit.
fn since_1970(value: i64, unix_epoch: i64, largest: i64) -> Option<i64> {
    match value {
        _ if value >= largest => Some(largest),
        _ if value <= -largest => Some(-largest),
        _ => value.checked_sub(unix_epoch).filter(|moved| *moved < largest),
    }
}

impl Gathered {
    fn new(form: Form) -> Gathered {
        let values = match form.types().0 {
            Physical::BOOLEAN => Values::Boolean(Vec::new()),
            Physical::INT32 => Values::Int32(Vec::new()),
            Physical::INT64 => Values::Int64(Vec::new()),
            Physical::FLOAT => Values::Float(Vec::new()),
            Physical::DOUBLE => Values::Double(Vec::new()),
            Physical::FIXED_LEN_BYTE_ARRAY => Values::Fixed(Vec::new()),
            _ => Values::Bytes(Vec::new()),
        };
        Gathered { form, values, is_present: Vec::new() }
    }

    /// Returns about how much memory that took, or `None` if Parquet has no such value.
    fn push(&mut self, value: &Value, ty: Type, schema: &Schema) -> Result<Option<usize>> {
        self.is_present.push(i16::from(!value.is_null()));
        if value.is_null() {
            return Ok(Some(size_of::<i16>()));
        }
        let fixed = |bytes: &[u8]| FixedLenByteArray::from(bytes.to_vec());
        Ok(match (&mut self.values, self.form) {
            (Values::Boolean(all), _) => append(all, Some(value.bool())),
            (Values::Int32(all), Form::Date) => append(
                all,
                since_1970(value.int(), UNIX_EPOCH / DAY, i32::MAX.into()).map(|days| days as i32),
            ),
            (Values::Int32(all), _) => append(all, value.int().try_into().ok()),
            (Values::Int64(all), Form::Timestamp { .. }) => {
                append(all, since_1970(value.int(), UNIX_EPOCH, i64::MAX))
            }
            // Parquet's day ends before 24:00.
            (Values::Int64(all), Form::Time) => append(all, Some(value.int()).filter(|time| *time < DAY)),
            (Values::Int64(all), _) => append(all, Some(value.int())),
            (Values::Float(all), _) => append(all, Some(value.float() as f32)),
            (Values::Double(all), _) => append(all, Some(value.float())),
            (Values::Fixed(all), Form::Decimal { scale, .. }) => {
                let parts = value.numeric().round(scale).map_err(plain)?.to_parts();
                let unscaled = parts.filter(|(_, own_scale)| i32::from(*own_scale) == scale);
                append(all, unscaled.map(|(mantissa, _)| fixed(&mantissa.to_be_bytes())))
            }
            (Values::Fixed(all), _) => append(all, Some(fixed(value.bytes()))),
            (Values::Bytes(all), form) => {
                let bytes = match form {
                    Form::Bytes => value.bytes().to_vec(),
                    _ => types::to_text(value, ty, schema).map_err(plain)?.into_bytes(),
                };
                let length = bytes.capacity();
                append(all, Some(bytes.into())).map(|size| size + length)
            }
        })
    }
}

fn append<T>(all: &mut Vec<T>, value: Option<T>) -> Option<usize> {
    all.push(value?);
    Some(size_of::<T>() + size_of::<i16>())
}

impl<'a> Columns<'a> {
    pub fn new(schema: &'a Schema, table: &'a Table) -> Columns<'a> {
        let columns = table.visible().map(|(_, column)| Gathered::new(Form::of(column))).collect();
        Columns { schema, table, columns, rows: 0, bytes: 0 }
    }

    pub fn push(&mut self, stored: &[u8]) -> Result<()> {
        let mut columns = self.columns.iter_mut();
        self.rows += 1;
        decode(self.table, stored, |column, value| {
            let gathered = columns.next().expect("each visible column is gathered");
            self.bytes += gathered.push(&value, column.ty, self.schema)?.with_context(|| {
                let text = types::to_text(&value, column.ty, self.schema).unwrap_or_default();
                format!("Parquet cannot hold the {text} in {}.{}", self.table.name, column.name)
            })?;
            Ok(())
        })
    }

    /// A file with one row group.
    pub fn into_file(self) -> Result<Vec<u8>> {
        let names = self.table.visible().map(|(_, column)| &column.name);
        let fields = names.zip(&self.columns).map(|(name, column)| column.form.field(name));
        let root = Field::group_type_builder(&self.table.name)
            .with_fields(fields.collect::<Result<_>>()?)
            .build()?;
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let mut file = SerializedFileWriter::new(Vec::new(), Arc::new(root), Arc::new(properties))?;
        let mut group = file.next_row_group()?;
        for Gathered { values, is_present, .. } in self.columns {
            let mut writer = group.next_column()?.expect("the file has a field for each column");
            let levels = Some(&is_present[..]);
            match values {
                Values::Boolean(all) => writer.typed::<BoolType>().write_batch(&all, levels, None),
                Values::Int32(all) => writer.typed::<Int32Type>().write_batch(&all, levels, None),
                Values::Int64(all) => writer.typed::<Int64Type>().write_batch(&all, levels, None),
                Values::Float(all) => writer.typed::<FloatType>().write_batch(&all, levels, None),
                Values::Double(all) => writer.typed::<DoubleType>().write_batch(&all, levels, None),
                Values::Fixed(all) => writer.typed::<FixedLenByteArrayType>().write_batch(&all, levels, None),
                Values::Bytes(all) => writer.typed::<ByteArrayType>().write_batch(&all, levels, None),
            }?;
            writer.close()?;
        }
        group.close()?;
        Ok(file.into_inner()?)
    }
}
