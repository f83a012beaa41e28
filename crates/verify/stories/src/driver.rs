//! Sends a story's statements as a client's driver would.
//!
//! A driver that prepares does so once for each text, and has parameters for its values. So in that configuration,
//! constants become parameters wherever that means the same. The run on PostgreSQL shows that it does.

use std::cell::Cell;
use std::collections::HashMap;
use std::rc::Rc;

use pg_query::protobuf::Token;

use crate::reply::{Refusal, Reply};
use crate::server::{Link, Request};
use crate::story::{Parameter, Statement};

pub struct Driver {
    link: Box<dyn Link>,
    prepares: bool,
    /// Counts the statements of all sessions that may have changed what a text means.
    era: Rc<Cell<u32>>,
    /// By era, text and types of parameters.
    names: HashMap<(u32, String, Vec<u32>), String>,
    names_used: u32,
}

impl Driver {
    pub fn new(link: Box<dyn Link>, prepares: bool, era: Rc<Cell<u32>>) -> Driver {
        Driver { link, prepares, era, names: HashMap::new(), names_used: 0 }
    }

    pub async fn run(&mut self, mut statement: Statement) -> Reply {
        let tokens = if self.prepares { tokens(&statement.text) } else { Vec::new() };
        let kinds = Vec::from_iter(tokens.iter().map(|token| token.0));
        // Only the simple protocol takes several statements.
        let is_single = kinds.iter().filter(|&&kind| kind == Token::Ascii59).count() == 1;
        if !is_single || !keeps_meanings(&kinds) {
            self.era.update(|era| era + 1);
        }
        if !is_single {
            let is_simple = statement.parameters.is_empty();
            let request =
                if is_simple { Request::Simple(statement) } else { Request::Execute("".into(), statement) };
            return self.link.send(request).await;
        }
        let name = self.prepare(&mut statement, &tokens).await?;
        self.link.send(Request::Execute(name, statement)).await
    }

    /// Prepares each statement, and then sends them all at once.
    pub async fn run_pipeline(&mut self, statements: Vec<Statement>) -> Reply {
        let mut named = Vec::new();
        for mut statement in statements {
            let tokens = tokens(&statement.text);
            named.push((self.prepare(&mut statement, &tokens).await?, statement));
        }
        self.link.send(Request::Pipeline(named)).await
    }

    /// Gives the statement its parameters, and returns the name under which it is prepared.
    async fn prepare(&mut self, statement: &mut Statement, tokens: &[Span]) -> Result<String, Refusal> {
        let kinds = Vec::from_iter(tokens.iter().map(|token| token.0));
        if is_query_or_write(&kinds) && !kinds.contains(&Token::Param) {
            (statement.text, statement.parameters) = with_parameters(&statement.text, tokens);
        }
        let key =
            (self.era.get(), statement.text.clone(), statement.parameters.iter().map(|it| it.oid).collect());
        if !self.names.contains_key(&key) {
            self.names_used += 1;
            let name = format!("story_{}", self.names_used);
            self.link.send(Request::Prepare(name.clone(), statement.clone())).await?;
            self.names.insert(key.clone(), name);
        }
        Ok(self.names[&key].clone())
    }
}

type Span = (Token, std::ops::Range<usize>);

/// None, if the text cannot be scanned.
fn tokens(text: &str) -> Vec<Span> {
    let tokens = pg_query::scan(text).map(|it| it.tokens).unwrap_or_default();
    let spans = tokens.iter().map(|it| (it.token(), it.start as usize..it.end as usize));
    spans.filter(|(kind, _)| !matches!(kind, Token::SqlComment | Token::CComment)).collect()
}

fn is_query_or_write(kinds: &[Token]) -> bool {
    use Token::*;
    matches!(kinds, [Select | With | Insert | Update | DeleteP | Merge, ..])
}

