//! Fuzzes SQL from the parser to the commit: whatever a client says, it gets rows or an SQLSTATE.
//!
//! Random bytes would never get past the grammar. So it takes real statements and swaps their words,
//! their values and their bracketed parts, which mostly leaves them well formed and makes no sense.

use super::{Connection, engine};
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::run::Run;
use crate::workload::Stage;
use session::Formats;

/// One statement to a line. Those before the first blank line make the tables.
const CORPUS: &str = include_str!("corpus.sql");
const STATEMENTS: usize = 300;

/// Words that may stand in for one another, with a bar between them.
const FAMILIES: &[&str] = &[
    "0|1|-1|2|7|64|0.5|-0.0|1e300|32767|2147483647|-2147483648|9223372036854775807|99999999999999999999999|NULL|true|$1|$2|DEFAULT|id|n|d",
    "''|'a'|'%'|'\\'|'é'|'NaN'|'-infinity'|'{}'|'{{1},{2,3}}'|'[1,{\"a\":null}]'|'1 month'|'2024-02-29'|'4713-01-01 BC'|'24:00'|'happy'|NULL|$1|s|j",
    "int|smallint|bigint|numeric|numeric(3,5)|real|float8|text|varchar(1)|char(3)|bool|date|time|timestamp|timestamptz|interval|jsonb|json|bytea|uuid|int[]|text[]|mood|oid|regclass|serial",
    "id|n|d|s|j|a|at|m|t_id|v|k|t.id|u.id|u.*",
    "t|u|w|pg_class|pg_attribute|information_schema.columns|generate_series(1,3)|unnest(ARRAY[1])|(VALUES(1))x",
    "+|-|/|%|^|<>|<|>|>=|->|->>|@>|&&|~|LIKE|OR|IS DISTINCT FROM",
    "count|sum|avg|min|max|array_agg|string_agg|jsonb_agg|bool_and|coalesce|greatest|nullif|abs|round|length|lower|substr|unnest|to_jsonb|rank|lag",
    "JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN|CROSS JOIN|NATURAL JOIN|JOIN LATERAL",
    "UNION|UNION ALL|INTERSECT|EXCEPT ALL",
];

/// Words, quoted strings, runs of operator characters, and single marks.
fn tokens(text: &'static str) -> Vec<&'static str> {
    let kind =
        |letter: char| (letter.is_alphanumeric() || "_$.".contains(letter), "+-*/<>=@|&~:%".contains(letter));
    let (mut tokens, mut rest) = (Vec::new(), text.trim());
    while let Some(first) = rest.chars().next() {
        let length = match kind(first) {
            _ if first == '\'' => rest[1..].find('\'').map_or(rest.len(), |end| end + 2),
            (false, false) => first.len_utf8(),
            same => rest.find(|letter| kind(letter) != same).unwrap_or(rest.len()),
        };
        tokens.push(&rest[..length]);
        rest = rest[length..].trim_start();
    }
    tokens
}

/// A token, or if it opens a bracket, all up to the one that closes it.
fn any_part(tokens: &[&str], dice: &mut Dice) -> std::ops::Range<usize> {
    let start = dice.between(0..=tokens.len() - 1);
    let start = tokens[start..]
        .iter()
        .position(|token| *token == "(")
        .filter(|_| dice.percent(50))
        .map_or(start, |at| start + at);
    let mut depth = 0;
    let closes = |token: &&str| {
        depth += i32::from(*token == "(") - i32::from(*token == ")");
        depth <= 0
    };
    start..tokens[start..].iter().position(closes).map_or(tokens.len(), |last| start + last + 1)
}

fn garble(statement: &mut Vec<&'static str>, corpus: &[Vec<&'static str>], dice: &mut Dice) {
    let (other, part) = (&corpus[dice.between(0..=corpus.len() - 1)], any_part(statement, dice));
    let is_in = |family: &str, token: &str| family.split('|').any(|word| word == token);
    let family_of = |token: &str, dice: &mut Dice| match token.chars().next() {
        Some('0'..='9') => Some(FAMILIES[dice.pick(&[0, 0, 0, 1])]),
        Some('\'') => Some(FAMILIES[dice.pick(&[1, 1, 1, 0])]),
        _ => {
            dice.pick_any(&FAMILIES.iter().copied().filter(|family| is_in(family, token)).collect::<Vec<_>>())
        }
    };
    match dice.between(0..=15) {
        0 => _ = statement.splice(part, other[any_part(other, dice)].iter().copied()),
        1 if part.len() < statement.len() => _ = statement.drain(part),
        2 => {
            let joint = other.iter().position(|token| *token == statement[part.start]).unwrap_or(0);
            statement.splice(part.start.., other[joint..].iter().copied());
        }
        _ => {
            let places: Vec<_> =
                (0..statement.len()).filter_map(|at| Some((at, family_of(statement[at], dice)?))).collect();
            if let Some((at, family)) = dice.pick_any(&places) {
                statement[at] = dice.pick(&family.split('|').collect::<Vec<_>>());
            }
        }
    }
}

