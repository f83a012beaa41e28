//! The ways of running a story, none of which should change its answers.
//!
//! A configuration makes six choices, each between two words. Six configurations hold every pair of words.

use clap::ValueEnum;

/// What a story's exemptions and variants may name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Word {
    Simple,
    Prepared,
    Superuser,
    Ordinary,
    Lowered,
    General,
    RcSnapshot,
    RcPostgresql,
    Large,
    Tiny,
    Apart,
    Together,
    Simulator,
    Cluster,
    Postgres,
    Postgres15,
    Postgres18,
    /// It holds wherever Ledgerline runs, and marks an answer as known to be wrong.
    Bug,
}

use Word::*;

/// What the sessions of a [`General`] configuration start with.
pub(crate) const GENERAL_SETTINGS: [(&str, &str); 2] =
    [("ledgerline.lowering", "off"), ("ledgerline.verify_rechecks", "on")];

/// The first word of each is the plain choice.
const CHOICES: [[Word; 2]; 6] = [
    [Simple, Prepared],
    [Superuser, Ordinary],
    [Lowered, General],
    [RcSnapshot, RcPostgresql],
    [Large, Tiny],
    [Apart, Together],
];

/// How each configuration differs from the plain one. The second is how an application runs.
const PAIRWISE: [&[Word]; 6] = [
    &[],
    &[Prepared, Ordinary],
    &[Prepared, General, RcPostgresql, Together],
    &[General, RcPostgresql, Tiny],
    &[Ordinary, General, Tiny, Together],
    &[Prepared, Ordinary, RcPostgresql, Tiny, Together],
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Simulator,
    Cluster,
    Postgres { major_version: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Configuration {
    target: Target,
    words: [Word; CHOICES.len()],
}

impl Configuration {
    pub fn plain(target: Target) -> Configuration {
        Configuration { target, words: CHOICES.map(|[plain, _]| plain) }.with(&[])
    }

    pub fn pairwise(target: Target) -> Vec<Configuration> {
        PAIRWISE.map(|changes| Configuration::plain(target).with(changes)).into()
    }

    /// With these changes, as far as its target has the choice.
    pub fn with(mut self, changes: &[Word]) -> Configuration {
        let fixed: &[Word] = match self.target {
            Target::Simulator => &[],
            Target::Cluster => &[Large],
            Target::Postgres { .. } => &[Lowered, RcPostgresql, Large, Apart],
        };
        for &word in changes.iter().chain(fixed) {
            self.choose(word, |_| word);
        }
        self
    }

    /// With the other choice for each of these words. `None` if its target is among them.
    pub fn without(mut self, exemptions: &[Word]) -> Option<Configuration> {
        for &word in exemptions {
            self.choose(word, |pair| pair[usize::from(pair[0] == word)]);
        }
        (!exemptions.iter().any(|&word| self.has(word))).then_some(self)
    }

    fn choose(&mut self, word: Word, pick: impl FnOnce([Word; 2]) -> Word) {
        if let Some(place) = CHOICES.iter().position(|pair| pair.contains(&word)) {
            self.words[place] = pick(CHOICES[place]);
        }
    }

    pub fn has(self, word: Word) -> bool {
        match word {
            Simulator => self.target == Target::Simulator,
            Cluster => self.target == Target::Cluster,
            Postgres => matches!(self.target, Target::Postgres { .. }),
            Postgres15 => self.target == Target::Postgres { major_version: 15 },
            Postgres18 => self.target == Target::Postgres { major_version: 18 },
            Bug => !self.has(Postgres),
            _ => self.words.contains(&word),
        }
    }
}

impl std::fmt::Display for Word {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(self.to_possible_value().expect("no word is hidden").get_name())
    }
}

/// As `--configuration` takes it.
impl std::fmt::Display for Configuration {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.words.map(|word| word.to_string()).join(","))
    }
}

#[test]
fn every_pair_of_words_meets_in_some_configuration() {
    let all = Configuration::pairwise(Target::Simulator);
    for (place, pair) in CHOICES.iter().enumerate() {
        for (one, other) in
            CHOICES[..place].concat().into_iter().flat_map(|one| pair.map(|other| (one, other)))
        {
            assert!(all.iter().any(|it| it.has(one) && it.has(other)), "{one} never meets {other}");
        }
    }
}
