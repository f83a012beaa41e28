//! Objects as the SQL that would make them again.

use catalog::*;
use parser::{Syntax, ast, parse, parse_expression};
use planner::bind::{Binder, Subject, marked};
use types::{Category, Type, quote_identifier};

use super::CatalogView;
use super::outline::{Constraint, Rule, action_names};

/// Whether an expression is closed in itself, so that no word after it can seem to be a part of it.
fn is_closed(expression: &Syntax) -> bool {
    match expression {
        Syntax::FuncCall(call) => {
            let name = parser::strings(&call.funcname).unwrap_or_default().pop().unwrap_or_default();
            let is_infix = ["timezone", "is_normalized", "overlaps"].contains(&name);
            !(is_infix && call.funcformat() == ast::CoercionForm::CoerceSqlSyntax)
        }
        Syntax::AExpr(operation) => operation.kind() == ast::AExprKind::AexprNullif,
        Syntax::AConst(_)
        | Syntax::TypeCast(_)
        | Syntax::SqlvalueFunction(_)
        | Syntax::CoalesceExpr(_)
        | Syntax::MinMaxExpr(_)
        | Syntax::CaseExpr(_)
        | Syntax::AArrayExpr(_)
        | Syntax::RowExpr(_) => true,
        _ => false,
    }
}

/// An expression without the parentheses around all of it, if it has any.
pub(super) fn unenclosed(text: &str) -> &str {
    let inner = text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
    inner.filter(|inner| parse_expression(inner).is_ok()).unwrap_or(text)
}

pub(super) fn column_list(table: &Table, places: &[usize]) -> String {
    places.iter().map(|&place| quote_identifier(&table.columns[place].name)).collect::<Vec<_>>().join(", ")
}

fn clause(text: &mut String, applies: bool, clause: &str) {
    text.extend(applies.then_some([" ", clause]).into_iter().flatten());
}

