//! Reading a file of credentials that another program may be replacing just now.
//!
//! Many tools truncate the file and then write it, or remove it first. So a file that has just lost
//! settings counts as half written, and its last whole text is used. `python/gridshift/credential_files.py`
//! does the same for the file of `GRIDSHIFT_STORES`.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::de::IgnoredAny;

use super::known::KNOWN;

/// After this time a file that has lost settings, or is gone, is meant to be so.
const MAX_WRITING_TIME: Duration = Duration::from_secs(10);
/// How often a child process looks at a file that is half written.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub(super) enum Syntax {
    Json,
    /// That of AWS's shared files.
    Ini,
}

impl Syntax {
    /// A number that is smaller for a part of a file than for all of it.
    fn count_settings(self, text: &str) -> usize {
        match self {
            Self::Json => serde_json::from_str::<IgnoredAny>(text).is_ok().into(),
            Self::Ini => text
                .split_inclusive('\n')
                .filter(|line| line.contains(['=', ':']) && line.ends_with('\n'))
                .count(),
        }
    }
}

#[derive(Default)]
struct SeenFile {
    whole_text: Option<String>,
    /// When it was first found half written, unless it has been whole since.
    partial_since: Option<Instant>,
}

/// The text of the file at `path`, or its last whole one while it is being replaced. A process that knows
/// the file only from its parent waits for that to end.
pub(super) fn read(path: &Path, syntax: Syntax) -> io::Result<String> {
    static SEEN: Mutex<BTreeMap<PathBuf, SeenFile>> = Mutex::new(BTreeMap::new());
    let name = path.to_string_lossy().into_owned();
    loop {
        // A comment may be in any encoding.
        let text = std::fs::read(path)
            .map(|bytes| String::from_utf8_lossy(&bytes).trim_start_matches('\u{feff}').to_owned());
        let count = text.as_deref().map_or(0, |text| syntax.count_settings(text));
        let earlier_count = KNOWN.lock().settings_in_file.get(&name).copied().unwrap_or_default();
        let may_be_partial = count < earlier_count && has_just_changed(path);
        let mut files = SEEN.lock();
        let seen = files.entry(path.to_owned()).or_default();
        if !may_be_partial
            || seen.partial_since.get_or_insert_with(Instant::now).elapsed() > MAX_WRITING_TIME
        {
            *seen = SeenFile { whole_text: text.as_ref().ok().cloned(), partial_since: None };
            KNOWN.lock().settings_in_file.insert(name, count);
            return text;
        }
        if let Some(whole_text) = &seen.whole_text {
            return Ok(whole_text.clone());
        }
        drop(files);
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// The time of a file that is gone is that of the nearest folder above it.
fn has_just_changed(path: &Path) -> bool {
    let changed_at = path.ancestors().find_map(|path| path.metadata().ok()?.modified().ok());
    changed_at.and_then(|time| time.elapsed().ok()).is_none_or(|age| age < MAX_WRITING_TIME)
}

#[cfg(test)]
mod tests {
    use std::{fs, time::SystemTime};

    use super::*;

    #[test]
    fn no_part_of_a_file_takes_the_place_of_the_whole() {
        let folder = tempfile::tempdir().unwrap();
        let ini = ["[default]\nid = a\ntoken = b==\n", "[default]\nid = c\ntoken = d\n"];
        for (syntax, [old, new]) in
            [(Syntax::Ini, ini), (Syntax::Json, [r#"{"a": {}}"#, r#"{"b": {}}"#])]
        {
            let path = folder.path().join(old.len().to_string());
            fs::write(&path, old).unwrap();
            assert_eq!(read(&path, syntax).unwrap(), old);
            fs::remove_file(&path).unwrap();
            assert_eq!(read(&path, syntax).unwrap(), old);
            for len in 0..new.len() {
                fs::write(&path, &new[..len]).unwrap();
                assert_eq!(read(&path, syntax).unwrap(), old);
            }
            fs::write(&path, new).unwrap();
            assert_eq!(read(&path, syntax).unwrap(), new);
        }
    }

    #[test]
    fn keys_that_were_removed_a_while_ago_are_not_used() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "[default]\nid = a\n").unwrap();
        read(file.path(), Syntax::Ini).unwrap();
        fs::write(&file, "").unwrap();
        file.as_file().set_modified(SystemTime::now() - 2 * MAX_WRITING_TIME).unwrap();
        assert_eq!(read(file.path(), Syntax::Ini).unwrap(), "");
    }
}
