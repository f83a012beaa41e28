//! Makes a scene from a seed: its settings, its clients, their transactions, and when each statement is sent.

use std::time::Duration;

use session::BulkSizes;
use simulator::Dice;

use super::migrations::{Architect, FOUNDATIONS, MIGRATIONS, Migration};
use super::scene::{
    ACCOUNTS, COUNTERS, Client, Delivery, ITEMS, JOBS, Kind, Level, Line, Scene, Schema, Step, Table,
    Transaction,
};
use super::statements::{Author, TESTS, Taste, Test, VERBS, Verb};
use super::steps::{FRAMES, Frame, look_at_locks};
use crate::simulated::tiny_sizes;

/// A few of the items, some of them several times.
fn favourites<T: Clone>(dice: &mut Dice, items: &[T], count: std::ops::RangeInclusive<usize>) -> Vec<T> {
    (0..dice.between(count)).map(|_| dice.pick(items)).collect()
}

/// What kind of traffic a scene has.
#[derive(Clone, Copy, PartialEq)]
enum Style {
    Mixed,
    /// Short transactions search and write a table whose schema keeps changing.
    Migrating,
    /// Workers take rows from a long queue, and count what they have done.
    Workers,
    /// A crowd at one gateway thread sends whole transactions to a row that another client often holds.
    Crowd,
    /// A crowd that repeats a few prepared transactions by key, so that the gateway learns to predict them.
    Regulars,
}

const STYLES: [Style; 9] = {
    use Style::*;
    [Mixed, Mixed, Mixed, Migrating, Migrating, Workers, Crowd, Crowd, Regulars]
};

impl Style {
    fn is_crowd(self) -> bool {
        matches!(self, Style::Crowd | Style::Regulars)
    }
}

/// How a scene's transactions are built.
struct Habits {
    frames: Vec<Frame>,
    lengths: Vec<i32>,
    /// The table at which most transactions take a turn early on.
    meeting_place: Option<Table>,
    percent_with_census: u32,
}

