use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridshift_storage::{OsStores, StoreProvider};
use parking_lot::Mutex;

use super::*;
use crate::{Capacity, SpillFile, Stream};

/// A call whose response says whether its input seemed corrupt.
#[derive(Serialize, Deserialize)]
struct Decode;

impl Rpc for Decode {
    const METHOD: u8 = 200;
    type Response = bool;
}

impl SandboxCall for Decode {
    fn is_confined(&self) -> bool {
        true
    }

    async fn execute(&self, _: &dyn StoreProvider) -> bool {
        unreachable!("the host has subprocesses")
    }

    fn may_be_out_of_memory(seems_corrupt: &bool) -> bool {
        *seems_corrupt
    }
}

/// A host whose subprocesses end as `outcome` says for their memory limit in MiB.
struct ScriptedHost {
    outcome: fn(u64) -> Result<bool, io::ErrorKind>,
    limits_mib: Mutex<Vec<u64>>,
}

#[async_trait]
impl Host for ScriptedHost {
    async fn call_subprocess(&self, _: Bytes, limits: ProcessLimits) -> io::Result<Bytes> {
        self.limits_mib.lock().push(limits.memory_bytes >> 20);
        Ok(Decode::encode_response(&(self.outcome)(limits.memory_bytes >> 20)?))
    }

    fn spawn(&self, _: BoxFuture<'static, ()>) {
        unreachable!()
    }
    async fn run_blocking(&self, _: Box<dyn FnOnce() + Send>) {
        unreachable!()
    }
    fn random(&self) -> u64 {
        unreachable!()
    }
    async fn connect(&self, _: &str) -> io::Result<Box<dyn Stream>> {
        unreachable!()
    }
    async fn call(&self, _: &str, _: Bytes) -> io::Result<Bytes> {
        unreachable!()
    }
    async fn tcp_probe(&self, _: &str) -> io::Result<()> {
        unreachable!()
    }
    fn spill_file(&self) -> io::Result<Box<dyn SpillFile>> {
        unreachable!()
    }
    fn stores(&self) -> &dyn StoreProvider {
        &OsStores
    }
}

/// The result of a confined call on a node of 1 GiB, and the memory limit of each try in MiB.
async fn run(
    outcome: fn(u64) -> Result<bool, io::ErrorKind>,
) -> (Result<bool, SandboxError>, Vec<u64>) {
    let capacity = Capacity { memory_bytes: 1 << 30, scratch_bytes: 0, threads: 1 };
    let budgets = Arc::new(Budgets::new(capacity));
    let host = ScriptedHost { outcome, limits_mib: Mutex::default() };
    let result = Sandbox::new(budgets.clone()).run(&host, &Decode).await;
    assert_eq!(budgets.memory.used(), 0);
    (result, host.limits_mib.into_inner())
}

#[tokio::test]
async fn the_limit_doubles_until_the_call_fits_or_may_have_no_more() {
    let fits = run(|mib| if mib < 64 { Err(io::ErrorKind::OutOfMemory) } else { Ok(false) }).await;
    assert_eq!((fits.0.ok(), fits.1), (Some(false), vec![16, 32, 64]));

    let (never, limits_mib) = run(|_| Err(io::ErrorKind::OutOfMemory)).await;
    assert!(matches!(never, Err(SandboxError::TooLarge(_))));
    assert_eq!(limits_mib, [16, 32, 64, 128, 256]);
}

#[tokio::test]
async fn a_crash_is_not_tried_again() {
    let (crashed, limits_mib) = run(|_| Err(io::ErrorKind::Other)).await;
    assert!(matches!(crashed, Err(SandboxError::Process(_))));
    assert_eq!(limits_mib, [16]);
}

#[tokio::test]
async fn corruption_is_believed_only_if_it_recurs_with_more_memory() {
    let (denied_memory, corrupt) = (run(|mib| Ok(mib < 32)).await, run(|_| Ok(true)).await);
    assert_eq!((denied_memory.0.ok(), denied_memory.1), (Some(false), vec![16, 32]));
    assert_eq!((corrupt.0.ok(), corrupt.1), (Some(true), vec![16, 32]));
}
