//! Collations: how text is ordered, and which characters are letters of which case.
//!
//! Invariant: two strings are equal only if their bytes are, under every collation. So equality, hashing and grouping
//! need none, and ordering needs only [`Collation::sort_key`], whose results are compared as any others are.
//!
//! A collation is a small plain value, and not an entry in a table that clients could fill. So what a name means never
//! depends on which names the process has seen before, and a catalog that one process wrote any other can read.

use std::cell::RefCell;
use std::sync::Arc;

use icu_casemap::CaseMapper;
use icu_collator::options::{CollatorOptions, Strength};
use icu_collator::preferences::{CollationCaseFirst, CollationNumericOrdering, CollationType};
use icu_collator::{CollatorBorrowed, CollatorPreferences};
use icu_locale_core::Locale;
use icu_locale_core::subtags::{Language, Region, Script};

use crate::{Category, Error, Field, Json, Result, Type, Value, array, code};

/// ISO 639-1.
const LANGUAGES: &str = "af ak am ar as az be bg bm bn bo br bs ca ce cs cy da de dz ee el en eo es et eu fa ff fi fo \
    fr fy ga gd gl gu gv ha he hi hr hu hy ia id ig ii is it ja jv ka ki kk kl km kn ko ks ku kw ky lb lg ln lo lt lu \
    lv mg mi mk ml mn mr ms mt my nb nd ne nl nn no om or os pa pl ps pt qu rm rn ro ru rw sa sc sd se sg si sk sl sn \
    so sq sr su sv sw ta te tg th ti tk to tr tt ug uk und ur uz vi wo xh yi yo zh zu";
/// Ends the part of a sort key that ICU made, and is below every character of that part.
const END_OF_WEIGHTS: char = '\u{1}';

/// The names for the order of the bytes with ASCII's letters.
const PLAIN_NAMES: [&str; 3] = ["C", "POSIX", "ucs_basic"];
/// What may follow a locale of the C library. Any other mix of cases is spelled like the last.
const ENCODINGS: [&str; 5] = ["", ".utf8", ".utf-8", ".UTF8", ".UTF-8"];
const COLLATORS_KEPT: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Collation {
    /// `None` for the order of the bytes, which is that of the code points.
    order: Option<Order>,
    letters: Letters,
    spelling: Spelling,
}

/// All of a locale that ICU4X's order depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Order {
    language: Language,
    script: Option<Script>,
    region: Option<Region>,
    kind: Option<CollationType>,
    case_first: Option<CollationCaseFirst>,
    numeric: Option<CollationNumericOrdering>,
}

/// Which characters are letters, and how they change case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Letters {
    Ascii,
    /// As in a UTF-8 locale of the C library: each character by itself.
    Unicode,
    /// By the rules of a language, where `ß` becomes `SS`.
    Icu(Language),
}

/// How it was named. As in PostgreSQL, two names are two collations even if they order alike.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Spelling {
    Database,
    /// With a place in [`PLAIN_NAMES`].
    Plain(u8),
    /// With a place in [`ENCODINGS`].
    Libc(u8),
    Icu,
    /// By `CREATE COLLATION`, with a number that tells it from the others of its database.
    Own(u32),
}

