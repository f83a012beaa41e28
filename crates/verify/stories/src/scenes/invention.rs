//! Makes a scene from a seed: its settings, its clients, their transactions, and when each statement is sent.

use std::time::Duration;

use session::BulkSizes;
use simulator::Dice;

use super::migrations::{Architect, FOUNDATIONS, MIGRATIONS, Migration};
use super::scene::{ACCOUNTS, COUNTERS, Client, Delivery, ITEMS, JOBS, Kind, Level, Scene, Schema, Step, Transaction};
use super::statements::{Author, Taste, VERBS, Verb};
use super::steps::{FRAMES, Frame};
use crate::simulated::tiny_sizes;

/// A few of the items, some of them several times.
fn favourites<T: Clone>(dice: &mut Dice, items: &[T], count: std::ops::RangeInclusive<usize>) -> Vec<T> {
    (0..dice.between(count)).map(|_| dice.pick(items)).collect()
}

pub fn invent(seed: u64) -> Scene {
    let dice = &mut Dice::new(seed);
    // A crowd at one thread sends whole transactions, which is what groups and forecasts are for.
    let is_crowd = dice.percent(25);
    let has_postgresql_read_committed = dice.percent(if is_crowd { 10 } else { 45 });
    let tiny_sizes = dice.percent(35).then(|| BulkSizes {
        changed_bytes: dice.pick(&[2 << 10, 4 << 10, 16 << 10]),
        shared_table_bytes: dice.pick(&[512, 2 << 10]),
        least_bytes_for_files: dice.pick(&[256, 32 << 20]),
        ..tiny_sizes()
    });
    let mut verbs = favourites(dice, &VERBS, 2..=6);
    verbs.extend(favourites(dice, &[Verb::Delta, Verb::Update, Verb::Lock, Verb::Read, Verb::Draw], 1..=3));
    let taste = Taste {
        verbs,
        tables: favourites(dice, &[ACCOUNTS, ACCOUNTS, ITEMS, ITEMS, JOBS, COUNTERS], 1..=3),
        keys: if is_crowd { dice.between(1..=2) } else { dice.between(1..=3) },
        rows: dice.pick(&[3, 4, 6, 6, 14, 36]),
        percent_by_key: if is_crowd { 85 } else { dice.pick(&[20, 50, 85]) },
        has_wide_rows: tiny_sizes.is_some() && dice.percent(60),
    };
    let mut frames = favourites(dice, &FRAMES, 0..=3);
    frames.extend(vec![Frame::Bare; dice.between(1..=5)]);
    let migrations = if dice.percent(40) { favourites(dice, &MIGRATIONS, 1..=2) } else { Vec::new() };
    let foundation = migrations.contains(&Migration::Foundation).then(|| dice.pick(&FOUNDATIONS));
    let mut architect = Architect { dice: dice.fork(), tables: &taste.tables, foundation, indexes: Vec::new() };
    let schema = Schema {
        rows: taste.rows,
        has_citext: dice.percent(30),
        partitioned: dice.percent(10).then(|| dice.pick(&[ITEMS, JOBS])),
        additions: architect.additions(),
    };
    let mut scene = Scene {
        has_postgresql_read_committed,
        tiny_sizes,
        is_hot: is_crowd || dice.percent(30),
        rehearsals: if dice.percent(if is_crowd { 12 } else { 4 }) { dice.between(1..=7) } else { 0 },
        schema,
        clients: Vec::new(),
        transactions: Vec::new(),
        cancels: Vec::new(),
    };
    // A constraint that only the reference's table could have would make the readings differ.
    if scene.has(Kind::Unique) {
        scene.schema.partitioned = None;
    }
    add_clients(&mut scene, dice, is_crowd);
    let forms = Vec::from_iter((0..dice.between(3..=8)).map(|_| dice.number()));
    let opening = is_crowd.then(|| dice.number());
    let length = dice.between(3..=7);
    for client in 0..scene.clients.len() {
        for _ in 0..length {
            let (form, values) = (Dice::new(dice.pick(&forms)), dice.fork());
            let is_whole = dice.percent(if is_crowd && client > 0 { 90 } else if is_crowd { 10 } else { 35 });
            let first_mark = 1 + scene.steps().count() as i32;
            let mut author = Author { taste: &taste, form, values, mark: String::new(), traits: Default::default(), definitions: Vec::new() };
            let steps = write_steps(&mut author, &frames, opening, first_mark);
            scene.transactions.push(wrap(dice, client, steps, is_whole));
        }
    }
    for migration in migrations {
        let steps = (0..dice.between(1..=length)).flat_map(|_| architect.steps(migration)).collect();
        add_migration(&mut scene, dice, steps);
    }
    schedule(&mut scene, dice);
    scene.transactions.sort_by_key(|it| it.steps[0].lines[0].at);
    scene
}