impl Run {
    pub fn talk_gibberish(&mut self) {
        self.recover();
        talk(&mut self.cluster, &self.stage, self.dice.fork());
    }
}

fn talk(cluster: &mut Cluster, stage: &Stage, mut dice: Dice) {
    let (tables, statements) = CORPUS.split_once("\n\n").expect("the corpus has a blank line");
    let corpus: Vec<_> =
        statements.lines().chain(tables.lines()).map(tokens).filter(|it| !it.is_empty()).collect();
    let mut connection = Connection::open(engine(&cluster.add_gateway(), cluster.clock(), dice.fork()));
    cluster.block_on(async {
        connection.simple(tables).await.expect("the tables can be made");
        for _ in 0..STATEMENTS {
            let mut statement = dice.pick(&corpus);
            (0..dice.pick(&[0, 1, 1, 1, 2, 2, 4])).for_each(|_| garble(&mut statement, &corpus, &mut dice));
            let text = statement.join(" ");
            stage.trace.note(format_args!("{text}"));
            // A runaway query is no bug, so long as it can be stopped.
            let canceller = connection.session.canceller();
            let timeout = async {
                stage.trace.clock.sleep(std::time::Duration::from_millis(50)).await;
                canceller.cancel();
                std::future::pending().await
            };
            let said = connection.babble(&text, &mut dice);
            let result = futures_util::future::select(std::pin::pin!(said), std::pin::pin!(timeout))
                .await
                .factor_first()
                .0;
            stage.trace.note(format_args!("  => {result:?}"));
            stage.count(if result.is_ok() { "sql_successes_total" } else { "sql_refusals_total" });
            assert!(!result.is_err_and(|error| error.code == "XX000"), "internal error: {text}");
            if connection.session.status() == session::Status::Failed && dice.percent(90) {
                connection.simple("ROLLBACK").await.expect("a rollback cannot fail");
            }
        }
    });
}

impl Connection {
    /// Says `text` by either protocol, with any parameters and any data to copy.
    async fn babble(&mut self, text: &str, dice: &mut Dice) -> types::Result<()> {
        let value = |dice: &mut Dice| match dice.percent(70) {
            true => {
                let words: Vec<_> = FAMILIES[dice.between(0..=1)].split('|').collect();
                dice.pick(&words).trim_matches('\'').as_bytes().to_vec()
            }
            false => (0..dice.pick(&[0, 1, 2, 4, 8, 12, 16, 24]))
                .map(|_| dice.pick(&[0, 0, 0, 1, 127, 128, 255]))
                .collect(),
        };
        let field = |dice: &mut Dice| [value(dice), vec![dice.pick(b"\t\t,\n\"")]].concat().into();
        self.inbox.copy_data = (0..dice.between(0..=6)).map(|_| field(dice)).collect();
        if !text.contains('$') && dice.percent(70) {
            return self.simple(text).await.map(drop);
        }
        let Connection { session, inbox, .. } = self;
        let run = async {
            let types: Vec<u32> = (0..dice.between(0..=2))
                .map(|_| dice.pick(&[0, 0, 0, 20, 25, 1007, 1184, 1700, 3802]))
                .collect();
            session.prepare_to_bind("", text, &types).await?;
            let values: Vec<_> =
                session.describe_statement("").await?.0.iter().map(|_| value(dice)).collect();
            let values: Vec<_> =
                values.iter().map(|value| Some(&value[..]).filter(|_| dice.percent(90))).collect();
            session
                .bind("", "", &values, &Formats([dice.percent(30)].into_iter().collect()), Formats::default())
                .await?;
            session.execute("", dice.pick(&[0, 0, 1]), dice.percent(50), inbox).await
        };
        let result = run.await.inspect_err(|_| session.fail());
        let synced = session.sync(inbox).await;
        self.conclude(result.and(synced)).map(drop)
    }
}
