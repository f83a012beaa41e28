//! Dictionaries, which turn a token into a lexeme, and configurations, which say which token goes to which.
//!
//! The built-in ones have fixed oids, which rows and the catalog store.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use crate::language::{LANGUAGES, stem, stop_words};
use crate::vector::{LAST_POSITION, LONGEST_LEXEME_BYTES, MOST_POSITIONS};
use crate::{Alphabet, Lexeme, Position, TokenKind, Tokens, Vector, Weight, without_accents};

const SIMPLE_CONFIGURATION: u32 = 3748;
/// Each language has two oids from here on: for its dictionary, and for its configuration.
const FIRST_OF_LANGUAGES: u32 = 13_280;
/// A longer token is no word of any language, and only loses its capitals.
const LONGEST_STEMMED_BYTES: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dictionary {
    Simple,
    /// Removes accents, and passes the token on to the next dictionary.
    Unaccent,
    /// With the number of its language.
    Snowball(usize),
}

impl Dictionary {
    pub fn all() -> impl Iterator<Item = Dictionary> {
        [Self::Simple, Self::Unaccent].into_iter().chain((0..LANGUAGES.len()).map(Self::Snowball))
    }

    pub fn from_oid(oid: u32) -> Option<Dictionary> {
        Self::all().find(|it| it.oid() == oid)
    }

    pub fn oid(self) -> u32 {
        match self {
            Self::Simple => 3765,
            Self::Unaccent => 13_278,
            Self::Snowball(language) => FIRST_OF_LANGUAGES + 2 * language as u32,
        }
    }

    pub fn name(self) -> String {
        match self {
            Self::Simple => "simple".into(),
            Self::Unaccent => "unaccent".into(),
            Self::Snowball(language) => format!("{}_stem", LANGUAGES[language]),
        }
    }

    pub fn has_stop_words(self) -> bool {
        matches!(self, Self::Snowball(language) if !stop_words(language).is_empty())
    }

    /// Empty for a stop word.
    pub fn normalize(self, token: &str, alphabet: &dyn Alphabet) -> String {
        match self {
            Self::Unaccent => without_accents(token),
            Self::Snowball(language) if token.len() <= LONGEST_STEMMED_BYTES => {
                let word = alphabet.lowercase(token);
                governor::work(word.len());
                if stop_words(language).contains(&*word) {
                    return String::new();
                }
                Some(stem(language, &word)).filter(|stem| !stem.is_empty()).unwrap_or(word)
            }
            _ => alphabet.lowercase(token),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Configuration {
    /// For the id of a kind of token, the oids of the dictionaries to consult in turn. Other tokens are ignored.
    pub mapping: Arc<BTreeMap<u8, Vec<u32>>>,
}

static BUILT_IN: LazyLock<Vec<(u32, &str, Configuration)>> = LazyLock::new(|| {
    let english = LANGUAGES.iter().position(|&it| it == "english").expect("it is one of the languages");
    let languages = LANGUAGES.iter().enumerate().map(|(language, &name)| {
        let own = Dictionary::Snowball(language);
        let for_ascii = if matches!(name, "hindi" | "russian") { Dictionary::Snowball(english) } else { own };
        (own.oid() + 1, name, Configuration::for_words(for_ascii, own))
    });
    let simple = Configuration::for_words(Dictionary::Simple, Dictionary::Simple);
    [(SIMPLE_CONFIGURATION, "simple", simple)].into_iter().chain(languages).collect()
});

impl Configuration {
    /// Each with its oid and its name.
    pub fn built_in() -> &'static [(u32, &'static str, Configuration)] {
        &BUILT_IN
    }

    fn for_words(ascii: Dictionary, others: Dictionary) -> Configuration {
        use TokenKind::*;
        let mapping = TokenKind::ALL.iter().filter_map(|&(kind, ..)| {
            let dictionary = match kind {
                Blank | Tag | Protocol | Entity => return None,
                AsciiWord | AsciiPart | AsciiCompound => ascii,
                Word | Part | Compound => others,
                _ => Dictionary::Simple,
            };
            Some((kind as u8, vec![dictionary.oid()]))
        });
        Configuration { mapping: Arc::new(mapping.collect()) }
    }
}

/// A configuration at work in a database.
pub struct Analyzer<'a> {
    pub configuration: Configuration,
    pub alphabet: &'a dyn Alphabet,
}

impl Analyzer<'_> {
    /// Each token, with its lexeme if it takes up a position. That of a stop word is empty.
    pub(crate) fn analyze<'t>(
        &'t self,
        text: &'t str,
    ) -> impl Iterator<Item = (TokenKind, &'t str, Option<String>)> {
        let tokens =
            Tokens::new(text, self.alphabet).filter(|(_, token)| token.len() <= LONGEST_LEXEME_BYTES);
        tokens.map(|(kind, token)| (kind, token, self.lexeme(kind, token)))
    }

    fn lexeme(&self, kind: TokenKind, token: &str) -> Option<String> {
        let mut filtered = None;
        for &oid in self.configuration.mapping.get(&(kind as u8))? {
            let dictionary = Dictionary::from_oid(oid)?;
            filtered = Some(dictionary.normalize(filtered.as_deref().unwrap_or(token), self.alphabet));
            if dictionary != Dictionary::Unaccent {
                return filtered;
            }
        }
        None
    }

    /// Of a document in some parts. A position is left out between those, so that no phrase spans two.
    pub fn vector(&self, parts: impl IntoIterator<Item = impl AsRef<str>>) -> Vector<'static> {
        self.vector_with_gaps(parts, true)
    }

    pub fn vector_with_gaps(
        &self,
        parts: impl IntoIterator<Item = impl AsRef<str>>,
        has_gaps: bool,
    ) -> Vector<'static> {
        let (mut lexemes, mut position) = (Vec::new(), 0);
        for part in parts {
            let known = lexemes.len();
            for text in self.analyze(part.as_ref()).filter_map(|(.., lexeme)| lexeme) {
                position = LAST_POSITION.min(position + 1);
                if !text.is_empty() {
                    let positions = smallvec::smallvec![Position { place: position, weight: Weight::D }];
                    lexemes.push(Lexeme { text: text.into(), positions });
                }
            }
            position = LAST_POSITION.min(position + u16::from(has_gaps && lexemes.len() > known));
        }
        let mut vector = Vector::new(lexemes);
        // PostgreSQL keeps one fewer here than a vector can hold.
        vector.lexemes.iter_mut().for_each(|lexeme| lexeme.positions.truncate(MOST_POSITIONS - 1));
        vector
    }
}
