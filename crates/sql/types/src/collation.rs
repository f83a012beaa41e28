//! Collations: how text is ordered, and which characters are letters of which case.
//!
//! Invariant: two strings are equal only if their bytes are, under every collation. So equality, hashing and grouping
//! need none, and ordering needs only [`Collation::sort_key`], whose results are compared as any others are.

use std::collections::BTreeMap;
use std::sync::Mutex;

use icu_casemap::CaseMapper;
use icu_collator::CollatorBorrowed;
use icu_collator::options::{CollatorOptions, Strength};
use icu_locale_core::{LanguageIdentifier, Locale};

use crate::{Category, Error, Field, Result, Type, Value, array, code};

/// Each collation that has been used is kept for the life of the process, and takes under a kilobyte.
const MOST_COLLATIONS: usize = 16_384;
/// ISO 639-1.
const LANGUAGES: &str = "af ak am ar as az be bg bm bn bo br bs ca ce cs cy da de dz ee el en eo es et eu fa ff fi fo \
    fr fy ga gd gl gu gv ha he hi hr hu hy ia id ig ii is it ja jv ka ki kk kl km kn ko ks ku kw ky lb lg ln lo lt lu \
    lv mg mi mk ml mn mr ms mt my nb nd ne nl nn no om or os pa pl ps pt qu rm rn ro ru rw sa sc sd se sg si sk sl sn \
    so sq sr su sv sw ta te tg th ti tk to tr tt ug uk und ur uz vi wo xh yi yo zh zu";
/// Ends the part of a sort key that ICU made, and is below every character of that part.
const END_OF_WEIGHTS: char = '\u{1}';

#[derive(Clone, Copy)]
pub struct Collation(&'static Rules);

struct Rules {
    name: &'static str,
    /// `None` for the order of the bytes, which is that of the code points.
    collator: Option<CollatorBorrowed<'static>>,
    letters: Letters,
}

/// Which characters are letters, and how they change case.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Letters {
    Ascii,
    /// As in a UTF-8 locale of the C library: each character by itself.
    Unicode,
    /// By the rules of a language, where `ß` becomes `SS`.
    Icu(LanguageIdentifier),
}

static C: Rules = Rules { name: "C", collator: None, letters: Letters::Ascii };
static C_UTF8: Rules = Rules { name: "C.UTF-8", collator: None, letters: Letters::Unicode };
static KNOWN: Mutex<BTreeMap<String, Collation>> = Mutex::new(BTreeMap::new());

impl Collation {
    pub const C: Collation = Collation(&C);
    /// That of a database for which none was chosen. It sorts as fast as C does, and knows all letters.
    pub const DEFAULT: Collation = Collation(&C_UTF8);

    /// The names that are listed in `pg_collation`. Any region may be added to a language.
    pub fn listed() -> impl Iterator<Item = String> {
        let icu = LANGUAGES.split_whitespace().map(|language| format!("{language}-x-icu"));
        ["C", "POSIX", "ucs_basic", "C.utf8", "en_US.utf8", "en_US", "en-US-x-icu"]
            .map(String::from)
            .into_iter()
            .chain(icu)
    }

    /// What `COLLATE "name"` means: a locale of the C library, or one of ICU if it ends in `-x-icu`.
    pub fn named(name: &str) -> Result<Collation> {
        let rules = || match name.strip_suffix("-x-icu") {
            Some(tag) => icu_locale(tag).map(|locale| (Some(locale.clone()), Letters::Icu(locale.id))),
            None => libc_locale(if name == "ucs_basic" { "C" } else { name }),
        };
        let missing = || {
            Error::new(
                code::UNDEFINED_OBJECT,
                format!("collation \"{name}\" for encoding \"UTF8\" does not exist"),
            )
        };
        Self::intern(name, || rules().ok_or_else(missing))
    }

