//! Overrides are parsed strictly, and every setting is explained, used and documented.

use std::{fmt::Write, fs, path::Path};

use gridshift_tuning::{Tuning, TuningError};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn an_override_changes_its_setting_and_no_other() {
    let text = "memory.max_short_job_bytes=1MiB, cpu.preempt_after=1s500ms\ntimeouts.rpc=1/2";
    let tuning: Tuning = text.parse().unwrap();
    assert_eq!(tuning.memory.max_short_job_bytes, 1 << 20);
    assert_eq!(tuning.cpu.preempt_after.as_millis(), 1500);
    assert_eq!(tuning.overrides(), "memory.max_short_job_bytes=1MiB,cpu.preempt_after=1s500ms");
}

#[test]
fn unknown_keys_and_nonsense_values_are_refused() {
    let error = |text: &str| text.parse::<Tuning>().expect_err(text);
    assert!(matches!(error("cpu.preempt_after"), TuningError::Syntax(_)));
    assert!(matches!(error("timeouts.rpc=1,timeouts.rpc=2"), TuningError::DuplicateKey(_)));
    for text in ["rpc=1", "cpu.rpc=1", "time.rpc=1", "=1"] {
        assert!(matches!(error(text), TuningError::UnknownKey(_)), "{text}");
    }
    for text in [
        "cpu.preempt_after=100",
        "cpu.finish_wait_divisor=0",
        "cpu.finish_wait_divisor=-1",
        "gang.copy_batch_files=1KiB",
        "gang.straggler_blocked_share=NaN",
        "timeouts.rpc=1/0",
        "timeouts.rpc=",
        "timeouts.heartbeat_interval=2",
    ] {
        assert!(matches!(error(text), TuningError::InvalidValue { .. }), "{text}");
    }
}

#[test]
fn every_default_lies_in_its_range_and_can_be_written_as_an_override() {
    for setting in Tuning::default().settings() {
        assert_eq!(format!("{}={}", setting.key, setting.default).parse(), Ok(Tuning::default()));
    }
}

#[test]
fn every_setting_cites_a_journal_entry_or_admits_to_a_guess() {
    let entries = fs::read_dir(Path::new(ROOT).join("journal")).unwrap();
    let entries: Vec<_> = entries.map(|it| it.unwrap().file_name().display().to_string()).collect();
    for setting in Tuning::default().settings() {
        let text = setting.description.to_lowercase();
        let exists = |cited: &str| entries.iter().any(|entry| entry.get(..3) == cited.get(..3));
        let is_cited = text.split("journal ").skip(1).any(exists);
        assert!(is_cited || text.contains("guess"), "{} says: {text}", setting.key);
    }
}

/// All Rust source under `folder`, except for this crate's.
fn source_under(folder: &Path) -> String {
    let paths = fs::read_dir(folder).expect("a folder").flatten().map(|entry| entry.path());
    let source = |path: &Path| match path.extension() {
        None if path.is_dir() && !path.ends_with("crates/tuning") => source_under(path),
        Some(extension) if extension == "rs" => fs::read_to_string(path).expect("UTF-8"),
        _ => String::new(),
    };
    paths.map(|path| source(&path)).collect()
}

#[test]
fn every_setting_is_used() {
    let source = source_under(&Path::new(ROOT).join("crates"));
    let mut unused: Vec<_> = Tuning::default().settings().into_iter().map(|it| it.key).collect();
    unused.retain(|key| !source.contains(key.split_once('.').unwrap().1));
    assert!(unused.is_empty(), "overriding these would do nothing: {unused:?}");
}

#[test]
fn the_documentation_lists_every_setting() {
    const MARKER: &str = "<!-- The tests of crates/tuning write all that follows. -->\n";
    let path = Path::new(ROOT).join("docs/tuning.md");
    let old = fs::read_to_string(&path).unwrap();
    let mut new = old.split_once(MARKER).unwrap().0.to_owned() + MARKER;
    let settings = Tuning::default().settings();
    for (section, description) in Tuning::SECTIONS {
        writeln!(new, "\n## {section}\n\n{}\n", description.trim()).unwrap();
        new += "| Setting | Default | Range | What it does |\n|---|---|---|---|\n";
        for it in settings.iter().filter(|it| it.key.starts_with(&format!("{section}."))) {
            let description = it.description.trim();
            writeln!(new, "| `{}` | {} | {} | {description} |", it.key, it.default, it.range)
                .unwrap();
        }
    }
    if new != old {
        fs::write(&path, new).unwrap();
        panic!("docs/tuning.md was out of date, and has been rewritten. Commit it.");
    }
}