pub fn invent(seed: u64) -> Scene {
    let dice = &mut Dice::new(seed);
    let style = dice.pick(&STYLES);
    let is_mixed = !style.is_crowd();
    let tiny_sizes = dice.percent(if is_mixed { 35 } else { 10 }).then(|| BulkSizes {
        changed_bytes: dice.pick(&[2 << 10, 4 << 10, 16 << 10]),
        shared_table_bytes: dice.pick(&[512, 2 << 10]),
        least_bytes_for_files: dice.pick(&[256, 32 << 20]),
        ..tiny_sizes()
    });
    let mut migrations = if dice.percent(20) { favourites(dice, &MIGRATIONS, 1..=2) } else { Vec::new() };
    let (mut verbs, mut tests) = (favourites(dice, &VERBS, 1..=4), favourites(dice, &TESTS, 1..=3));
    if style == Style::Migrating {
        migrations =
            if dice.percent(50) { vec![Migration::Index] } else { favourites(dice, &MIGRATIONS, 1..=2) };
        verbs = vec![verbs[0], Verb::Delta, dice.pick(&[Verb::Update, Verb::Delete])];
        tests = vec![tests[0], Test::Kind, Test::Kind];
    }
    verbs.extend(favourites(dice, &[Verb::Delta, Verb::Delta, Verb::Update, Verb::Lock, Verb::Draw], 1..=3));
    let taste = Taste {
        verbs,
        tests,
        tables: match style {
            Style::Migrating | Style::Workers => vec![dice.pick(&[ACCOUNTS, ITEMS, JOBS])],
            _ => favourites(dice, &[ACCOUNTS, ACCOUNTS, ITEMS, ITEMS, JOBS, COUNTERS], 1..=2),
        },
        keys: dice.between(1..=3),
        rows: if style == Style::Workers { dice.pick(&[14, 36]) } else { dice.pick(&[3, 4, 6, 6, 14, 36]) },
        percent_by_key: match style {
            Style::Regulars => 100,
            Style::Crowd => 85,
            Style::Migrating => 30,
            Style::Mixed | Style::Workers => dice.pick(&[30, 60, 90]),
        },
        has_wide_rows: tiny_sizes.is_some() && dice.percent(60),
    };
    let mut frames = match style {
        Style::Regulars => favourites(dice, &[Frame::Routine, Frame::Routine, Frame::With], 0..=2),
        Style::Workers => favourites(
            dice,
            &[Frame::Loop, Frame::Loop, Frame::Loop, Frame::SkipLocked, Frame::Cursor],
            3..=5,
        ),
        Style::Migrating => favourites(dice, &FRAMES, 0..=1),
        Style::Mixed | Style::Crowd => favourites(dice, &FRAMES, 1..=2),
    };
    frames.extend(
        (migrations.contains(&Migration::Constraint) && dice.percent(40)).then_some(Frame::Unchecked),
    );
    frames.extend(vec![Frame::Bare; dice.between(1..=3)]);
    let habits = Habits {
        frames,
        lengths: match style {
            Style::Migrating | Style::Workers => vec![1, 1, 1, 2],
            _ => favourites(dice, &[1, 1, 2, 2, 3, 4], 2..=3),
        },
        meeting_place: match style {
            Style::Migrating => None,
            Style::Workers => dice.percent(50).then_some(COUNTERS),
            _ => {
                dice.percent(if is_mixed { 45 } else { 90 }).then(|| dice.pick(&[taste.tables[0], COUNTERS]))
            }
        },
        percent_with_census: dice.pick(&[0, 30, 70]),
    };
    let foundation = migrations.contains(&Migration::Foundation).then(|| dice.pick(&FOUNDATIONS));
    let mut architect = Architect {
        dice: dice.fork(),
        tables: &taste.tables,
        foundation,
        indexes: Vec::new(),
        migrations: 0,
    };
    let schema = Schema {
        rows: taste.rows,
        has_citext: dice.percent(30),
        partitioned: dice.percent(10).then(|| dice.pick(&[ITEMS, JOBS])),
        additions: architect.additions(),
    };
    let mut scene = Scene {
        has_postgresql_read_committed: dice.percent(match style {
            Style::Migrating => 70,
            Style::Mixed => 50,
            Style::Workers => 25,
            Style::Crowd | Style::Regulars => 8,
        }),
        tiny_sizes,
        is_hot: !is_mixed || dice.percent(30),
        rehearsals: if dice.percent(if style == Style::Regulars { 30 } else { 3 }) {
            dice.between(1..=2)
        } else {
            0
        },
        schema,
        clients: Vec::new(),
        transactions: Vec::new(),
        cancels: Vec::new(),
    };
    // An index that is there already would be used in place of the new one.
    if migrations == [Migration::Index] {
        scene.schema.additions.retain(|it| it.kind != Kind::Index);
    }
    // The reference's table is never partitioned, and a partitioned one cannot have that constraint.
    if scene.has(Kind::Unique) {
        scene.schema.partitioned = None;
    }
    add_clients(&mut scene, dice, style);
    let length = if style == Style::Regulars { dice.between(6..=10) } else { dice.between(3..=7) };
    add_transactions(&mut scene, dice, style, (&taste, &habits), length);
    for migration in migrations {
        let steps = (0..dice.between(length / 2..=length)).flat_map(|_| architect.steps(migration)).collect();
        add_client_for(&mut scene, dice, steps);
    }
    if taste.verbs.contains(&Verb::Draw) && dice.percent(50) {
        let first_mark = 1 + scene.steps().count() as i32;
        add_client_for(&mut scene, dice, (first_mark..first_mark + 12).map(look_at_locks).collect());
    }
    if style.is_crowd() && dice.percent(50) {
        add_onlookers(&mut scene, dice, &taste, &habits);
    }
    schedule(&mut scene, dice, style);
    scene.transactions.sort_by_key(|it| it.steps[0].lines[0].at);
    scene
}

fn add_clients(scene: &mut Scene, dice: &mut Dice, style: Style) {
    const LEVELS: [Level; 6] = {
        use Level::*;
        [ReadCommitted, ReadCommitted, ReadCommitted, RepeatableRead, RepeatableRead, Serializable]
    };
    let is_mixed = !style.is_crowd();
    let (levels, gateways) = (favourites(dice, &LEVELS, 1..=1 + usize::from(is_mixed)), dice.between(1..=3));
    // Only there does a statement outlast the snapshot and the schema with which it began.
    let levels =
        if style == Style::Migrating && dice.percent(50) { vec![Level::ReadCommitted] } else { levels };
    let percent_prepared = if style == Style::Regulars { 100 } else { dice.pick(&[0, 50, 100]) };
    let percent_impatient = dice.pick(&[0, 0, 0, 0, 50]);
    for place in 0..if is_mixed { dice.between(2..=4) } else { dice.between(4..=5) } {
        let setting = dice.pick(&["lock_timeout", "statement_timeout", "statement_timeout"]);
        let timeout = format!("SET {setting} = {}", dice.spread(2..=40));
        scene.clients.push(Client {
            gateway: if !is_mixed && place > 0 { 0 } else { dice.between(0..=gateways - 1) },
            level: dice.pick(&levels),
            prepares: dice.percent(percent_prepared),
            is_clerk: dice.percent(if scene.has(Kind::Policy) { 60 } else { 3 }),
            timeout: dice.percent(percent_impatient).then_some(timeout),
        });
    }
}

