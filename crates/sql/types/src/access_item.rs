//! The type `aclitem`: one entry of an access list, such as `clerk=rw/manager`.
//!
//! A value is its canonical text, so equal items have equal values.

use std::fmt;

use crate::{Environment, Error, Result, Type, Value};

/// Each privilege's letter and name, in the order in which PostgreSQL writes them.
const PRIVILEGES: [(char, &str); 14] = [
    ('a', "INSERT"),
    ('r', "SELECT"),
    ('w', "UPDATE"),
    ('d', "DELETE"),
    ('D', "TRUNCATE"),
    ('x', "REFERENCES"),
    ('t', "TRIGGER"),
    ('X', "EXECUTE"),
    ('U', "USAGE"),
    ('C', "CREATE"),
    ('T', "TEMPORARY"),
    ('c', "CONNECT"),
    ('s', "SET"),
    ('A', "ALTER SYSTEM"),
];

pub struct AccessItem {
    /// Empty for PUBLIC.
    pub grantee: String,
    /// A letter for each privilege, followed by `*` if the grantee may pass it on.
    pub letters: String,
    pub grantor: String,
}

impl AccessItem {
    /// Reads a client's text, whose roles must exist.
    pub(crate) fn parse(input: &str, environment: &dyn Environment) -> Result<AccessItem> {
        let item = AccessItem::from_text(input).ok_or_else(|| Error::invalid_input(Type::ACLITEM, input))?;
        if item.grantor.is_empty() {
            return Err(Error::unsupported("an aclitem without a grantor"));
        }
        item.role_oids(environment).map(|_| item)
    }

    pub(crate) fn of(value: &Value) -> AccessItem {
        AccessItem::from_text(value.text()).expect("an aclitem holds canonical text")
    }

    fn from_text(text: &str) -> Option<AccessItem> {
        let (grantee, rest) = take_role(text)?;
        let rest = rest.strip_prefix('=')?.trim_end();
        let (letters, grantor) = rest.split_once('/').unwrap_or((rest, ""));
        let (grantor, after) = take_role(grantor)?;
        let is_known = |letter| letter == '*' || PRIVILEGES.iter().any(|known| known.0 == letter);
        let is_valid = after.is_empty() && !rest.ends_with('/') && letters.chars().all(is_known);
        is_valid.then(|| AccessItem { grantee, letters: letters.into(), grantor })
    }

    /// The grantor's oid and the grantee's, which is 0 for PUBLIC.
    pub(crate) fn role_oids(&self, environment: &dyn Environment) -> Result<[u32; 2]> {
        let oid = |name: &str| match name {
            "" => Ok(0),
            _ => environment.object_oid(Type::REGROLE, &crate::quote_identifier(name)),
        };
        Ok([oid(&self.grantor)?, oid(&self.grantee)?])
    }

    /// The letter and the name of each privilege, and whether the grantee may pass it on.
    pub(crate) fn privileges(&self) -> impl Iterator<Item = (char, &'static str, bool)> {
        let held = PRIVILEGES.into_iter().filter(|(letter, _)| self.letters.contains(*letter));
        held.map(|(letter, name)| (letter, name, self.letters.contains(&format!("{letter}*"))))
    }

    /// Whether it is between the same roles as `other`, and grants at least as much.
    pub(crate) fn includes(&self, other: &AccessItem) -> bool {
        let grants =
            |(letter, _, is_grantable)| self.privileges().any(|own| own.0 == letter && own.2 >= is_grantable);
        (&self.grantee, &self.grantor) == (&other.grantee, &other.grantor) && other.privileges().all(grants)
    }
}

fn is_plain(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || letter == '_'
}

/// The name of a role at the start of `text`, and what follows it. `None` if a quote is left open.
fn take_role(text: &str) -> Option<(String, &str)> {
    let (mut name, mut rest, mut is_quoted) = (String::new(), text.trim_start(), false);
    while let Some(letter) = rest.chars().next().filter(|&it| is_quoted || it == '"' || is_plain(it)) {
        rest = &rest[letter.len_utf8()..];
        match (letter, rest.strip_prefix('"')) {
            ('"', Some(after)) if is_quoted => {
                name.push('"');
                rest = after;
            }
            ('"', _) => is_quoted = !is_quoted,
            _ => name.push(letter),
        }
    }
    (!is_quoted).then_some((name, rest))
}

impl fmt::Display for AccessItem {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let role = |name: &str| match name.chars().all(is_plain) {
            true => name.to_owned(),
            false => format!("\"{}\"", name.replace('"', "\"\"")),
        };
        write!(formatter, "{}=", role(&self.grantee))?;
        for (letter, _, is_grantable) in self.privileges() {
            write!(formatter, "{letter}{}", if is_grantable { "*" } else { "" })?;
        }
        write!(formatter, "/{}", role(&self.grantor))
    }
}