    /// That of a database with this `LC_COLLATE` and `LC_CTYPE`, or else with this `ICU_LOCALE`.
    pub fn of_database(collate: &str, ctype: &str, icu: Option<&str>) -> Result<Collation> {
        if [collate, ctype] == [C_UTF8.name; 2] && icu.is_none() {
            return Ok(Self::DEFAULT);
        }
        let invalid =
            |name: &str| Error::new(code::WRONG_OBJECT_TYPE, format!("invalid locale name: \"{name}\""));
        Self::intern(&format!("default ({collate}, {ctype}, {})", icu.unwrap_or("libc")), || {
            let [order, letters] =
                [collate, ctype].map(|name| libc_locale(name).ok_or_else(|| invalid(name)));
            let of_libc = (order?.0, letters?.1);
            let Some(tag) = icu else { return Ok(of_libc) };
            let locale = icu_locale(tag)
                .ok_or_else(|| Error::unsupported(format_args!("the ICU locale \"{tag}\"")))?;
            Ok((Some(locale.clone()), Letters::Icu(locale.id)))
        })
    }

    fn intern(name: &str, rules: impl FnOnce() -> Result<(Option<Locale>, Letters)>) -> Result<Collation> {
        let mut known = KNOWN.lock().expect("nothing panics while it holds the collations");
        if let Some(collation) = known.get(name).copied().or((name == C.name).then_some(Self::C)) {
            return Ok(collation);
        }
        if known.len() >= MOST_COLLATIONS {
            return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "too many collations are in use"));
        }
        let (locale, letters) = rules()?;
        let mut options = CollatorOptions::default();
        options.strength = Some(Strength::Tertiary);
        let collator = locale.map(|locale| CollatorBorrowed::try_new(locale.into(), options)).transpose();
        let collator = collator.map_err(|_| Error::unsupported(format_args!("collation \"{name}\"")))?;
        let collation =
            Collation(Box::leak(Box::new(Rules { name: name.to_owned().leak(), collator, letters })));
        known.insert(name.into(), collation);
        Ok(collation)
    }

    pub fn name(self) -> &'static str {
        self.0.name
    }

    /// Itself, unless it orders text as its bytes are ordered anyway.
    pub fn if_it_orders(self) -> Option<Collation> {
        self.0.collator.as_ref().map(|_| self)
    }

    /// A value whose plain order is this collation's order of `value`. A string's key is a string, which ends in
    /// the original. So it needs no type of its own, and breaks ties by the bytes as PostgreSQL does.
    pub fn sort_key(self, value: &Value) -> Result<Value> {
        let Some(collator) = &self.0.collator else { return Ok(value.clone()) };
        Ok(match value {
            Value::Text(text) | Value::Char(text) => {
                let text = if matches!(value, Value::Char(_)) { crate::value::unpadded(text) } else { text };
                if text.len() < crate::large::OFFLOADED_BYTES / 16 {
                    governor::work(text.len());
                    return Ok(weighed(collator, text).into());
                }
                crate::large::check_size(text.len(), 8)?;
                let text = text.to_owned();
                governor::offload(8 * text.len(), move || weighed(collator, &text)).into()
            }
            Value::Array(_) => array::map(value, &mut |element| self.sort_key(element))?,
            Value::Record(fields) => {
                let field = |field: &Field| match field.ty.is_collatable() || field.ty.is_record() {
                    true => Ok(Field { value: self.sort_key(&field.value)?, ..field.clone() }),
                    false => Ok(field.clone()),
                };
                Value::Record(fields.iter().map(field).collect::<Result<_>>()?)
            }
            other => other.clone(),
        })
    }

    /// The value whose [`Self::sort_key`] this is, under a collation that orders.
    pub fn from_sort_key(key: &Value) -> Value {
        let original = |key: &str| key.split_once(END_OF_WEIGHTS).map_or(key, |(_, text)| text).into();
        match key {
            Value::Text(key) => Value::Text(original(key)),
            Value::Char(key) => Value::Char(original(key)),
            Value::Array(keys) => keys.iter().map(Self::from_sort_key).collect(),
            other => other.clone(),
        }
    }

    pub(crate) fn letters(self) -> &'static Letters {
        &self.0.letters
    }
}