fn add_transactions(
    scene: &mut Scene,
    dice: &mut Dice,
    style: Style,
    (taste, habits): (&Taste, &Habits),
    length: usize,
) {
    let count = if style == Style::Regulars { dice.between(2..=3) } else { dice.between(4..=10) };
    let forms = Vec::from_iter((0..count).map(|_| dice.number()));
    for client in 0..scene.clients.len() {
        for _ in 0..length {
            let (form, values) = (Dice::new(dice.pick(&forms)), dice.fork());
            let (mark, traits, definitions) = Default::default();
            let mut author = Author { taste, form, values, mark, traits, definitions };
            let steps = write_steps(&mut author, habits, style, 1 + scene.steps().count() as i32);
            let is_whole = dice.percent(match (style, client) {
                _ if !style.is_crowd() && steps.len() == 1 => 55,
                _ if !style.is_crowd() => 25,
                (_, 0) => 10,
                _ => 95,
            });
            let transaction = match style {
                Style::Regulars if is_whole => {
                    let transaction = wrap(&mut author.form, client, steps, true);
                    Transaction { delivery: Delivery::Pipeline, ..transaction }
                }
                _ => wrap(dice, client, steps, is_whole),
            };
            scene.transactions.push(transaction);
        }
    }
}

fn write_steps(author: &mut Author, habits: &Habits, style: Style, first_mark: i32) -> Vec<Step> {
    let mut count = author.form.pick(&habits.lengths);
    let opening = habits
        .meeting_place
        .filter(|_| author.form.percent(if style == Style::Workers { 40 } else { 80 }))
        .map(|table| (author.form.pick(&[0, 0, 1]), table));
    let has_census = count > 1 && author.form.percent(habits.percent_with_census);
    count += i32::from(opening.is_some()) + i32::from(has_census);
    let write = |place: i32| {
        let mark = first_mark + place;
        author.mark = mark.to_string();
        let line = |text| vec![Line { text, ..Line::default() }];
        let lines = match opening {
            Some((at, table)) if at == place => line(author.opening(table, style.is_crowd())),
            _ if has_census && place == count - 1 => line(author.census(habits.meeting_place)),
            _ => {
                let frame = author.form.pick(&habits.frames);
                author.lines(frame)
            }
        };
        let (definitions, traits) =
            (std::mem::take(&mut author.definitions), std::mem::take(&mut author.traits));
        Step { mark, lines, definitions, audit: None, traits }
    };
    (0..count).map(write).collect()
}

fn wrap(dice: &mut Dice, client: usize, steps: Vec<Step>, is_whole: bool) -> Transaction {
    let copies = steps.iter().filter(|it| it.has("copy")).count();
    let delivery = match (is_whole, copies) {
        (true, 0) => dice.pick(&[Delivery::Query, Delivery::Pipeline]),
        (true, 1) => Delivery::Query,
        _ => Delivery::Interactive,
    };
    let is_block =
        delivery == Delivery::Interactive || steps.iter().any(|it| it.traits.needs_block) || dice.percent(25);
    let ending = match dice.between(0..=19) {
        0 | 1 => "ROLLBACK",
        2 => "COMMIT AND CHAIN",
        _ => "COMMIT",
    };
    let lingers = if dice.percent(60) { dice.millis(4..=120) } else { Duration::ZERO };
    Transaction { client, delivery, is_block, ending, ends_at: Duration::ZERO, lingers, steps }
}

