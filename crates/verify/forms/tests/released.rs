//! Today's encoded types against those of every release.

use forms::Description;
use std::fs;

fn releases() -> Vec<(String, Description)> {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/released")).unwrap().map(Result::unwrap);
    let read = |file: fs::DirEntry| {
        (file.file_name().into_string().unwrap(), fs::read_to_string(file.path()).unwrap().parse().unwrap())
    };
    files.map(read).collect()
}

#[test]
fn no_released_type_has_changed_without_a_new_version() {
    let today = Description::of_workspace().unwrap();
    for (name, released) in releases() {
        let broken = today.breaks(&released).join("\n");
        assert!(broken.is_empty(), "since {name}:\n{broken}\nSee \"Stay compatible\" in CONTRIBUTING.md.");
    }
}

/// A version such as 0.4.0-dev is no release.
#[test]
fn this_release_has_left_its_description() {
    let release = concat!(env!("CARGO_PKG_VERSION_MAJOR"), ".", env!("CARGO_PKG_VERSION_MINOR"));
    let is_recorded = releases().iter().any(|(name, _)| name.starts_with(release));
    assert!(
        is_recorded || env!("CARGO_PKG_VERSION").contains('-'),
        "{release} has no file in released/. See \"Make a release\" in CONTRIBUTING.md."
    );
}
