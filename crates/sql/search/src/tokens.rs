//! Cuts a text into words, numbers, addresses, paths and markup, as PostgreSQL's default parser does.
//!
//! Each method that recognizes something takes the offset at which to look, and returns where the thing ends.

use crate::alphabet::{self, Alphabet, is_mark, is_space};

macro_rules! kinds {
    ($($variant:ident $id:literal $alias:literal $description:literal;)*) => {
        /// The discriminant is the id that `ts_token_type` shows.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum TokenKind {
            $($variant = $id),*
        }

        impl TokenKind {
            /// Each with its alias and its description, by id.
            pub const ALL: [(TokenKind, &str, &str); 23] = [$((TokenKind::$variant, $alias, $description)),*];
        }
    };
}

kinds! {
    AsciiWord 1 "asciiword" "Word, all ASCII";
    Word 2 "word" "Word, all letters";
    NumberedWord 3 "numword" "Word, letters and digits";
    Email 4 "email" "Email address";
    Url 5 "url" "URL";
    Host 6 "host" "Host";
    Scientific 7 "sfloat" "Scientific notation";
    Version 8 "version" "Version number";
    NumberedPart 9 "hword_numpart" "Hyphenated word part, letters and digits";
    Part 10 "hword_part" "Hyphenated word part, all letters";
    AsciiPart 11 "hword_asciipart" "Hyphenated word part, all ASCII";
    Blank 12 "blank" "Space symbols";
    Tag 13 "tag" "XML tag";
    Protocol 14 "protocol" "Protocol head";
    NumberedCompound 15 "numhword" "Hyphenated word, letters and digits";
    AsciiCompound 16 "asciihword" "Hyphenated word, all ASCII";
    Compound 17 "hword" "Hyphenated word, all letters";
    UrlPath 18 "url_path" "URL path";
    File 19 "file" "File or path name";
    Decimal 20 "float" "Decimal notation";
    Signed 21 "int" "Signed integer";
    Unsigned 22 "uint" "Unsigned integer";
    Entity 23 "entity" "XML entity";
}

use TokenKind::*;

/// That of the only parser, which is named `default`.
pub const PARSER_OID: u32 = 3722;

/// Stands for the character after the last. No text has it.
const END: char = '\0';

/// A kind of token, and where it ends.
type Found = (TokenKind, usize);

/// The tokens of a text. A URL or a hyphenated word comes whole, and then in parts.
pub struct Tokens<'a> {
    text: &'a str,
    alphabet: &'a dyn Alphabet,
    offset: usize,
    /// The parts of a URL that are still to come, the next one last.
    parts: Vec<Found>,
    is_in_compound: bool,
    /// Within the elements `script` and `style`, all but tags is blank.
    is_in_script: bool,
}

impl<'a> Iterator for Tokens<'a> {
    type Item = (TokenKind, &'a str);

    fn next(&mut self) -> Option<Self::Item> {
        let start = Some(self.offset).filter(|&start| start < self.text.len())?;
        let part = self.is_in_compound.then(|| self.part_of_compound(start)).flatten();
        self.is_in_compound = part.is_some();
        let (kind, end) = part.or_else(|| self.parts.pop()).unwrap_or_else(|| self.token(start));
        match kind {
            AsciiCompound | Compound | NumberedCompound => self.is_in_compound = true,
            Url => self.parts = vec![(UrlPath, end), (Host, self.skip_all(start, |it| it != '/'))],
            _ => self.offset = end,
        }
        Some((kind, &self.text[start..end]))
    }
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a str, alphabet: &'a dyn Alphabet) -> Self {
        Tokens { text, alphabet, offset: 0, parts: Vec::new(), is_in_compound: false, is_in_script: false }
    }

    fn at(&self, offset: usize) -> char {
        self.text[offset..].chars().next().unwrap_or(END)
    }

    fn skip_all(&self, offset: usize, is_wanted: impl Fn(char) -> bool) -> usize {
        let length = self.text[offset..].find(|it| !is_wanted(it)).unwrap_or(self.text.len() - offset);
        governor::work(1 + length / 16);
        offset + length
    }

    fn one_or_more(&self, offset: usize, is_wanted: impl Fn(char) -> bool) -> Option<usize> {
        Some(self.skip_all(offset, is_wanted)).filter(|&end| end > offset)
    }

    fn literal(&self, offset: usize, wanted: &str) -> Option<usize> {
        self.text[offset..].starts_with(wanted).then_some(offset + wanted.len())
    }

    /// One of some ASCII characters.
    fn one_of(&self, offset: usize, wanted: &[u8]) -> Option<usize> {
        wanted.contains(self.text.as_bytes().get(offset)?).then_some(offset + 1)
    }

    fn digits(&self, offset: usize) -> Option<usize> {
        self.one_or_more(offset, |it| it.is_ascii_digit())
    }

    fn is_letter(&self, character: char) -> bool {
        alphabet::is_letter(character) || !character.is_ascii() && self.alphabet.is_ascii_only()
    }

    fn continues_word(&self, character: char) -> bool {
        self.is_letter(character) || is_mark(character)
    }

