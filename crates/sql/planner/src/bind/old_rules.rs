//! The mark by which SQL asks to be read as 0.4.0 read it: `ledgerline.as_in_0_4(expression)`, or for the query of a view
//! `SELECT ledgerline.as_in_0_4((query))`.
//!
//! Invariant: a mark applies only to the text that it encloses, and never to a view, a policy or a routine that this uses.
//! Nor is it ever stored. It encloses the whole of a definition, and becomes that one's [`Rules`].

use catalog::Rules;
use parser::{Syntax, ast, refuse, strings, unpack};
use types::Result;

use super::Binder;
use crate::plan::expression::Expr;

/// `text` with the mark around it.
pub fn marked(text: &str) -> String {
    format!("{}({text})", Rules::MARK.join("."))
}

pub(super) fn operand_of_mark(call: &ast::FuncCall) -> Option<&ast::Node> {
    let [operand] = &call.args[..] else { return None };
    let has_clause = call.agg_distinct
        || call.agg_within_group
        || call.func_variadic
        || call.over.is_some()
        || call.agg_filter.is_some()
        || !call.agg_order.is_empty();
    (call.funcname.len() == 2 && !has_clause && strings(&call.funcname).ok()? == Rules::MARK)
        .then_some(operand)
}

/// An expression without a mark around all of it, and the rules that such a mark asks for.
pub fn unmarked_expression(expression: &ast::Node) -> (&ast::Node, Option<Rules>) {
    let operand =
        if let Some(Syntax::FuncCall(call)) = &expression.node { operand_of_mark(call) } else { None };
    operand.map_or((expression, None), |operand| (operand, Some(Rules::OfVersion8)))
}

/// Likewise for the query of a view.
pub fn unmarked_query(query: &Syntax) -> (&Syntax, Option<Rules>) {
    let enclosed = || {
        let Syntax::SelectStmt(select) = query else { return None };
        let [target] = &select.target_list[..] else { return None };
        let (operand, rules) = unmarked_expression(unpack!(target, ResTarget).ok()?.val.as_deref()?);
        let Some(Syntax::SubLink(link)) = &operand.node else { return None };
        let bare = ast::SelectStmt {
            target_list: select.target_list.clone(),
            op: select.op,
            limit_option: select.limit_option,
            ..Default::default()
        };
        let is_whole =
            rules.is_some() && link.sub_link_type() == ast::SubLinkType::ExprSublink && **select == bare;
        Some((link.subselect.as_ref().filter(|_| is_whole)?.node.as_ref()?, rules))
    };
    enclosed().unwrap_or((query, None))
}

impl Binder<'_> {
    /// For text that is not stored, and has asked for these `rules`.
    pub fn by_rules(self, rules: Option<Rules>) -> Self {
        Binder { asked_rules: rules, ..self }
    }

    /// So a query can repeat what the catalog shows, and use an index that keeps the old rules.
    pub(super) fn marked_operand(&mut self, operand: &ast::Node) -> Result<Expr> {
        refuse([(self.within.is_some(), "ledgerline.as_in_0_4 around only a part of a definition")])?;
        let outer = self.asked_rules.replace(Rules::OfVersion8);
        let value = self.expression(operand);
        self.asked_rules = outer;
        value
    }
}
