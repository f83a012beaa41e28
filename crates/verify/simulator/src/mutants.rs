//! The bugs that `make mutants` plants, to show that the simulator can fail.
//!
//! They live in `mutants/`, so production code has no switch that turns a rule off. Only a scratch copy gets
//! such switches: there, each function that a mutant edits has one more body, which [`Mutant::VARIABLE`] selects.
//! So one build serves for all of them.

use crate::Scenario;
use clap::ValueEnum;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;

/// The text of each crate's list, in the order of the crates' names.
static LISTS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/mutants");
    let paths = std::fs::read_dir(folder).expect(folder).map(|entry| entry.expect(folder).path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == "txt")).collect();
    paths.sort();
    paths.iter().map(|path| std::fs::read_to_string(path).expect(folder)).collect()
});

#[derive(Debug, Default)]
pub struct Mutant {
    pub name: &'static str,
    /// The scenario that should catch it.
    pub scenario: Scenario,
    /// Or else the crate whose own tests should, because no scenario runs that code or judges that rule.
    pub tested_by: Option<&'static str>,
    /// Only its tests whose names contain this are run.
    pub test_filter: Option<&'static str>,
    /// Each is a file under `crates/`, some text in it, and what replaces that text.
    edits: Vec<(&'static str, &'static str, &'static str)>,
}

/// A function, as the file that it is in and its bounds there.
type Function = (&'static str, usize, usize);

impl Mutant {
    /// The environment variable that names the mutant which is switched on.
    pub const VARIABLE: &str = "MUTANT";

    pub fn all() -> Vec<Mutant> {
        let (mut mutants, mut file, mut text) = (Vec::<Mutant>::new(), "", "");
        for line in LISTS.iter().flat_map(|list| list.lines()) {
            let (marker, rest) = line.split_once(' ').unwrap_or((line, ""));
            match (marker, mutants.last_mut()) {
                ("" | "#", _) => {}
                ("*", _) => mutants.push(Mutant { name: rest, ..Mutant::default() }),
                ("under", Some(mutant)) => mutant.scenario = Scenario::from_str(rest, false).expect(line),
                ("by", Some(mutant)) => {
                    let mut words = rest.split(' ');
                    (mutant.tested_by, mutant.test_filter) = (words.next(), words.next());
                }
                ("in", _) => file = rest,
                ("-", _) => text = rest,
                ("+", Some(mutant)) => mutant.edits.push((file, text, rest)),
                _ => panic!("a list of mutants has a stray line: {line}"),
            }
        }
        mutants
    }

    /// The files under `crates` that these mutants change, each with all of them planted and none switched on.
    pub fn plant(mutants: &[Mutant], crates: &Path) -> Result<BTreeMap<&'static str, String>, String> {
        let (mut sources, mut variants) = (BTreeMap::new(), BTreeMap::<Function, Vec<_>>::new());
        for mutant in mutants {
            for &(file, ..) in &mutant.edits {
                let source = std::fs::read_to_string(crates.join(file));
                sources.insert(file, source.map_err(|error| format!("{}: {file}: {error}", mutant.name))?);
            }
            let edited = mutant.edit(&sources).map_err(|error| format!("{}: {error}", mutant.name))?;
            for (function, text) in edited {
                variants.entry(function).or_default().push((mutant.name, text));
            }
        }
        // From the end of each file, so that the bounds of the others stay true.
        for ((file, start, end), variants) in variants.into_iter().rev() {
            let source = sources.get_mut(file).expect("it has been read");
            let switched = with_variants(&source[start..end], &variants);
            source.replace_range(start..end, &switched);
        }
        Ok(sources)
    }

    /// The functions that it changes, each as it would be.
    fn edit(&self, sources: &BTreeMap<&str, String>) -> Result<BTreeMap<Function, String>, String> {
        let mut functions = BTreeMap::new();
        for &(file, text, replacement) in &self.edits {
            let source = &sources[file];
            let find_once = |within: &str| match &find(within, text)[..] {
                [only] => Ok(only.clone()),
                found => Err(format!("{file} has `{text}` {} times", found.len())),
            };
            let Range { start, end } = function_around(source, find_once(source)?)
                .ok_or(format!("`{text}` is not within one function of {file}"))?;
            let function: &mut String =
                functions.entry((file, start, end)).or_insert_with(|| source[start..end].into());
            function.replace_range(find_once(function)?, replacement);
        }
        Ok(functions)
    }
}

/// Ignores white space, so that a reformatting loses no mutant.
fn find(source: &str, text: &str) -> Vec<Range<usize>> {
    let is_solid = |byte: &u8| !byte.is_ascii_whitespace();
    let (offsets, solid): (Vec<usize>, Vec<u8>) =
        source.bytes().enumerate().filter(|(_, it)| is_solid(it)).unzip();
    let text: Vec<u8> = text.bytes().filter(is_solid).collect();
    let matches = solid.windows(text.len()).enumerate().filter(|(_, window)| *window == text);
    matches.map(|(start, _)| offsets[start]..offsets[start + text.len() - 1] + 1).collect()
}

/// From `fn` to the closing brace, which rustfmt has indented as far as the first line.
fn function_around(source: &str, text: Range<usize>) -> Option<Range<usize>> {
    source[..text.start].rmatch_indices("fn ").find_map(|(start, _)| {
        let before = source[..start].rsplit('\n').next()?;
        let closing = format!("\n{}}}", &before[..before.len() - before.trim_start().len()]);
        let end = start + source[start..].find(&closing)? + closing.len();
        (end >= text.end && !before.contains("//")).then_some(start..end)
    })
}

/// A function that runs the body of the variant which is switched on, or else its own.
fn with_variants(function: &str, variants: &[(&str, String)]) -> String {
    let (signature, own_body) = split_at_body(function);
    let arm = |body: &str| with_common_type(signature, body);
    let mut text = format!(
        "{signature}{{ #![allow(warnings)] static PLANTED: std::sync::LazyLock<String> = \
         std::sync::LazyLock::new(|| std::env::var({:?}).unwrap_or_default());\n",
        Mutant::VARIABLE
    );
    for (name, variant) in variants {
        text += &format!("if *PLANTED == {name:?} {} else ", arm(split_at_body(variant).1));
    }
    text + &arm(own_body) + "}"
}

/// Two bodies that return an `impl Trait` have two types, so each is converted to a type that both can have.
fn with_common_type(signature: &str, body: &str) -> String {
    let Some((_, bounds)) = signature.rsplit_once("-> impl ") else { return body.to_owned() };
    let (bound, others) = bounds.split_once(" + ").unwrap_or((bounds, ""));
    if bound.starts_with("Future") {
        format!("{{ Box::pin({body}) as std::pin::Pin<Box<dyn {bound} + '_>> }}")
    } else if others.contains("Clone") {
        // A boxed iterator cannot be cloned.
        format!("{{ Vec::from_iter({body}).into_iter() }}")
    } else {
        format!("{{ Box::new({body}) as Box<dyn {bound} + '_> }}")
    }
}

/// The body begins with the first brace that is not in a parameter's pattern.
fn split_at_body(function: &str) -> (&str, &str) {
    let mut depth = 0;
    let start = function.find(|letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        letter == '{' && depth == 0
    });
    function.split_at(start.expect("a function that is edited has a body"))
}
