//! Takes away from a failing scene all that its failure does not need.

use std::time::Duration;

use super::scene::{Delivery, Level, Scene};

/// Long enough for a statement to end or to wait, as it does in a story before the next step.
const STORY_PACE: Duration = Duration::from_millis(150);

/// Repeats until nothing more can go.
pub fn shrink(mut scene: Scene, mut still_fails: impl FnMut(&Scene) -> bool) -> Scene {
    for size in [16, 8, 4, 2] {
        for start in (0..scene.transactions.len()).step_by(size).rev() {
            let mut simpler = scene.clone();
            simpler.transactions.drain(start..scene.transactions.len().min(start + size));
            if !simpler.transactions.is_empty() && still_fails(&simpler) {
                scene = simpler;
            }
        }
    }
    loop {
        let mut has_shrunk = false;
        for simplify in [
            without_transaction,
            without_step,
            without_addition,
            with_plainer_setting,
            with_plainer_client,
            with_plainer_delivery,
        ] {
            // From the end, so that a removal leaves the earlier places as they are.
            for place in (0..places(&scene)).rev() {
                let mut simpler = scene.clone();
                if simplify(&mut simpler, place).is_some() && still_fails(&simpler) {
                    (scene, has_shrunk) = (simpler, true);
                }
            }
        }
        if !has_shrunk {
            return scene;
        }
    }
}

/// No simplification has more places than this.
fn places(scene: &Scene) -> usize {
    8 + 3 * scene.steps().count()
        + 4 * scene.clients.len()
        + scene.cancels.len()
        + scene.schema.additions.len()
}

/// `None` if it had that value already.
fn set<T: PartialEq>(field: &mut T, value: T) -> Option<()> {
    (*field != value).then(|| *field = value)
}

fn without_transaction(scene: &mut Scene, place: usize) -> Option<()> {
    (place < scene.transactions.len() && scene.transactions.len() > 1)
        .then(|| _ = scene.transactions.remove(place))
}

fn without_step(scene: &mut Scene, mut place: usize) -> Option<()> {
    for steps in scene.transactions.iter_mut().map(|it| &mut it.steps).filter(|it| it.len() > 1) {
        if place < steps.len() {
            let removed = steps.remove(place);
            // A transaction that is sent whole has only that time.
            if steps[0].lines[0].at.is_zero() {
                steps[0].lines[0].at = removed.lines[0].at;
            }
            return Some(());
        }
        place -= steps.len();
    }
    None
}

fn without_addition(scene: &mut Scene, place: usize) -> Option<()> {
    match place.checked_sub(scene.schema.additions.len()) {
        None => _ = scene.schema.additions.remove(place),
        Some(place) => _ = (place < scene.cancels.len()).then(|| scene.cancels.remove(place))?,
    }
    Some(())
}

fn with_plainer_setting(scene: &mut Scene, place: usize) -> Option<()> {
    match place {
        0 => at_a_storys_pace(scene),
        1 => scene.tiny_sizes.take().map(drop),
        2 => set(&mut scene.has_postgresql_read_committed, false),
        3 => set(&mut scene.is_hot, false),
        4 => set(&mut scene.schema.has_citext, false),
        5 => set(&mut scene.schema.partitioned, None),
        6 => set(&mut scene.schema.rows, 3),
        7 => set(&mut scene.rehearsals, 0),
        _ => None,
    }
}

/// Keeps the order of the requests, and leaves no race between them.
fn at_a_storys_pace(scene: &mut Scene) -> Option<()> {
    let mut times = Vec::from_iter(scene.cancels.iter_mut().map(|it| &mut it.1));
    for transaction in &mut scene.transactions {
        transaction.lingers = Duration::ZERO;
        times.extend(transaction.steps.iter_mut().flat_map(|it| &mut it.lines).map(|it| &mut it.at));
        times.push(&mut transaction.ends_at);
    }
    times.retain(|it| !it.is_zero());
    times.sort();
    times.into_iter().zip(1..).filter_map(|(time, place)| set(time, STORY_PACE * place)).reduce(|(), ()| ())
}

fn with_plainer_client(scene: &mut Scene, place: usize) -> Option<()> {
    let is_used = scene.transactions.iter().any(|it| it.client == place / 4);
    let client = scene.clients.get_mut(place / 4)?;
    let plain = super::scene::Client {
        level: Level::ReadCommitted,
        prepares: false,
        is_clerk: false,
        timeout: None,
        ..*client
    };
    match place % 4 {
        _ if !is_used => set(client, plain),
        0 => set(&mut client.level, plain.level),
        1 => set(&mut client.prepares, false),
        2 => set(&mut client.is_clerk, false),
        _ => set(&mut client.timeout, None),
    }
}

fn with_plainer_delivery(scene: &mut Scene, place: usize) -> Option<()> {
    let transaction = scene.transactions.get_mut(place / 3)?;
    let is_single = matches!(&transaction.steps[..], [step] if step.lines.len() == 1);
    let needs_block = transaction.steps.iter().any(|it| it.traits.needs_block);
    match place % 3 {
        0 if transaction.delivery == Delivery::Pipeline => set(&mut transaction.delivery, Delivery::Query),
        1 if transaction.is_block
            && !needs_block
            && (is_single || transaction.delivery != Delivery::Interactive) =>
        {
            if transaction.delivery == Delivery::Interactive {
                transaction.delivery = Delivery::Query;
            }
            set(&mut transaction.is_block, false)
        }
        2 => set(&mut transaction.ending, "COMMIT"),
        _ => None,
    }
}
