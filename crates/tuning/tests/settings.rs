//! Overrides are parsed strictly, and every setting is documented.

use std::{fmt::Write, fs};

use gridshift_tuning::{Tuning, TuningError};

#[test]
fn an_override_changes_its_setting_and_no_other() {
    let text = "max_batch_inputs=3, frame_target_bytes=2MiB\nwide_gang_width=64";
    let tuning: Tuning = text.parse().unwrap();
    assert_eq!(
        tuning,
        Tuning { max_batch_inputs: 3, frame_target_bytes: 2 << 20, ..Tuning::default() }
    );
    assert_eq!(tuning.overrides(), "max_batch_inputs=3,frame_target_bytes=2MiB");
}

#[test]
fn unknown_names_and_nonsense_values_are_refused() {
    let error = |text: &str| text.parse::<Tuning>().expect_err(text);
    assert!(matches!(error("max_batch_inputs"), TuningError::Syntax(_)));
    assert!(matches!(error("max_batch_inputs=1,max_batch_inputs=2"), TuningError::Duplicate(_)));
    for text in ["inputs=1", "shuffle.max_batch_inputs=1", "=1"] {
        assert!(matches!(error(text), TuningError::Unknown(_)), "{text}");
    }
    for value in ["0", "-1", "1KiB", "NaN", "", "100000"] {
        let error = error(&format!("max_batch_inputs={value}"));
        assert!(matches!(error, TuningError::InvalidValue { .. }), "{value}");
    }
}

#[test]
fn every_default_lies_in_its_range_and_can_be_written_as_an_override() {
    for setting in Tuning::default().settings() {
        assert_eq!(format!("{}={}", setting.name, setting.default).parse(), Ok(Tuning::default()));
    }
}

#[test]
fn the_documentation_lists_every_setting() {
    const MARKER: &str = "<!-- The tests of crates/tuning write all that follows. -->\n";
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/tuning.md");
    let old = fs::read_to_string(path).unwrap();
    let mut new = old.split_once(MARKER).unwrap().0.to_owned() + MARKER;
    new += "\n| Setting | Default | Range | What it does |\n|---|---|---|---|\n";
    for setting in Tuning::default().settings() {
        let gridshift_tuning::Setting { name, default, range, description, .. } = setting;
        writeln!(new, "| `{name}` | {default} | {range} | {description} |").unwrap();
    }
    if new != old {
        fs::write(path, new).unwrap();
        panic!("docs/tuning.md was out of date, and has been rewritten. Commit it.");
    }
}
