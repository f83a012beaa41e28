//! An index build whose last commit waits for a writer, under PostgreSQL's READ COMMITTED.

use futures_util::future::join;

use crate::support::{Connection, World};

const BUILD: &str = "CREATE UNIQUE INDEX CONCURRENTLY by_code ON orders (code)";
const IS_THERE: &str = "SELECT count(*) FROM pg_class WHERE relname = 'by_code'";

/// A builder, and a writer.
fn shop() -> (World, Connection, Connection) {
    let mut world = World::new();
    world.set_up(
        "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
        CREATE TABLE orders (id int PRIMARY KEY, code int); INSERT INTO orders SELECT id, id FROM generate_series(1, 20000) id",
    );
    let (builder, writer) = (world.connect(), world.connect());
    (world, builder, writer)
}

/// Begins to write after the build's first commit, and before its last.
async fn write_during_build(writer: &mut Connection) {
    while writer.ask(IS_THERE).await == "0" {}
    writer.run("BEGIN; INSERT INTO orders VALUES (0, 0)").await.unwrap();
    let is_valid = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'by_code'::regclass";
    assert_eq!(writer.ask(is_valid).await, "f", "the build has ended too soon");
}

#[test]
fn a_build_that_times_out_neither_waits_for_an_idle_writer_nor_fails_it() {
    let (mut world, mut builder, mut writer) = shop();
    world.ask(&mut builder, "SET statement_timeout = '20s'");
    let (answer, ()) = world.cluster.block_on(join(builder.ask(BUILD), write_during_build(&mut writer)));
    assert_eq!(answer, "ERROR 57014");
    world.tidy(&[&builder], 5);
    assert_eq!(world.ask(&mut writer, "COMMIT"), "COMMIT");
    world.tidy(&[&builder], 200);
    assert_eq!(world.ask(&mut builder, IS_THERE), "0");
}

#[test]
fn a_deadlock_with_a_writer_that_wants_the_builders_advisory_lock_is_found() {
    let (mut world, mut builder, mut writer) = shop();
    world.ask(&mut builder, "SET statement_timeout = '60s'; SELECT pg_advisory_lock(1)");
    let build = async {
        let answer = builder.ask(BUILD).await;
        builder.run("SELECT pg_advisory_unlock(1)").await.unwrap();
        answer
    };
    let write = async {
        write_during_build(&mut writer).await;
        let answer = writer.ask("SELECT pg_advisory_xact_lock(1)").await;
        writer.run("COMMIT").await.unwrap();
        answer
    };
    let answers = <[String; 2]>::from(world.cluster.block_on(join(build, write)));
    assert_eq!(answers.iter().filter(|it| *it == "ERROR 40P01").count(), 1, "{answers:?}");
}