fn keeps_meanings(kinds: &[Token]) -> bool {
    is_query_or_write(kinds) || matches!(kinds, [Token::BeginP | Token::Commit, ..])
}

/// Makes parameters of the integers that are compared, assigned, added or subtracted, and of the integers and strings
/// that are inserted. A string that is compared with a column or assigned to one counts too.
fn with_parameters(text: &str, tokens: &[Span]) -> (String, Vec<Parameter>) {
    use Token::{
        And, Conflict, Distinct, Do, For, From, GroupP, Iconst, Ident, Insert, Or, Order, Returning,
    };
    use Token::{Ascii40 as Open, Ascii41 as Close, Ascii43 as Plus, Ascii44 as Comma, Ascii45 as Minus};
    use Token::{Ascii59 as Semicolon, Ascii60 as Less, Ascii61 as Equals, Ascii62 as Greater};
    use Token::{GreaterEquals, LessEquals, NotEquals, Sconst, Values, Where};

    let has = |wanted| tokens.iter().any(|(kind, _)| *kind == wanted);
    // These match expressions with each other, and no parameter is equal to another.
    if has(GroupP) || has(Distinct) {
        return (text.into(), Vec::new());
    }
    // So does the target of ON CONFLICT.
    let mut is_in_target = false;
    let (mut result, mut parameters, mut copied, mut depth, mut is_in_values) =
        (String::new(), Vec::new(), 0, 0, false);
    for window in tokens.windows(4) {
        let [(earlier, _), (before, _), (kind, span), (after, _)] = window else { continue };
        depth += i32::from(*before == Open) - i32::from(*before == Close);
        is_in_target = *kind == Conflict || is_in_target && *kind != Do;
        if depth == 0 && !matches!(before, Close | Comma) {
            is_in_values = *before == Values && tokens[0].0 == Insert;
        }
        let is_inserted =
            is_in_values && depth == 1 && matches!(before, Open | Comma) && matches!(after, Close | Comma);
        let is_compared = matches!(before, Less | Equals | Greater | LessEquals | GreaterEquals | NotEquals);
        let is_last =
            matches!(after, Close | Comma | Semicolon | And | Or | Where | For | Returning | Order | From);
        let is_operand = *earlier == Ident && is_last;
        let literal = &text[span.clone()];
        let parameter = match kind {
            _ if is_in_target => continue,
            Iconst if is_inserted || is_operand && (is_compared || matches!(before, Plus | Minus)) => {
                Parameter { oid: types::Type::INT4.oid(), value: Some(literal.into()) }
            }
            Sconst if literal.starts_with('\'') && (is_inserted || is_operand && is_compared) => {
                Parameter { oid: 0, value: Some(literal[1..literal.len() - 1].replace("''", "'")) }
            }
            _ => continue,
        };
        parameters.push(parameter);
        result = format!("{result}{}${}", &text[copied..span.start], parameters.len());
        copied = span.end;
    }
    (result + &text[copied..], parameters)
}

#[test]
fn constants_become_parameters_where_that_means_the_same() {
    for wanted in [
        "UPDATE t SET n = n - $1, note = $2 WHERE id = $3 RETURNING 1;",
        "INSERT INTO t (a, b) VALUES ($1, f(1)), ($2, $3) ON CONFLICT (a) WHERE b > 1 DO UPDATE SET b = $4;",
        "SELECT n + 1 FROM t GROUP BY n + 1;",
        "SELECT 1, date '1' FROM (VALUES (1)) v WHERE n = 1::int8 ORDER BY 1 LIMIT 1;",
    ] {
        let text = wanted.replace("$2", "'it''s'").replace(['3', '4'], "1").replace("$1", "1");
        let (actual, parameters) = with_parameters(&text, &tokens(&text));
        assert_eq!(actual, wanted);
        assert!(parameters.get(1).is_none_or(|it| *it == Parameter { oid: 0, value: Some("it's".into()) }));
    }
}
