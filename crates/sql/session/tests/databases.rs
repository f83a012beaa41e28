//! What a database is created with: its locale, and a template.

mod support;

use support::World;

#[test]
fn a_databases_locale_orders_its_text_and_its_indexes() {
    let mut world = World::new();
    let mut founder = world.connect();
    for (number, options, expected) in [
        (1, "", "B; a10; a9; É; é"),
        (2, "LOCALE 'C'", "B; a10; a9; É; É"),
        (3, "LC_COLLATE 'en_US.UTF-8' LC_CTYPE 'en_US.UTF-8'", "a10; a9; B; É; é"),
        (4, "LOCALE_PROVIDER icu ICU_LOCALE 'en-u-kn-true'", "a9; a10; B; É; é"),
    ] {
        assert_eq!(
            world.ask(&mut founder, &format!("CREATE DATABASE d{number} {options}")),
            "CREATE DATABASE"
        );
        let mut session = world.connect_to(&format!("d{number}"), "ledgerline").unwrap();
        world.ask(
            &mut session,
            "CREATE TABLE t (name text PRIMARY KEY); INSERT INTO t VALUES ('É'), ('a9'), ('B'), ('a10')",
        );
        let ordered = "SELECT name FROM t WHERE name > '' ORDER BY name LIMIT 9";
        let answers = [ordered, "SELECT lower('É')"].map(|query| world.ask(&mut session, query));
        assert_eq!(answers.join("; "), expected, "with {options}");
        let plan = world.ask(&mut session, &format!("EXPLAIN {ordered}"));
        assert!(!plan.contains("Sort"), "with {options}, the index does not give the order: {plan}");
    }
    assert_eq!(world.ask(&mut founder, "CREATE DATABASE other LOCALE 'xx_YY'"), "ERROR 42809");
}

/// Indexes hold these. If they change, so must the version of the format on disk.
#[test]
fn sort_keys_stay_as_they_were_stored() {
    let key = types::Collation::named("de-x-icu").unwrap().sort_key(&"Äb1".into()).unwrap();
    assert_eq!(key.text(), "-/\u{16}\u{3}G\u{98}\u{8}\u{3}Þ\t\u{1}Äb1");
    assert_eq!(types::Collation::from_sort_key(&key), "Äb1".into());
}
