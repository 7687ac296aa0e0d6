//! What a job did, and how to open its result.

use gridshift_cluster::{JobState, JobStatus, reports::JobReport};

use super::progress::progress_text;
use crate::output::{
    ERROR_PREFIX, Output, print_stderr,
    units::{count, share, size, table, time},
};

/// Prints a committed job whose result is in these NetCDF `files`.
pub fn print_files(status: &JobStatus, files: &[String], output: Output) {
    print_warnings(status);
    let opening = match files {
        [one] => format!("xarray.open_dataset({one:?})"),
        _ => format!("{}, with xarray.open_mfdataset", count(files.len() as u64, "file")),
    };
    let (wall, costs) = (time(status.wall_s), costs(status, vec![("open", opening)]));
    let answer = JobReport::with_files(status, files);
    output.answer(&answer, format!("computed in {wall}, and wrote {}\n{costs}", status.dest));
}

fn print_warnings(status: &JobStatus) {
    for warning in &status.warnings {
        print_stderr(format_args!("warning: {warning}"));
    }
}

pub fn print_job(status: &JobStatus, output: Output) {
    print_warnings(status);
    if let (JobState::Failed, Some(error)) = (status.state, &status.error) {
        print_stderr(format_args!("{ERROR_PREFIX}{error}"));
    }
    output.answer(&JobReport::of(status), summary(status));
}

pub fn state_name(state: JobState) -> &'static str {
    match state {
        JobState::Queued => "queued",
        JobState::Running => "running",
        JobState::Committed => "committed",
        JobState::Failed => "failed",
        JobState::Cancelled => "cancelled",
    }
}

fn summary(status: &JobStatus) -> String {
    let (state, wall) = (state_name(status.state), time(status.wall_s));
    match status.state {
        JobState::Committed if status.sink && status.sub_shuffles_from_statistics > 0 => {
            let (all, made) =
                (count(status.sub_shuffles, "sub-shuffle"), status.sub_shuffles_precomputed);
            format!("filled in {wall}: {all} with statistics, of which this job made {made}")
        }
        JobState::Committed if status.sink => {
            format!(
                "computed in {wall}, and stored nothing (--sink)\n{}",
                costs(status, Vec::new())
            )
        }
        JobState::Committed => {
            let costs = costs(status, opening(&status.dest, &status.groups));
            format!("committed {} in {wall}\n{costs}", status.dest)
        }
        JobState::Queued | JobState::Running => {
            format!("job {} has been {state} for {wall}: {}", status.id, progress_text(status))
        }
        JobState::Failed | JobState::Cancelled => {
            // A failure's last line says whether the job can be resumed. A failed job prints it whole.
            let error = status.error.as_deref().filter(|_| status.state == JobState::Cancelled);
            let advice = error.and_then(|error| error.rsplit_once('\n')).unwrap_or_default().1;
            let progress = progress_text(status);
            format!("job {} {state} after {wall}: {progress}. {}", status.id, advice.trim())
                .trim_end()
                .into()
        }
    }
}

fn costs(status: &JobStatus, last_rows: Vec<(&'static str, String)>) -> String {
    let valid = share(status.valid_elements, status.elements);
    let reused = match status.sub_shuffles_reused {
        0 => String::new(),
        reused => format!(", of which {reused} were committed already"),
    };
    let mut rows = vec![
        ("input", format!("{}, {valid} of them valid", count(status.elements, "element"))),
        ("work", format!("{}{reused}", count(status.sub_shuffles, "sub-shuffle"))),
        (
            "read",
            format!("{} in {}", size(status.bytes_read), count(status.input_chunks, "input chunk")),
        ),
    ];
    if status.sub_shuffles_from_statistics > 0 {
        let (served, made) = (
            count(status.sub_shuffles_from_statistics, "sub-shuffle"),
            status.sub_shuffles_precomputed,
        );
        rows.push((
            "statistics",
            format!("{served} from precomputed statistics, of which this job made {made}"),
        ));
    }
    if status.local_cache_hits > 0 {
        let (chunks, bytes) =
            (count(status.local_cache_hits, "chunk"), size(status.local_cache_hit_bytes));
        rows.push(("cached", format!("{chunks} came from the local cache, {bytes} as stored")));
    }
    rows.extend([
        ("sent", size(status.bytes_sent).to_string()),
        ("spilled", size(status.bytes_spilled).to_string()),
        (if status.sink { "discarded" } else { "written" }, size(status.bytes_written).to_string()),
    ]);
    rows.extend(time_breakdown(status));
    rows.extend(last_rows);
    table(rows.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

fn time_breakdown(status: &JobStatus) -> Vec<(&'static str, String)> {
    let Some(limit) = &status.limit else { return Vec::new() };
    let percent = |seconds: f64| (100.0 * seconds / status.time_s.total()).round();
    let parts = status.time_s.ranked().into_iter().filter(|&(_, seconds)| percent(seconds) > 0.0);
    let parts: Vec<_> = parts
        .map(|(activity, seconds)| format!("{} {}%", activity.name(), percent(seconds)))
        .collect();
    vec![("time", parts.join(", ")), ("limit", format!("{}. {}", limit.description, limit.advice))]
}

fn opening(dest: &str, groups: &[String]) -> Vec<(&'static str, String)> {
    if dest.parse().is_ok_and(|dest: gridshift_storage::Location| dest.is_repository()) {
        return vec![("open", format!("gridshift.open({dest:?}), or Icechunk's branch \"main\""))];
    }
    let names = match groups {
        [] => return vec![("open", format!("xarray.open_zarr({dest:?})"))],
        [first, _, _, _, .., last] => format!("{first} to {last}"),
        few => few.join(", "),
    };
    vec![
        ("groups", format!("one Zarr group for each period: {names}")),
        ("open one", format!("xarray.open_zarr({dest:?}, group={:?})", groups[0])),
        ("open all", format!("gridshift.open({dest:?}), or xarray.open_datatree")),
    ]
}
