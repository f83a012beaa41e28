//! What the SQL standard says of a type and its modifier, as `information_schema` shows it.

use crate::Type;

/// Each is `None` where it does not apply to the type, or the modifier leaves it open.
#[derive(Default)]
pub struct Measures {
    /// In characters, or in bits.
    pub length: Option<i32>,
    pub octets: Option<i32>,
    pub precision: Option<i32>,
    pub radix: Option<i32>,
    pub scale: Option<i32>,
    /// Of a second.
    pub fraction_digits: Option<i32>,
}

impl Measures {
    pub fn of(oid: u32, modifier: i32) -> Measures {
        let Some(ty) = Type::from_oid(oid) else { return Measures::default() };
        let ((limit, scale), none) = (ty.unpack(modifier), Measures::default());
        let binary = |bits: u32, scale| Measures {
            precision: Some(bits as i32),
            radix: Some(2),
            scale,
            ..Measures::default()
        };
        match ty {
            Type::VARCHAR | Type::BPCHAR => Measures {
                length: limit,
                octets: Some(limit.map_or(1 << 30, |limit| limit.saturating_mul(4))),
                ..none
            },
            Type::TEXT => Measures { octets: Some(1 << 30), ..none },
            Type::BIT | Type::VARBIT => Measures { length: limit, ..none },
            Type::NUMERIC => Measures { precision: limit, radix: Some(10), scale, ..none },
            Type::FLOAT4 => binary(f32::MANTISSA_DIGITS, None),
            Type::FLOAT8 => binary(f64::MANTISSA_DIGITS, None),
            Type::INT2 | Type::INT4 | Type::INT8 => binary(8 * ty.length() as u32, Some(0)),
            Type::DATE => Measures { fraction_digits: Some(0), ..none },
            Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ | Type::INTERVAL => {
                Measures { fraction_digits: Some(limit.filter(|&digits| digits <= 6).unwrap_or(6)), ..none }
            }
            _ => none,
        }
    }
}

/// The name that tells a routine from its namesakes. Where that would be too long, the oid stays whole.
pub fn nameconcatoid(name: &str, oid: u32) -> String {
    const LONGEST_NAME_BYTES: usize = 63;
    let suffix = format!("_{oid}");
    format!("{}{suffix}", &name[..name.floor_char_boundary(LONGEST_NAME_BYTES - suffix.len())])
}
