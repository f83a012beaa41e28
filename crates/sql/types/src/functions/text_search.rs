//! The functions and operators of full-text search, and of the extension `unaccent`.

use search::{
    Analyzer, Configuration, Dialect, Dictionary, Headline, Lexeme, Operator, Query, Ranking, TokenKind,
    Tokens, Vector, Weight,
};

use super::function::{Call, Table};
use super::{count, rows};
use crate::text_search::{alphabet, setting};
use crate::value::dimensions;
use crate::{Environment, Error, Json, Result, Type, Value, code, parse_text};

pub(super) fn define(table: &mut Table) {
    analysis(table);
    vectors(table);
    queries(table);
    table.scalar("@@,@@@,ts_match_vq(tsvector, tsquery) bool", |all, _| matches(&all[0], &all[1]));
    table.scalar("@@,@@@,ts_match_qv(tsquery, tsvector) bool", |all, _| matches(&all[1], &all[0]));
    table.scalar("@@(text, tsquery) bool stable", |all, call| matches(&to_vector(&all[..1], call)?, &all[1]));
    table.scalar("@@(text, text) bool stable", |all, call| {
        matches(&to_vector(&all[..1], call)?, &to_query(&all[1..], call, Dialect::Plain)?)
    });
    for signature in [
        "ts_rank,ts_rank_cd(tsvector, tsquery, int4?) float4",
        "ts_rank,ts_rank_cd(_float4, tsvector, tsquery, int4?) float4",
    ] {
        table.scalar(signature, rank);
    }
}

fn analysis(table: &mut Table) {
    /// Without a configuration, a function takes that of the session.
    macro_rules! configured {
        ($name:literal, $rest:literal, $types:literal, $body:expr) => {
            table.scalar(concat!($name, "(regconfig, ", $rest, " | ", $types), $body);
            table.scalar(concat!($name, "(", $rest, " stable | ", $types), $body);
        };
    }
    configured!("to_tsvector", "T) tsvector", "text jsonb", to_vector);
    configured!("jsonb_to_tsvector", "T, jsonb) tsvector", "jsonb", to_vector);
    configured!("to_tsquery", "T) tsquery", "text", |all, call| to_query(all, call, Dialect::Strict));
    configured!("plainto_tsquery", "T) tsquery", "text", |all, call| to_query(all, call, Dialect::Plain));
    configured!("phraseto_tsquery", "T) tsquery", "text", |all, call| to_query(all, call, Dialect::Phrase));
    configured!("websearch_to_tsquery", "T) tsquery", "text", |all, call| to_query(all, call, Dialect::Web));
    configured!("ts_headline", "T, tsquery, text?) T", "text", |all, call| {
        with_analyzer(all, call, |analyzer, all| {
            let headline = headline_options(all.get(2).map_or("", Value::text), call)?;
            Ok(headline.of(all[0].text(), &all[1].query()?, analyzer)?.into())
        })
    });
    table.scalar("get_current_ts_config() regconfig stable", |_, call| session_configuration(call));
    table.scalar("ts_lexize(regdictionary, text) _text", |all, call| {
        let (dictionary, token) = (dictionary(&all[0])?, all[1].text());
        let lexeme = dictionary.normalize(token, &alphabet(call.environment)?);
        Ok(match dictionary {
            Dictionary::Unaccent => (lexeme != token).then(|| Value::from_iter([lexeme])).into(),
            _ => Value::from_iter(Some(lexeme).filter(|it| !it.is_empty())),
        })
    });
    table.scalar("unaccent(text) text stable", |text, _| Ok(search::without_accents(text[0].text()).into()));
    table.scalar("unaccent(regdictionary, text) text stable", |all, _| match dictionary(&all[0])? {
        Dictionary::Unaccent => Ok(search::without_accents(all[1].text()).into()),
        _ => Err(Error::unsupported("unaccent() with another dictionary than its own")),
    });
    table.set("ts_token_type(T) record tokid:int4 alias:text description:text | oid text", |parser, call| {
        check_parser(&parser[0])?;
        rows(
            TokenKind::ALL
                .map(|(kind, alias, about)| call.record([(kind as i32).into(), alias.into(), about.into()])),
        )
    });
    table.set("ts_parse(T, text) record tokid:int4 token:text | oid text", |all, call| {
        check_parser(&all[0])?;
        let record = |(kind, token): (TokenKind, &str)| call.record([(kind as i32).into(), token.into()]);
        rows(Vec::from_iter(Tokens::new(all[1].text(), &alphabet(call.environment)?).map(record)))
    });
}

