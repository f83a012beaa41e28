//! The statements that hold no others.

use types::{Error, Result, code};

use super::tokens::Parser;
use super::{Action, Into, Query, Raise, Sql, sql_states, unknown_condition};
use crate::{refuse, syntax_error};

/// Each level of `RAISE`, and the severity that it is reported with.
const LEVELS: [(&str, &str); 6] = [
    ("exception", "ERROR"),
    ("warning", "WARNING"),
    ("notice", "NOTICE"),
    ("info", "INFO"),
    ("log", "LOG"),
    ("debug", "DEBUG"),
];
const RAISE_OPTIONS: [&str; 8] =
    ["errcode", "message", "detail", "hint", "column", "constraint", "table", "schema"];
const STACKED_ITEMS: [&str; 8] = [
    "returned_sqlstate",
    "message_text",
    "pg_exception_detail",
    "pg_exception_hint",
    "column_name",
    "constraint_name",
    "table_name",
    "schema_name",
];

impl Parser<'_> {
    /// Up to its semicolon.
    pub(super) fn statement(&mut self) -> Result<Action> {
        let label = self.label()?;
        if self.is_at(self.next + 1, &[":=", "=", "[", "."]) && label.is_empty() {
            return self.assignment();
        } else if self.sees(&["declare", "begin"]) {
            return Ok(Action::Block(self.block(label)?));
        } else if self.sees(&["loop", "while", "for", "foreach"]) || !label.is_empty() {
            return self.loop_statement(label);
        }
        let word = self.token(self.next).to_ascii_lowercase();
        self.next += 1;
        match word.as_str() {
            "if" => self.if_statement(),
            "case" => self.case_statement(),
            "exit" | "continue" => self.leave(word == "continue"),
            "return" => self.return_statement(),
            "raise" if self.sees(&[";"]) => Ok(Action::RaiseAgain),
            "raise" => self.raise().map(Action::Raise),
            "assert" => Ok(Action::Assert {
                condition: self.expression(&[";", ","])?,
                message: self.clause(",", &[";"])?,
            }),
            "perform" => self.expression(&[";"]).map(Action::Perform),
            "execute" => self.execute(),
            "get" => self.diagnostics(),
            "open" | "fetch" | "move" | "close" => Err(Error::unsupported("a cursor in PL/pgSQL")),
            word @ ("commit" | "rollback") => {
                let has_chain = self.accept("and");
                let chains = has_chain && !self.accept("no");
                has_chain.then(|| self.expect("chain")).transpose()?;
                Ok(Action::EndTransaction { commits: word == "commit", chains })
            }
            _ => {
                self.next -= 1;
                self.plain_sql()
            }
        }
    }

    fn assignment(&mut self) -> Result<Action> {
        let (target, subscript) = (self.target()?, self.clause("[", &["]", ":"])?);
        let is_simple = subscript.is_none() || self.accept("]") && !self.sees(&["[", "."]);
        refuse([(!is_simple, "assigning to a slice, or to part of an element")])?;
        if !self.accept_assignment() {
            return Err(self.unexpected());
        }
        Ok(Action::Assign { target, subscript, value: self.expression(&[";"])? })
    }

    fn leave(&mut self, continues: bool) -> Result<Action> {
        let label = (!self.sees(&[";", "when"])).then(|| self.identifier()).transpose()?;
        let mut enclosing = self.enclosing.iter().rev();
        let left = enclosing.find(|it| label.as_ref().map_or(it.is_loop, |label| it.label == *label));
        if !left.is_some_and(|left| left.is_loop || !continues) {
            let word = if continues { "CONTINUE" } else { "EXIT" };
            return Err(syntax_error(format!("{word} is not within the loop that it would leave")));
        }
        Ok(Action::Leave { continues, label, condition: self.clause("when", &[";"])? })
    }

    fn return_statement(&mut self) -> Result<Action> {
        let header = self.header;
        let mismatch = |message: &str| Err(Error::new(code::DATATYPE_MISMATCH, message));
        if self.sees(&["next", "query"]) && !header.returns_set {
            return mismatch("cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
        } else if self.accept("query") {
            return self.query(";").map(Action::ReturnQuery);
        }
        let is_next = self.accept("next");
        let takes_value = !header.has_outputs && (is_next || !header.returns_set && !header.returns_void);
        if !takes_value && !self.sees(&[";"]) {
            return mismatch("RETURN cannot have a parameter in this function");
        }
        let value = takes_value.then(|| self.expression(&[";"])).transpose()?;
        Ok(if is_next { Action::ReturnNext(value) } else { Action::Return(value) })
    }

    /// The query of a loop or of `RETURN QUERY`.
    pub(super) fn query(&mut self, end: &str) -> Result<Query> {
        if self.accept("execute") {
            let text = self.expression(&[end, "using"])?;
            return Ok(Query::Dynamic { text, arguments: self.list_after("using", &[end, ","])? });
        }
        let text = self.text_until(&[end])?;
        self.sql(text).map(Query::Static)
    }

    /// The expressions that `word` introduces, if it is there.
    fn list_after(&mut self, word: &str, ends: &[&str]) -> Result<Vec<Sql>> {
        if self.accept(word) {
            self.separated(",", |parser| Ok(*parser.expression(ends)?))
        } else {
            Ok(Vec::new())
        }
    }

    fn targets_after_into(&mut self) -> Result<Option<Into>> {
        if !self.accept("into") {
            return Ok(None);
        }
        Ok(Some(Into { strict: self.accept("strict"), targets: self.separated(",", Self::target)? }))
    }

    fn execute(&mut self) -> Result<Action> {
        let text = self.expression(&[";", "into", "using"])?;
        let early = self.targets_after_into()?;
        let arguments = self.list_after("using", &[";", ",", "into"])?;
        let into = if early.is_some() { early } else { self.targets_after_into()? };
        Ok(Action::Run { query: Query::Dynamic { text, arguments }, into })
    }

    /// A statement of SQL, which may have an `INTO` clause anywhere.
    fn plain_sql(&mut self) -> Result<Action> {
        let end = self.find(&[";"])?;
        let is_clause = |&place: &usize| {
            self.is_at(place, &["into"]) && !self.is_at(place - 1, &["insert", "merge", "as", "."])
        };
        let clause = (self.next + 1..end).find(is_clause).unwrap_or(end);
        let (before, into) = (self.text_before(clause), self.targets_after_into()?);
        let after = self.text_before(end);
        Ok(Action::Run { query: Query::Static(self.sql(&format!("{before} {after}"))?), into })
    }

    fn raise(&mut self) -> Result<Raise> {
        let severity = LEVELS.iter().find(|level| self.accept(level.0)).map_or("ERROR", |level| level.1);
        let (mut condition, mut format) = (None, None);
        if self.sees_string() {
            format = Some(self.string()?);
        } else if self.accept("sqlstate") {
            condition = Some(self.sql_state()?);
        } else if !self.sees(&["using"]) {
            let name = self.identifier()?;
            sql_states(&name).next().ok_or_else(|| unknown_condition(&name))?;
            condition = Some(name);
        }
        let arguments = self.list_after(",", &[";", ",", "using"])?;
        let wanted = format.as_ref().map_or(0, |format| format.replace("%%", "").matches('%').count());
        if arguments.len() != wanted {
            let amount = if arguments.len() < wanted { "few" } else { "many" };
            return Err(syntax_error(format!("too {amount} parameters specified for RAISE")));
        }
        let options =
            if self.accept("using") { self.separated(",", Self::raise_option)? } else { Vec::new() };
        Ok(Raise { severity, condition, format, arguments, options })
    }

    fn raise_option(&mut self) -> Result<(String, Sql)> {
        let name = self.identifier()?;
        refuse([(name == "datatype", "the option DATATYPE of RAISE")])?;
        if !RAISE_OPTIONS.contains(&name.as_str()) || !self.accept_assignment() {
            return Err(syntax_error(format!("unrecognized RAISE statement option \"{name}\"")));
        }
        Ok((name, *self.expression(&[";", ","])?))
    }

    fn diagnostics(&mut self) -> Result<Action> {
        let stacked = !self.accept("current") && self.accept("stacked");
        self.expect("diagnostics")?;
        let items = self.separated(",", |parser| {
            let target = parser.target()?;
            if !parser.accept_assignment() {
                return Err(parser.unexpected());
            }
            let item = parser.identifier()?;
            match item.as_str() {
                "pg_context" | "pg_exception_context" | "pg_datatype_name" => {
                    Err(Error::unsupported(format_args!("the diagnostic {}", item.to_uppercase())))
                }
                "row_count" if !stacked => Ok((target, item)),
                name if stacked && STACKED_ITEMS.contains(&name) => Ok((target, item)),
                _ => {
                    Err(syntax_error(format!("diagnostics item {} is not allowed here", item.to_uppercase())))
                }
            }
        })?;
        Ok(Action::Diagnostics { stacked, items })
    }
}
