//! Trees as text. The library's deparser leaves some names without their quotes, and changes the meaning of a few casts.
//!
//! Invariant: a text is called *exact* only if it has been parsed, and has given the same tree.

use pg_query::protobuf::a_const::Val;
use types::{Result, quote_identifier};

use crate::walk::walk;
use crate::{Syntax, ast, from_parser, malformed, parse_here, strings};

pub struct Deparsed {
    pub text: String,
    pub is_exact: bool,
}

pub fn deparse(mut statement: Syntax) -> Result<Deparsed> {
    governor::offload(0, move || {
        walk(&mut statement, &mut respell);
        let wanted = shape(&statement)?;
        walk(&mut statement, &mut quote_names);
        let text = statement.deparse(Default::default()).map_err(from_parser)?;
        let is_exact = match parse_here(&text).as_deref_mut() {
            Ok([parsed]) => {
                walk(parsed, &mut respell);
                shape(parsed)? == wanted
            }
            _ => false,
        };
        Ok(Deparsed { text, is_exact })
    })
}

/// All of a tree but for where its parts are in the text.
fn shape(statement: &Syntax) -> Result<String> {
    let json = serde_json::to_string(statement).map_err(|_| malformed())?;
    let (mut shape, mut is_place) = (String::new(), false);
    // Each piece ends with the name of a field. Within a string, a backslash comes before the quote.
    for piece in json.split_inclusive("\":") {
        shape += piece.trim_start_matches(|it: char| is_place && (it == '-' || it.is_ascii_digit()));
        is_place = ["location\":", "list_start\":", "list_end\":"].iter().any(|name| piece.ends_with(name));
    }
    Ok(shape)
}

/// Says the same in a way that the deparser keeps.
fn respell(syntax: &mut Syntax) {
    match syntax {
        Syntax::TypeCast(cast) => match as_boolean(cast) {
            Some(boolval) => {
                let val = Some(Val::Boolval(ast::Boolean { boolval }));
                *syntax = Syntax::AConst(ast::AConst { val, ..Default::default() });
            }
            None => respell_type(&mut cast.type_name),
        },
        Syntax::ColumnDef(column) => respell_type(&mut column.type_name),
        Syntax::FunctionParameter(parameter) => respell_type(&mut parameter.arg_type),
        _ => {}
    }
}

fn is_built_in(written: &ast::TypeName, name: &str) -> bool {
    strings(&written.names).is_ok_and(|names| names == ["pg_catalog", name])
}

/// The deparser would write `char`, which is `char(1)`.
fn respell_type(written: &mut Option<ast::TypeName>) {
    if let Some(written) = written.as_mut().filter(|it| it.typmods.is_empty() && is_built_in(it, "bpchar")) {
        written.names.remove(0);
    }
}

fn as_boolean(cast: &ast::TypeCast) -> Option<bool> {
    cast.type_name.as_ref().filter(|it| it.array_bounds.is_empty() && is_built_in(it, "bool"))?;
    match cast.arg.as_ref()?.node.as_ref()? {
        Syntax::AConst(ast::AConst { val: Some(Val::Sval(text)), .. }) => {
            ["t", "f"].contains(&text.sval.as_str()).then(|| text.sval == "t")
        }
        _ => None,
    }
}

/// Quotes the names that the deparser writes as they are.
fn quote_names(syntax: &mut Syntax) {
    let name = match syntax {
        Syntax::NamedArgExpr(argument) => Some(&mut argument.name),
        Syntax::FunctionParameter(parameter) => Some(&mut parameter.name),
        Syntax::WindowDef(window) => Some(&mut window.name),
        Syntax::FuncCall(call) => call.over.as_mut().map(|window| &mut window.name),
        Syntax::JoinExpr(join) => join.join_using_alias.as_mut().map(|alias| &mut alias.aliasname),
        _ => None,
    };
    if let Some(name) = name.filter(|name| !name.is_empty()) {
        *name = quote_identifier(name);
    }
}
