//! The *outline* of some changes is the same changes, with only the length of each very long row.
//!
//! A stream is in order, so a row of 40 MB would hold up every later epoch while it travels. Checkers and caches have
//! no use for such a row, and storage fetches it beside its stream. So they all subscribe to outlines.
//!
//! An outlined row is a `Put` of its length, and then an empty `Extend`, which no real row has. Whether a row is
//! outlined depends on that row alone, so all routers give the same bytes, however their shards are bounded.

use crate::{Change, Changes, ChangesBuilder, Operation};

/// A row with fewer `Extend`s than this travels faster than a subscriber could ask for it.
const LEAST_EXTENSIONS: usize = 4;

impl Changes {
    /// `None` if they have no very long row, and so are their own outline.
    pub fn outline(&self) -> Option<Changes> {
        Changes::outline_of(|| self.iter())
    }

    /// The same for changes that are not in one block.
    pub fn outline_of<'a, I: Iterator<Item = Change<'a>>>(changes: impl Fn() -> I) -> Option<Changes> {
        let mut extensions = 0;
        changes().find(|change| {
            extensions = if change.operation.is_extension() { extensions + 1 } else { 0 };
            extensions == LEAST_EXTENSIONS
        })?;
        let (mut changes, mut outline) = (changes().peekable(), ChangesBuilder::default());
        let mut pieces = Vec::new();
        while let Some(first) = changes.next() {
            pieces.push(first);
            pieces.extend(std::iter::from_fn(|| changes.next_if(|it| it.operation.is_extension())));
            if pieces.len() > LEAST_EXTENSIONS {
                let length: u64 = pieces.drain(..).map(|piece| row_bytes(piece).len() as u64).sum();
                outline.push(Change { operation: Operation::Put(&length.to_le_bytes()), ..first });
                outline.push(Change { operation: Operation::Extend(&[]), ..first });
            }
            pieces.drain(..).for_each(|piece| outline.push(piece));
        }
        Some(outline.finish())
    }

    /// The length of all the rows that an outline leaves out. It is zero only if the changes are whole.
    pub fn omitted_bytes(&self) -> u64 {
        let (mut previous, mut sum) = (&[][..], 0u64);
        for change in self.iter() {
            if change.operation == Operation::Extend(&[]) {
                sum = sum.saturating_add(previous.try_into().map_or(1, u64::from_le_bytes));
            }
            previous = row_bytes(change);
        }
        sum
    }
}

impl Operation<'_> {
    /// Whether streams carry only the length of this row.
    pub fn is_outlined(row: &[u8], piece_bytes: usize) -> bool {
        row.len().div_ceil(piece_bytes) > LEAST_EXTENSIONS
    }

    pub fn is_extension(self) -> bool {
        matches!(self, Operation::Extend(_))
    }
}

fn row_bytes(change: Change<'_>) -> &[u8] {
    match change.operation {
        Operation::Put(piece) | Operation::Load(piece) | Operation::Extend(piece) => piece,
        _ => &[],
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AttemptId;

    fn rows(lengths: &[usize]) -> Changes {
        let pieces = lengths.iter().flat_map(|length| Operation::put_in_pieces(&[7; 100][..*length], 10));
        pieces.map(|operation| Change { key: b"k", attempt: AttemptId::default(), operation }).collect()
    }

    #[test]
    fn only_rows_of_many_pieces_are_left_out() {
        assert_eq!(rows(&[0, 10, 40]).outline(), None);
        let whole = rows(&[100, 3, 40, 41]);
        let outline = whole.outline().unwrap();
        assert_eq!((whole.omitted_bytes(), outline.omitted_bytes()), (0, 141));
        assert_eq!(outline.iter().count(), 2 + 1 + 4 + 2);
    }
}
