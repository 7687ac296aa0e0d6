//! For tests: snapshots of serialised types, so that none changes without its version.
//!
//! ```text
//!   type ── traced through Deserialize ──► schema ── compared with ──► CRATE/schemas/NAME.txt
//! ```
//!
//! **Invariant.** A snapshot is rewritten only when its version has been raised. The names of types
//! are no part of it. Nor, for postcard, are those of fields and variants, unless they change places.
//!
//! Only shapes are compared. If a field's meaning changes, or the layout inside a string or a byte
//! array, its author must raise the version without being told.

mod trace;

use std::{fmt::Write, fs, path::Path};

use serde::de::DeserializeOwned;

/// How the types of a [`SchemaSnapshot`] are serialised.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WireFormat {
    /// Fields are serialised by position, so fields and variants may be renamed.
    Postcard,
    /// Fields are serialised by name.
    Json,
}

/// The shapes of some types: a line for each field and variant, as `shape # name`.
#[derive(Default)]
pub struct SchemaSnapshot(String);

impl SchemaSnapshot {
    /// Adds `T`, with every variant of every enum in it, under a `heading` that is part of the shape.
    #[must_use]
    pub fn with<T: DeserializeOwned>(mut self, heading: &str) -> Self {
        writeln!(self.0, "{heading}").expect("a string takes any text");
        self.0 += &trace::describe::<T>();
        self
    }

    /// Adds a fact that tracing cannot see, such as the size of a header.
    #[must_use]
    pub fn with_fact(self, fact: &str) -> Self {
        Self(self.0 + fact + "\n")
    }

    /// Panics unless this matches `schemas/NAME.txt` of the crate under test. If `version`, the value of
    /// `constant`, has been raised since, rewrites that file first.
    pub fn check(&self, name: &str, encoding: WireFormat, constant: &str, version: u32) {
        let file = Path::new("schemas").join(format!("{name}.txt"));
        let snapshot = fs::read_to_string(&file).unwrap_or_default();
        let (heading, old) = snapshot.split_once('\n').unwrap_or_default();
        let old_version =
            heading.rsplit(' ').next().and_then(|word| word.parse().ok()).unwrap_or(0);
        let shown = file.display();
        if version > old_version {
            fs::write(&file, format!("{constant} {version}\n{}", self.0)).expect("cannot write");
            panic!("{shown} has been rewritten for {constant} {version}. Commit it.");
        }
        assert_eq!(version, old_version, "{constant} must never be lowered");
        if let Some(line) = first_change(old, &self.0, encoding) {
            let show = |text: &str| text.lines().nth(line).unwrap_or("(nothing)").trim().to_owned();
            panic!(
                "A serialised type has changed, first at line {} of {shown}:\n  was: {}\n  now: {}\n\
                 Raise {constant} to {}, and run the tests named `schemas` twice: the first run \
                 rewrites the snapshots. Do not edit them by hand.",
                line + 2,
                show(old),
                show(&self.0),
                version + 1
            );
        }
    }
}

/// How many times `text` occurs in the Rust files under `folder`. It lets a test see that it lists
/// all the implementations of a trait.
pub fn occurrences(folder: &Path, text: &str) -> usize {
    let entries = fs::read_dir(folder).expect("a folder of sources").flatten();
    let count = |path: &Path| match path.extension() {
        None if path.is_dir() => occurrences(path, text),
        Some(rs) if rs == "rs" => {
            fs::read_to_string(path).unwrap_or_default().matches(text).count()
        }
        _ => 0,
    };
    entries.map(|entry| count(&entry.path())).sum()
}

/// The index of the first line at which the two schemas are not compatible.
fn first_change(old: &str, new: &str, encoding: WireFormat) -> Option<usize> {
    fn split(schema: &str) -> Vec<(&str, &str)> {
        schema.lines().map(|line| line.split_once(" # ").unwrap_or((line, ""))).collect()
    }
    let (old, new) = (split(old), split(new));
    // A name that has left one line and appears on another has moved, and was not renamed.
    let renames: Vec<_> = old.iter().zip(&new).filter(|(a, b)| a.1 != b.1).collect();
    let has_moved = |name| renames.iter().any(|(was, _)| was.1 == name);
    (0..old.len().max(new.len())).find(|&line| match (old.get(line), new.get(line)) {
        (Some(was), Some(now)) => {
            was.0 != now.0 || was.1 != now.1 && (encoding == WireFormat::Json || has_moved(now.1))
        }
        _ => true,
    })
}

#[cfg(test)]
#[allow(dead_code, reason = "the types are only traced")]
mod tests {
    use serde::Deserialize;

    use super::*;

    macro_rules! schema {
        ($root:ident: $($item:item)*) => {{
            $(#[derive(Deserialize)] $item)*
            SchemaSnapshot::default().with::<$root>("").0
        }};
    }

    #[test]
    fn only_a_change_to_the_bytes_counts() {
        let old = schema!(A: struct A { x: Vec<B> } enum B { N(Box<B>), P, Q, R(Result<u8, u8>) });
        let changes = |new: String| {
            [WireFormat::Postcard, WireFormat::Json]
                .map(|format| first_change(&old, &new, format).is_some())
        };
        let types =
            schema!(C: struct C { x: Vec<D> } enum D { N(Box<D>), P, Q, R(Result<u8, u8>) });
        let field =
            schema!(A: struct A { y: Vec<B> } enum B { N(Box<B>), P, Q, R(Result<u8, u8>) });
        let order =
            schema!(A: struct A { x: Vec<B> } enum B { N(Box<B>), Q, P, R(Result<u8, u8>) });
        let deep = schema!(A: struct A { x: Vec<B> } enum B { N(Box<B>), P, Q, R(Result<u8, i8>) });
        assert_eq!(changes(types), [false, false]);
        assert_eq!(changes(field), [false, true]);
        assert_eq!(changes(order), [true, true]);
        assert_eq!(changes(deep), [true, true]);
    }
}