    fn letters_and_digits(&self, offset: usize) -> usize {
        self.skip_all(offset, |it| it.is_ascii_digit() || self.continues_word(it))
    }

    fn token(&mut self, start: usize) -> Found {
        let first = self.at(start);
        let found = match first {
            '<' => self.tag(start).map(|end| (Tag, end)),
            _ if self.is_in_script => None,
            '-' | '+' => self.signed_number(start),
            '&' => self.entity(start + 1).map(|end| (Entity, end)),
            '~' => self.path(start + 1, InPath::Tilde),
            '/' => self.path(start + 1, InPath::Slash),
            '.' => self.path(start + 1, InPath::LeadingDot),
            _ => self.alphanumeric(start, false),
        };
        let is_blank = |it: char| {
            it != '<'
                && (self.is_in_script
                    || !(matches!(it, '-' | '+' | '&' | '/' | '0'..='9') || self.is_letter(it)))
        };
        found.unwrap_or_else(|| (Blank, self.skip_all(start + first.len_utf8(), is_blank)))
    }

    /// What starts with a letter or a digit. After the `@` of an address, a host is followed by nothing more.
    fn alphanumeric(&self, start: usize, is_after_at: bool) -> Option<Found> {
        if let Some(end) = self.one_or_more(start, |it| it.is_ascii_alphabetic()) {
            let longer = self.address(end, is_after_at).or_else(|| match self.at(end) {
                '.' | '/' => self.rest_of_path(end),
                '-' => self.compound(start, end),
                ':' => Some((Protocol, self.literal(end, "://")?)),
                next => (next.is_ascii_digit() || self.continues_word(next))
                    .then(|| self.word(start, is_after_at)),
            });
            return longer.or(Some((AsciiWord, end)));
        }
        let Some(end) = self.digits(start) else {
            return self.is_letter(self.at(start)).then(|| self.word(start, is_after_at));
        };
        let longer =
            self.exponent(end).or_else(|| self.address(end, is_after_at)).or_else(|| match self.at(end) {
                '.' => self.fraction(end),
                '/' => self.rest_of_path(end),
                next => self.continues_word(next).then(|| self.word(start, is_after_at)),
            });
        longer.or(Some((Unsigned, end)))
    }

    /// A word that has more in it than ASCII's letters.
    fn word(&self, start: usize, is_after_at: bool) -> Found {
        let end = self.letters_and_digits(start);
        let kind = self.classify(start, end, [AsciiWord, Word, NumberedWord]);
        let longer = match self.at(end) {
            '-' => self.compound(start, end),
            '@' if kind == NumberedWord && !is_after_at => self.email(end),
            '.' | '/' if kind == NumberedWord => self.rest_of_path(end),
            _ => None,
        };
        longer.unwrap_or((kind, end))
    }

    fn classify(&self, start: usize, end: usize, [ascii, letters, numbered]: [TokenKind; 3]) -> TokenKind {
        match &self.text[start..end] {
            word if word.bytes().any(|it| it.is_ascii_digit()) => numbered,
            word if word.is_ascii() => ascii,
            _ => letters,
        }
    }

    /// A hyphenated word, whose first part is known.
    fn compound(&self, start: usize, first_end: usize) -> Option<Found> {
        let next = |&end: &usize| self.part(self.literal(end, "-")?);
        let end = std::iter::successors(next(&first_end), next).last()?;
        Some((self.classify(start, end, [AsciiCompound, Compound, NumberedCompound]), end))
    }

    /// A number alone is no part of a hyphenated word.
    fn part(&self, start: usize) -> Option<usize> {
        let is_word = match self.digits(start) {
            Some(end) => self.continues_word(self.at(end)),
            None => self.is_letter(self.at(start)),
        };
        is_word.then(|| self.letters_and_digits(start))
    }

    fn part_of_compound(&self, start: usize) -> Option<Found> {
        if let Some(end) = self.literal(start, "-") {
            return (self.letters_and_digits(end) > end).then_some((Blank, end));
        }
        self.part(start).map(|end| (self.classify(start, end, [AsciiPart, Part, NumberedPart]), end))
    }

    fn signed_number(&self, sign: usize) -> Option<Found> {
        let end = self.digits(sign + 1)?;
        Some(match self.exponent(end).or_else(|| self.fraction(end)) {
            Some((Version, _)) => (Blank, sign + 1),
            longer => longer.unwrap_or((Signed, end)),
        })
    }

    fn exponent(&self, offset: usize) -> Option<Found> {
        let offset = self.one_of(offset, b"eE")?;
        Some((Scientific, self.digits(self.one_of(offset, b"+-").unwrap_or(offset))?))
    }

    fn fraction(&self, point: usize) -> Option<Found> {
        let next = |&end: &usize| self.digits(self.literal(end, ".")?);
        let end = next(&point)?;
        let version = std::iter::successors(next(&end), next).last().map(|end| (Version, end));
        version.or_else(|| self.exponent(end)).or(Some((Decimal, end)))
    }