fn vectors(table: &mut Table) {
    table.scalar("length(tsvector) int4", |vector, _| Ok(count(vector[0].vector()?.lexemes.len())));
    table.scalar("||,tsvector_concat(tsvector, tsvector) tsvector", |sides, _| {
        Value::of_vector(&sides[0].vector()?.concatenate(sides[1].vector()?))
    });
    table.scalar("strip(tsvector) tsvector", |vector, _| {
        retain(&vector[0], |lexeme| {
            lexeme.positions.clear();
            true
        })
    });
    table.scalar("setweight(tsvector, char, _text?) tsvector", |all, _| {
        let (weight, only) = (weight(&all[1])?, all.get(2).map(Value::elements));
        retain(&all[0], |lexeme| {
            if only.as_ref().is_none_or(|only| is_listed(lexeme, only)) {
                lexeme.positions.iter_mut().for_each(|position| position.weight = weight);
            }
            true
        })
    });
    table.scalar("ts_delete(tsvector, text) tsvector", |all, _| {
        retain(&all[0], |it| it.text != all[1].text())
    });
    table.scalar("ts_delete(tsvector, _text) tsvector", |all, _| {
        let doomed = all[1].elements();
        retain(&all[0], |lexeme| !is_listed(lexeme, &doomed))
    });
    table.scalar("ts_filter(tsvector, _char) tsvector", |all, _| {
        let weights = without_nulls(&all[1], "weight")?.iter().map(weight).collect::<Result<Vec<_>>>()?;
        retain(&all[0], |lexeme| {
            lexeme.positions.retain(|position| weights.contains(&position.weight));
            !lexeme.positions.is_empty()
        })
    });
    table.scalar("tsvector_to_array(tsvector) _text", |vector, _| {
        Ok(vector[0].vector()?.lexemes.iter().map(|lexeme| &*lexeme.text).collect())
    });
    table.scalar("array_to_tsvector(_text) tsvector", |array, _| {
        let texts = without_nulls(&array[0], "lexeme")?;
        if texts.iter().any(|text| text.text().is_empty()) {
            return Err(Error::new(
                code::ZERO_LENGTH_CHARACTER_STRING,
                "lexeme array may not contain empty strings",
            ));
        }
        let lexemes =
            texts.iter().map(|text| Lexeme { text: text.text().into(), positions: Default::default() });
        Value::of_vector(&Vector::new(lexemes.collect()))
    });
    table.set("unnest(tsvector) record lexeme:text positions:_int2 weights:_text", |vector, call| {
        let record = |Lexeme { text, positions }: Lexeme| {
            let known = Some(&positions).filter(|it| !it.is_empty());
            let places = known.map(|all| Value::from_iter(all.iter().map(|it| i32::from(it.place))));
            let weights = known.map(|all| Value::from_iter(all.iter().map(|it| format!("{:?}", it.weight))));
            call.record([(*text).into(), places.into(), weights.into()])
        };
        rows(Vec::from_iter(vector[0].vector()?.lexemes.into_iter().map(record)))
    });
}

