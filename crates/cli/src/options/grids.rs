//! `--regrid` and `--regions`. The Python package works out their weights, and adds them to the plan.

use std::{
    io::Write,
    process::{Command, Stdio},
};

use anyhow::{Result, bail};
use clap::Args;
use gridshift_plan::{AbsentChunks, LogicalPlan};
use gridshift_storage::Location;
use serde::Serialize;
use serde_json::json;

use crate::{launch::dask::interpreter, output::UsageError};

/// Calls the child's `main` without running the package's `__init__`, which would import xarray.
const CHILD: &str = "\
import importlib.util, sys
sys.modules['gridshift'] = importlib.util.module_from_spec(importlib.util.find_spec('gridshift'))
from gridshift.api.grid_options import main
main()";

#[derive(Args, Default, PartialEq, Serialize)]
#[group(conflicts_with_all = ["plan_file", "weights"])]
pub struct GridArgs {
    /// Regrid the selection to the grid of this source, or to a global one with this step in degrees
    #[arg(long, value_name = "GRID")]
    regrid: Option<String>,
    /// How --regrid weights the cells [default: conservative]
    #[arg(long, value_name = "NAME", requires = "regrid", value_parser = ["conservative", "bilinear", "nearest"])]
    regrid_method: Option<String>,
    /// Whether a few steps that are far longer than their neighbours lie between coarser cells, or
    /// leave out cells. --regrid asks if it matters
    #[arg(long, value_name = "KIND", requires = "regrid", conflicts_with = "regrid_weights", value_parser = ["cells", "gaps"])]
    regrid_long_steps: Option<String>,
    /// Regrid with these weights of CDO, ESMF or xESMF. Those of xESMF need --regrid too
    #[arg(long, value_name = "FILE", conflicts_with = "regrid_method")]
    regrid_weights: Option<String>,
    /// Take the mean of each region in these masks or labels, at each time step
    #[arg(long, value_name = "[NAME=]SOURCE", conflicts_with_all = ["regrid", "regrid_weights"])]
    regions: Option<String>,
    /// The weights of the cells in --regions [default: their areas]
    #[arg(long, value_name = "[NAME=]SOURCE|none", requires = "regions")]
    region_weights: Option<String>,
}

impl GridArgs {
    /// `plan`, which the other flags have built for `source`, with what these options ask for.
    pub fn add_to(
        &self,
        plan: LogicalPlan,
        source: &Location,
        absent: AbsentChunks,
    ) -> Result<LogicalPlan> {
        if *self == Self::default() {
            return Ok(plan);
        }
        let mut request = json!(self);
        (request["source"], request["plan"]) = (json!(source), json!(plan));
        request["absent_chunks"] = absent.name().into();
        let ask = || {
            let mut child = Command::new(interpreter())
                .args(["-P", "-c", CHILD])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()?;
            child.stdin.take().expect("it is piped").write_all(request.to_string().as_bytes())?;
            child.wait_with_output()
        };
        let (status, reply) =
            ask().map_or((None, Vec::new()), |done| (done.status.code(), done.stdout));
        match (status, String::from_utf8_lossy(&reply).trim()) {
            (Some(0), plan) => Ok(LogicalPlan::from_file_json(plan)?),
            (Some(2), refusal) if !refusal.is_empty() => bail!(UsageError(refusal.into())),
            _ => bail!(UsageError(format!(
                "weights are worked out by the Python package, which {} cannot run\n  \
                 Install it with `pip install gridshift`, and use its command, or name its Python \
                 in GRIDSHIFT_PYTHON.",
                interpreter().display()
            ))),
        }
    }
}
