//! The commands of a replication connection, which are not SQL.

use std::iter::Peekable;
use std::vec::IntoIter;

use parser::{parse_boolean, syntax_error};
use types::{Error, Lsn, Result};

/// What a consumer asks for.
#[derive(Debug, PartialEq)]
pub enum Command {
    IdentifySystem,
    CreateSlot { name: String, plugin: String, is_temporary: bool, snapshot: SnapshotAction },
    DropSlot { name: String, waits: bool },
    Start(Start),
}

/// What becomes of the snapshot at which a new slot begins.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SnapshotAction {
    /// Other sessions may import it, until this one's next command.
    Export,
    /// It becomes the snapshot of this session's transaction.
    Use,
    Nothing,
}

/// `START_REPLICATION`.
#[derive(Debug, PartialEq)]
pub struct Start {
    pub slot: String,
    pub position: Lsn,
    /// For the output plugin.
    pub options: Options,
}

/// Each with its value, if it has one.
pub type Options = Vec<(String, Option<String>)>;

#[derive(Debug, PartialEq)]
enum Token {
    /// A keyword, a name, a number or an LSN, in lower case.
    Word(String),
    /// Without its single or double quotes.
    Quoted(String),
    Mark(char),
}

struct Tokens(Peekable<IntoIter<Token>>);

impl Command {
    /// `None` if the text is not a replication command, and so is SQL.
    pub fn parse(text: &str) -> Option<Result<Command>> {
        let first = text.trim_start().split(|letter| !is_in_word(letter)).next()?.to_ascii_uppercase();
        let rest: fn(&mut Tokens) -> Result<Command> = match first.as_str() {
            "IDENTIFY_SYSTEM" => |_| Ok(Command::IdentifySystem),
            "CREATE_REPLICATION_SLOT" => create_slot,
            "DROP_REPLICATION_SLOT" => {
                |tokens| Ok(Command::DropSlot { name: tokens.text()?, waits: tokens.accept("wait") })
            }
            "START_REPLICATION" => start,
            "ALTER_REPLICATION_SLOT" | "READ_REPLICATION_SLOT" | "BASE_BACKUP" | "TIMELINE_HISTORY" => {
                return Some(Err(Error::unsupported(first)));
            }
            _ => return None,
        };
        Some(Tokens::scan(&text.trim_start()[first.len()..]).and_then(|mut tokens| {
            let command = rest(&mut tokens)?;
            tokens.accept_mark(';');
            tokens.0.next().map_or(Ok(command), |_| Err(malformed()))
        }))
    }
}

fn create_slot(tokens: &mut Tokens) -> Result<Command> {
    let (name, is_temporary) = (tokens.text()?, tokens.accept("temporary"));
    tokens.require_logical()?;
    let (plugin, mut snapshot) = (tokens.text()?, SnapshotAction::Export);
    let mut options = tokens.options()?;
    // Before PostgreSQL 15 they were bare words.
    while let Some(Token::Word(word)) = tokens.0.next_if(|token| matches!(token, Token::Word(_))) {
        options.push((word, None));
    }
    for (option, value) in &options {
        snapshot = match (option.as_str(), value.as_deref()) {
            ("snapshot", Some("export")) | ("export_snapshot", None) => SnapshotAction::Export,
            ("snapshot", Some("use")) | ("use_snapshot", None) => SnapshotAction::Use,
            ("snapshot", Some("nothing")) | ("noexport_snapshot", None) => SnapshotAction::Nothing,
            // No transaction is ever prepared, and every slot survives a failover.
            ("two_phase" | "failover", _) => snapshot,
            _ => return Err(syntax_error(format!("unrecognized option or value: {option}"))),
        };
    }
    Ok(Command::CreateSlot { name, plugin, is_temporary, snapshot })
}

fn start(tokens: &mut Tokens) -> Result<Command> {
    let slot = if tokens.accept("slot") { tokens.text()? } else { return Err(physical()) };
    tokens.require_logical()?;
    Ok(Command::Start(Start { slot, position: tokens.text()?.parse()?, options: tokens.options()? }))
}