fn queries(table: &mut Table) {
    table.scalar("&&,tsquery_and(tsquery, tsquery) tsquery", |sides, _| join(sides, Operator::And));
    table.scalar("||,tsquery_or(tsquery, tsquery) tsquery", |sides, _| join(sides, Operator::Or));
    table.scalar("<->,tsquery_phrase(tsquery, tsquery) tsquery", |sides, _| {
        join(sides, Operator::FollowedBy(1))
    });
    table.scalar("tsquery_phrase(tsquery, tsquery, int4) tsquery", |all, _| {
        join(all, Operator::followed_by(all[2].int())?)
    });
    table.scalar("!!,tsquery_not(tsquery) tsquery", |query, _| Value::of_query(&query[0].query()?.negate()));
    table.scalar("numnode(tsquery) int4", |query, _| Ok(count(query[0].query()?.nodes().count())));
    table.scalar("@>(tsquery, tsquery) bool", |sides, _| has_words_of(&sides[0], &sides[1]));
    table.scalar("<@(tsquery, tsquery) bool", |sides, _| has_words_of(&sides[1], &sides[0]));
    table.scalar("querytree(tsquery) text", |query, _| {
        Ok(match query[0].query()?.0.map(search::Node::required) {
            None => "".into(),
            Some(Query(None)) => "T".into(),
            Some(required) => required.to_string().into(),
        })
    });
    table.scalar("=,<>,<,<=,>,>=(tsquery, tsquery) bool", |sides, call| {
        let symbol = match Query::sort_key(sides[0].bytes())?.cmp(Query::sort_key(sides[1].bytes())?) {
            std::cmp::Ordering::Less => '<',
            std::cmp::Ordering::Equal => '=',
            std::cmp::Ordering::Greater => '>',
        };
        Ok(call.function.name.contains(symbol).into())
    });
}

fn matches(vector: &Value, query: &Value) -> Result<Value> {
    Ok(query.query()?.matches(&vector.vector()?).into())
}

fn join(sides: &[Value], operator: Operator) -> Result<Value> {
    Value::of_query(&sides[0].query()?.join(operator, sides[1].query()?))
}

fn has_words_of(whole: &Value, part: &Value) -> Result<Value> {
    let whole = whole.query()?;
    Ok(part.query()?.terms().all(|term| governor::paced(whole.terms()).any(|it| it.text == term.text)).into())
}

/// The lexemes for which `edit` says yes, as it has left them.
fn retain(vector: &Value, edit: impl FnMut(&mut Lexeme) -> bool) -> Result<Value> {
    let mut vector = vector.vector()?;
    vector.lexemes.retain_mut(edit);
    Value::of_vector(&vector)
}

fn is_listed(lexeme: &Lexeme, list: &[Value]) -> bool {
    governor::paced(list).filter_map(Value::non_null).any(|it| it.text() == lexeme.text)
}

fn weight(letter: &Value) -> Result<Weight> {
    let unknown = || Error::invalid_parameter(format!("unrecognized weight: \"{}\"", letter.text()));
    letter.text().chars().next().and_then(Weight::from_letter).ok_or_else(unknown)
}

fn without_nulls(array: &Value, what: &str) -> Result<Vec<Value>> {
    let has_null = || Error::new(code::NULL_VALUE_NOT_ALLOWED, format!("{what} array may not contain nulls"));
    Some(array.elements()).filter(|all| !all.iter().any(Value::is_null)).ok_or_else(has_null)
}

fn undefined(what: std::fmt::Arguments) -> Error {
    Error::new(code::UNDEFINED_OBJECT, format!("text search {what} does not exist"))
}

fn dictionary(oid: &Value) -> Result<Dictionary> {
    Dictionary::from_oid(oid.int() as u32).ok_or_else(|| undefined(format_args!("dictionary {}", oid.int())))
}

fn check_parser(parser: &Value) -> Result<()> {
    match parser {
        Value::Int(oid) if *oid != i64::from(search::PARSER_OID) => {
            Err(undefined(format_args!("parser {oid}")))
        }
        Value::Text(name) if name.trim_start_matches("pg_catalog.") != "default" => {
            Err(undefined(format_args!("parser \"{name}\"")))
        }
        _ => Ok(()),
    }
}