thread_local! {
    /// The latest collators, newest last. When it is full, the oldest goes.
    static COLLATORS: RefCell<Vec<(Order, Arc<CollatorBorrowed<'static>>)>> = const { RefCell::new(Vec::new()) };
}

impl Collation {
    pub const C: Collation = Collation { order: None, letters: Letters::Ascii, spelling: Spelling::Plain(0) };
    /// That of a database for which none was chosen. It sorts as fast as C does, and knows all letters.
    pub const DEFAULT: Collation =
        Collation { order: None, letters: Letters::Unicode, spelling: Spelling::Database };
    /// The locale that gives a database [`Self::DEFAULT`].
    pub const DEFAULT_LOCALE: &str = "C.UTF-8";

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
        let missing = || {
            Error::new(
                code::UNDEFINED_OBJECT,
                format!("collation \"{name}\" for encoding \"UTF8\" does not exist"),
            )
        };
        match name.strip_suffix("-x-icu") {
            Some(tag) => Self::of_icu(tag),
            None => Self::of_libc(name),
        }
        .ok_or_else(missing)
    }

    /// A collation of a user's that orders as this one does.
    pub fn numbered(self, number: u32) -> Collation {
        Collation { spelling: Spelling::Own(number), ..self }
    }

    /// The inverse of [`Self::name`].
    pub fn from_stored(name: &str) -> Result<Collation> {
        match name.split_once('@').and_then(|(name, number)| Some((name, number.parse().ok()?))) {
            Some((name, number)) => Ok(Self::named(name)?.numbered(number)),
            None => Self::named(name),
        }
    }

    /// The built-in one that behaves as it does.
    pub fn built_in(self) -> Collation {
        let spelling = match (self.spelling, self.letters) {
            (Spelling::Own(_), Letters::Ascii) => Spelling::Plain(0),
            (Spelling::Own(_), Letters::Unicode) => Spelling::Libc(1),
            (Spelling::Own(_), Letters::Icu(_)) => Spelling::Icu,
            (spelling, _) => spelling,
        };
        Collation { spelling, ..self }
    }

    /// That of a database with this `LC_COLLATE` and `LC_CTYPE`, or else with this `ICU_LOCALE`.
    pub fn of_database(collate: &str, ctype: &str, icu: Option<&str>) -> Result<Collation> {
        let invalid =
            |name: &str| Error::new(code::WRONG_OBJECT_TYPE, format!("invalid locale name: \"{name}\""));
        let locale = |name| Self::of_libc(name).filter(|_| name != "ucs_basic").ok_or_else(|| invalid(name));
        let mut collation = Collation { order: locale(collate)?.order, ..locale(ctype)? };
        if let Some(tag) = icu {
            collation = Self::of_icu(tag)
                .ok_or_else(|| Error::unsupported(format_args!("the ICU locale \"{tag}\"")))?;
        }
        Ok(Collation { spelling: Spelling::Database, ..collation })
    }

    fn of_icu(tag: &str) -> Option<Collation> {
        let order = Order::named(tag)?;
        Some(Collation { order: Some(order), letters: Letters::Icu(order.language), spelling: Spelling::Icu })
    }

    /// The order of the C library's locales differs from one system to the next. Here it is ICU's for the same language.
    fn of_libc(name: &str) -> Option<Collation> {
        if let Some(place) = PLAIN_NAMES.iter().position(|plain| *plain == name) {
            return Some(Collation { spelling: Spelling::Plain(place as u8), ..Self::C });
        }
        let (locale, encoding) = name.split_at(name.find('.').unwrap_or(name.len()));
        let place = ENCODINGS.iter().position(|known| *known == encoding).or_else(|| {
            ENCODINGS.iter().any(|known| known.eq_ignore_ascii_case(encoding)).then_some(ENCODINGS.len() - 1)
        })?;
        let order = match locale {
            "C" => None,
            _ if locale.len() == "en_US".len() && locale.contains('_') => Some(Order::named(locale)?),
            _ => return None,
        };
        Some(Collation { order, letters: Letters::Unicode, spelling: Spelling::Libc(place as u8) })
    }

    /// A name that [`Self::named`] takes for it, unless it is a database's or a user's.
    pub fn name(self) -> String {
        let tag = || self.order.map_or_else(|| "C".into(), Order::tag);
        match self.spelling {
            Spelling::Database => "default".into(),
            Spelling::Plain(place) => PLAIN_NAMES[usize::from(place)].into(),
            Spelling::Libc(place) => tag().replace('-', "_") + ENCODINGS[usize::from(place)],
            Spelling::Icu => tag() + "-x-icu",
            Spelling::Own(number) => format!("{}@{number}", self.built_in().name()),
        }
    }

    /// Itself, unless it orders text as its bytes are ordered anyway.
    pub fn if_it_orders(self) -> Option<Collation> {
        self.order.map(|_| self)
    }

    /// A value whose plain order is this collation's order of `value`. A string's key is a string, which ends in
    /// the original. So it needs no type of its own, and breaks ties by the bytes as PostgreSQL does.
    pub fn sort_key(self, value: &Value) -> Result<Value> {
        let Some(order) = self.order else { return Ok(value.clone()) };
        Ok(match value {
            Value::Text(text) | Value::Char(text) => {
                let text = if matches!(value, Value::Char(_)) { crate::value::unpadded(text) } else { text };
                let collator = order.collator().expect("an order without rules has no name");
                if text.len() < crate::large::OFFLOADED_BYTES / 16 {
                    governor::work(text.len());
                    return Ok(weighed(&collator, text).into());
                }
                crate::large::check_size(text.len(), 8)?;
                let text = text.to_owned();
                governor::offload(8 * text.len(), move || weighed(&collator, &text)).into()
            }
            Value::Caseless(text) => self.sort_key(&crate::value::folded(text).into())?,
            Value::Json(json) => self.json_key(json)?.into(),
            Value::Array(_) => array::map(value, &mut |element| self.sort_key(element))?,
            Value::Record(fields) => {
                let field = |field: &Field| match field.ty.is_collatable()
                    || field.ty.is_record()
                    || field.ty.element_or_self() == Type::JSONB
                {
                    true => Ok(Field { value: self.sort_key(&field.value)?, ..field.clone() }),
                    false => Ok(field.clone()),
                };
                Value::Record(fields.iter().map(field).collect::<Result<_>>()?)
            }
            other => other.clone(),
        })
    }

    /// An object keeps its members in the order of their names' bytes, so its key has numbers for names.
    fn json_key(self, json: &Json) -> Result<Json> {
        let string = |text: &str| Ok(Json::String(self.sort_key(&text.into())?.text().into()));
        Ok(match json {
            Json::String(text) => string(text)?,
            Json::Array(_) => {
                Json::Array(json.children().map(|it| self.json_key(it)).collect::<Result<_>>()?)
            }
            Json::Object(members) => {
                let parts = members.iter().flat_map(|(name, value)| [string(name), self.json_key(value)]);
                let numbered = parts.enumerate().map(|(place, part)| Ok((place.to_string().into(), part?)));
                Json::Object(numbered.collect::<Result<_>>()?)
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

    pub(crate) fn letters(self) -> Letters {
        self.letters
    }
}

fn weighed(collator: &CollatorBorrowed, text: &str) -> String {
    let mut weights = Vec::new();
    let Ok(()) = collator.write_sort_key_to(text, &mut weights);
    let character = |&weight: &u8| char::from_u32(u32::from(weight) + 2).expect("it is below the surrogates");
    weights.iter().map(character).chain([END_OF_WEIGHTS]).chain(text.chars()).collect()
}

impl Order {
    /// Only the keywords that ICU4X applies are accepted: the kind of collation, the order of cases, and numbers.
    fn named(tag: &str) -> Option<Order> {
        let tag = tag.strip_suffix(".UTF-8").unwrap_or(tag).replace('_', "-");
        let locale: Locale = if tag.is_empty() { "und" } else { &tag }.parse().ok()?;
        let is_known = LANGUAGES.split_whitespace().any(|known| known == locale.id.language.as_str());
        let keywords = &locale.extensions.unicode.keywords;
        let is_plain = locale.id.variants.is_empty()
            && keywords.iter().all(|(key, _)| ["co", "kf", "kn"].contains(&key.as_str()));
        let preferences = CollatorPreferences::from(&locale);
        let order = Order {
            language: locale.id.language,
            script: locale.id.script,
            region: locale.id.region,
            kind: preferences.collation_type,
            case_first: preferences.case_first,
            numeric: preferences.numeric_ordering,
        };
        // A kind of collation can lead ICU4X to rules for which it has no data.
        (is_known && is_plain && (order.kind.is_none() || order.collator().is_some())).then_some(order)
    }

    fn tag(self) -> String {
        let keywords = [
            ("co", self.kind.map(|it| it.as_str())),
            ("kf", self.case_first.map(|it| it.as_str())),
            ("kn", self.numeric.map(|it| it.as_str())),
        ];
        let mut parts = vec![self.language.as_str()];
        parts.extend(self.script.as_ref().map(Script::as_str));
        parts.extend(self.region.as_ref().map(Region::as_str));
        parts.extend(keywords.iter().any(|(_, value)| value.is_some()).then_some("u"));
        parts.extend(keywords.into_iter().filter_map(|(key, value)| Some([key, value?])).flatten());
        parts.join("-")
    }

    fn collator(self) -> Option<Arc<CollatorBorrowed<'static>>> {
        COLLATORS.with_borrow_mut(|kept| {
            if let Some((_, collator)) = kept.iter().rfind(|(order, _)| *order == self) {
                return Some(collator.clone());
            }
            let locale: Locale = self.tag().parse().expect("its parts come from a locale");
            let mut options = CollatorOptions::default();
            options.strength = Some(Strength::Tertiary);
            let collator = Arc::new(CollatorBorrowed::try_new(locale.into(), options).ok()?);
            if kept.len() == COLLATORS_KEPT {
                kept.remove(0);
            }
            kept.push((self, collator.clone()));
            Some(collator)
        })
    }
}

impl Letters {
    pub fn lower(&self, text: &str) -> String {
        match self {
            Letters::Icu(language) => CaseMapper::new().lowercase_to_string(text, &(*language).into()).into(),
            Letters::Unicode if !text.is_ascii() => {
                text.chars().map(|it| CaseMapper::new().simple_lowercase(it)).collect()
            }
            _ => text.to_ascii_lowercase(),
        }
    }

    pub fn upper(&self, text: &str) -> String {
        match self {
            Letters::Icu(language) => CaseMapper::new().uppercase_to_string(text, &(*language).into()).into(),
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
                    &(*language).into(),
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

impl std::fmt::Debug for Collation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.name())
    }
}
