//! Operators and functions on bit strings.

use super::count;
use super::function::Table;
use crate::bits::digit_of;
use crate::large::check_size;
use crate::{Error, Result, Value, code};

pub(super) fn define(table: &mut Table) {
    table.scalar("&(bit, bit) bit", |sides, _| combine(sides, "AND", |left, right| left & right));
    table.scalar("|(bit, bit) bit", |sides, _| combine(sides, "OR", |left, right| left | right));
    table.scalar("#(bit, bit) bit", |sides, _| combine(sides, "XOR", |left, right| left ^ right));
    table.scalar("~(bit) bit", |bits, _| {
        Ok(bits[0].text().chars().map(|bit| digit_of(bit == '0')).collect::<String>().into())
    });
    table.scalar("<<(bit, int4) bit", |all, _| Ok(shifted_left(all[0].text(), all[1].int())));
    table.scalar(">>(bit, int4) bit", |all, _| Ok(shifted_left(all[0].text(), -all[1].int())));
    table.scalar("||(varbit, varbit) varbit", |sides, _| {
        check_size(1, sides[0].text().len() + sides[1].text().len())?;
        Ok([sides[0].text(), sides[1].text()].concat().into())
    });
    table.scalar("length,bit_length(bit) int4", |bits, _| Ok(count(bits[0].text().len())));
    table.scalar("octet_length(bit) int4", |bits, _| Ok(count(bits[0].text().len().div_ceil(8))));
    table.scalar("bit_count(bit) int8", |bits, _| Ok(count(bits[0].text().matches('1').count())));
    table.scalar("position(bit, bit) int4", |all, _| {
        let found = all[0].text().find(all[1].text()).filter(|_| !all[0].text().is_empty());
        Ok(count(found.map_or(0, |place| place + 1)))
    });
    table.scalar("substring(bit, int4, int4?) bit", |all, _| {
        let (bits, start) = (all[0].text(), all[1].int() - 1);
        let end = match all.get(2).map(Value::int) {
            Some(..0) => {
                return Err(Error::new(code::SUBSTRING_ERROR, "negative substring length not allowed"));
            }
            length => length.map_or(i64::MAX, |length| start + length),
        };
        let [start, end] = [start, end].map(|place| place.clamp(0, bits.len() as i64) as usize);
        Ok(bits[start..end].into())
    });
    table.scalar("get_bit(bit, int4) int4", |all, _| {
        Ok(count((all[0].text().as_bytes()[place(all)?] == b'1').into()))
    });
    table.scalar("set_bit(bit, int4, int4) bit", |all, _| {
        let (mut bits, place) = (all[0].text().to_owned(), place(all)?);
        match all[2].int() {
            new @ (0 | 1) => bits.replace_range(place..=place, &new.to_string()),
            _ => return Err(Error::invalid_parameter("new bit must be 0 or 1")),
        }
        Ok(bits.into())
    });
}

pub(super) fn combine(sides: &[Value], name: &str, operation: fn(bool, bool) -> bool) -> Result<Value> {
    let (left, right) = (sides[0].text(), sides[1].text());
    if left.len() != right.len() {
        let message = format!("cannot {name} bit strings of different sizes");
        return Err(Error::new(code::STRING_DATA_LENGTH_MISMATCH, message));
    }
    let pairs = left.chars().zip(right.chars());
    Ok(pairs.map(|(left, right)| digit_of(operation(left == '1', right == '1'))).collect::<String>().into())
}

fn shifted_left(bits: &str, distance: i64) -> Value {
    let lost = bits.len().min(distance.unsigned_abs() as usize);
    let zeros = "0".repeat(lost);
    if distance < 0 { zeros + &bits[..bits.len() - lost] } else { bits[lost..].to_owned() + &zeros }.into()
}

/// The second argument, as a place in the first.
fn place(arguments: &[Value]) -> Result<usize> {
    let (length, index) = (arguments[0].text().len() as i64, arguments[1].int());
    let message = || format!("bit index {index} out of valid range (0..{})", length - 1);
    (0..length)
        .contains(&index)
        .then_some(index as usize)
        .ok_or_else(|| Error::new(code::ARRAY_SUBSCRIPT_ERROR, message()))
}