    /// The longest host, URL or email address, from within its first label. A host ends in two letters or more.
    fn address(&self, offset: usize, is_after_at: bool) -> Option<Found> {
        let is_in_label = |it: char| it.is_ascii_alphanumeric();
        let (mut end, mut host_end) = (self.skip_all(offset, is_in_label), None);
        while let Some(label) = self.one_of(end, b".-_")
            && let Some(label_end) = self.one_or_more(label, is_in_label)
        {
            let is_domain = self.at(end) == '.'
                && label_end - label >= 2
                && self.text[label..label_end].bytes().all(|it| it.is_ascii_alphabetic());
            end = label_end;
            host_end = if is_domain { Some(end) } else { host_end };
        }
        if !is_after_at && let Some(email) = self.email(end) {
            return Some(email);
        }
        let host_end = host_end?;
        let end = self.literal(host_end, ":").and_then(|port| self.digits(port)).unwrap_or(host_end);
        let is_in_url = |it: char| it.is_ascii_graphic() && !"\"<>\\^`{|}".contains(it);
        let path = self.literal(end, "/").filter(|_| !is_after_at);
        Some(path.and_then(|path| self.one_or_more(path, is_in_url)).map_or((Host, end), |end| (Url, end)))
    }

    fn email(&self, at_sign: usize) -> Option<Found> {
        let (kind, end) = self.alphanumeric(self.literal(at_sign, "@")?, true)?;
        (kind == Host).then_some((Email, end))
    }

    /// A path whose first name is followed by the dot or the slash at `offset`.
    fn rest_of_path(&self, offset: usize) -> Option<Found> {
        self.path(offset + 1, if self.at(offset) == '.' { InPath::DotInName } else { InPath::Slash })
    }

    fn path(&self, start: usize, mut last: InPath) -> Option<Found> {
        use InPath::*;
        let mut longest = None;
        for offset in governor::paced(start..) {
            let next = self.at(offset);
            if last == Name || last == Parent && (matches!(next, '/' | END) || is_space(next)) {
                longest = Some((File, offset));
            }
            last = match (last, next) {
                (
                    Name | Slash | Tilde | DotAfterSlash | DotInName,
                    'a'..='z' | 'A'..='Z' | '0'..='9' | '_',
                )
                | (Name, '-') => Name,
                (Name | Tilde | LeadingDot | DotAfterSlash | Parent, '/') => Slash,
                (Name, '.') => DotInName,
                (Slash, '.') => DotAfterSlash,
                (LeadingDot | DotAfterSlash, '.') => Parent,
                (Slash, '~') => Tilde,
                _ => break,
            };
        }
        longest
    }

    fn xml_name(&self, start: usize) -> Option<usize> {
        let is_in_name = |it: char| matches!(it, '0'..='9' | ':' | '_' | '.' | '-') || self.is_letter(it);
        matches!(self.at(start), 'a'..='z' | 'A'..='Z' | ':' | '_').then(|| self.skip_all(start, is_in_name))
    }

    fn entity(&self, start: usize) -> Option<usize> {
        let end = match self.literal(start, "#") {
            Some(number) if let Some(digits) = self.one_of(number, b"xX") => {
                self.one_or_more(digits, |it| it.is_ascii_hexdigit())
            }
            Some(number) => self.digits(number),
            None => self.xml_name(start),
        };
        self.literal(end?, ";")
    }

    fn tag(&mut self, start: usize) -> Option<usize> {
        if let Some(comment) = self.literal(start, "<!--") {
            governor::work_on_bytes(self.text.len() - comment);
            return Some(comment + self.text[comment..].find("-->")? + "-->".len());
        }
        if let Some(declaration) = ["<!D", "<!d", "<?x"].iter().find_map(|it| self.literal(start, it)) {
            return self.attributes(declaration);
        }
        let closing = self.literal(start, "</").filter(|&name| self.at(name).is_ascii_alphabetic());
        let name = closing.unwrap_or(start + 1);
        let end = self.xml_name(name)?;
        if self.at(end) != '>' && !is_space(self.at(end)) {
            return self.literal(end, "/>");
        }
        if ["script", "style"].iter().any(|it| it.eq_ignore_ascii_case(&self.text[name..end])) {
            self.is_in_script = closing.is_none();
        }
        self.attributes(end)
    }

    /// The rest of a tag.
    fn attributes(&self, mut offset: usize) -> Option<usize> {
        loop {
            offset = self.skip_all(offset, |it| {
                it.is_ascii_alphanumeric() || is_space(it) || "=-_#/:.&?%~".contains(it)
            });
            let quote @ ('"' | '\'') = self.at(offset) else { return self.literal(offset, ">") };
            offset += 1;
            loop {
                offset = self.skip_all(offset, |it| it != quote && it != '\\');
                let Some(escaped) = self.literal(offset, "\\") else { break };
                offset = escaped + self.text[escaped..].chars().next()?.len_utf8();
            }
            offset = self.one_of(offset, &[quote as u8])?;
        }
    }
}

/// What was last seen in a file's path.
#[derive(Clone, Copy, PartialEq)]
enum InPath {
    Name,
    Slash,
    Tilde,
    LeadingDot,
    DotAfterSlash,
    DotInName,
    /// `..`
    Parent,
}
