//! Blocks, with their declarations and handlers, and the statements that hold others.

use types::{Error, Result, code};

use super::tokens::{Enclosing, Parser};
use super::{
    Action, Block, Body, Branch, CASE_SUBJECT, Condition, Declaration, DeclaredType, Handler, Loop,
    Precedence, Statement, is_sql_state, sql_states, unknown_condition,
};
use crate::{Syntax, parse_expression, refuse, required, syntax_error};

impl Parser<'_> {
    pub fn body(mut self) -> Result<Body> {
        let mut precedence = Precedence::Neither;
        while self.accept("#") {
            precedence = match (self.identifier()?.as_str(), self.identifier()?.as_str()) {
                ("variable_conflict", "error") => Precedence::Neither,
                ("variable_conflict", "use_variable") => Precedence::Variable,
                ("variable_conflict", "use_column") => Precedence::Column,
                (option, _) => return Err(Error::unsupported(format_args!("the option #{option}"))),
            };
        }
        let label = self.label()?;
        let block = self.block(label)?;
        self.accept(";");
        self.expect("")?;
        Ok(Body { block, types: self.types, precedence })
    }

    /// Empty if there is none.
    pub(super) fn label(&mut self) -> Result<String> {
        if !self.accept("<<") {
            return Ok(String::new());
        }
        let label = self.identifier()?;
        self.expect(">>").map(|()| label)
    }

    fn end_label(&mut self, label: &str) -> Result<()> {
        if self.sees(&[";", ""]) {
            return Ok(());
        }
        match self.identifier()? {
            end if end == label => Ok(()),
            end => Err(syntax_error(format!("end label \"{end}\" differs from the block's label"))),
        }
    }

    pub(super) fn block(&mut self, label: String) -> Result<Block> {
        self.scoped(|parser| {
            parser.enclosing.push(Enclosing { label: label.clone(), is_loop: false });
            let (mut declarations, first) = (Vec::new(), parser.variables.len());
            while parser.accept("declare") {
                while !parser.sees(&["begin", "declare"]) {
                    declarations.push(parser.declaration(first)?);
                    parser.expect(";")?;
                }
            }
            parser.expect("begin")?;
            let (body, mut handlers) = (parser.statements()?, Vec::new());
            if parser.accept("exception") {
                parser.declare("sqlstate", true);
                parser.declare("sqlerrm", true);
                parser.expect("when")?;
                handlers = parser.separated("when", Self::handler)?;
            }
            parser.expect("end")?;
            parser.end_label(&label)?;
            Ok(Block { label, declarations, body, handlers })
        })
    }

    /// The block's own variables start at `first`.
    fn declaration(&mut self, first: usize) -> Result<Declaration> {
        let name = self.identifier()?;
        if governor::paced(&self.variables[first..]).any(|known| known.name == name) {
            return Err(syntax_error(format!("duplicate declaration of \"{name}\"")));
        }
        refuse([(self.sees(&["cursor", "scroll", "no", "refcursor"]), "a cursor in PL/pgSQL")])?;
        if self.accept("alias") {
            self.expect("for")?;
            self.declare(&name, false);
            return Ok(Declaration::Alias { name, of: self.dotted_name()? });
        }
        let is_constant = self.accept("constant");
        let ty = self.declared_type()?;
        if let DeclaredType::Named(written) = &ty {
            self.types.push(written.clone());
        }
        refuse([(self.sees(&["collate"]), "the collation of a variable")])?;
        let not_null = self.accept("not");
        if not_null {
            self.expect("null")?;
        }
        let has_default = self.accept("default") || self.accept_assignment();
        if not_null && !has_default {
            let message =
                format!("variable \"{name}\" must have a default value, since it's declared NOT NULL");
            return Err(Error::new(code::NULL_VALUE_NOT_ALLOWED, message));
        }
        let default = has_default.then(|| self.expression(&[";"])).transpose()?;
        self.declare(&name, is_constant);
        Ok(Declaration::Variable { name, ty, not_null, default })
    }

    fn declared_type(&mut self) -> Result<DeclaredType> {
        let end = self.find(&[";", ":=", "=", "default", "not", "collate", "%"])?;
        if self.token(end) == "%" {
            let name = self.dotted_name()?;
            self.expect("%")?;
            return match self.accept("rowtype") {
                true => Ok(DeclaredType::RowOf(name)),
                false => self.expect("type").map(|()| DeclaredType::TypeOf(name)),
            };
        }
        let text = self.text_before(end);
        match parse_expression(&format!("CAST(NULL AS {text})"))?.node {
            Some(Syntax::TypeCast(cast)) => Ok(DeclaredType::Named(required(&cast.type_name)?.clone())),
            _ => Err(syntax_error(format!("invalid type name \"{text}\""))),
        }
    }

    fn handler(&mut self) -> Result<Handler> {
        let conditions = self.separated("or", |parser| match parser.identifier()?.as_str() {
            "others" => Ok(vec![Condition::Others]),
            "sqlstate" => Ok(vec![Condition::SqlState(parser.sql_state()?)]),
            name => {
                let states: Vec<_> =
                    sql_states(name).map(|state| Condition::SqlState(state.into())).collect();
                if states.is_empty() { Err(unknown_condition(name)) } else { Ok(states) }
            }
        })?;
        self.expect("then")?;
        Ok(Handler { conditions: conditions.into_iter().flatten().collect(), body: self.statements()? })
    }

    pub(super) fn sql_state(&mut self) -> Result<String> {
        Some(self.string()?)
            .filter(|text| is_sql_state(text))
            .ok_or_else(|| syntax_error("invalid SQLSTATE code"))
    }

    fn statements(&mut self) -> Result<Vec<Statement>> {
        self.scoped(|parser| {
            let mut statements = Vec::new();
            while !parser.sees(&["end", "else", "elsif", "elseif", "when", "exception", ""]) {
                governor::work(1);
                let line = parser.line();
                if !parser.accept("null") {
                    statements.push(Statement { line, action: parser.statement()? });
                }
                parser.expect(";")?;
            }
            Ok(statements)
        })
    }

    pub(super) fn if_statement(&mut self) -> Result<Action> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.accept("elsif") || self.accept("elseif") {
            let condition = self.expression(&["then"])?;
            self.expect("then")?;
            branches.push(Branch { condition, body: self.statements()? });
        }
        let otherwise = if self.accept("else") { self.statements()? } else { Vec::new() };
        self.expect("end")?;
        self.expect("if")?;
        Ok(Action::Choose { subject: None, branches, otherwise: Some(otherwise) })
    }

    pub(super) fn case_statement(&mut self) -> Result<Action> {
        let subject = (!self.sees(&["when"])).then(|| self.expression(&["when"])).transpose()?;
        self.expect("when")?;
        let branches = self.separated("when", |parser| {
            let test = parser.text_until(&["then"])?;
            let condition = match subject {
                Some(_) => parser.sql(&format!("SELECT \"{CASE_SUBJECT}\" IN ({test})"))?,
                None => parser.sql(&format!("SELECT {test}"))?,
            };
            parser.expect("then")?;
            Ok(Branch { condition, body: parser.statements()? })
        })?;
        let otherwise = self.accept("else").then(|| self.statements()).transpose()?;
        self.expect("end")?;
        self.expect("case")?;
        Ok(Action::Choose { subject, branches, otherwise })
    }

    pub(super) fn loop_statement(&mut self, label: String) -> Result<Action> {
        self.scoped(|parser| {
            let kind = if parser.accept("for") {
                parser.for_loop()?
            } else if parser.accept("foreach") {
                let targets = parser.separated(",", Self::target)?;
                refuse([(parser.sees(&["slice"]), "FOREACH with SLICE")])?;
                parser.expect("in")?;
                parser.expect("array")?;
                // A slice counts from 1, whatever the array counts from.
                let whole = if parser.sees(&["tg_argv"]) && parser.is_at(parser.next + 1, &["loop"]) {
                    "[:]"
                } else {
                    ""
                };
                let text = parser.text_until(&["loop"])?;
                Loop::Elements { targets, array: parser.sql(&format!("SELECT {text}{whole}"))? }
            } else {
                Loop::While(parser.clause("while", &["loop"])?)
            };
            parser.expect("loop")?;
            parser.enclosing.push(Enclosing { label: label.clone(), is_loop: true });
            let body = parser.statements()?;
            parser.expect("end")?;
            parser.expect("loop")?;
            parser.end_label(&label)?;
            Ok(Action::Loop { label, kind, body })
        })
    }

    fn for_loop(&mut self) -> Result<Loop> {
        if self.token(self.find(&["loop", ".."])?) != ".." {
            let targets = self.separated(",", Self::target)?;
            self.expect("in")?;
            return Ok(Loop::Rows { targets, query: self.query("loop")? });
        }
        let variable = self.identifier()?;
        self.expect("in")?;
        let (reverse, from) = (self.accept("reverse"), self.expression(&[".."])?);
        self.expect("..")?;
        let (to, step) = (self.expression(&["loop", "by"])?, self.clause("by", &["loop"])?);
        self.declare(&variable, false);
        Ok(Loop::Count { variable, reverse, from, to, step })
    }
}
