//! COPY's three formats: text, CSV and binary.

use std::cell::Cell;
use std::collections::BTreeSet;

use catalog::Column;
use parser::{ast, boolean_option, refuse, syntax_error, text_option, unpack};
use types::{Cast, Coercion, Environment, Error, Result, Type, Value, code};

const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
const USUAL_FIELD_BYTES: usize = 256;
const LONGEST_ROW_BYTES: usize = 64 << 20;
/// Each control character, with the letter that stands for it after a backslash.
const ESCAPES: [(u8, u8); 6] =
    [(8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't'), (11, b'v')];

#[derive(Clone, Copy, PartialEq)]
enum Style {
    Text,
    Csv,
    Binary,
}

pub struct Format {
    style: Style,
    delimiter: u8,
    null: Vec<u8>,
    header: bool,
    quote: u8,
    escape: u8,
    /// Which bytes may mean something other than themselves, in a field that is read or written.
    is_special: [bool; 256],
}

impl Format {
    pub fn new(options: &[ast::Node]) -> Result<Format> {
        let (mut style, mut header) = (Style::Text, false);
        let (mut delimiter, mut null, mut quote, mut escape) = (None, None, None, None);
        let mut given = BTreeSet::new();
        for option in options {
            let option = unpack!(option, DefElem)?;
            if !given.insert(&option.defname) {
                return Err(syntax_error("conflicting or redundant options"));
            }
            let text = || text_option(option);
            let byte = || match text()?.as_bytes() {
                &[byte] if !matches!(byte, b'\n' | b'\r') => Ok(Some(byte)),
                _ => Err(Error::unsupported(format_args!("a COPY {} other than one byte", option.defname))),
            };
            match option.defname.as_str() {
                "format" if text()? == "text" => style = Style::Text,
                "format" if text()? == "csv" => style = Style::Csv,
                "format" if text()? == "binary" => style = Style::Binary,
                "header" if parser::text_option(option).is_ok_and(|it| it.eq_ignore_ascii_case("match")) => {
                    return Err(Error::unsupported("HEADER MATCH"));
                }
                "header" => header = boolean_option(option)?,
                "delimiter" => delimiter = byte()?,
                "quote" => quote = byte()?,
                "escape" => escape = byte()?,
                "null" => null = Some(text()?.into_bytes()),
                "encoding" if ["utf8", "utf-8"].contains(&text()?.to_lowercase().as_str()) => {}
                // Rows never need freezing here.
                "freeze" => {}
                other => return Err(Error::unsupported(format_args!("this use of COPY's option {other}"))),
            }
        }
        if style == Style::Binary && (delimiter.is_some() || null.is_some()) {
            return Err(syntax_error("cannot specify DELIMITER or NULL in BINARY mode"));
        }
        refuse([
            (style == Style::Binary && header, "HEADER in BINARY mode"),
            (style != Style::Csv && quote.or(escape).is_some(), "QUOTE or ESCAPE outside CSV mode"),
        ])?;
        let (usual_delimiter, usual_null) = if style == Style::Csv { (b',', "") } else { (b'\t', "\\N") };
        let (delimiter, null, quote) =
            (delimiter.unwrap_or(usual_delimiter), null.unwrap_or(usual_null.into()), quote.unwrap_or(b'"'));
        // With any of these, what is written could not be read back.
        let is_ambiguous = match style {
            Style::Csv => delimiter == quote,
            _ => matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
        };
        if is_ambiguous || null.contains(&b'\n') || null.contains(&b'\r') {
            return Err(Error::new(
                code::INVALID_PARAMETER_VALUE,
                "COPY cannot use this delimiter or null string",
            ));
        }
        refuse([(
            null.contains(&delimiter) || style == Style::Csv && null.contains(&quote),
            "a COPY null string that contains the delimiter or the quote",
        )])?;
        let escape = escape.unwrap_or(quote);
        let marks = if style == Style::Csv { [quote, escape] } else { [b'\\'; 2] };
        let mut is_special = [false; 256];
        for byte in ESCAPES.iter().map(|escape| escape.0).chain(marks).chain([delimiter]) {
            is_special[usize::from(byte)] = true;
        }
        Ok(Format { style, delimiter, null, header, quote, escape, is_special })
    }

