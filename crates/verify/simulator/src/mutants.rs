//! The bugs that `make mutants` plants, to show that the simulator can fail.
//!
//! They live in `mutants.txt`, so production code has no switch that turns a rule off.

use crate::Scenario;
use clap::ValueEnum;
use std::path::Path;

#[derive(Debug, Default)]
pub struct Mutant {
    pub name: &'static str,
    /// The scenario that should catch it.
    pub scenario: Scenario,
    /// Each is a file under `crates/`, some text in it, and what replaces that text.
    edits: Vec<(&'static str, &'static str, &'static str)>,
}

impl Mutant {
    pub fn all() -> Vec<Mutant> {
        let (mut mutants, mut file, mut text) = (Vec::<Mutant>::new(), "", "");
        for line in include_str!("../mutants.txt").lines() {
            let (marker, rest) = line.split_once(' ').unwrap_or((line, ""));
            match (marker, mutants.last_mut()) {
                ("" | "#", _) => {}
                ("*", _) => mutants.push(Mutant { name: rest, ..Mutant::default() }),
                ("under", Some(mutant)) => mutant.scenario = Scenario::from_str(rest, false).expect(line),
                ("in", _) => file = rest,
                ("-", _) => text = rest,
                ("+", Some(mutant)) => mutant.edits.push((file, text, rest)),
                _ => panic!("mutants.txt has a stray line: {line}"),
            }
        }
        mutants
    }

    /// The files under `crates` that it changes, each as it is and as it would be.
    pub fn apply(&self, crates: &Path) -> Result<Vec<(&'static str, String, String)>, String> {
        let mut files: Vec<(&str, String, String)> = Vec::new();
        for &(file, text, replacement) in &self.edits {
            if files.last().is_none_or(|(last, ..)| *last != file) {
                let source =
                    std::fs::read_to_string(crates.join(file)).map_err(|error| format!("{file}: {error}"))?;
                files.push((file, source.clone(), source));
            }
            let (.., source) = files.last_mut().expect("the file was just read");
            match &find(source, text)[..] {
                [only] => source.replace_range(only.clone(), replacement),
                found => return Err(format!("{file} has `{text}` {} times", found.len())),
            }
        }
        Ok(files)
    }
}

/// Ignores white space, so that a reformatting loses no mutant.
fn find(source: &str, text: &str) -> Vec<std::ops::Range<usize>> {
    let is_solid = |byte: &u8| !byte.is_ascii_whitespace();
    let (offsets, solid): (Vec<usize>, Vec<u8>) =
        source.bytes().enumerate().filter(|(_, it)| is_solid(it)).unzip();
    let text: Vec<u8> = text.bytes().filter(is_solid).collect();
    let matches = solid.windows(text.len()).enumerate().filter(|(_, window)| *window == text);
    matches.map(|(start, _)| offsets[start]..offsets[start + text.len() - 1] + 1).collect()
}
