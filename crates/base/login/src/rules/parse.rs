//! The grammar of `pg_hba.conf`.

use super::{Certificate, Name, Origin, Proof, Rule};
use crate::Network;

type Result<T> = std::result::Result<T, String>;

#[derive(Default)]
struct Word {
    text: String,
    /// It is then no keyword.
    is_quoted: bool,
}

/// Words that are joined by commas.
type Field = Vec<Word>;

pub(super) fn file(text: &str) -> Result<Vec<Rule>> {
    let (mut rules, mut record) = (Vec::new(), String::new());
    for (line, number) in text.lines().chain([""]).zip(1..) {
        record += line.strip_suffix('\\').unwrap_or(line);
        if !line.ends_with('\\') {
            let found = fields(&std::mem::take(&mut record))
                .and_then(|fields| (!fields.is_empty()).then(|| rule(fields)).transpose());
            rules.extend(found.map_err(|reason| format!("line {number}: {reason}"))?);
        }
    }
    // Nobody could log in. As a rule, such a file is just being written.
    if rules.is_empty() { Err("it has no rules".into()) } else { Ok(rules) }
}

fn fields(record: &str) -> Result<Vec<Field>> {
    let (mut fields, mut field, mut word) = (Vec::new(), Field::new(), None::<Word>);
    let (mut characters, mut is_in_quotes) = (record.chars().peekable(), false);
    while let Some(character) = characters.next() {
        match character {
            '"' if is_in_quotes && characters.next_if_eq(&'"').is_some() => {
                word.get_or_insert_default().text.push('"')
            }
            '"' => {
                word.get_or_insert(Word { text: String::new(), is_quoted: true });
                is_in_quotes = !is_in_quotes;
            }
            _ if is_in_quotes => word.get_or_insert_default().text.push(character),
            '#' => break,
            ',' => field.extend(word.take()),
            // After a comma the field goes on.
            ' ' | '\t' if word.is_none() => {}
            ' ' | '\t' => {
                field.extend(word.take());
                fields.push(std::mem::take(&mut field));
            }
            _ => word.get_or_insert_default().text.push(character),
        }
    }
    field.extend(word);
    fields.extend((!field.is_empty()).then_some(field));
    if is_in_quotes { Err("a quotation mark is not closed".into()) } else { Ok(fields) }
}

fn rule(fields: Vec<Field>) -> Result<Rule> {
    let mut fields = fields.into_iter();
    let kind = single(fields.next(), "type")?;
    let databases = names(fields.next(), "database", database)?;
    let users = names(fields.next(), "user", user)?;
    let origin = match &*kind {
        "local" => Origin::UnixSocket,
        "host" | "hostssl" | "hostnogssenc" => address(&mut fields)?,
        "hostnossl" | "hostgssenc" => address(&mut fields).map(|_| Origin::Unencrypted)?,
        _ => return Err(format!("the type \"{kind}\" is not supported")),
    };
    let (proof, mut certificate) = match &*single(fields.next(), "method")? {
        "reject" => (None, Certificate::Needless),
        "trust" => (Some(Proof::Nothing), Certificate::Needless),
        "cert" => (Some(Proof::Nothing), Certificate::TheUsers),
        "scram-sha-256" | "md5" | "password" => (Some(Proof::Password), Certificate::Needless),
        method => return Err(format!("the method \"{method}\" is not supported")),
    };
    for option in fields {
        certificate = match &*single(Some(option), "option")? {
            "clientcert=verify-full" => Certificate::TheUsers,
            "clientcert=verify-ca" if certificate != Certificate::TheUsers => Certificate::Anybodys,
            option => return Err(format!("the option \"{option}\" is not supported here")),
        };
    }
    if certificate != Certificate::Needless && kind != "hostssl" {
        return Err("only a rule of the type hostssl can ask for a certificate".into());
    }
    Ok(Rule { origin, databases, users, proof, certificate })
}

fn single(field: Option<Field>, what: &str) -> Result<String> {
    let field = field.ok_or_else(|| format!("the {what} is missing"))?;
    let [word] = field.try_into().map_err(|_| format!("there is more than one {what}"))?;
    Ok(word.text)
}

fn address(fields: &mut impl Iterator<Item = Field>) -> Result<Origin> {
    let text = single(fields.next(), "address")?;
    let network = match text.parse() {
        _ if text == "all" => return Ok(Origin::AnyAddress),
        Ok(address) => {
            single(fields.next(), "mask")?.parse().ok().and_then(|mask| Network::with_mask(address, mask))
        }
        Err(_) => text.parse().ok(),
    };
    let reason = || format!("\"{text}\" is neither `all` nor an IP address with a prefix length or a mask");
    network.map(Origin::Network).ok_or_else(reason)
}

fn names(field: Option<Field>, what: &str, keyword: fn(&str) -> Option<Name>) -> Result<Vec<Name>> {
    let name = |Word { text, is_quoted }| match text.chars().next() {
        Some('/') => Err(format!("regular expressions such as \"{text}\" are not supported")),
        Some('@') if !is_quoted => Err(format!("files of names such as \"{text}\" are not supported")),
        _ => Ok(keyword(&text).filter(|_| !is_quoted).unwrap_or(Name::Exactly(text))),
    };
    field.ok_or_else(|| format!("the {what} is missing"))?.into_iter().map(name).collect()
}

fn database(word: &str) -> Option<Name> {
    match word {
        "all" => Some(Name::All),
        "sameuser" => Some(Name::SameUser),
        "samerole" | "samegroup" => Some(Name::SameRole),
        "replication" => Some(Name::PhysicalReplication),
        _ => None,
    }
}

fn user(word: &str) -> Option<Name> {
    match word {
        "all" => Some(Name::All),
        _ => word.strip_prefix('+').map(|group| Name::MemberOf(group.into())),
    }
}
