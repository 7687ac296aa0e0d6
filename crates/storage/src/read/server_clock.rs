//! How much longer a source's timestamps need to settle, because another machine makes them
//! (journal 3520).

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use http::{HeaderMap, header};

use super::recent::RecentSince;
use crate::{Location, fs::mounts::is_on_file_server};

/// No node can write back the dirty pages of a file server. Linux does so within 35 s by default, and
/// the rest is for the skew of its clock.
const FILE_SERVER_MARGIN: Duration = Duration::from_mins(1);

/// The most by which a server that has answered this process was behind its clock.
static GREATEST_LAG_S: AtomicU64 = AtomicU64::new(0);

/// Notes the clock of the server that has answered a request, which was `sent_at` that time, with these
/// `headers`. See [RFC 9110](https://www.rfc-editor.org/rfc/rfc9110#section-8.8.2.2).
pub(crate) fn note_clock_of_server(sent_at: SystemTime, headers: &HeaderMap) {
    GREATEST_LAG_S.fetch_max(lag_s(sent_at, headers).unwrap_or(0), Relaxed);
}

fn lag_s(sent_at: SystemTime, headers: &HeaderMap) -> Option<u64> {
    let text = |name| headers.get(name)?.to_str().ok();
    text(header::LAST_MODIFIED)?;
    let date = httpdate::parse_http_date(text(header::DATE)?).ok()?;
    // A proxy passes on the date of the response that it has kept for so long.
    let age_s = text(header::AGE).and_then(|age| age.parse().ok()).unwrap_or(0);
    Some(sent_at.duration_since(date).ok()?.as_secs().saturating_sub(age_s))
}

impl RecentSince {
    /// What to add to the settle time of the `sources` whose metadata this process has read. It covers
    /// every server that has answered, so a process that serves several users must not ask.
    pub fn margin_for<'a>(sources: impl IntoIterator<Item = &'a Location>) -> Duration {
        let mut paths = sources.into_iter().filter_map(Location::as_path);
        let margin = if paths.any(is_on_file_server) { FILE_SERVER_MARGIN } else { Duration::ZERO };
        margin.max(Duration::from_secs(GREATEST_LAG_S.load(Relaxed)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_clock_that_is_behind_has_a_lag() {
        let date = "Sun, 06 Nov 1994 08:49:37 GMT";
        let lag = |millis: u64, age: &str| {
            let all = [(header::LAST_MODIFIED, date), (header::DATE, date), (header::AGE, age)];
            let headers =
                all.map(|(name, text)| (name, text.parse().unwrap())).into_iter().collect();
            let start = httpdate::parse_http_date(date).unwrap() - Duration::from_secs(1);
            lag_s(start + Duration::from_millis(millis), &headers).unwrap_or(0)
        };
        assert_eq!([lag(0, ""), lag(1999, ""), lag(61_000, "")], [0, 0, 60]);
        assert_eq!([lag(61_000, "45"), lag(61_000, "99")], [15, 0]);
    }
}