    pub fn is_binary(&self) -> bool {
        self.style == Style::Binary
    }

    pub fn write_header(
        &self,
        names: &[Value],
        environment: &dyn Environment,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        if self.is_binary() {
            out.extend(SIGNATURE.iter().chain(&[0; 8]));
        } else if self.header {
            self.write_row(names, &vec![Type::TEXT; names.len()], environment, out)?;
        }
        Ok(())
    }

    pub fn write_trailer(&self, out: &mut Vec<u8>) {
        if self.is_binary() {
            out.extend((-1i16).to_be_bytes());
        }
    }

    pub fn write_row(
        &self,
        row: &[Value],
        types: &[Type],
        environment: &dyn Environment,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        if self.is_binary() {
            out.extend((row.len() as i16).to_be_bytes());
            let field = |(value, &ty)| {
                types::write_framed(value, out, |out| types::write_binary(value, ty, environment, out))
            };
            return row.iter().zip(types).try_for_each(field);
        }
        let mut text = Vec::new();
        for (place, (value, &ty)) in row.iter().zip(types).enumerate() {
            out.extend((place > 0).then_some(self.delimiter));
            if value.is_null() {
                out.extend(&self.null);
                continue;
            }
            text.clear();
            types::write_text(value, ty, environment, &mut text)?;
            if self.style == Style::Csv {
                self.write_quoted(&text, out)
            } else {
                self.write_escaped(&text, out)
            }
        }
        out.push(b'\n');
        Ok(())
    }

    /// How many bytes `text` begins with that stand for themselves. `None` if they all do.
    fn plain_length(&self, text: &[u8]) -> Option<usize> {
        text.iter().position(|&byte| self.is_special[usize::from(byte)])
    }

    fn write_escaped(&self, text: &[u8], out: &mut Vec<u8>) {
        let (plain, rest) = text.split_at(self.plain_length(text).unwrap_or(text.len()));
        out.extend_from_slice(plain);
        for &byte in rest {
            match ESCAPES.iter().find(|escape| escape.0 == byte) {
                Some(&(_, letter)) => out.extend([b'\\', letter]),
                None if byte == b'\\' || byte == self.delimiter => out.extend([b'\\', byte]),
                None => out.push(byte),
            }
        }
    }

    fn write_quoted(&self, text: &[u8], out: &mut Vec<u8>) {
        let is_special = |byte: &u8| [self.delimiter, self.quote, b'\n', b'\r'].contains(byte);
        if text != self.null && text != b"\\." && !text.iter().any(is_special) {
            return out.extend(text);
        }
        out.push(self.quote);
        for &byte in text {
            out.extend((byte == self.quote || byte == self.escape).then_some(self.escape));
            out.push(byte);
        }
        out.push(self.quote);
    }

    /// Takes a field of text or CSV, with what ends it, off `input`, and leaves its contents in
    /// `field`. Returns whether it is NULL and whether it ends its line, or `None` if it is cut short.
    fn take_field(
        &self,
        input: &mut &[u8],
        field: &mut Vec<u8>,
        endings: &Endings,
    ) -> Option<Result<(bool, bool)>> {
        let (start, mut quoted) = (*input, false);
        field.clear();
        loop {
            let plain = self.plain_length(input)?;
            field.extend_from_slice(input.split_off(..plain)?);
            let raw = &start[..start.len() - input.len()];
            let byte = *input.split_off_first()?;
            match byte {
                b'\\' if self.style == Style::Text && input.starts_with(b".") => {
                    // The decoder takes a sound end marker itself, once its line has come.
                    let is_cut_short = matches!(input[1..], [] | [b'\r']);
                    return (!is_cut_short).then(|| Err(bad_data("end-of-copy marker corrupt")));
                }
                b'\\' if self.style == Style::Text => field.push(take_escape(input)?),
                _ if quoted && byte == self.escape && [self.quote, self.escape].contains(input.first()?) => {
                    field.extend(input.split_off_first())
                }
                _ if self.style == Style::Csv && byte == self.quote => quoted = !quoted,
                _ if quoted => field.push(byte),
                b'\r' | b'\n' => {
                    if let Err(mixed) = endings.take(byte, input)? {
                        return Some(Err(mixed));
                    }
                    return Some(Ok((raw == self.null, true)));
                }
                _ if byte == self.delimiter => return Some(Ok((raw == self.null, false))),
                _ => field.push(byte),
            }
        }
    }
}

