//! The cores, memory and disk that Slurm has allocated on this machine. They are read from Slurm's
//! environment variables, because not every site enforces them with cgroups, and those that do set
//! one limit for all tasks of a step.

use std::path::PathBuf;

use bytesize::ByteSize;
use gridshift_cluster::NodeOptions;

use crate::options::NodeArgs;

#[derive(Debug, PartialEq)]
pub struct Allocation {
    /// The number of Gridshift nodes that share the allocation on this machine.
    tasks: usize,
    cores: Option<u64>,
    memory_mib: Option<u64>,
    /// Where a site that does not set `TMPDIR` offers its node-local disk.
    scratch_dir: Option<PathBuf>,
}

impl Allocation {
    pub fn of_this_task() -> Self {
        Self::read(|name| std::env::var(name).ok())
    }

    /// Fills in the options that were not given.
    pub fn resolve(&self, given: &NodeArgs) -> NodeOptions {
        let scratch = given.scratch.clone().or_else(|| self.scratch_dir.clone());
        let mut options = NodeArgs { scratch, ..given.clone() }.resolve(self.tasks);
        if let Some(mib) = self.memory_mib {
            let mut share = ByteSize::mib(mib).0 / 10 * 7 / self.tasks as u64;
            if given.scratch_budget.is_none() && options.has_scratch_in_memory() {
                let whole = ByteSize::mib(mib).0 / self.tasks as u64;
                let left = given.memory.map_or(share, |memory| whole.saturating_sub(memory.0));
                options.scratch_bytes = options.scratch_bytes.min(left.min(share) / 2);
                share -= options.scratch_bytes;
            }
            if given.memory.is_none() {
                options.memory_bytes = options.memory_bytes.min(share);
            }
        }
        if let (None, Some(cores)) = (given.threads, self.cores) {
            options.threads = options.threads.min((cores as usize).div_ceil(self.tasks));
        }
        options
    }

    fn read(variable: impl Fn(&str) -> Option<String>) -> Self {
        let number = |name| variable(name)?.parse::<u64>().ok();
        let cores = number("SLURM_CPUS_ON_NODE");
        let by_core = number("SLURM_MEM_PER_CPU").zip(cores).map(|(mib, cores)| mib * cores);
        let tasks = variable("SLURM_STEP_TASKS_PER_NODE").zip(number("SLURM_NODEID"));
        Self {
            tasks: tasks.and_then(|(counts, machine)| tasks_on(machine, &counts)).unwrap_or(1),
            cores,
            // Zero stands for all of the machine's.
            memory_mib: number("SLURM_MEM_PER_NODE").or(by_core).filter(|&mib| mib > 0),
            scratch_dir: variable("SLURM_TMPDIR").map(PathBuf::from),
        }
    }
}

/// Reads `4(x2),3`: four tasks on each of the first two machines, and three on the next.
fn tasks_on(machine: u64, counts: &str) -> Option<usize> {
    let runs = counts.split(',').filter_map(|run| {
        let (tasks, times) = run.trim_end_matches(')').split_once("(x").unwrap_or((run, "1"));
        Some(std::iter::repeat_n(tasks.parse().ok()?, times.parse().ok()?))
    });
    runs.flatten().nth(machine as usize)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_node_takes_its_share_of_what_slurm_gave_the_job() {
        let variables = BTreeMap::from([
            ("SLURM_CPUS_ON_NODE", "3"),
            ("SLURM_MEM_PER_CPU", "100"),
            ("SLURM_STEP_TASKS_PER_NODE", "4(x2),3"),
            ("SLURM_NODEID", "2"),
            ("SLURM_TMPDIR", "/local/7"),
        ]);
        let allocation = Allocation::read(|name| variables.get(name).map(ToString::to_string));
        let options = allocation.resolve(&NodeArgs::default());
        assert_eq!(options.memory_bytes, 70 << 20);
        assert_eq!((options.threads, options.scratch_dir), (1, "/local/7".into()));

        let asked = NodeArgs { memory: Some(ByteSize::gib(1)), ..NodeArgs::default() };
        assert_eq!(allocation.resolve(&asked).memory_bytes, 1 << 30);
    }

    #[test]
    fn scratch_in_memory_comes_out_of_the_jobs_memory() {
        let scratch_dir = Some("/dev/shm".into());
        let allocation = Allocation { tasks: 2, cores: None, memory_mib: Some(200), scratch_dir };
        for (memory, max_mib) in [(None, 70), (Some(ByteSize::mib(90)), 100)] {
            let node = allocation.resolve(&NodeArgs { memory, ..NodeArgs::default() });
            assert!(node.scratch_bytes > 0);
            assert!(node.memory_bytes + node.scratch_bytes <= max_mib << 20);
        }
    }
}
