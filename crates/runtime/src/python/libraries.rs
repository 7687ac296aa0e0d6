//! Finds the versions of the libraries with which this node would run xarray's own methods.

use std::{collections::BTreeMap, io, process::Stdio, time::Duration};

use tokio::{process::Command, time::timeout};

use super::interpreter;

/// All that the table in `python/gridshift/udf/methods.py` names.
const LIBRARIES: [&str; 6] = ["bottleneck", "numbagg", "numpy", "pandas", "scipy", "xarray"];
/// Enough to start Python from a slow shared file system.
const MAX_DURATION: Duration = Duration::from_secs(20);
/// Imports none of the libraries, and so takes little time and memory.
const SCRIPT: &str = "
import contextlib, importlib.metadata, json, sys
found = {}
for name in sys.argv[1:]:
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        found[name] = importlib.metadata.version(name)
print(json.dumps(found))
";

/// The version of each of those libraries that this node's Python has, by name.
pub async fn library_versions() -> io::Result<BTreeMap<String, String>> {
    let mut command = Command::from(interpreter::command(&interpreter::path(""), SCRIPT));
    let running = command.args(LIBRARIES).stdin(Stdio::null()).kill_on_drop(true).output();
    let output = timeout(MAX_DURATION, running).await??;
    if !output.status.success() {
        return Err(io::Error::other(output.status.to_string()));
    }
    // A site's Python may print a banner first.
    let text = String::from_utf8_lossy(&output.stdout);
    Ok(serde_json::from_str(text.lines().last().unwrap_or_default())?)
}
