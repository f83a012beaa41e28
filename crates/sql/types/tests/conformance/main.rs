//! Holds every type and function to its laws, and to PostgreSQL.

mod calls;
mod postgres;
mod samples;
mod volatility;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use calls::{Case, NewYork, values};
use postgres::Postgres;
use types::*;

fn key(value: &Value) -> Vec<u8> {
    let mut key = Vec::new();
    key::encode(value, &mut key);
    key
}

#[test]
fn keys_and_hashes_agree_with_the_order_of_values() {
    let hasher = RandomState::new();
    for values in samples::types().into_iter().map(values) {
        for (left, right) in values.iter().flat_map(|left| values.iter().map(move |right| (left, right))) {
            assert_eq!(key(left).cmp(&key(right)), left.cmp(right), "{left:?} {right:?}");
            assert_eq!(key(left).starts_with(&key(right)), left == right, "{left:?} {right:?}");
            assert!(left != right || hasher.hash_one(left) == hasher.hash_one(right), "{left:?} {right:?}");
        }
    }
}

/// Also shows that no function panics, or makes a value that could not be stored or sent.
#[test]
fn every_result_survives_every_encoding() {
    for Case { sql, answer } in calls::inputs_and_casts().into_iter().chain(calls::functions()) {
        let Ok((ty, values)) = answer else { continue };
        for value in values.iter().filter(|value| !value.is_null() && ty != Type::RECORD) {
            let text = |value: &Value| to_text(value, ty, &NewYork).unwrap();
            let mut binary = Vec::new();
            write_binary(value, ty, &NewYork, &mut binary).unwrap();
            assert_eq!(text(&parse_binary(ty, &binary, &NewYork).expect(&sql)), text(value), "{sql}");
            assert_eq!(
                text(&Value::from_cell(value.to_cell(&mut Vec::new()), ty).expect(&sql)),
                text(value),
                "{sql}"
            );
            if ty != Type::INTERVAL {
                assert_eq!(key::decode(ty, &mut &key(value)[..]).as_ref(), Ok(value), "{sql}");
            }
        }
    }
}

#[test]
fn mangled_input_is_an_error_and_never_a_panic() {
    for ty in samples::types() {
        for input in samples::types().into_iter().flat_map(samples::inputs) {
            for (cut, _) in input.char_indices() {
                let (head, tail) = input.split_at(cut);
                for mangled in
                    [head.into(), tail.into(), format!("{head}ü{tail}"), format!("{head}99999999999{tail}")]
                {
                    let _ = parse_text(ty, &mangled, &NewYork).map(|value| to_text(&value, ty, &NewYork));
                    let _ = parse_binary(ty, mangled.as_bytes(), &NewYork)
                        .map(|value| to_text(&value, ty, &NewYork));
                }
            }
        }
    }
}

/// Marks of the calls that are allowed another value.
const KNOWN: &[&str] = &[
    // The last bit depends on the C library.
    "cbrt(", "||/",
];

type Answer = Result<Vec<Option<String>>, String>;

/// The result's type, then its rows.
async fn ask(postgres: &mut client::Connection, sql: &str) -> Answer {
    let mut lines = Vec::new();
    let query = format!("SELECT pg_typeof((SELECT * FROM (SELECT {sql}) t LIMIT 0)); SELECT {sql}");
    let outcome = postgres.query(&query, |row| lines.push(row.text(0).map(str::to_owned))).await;
    outcome.map(|_| lines).map_err(|error| error.code().to_owned())
}

#[tokio::test]
async fn every_answer_is_postgresqls_or_a_refusal() {
    let Some(server) = Postgres::start() else { return };
    let mut postgres = server.connect().await;
    for extension in ["citext", "hstore", "pg_trgm", "pgcrypto", "unaccent", "uuid-ossp"] {
        postgres.run(&format!("CREATE EXTENSION \"{extension}\"")).await.unwrap();
    }
    postgres.run(&format!("SET timezone = '{}'; SET statement_timeout = 200", calls::ZONE)).await.unwrap();
    let mut tally = BTreeMap::<_, u32>::new();
    for Case { sql, answer } in
        [calls::inputs_and_casts(), calls::resolutions(), calls::functions()].into_iter().flatten()
    {
        let ours: Answer = answer.map_err(|error| error.code.to_string()).map(|(ty, values)| {
            let text = |value: &Value| value.non_null().map(|value| to_text(value, ty, &NewYork).unwrap());
            [Some(ty.to_string())].into_iter().chain(values.iter().map(text)).collect()
        });
        let verdict = match &ours {
            Err(code) if code == code::FEATURE_NOT_SUPPORTED || code == code::PROGRAM_LIMIT_EXCEEDED => {
                "refused"
            }
            _ => {
                let theirs = ask(&mut postgres, &sql).await;
                let verdict = match (&ours, &theirs) {
                    _ if ours == theirs => "same",
                    (Err(_), Err(_)) => "another error",
                    (Err(_), Ok(_)) => "an error only here",
                    (Ok(_), Err(_)) => "an error only there",
                    (Ok(_), Ok(_)) if KNOWN.iter().any(|known| sql.contains(known)) => "known to differ",
                    (Ok(_), Ok(_)) => "wrong",
                };
                if verdict != "same" {
                    println!(
                        "{verdict}: {sql}\t{:.200}\t{:.200}",
                        format!("{ours:?}"),
                        format!("{theirs:?}")
                    );
                }
                verdict
            }
        };
        *tally.entry(verdict).or_default() += 1;
    }
    println!("{tally:?}");
    assert_eq!(tally.get("wrong"), None);
    assert!(tally["same"] > tally.values().sum::<u32>() / 10 * 9, "too few answers could be compared");
}
