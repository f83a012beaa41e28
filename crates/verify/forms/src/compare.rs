//! What may become of a released type.

use crate::{Description, Form};

impl Description {
    /// One line for each type of `released` that this build has changed in a way that is not allowed.
    ///
    /// At the same version, nothing may change. At a higher one, a type may grow, or be frozen in a module that is named
    /// for a version, such as `format/v7.rs`. Its working twin is then free.
    pub fn breaks(&self, released: &Description) -> Vec<String> {
        let has_new_version = self.version > released.version;
        let is_frozen =
            |form: &Form| (released.version..self.version).any(|version| form.is_frozen_at(version));
        let complaint = |old: &Form| {
            let namesakes = Vec::from_iter(self.forms.iter().filter(|new| new.name == old.name));
            // If it has left its file, it is looked for everywhere.
            let has_moved = namesakes.iter().all(|new| new.file != old.file);
            let mut heirs = namesakes.iter().filter(|new| has_moved || new.file == old.file);
            let is_kept = |new: &&Form| new.is_same_as(old) || (has_new_version && new.has_grown_from(old));
            if heirs.clone().any(is_kept) || namesakes.iter().any(|new| is_frozen(new) && is_kept(new)) {
                return None;
            }
            let what = match heirs.next() {
                None => "is gone".to_owned(),
                Some(new) if new.has_grown_from(old) => {
                    "has grown, which needs a new cluster version".to_owned()
                }
                Some(new) => {
                    format!("was {} {:?}, and is {} {:?}", old.kind, old.members, new.kind, new.members)
                }
            };
            Some(format!("{} in {} {what}", old.name, old.file))
        };
        released.forms.iter().filter_map(complaint).collect()
    }
}

impl Form {
    fn is_same_as(&self, old: &Form) -> bool {
        (&self.kind, &self.members) == (&old.kind, &old.members)
    }

    /// Whether it has gained only variants, or fields that are left out while they have their default, and all at its end.
    fn has_grown_from(&self, old: &Form) -> bool {
        let is_optional = |field: &String| field.contains("default") && field.contains("skip_serializing_if");
        let added = self.members.strip_prefix(&old.members[..]).filter(|_| self.kind == old.kind);
        added.is_some_and(|added| self.kind.starts_with("enum") || added.iter().all(is_optional))
    }

    fn is_frozen_at(&self, version: u16) -> bool {
        self.file.split(['/', '.']).any(|part| part == format!("v{version}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::forms_in;

    const STRUCT: &str = "struct Cut { epoch: Epoch, era: Vec<Era> }";
    const ENUM: &str = "enum Admin { Stop, Ping { nonce: u64 } }";

    fn describe(version: u16, files: &[(&str, &str)]) -> Description {
        let parse =
            |(file, item): &(&str, &str)| forms_in(file, &format!("#[derive(Deserialize)] {item}")).unwrap();
        Description { version, forms: files.iter().flat_map(parse).collect() }
    }

    /// Whether `files` may follow a release that had `old` in `a.rs`: at its version, and at the next.
    fn allowed(old: &str, files: &[(&str, &str)]) -> [bool; 2] {
        let released = describe(8, &[("a.rs", old)]).to_string().parse().unwrap();
        [8, 9].map(|version| describe(version, files).breaks(&released).is_empty())
    }

    #[test]
    fn what_the_encoding_does_not_depend_on_may_change() {
        let dressed = "pub struct Cut { /** When. */ pub epoch: crate::Epoch, #[serde(skip)] cache: u8, era: Vec<id::Era>, }";
        assert_eq!(allowed(STRUCT, &[("a.rs", dressed)]), [true, true]);
        assert_eq!(allowed(STRUCT, &[("moved.rs", STRUCT), ("unreleased.rs", ENUM)]), [true, true]);
    }

    #[test]
    fn a_type_grows_only_with_a_new_version() {
        let optional =
            STRUCT.replace('}', r#", #[serde(default, skip_serializing_if = "is_default")] more: u8 }"#);
        assert_eq!(allowed(STRUCT, &[("a.rs", &optional)]), [false, true]);
        assert_eq!(allowed(ENUM, &[("a.rs", &ENUM.replace("} }", "}, Flush }"))]), [false, true]);
        assert_eq!(allowed("messages! { A(A), }", &[("a.rs", "messages! { A(A), B(B), }")]), [false, true]);
    }

    #[test]
    fn any_other_change_needs_a_new_version_and_a_frozen_copy() {
        for (old, new) in [
            (STRUCT, "struct Cut { epoch: Epoch, era: Vec<Era>, more: u8 }"),
            (STRUCT, "struct Cut { era: Vec<Era>, epoch: Epoch }"),
            (STRUCT, "struct Cut { epoch: Epoch, eras: Vec<Era> }"),
            (STRUCT, r#"struct Cut { #[serde(with = "text")] epoch: Epoch, era: Vec<Era> }"#),
            (STRUCT, "struct Other;"),
            (ENUM, "enum Admin { Flush, Stop, Ping { nonce: u64 } }"),
            (ENUM, "enum Admin { Stop, Ping { nonce: u8 } }"),
            (ENUM, "#[serde(untagged)] enum Admin { Stop, Ping { nonce: u64 } }"),
        ] {
            assert_eq!(allowed(old, &[("a.rs", new)]), [false, false], "{new}");
            assert!(allowed(old, &[("a.rs", new), ("format/v8.rs", old)])[1], "{new}");
            assert!(!allowed(old, &[("a.rs", new), ("format/v8.rs", new)])[1], "{new}");
        }
        assert!(!allowed(STRUCT, &[("a.rs", "struct Cut;"), ("format/v8.rs", STRUCT)])[0]);
    }
}
