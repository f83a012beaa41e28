//! The runner must notice each way in which a story can go wrong.

use super::*;

const STORY: &str = "=== a_writer_waits
CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'x '), (2, NULL);
--> CREATE TABLE
--> INSERT 0 2
BEGIN;
--> BEGIN
SELECT * FROM t ORDER BY id DESC FOR UPDATE;
--> id:int4 | note:text
--> 2 | NULL
--> 1 | x␣
[b] DELETE FROM t WHERE id = $1;
<-- $1:int2 \"1\"
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
SELECT 1 / 0;
--> ERROR 22012
SELECT rolsuper FROM pg_roles WHERE rolname = user;
--> rolsuper:bool
--> t
--[ordinary]> rolsuper:bool
--[ordinary]> f
";

fn check(text: &str, configuration: Option<Configuration>, recording: Option<Recording>) -> Result<String> {
    let (file, runner) = (
        tempfile::NamedTempFile::new()?,
        Runner {
            target: Target::Simulator,
            urls: Vec::new(),
            patience: Duration::from_secs(5),
            configuration,
            recording,
        },
    );
    std::fs::write(&file, text)?;
    let story = &story::parse(text)?[0];
    runner.check(file.path(), story, &runner.configurations(story))?;
    runner.recording.iter().try_for_each(Recording::save)?;
    Ok(std::fs::read_to_string(&file)?)
}

#[test]
fn a_story_fails_if_any_part_of_it_is_wrong() {
    check(STORY, None, None).unwrap();
    for (right, wrong, complaint) in [
        ("DELETE 1", "DELETE 2", "+ DELETE 1"),
        ("--> DELETE 1\n", "", "+ DELETE 1"),
        ("x␣", "x", "+ 1 | x␣"),
        ("--> 2 | NULL\n--> 1 | x␣", "--> 1 | x␣\n--> 2 | NULL", "+ 2 | NULL"),
        ("id:int4", "id:int8", "+ id:int4"),
        ("ERROR 22012", "ok", "+ ERROR 22012"),
        ("ERROR 22012", "ERROR 22012: too much", "+ ERROR 22012: division by zero"),
        ("ERROR 22012", "ERROR 22012\n--[bug]> ERROR XX000", "If the bug is fixed"),
        (" FOR UPDATE", "", "- waits"),
        ("COMMIT;\n--> COMMIT\n", "", "+ waits"),
        ("[b] ...\n--> DELETE 1\n", "", "before it has collected"),
        ("[ordinary]", "[tiny]", "in prepared,ordinary,lowered,rc-snapshot,large,apart"),
        ("BEGIN;", "BEGIN", "lacks its semicolon"),
        ("BEGIN;", "\\except tiny\nBEGIN;", "its reason"),
    ] {
        let error = format!("{:#}", check(&STORY.replace(right, wrong), None, None).expect_err(wrong));
        assert!(error.contains(complaint), "with {wrong:?} for {right:?}: {error}");
    }
}

#[test]
fn recording_fills_in_the_answers_and_their_variants() {
    let is_kept = |line: &&str| !line.starts_with("--") || line.ends_with("waits");
    let bare = Vec::from_iter(STORY.lines().filter(is_kept)).join("\n");
    let (plain, ordinary) = (Configuration::plain(Target::Simulator), vec![Word::Ordinary]);
    let recorded = check(&bare, Some(plain), Some(Recording::new(Vec::new()))).unwrap();
    assert_eq!(check(&recorded, Some(plain.with(&ordinary)), Some(Recording::new(ordinary))).unwrap(), STORY);
}
