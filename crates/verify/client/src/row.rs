//! One row of a result, borrowed from the receive buffer.

/// A prepared statement's rows are binary, and a simple query's are text.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub(crate) body: &'a [u8],
    pub(crate) binary: bool,
}

impl<'a> Row<'a> {
    /// `None` for NULL, and for a column that is absent or no integer.
    pub fn integer(&self, column: usize) -> Option<i64> {
        if !self.binary {
            return self.text(column)?.parse().ok();
        }
        match *self.bytes(column)? {
            [a, b] => Some(i16::from_be_bytes([a, b]).into()),
            [a, b, c, d] => Some(i32::from_be_bytes([a, b, c, d]).into()),
            ref bytes => Some(i64::from_be_bytes(bytes.try_into().ok()?)),
        }
    }

    pub fn text(&self, column: usize) -> Option<&'a str> {
        std::str::from_utf8(self.bytes(column)?).ok()
    }

    pub fn columns(&self) -> usize {
        self.body.first_chunk().map_or(0, |count| u16::from_be_bytes(*count).into())
    }

    fn bytes(&self, column: usize) -> Option<&'a [u8]> {
        let mut rest = self.body.get(2..)?;
        let mut value = None;
        for _ in 0..=column {
            let (length, tail) = rest.split_first_chunk()?;
            (value, rest) = match usize::try_from(i32::from_be_bytes(*length)) {
                Ok(length) => (Some(tail.get(..length)?), &tail[length..]),
                Err(_) => (None, tail),
            };
        }
        value
    }
}
