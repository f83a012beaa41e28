//! EXPLAIN, in the manner of PostgreSQL's but about our own operators. There are no costs to show.

use std::cell::RefCell;

use context::Context;
use context::failure::Outcome;
use parser::{ast, boolean_option, text_option, unpack};
use planner::expression::{Expr, Op, Slot};
use planner::plan::{Action, JoinMethod, KeyValues, Node, Plan, Program, Scan, Write};
use protocol::HashMap;
use transaction::Transaction;
use types::{Error, Fixed, Result, Value};

use crate::Execution;

type Counts = HashMap<*const Plan, (u64, u64)>;

pub fn analyzes(statement: &ast::ExplainStmt) -> Result<bool> {
    let mut analyzes = false;
    for option in &statement.options {
        let option = unpack!(option, DefElem)?;
        match option.defname.as_str() {
            "analyze" => analyzes = boolean_option(option)?,
            "verbose" | "costs" | "timing" | "summary" | "buffers" => {}
            "format" if text_option(option)? == "text" => {}
            other => return Err(Error::unsupported(format_args!("this use of EXPLAIN's option {other}"))),
        }
    }
    Ok(analyzes)
}

pub async fn analyze(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    parameters: &[Value],
) -> Outcome<Vec<String>> {
    let started = context.services.host.now_micros();
    let mut execution = Execution::new(context, transaction, program, parameters);
    execution.counts = Some(RefCell::default());
    let (mut cursor, mut row) = (execution.start(), Vec::new());
    while cursor.next().await? {
        execution.output(&mut row).await?;
    }
    execution.finish().await?;
    let mut lines = lines(program, execution.counts.as_ref().map(RefCell::take));
    lines.push(format!(
        "Execution Time: {:.3} ms",
        (context.services.host.now_micros() - started) as f64 / 1000.0
    ));
    Ok(lines)
}

pub fn lines(program: &Program, counts: Option<Counts>) -> Vec<String> {
    let mut printer = Printer { program, counts, lines: Vec::new(), subplans: Vec::new() };
    printer.plan(&program.plan, 0);
    program.outputs.iter().for_each(|output| drop(printer.expr(output)));
    for (number, cte) in
        program.ctes.iter().enumerate().filter(|(_, cte)| !matches!(cte.plan.node, Node::Unit))
    {
        printer.lines.push(format!("CTE {number}"));
        printer.plan(&cte.plan, 1);
    }
    let mut shown = 0;
    while let Some(&(id, plan)) = printer.subplans.get(shown) {
        printer.lines.push(format!("SubPlan {id}"));
        printer.plan(plan, 1);
        shown += 1;
    }
    printer.lines
}

struct Printer<'a> {
    program: &'a Program,
    counts: Option<Counts>,
    lines: Vec<String>,
    subplans: Vec<(usize, &'a Plan)>,
}

impl<'a> Printer<'a> {
    fn plan(&mut self, plan: &'a Plan, depth: usize) {
        self.note_subplans(&plan.node);
        if let Node::With { .. } | Node::Project(_) = &plan.node {
            return self.plan(&plan.inputs[0], depth);
        }
        let mut details = Vec::new();
        let mut title = self.node(&plan.node, &mut details);
        if let Some((loops, rows)) =
            self.counts.as_ref().and_then(|counts| counts.get(&std::ptr::from_ref(plan)))
        {
            title += &format!(" (actual rows={rows} loops={loops})");
        }
        let margin = " ".repeat(6 * depth);
        self.lines.push(if depth == 0 { title } else { format!("{}->  {title}", &margin[4..]) });
        details.retain(|(_, text)| !text.is_empty());
        self.lines.extend(details.iter().map(|(label, text)| format!("{margin}  {label}: {text}")));
        plan.inputs.iter().for_each(|input| self.plan(input, depth + 1));
    }

    /// Those of expressions that are not shown.
    fn note_subplans(&mut self, node: &'a Node) {
        match node {
            Node::Project(values) => self.list(values.iter().map(|value| &value.1), ""),
            Node::Aggregate { calls, .. } => self.list(calls.iter().flat_map(|call| &call.arguments), ""),
            Node::Write(write) => self.list(
                write.update().into_iter().flat_map(|update| &update.assignments).map(|value| &value.1),
                "",
            ),
            _ => return,
        };
    }

