//! `bit` and `bit varying`. A value is held as the text of its digits, which sorts as PostgreSQL sorts the bits.

use crate::binary::{malformed, take_i32};
use crate::large::check_size;
use crate::{Cast, Coercion, Error, Result, Type, Value, code};

/// Reads binary digits, or hexadecimal ones after an `x`.
pub(crate) fn parse(input: &str) -> Result<Value> {
    let (digits, radix, name) = match input.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 16u32, "hexadecimal"),
        None => (input.strip_prefix(['b', 'B']).unwrap_or(input), 2, "binary"),
    };
    let mut bits = String::new();
    for digit in digits.chars() {
        let invalid = || {
            Error::new(code::INVALID_TEXT_REPRESENTATION, format!("\"{digit}\" is not a valid {name} digit"))
        };
        let number = digit.to_digit(radix).ok_or_else(invalid)?;
        bits.extend((0..radix.ilog2()).rev().map(|place| digit_of(number >> place & 1 == 1)));
    }
    Ok(bits.into())
}

pub(crate) fn digit_of(is_set: bool) -> char {
    if is_set { '1' } else { '0' }
}

pub(crate) fn read(input: &mut &[u8]) -> Result<Value> {
    let length = usize::try_from(take_i32(input)?).map_err(|_| malformed())?;
    let bytes = input.split_off(..length.div_ceil(8)).ok_or_else(malformed)?;
    check_size(length, 1)?;
    let bit = |place: usize| digit_of(bytes[place / 8] << (place % 8) & 0x80 != 0);
    Ok(governor::paced(0..length).map(bit).collect::<String>().into())
}

pub(crate) fn write(bits: &str, out: &mut Vec<u8>) {
    out.extend((bits.len() as i32).to_be_bytes());
    let byte = |digits: &[u8]| {
        digits.iter().enumerate().map(|(place, digit)| (digit & 1) << (7 - place)).sum::<u8>()
    };
    out.extend(governor::paced(bits.as_bytes().chunks(8)).map(byte));
}

/// Only an explicit cast pads or cuts.
pub(crate) fn fit(bits: &str, length: usize, cast: &Cast) -> Result<Value> {
    let (is_fixed, ty) =
        (cast.to.element_or_self() == Type::BIT, cast.to.element_or_self().format(cast.modifier));
    match cast.coercion {
        _ if bits.len() == length || bits.len() < length && !is_fixed => Ok(bits.into()),
        Coercion::Explicit => {
            check_size(length, 1)?;
            Ok((bits[..length.min(bits.len())].to_owned() + &"0".repeat(length.saturating_sub(bits.len())))
                .into())
        }
        _ if is_fixed => {
            let message = format!("bit string length {} does not match type {ty}", bits.len());
            Err(Error::new(code::STRING_DATA_LENGTH_MISMATCH, message))
        }
        _ => {
            Err(Error::new(code::STRING_DATA_RIGHT_TRUNCATION, format!("bit string too long for type {ty}")))
        }
    }
}

/// The lowest bits of a number, or all of them with the sign repeated before.
pub(crate) fn from_integer(number: i64, length: usize) -> Result<Value> {
    check_size(length, 1)?;
    let bit = |place: usize| digit_of(number >> place.min(63) & 1 == 1);
    Ok(governor::paced((0..length).rev()).map(bit).collect::<String>().into())
}

pub(crate) fn to_integer(bits: &str, ty: Type) -> Result<Value> {
    if bits.len() > 8 * ty.length() as usize {
        return Err(Error::out_of_range(ty));
    }
    let number = u64::from_str_radix(bits, 2).unwrap_or(0);
    Ok(if ty == Type::INT4 { (number as i32).into() } else { (number as i64).into() })
}
