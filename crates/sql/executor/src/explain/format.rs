//! Writes a described plan as text or as JSON.

use serde_json::{Map, Value, json};

/// One operator, as it is shown.
#[derive(Default)]
pub struct Item {
    pub title: String,
    /// What the title says, for a program to read.
    pub fields: Vec<(&'static str, String)>,
    pub details: Vec<(&'static str, String)>,
    /// Its rows and loops, if it has run.
    pub actual: Option<(u64, u64)>,
    pub counts: Vec<(&'static str, u64)>,
    pub milliseconds: Option<f64>,
    pub inputs: Vec<Item>,
}

pub struct Description {
    pub plan: Item,
    /// CTEs and subplans, by name.
    pub others: Vec<(String, Item)>,
    pub milliseconds: Option<f64>,
}

impl Description {
    pub fn text(&self) -> Vec<String> {
        let mut lines = Vec::new();
        self.plan.write(0, &mut lines);
        for (name, item) in &self.others {
            lines.push(name.clone());
            item.write(1, &mut lines);
        }
        lines.extend(self.milliseconds.map(|time| format!("Execution Time: {time:.3} ms")));
        lines
    }

    pub fn json(&self) -> String {
        let named = |(name, item): &(String, Item)| {
            let mut plan = item.json(Vec::new());
            plan["Subplan Name"] = json!(name);
            plan
        };
        let mut whole = json!({"Plan": self.plan.json(self.others.iter().map(named).collect())});
        self.milliseconds.into_iter().for_each(|time| whole["Execution Time"] = json!(time));
        format!("{:#}", json!([whole]))
    }
}

impl Item {
    fn write(&self, depth: usize, lines: &mut Vec<String>) {
        governor::work(1);
        let (margin, title) = (" ".repeat(6 * depth), &self.title);
        let arrow = if depth == 0 { String::new() } else { format!("{}->  ", &margin[4..]) };
        let actual = self.actual.map(|(rows, loops)| format!(" (actual rows={rows} loops={loops})"));
        lines.push(format!("{arrow}{title}{}", actual.unwrap_or_default()));
        lines.extend(self.details.iter().map(|(label, text)| format!("{margin}  {label}: {text}")));
        let counts = self.counts.iter().filter(|(_, count)| *count > 0);
        lines.extend(counts.map(|(label, count)| format!("{margin}  {label}: {count}")));
        lines.extend(self.milliseconds.map(|time| format!("{margin}  Time: {time:.3} ms")));
        self.inputs.iter().for_each(|input| input.write(depth + 1, lines));
    }

    fn json(&self, subplans: Vec<Value>) -> Value {
        governor::work(1);
        let mut node = Map::from_iter([("Node Type".into(), json!(self.title))]);
        node.extend(self.fields.iter().map(|(label, text)| ((*label).into(), json!(text))));
        for alike in self.details.chunk_by(|left, right| left.0 == right.0) {
            let texts = Vec::from_iter(alike.iter().map(|detail| detail.1.as_str()));
            node.insert(alike[0].0.into(), json!(texts.join(" OR ")));
        }
        let actual = self
            .actual
            .into_iter()
            .flat_map(|(rows, loops)| [("Actual Rows", rows), ("Actual Loops", loops)]);
        node.extend(
            actual.chain(self.counts.iter().copied()).map(|(label, count)| (label.into(), json!(count))),
        );
        node.extend(self.milliseconds.map(|time| ("Actual Total Time".into(), json!(time))));
        let plans = Vec::from_iter(self.inputs.iter().map(|input| input.json(Vec::new())).chain(subplans));
        node.extend((!plans.is_empty()).then(|| ("Plans".into(), plans.into())));
        node.into()
    }
}
