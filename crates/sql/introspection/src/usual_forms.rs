//! The two kinds of expression that ORMs parse, to tell whether a schema has drifted. They are shown as PostgreSQL shows them.

use catalog::Column;
use parser::{Syntax, ast, parse_expression};
use planner::bind::Binder;
use types::{Category, Type, quote_identifier, quote_literal};

use super::CatalogView;

impl CatalogView<'_> {
    /// A constant of this type as the type itself prints it, unless that could depend on a setting.
    pub(super) fn usual_constant(&self, written: &str, ty: Type) -> String {
        let element = ty.element_or_self();
        let is_plain = matches!(element, Type::TEXT | Type::VARCHAR | Type::BOOL | Type::NUMERIC)
            || element.is_integer();
        let is_fixed = is_plain && ty != element
            || matches!(element, Type::JSONB | Type::UUID | Type::INET | Type::CIDR);
        let value = is_fixed.then(|| types::parse_text(ty, written, self.context).ok()).flatten();
        value.and_then(|it| types::to_text(&it, ty, self.context).ok()).unwrap_or_else(|| written.into())
    }

    /// A check that is only `column IN (constants)` or `NOT IN`. It may also be what this returns, as after a restore.
    pub(super) fn usual_list<'c>(
        &self,
        text: &str,
        column: impl Fn(&str) -> Option<(&'c Column, String)>,
        pretty: bool,
    ) -> Option<String> {
        let Syntax::AExpr(test) = parse_expression(text).ok()?.node? else { return None };
        let (left, right) = (test.lexpr.as_ref()?.node.as_ref()?, test.rexpr.as_ref()?.node.as_ref()?);
        let (text_array, symbol) = (Type::TEXT.array()?, parser::strings(&test.name).ok()?);
        let (operator, items) = match (test.kind(), &symbol[..], self.without_cast(right, text_array)) {
            (ast::AExprKind::AexprIn, ["="], Syntax::List(list)) => ("= ANY", &list.items),
            (ast::AExprKind::AexprIn, ["<>"], Syntax::List(list)) => ("<> ALL", &list.items),
            (ast::AExprKind::AexprOpAny, ["="], Syntax::AArrayExpr(array)) => ("= ANY", &array.elements),
            (ast::AExprKind::AexprOpAll, ["<>"], Syntax::AArrayExpr(array)) => ("<> ALL", &array.elements),
            _ => return None,
        };
        let Syntax::ColumnRef(reference) = self.without_cast(left, Type::TEXT) else { return None };
        let [name] = parser::strings(&reference.fields).ok()?[..] else { return None };
        let (&Column { ty, .. }, name) =
            column(name).filter(|it| it.0.domain.is_none() && items.len() > 1)?;
        let is_string = matches!(ty, Type::TEXT | Type::VARCHAR);
        if !is_string && [left, right].iter().any(|side| matches!(side, Syntax::TypeCast(_))) {
            return None;
        }
        let constant = |item: &ast::Node| match self.without_cast(item.node.as_ref()?, ty) {
            Syntax::AConst(ast::AConst { val: Some(ast::a_const::Val::Sval(string)), .. })
                if is_string || ty.category() == Category::Enumeration =>
            {
                Some(format!("{}::{}", quote_literal(&string.sval), self.name_for_cast(ty)))
            }
            Syntax::AConst(ast::AConst { val: Some(ast::a_const::Val::Ival(number)), .. })
                if matches!(ty, Type::INT2 | Type::INT4) && number.ival >= 0 =>
            {
                Some(number.ival.to_string())
            }
            _ => None,
        };
        let array = format!(
            "ARRAY[{}]",
            governor::paced(items).map(constant).collect::<Option<Vec<_>>>()?.join(", ")
        );
        Some(match (ty, pretty) {
            (Type::VARCHAR, false) => format!("({name})::text {operator} (({array})::text[])"),
            (Type::VARCHAR, true) => format!("{name}::text {operator} ({array}::text[])"),
            _ => format!("{name} {operator} ({array})"),
        })
    }

    /// What is cast, if this is a cast to that type and to no length.
    fn without_cast<'s>(&self, expression: &'s Syntax, ty: Type) -> &'s Syntax {
        let Syntax::TypeCast(cast) = expression else { return expression };
        let is_it = cast.type_name.as_ref().is_some_and(|written| self.names_type(written, ty));
        cast.arg.as_ref().and_then(|it| it.node.as_ref()).filter(|_| is_it).unwrap_or(expression)
    }

    pub(super) fn names_type(&self, written: &ast::TypeName, ty: Type) -> bool {
        let declared = Binder::new(self.context, &self.catalog).declared_column("", written);
        written.typmods.is_empty() && declared.is_ok_and(|it| it.ty == ty && it.domain.is_none())
    }

    /// The condition of a table's check.
    pub(super) fn check_condition(
        &self,
        table: &catalog::Table,
        check: &catalog::Check,
        pretty: bool,
    ) -> String {
        let text = self.condition(table, &check.expression, true);
        let column = |name: &str| Some((&table.columns[table.place_of(name).ok()?], quote_identifier(name)));
        let text = self.usual_list(&text, column, pretty).unwrap_or(text);
        if pretty { text } else { format!("({text})") }
    }
}