/// An option that is named without a value is on.
pub fn is_on(name: &str, value: Option<&str>) -> Result<bool> {
    value
        .map_or(Some(true), parse_boolean)
        .ok_or_else(|| syntax_error(format!("{name} requires a Boolean value")))
}

fn is_in_word(letter: char) -> bool {
    letter.is_alphanumeric() || matches!(letter, '_' | '/' | '$')
}

fn malformed() -> Error {
    syntax_error("syntax error in a replication command")
}

fn physical() -> Error {
    Error::unsupported("physical replication")
}

impl Tokens {
    fn scan(text: &str) -> Result<Tokens> {
        let (mut letters, mut tokens) = (governor::paced(text.chars()).peekable(), Vec::new());
        while let Some(first) = letters.next() {
            if first == '"' || first == '\'' {
                let mut quoted = String::new();
                loop {
                    let letter = letters.next().ok_or_else(malformed)?;
                    if letter == first && letters.next_if_eq(&first).is_none() {
                        break;
                    }
                    quoted.push(letter);
                }
                tokens.push(Token::Quoted(quoted));
            } else if is_in_word(first) {
                let rest = std::iter::from_fn(|| letters.next_if(|letter| is_in_word(*letter)));
                tokens.push(Token::Word(
                    [first].into_iter().chain(rest).map(|it| it.to_ascii_lowercase()).collect(),
                ));
            } else if !first.is_whitespace() {
                tokens.push(Token::Mark(first));
            }
        }
        Ok(Tokens(tokens.into_iter().peekable()))
    }

    fn accept(&mut self, keyword: &str) -> bool {
        self.0.next_if(|token| matches!(token, Token::Word(word) if word == keyword)).is_some()
    }

    fn accept_mark(&mut self, mark: char) -> bool {
        self.0.next_if_eq(&Token::Mark(mark)).is_some()
    }

    fn require_logical(&mut self) -> Result<()> {
        if self.accept("logical") { Ok(()) } else { Err(physical()) }
    }

    fn text(&mut self) -> Result<String> {
        match self.0.next_if(|token| !matches!(token, Token::Mark(_))) {
            Some(Token::Word(text) | Token::Quoted(text)) => Ok(text),
            _ => Err(malformed()),
        }
    }

    /// A list in parentheses, if there is one.
    fn options(&mut self) -> Result<Options> {
        let mut options = Options::new();
        if !self.accept_mark('(') {
            return Ok(options);
        }
        loop {
            options.push((self.text()?, self.text().ok()));
            if !self.accept_mark(',') {
                return if self.accept_mark(')') { Ok(options) } else { Err(malformed()) };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_what_stock_consumers_send() {
        let parse = |text| Command::parse(text).unwrap();
        let create = |is_temporary, snapshot| {
            Ok(Command::CreateSlot { name: "s".into(), plugin: "pgoutput".into(), is_temporary, snapshot })
        };
        assert_eq!(
            parse("CREATE_REPLICATION_SLOT \"s\" LOGICAL pgoutput (SNAPSHOT 'use')"),
            create(false, SnapshotAction::Use)
        );
        assert_eq!(
            parse("create_replication_slot S TEMPORARY LOGICAL \"pgoutput\" NOEXPORT_SNAPSHOT;"),
            create(true, SnapshotAction::Nothing)
        );
        let options = vec![("publication_names".into(), Some("\"it's\"".into())), ("binary".into(), None)];
        assert_eq!(
            parse("START_REPLICATION SLOT s LOGICAL 1/A (\"publication_names\" '\"it''s\"', binary)"),
            Ok(Command::Start(Start { slot: "s".into(), position: Lsn(0x1_0000_000a), options }))
        );
        for bad in
            ["START_REPLICATION 0/0", "START_REPLICATION SLOT s LOGICAL 0/0 (a 'b", "IDENTIFY_SYSTEM now"]
        {
            assert!(parse(bad).is_err(), "{bad}");
        }
        assert!(Command::parse("SELECT 1").is_none());
    }
}
