//! What becomes of stored SQL when the cluster's version rises.

use crate::support::World;
use protocol::ClusterVersion;
use simulator::Cluster;

#[test]
fn an_old_index_means_what_it_says_once_it_is_copied_or_rebuilt() {
    let mut world = World::on(Cluster::start_at(ClusterVersion::OLDEST));
    world.set_up(
        "CREATE TABLE fees (event int, rate real, usual real) PARTITION BY LIST (event);
         CREATE UNIQUE INDEX ON fees (event) WHERE rate IN (1.1, 2.2, usual);
         CREATE TABLE rebuilt PARTITION OF fees FOR VALUES IN (1);
         CREATE TABLE untouched PARTITION OF fees FOR VALUES IN (2)",
    );
    world.cluster.rearrange(|topology| topology.cluster_version = ClusterVersion::V9);
    let mut owner = world.set_up(
        "REINDEX TABLE rebuilt; CREATE TABLE part PARTITION OF fees FOR VALUES IN (3);
         CREATE TABLE alike (LIKE fees INCLUDING ALL)",
    );
    let answers = [("rebuilt", 1), ("untouched", 2), ("part", 3), ("alike", 4)].map(|(table, event)| {
        world.ask(&mut owner, &format!("INSERT INTO {table} VALUES ({event}, 1.1, 5), ({event}, 1.1, 5)"))
    });
    assert_eq!(answers, ["ERROR 23505", "INSERT 0 2", "ERROR 23505", "ERROR 23505"]);
}

#[test]
fn an_old_check_keeps_its_cases_and_its_collation() {
    const CHECKS: [&str; 5] = [
        "word ~* 's'",
        "word ~ ANY ('{(?i)s}')",
        "regexp_like(word, 's', 'i')",
        r#"to_jsonb(word) @? '$ ? (@ like_regex "s" flag "i")'"#,
        "upper(word || ''::name) = 'S'",
    ];
    let mut world = World::on(Cluster::start_at(ClusterVersion::OLDEST));
    let create = |world: &mut World, age| {
        for (number, check) in CHECKS.iter().enumerate() {
            world.set_up(&format!("CREATE TABLE {age}{number} (word text CHECK ({check}))"));
        }
    };
    create(&mut world, "old");
    world.cluster.rearrange(|topology| topology.cluster_version = ClusterVersion::V9);
    create(&mut world, "new");
    let mut writer = world.connect();
    for (number, check) in CHECKS.iter().enumerate() {
        let insert = |age| world.ask(&mut writer, &format!("INSERT INTO {age}{number} VALUES ('ſ')"));
        assert_eq!(["old", "new"].map(insert), ["INSERT 0 1", "ERROR 23514"], "{check}");
    }
}
