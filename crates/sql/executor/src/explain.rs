//! EXPLAIN, in the manner of PostgreSQL's but about our own operators. There are no costs to show.

mod format;
pub(crate) mod measure;

use context::Context;
use context::failure::{Failure, Outcome};
use parser::{ast, boolean_option, text_option, unpack};
use planner::expression::{Expr, Op, Slot};
use planner::plan::{Access, Action, JoinMethod, KeyValues, Node, Plan, Program, Scan, Write};
use transaction::Transaction;
use types::{Error, Fixed, Result, Value};

use self::format::{Description, Item};
use self::measure::Profile;
use crate::Execution;

#[derive(Clone, Copy)]
pub struct Options {
    pub analyzes: bool,
    pub is_json: bool,
    shows_times: bool,
}

impl Options {
    pub fn of(statement: &ast::ExplainStmt) -> Result<Options> {
        let mut options = Options { analyzes: false, is_json: false, shows_times: true };
        for option in &statement.options {
            let option = unpack!(option, DefElem)?;
            match option.defname.as_str() {
                "analyze" => options.analyzes = boolean_option(option)?,
                "timing" => options.shows_times = boolean_option(option)?,
                "verbose" | "costs" | "summary" | "buffers" => {}
                "format" if text_option(option)? == "text" => options.is_json = false,
                "format" if text_option(option)? == "json" => options.is_json = true,
                other => {
                    return Err(Error::unsupported(format_args!("this use of EXPLAIN's option {other}")));
                }
            }
        }
        Ok(options)
    }
}

/// The rows of the answer to EXPLAIN ANALYZE.
pub async fn analyze(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    parameters: &[Value],
    options: Options,
) -> Outcome<Vec<String>> {
    let started = context.services.host.now_micros();
    let mut execution = Execution::new(context, transaction, program, parameters);
    execution.profile = Some(Box::default());
    let (mut cursor, mut row) = (execution.start(), Vec::new());
    let made = async {
        while cursor.next().await? {
            execution.output(&mut row).await?;
        }
        Ok(())
    };
    if let Err(failure) = made.await {
        return Err(Box::pin(execution.earliest_failure(failure)).await);
    }
    execution.finish().await?;
    let milliseconds = (context.services.host.now_micros() - started) as f64 / 1000.0;
    Ok(answer(&execution, options, Some(milliseconds)))
}

/// The rows of the answer to a plain EXPLAIN. A scan with a choice of indexes tries them, in a `transaction` of its own,
/// if it needs nothing but the parameters for that.
pub async fn foresee(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    parameters: &[Value],
    options: Options,
) -> Outcome<Vec<String>> {
    transaction.stop_tracking();
    let mut execution = Execution::new(context, transaction, program, parameters);
    execution.profile = Some(Box::default());
    let mut plans = Vec::from_iter(program.ctes.iter().map(|cte| &cte.plan).chain([&program.plan]));
    while let Some(plan) = plans.pop() {
        plans.extend(&plan.inputs);
        if let Node::Partitions(node) = &plan.node
            && node.tests.iter().all(|it| !it.value.waits() && !it.value.reads(|_| true))
        {
            execution.prune(node).await.ok();
        }
        let Node::Scan(scan) = &plan.node else { continue };
        let Some(rivals) = &scan.rivals else { continue };
        if scan.filter.iter().all(|it| !it.waits() && !it.reads(|slot| !scan.slots().contains(&slot))) {
            match execution.contest(scan, rivals).await {
                // Such an error is for the statement to report, when it is run.
                Ok(_) | Err(Failure::Sql(_)) => {}
                Err(other) => return Err(other),
            }
        }
    }
    Ok(answer(&execution, options, None))
}

fn answer(execution: &Execution, options: Options, milliseconds: Option<f64>) -> Vec<String> {
    let (program, profile) =
        (execution.program, execution.profile.as_ref().map(|it| it.take()).unwrap_or_default());
    let context = execution.context;
    // The routines and triggers that it has run have used tables too.
    let shows_trips =
        execution.transaction.used_tables().iter().all(|(table, _)| context.may_be_told_of(table.0));
    let printer = |profile, hides_rows| Printer {
        context,
        program,
        profile,
        options,
        subplans: Vec::new(),
        hides_rows,
        shows_trips,
    };
    let mut rehearsal = printer(Profile::default(), false);
    rehearsal.describe();
    let description = Description { milliseconds, ..printer(profile, rehearsal.hides_rows).describe() };
    if options.is_json { vec![description.json()] } else { description.text() }
}

struct Printer<'a> {
    context: &'a Context,
    program: &'a Program,
    profile: Profile,
    options: Options,
    subplans: Vec<(usize, &'a Plan)>,
    /// A policy or a barrier view hides rows. Only what lies above them, in the main plan, may then be counted.
    hides_rows: bool,
    /// No round trip can have been for a row that the client may not see.
    shows_trips: bool,
}