fn add_clients(scene: &mut Scene, dice: &mut Dice, is_crowd: bool) {
    const LEVELS: [Level; 5] =
        [Level::ReadCommitted, Level::ReadCommitted, Level::ReadCommitted, Level::RepeatableRead, Level::Serializable];
    let (levels, gateways) = (favourites(dice, &LEVELS, 1..=2), dice.between(1..=3));
    let (percent_prepared, percent_impatient) = (dice.pick(&[0, 50, 100]), dice.pick(&[0, 0, 0, 40]));
    for place in 0..if is_crowd { dice.between(3..=5) } else { dice.between(2..=4) } {
        let (setting, milliseconds) = (dice.pick(&["lock_timeout", "statement_timeout"]), dice.spread(2..=40));
        scene.clients.push(Client {
            gateway: if is_crowd && place > 0 { 0 } else { dice.between(0..=gateways - 1) },
            level: dice.pick(&levels),
            prepares: dice.percent(percent_prepared),
            is_clerk: dice.percent(if scene.has(Kind::Policy) { 60 } else { 3 }),
            timeout: dice.percent(percent_impatient).then(|| format!("SET {setting} = {milliseconds}")),
        });
    }
}

/// If there is an `opening`, most transactions have a statement of that form early on, and so want the same row.
fn write_steps(author: &mut Author, frames: &[Frame], opening: Option<u64>, first_mark: i32) -> Vec<Step> {
    let count = author.form.pick(&[1, 1, 2, 2, 2, 3, 3, 4]);
    let place_of_opening = author.form.pick(&[0, 0, 0, 1, 4]);
    let write = |place: i32| {
        let mark = first_mark + place;
        author.mark = mark.to_string();
        let lines = match opening.filter(|_| place == place_of_opening) {
            Some(opening) => {
                let own = std::mem::replace(&mut author.form, Dice::new(opening));
                let (verb, table) = (author.form.pick(&[Verb::Delta, Verb::Update, Verb::Lock]), author.table());
                let text = author.statement_of(verb, table).text;
                author.form = own;
                vec![super::scene::Line { text, ..Default::default() }]
            }
            None => {
                let frame = author.form.pick(frames);
                author.lines(frame)
            }
        };
        let (definitions, traits) = (std::mem::take(&mut author.definitions), std::mem::take(&mut author.traits));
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
    let is_block = delivery == Delivery::Interactive || steps.iter().any(|it| it.traits.needs_block) || dice.percent(25);
    let ending = match dice.between(0..=19) {
        0 | 1 => "ROLLBACK",
        2 => "COMMIT AND CHAIN",
        _ => "COMMIT",
    };
    Transaction { client, delivery, is_block, ending, ends_at: Duration::ZERO, steps }
}

/// Each step joins somebody's transaction, or is one of a new client's.
fn add_migration(scene: &mut Scene, dice: &mut Dice, steps: Vec<Step>) {
    let client = scene.clients.len();
    let level = dice.pick(&scene.clients).level;
    scene.clients.push(Client { gateway: dice.between(0..=1), level, prepares: false, is_clerk: false, timeout: None });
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
        let (ending, ends_at) = ("COMMIT", Duration::ZERO);
        scene.transactions.push(Transaction { client, delivery, is_block, ending, ends_at, steps: vec![step] });
    }
}

/// Shuffles the clients' requests together. A commit tends to come late, so that others wait for it.
fn schedule(scene: &mut Scene, dice: &mut Dice) {
    let mut queues = Vec::from_iter(scene.clients.iter().map(|_| Vec::<(&mut Duration, bool)>::new()));
    for Transaction { client, delivery, ends_at, steps, .. } in &mut scene.transactions {
        let times = steps.iter_mut().flat_map(|it| &mut it.lines).map(|it| (&mut it.at, false));
        match delivery {
            Delivery::Interactive => queues[*client].extend(times.chain([(ends_at, true)])),
            _ => queues[*client].extend(times.take(1)),
        }
    }
    let (percent_at_once, mut now) = (dice.pick(&[0, 30, 70, 100]), Duration::ZERO);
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
        if is_commit && dice.percent(50) {
            for queue in queues.iter_mut().enumerate().filter(|it| it.0 != place).map(|it| it.1) {
                if queue.first().is_some_and(|it| !it.1) && dice.percent(60) {
                    now += dice.micros(10..=3000);
                    *queue.remove(0).0 = now;
                }
            }
        }
        let is_at_once = dice.percent(percent_at_once) && !(is_commit && dice.percent(50));
        now += if is_at_once { dice.micros(10..=1500) } else { dice.millis(3..=24) };
        *time = now;
    }
    if dice.percent(15) {
        for _ in 0..dice.between(2..=12) {
            let at = Duration::from_micros(dice.between(0..=now.as_micros() as u64 + 3000));
            scene.cancels.push((dice.between(0..=scene.clients.len() - 1), at));
        }
        scene.cancels.sort_by_key(|it| it.1);
    }
}
