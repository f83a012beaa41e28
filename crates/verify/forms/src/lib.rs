//! Keeps the types that a release has stored or sent from changing unnoticed.
//!
//! It reads the source, and so finds every type that derives `Serialize` or `Deserialize`, private or not, with no list
//! to keep. Each release leaves a [`Description`] in `released/`, and a test compares today's with each. A type that is in
//! none of those may change freely. Encodings that are written by hand, as those of keys and rows are, are guarded by the
//! recorded directories instead.

mod compare;
mod source;

use anyhow::{Context, Result};
use std::fmt;
use std::str::FromStr;

/// The encoded types of one build.
#[derive(Debug, PartialEq)]
pub struct Description {
    /// Its newest cluster version.
    pub version: u16,
    pub forms: Vec<Form>,
}

/// All of a type's declaration that its encoding depends on.
#[derive(Debug, PartialEq)]
pub struct Form {
    /// Relative to `crates/`.
    pub file: String,
    pub name: String,
    /// `struct`, `enum` or `type`, with the generics and serde's attributes.
    pub kind: String,
    /// Its fields or variants, in order, or what an alias stands for.
    pub members: Vec<String>,
}

const INDENT: &str = "    ";

impl fmt::Display for Description {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "version {}", self.version)?;
        for Form { file, name, kind, members } in &self.forms {
            writeln!(formatter, "\n{file} {name} {kind}")?;
            members.iter().try_for_each(|member| writeln!(formatter, "{INDENT}{member}"))?;
        }
        Ok(())
    }
}

impl FromStr for Description {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Description> {
        let mut lines = text.lines().filter(|line| !line.is_empty() && !line.starts_with("//"));
        let version = lines.next().and_then(|line| line.strip_prefix("version ")).context("no version")?;
        let mut forms = Vec::<Form>::new();
        for line in lines {
            if let Some(member) = line.strip_prefix(INDENT) {
                forms.last_mut().context("a member comes before any type")?.members.push(member.to_owned());
            } else {
                let mut words = line.splitn(3, ' ').map(String::from);
                let mut word = || words.next().with_context(|| format!("{line:?} is incomplete"));
                forms.push(Form { file: word()?, name: word()?, kind: word()?, members: Vec::new() });
            }
        }
        Ok(Description { version: version.parse()?, forms })
    }
}
