//! The *terms* under which an inverted index files a value, and those that it looks up for a condition.
//!
//! Invariant: a value that satisfies a condition has the terms that are [`Wanted`] for it. Others may have them too, so
//! each row that is found must still be tested.
//!
//! Terms are stored. To change how they are made takes a new `IndexEncoding`.

use search::{Node, Operator, trigram};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::functions::trigrams::threshold;
use crate::text_search::alphabet;
use crate::{Category, Environment, Function, Json, Result, Type, Value, key};

/// Lexemes that agree in this many bytes share their term.
const LEXEME_BYTES: usize = 64;
/// The seeds of the hashes, which keep the two kinds of a document's terms apart.
const ROOT_PATH: u64 = 0;
const TOP_LEVEL_KEY: u64 = 1;

/// Of one kind, none is a prefix of another. Its first byte varies enough to spread terms by.
pub type Term = Vec<u8>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Terms {
    Lexemes,
    Trigrams,
    Elements,
    /// Each scalar of a `jsonb`, with the keys that lead to it.
    Leaves,
    /// Those, and the strings for which the operator `?` holds.
    LeavesAndKeys,
    /// The value itself, as with the extension `btree_gin`.
    Whole,
}

/// What a value must have.
#[derive(Debug)]
pub enum Wanted<T = Term> {
    /// A term that starts with these bytes, of which there is at least one.
    One(T),
    AtLeast(usize, Vec<Wanted<T>>),
}

impl<T> Wanted<T> {
    pub const ANYTHING: Self = Wanted::AtLeast(0, Vec::new());

    pub fn all(parts: impl IntoIterator<Item = Self>) -> Self {
        let parts = Vec::from_iter(parts);
        Self::at_least(parts.len(), parts)
    }

    pub fn at_least(count: usize, parts: impl IntoIterator<Item = Self>) -> Self {
        let (given, parts): (Vec<_>, Vec<_>) = governor::paced(parts).partition(Self::is_anything);
        if count <= given.len() { Self::ANYTHING } else { Wanted::AtLeast(count - given.len(), parts) }
    }

    pub fn is_anything(&self) -> bool {
        matches!(self, Wanted::AtLeast(0, _))
    }

    pub fn map<U>(self, change: &mut impl FnMut(T) -> U) -> Wanted<U> {
        match self {
            Wanted::One(term) => Wanted::One(change(term)),
            Wanted::AtLeast(count, parts) => {
                Wanted::AtLeast(count, parts.into_iter().map(|it| it.map(change)).collect())
            }
        }
    }
}

impl Terms {
    /// For a key of this type, with this operator class unless it has the default.
    pub fn for_key(ty: Type, class: Option<&str>) -> Terms {
        match (ty, class) {
            (Type::TSVECTOR, _) => Terms::Lexemes,
            (Type::JSONB, Some("jsonb_path_ops")) => Terms::Leaves,
            (Type::JSONB, _) => Terms::LeavesAndKeys,
            (_, Some("gin_trgm_ops" | "gist_trgm_ops")) if ty.category() == Category::String => {
                Terms::Trigrams
            }
            _ if ty.element().is_some() => Terms::Elements,
            _ => Terms::Whole,
        }
    }

    /// In any order, and perhaps with repeats.
    pub fn of(self, value: &Value, environment: &dyn Environment) -> Result<Vec<Term>> {
        Ok(match self {
            _ if value.is_null() => Vec::new(),
            Terms::Lexemes => value.vector()?.lexemes.iter().map(|it| lexeme(&it.text, false)).collect(),
            Terms::Trigrams => {
                trigram::of_text(value.text(), &alphabet(environment)?).into_iter().map(of_trigram).collect()
            }
            Terms::Elements => value.elements().iter().map(whole).collect(),
            Terms::Whole => vec![whole(value)],
            Terms::Leaves | Terms::LeavesAndKeys => {
                let mut terms = if self == Terms::Leaves { Vec::new() } else { top_level_keys(value.json()) };
                add_leaves(value.json(), ROOT_PATH, &mut terms);
                terms
            }
        })
    }

    /// Whether they can narrow down an operator that has the indexed value on this side: 0 for the left.
    pub fn serve(self, operator: &Function, side: usize) -> bool {
        match (self, operator.name, side) {
            (Terms::Lexemes, "@@" | "@@@", _)
            | (Terms::Elements | Terms::Leaves | Terms::LeavesAndKeys, "@>", 0)
            | (Terms::Elements | Terms::Leaves | Terms::LeavesAndKeys, "<@", 1)
            | (Terms::Elements, "&&", _)
            | (Terms::LeavesAndKeys, "?" | "?|" | "?&", 0)
            | (Terms::Trigrams, "%" | "<%" | "<<%", 1)
            | (Terms::Trigrams, "%" | "%>" | "%>>", 0) => true,
            (Terms::Trigrams, "~~" | "~~*", 0) => operator.arguments[0] != Type::BPCHAR,
            _ => false,
        }
    }

