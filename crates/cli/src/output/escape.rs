//! Prevents terminal escape injection: names and paths from one user reach other people's
//! terminals.

use std::fmt::Write;

/// Replaces terminal control characters and bidirectional overrides in `text`.
///
/// Each becomes `\uXXXX`. That is JSON's own escape, so JSON keeps its meaning. Line feeds stay.
pub fn escape(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_unsafe(character) {
            let _ = write!(escaped, "\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Indents all lines of a log `entry` but the first, so that none can be forged to look like
/// another entry.
pub fn indent_continuation(entry: &str) -> String {
    entry.trim_end_matches('\n').replace("\n  ", "\n").replace('\n', "\n  ")
}

/// C0 and C1 controls, Unicode's `Bidi_Control` characters, and its line and paragraph separators.
fn is_unsafe(character: char) -> bool {
    character.is_control() && character != '\n'
        || matches!(
            character,
            '\u{061c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
        )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn controls_and_overrides_are_escaped_and_json_keeps_its_meaning() {
        let text = "\x1b[2J\r\x7f\u{9b}\\\u{202e}\u{2066} Åre 気温\n";
        assert_eq!(escape(text), "\\u001b[2J\\u000d\\u007f\\u009b\\\\u202e\\u2066 Åre 気温\n");
        let json = escape(&serde_json::to_string(text).unwrap());
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }

    #[test]
    fn a_line_feed_cannot_begin_another_entry() {
        assert_eq!(indent_continuation("a\nerror: b\n  c\n"), "a\n  error: b\n  c");
    }
}
