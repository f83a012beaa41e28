//! Shows a transaction the values that a statement has, so that it can learn which keys follow from them.

use transaction::{Transaction, Values};
use types::Value;

/// Of a statement's parameters, or a row's columns, only so many are looked at.
const MOST_VALUES: usize = 24;
/// Longer text is seldom part of a key.
const LONGEST_VALUE: usize = 64;

pub fn predict_from_row(row: &[Value], transaction: &Transaction) {
    transaction.predict_from_row(|values| encode(row, values));
}

pub fn encode(row: &[Value], values: &mut Values) {
    for value in row.iter().take(MOST_VALUES) {
        let may_be_in_a_key = match value {
            Value::Int(_) => true,
            Value::Text(text) => text.len() <= LONGEST_VALUE,
            Value::Bytes(bytes) => bytes.len() <= LONGEST_VALUE,
            _ => false,
        };
        values.push_with(|out| {
            if may_be_in_a_key {
                types::key::encode(value, out);
            }
        });
    }
}
