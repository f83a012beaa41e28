//! Reads a file of stories.

use std::iter::{Enumerate, Peekable};
use std::ops::Range;
use std::str::Lines;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;

use crate::configuration::{Configuration, Word};

/// The session of a step that names none.
const FIRST_SESSION: &str = "a";

pub struct Story {
    pub name: String,
    pub exemptions: Vec<Word>,
    pub steps: Vec<Step>,
}

pub struct Step {
    /// Counted from 1.
    pub line: usize,
    pub session: String,
    pub action: Action,
    /// The first has no conditions, and may have no lines yet. The others are its variants.
    pub answers: Vec<Answer>,
}

pub enum Action {
    Run(Statement),
    /// Takes the answer of the session's statement that has been waiting.
    Collect,
    Connect {
        user: Option<String>,
        database: Option<String>,
    },
    Disconnect,
}

#[derive(Clone, Default)]
pub struct Statement {
    pub text: String,
    pub parameters: Vec<Parameter>,
    pub copy_data: Vec<String>,
    /// Whether the order of its rows is part of its answer.
    pub is_ordered: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Parameter {
    /// Zero leaves the type to the server.
    pub oid: u32,
    pub value: Option<String>,
}

#[derive(Clone)]
pub struct Answer {
    pub conditions: Vec<Word>,
    pub lines: Vec<String>,
    /// Its lines in the file, counted from 0.
    pub place: Range<usize>,
}

impl Step {
    /// The last one whose conditions hold.
    pub fn answer_in(&self, configuration: Configuration) -> &Answer {
        let holds = |answer: &&Answer| answer.conditions.iter().all(|&word| configuration.has(word));
        self.answers.iter().rfind(holds).expect("the first has no conditions")
    }
}

type Source<'a> = Peekable<Enumerate<Lines<'a>>>;

pub fn parse(text: &str) -> Result<Vec<Story>> {
    let (mut source, mut stories) = (text.lines().enumerate().peekable(), Vec::new());
    while let Some((place, line)) = source.next() {
        read_item(place, line, &mut source, &mut stories).with_context(|| format!("line {}", place + 1))?;
    }
    let empty = stories.iter().find(|story| story.steps.is_empty());
    empty.map_or(Ok(()), |story| Err(anyhow!("the story {} has no step", story.name)))?;
    Ok(stories)
}

fn read_item(place: usize, line: &str, source: &mut Source, stories: &mut Vec<Story>) -> Result<()> {
    ensure!(!is_input_or_answer(line), "it follows no statement");
    if line.is_empty() || line.starts_with("--") {
        return Ok(());
    }
    if let Some(name) = line.strip_prefix("=== ") {
        stories.push(Story { name: name.into(), exemptions: Vec::new(), steps: Vec::new() });
        return Ok(());
    }
    let story = stories.last_mut().context("a story begins with `=== its_name`")?;
    if let Some(rest) = line.strip_prefix("\\except ") {
        let (words, _reason) =
            rest.split_once(": ").context("an exemption is `\\except WORD: its reason`")?;
        story.exemptions.extend(read_words(words)?);
        return Ok(());
    }
    let named = line.strip_prefix('[').and_then(|rest| rest.split_once("] "));
    let (session, first_line) = named.unwrap_or((FIRST_SESSION, line));
    let mut end = place + 1;
    let action = match first_line.split(' ').collect::<Vec<_>>()[..] {
        ["..."] => Action::Collect,
        ["\\disconnect"] => Action::Disconnect,
        ["\\connect", ref options @ ..] => {
            let find = |key| options.iter().find_map(|it| it.strip_prefix(key).map(str::to_owned));
            let (user, database) = (find("user="), find("database="));
            ensure!(user.iter().chain(&database).count() == options.len(), "it takes user= and database=");
            Action::Connect { user, database }
        }
        _ => Action::Run(read_statement(first_line, source, &mut end)?),
    };
    story.steps.push(Step {
        line: place + 1,
        session: session.into(),
        action,
        answers: read_answers(source, end)?,
    });
    Ok(())
}

fn is_input_or_answer(line: &str) -> bool {
    ["-->", "--[", "<--"].iter().any(|mark| line.starts_with(mark))
}

fn read_words(list: &str) -> Result<Vec<Word>> {
    list.split(',')
        .map(|word| Word::from_str(word, false).map_err(|_| anyhow!("unknown word {word:?}")))
        .collect()
}

/// It ends with a line that ends in a semicolon, outside `$$`, unless the next line is indented.
fn read_statement(first_line: &str, source: &mut Source, end: &mut usize) -> Result<Statement> {
    let marked = first_line.strip_prefix("\\ordered ");
    let mut text = marked.unwrap_or(first_line).to_owned();
    ensure!(!text.starts_with('\\'), "unknown command");
    let is_whole = |text: &str| text.ends_with(';') && text.matches("$$").count().is_multiple_of(2);
    while let Some((_, line)) = source.next_if(|(_, line)| !is_whole(&text) || line.starts_with(' ')) {
        ensure!(!is_input_or_answer(line) && !line.starts_with("=== "), "the statement lacks its semicolon");
        (text, *end) = (format!("{text}\n{line}"), *end + 1);
    }
    ensure!(is_whole(&text), "the statement lacks its semicolon");
    let is_ordered = marked.is_some() || text.contains("ORDER BY") || text.contains("EXPLAIN");
    let mut statement = Statement { text, is_ordered, ..Statement::default() };
    while let Some((_, line)) = source.next_if(|(_, line)| line.starts_with("<-- ")) {
        *end += 1;
        let Some((parameter, value)) = line.strip_prefix("<-- $").and_then(|it| it.split_once(' ')) else {
            statement
                .copy_data
                .push(serde_json::from_str(&line[4..]).context("COPY's data is a JSON string")?);
            continue;
        };
        let (number, type_name) = parameter.split_once(':').unwrap_or((parameter, ""));
        ensure!(number.parse() == Ok(statement.parameters.len() + 1), "the parameters are out of order");
        let value = serde_json::from_str(value).context("a parameter is a JSON string, or null")?;
        statement.parameters.push(Parameter { oid: oid_of(type_name)?, value });
    }
    Ok(statement)
}

fn oid_of(type_name: &str) -> Result<u32> {
    let ty = match type_name.strip_suffix("[]") {
        Some(element) => types::Type::from_name(element).and_then(types::Type::array),
        None => types::Type::from_name(type_name),
    };
    match ty {
        Some(ty) => Ok(ty.oid()),
        None if type_name.is_empty() => Ok(0),
        None => bail!("unknown type {type_name}"),
    }
}

fn read_answers(source: &mut Source, start: usize) -> Result<Vec<Answer>> {
    let mut answers = vec![Answer { conditions: Vec::new(), lines: Vec::new(), place: start..start }];
    while let Some((place, line)) =
        source.next_if(|(_, line)| line.starts_with("-->") || line.starts_with("--["))
    {
        let (mark, text) = line.split_once('>').context("a variant is `--[WORD]> its answer`")?;
        let words = mark.strip_prefix("--[").and_then(|it| it.strip_suffix(']'));
        let conditions = words.map_or(Ok(Vec::new()), read_words)?;
        if answers[answers.len() - 1].conditions != conditions {
            ensure!(answers.iter().all(|it| it.conditions != conditions), "an answer is in two pieces");
            answers.push(Answer { conditions, lines: Vec::new(), place: place..place });
        }
        let answer = answers.last_mut().expect("there is a first one");
        answer.lines.push(text.strip_prefix(' ').unwrap_or(text).into());
        answer.place.end = place + 1;
    }
    Ok(answers)
}
