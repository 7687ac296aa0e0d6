use crate::value::units::*;

section! {
    /// How a node shares its cores between jobs.
    pub struct CpuTuning {
        /// A node has one more CPU permit than threads for every this many threads, which hides
        /// the wait for the store. A guess.
        threads_per_spare_permit: u32 = 8, 1..=1024;
        /// How long a job waits for a CPU permit held by a job of lower priority before it takes
        /// the permit over. Most work ends sooner (journal 049).
        preempt_after: Duration = millis(100), millis(1)..=secs(600);
        /// Other jobs wait for an attempt to finish its tiles for at most the time that its reading
        /// took, divided by this. A slower finish is waiting for something else (journal 035).
        finish_wait_divisor: u32 = 3, 1..=1000;
        /// The niceness of the compute threads. Under Linux, 10 leaves them a tenth of the weight
        /// of the threads that serve requests and commit (journal 013).
        compute_niceness: i32 = 10, 0..=19;
        /// How long a subprocess may take to respond. A guess.
        subprocess_timeout: Duration = secs(60), secs(1)..=secs(3600);
        /// How long an idle compute thread is kept. A guess.
        idle_thread_lifetime: Duration = secs(3), millis(1)..=secs(3600);
    }
}
