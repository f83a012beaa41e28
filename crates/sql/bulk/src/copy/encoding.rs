//! COPY's option ENCODING, for the encodings that have one byte for each character.

use types::{Error, Result, code};

/// PostgreSQL's names for the parts of ISO 8859, with their numbers.
const LATIN: [(&str, &str); 10] = [
    ("latin1", "1"),
    ("latin2", "2"),
    ("latin3", "3"),
    ("latin4", "4"),
    ("latin5", "9"),
    ("latin6", "10"),
    ("latin7", "13"),
    ("latin8", "14"),
    ("latin9", "15"),
    ("latin10", "16"),
];
/// The bytes that are control characters in ISO 8859.
const CONTROLS: std::ops::Range<u8> = 0x80..0xa0;
/// The bytes to which the web's standard gives another meaning than their encoding's own.
const UNLIKE_THE_WEB: [(&str, u8, Option<char>); 3] =
    [("KOI8-U", 0xae, Some('╝')), ("KOI8-U", 0xbe, Some('╬')), ("windows-1255", 0xca, None)];

pub struct Encoding {
    name: String,
    /// What each byte stands for, if anything.
    characters: Vec<Option<char>>,
}

impl Encoding {
    /// `None` for UTF-8, which needs no conversion.
    pub fn named(name: &str) -> Result<Option<Encoding>> {
        let plain = name.to_ascii_lowercase().replace(|it: char| !it.is_ascii_alphanumeric(), "");
        let iso_part = LATIN.iter().find(|it| it.0 == plain).map(|it| it.1).or(plain.strip_prefix("iso8859"));
        let label = match (iso_part, plain.strip_prefix("windows").or(plain.strip_prefix("win"))) {
            _ if matches!(&*plain, "utf8" | "unicode" | "sqlascii") => return Ok(None),
            (Some(part), _) => format!("iso-8859-{part}"),
            (_, Some("866")) => "ibm866".into(),
            (_, Some(page)) => format!("windows-{page}"),
            _ => plain.strip_prefix("koi8").map(|variant| format!("koi8-{variant}")).unwrap_or_default(),
        };
        let table = encoding_rs::Encoding::for_label(label.as_bytes()).filter(|it| it.is_single_byte());
        let table = table.ok_or_else(|| Error::unsupported(format_args!("COPY in the encoding {name}")))?;
        // The library follows the web, which reads Latin-1 as Windows does, and fills Windows's gaps with controls.
        let character = |byte: u8| {
            if iso_part.is_some() && CONTROLS.contains(&byte) {
                return Some(byte.into());
            }
            if let Some(own) = UNLIKE_THE_WEB.iter().find(|it| (it.0, it.1) == (table.name(), byte)) {
                return own.2;
            }
            let decoded = table.decode_without_bom_handling_and_without_replacement(&[byte])?.chars().next();
            decoded.filter(|&it| !u8::try_from(it).is_ok_and(|it| CONTROLS.contains(&it)))
        };
        Ok(Some(Encoding {
            name: name.to_ascii_uppercase(),
            characters: (0..=u8::MAX).map(character).collect(),
        }))
    }

    pub fn decode(&self, bytes: &[u8]) -> Result<String> {
        let unknown = |byte| {
            let message = format!("the byte 0x{byte:02x} is no character of the encoding \"{}\"", self.name);
            Error::new(code::UNTRANSLATABLE_CHARACTER, message)
        };
        governor::paced(bytes)
            .map(|&byte| self.characters[usize::from(byte)].ok_or_else(|| unknown(byte)))
            .collect()
    }

    pub fn encode(&self, text: &str) -> Result<Vec<u8>> {
        let byte = |character: char| match character.is_ascii() {
            true => Ok(character as u8),
            false => (0x80..=u8::MAX)
                .find(|&it| self.characters[usize::from(it)] == Some(character))
                .ok_or_else(|| {
                    let message =
                        format!("character \"{character}\" has no equivalent in encoding \"{}\"", self.name);
                    Error::new(code::UNTRANSLATABLE_CHARACTER, message)
                }),
        };
        governor::paced(text.chars()).map(byte).collect()
    }
}
