//! Text without its accents, as the extension `unaccent` gives it.

use std::collections::HashMap;
use std::sync::LazyLock;

static REPLACEMENTS: LazyLock<HashMap<char, &str>> = LazyLock::new(|| {
    let lines = include_str!("accents.txt").lines().filter_map(|line| line.split_once('\t'));
    lines.flat_map(|(plain, characters)| characters.chars().map(move |it| (it, plain))).collect()
});

pub fn without_accents(text: &str) -> String {
    let mut plain = String::with_capacity(text.len());
    for character in governor::paced(text.chars()) {
        match (!character.is_ascii()).then(|| REPLACEMENTS.get(&character)).flatten() {
            Some(replacement) => plain.push_str(replacement),
            None => plain.push(character),
        }
    }
    plain
}