/// Whether hidden rows may come out of it. A policy that is volatile or has a subquery may be tested only further up.
fn may_give_hidden_rows(plan: &Plan) -> bool {
    match &plan.node {
        Node::Scan(scan) => scan.hides_rows,
        Node::Partitions(_) => plan.inputs.iter().any(may_give_hidden_rows),
        _ => false,
    }
}

impl<'a> Printer<'a> {
    fn describe(&mut self) -> Description {
        let program = self.program;
        let (plan, mut others) = (self.plan(&program.plan), Vec::new());
        if self.hides_rows {
            self.profile = Profile::default();
        }
        program.outputs.iter().for_each(|output| drop(self.expr(output)));
        for (number, cte) in
            program.ctes.iter().enumerate().filter(|(_, cte)| !matches!(cte.plan.node, Node::Unit))
        {
            others.push((format!("CTE {number}"), self.plan(&cte.plan)));
        }
        let mut shown = 0;
        while let Some(&(id, plan)) = self.subplans.get(shown) {
            others.push((format!("SubPlan {id}"), self.plan(plan)));
            shown += 1;
        }
        Description { plan, others, milliseconds: None }
    }

    fn plan(&mut self, plan: &'a Plan) -> Item {
        self.note_subplans(&plan.node);
        if let Node::With { .. } | Node::Project(_) = &plan.node {
            return self.plan(&plan.inputs[0]);
        }
        let mut item = Item::default();
        item.title = self.node(&plan.node, &mut item);
        item.details.retain(|(_, text)| !text.is_empty());
        if let Node::Scan(scan) = &plan.node
            && let Some(measures) =
                self.profile.scans.get(&std::ptr::from_ref(scan)).filter(|_| self.options.analyzes)
        {
            item.actual = Some((measures.read - measures.removed, measures.loops));
            item.counts = vec![("Rows Read", measures.read), ("Rows Removed by Filter", measures.removed)];
        }
        if let Some(measures) = self.profile.operators.get(&std::ptr::from_ref(plan)) {
            item.actual = Some((measures.rows, measures.loops));
            item.counts.extend(
                (self.shows_trips && !self.hides_rows).then_some(("Round Trips", measures.round_trips)),
            );
            item.milliseconds = self.options.shows_times.then_some(measures.micros as f64 / 1000.0);
        }
        if may_give_hidden_rows(plan) {
            self.hides_rows = true;
            (item.actual, item.counts, item.milliseconds) = Default::default();
        }
        if matches!(&plan.node, Node::Limit(limit) if limit.is_barrier()) {
            let profile = std::mem::take(&mut self.profile);
            item.inputs = vec![self.plan(&plan.inputs[0])];
            (self.profile, self.hides_rows) = (profile, true);
            return item;
        }
        let leaves = match &plan.node {
            Node::Partitions(node) => self.profile.leaves.remove(&std::ptr::from_ref(&**node)),
            _ => None,
        };
        let inputs = plan
            .inputs
            .iter()
            .enumerate()
            .filter(|(place, _)| leaves.as_ref().is_none_or(|it| it.contains(place)));
        item.inputs = inputs.map(|(_, input)| self.plan(input)).collect();
        item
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

    fn node(&mut self, node: &'a Node, item: &mut Item) -> String {
        let details = &mut item.details;
        match node {
            Node::Unit | Node::With { .. } | Node::Project(_) => "Result".into(),
            Node::Values { .. } => "Values Scan".into(),
            Node::Scan(scan) => self.scan(scan, item),
            Node::System { table, .. } => format!("Catalog Scan on {}", table.name),
            Node::Functions { calls, .. } => {
                format!("Function Scan on {}", self.list(calls.iter().map(|call| &call.call), ", "))
            }
            Node::CteScan { cte, .. } => format!("CTE Scan on CTE {cte}"),
            Node::Recursive { .. } => "Recursive Union".into(),
            Node::Filter(conjuncts) => {
                let condition = self.list(conjuncts, " AND ");
                item.fields = vec![("Node Type", "Result".into()), ("Filter", condition.clone())];
                format!("Filter: {condition}")
            }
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
            Node::Aggregate { keys, is_sorted, .. } => {
                details.push(("Group Key", self.slots(keys)));
                if *is_sorted { "GroupAggregate" } else { "Aggregate" }.into()
            }
            Node::Window(_) => "Window".into(),
            Node::Sort { keys, keep, is_presorted } => {
                let keys = keys
                    .iter()
                    .map(|key| self.slots(&[key.slot]) + if key.descending { " DESC" } else { "" });
                details.push(("Sort Key", keys.collect::<Vec<_>>().join(", ")));
                if *is_presorted {
                    "Incremental Sort"
                } else if keep.is_some() {
                    "Top-N Sort"
                } else {
                    "Sort"
                }
                .into()
            }
            Node::Distinct(_) => "Distinct".into(),
            Node::Limit(_) => "Limit".into(),
            Node::Partitions(node) if !node.order.is_empty() => "Merge Append".into(),
            Node::Append(union) if !union.order.is_empty() => "Merge Append".into(),
            Node::Append(_) | Node::Partitions(_) => "Append".into(),
            Node::Compare { keep_matches, .. } => if *keep_matches { "Intersect" } else { "Except" }.into(),
            Node::Lock(_) => "Lock Rows".into(),
            Node::Write(write) => describe_write(write, details),
        }
    }

    fn scan(&mut self, scan: &'a Scan, item: &mut Item) -> String {
        let (table, paths) = (&scan.layout.table, scan.rivals.as_ref().map_or(&[][..], |it| &it.paths));
        let winner = match self.profile.scans.get(&std::ptr::from_ref(scan)) {
            // The indexes compete by all of their entries. So it shows the one that the rules have chosen.
            _ if scan.hides_rows || scan.is_behind_barrier || !self.context.may_be_told_of(table.oid) => None,
            Some(measures) if measures.loops == 0 || measures.path.is_some() => measures.path,
            _ => scan.rivals.as_ref().map(|it| it.favourite.get()),
        };
        let parts = winner.map_or(std::slice::from_ref(&scan.access), |place| &paths[place].parts);
        let names = |parts: &[Access]| {
            Vec::from_iter(parts.iter().map(|it| &*table.indexes[it.index].name)).join(" or ")
        };
        parts.iter().for_each(|access| self.ranges(scan, access, &mut item.details));
        let search = scan.search();
        let tests = search.iter().flat_map(|search| search.tests());
        let searched =
            std::collections::BTreeSet::from_iter(tests.map(|test| table.indexes[test.index].name.as_str()));
        item.details.push(("Inverted Index", Vec::from_iter(searched).join(", ")));
        item.details.push(("Filter", self.list(&scan.filter, " AND ")));
        let others = paths.iter().map(|path| names(&path.parts)).filter(|other| *other != names(parts));
        item.details.push((
            "Alternatives",
            Vec::from_iter(indexmap::IndexSet::<String>::from_iter(others)).join(", "),
        ));
        let access = &parts[0];
        let is_whole = access.index == 0 && access.ranges.is_empty() && !access.ordered;
        let has_included = parts.len() == 1 && !table.indexes[access.index].stored_columns().is_empty();
        let kind = match search {
            _ if has_included && self.program.is_index_only(scan, access.index) => "Index Only Scan",
            _ if !is_whole => "Index Scan",
            Some(_) => "Index Search",
            None => "Seq Scan",
        };
        item.fields = vec![("Node Type", kind.into()), ("Relation Name", table.name.clone())];
        if is_whole {
            return format!("{kind} on {}", table.name);
        }
        item.fields.push(("Index Name", names(parts)));
        item.fields.push(("Scan Direction", if access.reverse { "Backward" } else { "Forward" }.into()));
        let direction = if access.reverse { " Backward" } else { "" };
        format!("{kind}{direction} using {} on {}", names(parts), table.name)
    }

    fn ranges(&mut self, scan: &'a Scan, access: &'a Access, details: &mut Vec<(&str, String)>) {
        let table = &scan.layout.table;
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
            for given in range.overlapped.iter() {
                let operator = if given.ty.subtype().is_some() { "&&" } else { "@>" };
                parts.push(format!("{key} {operator} {}", self.expr(given)));
            }
            for (place, comparison, value) in &access.later_limits {
                let column = scan.layout.indexes[access.index].keys[*place].as_slot();
                let key = column.map_or("expression", |place| &table.columns[place].name);
                parts.push(format!("{key} {} {}", comparison.symbol(), self.expr(value)));
            }
            details.push(("Index Cond", parts.join(" AND ")));
        }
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
            Op::Collate(_) | Op::Once(_) => self.expr(&expr.arguments[0]),
            Op::SortKey(collation) => {
                format!("{} COLLATE \"{}\"", self.expr(&expr.arguments[0]), collation.name())
            }
            Op::Cast(cast) => format!("{}::{}", self.expr(&expr.arguments[0]), cast.to),
            Op::BoundOnInput { cast, .. } => {
                format!("about {}::{}", self.expr(&expr.arguments[0]), cast.from)
            }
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
    details.extend(write.update().and_then(|it| it.no_delta).map(|why| ("No Delta", why.advice().into())));
    let verb = match write.action {
        Action::Insert { .. } => "Insert",
        Action::Update(_) => "Update",
        Action::Delete => "Delete",
        Action::Merge(_) => "Merge",
    };
    format!("{verb} on {}", table.name)
}