impl CatalogView<'_> {
    /// A stored expression with the names that this session would use.
    pub fn print(&self, sql: &Sql, subject: Subject) -> String {
        let text = Binder::new(self.context, &self.catalog).print(sql, subject);
        if self.misread().expression(sql, subject) { marked(&text) } else { text }
    }

    pub(super) fn misread(&self) -> context::misread::Misread<'_> {
        context::misread::Misread { context: self.context, catalog: &self.catalog }
    }

    pub(super) fn view_definition(&self, view: &View) -> String {
        let query = self.query_of(view);
        match self.misread().view(view) {
            true => format!(" SELECT {};", marked(&format!("({query})"))),
            false => format!(" {query};"),
        }
    }

    fn query_of(&self, view: &View) -> String {
        let query = Binder::new(self.context, &self.catalog).print(&view.query, Subject::Nothing);
        let names = |columns: &[Column]| {
            columns.iter().map(|column| quote_identifier(&column.name)).collect::<Vec<_>>()
        };
        let natural = parse(&query).ok().and_then(|mut statements| {
            Binder::new(self.context, &self.catalog).unrestricted().describe_view(&statements.pop()?).ok()
        });
        match natural {
            Some(columns) if names(&columns) != names(&view.columns) => {
                let (alias, names) = (quote_identifier(&view.name), names(&view.columns));
                let outputs: Vec<_> = names.iter().map(|name| format!("{alias}.{name}")).collect();
                format!("SELECT {} FROM ({query}) {alias}({})", outputs.join(", "), names.join(", "))
            }
            _ => query,
        }
    }

    /// A lone string shows its type, as it does in PostgreSQL.
    pub(super) fn default_definition(&self, table: &Table, column: &Column) -> Option<String> {
        let sql = column
            .default
            .as_ref()
            .filter(|_| column.state == ColumnState::Visible && !column.is_identity())?;
        Some(self.value_definition(sql, column.ty, Subject::Table(table)))
    }

    /// The default of a column or a parameter.
    pub(super) fn value_definition(&self, sql: &Sql, ty: Type, subject: Subject) -> String {
        let text = self.print(sql, subject);
        let mut parsed = parse_expression(&text).ok().and_then(|node| node.node);
        // A restored dump has the cast that is added here, and must be dumped as the same text again.
        if let Some(Syntax::TypeCast(cast)) = &parsed
            && cast.type_name.as_ref().is_some_and(|written| self.names_type(written, ty))
            && let Some(Syntax::AConst(string @ ast::AConst { val: Some(ast::a_const::Val::Sval(_)), .. })) =
                cast.arg.as_ref().and_then(|arg| arg.node.as_ref())
        {
            parsed = Some(Syntax::AConst(string.clone()));
        }
        match parsed {
            Some(Syntax::AConst(ast::AConst { val: Some(ast::a_const::Val::Sval(string)), .. })) => {
                let text = types::quote_literal(&self.usual_constant(&string.sval, ty));
                let is_number = ty.category() == Category::Number && !text.contains(char::is_alphabetic);
                if is_number { text.replace('\'', "") } else { format!("{text}::{}", self.name_for_cast(ty)) }
            }
            Some(Syntax::ColumnRef(_)) => text,
            Some(expression) if is_closed(&expression) => text,
            // After DEFAULT the grammar takes only some expressions bare, and COLLATE would be the column's.
            _ => format!("({text})"),
        }
    }

    pub(super) fn key_definition(&self, table: &Table, key: &IndexKey) -> String {
        match &key.source {
            KeySource::Column(place) => column_list(table, &[*place]),
            KeySource::Expression(sql) => {
                let text = self.print(sql, Subject::Table(table));
                let parsed = parse_expression(&text).ok().and_then(|node| node.node);
                let is_bare = parsed.is_some_and(|it| match it {
                    Syntax::FuncCall(_) => is_closed(&it),
                    Syntax::ColumnRef(_) => !sql.names_row(),
                    _ => false,
                });
                if is_bare { text } else { format!("({text})") }
            }
        }
    }

    pub(super) fn index_definition(&self, table: &Table, index: &Index, pretty: bool) -> String {
        let mut text = format!(
            "CREATE {}INDEX {} ON {}{} {}",
            if matches!(index.kind, IndexKind::Plain | IndexKind::Exclusion) { "" } else { "UNIQUE " },
            quote_identifier(&index.name),
            if table.partitioning.is_some() { "ONLY " } else { "" },
            if pretty {
                self.short_name(catalog::Among::Relations, table.schema, &table.name)
            } else {
                self.full_name(table.schema, &table.name)
            },
            self.index_body(table, &index.as_declared(), &[]),
        );
        if let Some(predicate) = &index.predicate {
            text += &format!(" WHERE {}", self.condition(table, predicate, pretty));
        }
        text
    }

    /// From `USING` to the storage parameters. Each key is followed by its operator, if there are any.
    fn index_body(&self, table: &Table, index: &Index, operators: &[String]) -> String {
        let mut operators = operators.iter();
        let key = |key: &IndexKey| {
            let mut text = self.key_definition(table, key);
            text.extend(key.collation.map(|collation| {
                format!(
                    " COLLATE {}",
                    self.catalog.definition_of(collation).map_or_else(
                        || quote_identifier(&collation.name()),
                        |(schema, own)| self.full_name(schema.oid, &own.name)
                    )
                )
            }));
            let class = key.operator_class.as_ref().and_then(|_| self.operator_class(table, index, key));
            text.extend(class.filter(|class| key.operator_class.as_deref() == Some(class.name)).map(
                |class| {
                    format!(" {}{}", self.catalog.extension_prefix(class.extension(), &self.path), class.name)
                },
            ));
            clause(&mut text, key.descending, "DESC");
            clause(
                &mut text,
                key.nulls_first != key.descending,
                if key.nulls_first { "NULLS FIRST" } else { "NULLS LAST" },
            );
            text.extend(operators.next().map(|operator| format!(" WITH {operator}")));
            text
        };
        let mut text = format!(
            "USING {} ({})",
            index.method.name(),
            index.keys.iter().map(key).collect::<Vec<_>>().join(", "),
        );
        clause(
            &mut text,
            !index.included.is_empty(),
            &format!("INCLUDE ({})", column_list(table, &index.included)),
        );
        clause(&mut text, !index.nulls_distinct, "NULLS NOT DISTINCT");
        let parameter = |(name, value): &(String, String)| {
            let is_bare = quote_identifier(value) == *value;
            format!(
                "{}={}",
                quote_identifier(name),
                if is_bare { value.clone() } else { types::quote_literal(value) }
            )
        };
        let parameters: Vec<_> = index.options.parameters.iter().map(parameter).collect();
        clause(&mut text, !parameters.is_empty(), &format!("WITH ({})", parameters.join(", ")));
        text
    }

    pub(super) fn condition(&self, table: &Table, sql: &Sql, pretty: bool) -> String {
        let text = self.print(sql, Subject::Table(table));
        if pretty { text } else { format!("({text})") }
    }

    pub(super) fn domain_checks(&self) -> impl Iterator<Item = (&catalog::UserType, &catalog::Check)> {
        let domains = self.catalog.user_types().filter_map(|ty| Some((ty, ty.domain()?)));
        domains.flat_map(|(ty, domain)| domain.checks.iter().map(move |check| (ty, check)))
    }

    pub(super) fn domain_condition(&self, check: &catalog::Check, pretty: bool) -> String {
        let text = self.print(&check.expression, Subject::Domain);
        let base = self.domain_checks().find(|it| it.1.oid == check.oid).and_then(|it| it.0.domain());
        let text = self.usual_list(&text, |_| Some((&base?.base, "VALUE".into())), pretty).unwrap_or(text);
        if pretty { text } else { format!("({text})") }
    }

    pub(super) fn domain_check_definition(&self, check: &catalog::Check, pretty: bool) -> String {
        let suffix = if check.validated { "" } else { " NOT VALID" };
        format!("CHECK ({}){suffix}", self.domain_condition(check, pretty))
    }

    pub(super) fn constraint_definition(&self, constraint: Constraint, pretty: bool) -> String {
        let (table, mut text) = (constraint.table, constraint.kind().0.to_owned());
        match constraint.rule {
            Rule::Check(check) => {
                text += &format!(" ({})", self.check_condition(table, check, pretty));
                clause(&mut text, check.options.is_not_inherited, "NO INHERIT");
            }
            Rule::Trigger(_) => {}
            Rule::Key(index) if index.kind == IndexKind::Exclusion => {
                let index = index.as_declared();
                let operators = index.exclusion.as_ref().map_or(&[][..], |it| &it.operators);
                text += &format!(" {}", self.index_body(table, &index, operators));
                text.extend(
                    index
                        .predicate
                        .as_ref()
                        .map(|it| format!(" WHERE ({})", self.condition(table, it, pretty))),
                );
            }
            Rule::Key(index) => {
                clause(&mut text, !index.nulls_distinct, "NULLS NOT DISTINCT");
                text += &format!(" ({})", column_list(table, &constraint.columns()));
                clause(
                    &mut text,
                    !index.included.is_empty(),
                    &format!("INCLUDE ({})", column_list(table, &index.included)),
                );
            }
            Rule::Foreign(key, parent) => {
                let (columns, parent_columns) =
                    (column_list(table, &key.columns), column_list(parent, &key.parent_columns));
                text += &format!(
                    " ({columns}) REFERENCES {}({parent_columns})",
                    self.short_name(catalog::Among::Relations, parent.schema, &parent.name)
                );
                clause(&mut text, key.match_full, "MATCH FULL");
                for (event, action) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
                    clause(
                        &mut text,
                        action != ReferentialAction::NoAction,
                        &format!("ON {event} {}", action_names(action).0),
                    );
                }
            }
        }
        clause(&mut text, constraint.deferral().0, "DEFERRABLE");
        clause(&mut text, constraint.deferral().1, "INITIALLY DEFERRED");
        clause(&mut text, !constraint.is_validated(), "NOT VALID");
        text
    }
}
