//! Builds the arguments of `sbatch` and `srun`.

use std::path::Path;

use anyhow::Result;
use clap::Args;

use crate::{launch::Launch, options::NodeArgs};

/// The memory that is requested beyond a node's budget, which does not count an idle node's memory.
const HEADROOM_MIB: u64 = 256;

/// How long before the time limit Slurm tells the nodes to leave. At the limit itself it also signals
/// `srun`, which then kills them at once.
const LEAVE_BEFORE_LIMIT_S: u32 = 30;

#[derive(Args, Default, PartialEq)]
#[command(next_help_heading = "On Slurm")]
pub struct SlurmArgs {
    /// The partition
    #[arg(long, value_name = "NAME")]
    partition: Option<String>,
    /// The account to charge
    #[arg(long, value_name = "NAME")]
    account: Option<String>,
    /// The time limit, as Slurm writes it: 8:00:00
    #[arg(long, value_name = "LIMIT")]
    time: Option<String>,
    /// Any other option for sbatch, or for srun in an allocation, such as --qos=long; repeatable
    #[arg(long, value_name = "OPTION", allow_hyphen_values = true)]
    slurm_option: Vec<String>,
}

impl SlurmArgs {
    fn passed_on(&self) -> Vec<String> {
        [("partition", &self.partition), ("account", &self.account), ("time", &self.time)]
            .into_iter()
            .filter_map(|(name, value)| Some(format!("--{name}={}", value.as_ref()?)))
            .chain(self.slurm_option.iter().cloned())
            .collect()
    }
}

/// The Slurm tasks of a launch, one for each node.
pub struct SlurmTasks<'a> {
    pub launch: &'a Launch,
    pub nodes: usize,
    pub node: &'a NodeArgs,
    pub slurm: &'a SlurmArgs,
    pub command: Vec<String>,
}

impl SlurmTasks<'_> {
    /// The arguments of `sbatch`.
    pub fn as_job(&self, log: &Path) -> Result<Vec<String>> {
        let script = [words("exec srun"), self.step_options(), self.command.clone()].concat();
        let own = vec![
            format!("--signal=TERM@{LEAVE_BEFORE_LIMIT_S}"),
            format!("--output={}", log.display().to_string().replace('%', "%%")),
            format!("--wrap={}", shlex::try_join(script.iter().map(String::as_str))?),
        ];
        let flags = words("--parsable --no-kill --no-requeue");
        Ok([flags, own, self.placement(), self.reservation(), self.slurm.passed_on()].concat())
    }

    /// The arguments of `srun`, in an allocation whose other steps go on beside this one.
    pub fn as_step(&self) -> Vec<String> {
        [self.step_options(), words("--overlap"), self.slurm.passed_on(), self.command.clone()]
            .concat()
    }

    /// The options of `srun`. They override the site's defaults, so that losing one node or machine
    /// does not end the others.
    fn step_options(&self) -> Vec<String> {
        [words("--no-kill --kill-on-bad-exit=0 --wait=0 --export=ALL"), self.placement()].concat()
    }

    /// The options that place the tasks. With `--threads`, nodes go wherever Slurm finds the cores.
    /// Without, each gets a machine.
    fn placement(&self) -> Vec<String> {
        let (name, nodes) = (job_name(self.launch), self.nodes);
        let shape = match self.node.threads {
            Some(threads) => format!("--cpus-per-task={threads}"),
            None => format!("--nodes={nodes} --ntasks-per-node=1"),
        };
        words(&format!("--job-name={name} --ntasks={nodes} {shape}"))
    }

    fn reservation(&self) -> Vec<String> {
        match (self.node.threads, self.node.memory) {
            (None, _) => words("--exclusive --mem=0"),
            (Some(threads), Some(memory)) => {
                let node_mib = memory.0.div_ceil(1 << 20) + HEADROOM_MIB;
                vec![format!("--mem-per-cpu={}M", node_mib.div_ceil(threads.get() as u64))]
            }
            (Some(_), None) => Vec::new(),
        }
    }
}

/// The name of a launch's Slurm job. `down` finds the job by it, so Slurm's id need not be
/// recorded.
pub fn job_name(launch: &Launch) -> String {
    format!("gridshift-{launch}")
}

fn words(text: &str) -> Vec<String> {
    text.split(' ').map(String::from).collect()
}
