//! A role's share of the catalog.

use crate::support::{Connection, World};

/// Its gateways are so small that a role has the least share, which is 4 MiB.
fn small_world() -> (World, Connection) {
    let mut world = World::new();
    world.thread_bytes = 1 << 20;
    let mut founder = world.set_up("CREATE USER eve; CREATE USER shop");
    world.ask(&mut founder, "CREATE DATABASE other");
    (world, founder)
}

/// Makes a table whose definition takes over a third of that.
fn heavy_table(name: &str) -> String {
    format!("CREATE TEMP TABLE {name} (); COMMENT ON TABLE {name} IS '{}'", "x".repeat(1_500_000))
}

fn is_refused(world: &mut World, connection: &mut Connection, script: &str) -> bool {
    let answer = world.ask(connection, script);
    assert!(answer.ends_with("ERROR 54000") || !answer.contains("ERROR"), "{answer}");
    answer.ends_with("ERROR 54000")
}

#[test]
fn a_role_that_has_used_its_share_can_make_room_and_hinders_nobody() {
    let (mut world, mut founder) = small_world();
    let (mut eve, mut shop) = (world.connect_as("eve"), world.connect_as("shop"));
    let refusals = ["a", "b", "c"].map(|name| is_refused(&mut world, &mut eve, &heavy_table(name)));
    assert_eq!(refusals, [false, false, true]);
    assert!(!is_refused(&mut world, &mut shop, &heavy_table("a")));
    assert!(!is_refused(&mut world, &mut founder, &["a", "b", "c"].map(heavy_table).join(";")));
    assert!(!is_refused(&mut world, &mut eve, &format!("DROP TABLE a; {}", heavy_table("c"))));
}

#[test]
fn everything_that_a_role_can_store_counts_in_every_database() {
    let (mut world, _founder) = small_world();
    let (mut eve, long) = (world.connect_as("eve"), "x".repeat(1_500_000));
    assert!(!is_refused(&mut world, &mut eve, &["a", "b"].map(heavy_table).join(";")));
    let mut elsewhere = world.connect_to("other", "eve").unwrap();
    let columns = Vec::from_iter((0..1500).map(|number| format!("c{number} int"))).join(", ");
    let wide = Vec::from_iter((0..8).map(|number| format!("CREATE TEMP TABLE w{number} ({columns})")));
    for script in [heavy_table("c"), format!("ALTER ROLE eve SET app.note = '{long}'"), wide.join(";")] {
        assert!(is_refused(&mut world, &mut elsewhere, &script), "{}", &script[..30]);
    }
}

#[test]
fn transactions_that_are_open_at_once_have_one_share_between_them() {
    let (mut world, _founder) = small_world();
    let mut sessions = [(); 3].map(|()| world.connect_as("eve"));
    for session in &mut sessions {
        assert!(!is_refused(&mut world, session, &format!("BEGIN; {}", heavy_table("a"))));
    }
    assert_eq!(sessions.each_mut().map(|it| is_refused(&mut world, it, "COMMIT")), [false, false, true]);
}
