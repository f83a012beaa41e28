//! The syntax of PL/pgSQL.
//!
//! PostgreSQL's lexer finds the tokens and its grammar reads the SQL, so only the procedural statements
//! around that are parsed here. A variable stays a name: the tree says nothing of types or tables.

mod blocks;
mod statements;
mod tokens;

use types::Result;

use self::tokens::Parser;
use crate::{Syntax, ast};

/// The variable that holds the subject of a `CASE` statement.
pub const CASE_SUBJECT: &str = "the subject of CASE";

/// The body of a function, a procedure or a `DO` statement.
#[derive(Debug)]
pub struct Body {
    pub block: Block,
    /// Those that its variables are declared with.
    pub types: Vec<ast::TypeName>,
    /// From `#variable_conflict`.
    pub precedence: Precedence,
}

/// What a name means when it is both a variable's and a column's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    Neither,
    Variable,
    Column,
}

/// What the parser must know of the routine whose body it reads.
pub struct Header<'a> {
    pub name: &'a str,
    /// The variables that exist before the first block.
    pub variables: Vec<&'a str>,
    pub returns_set: bool,
    pub has_outputs: bool,
    pub returns_void: bool,
}

/// A statement of SQL, or an expression as a `SELECT`.
#[derive(Debug)]
pub struct Sql {
    /// Tells it from the others of its body.
    pub number: usize,
    pub syntax: Syntax,
}

#[derive(Debug)]
pub struct Block {
    pub label: String,
    pub declarations: Vec<Declaration>,
    pub body: Vec<Statement>,
    pub handlers: Vec<Handler>,
}

#[derive(Debug)]
pub enum Declaration {
    Variable { name: String, ty: DeclaredType, not_null: bool, default: Option<Box<Sql>> },
    Alias { name: String, of: Vec<String> },
}

#[derive(Debug)]
pub enum DeclaredType {
    Named(ast::TypeName),
    /// `%TYPE`, of a variable or a column.
    TypeOf(Vec<String>),
    /// `%ROWTYPE`.
    RowOf(Vec<String>),
}

/// One `WHEN` of an `EXCEPTION` clause.
#[derive(Debug)]
pub struct Handler {
    pub conditions: Vec<Condition>,
    pub body: Vec<Statement>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    Others,
    /// One that ends in `000` stands for its whole class.
    SqlState(String),
}

impl Condition {
    pub fn matches(&self, state: &str) -> bool {
        match self {
            Condition::Others => ![types::code::QUERY_CANCELED, types::code::ASSERT_FAILURE].contains(&state),
            Condition::SqlState(own) => own == state || own.strip_suffix("000") == state.get(..2),
        }
    }
}

#[derive(Debug)]
pub struct Statement {
    pub line: usize,
    pub action: Action,
}

/// A variable or a field of one, by the parts of its name. `$1` is a name too.
pub type Target = Vec<String>;

#[derive(Debug)]
pub enum Action {
    Block(Block),
    Assign {
        target: Target,
        subscript: Option<Box<Sql>>,
        value: Box<Sql>,
    },
    /// `IF` or `CASE`. Only the latter can lack `otherwise`.
    Choose {
        subject: Option<Box<Sql>>,
        branches: Vec<Branch>,
        otherwise: Option<Vec<Statement>>,
    },
    Loop {
        label: String,
        kind: Loop,
        body: Vec<Statement>,
    },
    /// `EXIT` or `CONTINUE`.
    Leave {
        continues: bool,
        label: Option<String>,
        condition: Option<Box<Sql>>,
    },
    Return(Option<Box<Sql>>),
    ReturnNext(Option<Box<Sql>>),
    ReturnQuery(Query),
    Raise(Raise),
    /// `RAISE` alone, in a handler.
    RaiseAgain,
    /// `COMMIT` or `ROLLBACK`.
    EndTransaction {
        commits: bool,
        chains: bool,
    },
    Assert {
        condition: Box<Sql>,
        message: Option<Box<Sql>>,
    },
    Perform(Box<Sql>),
    Run {
        query: Query,
        into: Option<Into>,
    },
    Diagnostics {
        stacked: bool,
        items: Vec<(Target, String)>,
    },
}

#[derive(Debug)]
pub struct Branch {
    pub condition: Box<Sql>,
    pub body: Vec<Statement>,
}

#[derive(Debug)]
pub enum Loop {
    While(Option<Box<Sql>>),
    Count { variable: String, reverse: bool, from: Box<Sql>, to: Box<Sql>, step: Option<Box<Sql>> },
    Rows { targets: Vec<Target>, query: Query },
    Elements { targets: Vec<Target>, array: Box<Sql> },
}

#[derive(Debug)]
pub enum Query {
    Static(Box<Sql>),
    /// `EXECUTE text USING arguments`.
    Dynamic {
        text: Box<Sql>,
        arguments: Vec<Sql>,
    },
}

#[derive(Debug)]
pub struct Into {
    pub strict: bool,
    pub targets: Vec<Target>,
}

#[derive(Debug)]
pub struct Raise {
    /// As the protocol spells it, with `ERROR` for an exception.
    pub severity: &'static str,
    /// The name of a condition, or an SQLSTATE.
    pub condition: Option<String>,
    pub format: Option<String>,
    pub arguments: Vec<Sql>,
    pub options: Vec<(String, Sql)>,
}

pub fn parse(text: &str, header: &Header) -> Result<Body> {
    Parser::new(text, header)?.body()
}

/// The SQLSTATEs of the errors that have this name. A few names have two.
pub fn sql_states(condition: &str) -> impl Iterator<Item = &'static str> {
    let entries = include_str!("plpgsql/conditions.txt").lines().filter_map(|line| line.split_once(' '));
    entries.filter(move |entry| entry.1 == condition).map(|entry| entry.0)
}

pub fn is_sql_state(text: &str) -> bool {
    text.len() == 5 && text.bytes().all(|byte| byte.is_ascii_digit() || byte.is_ascii_uppercase())
}

pub fn unknown_condition(name: &str) -> types::Error {
    types::Error::new(types::code::UNDEFINED_OBJECT, format!("unrecognized exception condition \"{name}\""))
}