fn weighed(collator: &CollatorBorrowed, text: &str) -> String {
    let mut weights = Vec::new();
    let Ok(()) = collator.write_sort_key_to(text, &mut weights);
    let character = |&weight: &u8| char::from_u32(u32::from(weight) + 2).expect("it is below the surrogates");
    weights.iter().map(character).chain([END_OF_WEIGHTS]).chain(text.chars()).collect()
}

/// Only the keywords that ICU4X applies are accepted: the kind of collation, the order of cases, and numbers.
fn icu_locale(tag: &str) -> Option<Locale> {
    let tag = tag.strip_suffix(".UTF-8").unwrap_or(tag).replace('_', "-");
    let locale: Locale = if tag.is_empty() { "und" } else { &tag }.parse().ok()?;
    let is_known = LANGUAGES.split_whitespace().any(|known| known == locale.id.language.as_str());
    let keywords = &locale.extensions.unicode.keywords;
    let is_plain = locale.id.variants.is_empty()
        && keywords.iter().all(|(key, _)| ["co", "kf", "kn"].contains(&key.as_str()));
    (is_known && is_plain).then_some(locale)
}

/// The order of the C library's locales differs from one system to the next. Here it is ICU's for the same language.
fn libc_locale(name: &str) -> Option<(Option<Locale>, Letters)> {
    let (place, encoding) =
        name.split_once('.').map_or((name, None), |(place, encoding)| (place, Some(encoding)));
    let is_utf8 = |encoding: &str| ["utf8", "utf-8"].contains(&encoding.to_ascii_lowercase().as_str());
    match (place, encoding) {
        ("C" | "POSIX", None) => Some((None, Letters::Ascii)),
        (_, Some(encoding)) if !is_utf8(encoding) => None,
        ("C", _) => Some((None, Letters::Unicode)),
        _ if place.len() == "en_US".len() && place.contains('_') => {
            Some((Some(icu_locale(place)?), Letters::Unicode))
        }
        _ => None,
    }
}

impl Letters {
    pub fn lower(&self, text: &str) -> String {
        match self {
            Letters::Icu(language) => CaseMapper::new().lowercase_to_string(text, language).into(),
            Letters::Unicode if !text.is_ascii() => {
                text.chars().map(|it| CaseMapper::new().simple_lowercase(it)).collect()
            }
            _ => text.to_ascii_lowercase(),
        }
    }

    pub fn upper(&self, text: &str) -> String {
        match self {
            Letters::Icu(language) => CaseMapper::new().uppercase_to_string(text, language).into(),
            Letters::Unicode if !text.is_ascii() => {
                text.chars().map(|it| CaseMapper::new().simple_uppercase(it)).collect()
            }
            _ => text.to_ascii_uppercase(),
        }
    }

    /// Each word with its first letter in upper case, and the others in lower.
    pub fn capitalize(&self, text: &str) -> Result<String> {
        if let Letters::Icu(language) = self {
            if !text.chars().all(|character| character.is_alphabetic() || " ,-".contains(character)) {
                return Err(Error::unsupported(
                    "initcap of more than letters and spaces under an ICU collation",
                ));
            }
            let title = |word| {
                CaseMapper::new().titlecase_segment_with_only_case_data_to_string(
                    word,
                    language,
                    Default::default(),
                )
            };
            return Ok(text.split_inclusive([' ', ',', '-']).map(title).collect());
        }
        let mut is_in_word = false;
        let convert = |character: char| {
            let is_known = character.is_ascii() || *self == Letters::Unicode;
            match std::mem::replace(&mut is_in_word, is_known && character.is_alphanumeric()) {
                _ if !is_known => character,
                true => CaseMapper::new().simple_lowercase(character),
                false => CaseMapper::new().simple_uppercase(character),
            }
        };
        Ok(text.chars().map(convert).collect())
    }
}

impl Type {
    /// Whether its values, or their elements, are text that has a collation.
    pub fn is_collatable(self) -> bool {
        self.element_or_self().category() == Category::String
    }
}

impl PartialEq for Collation {
    fn eq(&self, other: &Collation) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Eq for Collation {}

impl std::fmt::Debug for Collation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(self.name())
    }
}