    fn node(&mut self, node: &'a Node, details: &mut Vec<(&str, String)>) -> String {
        match node {
            Node::Unit | Node::With { .. } | Node::Project(_) => "Result".into(),
            Node::Values { .. } => "Values Scan".into(),
            Node::Scan(scan) => self.scan(scan, details),
            Node::System { table, .. } => format!("Catalog Scan on {}", table.name),
            Node::Functions { calls, .. } => {
                format!("Function Scan on {}", self.list(calls.iter().map(|call| &call.call), ", "))
            }
            Node::CteScan { cte, .. } => format!("CTE Scan on CTE {cte}"),
            Node::Recursive { .. } => "Recursive Union".into(),
            Node::Filter(conjuncts) => format!("Filter: {}", self.list(conjuncts, " AND ")),
            Node::Join(join) => {
                let method = match &join.method {
                    JoinMethod::Loop => "Nested Loop",
                    JoinMethod::Lookup => "Batched Lookup",
                    JoinMethod::Hash { left, right, .. } => {
                        let pairs =
                            left.iter().zip(right).map(|(left, right)| self.list([left, right], " = "));
                        details.push(("Hash Cond", pairs.collect::<Vec<_>>().join(" AND ")));
                        "Hash"
                    }
                };
                details.push(("Join Filter", self.list(&join.condition, " AND ")));
                format!("{method} {:?} Join", join.kind)
            }
            Node::Aggregate { keys, .. } => {
                details.push(("Group Key", self.slots(keys)));
                "Aggregate".into()
            }
            Node::Window(_) => "Window".into(),
            Node::Sort { keys, keep } => {
                let keys = keys
                    .iter()
                    .map(|key| self.slots(&[key.slot]) + if key.descending { " DESC" } else { "" });
                details.push(("Sort Key", keys.collect::<Vec<_>>().join(", ")));
                if keep.is_some() { "Top-N Sort" } else { "Sort" }.into()
            }
            Node::Distinct(_) => "Distinct".into(),
            Node::Limit(_) => "Limit".into(),
            Node::Append(_) => "Append".into(),
            Node::Compare { keep_matches, .. } => if *keep_matches { "Intersect" } else { "Except" }.into(),
            Node::Lock(_) => "Lock Rows".into(),
            Node::Write(write) => describe_write(write, details),
        }
    }

    fn scan(&mut self, scan: &'a Scan, details: &mut Vec<(&str, String)>) -> String {
        let (access, table) = (&scan.access, &scan.layout.table);
        for range in &access.ranges {
            let mut keys = scan.layout.indexes[access.index]
                .keys
                .iter()
                .map(|key| key.as_slot().map_or("expression", |place| &table.columns[place].name));
            let mut parts = Vec::new();
            for (values, key) in range.prefix.iter().zip(&mut keys) {
                parts.push(match values {
                    KeyValues::One(value) => format!("{key} = {}", self.expr(value)),
                    KeyValues::Any(array) => format!("{key} = ANY ({})", self.expr(array)),
                    KeyValues::Null => format!("{key} IS NULL"),
                });
            }
            let key = keys.next().unwrap_or_default();
            parts.extend(
                range
                    .limits
                    .iter()
                    .map(|(comparison, value)| format!("{key} {} {}", comparison.symbol(), self.expr(value))),
            );
            parts.extend(range.pattern.iter().map(|pattern| format!("{key} LIKE {}", self.expr(pattern))));
            details.push(("Index Cond", parts.join(" AND ")));
        }
        let search = scan.search();
        let tests = search.iter().flat_map(|search| search.tests());
        let searched =
            std::collections::BTreeSet::from_iter(tests.map(|test| table.indexes[test.index].name.as_str()));
        details.push(("Inverted Index", Vec::from_iter(searched).join(", ")));
        details.push(("Filter", self.list(&scan.filter, " AND ")));
        if access.index == 0 && access.ranges.is_empty() && !access.ordered {
            return format!(
                "{} on {}",
                if search.is_some() { "Index Search" } else { "Seq Scan" },
                table.name
            );
        }
        let direction = if access.reverse { " Backward" } else { "" };
        format!("Index Scan{direction} using {} on {}", table.indexes[access.index].name, table.name)
    }

