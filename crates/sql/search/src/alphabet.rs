//! Which characters make up words.

use icu_properties::CodePointMapData;
use icu_properties::props::GeneralCategory;

/// What depends on the database's locale.
pub trait Alphabet {
    fn lowercase(&self, text: &str) -> String;

    /// Whether the locale is C, which classifies no character beyond ASCII.
    fn is_ascii_only(&self) -> bool;
}

fn category(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}

/// As in the C library, the digits of other scripts count as letters.
pub(crate) fn is_letter(character: char) -> bool {
    character.is_alphabetic()
        || !character.is_ascii() && category(character) == GeneralCategory::DecimalNumber
}

pub(crate) fn is_letter_or_digit(character: char) -> bool {
    character.is_ascii_digit() || is_letter(character)
}

/// Whether it is an accent or the like, which continues a word but starts none.
pub(crate) fn is_mark(character: char) -> bool {
    use GeneralCategory::{EnclosingMark, Format, NonspacingMark};
    !character.is_ascii()
        && (matches!(category(character), NonspacingMark | EnclosingMark | Format)
            || matches!(character, '\u{f3e}' | '\u{f3f}' | '\u{1b44}' | '\u{1baa}' | '\u{a953}'))
}

pub(crate) fn is_ascii_space(character: char) -> bool {
    character.is_ascii() && character.is_whitespace()
}

/// Spaces that forbid a line break do not count.
pub(crate) fn is_space(character: char) -> bool {
    character.is_whitespace() && !matches!(character, '\u{85}' | '\u{a0}' | '\u{2007}' | '\u{202f}')
}
