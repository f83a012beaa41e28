//! DISTINCT: the first row for each value of the keys, in the order of the input.

use context::failure::Outcome;
use planner::expression::Slot;
use planner::plan::Plan;
use protocol::HashSet;
use types::Value;

use super::sorter::Sorter;
use crate::Execution;

impl Execution<'_> {
    /// Once the keys seen fill their memory, rows with other keys are numbered and set aside.
    pub(crate) async fn distinct(&self, keys: &[Slot], input: &Plan) -> Outcome<()> {
        let (mut cursor, mut seen, mut key) = (self.open(input), HashSet::default(), Vec::new());
        let (mut memory, mut overflow, mut number) = (self.reservation(), None, 0);
        let (sorted_key, mut leading_type) = (self.key_that_postgresql_sorts_by(keys, input), None);
        while cursor.next().await? {
            self.require_like_records(sorted_key, &mut leading_type)?;
            key.clear();
            self.save(keys, &mut key);
            if seen.contains(&key) {
                continue;
            }
            if overflow.is_none() && !memory.is_full() {
                memory.add_row(&key)?;
                seen.insert(key.clone());
                self.emit().await;
                continue;
            }
            number += 1;
            let rows = overflow
                .get_or_insert_with(|| self.sorter_by_first(keys.len(), keys.len() + 1 + input.live.len()));
            rows.push(key.drain(..).chain([Value::Int(number)]), &input.live)?;
        }
        drop((seen, memory));
        let Some(overflow) = overflow else { return Ok(()) };
        let firsts = self.first_of_each(overflow, keys.len(), 1 + input.live.len())?;
        Box::pin(self.emit_sorted(firsts, &input.live)).await
    }

    /// Of rows that are `columns` of key and `width` more, the first of each key, to be ordered by their numbers.
    fn first_of_each(&self, rows: Sorter, columns: usize, width: usize) -> Outcome<Sorter<'_>> {
        let (mut rows, mut firsts, mut last) =
            (rows.finish()?, self.sorter_by_first(1, width), None::<Vec<Value>>);
        while let Some((key, rest)) = rows.row().map(|row| row.split_at(columns)) {
            if last.as_deref() != Some(key) {
                last = Some(key.to_vec());
                firsts.push(rest.iter().cloned(), &[])?;
            }
            rows.advance()?;
        }
        Ok(firsts)
    }
}
