//! Reads COPY's data, and tells where in it an error is.

use catalog::Column;
use types::{Cast, Coercion, Environment, Error, Result, Value, code};

use super::{Endings, Format, SIGNATURE, Style, bad_data};

const USUAL_FIELD_BYTES: usize = 256;
/// An error shows this much of the field or the line that caused it.
const SHOWN_BYTES: usize = 100;
const LONGEST_ROW_BYTES: usize = 64 << 20;
const BINARY_TRAILER: &[u8] = b"\xff\xff";

/// Makes rows of data that arrives in pieces of any size.
pub struct Decoder<'a> {
    format: &'a Format,
    table: &'a str,
    /// How many lines of the data have been used, or in binary how many rows.
    lines: u64,
    /// The length of the latest row's line, without its ending. A binary row has no line.
    pub line_bytes: usize,
    columns: Vec<&'a Column>,
    buffer: Vec<u8>,
    /// How much of the buffer has been used.
    used: usize,
    /// A row that was cut short is not tried again until the buffer is this long.
    awaited: usize,
    expects_header: bool,
    is_complete: bool,
    saw_end: bool,
    endings: Endings,
}

impl<'a> Decoder<'a> {
    pub fn new(format: &'a Format, table: &'a str, columns: Vec<&'a Column>) -> Decoder<'a> {
        let expects_header = format.header || format.is_binary();
        Decoder {
            format,
            table,
            lines: 0,
            line_bytes: 0,
            columns,
            buffer: Vec::new(),
            used: 0,
            awaited: 0,
            expects_header,
            is_complete: false,
            saw_end: false,
            endings: Endings::default(),
        }
    }

    /// `None` says that there is no more.
    pub fn feed(&mut self, data: Option<&[u8]>) -> Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.used));
        if self.buffer.len() > LONGEST_ROW_BYTES {
            return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "a row of COPY data is longer than 64 MiB"));
        }
        self.is_complete = data.is_none();
        match data {
            _ if self.saw_end && !self.format.is_binary() => {}
            Some(data) if let Some(encoding) = &self.format.encoding => {
                self.keep(encoding.decode(data)?.as_bytes())
            }
            Some(data) => self.keep(data),
            None if !self.format.is_binary() && self.buffer.last().is_some_and(|&last| last != b'\n') => {
                self.buffer.push(b'\n');
                self.endings.has_own_newline = true;
            }
            None => {}
        }
        Ok(())
    }

    /// Asks for the memory first, since a row that never ends would meet no other checkpoint.
    fn keep(&mut self, data: &[u8]) {
        let (needed, capacity) = (self.buffer.len() + data.len(), self.buffer.capacity());
        let wanted = if needed > capacity { needed.max(2 * capacity) } else { capacity };
        governor::reserve(wanted - capacity);
        self.buffer.reserve_exact(wanted - self.buffer.len());
        self.buffer.extend_from_slice(data);
    }

    /// Adds to an error that it is about the latest row.
    pub fn in_last_row(&self, error: Error) -> Error {
        self.located(error, self.lines, "")
    }

    /// Likewise for a field of the row that is being read.
    fn in_field(&self, error: Error, column: &Column, field: &[u8]) -> Error {
        let shown = String::from_utf8_lossy(&field[..field.len().min(SHOWN_BYTES)]).replace('\0', "");
        let shown = if self.format.is_binary() { String::new() } else { format!(": \"{shown}\"") };
        self.located(error, self.lines + 1, &format!(", column {}{shown}", column.name))
    }

    #[cold]
    fn located(&self, mut error: Error, line: u64, more: &str) -> Error {
        error.context.get_or_insert_with(|| format!("COPY {}, line {line}{more}", self.table));
        error
    }

    /// Whether there was a whole row, which is then in `row`.
    pub fn next_row(&mut self, row: &mut Vec<Value>, environment: &dyn Environment) -> Result<bool> {
        self.take_row(row, environment).map_err(|error| self.located(error, self.lines + 1, ""))
    }

    fn take_row(&mut self, row: &mut Vec<Value>, environment: &dyn Environment) -> Result<bool> {
        while !self.saw_end
            && self.used < self.buffer.len()
            && (self.is_complete || self.buffer.len() >= self.awaited)
        {
            let mut input = &self.buffer[self.used..];
            self.saw_end = self.is_at_end(input);
            row.clear();
            let is_whole = match self.format.style {
                _ if self.saw_end => break,
                Style::Binary if self.expects_header => binary_header(&mut input)?,
                Style::Binary => self.binary_row(&mut input, row, environment)?,
                _ => self.line(&mut input, row, environment)?,
            };
            if !is_whole {
                // It must be tried once more before `feed` takes all that has arrived for one row.
                self.awaited = (2 * (self.buffer.len() - self.used)).min(LONGEST_ROW_BYTES + 1);
                return if self.is_complete {
                    Err(bad_data("COPY data ends in the middle of a row"))
                } else {
                    Ok(false)
                };
            }
            let taken = &self.buffer[self.used..self.buffer.len() - input.len()];
            if !self.format.is_binary() {
                self.line_bytes = taken.len().saturating_sub(1 + usize::from(taken.ends_with(b"\r\n")));
            }
            self.lines += match self.format.style {
                Style::Binary if self.expects_header => 0,
                // A field in quotes may span lines.
                Style::Csv => taken.iter().filter(|&&byte| byte == b'\n').count().max(1) as u64,
                _ => 1,
            };
            (self.used, self.awaited) = (self.buffer.len() - input.len(), 0);
            if !std::mem::take(&mut self.expects_header) {
                return Ok(true);
            }
        }
        let lacks_header = self.expects_header && (self.saw_end || self.is_complete);
        if lacks_header && self.format.is_binary() {
            return Err(bad_data("COPY file signature not recognized"));
        }
        if self.saw_end && self.format.is_binary() && self.buffer.len() > self.used + BINARY_TRAILER.len() {
            return Err(bad_data("received copy data after EOF marker"));
        }
        if lacks_header && self.format.checks_header && !self.columns.is_empty() {
            return Err(bad_data("COPY data has no header line"));
        }
        Ok(false)
    }

    /// As in PostgreSQL, `\.` marks the end only if its line ends like the earlier ones. Otherwise it is read as a row,
    /// which then fails for that ending.
    fn is_at_end(&self, input: &[u8]) -> bool {
        if self.format.is_binary() {
            return input.starts_with(BINARY_TRAILER);
        }
        let given = &input[..input.len() - usize::from(self.endings.has_own_newline)];
        let Some(rest) = given.strip_prefix(b"\\.") else { return given.is_empty() };
        match self.endings.first.get() {
            Some(ending) => rest.starts_with(ending.as_bytes()),
            None => matches!(rest, [b'\n' | b'\r', ..]),
        }
    }

    fn line(&self, input: &mut &[u8], row: &mut Vec<Value>, environment: &dyn Environment) -> Result<bool> {
        let mut field = Vec::with_capacity(USUAL_FIELD_BYTES);
        let is_skipped = self.expects_header && !self.format.checks_header;
        loop {
            let Some((is_null, ends_line)) =
                self.format.take_field(input, &mut field, &self.endings).transpose()?
            else {
                return Ok(false);
            };
            match self.columns.get(row.len()) {
                _ if is_skipped || self.columns.is_empty() && field.is_empty() => {}
                None => return Err(bad_data("extra data after last expected column")),
                Some(column) if self.expects_header && field != column.name.as_bytes() => {
                    return Err(self.in_field(
                        bad_data("column name mismatch in header line"),
                        column,
                        &field,
                    ));
                }
                Some(_) if self.expects_header || self.format.is_null(row.len(), &field, is_null) => {
                    row.push(Value::Null)
                }
                Some(column) => {
                    let read = || {
                        fit(
                            types::parse_text(column.ty, types::utf8(&field)?, environment)?,
                            column,
                            environment,
                        )
                    };
                    row.push(read().map_err(|error| self.in_field(error, column, &field))?)
                }
            }
            match self.columns.get(row.len()) {
                _ if !ends_line => {}
                Some(column) if !is_skipped => {
                    return Err(bad_data(format!("missing data for column \"{}\"", column.name)));
                }
                _ => return Ok(true),
            }
        }
    }

    fn binary_row(
        &self,
        input: &mut &[u8],
        row: &mut Vec<Value>,
        environment: &dyn Environment,
    ) -> Result<bool> {
        let Some(count) = input.split_off(..2) else { return Ok(false) };
        if count != (self.columns.len() as i16).to_be_bytes() {
            return Err(bad_data("a row has the wrong number of fields"));
        }
        for column in &self.columns {
            row.push(match take_framed(input) {
                None => return Ok(false),
                Some(None) => Value::Null,
                Some(Some(bytes)) => {
                    let read =
                        || fit(types::parse_binary(column.ty, bytes, environment)?, column, environment);
                    read().map_err(|error| self.in_field(error, column, bytes))?
                }
            });
        }
        Ok(true)
    }
}

fn binary_header(input: &mut &[u8]) -> Result<bool> {
    match input.split_off(..SIGNATURE.len() + 4) {
        Some(start) if !start.starts_with(SIGNATURE) => Err(bad_data("COPY file signature not recognized")),
        start => Ok(start.is_some() && take_framed(input).is_some()),
    }
}

/// A length and so many bytes, or a negative length for NULL.
fn take_framed<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match usize::try_from(i32::from_be_bytes(input.split_off(..4)?.try_into().ok()?)) {
        Ok(length) => input.split_off(..length).map(Some),
        Err(_) => Some(None),
    }
}

fn fit(value: Value, column: &Column, environment: &dyn Environment) -> Result<Value> {
    match (column.modifier >= 0).then(|| Cast::find(column.ty, column.ty, Coercion::Assignment)).flatten() {
        Some(cast) => cast.with_modifier(column.modifier).apply(value, environment),
        None => Ok(value),
    }
}
