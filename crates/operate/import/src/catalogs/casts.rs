//! When a column's type changes, PostgreSQL makes its checks and indexes anew, and prints them with other casts.

use anyhow::Result;

/// What may follow the first word of a type's name.
const TYPE_WORDS: [&str; 6] = ["varying", "precision", "with", "without", "time", "zone"];

/// The words of a definition that PostgreSQL has printed, less its casts and the parentheses that come with them.
pub fn words_without(definition: &str) -> Result<Vec<&str>> {
    let tokens = pg_query::scan(definition)?.tokens;
    let all = Vec::from_iter(tokens.iter().map(|it| &definition[it.start as usize..it.end as usize]));
    let (mut rest, mut words, mut openings) = (&all[..], Vec::new(), Vec::new());
    while let Some(&word) = rest.split_off_first() {
        match word {
            "::" => rest = after_type(rest),
            "(" => {
                openings.push(words.len());
                words.push(word);
            }
            ")" => match openings.pop() {
                Some(place) if rest.first() == Some(&"::") || place + 2 == words.len() => {
                    _ = words.remove(place)
                }
                _ => words.push(word),
            },
            _ => words.push(word),
        }
    }
    Ok(words)
}

fn after_type<'a, 'b>(words: &'a [&'b str]) -> &'a [&'b str] {
    let mut words = words.get(1..).unwrap_or_default();
    loop {
        words = match words {
            [".", _, rest @ ..]
            | ["[", "]", rest @ ..]
            | ["(", _, ")", rest @ ..]
            | ["(", _, ",", _, ")", rest @ ..] => rest,
            [word, rest @ ..] if TYPE_WORDS.contains(word) => rest,
            _ => return words,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_casts_are_cut() {
        let bare = |text| words_without(text).unwrap().join(" ");
        assert_eq!(
            bare("((a)::text = ANY ((ARRAY['::'::character varying(3)])::text[]))"),
            "( a = ANY ( ARRAY [ '::' ] ) )"
        );
        assert_eq!(bare("(((a + b))::numeric(5,2) * (0)::public.amount)"), "( ( a + b ) * 0 )");
        assert_eq!(bare("btree (((a)::text))"), bare("btree (a)"));
    }
}
