//! Stories of sessions that take turns, told at every isolation level, with and without lowering.
//!
//! Each line of a story is `session statement => answer`. Each session has its own gateway. Those named by
//! a letter are the founder's, and any other is that user's. An answer of `…` means that the statement
//! waits, and `session … => answer` collects it.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, MaybeDone, maybe_done};

use super::{Connection, World};

pub const LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];

/// An answer may have two forms, `below SERIALIZABLE / at it`.
pub fn tell(setup: &str, story: &str) {
    LEVELS.into_iter().for_each(|level| tell_at(level, setup, story));
}

/// The same, at one level.
pub fn tell_at(level: &str, setup: &str, story: &str) {
    [true, false]
        .into_iter()
        .for_each(|lowers| tell_in(World { lowers, ..World::new() }, level, setup, story));
}

fn tell_in(mut world: World, level: &str, setup: &str, story: &str) {
    world.set_up(setup);
    let mut sessions = BTreeMap::<&str, MaybeDone<LocalBoxFuture<(Connection, String)>>>::new();
    for line in story.trim().lines() {
        let (step, expected) = line.split_once("=>").unwrap_or((line, "*"));
        let (name, text) = step.trim().split_once(' ').unwrap();
        if text != "…" {
            let text = text.replace("BEGIN", &format!("BEGIN ISOLATION LEVEL {level}"));
            let idle = sessions.get_mut(name).map(|last| Pin::new(last).take_output().unwrap().0);
            let mut connection = idle
                .unwrap_or_else(|| if name.len() == 1 { world.connect() } else { world.connect_as(name) });
            let running = async move {
                let answer = connection.ask(&text).await;
                (connection, answer)
            };
            sessions.insert(name, maybe_done(Box::pin(running)));
        }
        let timeout = Duration::from_millis(if expected.trim() == "…" { 100 } else { 1500 });
        let mut timeout = pin!(world.cluster.clock().sleep(timeout));
        let answer = world.cluster.block_on(poll_fn(|task| {
            sessions.values_mut().for_each(|session| _ = session.poll_unpin(task));
            match &sessions[name] {
                MaybeDone::Done((_, answer)) => Poll::Ready(answer.clone()),
                _ => timeout.as_mut().poll(task).map(|()| "…".to_owned()),
            }
        }));
        let forms: Vec<_> = expected.split('/').map(str::trim).collect();
        let expected = forms[if level == "SERIALIZABLE" { forms.len() - 1 } else { 0 }];
        let is_fine = expected == "*" && !answer.starts_with("ERROR") && answer != "…";
        assert!(
            is_fine || answer == expected,
            "at {level}, lowering {}: {} gave {answer}",
            world.lowers,
            line.trim()
        );
    }
}
