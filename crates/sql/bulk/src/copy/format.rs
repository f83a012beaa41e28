//! COPY's three formats: text, CSV and binary.

mod decoder;

use std::cell::Cell;
use std::collections::BTreeSet;

use parser::{ast, boolean_option, refuse, strings, syntax_error, text_option, unpack};
use types::{Environment, Error, Result, Type, Value, code};

pub use self::decoder::Decoder;
use super::encoding::Encoding;

const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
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
    /// Unless it is UTF-8.
    encoding: Option<Encoding>,
    /// `HEADER MATCH`: the header must name the columns that are copied.
    checks_header: bool,
    /// Each `FORCE_…` option with the columns that it names, or `None` for all.
    force_options: Vec<(String, Option<Vec<String>>)>,
    /// For each column that is copied, once [`Self::set_columns`] has told which those are.
    forced: Vec<Forced>,
}

#[derive(Clone, Copy, Default)]
struct Forced {
    quote: bool,
    /// The null string is NULL even in quotes.
    null: bool,
    /// The null string is not NULL even without them.
    not_null: bool,
}

impl Format {
    pub fn new(options: &[ast::Node], is_input: bool) -> Result<Format> {
        let (mut style, mut header) = (Style::Text, false);
        let (mut delimiter, mut null, mut quote, mut escape) = (None, None, None, None);
        let (mut encoding, mut checks_header, mut force_options) = (None, false, Vec::new());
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
                    refuse([(!is_input, "HEADER MATCH in COPY TO")])?;
                    (header, checks_header) = (true, true);
                }
                "header" => header = boolean_option(option)?,
                "delimiter" => delimiter = byte()?,
                "quote" => quote = byte()?,
                "escape" => escape = byte()?,
                "null" => null = Some(text()?.into_bytes()),
                "encoding" => encoding = Encoding::named(&text()?)?,
                name @ ("force_quote" | "force_null" | "force_not_null")
                    if is_input != (name == "force_quote") =>
                {
                    force_options.push((name.to_ascii_uppercase(), column_list(option)?))
                }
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
            (style != Style::Csv && !force_options.is_empty(), "FORCE_QUOTE or its kin outside CSV mode"),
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
        let (encoding, forced) = (encoding.filter(|_| style != Style::Binary), Vec::new());
        Ok(Format {
            style,
            delimiter,
            null,
            header,
            quote,
            escape,
            is_special,
            encoding,
            checks_header,
            force_options,
            forced,
        })
    }

    /// Must be called before any row is read or written.
    pub fn set_columns(&mut self, names: &[&str]) -> Result<()> {
        for (option, listed) in &self.force_options {
            if let Some(stray) = listed.iter().flatten().find(|name| !names.contains(&name.as_str())) {
                let message = format!("{option} column \"{stray}\" not referenced by COPY");
                return Err(Error::new(code::INVALID_COLUMN_REFERENCE, message));
            }
        }
        let forced = |name: &&str| {
            let has = |wanted: &str| {
                let option = self.force_options.iter().find(|it| it.0 == wanted);
                option.is_some_and(|(_, listed)| {
                    listed.as_ref().is_none_or(|all| all.iter().any(|it| it == name))
                })
            };
            Forced { quote: has("FORCE_QUOTE"), null: has("FORCE_NULL"), not_null: has("FORCE_NOT_NULL") }
        };
        self.forced = names.iter().map(forced).collect();
        Ok(())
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
            self.write_line(names, &vec![Type::TEXT; names.len()], &[], environment, out)?;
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
        self.write_line(row, types, &self.forced, environment, out)
    }

    fn write_line(
        &self,
        row: &[Value],
        types: &[Type],
        forced: &[Forced],
        environment: &dyn Environment,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let (start, mut text) = (out.len(), Vec::new());
        for (place, (value, &ty)) in row.iter().zip(types).enumerate() {
            out.extend((place > 0).then_some(self.delimiter));
            if value.is_null() {
                out.extend(&self.null);
                continue;
            }
            text.clear();
            types::write_text(value, ty, environment, &mut text)?;
            if self.style == Style::Csv {
                self.write_quoted(&text, forced.get(place).is_some_and(|it| it.quote), out)
            } else {
                self.write_escaped(&text, out)
            }
        }
        out.push(b'\n');
        if let Some(encoding) = &self.encoding {
            let line = out.split_off(start);
            out.extend(encoding.encode(types::utf8(&line)?)?);
        }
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

    fn write_quoted(&self, text: &[u8], is_forced: bool, out: &mut Vec<u8>) {
        let is_special = |byte: &u8| [self.delimiter, self.quote, b'\n', b'\r'].contains(byte);
        if !is_forced && text != self.null && text != b"\\." && !text.iter().any(is_special) {
            return out.extend(text);
        }
        out.push(self.quote);
        for &byte in text {
            out.extend((byte == self.quote || byte == self.escape).then_some(self.escape));
            out.push(byte);
        }
        out.push(self.quote);
    }

    /// `is_bare_null` if the field was written as the null string, without quotes.
    fn is_null(&self, column: usize, field: &[u8], is_bare_null: bool) -> bool {
        let Forced { null, not_null, .. } = self.forced[column];
        if is_bare_null { !not_null } else { null && field == self.null }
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

/// `None` for `*`.
fn column_list(option: &ast::DefElem) -> Result<Option<Vec<String>>> {
    match option.arg.as_ref().and_then(|it| it.node.as_ref()) {
        Some(parser::Syntax::AStar(_)) => Ok(None),
        Some(parser::Syntax::List(list)) => {
            Ok(Some(strings(&list.items)?.into_iter().map(String::from).collect()))
        }
        _ => {
            let message = format!("argument to option \"{}\" must be a list of column names", option.defname);
            Err(Error::new(code::INVALID_PARAMETER_VALUE, message))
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

fn bad_data(message: impl Into<String>) -> Error {
    Error::new(code::BAD_COPY_FILE_FORMAT, message)
}
