//! Tells a transaction which statement is running, and with what values, so that it can learn what follows.

use std::hash::BuildHasher;

use transaction::{Transaction, Values};
use types::Value;

use super::{Call, Session};

/// Of a statement's parameters, or a row's columns, only so many are looked at.
const MOST_VALUES: usize = 24;
/// Longer text is seldom part of a key.
const LONGEST_VALUE: usize = 64;

impl Session {
    pub(super) fn predict_from_statement(&self, call: Call<'_>, is_alone: bool, transaction: &Transaction) {
        // The same text names other tables in another database, and is followed by COMMIT if it runs alone.
        let statement = (call.statement.fingerprint, self.context.database, is_alone);
        let statement = foldhash::fast::FixedState::default().hash_one(statement);
        transaction.predict_from_statement(statement, |values| encode(call.parameters, values));
    }
}

pub(super) fn predict_from_row(row: &[Value], transaction: &Transaction) {
    transaction.predict_from_row(|values| encode(row, values));
}

fn encode(row: &[Value], values: &mut Values) {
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
