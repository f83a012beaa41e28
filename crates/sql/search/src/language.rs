//! Stems and stop words.
//!
//! PostgreSQL 18 has Snowball's stemmers as they were between its releases 2.2 and 3.0. Each language here takes the
//! release that agrees with it. Four need a rule or two on top of 2.2. See journal/text-search.md.

use std::collections::HashSet;
use std::sync::LazyLock;

/// In the order that gives them their oids, which are stored. A new one goes at the end.
pub(crate) const LANGUAGES: [&str; 29] = [
    "arabic",
    "armenian",
    "basque",
    "catalan",
    "danish",
    "dutch",
    "english",
    "estonian",
    "finnish",
    "french",
    "german",
    "greek",
    "hindi",
    "hungarian",
    "indonesian",
    "irish",
    "italian",
    "lithuanian",
    "nepali",
    "norwegian",
    "portuguese",
    "romanian",
    "russian",
    "serbian",
    "spanish",
    "swedish",
    "tamil",
    "turkish",
    "yiddish",
];

/// In step with [`LANGUAGES`].
static STOP_WORDS: LazyLock<[HashSet<&str>; LANGUAGES.len()]> = LazyLock::new(|| {
    LANGUAGES.map(|language| {
        let mut lines = include_str!("stop_words.txt").lines();
        let Some(line) = lines.find_map(|line| line.strip_prefix(language)) else { return HashSet::new() };
        let mut fields = line.split_whitespace();
        let listed = stop_words::get(fields.next().expect("a line names its list"));
        let mut words = HashSet::from_iter(listed.iter().copied());
        for change in fields {
            match change.split_at(1) {
                ("+", word) => words.insert(word),
                (_, word) => words.remove(word),
            };
        }
        words
    })
});

/// `language` is a place in [`LANGUAGES`].
pub(crate) fn stop_words(language: usize) -> &'static HashSet<&'static str> {
    &STOP_WORDS[language]
}

/// Of a word in lower case.
pub(crate) fn stem(language: usize, word: &str) -> String {
    use snowball_2::Algorithm::{English, French, German, Norwegian, Spanish, Swedish};
    let older = |algorithm, word: &str| snowball_2::Stemmer::create(algorithm).stem(word).into_owned();
    let newer = |algorithm| snowball_3::stem(algorithm, word).into_owned();
    match LANGUAGES[language] {
        "english" => with_english_double(older(English, word), word),
        "french" => older(French, without_french_elision(word)),
        "german" => older(German, &respelled_german(word)),
        "norwegian" => older(Norwegian, word),
        "spanish" => older(Spanish, word),
        "swedish" => without_swedish_neuter(older(Swedish, word)),
        "turkish" if let Some((name, _ending)) = word.split_once('\'') => stem(language, name),
        "dutch" => newer(snowball_3::Algorithm::DutchPorter),
        name => newer(snowball_3::Algorithm::from_str(name).expect("Snowball has each of the languages")),
    }
}

/// "Added" comes from "add", while "hopped" comes from "hop".
fn with_english_double(stem: String, word: &str) -> String {
    let word = word.strip_prefix('\'').unwrap_or(word);
    match (stem.as_bytes(), word.as_bytes()) {
        ([b'a' | b'e' | b'o', last], [_, second, third, ..])
            if last == second && last == third && b"bdfgmnprt".contains(last) =>
        {
            word[..3].into()
        }
        _ => stem,
    }
}

/// "L'avion" is a form of "avion".
fn without_french_elision(word: &str) -> &str {
    match word.split_once('\'') {
        Some(("c" | "d" | "j" | "l" | "m" | "n" | "s" | "t" | "qu", rest)) if !rest.is_empty() => rest,
        _ => word,
    }
}

/// The part of a German or Swedish word that may lose a suffix. It follows the first consonant after a vowel, and
/// leaves three letters at least.
fn suffix_region<'a>(word: &'a str, vowels: &str) -> &'a str {
    let is_vowel = |it| vowels.contains(it);
    let mut after = word.trim_start_matches(|it| !is_vowel(it)).trim_start_matches(is_vowel).chars();
    after.next();
    let earliest = word.char_indices().nth(3).map_or(word.len(), |it| it.0);
    &word[earliest.max(word.len() - after.as_str().len())..]
}

/// "Nervöst" is a form of "nervös".
fn without_swedish_neuter(mut stem: String) -> String {
    if suffix_region(&stem, "aeiouyäåö").ends_with("öst")
        && stem[..stem.len() - "öst".len()].ends_with(|it| "iklnprtuv".contains(it))
    {
        stem.pop();
    }
    stem
}

/// A form of the word for which Snowball 2.2 gives the stem that is wanted: with "ä" for "ae", "Lehrer" for "Lehrerin"
/// and "Vögel" for "Vögeln".
fn respelled_german(word: &str) -> String {
    const VOWELS: &str = "aeiouyäöü";
    // A capital marks a vowel that serves as a consonant.
    let mut letters = Vec::from_iter(word.chars());
    for place in 1..letters.len().saturating_sub(1) {
        if "uy".contains(letters[place])
            && VOWELS.contains(letters[place - 1])
            && VOWELS.contains(letters[place + 1])
        {
            letters[place].make_ascii_uppercase();
        }
    }
    let with_umlauts =
        |part: &str| part.replace('ß', "ss").replace("ae", "ä").replace("oe", "ö").replace("ue", "ü");
    let mut word = Vec::from_iter(String::from_iter(letters).split("qu").map(with_umlauts)).join("qu");
    let region = suffix_region(&word, VOWELS);
    let endings = [("erinnen", "innen"), ("erin", "in"), ("lns", "ns"), ("ln", "n")];
    if let Some((_, surplus)) = endings.iter().find(|it| region.ends_with(it.0)) {
        word.truncate(word.len() - surplus.len());
    } else if word.ends_with("system") {
        // Its "em" is no ending.
        word.push('e');
    }
    word.to_ascii_lowercase()
}
