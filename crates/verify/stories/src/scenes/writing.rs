//! Writes a failing scene as a story, with the answers that it got.

use std::collections::BTreeSet;

use super::Complaint;
use super::connection::Answer;
use super::performance::{Performance, name_of, settings};
use super::scene::{CLERK, Delivery, Level, Scene};

/// The names of all that the scene still has. Failures with one cause tend to share them.
pub fn ingredients(scene: &Scene) -> BTreeSet<String> {
    let clients = || scene.transactions.iter().map(|it| &scene.clients[it.client]);
    let settings = [
        ("rc-postgresql", scene.has_postgresql_read_committed),
        ("tiny", scene.tiny_sizes.is_some()),
        ("hot", scene.is_hot),
        ("rehearsed", scene.rehearsals > 0),
        ("cancel", !scene.cancels.is_empty()),
        ("citext", scene.schema.has_citext),
        ("partitions", scene.schema.partitioned.is_some()),
        ("pipeline", scene.transactions.iter().any(|it| it.delivery == Delivery::Pipeline)),
        ("prepared", clients().any(|it| it.prepares)),
        ("clerk", clients().any(|it| it.is_clerk)),
        ("timeout", clients().any(|it| it.timeout.is_some())),
        ("repeatable read", clients().any(|it| it.level == Level::RepeatableRead)),
        ("serializable", clients().any(|it| it.level == Level::Serializable)),
    ];
    let named = settings.into_iter().filter(|it| it.1).map(|it| it.0);
    let named = named.chain(scene.steps().flat_map(|it| it.traits.parts.iter().copied())).map(str::to_owned);
    named.chain(scene.schema.additions.iter().map(|it| format!("{:?}", it.kind).to_lowercase())).collect()
}

fn told(answer: Option<&Answer>) -> String {
    match answer {
        None => "--> waits\n".into(),
        Some(Ok(lines)) => lines.iter().map(|line| format!("--> {line}\n")).collect(),
        Some(Err(refusal)) => format!("--> {refusal}\n"),
    }
}

pub fn story(seed: u64, scene: &Scene, performance: &Performance, complaint: &Complaint) -> String {
    let mut text =
        format!("=== scene_{seed}\n-- It has {}, and these are the answers that it got.\n", complaint.kind);
    text.extend(complaint.details.lines().map(|line| format!("-- {line}\n")));
    text += &format!("-- It has: {}.\n", Vec::from_iter(ingredients(scene)).join(", "));
    let other_meaning = if scene.has_postgresql_read_committed { "rc-snapshot" } else { "rc-postgresql" };
    text += &format!("\\except {other_meaning}: the scene has the other meaning of READ COMMITTED\n");
    if let Some(sizes) = scene.tiny_sizes {
        let (changed, shared) = (sizes.changed_bytes, sizes.shared_table_bytes);
        text += &format!(
            "\\except large: bulk work begins at {changed} bytes of changes, and {shared} of a load\n"
        );
    }
    text.extend(performance.preparations.iter().map(|it| format!("{it};\n--> ok\n")));
    for (place, client) in scene.clients.iter().enumerate() {
        if performance.exchanges.iter().any(|it| it.client == place) {
            let (name, user) =
                (name_of(place), if client.is_clerk { format!(" user={CLERK}") } else { String::new() });
            let manner = if client.prepares { ", and prepares its statements" } else { "" };
            text +=
                &format!("-- {name} is at gateway {}{manner}.\n[{name}] \\connect{user}\n", client.gateway);
            text.extend(settings(client).iter().map(|it| format!("[{name}] {it};\n--> SET\n")));
        }
    }
    let mut events =
        Vec::from_iter(performance.exchanges.iter().flat_map(|it| [(it.span.start, it), (it.span.end, it)]));
    events.sort_by_key(|it| it.0);
    for (place, &(event, exchange)) in events.iter().enumerate() {
        let name = name_of(exchange.client);
        let is_same = |other: Option<usize>| {
            other.and_then(|it| events.get(it)).is_some_and(|it| std::ptr::eq(it.1, exchange))
        };
        if event == exchange.span.start {
            let [start, end] = exchange.times.map(|it| it.as_secs_f64() * 1000.0);
            let manner = if exchange.is_pipeline { ", as a pipeline" } else { "" };
            if exchange.is_pipeline || !is_same(Some(place + 1)) {
                text += &format!("-- From {start:.2} to {end:.2} ms{manner}.\n");
            }
            text += &format!("[{name}] {}\n", exchange.statement.text);
            text.extend(exchange.statement.copy_data.iter().map(|it| format!("<-- {it:?}\n")));
            text += &told(exchange.told.as_ref().filter(|_| is_same(Some(place + 1))));
        } else if !is_same(place.checked_sub(1)) {
            text += &format!("[{name}] ...\n{}", told(exchange.told.as_ref()));
        }
    }
    text
}
