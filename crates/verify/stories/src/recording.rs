//! Writes the answers that a run has given into the stories' files.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::configuration::Word;
use crate::telling::Mismatch;

/// Some lines of a file, and what takes their place.
type Edit = (Range<usize>, Vec<String>);

pub struct Recording {
    /// If there are any, the answers are written as variants with these.
    conditions: Vec<Word>,
    edits: Mutex<BTreeMap<PathBuf, Vec<Edit>>>,
}

impl Recording {
    pub fn new(conditions: Vec<Word>) -> Recording {
        Recording { conditions, edits: Mutex::default() }
    }

    pub fn note(&self, path: &Path, mismatches: &[Mismatch]) {
        let mut edits = self.edits.lock().expect("no holder panics");
        for Mismatch { expected, end, actual, .. } in mismatches {
            let (place, conditions) =
                match self.conditions.is_empty() || self.conditions == expected.conditions {
                    true => (expected.place.clone(), &expected.conditions),
                    false => (*end..*end, &self.conditions),
                };
            let words = Vec::from_iter(conditions.iter().map(Word::to_string)).join(",");
            let mark = if words.is_empty() { "-->".into() } else { format!("--[{words}]>") };
            let lines = actual.iter().map(|line| format!("{mark} {line}").trim_end_matches(' ').to_owned());
            edits.entry(path.into()).or_default().push((place, lines.collect()));
        }
    }

    pub fn save(&self) -> anyhow::Result<()> {
        for (path, mut edits) in std::mem::take(&mut *self.edits.lock().expect("no holder panics")) {
            let mut lines = Vec::from_iter(std::fs::read_to_string(&path)?.lines().map(str::to_owned));
            edits.sort_by_key(|(place, _)| place.start);
            println!("recorded {} answers in {}", edits.len(), path.display());
            for (place, answer) in edits.into_iter().rev() {
                lines.splice(place, answer);
            }
            std::fs::write(&path, lines.join("\n") + "\n")?;
        }
        Ok(())
    }
}