fn session_configuration(call: &Call) -> Result<Value> {
    parse_text(
        Type::REGCONFIG,
        setting("default_text_search_config", call.environment)?.text(),
        call.environment,
    )
}

/// Gives `body` the arguments that follow the configuration, if there is one.
fn with_analyzer(
    all: &[Value],
    call: &Call,
    body: impl FnOnce(&Analyzer, &[Value]) -> Result<Value>,
) -> Result<Value> {
    let (oid, rest) = match all {
        [Value::Int(oid), rest @ ..] => (*oid as u32, rest),
        _ => (session_configuration(call)?.int() as u32, all),
    };
    let configuration = configuration_of(oid, call.environment)?;
    body(&Analyzer { configuration, alphabet: &alphabet(call.environment)? }, rest)
}

fn configuration_of(oid: u32, environment: &dyn Environment) -> Result<Configuration> {
    let built_in = Configuration::built_in().iter().find(|it| it.0 == oid).map(|it| it.2.clone());
    built_in
        .or_else(|| environment.search_configuration(oid))
        .ok_or_else(|| undefined(format_args!("configuration {oid}")))
}

fn to_query(all: &[Value], call: &Call, dialect: Dialect) -> Result<Value> {
    with_analyzer(all, call, |analyzer, text| {
        Value::of_query(&Query::parse(text[0].text(), dialect, Some(analyzer))?)
    })
}

fn to_vector(all: &[Value], call: &Call) -> Result<Value> {
    with_analyzer(all, call, |analyzer, all| {
        let Value::Json(document) = &all[0] else {
            return Value::of_vector(&analyzer.vector([all[0].text()]));
        };
        let (kinds, mut texts) =
            (all.get(1).map_or(Ok(vec!["string"]), |it| json_kinds(it.json()))?, Vec::new());
        json_texts(document, &|kind| kinds.contains(&kind) || kinds.contains(&"all"), &mut texts);
        Value::of_vector(&analyzer.vector(texts))
    })
}

/// Each text is parsed by itself, and their words are numbered as if they were one.
pub fn vector_of_texts(
    configuration: &str,
    texts: &[String],
    environment: &dyn Environment,
) -> Result<Value> {
    let configuration =
        configuration_of(parse_text(Type::REGCONFIG, configuration, environment)?.int() as u32, environment)?;
    Value::of_vector(
        &Analyzer { configuration, alphabet: &alphabet(environment)? }.vector_with_gaps(texts, false),
    )
}

/// The kinds of a document's parts that `jsonb_to_tsvector` is asked for.
fn json_kinds(flags: &Json) -> Result<Vec<&'static str>> {
    let kind = |flag: &Json| {
        let is_it = |kind: &&str| matches!(flag, Json::String(flag) if flag.eq_ignore_ascii_case(kind));
        let kind = ["string", "numeric", "boolean", "key", "all"].into_iter().find(is_it);
        kind.ok_or_else(|| Error::invalid_parameter(format!("wrong flag in flag array: {flag}")))
    };
    if let Json::Array(all) = flags { all.iter().map(kind).collect() } else { Ok(vec![kind(flags)?]) }
}

