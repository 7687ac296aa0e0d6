//! The reference date in `UNIT since DATE`, in the spellings that xarray reads as they are meant.
//!
//! xarray hands the date to pandas if the times fit `datetime64[ns]`, and otherwise to cftime.
//! cftime silently ignores the rest of the text from where its pattern stops matching, so that
//! `2000-01-01 12` is noon to one and midnight to the other. pandas has surprises of its own, such
//! as the sign of `UTC+1`. Any spelling that is not listed here is refused (journal 041).

use std::sync::LazyLock;

use regex::Regex;

use super::{CalendarNanos, calendar::Calendar, parse};

const DATE: &str = "-?[0-9]{1,6}-[0-9]{1,2}-[0-9]{1,2}";
const CLOCK: &str = "[0-9]{1,2}:[0-9]{1,2}";
/// A time zone. Offsets of three digits are refused: `+130` is 1:30 to cftime, and 13:00 to pandas.
const ZONE: &str = "( ?(Z|z|UTC|utc|GMT|[+-]([0-9]{1,2}(:[0-9]{2})?|[0-9]{4})))?";

/// A date, and then nothing but zeros: it does not matter how much of that a library reads.
static MIDNIGHT: LazyLock<Regex> = LazyLock::new(|| {
    let zeros = r"00?(:00?(:00?(\.0+)?)?)?";
    whole_text(&format!("({DATE})((T| +){zeros}( *[+-]?00?:?00| 00?)?)?( *(Z|UTC|GMT))?"))
});

/// A date and a time that cftime reads to the end. It keeps six decimals of a second.
static READ_BY_BOTH: LazyLock<Regex> = LazyLock::new(|| {
    whole_text(&format!(r"{DATE}[Tt _]{CLOCK}(:[0-9]{{1,2}}(\.[0-9]{{1,6}}0*)?)?{ZONE}"))
});

/// The further forms of ISO 8601 that pandas reads.
static READ_BY_PANDAS: LazyLock<Regex> = LazyLock::new(|| {
    let month = "[0-9]{4}(-[0-9]{1,2})?";
    let day = "([0-9]{8}|[0-9]{4}-[0-9]{1,2}-[0-9]{1,2}|[0-9]{4}/[0-9]{1,2}/[0-9]{1,2})";
    let loose = format!("( +|T){CLOCK}(:[0-9]{{1,2}})?");
    let strict = r"[T ][0-9]{2}([0-9]{2}|[0-9]{4}|:[0-9]{2}(:[0-9]{2}(\.[0-9]{1,9})?)?)?";
    let zone = "(Z| ?[+-][0-9]{2}(:?[0-9]{2})?)?";
    whole_text(&format!("{month}|{day}({loose}|{strict}{zone})?"))
});

/// A short year that xarray fails to pad with zeros, because the text has four digits in a row.
/// pandas may then take `1-1-1` for 2001.
static UNPADDED_YEAR: LazyLock<Regex> = LazyLock::new(|| whole_text("[0-9]{1,3}-.*[0-9]{4}.*"));

/// The reference date of a time coordinate.
pub(super) struct Epoch {
    pub instant: CalendarNanos,
    /// Whether cftime would fail on this spelling, or read another time from it.
    pub needs_pandas: bool,
}

impl Epoch {
    /// Reads `text`, or says what is wrong with it.
    pub fn parse(text: &str, calendar: Calendar) -> Result<Self, String> {
        let text = text.trim();
        let midnight = MIDNIGHT.captures(text).and_then(|found| found.get(1));
        let instant = parse::instants(midnight.map_or(text, |date| date.as_str()), calendar)
            .ok_or_else(|| format!("`{text}` is not a date of its calendar"))?
            .start;
        let needs_pandas = midnight.is_none() && !READ_BY_BOTH.is_match(text);
        if needs_pandas && !READ_BY_PANDAS.is_match(text)
            || calendar.is_pandas_calendar() && UNPADDED_YEAR.is_match(text)
        {
            return Err(Self::ambiguous(text));
        }
        Ok(Self { instant, needs_pandas })
    }

    /// The error for a date that can be parsed, but that xarray might read differently.
    pub fn ambiguous(text: &str) -> String {
        let text = text.trim();
        format!("xarray may read another time from `{text}`, which is not YYYY-MM-DD hh:mm:ss")
    }
}

fn whole_text(pattern: &str) -> Regex {
    Regex::new(&format!("^(?:{pattern})$")).expect("the patterns are constants")
}