    fn slots(&self, slots: &[Slot]) -> String {
        slots.iter().map(|&slot| self.program.slot_names[slot].as_str()).collect::<Vec<_>>().join(", ")
    }

    fn list(&mut self, exprs: impl IntoIterator<Item = &'a Expr>, separator: &str) -> String {
        exprs.into_iter().map(|expr| self.expr(expr)).collect::<Vec<_>>().join(separator)
    }

    fn expr(&mut self, expr: &'a Expr) -> String {
        let mut infix = |word: &str| format!("({})", self.list(&expr.arguments, &format!(" {word} ")));
        match &expr.op {
            Op::Constant(Value::Null) => "NULL".into(),
            Op::Constant(value) => match types::to_text(value, expr.ty, &Fixed::default()) {
                Ok(text) if expr.ty.category() == types::Category::Number => text,
                text => types::quote_literal(&text.unwrap_or("…".into())),
            },
            Op::Parameter(place) => format!("${}", place + 1),
            Op::Slot(slot) => self.slots(&[*slot]),
            Op::Compare(comparison) => infix(comparison.symbol()),
            Op::And => infix("AND"),
            Op::Or => infix("OR"),
            Op::IsDistinct => infix("IS DISTINCT FROM"),
            Op::Quantified { test, all, .. } => {
                let symbol = if let Op::Compare(comparison) | Op::CompareRows(comparison) = **test {
                    comparison.symbol()
                } else {
                    "matches"
                };
                infix(&format!("{symbol} {}", if *all { "ALL" } else { "ANY" }))
            }
            Op::Call(call) if expr.arguments.len() == 2 && !call.name.starts_with(char::is_alphabetic) => {
                infix(call.name)
            }
            Op::Call(call) => format!("{}({})", call.name, self.list(&expr.arguments, ", ")),
            Op::Routine(callee) => format!("{}({})", callee.routine.name, self.list(&expr.arguments, ", ")),
            Op::Broken(_) => "(broken)".into(),
            Op::Inline(inline) => format!("{}({})", inline.routine.name, self.list(&expr.arguments, ", ")),
            Op::Domain(test) => format!("{}::{}", self.expr(&expr.arguments[0]), test.name),
            Op::Collate(_) => self.expr(&expr.arguments[0]),
            Op::SortKey(collation) => {
                format!("{} COLLATE \"{}\"", self.expr(&expr.arguments[0]), collation.name())
            }
            Op::Cast(cast) => format!("{}::{}", self.expr(&expr.arguments[0]), cast.to),
            Op::Not => format!("NOT {}", self.expr(&expr.arguments[0])),
            Op::IsNull => format!("({} IS NULL)", self.expr(&expr.arguments[0])),
            Op::Subquery(subquery) => {
                if !self.subplans.iter().any(|known| known.0 == subquery.id) {
                    self.subplans.push((subquery.id, &subquery.plan));
                }
                format!("(SubPlan {})", subquery.id)
            }
            other => {
                let name = format!("{other:?}").split('(').next().unwrap_or_default().to_uppercase();
                format!("{name}({})", self.list(&expr.arguments, ", "))
            }
        }
    }
}

fn describe_write(write: &Write, details: &mut Vec<(&str, String)>) -> String {
    let table = &write.layout.table;
    if let Some(update) = write.update().filter(|update| !update.counters.is_empty()) {
        let names = update.assignments.iter().map(|(place, _)| table.columns[*place].name.as_str());
        details.push(("Deltas", names.collect::<Vec<_>>().join(", ")));
    }
    let verb = match write.action {
        Action::Insert { .. } => "Insert",
        Action::Update(_) => "Update",
        Action::Delete => "Delete",
        Action::Merge(_) => "Merge",
    };
    format!("{verb} on {}", table.name)
}