    /// For an operator that they [serve](Self::serve), whose other side is `other`.
    pub fn wanted(self, operator: &Function, other: &Value, environment: &dyn Environment) -> Result<Wanted> {
        let each = |kind: Terms| kind.of(other, environment).map(|terms| terms.into_iter().map(Wanted::One));
        let keys = || {
            other
                .elements()
                .into_iter()
                .filter_map(|it| Some(Wanted::One(top_level_key(it.non_null()?.text()))))
        };
        Ok(match (self, operator.name) {
            _ if other.is_null() => Wanted::at_least(1, []),
            (Terms::Lexemes, _) => other.query()?.0.as_ref().map_or(Wanted::at_least(1, []), for_query),
            (Terms::Trigrams, "~~" | "~~*") => {
                let alphabet = alphabet(environment)?;
                // Under another collation, ILIKE may take letters for the same that the index tells apart.
                let agrees = operator.collation.is_none_or(|it| it.letters() == alphabet);
                let trigrams = trigram::of_pattern(other.text(), &alphabet).into_iter().filter(|_| agrees);
                Wanted::all(trigrams.map(of_trigram).map(Wanted::One))
            }
            (Terms::Trigrams, name) => {
                // A text is most alike if it has no trigrams but the shared ones.
                let (trigrams, threshold) = (each(self)?, threshold(name, environment)?);
                let is_too_few =
                    |&common: &usize| f64::from(trigram::share(common, trigrams.len(), common)) < threshold;
                Wanted::at_least((0..=trigrams.len()).take_while(is_too_few).count(), trigrams)
            }
            (_, "&&") => Wanted::at_least(1, each(self)?),
            (_, "?") => Wanted::One(top_level_key(other.text())),
            (_, "?|") => Wanted::at_least(1, keys()),
            (_, "?&") => Wanted::all(keys()),
            (Terms::LeavesAndKeys, _) => Wanted::all(each(Terms::Leaves)?),
            _ => Wanted::all(each(self)?),
        })
    }
}

fn for_query(node: &Node) -> Wanted {
    match node {
        Node::Term(term) => Wanted::One(lexeme(&term.text, term.is_prefix)),
        Node::Not(_) => Wanted::ANYTHING,
        Node::Pair(Operator::Or, sides) => Wanted::at_least(1, sides.iter().map(for_query)),
        Node::Pair(_, sides) => Wanted::all(sides.iter().map(for_query)),
    }
}

fn lexeme(text: &str, is_prefix: bool) -> Term {
    text.bytes().take(LEXEME_BYTES).chain((!is_prefix).then_some(0)).collect()
}

/// Many trigrams start with a space, so the middle character goes first.
fn of_trigram([first, middle, last]: trigram::Trigram) -> Term {
    vec![middle, first, last]
}

fn hashed(bytes: &[u8], seed: u64) -> Term {
    governor::work(1 + bytes.len() / 64);
    xxh3_64_with_seed(bytes, seed).to_be_bytes().into()
}

/// Equal values have the same key, and so the same term.
fn whole(value: &Value) -> Term {
    let mut bytes = Vec::new();
    key::encode(value, &mut bytes);
    hashed(&bytes, ROOT_PATH)
}

fn top_level_key(key: &str) -> Term {
    hashed(key.as_bytes(), TOP_LEVEL_KEY)
}

fn top_level_keys(document: &Json) -> Vec<Term> {
    let of_string =
        |json: &Json| if let Json::String(text) = json { Some(top_level_key(text)) } else { None };
    match document {
        Json::Object(members) => members.iter().map(|(key, _)| top_level_key(key)).collect(),
        Json::Array(elements) => elements.iter().filter_map(of_string).collect(),
        scalar => Vec::from_iter(of_string(scalar)),
    }
}

/// `path` is a hash of the keys so far. Arrays do not count, since containment ignores where in one an element is.
fn add_leaves(json: &Json, path: u64, terms: &mut Vec<Term>) {
    match json {
        Json::Array(elements) => elements.iter().for_each(|element| add_leaves(element, path, terms)),
        Json::Object(members) => members
            .iter()
            .for_each(|(key, member)| add_leaves(member, xxh3_64_with_seed(key.as_bytes(), path), terms)),
        scalar => {
            let mut bytes = Vec::new();
            key::encode_json(scalar, &mut bytes);
            terms.push(hashed(&bytes, path));
        }
    }
}
