//! The keys that a large load leaves for a deferred check of a foreign key.

use std::collections::BTreeSet;

use protocol::row::Cell;
use types::{Type, Value};

/// Values of a foreign key, as their cells one after another.
pub struct PackedKeys {
    types: Vec<Type>,
    cells: Vec<u8>,
}

impl PackedKeys {
    pub fn new(types: Vec<Type>) -> PackedKeys {
        PackedKeys { types, cells: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.cells.capacity()
    }

    pub fn shrink_to_fit(&mut self) {
        self.cells.shrink_to_fit();
    }

    pub fn push(&mut self, values: &[Value]) {
        let mut scratch = Vec::new();
        values.iter().for_each(|value| value.to_cell(&mut scratch).write(&mut self.cells));
    }

    pub fn add_to(&self, keys: &mut BTreeSet<Vec<Value>>) -> types::Result<()> {
        let mut rest = &self.cells[..];
        while !rest.is_empty() {
            governor::work(1);
            let mut values = Vec::with_capacity(self.types.len());
            for &ty in &self.types {
                values.push(Value::from_cell(Cell::take(&mut rest).expect("it was written whole"), ty)?);
            }
            keys.insert(values);
        }
        Ok(())
    }
}