/// Each step joins somebody's transaction, or is one of a new client's.
fn add_client_for(scene: &mut Scene, dice: &mut Dice, steps: Vec<Step>) {
    let client = scene.clients.len();
    let level = dice.pick(&scene.clients).level;
    scene.clients.push(Client {
        gateway: dice.between(0..=1),
        level,
        prepares: false,
        is_clerk: false,
        timeout: None,
    });
    for mut step in steps {
        step.mark = 1 + scene.steps().count() as i32;
        let host = dice.between(0..=scene.transactions.len() - 1);
        let host = &mut scene.transactions[host];
        let is_open = host.delivery == Delivery::Interactive && !scene.clients[host.client].is_clerk;
        if !step.traits.needs_no_block && is_open && dice.percent(25) {
            host.steps.insert(dice.between(0..=host.steps.len()), step);
            continue;
        }
        let is_block = !step.traits.needs_no_block && dice.percent(35);
        let delivery = if is_block { Delivery::Interactive } else { Delivery::Query };
        let transaction = wrap(dice, client, vec![step], false);
        scene.transactions.push(Transaction { delivery, is_block, ending: "COMMIT", ..transaction });
    }
}

/// One client keeps changing rows that the crowd only reads, and another keeps reading all that is written.
/// So the commits of the two must have one order for everybody.
fn add_onlookers(scene: &mut Scene, dice: &mut Dice, taste: &Taste, habits: &Habits) {
    for writes in [true, false] {
        let client = scene.clients.len();
        scene.clients.push(Client { gateway: 1, timeout: None, is_clerk: false, ..scene.clients[0] });
        for _ in 0..12 {
            let (mark, traits, definitions) = Default::default();
            let mut author =
                Author { taste, form: dice.fork(), values: dice.fork(), mark, traits, definitions };
            let text =
                if writes { author.touch(taste.tables[0]) } else { author.census(habits.meeting_place) };
            let (mark, lines) = (1 + scene.steps().count() as i32, vec![Line { text, ..Line::default() }]);
            let step = Step { mark, lines, traits: author.traits, ..Step::default() };
            scene.transactions.push(Transaction { is_block: false, ..wrap(dice, client, vec![step], true) });
        }
    }
}

/// Shuffles the clients' requests together. A commit tends to come late, so that others wait for it.
fn schedule(scene: &mut Scene, dice: &mut Dice, style: Style) {
    let percent_rushing = if style.is_crowd() { 90 } else { 55 };
    let mut queues = Vec::from_iter(scene.clients.iter().map(|_| Vec::<(&mut Duration, bool)>::new()));
    for Transaction { client, delivery, ends_at, steps, .. } in &mut scene.transactions {
        let times = steps.iter_mut().flat_map(|it| &mut it.lines).map(|it| (&mut it.at, false));
        match delivery {
            Delivery::Interactive => queues[*client].extend(times.chain([(ends_at, true)])),
            _ => queues[*client].extend(times.take(1)),
        }
    }
    let (percent_at_once, mut now) = (dice.pick(&[0, 30, 60, 90]), Duration::ZERO);
    let mut commits = vec![Duration::ZERO];
    while {
        queues.retain(|it| !it.is_empty());
        !queues.is_empty()
    } {
        // A client with more left to send is picked more often, so that all end at about the same time.
        let tickets = Vec::from_iter((0..queues.len()).flat_map(|place| vec![place; queues[place].len()]));
        let places = [(); 2].map(|()| dice.pick(&tickets));
        let place = places.into_iter().find(|&place| !queues[place][0].1).unwrap_or(places[0]);
        let (time, is_commit) = queues[place].remove(0);
        // Others tend to arrive just before a commit.
        if is_commit && dice.percent(percent_rushing) {
            for queue in queues.iter_mut().enumerate().filter(|it| it.0 != place).map(|it| it.1) {
                if queue.first().is_some_and(|it| !it.1) && dice.percent(percent_rushing) {
                    now += dice.micros(10..=3000);
                    *queue.remove(0).0 = now;
                }
            }
        }
        let is_at_once = dice.percent(percent_at_once) && !(is_commit && dice.percent(50));
        now += if is_at_once {
            dice.micros(10..=1500)
        } else {
            dice.millis(3..=if is_commit { 60 } else { 16 })
        };
        *time = now;
        commits.extend(is_commit.then_some(now));
    }
    // A commit sets off those that have waited for it, so there is most to interrupt just after one.
    if dice.percent(if style.is_crowd() { 30 } else { 12 }) {
        for _ in 0..dice.between(2..=16) {
            let at = (dice.pick(&commits) + dice.micros(500..=8000)).saturating_sub(Duration::from_millis(1));
            scene.cancels.push((dice.between(0..=scene.clients.len() - 1), at));
        }
        scene.cancels.sort_by_key(|it| it.1);
    }
}