fn take_escape(input: &mut &[u8]) -> Option<u8> {
    let letter = *input.first()?;
    let (radix, skip, most) = if letter == b'x' { (16, 1, 2) } else { (8, 0, 3) };
    let digits: Vec<u32> =
        input[skip..].iter().take(most).map_while(|&byte| char::from(byte).to_digit(radix)).collect();
    *input = &input[(skip + digits.len()).max(1)..];
    Some(match digits.into_iter().reduce(|number, digit| number * radix + digit) {
        Some(number) => number as u8,
        None => ESCAPES.iter().find(|escape| escape.1 == letter).map_or(letter, |escape| escape.0),
    })
}

/// How lines end. The first decides for all.
#[derive(Default)]
struct Endings {
    first: Cell<Option<&'static str>>,
    /// The data did not end in a newline, so one has been added.
    has_own_newline: bool,
}

impl Endings {
    fn is_own(&self, rest: &[u8]) -> bool {
        self.has_own_newline && rest == b"\n"
    }

    /// Takes the rest of an ending that begins with `byte` off `input`. `None` if that is cut short.
    fn take(&self, byte: u8, input: &mut &[u8]) -> Option<Result<()>> {
        let ending = match byte {
            b'\n' if self.has_own_newline && input.is_empty() => return Some(Ok(())),
            b'\n' => "\n",
            _ if self.first.get() == Some("\r") || *input.first()? != b'\n' || self.is_own(input) => "\r",
            _ => "\r\n",
        };
        if self.first.replace(Some(ending)).is_some_and(|first| first != ending) {
            let what = if byte == b'\r' { "carriage return" } else { "newline" };
            return Some(Err(bad_data(format!("literal {what} found in data"))));
        }
        *input = &input[ending.len() - 1..];
        Some(Ok(()))
    }
}

/// Makes rows of data that arrives in pieces of any size.
pub struct Decoder<'a> {
    format: &'a Format,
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

fn bad_data(message: impl Into<String>) -> Error {
    Error::new(code::BAD_COPY_FILE_FORMAT, message)
}

impl<'a> Decoder<'a> {
    pub fn new(format: &'a Format, columns: Vec<&'a Column>) -> Decoder<'a> {
        let expects_header = format.header || format.is_binary();
        Decoder {
            format,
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
            _ if self.saw_end => {}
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

    /// Whether there was a whole row, which is then in `row`.
    pub fn next_row(&mut self, row: &mut Vec<Value>, environment: &dyn Environment) -> Result<bool> {
        while !self.saw_end
            && self.used < self.buffer.len()
            && (self.is_complete || self.buffer.len() >= self.awaited)
        {
            let mut input = &self.buffer[self.used..];
            self.saw_end = self.is_at_end(input);
            row.clear();
            let is_whole = match self.format.style {
                _ if self.saw_end => return Ok(false),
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
            (self.used, self.awaited) = (self.buffer.len() - input.len(), 0);
            if !std::mem::take(&mut self.expects_header) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// As in PostgreSQL, `\.` marks the end only if its line ends like the earlier ones. Otherwise it is read as a row,
    /// which then fails for that ending.
    fn is_at_end(&self, input: &[u8]) -> bool {
        if self.format.is_binary() {
            return input.starts_with(b"\xff\xff");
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
        loop {
            let Some((is_null, ends_line)) =
                self.format.take_field(input, &mut field, &self.endings).transpose()?
            else {
                return Ok(false);
            };
            match self.columns.get(row.len()) {
                _ if self.expects_header || self.columns.is_empty() && field.is_empty() => {}
                None => return Err(bad_data("extra data after last expected column")),
                Some(_) if is_null => row.push(Value::Null),
                Some(column) => row.push(fit(
                    types::parse_text(column.ty, types::utf8(&field)?, environment)?,
                    column,
                    environment,
                )?),
            }
            match self.columns.get(row.len()) {
                _ if !ends_line => {}
                Some(column) if !self.expects_header => {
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
                    fit(types::parse_binary(column.ty, bytes, environment)?, column, environment)?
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
