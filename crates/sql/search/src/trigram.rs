//! How alike two texts are, by the runs of three characters that they share: the extension `pg_trgm`.
//!
//! Each word is put in lower case, with two spaces before it and one after.

use std::collections::HashMap;

use governor::paced;

use crate::alphabet::is_letter_or_digit;
use crate::{Alphabet, checksum};

/// Three ASCII characters, or else a hash of three characters.
pub type Trigram = [u8; 3];

fn is_in_word(character: char, alphabet: &dyn Alphabet) -> bool {
    is_letter_or_digit(character) && (character.is_ascii() || !alphabet.is_ascii_only())
}

fn of_padded(word: &str) -> Vec<Trigram> {
    let bounds = || word.char_indices().map(|it| it.0).chain([word.len()]);
    let trigram = |(start, end)| {
        let bytes: &[u8] = &word.as_bytes()[start..end];
        bytes.try_into().unwrap_or_else(|_| {
            let [hash @ .., _] = checksum(bytes).to_le_bytes();
            hash
        })
    };
    paced(bounds().zip(bounds().skip(3))).map(trigram).collect()
}

fn of_each_word(text: &str, alphabet: &dyn Alphabet) -> impl Iterator<Item = Vec<Trigram>> {
    let words = text.split(|it| !is_in_word(it, alphabet)).filter(|word| !word.is_empty());
    words.map(|word| of_padded(&["  ", &alphabet.lowercase(word), " "].concat()))
}

fn distinct(mut trigrams: Vec<Trigram>) -> Vec<Trigram> {
    trigrams.sort_unstable();
    trigrams.dedup();
    trigrams
}

/// Distinct, and in order.
pub fn of_text(text: &str, alphabet: &dyn Alphabet) -> Vec<Trigram> {
    distinct(of_each_word(text, alphabet).flatten().collect())
}

/// Trigrams that every text has which is LIKE the pattern, or ILIKE it.
pub fn of_pattern(pattern: &str, alphabet: &dyn Alphabet) -> Vec<Trigram> {
    // Each stretch of known characters ends in a `%`, and each end of a word is spelled with its padding.
    let (mut characters, mut padded) = (pattern.chars(), String::from("  "));
    while let Some(character) = characters.next() {
        let literal = if character == '\\' {
            characters.next()
        } else {
            Some(character).filter(|it| !"%_".contains(*it))
        };
        match literal {
            // Under ICU, what these are in lower case, or have come from, depends on their neighbours.
            None | Some('Σ' | 'σ' | 'ς' | '\u{307}') => padded.push('%'),
            Some(literal) if is_in_word(literal, alphabet) => padded.push(literal),
            Some(_) => padded.push_str(" %  "),
        }
    }
    let stretches = padded.split('%').filter(|stretch| !stretch.trim().is_empty());
    distinct(stretches.flat_map(|stretch| of_padded(&alphabet.lowercase(stretch))).collect())
}

/// As `show_trgm` lists them.
pub fn show(text: &str, alphabet: &dyn Alphabet) -> Vec<String> {
    let mut trigrams = of_text(text, alphabet);
    trigrams.sort_unstable_by_key(|trigram| trigram.map(u8::cast_signed));
    let spell = |trigram: Trigram| match trigram.iter().all(|&it| it == b' ' || it.is_ascii_alphanumeric()) {
        true => String::from_iter(trigram.map(char::from)),
        false => format!("0x{:02x}{:02x}{:02x}", trigram[0], trigram[1], trigram[2]),
    };
    paced(trigrams).map(spell).collect()
}

/// Of two sets with these sizes: the share of all their trigrams that is in both.
pub fn share(common: usize, left: usize, right: usize) -> f32 {
    if common == 0 { 0.0 } else { common as f32 / (left + right - common) as f32 }
}

pub fn similarity(left: &str, right: &str, alphabet: &dyn Alphabet) -> f32 {
    let (left, right) = (of_text(left, alphabet), of_text(right, alphabet));
    share(left.iter().filter(|it| right.binary_search(it).is_ok()).count(), left.len(), right.len())
}

/// A stretch of a text's trigrams that ends at the one being looked at.
#[derive(Clone, Copy, Default)]
struct Extent {
    start: usize,
    distinct: usize,
    /// How many of those are sought.
    common: usize,
}

/// The similarity of `sought` to the stretch of `text` that is most like it, which may have to be of `whole_words`.
/// As in PostgreSQL, the stretch's start only moves forward, so a better one can be missed.
pub fn word_similarity(sought: &str, text: &str, whole_words: bool, alphabet: &dyn Alphabet) -> f32 {
    let sought = of_text(sought, alphabet);
    let is_sought = |trigram: &Trigram| sought.binary_search(trigram).is_ok();
    let score = |extent: Extent| share(extent.common, sought.len(), extent.distinct);
    // Each with whether a stretch may start there, and whether it may end there.
    let mut trigrams = Vec::new();
    for word in of_each_word(text, alphabet) {
        for (place, trigram) in word.iter().enumerate() {
            if whole_words {
                trigrams.push((*trigram, place == 0, place + 1 == word.len()));
            } else if !trigrams.is_empty() || is_sought(trigram) {
                trigrams.push((*trigram, true, is_sought(trigram)));
            }
        }
    }
    let (mut extent, mut best, mut latest) = (Extent::default(), 0f32, HashMap::new());
    for (end, &(trigram, _, may_end)) in trigrams.iter().enumerate() {
        if latest.insert(trigram, end).is_none_or(|earlier| earlier < extent.start) {
            extent.distinct += 1;
            extent.common += usize::from(is_sought(&trigram));
        }
        if !may_end {
            continue;
        }
        let mut shorter = extent;
        for &(first, may_start, _) in paced(&trigrams[extent.start..=end]) {
            if may_start && score(shorter) > score(extent) {
                extent = shorter;
            }
            if latest[&first] == shorter.start {
                shorter.distinct -= 1;
                shorter.common -= usize::from(is_sought(&first));
            }
            shorter.start += 1;
        }
        best = best.max(score(extent));
    }
    best
}