fn json_texts(json: &Json, is_wanted: &dyn Fn(&'static str) -> bool, texts: &mut Vec<String>) {
    governor::work(1);
    match json {
        Json::Null => {}
        Json::String(text) => texts.extend(is_wanted("string").then(|| text.to_string())),
        Json::Number(number) => texts.extend(is_wanted("numeric").then(|| number.to_string())),
        Json::Bool(truth) => texts.extend(is_wanted("boolean").then(|| truth.to_string())),
        Json::Array(elements) => elements.iter().for_each(|element| json_texts(element, is_wanted, texts)),
        Json::Object(members) => {
            for (key, member) in members {
                texts.extend(is_wanted("key").then(|| key.to_string()));
                json_texts(member, is_wanted, texts);
            }
        }
    }
}

fn rank(mut all: &[Value], call: &Call) -> Result<Value> {
    let mut ranking = Ranking::default();
    if let [weights @ Value::Array(_), rest @ ..] = all {
        if !matches!(dimensions(weights)[..], [(4..)]) {
            return Err(Error::new(
                code::ARRAY_SUBSCRIPT_ERROR,
                "array of weight must be a list of four numbers",
            ));
        }
        for (weight, given) in ranking.weights.iter_mut().zip(without_nulls(weights, "weight")?) {
            match given.float() {
                given @ 0.0..=1.0 => *weight = given as f32,
                1.0.. => return Err(Error::invalid_parameter("weight out of range")),
                _ => {}
            }
        }
        all = rest;
    }
    let query = all[1].query()?;
    if call.function.name == "ts_rank" && query.has_arbitrary_rank() {
        return Err(Error::unsupported(
            "ts_rank of a long query that has one word both whole and as a prefix",
        ));
    }
    ranking.normalization = all.get(2).map_or(0, Value::int);
    let method =
        if call.function.name == "ts_rank" { Ranking::by_frequency } else { Ranking::by_cover_density };
    Ok(f64::from(method(&ranking, &all[0].vector()?, &query)).into())
}

/// Reads a list such as `MaxWords=10, StartSel="<em class=hit>"`.
fn headline_options(list: &str, call: &Call) -> Result<Headline> {
    let invalid = || Error::new(code::SYNTAX_ERROR, format!("invalid parameter list format: \"{list}\""));
    let is_separator = |it: char| it == ',' || it.is_ascii_whitespace();
    let (mut headline, mut rest) = (Headline::default(), list.trim_start_matches(is_separator));
    while !rest.is_empty() {
        let name = take_word(&mut rest, |it| it == '=' || it.is_ascii_whitespace()).ok_or_else(invalid)?;
        rest = rest.trim_ascii_start().strip_prefix('=').ok_or_else(invalid)?.trim_ascii_start();
        let value = take_word(&mut rest, is_separator).ok_or_else(invalid)?;
        let number = || parse_text(Type::INT4, &value, call.environment).map(|it| it.int());
        match name.to_ascii_lowercase().as_str() {
            "maxwords" => headline.most_words = number()?,
            "minwords" => headline.least_words = number()?,
            "shortword" => headline.short_word = number()?,
            "maxfragments" => headline.most_fragments = number()?,
            "startsel" => headline.start_mark = value,
            "stopsel" => headline.stop_mark = value,
            "fragmentdelimiter" => headline.delimiter = value,
            "highlightall" => {
                headline.shows_all =
                    ["1", "on", "true", "t", "y", "yes"].contains(&&*value.to_ascii_lowercase())
            }
            _ => {
                return Err(Error::invalid_parameter(format!("unrecognized headline parameter: \"{name}\"")));
            }
        }
        rest = rest.trim_start_matches(is_separator);
    }
    Ok(headline)
}

/// A word may be in either kind of quotes, within which that quote is doubled.
fn take_word(input: &mut &str, is_end: impl Fn(char) -> bool) -> Option<String> {
    let (first, mut pieces) = (input.chars().next()?, Vec::new());
    if first != '"' && first != '\'' {
        let end = input.char_indices().skip(1).find(|it| is_end(it.1)).map_or(input.len(), |it| it.0);
        let word;
        (word, *input) = input.split_at(end);
        return Some(word.into());
    }
    while let Some(quoted) = input.strip_prefix(first) {
        let piece;
        (piece, *input) = quoted.split_once(first)?;
        pieces.push(if first == '\'' { piece.replace("\\\\", "\\") } else { piece.into() });
    }
    Some(pieces.join(&first.to_string()))
}
