//! What a server says to a statement, and how a story writes that down.

use serde::{Deserialize, Serialize};
use types::Type;

pub type Reply = Result<Vec<Event>, Refusal>;

#[derive(Clone, Debug, thiserror::Error)]
#[error("ERROR {code}: {message}")]
pub struct Refusal {
    pub code: String,
    pub message: String,
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    /// The name of each column, and of its type.
    Columns(Vec<(String, String)>),
    Row(Vec<Option<String>>),
    CopyData(Vec<u8>),
    Tag(String),
}

/// Any enum is `enum`, and any composite type `record`.
pub fn type_name(ty: Type) -> String {
    format!("{}{}", ty.name(), if ty.element().is_some() { "[]" } else { "" })
}

/// For each statement of a query, a header and its rows, or else its tag.
pub fn lines(events: &[Event], is_ordered: bool) -> Vec<String> {
    let (mut lines, mut first_row) = (Vec::new(), None);
    for event in events {
        match event {
            Event::Columns(columns) => {
                lines.push(join(columns.iter().map(|(name, ty)| format!("{name}:{ty}"))));
                first_row = Some(lines.len());
            }
            Event::Row(values) => lines.push(join(values.iter().map(|value| cell(value.as_deref())))),
            Event::CopyData(data) => lines.push(format!("\"{}\"", data.escape_ascii())),
            Event::Tag(tag) => match first_row.take() {
                Some(first) if !is_ordered => lines[first..].sort(),
                Some(_) => {}
                None => lines.push(tag.clone()),
            },
        }
    }
    lines
}

fn join(cells: impl Iterator<Item = String>) -> String {
    Vec::from_iter(cells).join(" | ").trim_end_matches(' ').into()
}

/// Spaces at its end are made visible, since a line does not keep them.
fn cell(value: Option<&str>) -> String {
    match value {
        None => "NULL".into(),
        Some("NULL") => "\\NULL".into(),
        Some(text) => {
            let kept = text.trim_end_matches(' ');
            kept.replace('\n', "\\n").replace('\r', "\\r") + &"␣".repeat(text.len() - kept.len())
        }
    }
}

/// The first value of the first row.
pub fn value(events: &[Event]) -> Option<&str> {
    events
        .iter()
        .find_map(|event| if let Event::Row(values) = event { values.first()?.as_deref() } else { None })
}
